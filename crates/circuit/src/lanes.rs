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

/// With IFMA one instruction adds the low 52 bits of eight products to their sums, and another adds the rest.
#[cfg(target_feature = "avx512ifma")]
mod sums {
    use p3_field::PrimeField32;
    use qm_primitives::MODULUS;
    use wide::bytemuck::cast;
    use wide::{u32x16, u64x8};

    use super::*;

    /// A word, in the form in which it multiplies vectors.
    pub type Weight = u64;

    /// Makes a weight.
    #[inline(always)]
    pub fn weight(word: Word) -> Weight {
        word.as_canonical_u32().into()
    }

    /// For each list of weights, `sum(weights[k] * vector(k))`. The lists are equally long.
    #[inline(always)]
    pub fn weighted_sums<const N: usize>(weights: [&[Weight]; N], vector: impl Fn(usize) -> Packed) -> [Packed; N] {
        let (terms, modulus) = (weights[0].len(), u64x8::splat(MODULUS.into()));
        assert!(terms <= MAX_TERMS && weights.iter().all(|weights| weights.len() == terms));
        let mut sums = [[[u64x8::ZERO; 2]; 2]; N];
        for k in 0..terms {
            let words = vector(k);
            let pairs: u64x8 = cast::<[u32; WIDTH], _>(array::from_fn(|i| words.0[i].as_canonical_u32()));
            for (sums, weights) in sums.iter_mut().zip(weights) {
                let weight = u64x8::splat(weights[k]);
                for ([low, high], words) in sums.iter_mut().zip([pairs & modulus, pairs >> 32]) {
                    (*low, *high) = (low.add_mul_lo::<52>(words, weight), high.add_mul_hi::<52>(words, weight));
                }
            }
        }
        let mut out = [Packed::ZERO; N];
        for (out, [even, odd]) in out.iter_mut().zip(sums) {
            // 2^52 is 2^21 in the field. The sum is below 2^62, so one fold takes it below twice the modulus.
            let fold = |[low, high]: [u64x8; 2]| {
                let sum: u64x8 = low + (high << 21);
                (sum & modulus) + (sum >> 31)
            };
            let folded: u32x16 = cast::<u64x8, _>(fold(even) | fold(odd) << 32);
            let words = folded.min(folded - u32x16::splat(MODULUS)).to_array();
            // The mask changes nothing. It shows the compiler that the check cannot fail.
            *out = Packed::from_fn(|i| Word::new_checked(words[i] & MODULUS).unwrap_or_default());
        }
        out
    }
}

/// Otherwise the field library adds up a few products at a time.
#[cfg(not(target_feature = "avx512ifma"))]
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
