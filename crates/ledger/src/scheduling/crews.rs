//! Whom to name in a crew that needs all its members: dispute control, after Beerliová-Trubíniová and Hirt (TCC 2006).
//!
//! A failed job rarely shows who is at fault, but it leaves a **dispute**: some nodes of which at least one is, at worst
//! the whole crew. Members also say whom they waited for, which marks links as **suspect**. Two corrupt nodes can make a
//! link between honest ones look slow, so suspicion only orders the search, and disputes alone bound it.
//!
//! - **Five or more.** The largest crew that holds no dispute is tried. Once two such crews have failed, only crews of
//!   five are. There are 21, and one is honest, so at most 22 crews fail.
//! - **Three.** The triple is tried that is honest in the most cases, of all the ways in which two corrupt nodes could
//!   explain the disputes. At most four fail.
//!
//! A dispute or a suspicion is heeded for a few slots, twice as long each time that it recurs, and is forgotten in the
//! end. While the venue is **short** of stock or of proofs, all that is remembered is heeded. So a node gets another
//! chance only when the venue can afford it. All of this is only a preference: if every crew holds a dispute, the one
//! whose latest is oldest is tried.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{FULL_CREW, MAX_CORRUPT, NODES, NodeId, NodeSet, Time};

use super::View;
use super::deadlines::suspect_links;
use crate::context::Context;

/// A mark is first heeded for this many slots.
const FIRST_REST_SLOTS: u32 = 4;
/// It is forgotten this many slots after it last recurred, which is long enough to make up the stock that a whole
/// search has cost.
const MEMORY_SLOTS: u32 = 600;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Mark {
    at: Time,
    rest_slots: u32,
}

/// Sets of nodes that should not work together.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Marks(BTreeMap<NodeSet, Mark>);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Disputes {
    /// At least one of each set is at fault.
    pub certain: Marks,
    /// Links on which one end says that it waited.
    pub suspect: Marks,
}

impl Marks {
    /// Marks `nodes` for a job that was `opened` then. One stall ends several jobs, and counts once.
    pub fn mark(&mut self, nodes: NodeSet, opened: Time, now: Time) {
        let mark = self.0.entry(nodes).or_insert(Mark { at: opened, rest_slots: FIRST_REST_SLOTS / 2 });
        if mark.at <= opened {
            *mark = Mark { at: now, rest_slots: (2 * mark.rest_slots).min(MEMORY_SLOTS) };
        }
    }

    /// When the latest of the sets that lie wholly within `crew` was marked.
    pub fn latest_in(&self, crew: NodeSet) -> Option<Time> {
        self.0.iter().filter(|&(&nodes, _)| crew.covers(nodes)).map(|(_, mark)| mark.at).max()
    }

    /// Whether a set within `crew` has been marked more than once.
    pub fn has_recurred_in(&self, crew: NodeSet) -> bool {
        self.0.iter().any(|(&nodes, mark)| crew.covers(nodes) && mark.rest_slots > FIRST_REST_SLOTS)
    }
}

impl Disputes {
    fn retain(&mut self, keep: impl Fn(NodeSet, Mark) -> bool) {
        self.certain.0.retain(|&nodes, mark| keep(nodes, *mark));
        self.suspect.0.retain(|&nodes, mark| keep(nodes, *mark));
    }

    pub fn fade(&mut self, cx: Context) {
        self.retain(|_, mark| cx.since(mark.at) < cx.span(MEMORY_SLOTS));
    }

    /// The seat's operator is gone, which explains every dispute that it was in.
    pub fn settle(&mut self, seat: NodeId) {
        self.retain(|nodes, _| !nodes.contains(seat));
    }

    /// The best of these crews, and of those that are equally good the one with the least `load`.
    pub fn best(&self, crews: impl Iterator<Item = NodeSet>, load: impl Fn(NodeSet) -> usize) -> Option<NodeSet> {
        let explanations = self.explanations();
        let is_searching = self.certain.0.keys().filter(|nodes| nodes.len() >= FULL_CREW).count() >= 2;
        crews.min_by_key(|&crew| {
            let honest_cases = explanations.iter().filter(|&&corrupt| (corrupt & crew).is_empty()).count();
            let promise = if is_searching || crew.len() < FULL_CREW { honest_cases } else { 0 };
            let (disputed, suspected) = (self.certain.latest_in(crew), self.suspect.latest_in(crew));
            (disputed, Reverse(promise), suspected, Reverse(crew.len()), load(crew))
        })
    }

