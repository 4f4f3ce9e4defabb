//! An auditor signs the voucher of each debit that it has verified, and the ledger keeps that for the custodian.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use qm_audit::Report;
use qm_ledger::Ledger;
use qm_primitives::SigningKey;
use qm_protocol::{Countersignatures, Transaction};

use super::folder::Tenancy;

/// A withdrawal waits for this, so it is short. Relays take only a few of an auditor's transactions in a slot.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const RESEND_AFTER: Duration = Duration::from_secs(5);

/// Countersigns for the follower in a folder.
#[derive(Default)]
pub struct Countersigner {
    looked: Option<Instant>,
    sent: Option<(Transaction, Instant)>,
}

impl Countersigner {
    /// What to send now, if anything. A deposit that the books lack may be minted, so nothing is signed beside one.
    pub fn due(&mut self, ledger: &Ledger, report: &Report, tenancy: &mut Tenancy) -> Result<Option<Transaction>> {
        let is_awaited = |&auditor| ledger.uncountersigned(auditor).next().is_some();
        if self.looked.is_some_and(|at| at.elapsed() < LOOK_EVERY) {
            return Ok(None);
        }
        self.looked = Some(Instant::now());
        let key = if ledger.posts().auditors.iter().any(is_awaited) { tenancy.folder.key() } else { None };
        let Some(signed) = key.and_then(|key| countersignatures(ledger, report, &key)) else { return Ok(None) };
        if self.sent.as_ref().is_some_and(|(sent, at)| *sent == signed && at.elapsed() < RESEND_AFTER) {
            return Ok(None);
        }
        tenancy.compare_with_books(ledger)?;
        if tenancy.has_unaccepted() {
            return Ok(None);
        }
        self.sent = Some((signed.clone(), Instant::now()));
        Ok(Some(signed))
    }
}

/// Those that the ledger lacks of this auditor, and that its report bears out.
pub fn countersignatures(ledger: &Ledger, report: &Report, key: &SigningKey) -> Option<Transaction> {
    let auditor = Some(key.public()).filter(|key| ledger.posts().auditors.contains(key))?;
    let verified = ledger.uncountersigned(auditor).take_while(|(debit, _)| report.vouches_for(debit.slot).is_ok());
    let signed =
        verified.take(Countersignatures::MOST).map(|(debit, id)| (debit.instructed.sequence, id.countersign(key)));
    let signatures = BTreeMap::from_iter(signed);
    (!signatures.is_empty()).then_some(Transaction::Countersignatures(Countersignatures { auditor, signatures }))
}
