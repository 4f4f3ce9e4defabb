//! Turning words that nobody has checked into bits: one for a non-square, and zero for a square or zero.
//!
//! Each word is opened times `sign * root^2`. Minus one is a non-square, so that factor is uniform among the units, and
//! the character of the opened word is the secret's, flipped by the sign.
//!
//! The factor is made with the tape. Were it made by gates of the run, a liar could add an error before the sign and
//! take it away afterwards. The two would cancel for one sign only, and the opened word would give the secret away.

use super::bits::{Bits, Query};
use crate::Secret;
use crate::maps::Key;

/// For a list of early words. It takes one round, and is not early.
///
/// A word of zero is opened as zero. So a sender must draw its words at random, to keep errors from hitting zero.
pub fn non_squares<'b>(words: &Secret<'b>) -> Secret<'b> {
    let (builder, len) = (words.builder(), words.size());
    let (signs, (roots, _)) = (builder.bits(&[len]), builder.units(&[len]));
    let squares = roots.monomials(&roots);
    let factor = &squares - squares.monomials(&signs) * 2;
    let gate = words.reshape(&[len]).times(&factor).open().tensor();

    let is_non_square = Query::new(Key::Character(gate), 0..1, 1, |_, character, sign| character == 1 - sign);
    Bits::new(signs.repeat(0, 1)).look_up(gate, &[is_non_square]).reshape(words.shape())
}
