//! What the inner loops are made of: loading vectors of words, transposing them, and summing them under weights.
//!
//! Reducing a product costs more than making it, so long sums are reduced only at their end.

use std::array;
use std::borrow::Cow;

use p3_field::{Field, PackedFieldPow2, PackedValue, PrimeCharacteristicRing};
use qm_primitives::Word;
pub use sums::{Ready, Weight, sums_of_products, weight};

/// As many words as one instruction works on.
pub type Packed = <Word as Field>::Packing;

/// The words in a vector.
pub const WIDTH: usize = Packed::WIDTH;

/// The most terms that [`sums_of_products`] takes.
pub const MAX_TERMS: usize = 512;

/// For each list of weights, `sum(weights[k] * vector(k))`. The lists are equally long.
#[inline(always)]
pub fn weighted_sums<const N: usize>(weights: [&[Weight]; N], vector: impl Fn(usize) -> Packed) -> [Packed; N] {
    ready_sums(
        weights,
        #[inline(always)]
        |k| Ready::of(vector(k)),
    )
}

/// The same, for vectors that are ready.
#[inline(always)]
pub fn ready_sums<const N: usize>(weights: [&[Weight]; N], vector: impl Fn(usize) -> Ready) -> [Packed; N] {
    let terms = weights[0].len();
    assert!(weights.iter().all(|weights| weights.len() == terms));
    sums_of_products(
        terms,
        #[inline(always)]
        |list, k| Ready::splat(weights[list][k]),
        vector,
    )
}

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

/// Adds to the first words of `out`. Lanes that it has no room for are left out.
#[inline(always)]
pub fn add_vector(words: &Packed, out: &mut [Word]) {
    match out.get_mut(..WIDTH) {
        Some(out) => *Packed::from_slice_mut(out) += *words,
        None => out.iter_mut().zip(words.as_slice()).for_each(|(out, &word)| *out += word),
    }
}

/// `out[lane * stride + j] += columns[j][lane]`, for the first `lanes`. Words that `out` has no room for must be zero.
#[inline(always)]
pub(crate) fn add_columns(columns: &[Packed], out: &mut [Word], stride: usize, lanes: usize) {
    // A vector that overlaps the one before it would wait for that to reach the cache.
    if columns.len() <= stride && stride < WIDTH {
        for (lane, out) in out.chunks_mut(stride).take(lanes).enumerate() {
            out.iter_mut().zip(columns).for_each(|(out, column)| *out += column.as_slice()[lane]);
        }
        return;
    }
    for (first, columns) in (0..).step_by(WIDTH).zip(columns.chunks(WIDTH)) {
        let square = transposed(array::from_fn(|j| columns.get(j).copied().unwrap_or_default()));
        for (lane, row) in square.iter().enumerate().take(lanes) {
            add_vector(row, &mut out[lane * stride + first..]);
        }
    }
}

/// Reads a square of words whose rows are `stride` apart, and gives its columns. Zeros follow the last word.
#[inline(always)]
pub(crate) fn columns_at(words: &[Word], start: usize, stride: usize) -> [Packed; WIDTH] {
    let mut square = [Packed::ZERO; WIDTH];
    if start + (WIDTH - 1) * stride + WIDTH <= words.len() {
        square.iter_mut().enumerate().for_each(|(row, vector)| *vector = vector_at(words, start + row * stride));
    } else {
        square = cut_square(words, start, stride);
    }
    transposed(square)
}

