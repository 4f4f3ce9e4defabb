//! The custodian's books: [checked](crate::checked) lines of JSON, which are only ever added to.
//!
//! They hold what the ledger cannot. Each entry must be on disk before the step that rests on it:
//!
//! | entry | is written before | so that |
//! | --- | --- | --- |
//! | `signed` | a transfer is sent | a thief's is not taken for it |
//! | `naming_key`, `reference` | a deposit is sent | a repeat is known for one, even after the custodian's key is replaced |
//! | `terms` | a withdrawal is sent | its voucher can be made without the consent's file |
//! | `new_key` | notice of an account's new key is sent | it is not taken for a thief's, if its command is cut short |
//! | `taken` | the next command has its turn | that one reads the ledger at least so far, whatever its clock says |
//! | `verdict`, `voucher` | an instruction lets the ledger forget it | every verdict, and every voucher's record, is on the ledger or here |
//! | `accepted` | anything is paid beside a deposit that has no `signed` | a person answers for that deposit |
//! | `succeeded` | the folder gets its successor's genesis file | no command of the old venue writes in them again |
//!
//! `issued` follows the printing of a voucher. It is only for people to read: no payment rests on it.

use std::collections::{BTreeMap, BTreeSet};

use qm_ledger::{Instructed, Ledger, SettledTransfer};
use qm_market::{Account, Direction, Slot};
use qm_primitives::Digest;
use qm_protocol::estate::{Estate, Payment};
use qm_protocol::{AccountKeys, Arrival, NamingKey, NewKey, PaymentTerms, VoucherId, VoucherRecord};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::checked::{self, Damage};
use crate::earlier::EarlierPayments;
use crate::fate::{Fate, on_ledger, standing};
use crate::reference::{Reference, fold};

/// Instructions' numbers, as ranges that include both ends.
pub type Numbers = RangeInclusiveSet<u64>;

/// As they were when they were read, with what has been noted since.
#[derive(Clone, Debug, Default)]
pub struct Books {
    /// The transfers that were signed in this folder, by number. At most one of each number is on the ledger.
    signed: BTreeMap<u64, Vec<Instructed>>,
    new_keys: Vec<NewKey>,
    taken: BTreeSet<u64>,
    verdicts: BTreeMap<u64, SettledTransfer>,
    accepted: Vec<Acceptance>,
    naming_keys: Vec<NamingKey>,
    /// The bank's, by the names of their deposits.
    references: BTreeMap<u64, String>,
    vouchers: BTreeMap<u64, VoucherRecord>,
    terms: BTreeMap<VoucherId, PaymentTerms>,
    issued: BTreeSet<u64>,
    pub(crate) earlier: EarlierPayments,
    unwritten: Vec<Entry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Entry {
    Venue(String),
    Signed(Instructed),
    NewKey {
        sequence: u64,
        keys: AccountKeys,
    },
    Taken(u64),
    Verdict(SettledTransfer),
    Accepted(Acceptance),
    NamingKey(NamingKey),
    Reference {
        name: u64,
        text: String,
    },
    Voucher {
        number: u64,
        record: VoucherRecord,
    },
    Terms(PaymentTerms),
    Issued(u64),
    /// This and the next three are from before vouchers.
    Pay(u64),
    GaveUp {
        number: u64,
        reference: u64,
        /// A payment's fields.
        after: Option<(u64, u64, bool)>,
    },
    PaidElsewhere(u64),
    RetractedElsewhere(u64),
    /// From here on they are this venue's. Its predecessor may have been halted.
    Succeeded {
        venue: String,
        void_from: Option<Slot>,
    },
}

/// A person's word that the custodian holds the money for each deposit among some instructions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// The first instruction's number.
    pub first: u64,
    /// The last one's.
    pub last: u64,
    /// Who decided.
    pub by: String,
    /// Why.
    pub reason: String,
    /// When, as in RFC 3339.
    pub at: String,
}

/// Why books cannot be read, or an entry cannot be made.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BooksError {
    #[error("it holds another venue's books. If they are from before a succession, repeat `quillmark succeed`")]
    OtherVenue,
    #[error("the estate is too old: it lacks an instruction, a verdict or a payment that these books have")]
    OldEstate,
    #[error(transparent)]
    Damaged(#[from] Damage),
    #[error(
        "its verdict on instruction {0} is not the ledger's. Pay nothing until you know which of the two is damaged"
    )]
    Contradicted(u64),
    #[error("the ledger has no instruction {0} yet")]
    NotGiven(u64),
    #[error("none of those instructions is a deposit that waits to be accepted")]
    NothingToAccept,
}

