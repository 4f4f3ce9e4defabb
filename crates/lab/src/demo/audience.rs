//! Everything that the demonstration watches: one trader's client, the ledger, and an auditor.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use qm_admin::audit::{self, Watch};
use qm_audit::{Auditor, Dossier, Event, Finding, Scope};
use qm_client::{Command, Declined, Label, Report, TraderOutcome};
use qm_home::observer::{self, start_observer};
use qm_home::status_line::StatusLine;
use qm_ledger::Ledger;
use qm_market::{Account, Order, Outcome, Slot, Status, TraderId};
use qm_net::{Meter, Shell, SlotTraffic};
use qm_primitives::{NodeId, NodeSet, Time};
use qm_protocol::{PacketWords, Refusal, Schedule, Venue, Verdict};

use crate::client::{next_report, start_client};
use crate::stage::{Member, Part};
use crate::up::LocalVenue;

/// For any one thing to happen.
const PATIENCE_SLOTS: u32 = 45;

/// A local venue, and what has been seen of it.
pub struct Audience {
    pub local: LocalVenue,
    pub venue: Arc<Venue>,
    pub trader: TraderId,
    pub schedule: Schedule,
    pub ledger: Ledger,
    pub slots: BTreeMap<Slot, Seen>,
    /// The slashings that the auditor has checked.
    pub dossiers: Vec<Dossier>,
    client: Shell<qm_client::Note>,
    meter: Meter,
    observer: Shell<observer::Note>,
    auditor: Watch,
}

/// One slot, from every side. Waits count from its close.
#[derive(Default)]
pub struct Seen {
    pub by_trader: Option<(TraderOutcome, Duration)>,
    /// When the trader had checked its fingerprint in the proof.
    pub proved: Option<Duration>,
    pub traffic: SlotTraffic,
    /// The trader's packet, as the nodes' signed receipts list it, and how many packets there were.
    pub by_nodes: Option<(PacketWords, usize)>,
    pub receipts: Option<NodeSet>,
    pub refusal: Option<Refusal>,
    pub crew: Option<NodeSet>,
    pub audited: Option<Result<(), Finding>>,
}

impl Audience {
    /// Waits for the venue to open.
    pub async fn arrive(mut local: LocalVenue, (trader, secrets): (TraderId, qm_protocol::Secrets)) -> Result<Self> {
        let (venue, meter) = (local.host.venue.clone(), Meter::default());
        let client = start_client(&venue, vec![(Account::Trader(trader), secrets)], &meter)?;
        let observer = start_observer(&venue, &Meter::default())?;
        let auditor = Auditor::new(venue.clone(), Scope::default(), Vec::new());
        let auditor = Watch::start(auditor, audit::live_source(&venue, Default::default(), None, &Meter::default())?);
        let schedule = local.host.open(&mut StatusLine::default()).await?;
        let (ledger, slots, dossiers) = (Ledger::new(venue.clone()), BTreeMap::new(), Vec::new());
        Ok(Self { local, venue, trader, schedule, ledger, slots, dossiers, client, meter, observer, auditor })
    }

    /// The first slot that has not closed.
    pub fn open_slot(&self) -> Slot {
        self.schedule.open_slot(Time::now())
    }

    /// Has the trader send an order, and waits for what comes of it.
    pub async fn order(&mut self, order: Order, slot: Slot) -> Result<(TraderOutcome, Duration)> {
        let order = Command::Order { trader: self.trader, order, label: Label::default(), slot: Some(slot) };
        self.client.notes().send(qm_client::Note::Command(order)).await?;
        self.until_slot("the order's outcome", slot, |seen| seen.by_trader).await
    }

    /// What is left of a node's bond.
    pub fn bond(&self, node: NodeId) -> u64 {
        self.ledger.bond_of(self.ledger.latest_epoch().epoch, node).map_or(0, |bond| bond.left)
    }

