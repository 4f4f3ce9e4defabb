//! Telling one history from another without its blocks.
//!
//! Validators that have lost their data can certify a second history, and a follower that jumps to a checkpoint sees no
//! header that would give it away. So the state names the **milestones** that led to it: the blocks that opened a job or
//! changed the balances. It keeps the latest, and of the older ones every second, then every fourth, and so on.
//!
//! Only the nodes' work makes milestones, so a history that they refuse never outgrows the record of where it parted.
//! One that three nodes work on does, so the state also keeps the milestone at which each seat last signed for a slot.
//! A node that signed in the blocks that were lost refuses the second history, and its seat there stays behind for good.
//!
//! If even those seats go on there, what gives it away is its **lull**. It starts from a backup, some time after the first
//! history has ended, so it has no result for the slots that were lost. The state keeps such runs of slots far longer.
//!
//! Last, a node signs on the second history only in a new life, which begins with an away notice. So the state keeps the
//! **breaks** of each seat: where it had last signed when it gave one, and which that was. Only its own operator can
//! use those up.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{Digest, NODES, NodeId, NodeSet};

/// How many are kept at each spacing.
const KEPT: u64 = 32;
/// So many slots in a row without a result are a lull, and so many lulls are kept.
const LULL_SLOTS: u64 = 4;
const KEPT_LULLS: usize = 256;
/// How many breaks are kept for each seat.
const KEPT_BREAKS: usize = 128;

/// Some of a ledger's milestones, always with the first and the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    milestones: Vec<(u64, Digest)>,
    /// By seat, how many there had been when the ledger last took its receipt.
    witnessed: [u64; NODES],
    /// The slot after the last that has had a result.
    traded_to: u64,
    /// The latest lulls that have ended.
    lulls: Vec<Range<u64>>,
    /// By seat, what `witnessed` was at its latest away notices, which only rises, and the sum of the nonces given there.
    breaks: [Vec<(u64, u64)>; NODES],
}

impl Lineage {
    /// How many milestones there have been.
    pub fn count(&self) -> u64 {
        self.milestones.last().map_or(0, |(number, _)| number + 1)
    }

    pub(crate) fn extend(&mut self, milestone: Digest) {
        let latest = self.count();
        self.milestones.push((latest, milestone));
        self.milestones.retain(|&(number, _)| {
            number == 0 || (latest - number) >> number.trailing_zeros() < KEPT || self.witnessed.contains(&(number + 1))
        });
    }

    /// Notes that these seats' receipts have been taken.
    pub(crate) fn witness(&mut self, seats: NodeSet) {
        let count = self.count();
        seats.iter().for_each(|seat| self.witnessed[seat.index()] = count);
    }

    /// Notes that this seat's away notice has been taken.
    pub(crate) fn note_away(&mut self, seat: NodeId, nonce: [u8; 16]) {
        let (breaks, witnessed) = (&mut self.breaks[seat.index()], self.witnessed[seat.index()]);
        if witnessed > breaks.last().map_or(0, |(at, _)| *at) {
            breaks.push((witnessed, 0));
            breaks.drain(..breaks.len().saturating_sub(KEPT_BREAKS));
        }
        if let Some((_, nonces)) = breaks.last_mut() {
            *nonces = nonces.wrapping_add(u128::from_le_bytes(nonce) as u64);
        }
    }

    /// The earliest break of a seat that would still be kept.
    fn remembered_from(&self, seat: NodeId) -> u64 {
        let breaks = &self.breaks[seat.index()];
        if breaks.len() < KEPT_BREAKS { 0 } else { breaks[0].0 }
    }

    /// Whether it still has every break of this seat since that ledger. If not, it may only seem to descend from that.
    pub fn reaches_back_to(&self, earlier: &Self, seat: NodeId) -> bool {
        self.remembered_from(seat) <= earlier.witnessed[seat.index()]
    }

    fn has_breaks_of(&self, earlier: &Self, seat: NodeId) -> bool {
        let ([now, then], signed_to) =
            ([self, earlier].map(|it| &it.breaks[seat.index()]), earlier.witnessed[seat.index()]);
        // A break can have more notices until the seat signs again.
        let is_kept = |old: &(u64, u64)| now.iter().any(|new| new == old || (new.0 == old.0 && old.0 == signed_to));
        now.iter().all(|new| new.0 >= signed_to || then.contains(new))
            && then.iter().all(|old| old.0 < self.remembered_from(seat) || is_kept(old))
    }

    /// Notes the slot of the latest result. A halt takes that back, which changes nothing here.
    pub(crate) fn note_result(&mut self, Slot(slot): Slot) {
        if slot >= self.traded_to + LULL_SLOTS {
            self.lulls.push(self.traded_to..slot);
            self.lulls.drain(..self.lulls.len().saturating_sub(KEPT_LULLS));
        }
        self.traded_to = self.traded_to.max(slot + 1);
    }

