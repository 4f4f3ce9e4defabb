//! Telling a repeat from a new transfer, by its name.
//!
//! Every transfer is on the ledger or in the books, unless those are an old copy, which they can tell. What is found to be
//! new must be signed under the ledger's next number as of that search. If any other instruction comes first, it is void.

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

impl Books {
    /// The instruction that this deposit repeats, if any. The caller holds its money, so the books adopt that one.
    /// What this notes must be on disk before anything is sent.
    pub fn find_deposit(
        &mut self,
        ledger: &Ledger,
        key: NamingKey,
        transfer: Transfer,
        reference: &str,
    ) -> Result<Option<Instructed>, Clash> {
        self.note_naming_key(key);
        let names = Vec::from_iter(self.naming_keys().iter().map(|key| key.name(reference)));
        let is_named = |it: &Instructed| it.transfer.direction == Direction::Deposit && names.contains(&it.reference);
        match self.fates(ledger).into_values().map(|(taken, _)| taken).find(is_named) {
            Some(taken) if taken.transfer != transfer => Err(Clash::Reference(taken)),
            Some(taken) => {
                self.note_signed(taken);
                self.note_reference(taken.reference, reference);
                Ok(Some(taken))
            }
            None => {
                self.note_reference(key.name(reference), reference);
                self.check_has_names(ledger)?;
                self.unreadable_twin(ledger, transfer).map_or(Ok(None), |twin| Err(Clash::Twin(twin)))
            }
        }
    }

    /// A deposit with these terms whose reference the books lack, and which an earlier custodian's key may have named. The ledger
    /// says neither when a decree replaced a key, nor whose it was, and a succession can replace any.
    fn unreadable_twin(&self, ledger: &Ledger, transfer: Transfer) -> Option<Instructed> {
        let inherited = ledger.venue().predecessor().map_or(0, |estate| estate.end.next_instruction);
        let is_earlier = |number| number < inherited || !ledger.posts().revoked.is_empty();
        self.fates(ledger).into_values().map(|(taken, _)| taken).find(|taken| {
            let may_be_under_a_lost_key = is_earlier(taken.sequence) && !is_unnamed(ledger, taken.sequence);
            taken.transfer == transfer && may_be_under_a_lost_key && self.reference(taken).is_none()
        })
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
