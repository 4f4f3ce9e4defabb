//! The daemons under observation: the real `quillmark trader` and `quillmark maker`, each on a disk of its own, and the
//! programs that drive them.

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_api::{Cancel, Fill, OrderRequest, OrderState, Ticket};
use qm_client::Timetable;
use qm_fix::{Message, timestamp};
use qm_home::folder::{Folder, read_text};
use qm_market::{Side, Slot};
use qm_primitives::Time;
use qm_trade::daemon::FIX_NAME;
use qm_trade::trading::remote::{Remote, Target};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::battery::Coins;

/// What each maker starts with, of each asset.
pub const OPENING_LOTS: u32 = 1_000_000;

/// What a daemon is, and how it is driven.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    HttpTrader,
    FixTrader,
    Maker,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::HttpTrader, Self::FixTrader, Self::Maker];

    pub fn name(self) -> &'static str {
        ["trader over HTTP", "trader over FIX", "maker over HTTP"][self as usize]
    }
}

/// What a daemon did. A count is `None` if its kind has no such thing.
#[derive(Clone, Copy)]
pub struct Traded {
    /// Its orders or quotes that filled.
    pub fills: usize,
    /// Those of them that were slices of a block.
    pub slices: Option<usize>,
    /// Its orders that were cancelled or replaced.
    pub cancels: Option<usize>,
}

/// How a trader comes by a slot's order.
#[derive(Clone, Copy)]
enum Manner {
    Plain,
    /// It sends another first, and cancels that.
    AfterACancel,
    /// It sends another first, and replaces that.
    AsAReplacement,
    /// As the first of so many slices of a block. FIX has none, and sends it plainly.
    InABlock(u32),
}

/// Compiles the library that makes a process's disk slow.
pub fn build_slow_disk(folder: &Path) -> Result<PathBuf> {
    let (source, library) = (folder.join("slow_disk.c"), std::path::absolute(folder.join("slow_disk.so"))?);
    fs::write(&source, include_str!("slow_disk.c"))?;
    let built = Command::new("cc").args(["-shared", "-fPIC", "-O2", "-o"]).args([&library, &source]).status();
    ensure!(built.is_ok_and(|status| status.success()), "cannot compile {}: install a C compiler", source.display());
    Ok(library)
}

/// A running daemon. Dropping it kills the process.
pub struct Daemon {
    kind: Kind,
    folder: Folder,
    child: Child,
    driver: Option<JoinHandle<Result<()>>>,
}

impl Daemon {
    pub fn start(kind: Kind, program: &Path, folder: Folder, slow_disk: &Path, sync: Duration) -> Result<Self> {
        let mut command = Command::new(program);
        command
            .arg(if kind == Kind::Maker { "maker" } else { "trader" })
            .arg(&folder.0)
            .args(["--listen", "127.0.0.1:0"]);
        if kind == Kind::FixTrader {
            command.args(["--fix", "127.0.0.1:0"]);
        }
        command.env("LD_PRELOAD", slow_disk).env("QUILLMARK_SYNC_US", sync.as_micros().to_string());
        let child = command.stdout(Stdio::null()).stderr(fs::File::create(folder.0.join("log"))?).spawn();
        Ok(Self {
            kind,
            folder,
            child: child.with_context(|| format!("cannot run {}", program.display()))?,
            driver: None,
        })
    }

    fn remote(&self) -> Result<Remote> {
        Target { daemon: self.folder.0.clone(), json: false }.connect()
    }

