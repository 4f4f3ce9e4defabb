//! Hashing many columns at once, one in each lane, as their rows are encoded.
//!
//! This is [`merkle::leaf`](qm_primitives::merkle::leaf), bit for bit. The library hashes one input at a time, and a
//! column is too short to fill its lanes, which made hashing most of a commitment's cost. Only provers use this. Every
//! check of a path uses the library, so a mistake here could spoil a proof, but could not make a false one pass.

use std::array;

use p3_field::PrimeField32;
use qm_primitives::merkle::LEAF_KEY;
use qm_primitives::wide_hash::{
    self, BLOCK_WORDS, CHUNK_BLOCKS, CHUNK_END, CHUNK_START, Chaining, LANES, PARENT, ROOT, compress, start,
};
use qm_primitives::{Digest, Word};

/// The hashes of as many columns as there are lanes.
#[derive(Clone)]
pub struct LeafHasher {
    words: usize,
    blocks_done: usize,
    chaining: Chaining,
    /// The roots of the finished subtrees of chunks, largest first.
    subtrees: Vec<Chaining>,
}

impl LeafHasher {
    /// Starts on columns of `words` words.
    pub fn new(words: usize) -> Self {
        Self { words, blocks_done: 0, chaining: start(LEAF_KEY), subtrees: Vec::new() }
    }

    /// Takes the next [`BLOCK_WORDS`] rows, or all that are left. Empty columns have one block, with no rows.
    pub fn absorb<'a>(&mut self, rows: impl Iterator<Item = &'a [Word; LANES]>) {
        let mut block = [[0; LANES]; BLOCK_WORDS];
        block.iter_mut().zip(rows).for_each(|(out, row)| *out = array::from_fn(|i| row[i].as_canonical_u32()));
        let (chunk, place) = (self.blocks_done / CHUNK_BLOCKS, self.blocks_done % CHUNK_BLOCKS);
        let left = self.words - self.blocks_done * BLOCK_WORDS;
        let (is_last, flag) = (left <= BLOCK_WORDS, |flag, on: bool| if on { flag } else { 0 });
        let ends_chunk = is_last || place + 1 == CHUNK_BLOCKS;
        let flags = flag(CHUNK_START, place == 0) | flag(CHUNK_END, ends_chunk) | flag(ROOT, is_last && chunk == 0);
        self.chaining = compress(&self.chaining, &block, chunk as u32, 4 * left.min(BLOCK_WORDS), flags);
        self.blocks_done += 1;
        if !ends_chunk {
            return;
        }
        let merges = if is_last { self.subtrees.len() } else { chunk.trailing_ones() as usize };
        for (index, sibling) in self.subtrees.split_off(self.subtrees.len() - merges).iter().enumerate().rev() {
            let children = array::from_fn(|i| if i < 8 { sibling[i] } else { self.chaining[i - 8] }.to_array());
            self.chaining =
                compress(&start(LEAF_KEY), &children, 0, 4 * BLOCK_WORDS, PARENT | flag(ROOT, is_last && index == 0));
        }
        if !is_last {
            self.subtrees.push(std::mem::replace(&mut self.chaining, start(LEAF_KEY)));
        }
    }

    /// One column's hash, once all its rows are in.
    pub fn digest(&self, lane: usize) -> Digest {
        wide_hash::digest(&self.chaining, lane)
    }
}

#[cfg(test)]
mod tests {
    use qm_primitives::merkle;

    use super::*;

    #[test]
    fn each_lane_gets_the_hash_that_the_library_gives() {
        let word = |row: usize, lane: usize| (row * 1_000_003 + lane * 7919) as u32 % qm_primitives::MODULUS;
        for words in [0, 1, 16, 17, 255, 256, 257, 512, 600, 768, 1024, 1025, 1800] {
            let rows: Vec<_> = (0..words).map(|row| array::from_fn(|lane| Word::new(word(row, lane)))).collect();
            let mut hasher = LeafHasher::new(words);
            (0..words.max(1)).step_by(BLOCK_WORDS).for_each(|first| hasher.absorb(rows[first..].iter()));
            for lane in 0..LANES {
                let bytes: Vec<_> = (0..words).flat_map(|row| word(row, lane).to_le_bytes()).collect();
                assert_eq!(hasher.digest(lane), merkle::leaf(&bytes), "{words} words");
            }
        }
    }
}
