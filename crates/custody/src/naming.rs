//! Telling a repeat from a new transfer, by its name.
//!
//! Every transfer is on the ledger or in the books, unless those are an old copy, which they can tell. What is found to be
//! new must be signed under the ledger's next number as of that search. If any other instruction comes first, it is void.

use std::collections::BTreeMap;

use qm_ledger::{Instructed, Ledger};
use qm_market::{Direction, Transfer};
use qm_protocol::{NamingKey, PaymentTerms};

use crate::Books;
use crate::books::is_unnamed;

/// Why a transfer is neither new nor a repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clash {
    /// The reference is that of this deposit, which has other terms.
    Reference(Instructed),
    /// It may be this deposit, which has its terms, and whose name may be under a key that the books have lost.
    Twin(Instructed),
    /// The account has used the number for other terms, or left it behind.
    Number,
    /// The consent is for another venue. If that was a predecessor, it did not take it.
    Venue,
    /// It may be among so many old transfers that the books lack.
    Lacking(u64),
}

/// Every deposit that one ledger and the books have, for looking many up.
#[derive(Debug)]
pub struct Deposits {
    key: NamingKey,
    by_name: BTreeMap<u64, Instructed>,
    /// Those whose references the books lack, and which an earlier custodian's key may have named. The ledger says neither
    /// when a decree replaced a key, nor whose it was, and a succession can replace any.
    unreadable: Vec<Instructed>,
    has_names: Result<(), Clash>,
}

impl Deposits {
    /// What the ledger is to know a new deposit by.
    pub fn name(&self, reference: &str) -> u64 {
        self.key.name(reference)
    }

    /// The instruction that this deposit repeats, if any. The caller holds its money, so the books adopt that one.
    /// What this notes must be on disk before anything is sent.
    pub fn find(&self, books: &mut Books, transfer: Transfer, reference: &str) -> Result<Option<Instructed>, Clash> {
        let named = books.naming_keys().iter().filter_map(|key| self.by_name.get(&key.name(reference)));
        match named.min_by_key(|it| it.sequence).copied() {
            Some(taken) if taken.transfer != transfer => Err(Clash::Reference(taken)),
            Some(taken) => {
                books.note_signed(taken);
                books.note_reference(taken.reference, reference);
                Ok(Some(taken))
            }
            None => {
                books.note_reference(self.name(reference), reference);
                self.has_names?;
                let twin = self.unreadable.iter().find(|it| it.transfer == transfer && books.reference(it).is_none());
                twin.map_or(Ok(None), |&twin| Err(Clash::Twin(twin)))
            }
        }
    }
}

impl Books {
    /// [Finds](Deposits::find) one deposit.
    pub fn find_deposit(
        &mut self,
        ledger: &Ledger,
        key: NamingKey,
        transfer: Transfer,
        reference: &str,
    ) -> Result<Option<Instructed>, Clash> {
        self.deposits(ledger, key).find(self, transfer, reference)
    }

    /// As of this ledger, for a custodian that names new ones with this key.
    pub fn deposits(&mut self, ledger: &Ledger, key: NamingKey) -> Deposits {
        self.note_naming_key(key);
        let all = self.fates(ledger).into_values().map(|(taken, _)| taken);
        let all = Vec::from_iter(all.filter(|it| it.transfer.direction == Direction::Deposit));
        let inherited = ledger.venue().predecessor().map_or(0, |estate| estate.end.next_instruction);
        let is_earlier = |number| number < inherited || !ledger.posts().revoked.is_empty();
        let is_unreadable = |it: &Instructed| {
            is_earlier(it.sequence) && !is_unnamed(ledger, it.sequence) && self.reference(it).is_none()
        };
        Deposits {
            key,
            by_name: all.iter().rev().map(|it| (it.reference, *it)).collect(),
            unreadable: all.into_iter().filter(is_unreadable).collect(),
            has_names: self.check_has_names(ledger),
        }
    }

    /// The instruction that this withdrawal repeats, if any, at this venue or an earlier one.
    pub fn find_withdrawal(&mut self, ledger: &Ledger, terms: &PaymentTerms) -> Result<Option<Instructed>, Clash> {
        self.note_terms(terms);
        let (id, withdrawal) = (terms.id(), terms.withdrawal);
        if let Some((&sequence, _)) = ledger.vouchers().iter().chain(self.vouchers()).find(|(_, it)| it.id == id) {
            return Ok(Some(Instructed { sequence, transfer: withdrawal.transfer(), reference: withdrawal.number }));
        }
        let is_here = terms.venue == ledger.venue().id;
        if is_here && !ledger.used_numbers(withdrawal.account).contains(withdrawal.number) {
            return Ok(None);
        }
        self.check_has_names(ledger)?;
        Err(if is_here { Clash::Number } else { Clash::Venue })
    }

    /// Transfers from before vouchers had no names, so it does not matter if some of those are lacking.
    fn check_has_names(&self, ledger: &Ledger) -> Result<(), Clash> {
        let (instructions, transfers) = ledger.before_vouchers().map_or((0, 0), |it| (it.instructions, it.transfers));
        let unnamed_lacking = transfers.saturating_sub(self.fates(ledger).range(..instructions).count() as u64);
        match self.lacking_verdicts(ledger).saturating_sub(unnamed_lacking) {
            0 => Ok(()),
            lacking => Err(Clash::Lacking(lacking)),
        }
    }
}
