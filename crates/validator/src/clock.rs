//! The time that a validator goes by.
//!
//! The ledger's time never goes back, and every slot that it passes is refused. So if a quorum ever dated a block a year
//! ahead, as they would if their one source of time were wrong for a second, the venue would be over. A validator
//! therefore **doubts** any leap of its clock: a step forward, and the gap between its ledger and its clock when it
//! starts. It goes on as if the leap had not happened, and so makes and vets blocks as ever.
//!
//! The doubt shrinks as others show that the time is later. It takes the word of any of these:
//!
//! | who | why that is enough |
//! | --- | --- |
//! | a final block, less what a leader may add | an honest voter was there already |
//! | three nodes, or more colleagues than can be corrupt | one of them is honest |
//! | most of the nodes and relays that are linked | with fewer than three nodes, traders are still owed their refusals |
//! | a guest, if none of those is linked, and only for the gap at the start | commands wait for a block of the present |
//!
//! Nobody's word takes it beyond its own clock. So a lie matters only while a quorum's clocks are wrong too.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_primitives::{ClockStep, SMALL_CREW, Time};
use qm_protocol::Peer;

use crate::leading::AHEAD;

/// A leap that is no longer is believed at once. If it is wrong, it costs the slots of as long again.
const TRUSTED: Duration = Duration::from_secs(5);
/// After a start, links get this long to come up before those that have are taken for all.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Clock {
    /// How far the machine's clock is ahead of the validator's time.
    doubt: Duration,
    /// How far the machine's clock has been set forward since there was last no doubt.
    stepped: Duration,
    /// By the machine's clock.
    started: Time,
    /// How far the machine's clock was ahead of each peer's time, when that last told it.
    leads: BTreeMap<Peer, Duration>,
}

impl Clock {
    /// A ledger that has no block has no time to go by.
    pub fn start(machine: Time, ledger_time: Time) -> Self {
        let gap = if ledger_time == Time(0) { Duration::ZERO } else { machine.since(ledger_time) };
        Self { doubt: if gap > TRUSTED { gap } else { Duration::ZERO }, started: machine, ..Self::default() }
    }

    pub fn doubt(&self) -> Duration {
        self.doubt
    }

    pub fn set(&mut self, step: ClockStep) {
        step.add_to(&mut self.doubt);
        step.add_to(&mut self.stepped);
        step.shift([&mut self.started]);
        self.leads.clear();
    }

    pub fn hear(&mut self, machine: Time, peer: Peer, time: Time) {
        if !self.doubt.is_zero() {
            self.leads.insert(peer, machine.since(time));
        }
    }

    pub fn forget(&mut self, peer: Peer) {
        self.leads.remove(&peer);
    }

    /// Gives up as much of the doubt as it may. `faulty` is how many validators can be corrupt.
    pub fn review(&mut self, machine: Time, ledger_time: Time, faulty: usize, linked: impl Iterator<Item = Peer>) {
        if self.doubt.is_zero() {
            return;
        }
        let is_server = |peer: &Peer| matches!(peer, Peer::Node(_) | Peer::Relay(_));
        let of_the_linked = match linked.filter(is_server).count() {
            _ if machine < self.started + PATIENCE => None,
            0 => self.lead_over(1, |peer| matches!(peer, Peer::Guest(_))).map(|lead| lead.max(self.stepped)),
            servers => self.lead_over(servers / 2 + 1, is_server),
        };
        // Were it to take a block's time in full, a corrupt leader could add as much again at each of its turns.
        let behind = machine.since(ledger_time);
        let shown = [
            Some(if behind <= TRUSTED { behind } else { behind + AHEAD }),
            self.lead_over(SMALL_CREW, |peer| matches!(peer, Peer::Node(_))),
            self.lead_over(faulty + 1, |peer| matches!(peer, Peer::Validator(_))),
            of_the_linked,
        ];
        self.doubt = shown.into_iter().flatten().fold(self.doubt, Duration::min);
        if self.doubt <= TRUSTED {
            *self = Self { started: self.started, ..Self::default() };
        }
    }

    /// How far the machine's clock is ahead of the latest time that `count` peers of a kind have reached.
    fn lead_over(&self, count: usize, is_of_kind: impl Fn(&Peer) -> bool) -> Option<Duration> {
        let mut leads = Vec::from_iter(self.leads.iter().filter(|(peer, _)| is_of_kind(peer)).map(|(_, &lead)| lead));
        leads.sort();
        leads.get(count - 1).copied()
    }
}
