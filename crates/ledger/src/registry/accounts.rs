//! The custodian's instructions: accounts, and the public movements of money in and out of them.
//!
//! A hidden balance cannot overflow as long as the venue's total of that holding is in bounds. So a deposit counts
//! towards the total as soon as it is queued, and a withdrawal only once it is known to have taken effect.
//!
//! A transfer's verdict is kept until the custodian has said that it is in its own books, and no halt can take it back.
//! So every verdict is at all times on the ledger or in those books, and the ledger's state stays small.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Direction, Holding, MakerId, Slot, TraderId, Transfer};
use qm_primitives::{Signature, Signed, Time, VerifyingKey};
use qm_protocol::{AccountKeys, Command, Epoch, Genesis, Instruction, Roster, Venue, estate};
pub use qm_protocol::{Instructed, SettledTransfer};

use super::Registry;
use crate::context::Effect;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};

pub(super) const MAX_QUEUED_TRANSFERS: usize = 4096;
/// So many are kept even when they are booked, for books that are put back from a recent backup.
const KEPT_SETTLED_TRANSFERS: usize = 1024;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Accounts {
    /// Those admitted since the genesis file.
    traders: Arc<Vec<AccountKeys>>,
    makers: Arc<Vec<AccountKeys>>,
    next_instruction: u64,
    totals: BTreeMap<Holding, u64>,
    queued: Vec<Instructed>,
    /// The verdicts in the order that they were given, but for the first `forgotten`.
    settled: Arc<VecDeque<SettledTransfer>>,
    forgotten: u64,
    /// How many verdicts, from the first, the custodian has in its own books.
    booked: u64,
}

impl Accounts {
    pub fn new(genesis: &Genesis) -> Self {
        let mut accounts = Self {
            traders: Arc::default(),
            makers: Arc::default(),
            next_instruction: 0,
            totals: Holding::all(genesis.limits.assets).map(|holding| (holding, genesis.total(holding))).collect(),
            queued: Vec::new(),
            settled: Arc::default(),
            forgotten: 0,
            booked: 0,
        };
        if let Some(estate::Estate { money, end, since_format_3, .. }) = genesis.predecessor.as_deref() {
            accounts.totals.extend(money.totals.iter().map(|total| (total.holding, total.now)));
            (accounts.next_instruction, accounts.queued) = (end.next_instruction, money.queued.clone());
            accounts.settled = Arc::new(money.settled.iter().copied().collect());
            accounts.forgotten = money.forgotten;
            // Older books have verdicts, and none of the vouchers' records that now go with them.
            accounts.booked = if since_format_3.transfers.is_some() { money.booked } else { money.forgotten };
        }
        accounts
    }
}

impl Registry {
    /// How many accounts have been admitted.
    pub fn roster(&self, venue: &Venue) -> Roster {
        let (genesis, later) = (&venue.genesis, &self.accounts);
        Roster {
            traders: (genesis.traders.len() + later.traders.len()) as u32,
            makers: (genesis.makers.len() + later.makers.len()) as u16,
        }
    }

    /// An account's latest public keys.
    pub fn account<'a>(&'a self, venue: &'a Venue, account: Account) -> Option<&'a AccountKeys> {
        self.account_in(venue, account, Epoch(u32::MAX))
    }

    /// Those that it came with.
    pub(super) fn first_keys<'a>(&'a self, venue: &'a Venue, account: Account) -> Option<&'a AccountKeys> {
        let (first, later, index) = match account {
            Account::Trader(id) => (&venue.genesis.traders, &self.accounts.traders, id.0 as usize),
            Account::Maker(id) => (&venue.genesis.makers, &self.accounts.makers, id.0.into()),
        };
        first.get(index).map(|(keys, _)| keys).or_else(|| later.get(index - first.len()))
    }

