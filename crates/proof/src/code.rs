//! The error-correcting code: polynomials on the circle `x^2 + y^2 = 1`, evaluated by FFT.
//!
//! A row is its `K` coefficients in the basis `1, y, x, xy, 2x^2 - 1, ...`, in which bit 0 of an index stands for `y`,
//! bit 1 for `x`, and each further bit for the `x` of the point doubled once more. Two facts are used.
//! - Rows lie in a Reed-Solomon code of dimension `K + 1`. Soundness is reckoned for that code.
//! - For odd `t`, the first `t` basis functions span a Reed-Solomon code exactly. So if the first `t` coefficients are
//!   uniform, then so are any `t` columns. For even `t` that is false, so padding is at least the next odd length.

use std::array;
use std::sync::OnceLock;

use p3_field::extension::{Complex, ComplexExtendable};
use p3_field::{PackedValue, PrimeCharacteristicRing};
use qm_circuit::kernel::add_scaled;
use qm_circuit::lanes::{Ready, sums_of_products, weight};
use qm_primitives::Word;

use crate::vector::{Lanes, dot};

/// The longest code is 2 to this power.
pub const MAX_LOG_COLUMNS: u8 = 20;

/// Below this many values, a transform goes layer by layer.
const SHORT: usize = 64;

/// A query's last steps are one inner product of this length.
const LAST_WORDS: usize = 512;

/// The code of one length.
///
/// The columns are cut into as many runs as there are lanes, and each lane evaluates the row on its own run. So
/// entry `i` of an encoded row holds column `lane * run + i` in each lane, and no step moves a word between lanes.
pub struct Code {
    /// For each low bit of an index, that bit's function on each stretch of a run that the bit splits in two.
    twiddles: Vec<Vec<Lanes>>,
    /// For each value of the high bits, the product of their functions, which is constant on a run.
    high: Vec<Lanes>,
    /// Each bit's function, on the first half of each stretch that the bit splits. On the second it is the opposite.
    functions: Vec<Vec<Word>>,
}

