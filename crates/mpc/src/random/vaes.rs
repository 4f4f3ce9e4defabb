//! The streams and their sum in one loop, for processors that encrypt a whole vector of blocks at once.
//!
//! The cipher's library writes each stream to memory, and the sum reads it back. Here a draw stays in its register, and
//! the sum's instructions run beside the cipher's. The words are the same. A draw that is no word is only noticed here,
//! and then [`super::source`] does those words again.

#[cfg(not(target_feature = "avx512f"))]
use std::arch::x86_64::{
    _mm256_aesenc_epi128 as round, _mm256_aesenclast_epi128 as last_round, _mm256_bslli_epi128 as shifted,
    _mm256_shuffle_epi8 as shuffle,
};
#[cfg(target_feature = "avx512f")]
use std::arch::x86_64::{
    _mm512_aesenc_epi128 as round, _mm512_aesenclast_epi128 as last_round, _mm512_bslli_epi128 as shifted,
    _mm512_shuffle_epi8 as shuffle,
};

#[cfg(not(target_feature = "avx512f"))]
use archmage::X64V3CryptoToken as Token;
#[cfg(target_feature = "avx512f")]
use archmage::X64V4xToken as Token;
use archmage::{SimdToken, arcane, rite};
use qm_primitives::vectors::{LANES, U32s, U64s};
use qm_primitives::{MODULUS, Word};
use wide::bytemuck::cast;

use super::seat::{Weight, reduce};
use super::short::{BLOCKS, ROTATION, ROUND_CONSTANTS};
use super::source::{BLOCK_WORDS, Source, wipe};

/// The blocks in a vector.
const SIDE: usize = LANES / BLOCK_WORDS;
/// So many vectors are encrypted side by side, which hides the time that a round takes.
const VECTORS: usize = 8;
const ROUNDS: usize = ROUND_CONSTANTS.len();

type RoundKeys = [U32s; ROUNDS + 1];

/// Shows that this processor has the instructions.
#[derive(Clone, Copy)]
pub(super) struct Vaes(Token);

/// Some sources, ready to be drawn from.
pub(super) struct Streams {
    token: Token,
    /// Each source's round keys. Its first counter is added to the first.
    keys: Vec<RoundKeys>,
    weights: Vec<Weight>,
}

impl Vaes {
    pub fn detect() -> Option<Self> {
        Token::summon().map(Self)
    }

    pub fn streams(self, sources: &[Source]) -> Streams {
        let weights = sources.iter().map(|source| Weight::new(source.weight)).collect();
        Streams { token: self.0, keys: call_schedule(self.0, sources), weights }
    }

    /// Writes the weighted sum of the first [`BLOCKS`] of some streams, as far as there is room, and says whether all the
    /// draws were words. `stream` gives a key, a first counter and a weight.
    #[inline(always)]
    pub fn sum_short(self, count: usize, stream: impl Fn(usize) -> (u128, u128, i32), out: &mut [Word]) -> bool {
        call_sum_short(self.0, count, stream, out)
    }
}

impl Streams {
    /// Writes the weighted sum of the draws from a block on, and says whether they were all words.
    pub fn sum(&self, first_block: usize, out: &mut [Word]) -> bool {
        call_sum_long(self.token, self, first_block, out)
    }
}

impl Drop for Streams {
    fn drop(&mut self) {
        wipe(self.keys.as_flattened_mut());
    }
}

/// The ways in from code that lacks the instructions. The library knows a token only by its own name.
macro_rules! ways_in {
    ($token:ident) => {
        #[arcane]
        fn call_schedule(_token: archmage::$token, sources: &[Source]) -> Vec<RoundKeys> {
            schedule(sources)
        }

        #[arcane]
        fn call_sum_long(_token: archmage::$token, streams: &Streams, first_block: usize, out: &mut [Word]) -> bool {
            sum_long(&streams.keys, &streams.weights, first_block, out)
        }

        #[arcane]
        fn call_sum_short(
            _token: archmage::$token,
            count: usize,
            stream: impl Fn(usize) -> (u128, u128, i32),
            out: &mut [Word],
        ) -> bool {
            sum_short(count, stream, out)
        }
    };
}
#[cfg(not(target_feature = "avx512f"))]
ways_in!(X64V3CryptoToken);
#[cfg(target_feature = "avx512f")]
ways_in!(X64V4xToken);

#[inline(always)]
fn blocks(block: impl Fn(usize) -> u128) -> U32s {
    let mut blocks = [0; SIDE];
    blocks.iter_mut().enumerate().for_each(|(at, out)| *out = block(at));
    cast(blocks)
}

/// The next round key in each block. [`super::short`] says how it works.
#[cfg_attr(not(target_feature = "avx512f"), rite(v3_crypto))]
#[cfg_attr(target_feature = "avx512f", rite(v4x))]
fn next_key(key: U32s, constant: u32) -> U32s {
    let rotated = shuffle(cast(key), cast(U32s::splat(ROTATION)));
    let added: U32s = cast(last_round(rotated, cast(U32s::splat(constant))));
    let pairs = key ^ cast::<_, U32s>(shifted::<4>(cast(key)));
    pairs ^ cast::<_, U32s>(shifted::<8>(cast(pairs))) ^ added
}

#[cfg_attr(not(target_feature = "avx512f"), rite(v3_crypto))]
#[cfg_attr(target_feature = "avx512f", rite(v4x))]
fn schedule(sources: &[Source]) -> Vec<RoundKeys> {
    let mut all = vec![[U32s::ZERO; ROUNDS + 1]; sources.len()];
    for (keys, source) in all.iter_mut().zip(sources) {
        keys[0] = blocks(|_| *source.key);
        for (at, constant) in ROUND_CONSTANTS.into_iter().enumerate() {
            keys[at + 1] = next_key(keys[at], constant);
        }
        keys[0] ^= blocks(|_| source.origin);
    }
    all
}

