//! Lots and cash change hands. Both sides of every trade are written into the same state.

use qm_circuit::Secret;
use qm_circuit::gadgets::Split;

use super::cash::{Amount, Cash};
use super::funds::Funds;
use super::lanes::Lanes;
use super::orders::Orders;
use super::pick::Picks;
use crate::Matching;
use crate::state::HIGH_BITS;

/// Writes the state's changes and makers. Returns `[lane]`: the lots that it traded.
pub fn trades<'b>(
    matching: &Matching,
    lanes: &Lanes<'b>,
    orders: &Orders<'b>,
    funds: &Funds<'b>,
    picks: &Picks<'b>,
    makers: &Secret<'b>,
) -> Secret<'b> {
    let (builder, layout) = (makers.builder(), matching.layout());
    builder.stage("settle traders");
    // A price of zero is not enough to clear an invalid size: its two pieces may be 1 and -2^13.
    let size = picks.funded.times(&orders.size).wire();
    let signed_size = (orders.sells.times(&size) * -2 + &size).wire();
    let traded = picks.filled.times_each(&Secret::stack(1, &[size.clone(), signed_size])).wire();
    let bought = traded.at(1, 1).times_each(&orders.asset).wire();
    let paid = Amount::cost(&size, &picks.price);
    let cost = paid.cash();
    // The change also carries out of the trader's low limb, which is what keeps that limb bounded. The carry must be
    // exact: a rough one depends on the lane's masks, so the trader's statement would tell it which lane it had.
    let carry = funds.low.rough(HIGH_BITS) + Split::new(funds.low.rest(HIGH_BITS) - &cost.low).floor(HIGH_BITS);
    let cash = Cash { low: &carry * -(1 << HIGH_BITS), high: carry }.minus(&cost);
    lanes.back_to_seats(&bought).state();
    lanes.back_to_seats(&Secret::stack(1, &[cash.low, cash.high]).wire()).state();

    builder.stage("settle makers");
    let whose = picks.maker_high.outer(&picks.maker_low).wire().slice(1, 0..matching.makers());
    let gain = Secret::concat(1, &[-bought, paid.short_limbs().wire()]);
    let no_middle = [makers.slice(1, 0..layout.high), makers.slice(1, layout.high..layout.account).pad(1, 1, 0)];
    (whose.transpose().matmul(&gain) + Secret::concat(1, &no_middle)).state();
    traded.at(1, 0)
}
