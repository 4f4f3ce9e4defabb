//! One key's words, and their sum over a node's keys. The stream is AES-128 in counter mode.

use std::ops::Range;

use aes::Aes128Enc;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};
use p3_field::PrimeCharacteristicRing;
use qm_primitives::{MODULUS, Word};
use wide::bytemuck::cast_slice_mut;
use wide::{i64x8, u32x16, u64x8};

use super::seat::{accumulate, reduce};
use super::{Hook, Stream};
use crate::{PAIRS, PairSet};

const BLOCK_WORDS: usize = 4;
const VECTOR_WORDS: usize = 16;
/// Marks the counters of second draws.
const AGAIN: u64 = 1 << 63;

/// One key's version of one stream.
pub(super) struct Source {
    /// Those whose keys it takes to work it out.
    pairs: PairSet,
    weight: i32,
    stream: Stream,
    cipher: Aes128Enc,
    /// The first counter. No two keys share one, so one guess at a key cannot be tried against many streams at once.
    origin: u128,
}

/// Room to make `VECTORS` vectors of words. It is zeroised when dropped.
pub(super) struct Scratch<const VECTORS: usize> {
    draws: [[u64x8; VECTORS]; PAIRS],
    words: [[Word; VECTOR_WORDS]; VECTORS],
}

/// For long streams. The cipher takes 64 blocks at once, and all the sources' stay in the first-level cache.
pub(super) type Long = Scratch<16>;

impl Source {
    #[inline]
    pub fn new(pairs: PairSet, weight: i32, stream: Stream, key: &[u8; 16], origin: u128) -> Self {
        Self { pairs, weight, stream, cipher: Aes128Enc::new(key.into()), origin }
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

impl<const VECTORS: usize> Scratch<VECTORS> {
    pub const WORDS: usize = VECTORS * VECTOR_WORDS;

    pub fn new() -> Self {
        Self { draws: [[u64x8::ZERO; _]; _], words: [[Word::ZERO; _]; _] }
    }

    /// Writes the weighted sum of the sources' words from `start` on.
    pub fn mix(&mut self, sources: &[Source], hook: &Hook, mut start: usize, mut out: &mut [Word]) {
        while !out.is_empty() {
            let skipped = start % BLOCK_WORDS;
            let wanted = skipped..Self::WORDS.min(skipped + out.len());
            self.mix_blocks(sources, hook, start / BLOCK_WORDS, &wanted);
            start += wanted.len();
            let out = out.split_off_mut(..wanted.len()).unwrap_or_default();
            out.copy_from_slice(&self.words.as_flattened()[wanted]);
        }
    }

    /// Each step is taken for all sources before the next, so that none waits for what has only just been written.
    fn mix_blocks(&mut self, sources: &[Source], hook: &Hook, first_block: usize, wanted: &Range<usize>) {
        let (first, draws) = (first_block * BLOCK_WORDS, &mut self.draws[..sources.len()]);
        // The counters are little-endian, as are the draws.
        const { assert!(cfg!(target_endian = "little")) };
        let at_first = u64x8::from([0, 0, 1, 0, 2, 0, 3, 0]) + halves(first_block as u128);
        for (source, draws) in sources.iter().zip(&mut *draws) {
            let (origin, mut positions) = (halves(source.origin), at_first);
            for counters in draws {
                *counters = origin ^ positions;
                positions += halves(4);
            }
        }
        for (source, draws) in sources.iter().zip(&mut *draws) {
            let blocks = &mut cast_slice_mut(draws)[..wanted.end.div_ceil(BLOCK_WORDS)];
            source.cipher.encrypt_blocks(Array::cast_slice_from_core_mut(blocks));
        }
        redraw(cast_slice_mut(draws.as_flattened_mut()), |i| sources[i / Self::WORDS].again(first + i % Self::WORDS));
        for (source, draws) in sources.iter().zip(&mut *draws) {
            hook.apply(source.pairs, source.stream, first + wanted.start, &mut cast_slice_mut(draws)[wanted.clone()]);
        }
        for (at, words) in self.words.iter_mut().enumerate() {
            let mut sums = [i64x8::ZERO; 2];
            sources.iter().zip(&*draws).for_each(|(source, draws)| accumulate(&mut sums, source.weight, draws[at]));
            *words = reduce(sums);
        }
    }
}

impl<const VECTORS: usize> Drop for Scratch<VECTORS> {
    fn drop(&mut self) {
        self.draws.fill([u64x8::ZERO; _]);
        self.words.fill([Word::ZERO; _]);
        zeroize::optimization_barrier(self);
    }
}

/// Four blocks that each hold `number`.
#[inline(always)]
fn halves(number: u128) -> u64x8 {
    let low = u64x8::from([u64::MAX, 0, u64::MAX, 0, u64::MAX, 0, u64::MAX, 0]);
    u64x8::splat(number as u64) & low | u64x8::splat((number >> 64) as u64) & !low
}

/// A word is the low 31 bits of a draw. This calls `again` for any that is not a word, which tells an observer nothing
/// about the word that is used.
#[inline(always)]
fn redraw(draws: &mut [u32x16], mut again: impl FnMut(usize) -> u32) {
    let most = draws.iter().fold(u32x16::ZERO, |most, &draws| most.max(draws & u32x16::splat(MODULUS)));
    if most.as_array().contains(&MODULUS) {
        let spoilt =
            cast_slice_mut::<_, u32>(draws).iter_mut().enumerate().filter(|(_, draw)| **draw & MODULUS == MODULUS);
        spoilt.for_each(|(i, draw)| *draw = again(i));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_the_cipher_in_counter_mode_from_any_start() {
        let source = [Source::new(PairSet::ALL, -2520, Stream::Pad { party: 0, slot: 0 }, &[7; 16], u128::MAX / 3)];
        let word = |index: usize| {
            let mut block = source[0].counter((index / BLOCK_WORDS) as u64).into();
            source[0].cipher.encrypt_block(&mut block);
            -Word::new(u32::from_le_bytes(block.as_slice().as_chunks().0[index % BLOCK_WORDS]) & MODULUS)
        };
        for (start, len) in [(0, 3), (5, 40), (1001, 700)] {
            let [mut short, mut long] = [(); 2].map(|()| Word::zero_vec(len));
            Scratch::<1>::new().mix(&source, &Hook::default(), start, &mut short);
            Long::new().mix(&source, &Hook::default(), start, &mut long);
            assert!(short == long && long == Vec::from_iter((start..start + len).map(word)));
        }
    }

    #[test]
    fn all_ones_is_drawn_again_and_not_read_as_zero() {
        let mut draws = [u32x16::splat(5), wide::bytemuck::cast([[5, MODULUS, u32::MAX, MODULUS - 1]; 4])];
        redraw(&mut draws, |i| 100 + i as u32);
        assert_eq!(draws[1].as_array()[..4], [5, 117, 118, MODULUS - 1]);
    }
}
