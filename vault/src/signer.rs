//! What a signer may sign. The custodian asks the same of its own views.
//!
//! Before any customer's token moves, for each holding:
//!
//! ```text
//! held >= the ledger's total + debited withdrawals not yet sent + deposits refused or not yet taken, and not yet sent
//! ```
//!
//! The two sides are equal unless the custodian has paid in more than it had to.

use std::collections::{BTreeMap, BTreeSet};

use alloy::primitives::{Address, B256, keccak256};
use alloy::sol_types::SolValue;

use crate::contract::Payment;
use crate::{FinalList, LedgerView, Statement, VaultView, WindingUp, Withdrawal, refund_id};

/// Why something is not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Hold {
    #[error("the vault serves venue {0}, which is not this ledger's, nor one that it can succeed")]
    OtherVenue(B256),
    #[error("the ledger has taken arrival {0}, which is not in a final block here: the chain node may be behind")]
    NotFinal(u64),
    #[error(
        "the ledger's arrivals are not the vault's, and arrivals.jsonl does not show how: compare chain nodes, and add the \
         lines of another member's copy"
    )]
    FalseArrivals,
    #[error("the vault is handed to the venue once that has opened")]
    NotBegun,
    #[error("the ledger has withdrawal {0} twice")]
    RepeatedId(B256),
    #[error("the vault holds {held} of holding {holding}, and by the ledger it owes {owed}")]
    Shortfall { holding: u8, held: u128, owed: u128 },
    #[error("this signer's auditor does not vouch for slot {0}")]
    Unaudited(u64),
    #[error("account {0} has no address to pay")]
    NoPayee(B256),
    #[error("the ledger counts on more of the bond in arrival {0} than the vault has")]
    UnbackedBond(u64),
    #[error("the final balances of holding {0} do not add up to the ledger's total")]
    FalseBalances(u8),
    #[error("there is a final list only once the venue is wound up, and the vault is closed in a final block")]
    NotOver,
    #[error("the vault was settled with another list than this ledger gives")]
    OtherList,
}

/// All that one signer has to say now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decision {
    /// To be signed. Each stays here until it has been done in a final block, so one that is undone is brought again.
    pub statements: Vec<Statement>,
    /// What keeps the rest back.
    pub holds: Vec<Hold>,
}

/// Holds the ledger against the vault.
pub fn decide(ledger: &LedgerView, vault: &VaultView) -> Decision {
    let (books, mut decision) = (Books { ledger, vault }, Decision::default());
    if let Err(hold) = books.decide(&mut decision) {
        decision.holds.push(hold);
    }
    decision
}

/// What a closed vault owes. It is the same list whatever has been claimed, so anybody with the ledger can make it again.
pub fn final_list(ledger: &LedgerView, vault: &VaultView) -> Result<FinalList, Hold> {
    let books = Books { ledger, vault };
    if ledger.venue != vault.venue {
        return Err(Hold::OtherVenue(vault.venue));
    }
    books.check_records()?;
    let list = books.final_list(ledger.winding_up.as_ref().filter(|_| vault.is_closed).ok_or(Hold::NotOver)?)?;
    if vault.final_list.is_none_or(|root| root == list.root()) { Ok(list) } else { Err(Hold::OtherList) }
}

/// By holding, how much more the vault owes than it has.
pub(crate) fn shortfalls(ledger: &LedgerView, vault: &VaultView) -> BTreeMap<u8, u128> {
    let books = Books { ledger, vault };
    sums(books.debts()).into_iter().map(|(holding, owed)| (holding, owed.saturating_sub(books.held(holding)))).collect()
}

struct Books<'a> {
    ledger: &'a LedgerView,
    vault: &'a VaultView,
}

