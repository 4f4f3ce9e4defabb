//! What is done to which process, and when.

use std::ops::Range;

use qm_market::Slot;
use qm_primitives::{FULL_CREW, NODES};
use serde::{Deserialize, Serialize};

use super::{Member, Role};

/// What is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// SIGKILL, and a restart afterwards.
    Kill,
    /// The same, and it keeps only its identity and configuration.
    Wipe,
    /// SIGSTOP.
    Pause,
    /// Cut off from everyone.
    Partition,
    /// Wrong shares in the run.
    Lie,
    /// Wrong shares on a tape.
    LieTape,
    /// Two receipts or results.
    Equivocate,
    /// It runs, but sends nothing.
    Withhold,
}

impl Harm {
    /// Whether it costs a node its whole bond.
    pub fn is_crime(self) -> bool {
        matches!(self, Self::Lie | Self::LieTape | Self::Equivocate)
    }
}

/// One row of `faults.csv`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// When it starts.
    pub slot: Slot,
    /// What is done.
    pub action: Harm,
    /// To whom.
    pub target: Member,
    /// For how long.
    pub slots: u32,
}

impl Fault {
    /// The slots that it covers.
    pub fn span(&self) -> Range<Slot> {
        self.slot..Slot(self.slot.0.saturating_add(self.slots.into()))
    }
}

/// The faults that are in force on `member` in `slot`.
pub fn harms(faults: &[Fault], member: Member, slot: Slot) -> impl Iterator<Item = Harm> {
    faults.iter().filter(move |fault| fault.target == member && fault.span().contains(&slot)).map(|fault| fault.action)
}

/// How many tapes and sheets must be in stock at slot 0, for `slots` slots with these faults.
pub fn stock_needed(faults: &[Fault], slots: u64) -> u32 {
    /// Covers the time that makings take, when all eight that were under way have been lost.
    const WORKING: usize = 24;
    /// The slots that a node takes to be back in a crew.
    const RECOVERY: u64 = 5;
    /// Spent on attempts and makings that a fault spoils.
    const SPOILT: usize = 2;

    let on_nodes = || faults.iter().filter(|fault| fault.target.role == Role::Node);
    let is_out = |node: Member, slot: u64| {
        let end = |fault: &Fault| if fault.action.is_crime() { u64::MAX } else { fault.span().end.0 + RECOVERY };
        on_nodes().any(|fault| fault.target == node && (fault.slot.0..end(fault)).contains(&slot))
    };
    let too_few = |&slot: &u64| Role::Node.members(NODES).filter(|&node| !is_out(node, slot)).count() < FULL_CREW;
    (WORKING + (0..slots).filter(too_few).count() + SPOILT * on_nodes().count()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stock_covers_every_slot_in_which_no_tape_can_be_made() {
        let kill = |target| Fault { slot: Slot(10), action: Harm::Kill, target, slots: 20 };
        let faults: Vec<_> = Role::Node.members(3).map(kill).collect();
        assert!(stock_needed(&faults[..2], 60) < stock_needed(&[], 60) + 20);
        assert!(stock_needed(&faults, 60) > stock_needed(&[], 60) + 20);
    }
}
