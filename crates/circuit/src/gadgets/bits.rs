//! Any function of a few random bits and an opened word, as a linear map.
//!
//! Every function of k bits is a linear combination of their 2^k monomials. The tape holds the monomials, and the
//! opened word picks the coefficients.

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;

use super::monomials::{Found, Monomials};
use crate::maps::{Key, Lookup, Piece, Scatter, Table};
use crate::{Secret, TensorId};

/// Some functions of one key and one stretch of bits.
pub(super) struct Query {
    key: Key,
    first_bit: usize,
    /// By function, by subset of the bits, and by key.
    coefficients: Vec<Vec<Arc<[Word]>>>,
}

impl Query {
    /// `function(which, key, value)` is given for each `which` below `count`, where `value` is the number in `bits`.
    pub fn new<T: Into<i64>>(
        key: Key,
        bits: Range<usize>,
        count: usize,
        function: impl Fn(usize, usize, usize) -> T,
    ) -> Self {
        let subsets = 1 << bits.len();
        let coefficients = |which: usize| {
            let values =
                |value| (0..key.bound()).map(|key| Word::from_i64(function(which, key, value).into())).collect();
            let mut table: Vec<Vec<Word>> = (0..subsets).map(values).collect();
            // The Möbius transform takes a truth table to the coefficients of its monomials.
            for bit in (0..bits.len()).map(|bit| 1 << bit) {
                for subset in (0..subsets).filter(|subset| subset & bit != 0) {
                    table[subset] = table[subset].iter().zip(&table[subset ^ bit]).map(|(&a, &b)| a - b).collect();
                }
            }
            table.into_iter().map(Arc::from).collect()
        };
        Self { key, first_bit: bits.start, coefficients: (0..count).map(coefficients).collect() }
    }

    /// The monomials that one function uses, each as the set of its bits, with their coefficients.
    fn terms(&self, which: usize) -> impl Iterator<Item = (u32, &Arc<[Word]>)> {
        let terms =
            self.coefficients[which].iter().zip(0u32..).map(|(by_key, subset)| (subset << self.first_bit, by_key));
        terms.filter(|(_, by_key)| by_key.iter().any(|&coefficient| coefficient != Word::ZERO))
    }
}

/// Random bits `[bit, column]`, and those of their monomials that have been asked for, each named by its set of bits.
#[derive(Debug)]
pub(super) struct Bits<'b>(Monomials<'b, u32>);

impl<'b> Bits<'b> {
    pub fn new(bits: Secret<'b>) -> Self {
        let count = bits.shape()[0];
        Self(Monomials::new(bits, (0..count).map(|bit| 1 << bit)))
    }

    /// The number that some of the bits spell.
    pub fn number(&self, bits: Range<usize>) -> Secret<'b> {
        self.0.first().slice(0, bits).weigh(0, |bit| 1 << bit)
    }

    /// All the queries' functions, as `[function, column]`. It can be read once `opened` is.
    pub fn look_up(&mut self, opened: TensorId, queries: &[Query]) -> Secret<'b> {
        self.make(queries);
        find(&self.0, opened, queries).value()
    }

    /// The one-hot of `digit(piece, value)`, cut off at `count`, where `value` is the number in the piece's own bits.
    pub fn one_hot(&self, piece: Piece, count: usize, digit: impl Fn(usize, usize) -> usize) -> Found<'b, Scatter> {
        let values = 1 << piece.width;
        let rows = Arc::from_iter((0..values * values).map(|at| digit(at / values, at % values)));
        let one_hot = spelt(&self.0.first().slice(0, piece.start..piece.start + piece.width));
        Monomials::new(one_hot, 1..values).find(piece.gate, count, |row_of| {
            Some(Scatter { piece, rows: rows.clone(), is_of_sum: row_of(None).is_some() })
        })
    }

    /// Makes the monomials that the queries use and the tape lacks, each as its highest bit times the rest.
    fn make(&mut self, queries: &[Query]) {
        let terms = queries.iter().flat_map(|query| (0..query.coefficients.len()).flat_map(|which| query.terms(which)));
        let used = BTreeSet::from_iter(terms.map(|(set, _)| set).filter(|&set| set != 0));
        let highest = |set: u32| 1 << set.ilog2();
        let parts =
            used.iter().flat_map(|&set| successors(Some(set), |&set| Some(set - highest(set)).filter(|&it| it > 0)));
        let mut missing = BTreeSet::from_iter(parts.filter(|&set| !self.0.has(set)));
        while !missing.is_empty() {
            let products = missing.iter().map(|&set| [set, set - highest(set), highest(set)]);
            // A bit's products wait for each other, so that they share it.
            let waiting = products.clone().filter(|it| !self.0.has(it[1])).fold(0, |bits, it| bits | it[2]);
            self.0.multiply(&Vec::from_iter(products.filter(|it| it[2] & waiting == 0)));
            missing.retain(|&set| !self.0.has(set));
        }
    }
}

fn find<'b>(monomials: &Monomials<'b, u32>, opened: TensorId, queries: &[Query]) -> Found<'b, Lookup> {
    let (count, columns) = (queries.iter().map(|query| query.coefficients.len()).sum(), monomials.first().shape()[1]);
    monomials.find(opened, count, |row_of| {
        let (mut tables, mut first_row) = (Vec::new(), 0);
        for query in queries {
            let term = |(set, by_key): (u32, &Arc<[Word]>)| Some((row_of((set > 0).then_some(set))?, by_key.clone()));
            let rows = (0..query.coefficients.len()).map(|which| query.terms(which).filter_map(term).collect());
            tables.push(Table { key: query.key, first_row, rows: rows.collect() });
            first_row += query.coefficients.len();
        }
        tables.iter().flat_map(|table| &table.rows).any(|row| !row.is_empty()).then_some(Lookup { columns, tables })
    })
}

/// From the tape's `[bit, column]` to `[number - 1, column]`: whether the bits spell that number. Zero is left out, as a
/// factor on the tape can have no constant.
pub fn spelt<'b>(bits: &Secret<'b>) -> Secret<'b> {
    (1..bits.shape()[0]).map(|bit| bits.at(0, bit).shared()).fold(bits.slice(0, 0..1), |lower, bit| {
        let lower = lower.shared();
        let with_bit = lower.monomials(&bit);
        Secret::concat(0, &[lower - &with_bit, (bit - with_bit.sum(0)).repeat(0, 1), with_bit])
    })
}
