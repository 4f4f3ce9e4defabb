//! `quillmark estate`: a stopped venue's last certified state, as one public file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qm_ledger::Ledger;
use qm_net::{FolderDisk, write_atomically};
use qm_protocol::estate::{Estate, FORMAT, LastBalances};

use super::final_ledger::{Copies, check_against_custodian, check_not_older};
use super::{books, wording};
use crate::audit::AuditFolder;
use crate::folder::{Folder, Via, read_text, read_venue};
use crate::output::remark;

#[derive(clap::Args)]
pub struct WriteEstate {
    /// Your own folder, or the venue's genesis file. With a node's, a daemon's or the custodian's folder, a ledger that
    /// lacks a result which it has seen is refused
    #[arg(value_name = "FOLDER")]
    own: PathBuf,
    /// The file to write
    #[arg(long, default_value = "estate.json")]
    out: PathBuf,
    // Lets a successor with a mistake in its description be succeeded in its turn. Off by default, as it reads no
    // ledger. Use it when the validators never made a block: one that has will not endorse the estate. See
    // journal/succession.md.
    /// The venue never made a block, so there is no ledger to read
    #[arg(long, conflicts_with = "ledger")]
    never_started: bool,
    #[command(flatten)]
    copies: Copies,
}

impl WriteEstate {
    pub async fn run(self) -> Result<()> {
        let folder = Some(Folder(self.own.clone())).filter(|folder| folder.0.is_dir());
        let genesis = match &folder {
            Some(folder) => folder.0.join(folder.config()?.genesis),
            None => self.own.clone(),
        };
        crate::older::hand_over_if_older(&read_text(&genesis)?)?;
        let (venue, via) = match &folder {
            Some(folder) => (folder.venue()?, folder.config()?.via),
            None => (read_venue(&self.own)?, Via::default()),
        };
        let ledger = if self.never_started { Ledger::new(venue) } else { self.copies.read(&venue, via).await? };
        let estate = ledger.estate()?;
        folder.iter().try_for_each(|folder| check_against_owner(&ledger, &estate, folder))?;
        write_atomically(&self.out, &[estate.to_json().as_bytes()])?;
        describe(&estate);
        if ledger.next_accusation().is_some() {
            remark!("WARNING: the validators had yet to judge an accusation. If it is true, a result may be false.");
        }
        Ok(crate::output::print(&format!("{}\n", hex::encode(estate.id().0)))?)
    }
}

/// The estate that these copies give, by the program of the venue's format. With none, the venue never started.
pub async fn estate_from(format: u32, genesis: &Path, copies: Vec<PathBuf>) -> Result<Estate> {
    if format == FORMAT {
        let venue = read_venue(genesis)?;
        let ledger = if copies.is_empty() {
            Ledger::new(venue)
        } else {
            Copies::only(copies).read(&venue, Via::default()).await?
        };
        return Ok(ledger.estate()?);
    }
    ensure!(format > 1 || !copies.is_empty(), "there is no ledger here to check the estate against: add --ledger");
    let (mut program, place) = (crate::older::program(format)?, tempfile::tempdir()?);
    let out = place.path().join("estate.json");
    let extent = if copies.is_empty() { "--never-started" } else { "--no-other-copy" };
    program.args(["estate", extent, "--out"]).arg(&out).arg(genesis);
    program.args(copies.iter().flat_map(|copy| ["--ledger".as_ref(), copy.as_os_str()]));
    let name = program.get_program().display().to_string();
    let done = program.output().with_context(|| format!("cannot run {name}"))?;
    ensure!(done.status.success(), "{name} says: {}", String::from_utf8_lossy(&done.stderr).trim());
    read_estate(&out)
}

pub fn read_estate(path: &Path) -> Result<Estate> {
    Estate::from_json(&read_text(path)?).with_context(|| format!("cannot use {}", path.display()))
}

fn check_against_owner(ledger: &Ledger, estate: &Estate, folder: &Folder) -> Result<()> {
    let (venue, own) = (ledger.venue(), folder.secrets()?.identity.public());
    if own == ledger.posts().custodian {
        let report = AuditFolder::of_custodian(folder).report(venue)?;
        let books = books::open(&folder.0, venue)?;
        check_against_custodian(ledger, &books, &report)?;
        let unaccepted = books.unaccepted(ledger);
        if !unaccepted.is_empty() {
            remark!("WARNING: {}", wording::unaccepted(&unaccepted));
        }
        if let Some(Err(why)) = ledger.hidden_state().slot.map(|slot| report.vouches_for(slot)) {
            remark!("WARNING: NOT VERIFIED. These balances rest on the nodes' word: {why}.");
        }
    } else if ledger.bond(&own).is_some() && folder.data().is_dir() {
        check_not_older(ledger, qm_node::last_result(&FolderDisk::inspect(&folder.data())?)?, "this node")?;
    } else if let Some((account, _)) = ledger.accounts().find(|(_, keys)| keys.identity == own) {
        qm_gateway::check_records(&folder.data(), estate, account)?;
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
