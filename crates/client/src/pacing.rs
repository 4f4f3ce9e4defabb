//! Keeping orders and quotes out of the slots that do not trade. Their packets go all the same, with cover.

use qm_market::{Account, Slot};
use qm_protocol::Service;

use crate::client::report;
use crate::{Client, Declined, Out, Report};

impl Client {
    /// Fails if a slot has been announced as one that does not trade.
    pub(crate) fn check_trades(&self, slot: Slot) -> Result<(), Declined> {
        let is_paused = self.announced.get(&slot).is_some_and(|it| it.turn.service != Service::Trading);
        if is_paused { Err(Declined::Paused(slot)) } else { Ok(()) }
    }

    /// The first slot that has not been frozen, and is expected to trade.
    pub(crate) fn next_trading(&self) -> Option<Slot> {
        let clock = self.clock.filter(|clock| clock.adrift.is_none())?;
        let ration = self.announced.last_key_value().and_then(|(_, latest)| latest.turn.ration);
        let mut slots = self.venue.pace(clock.schedule, ration).trading(self.outbox.slot());
        slots.find(|&slot| self.check_trades(slot).is_ok())
    }

    /// Gives back the orders that were queued for the next slot before it was announced, if it does not trade.
    pub(crate) fn heed_pace(&mut self, slot: Slot, reports: &mut Out) {
        if let Err(why) = self.check_trades(slot) {
            let traders = self.outbox.cancel_next().into_iter().map(|index| self.wallet.traders[index]);
            reports.extend(traders.map(|trader| report(Report::Declined(Account::Trader(trader), why))));
        }
    }
}