impl Acceptance {
    fn numbers(&self) -> Numbers {
        (self.first <= self.last).then_some(self.first..=self.last).into_iter().collect()
    }
}

impl Books {
    /// Reads the books of the venue with this id. No bytes give new books.
    pub fn parse(bytes: &[u8], venue: Digest) -> Result<Self, BooksError> {
        let (mut books, venue) = (Self::default(), venue.to_string());
        let mut owner = None;
        for entry in checked::read_log(bytes)? {
            match &entry {
                Entry::Venue(id) if owner.as_ref().is_some_and(|owner| owner != id) => {
                    return Err(BooksError::OtherVenue);
                }
                Entry::Venue(id) | Entry::Succeeded { venue: id, .. } => owner = Some(id.clone()),
                _ => {}
            }
            books.take_in(entry);
        }
        match owner {
            Some(owner) if owner != venue => return Err(BooksError::OtherVenue),
            Some(_) => {}
            None => books.add(Entry::Venue(venue)),
        }
        Ok(books)
    }

    /// Fails if they and the ledger have different verdicts on one instruction.
    pub fn check_against(&self, ledger: &Ledger) -> Result<(), BooksError> {
        let differs = |it: &&SettledTransfer| self.verdicts.get(&it.instructed.sequence).is_some_and(|own| own != *it);
        ledger
            .settled_transfers()
            .find(differs)
            .map_or(Ok(()), |it| Err(BooksError::Contradicted(it.instructed.sequence)))
    }

    /// Makes a stopped venue's books its successor's, unless they know of more than its estate has.
    pub fn succeed(&mut self, estate: &Estate, successor: Digest) -> Result<(), BooksError> {
        let end = &estate.end;
        if self.last_slot() >= Some(end.next_verdict)
            || self.next_instruction() > end.next_instruction
            || self.earlier.are_ahead_of(estate)
        {
            return Err(BooksError::OldEstate);
        }
        self.add(Entry::Succeeded { venue: successor.to_string(), void_from: end.void_from });
        Ok(())
    }

    /// Hands `append` the lines of all that has been noted, if anything has. If that fails, they are offered again.
    pub fn write_with<E>(&mut self, append: impl FnOnce(&str) -> Result<(), E>) -> Result<(), E> {
        if self.unwritten.is_empty() {
            return Ok(());
        }
        append(&String::from_iter(self.unwritten.iter().map(checked::line)))?;
        self.unwritten.clear();
        Ok(())
    }

    fn take_in(&mut self, entry: Entry) {
        match entry {
            Entry::Venue(_) => {}
            // The successor applies those transfers again.
            Entry::Succeeded { void_from, .. } => {
                self.verdicts.retain(|_, it| void_from.is_none_or(|from| it.slot < from))
            }
            Entry::Signed(instructed) => self.signed.entry(instructed.sequence).or_default().push(instructed),
            Entry::NewKey { sequence, keys } => self.new_keys.push(NewKey { sequence, keys }),
            Entry::Taken(number) => _ = self.taken.insert(number),
            Entry::Verdict(settled) => _ = self.verdicts.insert(settled.instructed.sequence, settled),
            Entry::Accepted(acceptance) => self.accepted.push(acceptance),
            Entry::NamingKey(key) => self.naming_keys.push(key),
            Entry::Reference { name, text } => _ = self.references.insert(name, text),
            // Commands that overlap may write an older record after a newer.
            Entry::Voucher { number, record } => {
                if record.is_complete || !self.vouchers.contains_key(&number) {
                    self.vouchers.insert(number, record);
                }
            }
            Entry::Terms(terms) => _ = self.terms.insert(terms.id(), terms),
            Entry::Issued(number) => _ = self.issued.insert(number),
            Entry::Pay(number) => _ = self.earlier.paid.insert(number),
            Entry::GaveUp { number, reference, after } => {
                let after =
                    after.map(|(sequence, reference, is_retraction)| Payment { sequence, reference, is_retraction });
                self.earlier.given_up.insert((number, reference), after);
            }
            Entry::PaidElsewhere(number) => _ = self.earlier.paid_elsewhere.insert(number),
            Entry::RetractedElsewhere(number) => _ = self.earlier.retracted_elsewhere.insert(number),
        }
    }

