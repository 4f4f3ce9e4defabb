//! A trader with a planted leak: a process with one account and its own links.

use std::collections::VecDeque;
use std::fs;
use std::process::{Child, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_client::{Client, Command, Config, Label, Note, Report, Timetable};
use qm_home::folder::{Folder, read_text};
use qm_home::resources::set_threads;
use qm_market::{Account, Order, Slot, TraderId};
use qm_net::{Cable, Settings, Shell};
use qm_primitives::Time;
use qm_protocol::Recipient;
use serde::{Deserialize, Serialize};

use super::leak::{Leak, Leaky};
use crate::client::next_report;
use crate::stage::obey_host;

const SCRIPT: &str = "script.json";

/// What a subject is to do.
#[derive(Serialize, Deserialize)]
pub struct Script {
    pub trader: TraderId,
    pub leak: Leak,
    /// Each order with its slot, and how long before the moment of sending the client is given it.
    pub orders: VecDeque<(Slot, Order, Duration)>,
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

    /// Fails if it has stopped.
    pub fn check(&mut self) -> Result<()> {
        ensure!(self.child.try_wait()?.is_none(), "a trader stopped: {}", read_text(&self.folder.0.join("log"))?);
        Ok(())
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
    let settings =
        Settings { via: folder.config()?.via, ..Settings::new(secrets.identity.clone(), &venue, Recipient::Client) };
    let link = secrets.identity.public();
    let accounts = vec![(Account::Trader(trader), secrets)];
    let send_lead = folder.config()?.send_lead_ms.map(Duration::from_millis);
    let config = Config { send_lead, ..Config::default() };
    let client = Client::new(venue, link, accounts, config, None, rand::random())?;
    let mut shell = Shell::start(Leaky::new(client, script.leak), settings)?;

    let (notes, mut timetable) = (shell.notes(), None::<Timetable>);
    loop {
        let due = timetable.zip(script.orders.front()).map(|(it, &(slot, _, ahead))| it.send_time(slot) - ahead);
        tokio::select! {
            report = next_report(&mut shell) => if let Report::Ready(committee) = report? {
                timetable = Some(Timetable::new(committee.schedule, send_lead));
            },
            () = tokio::time::sleep(due.map_or(Duration::MAX, |due| due.since(Time::now()))) => {
                let (slot, order, _) = script.orders.pop_front().context("no order is due")?;
                notes.send(Note::Command(Command::Order { trader, order, label: Label::default(), slot: Some(slot) })).await?;
            }
        }
    }
}
