//! The proofs on the disk. There are thousands, kept for archives that are away, so they are not swept in every pass.

use std::collections::BTreeMap;

use qm_primitives::Digest;

use super::Label;

#[derive(Default)]
pub(super) struct KeptProofs {
    labels: BTreeMap<Digest, Label>,
    by_slot: BTreeMap<u64, Vec<Label>>,
    /// The files of those that have been filed again.
    superseded: Vec<Label>,
}

impl KeptProofs {
    pub fn get(&self, digest: &Digest) -> Option<&Label> {
        self.labels.get(digest)
    }

    /// Takes note of a file. Of two with the same proof, the later is kept.
    pub fn insert(&mut self, label: Label) {
        if let Some(&held) = self.labels.get(&label.digest).filter(|held| held.number >= label.number) {
            return self.superseded.extend((held != label).then_some(label));
        }
        self.by_slot.entry(label.number).or_default().push(label);
        if let Some(earlier) = self.labels.insert(label.digest, label) {
            self.by_slot.entry(earlier.number).or_default().retain(|other| *other != earlier);
            self.by_slot.retain(|_, labels| !labels.is_empty());
            self.superseded.push(earlier);
        }
    }

    /// The proof's file is damaged, so it is to be fetched again. The file stays for its time.
    pub fn forget(&mut self, digest: &Digest) {
        self.labels.remove(digest);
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

    /// Takes out all but those that are `live`, and those of the last `keep_slots` slots that have any. So an outage, in
    /// which slots go by and no proof is made, ages none of them.
    pub fn expire(&mut self, keep_slots: u64, live: impl Fn(&Label) -> bool) -> Vec<Label> {
        let (old, mut expired) = ((self.by_slot.len() as u64).saturating_sub(keep_slots) as usize, Vec::new());
        for labels in self.by_slot.values_mut().take(old) {
            expired.extend(labels.extract_if(.., |label| !live(label)));
        }
        for label in &expired {
            if self.get(&label.digest) == Some(label) {
                self.labels.remove(&label.digest);
            }
            if self.by_slot.get(&label.number).is_some_and(Vec::is_empty) {
                self.by_slot.remove(&label.number);
            }
        }
        expired.append(&mut self.superseded);
        expired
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
        assert_eq!(kept.expire(3, |it| it.number == 1), [label(2)]);
        assert_eq!(kept.expire(3, |_| false), [label(1)]);
        assert!(kept.get(&label(3).digest).is_some() && kept.get(&label(2).digest).is_none());
    }

    #[test]
    fn of_two_files_of_a_proof_the_earlier_goes_whichever_is_found_first() {
        let [early, late] = [1, 9].map(|slot| Label::of_proof(Slot(slot), b"proof"));
        for found in [[early, late], [late, early]] {
            let mut kept = KeptProofs::default();
            found.into_iter().for_each(|label| kept.insert(label));
            assert_eq!((kept.expire(3, |_| true), kept.get(&late.digest)), (vec![early], Some(&late)));
        }
    }
}
