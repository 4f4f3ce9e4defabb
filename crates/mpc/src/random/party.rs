//! The words that come from a party's keys. Half of each key is for pads, and half for outcome masks.

use qm_primitives::Word;
use zeroize::Zeroizing;

use super::source::{BLOCK_WORDS, Source, mix};
use super::vaes::Vaes;
use super::{Hook, Seat, Stream, short};
use crate::{JobId, PAIRS, Pair, PairSet, Point};

pub(crate) type PartyKey = Zeroizing<[u8; 32]>;

pub(crate) enum PartyPurpose<'a> {
    Pad(u64),
    /// With the tape's nonces, of at least the pairs that are used.
    Outcome(JobId, &'a [Point; PAIRS]),
}

impl PartyPurpose<'_> {
    /// A counter's low 32 bits are the position. Above them it names the party, since stand-ins share their keys.
    ///
    /// A nonce goes into the cipher's key, and not only its counter. A party knows its own key and can guess some of
    /// its outcome, so it could run the cipher backwards, learn the counter, and read the rest before it is final.
    #[inline(always)]
    fn key_and_origin(&self, party: usize, pair: Pair, key: &[u8; 32]) -> (u128, u128) {
        let half = |bytes: &[u8; 32], half: usize| u128::from_le_bytes(bytes.as_chunks().0[half]);
        let (key, origin) = match *self {
            Self::Pad(slot) => (half(key, 0), u128::from(slot) << 64 | (pair.index() as u128) << 56),
            Self::Outcome(_, nonces) => {
                let nonce = &nonces[pair.index()].0;
                (half(key, 1) ^ half(nonce, 0), half(nonce, 1))
            }
        };
        (key, origin ^ (party as u128) << 32)
    }

    #[inline]
    fn source(&self, party: usize, (pair, weight): (Pair, i32), key: &[u8; 32]) -> Source {
        let stream = match *self {
            Self::Pad(slot) => Stream::Pad { party, slot },
            Self::Outcome(tape, _) => Stream::Outcome { party, tape },
        };
        let (key, origin) = self.key_and_origin(party, pair, key);
        Source { pairs: PairSet::from_iter([pair]), weight, stream, key: key.into(), origin }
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
    if let Some(vaes) = Vaes::detect().filter(|_| !hook.is_set() && out.len() <= short::BLOCKS * BLOCK_WORDS) {
        let stream = |at: usize| {
            let (pair, weight) = seat.weights[at];
            let (key, origin) = purpose.key_and_origin(party, pair, &keys[at]);
            (key, origin, weight)
        };
        if vaes.sum_short(seat.weights.len().min(keys.len()), stream, out) {
            return;
        }
    }
    let sources =
        Vec::from_iter(seat.weights.iter().zip(keys).map(|(&weight, key)| purpose.source(party, weight, key)));
    mix(&sources, hook, 0, out);
}

#[cfg(test)]
mod tests {
    use aes::Aes128;
    use aes::cipher::{BlockCipherDecrypt, KeyInit};
    use p3_field::PrimeField32;

    use super::*;

    /// Two corrupt nodes lack one pair's words. But a party has that pair's key, and the public party's is no secret.
    /// From an outcome that they can guess, such as a spare transfer's verdict, they learn some of those words.
    #[test]
    fn a_partys_key_and_some_of_its_masks_do_not_give_away_the_nonce() {
        let keys = [[3; 32], [4; 32]].map(PartyKey::new);
        let one_pair = Seat { x: 0, weights: Seat::secret().weights[..1].to_vec() };
        let masks = |party: usize, nonce: Point| {
            let (purpose, mut words) = (PartyPurpose::Outcome(JobId(1), &[nonce; PAIRS]), [Word::default(); 4]);
            party_words(&one_pair, &Hook::default(), party, &keys[party..], &purpose, &mut words);
            words
        };
        let nonce = Point(qm_primitives::Digest::of("a nonce", &0).0);
        // A word is 31 of a block's 32 bits, so there are 16 blocks to run the cipher backwards from.
        for top_bits in 0..16 {
            let seen = masks(0, nonce).map(|word| word.as_canonical_u32());
            let block: [[u8; 4]; 4] = std::array::from_fn(|i| (seen[i] | (top_bits >> i & 1) << 31).to_le_bytes());
            let mut block = <[u8; 16]>::try_from(block.as_flattened()).unwrap().into();
            Aes128::new(&keys[0].as_chunks::<16>().0[1].into()).decrypt_block(&mut block);
            let guess = Point(std::array::from_fn(|i| block[i % 16]));
            assert_ne!(masks(1, guess), masks(1, nonce));
        }
    }
}
