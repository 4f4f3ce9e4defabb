//! The custodian's instructions: accounts, and the public movements of money in and out of them.
//!
//! A hidden balance cannot overflow as long as the venue's total of that holding is in bounds. So a deposit counts
//! towards the total as soon as it is queued, and a withdrawal only once it is known to have taken effect.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Direction, Holding, MakerId, Slot, TraderId, Transfer};
use qm_primitives::{Signature, Signed, VerifyingKey};
use qm_protocol::{AccountKeys, Command, Genesis, Instruction, Roster};

use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Ledger, Rejection};

const MAX_QUEUED_TRANSFERS: usize = 4096;
const KEPT_SETTLED_TRANSFERS: usize = 1024;

/// A transfer, and the number of the instruction that ordered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instructed {
    /// The instruction's number.
    pub sequence: u64,
    /// What it ordered.
    pub transfer: Transfer,
}

/// What became of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettledTransfer {
    /// What was ordered.
    pub instructed: Instructed,
    /// The slot whose run applied it.
    pub slot: Slot,
    /// False for a withdrawal that the balance did not cover.
    pub took_effect: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accounts {
    /// Those admitted since the genesis file.
    traders: Arc<Vec<AccountKeys>>,
    makers: Arc<Vec<AccountKeys>>,
    next_instruction: u64,
    totals: BTreeMap<Holding, u64>,
    queued: Vec<Instructed>,
    settled: VecDeque<SettledTransfer>,
}

impl Accounts {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            traders: Arc::default(),
            makers: Arc::default(),
            next_instruction: 0,
            totals: Holding::all(genesis.limits.assets).map(|holding| (holding, genesis.total(holding))).collect(),
            queued: Vec::new(),
            settled: VecDeque::new(),
        }
    }

    /// The oldest transfers that one run can apply, after the runs that have `earlier` ones. Those for one balance keep
    /// their order.
    pub fn next_transfers(&self, roster: Roster, most: usize, earlier: &[u64]) -> Vec<Instructed> {
        let mut taken: Vec<Instructed> = Vec::new();
        let left = self.queued.iter().filter(|queued| !earlier.contains(&queued.sequence));
        for queued in left.filter(|queued| roster.covers(queued.transfer.account)) {
            if taken.len() < most && !taken.iter().any(|it| it.transfer.clashes_with(&queued.transfer)) {
                taken.push(*queued);
            }
        }
        taken
    }

    /// A final result has applied these.
    pub fn dequeue(&mut self, applied: &[Instructed]) {
        self.queued.retain(|queued| !applied.contains(queued));
    }

    pub fn settle(&mut self, settled: SettledTransfer) {
        let Transfer { holding, amount, direction, .. } = settled.instructed.transfer;
        if settled.took_effect && direction == Direction::Withdrawal {
            self.totals.entry(holding).and_modify(|total| *total = total.saturating_sub(amount));
        }
        if self.settled.len() == KEPT_SETTLED_TRANSFERS {
            self.settled.pop_front();
        }
        self.settled.push_back(settled);
    }
}

impl Ledger {
    /// How many accounts have been admitted.
    pub fn roster(&self) -> Roster {
        let (genesis, later) = (&self.venue.genesis, &self.state.accounts);
        Roster {
            traders: (genesis.traders.len() + later.traders.len()) as u32,
            makers: (genesis.makers.len() + later.makers.len()) as u16,
        }
    }

    /// An account's public keys.
    pub fn account(&self, account: Account) -> Option<&AccountKeys> {
        let (first, later, index) = match account {
            Account::Trader(id) => (&self.venue.genesis.traders, &self.state.accounts.traders, id.0 as usize),
            Account::Maker(id) => (&self.venue.genesis.makers, &self.state.accounts.makers, id.0.into()),
        };
        first.get(index).map(|(keys, _)| keys).or_else(|| later.get(index - first.len()))
    }

    /// Every account, traders first.
    pub fn accounts(&self) -> impl Iterator<Item = (Account, &AccountKeys)> {
        let roster = self.roster();
        let traders = (0..roster.traders).map(|id| Account::Trader(TraderId(id)));
        let makers = (0..roster.makers).map(|id| Account::Maker(MakerId(id)));
        traders.chain(makers).filter_map(|account| Some((account, self.account(account)?)))
    }

    /// The number that the custodian's next instruction must have.
    pub fn next_instruction(&self) -> u64 {
        self.state.accounts.next_instruction
    }

    /// The venue's total of a holding, queued deposits included.
    pub fn total(&self, holding: Holding) -> u64 {
        self.state.accounts.totals.get(&holding).copied().unwrap_or(0)
    }

