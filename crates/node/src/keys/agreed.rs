//! The keys that a node shares with accounts in one epoch.
//!
//! Agreeing them takes 15 multiplications on the curve for each account, so a node keeps them on disk for its next life.
//! The file opens only with the epoch's secrets. It can always be made again, so a disk that fails at it halts nothing.

use std::io;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_market::{Account, MakerId, TraderId};
use qm_mpc::{Accounts, NodeKeys, Point};
use qm_protocol::{Disk, Epoch, Roster, Urgency};

use super::{NOBODY, exchange_keys, unusable_account};
use crate::chore::Later;
use crate::context::Context;

const PREFIX: &str = "agreed-";
/// Fewer take under a tenth of a second to agree, which is not worth a file.
const LEAST_FILED: usize = 256;
/// The file is written again once it lacks this part of the accounts.
const UNFILED_PART: usize = 32;

#[derive(Default)]
pub(super) struct Agreement {
    agreed: Option<Agreed>,
    agreeing: Option<Later<(Agreed, usize)>>,
    /// How many accounts the file lacks.
    unfiled: usize,
    filing: Option<Later<()>>,
}

#[derive(Clone)]
struct Agreed {
    roster: Roster,
    accounts: Arc<Accounts>,
}

fn file_name(epoch: Epoch) -> String {
    format!("{PREFIX}{}", epoch.0)
}

impl Agreement {
    /// The keys, once they cover `roster`.
    pub fn covering(&self, roster: Roster) -> Option<&Arc<Accounts>> {
        self.agreed.as_ref().filter(|agreed| agreed.roster.common(roster) == roster).map(|agreed| &agreed.accounts)
    }

    /// Keeps up with the ledger's roster.
    pub fn pass(&mut self, cx: &mut Context, epoch: Epoch, keys: &NodeKeys) {
        if let Some((agreed, unfiled)) = self.agreeing.as_ref().and_then(Later::get) {
            tracing::info!(
                epoch = epoch.0,
                traders = agreed.roster.traders,
                afresh = unfiled,
                "keys agreed with all accounts"
            );
            self.unfiled += unfiled;
            (self.agreed, self.agreeing) = (Some(agreed.clone()), None);
        }
        if self.agreeing.is_none() && self.agreed.as_ref().is_none_or(|agreed| agreed.roster != cx.ledger.roster()) {
            self.agreeing = Some(agree(cx, epoch, keys.clone(), self.agreed.clone()));
        }
        if let Some(Agreed { roster, accounts }) = &self.agreed
            && self.unfiled >= LEAST_FILED.max(roster.traders as usize / UNFILED_PART)
            && self.filing.as_ref().is_none_or(|filing| filing.get().is_some())
        {
            let (parties, accounts) = (between(cx.ledger, epoch, NOBODY, *roster), accounts.clone());
            let disk = cx.own.disk.clone();
            let write = move || {
                if let Err(error) = disk.write(&file_name(epoch), &accounts.seal(&parties)) {
                    tracing::warn!(%error, "cannot keep the accounts' keys, so the next start will take longer");
                }
            };
            (self.unfiled, self.filing) = (0, Some(cx.chore(Urgency::Background, write)));
        }
    }
}

/// Adds the accounts that `earlier` lacks, and says how many of them the file lacked too.
fn agree(cx: &mut Context, epoch: Epoch, keys: NodeKeys, earlier: Option<Agreed>) -> Later<(Agreed, usize)> {
    let (from, roster) = (earlier.as_ref().map_or(NOBODY, |agreed| agreed.roster), cx.ledger.roster());
    let (newcomers, own) = (between(cx.ledger, epoch, from, roster), cx.own.clone());
    cx.vital_chore("keys", Urgency::Background, move || {
        let empty = || Accounts::new(keys, own.venue.matching.parties());
        let mut accounts = earlier.map_or_else(empty, |agreed| Arc::unwrap_or_clone(agreed.accounts));
        let read = || own.disk.read(&file_name(epoch)).ok().flatten();
        let sealed = (newcomers.len() >= LEAST_FILED).then(read).flatten().unwrap_or_default();
        let unfiled = accounts.admit_from(&sealed, &newcomers).map_err(unusable_account)?;
        Ok((Agreed { roster, accounts: Arc::new(accounts) }, unfiled))
    })
}

/// The party number and exchange key of each account that is in `to`, and not in `from`.
fn between(ledger: &Ledger, epoch: Epoch, from: Roster, to: Roster) -> Vec<(usize, Point)> {
    let traders = (from.traders..to.traders).map(|id| Account::Trader(TraderId(id)));
    let makers = (from.makers..to.makers).map(|id| Account::Maker(MakerId(id)));
    exchange_keys(ledger, epoch, traders.chain(makers)).collect()
}

/// Removes the files of the epochs that are over.
pub(crate) fn remove(disk: &dyn Disk, is_over: impl Fn(Epoch) -> bool) -> io::Result<()> {
    let is_over = |name: &&String| name[PREFIX.len()..].parse().is_ok_and(|epoch| is_over(Epoch(epoch)));
    disk.list(PREFIX)?.iter().filter(is_over).try_for_each(|name| disk.remove(name))
}
