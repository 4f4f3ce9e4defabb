//! Halted assets, frozen accounts, and accounts' new keys.
//!
//! An account's pads and outcome masks are agreed between its key and an epoch's. So a new key is only for epochs that
//! are appointed after its notice has ended, and opens nothing of earlier ones. The ledger starts one at once, and
//! until that serves, the account is left out of the slots as a frozen one is.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use qm_market::{Account, Slot};
use qm_primitives::{Signed, Time, VerifyingKey};
use qm_protocol::{AccountKeys, Bulletin, Epoch, Measure, Measures, NewKey, Standing, Venue, Veto};

use super::Registry;
use super::epochs::Departure;
use crate::rejection::{Checked, obsolete_if, valid_if};

/// These bound what every client is sent.
const MAX_FROZEN: usize = 1024;
const MAX_NOTICES: usize = 256;
const MAX_REKEYED: usize = 4096;
const STANDING_EVERY_SLOTS: u64 = 8;
/// Nodes may have taken packets for the open slot and the next.
pub(super) const FREEZE_AFTER_SLOTS: u64 = 2;

impl Registry {
    /// The keys that an account has in an epoch.
    pub fn account_in<'a>(&'a self, venue: &'a Venue, account: Account, epoch: Epoch) -> Option<&'a AccountKeys> {
        let new = self.measures.rekeyed.range((account, Epoch(0))..=(account, epoch)).next_back();
        new.map(|(_, new)| &new.keys).or_else(|| self.first_keys(venue, account))
    }

    /// The account that has or had this identity key, and for which epochs.
    pub fn tenure(&self, venue: &Venue, key: &VerifyingKey) -> Option<(Account, Range<Epoch>)> {
        let rekeyed = &self.measures.rekeyed;
        let is_first = |account: &Account| self.first_keys(venue, *account).is_some_and(|it| it.identity == *key);
        let (account, from) = match rekeyed.iter().find(|(_, new)| new.keys.identity == *key) {
            Some((&given, _)) => given,
            None => (self.accounts(venue).map(|(account, _)| account).find(is_first)?, Epoch(0)),
        };
        let next = rekeyed.range((account, Epoch(from.0 + 1))..=(account, Epoch(u32::MAX))).next();
        Some((account, from..next.map_or(Epoch(u32::MAX), |(&(_, until), _)| until)))
    }

    /// The new keys that this venue has given, as far as an epoch.
    pub fn rekeyed_by(&self, venue: &Venue, epoch: Epoch) -> Vec<(Account, Epoch)> {
        self.measures.rekeyed.keys().copied().filter(|&(_, from)| venue.first_epoch() < from && from <= epoch).collect()
    }

    /// The accounts that take no part in a slot.
    pub fn barred(&self, slot: Slot) -> BTreeSet<Account> {
        let frozen = self.measures.frozen.iter().filter(|&(_, &from)| from <= slot).map(|(&account, _)| account);
        let is_leaving =
            |(account, (ends, _)): &(&Account, &(Slot, _))| matches!(account, Account::Maker(_)) && *ends <= slot;
        let leaving = self.measures.notices.iter().filter(is_leaving).map(|(&account, _)| account);
        frozen.chain(leaving).chain(self.between_keys(slot)).collect()
    }

    /// Those of them that wait for the epoch of a new key.
    pub fn between_keys(&self, slot: Slot) -> impl Iterator<Item = Account> {
        let waiting = self.measures.rekeyed.keys().filter(move |&&(_, from)| self.epoch_of(slot).epoch < from);
        waiting.map(|&(account, _)| account)
    }

    /// What goes with this slot's verdict.
    pub fn standing(&self, slot: Slot) -> Option<Bulletin> {
        let Measures { halted, frozen, notices, .. } = &*self.measures;
        (self.has_standing && slot.0.is_multiple_of(STANDING_EVERY_SLOTS)).then(|| {
            Bulletin::Standing(Arc::new(Standing {
                slot,
                halted: halted.iter().copied().collect(),
                frozen: frozen.keys().copied().collect(),
                notices: notices.iter().map(|(&account, &(ends, _))| (account, ends)).collect(),
                rekeyed: self.between_keys(slot).collect(),
                relays: self.posts.relays.clone(),
                catalog: self.catalog.since(slot),
            }))
        })
    }

