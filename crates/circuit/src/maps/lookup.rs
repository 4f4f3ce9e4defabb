//! Maps whose coefficients are looked up by a few bits of an opened word.

use std::ops::Range;
use std::sync::Arc;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_primitives::Word;
use rayon::prelude::*;

use super::{Diagonal, PARALLEL_WORDS};
use crate::{Constant, Known, Map, TensorId, kernel};

/// Some bits of each word of an opened gate: `(opened - less) >> start`, cut to `width` bits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Piece {
    pub gate: TensorId,
    pub less: Word,
    pub start: usize,
    pub width: usize,
}

impl Piece {
    pub(super) fn read(self, known: &dyn Known) -> impl Iterator<Item = u32> {
        let cut = move |&word: &Word| ((word - self.less).as_canonical_u32() >> self.start) & ((1 << self.width) - 1);
        known.opened(self.gate).iter().map(cut)
    }
}

impl Constant for Piece {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        out.iter_mut().zip(self.read(known)).for_each(|(out, piece)| *out += Word::new(piece));
    }
}

/// As a map, it multiplies each row of the source by the pieces.
impl Map for Piece {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        Diagonal::Fixed(self.read(known).map(Word::new).collect()).add_image(known, x, out);
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.add_image(known, weights, out);
    }
}

/// A small public number for each column.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Key {
    Piece(Piece),
    /// For each word of an opened gate: 0 for a square, 1 for a non-square and 2 for zero.
    Character(TensorId),
}

impl Key {
    /// Keys are below this.
    pub fn bound(self) -> usize {
        match self {
            Self::Piece(piece) => 1 << piece.width,
            Self::Character(_) => 3,
        }
    }

    fn read(self, known: &dyn Known) -> Vec<u32> {
        match self {
            Self::Piece(piece) => piece.read(known).collect(),
            Self::Character(gate) => {
                let key = |&word: &Word| u32::from(word == Word::NEG_ONE) + 2 * u32::from(word == Word::ZERO);
                kernel::quadratic_characters(known.opened(gate)).iter().map(key).collect()
            }
        }
    }
}

/// For some rows of the result, the rows of the source that they read, and each one's coefficient by key.
#[derive(Clone, Debug)]
pub(crate) struct Table {
    pub key: Key,
    pub first_row: usize,
    pub rows: Vec<Terms>,
}

type Terms = Vec<(usize, Arc<[Word]>)>;

impl Table {
    fn terms(&self) -> usize {
        self.rows.iter().map(Vec::len).sum()
    }
}

/// `out[row, i] += sum(coefficients[key[i]] * x[source_row, i])`. As a constant, its source is a row of ones.
#[derive(Clone, Debug)]
pub(crate) struct Lookup {
    pub columns: usize,
    /// In the order of their rows, which they cover without gaps.
    pub tables: Vec<Table>,
}

impl Lookup {
    fn add_table(&self, table: &Table, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        let keys = table.key.read(known);
        let add_row = |(out, terms): (&mut [Word], &Terms)| {
            for (row, coefficients) in terms {
                look_up(&keys, coefficients, |at, found| {
                    kernel::add_entrywise(found, &x[row * self.columns..][at.clone()], &mut out[at]);
                });
            }
        };
        if table.terms() * self.columns > PARALLEL_WORDS {
            out.par_chunks_exact_mut(self.columns).zip(&table.rows).for_each(add_row);
        } else {
            out.chunks_exact_mut(self.columns).zip(&table.rows).for_each(add_row);
        }
    }
}

/// Shows `visit` the coefficient for each of the `keys`, some columns at a time.
fn look_up(keys: &[u32], coefficients: &[Word], mut visit: impl FnMut(Range<usize>, &[Word])) {
    const STRETCH: usize = 256;
    // Keys are in range. Saying so with `min` leaves no check in the loop.
    let Some(last) = coefficients.len().checked_sub(1) else { return };
    let mut found = [Word::ZERO; STRETCH];
    for (start, keys) in (0..).step_by(STRETCH).zip(keys.chunks(STRETCH)) {
        found.iter_mut().zip(keys).for_each(|(found, &key)| *found = coefficients[last.min(key as usize)]);
        visit(start..start + keys.len(), &found[..keys.len()]);
    }
}

impl Map for Lookup {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], mut out: &mut [Word]) {
        let large = self.tables.iter().map(Table::terms).sum::<usize>() * self.columns > PARALLEL_WORDS;
        let rows = |table: &Table| out.split_off_mut(..table.rows.len() * self.columns).unwrap_or_default();
        let parts: Vec<_> = self.tables.iter().zip(self.tables.iter().map(rows)).collect();
        if large {
            parts.into_par_iter().for_each(|(table, out)| self.add_table(table, known, x, out));
        } else {
            parts.into_iter().for_each(|(table, out)| self.add_table(table, known, x, out));
        }
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.add_each_transposed(known, &mut [(weights, out)], 1);
    }

    fn add_each_transposed(&self, known: &dyn Known, lists: &mut [(&[Word], &mut [Word])], _: usize) {
        for table in &self.tables {
            let keys = table.key.read(known);
            for (row, terms) in (table.first_row..).zip(&table.rows) {
                for (source, coefficients) in terms {
                    look_up(&keys, coefficients, |at, found| {
                        for (weights, out) in &mut *lists {
                            let weights = &weights[row * self.columns..][at.clone()];
                            kernel::add_entrywise(found, weights, &mut out[source * self.columns..][at.clone()]);
                        }
                    });
                }
            }
        }
    }
}

impl Constant for Lookup {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        self.add_image(known, &vec![Word::ONE; self.columns], out);
    }
}
