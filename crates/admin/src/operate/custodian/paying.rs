//! The end of `withdraw`: from a covered verdict to "Pay".

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use qm_audit::Report;
use qm_custody::{Hold, Step, Told};
use qm_home::output::{self, remark, tell};
use qm_ledger::{Ledger, Rejection};
use qm_market::Slot;
use qm_protocol::{Payment, Transaction};

use super::{Session, take_turn};
use crate::operate::books::{self, Posting};
use crate::operate::wording::{self, HELD_UP, MAY_BE_BEHIND, PAID_ELSEWHERE};

/// In this time nobody fails over to another copy of the folder, asks the bank, and pays.
pub const PROMPT: Duration = Duration::from_secs(2);

impl Session {
    /// Says to pay a withdrawal that the ledger has as covered, if nothing holds that up.
    pub(super) async fn clear_payment(&mut self, number: u64, slot: Slot) -> Result<()> {
        let mut report = self.audit.report(&self.venue)?;
        // An auditor cannot catch up with a ledger that it cannot reach, and nothing would be paid on its word.
        if !self.reader.is_stalled && matches!(self.review(&report).may_pay(Some(slot)), Err(Hold::Unverified(_))) {
            let ledger = self.reader.ledger.clone();
            let verified = self.audit.verify_through(&ledger, slot, self.archive.as_deref());
            let verified = self.reader.while_awaiting(verified).await?;
            report = verified.with_context(|| format!("NOT VERIFIED: pay nothing. {}", self.debited(number, slot)))?;
        }
        let doubt = self.book_payment(number, slot, &report).await;
        let doubt = doubt.inspect_err(|_| remark!("{}.", self.debited(number, slot)))?;
        for accepted in report.accepted.iter().filter(|it| it.first <= slot) {
            tell!("This rests on a gap that was accepted: {accepted}");
        }
        doubt.iter().for_each(|doubt| tell!("{doubt}"));
        tell!("Covered, debited in slot {slot}, and verified by your auditor. Pay instruction {number} once.");
        Ok(())
    }

    /// How a withdrawal stands that this command does not say to pay.
    fn debited(&self, number: u64, slot: Slot) -> String {
        let told = match self.item(number).map(|item| item.told) {
            Some(Told::Here) => "An earlier command said to pay it. ".into(),
            Some(Told::Elsewhere) => format!("{PAID_ELSEWHERE}. "),
            _ => String::new(),
        };
        format!(
            "The ledger has instruction {number} as debited in slot {slot}. {told}It is safe to repeat this command"
        )
    }

    /// Records a payment on the ledger, and then in the books. It says why that may have been made already.
    pub(super) async fn book_payment(&mut self, number: u64, slot: Slot, report: &Report) -> Result<Option<String>> {
        // Another command may have added to the books since this one read them.
        let _turn = take_turn(&self.folder, &mut self.reader).await?;
        self.retract_given_up().await?;
        // Only the second clock counts the time for which a machine was suspended.
        let began = (Instant::now(), SystemTime::now());
        let is_first = self.post_payment(number, slot, report).await;
        if is_first.is_err() {
            self.retract_given_up().await?;
        }
        let is_first = is_first?;
        if self.books.has_paid(number) {
            return Ok(Some("You have been told this before. If you paid then, do not pay again.".into()));
        }
        self.books.note_verdicts(&self.reader.ledger);
        self.books.note_paid(number);
        // To fail now would leave it unpaid, and listed as paid.
        self.write_books_if_possible();
        if !is_first {
            return Ok(Some(format!("You may have been told this before. {PAID_ELSEWHERE}. If so, do not pay again.")));
        }
        let behind = self.item(number).filter(|item| item.books_may_be_behind).map(|_| MAY_BE_BEHIND);
        let taken = began.0.elapsed().max(began.1.elapsed().unwrap_or_default());
        Ok(behind.or((taken > self.prompt_within).then_some(HELD_UP)).map(|doubt| format!("{doubt}.")))
    }

    /// Returns once this withdrawal may be paid and the ledger has a payment of it that no books discount. It says whether
    /// that is the first that may have been made.
    async fn post_payment(&mut self, sequence: u64, slot: Slot, report: &Report) -> Result<bool> {
        let may_pay = |it: &Self| it.review(report).may_pay(Some(slot)).map_err(|hold| wording::refusal(&hold));
        let (folder, venue) = (self.folder.0.clone(), self.venue.clone());
        loop {
            may_pay(self)?;
            let ledger = &self.reader.ledger;
            let step = self.books.step_to_pay(ledger, sequence);
            let is_first = !self.books.is_paid_elsewhere(ledger, sequence);
            if step != Step::Repeat && (!is_first || self.books.is_retracted_elsewhere(ledger, sequence)) {
                books::write(&folder, &mut self.books).context("pay nothing yet")?;
            }
            match step {
                Step::Repeat => return Ok(false),
                Step::Retract(payment) => self.retract(payment).await?,
                Step::Post => {
                    let payment = Payment { sequence, reference: rand::random(), is_retraction: false };
                    let posting = Posting { folder: &folder, venue: &venue, payment, after: ledger.last_payment() };
                    self.post(payment, |ledger| !ledger.is_unpaid(sequence) || is_retracted(ledger, payment)).await?;
                    // One that was given up in a stall may have got there first.
                    self.retract_given_up().await?;
                    // The blocks up to here may have brought a deposit.
                    may_pay(self)?;
                    if self.reader.ledger.payment(sequence) == Some(payment) {
                        ensure!(
                            !output::is_unread(),
                            "nobody is reading this command's output, so it does not say to pay"
                        );
                        posting.keep();
                        return Ok(is_first);
                    }
                }
            }
        }
    }

    /// Reads the books again, and takes the payments that they have as given up off a ledger that moves.
    async fn retract_given_up(&mut self) -> Result<()> {
        self.books = books::open(&self.folder.0, &self.venue)?;
        for payment in Vec::from_iter(self.books.given_up(&self.reader.ledger).filter(|_| !self.reader.is_stalled)) {
            self.retract(payment).await?;
        }
        Ok(())
    }

    async fn retract(&mut self, Payment { sequence, reference, .. }: Payment) -> Result<()> {
        let is_gone = |ledger: &Ledger| ledger.payment(sequence).is_none_or(|standing| standing.reference != reference);
        self.post(Payment { sequence, reference, is_retraction: true }, is_gone).await
    }

    /// Sends a payment, and reads on until it or a rival has had its effect.
    async fn post(&mut self, payment: Payment, has_effect: impl Fn(&Ledger) -> bool) -> Result<()> {
        let transaction = Transaction::Payment(self.key.sign(&self.venue.id, payment));
        let stalled = || wording::refusal(&Hold::Stalled);
        if let Some(rejection @ Rejection::Invalid(_)) = self.reader.submit(transaction).await.with_context(stalled)? {
            return Err(rejection).context("pay nothing, as the ledger did not take the payment");
        }
        let is_read = |it: &Ledger| has_effect(it).then_some(()).ok_or("reading up to the payment".into());
        self.reader.until(is_read).await.with_context(stalled)
    }
}

fn is_retracted(ledger: &Ledger, payment: Payment) -> bool {
    ledger.retractions().any(|retraction| retraction == Payment { is_retraction: true, ..payment })
}