impl Code {
    /// The code with `columns` columns, a power of two from 32 up to the longest.
    pub fn of_length(columns: usize) -> &'static Self {
        static CODES: [OnceLock<Code>; MAX_LOG_COLUMNS as usize + 1] = [const { OnceLock::new() }; _];
        let bits = columns.ilog2() as usize;
        CODES[bits].get_or_init(|| Self::new(bits))
    }

    fn new(bits: usize) -> Self {
        let points = even_points(bits);
        let mut functions = vec![points.iter().map(Complex::imag).collect::<Vec<_>>()];
        functions.push(points.iter().step_by(2).map(Complex::real).collect());
        for bit in 2..bits {
            functions.push(functions[bit - 1].iter().step_by(2).map(|x| x.square().double() - Word::ONE).collect());
        }
        let (low, high) = functions.split_at(bits - Lanes::WIDTH.ilog2() as usize);
        let by_run = |values: &Vec<Word>| {
            let each = values.len() / Lanes::WIDTH;
            (0..each).map(|at| Lanes::from_fn(|lane| values[lane * each + at])).collect()
        };
        let on_run = |index: usize, run: usize| {
            let bits = high.iter().enumerate().filter(|(bit, _)| index >> bit & 1 == 1);
            bits.map(
                |(bit, values)| if run >> bit & 1 == 0 { values[run >> (bit + 1)] } else { -values[run >> (bit + 1)] },
            )
            .product()
        };
        let high = (0..Lanes::WIDTH).map(|index| Lanes::from_fn(|run| on_run(index, run))).collect();
        Self { twiddles: low.iter().map(by_run).collect(), high, functions }
    }

    /// The columns in one run, and so the entries in an encoded row.
    pub fn run(&self) -> usize {
        1 << self.twiddles.len()
    }

    /// Where a column is among the words of an encoded row.
    pub fn place(&self, column: usize) -> usize {
        column % self.run() * Lanes::WIDTH + column / self.run()
    }

    /// Encodes the row with these coefficients, whose number is a power of two.
    pub fn encode(&self, row: &[Word], values: &mut [Lanes]) {
        self.spread(row, values);
        self.transform(values, 0);
    }

    /// The row's columns at `queries`. `values` is room to work in, of twice the row's size or more.
    pub fn columns(&self, row: &[Word], queries: &Queries, values: &mut [Lanes]) -> Vec<Word> {
        let mut columns = Word::zero_vec(queries.0.len());
        self.descend(row, &queries.0, values, &mut columns);
        columns
    }

    /// Prepares to ask for some columns of many rows.
    pub fn queries(&self, columns: &[usize]) -> Queries {
        let query = |(place, &column): (usize, &usize)| {
            let mut basis = Word::zero_vec(LAST_WORDS.min(1 << self.functions.len()));
            basis[0] = Word::ONE;
            for (bit, values) in self.functions.iter().enumerate().take(LAST_WORDS.ilog2() as usize) {
                let value = values[column >> (bit + 1)];
                let value = if column >> bit & 1 == 0 { value } else { -value };
                let (lower, upper) = basis[..2 << bit].split_at_mut(1 << bit);
                add_scaled(value, lower, upper);
            }
            Query { column, place, basis }
        };
        let mut queries: Vec<_> = columns.iter().enumerate().map(query).collect();
        queries.sort_by_key(|query| query.column);
        Queries(queries)
    }

    /// Sums out the top bit, once for each stretch that has any of the `wanted` columns, and goes on with the rest.
    fn descend(&self, row: &[Word], wanted: &[Query], room: &mut [Lanes], columns: &mut [Word]) {
        if row.len() <= LAST_WORDS || wanted.is_empty() {
            return wanted.iter().for_each(|query| columns[query.place] = dot(row, &query.basis));
        }
        let (bit, (low, high)) = (row.len().ilog2() - 1, Lanes::pack_slice(row).split_at(row.len() / Lanes::WIDTH / 2));
        let (halves, room) = room.split_at_mut(2 * low.len());
        let (first, second) = halves.split_at_mut(low.len());
        for wanted in wanted.chunk_by(|a, b| a.column >> (bit + 1) == b.column >> (bit + 1)) {
            let twiddle = Lanes::from(self.functions[bit as usize][wanted[0].column >> (bit + 1)]);
            let out = first.iter_mut().zip(second.iter_mut());
            for ((first, second), (&low, &high)) in out.zip(low.iter().zip(high)) {
                (*first, *second) = butterfly(low, high, twiddle);
            }
            let (below, above) = wanted.split_at(wanted.partition_point(|query| query.column >> bit & 1 == 0));
            self.descend(Lanes::unpack_slice(first), below, room, columns);
            self.descend(Lanes::unpack_slice(second), above, room, columns);
        }
    }

    /// Sums out the high bits, which leaves each lane the coefficients of the row on its own run.
    fn spread(&self, row: &[Word], values: &mut [Lanes]) {
        let (run, high) = (self.run(), &self.high);
        // The usual cases take one pass.
        if row.len() == 2 * run {
            let (parts, high) = (row[..run].iter().zip(&row[run..]), high[1]);
            return values.iter_mut().zip(parts).for_each(|(value, (&first, &second))| *value = high * second + first);
        }
        if row.len() == 4 * run {
            return self.spread_runs::<4>(row, values);
        }
        if row.len() == 8 * run {
            return self.spread_runs::<8>(row, values);
        }
        values.fill(Lanes::ZERO);
        for (part, &high) in row.chunks(run).zip(high) {
            values.iter_mut().zip(part).for_each(|(value, &word)| *value += high * word);
        }
    }

    fn spread_runs<const RUNS: usize>(&self, row: &[Word], values: &mut [Lanes]) {
        /// So many words of each run are made weights at once.
        const BATCH: usize = 64;
        let (run, mut words) = (self.run(), [[weight(Word::ZERO); BATCH]; RUNS]);
        let high: [_; RUNS] = array::from_fn(|i| Ready::of(self.high[i]));
        for (start, values) in (0..).step_by(BATCH).zip(values[..run].chunks_mut(BATCH)) {
            for (words, part) in words.iter_mut().zip(row.chunks_exact(run)) {
                words.iter_mut().zip(&part[start..]).for_each(|(out, &word)| *out = weight(word));
            }
            for (at, value) in values.iter_mut().enumerate().take(BATCH) {
                [*value] = sums_of_products(RUNS, |_, i| Ready::splat(words[i][at]), |i| high[i]);
            }
        }
    }

    /// Turns the coefficients for the `stretch`th stretch of this length into its columns.
    fn transform(&self, values: &mut [Lanes], stretch: usize) {
        if values.len() > SHORT {
            let (low, high) = self.split(values, stretch);
            self.transform(low, 2 * stretch);
            return self.transform(high, 2 * stretch + 1);
        }
        if let Ok(values) = <&mut [Lanes; SHORT]>::try_from(&mut *values) {
            self.layer::<64>(values, stretch);
            self.layer::<32>(values, stretch);
            self.layer::<16>(values, stretch);
            self.layer::<8>(values, stretch);
            self.layer::<4>(values, stretch);
            return self.layer::<2>(values, stretch);
        }
        for bit in (0..values.len().ilog2() as usize).rev() {
            let twiddles = &self.twiddles[bit][stretch * (values.len() >> (bit + 1))..];
            values.chunks_exact_mut(2 << bit).zip(twiddles).for_each(|(pair, &twiddle)| butterflies(pair, twiddle));
        }
    }

    /// Splits each stretch of `LEN` values. With that number known, the loops cost next to nothing.
    #[inline(always)]
    fn layer<const LEN: usize>(&self, values: &mut [Lanes; SHORT], stretch: usize) {
        let twiddles = &self.twiddles[LEN.ilog2() as usize - 1][stretch * (SHORT / LEN)..][..SHORT / LEN];
        values.as_chunks_mut::<LEN>().0.iter_mut().zip(twiddles).for_each(|(pair, &it)| butterflies(pair, it));
    }

    /// Turns the coefficients for one stretch into those for each of its halves.
    fn split<'a>(&self, values: &'a mut [Lanes], stretch: usize) -> (&'a mut [Lanes], &'a mut [Lanes]) {
        butterflies(values, self.twiddles[values.len().ilog2() as usize - 1][stretch]);
        values.split_at_mut(values.len() / 2)
    }
}

