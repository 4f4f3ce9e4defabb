//! What became of the withdrawals from before vouchers.
//!
//! Formats 1 to 3 said "Pay", and a bank has no id for those payments. So such a withdrawal gets a voucher only if neither
//! the books nor the old ledger show that it may have been paid. Nothing here is written any more.

use std::collections::{BTreeMap, BTreeSet};

use qm_protocol::estate::{Estate, Payment};

use crate::Told;

/// An old ledger kept at least so many of its last payments and retractions.
const KEPT_PAYMENTS: usize = 256;

/// What old books say of payments.
#[derive(Clone, Debug, Default)]
pub(crate) struct EarlierPayments {
    /// A command said to pay these.
    pub paid: BTreeSet<u64>,
    /// Payments that were posted by a command which then did not say to pay, each by its withdrawal's number and its own
    /// reference, with the ledger's last when it was sent.
    pub given_up: BTreeMap<(u64, u64), Option<Payment>>,
    /// Other books were seen to have posted a payment of these.
    pub paid_elsewhere: BTreeSet<u64>,
    /// Other books were seen to have retracted one.
    pub retracted_elsewhere: BTreeSet<u64>,
}

impl EarlierPayments {
    /// Who said to pay a withdrawal. Every later estate has the old ledger's word on that.
    pub fn told(&self, estate: &Estate, number: u64) -> Told {
        let is_given_up = payments(estate, number).next_back().is_some_and(|last| self.has_given_up(last));
        if self.paid.contains(&number) {
            Told::Here
        } else if self.paid_elsewhere.contains(&number) || !estate.money.unpaid.contains(&number) && !is_given_up {
            Told::Elsewhere
        } else {
            Told::Nobody
        }
    }

    /// Whether a payment was retracted that these books do not have as given up. It may have been made. One could also
    /// hide behind a payment that they gave up, if the ledger forgot any after that was sent.
    pub fn may_be_hidden(&self, estate: &Estate, number: u64) -> bool {
        let all = &estate.since_format_1.payments;
        let has_all_after =
            |last| all.len() <= KEPT_PAYMENTS || all.iter().rev().take(KEPT_PAYMENTS).any(|it| Some(*it) == last);
        self.retracted_elsewhere.contains(&number)
            || self.given_up.range((number, 0)..=(number, u64::MAX)).any(|(_, &after)| !has_all_after(after))
            || payments(estate, number).any(|payment| payment.is_retraction && !self.has_given_up(payment))
    }

    /// Whether this estate of format 2 or 3 lacks a payment that they have. Format 1 could say to pay while its ledger was
    /// stalled. And a retracted payment is one that the estate has seen.
    pub fn are_ahead_of(&self, estate: &Estate) -> bool {
        let was_posted = |number| payments(estate, number).any(|payment| !self.has_given_up(payment));
        let is_lacking = |&number: &u64| self.paid.contains(&number) && !was_posted(number);
        estate.format > 1 && estate.since_format_3.transfers.is_none() && estate.money.unpaid.iter().any(is_lacking)
    }

    fn has_given_up(&self, payment: &Payment) -> bool {
        self.given_up.contains_key(&(payment.sequence, payment.reference))
    }
}

fn payments(estate: &Estate, number: u64) -> impl DoubleEndedIterator<Item = &Payment> {
    estate.since_format_1.payments.iter().filter(move |payment| payment.sequence == number)
}
