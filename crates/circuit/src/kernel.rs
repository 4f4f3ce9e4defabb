//! The inner loops. None of them branches on a word, and the large ones run on the current rayon pool.

use std::array;
use std::ops::Range;

use p3_field::{PackedValue, PrimeCharacteristicRing, PrimeField32};
use qm_primitives::vectors::{LINE_WORDS, prefetch};
use qm_primitives::{MODULUS, Word};

use crate::lanes::{MAX_TERMS, Packed, WIDTH, Weight, at_least, columns_at, vector_at, weight, weighted_sums};

/// Where each product waits for the one before, a few vectors are taken side by side.
type Vectors = [Packed; VECTORS];
const VECTORS: usize = 4;

/// Below this many terms, handing work to another thread costs more than it saves.
const PARALLEL_TERMS: usize = 1 << 18;
/// This many rows are computed together, so that each vector of the right factor is loaded once for all of them.
const TILE_ROWS: usize = 4;
/// This many rows of the right factor are read side by side, and their terms are summed before they are reduced.
const TILE_TERMS: usize = 32;

/// The sizes in `out[b, i, j] += sum(left[b, i, k] * right[b, k, j])`.
#[derive(Clone, Copy, Debug)]
pub struct Dims {
    /// The range of `b`.
    pub batch: usize,
    /// The range of `i`.
    pub rows: usize,
    /// The range of `k`.
    pub inner: usize,
    /// The range of `j`.
    pub cols: usize,
}

