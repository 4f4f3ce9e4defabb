//! `quillmark release`: a node's release keys for the final results that a dead venue never released.
//!
//! They show whether those results covered their withdrawals. The keys of a result that is not final could give an order
//! away, so the operator reads the certified ledger for itself, and takes nobody's estate.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qm_home::folder::{Folder, read_text};
use qm_home::output::{self, remark};
use qm_market::Slot;
use qm_mpc::{Reveal, Reveals};
use qm_net::FolderDisk;
use qm_primitives::encode;
use qm_protocol::Genesis;
use qm_protocol::estate::{Estate, FORMAT};

use super::read_hex;
use crate::operate::estate_from;

#[derive(clap::Args)]
pub struct Release {
    /// The node's folder
    folder: PathBuf,
    /// The copies of the ledger that the estate was made from
    #[arg(long, value_name = "DATA", required = true)]
    ledger: Vec<PathBuf>,
}

impl Release {
    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.folder);
        let genesis = folder.0.join(folder.config()?.genesis);
        let format = Genesis::format_of(&read_text(&genesis)?).unwrap_or(FORMAT);
        let estate = estate_from(format, &genesis, self.ledger).await?;
        ensure!(estate.unreleased().next().is_some(), "every result on this ledger has been released");
        let releases = qm_node::late_releases(&estate, &folder.secrets()?, &FolderDisk::inspect(&folder.data())?)?;
        ensure!(
            !releases.is_empty(),
            "this folder does not have the keys that those results are under: ask another operator"
        );
        Ok(output::print(&(hex::encode(encode(&releases)) + "\n"))?)
    }
}

/// Puts together what the command printed for some operators, with what the estate has.
pub fn gather_releases(estate: &Estate, files: &[PathBuf]) -> Result<BTreeMap<Slot, Reveals>> {
    let read =
        |file: &Path| read_hex(file).with_context(|| format!("cannot use {} as a node's release", file.display()));
    let given: Vec<BTreeMap<Slot, Reveal>> = files.iter().map(|file| read(file)).collect::<Result<_>>()?;
    let (gathered, wrong) = estate.gather_releases(&given);
    wrong.into_iter().for_each(|at| remark!("WARNING: {} has wrong keys, which are left out.", files[at].display()));
    Ok(gathered)
}
