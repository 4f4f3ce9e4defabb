//! The inner loops. None of them branches on a word, and the large ones run on the current rayon pool.

mod matmul;

use std::array;
use std::ops::Range;

pub use matmul::{Dims, add_matmul, add_row_sums};
use p3_field::{PackedValue, PrimeCharacteristicRing, PrimeField32};
use qm_primitives::{MODULUS, Word};

use crate::lanes::{MAX_TERMS, Packed, Ready, WIDTH, Weight, ready_sums, weight};

/// Where each product waits for the one before, a few vectors are taken side by side.
type Vectors = [Packed; VECTORS];
const VECTORS: usize = 4;

/// This many rows are computed together, so that each vector of the right factor is loaded once for all of them.
const TILE_ROWS: usize = 4;

/// `out[i] += left[i] * right[i]`.
pub fn add_entrywise(left: &[Word], right: &[Word], out: &mut [Word]) {
    assert!(left.len() == out.len() && right.len() == out.len());
    let ((left, left_rest), (right, right_rest)) =
        (Packed::pack_slice_with_suffix(left), Packed::pack_slice_with_suffix(right));
    let (out, out_rest) = Packed::pack_slice_with_suffix_mut(out);
    out.iter_mut().zip(left.iter().zip(right)).for_each(|(out, (&a, &b))| *out += a * b);
    out_rest.iter_mut().zip(left_rest.iter().zip(right_rest)).for_each(|(out, (&a, &b))| *out += a * b);
}

/// `out += coefficient * x`, for a public coefficient.
#[inline]
pub fn add_scaled(coefficient: Word, x: &[Word], out: &mut [Word]) {
    assert_eq!(x.len(), out.len());
    let ((x, x_rest), (out, out_rest)) = (Packed::pack_slice_with_suffix(x), Packed::pack_slice_with_suffix_mut(out));
    if coefficient == Word::ONE {
        out.iter_mut().zip(x).for_each(|(out, &x)| *out += x);
        out_rest.iter_mut().zip(x_rest).for_each(|(out, &x)| *out += x);
    } else if coefficient == Word::NEG_ONE {
        out.iter_mut().zip(x).for_each(|(out, &x)| *out -= x);
        out_rest.iter_mut().zip(x_rest).for_each(|(out, &x)| *out -= x);
    } else {
        out.iter_mut().zip(x).for_each(|(out, &x)| *out += x * coefficient);
        out_rest.iter_mut().zip(x_rest).for_each(|(out, &x)| *out += x * coefficient);
    }
}

/// Evaluates each of the `polynomials`, whose lowest power is first, at all the `points`. `visit` is given a
/// polynomial's index, the place of some points, and its values there.
///
/// The points' powers are worked out once, so a term costs a product that is not reduced.
pub fn evaluate_each(polynomials: &[&[Word]], points: &[Word], mut visit: impl FnMut(usize, Range<usize>, &[Word])) {
    let terms = polynomials.iter().map(|polynomial| polynomial.len()).max().unwrap_or(0);
    if polynomials.iter().map(|polynomial| polynomial.len().saturating_sub(2)).sum::<usize>() <= 5 * terms / 2 {
        return evaluate_few(polynomials, points, visit);
    }
    let mut weights = vec![Weight::default(); polynomials.len() * terms];
    for (weights, polynomial) in weights.chunks_mut(terms.max(1)).zip(polynomials) {
        weights.iter_mut().zip(*polynomial).for_each(|(out, &word)| *out = weight(word));
    }
    let mut powers = vec![[Ready::ZERO; VECTORS]; terms];
    for (start, points) in (0..).step_by(VECTORS * WIDTH).zip(points.chunks(VECTORS * WIDTH)) {
        let vectors = load(points);
        let mut power = [Packed::ONE; VECTORS];
        for ready in &mut powers {
            (*ready, power) = (array::from_fn(|i| Ready::of(power[i])), array::from_fn(|i| power[i] * vectors[i]));
        }
        for (first, group) in (0..).step_by(TILE_ROWS).zip(polynomials.chunks(TILE_ROWS)) {
            let mut values = [[Packed::ZERO; VECTORS]; TILE_ROWS];
            let used = &powers[..group.iter().map(|polynomial| polynomial.len()).max().unwrap_or(0)];
            for (from, powers) in (0..).step_by(MAX_TERMS).zip(used.chunks(MAX_TERMS)) {
                for vector in 0..points.len().div_ceil(WIDTH) {
                    let weights = |i: usize| &weights[(first + i) * terms + from..][..powers.len()];
                    let values = &mut values[..group.len()].as_flattened_mut()[vector..];
                    add_sums(values, VECTORS, weights, |k| powers[k][vector]);
                }
            }
            for (index, values) in (first..).zip(&values[..group.len()]) {
                visit(index, start..start + points.len(), &Packed::unpack_slice(values)[..points.len()]);
            }
        }
    }
}

