//! Reading a slot straight from a ledger, for an owner who holds a copy of one. Nothing is sent or stored.

use std::sync::Arc;

use qm_ledger::{Ledger, SlotRecord};
use qm_mpc::{Purpose, Reveals};
use qm_primitives::Pages;
use qm_protocol::{Openings, RelayId, Subject, Verdict, outcome_pages};

use crate::inbox::Inbox;
use crate::keys::EpochKeys;
use crate::{Checked, Client, Recalled, Trouble};

impl Client {
    /// What it would have reported of one of the ledger's results. `late` has the release keys if the ledger never got them,
    /// and `proof` is the result's own, if that is still kept. It gives nothing if the result cannot be opened.
    pub fn read_result(
        &mut self,
        ledger: &Ledger,
        record: &SlotRecord,
        late: Option<&Reveals>,
        proof: Option<&[u8]>,
    ) -> Option<Recalled> {
        let Some(Verdict::Result { epoch, tape, .. }) = record.verdict else { return None };
        let (slot, committee) = (record.slot, ledger.epoch(epoch)?.committee.as_ref()?);
        if self.epochs.keys(epoch).is_none() {
            let keys = EpochKeys::new(&self.venue, &self.wallet, committee.clone()).ok()?;
            self.epochs.learn(committee);
            self.epochs.install(Arc::new(keys), &mut Vec::new());
        }
        let (keys, mut inbox) = (self.epochs.keys(epoch)?, Inbox::default());
        (inbox.verdict, inbox.set_back) = (record.verdict.clone(), Some(ledger.set_back()));
        inbox.nonces = ledger.nonces(slot).or_else(|| late?.verify(&committee.keys, Purpose::Nonce(tape)).ok());
        inbox.commitments = record.proof.as_ref().map(|proof| proof.commitments);
        let fingerprints = proof.zip(inbox.commitments).and_then(|(proof, it)| qm_proof::fingerprints(proof, &it).ok());
        let mut show = |subject: Subject, pages: &Pages| {
            let openings = Openings::cut(&self.venue, slot, subject, pages, self.wallet.accounts.iter().copied());
            _ = inbox.take_openings(RelayId(0), &self.wallet, &self.places[subject as usize], &openings);
        };
        show(Subject::Packets, &record.packets.pages());
        show(Subject::Outcomes, &outcome_pages(&record.result.as_ref()?.outcomes));
        fingerprints.iter().for_each(|pages| show(Subject::Fingerprints, pages));

        let reading = self.reading_of(slot, &inbox, Some(keys))?;
        let ((settled, alarms), lives) = (reading.read(ledger.time()), reading.lives());
        inbox.wronged.extend(alarms.iter().filter_map(Trouble::alarm).map(|(_, account)| account));
        let proof = Some(match self.mismatches(&inbox, keys) {
            None => Checked::Unchecked,
            Some(wrong) if wrong.is_empty() => Checked::Proved,
            Some(wrong) => Checked::Mismatch(wrong),
        });
        Some(Recalled { settled, lives, alarms, proof })
    }
}
