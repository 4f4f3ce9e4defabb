//! `quillmark estate`: a stopped venue's last certified state, as one public file.

use std::path::PathBuf;

use anyhow::Result;
use qm_ledger::Ledger;
use qm_net::{FolderDisk, write_atomically};
use qm_protocol::estate::{Estate, LastBalances};

use super::books;
use super::final_ledger::{Copies, check_against_custodian, check_not_older};
use crate::audit::AuditFolder;
use crate::folder::{Folder, Via, read_venue};
use crate::output::remark;

#[derive(clap::Args)]
pub struct WriteEstate {
    /// Your own folder, or the venue's genesis file. With a node's or the custodian's folder, a ledger that lacks a
    /// result which it has seen is refused
    #[arg(value_name = "FOLDER")]
    own: PathBuf,
    /// The file to write
    #[arg(long, default_value = "estate.json")]
    out: PathBuf,
    #[command(flatten)]
    copies: Copies,
}

impl WriteEstate {
    pub async fn run(self) -> Result<()> {
        let ledger = if self.own.is_dir() {
            let folder = Folder(self.own);
            let ledger = self.copies.read(&folder.venue()?, folder.config()?.via).await?;
            check_against_owner(&ledger, &folder)?;
            ledger
        } else {
            self.copies.read(&read_venue(&self.own)?, Via::default()).await?
        };
        let estate = ledger.estate()?;
        write_atomically(&self.out, &[estate.to_json().as_bytes()])?;
        describe(&estate);
        if ledger.next_accusation().is_some() {
            remark!("WARNING: the validators had yet to judge an accusation. If it is true, a result may be false.");
        }
        Ok(crate::output::print(&format!("{}\n", hex::encode(estate.id().0)))?)
    }
}

fn check_against_owner(ledger: &Ledger, folder: &Folder) -> Result<()> {
    let (venue, own) = (ledger.venue(), folder.secrets()?.identity.public());
    if own == venue.genesis.custodian {
        let report = AuditFolder::of_custodian(folder).report(venue)?;
        check_against_custodian(ledger, &books::open(&folder.0, venue)?, &report)?;
        if let Some(Err(why)) = ledger.hidden_state().slot.map(|slot| report.vouches_for(slot)) {
            remark!("WARNING: NOT VERIFIED. These balances rest on the nodes' word: {why}.");
        }
    } else if ledger.bond(&own).is_some() && folder.data().is_dir() {
        check_not_older(ledger, qm_node::last_result(&FolderDisk::inspect(&folder.data())?)?, "this node")?;
    }
    Ok(())
}

fn describe(estate: &Estate) {
    let (end, format) = (&estate.end, estate.format);
    let balances = match &estate.balances {
        LastBalances::Opening { .. } => "the opening ones".into(),
        LastBalances::Masked(state) => format!("those after slot {}", state.slot),
        LastBalances::Inherited(from) => format!("those that it took over, after slot {}", from.state.slot),
    };
    remark!("The estate is of format {format}, and ends at block {}. Its balances are {balances}.", end.height);
    let (traders, makers, waiting) = (estate.traders.len(), estate.makers.len(), estate.money.queued.len());
    remark!("Traders: {traders}. Makers: {makers}. Transfers waiting: {waiting}.");
    if let Some(slot) = end.void_from {
        remark!("The venue was halted, and its results from slot {slot} on are void.");
    }
    for result in &estate.unfinished {
        let lacks = match (result.is_proved, result.unreleased.is_some()) {
            (false, true) => "proved or released",
            (false, false) => "proved",
            (true, _) => "released",
        };
        remark!("WARNING: the balances include the result of slot {}, which was never {lacks}.", result.slot);
    }
    if end.next_verdict < end.next_seal {
        remark!("Slots from {} on have no verdict, and traded nothing.", end.next_verdict);
    }
}
