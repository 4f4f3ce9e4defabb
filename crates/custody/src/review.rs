//! What may be paid.

use qm_audit::{Report, Unverified};
use qm_ledger::{Instructed, Ledger};
use qm_market::{Direction, Slot};
use qm_primitives::SigningKey;
use qm_protocol::{Arrival, PaymentTerms, Voucher, VoucherId};

use crate::{Books, Fate, Numbers, is_for_vault, is_unnamed};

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
    /// Among the instructions from before vouchers.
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
    /// The ledger may have gone on unseen, to a halt or a minted deposit.
    Stalled,
    /// The withdrawal has not been debited, or a halt has voided that.
    NotDebited,
    /// So many auditors have yet to countersign its voucher.
    Uncountersigned(usize),
    /// The ledger has forgotten its voucher's record, and the books lack that.
    NoRecord,
    /// The ledger has forgotten it, and an auditor who has been appointed since cannot countersign it.
    Superseded,
    /// The vault pays it, so a voucher would pay it twice.
    ForVault,
    /// It is from before vouchers, and these books said to pay it.
    PaidEarlier,
    /// It is from before vouchers, and only the bank can show that it is unpaid.
    MayBePaidEarlier,
}

/// Who has said to pay a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    /// Nobody, as far as the ledger and the books know.
    Nobody,
    /// Its voucher is complete, so any copy of the folder may have issued it. Only the payer knows whether it is paid.
    ByVoucher,
    /// Before vouchers, a command that had these books.
    Here,
    /// Before vouchers, one that had other books, or was killed outright, told the ledger that it was about to.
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
    /// The key to pay a withdrawal under.
    pub voucher: Option<VoucherId>,
    /// It is from before vouchers, and other books may have said to pay it.
    pub books_may_be_behind: bool,
}

impl<'a> Review<'a> {
    /// Goes through every instruction once.
    pub fn new(ledger: &'a Ledger, books: &'a Books, report: &'a Report, course: Course) -> Self {
        let mut given_elsewhere = books.given_elsewhere(ledger).map(|(number, _)| number);
        let last_given_elsewhere = given_elsewhere.rfind(|&number| is_unnamed(ledger, number));
        let unaccepted = books.unaccepted(ledger);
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

    /// Whether a withdrawal's voucher may be issued.
    pub fn may_issue(&self, item: &Item) -> Result<(), Hold> {
        let (Fate::Done(slot), number) = (item.fate, item.instructed.sequence) else { return Err(Hold::NotDebited) };
        let record = self.books.voucher(self.ledger, number);
        if is_for_vault(self.ledger, number) {
            return Err(Hold::ForVault);
        }
        if item.told == Told::Here {
            return Err(Hold::PaidEarlier);
        }
        let is_in_doubt = item.told == Told::Elsewhere || item.books_may_be_behind;
        if is_in_doubt || record.is_none() && is_unnamed(self.ledger, number) {
            return Err(Hold::MayBePaidEarlier);
        }
        let unsigned = self.ledger.vouchers().get(&number).map_or(0, |record| {
            self.ledger.posts().auditors.iter().filter(|key| !record.countersignatures.contains_key(key)).count()
        });
        // A standby need not audit again what the auditors have vouched for, unless it has found that to be false.
        let is_vouched = item.told == Told::ByVoucher && self.ledger.audited_before() > Some(slot);
        let is_false = matches!(self.report.vouches_for(slot), Err(Unverified::Found(it)) if !it.kind.is_omission());
        self.may_pay(if is_vouched && !is_false { None } else { Some(slot) })?;
        match (unsigned, item.told) {
            (0, Told::ByVoucher) => Ok(()),
            (0, _) => Err(Hold::NoRecord),
            _ => Err(Hold::Uncountersigned(unsigned)),
        }
    }

    /// The voucher for the withdrawal that was taken under this number, and on these terms.
    pub fn voucher(&self, number: u64, terms: &PaymentTerms, custodian: &SigningKey) -> Result<Voucher, Hold> {
        self.may_issue(&self.item(number).ok_or(Hold::NotDebited)?)?;
        let record = self.books.voucher(self.ledger, number).filter(|record| record.id == terms.id());
        Ok(Voucher::issue(terms.clone(), record.ok_or(Hold::NoRecord)?, custodian))
    }

    /// The ledger gathers no new auditor's signature for a debit that it has forgotten. The custodian's `own` auditor signs that
    /// here, on the terms on which it would have there.
    pub fn renewed(
        &self,
        number: u64,
        mut voucher: Voucher,
        own: impl FnOnce() -> Option<SigningKey>,
    ) -> Result<Voucher, Hold> {
        let id = voucher.terms.id();
        let has_signed = |auditor| voucher.countersignatures.iter().any(|it| id.is_countersigned(auditor, it));
        let lacking = Vec::from_iter(self.ledger.posts().auditors.iter().filter(|it| !has_signed(it)));
        if lacking.is_empty() {
            return Ok(voucher);
        }
        let own = own().filter(|own| lacking == [&own.public()]).ok_or(Hold::Superseded)?;
        let Some((_, Fate::Done(slot))) = self.books.fate(self.ledger, number) else { return Err(Hold::NotDebited) };
        self.may_pay(Some(slot))?;
        voucher.countersignatures.push(id.countersign(&own));
        Ok(voucher)
    }

    /// The deposits that hold every payment up.
    pub fn unaccepted(&self) -> &Numbers {
        &self.unaccepted
    }

    /// Every transfer that the books or the ledger know to have been taken, by number.
    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.books.fates(self.ledger).into_values().map(|(instructed, fate)| self.judge(instructed, fate))
    }

    /// The same in the order that the ledger took them, after the one whose number is `from - 1`. A vault's deposits are
    /// numbered apart from instructions, so no comparison of numbers could say what is new.
    pub fn items_from(&self, from: u64) -> impl Iterator<Item = Item> {
        let fates = self.books.fates(self.ledger);
        let seen = match Arrival::number(from) {
            Some(_) => fates.range(Arrival::sequence(0)..from).next_back().map(|(_, (last, _))| last.order()),
            None => from.checked_sub(1).map(Instructed::order_of_instruction),
        };
        let mut later = Vec::from_iter(fates.into_values().filter(|(it, _)| Some(it.order()) > seen));
        later.sort_by_key(|(it, _)| it.order());
        later.into_iter().map(|(instructed, fate)| self.judge(instructed, fate))
    }

    /// One of those.
    pub fn item(&self, number: u64) -> Option<Item> {
        self.books.fate(self.ledger, number).map(|(instructed, fate)| self.judge(instructed, fate))
    }

    fn judge(&self, instructed: Instructed, fate: Fate) -> Item {
        let (number, mut item) = (
            instructed.sequence,
            Item { instructed, fate, told: Told::Nobody, voucher: None, books_may_be_behind: false },
        );
        if instructed.transfer.direction == Direction::Deposit {
            return item;
        }
        let record = self.books.voucher(self.ledger, number);
        item.voucher = record.map(|record| record.id);
        if let Some((before, estate)) = self.ledger.before_vouchers().zip(self.ledger.venue().predecessor())
            && number < before.instructions
        {
            item.voucher = Some(PaymentTerms::inherited(&before, &instructed).id());
            item.told = self.books.earlier.told(estate, number);
            item.books_may_be_behind =
                self.last_given_elsewhere >= Some(number) || self.books.earlier.may_be_hidden(estate, number);
        }
        if item.told == Told::Nobody && record.is_some_and(|record| record.is_complete) {
            item.told = Told::ByVoucher;
        }
        item
    }
}