    /// Whether this ledger can have grown from that one.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        let mut common = self.milestones.iter().take_while(|(number, _)| *number < earlier.count());
        let mut old_lulls = self.lulls.iter().take_while(|lull| lull.start < earlier.traded_to);
        self.count() >= earlier.count()
            && self.traded_to >= earlier.traded_to
            && old_lulls.all(|lull| earlier.lulls.contains(lull))
            && self.witnessed.iter().zip(&earlier.witnessed).all(|(now, then)| now >= then)
            && NodeId::all().all(|seat| self.has_breaks_of(earlier, seat))
            && common.all(|milestone| earlier.milestones.binary_search(milestone).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown(mut lineage: Lineage, history: &str, milestones: u64) -> Lineage {
        (0..milestones).for_each(|_| lineage.extend(Digest::of(history, &lineage.count())));
        lineage
    }

    #[test]
    fn a_lineage_stays_short_and_tells_a_descendant_from_a_fork() {
        let common = grown(Lineage::default(), "true", 10_001);
        let seen = grown(common.clone(), "true", 100);
        for length in [0, 1, 99, 100, 101, 1600] {
            assert!(grown(seen.clone(), "true", length).descends_from(&seen));
            assert!(!grown(common.clone(), "false", length).descends_from(&seen));
        }
        let long = grown(seen.clone(), "true", 100_000);
        assert!(long.descends_from(&seen) && long.milestones.len() < 250);
        assert!(!grown(Lineage::default(), "false", 100_000).descends_from(&common));
    }

    #[test]
    fn a_seat_that_signed_in_the_lost_blocks_gives_a_fork_away_though_its_receipt_is_sealed_there_too() {
        let signed = |mut lineage: Lineage| {
            lineage.witness(NodeSet::ALL.iter().take(1).collect());
            lineage
        };
        let common = signed(grown(Lineage::default(), "true", 10_001));
        let seen = grown(signed(grown(common.clone(), "true", 3)), "true", 2);
        assert!(grown(seen.clone(), "true", 100_000).descends_from(&seen));
        assert!(!grown(common.clone(), "false", 100_000).descends_from(&seen));
        assert!(!grown(signed(grown(common, "false", 3)), "false", 100_000).descends_from(&seen));
    }

    #[test]
    fn lulls_are_bounded_and_never_part_a_ledger_from_its_own_past() {
        let (mut lineage, mut earlier, mut slot) = (Lineage::default(), Vec::new(), 0);
        for step in 0..800 {
            slot += step % 9;
            lineage.note_result(Slot(slot));
            earlier.push(lineage.clone());
            assert!(earlier.iter().all(|it| lineage.descends_from(it)), "after {step} steps");
        }
        assert_eq!(lineage.lulls.len(), KEPT_LULLS);
    }

    #[test]
    fn a_seat_that_signs_on_a_fork_in_a_new_life_gives_it_away_until_it_is_known_that_it_cannot() {
        let seat = NodeId::all().next().unwrap();
        let signed = |lineage, history, milestones| {
            let mut lineage = grown(lineage, history, milestones);
            lineage.witness(seat.into());
            lineage
        };
        let common = signed(Lineage::default(), "true", 10_001);
        let seen = signed(common.clone(), "true", 3);
        let (mut fork, mut past) = (common, vec![seen.clone()]);
        for life in 1..=KEPT_BREAKS + 5 {
            let mut truth = past[past.len() - 1].clone();
            for _ in 0..2 {
                [&mut fork, &mut truth].into_iter().for_each(|it| it.note_away(seat, [1; 16]));
                past.push(truth.clone());
            }
            (fork, truth) = (signed(fork, "false", 1000), signed(truth, "true", 1000));
            assert!(!fork.descends_from(&seen) || !fork.reaches_back_to(&seen, seat), "in life {life}");
            assert!(past.iter().all(|it| truth.descends_from(it)), "in life {life}");
            assert_eq!(truth.reaches_back_to(&seen, seat), life <= KEPT_BREAKS);
            past.push(truth);
        }
    }

    /// Seats sign ever more rarely, so some marks are far older than the milestones around them.
    #[test]
    fn a_ledger_descends_from_all_that_it_has_been_whoever_signed_when() {
        let (mut lineage, mut earlier) = (Lineage::default(), Vec::new());
        for step in 0..3000u32 {
            if step % 3 > 0 {
                lineage = grown(lineage, "true", 1);
            }
            lineage.witness(NodeSet::ALL.iter().filter(|seat| step % 4u32.pow(seat.index() as u32) == 1).collect());
            earlier.push(lineage.clone());
            assert!(earlier.iter().all(|it| lineage.descends_from(it)), "after {step} steps");
        }
    }
}
