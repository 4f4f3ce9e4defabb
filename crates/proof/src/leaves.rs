//! Hashing many columns at once, one in each lane, as their rows are encoded.
//!
//! This is [`merkle::leaf`], bit for bit. The library hashes one input at a time, and a column is too short to fill
//! its lanes, which made hashing most of a commitment's cost. Only provers use this. Every check of a path uses the
//! library, so a mistake here could spoil a proof, but could not make a false one pass.

use std::array;

use p3_field::{PackedValue, PrimeField32};
use qm_primitives::{Digest, merkle};

use crate::vector::Lanes;

/// The words in one block of BLAKE3's input.
pub const BLOCK_WORDS: usize = 16;
const CHUNK_BLOCKS: usize = 16;

const IV: [u32; 4] = [0x6A09_E667, 0xBB67_AE85, 0x3C6E_F372, 0xA54F_F53A];
const PERMUTATION: [usize; BLOCK_WORDS] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;
const KEYED: u32 = 16;

type Row = [u32; Lanes::WIDTH];
type Chaining = [Row; 8];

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
        Self { words, blocks_done: 0, chaining: key(), subtrees: Vec::new() }
    }

    /// Takes the next [`BLOCK_WORDS`] rows, or all that are left. Empty columns have one block, with no rows.
    pub fn absorb<'a>(&mut self, rows: impl Iterator<Item = &'a Lanes>) {
        let mut block = [[0; Lanes::WIDTH]; BLOCK_WORDS];
        block
            .iter_mut()
            .zip(rows)
            .for_each(|(out, row)| *out = array::from_fn(|i| row.as_slice()[i].as_canonical_u32()));
        let (chunk, place) = (self.blocks_done / CHUNK_BLOCKS, self.blocks_done % CHUNK_BLOCKS);
        let left = self.words - self.blocks_done * BLOCK_WORDS;
        let (is_last, flag) = (left <= BLOCK_WORDS, |flag, on: bool| if on { flag } else { 0 });
        let ends_chunk = is_last || place + 1 == CHUNK_BLOCKS;
        let flags = flag(CHUNK_START, place == 0) | flag(CHUNK_END, ends_chunk) | flag(ROOT, is_last && chunk == 0);
        self.chaining = compress(&self.chaining, &block, chunk as u32, left.min(BLOCK_WORDS), flags);
        self.blocks_done += 1;
        if !ends_chunk {
            return;
        }
        let merges = if is_last { self.subtrees.len() } else { chunk.trailing_ones() as usize };
        for (index, sibling) in self.subtrees.split_off(self.subtrees.len() - merges).iter().enumerate().rev() {
            let children = array::from_fn(|i| if i < 8 { sibling[i] } else { self.chaining[i - 8] });
            self.chaining = compress(&key(), &children, 0, BLOCK_WORDS, PARENT | flag(ROOT, is_last && index == 0));
        }
        if !is_last {
            self.subtrees.push(std::mem::replace(&mut self.chaining, key()));
        }
    }

    /// One column's hash, once all its rows are in.
    pub fn digest(&self, lane: usize) -> Digest {
        let words = self.chaining.each_ref().map(|word| word[lane].to_le_bytes());
        Digest(array::from_fn(|i| words.as_flattened()[i]))
    }
}

fn key() -> Chaining {
    array::from_fn(|i| [u32::from_le_bytes(merkle::LEAF_KEY.as_chunks().0[i]); Lanes::WIDTH])
}

/// The loop over the lanes is the one that the compiler turns into vector instructions.
fn compress(chaining: &Chaining, block: &[Row; BLOCK_WORDS], counter: u32, words: usize, flags: u32) -> Chaining {
    let mut out = [[0; Lanes::WIDTH]; 8];
    let rest = [IV[0], IV[1], IV[2], IV[3], counter, 0, 4 * words as u32, flags | KEYED];
    for lane in 0..Lanes::WIDTH {
        let mut state = array::from_fn(|i| if i < 8 { chaining[i][lane] } else { rest[i - 8] });
        let mut message = array::from_fn(|i| block[i][lane]);
        // Seven rounds. The compiler would not unroll a loop this long.
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        out.iter_mut().enumerate().for_each(|(i, out)| out[lane] = state[i] ^ state[i + 8]);
    }
    out
}

#[inline(always)]
fn round(state: &mut [u32; 16], message: &mut [u32; BLOCK_WORDS]) {
    mix(state, [0, 4, 8, 12], [message[0], message[1]]);
    mix(state, [1, 5, 9, 13], [message[2], message[3]]);
    mix(state, [2, 6, 10, 14], [message[4], message[5]]);
    mix(state, [3, 7, 11, 15], [message[6], message[7]]);
    mix(state, [0, 5, 10, 15], [message[8], message[9]]);
    mix(state, [1, 6, 11, 12], [message[10], message[11]]);
    mix(state, [2, 7, 8, 13], [message[12], message[13]]);
    mix(state, [3, 4, 9, 14], [message[14], message[15]]);
    *message = array::from_fn(|i| message[PERMUTATION[i]]);
}

#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], words: [u32; 2]) {
    for (word, [first, second]) in [(words[0], [16, 12]), (words[1], [8, 7])] {
        state[a] = state[a].wrapping_add(state[b]).wrapping_add(word);
        state[d] = (state[d] ^ state[a]).rotate_right(first);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(second);
    }
}

#[cfg(test)]
mod tests {
    use qm_primitives::Word;

    use super::*;

    #[test]
    fn each_lane_gets_the_hash_that_the_library_gives() {
        let word = |row: usize, lane: usize| (row * 1_000_003 + lane * 7919) as u32 % qm_primitives::MODULUS;
        for words in [0, 1, 16, 17, 255, 256, 257, 512, 600, 768, 1024, 1025, 1800] {
            let rows: Vec<_> = (0..words).map(|row| Lanes::from_fn(|lane| Word::new(word(row, lane)))).collect();
            let mut hasher = LeafHasher::new(words);
            (0..words.max(1)).step_by(BLOCK_WORDS).for_each(|first| hasher.absorb(rows[first..].iter()));
            for lane in 0..Lanes::WIDTH {
                let bytes: Vec<_> = (0..words).flat_map(|row| word(row, lane).to_le_bytes()).collect();
                assert_eq!(hasher.digest(lane), merkle::leaf(&bytes), "{words} words");
            }
        }
    }
}