/// Some columns, in their order in the code.
pub struct Queries(Vec<Query>);

struct Query {
    column: usize,
    /// Its place among those that were asked for.
    place: usize,
    /// The first basis functions, at that column.
    basis: Vec<Word>,
}

#[inline(always)]
fn butterflies(values: &mut [Lanes], twiddle: Lanes) {
    let (low, high) = values.split_at_mut(values.len() / 2);
    for (a, b) in low.iter_mut().zip(high) {
        (*a, *b) = butterfly(*a, *b, twiddle);
    }
}

#[inline(always)]
fn butterfly(low: Lanes, high: Lanes, twiddle: Lanes) -> (Lanes, Lanes) {
    let product = twiddle * high;
    (low + product, low - product)
}

/// The points of columns 0, 2, 4 and so on. Each odd column is at the mirror image of the point before it.
fn even_points(bits: usize) -> Vec<Complex<Word>> {
    (1..bits).rev().fold(vec![Word::circle_two_adic_generator(bits + 1)], |points, bit| {
        let step = Word::circle_two_adic_generator(bit);
        points.into_iter().flat_map(|point| [point, point * step]).collect()
    })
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
        let (bits, code, all) = (12, Code::of_length(1 << 12), Vec::from_iter(0..1 << 12));
        for (len, index) in
            [(1024, 0), (1024, 1), (1024, 2), (1024, 777), (1024, 1023), (2048, 600), (2048, 2047), (64, 37)]
        {
            let (expected, mut row, mut values) =
                (basis_function(bits, index), Word::zero_vec(len), Lanes::zero_vec(code.run()));
            row[index] = Word::ONE;
            code.encode(&row, &mut values);
            assert!(all.iter().all(|&at| values[at % code.run()].as_slice()[at / code.run()] == expected[at]));
            assert_eq!(
                code.columns(&row, &code.queries(&[4000, 5, 4000]), &mut values),
                [4000, 5, 4000].map(|at| expected[at])
            );
        }
    }

    #[test]
    fn any_columns_of_a_long_row_are_those_of_its_encoding() {
        let (code, row) =
            (Code::of_length(1 << 14), Vec::from_iter((0..1u32 << 12).map(|at| Word::new(at).exp_u64(5))));
        let (mut encoded, mut room) = (Lanes::zero_vec(code.run()), Lanes::zero_vec(code.run()));
        code.encode(&row, &mut encoded);
        for (first, second) in (0..32).flat_map(|first| (0..32).map(move |second| (first, second))) {
            let queries = [first * 512 + 3, second * 512 + 500];
            let expected = queries.map(|at| encoded[at % code.run()].as_slice()[at / code.run()]);
            assert_eq!(code.columns(&row, &code.queries(&queries), &mut room), expected);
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