    /// Every account, traders first.
    pub fn accounts<'a>(&'a self, venue: &'a Venue) -> impl Iterator<Item = (Account, &'a AccountKeys)> {
        let roster = self.roster(venue);
        let traders = (0..roster.traders).map(|id| Account::Trader(TraderId(id)));
        let makers = (0..roster.makers).map(|id| Account::Maker(MakerId(id)));
        traders.chain(makers).filter_map(|account| Some((account, self.account(venue, account)?)))
    }

    /// The number that the custodian's next instruction must have.
    pub fn next_instruction(&self) -> u64 {
        self.accounts.next_instruction
    }

    /// The venue's total of a holding, queued deposits included.
    pub fn total(&self, holding: Holding) -> u64 {
        self.accounts.totals.get(&holding).copied().unwrap_or(0)
    }

    /// The transfers that no final result has applied, oldest first.
    pub fn queued_transfers(&self) -> &[Instructed] {
        &self.accounts.queued
    }

    /// What became of the latest transfers, oldest first.
    pub fn settled_transfers(&self) -> impl DoubleEndedIterator<Item = &SettledTransfer> {
        self.accounts.settled.iter()
    }

    /// How many verdicts were given before those. They are in the custodian's books.
    pub fn forgotten_transfers(&self) -> u64 {
        self.accounts.forgotten
    }

    /// The custodian's side of the ledger, for a successor.
    pub fn money(&self, genesis: &Genesis) -> estate::Money {
        let Accounts { totals, queued, settled, forgotten, booked, .. } = &self.accounts;
        let total = |(&holding, &now)| estate::Total { holding, opening: genesis.total(holding), now };
        estate::Money {
            totals: totals.iter().map(total).collect(),
            queued: queued.clone(),
            settled: settled.iter().copied().collect(),
            forgotten: *forgotten,
            booked: *booked,
            unpaid: genesis.predecessor.iter().flat_map(|estate| estate.money.unpaid.clone()).collect(),
        }
    }

    /// Forgets old verdicts that the custodian has booked. A halt can still undo the results from `undoable_from` on.
    pub fn prune_transfers(&mut self, undoable_from: impl FnOnce() -> Slot) {
        let Accounts { settled, forgotten, booked, .. } = &mut self.accounts;
        let spare =
            settled.len().saturating_sub(KEPT_SETTLED_TRANSFERS).min(booked.saturating_sub(*forgotten) as usize);
        if spare == 0 {
            return;
        }
        let undoable_from = undoable_from();
        let is_over = |it: &&SettledTransfer| it.slot < undoable_from && !self.names.awaits_countersignature(it);
        let count = settled.iter().take(spare).take_while(is_over).count();
        if count > 0 {
            Arc::make_mut(settled).drain(..count).for_each(|old| self.names.forget(&old.instructed));
            *forgotten += count as u64;
        }
    }

    /// The oldest transfers that one run can apply, after the runs that have `earlier` ones. Those for one balance keep
    /// their order.
    pub fn next_transfers(&self, roster: Roster, most: usize, earlier: &[u64]) -> Vec<Instructed> {
        let mut taken: Vec<Instructed> = Vec::new();
        let left = self.accounts.queued.iter().filter(|queued| !earlier.contains(&queued.sequence));
        for queued in left.filter(|queued| roster.covers(queued.transfer.account)) {
            if taken.len() < most && !taken.iter().any(|it| it.transfer.clashes_with(&queued.transfer)) {
                taken.push(*queued);
            }
        }
        taken
    }

    /// A final result has applied these.
    pub fn dequeue(&mut self, applied: &[Instructed]) {
        self.accounts.queued.retain(|queued| !applied.contains(queued));
    }

    /// No balance exceeds the venue's total, so a result that covers more is false, whatever the nodes have signed.
    pub fn settle(&mut self, mut settled: SettledTransfer) {
        let Transfer { holding, amount, direction, .. } = settled.instructed.transfer;
        if settled.took_effect && direction == Direction::Withdrawal {
            let total = self.accounts.totals.get_mut(&holding).expect("only a listed holding is transferred");
            match total.checked_sub(amount) {
                Some(left) => {
                    *total = left;
                    self.names.complete(settled.instructed.sequence, &self.posts.auditors);
                }
                None => settled.took_effect = false,
            }
        }
        self.note_verdict(&settled);
        Arc::make_mut(&mut self.accounts.settled).push_back(settled);
    }

    /// For one that came through the vault.
    pub(super) fn queue_deposit(&mut self, deposit: Instructed) {
        *self.accounts.totals.entry(deposit.transfer.holding).or_default() += deposit.transfer.amount;
        self.accounts.queued.push(deposit.arriving_before(self.accounts.next_instruction));
    }

    /// Puts the transfers of void results back in the queue, which then holds all that the final balances lack.
    pub(super) fn take_back(&mut self, void_from: Slot, unsettled: &[Instructed]) {
        let Accounts { totals, queued, settled, booked, .. } = &mut self.accounts;
        // The verdicts that are left move up, so the custodian's count no longer names them. None is forgotten from now on.
        *booked = 0;
        for void in settled.iter().filter(|settled| settled.slot >= void_from) {
            let Transfer { holding, amount, direction, .. } = void.instructed.transfer;
            if void.took_effect && direction == Direction::Withdrawal {
                *totals.entry(holding).or_default() += amount;
            }
            queued.push(void.instructed);
        }
        Arc::make_mut(settled).retain(|settled| settled.slot < void_from);
        queued.extend(unsettled);
        queued.sort_by_key(Instructed::order);
        queued.dedup();
    }

    /// Links are authenticated by identity key, so no two parties may share one.
    pub fn key_is_taken(&self, venue: &Venue, key: &VerifyingKey) -> bool {
        let (genesis, posts) = (&venue.genesis, &self.posts);
        self.operators.contains(key)
            || genesis.validators.iter().any(|endpoint| endpoint.key == *key)
            || posts.relays.serving(genesis).any(|(_, endpoint)| endpoint.key == *key)
            || [posts.custodian, posts.price_source]
                .iter()
                .chain(&posts.trustee)
                .chain(&posts.auditors)
                .chain(&posts.revoked)
                .any(|it| it == key)
            || self.all_account_keys(venue).any(|keys| keys.identity == *key)
    }

    /// Those that accounts have, have had, or have notice of.
    fn all_account_keys<'a>(&'a self, venue: &'a Venue) -> impl Iterator<Item = &'a AccountKeys> {
        let (later, measures) = (&self.accounts, &self.measures);
        let new = measures.notices.values().map(|(_, new)| new).chain(measures.rekeyed.values()).map(|new| &new.keys);
        let first = venue.genesis.accounts().map(|(_, (keys, _))| keys).chain(venue.replaced_keys());
        first.chain(&*later.traders).chain(&*later.makers).chain(new)
    }

    pub fn check_instruction(
        &self,
        venue: &Venue,
        now: Time,
        time_of_day: Time,
        signed: &Signed<Instruction>,
        consents: &[Signature],
    ) -> Checked {
        let instruction = &signed.body;
        obsolete_if(
            instruction.sequence < self.next_instruction(),
            "an instruction with that number has been applied",
        )?;
        let by_custodian = signed.verify(&venue.id, &self.posts.custodian).is_ok();
        valid_if(by_custodian, "the instruction is not signed by the custodian")?;
        early_if(instruction.sequence > self.next_instruction(), "an instruction with a lower number is missing")?;
        self.check_with_vault(venue, &instruction.command)?;
        match &instruction.command {
            Command::Admit(account, keys) => self.check_admission(venue, *account, keys),
            Command::Deposit(it) => self.names.check_deposit(it).and(self.check_transfer(venue, &it.transfer())),
            Command::Withdraw(it) => {
                self.names.check_withdrawal(it, time_of_day).and(self.check_transfer(venue, &it.transfer()))
            }
            Command::SetFloor(traders) => self.check_floor(venue, *traders),
            Command::NewEpoch(newcomers) => self.check_new_epoch(venue, newcomers),
            Command::Measure(measure) => self.check_measure(venue, now, measure),
            Command::FixPayout(_) => Ok(()),
        }?;
        self.check_consents(venue, instruction, consents)
    }

    fn check_admission(&self, venue: &Venue, account: Account, keys: &AccountKeys) -> Checked {
        let (roster, shape) = (self.roster(venue), &venue.genesis.shape);
        let (next, has_room) = match account {
            Account::Trader(_) => (Account::Trader(TraderId(roster.traders)), roster.traders < shape.traders),
            Account::Maker(_) => (Account::Maker(MakerId(roster.makers)), roster.makers < shape.makers),
        };
        valid_if(has_room, "the venue has no room for another account of that kind")?;
        valid_if(account == next, &format!("the next account of that kind is {next}"))?;
        self.check_account_keys(venue, keys)
    }

    pub(super) fn check_account_keys(&self, venue: &Venue, keys: &AccountKeys) -> Checked {
        valid_if(keys.verify().is_ok(), "the account has not shown that it holds its exchange key")?;
        let shared = self.key_is_taken(venue, &keys.identity)
            || self.all_account_keys(venue).any(|it| it.exchange == keys.exchange);
        valid_if(!shared, "those keys are registered already")
    }

    pub(super) fn check_transfer(&self, venue: &Venue, transfer: &Transfer) -> Checked {
        let Transfer { account, holding, amount, direction } = *transfer;
        valid_if(self.account(venue, account).is_some(), &format!("there is no {account}"))?;
        valid_if(self.accounts.totals.contains_key(&holding), &format!("{holding} is not listed"))?;
        match (holding, direction) {
            (Holding::Lots(asset), Direction::Deposit) => self.check_staying(venue, asset)?,
            (Holding::Lots(asset), Direction::Withdrawal) => self.check_listed(venue, asset)?,
            (Holding::Cash, _) => {}
        }
        let most = holding.bound() - 1 - if direction == Direction::Deposit { self.total(holding) } else { 0 };
        let name = match holding {
            Holding::Cash => "cash",
            Holding::Lots(asset) => self.catalog.symbols(&venue.genesis).nth(asset.index()).unwrap_or_default(),
        };
        valid_if(amount > 0, &format!("the amount of {name} must be more than 0"))?;
        valid_if(amount <= most, &format!("the venue cannot hold so much {name}, in all its accounts together"))?;
        early_if(self.queued_transfers().len() >= MAX_QUEUED_TRANSFERS, "too many transfers are waiting")
    }

    pub fn record_instruction(&mut self, venue: &Venue, now: Time, instruction: &Instruction, out: &mut Vec<Effect>) {
        let accounts = &mut self.accounts;
        let Instruction { sequence, command, memo } = instruction;
        accounts.next_instruction += 1;
        let given = accounts.forgotten + accounts.settled.len() as u64;
        accounts.booked = accounts.booked.max(memo.booked.min(given));
        accounts.queued.extend(instruction.instructed());
        match command {
            Command::Admit(Account::Trader(_), keys) => Arc::make_mut(&mut accounts.traders).push(keys.clone()),
            Command::Admit(Account::Maker(_), keys) => Arc::make_mut(&mut accounts.makers).push(keys.clone()),
            Command::Deposit(deposit) => {
                *accounts.totals.entry(deposit.holding).or_default() += deposit.amount;
                self.names.record_deposit(deposit);
            }
            Command::Withdraw(withdrawal) => self.names.record_withdrawal(venue, *sequence, withdrawal),
            Command::NewEpoch(newcomers) => self.record_rotation(newcomers, out),
            Command::SetFloor(traders) => self.record_floor(venue, now, *traders, out),
            Command::Measure(measure) => self.record_measure(venue, now, *sequence, measure),
            Command::FixPayout(payout) => self.record_payout(payout),
        }
    }
}
