//! Which rungs each lane's limit accepts, without a search.
//!
//! Every book has the same ladder once prices are measured in its steps. So one product turns the limit into steps
//! above the first rung, and the rungs are then fixed thresholds. The product overflows for a limit that is off the
//! ladder, which two comparisons beside it find out.
//!
//! Nothing waits for the steps to be exact. Their rough number is looked up, and its borrow is taken off afterwards.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::Split;
use qm_circuit::maps::{Fixed, Matrix};
use qm_market::{BOOKS_PER_ASSET, Ladder, PRICE_BOUND, ReferencePrices, Rungs};
use qm_primitives::Word;

use super::orders::Orders;
use crate::Matching;
use crate::packet::key;
use crate::sealed::{Input, Inputs};
use crate::state::signed;

/// For each book: the keys of its first and last rungs, its scale, and what to add after scaling.
const SCALE_WORDS: usize = 4;
/// The steps are read as two digits, of which the low one has this many bits.
const LOW_BITS: usize = 4;

/// How many rungs each lane's order accepts. All are `[lane]`.
pub struct Reach<'b> {
    /// Whether it accepts all. It is a bit whatever the order is, and is not early.
    pub beyond: Secret<'b>,
    /// Whether it accepts any. The same holds of this.
    pub reaches: Secret<'b>,
    /// If it accepts some and not all, twice their number, or one more. Otherwise any word. It is early.
    pub halves: Secret<'b>,
}

pub fn find<'b>(matching: &Matching, orders: &Orders<'b>) -> Reach<'b> {
    orders.size.builder().stage("reach");
    let (lanes, spreads, limit) = (orders.size.size(), &matching.ladder.rungs, orders.bound.value());
    let table =
        Matrix { matrix: Input::Scales as usize, inner: matching.assets(), cols: BOOKS_PER_ASSET * SCALE_WORDS };
    let by_kind = orders.late_asset.map(&[lanes, BOOKS_PER_ASSET, SCALE_WORDS], table).wire();
    let ends = orders.kind.select(&by_kind.slice(2, 0..2));
    let [passed] = Split::new(ends * -1 + limit.repeat(1, 2)).reaches([0], 0..PRICE_BOUND.ilog2() as usize + 2);
    let scaled = Split::new(orders.bound_by_kind().wire().dot(&by_kind.at(2, 2)) + orders.kind.dot(&by_kind.at(2, 3)));

    let (radix, span) = (1 << LOW_BITS, i64::from(spreads[spreads.len() - 1] - spreads[0]));
    let borrow = scaled.rough(Ladder::FRACTION_BITS) - scaled.floor(Ladder::FRACTION_BITS);
    let (lows, highs) = (2 * radix as usize - 1, (span / radix) as usize + 2);
    let [high, low] = scaled.rough_one_hots(Ladder::FRACTION_BITS, LOW_BITS, highs);

    // A rung counts once at its own step, and twice above it. So the borrow takes away only one that it is exactly on.
    let within = |steps: i64| spreads.partition_point(|&spread| i64::from(spread - spreads[0]) <= steps);
    let by_low = Fixed::new(highs, lows, |high, low| {
        let steps = high as i64 * radix + low as i64 - (radix - 1);
        Word::from_usize(within(steps) + within(steps - 1))
    });
    let halves = low.wire().dot(&high.map(&[lanes, lows], by_low).wire()) + (-borrow + 1);
    Reach { beyond: passed.at(1, 1), reaches: passed.at(1, 0), halves: halves.wire() }
}

pub fn publish(matching: &Matching, references: &ReferencePrices, inputs: &mut Inputs) {
    for book in matching.limits.books() {
        // No limit reaches a closed book.
        let mut words = [PRICE_BOUND.into(), PRICE_BOUND.into(), 0, 0];
        if let Some((Rungs { scale, prices, .. }, reference)) =
            matching.ladder.prices(book, references).zip(references.get(book.asset))
        {
            let [first, last, centre] =
                [prices[0], prices[prices.len() - 1], reference].map(|it| i64::from(key(book.side, it.0)));
            let added = Word::from_i64(-centre) * Word::from_i64(scale)
                - Word::from_i64(i64::from(matching.ladder.rungs[0]) << Ladder::FRACTION_BITS);
            words = [first, last, scale, signed(added)];
        }
        inputs.extend(Input::Scales, words.map(Word::from_i64));
    }
}
