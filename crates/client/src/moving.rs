//! Which relays the client links to, unless it has been given some.
//!
//! Its **own** are the two that [rank](qm_protocol::NewRelays::ranked) best for its first account. For one that stays down
//! the next in rank **stands in**. A relay that is new, or was down, is **on trial** until it has brought some slots, and
//! until then the client keeps the relay that it would take over from.
//!
//! So only a decree takes an own relay away, and nothing that a relay says adds one. All is decided at a freeze, from the
//! account's number, the certified list, and which links are up and bring slots. Cover gets those as an order does.

use qm_market::Slot;
use qm_protocol::{Action, Genesis, NewRelays, Peer, RelayId, relay_number};

use crate::client::{RelayState, report};
use crate::keys::Wallet;
use crate::{Client, Out, Report};

const OWN: usize = 2;
const MOST_STAND_INS: usize = 2;
const TRIAL_SLOTS: u32 = 8;
/// A relay that restarts is back by then. A client with no link at all waits as long: that is most often a crowd's start,
/// whose handshakes more calls would only hold up.
const PATIENCE_SLOTS: u32 = 8;
/// Over so many more, a dead relay's traders call their stand-ins.
const SPREAD_SLOTS: u32 = 32;

/// How a relay has done of late.
#[derive(Default)]
pub(crate) struct Conduct {
    /// It has brought or offered a slot since the last freeze.
    pub has_served: bool,
    /// In how many more slots it must do so to end its trial.
    trial_slots: u32,
    down_slots: u32,
    /// It has stayed down, and has not been up since.
    is_dead: bool,
}

impl Conduct {
    fn on_trial() -> Self {
        Self { trial_slots: TRIAL_SLOTS, ..Self::default() }
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial_slots > 0
    }

    fn end_slot(&mut self, is_up: bool, patience: u32) {
        let has_served = std::mem::take(&mut self.has_served);
        self.down_slots = if is_up { 0 } else { self.down_slots.saturating_add(1) };
        self.is_dead = !is_up && (self.is_dead || self.down_slots >= patience);
        if self.is_dead || (!is_up && self.is_on_trial()) {
            self.trial_slots = TRIAL_SLOTS;
        } else if has_served {
            self.trial_slots = self.trial_slots.saturating_sub(1);
        }
    }
}

/// What the client chooses by.
pub(crate) struct Choice {
    number: u32,
    /// The ranking, and the edition that it is of. While accounts are moving it holds only for a slot.
    ranked: (u64, Vec<RelayId>),
}

impl Choice {
    /// A life that does not know the slot yet takes every move to be over.
    pub fn new(genesis: &Genesis, relays: &NewRelays, wallet: &Wallet) -> Self {
        let number = wallet.accounts.first().map_or(0, |&account| relay_number(account));
        Self { number, ranked: (relays.edition, relays.ranked(genesis, number, Slot(u64::MAX))) }
    }

    pub fn own(&self) -> Vec<RelayId> {
        self.ranked.1.iter().copied().take(OWN).collect()
    }
}

impl Client {
    /// Links to the relays that it should now have, and leaves those that it can do without.
    pub(crate) fn move_relays(&mut self, out: &mut Out) {
        let supplier = self.sole_supplier();
        let (Some(choice), false) = (&mut self.choice, self.has_left) else { return };
        let (genesis, listed) = (&self.venue.genesis, &self.config.new_relays);
        if choice.ranked.0 != listed.edition || listed.moves.values().any(|it| it.ends().is_some()) {
            let slot = self.clock.map_or(Slot(u64::MAX), |_| self.outbox.slot());
            choice.ranked = (listed.edition, listed.ranked(genesis, choice.number, slot));
        }
        let patience = genesis.terms.stretched(PATIENCE_SLOTS) + choice.number % genesis.terms.stretched(SPREAD_SLOTS);
        self.relays.values_mut().for_each(|state| state.conduct.end_slot(state.up, patience));

        let (mut wanted, mut alive) = (Vec::new(), 0);
        for &relay in choice.ranked.1.iter().take(OWN + MOST_STAND_INS) {
            if alive < OWN {
                alive += usize::from(!self.relays.get(&relay).is_some_and(|state| state.conduct.is_dead));
                wanted.push(relay);
            }
        }
        let is_proven = |relay: &RelayId| self.relays.get(relay).is_some_and(|it| it.up && !it.conduct.is_on_trial());
        let can_leave = wanted.iter().filter(|relay| is_proven(relay)).count() >= OWN;
        let unwanted = self.config.relays.iter().copied().filter(|relay| !wanted.contains(relay));
        // After an outage of all relays, stand-ins come up with those that they stood in for, and are no better proven.
        let are_all_up = wanted.iter().all(|relay| self.relays.get(relay).is_some_and(|state| state.up));
        let is_of_use = |relay: &RelayId| is_proven(relay) || !are_all_up || supplier == Some(*relay);
        let is_kept = |relay: &RelayId| {
            !can_leave && self.relays[relay].up && is_of_use(relay) && listed.get(genesis, *relay).is_some()
        };
        let (kept, left): (Vec<_>, Vec<_>) = unwanted.partition(is_kept);

        for relay in left {
            out.extend(self.relays.remove(&relay).filter(|it| it.up).map(|_| report(Report::Link(relay, false))));
            out.push(Action::Forget(Peer::Relay(relay)));
        }
        let known = self.relays.len();
        for &relay in &wanted {
            self.relays
                .entry(relay)
                .or_insert_with(|| RelayState { conduct: Conduct::on_trial(), ..Default::default() });
        }
        wanted.extend(kept);
        wanted.sort_by_key(|relay| (self.relays[relay].conduct.is_dead, self.relays[relay].conduct.is_on_trial()));
        self.config.relays = wanted;
        if self.relays.len() > known {
            self.know_relays(out);
        }
    }
}