    /// Starts its program. A trader's has an order for each of the coins' slots that is heads, and hands it in at any
    /// moment of the slot before it is due to be sent, however late. A maker's looks for fills at such a moment in every slot.
    pub fn drive(
        &mut self,
        timetable: impl Fn() -> Timetable + Send + 'static,
        coins: &Coins,
        symbol: String,
        limits: [String; 2],
    ) -> Result<()> {
        let (kind, remote, coins, folder) = (self.kind, self.remote()?, coins.to_vec(), self.folder.clone());
        let wait_for = move |slot: Slot| {
            let timetable = timetable();
            let moment = timetable.send_time(slot) - timetable.schedule.slot_length().mul_f64(rand::random());
            thread::sleep(moment.since(Time::now()));
        };
        let drive = move || {
            if kind == Kind::Maker {
                let mut seen = None;
                return (0..=coins[coins.len() - 1].0.0).map(Slot).try_for_each(|slot| {
                    wait_for(slot);
                    reprice(&remote, &symbol, &mut seen)
                });
            }
            let mut session = (kind == Kind::FixTrader).then(|| FixSession::log_on(&folder)).transpose()?;
            let mut slots = coins.into_iter().filter_map(|(slot, is_heads)| is_heads.then_some(slot)).peekable();
            while let Some(slot) = slots.next() {
                let (side, size) = (Side::BOTH[rand::random_range(0..2)], rand::random_range(1..=1000));
                let (id, limit) = (slot.0.to_string(), limits[side.index()].clone());
                let order = OrderRequest { id, side, size: size.into(), symbol: symbol.clone(), limit, retry_slots: 0 };
                let decoy = OrderRequest { id: format!("{slot}-first"), size: (size + 1).into(), ..order.clone() };
                let manner = match rand::random_range(0..4) {
                    0 => Manner::Plain,
                    1 => Manner::AfterACancel,
                    2 => Manner::AsAReplacement,
                    _ => Manner::InABlock(1 + u32::from(session.is_none() && slots.next_if_eq(&slot.next()).is_some())),
                };
                wait_for(slot);
                match &mut session {
                    Some(session) => session.hand_in(manner, &order, &decoy)?,
                    // One that is refused shows in the count of fills.
                    None => _ = hand_in(&remote, manner, &order, &decoy),
                }
            }
            Ok(())
        };
        self.driver = Some(thread::Builder::new().name("driver".into()).spawn(drive)?);
        Ok(())
    }

    /// Fails if the daemon or its program has.
    pub fn check(&mut self) -> Result<()> {
        let log = self.folder.0.join("log");
        ensure!(self.child.try_wait()?.is_none(), "a daemon stopped: {}", read_text(&log)?);
        match self.driver.take_if(|driver| driver.is_finished()) {
            Some(driver) => driver.join().ok().context("a daemon's program panicked")?,
            None => Ok(()),
        }
    }

    pub fn traded(&self) -> Result<Traded> {
        if self.kind == Kind::Maker {
            let fills = self.all("fills", |fill: &Fill| fill.number)?.len();
            return Ok(Traded { fills, slices: None, cancels: None });
        }
        let orders = self.all("orders", |ticket: &Ticket| ticket.number)?;
        let filled = || orders.iter().filter(|ticket| ticket.state == OrderState::Filled);
        Ok(Traded {
            fills: filled().count(),
            slices: (self.kind == Kind::HttpTrader).then(|| filled().filter(|ticket| ticket.parent.is_some()).count()),
            cancels: Some(orders.iter().filter(|ticket| ticket.cancel == Some(Cancel::Cancelled)).count()),
        })
    }

