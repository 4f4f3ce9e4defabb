//! Keyed BLAKE3 on many short inputs at once, one in each lane of a vector.
//!
//! The library hashes one input at a time, and fills its lanes only on inputs of 16 KB or so. A tree's inputs are far
//! shorter. Only those who build trees use this. Every check of a path uses the library, and tests hold this to it.

use std::array;

use crate::Digest;
use crate::vectors::U32s;

/// The words in one block of input.
pub const BLOCK_WORDS: usize = 16;
/// The blocks in one chunk.
pub const CHUNK_BLOCKS: usize = 16;
/// The flag on a chunk's first block.
pub const CHUNK_START: u32 = 1;
/// The flag on a chunk's last block.
pub const CHUNK_END: u32 = 2;
/// The flag on a block that joins two subtrees of chunks.
pub const PARENT: u32 = 4;
/// The flag on the last block of all.
pub const ROOT: u32 = 8;

const KEYED: u32 = 16;
const IV: [u32; 4] = [0x6A09_E667, 0xBB67_AE85, 0x3C6E_F372, 0xA54F_F53A];
const PERMUTATION: [usize; BLOCK_WORDS] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const BLOCK_BYTES: usize = 4 * BLOCK_WORDS;

/// The inputs that are hashed at once.
pub const LANES: usize = crate::vectors::LANES;

/// The state between two blocks.
pub type Chaining = [U32s; 8];

/// The state before a chunk's first block.
pub fn start(key: &[u8; 32]) -> Chaining {
    array::from_fn(|i| U32s::splat(u32::from_le_bytes(key.as_chunks().0[i])))
}

/// One lane's hash, from the state after the last block.
pub fn digest(chaining: &Chaining, lane: usize) -> Digest {
    let mut bytes = [0; 32];
    let words = bytes.as_chunks_mut().0.iter_mut().zip(chaining);
    words.for_each(|(bytes, word)| *bytes = word.as_array()[lane].to_le_bytes());
    Digest(bytes)
}

/// Sets `out[i]` to the hash of `input(i)`. The inputs are all of one length.
pub(crate) fn hash_each<T: AsRef<[u8]>>(key: &[u8; 32], input: impl Fn(usize) -> T, out: &mut [Digest]) {
    for (first, out) in (0..).step_by(LANES).zip(out.chunks_mut(LANES)) {
        let len = input(first).as_ref().len();
        if out.len() < LANES || !(1..=CHUNK_BLOCKS * BLOCK_BYTES).contains(&len) {
            (first..).zip(out).for_each(|(i, out)| *out = Digest(blake3::keyed_hash(key, input(i).as_ref()).into()));
            continue;
        }
        let (inputs, mut chaining) = (array::from_fn::<_, LANES, _>(|lane| input(first + lane)), start(key));
        for at in (0..len).step_by(BLOCK_BYTES) {
            let (bytes, mut block) = (BLOCK_BYTES.min(len - at), [[0; LANES]; BLOCK_WORDS]);
            for (lane, input) in inputs.iter().enumerate() {
                let (rest, mut padded) = (&input.as_ref()[at..], [0; BLOCK_BYTES]);
                let whole = rest.first_chunk().unwrap_or_else(|| {
                    padded[..bytes].copy_from_slice(rest);
                    &padded
                });
                block.iter_mut().zip(whole.as_chunks().0).for_each(|(row, &word)| row[lane] = u32::from_le_bytes(word));
            }
            let flags = if at == 0 { CHUNK_START } else { 0 } | if at + bytes == len { CHUNK_END | ROOT } else { 0 };
            chaining = compress(&chaining, &block, 0, bytes, flags);
        }
        out.iter_mut().enumerate().for_each(|(lane, out)| *out = digest(&chaining, lane));
    }
}

