//! Checking that every word of a maker's packet is in bounds, as far as it is on the panels.
//!
//! Each word has a polynomial that is zero just on its allowed values, and that is looked up. A **check** is the sum of a
//! packet's polynomials, each times a random public weight. It is linear, so only the sums are wires.
//!
//! Check k counts word i with the factor `(i + 1)^k`. So a few words that are out of bounds cannot cancel in all the checks,
//! and more do that only if as many weights as there are checks are just right.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::{Functions, Split, look_up_and_keep};
use qm_circuit::maps::Matrix;
use qm_primitives::{Digest, MODULUS, Word};

use super::cash::passes;
use super::panels::by_draw;
use super::polynomial::zero_below;
use crate::sealed::{Input, Inputs};
use crate::{Matching, QUOTE_WORDS, Sealed};

/// A packet that is out of bounds passes each with chance 2^-30.
const CHECKS: usize = 6;

/// The makers' words. All but `sound` are early.
pub struct Checked<'b> {
    /// `[word of a quote, place, book]`.
    pub words: Secret<'b>,
    /// For each digit of the rungs, `[power, place, book]`: as many powers as it has values, from one.
    pub powers: [Secret<'b>; 2],
    /// `[draw]`: whether its words are all in bounds.
    pub sound: Secret<'b>,
}

/// For `[word of a quote, place, book]`.
pub fn check<'b>(matching: &Matching, words: &Secret<'b>) -> Checked<'b> {
    let (builder, &[_, places, books]) = (words.builder(), words.shape()) else { panic!("expected quotes") };
    builder.stage("quote powers");
    let bounds = [matching.stretches(), matching.stretch(), usize::from(matching.ladder.most_fills) + 1];
    let exponents = [2..bounds[0], 2..bounds[1], 0..0];
    let functions: [_; QUOTE_WORDS] = std::array::from_fn(|word| {
        let power = |exponent: usize| Vec::from_iter((0..=exponent).map(|k| Word::from_bool(k == exponent)));
        Functions::polynomials([zero_below(bounds[word])].into_iter().chain(exponents[word].clone().map(power)))
    });
    let (found, kept) = look_up_and_keep(words.reshape(&[QUOTE_WORDS, places * books]), &functions);
    let mut rows = (0..found.shape()[0]).map(|row| found.at(0, row).reshape(&[places, books]));
    let [high, low, fills] = exponents.map(|more| Vec::from_iter(rows.by_ref().take(1 + more.len())));
    let words = kept.reshape(words.shape());
    let powers = [(0, &high), (1, &low)].map(|(digit, rows)| {
        let first = [builder.constant(&[places, books], 1), words.at(0, digit)];
        Secret::stack(0, &Vec::from_iter(first.into_iter().chain(rows[1..].iter().map(Secret::wire))))
    });

    builder.stage("quote checks");
    let by_panel = [places, matching.panels(), books / matching.panels()];
    let faults = Secret::stack(2, &[&high, &low, &fills].map(|rows| rows[0].reshape(&by_panel)));
    let weights = Matrix { matrix: Input::CheckWeights as usize, inner: QUOTE_WORDS * books, cols: CHECKS };
    let sums = by_draw(matching, &faults).map(&[matching.makers(), CHECKS], weights);
    Checked { words, powers, sound: all_zero(sums.wire()) }
}

fn factor(word: usize, check: usize) -> Word {
    Word::from_usize(word + 1).exp_u64(check as u64)
}

/// From `[draw, word]` to `[draw]`.
fn all_zero(words: Secret) -> Secret {
    // Minus one is no square, so a sum of two squares is zero only if both are.
    let (two, tests) = (words.reshape(&[words.shape()[0], CHECKS / 2, 2]), CHECKS as i64 / 2);
    passes(&Split::new(two.dot(&two)).at_most(0).sum(1), tests + 1, |zeros| zeros == tests)
}

pub fn publish(matching: &Matching, sealed: &Sealed, inputs: &mut Inputs) {
    let mut bytes = vec![0; 8 * QUOTE_WORDS * matching.limits.book_count()];
    blake3::Hasher::new_keyed(&Digest::of("quillmark quote check weights", &sealed.check_seed).0)
        .finalize_xof()
        .fill(&mut bytes);
    for (at, &bytes) in bytes.as_chunks().0.iter().enumerate() {
        // A weight of zero would pass its word unseen.
        let weight = Word::from_u64(1 + u64::from_le_bytes(bytes) % u64::from(MODULUS - 1));
        inputs.extend(Input::CheckWeights, (0..CHECKS).map(|check| weight * factor(at, check)));
    }
}
