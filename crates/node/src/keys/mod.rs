//! A node's keys, for every epoch that is in use.
//!
//! All of them follow from the ledger and one file for each epoch. A node that lacks any gets them from their other
//! holders, or from what those have left on the ledger under its spare key.

mod agreed;
mod ceremony;
mod epoch_key;
mod handover;
mod spare;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use qm_ledger::{EpochRecord, Ledger, LeftKeys};
use qm_market::{Account, MakerId, TraderId};
use qm_mpc::{Accounts, Handover, MacKey, NodeKeys, Point};
use qm_primitives::{NodeId, Signed};
use qm_protocol::{Disk, Epoch, KeysWanted, Roster, Says, Secrets, Urgency, Venue};
use rayon::prelude::*;

use self::agreed::Agreement;
pub(crate) use self::agreed::remove as remove_agreed;
use self::epoch_key::KeyFile;
use self::handover::{Asking, Giving};
pub(crate) use self::spare::PREFIX as SPARE_PREFIX;
use self::spare::{Leaving, Spare};
use crate::chore::Later;
use crate::context::Context;

const NOBODY: Roster = Roster { traders: 0, makers: 0 };

#[derive(Default)]
pub(crate) struct Keys {
    epochs: BTreeMap<Epoch, EpochKeys>,
    macs: Arc<MacKeys>,
    more_macs: Option<Later<Arc<MacKeys>>>,
    /// The epochs that were in use when keys were last erased.
    in_use: BTreeSet<Epoch>,
    /// Whether it keeps keys for a ledger that may yet turn out to be the true one.
    is_in_doubt: bool,
    spare: Spare,
    /// A thief of a node's identity key asks just as that node would, so operators are told of each answer.
    pub handed_over: u64,
}

/// The keys that accounts tag their packets with, in the order of their numbers.
#[derive(Default)]
pub(crate) struct MacKeys {
    pub traders: Vec<MacKey>,
    pub makers: Vec<MacKey>,
    /// How many new keys accounts had been given when these were agreed.
    rekeyed: usize,
}

struct EpochKeys {
    file: Later<Option<Box<KeyFile>>>,
    node: Option<NodeKeys>,
    /// While the keys are made, and this node lacks some.
    asking: Option<Box<Asking>>,
    /// The filing of keys that it has been given. Without that, one lost disk after another would leave nobody to ask.
    filing: Option<Later<()>>,
    giving: Giving,
    leaving: Leaving,
    agreement: Agreement,
}

impl Keys {
    /// This node's 15 secrets.
    pub fn of_node(&self, epoch: Epoch) -> Option<&NodeKeys> {
        self.epochs.get(&epoch)?.node.as_ref()
    }

    /// The keys that it shares with accounts, once they cover `roster`.
    pub fn of_accounts(&self, epoch: Epoch, roster: Roster) -> Option<&Arc<Accounts>> {
        self.epochs.get(&epoch)?.agreement.covering(roster)
    }

    pub fn macs(&self) -> &MacKeys {
        &self.macs
    }

    /// Whether it could take packets and do jobs in an epoch, starting from the ledger's balances. It need not have
    /// caught up with the latest admissions.
    pub fn are_ready(&self, ledger: &Ledger, epoch: Epoch) -> bool {
        self.of_accounts(epoch, NOBODY).is_some()
            && self.macs.traders.len() >= ledger.venue().genesis.traders.len()
            && ledger.hidden_state().tape.is_none_or(|(holding, _)| self.of_node(holding).is_some())
    }

    /// Whether its disk has all the keys that it should hold, of those that have been made.
    pub fn are_filed(&self, ledger: &Ledger) -> bool {
        let is_made = |epoch| ledger.epoch(epoch).is_some_and(|record| record.keys.is_some());
        self.epochs.iter().all(|(&epoch, keys)| keys.is_filed() || !is_made(epoch))
    }