    /// What a server has counted on its own sockets, by slot.
    pub fn traffic_of(&self, server: Member) -> Result<BTreeMap<Slot, SlotTraffic>> {
        let mut traffic = BTreeMap::<Slot, SlotTraffic>::new();
        for (slot, messages_in, bytes_in, messages_out, bytes_out) in
            Part::of(&self.local.folder).rows("traffic", server)?
        {
            *traffic.entry(slot).or_default() += SlotTraffic { messages_in, bytes_in, messages_out, bytes_out };
        }
        Ok(traffic)
    }

    /// Watches until something is known of a slot.
    pub async fn until_slot<T>(&mut self, what: &str, slot: Slot, known: impl Fn(&Seen) -> Option<T>) -> Result<T> {
        self.until(what, |audience| audience.slots.get(&slot).and_then(&known)).await
    }

    /// Watches until something is known. `what` names it, for the user who is waiting.
    pub async fn until<T>(&mut self, what: &str, known: impl Fn(&Self) -> Option<T>) -> Result<T> {
        let (give_up, mut status) =
            (Instant::now() + self.venue.genesis.terms.span(PATIENCE_SLOTS), StatusLine::default());
        loop {
            if let Some(it) = known(self) {
                return Ok(it);
            }
            ensure!(Instant::now() < give_up, "gave up waiting for {what}. {}", self.advice());
            status.show(&format_args!("waiting for {what}"));
            tokio::select! {
                note = self.observer.report() => self.read_ledger(note?),
                report = next_report(&mut self.client) => self.hear_trader(report?)?,
                event = self.auditor.next() => self.hear_auditor(event?),
                stepped = self.local.host.step() => stepped?,
            }
        }
    }

    /// What to try when the venue falls behind.
    pub fn advice(&self) -> String {
        format!("If this machine is busy, try --slot-ms {}", 2 * self.schedule.slot_ms)
    }

    fn hear_trader(&mut self, report: Report) -> Result<()> {
        let since_close = |slot| Time::now().since(self.schedule.close(slot));
        match report {
            Report::Settled(it) => {
                let seen = self.slots.entry(it.slot).or_default();
                seen.by_trader = it.traders.first().map(|&own| (own, since_close(it.slot)));
                seen.refusal = if let Verdict::Refused(why) = it.verdict { Some(why) } else { None };
            }
            Report::Proved(slot) => self.slots.entry(slot).or_default().proved = Some(since_close(slot)),
            Report::Mismatch(slot, _) => bail!("the proof of slot {slot} is not about this trader's order"),
            Report::Declined(_, Declined::TooLate(slot)) => {
                let outcome = Outcome::unfilled(Status::Missed);
                let unsent = TraderOutcome {
                    trader: self.trader,
                    order: None,
                    label: None,
                    outcome,
                    receipts: 0,
                    statement: None,
                };
                self.slots.entry(slot).or_default().by_trader = Some((unsent, Duration::ZERO));
            }
            Report::Declined(_, why) => bail!("the client declined the order: {why}"),
            _ => {}
        }
        for (slot, traffic) in self.meter.take_traffic() {
            self.slots.entry(slot).or_default().traffic += traffic;
        }
        Ok(())
    }

    fn read_ledger(&mut self, note: observer::Note) {
        let observer::Note::Block(followed) = note else { return };
        self.ledger = followed.1;
        for record in self.ledger.slots() {
            let seen = self.slots.entry(record.slot).or_default();
            seen.by_nodes = record.packets.get(self.trader).map(|words| (words, record.packets.count()));
            seen.receipts = Some(record.receipts);
            seen.crew = record.attempt.as_ref().filter(|_| record.is_settled()).map(|attempt| attempt.crew.members);
        }
    }

    fn hear_auditor(&mut self, event: Event) {
        match event {
            Event::Verified(slot) => self.slots.entry(slot).or_default().audited = Some(Ok(())),
            Event::Found(finding) => self.slots.entry(finding.first).or_default().audited = Some(Err(finding.clone())),
            Event::Slashed(dossier) => self.dossiers.push(*dossier),
            _ => {}
        }
    }
}
