//! Whether each of a maker's balances, after the slot's transfers, covers the worst case of its quotes.
//!
//! No test waits for a transfer's verdict. Each balance is tested as if its transfer had taken effect, which it has if
//! that test passes. A balance that has a transfer is tested without it too, and that counts if the transfer is refused.
//!
//! A withdrawal that is set aside is tested so too. Unless it is turned down, the next slot finds it covered, or else
//! withholds nothing of that balance. So the public verdict is the same whatever the quotes.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::Split;
use qm_circuit::maps::{Diagonal, Matrix};
use qm_market::{BANDS, LOTS_BOUND, Side};
use qm_primitives::Word;

use super::cash::{Amount, ENOUGH, POINTS, passes, three_limbs};
use super::panels::{self, Places};
use super::transfers::Transfers;
use crate::sealed::{Input, Inputs};
use crate::{Matching, Sealed};

/// From the state's makers and `fills[place, asset, side, band]` to the verdicts on the lots, as `[place, asset]`, and on the
/// cash, as `[draw]`. They are not early. For a packet that is out of bounds they mean nothing.
pub fn covered<'b>(
    matching: &Matching,
    makers: &Secret<'b>,
    transfers: &Transfers<'b>,
    fills: &Secret<'b>,
) -> [Secret<'b>; 2] {
    makers.builder().stage("live quotes");
    let (count, tests, moved) = (matching.makers(), matching.panel() * matching.assets(), transfers.points.size());
    let ([lots, cash], [lots_needed, cash_needed]) = (panels::balances(matching, makers), needs(matching, fills));
    let before = [(lots - lots_needed).reshape(&[tests]), (cash - cash_needed).reshape(&[3 * count])];
    let before = Secret::concat(0, &before).shared();
    let after = (&before + transfers.amounts.map(before.shape(), Input::SpareWrites.entries())).shared();

    let [has_lots] = Split::new(after.slice(0, 0..tests)).reaches([0], 0..LOTS_BOUND.ilog2() as usize + 2);
    let cash = after.slice(0, tests..after.size()).reshape(&[count, 3]);
    let limbs = Secret::concat(0, &[cash, before.map(&[moved, 3], Input::SpareReads.entries())]);
    let [units, middle, high] = [0, 1, 2].map(|limb| limbs.at(1, limb));
    let points = Amount { units: Split::new(units), middle: Split::new(middle) }.points(&high);
    let has_cash = passes(&points.slice(0, 0..count), POINTS, |points| points >= ENOUGH);
    let both = &transfers.points * POINTS + points.slice(0, count..count + moved);
    let is_left = passes(&both, POINTS * POINTS, |both| both / POINTS < ENOUGH && both % POINTS >= ENOUGH);
    let live = is_left.map(&[tests + count], Input::RefusedWrites.entries()) + Secret::concat(0, &[has_lots, has_cash]);
    let live = live.shared();
    [live.slice(0, 0..tests).reshape(&fills.shape()[..2]), live.slice(0, tests..tests + count)]
}

/// The worst case of these fills, as `[place, asset]` and `[draw, limb]`. Not early.
pub fn needs<'b>(matching: &Matching, fills: &Secret<'b>) -> [Secret<'b>; 2] {
    let [asks, bids] = Side::BOTH.map(|side| fills.at(2, side as usize));
    let worst = Matrix { matrix: Input::Needs as usize, inner: matching.assets() * BANDS, cols: 3 };
    let lots = asks.map(asks.shape(), Diagonal::Public(Input::Tops as usize)).sum(2);
    [lots, panels::by_draw(matching, &bids).map(&[matching.makers(), 3], worst)]
}

pub fn publish(matching: &Matching, sealed: &Sealed, places: &Places, inputs: &mut Inputs) {
    for book in matching.limits.books() {
        let worst = matching.ladder.worst_fill(&matching.limits, book, sealed.references);
        match book.side {
            Side::Buy => inputs.extend(Input::Tops, [Word::from_u64(worst)]),
            Side::Sell => inputs.extend(Input::Needs, three_limbs(worst).map(Word::from_i64)),
        }
    }
    let (assets, tests) = (matching.assets(), matching.panel() * matching.assets());
    for (maker, column, limb) in matching.layout().makers_limbs(&sealed.tested()) {
        let (word, verdict) = match (column.checked_sub(assets), places.draws[maker]) {
            (Some(of_cash), draw) => (tests + 3 * draw + of_cash, tests + draw),
            (None, _) => {
                let Some(place) = places.of(maker, column) else { continue };
                (place * assets + column, place * assets + column)
            }
        };
        inputs.entry(Input::SpareReads, limb, word, 1);
        inputs.entry(Input::SpareWrites, word, limb, 1);
        // Every holding has a high limb.
        if limb % 3 == 2 {
            inputs.entry(Input::RefusedWrites, verdict, limb / 3, 1);
        }
    }
}
