//! How far a run has got, by the ledger's bulletins.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use qm_client::Report;
use qm_market::Slot;
use qm_primitives::{NODES, SMALL_CREW};
use qm_protocol::{Bulletin, Schedule, Slashing, Terms, Verdict};

use super::faults::harms;
use super::{Fault, Harm, Member, Role};

/// A gap this much longer than the silence that is fined is sure to be slashed.
const SURELY_SILENT_SLOTS: u64 = 3;

/// What the ledger has said so far.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// Known once the venue has opened.
    pub schedule: Option<Schedule>,
    /// The number of slots with a verdict.
    pub decided: u64,
    /// The slots that were refused.
    pub refused: u64,
    /// The latest slot was refused, as all are once the traders have gone.
    is_idle: bool,
    unproved: BTreeSet<Slot>,
    slashed: BTreeMap<usize, u64>,
}

impl Progress {
    /// Takes in a client's next report.
    pub fn note(&mut self, report: &Report) {
        match report {
            Report::Ready(committee) => self.schedule = Some(committee.schedule),
            Report::Settled(settled) => self.decide(settled.slot, &settled.verdict),
            Report::Proved(slot) => _ = self.unproved.remove(slot),
            Report::Slashed(slashing) => self.slash(slashing),
            _ => {}
        }
    }

    /// Takes in the ledger's next bulletin.
    pub fn read(&mut self, bulletin: &Bulletin) {
        if let Some((slots, verdict)) = bulletin.verdicts() {
            (slots.start.0..slots.end.0).for_each(|slot| self.decide(Slot(slot), verdict));
        }
        match bulletin {
            Bulletin::Proved { slot, .. } => _ = self.unproved.remove(slot),
            Bulletin::Slashed(slashing) => self.slash(slashing),
            _ => {}
        }
    }

    fn decide(&mut self, slot: Slot, verdict: &Verdict) {
        self.decided = slot.0 + 1;
        self.is_idle = matches!(verdict, Verdict::Refused(_));
        if self.is_idle {
            self.refused += 1;
        } else {
            self.unproved.insert(slot);
        }
    }

    fn slash(&mut self, slashing: &Slashing) {
        *self.slashed.entry(slashing.node.index()).or_default() += slashing.amount;
    }

    /// What a run of `slots` slots still waits for, in words.
    pub fn awaited(&self, slots: u64, faults: &[Fault], terms: &Terms) -> Option<String> {
        let unpunished = |&node: &Member| {
            let taken = self.slashed.get(&node.index).copied().unwrap_or(0);
            let own = || faults.iter().filter(move |fault| fault.target == node);
            // With under three nodes heard, the ledger counts nothing.
            let is_away = |node, slot| harms(faults, node, Slot(slot)).any(Harm::silences);
            let counts = |&slot: &u64| Role::Node.members(NODES).filter(|&it| !is_away(it, slot)).count() >= SMALL_CREW;
            let gap = |from: Slot| (from.0..).take_while(|&slot| is_away(node, slot)).filter(counts).count();
            let silent =
                |fault: &Fault| gap(fault.slot) as u64 >= u64::from(terms.silence_slots()) + SURELY_SILENT_SLOTS;
            if own().any(|fault| fault.action.is_crime()) {
                taken < terms.bond
            } else {
                taken == 0 && own().any(silent)
            }
        };
        if self.decided < slots {
            Some(format!("the verdict on slot {}", self.decided))
        } else if let Some(slot) = self.unproved.first() {
            Some(format!("the proof of slot {slot}"))
        } else if self.decided == slots || !self.is_idle {
            Some("the traders to check their last proofs and leave".into())
        } else {
            Role::Node.members(NODES).find(unpunished).map(|node| format!("the evidence against {node}"))
        }
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.schedule.is_none() {
            return f.write_str("the nodes are making their keys and their stock");
        }
        let (decided, refused, unproved, slashed) =
            (self.decided, self.refused, self.unproved.len(), self.slashed.len());
        write!(f, "{decided} slots decided, {refused} refused, {unproved} awaiting proof, {slashed} nodes slashed")
    }
}
