//! The client's accounts, and their keys in each epoch.
//!
//! An account costs 28 Diffie-Hellmans an epoch, so a worker makes them while the old epoch's keys are still in use.
//! Every client hears of a committee at the same moment, and thousands may share a machine. So each small wallet waits for its
//! **turn**, a slot in the first half of the notice that follows from its first account's number.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use qm_market::{Account, MakerId, Slot, TraderId};
use qm_mpc::{KeyError, MacKey, MacTable, PairTables, PartyKeys};
use qm_primitives::{NODES, Time};
use qm_protocol::{Action, Committee, Core, Epoch, Event, MAX_NAMED, Secrets, Subject, Urgency, Venue, WorkerId};
use rayon::prelude::*;

use crate::{Client, Note, Out, SetupError};

/// Rayon splits work on accounts no finer than this, so a client with a few accounts stays on its own thread.
pub(crate) const GRAIN: usize = 64;

/// With this many accounts, tables of the public keys' multiples repay their making.
const TABLES_FROM_ACCOUNTS: usize = 64;

/// The client's accounts, in order, so traders come first. Elsewhere an account is its index here.
pub(crate) struct Wallet {
    pub accounts: Vec<Account>,
    pub traders: Vec<TraderId>,
    pub makers: Vec<MakerId>,
    pub secrets: Vec<Secrets>,
}

impl Wallet {
    pub fn new(mut held: Vec<(Account, Secrets)>) -> Self {
        held.sort_by_key(|&(account, _)| account);
        let (accounts, secrets): (Vec<_>, _) = held.into_iter().unzip();
        let trader = |account: &Account| if let Account::Trader(trader) = *account { Some(trader) } else { None };
        let maker = |account: &Account| if let Account::Maker(maker) = *account { Some(maker) } else { None };
        let makers = accounts.iter().filter_map(maker).collect();
        Self { traders: accounts.iter().filter_map(trader).collect(), makers, accounts, secrets }
    }

    /// Checks the accounts against the genesis file. New keys, and accounts that were admitted later, are checked by the relays.
    pub fn check(&self, venue: &Venue, has_new_keys: bool) -> Result<(), SetupError> {
        let genesis = &venue.genesis;
        for (index, (&account, secrets)) in self.accounts.iter().zip(&self.secrets).enumerate() {
            if self.accounts.get(index + 1) == Some(&account) || Subject::Outcomes.stretch(venue, account).is_none() {
                return Err(SetupError::Account(account));
            }
            let listed = match account {
                Account::Trader(trader) => genesis.traders.get(trader.0 as usize),
                Account::Maker(maker) => genesis.makers.get(usize::from(maker.0)),
            };
            let own = (secrets.identity.public(), secrets.exchange.public());
            if !has_new_keys && listed.is_some_and(|(keys, _)| (keys.identity, keys.exchange) != own) {
                return Err(SetupError::Keys(account));
            }
        }
        Ok(())
    }

    pub fn index_of(&self, account: Account) -> Option<usize> {
        self.accounts.binary_search(&account).ok()
    }

    /// Whether all its work stays on one thread.
    fn is_small(&self) -> bool {
        self.accounts.len() < GRAIN
    }

    /// In which of so many slots it makes new keys. Fibonacci hashing spreads any arithmetic series of numbers evenly.
    fn turn_among(&self, slots: u64) -> u64 {
        let number = match self.accounts.first() {
            Some(Account::Trader(trader)) if self.is_small() => trader.0,
            // A large wallet may need all the notice, and makers are few.
            _ => 0,
        };
        u64::from(number.wrapping_mul(0x9e37_79b9)).saturating_mul(slots) >> u32::BITS
    }
}

/// What the wallet's accounts share with one committee.
pub(crate) struct EpochKeys {
    pub committee: Arc<Committee>,
    /// By account.
    pub parties: Vec<PartyKeys>,
    /// By account.
    pub macs: Vec<[MacKey; NODES]>,
}

impl EpochKeys {
    pub fn new(venue: &Venue, wallet: &Wallet, committee: Arc<Committee>) -> Result<Self, KeyError> {
        let many = wallet.accounts.len() >= TABLES_FROM_ACCOUNTS;
        let held = wallet.accounts.par_iter().zip(&wallet.secrets).with_min_len(GRAIN);
        let tables = many.then(|| PairTables::new(&committee.keys)).transpose()?;
        let parties = held.map(|(&account, secrets)| match &tables {
            Some(tables) => Ok(tables.party_keys(venue.matching.party(account), &secrets.exchange)),
            None => PartyKeys::new(&committee.keys, venue.matching.party(account), &secrets.exchange),
        });
        let parties = parties.collect::<Result<_, _>>()?;

        let nodes = committee.nodes.each_ref().map(|node| node.exchange);
        let tables = many.then(|| nodes.iter().map(MacTable::new).collect::<Result<Vec<_>, _>>()).transpose()?;
        let macs = wallet.secrets.par_iter().with_min_len(GRAIN).map(|secrets| {
            let keys = (0..NODES).map(|node| match &tables {
                Some(tables) => Ok(tables[node].mac_key(&venue.id, &secrets.exchange)),
                None => secrets.exchange.mac_key(&venue.id, &nodes[node]),
            });
            keys.collect::<Result<Vec<_>, _>>()?.try_into().map_err(|_| KeyError::Point)
        });
        let macs = macs.collect::<Result<_, _>>()?;
        Ok(Self { committee, parties, macs })
    }
}

