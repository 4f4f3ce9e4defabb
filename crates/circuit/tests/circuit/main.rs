//! The kernels, the builder and the gadgets, each against the plainest way of computing the same thing.

#![cfg(test)]

mod builder;
mod gadgets;
mod kernel;

use qm_primitives::{MODULUS, Word};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

fn random_words(len: usize, rng: &mut ChaCha8Rng) -> Vec<Word> {
    (0..len).map(|_| Word::new(rng.random_range(0..MODULUS))).collect()
}
