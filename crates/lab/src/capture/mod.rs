//! `quillmark capture`: can the relays, or anyone who watches the wire, tell an order from cover? See `docs/capture.md`.
//!
//! A small real venue runs on loopback, with relays that probe, and a tap on every link of one relay, one node and nine
//! real daemons. For each speed of disk there is a trader that is driven over HTTP, one that is driven over FIX, and the
//! maker with whom they trade, which reprices on every fill. The traders have orders in one random half of the slots, and nobody else's orders fill.
//! Two more traders, each with a planted leak and a random half of its own, go through the same tests in the same run.

mod battery;
mod daemons;
mod findings;
mod leak;
mod plot;
mod probe;
mod statistics;
mod subject;
mod tap;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use qm_api::Listing;
use qm_client::Timetable;
use qm_home::folder::{Config, Folder, read_venue};
use qm_home::status_line::StatusLine;
use qm_market::{Account, Asset, Lots, MakerId, Order, Price, Side, Slot, TraderId};
use qm_primitives::Time;
use qm_protocol::{Endpoint, Keyring, Venue};
use qm_serve::server::Server;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;

use self::battery::{Coins, Series, Trace};
use self::daemons::{Daemon, Kind, OPENING_LOTS, build_slow_disk};
use self::findings::Case;
use self::leak::Leak;
use self::probe::{Notebook, Prober};
pub use self::subject::trade;
use self::subject::{Script, Subject};
use self::tap::Tap;
use crate::stage::{Host, Layout, MarketSize, Plan, Role, Staging, Workload, prepare};
use crate::up::local_slot_ms;

/// How long a sync takes on each disk. The daemons on one disk trade an asset of their own.
const SYNC_MS: [u64; 3] = [0, 10, 60];
/// The least that will run. These traders send only cover, and this maker is never the best.
const MARKET: MarketSize = MarketSize { traders: 2, makers: 1, assets: SYNC_MS.len() as u8, rate: 0 };
/// Slots of cover before the measured ones, while the venue settles down, and after them, for their proofs.
const MARGIN_SLOTS: u64 = 20;
/// Prices stay between 9,000 and 16,000. By side, a limit that is sure to fill.
const SURE_LIMITS: [u32; 2] = [20_000, 1];

const PLANTED: [(&str, Leak); 2] =
    [("planted: cover is 100 µs faster", Leak::FastCover), ("planted: one extra byte", Leak::ExtraByte)];

#[derive(clap::Args)]
pub struct Capture {
    /// Where to write the report, every test's p-value, and the plot
    #[arg(long)]
    out: PathBuf,
    /// How many slots to measure
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(20..))]
    slots: u64,
    /// The length of a slot, in milliseconds. The slowest disk needs about 1000 [default: as for `up`, or 1000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(20..))]
    slot_ms: Option<u32>,
    /// Keep the processes' folders here [default: a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    // Shows that the test can catch a real leak: with the old daemon, 28 tests fired in 2,000 slots, and with the new
    // one none. Off by default, as it is this build that is to be tested. Give it to try the test on a daemon that is
    // known to leak. See journal/capture.md.
    /// Take the daemons from another build of this program, which must speak the same protocol
    #[arg(long, value_name = "PROGRAM")]
    daemons: Option<PathBuf>,
    // Keeps the daemons from waking together, and so shows a smaller delay on a small machine. Off by default, as a
    // daemon's own default is a lead that adapts. Give it to look for the smallest delays. See journal/capture.md.
    /// Give each daemon a fixed lead of its own
    #[arg(long)]
    fixed_leads: bool,
}

/// Some of a process's connections.
struct Watch {
    name: String,
    tap: Tap,
    is_caller: bool,
}

/// A daemon or a planted leak, and the tap on its links.
struct Watched<P> {
    process: P,
    account: Account,
    lead: Option<Duration>,
    watch: Watch,
}

/// What it takes to start one.
struct Site<'a> {
    venue: &'a Venue,
    keyring: &'a Keyring,
    machine: &'a Path,
    /// Whether each gets a fixed lead of its own.
    staggers: bool,
    started: u64,
}

