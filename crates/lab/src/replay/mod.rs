//! `quillmark replay`: a workload goes in, and a record of what the clients saw comes out. See `docs/replay.md`.

mod collect;
mod history;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qm_home::folder::read_text;
use qm_home::output::{remark, tell};
use qm_primitives::Digest;
use qm_protocol::{Keyring, least_relays};

use crate::stage::{Host, Layout, Part, Staging, Workload, prepare};

/// The whole replay on this machine, or one of its steps.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Replay {
    #[command(subcommand)]
    step: Option<Step>,
    /// The workload's folder
    #[arg(required = true)]
    workload: Option<PathBuf>,
    /// Where to write the record
    #[arg(long, required = true)]
    record: Option<PathBuf>,
    /// Keep the processes' folders, with their logs, here [default: a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// How many relays to start with [default: the fewest that `genesis` allows]
    #[arg(long, value_name = "COUNT")]
    relays: Option<usize>,
    #[command(flatten)]
    staging: Staging,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write a folder for each machine in a hosts file
    Prepare {
        /// The workload's folder
        workload: PathBuf,
        /// On each line, a machine's address and then its processes, such as "10.0.0.1 node0 relay0"
        #[arg(long)]
        hosts: PathBuf,
        /// Every key comes from this, so machines that are given the same one prepare the same venue
        #[arg(long)]
        seed: String,
        /// Where to write the folders
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        staging: Staging,
    },
    /// Run one machine's processes and faults, and leave its part of the record in FOLDER/part
    Host {
        /// This machine's folder
        folder: PathBuf,
    },
    /// Merge every machine's part into a record
    Collect {
        /// The parts
        #[arg(required = true)]
        parts: Vec<PathBuf>,
        /// Where to write the record
        #[arg(long)]
        record: PathBuf,
    },
}

impl Replay {
    /// Does it.
    pub async fn run(self) -> Result<()> {
        match self.step {
            Some(Step::Prepare { workload, hosts, seed, dir, staging }) => {
                let layout = Layout::parse(&read_text(&hosts)?).with_context(|| format!("{}", hosts.display()))?;
                let keyring = Keyring::new(&Digest::of("quillmark replay seed", &seed).0);
                let folders = prepare(&Workload::read(&workload)?, &layout, &staging, &keyring, &dir)?;
                folders.iter().for_each(|folder| tell!("{}", folder.display()));
                Ok(())
            }
            Some(Step::Host { folder }) => host(&folder).await.map(|part| tell!("{}", part.0.display())),
            Some(Step::Collect { parts, record }) => {
                make_room(&record)?;
                collect::collect(&Vec::from_iter(parts.into_iter().map(Part)), &record)
            }
            None => {
                let (workload, record) = self.workload.zip(self.record).context("name a workload and a record")?;
                on_loopback(&workload, &record, self.dir.as_deref(), self.relays, &self.staging).await
            }
        }
    }
}

async fn on_loopback(
    workload: &Path,
    record: &Path,
    dir: Option<&Path>,
    relays: Option<usize>,
    staging: &Staging,
) -> Result<()> {
    remark!("reading the workload, and making every party's keys");
    let workload = Workload::read(workload)?;
    make_room(record)?;
    let scratch = tempfile::Builder::new().prefix("quillmark-").tempdir()?;
    let traders = workload.traders.len() as u32;
    let relays = relays.unwrap_or(least_relays(traders)) + staging.decrees.added();
    let layout = Layout::loopback_with(relays, traders, true)?;
    let folders = prepare(&workload, &layout, staging, &Keyring::new(&rand::random()), dir.unwrap_or(scratch.path()))?;
    drop(workload);
    let part = host(&folders[0]).await?;
    collect::collect(&[part], record)
}

async fn host(folder: &Path) -> Result<Part> {
    let host = Host::start(folder)?;
    let slots = host.plan.slots.context("the hosts file has no recorder0, so this run would leave no record")?;
    host.run(slots).await
}

/// An earlier record is replaced. Anything else is not ours to remove.
fn make_room(record: &Path) -> Result<()> {
    if record.join("run.json").exists() && record.join("genesis.json").exists() {
        std::fs::remove_dir_all(record)?;
    }
    std::fs::create_dir_all(record).with_context(|| format!("cannot make {}", record.display()))?;
    ensure!(record.read_dir()?.next().is_none(), "{} holds something other than a record", record.display());
    Ok(())
}