    /// An epoch never comes back into use, so this is safe even on a ledger that is behind.
    pub fn erase_unused(&mut self, cx: &mut Context, spared: &[Epoch]) {
        let in_use =
            BTreeSet::from_iter(cx.ledger.epochs_in_use().map(|record| record.epoch).chain(spared.iter().copied()));
        self.is_in_doubt = !spared.is_empty();
        if in_use != self.in_use {
            self.epochs.retain(|epoch, _| in_use.contains(epoch));
            self.in_use.clone_from(&in_use);
            let (disk, latest) = (cx.own.disk.clone(), cx.ledger.latest_epoch().epoch);
            cx.disk_chore(Urgency::Background, move || epoch_key::erase(&*disk, &in_use, latest));
        }
    }

    /// Keeps nothing but what is on disk, as at a start.
    pub fn forget(&mut self) {
        *self = Self { handed_over: self.handed_over, ..Self::default() };
    }

    /// For a machine that stands by, and so draws no new spare key.
    pub fn erase_spares(&mut self, cx: &mut Context) {
        if !self.is_in_doubt {
            self.spare.erase_unneeded(cx);
        }
    }

    pub fn pass(&mut self, cx: &mut Context) {
        let own_key = cx.own.secrets.identity.public();
        for record in cx.ledger.epochs_in_use() {
            if cx.ledger.key_holder(record.epoch, cx.seat) == Some(&own_key) {
                self.epochs.entry(record.epoch).or_insert_with(|| EpochKeys::new(cx, record)).advance(cx, record);
            }
        }
        self.spare.renew(cx);
        if !self.is_in_doubt {
            let (ledger, seat) = (cx.ledger, cx.seat);
            let unfiled = self.epochs.iter().filter(|(_, keys)| !keys.is_filed());
            self.spare.erase_earlier(cx, unfiled.filter_map(|(&epoch, _)| ledger.left_keys(epoch, seat)));
        }
        self.agree_macs(cx);
    }

    pub fn on_keys_wanted(&mut self, cx: &mut Context, node: NodeId, wanted: &Signed<KeysWanted>) {
        let is_answered = match self.epochs.get_mut(&wanted.body.epoch) {
            Some(EpochKeys { node: Some(keys), giving, .. }) => giving.answer(cx, keys.held(), node, wanted),
            // A corrupt dealer can leave every honest node short of some key, and they must not wait for each other.
            Some(EpochKeys { asking: Some(asking), giving, .. }) => giving.answer(cx, &asking.held, node, wanted),
            _ => false,
        };
        self.handed_over += u64::from(is_answered);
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
        let (roster, rekeyed) = (cx.ledger.roster(), cx.ledger.measures().rekeyed.len());
        // A new key comes with a new epoch, beside which it is little work to agree them all again.
        let earlier = if self.macs.rekeyed == rekeyed { self.macs.clone() } else { Arc::default() };
        let (traders, makers) =
            (earlier.traders.len() as u32..roster.traders, earlier.makers.len() as u16..roster.makers);
        if (traders.is_empty() && makers.is_empty()) || self.more_macs.is_some() {
            return;
        }
        let latest = Epoch(u32::MAX);
        let traders = Vec::from_iter(exchange_keys(cx.ledger, latest, traders.map(|id| Account::Trader(TraderId(id)))));
        let makers = Vec::from_iter(exchange_keys(cx.ledger, latest, makers.map(|id| Account::Maker(MakerId(id)))));
        let (own, is_opening) = (cx.own.clone(), cx.ledger.schedule().is_none());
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
                rekeyed,
            }))
        }));
    }
}

