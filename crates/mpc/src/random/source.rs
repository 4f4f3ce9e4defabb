//! One key's words, and their sum over a node's keys. The stream is AES-128 in counter mode.

use aes::Aes128Enc;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};
use qm_primitives::vectors::{LANES, U32s, U64s};
use qm_primitives::{MODULUS, Word};
use wide::bytemuck::{cast, cast_slice_mut};
use zeroize::Zeroizing;

use super::seat::{Weight, reduce};
use super::vaes::Vaes;
use super::{Hook, Stream, short};
use crate::{PAIRS, PairSet};

pub(super) const BLOCK_WORDS: usize = 4;
/// The cipher is called for so many words at once. That is whole batches for it, whether those are 8, 30 or 64 blocks.
pub(super) const BATCH_WORDS: usize = 960 * BLOCK_WORDS;
/// So many vectors are summed side by side, and share the work of loading a weight.
const VECTORS: usize = 4;
/// Marks the counters of second draws.
const AGAIN: u64 = 1 << 63;

/// One key's version of one stream.
pub(super) struct Source {
    /// Those whose keys it takes to work it out.
    pub pairs: PairSet,
    pub weight: i32,
    pub stream: Stream,
    pub key: Zeroizing<u128>,
    /// The first counter. No two keys share one, so one guess at a key cannot be tried against many streams at once.
    pub origin: u128,
}

impl Source {
    pub fn cipher(&self) -> Aes128Enc {
        Aes128Enc::new(&self.key.to_le_bytes().into())
    }

    pub fn counter(&self, position: u64) -> [u8; 16] {
        (self.origin ^ u128::from(position)).to_le_bytes()
    }

    /// Writes the draws from a block on.
    fn draw(&self, cipher: &Aes128Enc, first_block: usize, draws: &mut [U32s]) {
        // The counters are little-endian, as are the draws.
        const { assert!(cfg!(target_endian = "little")) };
        let blocks =
            |block: &dyn Fn(usize) -> u128| cast::<[u128; LANES / BLOCK_WORDS], U64s>(std::array::from_fn(block));
        let (origin, step) = (blocks(&|_| self.origin), blocks(&|_| (LANES / BLOCK_WORDS) as u128));
        let mut positions = blocks(&|at| (first_block + at) as u128);
        for counters in &mut *draws {
            *counters = cast(origin ^ positions);
            positions += step;
        }
        cipher.encrypt_blocks(Array::cast_slice_from_core_mut(cast_slice_mut(draws)));
    }

    /// The word at `index` on its second draw, which has a bias of 2^-97.
    fn again(&self, index: usize) -> u32 {
        let mut block = self.counter(AGAIN | index as u64).into();
        self.cipher().encrypt_block(&mut block);
        (u128::from_le_bytes(block.into()) % u128::from(MODULUS)) as u32
    }

    /// Makes words of the draws for `len` words from `start` on. They begin where the block of `start` does.
    #[inline(always)]
    fn settle(&self, hook: &Hook, start: usize, len: usize, draws: &mut [U32s]) {
        let skipped = start % BLOCK_WORDS;
        redraw(draws, |at| self.again(start - skipped + at));
        hook.apply(self.pairs, self.stream, start, &mut cast_slice_mut(draws)[skipped..][..len]);
    }
}

/// Writes the weighted sum of the sources' words from `start` on.
pub(super) fn mix(sources: &[Source], hook: &Hook, start: usize, out: &mut [Word]) {
    let Some(vaes) = Vaes::detect().filter(|_| !hook.is_set()) else { return mix_in_memory(sources, hook, start, out) };
    let (head, out) = out.split_at_mut(out.len().min(start.next_multiple_of(BLOCK_WORDS) - start));
    if !head.is_empty() {
        mix_in_memory(sources, hook, start, head);
    }
    let streams = vaes.streams(sources);
    for (start, out) in (start + head.len()..).step_by(BATCH_WORDS).zip(out.chunks_mut(BATCH_WORDS)) {
        if !streams.sum(start / BLOCK_WORDS, out) {
            mix_in_memory(sources, hook, start, out);
        }
    }
}

