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

/// Which words of each run are non-squares.
#[derive(Debug)]
pub struct NonSquares<'b> {
    /// `[run]`: how many. It is not early, and is there after one round.
    pub counts: Secret<'b>,
    /// `[run, place, k]`: whether this one is, and just `k` earlier ones of its run are. A wire, after two rounds.
    pub ranked: Secret<'b>,
}

/// For early `words[run, place]`, with short runs.
///
/// A word of zero is opened as zero. So a sender must draw its words at random, to keep errors from hitting zero.
pub fn non_squares_in_runs<'b>(words: &Secret<'b>) -> NonSquares<'b> {
    let (builder, &[runs, run]) = (words.builder(), words.shape()) else { panic!("expected [run, place]") };
    let (signs, (roots, _)) = (builder.bits(&[run, runs]), builder.units(&[runs, run]));
    let squares = roots.monomials(&roots);
    let factor = &squares - squares.monomials(&signs.transpose()) * 2;
    let gate = words.times(&factor).open().tensor();

    let cases: Vec<_> = (0..run).flat_map(|place| (0..=place).map(move |k| (place, k))).collect();
    let among = |places: usize, characters: usize, signs: usize| {
        (0..places).filter(|&place| characters / 3usize.pow(place as u32) % 3 == 1 - (signs >> place & 1)).count()
    };
    let (key, mut signs) = (Key::Characters { gate, run }, Bits::new(signs));
    let count = Query::new(key, 0..run, 1, |_, characters, signs| among(run, characters, signs) as i64);
    let is_case = Query::new(key, 0..run, cases.len(), |case, characters, signs| {
        let (place, k) = cases[case];
        (among(place, characters, signs), among(place + 1, characters, signs)) == (k, k + 1)
    });
    let (counts, wires) = (signs.look_up(gate, &[count]).reshape(&[runs]), signs.look_up(gate, &[is_case]).wire());
    let place_of = |(case, &(place, k)): (usize, &(usize, usize))| {
        wires.at(0, case).reshape(&[runs, 1, 1]).pad(1, place, run - 1 - place).pad(2, k, run - 1 - k)
    };
    let parts = cases.iter().enumerate().map(place_of);
    NonSquares { counts, ranked: parts.fold(builder.constant(&[runs, run, run], 0), |sum, part| sum + part) }
}