/// Takes in one block of `bytes` bytes.
pub fn compress(
    chaining: &Chaining,
    block: &[[u32; LANES]; BLOCK_WORDS],
    counter: u32,
    bytes: usize,
    flags: u32,
) -> Chaining {
    let rest = [IV[0], IV[1], IV[2], IV[3], counter, 0, bytes as u32, flags | KEYED];
    let mut state = array::from_fn(|i| if i < 8 { chaining[i] } else { U32s::splat(rest[i - 8]) });
    let mut message = array::from_fn(|i| U32s::from(block[i]));
    let rotate = Rotations::new();
    // Seven rounds. The compiler would not unroll a loop this long.
    round(&mut state, &mut message, &rotate);
    round(&mut state, &mut message, &rotate);
    round(&mut state, &mut message, &rotate);
    round(&mut state, &mut message, &rotate);
    round(&mut state, &mut message, &rotate);
    round(&mut state, &mut message, &rotate);
    round(&mut state, &mut message, &rotate);
    array::from_fn(|i| state[i] ^ state[i + 8])
}

#[inline(always)]
fn round(state: &mut [U32s; 16], message: &mut [U32s; BLOCK_WORDS], rotate: &Rotations) {
    mix(state, [0, 4, 8, 12], [message[0], message[1]], rotate);
    mix(state, [1, 5, 9, 13], [message[2], message[3]], rotate);
    mix(state, [2, 6, 10, 14], [message[4], message[5]], rotate);
    mix(state, [3, 7, 11, 15], [message[6], message[7]], rotate);
    mix(state, [0, 5, 10, 15], [message[8], message[9]], rotate);
    mix(state, [1, 6, 11, 12], [message[10], message[11]], rotate);
    mix(state, [2, 7, 8, 13], [message[12], message[13]], rotate);
    mix(state, [3, 4, 9, 14], [message[14], message[15]], rotate);
    *message = array::from_fn(|i| message[PERMUTATION[i]]);
}

#[inline(always)]
fn mix(state: &mut [U32s; 16], [a, b, c, d]: [usize; 4], words: [U32s; 2], rotate: &Rotations) {
    for (word, [first, second]) in [(words[0], [16, 12]), (words[1], [8, 7])] {
        state[a] += state[b] + word;
        state[d] = rotate.right(state[d] ^ state[a], first);
        state[c] += state[d];
        state[b] = rotate.right(state[b] ^ state[c], second);
    }
}

/// With AVX2 a rotation by whole bytes is one shuffle. If the compiler can see its pattern, it makes that two.
struct Rotations(#[cfg(all(target_feature = "avx2", not(target_feature = "avx512f")))] &'static [[u8; 32]; 2]);

impl Rotations {
    #[inline(always)]
    fn new() -> Self {
        Self(
            #[cfg(all(target_feature = "avx2", not(target_feature = "avx512f")))]
            std::hint::black_box(
                &const {
                    let (mut patterns, mut at) = ([[0; 32]; 2], 0);
                    while at < 64 {
                        patterns[at / 32][at % 32] = ((at & 12) + (at + 1 + at / 32) % 4) as u8;
                        at += 1;
                    }
                    patterns
                },
            ),
        )
    }

    #[inline(always)]
    fn right(&self, word: U32s, bits: u32) -> U32s {
        #[cfg(all(target_feature = "avx2", not(target_feature = "avx512f")))]
        if bits == 8 || bits == 16 {
            let (word, pattern) = (word.to_array().into(), self.0[bits as usize / 8 - 1].into());
            return <[u32; LANES]>::from(safe_arch::shuffle_av_i8z_half_m256i(word, pattern)).into();
        }
        word >> bits | word << (32 - bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_input_gets_the_hash_that_the_library_gives() {
        for len in [0, 1, 63, 64, 65, 128, 200, 1024, 1025] {
            let (input, mut out) =
                (|i| Vec::from_iter((0..len).map(|at| (at * 7 + i * 31) as u8)), [Digest::default(); 37]);
            hash_each(&[9; 32], input, &mut out);
            assert!(out.iter().enumerate().all(|(i, hash)| blake3::keyed_hash(&[9; 32], &input(i)) == hash.0));
        }
    }
}