/// The same on any processor, with each source's draws written out.
fn mix_in_memory(sources: &[Source], hook: &Hook, mut start: usize, mut out: &mut [Word]) {
    let weights = sources.iter().map(|source| Weight::new(source.weight));
    if start == 0 && out.len() <= short::BLOCKS * BLOCK_WORDS {
        let draws = &mut [U32s::ZERO; PAIRS][..sources.len()];
        short::draw(sources, draws);
        sources.iter().zip(draws.chunks_mut(1)).for_each(|(source, draws)| source.settle(hook, 0, out.len(), draws));
        out.copy_from_slice(&sum::<1>(weights, draws, 1, &mut { U32s::ZERO })[0][..out.len()]);
        return wipe(draws);
    }
    let vectors = BATCH_WORDS.min(start % BLOCK_WORDS + out.len()).div_ceil(LANES).next_multiple_of(VECTORS);
    let (weights, mut draws) = (Vec::from_iter(weights), vec![U32s::ZERO; sources.len() * vectors]);
    let ciphers = Vec::from_iter(sources.iter().map(Source::cipher));
    while !out.is_empty() {
        // A start within a block is got over first, so that all the rest are whole vectors.
        let skipped = start % BLOCK_WORDS;
        let len = out.len().min(if skipped == 0 { BATCH_WORDS } else { BLOCK_WORDS - skipped });
        let out = out.split_off_mut(..len).unwrap_or_default();
        for ((source, cipher), draws) in sources.iter().zip(&ciphers).zip(draws.chunks_mut(vectors)) {
            source.draw(cipher, start / BLOCK_WORDS, &mut draws[..len.div_ceil(LANES)]);
        }
        // Nearly always every draw is a word already, and the sum itself sees when one is not.
        if hook.is_set() || !sum_batch(&weights, &draws, skipped, out) {
            for (source, draws) in sources.iter().zip(draws.chunks_mut(vectors)) {
                source.settle(hook, start, len, &mut draws[..len.div_ceil(LANES)]);
            }
            sum_batch(&weights, &draws, skipped, out);
        }
        start += len;
    }
    wipe(&mut draws);
}

/// Sums the sources' draws, less the first few, and says whether they were all words.
fn sum_batch(weights: &[Weight], draws: &[U32s], skipped: usize, out: &mut [Word]) -> bool {
    let (stride, mut most) = (draws.len() / weights.len(), U32s::ZERO);
    let (whole, rest) = out.as_chunks_mut::<{ VECTORS * LANES }>();
    for (at, out) in whole.iter_mut().enumerate() {
        let words = sum::<VECTORS>(weights.iter().copied(), &draws[at * VECTORS..], stride, &mut most);
        out.copy_from_slice(words.as_flattened());
    }
    if !rest.is_empty() {
        let words = sum::<VECTORS>(weights.iter().copied(), &draws[whole.len() * VECTORS..], stride, &mut most);
        rest.copy_from_slice(&words.as_flattened()[skipped..][..rest.len()]);
    }
    !most.as_array().contains(&MODULUS)
}

/// The sources' draws are `stride` apart. It raises `most` to the greatest of their low 31 bits.
#[inline(always)]
fn sum<const N: usize>(
    weights: impl Iterator<Item = Weight>,
    draws: &[U32s],
    stride: usize,
    most: &mut U32s,
) -> [[Word; LANES]; N] {
    let mut sums = [[U64s::ZERO; 2]; N];
    for (at, weight) in weights.enumerate() {
        for (sums, &draws) in sums.iter_mut().zip(&draws[at * stride..][..N]) {
            let words = draws & U32s::splat(MODULUS);
            *most = (*most).max(words);
            weight.accumulate(sums, words);
        }
    }
    let mut words = [[Word::default(); LANES]; N];
    words.iter_mut().zip(sums).for_each(|(words, sums)| *words = reduce(sums));
    words
}

pub(super) fn wipe(draws: &mut [U32s]) {
    draws.fill(U32s::ZERO);
    zeroize::optimization_barrier(draws);
}