impl EpochKeys {
    fn new(cx: &mut Context, record: &EpochRecord) -> Self {
        let (disk, epoch) = (cx.own.disk.clone(), record.epoch);
        let seed = ceremony::takes_key(record, cx.seat).then(|| cx.random());
        let file = cx.disk_chore(Urgency::Now, move || match (KeyFile::read(&*disk, epoch)?, seed) {
            (None, Some(seed)) => KeyFile::create(&*disk, epoch, &seed).map(Some),
            (on_disk, _) => Ok(on_disk),
        });
        let (giving, leaving, agreement) = Default::default();
        Self { file, node: None, asking: None, filing: None, giving, leaving, agreement }
    }

    /// Whether the epoch's own file gives all 15.
    fn is_filed(&self) -> bool {
        self.node.is_some() && self.filing.as_ref().is_none_or(|filing| filing.get().is_some())
    }

    fn advance(&mut self, cx: &mut Context, record: &EpochRecord) {
        let Some(file) = self.file.get() else { return };
        let Some(public) = &record.keys else {
            return file.iter().for_each(|file| ceremony::take_part(cx, record, file));
        };
        if self.node.is_none() && self.asking.is_none() {
            let held = file.as_ref().map(|file| file.secrets(record, cx.seat)).unwrap_or_default();
            match NodeKeys::new(cx.seat, public.clone(), held.clone()) {
                Ok(keys) => self.node = Some(keys),
                Err(_) => self.asking = Some(Asking::new(cx, record, held)),
            }
        }
        if let Some(given) = self.asking.as_mut().and_then(|asking| asking.pass(cx, record)) {
            let (disk, filed, seed) = (cx.own.disk.clone(), given.clone(), cx.random());
            self.filing = Some(cx.disk_chore(Urgency::Now, move || KeyFile::keep(&*disk, &filed, &seed)));
            (self.node, self.asking) = (Some(given), None);
        }
        // A predecessor's keys only open its last state.
        if record.epoch < cx.own.venue.first_epoch() {
            return;
        }
        self.node.iter().for_each(|keys| self.agreement.pass(cx, record.epoch, keys));
        // Five that are ready let the balances pass to this epoch, and by then the absent must have been left their keys.
        if let Some(keys) = self.node.as_ref().filter(|_| cx.serves(record))
            && self.leaving.pass(cx, record, keys)
            && self.agreement.covering(NOBODY).is_some()
            && !record.ceremony.ready.contains(cx.seat)
        {
            cx.say(record.epoch, Says::Ready);
        }
    }
}

/// A seat's keys for an epoch, if its disk and the ledger give them all.
pub(crate) fn keys_on_disk(
    record: &EpochRecord,
    left: Option<&LeftKeys>,
    (seat, operator): (NodeId, &Secrets),
    disk: &dyn Disk,
) -> std::io::Result<Option<NodeKeys>> {
    let Some(public) = &record.keys else { return Ok(None) };
    let mut held = KeyFile::read(disk, record.epoch)?.map(|file| file.secrets(record, seat)).unwrap_or_default();
    if let Some(left) = left
        && let Some(secret) = spare::read(disk, operator, &left.spare)?
    {
        held.extend(left.handovers.values().flat_map(|handover| handover.open(public, seat, &secret)));
    }
    Ok(NodeKeys::new(seat, public.clone(), held).ok())
}

/// Each account's party number and exchange key.
fn exchange_keys(
    ledger: &Ledger,
    epoch: Epoch,
    accounts: impl Iterator<Item = Account>,
) -> impl Iterator<Item = (usize, Point)> {
    let matching = &ledger.venue().matching;
    accounts.filter_map(move |account| Some((matching.party(account), ledger.account_in(account, epoch)?.exchange)))
}

fn unusable_account(error: qm_mpc::KeyError) -> String {
    format!("an account's exchange key is unusable: {error}")
}

/// The party numbers of a roster's accounts.
pub(crate) fn parties(venue: &Venue, roster: Roster) -> [Range<usize>; 2] {
    let first_maker = venue.trader_capacity();
    [0..roster.traders as usize, first_maker..first_maker + usize::from(roster.makers)]
}
