//! What the inner loops are made of: loading vectors of words, transposing them, and summing them under weights.
//!
//! Reducing a product costs more than making it, so long sums are reduced only at their end.

use std::array;
use std::borrow::Cow;

use p3_field::{Field, PackedFieldPow2, PackedValue, PrimeCharacteristicRing};
use qm_primitives::Word;
pub use sums::{Weight, weight, weighted_sums};

/// As many words as one instruction works on.
pub type Packed = <Word as Field>::Packing;

/// The words in a vector.
pub const WIDTH: usize = Packed::WIDTH;

/// The most terms that [`weighted_sums`] takes.
pub const MAX_TERMS: usize = 512;

/// The first `len` words. Zeros follow the last, if there are too few.
#[inline(always)]
pub(crate) fn at_least(words: &[Word], len: usize) -> Cow<'_, [Word]> {
    words.get(..len).map_or_else(|| [words, &Word::zero_vec(len - words.len())].concat().into(), Cow::from)
}

/// The vector that starts at `words[start]`.
#[inline(always)]
pub fn vector_at(words: &[Word], start: usize) -> Packed {
    *Packed::from_slice(&words[start..start + WIDTH])
}

/// The first vector of `words`. Zeros follow the last, if there are too few.
#[inline(always)]
pub fn padded_vector(words: &[Word]) -> Packed {
    if words.len() >= WIDTH {
        vector_at(words, 0)
    } else {
        Packed::from_fn(|i| words.get(i).copied().unwrap_or_default())
    }
}

/// Adds to the first words of `out`. Lanes that it has no room for must be zero.
#[inline(always)]
pub fn add_vector(words: &Packed, out: &mut [Word]) {
    match out.get_mut(..WIDTH) {
        Some(out) => *Packed::from_slice_mut(out) += *words,
        None => out.iter_mut().zip(words.as_slice()).for_each(|(out, &word)| *out += word),
    }
}

/// Reads a square of words whose rows are `stride` apart, and gives its columns. Zeros follow the last word.
#[inline(always)]
pub(crate) fn columns_at(words: &[Word], start: usize, stride: usize) -> [Packed; WIDTH] {
    #[inline(always)]
    fn exchange<const BLOCK: usize>(square: &mut [Packed; WIDTH]) {
        for pair in 0..if BLOCK < WIDTH { WIDTH / 2 } else { 0 } {
            let row = pair / BLOCK * 2 * BLOCK + pair % BLOCK;
            (square[row], square[row + BLOCK]) = square[row].interleave(square[row + BLOCK], BLOCK);
        }
    }
    const { assert!(WIDTH <= 16) };
    let mut square = [Packed::ZERO; WIDTH];
    if start + (WIDTH - 1) * stride + WIDTH <= words.len() {
        square.iter_mut().enumerate().for_each(|(row, vector)| *vector = vector_at(words, start + row * stride));
    } else {
        square = cut_square(words, start, stride);
    }
    exchange::<1>(&mut square);
    exchange::<2>(&mut square);
    exchange::<4>(&mut square);
    exchange::<8>(&mut square);
    square
}

#[cold]
fn cut_square(words: &[Word], start: usize, stride: usize) -> [Packed; WIDTH] {
    array::from_fn(|row| Packed::from_fn(|lane| words.get(start + row * stride + lane).copied().unwrap_or_default()))
}

/// The even words and the odd ones are multiplied in 64-bit lanes.
#[cfg(target_feature = "avx2")]
mod sums {
    use p3_field::PrimeField32;
    use qm_primitives::MODULUS;
    use qm_primitives::vectors::{U32s, U64s};
    use wide::bytemuck::cast;

    use super::*;

    /// A word, in the form in which it multiplies vectors.
    #[cfg(target_feature = "avx512ifma")]
    pub type Weight = u64;
    /// A word, in the form in which it multiplies vectors.
    #[cfg(not(target_feature = "avx512ifma"))]
    pub type Weight = u32;

    /// Makes a weight.
    #[inline(always)]
    pub fn weight(word: Word) -> Weight {
        word.as_canonical_u32() as Weight
    }

    /// For each list of weights, `sum(weights[k] * vector(k))`. The lists are equally long.
    #[inline(always)]
    pub fn weighted_sums<const N: usize>(weights: [&[Weight]; N], vector: impl Fn(usize) -> Packed) -> [Packed; N] {
        let terms = weights[0].len();
        assert!(terms <= MAX_TERMS && weights.iter().all(|weights| weights.len() == terms));
        let halves = |k: usize| {
            let words = vector(k);
            let pairs: U64s = cast::<[u32; WIDTH], _>(array::from_fn(|i| words.0[i].as_canonical_u32()));
            [low_half(pairs), pairs >> 32]
        };
        let mut out = [Packed::ZERO; N];
        for (out, [even, odd]) in out.iter_mut().zip(short_sums(weights, halves)) {
            // One fold takes each below twice the modulus.
            let folded: U32s = cast::<U64s, _>(fold(even) | fold(odd) << 32);
            let words = folded.min(folded - U32s::splat(MODULUS)).to_array();
            // The mask changes nothing. It shows the compiler that the check cannot fail.
            *out = Packed::from_fn(|i| Word::new_checked(words[i] & MODULUS).unwrap_or_default());
        }
        out
    }

