//! Standing by: what a machine does while another of its operator's has the seat.
//!
//! It follows the ledger as a guest, calls no node, and signs only a [`Takeover`], when the ledger finds the seat vacant. After
//! that it begins a [life](crate::life) as any node does. The first machine stands by in the same way once it has lost the seat.

use std::io;
use std::time::Duration;

use qm_ledger::{Ledger, Machines};
use qm_primitives::{SMALL_CREW, SigningKey, Time};
use qm_protocol::{Disk, Endpoint, Epoch, Says, Takeover, Urgency};

use crate::chore::Later;
use crate::context::{Context, Own};
use crate::keys::keys_on_disk;
use crate::store::Store;
use crate::{KEYS_PREFIX, upkeep};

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

/// How many other seats ask for a place in crews.
pub(crate) fn others_present(cx: &Context) -> usize {
    (cx.ledger.present(cx.ledger.latest_epoch().epoch) - cx.seat.into()).len()
}

/// What a machine could do with the seat.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fitness {
    /// Run slots.
    Whole,
    /// Save the bond, hand keys to other seats' standbys, or perhaps fetch what it lacks. The other machine may do better.
    Partial,
}

/// A machine's watch on its seat.
#[derive(Default)]
pub(crate) struct Watch {
    /// Whether it has ever had the seat, and so may have it still.
    pub has_served: bool,
    /// Since when it could have served, had it the seat.
    able_since: Option<Time>,
    vacant_since: Option<Time>,
    /// Whether its disk has the keys of these epochs.
    keys: Option<(Vec<Epoch>, Later<bool>)>,
}

impl Watch {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self { has_served: !disk.list(KEYS_PREFIX)?.is_empty(), ..Self::default() })
    }

    /// Enrols the operator, and takes the seat when that is due.
    pub fn pass(&mut self, cx: &mut Context, store: &Store) {
        let (own, ledger, latest) = (cx.own, cx.ledger, cx.ledger.latest_epoch());
        let (able_since, vacant_since) = (self.able_since.take(), self.vacant_since.take());
        if !cx.serves(latest) || !is_up_to_date(cx) {
            return;
        }
        let listed = &latest.nodes[cx.seat.index()].endpoint;
        if let Some(acknowledger) = own.config.acknowledger.filter(|_| ledger.machines(&listed.key).is_none()) {
            cx.say(latest.epoch, Says::Enrol(acknowledger));
        }
        if !own.stands_by(ledger) {
            self.keys = None;
            return;
        }
        let Some(fitness) = self.fitness(cx, store) else { return };
        let (now, vacancy) = (cx.now, own.venue.genesis.terms.vacancy());
        let lasted =
            |timer: &mut Option<Time>, since: Option<Time>| now.since(*timer.insert(since.unwrap_or(now).min(now)));
        // Machines come back from an outage at about one time, and the seat's own may be just behind.
        let has_settled = lasted(&mut self.able_since, able_since.filter(|_| fitness == Fitness::Whole)) >= vacancy / 3;
        if !ledger.is_vacant(&listed.key) {
            return;
        }
        // That is still before the first fine.
        let has_given_way = lasted(&mut self.vacant_since, vacant_since) >= vacancy / 2;
        if has_settled || has_given_way {
            let address = own.config.standby.as_ref().map_or(&listed.address, |standby| &standby.address).clone();
            let endpoint = Endpoint { key: own.link_key().public(), address };
            let takeover = Takeover { operator: listed.key, number: own.takeovers(ledger) + 1, endpoint };
            cx.say(latest.epoch, Says::TakeOver(own.link_key().sign(&own.venue.id, takeover)));
        }
    }

    /// `None` if it could only keep the other machine out. Any three nodes hand an empty disk its keys and the stock.
    fn fitness(&mut self, cx: &mut Context, store: &Store) -> Option<Fitness> {
        let has_keys = self.has_keys(cx);
        let is_equipped = has_keys && upkeep::tapes_held(cx, store).all(|is_held| is_held);
        if (is_equipped || others_present(cx) >= SMALL_CREW) && !cx.is_disk_stuck() {
            return Some(Fitness::Whole);
        }
        let others_heard = (cx.ledger.heard() - cx.seat.into()).len();
        (has_keys || others_heard >= SMALL_CREW).then_some(Fitness::Partial)
    }

    /// Of the epoch that serves, and of the one that the balances are in.
    fn has_keys(&mut self, cx: &mut Context) -> bool {
        let (ledger, seat) = (cx.ledger, cx.seat);
        let holding = ledger.hidden_state().tape.map(|(epoch, _)| epoch);
        let epochs = Vec::from_iter(holding.into_iter().chain([ledger.epoch_of(ledger.next_seal()).epoch]));
        if self.has_served && self.keys.as_ref().is_none_or(|(known, _)| *known != epochs) {
            let needed = |&epoch: &Epoch| Some((ledger.epoch(epoch)?.clone(), ledger.left_keys(epoch, seat).cloned()));
            let (own, needed) = (cx.own.clone(), Vec::from_iter(epochs.iter().filter_map(needed)));
            let read = move || {
                needed.iter().try_fold(true, |has_all, (record, left)| {
                    Ok(has_all && keys_on_disk(record, left.as_ref(), (seat, &own.secrets), &*own.disk)?.is_some())
                })
            };
            self.keys = Some((epochs, cx.disk_chore(Urgency::Background, read)));
        }
        self.keys.as_ref().is_some_and(|(_, has_keys)| has_keys.get() == Some(&true))
    }
}
