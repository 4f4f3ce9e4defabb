//! The proofs on the disk. There are thousands, kept for archives that are away, so they are not swept in every pass.

use std::collections::BTreeMap;

use qm_primitives::Digest;

use super::Label;

#[derive(Default)]
pub(super) struct KeptProofs {
    labels: BTreeMap<Digest, Label>,
    by_slot: BTreeMap<u64, Vec<Label>>,
}

impl KeptProofs {
    pub fn get(&self, digest: &Digest) -> Option<&Label> {
        self.labels.get(digest)
    }

    pub fn insert(&mut self, label: Label) {
        if self.labels.insert(label.digest, label).is_none() {
            self.by_slot.entry(label.number).or_default().push(label);
        }
    }

    /// Takes out all but those that are `live`, and those of the last `keep_slots` slots that have any. So an outage, in
    /// which slots go by and no proof is made, ages none of them.
    pub fn expire(&mut self, keep_slots: u64, live: impl Fn(&Label) -> bool) -> Vec<Label> {
        let (old, mut expired) = ((self.by_slot.len() as u64).saturating_sub(keep_slots) as usize, Vec::new());
        for labels in self.by_slot.values_mut().take(old) {
            expired.extend(labels.extract_if(.., |label| !live(label)));
        }
        for label in &expired {
            self.labels.remove(&label.digest);
            if self.by_slot.get(&label.number).is_some_and(Vec::is_empty) {
                self.by_slot.remove(&label.number);
            }
        }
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
}
