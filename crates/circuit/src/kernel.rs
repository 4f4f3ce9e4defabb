//! The inner loops. None of them branches on a word, and the large ones run on the current rayon pool.

use p3_field::{Field, PackedValue, PrimeCharacteristicRing, PrimeField32};
use qm_primitives::{MODULUS, Word};

type Packed = <Word as Field>::Packing;

/// Below this many terms, handing work to another thread costs more than it saves.
const PARALLEL_TERMS: usize = 1 << 18;
/// The output is computed in tiles that stay in registers.
const TILE_ROWS: usize = 4;
const TILE_COLS: usize = 8;
/// Four products of words, and what [`fold`] leaves, just fit in 64 bits.
const TERMS_PER_FOLD: usize = 4;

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

/// `sum(left[i] * right[i])`, for fewer than 2^31 terms.
#[inline]
pub fn dot(left: &[Word], right: &[Word]) -> Word {
    reduce(left.iter().zip(right).map(|(&a, &b)| fold(wide(a) * wide(b))).sum())
}

/// `x[i]^((p - 1) / 2)`: one for a square, minus one for a non-square, and zero for zero.
pub fn quadratic_characters(x: &[Word]) -> Vec<Word> {
    fn character<T: PrimeCharacteristicRing + Copy>(x: T) -> T {
        // The exponent is thirty ones, and `ones_n` is `x` to the power of n ones.
        let extend = |high: T, count: usize, low: T| high.exp_power_of_2(count) * low;
        let ones_3 = extend(extend(x, 1, x), 1, x);
        let ones_6 = extend(ones_3, 3, ones_3);
        let ones_15 = extend(extend(ones_6, 6, ones_6), 3, ones_3);
        extend(ones_15, 15, ones_15)
    }
    let mut out = x.to_vec();
    let (packed, rest) = Packed::pack_slice_with_suffix_mut(&mut out);
    packed.iter_mut().for_each(|x| *x = character(*x));
    rest.iter_mut().for_each(|x| *x = character(*x));
    out
}

#[inline(always)]
pub(crate) fn wide(word: Word) -> u64 {
    word.as_canonical_u32().into()
}

/// A congruent number below 2^34 - 4.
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

fn add_tiled(Dims { rows, inner, cols, .. }: Dims, left: &[Word], right: &[Word], out: &mut [Word]) {
    // Both factors are copied out as plain integers, with zeros up to whole tiles and whole folds.
    let depth = inner.next_multiple_of(TERMS_PER_FOLD);
    let mut panels = vec![[0u32; TILE_COLS]; cols.div_ceil(TILE_COLS) * depth];
    let mut band = vec![0u32; TILE_ROWS * depth];
    let factors = left.chunks_exact(rows * inner).zip(right.chunks_exact(inner * cols));
    for (out, (left, right)) in out.chunks_exact_mut(rows * cols).zip(factors) {
        for (k, row) in right.chunks_exact(cols).enumerate() {
            let (whole, rest) = row.as_chunks::<TILE_COLS>();
            for (panel, words) in whole.iter().enumerate() {
                panels[panel * depth + k] = words.map(|word| word.as_canonical_u32());
            }
            for (j, word) in rest.iter().enumerate() {
                panels[whole.len() * depth + k][j] = word.as_canonical_u32();
            }
        }
        for (out, left) in out.chunks_mut(TILE_ROWS * cols).zip(left.chunks(TILE_ROWS * inner)) {
            for (integers, words) in band.chunks_exact_mut(depth).zip(left.chunks_exact(inner)) {
                integers.iter_mut().zip(words).for_each(|(integer, word)| *integer = word.as_canonical_u32());
            }
            for (first, panel) in (0..).step_by(TILE_COLS).zip(panels.chunks_exact(depth)) {
                if left.len() == TILE_ROWS * inner {
                    add_tile::<TILE_ROWS>(&band, panel, first, cols, out);
                } else {
                    for (out, row) in out.chunks_exact_mut(cols).zip(band.chunks_exact(depth)) {
                        add_tile::<1>(row, panel, first, cols, out);
                    }
                }
            }
        }
    }
}

/// Adds `ROWS` rows of `band` times `panel` to the columns of `out` from `first` on.
#[inline(always)]
fn add_tile<const ROWS: usize>(band: &[u32], panel: &[[u32; TILE_COLS]], first: usize, cols: usize, out: &mut [Word]) {
    let steps = panel.as_chunks::<TERMS_PER_FOLD>().0;
    let rows: [&[[u32; TERMS_PER_FOLD]]; ROWS] =
        std::array::from_fn(|i| &band[i * panel.len()..].as_chunks().0[..steps.len()]);
    let mut sums = [[0u64; TILE_COLS]; ROWS];
    for (step, right) in steps.iter().enumerate() {
        for (sums, row) in sums.iter_mut().zip(rows) {
            let left = row[step].map(u64::from);
            *sums = std::array::from_fn(|j| {
                (0..TERMS_PER_FOLD).fold(fold(sums[j]), |sum, k| sum + left[k] * u64::from(right[k][j]))
            });
        }
    }
    for (out, sums) in out.chunks_exact_mut(cols).zip(sums) {
        let words = sums.map(reduce);
        match out[first..].first_chunk_mut::<TILE_COLS>() {
            Some(out) => *out = std::array::from_fn(|j| out[j] + words[j]),
            None => out[first..].iter_mut().zip(words).for_each(|(out, word)| *out += word),
        }
    }
}
