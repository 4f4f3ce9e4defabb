//! The end of `withdraw`: from a covered verdict to the voucher. It only reads, and asks for signatures, so it may be
//! cut short, held up or repeated at any point, in any copy of the folder.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_audit::Report;
use qm_custody::{Hold, is_void};
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_protocol::{PaymentTerms, Voucher};

use super::Session;
use crate::audit::countersigning::countersignatures;
use crate::operate::{books, voucher, wording};
use qm_home::output::{self, remark};

/// An auditor that keeps up has countersigned well within this time of another.
const COUNTERSIGNING: Duration = Duration::from_secs(60);

impl Session {
    /// Prints the voucher of a withdrawal that the ledger has as covered, if nothing holds that up.
    pub(super) async fn print_voucher(&mut self, number: u64, slot: Slot, terms: &PaymentTerms) -> Result<()> {
        let issued = self.issue(number, slot, terms).await;
        let (voucher, report) = issued.inspect_err(|_| {
            remark!(
                "The ledger has instruction {number} as debited in slot {slot}. It is safe to repeat this command."
            );
        })?;
        ensure!(!output::is_unread(), "nobody is reading this command's output, so it prints no voucher");
        output::print(&voucher::to_json(&self.reader.ledger, &voucher))?;

        for accepted in report.accepted.iter().filter(|it| it.first <= slot) {
            remark!("This rests on a gap that was accepted: {accepted}");
        }
        let again = if self.books.has_issued(number) { " It has been printed here before." } else { "" };
        remark!(
            "Covered, debited in slot {slot}, and verified. This is voucher {}: make at most one payment with that id, to \
             {:?}.{again}",
            terms.id(),
            terms.payee.text
        );
        self.books.note_verdicts(&self.reader.ledger);
        self.books.note_issued(number);
        self.write_books_if_possible();
        Ok(())
    }

    /// Gives the voucher, and the report that it rests on.
    pub(super) async fn issue(&mut self, number: u64, slot: Slot, terms: &PaymentTerms) -> Result<(Voucher, Report)> {
        let mut report = self.audit.report(&self.venue)?;
        let voucher = |it: &Self, report: &Report| it.issuable(&it.review(report), number, terms);
        // An auditor cannot catch up with a ledger that it cannot reach.
        if !self.reader.is_stalled && matches!(voucher(self, &report), Err(Hold::Unverified(_))) {
            let ledger = self.reader.ledger.clone();
            let verified = self.audit.verify_through(&ledger, slot, self.archive.as_deref());
            report = self.reader.while_awaiting(verified).await?.context("NOT VERIFIED: pay nothing")?;
            // A false proof is the cause, though the halt that it brings may have been read by now.
            report.vouches_for(slot).map_err(|why| wording::refusal(&Hold::Unverified(why)))?;
        }
        if matches!(voucher(self, &report), Err(Hold::Uncountersigned(_))) {
            self.await_countersignatures(number, slot, &report).await?;
        }
        // Another command may have given a deposit since this one read the books.
        self.write_books_if_possible();
        self.books = books::open(&self.folder.0, &self.venue)?;
        self.books.note_verdicts(&self.reader.ledger);
        let voucher = voucher(self, &report).map_err(|hold| wording::no_voucher(&hold, number, terms.id()))?;
        Ok((voucher, report))
    }

    /// Returns once they are there, or are not to be expected.
    async fn await_countersignatures(&mut self, number: u64, slot: Slot, report: &Report) -> Result<()> {
        // This command may have done the audit itself.
        if let Some(own) = self.audit.key().and_then(|key| countersignatures(&self.reader.ledger, report, &key)) {
            self.reader.send(own).await?;
        }
        let is_over = |ledger: &Ledger| {
            let has_signed =
                |key| ledger.vouchers().get(&number).is_none_or(|it| it.countersignatures.contains_key(key));
            let is_over = ledger.posts().auditors.iter().all(has_signed) || is_void(ledger, slot);
            is_over.then_some(()).ok_or("waiting for the auditors to countersign the voucher".into())
        };
        match tokio::time::timeout(COUNTERSIGNING, self.reader.until(is_over)).await {
            Ok(read) if !self.reader.is_stalled => read,
            _ => Ok(()),
        }
    }
}