impl Capture {
    pub async fn run(self) -> Result<()> {
        std::fs::create_dir_all(&self.out).with_context(|| format!("cannot make {}", self.out.display()))?;
        let (keyring, layout) = (Keyring::new(&rand::random()), Layout::loopback(MARKET.traders, false)?);
        let (workload, slot_ms) = (workload(), self.slot_ms.unwrap_or_else(|| local_slot_ms().max(1000)));
        let staging = Staging { peak: Some(workload.own_traders), threads: Some(2), ..Staging::with_slots_of(slot_ms) };
        let scratch = tempfile::Builder::new().prefix("quillmark-").tempdir()?;
        let dir = self.dir.as_deref().unwrap_or(scratch.path());
        let machine = prepare(&workload, &layout, &staging, &keyring, dir)?.remove(0);
        let venue = read_venue(&machine.join("genesis.json"))?;

        let (servers, notebook) = (watch_servers(&venue, &machine)?, Notebook::default());
        let mut relays = start_relays(&machine, &notebook)?;
        let staggers = self.fixed_leads;
        let mut site = Site { venue: &venue, keyring: &keyring, machine: &machine, staggers, started: 0 };
        let mut daemons = self.start_daemons(&mut site, &notebook)?;
        let mut planted = self.start_planted(&mut site)?;
        let (mut host, mut status) = (Host::start(&machine)?, StatusLine::default());
        let schedule = host.open(&mut status).await?;
        notebook.begin(schedule);

        let (coins, listing) = (self.toss(), Listing::of(&venue.genesis));
        for (asset, daemon) in &mut daemons {
            let (symbol, limits) = (listing.symbol(*asset).to_owned(), SURE_LIMITS.map(|limit| listing.cash(limit)));
            let (notebook, account) = (notebook.clone(), daemon.account);
            let timetable = move || notebook.timetable(account).unwrap_or(Timetable::new(schedule, None));
            daemon.process.drive(timetable, &coins, symbol, limits)?;
        }
        let last = self.last_slot();
        while Time::now() < schedule.close(last) {
            status.show(&format_args!("{}, in a run of {last} slots", host.progress));
            let pause = async {
                tokio::time::sleep(Duration::from_millis(500)).await;
                Ok(())
            };
            tokio::select! {
                tended = host.during(pause) => tended?,
                Some(stopped) = relays.join_next() => stopped?.context("a relay stopped")?,
            }
            daemons.iter_mut().try_for_each(|(_, daemon)| daemon.process.check())?;
            planted.iter_mut().try_for_each(|(_, subject)| subject.process.check())?;
        }
        drop(status);

        let mut honest = Vec::new();
        for (_, Watched { process, account, lead, watch }) in daemons {
            let mut series = watch.series(Timetable::new(schedule, lead), last).concat();
            series.extend(notebook.series(account, &format!("{}: probed", watch.name)));
            honest.push(Case { title: watch.name, coins: coins.clone(), traded: Some(process.traded()?), series });
        }
        drop(host);
        let series = servers.iter().flat_map(|watch| watch.series(Timetable::new(schedule, None), last).concat());
        honest.push(Case { title: "the servers".into(), coins, traded: None, series: series.collect() });
        let planted = planted.into_iter().map(|(coins, Watched { lead, watch, .. })| {
            // A planted leak counts as caught only in what its trader sent.
            let [sent, _] = watch.series(Timetable::new(schedule, lead), last);
            Case { title: watch.name, coins: coins.into(), traded: None, series: sent }
        });
        findings::judge(&honest, &Vec::from_iter(planted), slot_ms, &self.out)
    }

    fn last_slot(&self) -> Slot {
        Slot(self.slots + 2 * MARGIN_SLOTS)
    }

    /// Chooses half of the measured slots.
    fn toss(&self) -> Vec<(Slot, bool)> {
        let mut coins = Vec::from_iter((0..self.slots).map(|nth| nth % 2 == 0));
        coins.shuffle(&mut rand::rng());
        (MARGIN_SLOTS..).map(Slot).zip(coins).collect()
    }

    fn start_daemons(&self, site: &mut Site, notebook: &Notebook) -> Result<Vec<(Asset, Watched<Daemon>)>> {
        let program = self.daemons.clone().map_or_else(std::env::current_exe, Ok)?;
        let (slow_disk, mut daemons) = (build_slow_disk(site.machine)?, Vec::new());
        for (disk, sync_ms) in (0..).zip(SYNC_MS) {
            for kind in Kind::ALL {
                let account = match kind {
                    Kind::Maker => Account::Maker(MakerId(MARKET.makers + u16::from(disk))),
                    _ => Account::Trader(TraderId(MARKET.traders + 2 * u32::from(disk) + kind as u32)),
                };
                let start = |folder| Daemon::start(kind, &program, folder, &slow_disk, Duration::from_millis(sync_ms));
                let daemon = site.start(account, &format!("{}, {sync_ms} ms", kind.name()), start)?;
                notebook.target(account, daemon.lead);
                daemons.push((Asset(disk), daemon));
            }
        }
        Ok(daemons)
    }

    fn start_planted(&self, site: &mut Site) -> Result<Vec<(Box<Coins>, Watched<Subject>)>> {
        let traders = (MARKET.traders + 2 * SYNC_MS.len() as u32..).map(TraderId);
        let slot_length = site.venue.genesis.terms.span(1);
        let start = |(trader, (title, leak))| {
            let coins = self.toss();
            let ahead = || slot_length.mul_f64(rand::random_range(0.05..1.0));
            let orders = coins.iter().filter(|coin| coin.1).map(|&(slot, _)| (slot, hopeless_order(), ahead()));
            let script = Script { trader, leak, orders: orders.collect() };
            Ok((coins.into(), site.start(Account::Trader(trader), title, |folder| Subject::start(folder, &script))?))
        };
        traders.zip(PLANTED).map(start).collect()
    }
}

