//! Maps and constants that come from a run's public inputs.

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_primitives::Word;
use qm_primitives::vectors::{LINE_WORDS, prefetch};
use rayon::prelude::*;

use super::{PARALLEL_WORDS, ROWS_AHEAD};
use crate::kernel::{self, Dims};
use crate::{Constant, Known, Map};

fn index(word: Word) -> usize {
    word.as_canonical_u32() as usize
}

/// A public input, as a constant. It may be shorter than the tensor that it is added to.
#[derive(Debug)]
pub struct Public(pub usize);

impl Constant for Public {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        out.iter_mut().zip(known.public(self.0)).for_each(|(out, &word)| *out += word);
    }
}

/// Picks a row of the source for each row of the result: `out[i * width + j] = x[offset + picks[i] * stride + j]`.
///
/// A row whose pick is [`Pick::NONE`], or is past the end of the list, is zero.
#[derive(Debug)]
pub struct Pick {
    /// The public input that lists the picks.
    pub picks: usize,
    /// Where the source's first row starts.
    pub offset: usize,
    /// The distance between the source's rows.
    pub stride: usize,
    /// The words in a row.
    pub width: usize,
}

impl Pick {
    /// Picks nothing.
    pub const NONE: Word = Word::NEG_ONE;

    fn row(&self, pick: Word) -> Option<std::ops::Range<usize>> {
        let start = self.offset + index(pick) * self.stride;
        (pick != Self::NONE).then_some(start..start + self.width)
    }

    /// Fetches the start of the row that is picked a little after the one at `place`. Picks are public.
    #[inline(always)]
    fn prefetch(&self, picks: &[Word], place: usize, source: &[Word]) {
        if let Some(row) = picks.get(place + ROWS_AHEAD).and_then(|&pick| self.row(pick)) {
            row.step_by(LINE_WORDS).take(2).for_each(|at| prefetch(source, at));
        }
    }
}

impl Map for Pick {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        let add_rows = |(out, picks): (&mut [Word], &[Word])| {
            for (place, (out, &pick)) in out.chunks_exact_mut(self.width).zip(picks).enumerate() {
                self.prefetch(picks, place, x);
                self.row(pick).into_iter().for_each(|row| kernel::add_scaled(Word::ONE, &x[row], out));
            }
        };
        let (picks, rows) = (known.public(self.picks), PARALLEL_WORDS.div_ceil(self.width));
        if picks.len() <= rows {
            add_rows((out, picks));
        } else {
            out.par_chunks_mut(rows * self.width).zip(picks.par_chunks(rows)).for_each(add_rows);
        }
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        let picks = known.public(self.picks);
        for (place, (weights, &pick)) in weights.chunks_exact(self.width).zip(picks).enumerate() {
            self.prefetch(picks, place, out);
            self.row(pick).into_iter().for_each(|row| kernel::add_scaled(Word::ONE, weights, &mut out[row]));
        }
    }
}

/// A sparse matrix, whose entries are the public input with this index.
#[derive(Debug)]
pub struct Entries(pub usize);

impl Entries {
    /// The words that stand for `out[to] += coefficient * x[from]`.
    pub fn entry(to: usize, from: usize, coefficient: i64) -> [Word; 3] {
        [Word::from_usize(to), Word::from_usize(from), Word::from_i64(coefficient)]
    }
}

impl Map for Entries {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        for &[to, from, coefficient] in known.public(self.0).as_chunks().0 {
            out[index(to)] += coefficient * x[index(from)];
        }
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        for &[to, from, coefficient] in known.public(self.0).as_chunks().0 {
            out[index(from)] += coefficient * weights[index(to)];
        }
    }
}

/// Multiplies each row of the source by a dense public matrix: `out[i, j] = sum(x[i, k] * matrix[k, j])`.
#[derive(Debug)]
pub struct Matrix {
    /// The public input that holds the matrix.
    pub matrix: usize,
    /// The range of `k`.
    pub inner: usize,
    /// The range of `j`.
    pub cols: usize,
}

impl Map for Matrix {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        let dims = Dims { batch: 1, rows: x.len() / self.inner, inner: self.inner, cols: self.cols };
        kernel::add_matmul(dims, x, known.public(self.matrix), out);
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        let (matrix, inner, cols) = (known.public(self.matrix), self.inner, self.cols);
        let transposed: Vec<_> = (0..cols).flat_map(|j| (0..inner).map(move |k| matrix[k * cols + j])).collect();
        let dims = Dims { batch: 1, rows: out.len() / inner, inner: cols, cols: inner };
        kernel::add_matmul(dims, weights, &transposed, out);
    }
}