    /// The transfers that no final result has applied, oldest first.
    pub fn queued_transfers(&self) -> &[Instructed] {
        &self.state.accounts.queued
    }

    /// What became of the latest transfers, oldest first.
    pub fn settled_transfers(&self) -> impl DoubleEndedIterator<Item = &SettledTransfer> {
        self.state.accounts.settled.iter()
    }

    /// Links are authenticated by identity key, so no two parties may share one.
    pub(crate) fn key_is_taken(&self, key: &VerifyingKey) -> bool {
        let genesis = &self.venue.genesis;
        self.bond(key).is_some()
            || genesis.validators.iter().chain(&genesis.relays).any(|endpoint| endpoint.key == *key)
            || self.accounts().any(|(_, keys)| keys.identity == *key)
    }

    pub(crate) fn check_instruction(&self, signed: &Signed<Instruction>, consents: &[Signature]) -> Checked {
        let instruction = &signed.body;
        obsolete_if(
            instruction.sequence < self.next_instruction(),
            "an instruction with that number has been applied",
        )?;
        let by_custodian = signed.verify(&self.venue.id, &self.venue.genesis.custodian).is_ok();
        valid_if(by_custodian, "the instruction is not signed by the custodian")?;
        early_if(instruction.sequence > self.next_instruction(), "an instruction with a lower number is missing")?;
        let must_consent = match &instruction.command {
            Command::Admit(account, keys) => self.check_admission(*account, keys).map(|()| Vec::new())?,
            Command::Transfer(transfer) => self.check_transfer(transfer)?.into_iter().collect(),
            Command::NewEpoch(newcomers) => {
                self.check_new_epoch(newcomers)?;
                newcomers.iter().map(|(_, operator)| operator.endpoint.key).collect()
            }
        };
        let consented =
            |(key, signature): (&VerifyingKey, _)| key.verify(&self.venue.id, instruction, signature).is_ok();
        valid_if(
            consents.len() == must_consent.len() && must_consent.iter().zip(consents).all(consented),
            "a withdrawal needs its owner's signature, a new epoch each newcomer's, and nothing else any",
        )
    }

    fn check_admission(&self, account: Account, keys: &AccountKeys) -> Checked {
        let (roster, shape) = (self.roster(), &self.venue.genesis.shape);
        let (next, has_room) = match account {
            Account::Trader(_) => (Account::Trader(TraderId(roster.traders)), roster.traders < shape.traders),
            Account::Maker(_) => (Account::Maker(MakerId(roster.makers)), roster.makers < shape.makers),
        };
        valid_if(has_room, "the venue has no room for another account of that kind")?;
        valid_if(account == next, &format!("the next account of that kind is {next}"))?;
        valid_if(keys.verify().is_ok(), "the account has not shown that it holds its exchange key")?;
        let shared = self.key_is_taken(&keys.identity) || self.accounts().any(|(_, it)| it.exchange == keys.exchange);
        valid_if(!shared, "those keys are registered already")
    }

    /// Gives the key of the owner, if it must consent.
    fn check_transfer(&self, transfer: &Transfer) -> Checked<Option<VerifyingKey>> {
        let Transfer { account, holding, amount, direction } = *transfer;
        let owner = self.account(account).ok_or_else(|| Rejection::Invalid(format!("there is no {account}")))?;
        valid_if(self.state.accounts.totals.contains_key(&holding), &format!("{holding} is not listed"))?;
        let most = holding.bound() - 1 - if direction == Direction::Deposit { self.total(holding) } else { 0 };
        valid_if((1..=most).contains(&amount), &format!("the amount of {holding} must be from 1 to {most}"))?;
        early_if(self.queued_transfers().len() >= MAX_QUEUED_TRANSFERS, "too many transfers are waiting")?;
        Ok((direction == Direction::Withdrawal).then_some(owner.identity))
    }

    pub(crate) fn record_instruction(&mut self, instruction: &Instruction) {
        let accounts = &mut self.state.accounts;
        accounts.next_instruction += 1;
        match &instruction.command {
            Command::Admit(Account::Trader(_), keys) => Arc::make_mut(&mut accounts.traders).push(keys.clone()),
            Command::Admit(Account::Maker(_), keys) => Arc::make_mut(&mut accounts.makers).push(keys.clone()),
            Command::Transfer(transfer) => {
                if transfer.direction == Direction::Deposit {
                    *accounts.totals.entry(transfer.holding).or_default() += transfer.amount;
                }
                accounts.queued.push(Instructed { sequence: instruction.sequence, transfer: *transfer });
            }
            Command::NewEpoch(newcomers) => self.record_new_epoch(newcomers),
        }
    }
}
