//! An embedder's last word on a packet, for when whatever gives the commands is held up.
//!
//! The client asks at each freeze, whether or not it has an order or a quote. Nothing wakes it for a veto, so one cannot
//! move a packet.

use std::sync::Arc;

use qm_market::{Book, Slot};

use crate::client::report;
use crate::{Client, Out, Report};

/// What is asked at each freeze. It must answer at once, and its answers are for all the client's accounts.
pub trait Veto: Send + Sync {
    /// Whether the slot's orders must go as cover. Each is then [reported](Report::Cancelled), before the slot is as sent.
    fn stops_orders(&self, slot: Slot) -> bool;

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
        if veto.stops_orders(slot) {
            let traders = self.outbox.cancel_next().into_iter().map(|index| self.wallet.traders[index]);
            reports.extend(traders.map(|trader| report(Report::Cancelled(trader, slot))));
        }
    }
}
