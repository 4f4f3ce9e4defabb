//! Finding whose quotes the previous result's orders took. `crate::pending` has what that result left for it.
//!
//! The search finds each ticket's bench, then its place on the bench, and so its maker's name. It draws nothing that
//! changes an answer, and reads nothing of this slot.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::gadgets::{Packed, Split, powers_times};
use qm_circuit::maps::Diagonal;
use qm_circuit::{Builder, Quadratic, Secret};
use qm_market::{Asset, BOOKS_PER_ASSET};
use qm_primitives::Word;

use super::orders::{Orders, sells};
use super::pick::{Picks, choose, fetch};
use super::polynomial::by_value;
use super::tickets::{Codes, Names, Tickets};
use super::{bits_of, count_of};
use crate::outcomes::FILL_COUNTS;
use crate::pending::{FILL_WORDS, SLOT_WORDS, slot_words};
use crate::sealed::{Input, Inputs};
use crate::state::{HIGH_BITS, MIDDLE_BITS};
use crate::{Matching, Sealed};

/// The previous result's fills, with their makers. It may have had fewer makers and assets than this market has.
pub struct Clearing<'b> {
    /// The words of its slot and references.
    slot: Secret<'b>,
    /// `[maker, lane]`: the one-hot of its maker. Any words, unless the lane was filled.
    maker: Secret<'b>,
    /// `[maker, row, lane]`: the same, times what the lane adds to each row of that maker's report.
    lines: Secret<'b>,
    /// `[lane, book]`.
    book: Secret<'b>,
    /// `[lane, asset]` and `[lane, limb]`: what its maker gains.
    gains: [Secret<'b>; 2],
}

impl<'b> Clearing<'b> {
    /// The words of its slot, and its references for so many assets.
    pub fn slot(&self, assets: usize) -> Secret<'b> {
        padded(&self.slot, 0, SLOT_WORDS + assets)
    }

    /// `[maker, account + 1]`: what they add to each maker's account.
    pub fn gains(&self, makers: usize, assets: usize) -> Quadratic<'b> {
        let by_lane = Secret::concat(1, &[padded(&self.gains[0], 1, assets), self.gains[1].clone()]);
        padded(&self.maker, 0, makers).matmul(&by_lane)
    }

    /// `[maker and row, column]`: the rows of each maker's report.
    pub fn lines(&self, makers: usize, columns: usize) -> Quadratic<'b> {
        let lines = padded(&self.lines, 0, makers).reshape(&[2 * makers, self.book.shape()[0]]);
        lines.matmul(&padded(&self.book, 1, columns))
    }
}

fn padded<'b>(words: &Secret<'b>, axis: usize, len: usize) -> Secret<'b> {
    words.pad(axis, 0, len - words.shape()[axis])
}

/// Writes the state's pending fills. An order that is not filled leaves zeros.
pub fn leave<'b>(
    Tickets { starts, codes, names }: Tickets<Quadratic<'b>>,
    orders: &Orders<'b>,
    ranks: &Secret<'b>,
    picks: &Picks<'b>,
) {
    let builder = ranks.builder();
    builder.stage("settle pending");
    for table in [starts, codes, names] {
        table.state();
    }
    let words = Secret::stack(1, &[ranks.wire(), orders.size.clone(), picks.price.clone()]);
    let fills = Secret::concat(1, &[orders.asset.clone(), orders.kind.clone(), picks.rung.clone(), words]);
    picks.filled.times_each(&fills).state();
    Quadratic::from(builder.public(&[SLOT_WORDS + orders.asset.shape()[1]], Input::Slot.constant())).state();
}

