//! A trader under observation: a process with one account, its own links and a disk.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_client::{Client, Command, Config, Note, Report};
use qm_market::{Account, Order, Slot, Status, TraderId};
use qm_net::{Cable, FolderDisk, Settings, Shell};
use qm_primitives::Time;
use qm_protocol::Schedule;
use serde::{Deserialize, Serialize};

use super::leak::{Leak, Leaky};
use crate::client::next_report;
use crate::folder::{Folder, read_text};
use crate::server::set_threads;
use crate::stage::obey_host;

const SCRIPT: &str = "script.json";
const OUTCOMES: &str = "outcomes.json";

/// What a subject is to do.
#[derive(Serialize, Deserialize)]
pub struct Script {
    pub trader: TraderId,
    pub leak: Option<Leak>,
    /// Each order with its slot, and how long before the moment of sending the client is given it.
    pub orders: VecDeque<(Slot, Order, Duration)>,
    /// It stops when this slot has settled.
    pub last: Slot,
}

/// A running subject. Dropping it kills the process.
pub struct Subject {
    folder: Folder,
    child: Child,
}

impl Subject {
    pub fn start(folder: Folder, script: &Script) -> Result<Self> {
        fs::write(folder.0.join(SCRIPT), serde_json::to_string(script)?)?;
        let (mut command, log) = (std::process::Command::new(std::env::current_exe()?), folder.0.join("log"));
        let child =
            command.arg("subject").arg(&folder.0).stdin(Stdio::piped()).stderr(fs::File::create(log)?).spawn()?;
        Ok(Self { folder, child })
    }

    /// What became of each slot's packet, once the subject has finished.
    pub fn outcomes(&mut self) -> Result<Option<BTreeMap<Slot, Status>>> {
        let Some(status) = self.child.try_wait()? else { return Ok(None) };
        ensure!(status.success(), "a trader stopped ({status}): {}", read_text(&self.folder.0.join("log"))?);
        Ok(Some(serde_json::from_str(&read_text(&self.folder.0.join(OUTCOMES))?)?))
    }
}

impl Drop for Subject {
    fn drop(&mut self) {
        // Both fail only if it has already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The inside of a subject's process. Like any embedder, it wakes the client for an order and not for cover.
pub async fn trade(folder: Folder) -> Result<()> {
    obey_host(Cable::default())?;
    set_threads(1);
    let mut script: Script = serde_json::from_str(&read_text(&folder.0.join(SCRIPT))?).context(SCRIPT)?;
    let (venue, secrets, trader) = (folder.venue()?, folder.secrets()?, script.trader);
    let settings = Settings { via: folder.config()?.via, ..Settings::new(secrets.identity.clone(), venue.id) };
    let (link, disk) = (secrets.identity.public(), Arc::new(FolderDisk::open(folder.data())?));
    let accounts = vec![(Account::Trader(trader), secrets)];
    let client = Client::new(venue, link, accounts, Config::default(), Some(disk), rand::random())?;
    let mut shell = match script.leak {
        None => Shell::start(client, settings)?,
        Some(leak) => Shell::start(Leaky::new(client, leak), settings)?,
    };

    let (notes, mut schedule, mut outcomes) = (shell.notes(), None::<Schedule>, BTreeMap::new());
    while !outcomes.contains_key(&script.last) {
        let due = schedule.zip(script.orders.front()).map(|(it, &(slot, _, lead))| it.send_time(slot) - lead);
        tokio::select! {
            report = next_report(&mut shell) => match report? {
                Report::Ready(committee) => schedule = Some(committee.schedule),
                Report::Settled(it) => outcomes.extend(it.traders.iter().map(|own| (it.slot, own.outcome.status))),
                _ => {}
            },
            () = tokio::time::sleep(due.map_or(Duration::MAX, |due| due.since(Time::now()))) => {
                let (slot, order, _) = script.orders.pop_front().context("no order is due")?;
                notes.send(Note::Command(Command::Order { trader, order, slot: Some(slot) })).await?;
            }
        }
    }
    Ok(fs::write(folder.0.join(OUTCOMES), serde_json::to_string(&outcomes)?)?)
}