    /// Numbers below 2^62 that are congruent to the sums. One instruction adds the low 52 bits of eight products to their
    /// sums, and another adds the rest.
    #[cfg(target_feature = "avx512ifma")]
    #[inline(always)]
    fn short_sums<const N: usize>(weights: [&[Weight]; N], halves: impl Fn(usize) -> [U64s; 2]) -> [[U64s; 2]; N] {
        let [mut low, mut high] = [[[U64s::ZERO; 2]; N]; 2];
        for k in 0..weights[0].len() {
            let halves = halves(k);
            for ((low, high), weights) in low.iter_mut().zip(&mut high).zip(weights) {
                let weight = U64s::splat(weights[k]);
                for ((low, high), words) in low.iter_mut().zip(high).zip(halves) {
                    (*low, *high) = (low.add_mul_lo::<52>(words, weight), high.add_mul_hi::<52>(words, weight));
                }
            }
        }
        // 2^52 is 2^21 in the field.
        low.as_flattened_mut().iter_mut().zip(high.as_flattened()).for_each(|(low, &high)| *low += high << 21);
        low
    }

    /// Numbers below 2^34 that are congruent to the sums. Four products are at most 2^64 - 2^35 + 16, so such a number
    /// has room for them.
    #[cfg(not(target_feature = "avx512ifma"))]
    #[inline(always)]
    fn short_sums<const N: usize>(weights: [&[Weight]; N], halves: impl Fn(usize) -> [U64s; 2]) -> [[U64s; 2]; N] {
        let (mut sums, terms) = ([[U64s::ZERO; 2]; N], weights[0].len());
        // A closure would not be inlined so often.
        macro_rules! add {
            ($($k:expr),*) => {{
                $(let [even, odd] = halves($k);
                for (sums, weights) in sums.iter_mut().zip(weights) {
                    let weight = low_half(cast(U32s::splat(weights[$k])));
                    *sums = [sums[0] + even * weight, sums[1] + odd * weight];
                })*
                sums.as_flattened_mut().iter_mut().for_each(|sum| *sum = fold(*sum));
            }};
        }
        let mut k = 0;
        while k + 3 < terms {
            add!(k, k + 1, k + 2, k + 3);
            k += 4;
        }
        for k in k..terms {
            add!(k);
        }
        sums
    }

    #[inline(always)]
    fn low_half(numbers: U64s) -> U64s {
        numbers & U64s::splat(u32::MAX.into())
    }

    /// 2^31 is one in the field.
    #[inline(always)]
    fn fold(sum: U64s) -> U64s {
        (sum & U64s::splat(MODULUS.into())) + (sum >> 31)
    }
}

/// Otherwise the field library adds up a few products at a time.
#[cfg(not(target_feature = "avx2"))]
mod sums {
    use p3_field::Algebra;

    use super::*;

    /// A word, in the form in which it multiplies vectors.
    pub type Weight = Word;

    /// Makes a weight.
    #[inline(always)]
    pub fn weight(word: Word) -> Weight {
        word
    }

    /// For each list of weights, `sum(weights[k] * vector(k))`. The lists are equally long.
    #[inline(always)]
    pub fn weighted_sums<const N: usize>(weights: [&[Weight]; N], vector: impl Fn(usize) -> Packed) -> [Packed; N] {
        let (mut sums, terms) = ([Packed::ZERO; N], weights[0].len());
        let (eights, fours) = (terms - terms % 8, terms - terms % 4);
        (0..eights).step_by(8).for_each(|first| add::<N, 8>(&mut sums, first, weights, &vector));
        (eights..fours).step_by(4).for_each(|first| add::<N, 4>(&mut sums, first, weights, &vector));
        (fours..terms).for_each(|first| add::<N, 1>(&mut sums, first, weights, &vector));
        sums
    }

    #[inline(always)]
    fn add<const N: usize, const TERMS: usize>(
        sums: &mut [Packed; N],
        first: usize,
        weights: [&[Weight]; N],
        vector: &impl Fn(usize) -> Packed,
    ) {
        let mut vectors = [Packed::ZERO; TERMS];
        vectors.iter_mut().zip(first..).for_each(|(out, k)| *out = vector(k));
        for (sum, weights) in sums.iter_mut().zip(weights) {
            *sum += Packed::mixed_dot_product(&vectors, &weights[first..].as_chunks().0[0]);
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_primitives::MODULUS;

    use super::*;

    #[test]
    fn the_longest_sums_of_the_largest_words_are_exact() {
        // A word holds zero as either 0 or p.
        let word = |i: usize| Word::new_checked(MODULUS - i as u32).unwrap();
        let vector = Packed::from_fn(|lane| word(lane * lane * 4099));
        for (terms, factor) in [0, 1, 13, MAX_TERMS].into_iter().flat_map(|terms| (0..600).map(move |i| (terms, i))) {
            let [sum] = weighted_sums([&vec![weight(word(factor * factor)); terms]], |_| vector);
            assert_eq!(sum, vector * word(factor * factor) * Word::from_usize(terms));
        }
    }
}
