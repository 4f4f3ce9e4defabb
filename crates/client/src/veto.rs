//! An embedder's last word on a packet, for when whatever gives the commands is held up.
//!
//! The client asks at each freeze, whether or not it has an order or a quote. Nothing wakes it for a veto, so one cannot
//! move a packet.

use std::sync::Arc;

use qm_market::{Book, Price, Slot};

use crate::client::report;
use crate::{Client, Out, Report};

/// What is asked at each freeze. It must answer at once, and its answers are for all the client's accounts.
pub trait Veto: Send + Sync {
    /// Whether the slot's orders must go as cover. Each is then [reported](Report::Cancelled), before the slot is as sent.
    fn stops_orders(&self, slot: Slot) -> bool;

    /// The book of the slot's sale, and the highest price that it may fill at. A packet cannot say that. So it is stopped in
    /// the same way, unless the slot's certified references show that no rung is higher.
    fn ceiling(&self, _: Slot) -> Option<(Book, Price)> {
        None
    }

    /// Those of these books that must have no quotes.
    fn stopped_books(&self, books: Vec<Book>) -> Vec<Book>;
}

impl Client {
    /// Has it ask before it freezes each packet.
    #[must_use]
    pub fn with_veto(mut self, veto: Arc<dyn Veto>) -> Self {
        self.veto = Some(veto);
        self
    }

    pub(crate) fn heed_veto(&mut self, slot: Slot, reports: &mut Out) {
        let Some(veto) = &self.veto else { return };
        self.outbox.quotes.clear(slot, &veto.stopped_books(self.venue.genesis.limits.books().collect()));
        let may_pass = |(book, ceiling): (Book, Price)| {
            let highest = |references| self.venue.genesis.ladder.highest_bid(book, references);
            self.announced.get(&slot).is_none_or(|it| highest(&it.prices).is_some_and(|bid| bid.0 > ceiling.0))
        };
        if veto.stops_orders(slot) || veto.ceiling(slot).is_some_and(may_pass) {
            let traders = self.outbox.cancel_next().into_iter().map(|index| self.wallet.traders[index]);
            reports.extend(traders.map(|trader| report(Report::Cancelled(trader, slot))));
        }
    }
}
