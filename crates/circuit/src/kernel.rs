//! The inner loops. None of them branches on a word, and the large ones run on the current rayon pool.

use p3_field::{Field, PackedValue, PrimeCharacteristicRing, PrimeField32};
use qm_primitives::{MODULUS, Word};

type Packed = <Word as Field>::Packing;
/// Where each product waits for the one before, a few vectors are taken side by side.
type Vectors = [Packed; VECTORS];
const VECTORS: usize = 4;

/// Below this many terms, handing work to another thread costs more than it saves.
const PARALLEL_TERMS: usize = 1 << 18;
/// This many rows are computed together, so that each vector of the right factor is loaded once for all of them.
const TILE_ROWS: usize = 4;
/// Small matrices are taken about this many words at a time.
const BATCH_WORDS: usize = 2048;
/// Four products of words fit in 64 bits, so they can be added before they are reduced.
const TERMS_PER_STEP: usize = 4;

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
    } else if cols == 1 {
        for (i, (out, left)) in out.iter_mut().zip(left.chunks_exact(inner)).enumerate() {
            *out += dot(left, &right[i / rows * inner..][..inner]);
        }
    } else {
        add_tiled(dims, left, right, out);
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
    } else {
        out.iter_mut().zip(x).for_each(|(out, &x)| *out += x * coefficient);
        out_rest.iter_mut().zip(x_rest).for_each(|(out, &x)| *out += x * coefficient);
    }
}

/// `out[i] += polynomial(points[i]) * x[i]`, with the lowest power first.
pub fn add_evaluated(polynomial: &[Word], points: &[Word], x: &[Word], out: &mut [Word]) {
    let (len, Some((&top, lower))) = (VECTORS * Packed::WIDTH, polynomial.split_last()) else { return };
    for (points, (x, out)) in points.chunks(len).zip(x.chunks(len).zip(out.chunks_mut(len))) {
        let (points, mut values) = (load(points), [Packed::from(top); VECTORS]);
        for &coefficient in lower.iter().rev() {
            values.iter_mut().zip(points).for_each(|(value, point)| *value = *value * point + coefficient);
        }
        add_entrywise(&Packed::unpack_slice(&values)[..x.len()], x, out);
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
    for words in out.chunks_mut(VECTORS * Packed::WIDTH) {
        // The exponent is thirty ones, and `ones_n` is `x` to the power of n ones.
        let times = |a: Vectors, b: Vectors| std::array::from_fn(|i| a[i] * b[i]);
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
    if words.len() == VECTORS * Packed::WIDTH {
        return std::array::from_fn(|i| Packed::pack_slice(words)[i]);
    }
    for (vector, words) in vectors.iter_mut().zip(words.chunks(Packed::WIDTH)) {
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

/// Works on padded copies, so that every step is on whole vectors. A row's last vector may run past the row's end. It
/// then reads and writes the start of the next row, which is written properly afterwards.
fn add_tiled(Dims { rows, inner, cols, .. }: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    let matrices = BATCH_WORDS.div_ceil(inner * cols + rows * cols);
    let [mut padded, mut products] = [inner, rows].map(|len| Word::zero_vec(matrices * len * cols + Packed::WIDTH));
    let factors = left.chunks(matrices * rows * inner).zip(right.chunks(matrices * inner * cols));
    for (out, (left, right)) in out.chunks_mut(matrices * rows * cols).zip(factors) {
        padded[..right.len()].copy_from_slice(right);
        for (matrix, left) in left.chunks_exact(rows * inner).enumerate() {
            let (right, mut row) = (&padded[matrix * inner * cols..], 0);
            while row < rows {
                let (left, products) = (&left[row * inner..], &mut products[(matrix * rows + row) * cols..]);
                row += match rows - row {
                    TILE_ROWS.. => multiply::<TILE_ROWS>(inner, cols, left, right, products),
                    _ => multiply::<1>(inner, cols, left, right, products),
                };
            }
        }
        add_scaled(Word::ONE, &products[..out.len()], out);
    }
}

/// Writes the first `ROWS` rows of a product, and returns that number.
#[inline(always)]
fn multiply<const ROWS: usize>(inner: usize, cols: usize, left: &[Word], right: &[Word], out: &mut [Word]) -> usize {
    let left: [_; ROWS] = std::array::from_fn(|row| left[row * inner..][..inner].as_chunks::<TERMS_PER_STEP>());
    let steps = inner / TERMS_PER_STEP;
    for first in (0..cols.div_ceil(Packed::WIDTH)).rev().map(|vector| vector * Packed::WIDTH) {
        let right = |k: usize| *Packed::from_slice(&right[k * cols + first..][..Packed::WIDTH]);
        let mut sums = [Packed::ZERO; ROWS];
        for step in 0..steps {
            let right: [_; TERMS_PER_STEP] = std::array::from_fn(|k| right(step * TERMS_PER_STEP + k));
            for (sum, (left, _)) in sums.iter_mut().zip(left) {
                *sum += Packed::dot_product(&left[step].map(Packed::from), &right);
            }
        }
        for k in 0..inner % TERMS_PER_STEP {
            let right = right(steps * TERMS_PER_STEP + k);
            sums.iter_mut().zip(left).for_each(|(sum, (_, rest))| *sum += right * rest[k]);
        }
        for (row, sum) in sums.iter().enumerate() {
            out[row * cols + first..][..Packed::WIDTH].copy_from_slice(sum.as_slice());
        }
    }
    ROWS
}