impl Site<'_> {
    /// Makes an account's folder, with a tap in its `via`. Fixed send points are 2 ms apart, as processes that woke together
    /// on a small machine would blur each other's times.
    fn start<P>(
        &mut self,
        account: Account,
        name: &str,
        start: impl FnOnce(Folder) -> Result<P>,
    ) -> Result<Watched<P>> {
        let half_ms = u64::from(self.venue.genesis.terms.slot_ms) / 2;
        let send_lead_ms = self.staggers.then_some(half_ms + 2 * (self.started + 1));
        let mut config = Config { genesis: "../genesis.json".into(), send_lead_ms, ..Config::default() };
        let watch = Watch::calls(name, &self.venue.genesis.relays, &mut config.via)?;
        let secrets = match account {
            Account::Trader(trader) => self.keyring.trader(trader.0 as usize),
            Account::Maker(maker) => self.keyring.maker(maker.0.into()),
        };
        let folder = Folder::create(self.machine.join(format!("subject{}", self.started)), &config, &[secrets])?;
        qm_desk::write_unlimited(&folder.0)?;
        self.started += 1;
        Ok(Watched { process: start(folder)?, account, lead: send_lead_ms.map(Duration::from_millis), watch })
    }
}

/// The simulated market, and funds for the accounts that are watched.
fn workload() -> Workload {
    let mut workload = Workload::synthetic(MARKET, (2 * SYNC_MS.len() + PLANTED.len()) as u32);
    workload.own_makers = SYNC_MS.len() as u16;
    let mut funds = workload.traders[0].clone();
    funds.lots[..SYNC_MS.len()].fill(Lots(OPENING_LOTS));
    workload.makers.extend(vec![funds; SYNC_MS.len()]);
    workload
}

/// An order that is sure not to fill.
fn hopeless_order() -> Order {
    let (side, size) = (rand::random_range(0..2), Lots(rand::random_range(1..=1000)));
    Order { asset: Asset(0), side: Side::BOTH[side], size, limit: Price(SURE_LIMITS[1 - side]) }
}

/// Takes the relays out of the machine's plan, and runs probing ones in this process.
fn start_relays(machine: &Path, notebook: &Notebook) -> Result<JoinSet<Result<()>>> {
    let (mut plan, mut relays) = (Plan::read(machine)?, JoinSet::new());
    for member in plan.members.extract_if(.., |member| member.role == Role::Relay) {
        let (server, notebook) =
            (Server::open(Folder(machine.join(member.to_string())), qm_selftest::Extent::Protocol)?, notebook.clone());
        relays.spawn(server.run_relay(move |relay| Prober::new(relay, member.index == 0, notebook)));
    }
    plan.write(machine).map(|()| relays)
}

/// Taps every link of the first relay and the first node, by changing only their `config.toml`.
fn watch_servers(venue: &Venue, machine: &Path) -> Result<Vec<Watch>> {
    let genesis = &venue.genesis;
    let nodes = Vec::from_iter(genesis.nodes.iter().map(|node| node.endpoint.clone()));
    let mut watches = Vec::new();
    for (role, listed) in [("relay", &genesis.relays[0].address), ("node", &nodes[0].address)] {
        let folder = Folder(machine.join(format!("{role}0")));
        let mut config = folder.config()?;
        // The tap takes the listed port. The next is the server's too, and only a validator has a use for it.
        let (host, port) = listed.rsplit_once(':').context("no port")?;
        let (tap, hidden) = (Tap::default(), format!("{host}:{}", port.parse::<u16>()? + 1));
        tap.splice(listed, config.listen.insert(hidden))?;
        watches.push(Watch { name: format!("{role}, its callers"), tap, is_caller: false });
        watches.push(Watch::calls(&format!("{role}, calls to nodes"), &nodes, &mut config.via)?);
        watches.push(Watch::calls(&format!("{role}, calls to validators"), &genesis.validators, &mut config.via)?);
        folder.configure(&config)?;
    }
    Ok(watches)
}

impl Watch {
    /// Taps a process's calls to these peers, once it is given `via`.
    fn calls(name: &str, peers: &[Endpoint], via: &mut BTreeMap<String, String>) -> Result<Self> {
        let tap = Tap::default();
        for peer in peers {
            via.insert(peer.address.clone(), tap.splice("127.0.0.1:0", &peer.address)?);
        }
        Ok(Self { name: name.into(), tap, is_caller: true })
    }

    /// What the process sent, and what it received.
    fn series(&self, timetable: Timetable, last: Slot) -> [Vec<Series>; 2] {
        let Tap { from_caller, to_caller } = &self.tap;
        let (sent, received) = if self.is_caller { (from_caller, to_caller) } else { (to_caller, from_caller) };
        [("sent", sent), ("received", received)].map(|(way, stream)| {
            Trace { name: format!("{}: {way}", self.name), reads: stream.take(), timetable }.series(last)
        })
    }
}
