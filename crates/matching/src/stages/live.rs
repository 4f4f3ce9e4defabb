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
use qm_circuit::maps::Matrix;
use qm_market::{BANDS, LOTS_BOUND, Side};
use qm_primitives::Word;

use super::cash::{Amount, ENOUGH, POINTS, passes, three_limbs};
use super::transfers::Transfers;
use crate::sealed::{Input, Inputs};
use crate::{Matching, Sealed};

/// From the state's makers and `fills[place in the lottery, asset, side, band]` to early `[place, holding]`, cash first.
/// For a packet that is out of bounds it means nothing.
pub fn covered<'b>(
    matching: &Matching,
    makers: &Secret<'b>,
    transfers: &Transfers<'b>,
    fills: &Secret<'b>,
) -> Secret<'b> {
    makers.builder().stage("live quotes");
    let (count, assets, moved) = (matching.makers(), matching.assets(), transfers.points.size());
    let needs = needs(matching, fills);
    let before = (makers.map(makers.shape(), Input::MakersByDraw.rows(0, assets + 3)) - needs).shared();
    let after = &before + transfers.amounts.map(makers.shape(), Input::SpareWrites.entries());

    let [has_lots] = Split::new(after.slice(1, 0..assets)).reaches([0], 0..LOTS_BOUND.ilog2() as usize + 2);
    let limbs = [after.slice(1, assets..assets + 3), before.map(&[moved, 3], Input::SpareReads.entries())];
    let [units, middle, high] = [0, 1, 2].map(|limb| Secret::concat(0, &limbs).at(1, limb));
    let points = Amount { units: Split::new(units), middle: Split::new(middle) }.points(&high);
    let has_cash = passes(&points.slice(0, 0..count), POINTS, |points| points >= ENOUGH);
    let both = &transfers.points * POINTS + points.slice(0, count..count + moved);
    let is_left = passes(&both, POINTS * POINTS, |both| both / POINTS < ENOUGH && both % POINTS >= ENOUGH);
    let live = Secret::concat(1, &[has_cash.repeat(1, 1), has_lots]);
    (is_left.map(live.shape(), Input::RefusedWrites.entries()) + live).wire()
}

/// `[place in the lottery, account + 1]`: the worst case of these fills. Not early.
pub fn needs<'b>(matching: &Matching, fills: &Secret<'b>) -> Secret<'b> {
    let lots = fills.at(2, Side::Buy as usize).weigh(2, |band| matching.limits.bands[band].0.into());
    let worst = Matrix { matrix: Input::Needs as usize, inner: matching.assets() * BANDS, cols: 3 };
    Secret::concat(1, &[lots, fills.at(2, Side::Sell as usize).map(&[matching.makers(), 3], worst)]).shared()
}

/// `places` has each maker's place in the lottery.
pub fn publish(matching: &Matching, sealed: &Sealed, places: &[usize], inputs: &mut Inputs) {
    for book in matching.limits.books().filter(|book| book.side == Side::Sell) {
        let worst = matching.ladder.worst_fill(&matching.limits, book, sealed.references);
        inputs.extend(Input::Needs, three_limbs(worst).map(Word::from_i64));
    }
    let assets = matching.assets();
    for (maker, column, limb) in matching.layout().makers_limbs(&sealed.tested()) {
        let word = places[maker] * (assets + 3) + column;
        inputs.entry(Input::SpareReads, limb, word, 1);
        inputs.entry(Input::SpareWrites, word, limb, 1);
        // Every holding has a high limb.
        if limb % 3 == 2 {
            let holding = if column < assets { column + 1 } else { 0 };
            inputs.entry(Input::RefusedWrites, places[maker] * (assets + 1) + holding, limb / 3, 1);
        }
    }
}
