//! Maps that send each entry to a row which a few bits of an opened word choose.

use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;

use super::Piece;
use crate::{Constant, Known, Map};

/// From the one-hot of a number `r`, as `[r, column]`, to the one-hot of a function of `r` and of the column's piece.
#[derive(Clone, Debug)]
pub(crate) struct Scatter {
    pub piece: Piece,
    /// The function, as `[piece, r]`. Both have the piece's width. Rows that the result lacks are left out.
    pub rows: Arc<[usize]>,
    /// The one-hot is taken in two parts. This is whether the source is the sum of its rows, or all of them but the first.
    pub is_of_sum: bool,
}

impl Scatter {
    /// Gives `visit` each column, and its rows by `r`.
    fn for_each(&self, known: &dyn Known, mut visit: impl FnMut(usize, &[usize])) {
        let count = 1 << self.piece.width;
        self.piece
            .read(known)
            .enumerate()
            .for_each(|(column, key)| visit(column, &self.rows[key as usize * count..][..count]));
    }
}

impl Map for Scatter {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        let columns = known.opened(self.piece.gate).len();
        self.for_each(known, |column, rows| {
            let mut add =
                |row: usize, word| out.get_mut(row * columns + column).into_iter().for_each(|out| *out += word);
            let words = x[column..].iter().step_by(columns).copied();
            if self.is_of_sum {
                add(rows[0], x[column]);
            } else {
                add(rows[0], -words.clone().sum::<Word>());
                rows[1..].iter().zip(words).for_each(|(&row, word)| add(row, word));
            }
        });
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        let columns = known.opened(self.piece.gate).len();
        self.for_each(known, |column, rows| {
            let weight = |row: usize| weights.get(row * columns + column).copied().unwrap_or_default();
            let first = weight(rows[0]);
            if self.is_of_sum {
                out[column] += first;
            } else {
                out[column..]
                    .iter_mut()
                    .step_by(columns)
                    .zip(&rows[1..])
                    .for_each(|(out, &row)| *out += weight(row) - first);
            }
        });
    }
}

/// The sum of a one-hot's rows is one.
impl Constant for Scatter {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        self.add_image(known, &vec![Word::ONE; known.opened(self.piece.gate).len()], out);
    }
}
