//! The error-correcting code: polynomials on the circle `x^2 + y^2 = 1`, evaluated by FFT.
//!
//! A row is its `K` coefficients in the basis `1, y, x, xy, 2x^2 - 1, ...`, in which bit 0 of an index stands for `y`,
//! bit 1 for `x`, and each further bit for the `x` of the point doubled once more. Two facts are used.
//! - Rows lie in a Reed-Solomon code of dimension `K + 1`. Soundness is reckoned for that code.
//! - For odd `t`, the first `t` basis functions span a Reed-Solomon code exactly. So if the first `t` coefficients are
//!   uniform, then so are any `t` columns. For even `t` that is false, and so a row's padding has odd length.

use std::sync::OnceLock;

use p3_field::extension::{Complex, ComplexExtendable};
use p3_field::{PackedValue, PrimeCharacteristicRing};
use qm_primitives::Word;

use crate::vector::Lanes;

/// The longest code is 2 to this power.
pub const MAX_LOG_COLUMNS: u8 = 20;

/// Below this many values, a transform goes layer by layer.
const SHORT: usize = 64;

/// The code of one length. It works on [`Lanes::WIDTH`] rows at once.
pub struct Code {
    /// For each bit of an index, the value of that bit's function on each run of columns that it splits in two.
    twiddles: Vec<Vec<Word>>,
}

impl Code {
    /// The code with `columns` columns, a power of two from 4 up to the longest.
    pub fn of_length(columns: usize) -> &'static Self {
        static CODES: [OnceLock<Code>; MAX_LOG_COLUMNS as usize + 1] = [const { OnceLock::new() }; _];
        let bits = columns.ilog2() as usize;
        CODES[bits].get_or_init(|| Self::new(bits))
    }

    fn new(bits: usize) -> Self {
        let points = even_points(bits);
        let mut twiddles = vec![points.iter().map(Complex::imag).collect::<Vec<_>>()];
        twiddles.push(points.iter().step_by(2).map(Complex::real).collect());
        for bit in 2..bits {
            twiddles.push(twiddles[bit - 1].iter().step_by(2).map(|x| x.square().double() - Word::ONE).collect());
        }
        Self { twiddles }
    }

    /// Turns `values.len()` coefficients into that many columns: the `run`th such run of them.
    pub fn evaluate(&self, values: &mut [Lanes], run: usize) {
        if values.len() > SHORT {
            let (low, high) = self.split(values, run);
            self.evaluate(low, 2 * run);
            return self.evaluate(high, 2 * run + 1);
        }
        for bit in (0..values.len().ilog2() as usize).rev() {
            let twiddles = &self.twiddles[bit][run * (values.len() >> (bit + 1))..];
            for (pair, &twiddle) in values.chunks_exact_mut(2 << bit).zip(twiddles) {
                butterflies(pair, twiddle);
            }
        }
    }

    /// As [`Self::evaluate`], but only the `wanted` columns come out right. They are sorted, and all in the run.
    pub fn evaluate_at(&self, values: &mut [Lanes], run: usize, wanted: &[usize]) {
        if values.len() > 1 && !wanted.is_empty() {
            let (low, high) = self.split(values, run);
            let (below, above) = wanted.split_at(wanted.partition_point(|&at| at < (2 * run + 1) * low.len()));
            self.evaluate_at(low, 2 * run, below);
            self.evaluate_at(high, 2 * run + 1, above);
        }
    }

    /// Turns the coefficients for one run into those for each of its halves.
    fn split<'a>(&self, values: &'a mut [Lanes], run: usize) -> (&'a mut [Lanes], &'a mut [Lanes]) {
        butterflies(values, self.twiddles[values.len().ilog2() as usize - 1][run]);
        values.split_at_mut(values.len() / 2)
    }
}

#[inline(always)]
fn butterflies(values: &mut [Lanes], twiddle: Word) {
    let (twiddle, (low, high)) = (Lanes::from(twiddle), values.split_at_mut(values.len() / 2));
    for (a, b) in low.iter_mut().zip(high) {
        let product = *b * twiddle;
        (*a, *b) = (*a + product, *a - product);
    }
}

/// The points of columns 0, 2, 4 and so on. Each odd column is at the mirror image of the point before it.
fn even_points(bits: usize) -> Vec<Complex<Word>> {
    (1..bits).rev().fold(vec![Word::circle_two_adic_generator(bits + 1)], |points, bit| {
        let step = Word::circle_two_adic_generator(bit);
        points.into_iter().flat_map(|point| [point, point * step]).collect()
    })
}

/// Puts `words` in one lane of `values`, from the start.
pub fn set_lane(values: &mut [Lanes], lane: usize, words: &[Word]) {
    values.iter_mut().zip(words).for_each(|(value, &word)| value.as_slice_mut()[lane] = word);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::algebra::rank;

    /// Basis function `index` at each column, straight from its definition.
    fn basis_function(bits: usize, index: usize) -> Vec<Word> {
        let points = even_points(bits).into_iter().flat_map(|point| [point, point.conjugate()]);
        let factor =
            |point: Complex<Word>, bit| if bit == 0 { point.imag() } else { point.exp_power_of_2(bit - 1).real() };
        points
            .map(|point| (0..bits).filter(|bit| index >> bit & 1 == 1).map(|bit| factor(point, bit)).product())
            .collect()
    }

    #[test]
    fn the_transform_evaluates_the_basis() {
        let (bits, row) = (10, 256);
        for index in [0, 1, 2, 77, row - 1] {
            let expected = basis_function(bits, index);
            for run in 0..4 {
                let mut all = vec![Lanes::ZERO; row];
                all[index] = Lanes::ONE;
                let mut some = all.clone();
                Code::of_length(1 << bits).evaluate(&mut all, run);
                Code::of_length(1 << bits).evaluate_at(&mut some, run, &[run * row + 5, run * row + 200]);
                assert!(all.iter().map(|value| value.as_slice()[0]).eq(expected[run * row..][..row].iter().copied()));
                assert_eq!((some[5], some[200]), (all[5], all[200]));
            }
        }
    }

    #[test]
    fn odd_padding_hides_any_columns_and_even_padding_does_not() {
        let hides = |padding: usize| {
            let functions: Vec<_> = (0..padding).map(|index| basis_function(4, index)).collect();
            (0..1u32 << 16).filter(|set| set.count_ones() as usize == padding).all(|set| {
                let at_set =
                    |function: &Vec<Word>| (0..16).filter(|at| set >> at & 1 == 1).map(|at| function[at]).collect();
                rank(functions.iter().map(at_set)) == padding
            })
        };
        assert!(hides(1) && hides(3) && hides(5) && hides(7));
        assert!(!hides(2) && !hides(4) && !hides(6));
    }
}
