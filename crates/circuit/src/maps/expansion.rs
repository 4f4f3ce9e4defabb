//! Maps whose coefficients are polynomials in an opened word.

use std::ops::Range;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;
use rayon::prelude::*;

use super::PARALLEL_WORDS;
use crate::{Constant, Known, Map, TensorId, kernel};

/// What one row of the result is a sum of.
#[derive(Clone, Debug)]
pub(crate) struct Row {
    /// The row of the opened gate that its coefficients depend on.
    pub opened: usize,
    /// Rows of the source, each with a polynomial, lowest power first.
    pub terms: Vec<(usize, Vec<Word>)>,
}

/// `out[row, i] += sum(polynomial(gate[opened, i]) * x[source_row, i])`. As a constant, its source is a row of ones.
#[derive(Clone, Debug)]
pub(crate) struct Expansion {
    pub gate: TensorId,
    pub columns: usize,
    pub rows: Vec<Row>,
}

impl Expansion {
    /// Shows `visit` the coefficients of each term of a row, some columns at a time, after its row of the source.
    fn coefficients(&self, points: &[Word], row: &Row, mut visit: impl FnMut(usize, Range<usize>, &[Word])) {
        let points = &points[row.opened * self.columns..][..self.columns];
        let polynomials = Vec::from_iter(row.terms.iter().map(|(_, polynomial)| &polynomial[..]));
        kernel::evaluate_each(&polynomials, points, |term, at, values| visit(row.terms[term].0, at, values));
    }
}

impl Map for Expansion {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        let points = known.opened(self.gate);
        let add_row = |(out, row): (&mut [Word], &Row)| {
            self.coefficients(points, row, |source, at, values| {
                kernel::add_entrywise(values, &x[source * self.columns..][at.clone()], &mut out[at]);
            });
        };
        let steps: usize = self.rows.iter().flat_map(|row| &row.terms).map(|(_, factor)| factor.len()).sum();
        if steps * self.columns > 4 * PARALLEL_WORDS {
            out.par_chunks_exact_mut(self.columns).zip(&self.rows).for_each(add_row);
        } else {
            out.chunks_exact_mut(self.columns).zip(&self.rows).for_each(add_row);
        }
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.add_each_transposed(known, &mut [(weights, out)], 1);
    }

    fn add_each_transposed(&self, known: &dyn Known, lists: &mut [(&[Word], &mut [Word])], _: usize) {
        let points = known.opened(self.gate);
        for (index, row) in self.rows.iter().enumerate() {
            self.coefficients(points, row, |source, at, values| {
                for (weights, out) in &mut *lists {
                    let weights = &weights[index * self.columns..][at.clone()];
                    kernel::add_entrywise(values, weights, &mut out[source * self.columns..][at.clone()]);
                }
            });
        }
    }
}

impl Constant for Expansion {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        self.add_image(known, &vec![Word::ONE; self.columns], out);
    }
}
