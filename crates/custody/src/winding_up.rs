//! What the custodian has left to pay when the venue is over.
//!
//! All that came in is in a final balance, is owed, or has been paid. For each holding:
//!
//! ```text
//! opening + deposits = balances + owed + vouchers + paid - overpaid
//! ```
//!
//! The venue cannot know which vouchers the bank has paid, and need not: each is paid once under its id. `paid` is from before
//! vouchers. A withdrawal that had either, and was then voided by a halt, is back in its owner's balance, and is taken off that again. What
//! the balance does not cover was overpaid.

use std::collections::BTreeMap;

use qm_ledger::SettledTransfer;
use qm_market::{Account, Balances, Direction, Holding, Slot, Transfer};

use crate::{Fate, Item, Review, Told};

/// The final accounts. Whether they may be paid out is for [`Review::may_pay`] to say.
#[derive(Debug)]
pub struct WindingUp {
    /// What each account is to be given, besides what is owed for its transfers.
    pub balances: BTreeMap<Account, Balances>,
    /// Every transfer, by number.
    pub transfers: Vec<(Item, Settlement)>,
    /// For each holding.
    pub sums: BTreeMap<Holding, Sums>,
}

/// Where a transfer's money is at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settlement {
    /// A deposit that is in the balances.
    Credited,
    /// A withdrawal that was debited in this slot and not paid, or with no slot a deposit that was never applied.
    Owed(Option<Slot>),
    /// A withdrawal that was debited in this slot, and has a voucher or was paid.
    Paid(Slot),
    /// The same, and then voided.
    Recovered {
        /// What is taken off its owner's balance.
        taken: u64,
        /// What that balance did not cover.
        short: u64,
    },
    /// A withdrawal that moved nothing.
    Nothing,
}

/// The terms of one holding's sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the sum at the top of this file names them")]
pub struct Sums {
    pub opening: u64,
    pub deposits: u64,
    pub balances: u64,
    pub owed: u64,
    pub vouchers: u64,
    pub paid: u64,
    pub overpaid: u64,
}

impl Sums {
    /// Whether all that came in is accounted for.
    pub fn add_up(&self) -> bool {
        self.opening + self.deposits + self.overpaid == self.balances + self.owed + self.vouchers + self.paid
    }
}

impl WindingUp {
    /// Takes the balances of the last result, and the verdicts that only the operators' shares could show.
    pub fn new(review: &Review<'_>, held: &[(Account, Balances)], late_verdicts: &[SettledTransfer]) -> Self {
        let genesis = &review.ledger.venue().genesis;
        let opening = |holding| (holding, Sums { opening: genesis.total(holding), ..Sums::default() });
        let sums = Holding::all(genesis.limits.assets).map(opening).collect();
        let mut wound = Self { balances: held.iter().cloned().collect(), transfers: Vec::new(), sums };
        for mut item in review.items() {
            if let Some(late) = late_verdicts.iter().find(|late| late.instructed == item.instructed) {
                item.fate = Fate::of(late);
            }
            let settlement = wound.settle(&item);
            wound.transfers.push((item, settlement));
        }
        for (&holding, sums) in &mut wound.sums {
            sums.balances = wound.balances.values().map(|held| held.get(holding)).sum();
        }
        wound
    }

    fn settle(&mut self, item: &Item) -> Settlement {
        let Transfer { account, holding, amount, direction } = item.instructed.transfer;
        let settlement = match (direction, item.fate, item.told) {
            (Direction::Deposit, Fate::Done(_), _) => Settlement::Credited,
            (Direction::Deposit, ..) => Settlement::Owed(None),
            (Direction::Withdrawal, Fate::Done(slot), Told::Nobody) => Settlement::Owed(Some(slot)),
            (Direction::Withdrawal, Fate::Done(slot), _) => Settlement::Paid(slot),
            (Direction::Withdrawal, _, Told::Nobody) => Settlement::Nothing,
            (Direction::Withdrawal, ..) => {
                let held = self.balances.entry(account).or_default();
                let taken = held.get(holding).min(amount);
                held.set(holding, held.get(holding) - taken);
                Settlement::Recovered { taken, short: amount - taken }
            }
        };
        let sums = self.sums.entry(holding).or_default();
        if direction == Direction::Deposit {
            sums.deposits += amount;
        }
        let gone = if item.told == Told::ByVoucher { &mut sums.vouchers } else { &mut sums.paid };
        match settlement {
            Settlement::Owed(_) => sums.owed += amount,
            Settlement::Paid(_) => *gone += amount,
            Settlement::Recovered { short, .. } => (*gone, sums.overpaid) = (*gone + amount, sums.overpaid + short),
            Settlement::Credited | Settlement::Nothing => {}
        }
        settlement
    }
}