#[cfg_attr(not(target_feature = "avx512f"), rite(v3_crypto))]
#[cfg_attr(target_feature = "avx512f", rite(v4x))]
fn sum_long(keys: &[RoundKeys], weights: &[Weight], first_block: usize, out: &mut [Word]) -> bool {
    let (step, mut most): (U64s, _) = (cast(blocks(|_| SIDE as u128)), U32s::ZERO);
    let mut next: U64s = cast(blocks(|at| (first_block + at) as u128));
    for out in out.chunks_mut(VECTORS * LANES) {
        let (mut positions, mut sums) = ([U32s::ZERO; VECTORS], [[U64s::ZERO; 2]; VECTORS]);
        for position in &mut positions {
            (*position, next) = (cast(next), next + step);
        }
        // The cipher has only half of the processor's units. So each of its rounds has one vector of the last source's
        // draws to add beside it.
        let mut draws = encrypt(&keys[0], &positions, |_| ());
        for (keys, weight) in keys[1..].iter().zip(weights) {
            draws = encrypt(keys, &positions, |at| add(*weight, draws[at], &mut sums[at], &mut most));
        }
        (0..VECTORS).for_each(|at| add(weights[keys.len() - 1], draws[at], &mut sums[at], &mut most));
        let (whole, rest) = out.as_chunks_mut();
        for (out, &sums) in whole.iter_mut().zip(&sums) {
            *out = reduce(sums);
        }
        if !rest.is_empty() {
            rest.copy_from_slice(&reduce(sums[whole.len()])[..rest.len()]);
        }
    }
    !most.as_array().contains(&MODULUS)
}

/// Calls `meanwhile` with each number below [`VECTORS`].
#[cfg_attr(not(target_feature = "avx512f"), rite(v3_crypto))]
#[cfg_attr(target_feature = "avx512f", rite(v4x))]
fn encrypt(keys: &RoundKeys, positions: &[U32s; VECTORS], mut meanwhile: impl FnMut(usize)) -> [U32s; VECTORS] {
    let mut states = *positions;
    for state in &mut states {
        *state ^= keys[0];
    }
    for (at, &key) in keys[1..=VECTORS].iter().enumerate() {
        for state in &mut states {
            *state = cast(round(cast(*state), cast(key)));
        }
        meanwhile(at);
    }
    const { assert!(VECTORS + 2 == ROUNDS) };
    for state in &mut states {
        *state = cast(last_round(round(cast(*state), cast(keys[ROUNDS - 1])), cast(keys[ROUNDS])));
    }
    states
}

/// Raises `most` to the greatest of the draws' low 31 bits.
#[inline(always)]
fn add(weight: Weight, draws: U32s, sums: &mut [U64s; 2], most: &mut U32s) {
    let words = draws & U32s::splat(MODULUS);
    *most = (*most).max(words);
    weight.accumulate(sums, words);
}

/// Each block of a vector has a key of its own.
#[cfg_attr(not(target_feature = "avx512f"), rite(v3_crypto))]
#[cfg_attr(target_feature = "avx512f", rite(v4x))]
fn sum_short(count: usize, stream: impl Fn(usize) -> (u128, u128, i32), out: &mut [Word]) -> bool {
    /// So many vectors of keys, and their blocks, fit the registers.
    const KEYS: usize = 4;
    let (mut sums, mut most) = ([[U64s::ZERO; 2]; BLOCKS], U32s::ZERO);
    for first in (0..count).step_by(KEYS * SIDE) {
        // The last stream fills the places that are left, with no weight.
        let (mut keys, mut origins, mut weights) = ([[0; SIDE]; KEYS], [[0; SIDE]; KEYS], [[0; SIDE]; KEYS]);
        for at in 0..KEYS * SIDE {
            let (key, origin, weight) = stream((first + at).min(count - 1));
            (keys[at / SIDE][at % SIDE], origins[at / SIDE][at % SIDE]) = (key, origin);
            weights[at / SIDE][at % SIDE] = if first + at < count { weight } else { 0 };
        }
        let (mut keys, origins): ([U32s; KEYS], [U32s; KEYS]) = (cast(keys), cast(origins));
        let mut states = [[U32s::ZERO; BLOCKS]; KEYS];
        for ((states, key), origin) in states.iter_mut().zip(keys).zip(origins) {
            for (state, position) in states.iter_mut().zip(0..) {
                *state = key ^ origin ^ blocks(|_| position);
            }
        }
        for &constant in &ROUND_CONSTANTS[..ROUNDS - 1] {
            for (key, states) in keys.iter_mut().zip(&mut states) {
                *key = next_key(*key, constant);
                for state in states {
                    *state = cast(round(cast(*state), cast(*key)));
                }
            }
        }
        for ((key, states), weights) in keys.into_iter().zip(states).zip(weights) {
            let (key, weight) = (next_key(key, ROUND_CONSTANTS[ROUNDS - 1]), Weight::by_block(weights));
            for (state, sums) in states.into_iter().zip(&mut sums) {
                add(weight, cast(last_round(cast(state), cast(key))), sums, &mut most);
            }
        }
    }
    for (out, sums) in out.chunks_mut(BLOCK_WORDS).zip(sums) {
        let words = reduce(sums);
        for (at, out) in out.iter_mut().enumerate() {
            *out = (1..SIDE).fold(words[at], |sum, block| sum + words[block * BLOCK_WORDS + at]);
        }
    }
    !most.as_array().contains(&MODULUS)
}