/// A word is the low 31 bits of a draw. This calls `again` for any that is not a word, which tells an observer nothing
/// about the word that is used.
#[inline(always)]
fn redraw(draws: &mut [U32s], mut again: impl FnMut(usize) -> u32) {
    let most = draws.iter().fold(U32s::ZERO, |most, &draws| most.max(draws & U32s::splat(MODULUS)));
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
        let (stream, key) = (Stream::Pad { party: 0, slot: 0 }, u128::from_le_bytes([7; 16]).into());
        let source = [Source { pairs: PairSet::ALL, weight: -2520, stream, key, origin: u128::MAX / 3 }];
        let word = |index: usize| {
            let mut block = source[0].counter((index / BLOCK_WORDS) as u64).into();
            Aes128Enc::new(&[7; 16].into()).encrypt_block(&mut block);
            -Word::new(u32::from_le_bytes(block.as_slice().as_chunks().0[index % BLOCK_WORDS]) & MODULUS)
        };
        for (start, len) in [(0, 0), (0, 3), (0, 8), (0, 9), (1, 2), (5, 40), (1001, 700), (2, 2 * BATCH_WORDS + 21)] {
            for mix in [mix, mix_in_memory] {
                let mut words = vec![Word::default(); len];
                mix(&source, &Hook::default(), start, &mut words);
                assert!(words == Vec::from_iter((start..start + len).map(word)), "{len} from {start}");
            }
        }
    }

    /// Some sources, of which the one at `spoilt` draws all ones for the word at `index`.
    fn with_all_ones(count: usize, spoilt: usize, index: usize) -> Vec<Source> {
        use aes::cipher::BlockCipherDecrypt;
        let source = |at: usize| {
            let (key, mut origin) = (3u128.wrapping_pow(99 + at as u32), 7u128.wrapping_pow(99 + at as u32));
            if at == spoilt {
                let mut block = (u128::from(MODULUS) << (32 * (index % BLOCK_WORDS))).to_le_bytes().into();
                aes::Aes128::new(&key.to_le_bytes().into()).decrypt_block(&mut block);
                origin = u128::from_le_bytes(block.into()) ^ (index / BLOCK_WORDS) as u128;
            }
            let (weight, stream) = (6000 * (at as i32 - 10) + 1, Stream::Pad { party: 0, slot: 0 });
            Source { pairs: PairSet::ALL, weight, stream, key: key.into(), origin }
        };
        (0..count).map(source).collect()
    }

    #[test]
    fn sums_in_registers_are_those_in_memory_and_all_ones_is_drawn_again_in_both() {
        for (count, spoilt) in [(1, 0), (8, 7), (15, 3), (15, 14), (15, 15), (21, 20), (21, 21)] {
            for (start, len, index) in (0..70).map(|at| (0, 70, at)).chain([(3, 2 * BATCH_WORDS, BATCH_WORDS + 9)]) {
                let sources = with_all_ones(count, spoilt, index);
                let [fast, plain] = [mix, mix_in_memory].map(|mix| {
                    let mut words = vec![Word::default(); len];
                    mix(&sources, &Hook::default(), start, &mut words);
                    words
                });
                assert!(fast == plain, "source {spoilt} of {count}, word {index}");

                let (Some(vaes), 0, ..8) = (Vaes::detect(), start, index) else { continue };
                let stream = |at: usize| (*sources[at].key, sources[at].origin, sources[at].weight);
                let mut words = vec![Word::default(); index + 1];
                assert_eq!(vaes.sum_short(count, stream, &mut words), spoilt == count);
                assert!(spoilt < count || words == plain[..=index]);
            }
        }
    }

    #[test]
    fn a_sum_sees_all_ones_in_any_place_of_any_source() {
        let (weights, mut out) = ([3, -5].map(Weight::new), [Word::default(); 2 * VECTORS * LANES - 1]);
        let sound = [U32s::splat(MODULUS - 1); 4 * VECTORS];
        assert!(sum_batch(&weights, &sound, 0, &mut out));
        for at in 0..sound.len() * LANES {
            let mut draws = sound;
            cast_slice_mut::<_, u32>(&mut draws)[at] = MODULUS | (at as u32) << 31;
            assert!(!sum_batch(&weights, &draws, 0, &mut out));
        }
    }

    #[test]
    fn all_ones_is_drawn_again_and_not_read_as_zero() {
        let mut draws = [U32s::splat(5), cast([[5, MODULUS, u32::MAX, MODULUS - 1]; LANES / 4])];
        redraw(&mut draws, |i| (100 + i - LANES) as u32);
        assert_eq!(draws[1].as_array()[..4], [5, 101, 102, MODULUS - 1]);
    }
}
