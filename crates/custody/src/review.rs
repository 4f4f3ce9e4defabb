//! What may be paid.

use qm_audit::{Report, Unverified};
use qm_ledger::{Instructed, Ledger};
use qm_market::{Direction, Slot};

use crate::{Books, Fate, Numbers};

/// The ledger, the books and the auditor's report, read together.
#[derive(Debug)]
pub struct Review<'a> {
    /// As far as it has been read.
    pub ledger: &'a Ledger,
    /// The custodian's.
    pub books: &'a Books,
    /// That of the custodian's own auditor.
    pub report: &'a Report,
    course: Course,
    unaccepted: Numbers,
    last_given_elsewhere: Option<u64>,
}

/// Whether a ledger is going on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    /// It takes transactions.
    Moving,
    /// It takes none now, or was read from a copy.
    Stalled,
    /// The venue is being wound up, and all that is owed is paid once, from one list.
    Over,
}

/// Why money may not go out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Hold {
    /// These [deposits](Books::unaccepted) may have been minted with a copy of the custodian's key. Trades are hidden,
    /// so that money may be in any account.
    Unaccepted(Numbers),
    /// The ledger takes a verdict on the nodes' word, and only the proofs bear it out.
    Unverified(Unverified),
    /// The ledger cannot be told of a payment. With a backup of the books it would be made again.
    Stalled,
}

/// Who has said to pay a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    /// Nobody, as far as the ledger and the books know.
    Nobody,
    /// A command that had these books.
    Here,
    /// One that had other books, or was killed outright, has told the ledger that it was about to.
    Elsewhere,
}

/// A transfer that the ledger took.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item {
    /// What was ordered.
    pub instructed: Instructed,
    /// What became of it.
    pub fate: Fate,
    /// For a deposit, this is always nobody.
    pub told: Told,
    /// The ledger has this instruction, a later one or a retraction from other books, which may know more of it.
    pub books_may_be_behind: bool,
}

impl<'a> Review<'a> {
    /// Goes through every instruction once.
    pub fn new(ledger: &'a Ledger, books: &'a Books, report: &'a Report, course: Course) -> Self {
        let (unaccepted, last_given_elsewhere) = (books.unaccepted(ledger), books.last_given_elsewhere(ledger));
        Self { ledger, books, report, course, unaccepted, last_given_elsewhere }
    }

    /// Whether money may go out on the balances after this slot's result, or with `None` on what no result has touched.
    pub fn may_pay(&self, after: Option<Slot>) -> Result<(), Hold> {
        if !self.unaccepted.is_empty() {
            return Err(Hold::Unaccepted(self.unaccepted.clone()));
        }
        after.map_or(Ok(()), |slot| self.report.vouches_for(slot)).map_err(Hold::Unverified)?;
        if self.course == Course::Stalled { Err(Hold::Stalled) } else { Ok(()) }
    }

    /// The deposits that hold every payment up.
    pub fn unaccepted(&self) -> &Numbers {
        &self.unaccepted
    }

    /// Every transfer that the books or the ledger know to have been taken, by number.
    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.books.fates(self.ledger).into_values().map(|(instructed, fate)| self.judge(instructed, fate))
    }

    /// One of those.
    pub fn item(&self, number: u64) -> Option<Item> {
        self.books.fate(self.ledger, number).map(|(instructed, fate)| self.judge(instructed, fate))
    }

    fn judge(&self, instructed: Instructed, fate: Fate) -> Item {
        let number = instructed.sequence;
        let told = match instructed.transfer.direction {
            Direction::Withdrawal if self.books.has_paid(number) => Told::Here,
            Direction::Withdrawal if self.books.is_paid_elsewhere(self.ledger, number) => Told::Elsewhere,
            _ => Told::Nobody,
        };
        let books_may_be_behind =
            self.last_given_elsewhere >= Some(number) || self.books.is_retracted_elsewhere(self.ledger, number);
        Item { instructed, fate, told, books_may_be_behind }
    }
}
