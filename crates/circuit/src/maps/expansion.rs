//! Maps whose coefficients are polynomials in an opened word.

use std::borrow::Cow;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;
use rayon::prelude::*;

use super::PARALLEL_WORDS;
use crate::{Constant, Known, Map, TensorId, kernel};

/// What one row of the result is a sum of.
#[derive(Debug)]
pub(crate) struct Row {
    /// The row of the opened gate that its coefficients depend on.
    pub opened: usize,
    /// Rows of the source, each with a polynomial, lowest power first.
    pub terms: Vec<(usize, Vec<Word>)>,
}

/// `out[row, i] += sum(polynomial(gate[opened, i]) * x[source_row, i])`. As a constant, its source is a row of ones.
#[derive(Debug)]
pub(crate) struct Expansion {
    pub gate: TensorId,
    pub columns: usize,
    /// The gate's words are read as running totals, which start again after this many. With one they are as they were.
    pub run: usize,
    pub rows: Vec<Row>,
}

impl Expansion {
    fn row<'a>(&self, words: &'a [Word], row: usize) -> &'a [Word] {
        &words[row * self.columns..][..self.columns]
    }

    fn points<'a>(&self, known: &'a dyn Known) -> Cow<'a, [Word]> {
        let mut points = Cow::from(known.opened(self.gate));
        if self.run > 1 {
            for run in points.to_mut().chunks_exact_mut(self.run) {
                (1..run.len()).for_each(|at| run[at] += run[at - 1]);
            }
        }
        points
    }
}

impl Map for Expansion {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        let points = self.points(known);
        let add_row = |(out, Row { opened, terms }): (&mut [Word], &Row)| {
            let points = self.row(&points, *opened);
            terms.iter().for_each(|(row, factor)| kernel::add_evaluated(factor, points, self.row(x, *row), out));
        };
        let steps: usize = self.rows.iter().flat_map(|row| &row.terms).map(|(_, factor)| factor.len()).sum();
        if steps * self.columns > 4 * PARALLEL_WORDS {
            out.par_chunks_exact_mut(self.columns).zip(&self.rows).for_each(add_row);
        } else {
            out.chunks_exact_mut(self.columns).zip(&self.rows).for_each(add_row);
        }
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        let points = self.points(known);
        for (weights, Row { opened, terms }) in weights.chunks_exact(self.columns).zip(&self.rows) {
            let points = self.row(&points, *opened);
            for (row, factor) in terms {
                kernel::add_evaluated(factor, points, weights, &mut out[row * self.columns..][..self.columns]);
            }
        }
    }
}

impl Constant for Expansion {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        self.add_image(known, &vec![Word::ONE; self.columns], out);
    }
}
