//! A node's keys, for every epoch that is in use.
//!
//! All of them follow from the ledger, the operator's secrets, and one file for each epoch. A node that has lost that
//! file gets the keys back from their other holders.

mod ceremony;
mod epoch_key;
mod handover;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub(crate) use ceremony::open_dealings;
pub(crate) use epoch_key::read_epoch_key;
use qm_ledger::{EpochRecord, Ledger};
use qm_market::{Account, MakerId, TraderId};
use qm_mpc::{Accounts, Handover, MacKey, NodeKeys, Point};
use qm_primitives::{NodeId, Signed};
use qm_protocol::{Epoch, KeysWanted, Roster, Says, Urgency, Venue};
use rayon::prelude::*;

use self::ceremony::NoKeys;
use self::epoch_key::KeyFile;
use self::handover::{Asking, Giving};
use crate::chore::Later;
use crate::context::Context;

const NOBODY: Roster = Roster { traders: 0, makers: 0 };

#[derive(Default)]
pub(crate) struct Keys {
    epochs: BTreeMap<Epoch, EpochKeys>,
    macs: Arc<MacKeys>,
    more_macs: Option<Later<Arc<MacKeys>>>,
    /// The keys of earlier epochs have been erased.
    oldest: Epoch,
}

/// The keys that accounts tag their packets with, in the order of their numbers.
#[derive(Default)]
pub(crate) struct MacKeys {
    pub traders: Vec<MacKey>,
    pub makers: Vec<MacKey>,
}

struct EpochKeys {
    /// What this epoch's dealings are encrypted to, unless the file is lost.
    secret: Later<Option<KeyFile>>,
    /// `Some(None)` if the keys are made and this node cannot open them.
    node: Option<Option<NodeKeys>>,
    /// If it cannot because it was cheated.
    complaint: Option<Says>,
    /// If it cannot because the file is lost.
    asking: Option<Asking>,
    giving: Giving,
    agreed: Option<Agreed>,
    agreeing: Option<Later<Agreed>>,
}

/// The keys that are shared with the accounts of a roster.
#[derive(Clone)]
struct Agreed {
    roster: Roster,
    accounts: Arc<Accounts>,
}

impl Keys {
    /// This node's 15 secrets.
    pub fn of_node(&self, epoch: Epoch) -> Option<&NodeKeys> {
        self.epochs.get(&epoch)?.node.as_ref()?.as_ref()
    }

    /// The keys that it shares with accounts, once they cover `roster`.
    pub fn of_accounts(&self, epoch: Epoch, roster: Roster) -> Option<&Arc<Accounts>> {
        let agreed = self.epochs.get(&epoch)?.agreed.as_ref()?;
        (agreed.roster.common(roster) == roster).then_some(&agreed.accounts)
    }

    pub fn macs(&self) -> &MacKeys {
        &self.macs
    }

    /// Whether it could take packets and do jobs in an epoch. It need not have caught up with the latest admissions.
    pub fn are_ready(&self, venue: &Venue, epoch: Epoch) -> bool {
        self.of_accounts(epoch, NOBODY).is_some() && self.macs.traders.len() >= venue.genesis.traders.len()
    }

    pub fn pass(&mut self, cx: &mut Context) {
        let in_use = Vec::from_iter(cx.ledger.epochs_in_use());
        if let Some(oldest) = in_use.first().map(|record| record.epoch).filter(|&oldest| oldest > self.oldest) {
            self.oldest = oldest;
            self.epochs = self.epochs.split_off(&oldest);
            let disk = cx.own.disk.clone();
            cx.disk_chore(Urgency::Background, move || epoch_key::erase_before(&*disk, oldest));
        }
        for record in in_use {
            if cx.serves(record) {
                self.epochs.entry(record.epoch).or_insert_with(|| EpochKeys::new(cx, record)).advance(cx, record);
            }
        }
        self.agree_macs(cx);
    }

    pub fn on_keys_wanted(&mut self, cx: &mut Context, node: NodeId, wanted: &Signed<KeysWanted>) {
        let epoch = wanted.body.epoch;
        if let Some((EpochKeys { node: Some(Some(keys)), giving, .. }, record)) =
            self.epochs.get_mut(&epoch).zip(cx.ledger.epoch(epoch))
        {
            giving.answer(cx, record, keys, node, wanted);
        }
    }

    pub fn on_handover(&mut self, cx: &Context, epoch: Epoch, handover: &Handover) {
        let asking = self.epochs.get_mut(&epoch).and_then(|keys| keys.asking.as_mut());
        if let Some((asking, record)) = asking.zip(cx.ledger.epoch(epoch)) {
            asking.on_handover(cx.seat, record, handover);
        }
    }

