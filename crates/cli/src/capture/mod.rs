//! `quillmark capture`: can anyone who watches the wire tell an order from cover? See `docs/capture.md`.
//!
//! A small real venue runs on loopback, with a tap on every link of one trader, the only maker, one relay and one
//! node. That trader has an order in a random half of the slots, and nobody else's orders fill. Two more traders, each
//! with a planted leak and a random half of its own, go through the same tests in the same run.

mod battery;
mod findings;
mod leak;
mod plot;
mod statistics;
mod subject;
mod tap;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use qm_market::{Asset, Lots, Order, Price, Side, Slot, TraderId};
use qm_protocol::{Endpoint, Keyring, Schedule, Venue};
use rand::seq::SliceRandom;

use self::battery::Trace;
use self::findings::Case;
use self::leak::Leak;
pub use self::subject::trade;
use self::subject::{Script, Subject};
use self::tap::Tap;
use crate::folder::{Config, Folder, read_venue};
use crate::stage::{Host, Layout, MarketSize, Staging, Workload, prepare};
use crate::status_line::StatusLine;
use crate::up::local_slot_ms;

/// The least that will run. These traders send only cover.
const MARKET: MarketSize = MarketSize { traders: 2, makers: 1, assets: 1, rate: 0 };
/// Slots of cover before the measured ones, while the venue settles down, and after them, for their proofs.
const MARGIN_SLOTS: u64 = 20;

/// Each subject's title, the name of its streams, and its leak.
const SUBJECTS: [(&str, &str, Option<Leak>); 3] = [
    ("The real client", "trader", None),
    ("Planted: cover is 100 µs faster", "planted fast cover", Some(Leak::FastCover)),
    ("Planted: one extra byte", "planted extra byte", Some(Leak::ExtraByte)),
];

#[derive(clap::Args)]
pub struct Capture {
    /// Where to write the report, every test's p-value, and the plot
    #[arg(long)]
    out: PathBuf,
    /// How many slots to measure
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(20..))]
    slots: u64,
    /// The length of a slot, in milliseconds. A slot takes about 3.5 seconds of one core [default: as for `up`]
    #[arg(long, value_parser = clap::value_parser!(u32).range(20..))]
    slot_ms: Option<u32>,
    /// Keep the processes' folders here. A slow disk blurs the times [default: a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// Some of a process's connections.
struct Watch {
    name: String,
    tap: Tap,
    is_caller: bool,
}

/// A subject, and the taps in which its orders are looked for. The first is on its own links.
struct Watched {
    title: &'static str,
    subject: Subject,
    coins: Vec<(Slot, bool)>,
    watches: Vec<Watch>,
}

impl Capture {
    pub async fn run(self) -> Result<()> {
        std::fs::create_dir_all(&self.out).with_context(|| format!("cannot make {}", self.out.display()))?;
        let (keyring, layout) = (Keyring::new(&rand::random()), Layout::loopback(MARKET.traders, false)?);
        let staging = Staging::with_slots_of(self.slot_ms.unwrap_or_else(local_slot_ms));
        let staging = Staging { peak: Some(SUBJECTS.len() as u32), threads: Some(2), ..staging };
        let scratch = tempfile::Builder::new().prefix("quillmark-").tempdir()?;
        let (workload, dir) = (Workload::synthetic(MARKET, SUBJECTS.len() as u32), self.dir.as_deref());
        let machine = prepare(&workload, &layout, &staging, &keyring, dir.unwrap_or(scratch.path()))?.remove(0);
        let venue = read_venue(&machine.join("genesis.json"))?;

        let mut watched = Vec::new();
        for number in 0..SUBJECTS.len() {
            watched.push(self.start_subject(number, &venue, &keyring, &machine)?);
        }
        watched[0].watches.extend(watch_venue(&venue, &machine)?);
        let (mut host, mut status) = (Host::start(&machine)?, StatusLine::default());
        let schedule = host.open(&mut status).await?;
        let mut cases = Vec::new();
        for Watched { title, mut subject, coins, watches } in watched {
            let outcomes = loop {
                if let Some(outcomes) = subject.outcomes()? {
                    break outcomes;
                }
                status.show(&format_args!("{}, in a run of {} slots", host.progress, self.slots + 2 * MARGIN_SLOTS));
                host.step().await?;
            };
            let traces = watches.iter().flat_map(|watch| watch.traces(schedule)).collect();
            cases.push(Case { title, coins, outcomes, traces });
        }
        drop((host, status));
        // A planted leak counts as caught only in what its trader sent.
        cases[1..].iter_mut().for_each(|case| case.traces.truncate(1));
        findings::judge(&cases.try_into().ok().context("a subject is missing")?, &self.out)
    }

    fn start_subject(&self, number: usize, venue: &Venue, keyring: &Keyring, machine: &Path) -> Result<Watched> {
        let ((title, name, leak), trader) = (SUBJECTS[number], MARKET.traders + number as u32);
        let mut coins = Vec::from_iter((0..self.slots).map(|nth| nth % 2 == 0));
        coins.shuffle(&mut rand::rng());
        let coins = Vec::from_iter((MARGIN_SLOTS..).map(Slot).zip(coins));
        let lead = || venue.genesis.terms.span(1).mul_f64(rand::random_range(0.02..1.0));
        let orders = coins.iter().filter(|coin| coin.1).map(|&(slot, _)| (slot, order(leak.is_none()), lead()));
        let last = Slot(self.slots + 2 * MARGIN_SLOTS);
        let script = Script { trader: TraderId(trader), leak, orders: orders.collect(), last };

        let mut config = Config { genesis: "../genesis.json".into(), ..Config::default() };
        let watch = Watch::calls(name, &venue.genesis.relays, &mut config.via)?;
        let folder = machine.join(format!("subject{number}"));
        let folder = Folder::create(folder, &config, &[keyring.trader(trader as usize)])?;
        Ok(Watched { title, subject: Subject::start(folder, &script)?, coins, watches: vec![watch] })
    }
}

/// An order that is sure to fill, or sure not to. Prices stay near 10,000.
fn order(fills: bool) -> Order {
    let (side, size) = (Side::BOTH[rand::random_range(0..2)], Lots(rand::random_range(1..=1000)));
    Order { asset: Asset(0), side, size, limit: Price(if (side == Side::Buy) == fills { 20_000 } else { 1 }) }
}

/// Taps every link of the maker, the first relay and the first node, by changing only their `config.toml`.
fn watch_venue(venue: &Venue, machine: &Path) -> Result<Vec<Watch>> {
    let genesis = &venue.genesis;
    let nodes = Vec::from_iter(genesis.nodes.iter().map(|node| node.endpoint.clone()));
    let folder = Folder(machine.join("makers0"));
    let mut config = folder.config()?;
    let mut watches = vec![Watch::calls("maker", &genesis.relays, &mut config.via)?];
    folder.configure(&config)?;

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
    fn traces(&self, schedule: Schedule) -> [Trace; 2] {
        let Tap { from_caller, to_caller } = &self.tap;
        let (sent, received) = if self.is_caller { (from_caller, to_caller) } else { (to_caller, from_caller) };
        [("sent", sent), ("received", received)].map(|(way, stream)| Trace {
            name: format!("{}: {way}", self.name),
            reads: stream.take(),
            schedule,
        })
    }
}
