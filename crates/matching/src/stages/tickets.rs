//! Putting each book's live quotes in its secret order, and counting them bench by bench.
//!
//! Think of a book's live fills as numbered **tickets**: by rung, and on one rung by its makers' secret order. A maker's
//! place in that order is its **turn**: see `ties` and `shuffle`. Its number goes with it, as its **name**.
//!
//! The tables go into the state, so every attempt at the next slot finds the same maker for a ticket.

use qm_circuit::gadgets::Packed;
use qm_circuit::maps::Matrix;
use qm_circuit::{Quadratic, Secret};

use super::bits_of;
use super::polynomial::{by_value, powers_of, times_powers};
use super::quotes::Quotes;
use super::shuffle::Shuffle;
use crate::Matching;
use crate::sealed::Input;

/// The tables, before they are gates or after.
pub struct Tickets<T> {
    /// `[book, word, rung]`. A bench's **start** is the number of tickets before its own on that rung. A rung's starts are
    /// [packed](Matching::packed_starts), and this has each word less the one before it.
    pub starts: T,
    /// `[book, low, bench, word]`: the bench's [`Codes`].
    pub codes: T,
    /// `[book, hand, word]`: the makers' [`Names`].
    pub names: T,
}

/// How a bench's quotes are packed. From the lowest bit, a code is a guard, the stretch, and the live fills with room for one more.
///
/// There is a copy for each low digit, in which the quotes with another have no fills. The last place needs no code, as it
/// has whatever tickets are left.
#[derive(Clone, Copy)]
pub struct Codes {
    pub stretch_bits: usize,
    pub bits: usize,
    pub per_word: usize,
    /// The words for a bench.
    pub words: usize,
}

impl Codes {
    pub fn of(matching: &Matching) -> Self {
        let stretch_bits = bits_of(matching.stretches() - 1);
        let bits = 1 + stretch_bits + bits_of(usize::from(matching.ladder.most_fills) + 1);
        // One more guard follows the last code.
        let per_word = (30 / bits).min(matching.bench() - 1);
        Self { stretch_bits, bits, per_word, words: (matching.bench() - 1).div_ceil(per_word) }
    }
}

/// How the makers' names are packed. From the lowest bit, each has a guard and its bits. A word holds those that the last
/// pass of the [shuffle](super::shuffle) deals from one hand.
///
/// Halving turns a word of this field by a bit. So any name can be turned to the bottom, and still has a guard on either side.
#[derive(Clone, Copy)]
pub struct Names {
    pub bits: usize,
    per_word: usize,
    /// The words for a hand.
    pub words: usize,
}

impl Names {
    pub fn of(matching: &Matching) -> Self {
        let bits = bits_of(matching.makers() - 1).max(1);
        let per_word = 31 / (bits + 1);
        Self { bits, per_word, words: matching.hands().0.div_ceil(per_word) }
    }

    /// For a place in a hand: its word, and its guard's bit.
    pub fn home(self, to: usize) -> (usize, usize) {
        (to / self.per_word, to % self.per_word * (self.bits + 1))
    }
}

impl Matching {
    /// How counts of a book's tickets are packed.
    pub(crate) fn packed_starts(&self) -> Packed {
        Packed { bits: bits_of(self.panel() * usize::from(self.ladder.most_fills)) }
    }
}

/// `order` is `[place, turn]`, and `ends` is `[book, rung]`: the tickets up to that rung's end.
pub fn count<'b>(
    matching: &Matching,
    quotes: &Quotes<'b>,
    ends: &Secret<'b>,
    order: &Secret<'b>,
) -> Tickets<Quadratic<'b>> {
    let (builder, books, turns) = (order.builder(), matching.limits.book_count(), matching.turns());
    builder.stage("book order");
    // An unsound packet gets no turn, so every digit that follows is in bounds. The rungs need not wait for the fills.
    let (panels, places, own_books) = (matching.panels(), matching.panel(), books / matching.panels());
    let numbers = Matrix { matrix: Input::Names as usize, inner: places, cols: panels };
    let names = order.transpose().map(&[turns, panels], numbers).wire().transpose().repeat(1, own_books).repeat(1, 1);
    let order = quotes.sound.transpose().times_each(&order.repeat(0, panels)).wire();
    let rungs = quotes.rungs.reshape(&[panels, 2 * own_books, places]).matmul(&order).wire();
    let rest = Secret::concat(1, &[rungs.reshape(&[panels, 2, own_books, turns]), names]).permute(&[0, 2, 3, 1]);
    let shuffle = Shuffle::draw(matching, builder);
    let layout = Names::of(matching);
    let weight = |to: usize, word: usize| i64::from(layout.home(to).0 == word) << (layout.home(to).1 + 1);
    let (rungs, names) = shuffle.apply_and_pack(matching, &rest.reshape(&[books, turns, 3]), layout.words, weight);
    let fills = quotes.fills.reshape(&[panels, own_books, places]).matmul(&order).wire();
    let fills = shuffle.apply(&fills.reshape(&[books, turns, 1])).at(2, 0).shared();
    let [high, low] = [0, 1].map(|word| rungs.at(2, word).shared());

    builder.stage("histogram");
    let by_low = by_value(&times_powers(&fills, &low, matching.stretch()));
    Tickets { starts: starts(matching, ends, &high, &by_low), codes: codes(matching, &high, &by_low).into(), names }
}

