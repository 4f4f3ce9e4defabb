//! Checking that every word of a maker's packet is in bounds, as far as it is on the panels.
//!
//! Each word has a polynomial that is zero just on its allowed values. That is written as `root^2 + rest`, and both have
//! only half its degree, so the tape holds only half the powers. The root is multiplied by a random public weight on its
//! way to a wire. Each check is then one gate for a whole packet, or for each panel's part: a sum of those wires' squares, and of the rests.
//!
//! Check k counts word i with the factor `(i + 1)^k`. So a few words that are out of bounds cannot cancel in all the checks,
//! and more do that only if as many weights as there are checks have just the right squares.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::{Functions, Split, look_up_and_keep};
use qm_circuit::maps::{Diagonal, Matrix};
use qm_primitives::{Digest, MODULUS, Word};

use super::cash::passes;
use super::panels::by_draw;
use super::polynomial::{root_and_rest, zero_below};
use crate::sealed::{Input, Inputs};
use crate::{Matching, QUOTE_WORDS, Sealed};

/// The checks are the entries of one product of this size. A packet that is out of bounds passes each with chance 2^-30.
const ROWS: usize = 2;
const COLS: usize = 3;
const CHECKS: usize = ROWS * COLS;

/// The makers' words. All but `sound` are early.
pub struct Checked<'b> {
    /// `[word of a quote, place, book]`.
    pub words: Secret<'b>,
    /// For each digit of the rungs, `[place, book]`: its powers from the square on, as far as the tape has them anyway.
    pub powers: [Vec<Secret<'b>>; 2],
    /// `[draw]`: whether its words are all in bounds.
    pub sound: Secret<'b>,
}

/// For `[word of a quote, place, book]`.
pub fn check<'b>(matching: &Matching, words: &Secret<'b>) -> Checked<'b> {
    let (builder, &[_, places, books]) = (words.builder(), words.shape()) else { panic!("expected quotes") };
    builder.stage("quote powers");
    let bounds = [matching.stretches(), matching.stretch(), usize::from(matching.ladder.most_fills) + 1];
    let exponents = [2..bounds[0] / 2 + 1, 2..bounds[1] / 2 + 1, 0..0];
    let functions: [_; QUOTE_WORDS] = std::array::from_fn(|word| {
        let power = |exponent: usize| Vec::from_iter((0..=exponent).map(|k| Word::from_bool(k == exponent)));
        Functions::polynomials(
            root_and_rest(zero_below(bounds[word])).into_iter().chain(exponents[word].clone().map(power)),
        )
    });
    let (found, kept) = look_up_and_keep(words.reshape(&[QUOTE_WORDS, places * books]), &functions);
    let mut rows = (0..found.shape()[0]).map(|row| found.at(0, row).reshape(&[places, books]));
    let [mut high, mut low, fills] = exponents.map(|more| Vec::from_iter(rows.by_ref().take(2 + more.len())));
    let powers = [&mut high, &mut low].map(|rows| Vec::from_iter(rows.drain(2..).map(|power| power.wire())));
    let by_panel = [places, matching.panels(), books / matching.panels()];
    let [roots, rests] =
        [0, 1].map(|row| Secret::stack(2, &[&high, &low, &fills].map(|rows| rows[row].reshape(&by_panel))));

    builder.stage("quote checks");
    let inner = QUOTE_WORDS * books;
    let roots = roots.map(&[places, inner], Diagonal::Public(Input::CheckWeights as usize)).wire();
    let (makers, rows) = (matching.makers(), [places * matching.panels(), inner / matching.panels()]);
    let scaled = |k: usize| match k {
        0 => roots.reshape(&rows),
        _ => roots.map(&rows, Diagonal::Fixed((0..inner).map(|at| factor(at, k)).collect())),
    };
    let left = Secret::stack(1, &Vec::from_iter((0..ROWS).map(|row| scaled(row * COLS))));
    let right = Secret::stack(2, &Vec::from_iter((0..COLS).map(scaled)));
    let weights = Matrix { matrix: Input::RestWeights as usize, inner, cols: CHECKS };
    let squares = match matching.limits.panel {
        None => left.matmul(&right),
        Some(_) => {
            let parts = by_draw(matching, &left.matmul(&right).relay());
            parts.reshape(&[makers, matching.panels(), ROWS, COLS]).sum(1).into()
        }
    };
    let sums = squares + by_draw(matching, &rests).map(&[makers, ROWS, COLS], weights);
    Checked { words: kept.reshape(words.shape()), powers, sound: all_zero(sums.wire().reshape(&[makers, CHECKS])) }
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
        inputs.extend(Input::CheckWeights, [weight]);
        inputs.extend(Input::RestWeights, (0..CHECKS).map(|check| weight.square() * factor(at, check)));
    }
}