/// `pending` has the market that left those words.
pub fn find_makers<'b>(builder: &'b Builder, pending: Option<&(Matching, Secret<'b>)>) -> Clearing<'b> {
    builder.stage("clearing");
    let Some((old, words)) = pending else {
        let [slot, maker, lines, book, lots, cash] =
            [&[SLOT_WORDS][..], &[1, 1], &[1, 2, 1], &[1, 1], &[1, 1], &[1, 3]].map(|shape| builder.constant(shape, 0));
        return Clearing { slot, maker, lines, book, gains: [lots, cash] };
    };
    let [starts, codes, names, fills, slot] =
        old.pending_parts().map(|(words_at, shape)| words.slice(0, words_at).reshape(&shape));
    let (fills, mut end) = (fills.wire(), 0);
    let [asset, kind, rung, rest] = [old.assets(), BOOKS_PER_ASSET, old.rungs(), FILL_WORDS].map(|len| {
        end += len;
        fills.slice(1, end - len..end).shared()
    });
    let [rank, size, price] = [0, 1, 2].map(|word| rest.at(1, word));
    let book = asset.outer(&kind).wire();

    builder.stage("maker search");
    let starts = (starts.sums_before(1) + starts).transpose();
    let tickets = Tickets { starts: starts.wire(), codes: codes.wire(), names: names.wire() };
    let name = find_name(old, &book, &tickets, &rung, &rank);
    let rows = Secret::stack(0, &[&size * FILL_COUNTS.into() + kind.sum(1), price.clone()]);
    let (maker, lines) = powers_times(name, &rows, old.makers());
    let by_name = |powers: &Secret<'b>| by_value(&powers.transpose()).transpose().wire();
    let (maker, lines) = (by_name(&maker), by_name(&lines).permute(&[1, 0, 2]));

    // Each limb is short enough to be summed over all lanes.
    builder.stage("settle makers");
    let bought = (sells(&kind).times(&size) * -2 + &size).wire();
    let (upper, bits) = (Split::new(&price).floor(MIDDLE_BITS).wire(), HIGH_BITS - MIDDLE_BITS);
    let [units, middle] = [price - &upper * (1 << MIDDLE_BITS), upper].map(|digit| Split::new(bought.times(&digit)));
    let (carried, high) = (units.floor(MIDDLE_BITS).wire(), middle.floor(bits).wire());
    let units = units.value() - &carried * (1 << MIDDLE_BITS);
    let limbs = Secret::stack(1, &[units, middle.value() + carried - &high * (1 << bits), high]);
    Clearing { slot, maker, lines, book, gains: [-bought.times_each(&asset).wire(), limbs] }
}

/// `[lane]`: the name of the maker whose ticket it is. The starts are summed here, and are `[book, rung, word]`.
fn find_name<'b>(
    old: &Matching,
    book: &Secret<'b>,
    tickets: &Tickets<Secret<'b>>,
    rung: &Secret<'b>,
    rank: &Secret<'b>,
) -> Secret<'b> {
    let (lanes, benches, places, codes) = (rank.size(), old.benches(), old.bench(), Codes::of(old));
    let (packed, starts) = (old.packed_starts(), fetch(book, &tickets.starts).wire());
    let past_starts = packed.split(choose(rung, &starts) * -1 + packed.pack(&rank.repeat(1, benches)), benches);
    let bench = count_of(&past_starts.not_negative().wire()).slice(1, 1..benches + 1).shared();
    let number = bench.dot(&past_starts.values().wire()).relay();
    let low = rung.reshape(&[lanes, old.stretches(), old.stretch()]).sum(1);
    let words = choose(&bench, &choose(&low, &fetch(book, &tickets.codes).wire()).wire());

    // Take the lane's stretch from each quote's. If they are equal, that leaves zeros, and adds one to the fills.
    let each: i64 = (0..codes.per_word).map(|at| 2 << (at * codes.bits)).sum();
    let less = rung.weigh(1, |rung| each * ((1 << codes.stretch_bits) - (rung / old.stretch()) as i64));
    let words = Split::new(words + less.shared().repeat(1, codes.words));
    let pivots = places - 1;
    let by_place = |of_code: &dyn Fn(usize) -> Secret<'b>| {
        let by_code = Vec::from_iter((0..codes.per_word).map(|code| of_code(code * codes.bits + 1)));
        Secret::stack(2, &by_code).reshape(&[lanes, codes.words * codes.per_word]).slice(1, 0..pivots).wire()
    };
    let is_on_rung = by_place(&|at| words.are_zeros(at..at + codes.stretch_bits));
    // The highest of the zeros is their guard, so the fills of a quote on another rung are any word.
    let fills = by_place(&|at| words.field(at + codes.stretch_bits..at + codes.bits - 1) - 1);

    // A quote's fills count against the pivots from its own place on.
    let packed = Packed { bits: bits_of(places * usize::from(old.ladder.most_fills)) };
    let against = |word: usize| {
        let weight = |place: usize| {
            let counted = (place..pivots).filter(|pivot| pivot / packed.per_word() == word);
            -counted.map(|pivot| packed.weight(pivot % packed.per_word())).sum::<i64>()
        };
        fills.map(fills.shape(), Diagonal::Fixed((0..pivots).map(|place| Word::from_i64(weight(place))).collect()))
    };
    let against = Secret::stack(2, &Vec::from_iter((0..pivots.div_ceil(packed.per_word())).map(against)));
    let past_ends = is_on_rung.select(&against) + packed.pack(&number.repeat(1, pivots));
    let place = count_of(&packed.split(past_ends, pivots).not_negative().wire());

    let names = Names::of(old);
    let ((hand, hands), words) = (old.hands(), fetch(book, &tickets.names).wire());
    let turned = |(word, guard): (usize, usize)| {
        words.reshape(&[lanes, hands, names.words]).at(2, word).scale(Word::ONE.div_2exp_u64(guard as u64))
    };
    let by_turn = Secret::concat(1, &Vec::from_iter((0..hand).map(|to| turned(names.home(to)))));
    let seated = choose(&bench, &by_turn.pad(1, 0, benches * places - old.turns())).wire();
    Split::new(place.dot(&seated)).field(1..names.bits + 1)
}

pub fn publish(matching: &Matching, sealed: &Sealed, inputs: &mut Inputs) {
    inputs.extend(Input::Slot, slot_words(sealed.slot));
    let reference = |asset| sealed.references.get(Asset(asset)).unwrap_or_default().0 as usize;
    inputs.numbers(Input::Slot, (0..matching.limits.assets).map(reference));
}
