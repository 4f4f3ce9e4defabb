//! What a batch, or the service, says of a request or a transfer.

use anyhow::Result;
use qm_api::Listing;
use qm_custody::{Fate, Hold, Item, Review, Told};
use qm_market::{Account, Direction};
use qm_protocol::Arrival;
use serde::Serialize;
use serde_json::Value;

use super::Session;
use super::batch::Outcome;
use crate::operate::{voucher, wording};

/// The most transfers in one list.
const PAGE: usize = 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// The ledger may or may not have it. Repeat it.
    #[default]
    Unanswered,
    /// The ledger is known to lack it, and a repeat would fare no better.
    Refused,
    Admitted,
    /// The ledger has it, and no verdict.
    Waiting,
    Credited,
    /// Its voucher is here, or the vault pays it.
    Debited,
    /// It is debited, and may not be paid yet.
    Held,
    NotCovered,
    /// The venue has halted, and its final balances lack it.
    NotApplied,
}

#[derive(Default, Serialize)]
pub struct Answer {
    pub state: State,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    account: Option<String>,
    /// What a deposit in the vault gives for the account, once that has an address.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(flatten)]
    transfer: Option<Transfer>,
    #[serde(skip_serializing_if = "Option::is_none")]
    voucher: Option<Value>,
}

#[derive(Serialize)]
struct Transfer {
    /// Its instruction's. Those that came through a vault have numbers from 2^48.
    number: u64,
    direction: Direction,
    amount: String,
    holding: String,
    slot: Option<u64>,
    /// The bank's, for a deposit, and the voucher's id for a withdrawal.
    reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    arrival: Option<u64>,
}

impl Answer {
    /// Whether it is as far on as a command that `waits`, or does not, should leave it.
    pub fn is_good(&self, waits: bool) -> bool {
        match self.state {
            State::Admitted | State::Credited | State::Debited => true,
            State::Waiting | State::Held => !waits,
            State::Unanswered | State::Refused | State::NotCovered | State::NotApplied => false,
        }
    }

    fn because(state: State, reason: &str) -> Self {
        Self { state, reason: Some(reason.into()), ..Self::default() }
    }

    fn of(review: &Review<'_>, listing: &Listing, item: &Item) -> Self {
        let (instructed, moved) = (item.instructed, item.instructed.transfer);
        let (state, slot, reason) = match (item.fate, moved.direction) {
            (Fate::Waiting | Fate::Unreleased(_), _) => (State::Waiting, None, None),
            (Fate::NotCovered(slot), _) => (
                State::NotCovered,
                Some(slot),
                (item.told != Told::Nobody).then(|| wording::paid_and_not_debited(item)),
            ),
            (Fate::Void, _) => {
                (State::NotApplied, None, (item.told != Told::Nobody).then(|| wording::paid_and_void(item)))
            }
            (Fate::Done(slot), Direction::Deposit) => (State::Credited, Some(slot), None),
            (Fate::Done(slot), Direction::Withdrawal) => match review.may_issue(item) {
                Ok(()) | Err(Hold::ForVault) => (State::Debited, Some(slot), None),
                Err(hold) => (State::Held, Some(slot), Some(wording::refusal(&hold).to_string())),
            },
        };
        let transfer = Transfer {
            number: instructed.sequence,
            direction: moved.direction,
            amount: listing.amount(moved.holding, moved.amount),
            holding: listing.holding(moved.holding).into(),
            slot: slot.map(|slot| slot.0),
            reference: item.voucher.map(|id| id.to_string()).or(review.books.reference(&instructed).map(Into::into)),
            arrival: Arrival::number(instructed.sequence),
        };
        Self { state, reason, account: Some(name(moved.account)), transfer: Some(transfer), ..Self::default() }
    }
}

fn name(account: Account) -> String {
    account.to_string().replace(' ', "")
}

impl Session {
    /// How these stand now. A debit comes with its voucher, if that may be issued.
    pub(super) fn answers(&mut self, outcomes: &[Outcome]) -> Result<Vec<Answer>> {
        self.refresh_books()?;
        self.books.note_verdicts(&self.reader.ledger);
        let (report, listing) =
            (self.audit.report(&self.venue)?, Listing::now(&self.venue.genesis, self.reader.ledger.catalog()));
        let (review, ledger) = (self.review(&report), &self.reader.ledger);
        let answer = |outcome: &Outcome| match *outcome {
            Outcome::Unsent(ref why) => Answer::because(State::Unanswered, why),
            Outcome::Refused(ref why) => Answer::because(State::Refused, why),
            Outcome::Account(account) => {
                let vault = ledger.vault().filter(|book| book.payouts.contains_key(&account));
                let named = vault.map(|book| format!("0x{}", hex::encode(book.vault.name_of(account))));
                Answer { state: State::Admitted, account: Some(name(account)), name: named, ..Answer::default() }
            }
            Outcome::Transfer(taken) => {
                let Some(item) = review.item(taken.sequence) else {
                    return Answer::because(State::Unanswered, "the books lack its verdict: give --archive");
                };
                let mut answer = Answer::of(&review, &listing, &item);
                let terms = self.books.terms(ledger, &taken).filter(|_| answer.state == State::Debited);
                match terms.map(|it| self.issuable(&review, taken.sequence, &it)) {
                    Some(Ok(it)) => answer.voucher = serde_json::from_str(&voucher::to_json(ledger, &it)).ok(),
                    None | Some(Err(Hold::ForVault)) => {}
                    Some(Err(hold)) => {
                        (answer.state, answer.reason) = (State::Held, Some(wording::refusal(&hold).to_string()))
                    }
                }
                answer
            }
        };
        Ok(outcomes.iter().map(answer).collect())
    }

    /// Records the vouchers among answers that go out.
    pub(super) fn note_vouchers(&mut self, answers: &[Answer]) {
        let issued =
            answers.iter().filter(|it| it.voucher.is_some()).filter_map(|it| Some(it.transfer.as_ref()?.number));
        let new = Vec::from_iter(issued.filter(|&number| !self.books.has_issued(number)));
        if !new.is_empty() {
            new.into_iter().for_each(|number| self.books.note_issued(number));
            self.write_books_if_possible();
        }
    }

    /// A page of transfers, from one past the number of the last that the caller has.
    pub(super) fn page(&mut self, account: Option<Account>, from: u64) -> Result<Vec<Answer>> {
        self.refresh_books()?;
        crate::operate::books::check_whole(&self.books, &self.reader.ledger)?;
        let (report, listing) =
            (self.audit.report(&self.venue)?, Listing::now(&self.venue.genesis, self.reader.ledger.catalog()));
        let review = self.review(&report);
        let is_wanted = |it: &Item| account.is_none_or(|own| own == it.instructed.transfer.account);
        Ok(review
            .items_from(from)
            .filter(is_wanted)
            .take(PAGE)
            .map(|item| Answer::of(&review, &listing, &item))
            .collect())
    }
}
