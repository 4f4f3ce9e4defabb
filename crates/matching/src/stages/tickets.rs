//! Putting each book's live quotes in its secret order, and counting them bench by bench.
//!
//! Think of a book's live fills as numbered **tickets**: by rung, and on one rung by its makers' secret order. A maker's
//! place in that order is its **turn**: see `ties` and `shuffle`. Its number goes with it, as its **name**.
//!
//! The tables go into the state, so every attempt at the next slot finds the same maker for a ticket.

use qm_circuit::Secret;
use qm_circuit::gadgets::Packed;
use qm_circuit::maps::Matrix;

use super::bits_of;
use super::polynomial::{by_value, powers_of, times_powers};
use super::quotes::Quotes;
use super::shuffle::Shuffle;
use crate::Matching;
use crate::sealed::Input;

pub struct Tickets<'b> {
    /// `[book, rung, word]`: by bench, the tickets before that bench's on that rung, [packed](Matching::packed_starts).
    pub starts: Secret<'b>,
    /// `[book, low, bench, word]`: the bench's [`Codes`].
    pub codes: Secret<'b>,
    /// `[book, turn]`, through all benches: the maker's name.
    pub names: Secret<'b>,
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

impl Matching {
    /// How counts of a book's tickets are packed.
    pub(crate) fn packed_starts(&self) -> Packed {
        Packed { bits: bits_of(self.panel() * usize::from(self.ladder.most_fills)) }
    }
}

/// `order` is `[place, turn]`.
pub fn count<'b>(matching: &Matching, quotes: &Quotes<'b>, order: &Secret<'b>) -> Tickets<'b> {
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
    let rest = shuffle.apply(&rest.reshape(&[books, turns, 3]));
    let fills = quotes.fills.reshape(&[panels, own_books, places]).matmul(&order).wire();
    let fills = shuffle.apply(&fills.reshape(&[books, turns, 1])).at(2, 0).shared();
    let [high, low, names] = [0, 1, 2].map(|word| rest.at(2, word).shared());

    builder.stage("histogram");
    let highs = Secret::stack(2, &powers_of(&high, matching.stretches()));
    let weighted = times_powers(&fills, &low, matching.stretch());
    by_bench(matching, &highs, &weighted, &names)
}

/// `highs` is `[book, turn, i]`, and `weighted` is `[book, turn, j]` with the live fills times `low^j`.
fn by_bench<'b>(matching: &Matching, highs: &Secret<'b>, weighted: &Secret<'b>, names: &Secret<'b>) -> Tickets<'b> {
    let (books, benches, bench) = (matching.limits.book_count(), matching.benches(), matching.bench());
    let (rungs, stretch, codes) = (matching.rungs(), matching.stretch(), Codes::of(matching));
    let seated = |words: &Secret<'b>| words.pad(1, 0, benches * bench - matching.turns());
    let by_bench = |words: &Secret<'b>| seated(words).reshape(&[books, benches, bench, words.shape()[2]]);

    let (right, by_low) = (by_bench(highs).shared(), by_bench(&by_value(weighted)));
    let counts = by_value(&by_low.transpose().matmul(&right).relay()).permute(&[0, 3, 2, 1]).shared();
    let starts = counts.reshape(&[books, rungs * benches]).sums_before(1).reshape(&[books * rungs, benches]);

    // Each word in its code's place, and `at` bits further up.
    let packed = |words: &Secret<'b>, at: usize| {
        let padded = words.slice(2, 0..bench - 1).pad(2, 0, codes.words * codes.per_word + 1 - bench);
        let by_word = padded.reshape(&[books, benches, codes.words, codes.per_word, words.shape()[3]]);
        by_word.weigh(3, |code| 1 << (code * codes.bits + at)).permute(&[0, 3, 1, 2])
    };
    let high = packed(&right.slice(3, 1..2), 1).at(1, 0).repeat(1, stretch);
    let codes = high + packed(&by_low, codes.stretch_bits + 1);
    Tickets { starts: matching.packed_starts().pack(&starts), codes, names: seated(names) }
}
