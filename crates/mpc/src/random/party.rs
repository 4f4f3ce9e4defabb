//! The words that come from a party's keys. There are 600,000 keys with a few words each, so the stream is keyed
//! BLAKE3, which needs no key schedule.

use qm_primitives::Word;
use zeroize::{Zeroize, Zeroizing};

use super::seat::{accumulate, reduce, to_words, wide_word};
use super::{Hook, Seat, Stream};
use crate::{JobId, PAIRS, Pair, Point, Purpose};

/// The words in one block of BLAKE3's output.
const BLOCK_WORDS: usize = 16;

pub(crate) type PartyKey = Zeroizing<[u8; 32]>;

pub(crate) enum PartyPurpose<'a> {
    Pad(u64),
    /// With the nonces of at least the pairs that are used.
    Outcome(Purpose, &'a [Point; PAIRS]),
}

impl PartyPurpose<'_> {
    fn stream(&self, party: usize) -> Stream {
        match *self {
            Self::Pad(slot) => Stream::Pad { party, slot },
            Self::Outcome(Purpose::Nonce(tape) | Purpose::Seed(tape), _) => Stream::Outcome { party, tape },
            Self::Outcome(Purpose::Lottery(slot), _) => Stream::Outcome { party, tape: JobId(slot) },
        }
    }

    /// One block of input: the purpose, the party (since stand-ins share their keys), and a position.
    fn input(&self, pair: Pair, party: usize, again: bool, position: usize) -> [u8; 50] {
        let mut input = [0; 50];
        match self {
            Self::Pad(slot) => input[..8].copy_from_slice(&slot.to_le_bytes()),
            Self::Outcome(_, nonces) => input[..32].copy_from_slice(&nonces[pair.index()].0),
        }
        input[32..40].copy_from_slice(&(party as u64).to_le_bytes());
        input[40..48].copy_from_slice(&(position as u64).to_le_bytes());
        input[48..].copy_from_slice(&[matches!(self, Self::Pad(_)).into(), again.into()]);
        input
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
    let (mut bytes, mut words, mut sums) = ([0; 4 * BLOCK_WORDS], [0; BLOCK_WORDS], [0; BLOCK_WORDS]);
    for (start, out) in (0..).step_by(BLOCK_WORDS).zip(out.chunks_mut(BLOCK_WORDS)) {
        sums.fill(0);
        for (&(pair, weight), key) in seat.weights.iter().zip(keys) {
            let input = purpose.input(pair, party, false, start);
            blake3::Hasher::new_keyed(key).update(&input).finalize_xof().fill(&mut bytes);
            to_words(&bytes, &mut words, |i| {
                let hash = blake3::keyed_hash(key, &purpose.input(pair, party, true, start + i));
                wide_word(std::array::from_fn(|i| hash.as_bytes()[i]))
            });
            hook.apply(pair, purpose.stream(party), start, &mut words[..out.len()]);
            accumulate(&mut sums, weight, &words);
        }
        reduce(&sums, out);
    }
    zeroize::zeroize_bytes(&mut bytes);
    words.zeroize();
    sums.zeroize();
}
