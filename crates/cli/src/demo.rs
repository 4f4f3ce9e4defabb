//! `quillmark demo`: one order, as its trader saw it and as a node saw it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qm_client::{Command, Declined, Report, TraderOutcome};
use qm_market::{Account, Asset, Lots, Order, Outcome, Price, Side, Slot, Status, TraderId};
use qm_net::{Meter, Shell};
use qm_primitives::{NodeId, Time};
use qm_protocol::{PacketWords, Schedule, Transaction, Venue};

use crate::client::{next_report, start_client};
use crate::observer::{self, start_observer};
use crate::stage::{MarketSize, Staging};
use crate::status_line::StatusLine;
use crate::up::{LocalVenue, local_slot_ms};

/// Small enough for all of a venue's processes to share two cores.
const SIZE: MarketSize = MarketSize { traders: 31, makers: 3, assets: 2, rate: 2 };
const STOCK: u32 = 6;
const ORDER: Order = Order { asset: Asset(0), side: Side::Buy, size: Lots(250), limit: Price(10_125) };
/// An order that has come back unfilled has done nothing, so it is safe to send again.
const TRIES: usize = 10;
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Demo {
    /// The length of a slot, in milliseconds [default: 1000, or 2000 with fewer than four cores]
    #[arg(long, value_parser = clap::value_parser!(u32).range(20..))]
    slot_ms: Option<u32>,
    /// Keep the processes' folders, with their logs, here [default: a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// One trader's client, and a reader of the ledger, where the nodes' signed lists of packets are.
struct Audience {
    venue: Arc<Venue>,
    trader: TraderId,
    client: Shell<qm_client::Note>,
    observer: Shell<observer::Note>,
    schedule: Schedule,
    slots: BTreeMap<Slot, Seen>,
}

/// Both sides of one slot.
#[derive(Default)]
struct Seen {
    by_trader: Option<(TraderOutcome, Duration)>,
    by_node: Option<(NodeId, PacketWords, usize)>,
    proved: Option<Duration>,
}

impl Demo {
    pub async fn run(self) -> Result<()> {
        let staging =
            Staging { stock: Some(STOCK), ..Staging::with_slots_of(self.slot_ms.unwrap_or_else(local_slot_ms)) };
        let mut local = LocalVenue::start(SIZE, staging, self.dir.as_deref())?;
        let (venue, (trader, secrets)) = (local.host.venue.clone(), local.trader.clone());
        println!(
            "Started 7 nodes, 4 validators and 2 relays, each its own process, with {} makers and {} other traders.",
            SIZE.makers, SIZE.traders
        );
        let client = start_client(&venue, vec![(Account::Trader(trader), secrets)], 0, &Meter::default())?;
        let observer = start_observer(&venue, &Meter::default())?;
        let schedule = local.host.open(&mut StatusLine::default()).await?;
        println!("The nodes have made their keys, and the venue is open. You are trader {trader}.\n");

        let mut audience = Audience { venue, trader, client, observer, schedule, slots: BTreeMap::new() };
        let story =
            async { tokio::time::timeout(PATIENCE, audience.trade()).await.context("the order got no answer")? };
        local.host.during(story).await
    }
}

impl Audience {
    async fn trade(&mut self) -> Result<()> {
        let mut slot = Slot(0);
        for _ in 0..TRIES {
            // Two slots of cover go first, to show beside the order.
            slot = Slot(slot.max(self.schedule.open_slot(Time::now())).0 + 2);
            let order = Command::Order { trader: self.trader, order: ORDER, slot: Some(slot) };
            self.client.notes().send(qm_client::Note::Command(order)).await?;
            println!("You send, in slot {slot}: {}", self.describe(&ORDER));
            let outcome = self.until(slot, |seen| seen.by_trader).await?.0.outcome;
            match outcome.status {
                Status::Filled => {
                    let proved = self.until(slot, |seen| seen.proved).await?;
                    self.until(slot.next(), |seen| seen.by_trader).await?;
                    self.show(slot, proved);
                    return Ok(());
                }
                Status::NoQuote | Status::Busy | Status::Missed | Status::Refused => {
                    println!("It came back {}.", outcome.status)
                }
                status => bail!("the order came back {status}"),
            }
        }
        bail!("this machine cannot keep up with the slots: try --slot-ms {}", 2 * self.schedule.slot_ms)
    }

    /// Listens until something is known of a slot.
    async fn until<T>(&mut self, slot: Slot, known: impl Fn(&Seen) -> Option<T>) -> Result<T> {
        loop {
            if let Some(it) = self.slots.get(&slot).and_then(&known) {
                return Ok(it);
            }
            tokio::select! {
                biased;
                note = self.observer.report() => self.read_ledger(note?),
                report = next_report(&mut self.client) => self.hear(report?)?,
            }
        }
    }

    fn hear(&mut self, report: Report) -> Result<()> {
        let since_close = |slot| Time::now().since(self.schedule.close(slot));
        match report {
            Report::Settled(it) => {
                self.slots.entry(it.slot).or_default().by_trader =
                    it.traders.first().map(|&own| (own, since_close(it.slot)));
            }
            Report::Proved(slot) => self.slots.entry(slot).or_default().proved = Some(since_close(slot)),
            Report::Mismatch(slot, _) => bail!("the proof of slot {slot} is not about this trader's order"),
            Report::Declined(_, Declined::TooLate(slot)) => {
                let outcome = Outcome::unfilled(Status::Missed);
                let unsent =
                    TraderOutcome { trader: self.trader, order: Some(ORDER), outcome, receipts: 0, statement: None };
                self.slots.entry(slot).or_default().by_trader = Some((unsent, Duration::ZERO));
            }
            Report::Declined(_, why) => bail!("the client declined the order: {why}"),
            _ => {}
        }
        Ok(())
    }

    fn read_ledger(&mut self, note: observer::Note) {
        let observer::Note::Block(followed) = note else { return };
        for transaction in &followed.0.block.transactions {
            let Transaction::Seal(seal) = transaction else { continue };
            self.slots.entry(seal.slot).or_default().by_node = seal.nodes().iter().find_map(|node| {
                let table = seal.table_of(node)?;
                Some((node, table.get(self.trader)?, table.count()))
            });
        }
    }

    fn show(&self, slot: Slot, proved: Duration) {
        println!("\n{:<6}{:<52}what a node saw of you", "slot", "what you saw");
        for (slot, seen) in self.slots.range(Slot(slot.0 - 2)..=slot.next()) {
            let Some((own, wait)) = seen.by_trader else { continue };
            let sent = own.order.map_or_else(|| "no order, so cover was sent".into(), |order| self.describe(&order));
            let saw = seen.by_node.map_or_else(
                || "nothing".into(),
                |(node, [a, b, c], count)| format!("{node}: {a:08x} {b:08x} {c:08x}, one of {count} packets"),
            );
            println!("{:<6}{sent:<52}{saw}", slot.0);
            if let Some(fill) = own.outcome.fill {
                let (price, wait) = (self.money(fill.price), wait.as_millis());
                println!("        placed, with {} nodes' signed receipts", own.receipts);
                println!("        filled at {price} by maker {}, after {wait} ms", fill.maker);
                println!("        proved, after {} ms", proved.as_millis());
            }
        }
        println!(
            "\nEvery trader sends three random-looking words in every slot, with an order or without. The nodes picked the\n\
             best quote, settled it and proved it, and no two of them can tell in which slot you asked, or for what."
        );
    }

    fn describe(&self, order: &Order) -> String {
        let symbol = &self.venue.genesis.symbols[order.asset.index()];
        format!("{} {} {symbol}, limit {}", order.side, order.size, self.money(order.limit))
    }

    fn money(&self, price: Price) -> String {
        let decimals = self.venue.genesis.cash_decimals;
        format!("{:.*}", decimals.into(), f64::from(price.0) / 10f64.powi(decimals.into()))
    }
}