    pub(super) fn check_measure(&self, venue: &Venue, now: Time, measure: &Measure) -> Checked {
        let Measures { halted, frozen, notices, .. } = &*self.measures;
        let exists = |account| valid_if(self.account(venue, account).is_some(), &format!("there is no {account}"));
        match measure {
            Measure::HaltAsset(asset) => {
                self.check_listed(venue, *asset)?;
                valid_if(!halted.contains(asset), "that asset is halted already")
            }
            Measure::ResumeAsset(asset) => valid_if(halted.contains(asset), "that asset is not halted"),
            Measure::Freeze(account) => {
                exists(*account)?;
                valid_if(!frozen.contains_key(account), "that account is frozen already")?;
                valid_if(frozen.len() < MAX_FROZEN, &format!("at most {MAX_FROZEN} accounts can be frozen"))
            }
            Measure::Thaw(account) => valid_if(frozen.contains_key(account), "that account is not frozen"),
            Measure::Rekey(account, keys) => {
                exists(*account)?;
                let mut given = self.rekeyed_by(venue, Epoch(u32::MAX)).into_iter();
                valid_if(notices.len() < MAX_NOTICES, &format!("at most {MAX_NOTICES} accounts can have notice"))?;
                let has_room = given.len() + notices.len() < MAX_REKEYED;
                valid_if(
                    has_room,
                    &format!("a venue gives at most {MAX_REKEYED} new keys, and its successor as many"),
                )?;
                let is_under_way = given.any(|(it, from)| it == *account && self.holding < from);
                valid_if(!notices.contains_key(account) && !is_under_way, "that account is getting a new key already")?;
                self.check_account_keys(venue, keys)
            }
            Measure::CancelRekey(account) => valid_if(notices.contains_key(account), "that account has no notice"),
            Measure::ListAsset(listed) => self.check_listing(venue, listed),
            Measure::DelistAsset(asset) => self.check_staying(venue, *asset),
            Measure::SetPanel(asset, makers) => self.check_panel(venue, *asset, makers),
            Measure::CancelDelisting(asset) => valid_if(
                self.catalog.delisted.get(asset).is_some_and(|&from| self.open_slot(venue, now) < from),
                "that asset has no notice of delisting, or it has run out",
            ),
        }
    }

    /// The slot from which a notice is counted.
    pub(super) fn open_slot(&self, venue: &Venue, now: Time) -> Slot {
        self.schedule.map_or(Slot(0), |schedule| schedule.open_slot(now)).max(venue.first_slot())
    }

    pub(super) fn record_measure(&mut self, venue: &Venue, now: Time, sequence: u64, measure: &Measure) {
        let open = self.open_slot(venue, now);
        let Measures { halted, frozen, notices, .. } = Arc::make_mut(&mut self.measures);
        self.has_standing = true;
        match measure {
            Measure::HaltAsset(asset) => _ = halted.insert(*asset),
            Measure::ResumeAsset(asset) => _ = halted.remove(asset),
            Measure::Freeze(account) => _ = frozen.insert(*account, Slot(open.0 + FREEZE_AFTER_SLOTS)),
            Measure::Thaw(account) => _ = frozen.remove(account),
            Measure::Rekey(account, keys) => {
                let ends = Slot(open.0 + u64::from(venue.genesis.terms.rekey_notice_slots));
                notices.insert(*account, (ends, NewKey { sequence, keys: keys.clone() }));
            }
            Measure::CancelRekey(account) => _ = notices.remove(account),
            Measure::ListAsset(listed) => self.record_listing(open, listed),
            Measure::DelistAsset(asset) => self.record_delisting(venue, open, *asset),
            Measure::SetPanel(asset, makers) => self.record_panel(venue, open, *asset, makers),
            Measure::CancelDelisting(asset) => _ = Arc::make_mut(&mut self.catalog).delisted.remove(asset),
        }
    }

    pub fn check_veto(&self, venue: &Venue, signed: &Signed<Veto>) -> Checked {
        let Veto { account, sequence } = signed.body;
        let stands = self.measures.notices.get(&account).is_some_and(|(_, new)| new.sequence == sequence);
        obsolete_if(!stands, "no such notice stands")?;
        let by_owner =
            self.account(venue, account).is_some_and(|keys| signed.verify(&venue.id, &keys.identity).is_ok());
        valid_if(by_owner, "the veto is not signed by that account")
    }

    pub fn record_veto(&mut self, veto: &Veto) {
        Arc::make_mut(&mut self.measures).notices.remove(&veto.account);
    }

    /// Gives their keys to the accounts whose notices have run out, and names them. Nobody could veto in the slots that were `skipped`.
    ///
    /// A maker is barred from then on, and keeps its old key until it has been told of its last fills.
    pub fn end_notices(
        &mut self,
        next_seal: Slot,
        skipped: u64,
        is_told: impl Fn(Account, Slot) -> bool,
    ) -> Vec<Account> {
        if self.measures.notices.values().all(|&(ends, _)| skipped == 0 && next_seal < ends) {
            return Vec::new();
        }
        let latest = self.latest_epoch().epoch;
        let Measures { notices, rekeyed, .. } = Arc::make_mut(&mut self.measures);
        notices.values_mut().for_each(|(ends, _)| ends.0 += skipped);
        let mut given = Vec::new();
        for (account, (_, new)) in notices.extract_if(.., |&it, &mut (ends, _)| ends <= next_seal && is_told(it, ends))
        {
            rekeyed.insert((account, Epoch(latest.0 + 1)), new);
            self.departure = Departure::after(latest);
            given.push(account);
        }
        given
    }
}
