//! Standing by: what a machine does while another of its operator's has the seat.
//!
//! It follows the ledger as a guest, calls no node, and signs only a [`Takeover`], when the ledger finds the seat vacant. After
//! that it begins a [life](crate::life) as any node does. The first machine stands by in the same way once it has lost the seat.

use std::io;
use std::time::Duration;

use qm_ledger::{Ledger, Machines};
use qm_primitives::{SMALL_CREW, SigningKey, Time};
use qm_protocol::{Disk, Endpoint, Says, Takeover};

use crate::KEYS_PREFIX;
use crate::context::{Context, Own};

/// An older ledger is still being read. It leaves room for a wrong clock, as the validators judge by the latest anyway.
const RECENT: Duration = Duration::from_secs(60);

/// A machine other than the one that its operator is listed with.
#[derive(Clone, Debug)]
pub struct Standby {
    /// What it proves on its links.
    pub link_key: SigningKey,
    /// Where the others are to call it.
    pub address: String,
}

impl Own {
    fn link_key(&self) -> &SigningKey {
        self.config.standby.as_ref().map_or(&self.secrets.identity, |standby| &standby.link_key)
    }

    /// Whether this ledger gives the seat to another machine.
    pub fn stands_by(&self, ledger: &Ledger) -> bool {
        ledger.link_key(&self.secrets.identity.public()) != self.link_key().public()
    }

    /// How often the seat has been taken over.
    pub fn takeovers(&self, ledger: &Ledger) -> u32 {
        ledger.machines(&self.secrets.identity.public()).map_or(0, Machines::count)
    }

    /// Whether somebody with its key has enrolled an acknowledger that this machine was not told of.
    pub fn is_enrolled_by_another(&self, ledger: &Ledger) -> bool {
        let machines = ledger.machines(&self.secrets.identity.public());
        machines.is_some_and(|it| Some(it.acknowledger) != self.config.acknowledger)
    }
}

pub(crate) fn is_up_to_date(cx: &Context) -> bool {
    cx.now.since(cx.ledger.time()) < RECENT
}

/// A machine's watch on its seat.
#[derive(Default)]
pub(crate) struct Watch {
    /// Whether it has ever had the seat, and so may hold its keys.
    pub has_served: bool,
    /// Since when it could have served, had it the seat.
    able_since: Option<Time>,
}

impl Watch {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self { has_served: !disk.list(KEYS_PREFIX)?.is_empty(), able_since: None })
    }

    /// Enrols the operator, and takes the seat when that is due.
    pub fn pass(&mut self, cx: &mut Context) {
        let (own, ledger, latest, since) = (cx.own, cx.ledger, cx.ledger.latest_epoch(), self.able_since.take());
        if !cx.serves(latest) || !is_up_to_date(cx) {
            return;
        }
        let listed = &latest.nodes[cx.seat.index()].endpoint;
        if let Some(acknowledger) = own.config.acknowledger.filter(|_| ledger.machines(&listed.key).is_none()) {
            cx.say(latest.epoch, Says::Enrol(acknowledger));
        }
        // Any three nodes hand an empty disk its keys. With fewer it could only keep out the machine that has them.
        let can_work = || self.has_served || (ledger.present(latest.epoch) - cx.seat.into()).len() >= SMALL_CREW;
        if !own.stands_by(ledger) || !can_work() {
            return;
        }
        // Machines come back from an outage at about one time, and the seat's own may be just behind.
        let since = *self.able_since.insert(since.unwrap_or(cx.now).min(cx.now));
        if ledger.is_vacant(&listed.key) && cx.now.since(since) >= own.venue.genesis.terms.vacancy() / 3 {
            let address = own.config.standby.as_ref().map_or(&listed.address, |standby| &standby.address).clone();
            let endpoint = Endpoint { key: own.link_key().public(), address };
            let takeover = Takeover { operator: listed.key, number: own.takeovers(ledger) + 1, endpoint };
            cx.say(latest.epoch, Says::TakeOver(own.link_key().sign(&own.venue.id, takeover)));
        }
    }
}