    fn add(&mut self, entry: Entry) {
        self.unwritten.push(entry.clone());
        self.take_in(entry);
    }

    /// Before a transfer is sent.
    pub fn note_signed(&mut self, instructed: Instructed) {
        if !self.signed(instructed.sequence).contains(&instructed) {
            self.add(Entry::Signed(instructed));
        }
    }

    /// Before notice of an account's new key is sent.
    pub fn note_new_key(&mut self, sequence: u64, keys: AccountKeys) {
        self.add(Entry::NewKey { sequence, keys });
    }

    /// Once the ledger has taken an instruction that was given from them.
    pub fn note_taken(&mut self, number: u64) {
        self.add(Entry::Taken(number));
    }

    pub(crate) fn note_naming_key(&mut self, key: NamingKey) {
        if !self.naming_keys.contains(&key) {
            self.add(Entry::NamingKey(key));
        }
    }

    pub(crate) fn naming_keys(&self) -> &[NamingKey] {
        &self.naming_keys
    }

    /// Before a deposit is sent under this name.
    pub fn note_reference(&mut self, name: u64, reference: &Reference) {
        if !self.references.contains_key(&name) {
            self.add(Entry::Reference { name, text: reference.shown.clone() });
        }
    }

    /// The bank's reference for a deposit, if they have it.
    pub fn reference(&self, instructed: &Instructed) -> Option<&str> {
        let is_deposit = instructed.transfer.direction == Direction::Deposit;
        if is_deposit { self.references.get(&instructed.reference).map(String::as_str) } else { None }
    }

    pub(crate) fn note_terms(&mut self, terms: &PaymentTerms) {
        if !self.terms.contains_key(&terms.id()) {
            self.add(Entry::Terms(terms.clone()));
        }
    }

    /// A withdrawal's terms, if its consent was ever given in this folder, or it is from before vouchers.
    pub fn terms(&self, ledger: &Ledger, instructed: &Instructed) -> Option<PaymentTerms> {
        match ledger.before_vouchers().filter(|_| is_unnamed(ledger, instructed.sequence)) {
            Some(before) => Some(PaymentTerms::inherited(&before, instructed)),
            None => self.terms.get(&self.voucher(ledger, instructed.sequence)?.id).cloned(),
        }
    }

    /// Once a withdrawal's voucher has been printed.
    pub fn note_issued(&mut self, number: u64) {
        if !self.has_issued(number) {
            self.add(Entry::Issued(number));
        }
    }

    /// Whether they have that. The voucher may be out all the same.
    pub fn has_issued(&self, number: u64) -> bool {
        self.issued.contains(&number)
    }

    pub(crate) fn vouchers(&self) -> &BTreeMap<u64, VoucherRecord> {
        &self.vouchers
    }

    /// The record of a withdrawal's voucher, from the ledger or from here.
    pub fn voucher<'a>(&'a self, ledger: &'a Ledger, number: u64) -> Option<&'a VoucherRecord> {
        ledger.vouchers().get(&number).or(self.vouchers.get(&number))
    }

    /// Records a person's decision, and gives the instructions that it frees. It refuses one that frees none, or that
    /// reaches ahead of the ledger: nobody accepts a deposit that has yet to be made.
    pub fn accept(&mut self, ledger: &Ledger, acceptance: Acceptance) -> Result<Numbers, BooksError> {
        if acceptance.last >= ledger.next_instruction() {
            return Err(BooksError::NotGiven(acceptance.last));
        }
        let freed = &self.unaccepted(ledger) & &acceptance.numbers();
        if freed.is_empty() {
            return Err(BooksError::NothingToAccept);
        }
        self.add(Entry::Accepted(acceptance));
        Ok(freed)
    }

    /// Copies the verdicts that the ledger has, and says how many from the first it may now forget.
    pub fn note_verdicts(&mut self, ledger: &Ledger) -> u64 {
        ledger.forgotten_transfers() + self.note_settled(ledger.settled_transfers(), ledger.vouchers())
    }

