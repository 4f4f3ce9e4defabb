//! How far some polynomials of a running total rise at each step, from the powers of the total's mask.

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;
use rayon::prelude::*;

use super::binomials::shift;
use super::{Block, PARALLEL_WORDS, Step, Strided, wipe};
use crate::kernel::Dims;
use crate::{Constant, Known, Map, TensorId, kernel};

/// From the powers of `y`, as `[exponent - 1, column]`, to `[column, polynomial]`: its value at `c + y`, less that in
/// the column before. `c` is the running total of an opened gate, and before a run's first column `c + y` is zero.
/// As a constant, it is the part of that which has no `y` in it.
///
/// This is four maps in one. A run of columns goes through them all while it is in the cache.
#[derive(Debug)]
pub(crate) struct Rises {
    gate: TensorId,
    run: usize,
    degree: usize,
    count: usize,
    /// From one run's `[polynomial, column]` to `[column, polynomial]`. That comes last, as long rows fill vectors best.
    turn: Strided,
    /// As `[polynomial, exponent - 1]`, and transposed.
    coefficients: [Vec<Word>; 2],
}

impl Rises {
    /// The totals start again after `run` columns. Polynomials have their lowest power first, and none above `degree`.
    pub fn new(gate: TensorId, run: usize, degree: usize, polynomials: &[Vec<Word>]) -> Self {
        let count = polynomials.len();
        let steps = vec![Step { count: run, from: 1, to: count }, Step { count, from: run, to: 1 }];
        let coefficient = |which: usize, k: usize| polynomials[which].get(k + 1).copied().unwrap_or_default();
        let coefficients = [
            (0..count * degree).map(|at| coefficient(at / degree, at % degree)).collect(),
            (0..count * degree).map(|at| coefficient(at % count, at / count)).collect(),
        ];
        Self { gate, run, degree, count, turn: Strided::new(vec![Block::new(Word::ONE, 0, 0, steps)]), coefficients }
    }

    /// `c`, for the run that starts at this column.
    fn totals(&self, known: &dyn Known, first: usize) -> Vec<Word> {
        let mut totals = known.opened(self.gate)[first..][..self.run].to_vec();
        (1..self.run).for_each(|at| totals[at] = totals[at] + totals[at - 1]);
        totals
    }

    /// `write` is given a run's first column and its `c`. It writes the powers of `c + y` over zeros, as `[exponent, column]`.
    fn add_runs(&self, known: &dyn Known, out: &mut [Word], write: impl Fn(usize, &[Word], &mut [Word]) + Sync) {
        let Self { run, degree, count, .. } = *self;
        let runs = out.par_chunks_exact_mut(run * count).with_min_len(PARALLEL_WORDS.div_ceil(run * count));
        runs.enumerate().for_each(|(at, out)| {
            let [mut powers, mut values, mut rises] = [degree + 1, count, count].map(|rows| Word::zero_vec(rows * run));
            write(at * run, &self.totals(known, at * run), &mut powers);
            let dims = Dims { batch: 1, rows: count, inner: degree, cols: run };
            kernel::add_matmul(dims, &self.coefficients[0], &powers[run..], &mut values);
            rises.copy_from_slice(&values);
            for (rises, values) in rises.chunks_exact_mut(run).zip(values.chunks_exact(run)) {
                kernel::add_scaled(Word::NEG_ONE, &values[..run - 1], &mut rises[1..]);
            }
            self.turn.add_image(known, &rises, out);
            [powers, values, rises].into_iter().for_each(wipe);
        });
    }
}

impl Map for Rises {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        self.add_runs(known, out, |first, totals, powers| {
            for (powers, x) in powers.chunks_exact_mut(self.run).skip(1).zip(x.chunks_exact(x.len() / self.degree)) {
                powers.copy_from_slice(&x[first..][..self.run]);
            }
            shift(totals, false, powers);
        });
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        let (Self { run, degree, count, .. }, columns) = (self, out.len() / self.degree);
        let [mut powers, mut values, mut rises] = [degree + 1, *count, *count].map(|rows| Word::zero_vec(rows * run));
        for (first, weights) in (0..).step_by(*run).zip(weights.chunks_exact(run * count)) {
            rises.fill(Word::ZERO);
            self.turn.add_transposed(known, weights, &mut rises);
            values.copy_from_slice(&rises);
            for (values, rises) in values.chunks_exact_mut(*run).zip(rises.chunks_exact(*run)) {
                kernel::add_scaled(Word::NEG_ONE, &rises[1..], &mut values[..run - 1]);
            }
            powers.fill(Word::ZERO);
            let dims = Dims { batch: 1, rows: *degree, inner: *count, cols: *run };
            kernel::add_matmul(dims, &self.coefficients[1], &values, &mut powers[*run..]);
            shift(&self.totals(known, first), true, &mut powers);
            for (powers, out) in powers.chunks_exact(*run).skip(1).zip(out.chunks_exact_mut(columns)) {
                kernel::add_scaled(Word::ONE, powers, &mut out[first..][..*run]);
            }
        }
    }
}

impl Constant for Rises {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        self.add_runs(known, out, |_, totals, powers| {
            powers[..self.run].fill(Word::ONE);
            for exponent in 0..self.degree {
                let (lower, upper) = powers[exponent * self.run..][..2 * self.run].split_at_mut(self.run);
                kernel::add_entrywise(totals, lower, upper);
            }
        });
    }
}
