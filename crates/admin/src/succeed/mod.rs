//! `quillmark succeed`: moves one party's folder from a stopped venue to its successor. See `docs/succession.md`.
//!
//! It first checks everything, and changes nothing if any check fails. The [`Move`] then takes steps that can each be
//! repeated, so a command that was killed is simply given again.

mod archive;
mod changes;
mod endorsement;
mod lineage;
mod missed;
mod moving;
mod release;
mod roles;
mod verdicts;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use borsh::BorshDeserialize;
use qm_home::folder::{Folder, read_text, read_venue};
use qm_home::output::{self, remark};
use qm_protocol::estate::Estate;
use qm_protocol::{Secrets, Succession, Venue};

pub use self::changes::{Change, Effect, Founding, changes, check_accepted};
pub use self::lineage::{Lineage, Predecessor, Sequel, Sources};
pub use self::missed::ReadMissed;
use self::moving::Move;
pub use self::release::{Release, gather_releases};
use self::roles::Role;
pub use self::verdicts::recover_verdicts;

#[derive(clap::Args)]
pub struct Succeed {
    /// Your own folder, which still has the old genesis file. Its process must be stopped
    folder: PathBuf,
    /// The successor's genesis file
    #[arg(long)]
    genesis: PathBuf,
    /// What a validator's `succeed` printed. All but the old validators need those of three of four
    #[arg(long = "endorsement", value_name = "FILE", num_args = 1..)]
    endorsements: Vec<PathBuf>,
    /// For a validator: the copies of the ledger that the estate was made from. For a node: validators' data folders
    /// or archives in which to look for the last state, if no node has it. For a trader or a maker: the same, from which
    /// to read the slots that its daemon missed. For an archive: validators' data folders with the blocks that it lacks
    #[arg(long, value_name = "DATA")]
    ledger: Vec<PathBuf>,
    /// For an archive that lacks the last proofs: a folder with copies of a node's `proof-*` files. Give one for each node
    #[arg(long, value_name = "FOLDER")]
    proofs: Vec<PathBuf>,
    /// For the same: the `evidence` folder of an auditor that followed the old venue
    #[arg(long, value_name = "FOLDER")]
    evidence: Vec<PathBuf>,
    // Finds an estate that is too old while another can still be made. Off by default, as the command then moves
    // nothing. Every party uses it before any validator endorses. See journal/succession.md.
    /// Only check that this folder can be moved. It needs no endorsements
    #[arg(long)]
    check: bool,
    // Restarts a venue that would otherwise need the last resort, which shows the custodian every balance. Off by
    // default, as a corrupt validator and the lost ones could endorse a rival. Use it only when over a third of the
    // validators have lost their data or their keys. See journal/succession.md.
    /// Go on though validators are lost for good: endorse with no data of your own, or take two endorsements of four
    #[arg(long)]
    lost_validators: bool,
    // Spares a daemon that was away at the end from needing `resume`. Off by default, as on a backup it would say that
    // an order which filled never traded. Use it when sure of the records, if there is no copy to give as --ledger.
    // See journal/succession.md.
    /// For a trader: these records are no backup, and no daemon has run for the account without them
    #[arg(long)]
    latest_records: bool,
}

/// One party, and the venue that it is going to.
struct Party<'a> {
    options: &'a Succeed,
    folder: Folder,
    secrets: Secrets,
    venue: &'a Arc<Venue>,
    estate: &'a Estate,
    /// This one is the last. A backup may be from before any of them.
    successions: &'a [Succession],
}

impl Succeed {
    pub async fn run(self) -> Result<()> {
        qm_home::older::hand_over_if_older(&read_text(&self.genesis)?)?;
        let (folder, venue) = (Folder(self.folder.clone()), read_venue(&self.genesis)?);
        let successions = &lineage::successions(&venue, &folder.0)?;
        let last = successions.last().with_context(|| format!("{} names no predecessor", self.genesis.display()))?;
        let (secrets, estate) = (folder.secrets()?, &last.estate);
        let party = Party { options: &self, secrets, folder, venue: &venue, estate, successions };
        let (moving, role) = (Move::plan(&party)?, Role::of(&party)?);
        if role != Role::Validator && !self.check && !moving.has_begun() {
            endorsement::check(&party)?;
        }
        // Another validator's data may have moved since, and a process that has its new genesis file has seen later blocks.
        let _stopped = role.keep_stopped(&party, &moving)?;
        if !moving.is_fenced() {
            for change in changes(&moving.founding, &venue.genesis)? {
                match change.effect {
                    Effect::Harmless => remark!("The successor changes {change}."),
                    Effect::Weakens => remark!("WARNING: the successor weakens {change}."),
                    Effect::Breaks => bail!("`quillmark genesis` makes no such successor. {change}"),
                }
            }
            role.check(&party, &moving).await?;
        }
        let (shown, name) = (self.folder.display(), &venue.genesis.name);
        if self.check {
            remark!("{shown} can be moved to {name}, {}. Nothing was changed.", venue.id);
            return Ok(());
        }
        moving.begin()?;
        role.carry_over(&party, &moving)?;
        moving.finish()?;
        if role == Role::Validator {
            output::print(&endorsement::give(&party))?;
            remark!("That is your endorsement. Publish it.");
        }
        remark!("{shown} now belongs to {name}, {}.", venue.id);
        if let Role::Daemon(account) = role {
            roles::complete_records(&party, account)
                .context("its records may still lack slots: repeat this command")?;
        }
        Ok(())
    }
}

/// Reads what a command printed as one line of hex.
fn read_hex<T: BorshDeserialize>(file: &Path) -> Result<T> {
    let bytes = hex::decode(read_text(file)?.trim()).context("it is not one line of hex")?;
    borsh::from_slice(&bytes).context("it is cut short, or is what another command printed")
}