    fn agree_macs(&mut self, cx: &mut Context) {
        if let Some(macs) = self.more_macs.as_ref().and_then(Later::get) {
            (self.macs, self.more_macs) = (macs.clone(), None);
        }
        let roster = cx.ledger.roster();
        let (traders, makers) =
            (self.macs.traders.len() as u32..roster.traders, self.macs.makers.len() as u16..roster.makers);
        if (traders.is_empty() && makers.is_empty()) || self.more_macs.is_some() {
            return;
        }
        let traders = Vec::from_iter(exchange_keys(cx.ledger, traders.map(|id| Account::Trader(TraderId(id)))));
        let makers = Vec::from_iter(exchange_keys(cx.ledger, makers.map(|id| Account::Maker(MakerId(id)))));
        let (own, earlier, is_opening) = (cx.own.clone(), self.macs.clone(), cx.ledger.schedule().is_none());
        self.more_macs = Some(cx.vital_chore("keys", Urgency::Background, move || {
            // A venue that has opened has had this checked by five nodes, and a node that restarts is in a hurry.
            if is_opening && earlier.traders.is_empty() {
                own.venue.check_accounts().map_err(|error| format!("the genesis file is bad: {error}"))?;
            }
            let agree = |(_, point): &(_, Point)| own.secrets.exchange.mac_key(&own.venue.id, point);
            let extend = |earlier: &[MacKey], points: &[_]| {
                let more: Result<Vec<_>, _> = points.par_iter().map(agree).collect();
                more.map(|more| [earlier.to_vec(), more].concat()).map_err(unusable_account)
            };
            Ok(Arc::new(MacKeys {
                traders: extend(&earlier.traders, &traders)?,
                makers: extend(&earlier.makers, &makers)?,
            }))
        }));
    }
}

impl EpochKeys {
    fn new(cx: &mut Context, record: &EpochRecord) -> Self {
        let (own, seat, record) = (cx.own.clone(), cx.seat, record.clone());
        let secret = cx.disk_chore(Urgency::Now, move || epoch_key::read_or_make(&own, seat, &record));
        Self {
            secret,
            node: None,
            complaint: None,
            asking: None,
            giving: Giving::default(),
            agreed: None,
            agreeing: None,
        }
    }

    fn advance(&mut self, cx: &mut Context, record: &EpochRecord) {
        let Some(on_file) = self.secret.get() else { return };
        let secret = on_file.as_ref().map(|file| &file.secret);
        if record.keys.is_none() {
            return ceremony::take_part(cx, record, secret);
        }
        let keys = self.node.get_or_insert_with(|| {
            let keys = open_dealings(record, cx.seat, &cx.own.secrets, on_file.as_ref());
            match &keys {
                Ok(_) => {}
                Err(NoKeys::EpochKeyLost) => self.asking = Some(Asking::new(cx, record)),
                Err(error) => {
                    tracing::error!(epoch = record.epoch.0, "this node cannot serve until the next epoch: {error}");
                    self.complaint = ceremony::late_complaint(cx, record, secret);
                }
            }
            keys.ok()
        });
        if let Some(given) = self.asking.as_mut().and_then(|asking| asking.pass(cx, record)) {
            (*keys, self.asking) = (Some(given), None);
        }
        if let Some(complaint) = self.complaint.as_ref().filter(|_| record.epoch == cx.ledger.latest_epoch().epoch) {
            cx.say(record.epoch, complaint.clone());
        }
        if let Some(agreed) = self.agreeing.as_ref().and_then(Later::get) {
            tracing::info!(epoch = record.epoch.0, traders = agreed.roster.traders, "keys agreed with all accounts");
            (self.agreed, self.agreeing) = (Some(agreed.clone()), None);
        }
        let is_behind = self.agreed.as_ref().is_none_or(|agreed| agreed.roster != cx.ledger.roster());
        if let Some(keys) = keys.as_ref().filter(|_| is_behind && self.agreeing.is_none()) {
            self.agreeing = Some(agree(cx, keys.clone(), self.agreed.clone()));
        }
    }
}

/// Agrees keys with the accounts that `earlier` lacks. That is 15 multiplications on the curve for each.
fn agree(cx: &mut Context, keys: NodeKeys, earlier: Option<Agreed>) -> Later<Agreed> {
    let (from, roster) = (earlier.as_ref().map_or(NOBODY, |agreed| agreed.roster), cx.ledger.roster());
    let traders = (from.traders..roster.traders).map(|id| Account::Trader(TraderId(id)));
    let makers = (from.makers..roster.makers).map(|id| Account::Maker(MakerId(id)));
    let (newcomers, venue) = (Vec::from_iter(exchange_keys(cx.ledger, traders.chain(makers))), cx.own.venue.clone());
    cx.vital_chore("keys", Urgency::Background, move || {
        let empty = || Accounts::new(keys, venue.matching.parties());
        let mut accounts = earlier.map_or_else(empty, |agreed| Arc::unwrap_or_clone(agreed.accounts));
        accounts.admit(&newcomers).map_err(unusable_account)?;
        Ok(Agreed { roster, accounts: Arc::new(accounts) })
    })
}

/// Each account's party number and exchange key.
fn exchange_keys(ledger: &Ledger, accounts: impl Iterator<Item = Account>) -> impl Iterator<Item = (usize, Point)> {
    let matching = &ledger.venue().matching;
    accounts.filter_map(|account| Some((matching.party(account), ledger.account(account)?.exchange)))
}

fn unusable_account(error: qm_mpc::KeyError) -> String {
    format!("an account's exchange key is unusable: {error}")
}

/// The party numbers of a roster's accounts.
pub(crate) fn parties(venue: &Venue, roster: Roster) -> [Range<usize>; 2] {
    let first_maker = venue.trader_capacity();
    [0..roster.traders as usize, first_maker..first_maker + usize::from(roster.makers)]
}