/// So many of `[book, turn, ..]`, with zeros beyond the last.
fn first_turns<'b>(words: &Secret<'b>, count: usize) -> Secret<'b> {
    let turns = words.shape()[1].min(count);
    words.slice(1, 0..turns).pad(1, 0, count - turns)
}

/// `high` is `[book, turn]`, and `by_low` is `[book, turn, low]` with the live fills at the quote's own low digit.
///
/// A start less the one in the same field of the word before is the tickets of the benches between them. So a word reads
/// only the turns of a few benches, and no start needs the last bench.
fn starts<'b>(matching: &Matching, ends: &Secret<'b>, high: &Secret<'b>, by_low: &Secret<'b>) -> Quadratic<'b> {
    let (books, benches, bench, rungs) = (ends.shape()[0], matching.benches(), matching.bench(), matching.rungs());
    let packed = matching.packed_starts();
    let (fields, words) = (packed.per_word().min(benches), benches.div_ceil(packed.per_word()));
    let weight = |fields: std::ops::Range<usize>| fields.map(|field| packed.weight(field)).sum::<i64>();
    let earlier_rungs = (ends.pad(1, 1, 0).slice(1, 0..rungs) * weight(0..fields)).repeat(1, 1).pad(1, 0, words - 1);
    if benches == 1 {
        return earlier_rungs.into();
    }

    // To `[book, word, bench of its span, place, ..]`. A word's span starts a whole word's benches before its own first.
    let (counted, span) = (matching.turns().min((benches - 1) * bench), 2 * fields - 1);
    let spans = |by_turn: &Secret<'b>| {
        let padded = first_turns(by_turn, (words * fields - 1) * bench).pad(1, fields * bench, 0);
        let of_word = |word: usize| padded.slice(1, word * fields * bench..(word * fields + span) * bench);
        Secret::stack(1, &Vec::from_iter((0..words).map(of_word)))
    };
    let highs = by_value(&Secret::stack(2, &powers_of(&high.slice(1, 0..counted), matching.stretches())));
    let lows = spans(&by_low.slice(1, 0..counted));
    let weighed = |at: usize| {
        lows.slice(2, at * bench..(at + 1) * bench) * weight((at + 1).saturating_sub(fields)..fields.min(at + 1))
    };
    let counts = spans(&highs).transpose().matmul(&Secret::concat(2, &Vec::from_iter((0..span).map(weighed))));
    counts.reshape(&[books, words, rungs]) + earlier_rungs
}

/// From the same two.
fn codes<'b>(matching: &Matching, high: &Secret<'b>, by_low: &Secret<'b>) -> Secret<'b> {
    let (books, benches, bench, codes) = (high.shape()[0], matching.benches(), matching.bench(), Codes::of(matching));
    // Each word in its code's place, and `at` bits further up.
    let packed = |words: &Secret<'b>, at: usize| {
        let by_bench = first_turns(words, benches * bench).reshape(&[books, benches, bench, words.shape()[2]]);
        let padded = by_bench.slice(2, 0..bench - 1).pad(2, 0, codes.words * codes.per_word + 1 - bench);
        let by_word = padded.reshape(&[books, benches, codes.words, codes.per_word, words.shape()[2]]);
        by_word.weigh(3, |code| 1 << (code * codes.bits + at)).permute(&[0, 3, 1, 2])
    };
    packed(&high.repeat(2, 1), 1).at(1, 0).repeat(1, matching.stretch()) + packed(by_low, codes.stretch_bits + 1)
}
