//! Quotes: the sealed rules in full for makers, and the ticker for every client.
//!
//! A maker needs every slot's rules to price its fills, so it gets each recent seal that its link has not had. At full
//! size those are hundreds of times as long as the ticker, so nobody else is sent them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use qm_ledger::Quotes;
use qm_market::{Account, Slot};
use qm_primitives::{Time, encode};
use qm_protocol::{Action, Certificate, Message, Peer, Position, ToClient};

use crate::guests::{Guest, tell};
use crate::{Out, Relay};

/// How far behind a maker can fall, when seals come late or its link drops, and still miss none.
const KEPT_SEALS: usize = 4;

#[derive(Default)]
pub(crate) struct Boards {
    seals: VecDeque<(Slot, Arc<Certificate>, Arc<Quotes>)>,
    /// Counted by account, so that a maker gains nothing by calling again.
    served: BTreeSet<Account>,
}

impl Boards {
    /// A client reads only the last seal of a certificate, so that is the one to keep.
    pub fn keep(&mut self, slot: Slot, certificate: &Arc<Certificate>, quotes: Arc<Quotes>) {
        self.seals.retain(|(_, earlier, _)| !Arc::ptr_eq(earlier, certificate));
        self.seals.push_back((slot, certificate.clone(), quotes));
        if self.seals.len() > KEPT_SEALS {
            self.seals.pop_front();
        }
    }

    pub fn serve(&mut self, link: u64, guest: &mut Guest, out: &mut Out) {
        let maker = guest.accounts.iter().find(|account| matches!(account, Account::Maker(_)));
        if !maker.is_some_and(|&maker| self.served.insert(maker)) {
            return;
        }
        for (slot, certificate, quotes) in &self.seals {
            if guest.last_board < Some(*slot) {
                guest.last_board = Some(*slot);
                out.push(tell(link, ToClient::Quotes(certificate.clone(), encode(quotes))));
            }
        }
    }

    pub fn renew_allowances(&mut self) {
        self.served.clear();
    }
}

impl Relay {
    /// Sends each client the half that is its turn, of the last slot that has a verdict. Turns go by the clock, on
    /// which a client's two relays agree.
    pub(crate) fn send_ticker(&self, now: Time, out: &mut Out) {
        let ledger = self.follower.ledger();
        let decided = ledger.slots().rfind(|record| record.verdict.is_some());
        let Some((record, schedule)) = decided.zip(ledger.schedule()) else { return };
        for ticker in record.quotes.ticker(&self.venue.genesis.limits) {
            let is_due = |position: &Position| position.half.after(schedule.open_slot(now).0) == ticker.half;
            let due = self.guests.clients().filter(|(_, guest)| guest.position.as_ref().is_some_and(is_due));
            let links = due.map(|(link, _)| Peer::Guest(link)).collect();
            out.push(Action::Send(links, Message::ToClient(ToClient::Ticker(ticker))));
        }
    }
}
