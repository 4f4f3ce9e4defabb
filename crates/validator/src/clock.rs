//! The time that a validator goes by.
//!
//! Every slot that the ledger's time passes is refused. So if a quorum dated a block a year ahead, as they would if their
//! one source of time were wrong for a second, it would be like a year's outage. A validator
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
//!
//! Nodes and relays may share its source of time, so a step must outlast a **trial** before their word counts. If they
//! agree with the step meanwhile, nobody knows the time, and nothing may trade.
//!
//! Nobody's word takes it beyond its own clock. So a lie matters only while a quorum's clocks are wrong too.
//!
//! Clocks that are wrong together, and for long, cannot be told from right ones. When they are put right, the ledger's
//! time is left ahead. Once that has lasted, and the same nodes or relays say so too, it is **set back**.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_ledger::Ledger;
use qm_primitives::{ClockStep, SMALL_CREW, Time};
use qm_protocol::{Peer, SetBack};

use crate::leading::AHEAD;

/// Leaps that come to no more are believed at once. If they are wrong, they cost the slots of as long again.
const TRUSTED: Duration = Duration::from_secs(5);
/// After a start, links get this long to come up before those that have are taken for all.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a step is on trial. One that was right costs the slots of that time.
const TRIAL: Duration = Duration::from_secs(20);
/// For how long the ledger's time must be ahead before it is set back. Clocks that are slow for less cost no more.
const AHEAD_FOR: Duration = Duration::from_secs(10);
/// Whoever finds the ledger old, or ahead, says so more often than this.
const STALE: Duration = Duration::from_secs(2);

/// Its moments are by the machine's clock.
#[derive(Default)]
pub(crate) struct Clock {
    /// How far the machine's clock is ahead of the validator's time.
    doubt: Duration,
    /// The short leaps that it has believed, and that no seal has borne out.
    believed: Duration,
    /// How far its time has been set back. Going forward by as much again is no leap.
    set_back: Duration,
    started: Time,
    trial_until: Option<Time>,
    is_disputed: bool,
    /// How far the machine's clock was ahead of each peer's time when that last told it, and when that was.
    leads: BTreeMap<Peer, (Duration, Time)>,
    /// Since when the ledger's time has been too far ahead to wait for.
    ahead_since: Option<Time>,
    /// Since then: the time that each peer last told, and when.
    told: BTreeMap<Peer, (Time, Time)>,
    wants_set_back: bool,
    ledger_set_back: SetBack,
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

    /// Whether the nodes agree with a step that is still on trial. If it is right, the open slots are long overdue.
    pub fn is_disputed(&self) -> bool {
        self.is_disputed
    }

    /// Whether the ledger's time should be set back to its own.
    pub fn wants_set_back(&self) -> bool {
        self.wants_set_back
    }

    pub fn set(&mut self, machine: Time, step: ClockStep) {
        step.shift(self.trial_until.iter_mut().chain(&mut self.ahead_since).chain([&mut self.started]));
        self.leads.clear();
        self.told.clear();
        let mut rest = Duration::from_micros(step.0.unsigned_abs());
        let mut undo = |earlier: &mut Duration| {
            (*earlier, rest) = (earlier.saturating_sub(rest), rest.saturating_sub(*earlier));
        };
        if step.0 < 0 {
            undo(&mut self.doubt);
            undo(&mut self.believed);
            self.set_back += rest;
        } else {
            undo(&mut self.set_back);
            self.doubt += rest;
            if rest > TRUSTED {
                self.trial_until = Some(machine + TRIAL);
            }
        }
    }

    pub fn hear(&mut self, machine: Time, peer: Peer, time: Time) {
        if !self.doubt.is_zero() {
            self.leads.insert(peer, (machine.since(time), machine));
        }
        if self.ahead_since.is_some() && is_server(&peer) {
            self.told.insert(peer, (time, machine));
        }
    }

