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
    table: &[Secret<'b>; 2],
    transfers: &Transfers<'b>,
    orders: &Orders<'b>,
) -> Funds<'b> {
    let (builder, shape) = (orders.size.builder(), &matching.shape);
    builder.stage("gather");
    let [lots, cash] = [0, 1].map(|half| {
        let columns = [shape.block as usize, shape.blocks as usize, shape.groups as usize, table[half].shape()[1]];
        let by_place = table[half].reshape(&columns).permute(&[2, 1, 0, 3]);
        lanes.to_lanes(&(lanes.to_seats(&by_place) + &transfers.to_seats[half]).wire()).wire()
    });

    builder.stage("funds");
    let (low, high) = (Split::new(cash.at(1, 0)), cash.at(1, 1));
    // A buyer's key is its limit.
    let buys = -&orders.sells + 1;
    let size_bought = buys.times(&orders.size).wire();
    let cost = Amount::cost(&size_bought, &orders.bound).cash();
    let spare_low = Split::new(low.rest(HIGH_BITS) - cost.low);
    let cash = buys.times(&(high + low.rough(HIGH_BITS)).wire()) - cost.high;
    // One test serves both sides. A seller's low limb may borrow one, so its lots are doubled and given one to spare.
    let asset_sold =
        orders.book.reshape(&[shape.lanes(), matching.assets(), 2, BANDS]).at(2, Side::Sell as usize).sum(2);
    let lots = (asset_sold.dot(&lots) - (&orders.size - size_bought)) * 2 + &orders.sells;
    Funds { covered: is_covered(&spare_low, cash + lots).wire(), low }
}