impl Books<'_> {
    fn decide(&self, decision: &mut Decision) -> Result<(), Hold> {
        let (ledger, vault, venue) = (self.ledger, self.vault, self.vault.venue);
        let is_successor = !vault.is_closed && ledger.succeeds(venue);
        if ledger.venue != venue && !is_successor {
            return Err(Hold::OtherVenue(venue));
        }
        self.check_records()?;
        if ledger.venue != venue {
            // Only a vault that serves it can return the bonds of a venue that is given up before it opens.
            if ledger.has_not_begun && ledger.winding_up.is_none() {
                return Err(Hold::NotBegun);
            }
            self.check_vouched_before(ledger.first_slot)?;
            self.check_solvent()?;
            self.unbacked_bonds().next().map_or(Ok(()), Err)?;
            decision.statements.push(Statement::Succeed { venue, successor: ledger.venue });
            return Ok(());
        }
        // A false proof is slashed while the audit fails, and perhaps the totals too, so bonds wait for neither.
        decision.statements.extend(self.bond_statements());
        decision.holds.extend(self.unbacked_bonds());
        match &ledger.winding_up {
            _ if vault.final_list.is_some() => {}
            Some(end) if vault.is_closed => {
                decision.statements.push(Statement::Settle { venue, list: self.final_list(end)?.root() });
            }
            None if vault.is_closed => return Err(Hold::NotOver),
            // Closing cannot be undone, so it waits until a list could follow.
            Some(end) => {
                self.final_list(end)?;
                decision.statements.push(Statement::Close { venue });
            }
            None => self.pay(decision)?,
        }
        Ok(())
    }

    fn pay(&self, decision: &mut Decision) -> Result<(), Hold> {
        let venue = self.vault.venue;
        self.check_solvent()?;
        for withdrawal in self.unpaid() {
            match self.payment(withdrawal) {
                Ok(payment) => decision.statements.push(Statement::Pay { venue, payment }),
                Err(hold) => decision.holds.push(hold),
            }
        }
        let taken = self.ledger.taken;
        let refused = self.uncredited().filter(|(number, it)| *number < taken && self.rest(it.id, it.amount) > 0);
        decision.statements.extend(refused.map(|(arrival, _)| Statement::Refund { venue, arrival }));
        Ok(())
    }

    /// Witnesses are not trusted: the arrivals are compared with this signer's own.
    fn check_records(&self) -> Result<(), Hold> {
        if self.ledger.correction.is_none() && !self.ledger.has_taken(&self.vault.arrivals) {
            return Err(self.not_final().unwrap_or(Hold::FalseArrivals));
        }
        let mut ids = BTreeSet::new();
        self.ledger.withdrawals.iter().find(|it| !ids.insert(it.id)).map_or(Ok(()), |it| Err(Hold::RepeatedId(it.id)))
    }

    /// An arrival past the end of the chain's may be false, but far more likely the chain node is behind.
    fn not_final(&self) -> Option<Hold> {
        let arrived = self.vault.arrivals.len() as u64;
        (arrived < self.ledger.taken && !self.vault.is_closed).then_some(Hold::NotFinal(arrived))
    }

    fn check_vouched_before(&self, slot: u64) -> Result<(), Hold> {
        if slot <= self.ledger.vouched_before { Ok(()) } else { Err(Hold::Unaudited(self.ledger.vouched_before)) }
    }

    fn check_solvent(&self) -> Result<(), Hold> {
        self.check_held(self.debts())
    }

    fn debts(&self) -> impl Iterator<Item = (u8, u64)> {
        let totals = (0..=u8::MAX).zip(self.ledger.totals.iter().copied());
        let withdrawals = self.unpaid().map(|it| (it.holding, self.rest(it.id, it.amount)));
        let deposits = self.uncredited().map(|(_, it)| (it.holding, self.rest(it.id, it.amount)));
        totals.chain(withdrawals).chain(deposits)
    }

    fn held(&self, holding: u8) -> u128 {
        self.vault.held.get(usize::from(holding)).copied().unwrap_or(0)
    }

    fn check_held(&self, debts: impl Iterator<Item = (u8, u64)>) -> Result<(), Hold> {
        sums(debts).into_iter().try_for_each(|(holding, owed)| {
            let held = self.held(holding);
            if owed <= held { Ok(()) } else { Err(self.not_final().unwrap_or(Hold::Shortfall { holding, held, owed })) }
        })
    }

    fn rest(&self, id: B256, amount: u64) -> u64 {
        amount.saturating_sub(self.vault.sent_under(id))
    }

    fn unpaid(&self) -> impl Iterator<Item = &Withdrawal> {
        self.ledger.withdrawals.iter().filter(|it| it.debited.is_some() && self.rest(it.id, it.amount) > 0)
    }

    /// The deposits that the ledger has not taken, or has refused, each with its refund.
    fn uncredited(&self) -> impl Iterator<Item = (u64, Payment)> {
        let is_open = |number: u64| number >= self.ledger.taken || self.ledger.refused.contains(&number);
        (0..).zip(&self.vault.arrivals).filter(move |&(number, it)| !it.isBond && is_open(number)).map(
            |(number, it)| {
                (number, Payment { id: refund_id(number), holding: it.holding, amount: it.amount, to: it.payer })
            },
        )
    }

    fn payee(&self, account: B256) -> Result<Address, Hold> {
        self.ledger.payees.get(&account).copied().filter(|it| !it.is_zero()).ok_or(Hold::NoPayee(account))
    }

    fn payment(&self, &Withdrawal { id, account, holding, amount, debited }: &Withdrawal) -> Result<Payment, Hold> {
        if debited.is_none_or(|slot| slot >= self.ledger.vouched_before) {
            return Err(Hold::Unaudited(self.ledger.vouched_before));
        }
        Ok(Payment { id, holding, amount, to: self.payee(account)? })
    }

    fn bond_statements(&self) -> impl Iterator<Item = Statement> {
        let venue = self.vault.venue;
        self.vault.bonds.iter().filter(|&(_, &there)| there > 0).filter_map(move |(&arrival, &there)| {
            // A bond that came too late for a ledger that is over goes back whole.
            if arrival >= self.ledger.taken && self.ledger.winding_up.is_some() && self.vault.is_closed {
                return Some(Statement::Release { venue, arrival, left: there });
            }
            let bond = self.ledger.bonds.get(&arrival)?;
            // Until the vault is closed, members that have wound up can still found a successor, which needs the bonds.
            if bond.is_released && (self.ledger.winding_up.is_none() || self.vault.is_closed) {
                return Some(Statement::Release { venue, arrival, left: bond.left });
            }
            (bond.left < there).then_some(Statement::Slash { venue, arrival, left: bond.left })
        })
    }

    fn unbacked_bonds(&self) -> impl Iterator<Item = Hold> {
        let there = |arrival| self.vault.bonds.get(arrival).copied().unwrap_or(0);
        let unbacked =
            self.ledger.bonds.iter().filter(move |(arrival, it)| !it.is_released && it.left > there(arrival));
        let never_posted = self.ledger.correction.iter().flat_map(|it| &it.false_bonds);
        let unbacked = unbacked.map(|(arrival, _)| arrival).chain(never_posted);
        unbacked.map(|&arrival| self.not_final().unwrap_or(Hold::UnbackedBond(arrival)))
    }

    fn final_list(&self, end: &WindingUp) -> Result<FinalList, Hold> {
        self.check_vouched_before(end.end_slot)?;
        let mut differences = sums((0..=u8::MAX).zip(self.ledger.totals.iter().copied()));
        for (holding, sum) in sums(end.balances.iter().map(|it| (it.holding, it.amount))) {
            let total = differences.entry(holding).or_default();
            *total = total.abs_diff(sum);
        }
        if let Some((&holding, _)) = differences.iter().find(|&(_, &difference)| difference > 0) {
            return Err(Hold::FalseBalances(holding));
        }

        // Each sum is at most its holding's total, so it fits.
        let mut balances = BTreeMap::<(B256, u8), u64>::new();
        for it in &end.balances {
            *balances.entry((it.account, it.holding)).or_default() += it.amount;
        }
        // A debit that was paid and then voided is back in the balance.
        for void in self.ledger.withdrawals.iter().filter(|it| it.debited.is_none()) {
            let balance = balances.entry((void.account, void.holding)).or_default();
            *balance = balance.saturating_sub(self.vault.sent_under(void.id));
        }

        // What has been paid is listed too, and the contract refuses it.
        let debited = self.ledger.withdrawals.iter().filter(|it| it.debited.is_some());
        let mut payments = debited.map(|it| self.payment(it)).collect::<Result<Vec<_>, _>>()?;
        payments.extend(self.uncredited().map(|(_, refund)| refund));
        for ((account, holding), amount) in balances.into_iter().filter(|&(_, amount)| amount > 0) {
            let id = keccak256((B256::right_padding_from(b"balances"), account, u16::from(holding)).abi_encode());
            payments.push(Payment { id, holding, amount, to: self.payee(account)? });
        }
        if self.vault.final_list.is_none() {
            self.check_held(payments.iter().map(|it| (it.holding, self.rest(it.id, it.amount))))?;
        }
        Ok(FinalList::new(payments))
    }
}

fn sums(amounts: impl Iterator<Item = (u8, u64)>) -> BTreeMap<u8, u128> {
    let mut sums = BTreeMap::new();
    for (holding, amount) in amounts {
        *sums.entry(holding).or_default() += u128::from(amount);
    }
    sums
}