/// `out += left * right`, for a batch of matrices. Panics if a length is not what `dims` says.
pub fn add_matmul(dims: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    let Dims { batch, rows, inner, cols } = dims;
    assert_eq!([left.len(), right.len(), out.len()], [rows * inner, inner * cols, rows * cols].map(|n| batch * n));
    let terms = out.len() * inner;
    if terms == 0 {
        return;
    }
    // A short inner range is bound by memory, and so worth splitting sooner.
    let large = terms + 4 * (left.len() + right.len() + out.len()) > 4 * PARALLEL_TERMS;
    if large && batch > 1 {
        let half = batch / 2;
        let (left, right) = (left.split_at(half * rows * inner), right.split_at(half * inner * cols));
        let out = out.split_at_mut(half * rows * cols);
        rayon::join(
            || add_matmul(Dims { batch: half, ..dims }, left.0, right.0, out.0),
            || add_matmul(Dims { batch: batch - half, ..dims }, left.1, right.1, out.1),
        );
    } else if large && rows >= 8 * TILE_ROWS {
        let half = (rows / 2).next_multiple_of(TILE_ROWS);
        let (left, out) = (left.split_at(half * inner), out.split_at_mut(half * cols));
        rayon::join(
            || add_matmul(Dims { rows: half, ..dims }, left.0, right, out.0),
            || add_matmul(Dims { rows: rows - half, ..dims }, left.1, right, out.1),
        );
    } else if terms == batch {
        add_entrywise(left, right, out);
    } else if 2 * cols <= WIDTH && cols < rows && 4 * rows >= WIDTH {
        add_tall(dims, left, right, out);
    } else if cols == 1 {
        for (i, (out, left)) in out.iter_mut().zip(left.chunks_exact(inner)).enumerate() {
            *out += dot(left, &right[i / rows * inner..][..inner]);
        }
    } else {
        add_wide(dims, left, right, out);
    }
}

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
    let mut weights = vec![Weight::default(); polynomials.len() * terms];
    for (weights, polynomial) in weights.chunks_mut(terms.max(1)).zip(polynomials) {
        weights.iter_mut().zip(*polynomial).for_each(|(out, &word)| *out = weight(word));
    }
    let mut powers = vec![[Packed::ONE; VECTORS]; terms];
    for (start, points) in (0..).step_by(VECTORS * WIDTH).zip(points.chunks(VECTORS * WIDTH)) {
        let vectors = load(points);
        (1..terms).for_each(|k| powers[k] = array::from_fn(|i| powers[k - 1][i] * vectors[i]));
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

/// For products with few columns. Each lane has a row.
fn add_tall(Dims { rows, inner, cols, .. }: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    let (mut weights, mut sums) = (vec![Weight::default(); cols * inner], [Packed::ZERO; WIDTH]);
    let matrices = out.chunks_exact_mut(rows * cols).zip(right.chunks_exact(inner * cols));
    for (matrix, (out, right)) in matrices.enumerate() {
        for (k, right) in right.chunks_exact(cols).enumerate() {
            right.iter().enumerate().for_each(|(col, &word)| weights[col * inner + k] = weight(word));
        }
        for (row, out) in (matrix * rows..).step_by(WIDTH).zip(out.chunks_mut(WIDTH * cols)) {
            sums[..cols].fill(Packed::ZERO);
            for first in (0..inner).step_by(WIDTH) {
                // Lanes past the last row, and columns past the last term, hold other words and are not used.
                let (left, terms) = (columns_at(left, row * inner + first, inner), WIDTH.min(inner - first));
                let weights = |col: usize| &weights[col * inner + first..][..terms];
                add_sums(&mut sums[..cols], 1, weights, |k| left[k]);
            }
            for (lane, out) in out.chunks_exact_mut(cols).enumerate() {
                out.iter_mut().zip(&sums).for_each(|(out, sum)| *out += sum.as_slice()[lane]);
            }
        }
    }
}

/// For all other products. Each lane has a column. A row's last vector may run on into the next row, and those lanes
/// are thrown away.
fn add_wide(Dims { rows, inner, cols, .. }: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    let (vectors, mut weights) = (cols.div_ceil(WIDTH), [[Weight::default(); TILE_TERMS]; TILE_ROWS]);
    let mut sums = Packed::zero_vec(TILE_ROWS.min(rows) * vectors);
    for (matrix, (out, left)) in out.chunks_exact_mut(rows * cols).zip(left.chunks_exact(rows * inner)).enumerate() {
        for (tile, (out, left)) in out.chunks_mut(TILE_ROWS * cols).zip(left.chunks(TILE_ROWS * inner)).enumerate() {
            let sums = &mut sums[..out.len() / cols * vectors];
            for first in (0..inner).step_by(TILE_TERMS) {
                let terms = TILE_TERMS.min(inner - first);
                let rest = &right[(matrix * inner + first) * cols..];
                let right = at_least(rest, (terms - 1) * cols + vectors * WIDTH);
                for (weights, left) in weights.iter_mut().zip(left.chunks(inner)) {
                    match left[first..].first_chunk::<TILE_TERMS>() {
                        Some(words) => *weights = array::from_fn(|k| weight(words[k])),
                        None => weights.iter_mut().zip(&left[first..]).for_each(|(out, &word)| *out = weight(word)),
                    }
                }
                for vector in 0..vectors {
                    if tile == 0 && (vector * WIDTH).is_multiple_of(LINE_WORDS) {
                        // Past the end of these rows come the next.
                        let col = vector * WIDTH + (4 * LINE_WORDS).min(cols);
                        let ahead = if col < cols { col } else { col + (terms - 1) * cols };
                        (0..terms).for_each(|k| prefetch(rest, ahead + k * cols));
                    }
                    let right = |k: usize| vector_at(&right, k * cols + vector * WIDTH);
                    add_sums(&mut sums[vector..], vectors, |row| &weights[row][..terms], right);
                }
            }
            for (out, sums) in out.chunks_exact_mut(cols).zip(sums.chunks_exact(vectors)) {
                add_scaled(Word::ONE, &Packed::unpack_slice(sums)[..cols], out);
            }
            sums.fill(Packed::ZERO);
        }
    }
}

/// `sums[i * stride] += sum(weights(i)[k] * vector(k))`.
#[inline(always)]
fn add_sums<'a>(
    sums: &mut [Packed],
    stride: usize,
    weights: impl Fn(usize) -> &'a [Weight],
    vector: impl Fn(usize) -> Packed,
) {
    let mut done = 0;
    while done * stride < sums.len() {
        if (done + TILE_ROWS - 1) * stride < sums.len() {
            for sum in weighted_sums::<TILE_ROWS>(array::from_fn(|i| weights(done + i)), &vector) {
                sums[done * stride] += sum;
                done += 1;
            }
        } else {
            sums[done * stride] += weighted_sums([weights(done)], &vector)[0];
            done += 1;
        }
    }
}
