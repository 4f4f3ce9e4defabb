//! What is done to which process, and when.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use qm_market::Slot;
use qm_primitives::{FULL_CREW, NODES};
use qm_protocol::Terms;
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
    /// All that a node sends arrives this many milliseconds late.
    Lag(u64),
    /// A node sends each message of a job this many milliseconds late.
    Drag(u64),
    /// A node is cut off from the nodes that are not on the side with this number.
    Split(usize),
}

impl Harm {
    /// Whether it costs a node its whole bond.
    pub fn is_crime(self) -> bool {
        matches!(self, Self::Lie | Self::LieTape | Self::Equivocate)
    }

    /// Whether the ledger hears nothing from the process meanwhile.
    pub fn silences(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::Pause | Self::Partition | Self::Withhold)
    }
}

/// What one row of `faults.csv` does to one process.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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
    /// The faults of one row of `faults.csv`. If it is a split, its side gets the number `side`.
    pub fn of_row((slot, action, targets, slots): (Slot, String, String, u32), side: usize) -> Result<Vec<Self>> {
        let milliseconds = |text: &str| text.parse().with_context(|| format!("{action} must end in milliseconds"));
        let action = match action.split_once(':').unwrap_or((&action, "")) {
            ("kill", "") => Harm::Kill,
            ("wipe", "") => Harm::Wipe,
            ("pause", "") => Harm::Pause,
            ("partition", "") => Harm::Partition,
            ("lie", "") => Harm::Lie,
            ("lie_tape", "") => Harm::LieTape,
            ("equivocate", "") => Harm::Equivocate,
            ("withhold", "") => Harm::Withhold,
            ("lag", ms) => Harm::Lag(milliseconds(ms)?),
            ("drag", ms) => Harm::Drag(milliseconds(ms)?),
            ("split", "") => Harm::Split(side),
            _ => bail!("{action:?} is not an action"),
        };
        ensure!(action == Harm::Split(side) || !targets.contains('+'), "only a split has several targets");
        let strike = |target: &str| {
            let target: Member = target.parse()?;
            ensure!(target.role.is_server(), "only a node, relay or validator can be a target");
            ensure!(target.role == Role::Node || action.silences(), "only a node can lie, be late or be split off");
            Ok(Self { slot, action, target, slots })
        };
        targets.split('+').map(strike).collect()
    }

    /// The slots that it covers.
    pub fn span(&self) -> Range<Slot> {
        self.slot..Slot(self.slot.0.saturating_add(self.slots.into()))
    }
}

/// The faults that are in force on `member` in `slot`.
pub fn harms(faults: &[Fault], member: Member, slot: Slot) -> impl Iterator<Item = Harm> {
    faults.iter().filter(move |fault| fault.target == member && fault.span().contains(&slot)).map(|fault| fault.action)
}

/// The seats of the nodes that are on another side than `member` of some split in `slot`.
pub fn split_from(faults: &[Fault], member: Member, slot: Slot) -> Vec<usize> {
    let sides = |node| Vec::from_iter(harms(faults, node, slot).filter(|harm| matches!(harm, Harm::Split(_))));
    let nodes = Role::Node.members(if member.role == Role::Node { NODES } else { 0 });
    nodes.filter(|&other| sides(other) != sides(member)).map(|other| other.index).collect()
}

/// How many tapes and sheets must be in stock at slot 0, for `slots` slots with these faults.
pub fn stock_needed(faults: &[Fault], slots: u64, terms: &Terms) -> u32 {
    /// Covers the time that makings take, when all eight that were under way have been lost.
    const WORKING: u32 = 24;
    /// The slots that a node takes to be back in a crew.
    const RECOVERY: u32 = 5;
    /// Spent on attempts and makings that a fault spoils.
    const SPOILT: u32 = 2;

    let on_nodes = || faults.iter().filter(|fault| fault.target.role == Role::Node);
    let is_out = |node: Member, slot: u64| {
        let end = |fault: &Fault| {
            if fault.action.is_crime() { u64::MAX } else { fault.span().end.0 + u64::from(terms.stretched(RECOVERY)) }
        };
        on_nodes().any(|fault| fault.target == node && (fault.slot.0..end(fault)).contains(&slot))
    };
    let too_few = |&slot: &u64| Role::Node.members(NODES).filter(|&node| !is_out(node, slot)).count() < FULL_CREW;
    terms.stretched(WORKING + SPOILT * on_nodes().count() as u32) + (0..slots).filter(too_few).count() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_cuts_both_sides_off_from_each_other_while_it_lasts() {
        let faults = Fault::of_row((Slot(3), "split".into(), "node0+node2+node5".into(), 2), 0).unwrap();
        let cut = |name: &str, slot| split_from(&faults, name.parse().unwrap(), Slot(slot));
        assert_eq!((cut("node2", 3), cut("node1", 4)), (vec![1, 3, 4, 6], vec![0, 2, 5]));
        assert!(cut("node2", 5).is_empty() && cut("relay0", 3).is_empty());
    }

    #[test]
    fn the_stock_covers_every_slot_in_which_no_tape_can_be_made() {
        let kill = |target| Fault { slot: Slot(10), action: Harm::Kill, target, slots: 20 };
        let faults: Vec<_> = Role::Node.members(3).map(kill).collect();
        assert!(stock_needed(&faults[..2], 60, &Terms::new(1000)) < stock_needed(&[], 60, &Terms::new(1000)) + 20);
        assert!(stock_needed(&faults, 60, &Terms::new(1000)) > stock_needed(&[], 60, &Terms::new(1000)) + 20);
    }
}