/// One epoch's keys, on their way from the worker that made them.
pub struct KeyWork(pub(crate) Arc<EpochKeys>);

impl fmt::Debug for KeyWork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("KeyWork(..)")
    }
}

struct KeyMaker {
    venue: Arc<Venue>,
    wallet: Arc<Wallet>,
    committee: Arc<Committee>,
}

impl Core for KeyMaker {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        if let Event::Start = event {
            out.push(match EpochKeys::new(&self.venue, &self.wallet, self.committee.clone()) {
                Ok(keys) => Action::Report(Note::Internal(KeyWork(Arc::new(keys)))),
                Err(error) => Action::Halt(format!("the ledger certified a committee with a bad key: {error}")),
            });
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

/// The committees that the client has verified.
#[derive(Default)]
pub(crate) struct Epochs(BTreeMap<Epoch, Known>);

struct Known {
    committee: Arc<Committee>,
    /// The slot with whose draft its keys are to be made, once that is settled.
    turn: Option<Slot>,
    /// A worker has been started for it.
    asked: bool,
    keys: Option<Arc<EpochKeys>>,
}

impl Epochs {
    pub fn known(&self) -> impl Iterator<Item = &Committee> {
        self.0.values().map(|known| &*known.committee)
    }

    pub fn committee(&self, epoch: Epoch) -> Option<&Arc<Committee>> {
        Some(&self.0.get(&epoch)?.committee)
    }

    pub fn keys(&self, epoch: Epoch) -> Option<&Arc<EpochKeys>> {
        self.0.get(&epoch)?.keys.as_ref()
    }

    /// The committee that serves `slot`, as far as the client knows.
    pub fn serving(&self, slot: Slot) -> Option<&Arc<Committee>> {
        self.0.values().map(|known| &known.committee).rfind(|committee| committee.first_slot <= slot)
    }

    pub fn keys_for(&self, slot: Slot) -> Option<&Arc<EpochKeys>> {
        self.keys(self.serving(slot)?.epoch)
    }

    pub fn is_making(&self, epoch: Epoch) -> bool {
        self.0.get(&epoch).is_some_and(|known| known.asked && known.keys.is_none())
    }

    pub fn learn(&mut self, committee: &Arc<Committee>) {
        let known = Known { committee: committee.clone(), turn: None, asked: false, keys: None };
        self.0.entry(committee.epoch).or_insert(known);
        if self.0.len() > MAX_NAMED {
            self.0.pop_first();
        }
    }

    pub fn install(&mut self, keys: Arc<EpochKeys>, out: &mut Out) {
        out.push(Action::Stop(WorkerId(keys.committee.epoch.0.into())));
        if let Some(known) = self.0.get_mut(&keys.committee.epoch) {
            known.keys = Some(keys);
        }
    }
}

impl Client {
    /// Has keys made for each committee that serves a slot which is still to be reported, and drops the others'.
    pub(crate) fn provide_keys(&mut self, out: &mut Out) {
        let Self { epochs: Epochs(epochs), venue, wallet, outbox, next, .. } = self;
        let (has_keys, oldest) = (epochs.values().any(|known| known.keys.is_some()), epochs.keys().next().copied());
        // A background worker has a pool of threads, which would cost more than a small wallet's keys do.
        let urgency = if has_keys && !wallet.is_small() { Urgency::Background } else { Urgency::Now };
        let mut superseded = false;
        for (&epoch, known) in epochs.iter_mut().rev() {
            let (slot, first) = (outbox.slot(), known.committee.first_slot);
            let wait = if Some(epoch) == oldest { 0 } else { wallet.turn_among(first.0.saturating_sub(slot.0) / 2) };
            let turn = *known.turn.get_or_insert(Slot(slot.0 + wait));
            // The draft is far from both the packets and the outcomes.
            let is_due = wait == 0 || turn < slot || (turn == slot && outbox.is_drafted());
            if superseded {
                (known.keys, known.asked) = (None, false);
            } else if is_due && !std::mem::replace(&mut known.asked, true) {
                let maker =
                    KeyMaker { venue: venue.clone(), wallet: wallet.clone(), committee: known.committee.clone() };
                out.push(Action::Spawn(WorkerId(epoch.0.into()), urgency, Box::new(maker)));
            }
            superseded |= first <= *next;
        }
    }
}
