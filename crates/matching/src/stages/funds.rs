//! A buyer needs cash for size times limit, and a seller needs the lots.

use qm_circuit::Secret;
use qm_circuit::gadgets::Split;
use qm_market::{BANDS, Side};

use super::cash::{Amount, is_covered};
use super::lanes::Lanes;
use super::orders::Orders;
use super::transfers::Transfers;
use crate::Matching;
use crate::state::HIGH_BITS;

pub struct Funds<'b> {
    /// `[lane]`: whether its order is covered. Any word, unless the order is valid.
    pub covered: Secret<'b>,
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
    let seated = (lanes.to_seats(&by_place) + &transfers.to_seats).wire();
    let column = |column: usize| lanes.to_lanes(&seated.slice(1, column..column + 1)).reshape(&[shape.lanes()]);
    let lots = lanes.to_lanes(&seated.slice(1, 0..layout.low)).wire();
    let (low, high) = (Split::new(column(layout.low)), column(layout.high).wire());

    builder.stage("funds");
    // A buyer's key is its limit.
    let buys = -&orders.sells + 1;
    let size_bought = buys.times(&orders.size).wire();
    let cost = Amount::cost(&size_bought, &orders.bound).cash();
    let spare_low = Split::new(low.rest(HIGH_BITS) - cost.low);
    let cash = buys.times(&(high + low.rough(HIGH_BITS)).wire()) - cost.high;
    // One test serves both sides. A seller's low limb may borrow one, so its lots are doubled and given one to spare.
    let asset_sold = orders.book.reshape(&[shape.lanes(), layout.low, 2, BANDS]).at(2, Side::Sell as usize).sum(2);
    let lots = (asset_sold.dot(&lots) - (&orders.size - size_bought)) * 2 + &orders.sells;
    Funds { covered: is_covered(&spare_low, cash + lots).wire(), low }
}
