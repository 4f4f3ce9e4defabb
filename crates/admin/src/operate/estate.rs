//! `quillmark estate`: a stopped venue's last certified state, as one public file.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qm_home::folder::{Folder, Via, read_text, read_venue};
use qm_home::older::{self, Ending};
use qm_home::output::remark;
use qm_ledger::Ledger;
use qm_net::{FolderDisk, write_atomically};
use qm_protocol::Genesis;
use qm_protocol::estate::{Estate, FORMAT, LastBalances};

use super::final_ledger::{Copies, check_against_custodian, check_not_older};
use super::{books, wording};
use crate::audit::AuditFolder;

#[derive(clap::Args)]
pub struct WriteEstate {
    /// Your own folder, or the venue's genesis file. With a node's, a daemon's or the custodian's folder, a ledger that
    /// lacks a result which it has seen is refused
    #[arg(value_name = "FOLDER")]
    own: PathBuf,
    /// The file to write
    #[arg(long, default_value = "estate.json")]
    out: PathBuf,
    // Lets a venue be succeeded whose validators died while they judged one. Off by default, as the accused then keeps its
    // bond, and a false result would stand. Use it only if the validators cannot be started again. See
    // journal/a-successor-accounts-for-everything.md.
    /// Go on though the validators had yet to judge an accusation
    #[arg(long)]
    drop_accusations: bool,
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
        if let Some(format @ ..FORMAT) = Genesis::format_of(&read_text(&genesis)?) {
            let mut program = older::program(format)?;
            program.args(for_older_program(std::env::args_os().skip(1)));
            return write_older(&Ending::whole(format, program)?, &self.out, self.drop_accusations);
        }
        let (venue, via) = match &folder {
            Some(folder) => (folder.venue()?, folder.config()?.via),
            None => (read_venue(&self.own)?, Via::default()),
        };
        let ledger = self.copies.read(&venue, via).await?;
        check_accusations(ledger.next_accusation().is_some(), self.drop_accusations)?;
        let estate = ledger.estate()?;
        folder.iter().try_for_each(|folder| check_against_owner(&ledger, &estate, folder))?;
        write_atomically(&self.out, &[estate.to_json().as_bytes()])?;
        describe(&estate);
        Ok(qm_home::output::print(&format!("{}\n", hex::encode(estate.id().0)))?)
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
        check_accusations(ledger.next_accusation().is_some(), true)?;
        return Ok(ledger.estate()?);
    }
    let ending = Ending::whole(format, older::estate_command(format, genesis, &copies)?)?;
    check_accusations(ending.has_open_accusation(), true)?;
    Ok(ending.estate)
}

/// This command's arguments, but for those that decide whether and where the file is written.
fn for_older_program(mut arguments: impl Iterator<Item = OsString>) -> Vec<OsString> {
    let mut kept = Vec::new();
    while let Some(argument) = arguments.next() {
        if argument == "--out" {
            arguments.next();
        } else if argument != "--drop-accusations" && !argument.as_encoded_bytes().starts_with(b"--out=") {
            kept.push(argument);
        }
    }
    kept
}

fn write_older(ending: &Ending, out: &Path, may_drop: bool) -> Result<()> {
    remark!("{}", ending.remarks.trim_end());
    // Those remarks have the warning.
    if !may_drop {
        check_accusations(ending.has_open_accusation(), may_drop)?;
    }
    write_atomically(out, &[ending.text.as_bytes()])?;
    Ok(qm_home::output::print(&format!("{}\n", hex::encode(ending.estate.id().0)))?)
}

pub fn read_estate(path: &Path) -> Result<Estate> {
    Estate::from_json(&read_text(path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// No successor can judge one, as it is about the old venue's circuit and keys.
fn check_accusations(is_any_open: bool, may_drop: bool) -> Result<()> {
    if is_any_open {
        let open = "the validators had yet to judge an accusation. If it is true, a liar keeps its bond, and a result may be false";
        ensure!(may_drop, "{open}. Start them again until they have, or else add --drop-accusations");
        remark!("WARNING: {open}.");
    }
    Ok(())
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
        qm_migrate::check_records(&folder.data(), estate, account)?;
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

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_market::Slot;
    use qm_protocol::Accusation;

    use super::*;

    #[test]
    fn no_estate_is_written_while_an_accusation_is_open_unless_it_is_dropped_by_name() {
        let mut stage = Stage::opened();
        let accusation = Accusation::FalseProof(stage.false_proofs(Slot(0)).remove(0)).into();
        assert!(check_accusations(stage.ledger.next_accusation().is_some(), false).is_ok());
        stage.block(vec![stage.finding(3, &accusation, true)]);
        assert!(
            check_accusations(stage.ledger.next_accusation().is_some(), false)
                .unwrap_err()
                .to_string()
                .contains("--drop-accusations")
        );
        assert!(check_accusations(stage.ledger.next_accusation().is_some(), true).is_ok());
    }

    #[test]
    fn nor_is_one_of_an_earlier_format_whose_program_only_warns() {
        let (folder, estate) = (tempfile::tempdir().unwrap(), Stage::opened().ledger.estate().unwrap());
        let remarks = "WARNING: the validators had yet to judge an accusation. If it is true, a result may be false.";
        let ending = Ending { text: estate.to_json(), estate, remarks: remarks.into() };
        let out = folder.path().join("estate.json");
        assert!(write_older(&ending, &out, false).is_err() && !out.exists());
        write_older(&ending, &out, true).unwrap();
        assert_eq!(read_estate(&out).unwrap(), ending.estate);

        for given in ["estate own --out a --drop-accusations --ledger b", "estate --out=a own --ledger b"] {
            assert_eq!(for_older_program(given.split(' ').map(OsString::from)), ["estate", "own", "--ledger", "b"]);
        }
    }
}
