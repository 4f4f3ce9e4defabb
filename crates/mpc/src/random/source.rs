//! One key's words, and their sum over a node's keys. The stream is AES-128 in counter mode.

use std::borrow::Borrow;

use aes::Aes128Enc;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};
use qm_primitives::{MODULUS, Word};

use super::seat::{accumulate, reduce};
use super::{Hook, Stream};
use crate::Pair;

pub(super) const BLOCK_WORDS: usize = 4;
/// Marks the counters of second draws.
const AGAIN: u64 = 1 << 63;

/// One pair's version of one stream.
pub(super) struct Source {
    pair: Pair,
    weight: i32,
    stream: Stream,
    cipher: Aes128Enc,
    /// The first counter. No two keys share one, so one guess at a key cannot be tried against many streams at once.
    origin: u128,
}

/// Room to make the words of `BLOCKS` blocks. It is zeroised when dropped.
pub(super) struct Scratch<const BLOCKS: usize> {
    blocks: [[u8; 16]; BLOCKS],
    words: [[u32; BLOCK_WORDS]; BLOCKS],
    sums: [[i64; BLOCK_WORDS]; BLOCKS],
}

impl Source {
    #[inline]
    pub fn new((pair, weight): (Pair, i32), stream: Stream, key: &[u8; 16], origin: u128) -> Self {
        Self { pair, weight, stream, cipher: Aes128Enc::new(key.into()), origin }
    }

    fn counter(&self, position: u64) -> [u8; 16] {
        (self.origin ^ u128::from(position)).to_le_bytes()
    }

    /// The word at `index` on its second draw, which has a bias of 2^-97.
    fn again(&self, index: usize) -> u32 {
        let mut block = self.counter(AGAIN | index as u64).into();
        self.cipher.encrypt_block(&mut block);
        (u128::from_le_bytes(block.into()) % u128::from(MODULUS)) as u32
    }
}

impl<const BLOCKS: usize> Scratch<BLOCKS> {
    pub const WORDS: usize = BLOCKS * BLOCK_WORDS;

    pub fn new() -> Self {
        Self { blocks: [[0; _]; _], words: [[0; _]; _], sums: [[0; _]; _] }
    }

    /// Writes the weighted sum of the sources' words from `start` on. They must lie within `BLOCKS` blocks.
    pub fn mix(&mut self, sources: impl Iterator<Item: Borrow<Source>>, hook: &Hook, start: usize, out: &mut [Word]) {
        let (first_block, skipped) = (start / BLOCK_WORDS, start % BLOCK_WORDS);
        let blocks = &mut self.blocks[..(skipped + out.len()).div_ceil(BLOCK_WORDS)];
        let words = &mut self.words.as_flattened_mut()[..out.len()];
        let sums = &mut self.sums.as_flattened_mut()[..out.len()];
        sums.fill(0);
        for source in sources {
            let source = source.borrow();
            let (low, high) = (source.origin as u64, ((source.origin >> 64) as u64).to_le_bytes());
            for (position, block) in (first_block as u64..).zip(blocks.iter_mut()) {
                block.as_chunks_mut().0.copy_from_slice(&[(low ^ position).to_le_bytes(), high]);
            }
            source.cipher.encrypt_blocks(Array::cast_slice_from_core_mut(blocks));
            to_words(&blocks.as_flattened()[4 * skipped..], words, |i| source.again(start + i));
            hook.apply(source.pair, source.stream, start, words);
            accumulate(sums, source.weight, words);
        }
        reduce(sums, out);
    }
}

impl<const BLOCKS: usize> Drop for Scratch<BLOCKS> {
    fn drop(&mut self) {
        self.blocks.fill([0; _]);
        self.words.fill([0; _]);
        self.sums.fill([0; _]);
        zeroize::optimization_barrier(self);
    }
}

/// Reads 31 bits from each four bytes, and calls `again` for any that is not a word. That tells an observer nothing
/// about the word that is used.
fn to_words(bytes: &[u8], words: &mut [u32], mut again: impl FnMut(usize) -> u32) {
    let mut top = 0;
    for (word, bytes) in words.iter_mut().zip(bytes.as_chunks().0) {
        *word = u32::from_le_bytes(*bytes) & MODULUS;
        top = top.max(*word);
    }
    if top == MODULUS {
        words.iter_mut().enumerate().filter(|(_, word)| **word == MODULUS).for_each(|(i, word)| *word = again(i));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_ones_is_drawn_again_and_not_read_as_zero() {
        let bytes = [5, MODULUS, u32::MAX, MODULUS - 1].map(u32::to_le_bytes);
        let mut words = [0; 4];
        to_words(bytes.as_flattened(), &mut words, |i| 100 + i as u32);
        assert_eq!(words, [5, 101, 102, MODULUS - 1]);
    }
}
