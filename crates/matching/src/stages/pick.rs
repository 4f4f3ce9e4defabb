//! Each order takes the best live quote that has a fill left, if that is within its limit.
//!
//! The order of rank n is offered ticket n of its book. If that is beyond its reach then so is every later ticket, for
//! it and for all who come after it, as they reach no further. So nobody is offered a ticket while a better one that
//! they could take is left.

use qm_circuit::gadgets::Split;
use qm_circuit::{Quadratic, Secret};
use qm_market::{MAX_FILLS, PRICE_BOUND};

use super::bits_of;
use super::orders::Orders;
use super::quotes::Packing;
use super::rank::Reach;
use super::search::{narrow, search};
use crate::Matching;

/// What each lane got. A lane that is not filled has price zero and maker zero.
pub struct Picks<'b> {
    pub filled: Secret<'b>,
    /// What the trader pays for a lot, which is negative if it sells.
    pub price: Split<'b>,
    /// The one-hots of the maker's two digits.
    pub maker_high: Secret<'b>,
    pub maker_low: Secret<'b>,
}

impl<'b> Picks<'b> {
    /// The maker's number.
    pub fn maker(&self) -> Secret<'b> {
        let lows = self.maker_low.shape()[1];
        self.maker_high.weigh(1, |digit| (digit * lows) as i64) + self.maker_low.weigh(1, |digit| digit as i64)
    }
}

pub fn quotes<'b>(
    matching: &Matching,
    orders: &Orders<'b>,
    tickets: &Secret<'b>,
    reach: &Reach<'b>,
    rank: &Secret<'b>,
) -> Picks<'b> {
    rank.builder().stage("ticket search");
    let (packing, makers) = (Packing::of(matching), matching.makers());
    let tickets = orders.book.matmul(tickets).wire();

    // Ones below the guard absorb the maker's digits, so the comparison sees only the counts.
    let guard = packing.count_guard();
    let top = guard + 1 + bits_of(matching.shape.lanes().max(makers * usize::from(MAX_FILLS)));
    let rank = rank * (2 << guard) + ((1 << guard) - 1);
    let compare = |difference: Quadratic<'b>| Split::new(difference).not_negative(guard, top);
    let digits = search(&rank, (&tickets, &tickets), &matching.shape.steps(), compare);

    // While the last digit is being found, clear the choices that are out of reach. Then nothing waits for `filled`.
    let (last, leading) = digits.split_last().expect("a search has a step");
    let [within, keys, tickets] = [&reach.quotes.sums_after(1), &reach.keys, &tickets].map(|row| narrow(leading, row));
    let prices = keys - (&orders.sells * i64::from(PRICE_BOUND - 1)).repeat(1, last.shape()[1]);
    let [price, ticket] = [prices, tickets].map(|choices| Split::new(last.dot(&within.times(&choices).wire())));
    Picks {
        filled: last.dot(&within).wire(),
        price,
        maker_high: ticket
            .digit(packing.high_guard(), packing.high_bits, makers.div_ceil(1 << packing.low_bits))
            .wire(),
        maker_low: ticket.digit(0, packing.low_bits, 1 << packing.low_bits).wire(),
    }
}
