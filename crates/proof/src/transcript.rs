//! All the hashing into challenges.
//!
//! A challenge depends on the venue, the job, the whole statement and every earlier message.

use borsh::BorshSerialize;
use qm_mpc::JobId;
use qm_primitives::wide_hash::{BLOCK_WORDS, CHUNK_END, CHUNK_START, LANES, ROOT, compress, start};
use qm_primitives::{Digest, MODULUS, Word};

use crate::vector::{Ext, element};

/// A proof so far.
#[derive(Clone)]
pub struct Transcript {
    state: Digest,
    #[cfg(test)]
    frozen: bool,
}

/// The privacy test compares two worlds under the same challenges, so at this venue nothing is hashed into them.
#[cfg(test)]
pub const FROZEN_VENUE: Digest = Digest(*b"where the challenges stand still");

impl Transcript {
    /// Starts a proof of the statement with this hash.
    pub fn new(venue: &Digest, job: JobId, statement: &Digest) -> Self {
        let mut transcript = Self {
            state: Digest::of("proof transcript", &(venue, job)),
            #[cfg(test)]
            frozen: *venue == FROZEN_VENUE,
        };
        transcript.absorb(statement);
        transcript
    }

    /// Makes every later challenge depend on `message`.
    pub fn absorb(&mut self, message: &(impl BorshSerialize + ?Sized)) {
        #[cfg(test)]
        if self.frozen {
            return;
        }
        self.state = Digest::of("proof message", &(self.state, message));
    }

    /// A seed for [`expand`].
    pub fn seed(&mut self) -> Digest {
        self.state = Digest::of("proof challenge", &self.state);
        self.state
    }

    /// A uniform element other than zero.
    pub fn challenge(&mut self) -> Ext {
        self.challenges(1)[0]
    }

    /// Independent challenges.
    pub fn challenges(&mut self, count: usize) -> Vec<Ext> {
        expand(&self.seed(), count)
    }

    /// The least nonce that shows `bits` of work, so that every member of a crew finds the same one.
    pub fn work(&self, bits: u32) -> u32 {
        let (key, mut block) = (start(&self.work_key().0), [[0; LANES]; BLOCK_WORDS]);
        let found = (0..=u32::MAX).step_by(LANES).find_map(|first| {
            block[0] = std::array::from_fn(|lane| first + lane as u32);
            let [starts, ..] = compress(&key, &block, 0, size_of::<u32>(), CHUNK_START | CHUNK_END | ROOT);
            starts.as_array().iter().position(|start| start.trailing_zeros() >= bits).map(|lane| block[0][lane])
        });
        found.expect("thousands of the nonces will do")
    }

    /// Whether the hash of the proof so far and `nonce` starts with `bits` zeros.
    pub fn shows_work(&self, bits: u32, nonce: u32) -> bool {
        let hash = blake3::keyed_hash(&self.work_key().0, &nonce.to_le_bytes());
        u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]).trailing_zeros() >= bits
    }

    /// Independent uniform numbers below `columns`, which is a power of two.
    pub fn queries(&mut self, count: usize, columns: usize) -> Vec<usize> {
        numbers(&self.seed()).take(count).map(|number| number as usize % columns).collect()
    }

    fn work_key(&self) -> Digest {
        Digest::of("proof work", &self.state)
    }
}

/// Stretches a seed into independent uniform elements other than zero.
pub fn expand(seed: &Digest, count: usize) -> Vec<Ext> {
    let mut words = numbers(seed).filter_map(uniform_word);
    let elements = std::iter::repeat_with(|| element(|_| words.next().unwrap_or_default()));
    elements.filter(|&x| x != Ext::default()).take(count).collect()
}

/// The low 31 bits, unless they are the modulus, which would make zero twice as likely as any other word.
fn uniform_word(number: u32) -> Option<Word> {
    let low = number & MODULUS;
    (low < MODULUS).then(|| Word::new(low))
}

fn numbers(seed: &Digest) -> impl Iterator<Item = u32> + use<> {
    let mut stream = blake3::Hasher::new_keyed(&seed.0).finalize_xof();
    let blocks = std::iter::repeat_with(move || {
        let mut block = [[0; 4]; 64];
        stream.fill(block.as_flattened_mut());
        block
    });
    blocks.flatten().map(u32::from_le_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_comes_from_two_numbers() {
        let words = [0, 1 << 31, 7, 7 + (1 << 31), MODULUS, u32::MAX].map(uniform_word);
        assert_eq!(words, [Some(0), Some(0), Some(7), Some(7), None, None].map(|number| number.map(Word::new)));
    }
}
