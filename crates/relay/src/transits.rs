//! How long a relay's batches take to reach the nodes, as each node says once a slot by its own clock.
//!
//! A batch that is late at a node or two loses no packet, and on shared machines that is common. So each node is allowed what
//! it usually takes, and only a delay at three or more counts at once. `journal/the-lead.md` has the figures.

use std::collections::VecDeque;
use std::time::Duration;

use qm_primitives::{FULL_CREW, NODES, NodeId};

/// What a node usually takes is the median of so many slots.
const KEPT_SLOTS: usize = 9;

#[derive(Default)]
pub(crate) struct Transits {
    /// By node, the latest first. A node that has said nothing on its present link has no list.
    said: [Option<VecDeque<Duration>>; NODES],
    /// What the quickest five need, and what all seven do. Every packet asks for these.
    needs: [Duration; 2],
}

impl Transits {
    /// The first on a link is left out, as that batch had to open the connection's window.
    pub fn note(&mut self, node: NodeId, transit: Duration) {
        match &mut self.said[node.index()] {
            Some(said) => {
                said.push_front(transit);
                said.truncate(KEPT_SLOTS);
            }
            none => *none = Some(VecDeque::new()),
        }
        self.review();
    }

    /// Only a node's own words replace its old ones, so one that is gone would keep the leads long.
    pub fn forget(&mut self, node: NodeId) {
        self.said[node.index()] = None;
        self.review();
    }

    /// The time to allow for a batch. The slowest two nodes may be lying, so they get only a tenth of a slot.
    pub fn allowed(&self, slot_length: Duration) -> Duration {
        let [five, seven] = self.needs;
        five.max(seven.min(slot_length / 10))
    }

    fn review(&mut self) {
        let sorted = |of: fn(&VecDeque<Duration>) -> Duration| {
            let mut transits = self.said.each_ref().map(|said| said.as_ref().map_or(Duration::ZERO, of));
            transits.sort_unstable();
            transits
        };
        let (usual, latest) = (sorted(median), sorted(|said| said.front().copied().unwrap_or_default()));
        self.needs = [usual[FULL_CREW - 1].max(latest[FULL_CREW - 1]), usual[NODES - 1]];
    }
}

fn median(said: &VecDeque<Duration>) -> Duration {
    let mut sorted = Vec::from(said.clone());
    sorted.sort_unstable();
    sorted.get(sorted.len() / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds that are allowed after each slot, where `ms` gives a slot's transit to a node.
    fn allowed_ms(slots: usize, ms: impl Fn(usize, usize) -> u64) -> Vec<u128> {
        let mut transits = Transits::default();
        let after = |slot| {
            NodeId::all().for_each(|node| transits.note(node, Duration::from_millis(ms(slot, node.index()))));
            transits.allowed(Duration::from_secs(1)).as_millis()
        };
        (0..slots).map(after).collect()
    }

    #[test]
    fn neither_a_cold_link_nor_nodes_that_stall_in_turn_lengthen_the_time_for_a_batch() {
        assert_eq!(allowed_ms(3, |slot, _| if slot == 0 { 300 } else { 35 }), [0, 35, 35]);
        let stalls = |slot, node| if slot > 4 && (slot + node) % NODES < 2 { 140 } else { 35 };
        assert_eq!(allowed_ms(30, stalls)[1..], [35; 29]);
    }

    #[test]
    fn a_delay_counts_at_once_at_three_nodes_and_after_five_slots_at_one_and_is_forgotten_after_five() {
        let delayed = |nodes| move |slot, node| if node < nodes && (10..20).contains(&slot) { 80 } else { 5 };
        let counted = |nodes| Vec::from_iter((0..30).filter(|&slot| allowed_ms(30, delayed(nodes))[slot] == 80));
        assert_eq!([counted(3), counted(1)], [Vec::from_iter(10..24), Vec::from_iter(14..24)]);
    }
}
