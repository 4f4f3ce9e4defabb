//! The proofs on the disk. There are thousands, kept for archives that are away, so they are not swept in every pass.
//!
//! A proof is deleted once it is of no use to the ledger, has been kept for its time, and is in the archives.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qm_ledger::Ledger;
use qm_market::Slot;
use qm_primitives::{Digest, NodeId};
use qm_protocol::{Archived, Bulletin, Header, Verdict};

use super::Label;

/// After an archive's long absence there may be a great many overdue proofs. A pass looks at no more than this.
const OVERDUE_AT_ONCE: usize = 512;

#[derive(Default)]
pub(crate) struct KeptProofs {
    pub archived: Archived,
    labels: BTreeMap<Digest, Label>,
    /// Those whose time is not up, or that are still of use.
    by_slot: BTreeMap<u64, Vec<Label>>,
    /// Those of the reserve whose time is up.
    shelved: BTreeMap<Digest, Label>,
    /// The rest, which wait for the archives. Each is with a height after which no block names it.
    overdue: VecDeque<(Label, u64)>,
    /// Those that no archive needs, and that are deleted as soon as the ledger has done with them.
    lapsed: Vec<Label>,
    /// The files of those that have been filed again.
    superseded: Vec<Label>,
}

impl KeptProofs {
    pub fn get(&self, digest: &Digest) -> Option<&Label> {
        self.labels.get(digest)
    }

    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        self.labels.values()
    }

    /// Takes note of a file. Of two with the same proof, the later is kept.
    pub fn insert(&mut self, label: Label) {
        self.take_down(&label.digest);
        if let Some(&held) = self.labels.get(&label.digest).filter(|held| held.number >= label.number) {
            return self.superseded.extend((held != label).then_some(label));
        }
        self.by_slot.entry(label.number).or_default().push(label);
        if let Some(earlier) = self.labels.insert(label.digest, label) {
            self.unlist(earlier);
            self.superseded.push(earlier);
        }
    }

    /// The proof's file is damaged, so it is to be fetched again. The file stays for its time.
    pub fn forget(&mut self, digest: &Digest) {
        self.labels.remove(digest);
    }

    /// Sets aside those of the `reserve` that are not of the last `keep_slots` slots that have any.
    pub fn put_away(&mut self, keep_slots: u64, reserve: &BTreeSet<Digest>) {
        let old = self.expire(keep_slots, |label| !reserve.contains(&label.digest));
        self.shelved.extend(old.into_iter().map(|label| (label.digest, label)));
    }

    /// Undoes that for one.
    pub fn take_down(&mut self, digest: &Digest) {
        if let Some(label) = self.shelved.remove(digest) {
            self.by_slot.entry(label.number).or_default().push(label);
        }
    }

    /// The oldest of these proofs, unless it is of the last `slots` slots that have any.
    pub fn oldest(&self, slots: u64, among: impl Iterator<Item = Digest>) -> Option<Label> {
        let last_old = *self.by_slot.keys().nth_back(slots as usize)?;
        among
            .filter_map(|digest| self.get(&digest))
            .filter(|it| it.number <= last_old)
            .min_by_key(|it| it.number)
            .copied()
    }

    /// Takes note of the sheets of the slots that a header refuses, on which no result can stand. Sheets are made whether or
    /// not anybody trades, so their proofs would fill the disk that the refusals are to spare.
    pub fn note_lapsed(&mut self, ledger: &Ledger, header: &Header) {
        for (slots, verdict) in header.bulletins.iter().filter_map(Bulletin::verdicts) {
            if matches!(verdict, Verdict::Refused(_)) {
                let sheets = ledger.stock().filter(|item| item.sheet_of.is_some_and(|slot| slots.contains(&slot)));
                let makings = sheets.flat_map(|sheet| &sheet.makings);
                self.lapsed.extend(makings.filter_map(|making| self.labels.get(&making.proof)));
            }
        }
    }

    /// Takes out the proofs whose files are to be deleted at this height. `archived_as` is the node's seat, unless it wants
    /// no archive.
    pub fn prune(
        &mut self,
        height: u64,
        archived_as: Option<NodeId>,
        keep_slots: u64,
        live: impl Fn(&Label) -> bool,
    ) -> Vec<Label> {
        let expired = self.expire(keep_slots, &live);
        self.overdue.extend(expired.into_iter().map(|label| (label, height)));
        let mut dead = Vec::from_iter(self.lapsed.extract_if(.., |label| !live(label)));
        for (label, named_by) in Vec::from_iter(self.overdue.drain(..self.overdue.len().min(OVERDUE_AT_ONCE))) {
            if archived_as.is_none_or(|seat| self.archived.has_proof(seat, Slot(label.number), named_by)) {
                dead.push(label);
            } else {
                self.overdue.push_back((label, named_by));
            }
        }
        for &label in &dead {
            self.unlist(label);
            if self.get(&label.digest) == Some(&label) {
                self.labels.remove(&label.digest);
            }
        }
        dead.append(&mut self.superseded);
        dead
    }

    /// Ends the time of all but those that are `live`, and those of the last `keep_slots` slots that have any. So an outage,
    /// in which slots go by and no proof is made, ages none of them.
    fn expire(&mut self, keep_slots: u64, live: impl Fn(&Label) -> bool) -> Vec<Label> {
        let old = (self.by_slot.len() as u64).saturating_sub(keep_slots) as usize;
        let expired = Vec::from_iter(self.by_slot.values().take(old).flatten().filter(|label| !live(label)).copied());
        expired.iter().for_each(|&label| self.unlist(label));
        expired
    }

    fn unlist(&mut self, label: Label) {
        let labels = self.by_slot.entry(label.number).or_default();
        labels.retain(|other| *other != label);
        if labels.is_empty() {
            self.by_slot.remove(&label.number);
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_market::Slot;

    use super::*;

    #[test]
    fn an_outage_ages_no_proof_and_one_that_is_in_use_outlives_its_time() {
        let (mut kept, label) = (KeptProofs::default(), |slot: u64| Label::of_proof(Slot(slot), &slot.to_le_bytes()));
        [1, 2, 3, 4, 90_000].into_iter().for_each(|slot| kept.insert(label(slot)));
        assert_eq!(kept.prune(0, None, 3, |it| it.number == 1), [label(2)]);
        assert_eq!(kept.prune(0, None, 3, |_| false), [label(1)]);
        assert_eq!(kept.prune(0, None, 3, |_| false), []);
        assert!(kept.get(&label(3).digest).is_some() && kept.get(&label(2).digest).is_none());
    }

    #[test]
    fn a_proof_whose_time_is_up_goes_only_once_the_archive_has_it() {
        let (mut kept, label, seat) = (KeptProofs::default(), Label::of_proof(Slot(1), b"proof"), NodeId::all().next());
        kept.insert(label);
        kept.archived.holdings.push(Default::default());
        for (archived, dead, held) in [(49, vec![], Some(&label)), (50, vec![label], None)] {
            kept.archived.holdings[0].proofs[0].height = archived;
            assert_eq!((kept.prune(50, seat, 0, |_| false), kept.get(&label.digest)), (dead, held));
        }
    }

    #[test]
    fn an_old_proof_of_the_reserve_is_in_no_sweep_until_it_leaves() {
        let (mut kept, label) = (KeptProofs::default(), |slot: u64| Label::of_proof(Slot(slot), &slot.to_le_bytes()));
        (1..=4).for_each(|slot| kept.insert(label(slot)));
        kept.put_away(2, &[label(1).digest, label(4).digest].into());
        let is_live = |it: &Label| {
            assert_ne!(it.number, 1);
            false
        };
        assert_eq!((kept.prune(0, None, 2, is_live), kept.get(&label(1).digest)), (vec![label(2)], Some(&label(1))));
        kept.take_down(&label(1).digest);
        assert_eq!(kept.prune(0, None, 2, |_| false), [label(1)]);
    }

    #[test]
    fn of_two_files_of_a_proof_the_earlier_goes_whichever_is_found_first() {
        let [early, late] = [1, 9].map(|slot| Label::of_proof(Slot(slot), b"proof"));
        for found in [[early, late], [late, early]] {
            let mut kept = KeptProofs::default();
            found.into_iter().for_each(|label| kept.insert(label));
            assert_eq!((kept.prune(0, None, 3, |_| true), kept.get(&late.digest)), (vec![early], Some(&late)));
        }
    }
}
