//! The words that come from a party's keys. Half of each key is for pads, and half for outcome masks.

use qm_primitives::Word;
use zeroize::Zeroizing;

use super::source::{Scratch, Source};
use super::{Hook, Seat, Stream};
use crate::{JobId, PAIRS, Pair, Point};

/// A trader has a few words, and only the few makers need more than one batch.
type Batch = Scratch<16>;

pub(crate) type PartyKey = Zeroizing<[u8; 32]>;

pub(crate) enum PartyPurpose<'a> {
    Pad(u64),
    /// With the tape's nonces, of at least the pairs that are used.
    Outcome(JobId, &'a [Point; PAIRS]),
}

impl PartyPurpose<'_> {
    /// A counter's low 32 bits are the position. Above them it names the party, since stand-ins share their keys.
    #[inline]
    fn source(&self, party: usize, (pair, weight): (Pair, i32), key: &[u8; 32]) -> Source {
        let (stream, half, origin) = match *self {
            Self::Pad(slot) => (Stream::Pad { party, slot }, 0, u128::from(slot) << 64 | (pair.index() as u128) << 56),
            Self::Outcome(tape, nonces) => {
                let nonce = u128::from_le_bytes(nonces[pair.index()].0.as_chunks().0[0]);
                (Stream::Outcome { party, tape }, 1, nonce)
            }
        };
        Source::new((pair, weight), stream, &key.as_chunks().0[half], origin ^ (party as u128) << 32)
    }
}

/// Writes the seat's shares of a party's words. `keys` are in the order of the seat's pairs.
pub(crate) fn party_words(
    seat: &Seat,
    hook: &Hook,
    party: usize,
    keys: &[PartyKey],
    purpose: &PartyPurpose,
    out: &mut [Word],
) {
    let mut scratch = Batch::new();
    for (start, out) in (0..).step_by(Batch::WORDS).zip(out.chunks_mut(Batch::WORDS)) {
        let sources = seat.weights.iter().zip(keys).map(|(&weight, key)| purpose.source(party, weight, key));
        scratch.mix(sources, hook, start, out);
    }
}
