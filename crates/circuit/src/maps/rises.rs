//! How far some polynomials of a running total rise at each step, from the powers of the total's mask.

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;
use rayon::prelude::*;

use super::binomials::shift;
use super::{Block, Fixed, PARALLEL_WORDS, Step, Strided, wipe};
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
    /// From one run's `[exponent, column]` to `[column, exponent - 1]`.
    turn: Strided,
    coefficients: Fixed,
}

impl Rises {
    /// The totals start again after `run` columns. Polynomials have their lowest power first, and none above `degree`.
    pub fn new(gate: TensorId, run: usize, degree: usize, polynomials: &[Vec<Word>]) -> Self {
        let steps = vec![Step { count: run, from: 1, to: degree }, Step { count: degree, from: run, to: 1 }];
        let (turn, count) = (Strided::new(vec![Block::new(Word::ONE, run, 0, steps)]), polynomials.len());
        let coefficient = |k: usize, which: usize| polynomials[which].get(k + 1).copied().unwrap_or_default();
        Self { gate, run, degree, count, turn, coefficients: Fixed::new(degree, count, coefficient) }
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
            let (mut powers, mut turned) = (Word::zero_vec((degree + 1) * run), Word::zero_vec(run * degree));
            write(at * run, &self.totals(known, at * run), &mut powers);
            self.turn.add_image(known, &powers, &mut turned);
            let rises = &mut powers[..turned.len()];
            rises.copy_from_slice(&turned);
            kernel::add_scaled(Word::NEG_ONE, &turned[..(run - 1) * degree], &mut rises[degree..]);
            self.coefficients.add_image(known, rises, out);
            [powers, turned].into_iter().for_each(wipe);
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
        let (mut powers, mut turned) = (Word::zero_vec((degree + 1) * run), Word::zero_vec(run * degree));
        for (first, weights) in (0..).step_by(*run).zip(weights.chunks_exact(run * count)) {
            let rises = &mut powers[..turned.len()];
            rises.fill(Word::ZERO);
            self.coefficients.add_transposed(known, weights, rises);
            turned.copy_from_slice(rises);
            kernel::add_scaled(Word::NEG_ONE, &rises[*degree..], &mut turned[..(run - 1) * degree]);
            powers.fill(Word::ZERO);
            self.turn.add_transposed(known, &turned, &mut powers);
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
