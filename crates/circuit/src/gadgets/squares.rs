//! Turning words that nobody has checked into bits: one for a non-square, and zero for a square or zero.
//!
//! Each word is opened times `sign * root^2`. Minus one is a non-square, so that factor is uniform among the units, and
//! the character of the opened word is the secret's, flipped by the sign.
//!
//! The factor is made with the tape. Were it made by gates of the run, a liar could add an error before the sign and
//! take it away afterwards. The two would cancel for one sign only, and the opened word would give the secret away.

use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;

use crate::maps::{Key, Lookup, Table};
use crate::{Secret, TensorId};

/// By the opened word's character: a bit is the first of these, plus the second times the sign.
const COEFFICIENTS: [[i32; 3]; 2] = [[0, 1, 0], [1, -1, 0]];

/// A list of words, opened so as to tell which are non-squares.
#[derive(Debug)]
pub struct NonSquares<'b> {
    gate: TensorId,
    signs: Secret<'b>,
}

/// For a list of early words. It takes one round.
///
/// A word of zero is opened as zero. So a sender must draw its words at random, to keep errors from hitting zero.
pub fn non_squares<'b>(words: &Secret<'b>) -> NonSquares<'b> {
    let (builder, len) = (words.builder(), words.size());
    let (signs, (roots, _)) = (builder.bits(&[len]), builder.units(&[len]));
    let squares = roots.monomials(&roots);
    let factor = &squares - squares.monomials(&signs) * 2;
    NonSquares { gate: words.reshape(&[len]).times(&factor).open().tensor(), signs }
}

impl<'b> NonSquares<'b> {
    /// Whether each is one. It is not early.
    pub fn bits(&self) -> Secret<'b> {
        let ([plain, signed], shape) = (self.maps(1), self.signs.shape());
        (self.signs.builder().public(shape, plain) + self.signs.map(shape, signed)).reading(self.gate)
    }

    /// Random bits of the tape, in which those bits are linear.
    pub fn signs(&self) -> &Secret<'b> {
        &self.signs
    }

    /// The bits times each row of `[row, word]`, from those rows and their products with the signs. It takes no round.
    pub fn times(&self, rows: &Secret<'b>, times_signs: &Secret<'b>) -> Secret<'b> {
        let [plain, signed] = self.maps(rows.shape()[0]);
        (rows.map(rows.shape(), plain) + times_signs.map(rows.shape(), signed)).reading(self.gate)
    }

    fn maps(&self, rows: usize) -> [Lookup; 2] {
        COEFFICIENTS.map(|by_key| {
            let by_key: Arc<[Word]> = by_key.map(Word::from_i32).into();
            let rows = (0..rows).map(|row| vec![(row, by_key.clone())]).collect();
            Lookup {
                columns: self.signs.size(),
                tables: vec![Table { key: Key::Character(self.gate), first_row: 0, rows }],
            }
        })
    }
}