    /// A list that is short can only fail the count of fills.
    fn all<T: DeserializeOwned>(&self, path: &str, number: fn(&T) -> u64) -> Result<Vec<T>> {
        let (remote, mut all) = (self.remote()?, Vec::new());
        loop {
            let before = all.last().map_or(u64::MAX, number);
            let page: Vec<T> = remote.get(&format!("/v1/{path}?count=1000&before={before}&partial=true"))?;
            if page.is_empty() {
                return Ok(all);
            }
            all.extend(page);
        }
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        // Both fail only if it has already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn hand_in(remote: &Remote, manner: Manner, order: &OrderRequest, decoy: &OrderRequest) -> Result<Value> {
    let send = |order| remote.post("/v1/orders", order);
    match manner {
        Manner::Plain => send(order),
        Manner::AfterACancel => {
            send(decoy)?;
            remote.post::<Value>(&format!("/v1/orders/{}/stop", decoy.id), &())?;
            send(order)
        }
        Manner::AsAReplacement => {
            send(decoy).and_then(|_| remote.post(&format!("/v1/orders/{}/replace", decoy.id), order))
        }
        Manner::InABlock(slices) => {
            let OrderRequest { id, side, size, symbol, limit, .. } = order;
            let leg = json!({"side": side, "size": (0..slices).map(|_| *size).sum::<qm_api::Size>(), "symbol": symbol, "limit": limit, "slice": size});
            remote.post("/v1/parents", &json!({"id": id, "legs": [leg]}))
        }
    }
}

/// Streams a rule that is tighter than the simulated maker's, and another whenever there has been a fill since `seen`. The
/// daemon also skews it by its inventory. So its quotes move after each fill, and at no other time.
fn reprice(remote: &Remote, symbol: &str, seen: &mut Option<u64>) -> Result<()> {
    let latest = remote.get::<Vec<Fill>>("/v1/fills?count=1&partial=true")?.first().map_or(0, |fill| fill.number);
    if *seen != Some(latest) {
        let (fills, target_lots) = (2 + latest % 7, OPENING_LOTS);
        let inventory = json!({"target_lots": target_lots, "range_lots": 20_000, "skew_bps": 0.5});
        let rule = json!({"symbol": symbol, "spread_bps": 0, "fills": [fills, fills, 0, 0], "inventory": inventory});
        // It is refused until the daemon is ready.
        if remote.post::<Value>("/v1/rules", &json!({"life_slots": 3600, "rule": [rule]})).is_ok() {
            *seen = Some(latest);
        }
    }
    Ok(())
}

/// As much of a FIX initiator as sends, cancels and replaces orders. It reads its reports, and throws them away.
struct FixSession {
    socket: TcpStream,
    next_number: u64,
}

impl FixSession {
    fn log_on(folder: &Folder) -> Result<Self> {
        let socket = TcpStream::connect(read_text(&folder.0.join("fix-address"))?.trim())?;
        socket.set_nodelay(true)?;
        let mut reports = socket.try_clone()?;
        thread::Builder::new().name("reports".into()).spawn(move || io::copy(&mut reports, &mut io::sink()))?;
        let (mut session, token) = (Self { socket, next_number: 1 }, read_text(&folder.0.join("token"))?);
        session.send("A", &[(98, "0"), (108, "600"), (554, token.trim())])?;
        Ok(session)
    }

    fn hand_in(&mut self, manner: Manner, order: &OrderRequest, decoy: &OrderRequest) -> Result<()> {
        match manner {
            Manner::Plain | Manner::InABlock(_) => self.order(order, None),
            Manner::AfterACancel => {
                self.order(decoy, None)?;
                self.send("F", &[(11, &format!("{}-cancel", order.id)), (41, &decoy.id)])?;
                self.order(order, None)
            }
            Manner::AsAReplacement => self.order(decoy, None).and_then(|()| self.order(order, Some(&decoy.id))),
        }
    }

    fn order(
        &mut self,
        OrderRequest { id, side, size, symbol, limit, .. }: &OrderRequest,
        replaces: Option<&str>,
    ) -> Result<()> {
        let (side, size) = (if *side == Side::Buy { "1" } else { "2" }, size.to_string());
        let mut fields = vec![(11, &**id), (55, symbol), (54, side), (38, &size), (40, "2"), (44, limit), (59, "4")];
        fields.extend(replaces.map(|old| (41, old)));
        self.send(if replaces.is_some() { "G" } else { "D" }, &fields)
    }

    fn send(&mut self, kind: &str, fields: &[(u32, &str)]) -> Result<()> {
        let header = Message::new(kind).with(49, "CAPTURE").with(56, FIX_NAME).with(34, self.next_number);
        let header = header.with(52, timestamp(Time::now()));
        let message = fields.iter().fold(header, |message, &(tag, value)| message.with(tag, value));
        self.next_number += 1;
        Ok(self.socket.write_all(&message.encode())?)
    }
}
