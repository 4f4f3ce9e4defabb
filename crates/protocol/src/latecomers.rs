//! Which accounts may hold a slot up in [overtime](crate::Schedule::overtime_end).
//!
//! Lateness that is feigned looks like a stall, delays everybody, and lets its sender see more of other markets than the makers did.
//! So an account is waited for in only a few slots. Relays and nodes each keep their own count, which follows from when packets came
//! and never from what they held.

use std::collections::BTreeMap;

use qm_market::{Account, Slot};

/// An account is waited for in so many slots together, and then in one of so many.
const AT_ONCE: u64 = 4;
const EVERY_SLOTS: u64 = 32;

/// Whether so many accounts, of those that are expected, are worth holding a slot up for.
pub fn is_crowd(missing: usize, expected: usize) -> bool {
    missing > (expected / 500).max(8)
}

/// By account, the last slot that was held up for it, and for how many slots it was then still paying for earlier ones.
#[derive(Default)]
pub struct Latecomers(BTreeMap<Account, (Slot, u64)>);

impl Latecomers {
    fn debt(&self, account: Account, slot: Slot) -> u64 {
        match self.0.get(&account) {
            Some(&(last, debt)) if slot <= last => debt,
            Some(&(last, debt)) => (debt + EVERY_SLOTS).saturating_sub(slot.0 - last.0),
            None => 0,
        }
    }

    /// Whether this slot may be held up for it.
    pub fn has_credit(&self, account: Account, slot: Slot) -> bool {
        self.debt(account, slot) <= (AT_ONCE - 1) * EVERY_SLOTS
    }

    /// Whether an earlier slot lately was.
    pub fn is_repeating(&self, account: Account, slot: Slot) -> bool {
        self.debt(account, slot) > 0
    }

    /// Takes note that the slot is held up for these. It is safe to repeat.
    pub fn charge(&mut self, accounts: &[Account], slot: Slot) {
        for &account in accounts {
            self.0.insert(account, (slot, self.debt(account, slot)));
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_market::TraderId;

    use super::*;

    #[test]
    fn an_account_that_is_always_late_is_waited_for_four_times_and_then_in_one_slot_of_32() {
        let (mut latecomers, account) = (Latecomers::default(), Account::Trader(TraderId(0)));
        let waited = (0..100).map(Slot).filter(|&slot| {
            let has_credit = latecomers.has_credit(account, slot);
            (0..2).filter(|_| has_credit).for_each(|_| latecomers.charge(&[account], slot));
            assert_eq!(latecomers.has_credit(account, slot), has_credit);
            has_credit
        });
        assert_eq!(Vec::from_iter(waited.map(|slot| slot.0)), [0, 1, 2, 3, 32, 64, 96]);
    }
}