    /// Copies some verdicts, and their vouchers' records. It says how many come before the first that awaits an auditor.
    pub fn note_settled<'a>(
        &mut self,
        verdicts: impl Iterator<Item = &'a SettledTransfer>,
        records: &BTreeMap<u64, VoucherRecord>,
    ) -> u64 {
        let (mut whole, mut is_whole) = (0, true);
        for settled in verdicts {
            let number = settled.instructed.sequence;
            if let Some(record) = records.get(&number)
                && self.vouchers.get(&number).is_none_or(|own| record.is_complete && own != record)
            {
                self.add(Entry::Voucher { number, record: record.clone() });
            }
            if !self.verdicts.contains_key(&number) {
                self.add(Entry::Verdict(*settled));
            }
            is_whole &= !self.lacks_countersignature(settled);
            whole += u64::from(is_whole);
        }
        whole
    }

    fn lacks_countersignature(&self, settled: &SettledTransfer) -> bool {
        settled.took_effect && self.vouchers.get(&settled.instructed.sequence).is_some_and(|it| !it.is_complete)
    }

    /// Every verdict that they have.
    pub fn verdicts(&self) -> impl Iterator<Item = SettledTransfer> {
        self.verdicts.values().copied()
    }

    /// The ledger's next instruction has at least this number.
    pub fn next_instruction(&self) -> u64 {
        self.taken.last().map_or(0, |number| number + 1)
    }

    /// The transfers that were signed in this folder under a number.
    pub fn signed(&self, number: u64) -> &[Instructed] {
        self.signed.get(&number).map_or(&[], Vec::as_slice)
    }

    /// Those that were signed in this folder, and whose number this ledger has not reached.
    pub fn unsent(&self, ledger: &Ledger) -> Vec<Instructed> {
        self.signed.range(ledger.next_instruction()..).flat_map(|(_, signed)| distinct(ledger, signed)).collect()
    }

    /// Those that were signed in this folder, whose number went to another instruction, and that got no other.
    pub fn displaced(&self, ledger: &Ledger) -> Vec<Instructed> {
        let (fates, is_whole) = (self.fates(ledger), self.lacking(ledger) == 0);
        let has_one_name = |a: &Instructed, b: &Instructed| {
            a.reference == b.reference
                || self.reference(a).zip(self.reference(b)).is_some_and(|(a, b)| fold(a) == fold(b))
        };
        let is_displaced = |it: &Instructed| match fates.get(&it.sequence) {
            Some((taken, _)) if taken == it => false,
            // Each repeat drew a new reference.
            Some((taken, _)) if taken.transfer == it.transfer && is_unnamed(ledger, it.sequence) => {
                it.transfer.direction == Direction::Deposit && !self.signed(it.sequence).contains(taken)
            }
            None if !is_whole => false,
            _ => !fates.values().any(|(taken, _)| taken.transfer == it.transfer && has_one_name(taken, it)),
        };
        let passed = self.signed.range(..ledger.next_instruction());
        passed.flat_map(|(_, signed)| distinct(ledger, signed)).filter(is_displaced).collect()
    }

    /// Whether a command in this folder said to pay it, before there were vouchers.
    pub fn has_paid(&self, number: u64) -> bool {
        self.earlier.paid.contains(&number)
    }

    /// The acceptance that covers an instruction.
    pub fn acceptance(&self, number: u64) -> Option<&Acceptance> {
        self.accepted.iter().find(|it| (it.first..=it.last).contains(&number))
    }

    /// The instructions on the ledger that were not given from them, each with its transfer if they know of one.
    pub(crate) fn given_elsewhere(
        &self,
        ledger: &Ledger,
    ) -> impl DoubleEndedIterator<Item = (u64, Option<Instructed>)> {
        let fates = self.fates(ledger);
        let untaken = (0..ledger.next_instruction()).filter(|number| !self.taken.contains(number));
        let transfers = untaken.map(move |number| (number, fates.get(&number).map(|(taken, _)| *taken)));
        transfers.filter(|(number, taken)| !taken.is_some_and(|it| self.signed(*number).contains(&it)))
    }

    /// The last of those. If there is one, they are an old copy or not the only ones.
    pub fn last_given_elsewhere(&self, ledger: &Ledger) -> Option<u64> {
        self.given_elsewhere(ledger).next_back().map(|(number, _)| number)
    }

    /// The deposits that were not given from them, and that no person has accepted. Whoever has the custodian's key
    /// can also make the ledger forget a verdict, so while any is lacking, an instruction that they know nothing of
    /// counts as a deposit. So does a new key for an account, which hands its balance to somebody.
    pub fn unaccepted(&self, ledger: &Ledger) -> Numbers {
        let is_whole = self.lacking(ledger) == 0;
        let may_credit =
            |taken: Option<Instructed>| taken.map_or(!is_whole, |it| it.transfer.direction == Direction::Deposit);
        let others_keys = new_keys(ledger).filter(|(_, new)| !self.new_keys.contains(new));
        let rekeyings = BTreeSet::from_iter(others_keys.map(|(_, new)| new.sequence));
        let deposits =
            self.given_elsewhere(ledger).filter(|&(number, taken)| may_credit(taken) || rekeyings.contains(&number));
        self.without_accepted(deposits.map(|(number, _)| number..=number).collect())
    }

    /// Those of these instructions that no person has accepted.
    pub fn without_accepted(&self, mut numbers: Numbers) -> Numbers {
        self.accepted.iter().flat_map(Acceptance::numbers).for_each(|accepted| numbers.remove(accepted));
        numbers
    }

    /// The last slot in which they know of a verdict.
    pub fn last_slot(&self) -> Option<Slot> {
        self.verdicts.values().map(|settled| settled.slot).max()
    }

    /// Every transfer that they or the ledger know to have been taken, by number.
    pub fn fates(&self, ledger: &Ledger) -> BTreeMap<u64, (Instructed, Fate)> {
        let booked = self.verdicts.values().map(|settled| (settled.instructed, standing(ledger, settled)));
        on_ledger(ledger).chain(booked).map(|(instructed, fate)| (instructed.sequence, (instructed, fate))).collect()
    }

    /// One of those.
    pub fn fate(&self, ledger: &Ledger, number: u64) -> Option<(Instructed, Fate)> {
        let booked = self.verdicts.get(&number).map(|settled| (settled.instructed, standing(ledger, settled)));
        booked.or_else(|| on_ledger(ledger).find(|(instructed, _)| instructed.sequence == number))
    }

    /// How many verdicts are whole neither on the ledger nor here: these books are an old copy, or not the only ones.
    pub fn lacking(&self, ledger: &Ledger) -> u64 {
        let unsigned = self.only_here(ledger).filter(|settled| self.lacks_countersignature(settled));
        self.lacking_verdicts(ledger) + unsigned.count() as u64
    }

    pub(crate) fn lacking_verdicts(&self, ledger: &Ledger) -> u64 {
        ledger.forgotten_transfers().saturating_sub(self.only_here(ledger).count() as u64)
    }

    fn only_here(&self, ledger: &Ledger) -> impl Iterator<Item = &SettledTransfer> {
        let kept = BTreeSet::from_iter(on_ledger(ledger).map(|(instructed, _)| instructed.sequence));
        let arrivals = Arrival::sequence(0)..Arrival::sequence(ledger.vault().map_or(0, |book| book.taken));
        let taken = self.verdicts.range(..ledger.next_instruction()).chain(self.verdicts.range(arrivals));
        taken.filter(move |(number, _)| !kept.contains(number)).map(|it| it.1)
    }
}

