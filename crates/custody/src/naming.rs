//! Telling a repeat from a new transfer, by its name.
//!
//! Every transfer is on the ledger or in the books, unless those are an old copy, which they can tell. What is found to be
//! new must be signed under the ledger's next number as of that search. If any other instruction comes first, it is void.

use std::collections::BTreeMap;

use qm_ledger::{Instructed, Ledger};
use qm_market::{Direction, Transfer};
use qm_protocol::{NamingKey, PaymentTerms};

use crate::reference::fold;
use crate::{Books, Reference};

/// Why a transfer is neither new nor a repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clash {
    /// The reference is that of this deposit, which has other terms.
    Reference(Instructed),
    /// It may be this deposit, which has its terms. That is from before references, or may be named in a way that the books
    /// cannot repeat.
    Twin(Instructed),
    /// The account has used the number for other terms, or left it behind.
    Number,
    /// The consent is for another venue. If that was a predecessor, it did not take it.
    Venue,
    /// It may be among so many old transfers that the books lack.
    Lacking(u64),
}

impl Clash {
    /// Whether the ledger may have taken the very transfer that was asked for.
    pub fn may_be_a_repeat(self) -> bool {
        matches!(self, Self::Twin(_) | Self::Lacking(_))
    }
}

/// Every deposit that one ledger and the books have, for looking many up.
#[derive(Debug)]
pub struct Deposits {
    by_name: BTreeMap<u64, Instructed>,
    /// Predecessors' deposits, by their folded references. Format 4 made its names from other spellings.
    inherited: BTreeMap<String, Instructed>,
    /// Those whose references the books lack, and which had none, or may have been named by an earlier format or an earlier
    /// custodian's key. The ledger says neither when a decree replaced a key, nor whose it was, and a succession can replace any.
    unreadable: Vec<Instructed>,
    lacking: u64,
}

impl Deposits {
    /// The deposit that has this reference, on whatever terms. Format 4 may have credited several spellings, and each of those
    /// keeps its own.
    pub fn named(&self, books: &Books, reference: &Reference) -> Result<Option<Instructed>, Clash> {
        let spelt = |text: &str| {
            let named = books.naming_keys().iter().filter_map(|key| self.by_name.get(&key.name(text)));
            named.min_by_key(|it| it.sequence)
        };
        let Reference { shown, folded } = reference;
        match spelt(shown).or_else(|| spelt(folded)).or_else(|| self.inherited.get(folded)) {
            None if self.lacking > 0 => Err(Clash::Lacking(self.lacking)),
            found => Ok(found.copied()),
        }
    }

    /// The instruction that this deposit repeats, if any. The caller holds its money, so the books adopt that one.
    pub fn find(
        &self,
        books: &mut Books,
        transfer: Transfer,
        reference: &Reference,
    ) -> Result<Option<Instructed>, Clash> {
        match self.named(books, reference)? {
            Some(taken) if taken.transfer != transfer => Err(Clash::Reference(taken)),
            Some(taken) => {
                books.note_signed(taken);
                books.note_reference(taken.reference, reference);
                Ok(Some(taken))
            }
            None => {
                let twin = self.unreadable.iter().find(|it| it.transfer == transfer && books.reference(it).is_none());
                twin.map_or(Ok(None), |&twin| Err(Clash::Twin(twin)))
            }
        }
    }
}

impl Books {
    /// As of this ledger, for a custodian that names new ones with this key.
    pub fn deposits(&mut self, ledger: &Ledger, key: NamingKey) -> Deposits {
        self.note_naming_key(key);
        let all = self.fates(ledger).into_values().map(|(taken, _)| taken);
        let all = Vec::from_iter(all.filter(|it| it.transfer.direction == Direction::Deposit));
        let first_here = ledger.venue().predecessor().map_or(0, |estate| estate.end.next_instruction);
        let is_earlier = |it: &Instructed| it.sequence < first_here || !ledger.posts().revoked.is_empty();
        let inherited = all.iter().rev().filter(|it| it.sequence < first_here);
        Deposits {
            by_name: all.iter().rev().map(|it| (it.reference, *it)).collect(),
            inherited: inherited.filter_map(|it| Some((fold(self.reference(it)?), *it))).collect(),
            unreadable: all.into_iter().filter(|it| is_earlier(it) && self.reference(it).is_none()).collect(),
            lacking: self.lacking_verdicts(ledger),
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
        self.check_has_consents(ledger)?;
        Err(if is_here { Clash::Number } else { Clash::Venue })
    }

    /// Whether they and the ledger have every withdrawal that a consent could repeat. None from before vouchers can be.
    fn check_has_consents(&self, ledger: &Ledger) -> Result<(), Clash> {
        let (instructions, transfers) = ledger.before_vouchers().map_or((0, 0), |it| (it.instructions, it.transfers));
        let unnamed_lacking = transfers.saturating_sub(self.fates(ledger).range(..instructions).count() as u64);
        match self.lacking_verdicts(ledger).saturating_sub(unnamed_lacking) {
            0 => Ok(()),
            lacking => Err(Clash::Lacking(lacking)),
        }
    }
}