/// The same by Horner's rule, for polynomials that are too few or too short to pay for the powers.
fn evaluate_few(polynomials: &[&[Word]], points: &[Word], mut visit: impl FnMut(usize, Range<usize>, &[Word])) {
    const STRETCH: usize = 512;
    let mut room = [[Packed::ZERO; VECTORS]; STRETCH / VECTORS / WIDTH];
    for (start, points) in (0..).step_by(STRETCH).zip(points.chunks(STRETCH)) {
        for (index, polynomial) in polynomials.iter().enumerate() {
            let (&top, lower) = polynomial.split_last().unwrap_or((&Word::ZERO, &[]));
            for (values, points) in room.iter_mut().zip(points.chunks(VECTORS * WIDTH)) {
                let (points, mut sums) = (load(points), [Packed::from(top); VECTORS]);
                for &word in lower.iter().rev() {
                    sums.iter_mut().zip(points).for_each(|(sum, points)| *sum = *sum * points + word);
                }
                *values = sums;
            }
            visit(index, start..start + points.len(), &Packed::unpack_slice(room.as_flattened())[..points.len()]);
        }
    }
}

/// `sum(left[i] * right[i])`, for fewer than 2^31 terms.
#[inline]
pub fn dot(left: &[Word], right: &[Word]) -> Word {
    reduce(left.iter().zip(right).map(|(&a, &b)| fold(wide(a) * wide(b))).sum())
}

/// `x[i]^((p - 1) / 2)`: one for a square, minus one for a non-square, and zero for zero.
pub fn quadratic_characters(x: &[Word]) -> Vec<Word> {
    let mut out = x.to_vec();
    for words in out.chunks_mut(VECTORS * WIDTH) {
        // The exponent is thirty ones, and `ones_n` is `x` to the power of n ones.
        let times = |a: Vectors, b: Vectors| array::from_fn(|i| a[i] * b[i]);
        let extend = |high, count: usize, low| times((0..count).fold(high, |x, _| times(x, x)), low);
        let x = load(words);
        let ones_3 = extend(extend(x, 1, x), 1, x);
        let ones_6 = extend(ones_3, 3, ones_3);
        let ones_15 = extend(extend(ones_6, 6, ones_6), 3, ones_3);
        words.copy_from_slice(&Packed::unpack_slice(&extend(ones_15, 15, ones_15))[..words.len()]);
    }
    out
}

/// Zeros follow the words, if they are too few.
#[inline(always)]
fn load(words: &[Word]) -> Vectors {
    let mut vectors = [Packed::ZERO; VECTORS];
    if words.len() == VECTORS * WIDTH {
        return array::from_fn(|i| Packed::pack_slice(words)[i]);
    }
    for (vector, words) in vectors.iter_mut().zip(words.chunks(WIDTH)) {
        vector.as_slice_mut()[..words.len()].copy_from_slice(words);
    }
    vectors
}

#[inline(always)]
pub(crate) fn wide(word: Word) -> u64 {
    word.as_canonical_u32().into()
}

/// A congruent number below 2^34.
#[inline(always)]
fn fold(x: u64) -> u64 {
    (x & u64::from(MODULUS)) + (x >> 31)
}

#[inline(always)]
pub(crate) fn reduce(x: u64) -> Word {
    let folded = fold(fold(x)) as u32;
    // The mask changes nothing. It shows the compiler that the check cannot fail.
    Word::new_checked(((folded & MODULUS) + (folded >> 31)) & MODULUS).unwrap_or(Word::ZERO)
}

/// `sums[i * stride] += sum(weights(i)[k] * vector(k))`.
#[inline(always)]
fn add_sums<'a>(
    sums: &mut [Packed],
    stride: usize,
    weights: impl Fn(usize) -> &'a [Weight],
    vector: impl Fn(usize) -> Ready,
) {
    let mut done = 0;
    while done * stride < sums.len() {
        if (done + TILE_ROWS - 1) * stride < sums.len() {
            for sum in ready_sums::<TILE_ROWS>(array::from_fn(|i| weights(done + i)), &vector) {
                sums[done * stride] += sum;
                done += 1;
            }
        } else {
            sums[done * stride] += ready_sums([weights(done)], &vector)[0];
            done += 1;
        }
    }
}
