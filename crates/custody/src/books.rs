//! The custodian's books: [checked](crate::checked) lines of JSON, which are only ever added to.
//!
//! They hold what the ledger cannot. Each entry must be on disk before the step that rests on it:
//!
//! | entry | is written before | so that |
//! | --- | --- | --- |
//! | `signed` | a transfer is sent | no other is taken for it, be that a thief's or a repeat |
//! | `new_key` | notice of an account's new key is sent | it is not taken for a thief's, if its command is cut short |
//! | `taken` | the next command has its turn | that one reads the ledger at least so far, whatever its clock says |
//! | `verdict` | an instruction lets the ledger forget it | every verdict is on the ledger or here |
//! | `accepted` | anything is paid beside a deposit that has no `signed` | a person answers for that deposit |
//! | `pay` | a command says to pay | a repeat knows that it was said here |
//! | `gave_up` | a command that has sent a payment ends without saying to pay | that one counts for nothing, whenever the ledger takes it |
//! | `paid_elsewhere`, `retracted_elsewhere` | a payment or a retraction is sent after other books' | the doubt outlasts the ledger's record of theirs |
//! | `succeeded` | the folder gets its successor's genesis file | no command of the old venue writes in them again |

use std::collections::{BTreeMap, BTreeSet};

use qm_ledger::{Instructed, Ledger, SettledTransfer};
use qm_market::{Account, Direction, Slot};
use qm_primitives::Digest;
use qm_protocol::estate::Estate;
use qm_protocol::{AccountKeys, NewKey, Payment};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::checked::{self, Damage};
use crate::fate::{Fate, on_ledger, standing};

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
    paid: BTreeSet<u64>,
    /// Payments, each by its withdrawal's number and its own reference, with the ledger's last when it was sent.
    given_up: BTreeMap<(u64, u64), Option<Payment>>,
    paid_elsewhere: BTreeSet<u64>,
    retracted_elsewhere: BTreeSet<u64>,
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
        // Format 1 could say to pay while its ledger was stalled, so that no ledger has the payment. And a retracted
        // payment is one that the estate has seen.
        let was_posted = |number| {
            estate
                .since_format_1
                .payments
                .iter()
                .any(|payment| payment.sequence == number && !self.has_given_up(payment))
        };
        let is_lacking = |number| estate.format > 1 && self.has_paid(number) && !was_posted(number);
        let end = &estate.end;
        if self.last_slot() >= Some(end.next_verdict)
            || self.next_instruction() > end.next_instruction
            || estate.money.unpaid.iter().copied().any(is_lacking)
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
            Entry::Pay(number) => _ = self.paid.insert(number),
            Entry::GaveUp { number, reference, after } => {
                let after =
                    after.map(|(sequence, reference, is_retraction)| Payment { sequence, reference, is_retraction });
                self.given_up.insert((number, reference), after);
            }
            Entry::PaidElsewhere(number) => _ = self.paid_elsewhere.insert(number),
            Entry::RetractedElsewhere(number) => _ = self.retracted_elsewhere.insert(number),
        }
    }

    fn add(&mut self, entry: Entry) {
        self.unwritten.push(entry.clone());
        self.take_in(entry);
    }

    /// Before a transfer is sent.
    pub fn note_signed(&mut self, instructed: Instructed) {
        self.add(Entry::Signed(instructed));
    }

    /// Before notice of an account's new key is sent.
    pub fn note_new_key(&mut self, sequence: u64, keys: AccountKeys) {
        self.add(Entry::NewKey { sequence, keys });
    }

    /// Once the ledger has taken an instruction that was given from them.
    pub fn note_taken(&mut self, number: u64) {
        self.add(Entry::Taken(number));
    }

    /// Before a command says to pay.
    pub fn note_paid(&mut self, number: u64) {
        self.add(Entry::Pay(number));
    }

    /// Once it is sure that the command which sent this payment will not say to pay. That stays true in any backup.
    /// `after` was the ledger's last when it was sent.
    pub fn note_given_up(&mut self, payment: Payment, after: Option<Payment>) {
        let after = after.map(|it| (it.sequence, it.reference, it.is_retraction));
        self.add(Entry::GaveUp { number: payment.sequence, reference: payment.reference, after });
    }

    /// Keeps what the ledger shows of other books' payments of a withdrawal.
    pub(crate) fn note_others_payments(&mut self, ledger: &Ledger, number: u64) {
        if self.is_paid_elsewhere(ledger, number) && !self.paid_elsewhere.contains(&number) {
            self.add(Entry::PaidElsewhere(number));
        }
        if self.is_retracted_elsewhere(ledger, number) && !self.retracted_elsewhere.contains(&number) {
            self.add(Entry::RetractedElsewhere(number));
        }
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

    /// Copies the verdicts that the ledger has, and says how many it has ever given.
    pub fn note_verdicts(&mut self, ledger: &Ledger) -> u64 {
        ledger.settled_transfers().for_each(|&settled| self.note_verdict(settled));
        ledger.forgotten_transfers() + ledger.settled_transfers().count() as u64
    }

    /// Copies one verdict, unless they have one on that instruction.
    pub fn note_verdict(&mut self, settled: SettledTransfer) {
        if !self.verdicts.contains_key(&settled.instructed.sequence) {
            self.add(Entry::Verdict(settled));
        }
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
        self.signed.range(ledger.next_instruction()..).flat_map(|(_, signed)| distinct(signed)).collect()
    }

    /// Those that were signed in this folder, and whose number went to another instruction.
    pub fn displaced(&self, ledger: &Ledger) -> Vec<Instructed> {
        let (fates, is_whole) = (self.fates(ledger), self.lacking(ledger) == 0);
        let is_displaced = |it: &Instructed| match fates.get(&it.sequence) {
            Some((taken, _)) => taken.transfer != it.transfer || self.is_rival_deposit(taken),
            None => is_whole,
        };
        let passed = self.signed.range(..ledger.next_instruction());
        passed.flat_map(|(_, signed)| distinct(signed)).filter(is_displaced).collect()
    }

    /// Whether another copy of this folder gave it, while an equal deposit was signed here under its number. A
    /// withdrawal is the one that its owner consented to, whoever sent it.
    pub fn is_rival_deposit(&self, taken: &Instructed) -> bool {
        let own = self.signed(taken.sequence);
        taken.transfer.direction == Direction::Deposit
            && own.iter().any(|signed| signed.transfer == taken.transfer)
            && !own.contains(taken)
    }

    /// Whether a command in this folder has said to pay it.
    pub fn has_paid(&self, number: u64) -> bool {
        self.paid.contains(&number)
    }

    /// The payments that stand on the ledger, though nobody was told to pay.
    pub fn given_up(&self, ledger: &Ledger) -> impl Iterator<Item = Payment> {
        let standing = |&(number, reference)| ledger.payment(number).filter(|it| it.reference == reference);
        self.given_up.keys().filter_map(standing)
    }

    /// Whether a payment of this withdrawal stands, or was seen to, that they have neither as made nor as given up.
    pub fn is_paid_elsewhere(&self, ledger: &Ledger, number: u64) -> bool {
        let is_posted = number < ledger.next_instruction() && !ledger.is_unpaid(number);
        let is_given_up = || ledger.payment(number).is_some_and(|payment| self.has_given_up(&payment));
        !self.has_paid(number) && (self.paid_elsewhere.contains(&number) || is_posted && !is_given_up())
    }

    /// Whether a payment of this withdrawal was retracted that they do not have as given up. It may have been made.
    /// One could also hide behind a payment that they gave up, once the ledger has forgotten any since that was sent.
    pub fn is_retracted_elsewhere(&self, ledger: &Ledger, number: u64) -> bool {
        let mut given_up = self.given_up.range((number, 0)..=(number, u64::MAX));
        self.retracted_elsewhere.contains(&number)
            || !self.has_paid(number) && given_up.any(|(_, &after)| !ledger.has_every_payment_after(after))
            || ledger.retractions().any(|payment| payment.sequence == number && !self.has_given_up(&payment))
    }

    fn has_given_up(&self, payment: &Payment) -> bool {
        self.given_up.contains_key(&(payment.sequence, payment.reference))
    }

    /// The acceptance that covers an instruction.
    pub fn acceptance(&self, number: u64) -> Option<&Acceptance> {
        self.accepted.iter().find(|it| (it.first..=it.last).contains(&number))
    }

    /// The instructions on the ledger that were not given from them, each with its transfer if they know of one.
    fn given_elsewhere(&self, ledger: &Ledger) -> impl DoubleEndedIterator<Item = (u64, Option<Instructed>)> {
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

    /// How many verdicts are neither on the ledger nor here: these books are an old copy, or not the only ones.
    pub fn lacking(&self, ledger: &Ledger) -> u64 {
        let kept = BTreeSet::from_iter(on_ledger(ledger).map(|(instructed, _)| instructed.sequence));
        let only_here = self.verdicts.range(..ledger.next_instruction()).filter(|(number, _)| !kept.contains(number));
        ledger.forgotten_transfers().saturating_sub(only_here.count() as u64)
    }
}

/// The new keys that accounts have been given, or have notice of.
pub fn new_keys(ledger: &Ledger) -> impl Iterator<Item = (Account, &NewKey)> {
    let measures = ledger.measures();
    let given = measures.rekeyed.iter().map(|((account, _), new)| (*account, new));
    given.chain(measures.notices.iter().map(|(account, (_, new))| (*account, new)))
}

/// Those of one number, without the repeats.
fn distinct(signed: &[Instructed]) -> impl Iterator<Item = Instructed> {
    let is_first = |&(at, it): &(usize, &Instructed)| signed[..at].iter().all(|before| before.transfer != it.transfer);
    signed.iter().enumerate().filter(is_first).map(|(_, it)| *it)
}
