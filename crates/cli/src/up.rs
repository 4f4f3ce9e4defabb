//! `quillmark up`: a whole venue on this machine.

use std::path::{Path, PathBuf};

use anyhow::Result;
use qm_market::TraderId;
use qm_protocol::{Keyring, Secrets};
use tempfile::TempDir;

use crate::folder::Folder;
use crate::stage::{Host, Layout, MarketSize, Staging, Workload, prepare};
use crate::status_line::StatusLine;

#[derive(clap::Args)]
pub struct Up {
    #[command(flatten)]
    size: MarketSize,
    /// The length of a slot, in milliseconds [default: 1000, or 2000 with fewer than four cores]
    #[arg(long, value_parser = clap::value_parser!(u32).range(20..))]
    slot_ms: Option<u32>,
    /// Keep the processes' folders, with their logs, here [default: a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// A running venue with a made-up market, and one more funded trader whom nobody plays. Dropping it stops it.
pub struct LocalVenue {
    pub host: Host,
    pub trader: (TraderId, Secrets),
    pub folder: PathBuf,
    // Fields are dropped in order, so the processes are gone before their ports and folders are let go.
    _layout: Layout,
    _scratch: TempDir,
}

/// Even the smallest venue takes about two and a half cores at one slot a second.
pub fn local_slot_ms() -> u32 {
    if std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= 4) { 1000 } else { 2000 }
}

impl LocalVenue {
    pub fn start(size: MarketSize, staging: Staging, dir: Option<&Path>) -> Result<Self> {
        let (workload, keyring) = (Workload::synthetic(size, 1), Keyring::new(&rand::random()));
        let layout = Layout::loopback(size.traders, false)?;
        let scratch = tempfile::Builder::new().prefix("quillmark-").tempdir()?;
        let staging = Staging { peak: Some(size.rate + 1), ..staging };
        let folder = prepare(&workload, &layout, &staging, &keyring, dir.unwrap_or(scratch.path()))?.remove(0);
        let trader = (TraderId(size.traders), keyring.trader(size.traders as usize));
        Ok(Self { host: Host::start(&folder)?, trader, folder, _layout: layout, _scratch: scratch })
    }
}

impl Up {
    pub async fn run(self) -> Result<()> {
        let staging = Staging::with_slots_of(self.slot_ms.unwrap_or_else(local_slot_ms));
        let mut local = LocalVenue::start(self.size, staging, self.dir.as_deref())?;
        println!("The genesis file, and each process's folder and log: {}", local.folder.display());
        for member in &local.host.plan.members {
            if let Some(address) = Folder(local.folder.join(member.to_string())).config()?.monitor {
                println!("  {:<11} http://{address}/metrics", member.to_string());
            }
        }
        println!("Ctrl-C stops all of it.");
        let mut status = StatusLine::default();
        loop {
            local.host.step().await?;
            status.show(&local.host.progress);
        }
    }
}
