//! A buyer needs cash for size times limit, and a seller needs the lots.

use qm_circuit::Secret;
use qm_circuit::gadgets::{Split, not_negative};
use qm_market::LOTS_BOUND;

use super::cash::{Amount, Cash, is_covered};
use super::lanes::Lanes;
use super::orders::Orders;
use super::transfers::Transfers;
use crate::Matching;
use crate::state::HIGH_BITS;

pub struct Funds<'b> {
    /// `[lane]`: whether its order is valid and covered.
    pub funded: Secret<'b>,
    /// `[lane]`: the low limb of its trader's cash.
    pub low: Split<'b>,
}

pub fn check<'b>(
    matching: &Matching,
    lanes: &Lanes<'b>,
    table: &Secret<'b>,
    transfers: &Transfers<'b>,
    orders: &Orders<'b>,
) -> Funds<'b> {
    let (builder, shape, layout) = (table.builder(), &matching.shape, matching.layout());
    builder.stage("gather");
    let columns = [shape.block as usize, shape.blocks as usize, shape.groups as usize, layout.account];
    let by_place = table.reshape(&columns).permute(&[2, 1, 0, 3]);
    let accounts = lanes.to_lanes(&(lanes.to_seats(&by_place) + &transfers.to_seats).wire()).wire();

    builder.stage("funds");
    let low = Split::new(accounts.at(1, layout.low));
    // A buyer's key is its limit. For a seller this is some other amount, and is not used.
    let cost = Amount::cost(&orders.size, &orders.bound).cash();
    let spare =
        Cash { low: low.rest(HIGH_BITS), high: accounts.at(1, layout.high) + low.rough(HIGH_BITS) }.minus(&cost);
    let has_cash = is_covered(&Split::new(spare.low), spare.high);
    let spare_lots = orders.asset.dot(&accounts.slice(1, 0..layout.low)) - &orders.size;
    let has_lots = not_negative(spare_lots, LOTS_BOUND.ilog2() as usize).wire();
    Funds { funded: orders.valid.dot(&Secret::stack(1, &[has_cash, has_lots])).wire(), low }
}