#[inline(always)]
fn transposed(mut square: [Packed; WIDTH]) -> [Packed; WIDTH] {
    #[inline(always)]
    fn exchange<const BLOCK: usize>(square: &mut [Packed; WIDTH]) {
        for pair in 0..if BLOCK < WIDTH { WIDTH / 2 } else { 0 } {
            let row = pair / BLOCK * 2 * BLOCK + pair % BLOCK;
            (square[row], square[row + BLOCK]) = square[row].interleave(square[row + BLOCK], BLOCK);
        }
    }
    const { assert!(WIDTH <= 16) };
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

    /// A vector, in the form in which it is multiplied.
    #[derive(Clone, Copy)]
    pub struct Ready([U64s; 2]);

    impl Ready {
        /// Zero in each lane.
        pub const ZERO: Self = Self([U64s::ZERO; 2]);

        /// One weight in each lane.
        #[inline(always)]
        pub fn splat(weight: Weight) -> Self {
            #[cfg(target_feature = "avx512ifma")]
            return Self([U64s::splat(weight); 2]);
            #[cfg(not(target_feature = "avx512ifma"))]
            Self([cast(U32s::splat(weight)); 2])
        }

        /// Any vector.
        #[inline(always)]
        pub fn of(words: Packed) -> Self {
            let pairs: U64s = cast::<[u32; WIDTH], _>(array::from_fn(|i| words.0[i].as_canonical_u32()));
            // Without IFMA a product reads only the low half of a lane.
            Self([if cfg!(target_feature = "avx512ifma") { low_half(pairs) } else { pairs }, pairs >> 32])
        }
    }

    /// For each `i`, `sum(left(i, k) * right(k))`.
    #[inline(always)]
    pub fn sums_of_products<const N: usize>(
        terms: usize,
        left: impl Fn(usize, usize) -> Ready,
        right: impl Fn(usize) -> Ready,
    ) -> [Packed; N] {
        assert!(terms <= MAX_TERMS);
        let mut out = [Packed::ZERO; N];
        for (out, [even, odd]) in out.iter_mut().zip(short_sums::<N>(terms, left, right)) {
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
    fn short_sums<const N: usize>(
        terms: usize,
        left: impl Fn(usize, usize) -> Ready,
        right: impl Fn(usize) -> Ready,
    ) -> [[U64s; 2]; N] {
        let [mut low, mut high] = [[[U64s::ZERO; 2]; N]; 2];
        for k in 0..terms {
            let Ready(right) = right(k);
            for (i, (low, high)) in low.iter_mut().zip(&mut high).enumerate() {
                for (((low, high), a), b) in low.iter_mut().zip(high).zip(right).zip(left(i, k).0) {
                    (*low, *high) = (low.add_mul_lo::<52>(a, b), high.add_mul_hi::<52>(a, b));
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
    fn short_sums<const N: usize>(
        terms: usize,
        left: impl Fn(usize, usize) -> Ready,
        right: impl Fn(usize) -> Ready,
    ) -> [[U64s; 2]; N] {
        let mut sums = [[U64s::ZERO; 2]; N];
        // A closure would not be inlined so often.
        macro_rules! add {
            ($($k:expr),*) => {{
                $(let Ready([even, odd]) = right($k);
                for (i, sums) in sums.iter_mut().enumerate() {
                    let Ready([a, b]) = left(i, $k);
                    *sums = [sums[0] + low_half(even) * low_half(a), sums[1] + low_half(odd) * low_half(b)];
                })*
            }};
        }
        let mut k = 0;
        while k + 3 < terms {
            add!(k, k + 1, k + 2, k + 3);
            sums.as_flattened_mut().iter_mut().for_each(|sum| *sum = fold(*sum));
            k += 4;
        }
        if k < terms {
            for k in k..terms {
                add!(k);
            }
            sums.as_flattened_mut().iter_mut().for_each(|sum| *sum = fold(*sum));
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
    use super::*;

    /// A word, in the form in which it multiplies vectors.
    pub type Weight = Word;

    /// Makes a weight.
    #[inline(always)]
    pub fn weight(word: Word) -> Weight {
        word
    }

    /// A vector, in the form in which it is multiplied.
    #[derive(Clone, Copy)]
    pub struct Ready(Packed);

    impl Ready {
        /// Zero in each lane.
        pub const ZERO: Self = Self(Packed::ZERO);

        /// One weight in each lane.
        #[inline(always)]
        pub fn splat(weight: Weight) -> Self {
            Self(Packed::from_fn(|_| weight))
        }

        /// Any vector.
        #[inline(always)]
        pub fn of(words: Packed) -> Self {
            Self(words)
        }
    }

    /// For each `i`, `sum(left(i, k) * right(k))`.
    #[inline(always)]
    pub fn sums_of_products<const N: usize>(
        terms: usize,
        left: impl Fn(usize, usize) -> Ready,
        right: impl Fn(usize) -> Ready,
    ) -> [Packed; N] {
        let mut sums = [Packed::ZERO; N];
        let (eights, fours) = (terms - terms % 8, terms - terms % 4);
        (0..eights).step_by(8).for_each(|first| add::<N, 8>(&mut sums, first, &left, &right));
        (eights..fours).step_by(4).for_each(|first| add::<N, 4>(&mut sums, first, &left, &right));
        (fours..terms).for_each(|first| add::<N, 1>(&mut sums, first, &left, &right));
        sums
    }

    #[inline(always)]
    fn add<const N: usize, const TERMS: usize>(
        sums: &mut [Packed; N],
        first: usize,
        left: &impl Fn(usize, usize) -> Ready,
        right: &impl Fn(usize) -> Ready,
    ) {
        let right: [_; TERMS] = array::from_fn(|k| right(first + k).0);
        for (i, sum) in sums.iter_mut().enumerate() {
            *sum += Packed::dot_product(&right, &array::from_fn(|k| left(i, first + k).0));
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