    /// The best of these triples to run a slot. More than two nodes are at fault, or five would run it, so what members
    /// say counts for more than which pairs would explain it.
    pub fn best_to_take_over(&self, triples: impl Iterator<Item = NodeSet>) -> Option<NodeSet> {
        let doubt = |triple| (self.certain.latest_in(triple), self.suspect.latest_in(triple));
        let triples = Vec::from_iter(triples);
        let least = triples.iter().map(|&triple| doubt(triple)).min()?;
        self.best(triples.into_iter().filter(|&triple| doubt(triple) == least), |_| 0)
    }

    /// The pairs of corrupt nodes that would explain the latest disputes. Honest nodes fail too, so older ones may fit
    /// no pair.
    fn explanations(&self) -> Vec<NodeSet> {
        let mut disputes = Vec::from_iter(&self.certain.0);
        disputes.sort_by_key(|(_, mark)| Reverse(mark.at));
        let mut pairs = Vec::from_iter(NodeSet::ALL.subsets(MAX_CORRUPT));
        for (&nodes, _) in disputes {
            if pairs.iter().any(|&pair| !(pair & nodes).is_empty()) {
                pairs.retain(|&pair| !(pair & nodes).is_empty());
            }
        }
        pairs
    }
}

impl View<'_> {
    /// The disputes and suspicions that are heeded now. An overdue job counts as failed, for as long as it is open.
    pub(super) fn heeded(self, is_short: bool) -> Disputes {
        let mut heeded = self.own.disputes.clone();
        heeded.retain(|_, mark| is_short || self.cx.since(mark.at) < self.cx.span(mark.rest_slots));
        for work in self.overdue() {
            let now = self.cx.time;
            heeded.certain.mark(work.job.crew.members, now, now);
            suspect_links(work).into_iter().for_each(|link| heeded.suspect.mark(link, now, now));
        }
        heeded
    }

    /// Five or more of `nodes` that reach each other, to make or join preprocessing.
    pub(super) fn preprocessing_crew(self, nodes: NodeSet, is_short: bool) -> Option<NodeSet> {
        let crews = (FULL_CREW..=NODES).flat_map(|size| self.own.links.cliques(nodes, size));
        self.heeded(is_short).best(crews, |_| 0)
    }
}

#[cfg(test)]
mod tests {
    use qm_primitives::SMALL_CREW;

    use super::*;

    fn choose(disputes: &Disputes, sizes: std::ops::RangeInclusive<usize>) -> NodeSet {
        disputes.best(sizes.flat_map(|size| NodeSet::ALL.subsets(size)), |_| 0).unwrap()
    }

    /// The most failures that `corrupt` can force, if each leaves any dispute that is true and any link suspect.
    fn most_triples(disputes: &Disputes, corrupt: NodeSet, failures: u64) -> u64 {
        let triple = choose(disputes, SMALL_CREW..=SMALL_CREW);
        let truths = (1..=SMALL_CREW).flat_map(|size| triple.subsets(size)).filter(|&it| !(it & corrupt).is_empty());
        let after = |(dispute, link)| {
            let (mut disputes, now) = (disputes.clone(), Time(failures + 1));
            disputes.certain.mark(dispute, now, now);
            disputes.suspect.mark(link, now, now);
            most_triples(&disputes, corrupt, failures + 1)
        };
        assert!(failures < 10);
        truths
            .flat_map(|dispute| triple.subsets(2).map(move |link| (dispute, link)))
            .map(after)
            .max()
            .unwrap_or(failures)
    }

    #[test]
    fn at_most_four_triples_fail_whatever_two_nodes_do() {
        let most = NodeSet::ALL.subsets(2).map(|corrupt| most_triples(&Disputes::default(), corrupt, 0)).max();
        assert_eq!(most, Some(4));
    }

    /// The attackers leave no dispute but the crew itself, and make a link between honest members look slow.
    #[test]
    fn at_most_22_larger_crews_fail_though_every_suspicion_is_false() {
        let failures = |corrupt: NodeSet| {
            let mut disputes = Disputes::default();
            (0..100).find(|&failures| {
                let (crew, now) = (choose(&disputes, FULL_CREW..=NODES), Time(failures + 1));
                disputes.certain.mark(crew, now, now);
                (crew - corrupt).subsets(2).for_each(|link| disputes.suspect.mark(link, now, now));
                (crew & corrupt).is_empty()
            })
        };
        assert_eq!(NodeSet::ALL.subsets(2).map(|corrupt| failures(corrupt).unwrap()).max(), Some(22));
    }
}