    pub fn forget(&mut self, peer: Peer) {
        self.leads.remove(&peer);
        self.told.remove(&peer);
    }

    /// Three nodes have signed for a slot that closed so long ago, by the validator's time.
    pub fn sealed(&mut self, since_close: Duration) {
        self.believed = self.believed.min(since_close);
    }

    /// Gives up as much of the doubt as it may. `faulty` is how many validators can be corrupt.
    pub fn review(&mut self, machine: Time, ledger_time: Time, faulty: usize, linked: impl Iterator<Item = Peer>) {
        if !self.doubt.is_zero() {
            self.shrink_doubt(machine, machine.since(ledger_time), faulty, linked);
        }
        if self.doubt.is_zero() {
            (self.trial_until, self.is_disputed) = (None, false);
            self.leads.clear();
        }
    }

    /// Sees whether the ledger's time is to be set back.
    pub fn compare(&mut self, machine: Time, ledger: &Ledger, linked: impl Iterator<Item = Peer>) {
        if std::mem::replace(&mut self.ledger_set_back, ledger.set_back()) != ledger.set_back() {
            // Going forward again would be a new leap.
            self.set_back = Duration::ZERO;
        }
        if ledger.time().since(machine - self.doubt) <= TRUSTED {
            (self.ahead_since, self.wants_set_back) = (None, false);
            return self.told.clear();
        }
        let agrees = |&(time, at): &(Time, Time)| machine.since(at) < STALE && time + STALE < ledger.time();
        let agreeing = Vec::from_iter(self.told.iter().filter(|(_, told)| agrees(told)).map(|(peer, _)| peer));
        let nodes = agreeing.iter().filter(|peer| matches!(peer, Peer::Node(_))).count();
        let is_borne_out = nodes >= SMALL_CREW || agreeing.len() > linked.filter(is_server).count() / 2;
        self.wants_set_back = machine.since(*self.ahead_since.get_or_insert(machine)) >= AHEAD_FOR && is_borne_out;
    }

    fn shrink_doubt(&mut self, machine: Time, behind: Duration, faulty: usize, linked: impl Iterator<Item = Peer>) {
        if self.trial_until.take_if(|until| *until <= machine).is_some() {
            // The others' clocks may have been put right meanwhile.
            self.leads.retain(|_, (_, told)| machine.since(*told) < STALE);
            self.is_disputed = false;
        }
        let of_the_linked = self.lead_over(linked.filter(is_server).count() / 2 + 1, is_server);
        let of_nodes = self.lead_over(SMALL_CREW, |peer| matches!(peer, Peer::Node(_)));
        let of_colleagues = self.lead_over(faulty + 1, |peer| matches!(peer, Peer::Validator(_)));
        let mut shown = vec![of_colleagues];
        if self.trial_until.is_none() {
            shown.extend([of_nodes, of_the_linked.filter(|_| machine >= self.started + PATIENCE)]);
        }
        // Were it to take a block's time in full, a corrupt leader could add as much again at each of its turns.
        self.doubt = shown.into_iter().flatten().fold(self.doubt.min(behind + AHEAD), Duration::min);
        self.is_disputed |= self.trial_until.is_some() && of_nodes.is_some_and(|lead| lead + TRUSTED < self.doubt);
        let believed = self.believed + self.doubt.min(behind);
        if believed <= TRUSTED {
            (self.believed, self.doubt) = (believed, Duration::ZERO);
        }
    }

    /// How far the machine's clock is ahead of the latest time that `count` peers of a kind have reached.
    fn lead_over(&self, count: usize, is_of_kind: impl Fn(&Peer) -> bool) -> Option<Duration> {
        let mut leads = Vec::from_iter(self.leads.iter().filter(|(peer, _)| is_of_kind(peer)).map(|(_, it)| it.0));
        leads.sort();
        leads.get(count - 1).copied()
    }
}

fn is_server(peer: &Peer) -> bool {
    matches!(peer, Peer::Node(_) | Peer::Relay(_))
}