/// Whether an instruction was given before transfers had names, and withdrawals had vouchers.
pub fn is_unnamed(ledger: &Ledger, number: u64) -> bool {
    ledger.before_vouchers().is_some_and(|before| number < before.instructions)
}

/// Whether a withdrawal is the vault's to pay.
pub fn is_for_vault(ledger: &Ledger, number: u64) -> bool {
    ledger.vault().is_some_and(|book| book.first_instruction <= number)
}

/// The new keys that accounts have been given, or have notice of.
pub fn new_keys(ledger: &Ledger) -> impl Iterator<Item = (Account, &NewKey)> {
    let measures = ledger.measures();
    let given = measures.rekeyed.iter().map(|((account, _), new)| (*account, new));
    given.chain(measures.notices.iter().map(|(account, (_, new))| (*account, new)))
}

/// Those of one number, without the repeats.
fn distinct<'a>(ledger: &'a Ledger, signed: &'a [Instructed]) -> impl Iterator<Item = Instructed> {
    let repeats = |a: &Instructed, b: &Instructed| a == b || a.transfer == b.transfer && is_unnamed(ledger, a.sequence);
    let is_first = move |&(at, it): &(usize, &Instructed)| !signed[..at].iter().any(|before| repeats(before, it));
    signed.iter().enumerate().filter(is_first).map(|(_, it)| *it)
}
