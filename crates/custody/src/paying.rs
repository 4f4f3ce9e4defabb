//! The steps to "Pay", by which no two copies of the books both say it without a doubt.
//!
//! Books discount a payment that they have as given up. So no command may say "Pay" on the strength of another's payment,
//! which some copy may discount. It retracts that one and posts its own, which no copy will ever have as given up.
//!
//! The ledger forgets old retractions, all but the last of a withdrawal that is unpaid. So before a command sends anything,
//! its books note what other books have left on the ledger. Any copy that discounts its payment then has that note too.

use qm_ledger::Ledger;
use qm_protocol::Payment;

use crate::Books;

/// What a command does next, until a payment of its own stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It sends this retraction.
    Retract(Payment),
    /// It sends a payment with a new reference.
    Post,
    /// It says "Pay", with a doubt. These books have said it before, or the payment is too old for any to discount.
    Repeat,
}

impl Books {
    /// The next step towards paying a withdrawal. What this notes must be on disk before anything is sent.
    pub fn step_to_pay(&mut self, ledger: &Ledger, number: u64) -> Step {
        let step = match ledger.payment(number) {
            Some(payment) if !self.has_paid(number) => Step::Retract(Payment { is_retraction: true, ..payment }),
            None if ledger.is_unpaid(number) => Step::Post,
            _ => return Step::Repeat,
        };
        self.note_others_payments(ledger, number);
        step
    }
}
