//! Any function of a few random bits and an opened word, as a linear map.
//!
//! Every function of k bits is a linear combination of their 2^k monomials. The tape holds the monomials, and the
//! opened word picks the coefficients.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;

use crate::maps::{Key, Lookup, Table};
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

/// Random bits `[bit, column]`, and those of their monomials that have been asked for.
#[derive(Debug)]
pub(super) struct Bits<'b> {
    /// The bits, and then each batch of monomials.
    tensors: Vec<Secret<'b>>,
    /// A monomial's tensor and row.
    places: BTreeMap<u32, (usize, usize)>,
}

impl<'b> Bits<'b> {
    pub fn new(bits: Secret<'b>) -> Self {
        Self { places: (0..bits.shape()[0]).map(|bit| (1 << bit, (0, bit))).collect(), tensors: vec![bits] }
    }

    /// The number that some of the bits spell.
    pub fn number(&self, bits: Range<usize>) -> Secret<'b> {
        self.tensors[0].slice(0, bits).weigh(0, |bit| 1 << bit)
    }

    /// All the queries' functions, as `[function, column]`. It can be read once `opened` is.
    pub fn look_up(&mut self, opened: TensorId, queries: &[Query]) -> Secret<'b> {
        let terms = queries.iter().flat_map(|query| (0..query.coefficients.len()).flat_map(|which| query.terms(which)));
        self.make(terms.map(|(monomial, _)| monomial).collect());

        let columns = self.tensors[0].shape()[1];
        let shape = [queries.iter().map(|query| query.coefficients.len()).sum(), columns];
        let lookup = |row_of: &dyn Fn(u32) -> Option<usize>| {
            let (mut tables, mut first_row) = (Vec::new(), 0);
            for query in queries {
                let row = |which| query.terms(which).filter_map(|(set, by_key)| Some((row_of(set)?, by_key.clone())));
                let rows = (0..query.coefficients.len()).map(|which| row(which).collect()).collect();
                tables.push(Table { key: query.key, first_row, rows });
                first_row += query.coefficients.len();
            }
            tables.iter().flat_map(|table| &table.rows).any(|row| !row.is_empty()).then_some(Lookup { columns, tables })
        };
        let builder = self.tensors[0].builder();
        let constant = lookup(&|set| (set == 0).then_some(0));
        let mut sum = constant.map_or(builder.constant(&shape, 0), |constant| builder.public(&shape, constant));
        for (index, tensor) in self.tensors.iter().enumerate() {
            if let Some(map) = lookup(&|set| self.places.get(&set).filter(|at| at.0 == index).map(|at| at.1)) {
                sum = sum + tensor.map(&shape, map);
            }
        }
        sum.reading(opened)
    }

    /// Puts the monomials that are still missing on the tape, each as the product of its two halves.
    fn make(&mut self, mut missing: BTreeSet<u32>) {
        missing.retain(|set| *set != 0 && !self.places.contains_key(set));
        let Some(degree) = missing.iter().map(|set| set.count_ones().next_power_of_two()).max() else { return };
        let (layer, mut lower): (BTreeSet<u32>, BTreeSet<u32>) =
            missing.iter().partition(|set| 2 * set.count_ones() > degree);
        lower.extend(layer.iter().flat_map(|&set| halves(set)));
        self.make(lower);
        let row = |set: u32| self.tensors[self.places[&set].0].at(0, self.places[&set].1);
        let factor =
            |half: usize| Secret::stack(0, &layer.iter().map(|&set| row(halves(set)[half])).collect::<Vec<_>>());
        let monomials = factor(0).monomials(&factor(1));
        self.places.extend(layer.iter().enumerate().map(|(row, &set)| (set, (self.tensors.len(), row))));
        self.tensors.push(monomials);
    }
}

fn halves(set: u32) -> [u32; 2] {
    let high = (0..set.count_ones() / 2).fold(set, |rest, _| rest & (rest - 1));
    [set ^ high, high]
}
