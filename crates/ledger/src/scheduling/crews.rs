//! Who answers, and whom to name in a crew.
//!
//! A failed job rarely shows who is at fault, but it gives a **conflict**: some nodes of which at least one is. Nothing
//! here ever costs a bond, so it may rest on one node's word. The conflict then includes that node.
//!
//! - A crew that makes stock is as large as it can be without holding a whole conflict. A conflict is heeded for
//!   longer than its job took, and twice as long each time that it recurs. So an honest node is soon back, and one that
//!   keeps spoiling or stalling jobs leaves the others time to make up the stock.
//! - A triple is kept until it fails. The next is the one that is clean in the most cases, of all the ways in which
//!   two faulty nodes could explain the conflicts. Among seven that finds a clean triple within five tries.
//!   Proofs that overlap are shared out among triples that are equally clean. A first try goes by the conflicts that
//!   are still heeded, or four nodes that were each down for a moment would leave every proof to the other three.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{FULL_CREW, MAX_CORRUPT, NODES, NodeId, NodeSet, SMALL_CREW, Time};
use qm_protocol::Epoch;

use crate::Ledger;

const MAX_CONFLICTS: usize = 128;
/// A conflict is heeded for at most 2 to this power slots, and remembered for twice as long.
const MAX_DOUBLINGS: usize = 8;
/// It is first heeded for this many times as long as its job took. Were it one, two nodes could take turns to stall
/// every making.
const REST_FACTOR: u32 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct Conflict {
    nodes: NodeSet,
    at: Time,
    heeded_until: Time,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Crews {
    /// The nodes whose receipts for the last sealed slot have come. Before the first seal, all that have been heard.
    pub present: NodeSet,
    /// Those that were present until the last seal. They may only be slow, so background jobs give them until `grace`.
    lingering: NodeSet,
    grace: Time,
    /// The triple that has not yet failed.
    triple: Option<NodeSet>,
    /// A full crew that failed although it answered. It is not tried again until a tape has been made since.
    pub stuck: Option<NodeSet>,
    /// No background job is opened before this, so that one that fails at once cannot spin.
    pub rest_until: Time,
    /// Oldest first.
    conflicts: VecDeque<Conflict>,
}

impl Crews {
    pub fn seal(&mut self, receipts: NodeSet, now: Time, slot: Duration) {
        (self.lingering, self.present, self.grace) = (self.present, receipts, now + slot / 2);
        self.conflicts.retain(|conflict| now.since(conflict.at) < slot * (2 << MAX_DOUBLINGS));
    }

    fn answering(&self, now: Time) -> NodeSet {
        if now < self.grace { self.present | self.lingering } else { self.present }
    }

    pub fn leave(&mut self, node: NodeId) {
        self.present.remove(node);
        self.lingering.remove(node);
    }

    /// The seat's operator is gone, which explains every conflict that it was in.
    pub fn forget(&mut self, seat: NodeId) {
        self.leave(seat);
        self.conflicts.retain(|conflict| !conflict.nodes.contains(seat));
    }

    /// At least one of `nodes` has spoilt or stalled a job that was `opened` then.
    pub fn blame(&mut self, nodes: NodeSet, opened: Time, now: Time, slot: Duration, wasted: Duration) {
        self.triple.take_if(|triple| triple.covers(nodes));
        let earlier = self.conflicts.iter().filter(|conflict| conflict.nodes == nodes);
        // One stall ends several jobs.
        if nodes.is_empty() || earlier.clone().any(|conflict| conflict.at > opened) {
            return;
        }
        let heeded_until = now
            + (slot.max(wasted * REST_FACTOR) * (1 << earlier.count().min(MAX_DOUBLINGS)))
                .min(slot * (1 << MAX_DOUBLINGS));
        if self.conflicts.len() == MAX_CONFLICTS {
            self.conflicts.pop_front();
        }
        self.conflicts.push_back(Conflict { nodes, at: now, heeded_until });
    }

    /// How many remembered conflicts lie wholly within `crew`.
    pub fn strikes(&self, crew: NodeSet) -> usize {
        self.conflicts.iter().filter(|conflict| crew.covers(conflict.nodes)).count()
    }

    /// Five or more of `from`, for a job that any one of them can spoil.
    pub fn whole_crew(&self, from: NodeSet, now: Time) -> Option<NodeSet> {
        let heeded =
            |crew: NodeSet| self.conflicts.iter().filter(|it| now < it.heeded_until && crew.covers(it.nodes)).count();
        if from.len() >= FULL_CREW && heeded(from) == 0 {
            return Some(from);
        }
        let suspects = self.suspects();
        let crews = (FULL_CREW..=NODES).flat_map(|size| from.subsets(size));
        crews.min_by_key(|&crew| (heeded(crew), Reverse(crew.len()), Reverse(clean_cases(&suspects, crew))))
    }

    /// The triple to try next, of those in `from` that are `fit`.
    pub fn triple(&self, from: NodeSet, fit: impl Fn(NodeSet) -> bool) -> Option<NodeSet> {
        let kept = self.triple.filter(|&triple| from.covers(triple) && fit(triple));
        kept.or_else(|| self.least_suspect(from.subsets(SMALL_CREW).filter(|&triple| fit(triple)), |_| 0))
    }

    /// The triple that is likeliest to be sound, and of those the one with the least `load`.
    pub fn least_suspect(
        &self,
        triples: impl Iterator<Item = NodeSet>,
        load: impl Fn(NodeSet) -> usize,
    ) -> Option<NodeSet> {
        let suspects = self.suspects();
        // No two nodes explain a split of the network, and then a triple that has just failed may still look clean.
        let latest = || self.conflicts.iter().filter(|it| Some(it.at) == self.conflicts.back().map(|last| last.at));
        let has_just_failed = |triple: NodeSet| latest().any(|conflict| triple.covers(conflict.nodes));
        triples.min_by_key(|&triple| {
            (has_just_failed(triple), Reverse(clean_cases(&suspects, triple)), self.strikes(triple), load(triple))
        })
    }

    /// The same, without the conflicts that are no longer heeded.
    pub fn forgiving(&self, now: Time) -> Self {
        Self { conflicts: self.conflicts.iter().filter(|it| now < it.heeded_until).cloned().collect(), ..self.clone() }
    }

    pub fn kept(&self) -> Option<NodeSet> {
        self.triple
    }

    pub fn keep(&mut self, triple: NodeSet) {
        self.triple = Some(triple);
    }

    /// The pairs that would explain the latest conflicts. Honest nodes stall too, so older ones may fit no pair.
    fn suspects(&self) -> Vec<NodeSet> {
        self.conflicts.iter().rev().fold(NodeSet::ALL.subsets(MAX_CORRUPT).collect(), |pairs: Vec<_>, conflict| {
            let explaining: Vec<_> =
                pairs.iter().copied().filter(|&pair| !(pair & conflict.nodes).is_empty()).collect();
            if explaining.is_empty() { pairs } else { explaining }
        })
    }
}

fn clean_cases(suspects: &[NodeSet], crew: NodeSet) -> usize {
    suspects.iter().filter(|&&pair| (pair & crew).is_empty()).count()
}

impl Ledger {
    /// The members of an epoch whose receipts for the last sealed slot have come.
    pub fn present(&self, epoch: Epoch) -> NodeSet {
        self.among(epoch, self.state.scheduler.crews.present)
    }

    /// Those that are present, and those that were a moment ago.
    pub(crate) fn answering(&self, epoch: Epoch) -> NodeSet {
        self.among(epoch, self.state.scheduler.crews.answering(self.state.time))
    }

    fn among(&self, epoch: Epoch, heard: NodeSet) -> NodeSet {
        let Some(record) = self.epoch(epoch) else { return NodeSet::EMPTY };
        // A newcomer gives no receipts until its committee takes over, so it is taken to answer once it has spoken.
        let sealing = self.epoch_of(self.state.safety.last_sealed());
        let has_spoken = |&node: &NodeId| {
            self.state.accountability.away_height(self.cx(), epoch, node).is_some()
                || record.ceremony.posted.contains(node)
        };
        let newcomers = sealing.out.iter().filter(|_| sealing.epoch < epoch).filter(has_spoken).collect();
        let just_back = NodeId::all()
            .filter(|&node| self.state.accountability.away_height(self.cx(), epoch, node) == Some(self.state.height))
            .collect();
        (record.members() & (heard | newcomers)) - just_back
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most tries that `faulty` can force, if each failure may leave any conflict that is true.
    fn worst_tries(crews: &Crews, faulty: NodeSet, tries: u64) -> u64 {
        let triple = crews.triple(NodeSet::ALL, |_| true).unwrap();
        let conflicts = (1..=SMALL_CREW).flat_map(|size| triple.subsets(size)).filter(|&it| !(it & faulty).is_empty());
        let after = |conflict| {
            let mut crews = crews.clone();
            crews.blame(conflict, Time(tries), Time(tries), Duration::ZERO, Duration::ZERO);
            worst_tries(&crews, faulty, tries + 1)
        };
        assert!(tries < 10);
        conflicts.map(after).max().unwrap_or(tries)
    }

    #[test]
    fn a_clean_triple_comes_within_five_tries_whatever_two_nodes_do() {
        assert_eq!(NodeSet::ALL.subsets(2).map(|faulty| worst_tries(&Crews::default(), faulty, 1)).max(), Some(5));
    }

    #[test]
    fn after_a_split_the_first_triple_lies_on_one_side() {
        for side in NodeSet::ALL.subsets(3) {
            let mut crews = Crews::default();
            for across in NodeSet::ALL.subsets(2).filter(|&pair| (pair & side).len() == 1) {
                crews.blame(across, Time(1), Time(2), Duration::ZERO, Duration::ZERO);
            }
            let triple = crews.triple(NodeSet::ALL, |_| true).unwrap();
            assert!(triple == side || (triple & side).is_empty(), "{side:?}: {triple:?}");
        }
    }
}
