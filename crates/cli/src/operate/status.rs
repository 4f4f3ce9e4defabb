//! `quillmark status`: how a venue stands, by its certified ledger alone. Anyone may ask.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use qm_gateway::Listing;
use qm_ledger::Ledger;
use qm_primitives::{FULL_CREW, NodeId, NodeSet, Time};
use qm_protocol::{Task, Verdict};
use serde::Serialize;

use super::custodian::handover;
use crate::folder::read_venue;
use crate::reader::Reader;

#[derive(clap::Args)]
pub struct ShowStatus {
    /// The venue's genesis file
    #[arg(long, env = "QUILLMARK_GENESIS", default_value = "genesis.json")]
    genesis: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Fail if there is an alarm
    #[arg(long)]
    check: bool,
}

#[derive(Serialize)]
struct Status {
    name: String,
    venue: String,
    height: u64,
    /// Of the last block, by this machine's clock.
    age_ms: u64,
    /// The number of slots that have a verdict.
    slots_decided: u64,
    /// The epoch that serves the next slot.
    epoch: u32,
    /// How far the latest epoch has got, until it holds the balances.
    coming: Option<String>,
    traders: u32,
    makers: u16,
    next_instruction: u64,
    transfers_waiting: usize,
    /// The crews of the latest result, proof and tape.
    run_by: Vec<usize>,
    proved_by: Vec<usize>,
    stock_made_by: Vec<usize>,
    open_jobs: usize,
    tapes: usize,
    sheets: usize,
    stock_wanted: u32,
    backlog: usize,
    backlog_limit: u32,
    nodes: Vec<Seat>,
    slashings: Vec<Penalty>,
    alarms: Vec<Alarm>,
}

/// A seat in the latest epoch.
#[derive(Serialize)]
struct Seat {
    seat: usize,
    address: String,
    /// `answering`, `silent`, `joining` or `ejected`.
    state: &'static str,
    bond: u64,
    absences: usize,
}

#[derive(Serialize)]
struct Penalty {
    slot: u64,
    epoch: u32,
    seat: usize,
    offence: &'static str,
    amount: u64,
}

/// `docs/operating.md` explains each by its name.
#[derive(Serialize)]
struct Alarm {
    name: &'static str,
    detail: String,
}

impl ShowStatus {
    pub async fn run(self) -> Result<()> {
        let venue = read_venue(&self.genesis).context("name the venue with --genesis or QUILLMARK_GENESIS")?;
        let reader = Reader::connect_even_if_stalled(&venue).await?;
        let status = Status::of(&reader.ledger, reader.is_stalled);
        let text = if self.json { serde_json::to_string_pretty(&status)? + "\n" } else { status.to_string() };
        crate::output::print(&text)?;
        ensure!(
            !self.check || status.alarms.is_empty(),
            "the venue has alarms: docs/operating.md says what each means"
        );
        Ok(())
    }
}

impl Status {
    fn of(ledger: &Ledger, is_stalled: bool) -> Self {
        let (venue, serving) = (ledger.venue(), ledger.epoch_of(ledger.next_seal()).epoch);
        let numbers = |crew: Option<NodeSet>| crew.unwrap_or_default().iter().map(NodeId::index).collect();
        let results = || ledger.slots().rev().filter(|record| record.is_settled());
        let proving = ledger.jobs().filter(|it| matches!(it.job.task, Task::Prove(_))).last();
        let proved = results().find_map(|record| Some(record.proof.as_ref()?.provers));
        let last_tape = ledger.stock().filter(|item| item.sheet_of.is_none()).last();
        let penalty = |it: &qm_protocol::Slashing| Penalty {
            slot: it.slot.0,
            epoch: it.epoch.0,
            seat: it.node.index(),
            offence: it.offence.name(),
            amount: it.amount,
        };
        let mut status = Self {
            name: venue.genesis.name.clone(),
            venue: hex::encode(venue.id.0),
            height: ledger.height(),
            age_ms: Time::now().since(ledger.time()).as_millis() as u64,
            slots_decided: ledger.next_verdict().0,
            epoch: serving.0,
            coming: handover(ledger).err(),
            traders: ledger.roster().traders,
            makers: ledger.roster().makers,
            next_instruction: ledger.next_instruction(),
            transfers_waiting: ledger.queued_transfers().len(),
            run_by: numbers(results().find_map(|record| Some(record.attempt.as_ref()?.crew.members))),
            proved_by: numbers(proving.map(|it| it.job.crew.members).or(proved)),
            stock_made_by: numbers(last_tape.and_then(|item| Some(item.makings.first()?.crew))),
            open_jobs: ledger.jobs().count(),
            tapes: ledger.tapes(serving).count(),
            sheets: ledger.stock().filter(|item| item.sheet_of >= Some(ledger.next_seal())).count(),
            stock_wanted: venue.genesis.terms.stock_slots,
            backlog: ledger.backlog(),
            backlog_limit: venue.genesis.terms.backlog_slots,
            nodes: NodeId::all().map(|seat| Seat::of(ledger, seat)).collect(),
            slashings: ledger.slashings().iter().map(penalty).collect(),
            alarms: Vec::new(),
        };
        status.alarms = status.find_alarms(ledger, is_stalled);
        status
    }

    fn find_alarms(&self, ledger: &Ledger, is_stalled: bool) -> Vec<Alarm> {
        let mut alarms = Vec::new();
        let mut raise = |name, holds: bool, detail| alarms.extend(holds.then_some(Alarm { name, detail }));
        raise("LedgerStalled", is_stalled, format!("the last block is {} s old", self.age_ms / 1000));
        for Seat { seat, state, .. } in &self.nodes {
            raise("NodeEjected", *state == "ejected", format!("node{seat} has no bond left, and must be replaced"));
            raise("NodeSilent", *state == "silent", format!("node{seat} is not answering"));
        }
        let Some(last) = ledger.slots().rev().find(|record| record.verdict.is_some()) else { return alarms };
        if let Some(Verdict::Refused(why)) = last.verdict {
            raise("SlotsRefused", true, format!("slot {} was refused, as {why}", last.slot));
        }
        let answering = self.nodes.iter().filter(|node| node.state == "answering").count();
        raise("SmallCrew", answering < FULL_CREW, format!("{answering} nodes answer, so no stock is being made"));
        // An epoch that is about to hand over lets its tapes run down.
        let left = if self.coming.is_some() { self.sheets } else { self.tapes.min(self.sheets) };
        raise("StockLow", 2 * left < self.stock_wanted as usize, format!("the stock will last {left} slots"));
        let is_behind = 2 * self.backlog > self.backlog_limit as usize;
        raise("ProofsBehind", is_behind, format!("{} results have no proof", self.backlog));
        let listing = Listing::of(&ledger.venue().genesis);
        let stale = listing.assets().filter(|&asset| last.references.get(asset).is_none());
        let stale = Vec::from_iter(stale.map(|asset| listing.symbol(asset))).join(", ");
        raise("ReferenceStale", !stale.is_empty(), format!("there is no fresh price for {stale}"));
        alarms
    }
}

impl Seat {
    fn of(ledger: &Ledger, seat: NodeId) -> Self {
        let (latest, serving) = (ledger.latest_epoch(), ledger.epoch_of(ledger.next_verdict()));
        let (operator, bond) = (&latest.nodes[seat.index()], ledger.bond_of(latest.epoch, seat));
        // A receipt may come a moment after its seal.
        let is_heard = |it: &qm_ledger::Bond| it.away.is_some() && it.owes_from().next() >= ledger.next_seal();
        let state = match bond {
            _ if latest.out.contains(seat) => "ejected",
            Some(bond) if serving.nodes[seat.index()] != *operator && bond.away.is_some() => "joining",
            Some(bond) if is_heard(bond) => "answering",
            _ => "silent",
        };
        let (bond, absences) = bond.map_or((0, 0), |bond| (bond.left, bond.absences()));
        Self { seat: seat.index(), address: operator.endpoint.address.clone(), state, bond, absences }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let crew = |seats: &[usize]| match seats {
            [] => "nobody".into(),
            seats => Vec::from_iter(seats.iter().map(usize::to_string)).join(" "),
        };
        let Self { name, venue, height, age_ms, slots_decided, epoch, traders, makers, tapes, sheets, .. } = self;
        writeln!(f, "venue     {name} {venue}")?;
        writeln!(f, "ledger    block {height}, {age_ms} ms old. {slots_decided} slots decided. Epoch {epoch}")?;
        self.coming.iter().try_for_each(|coming| writeln!(f, "          {coming}"))?;
        let (waiting, next) = (self.transfers_waiting, self.next_instruction);
        writeln!(
            f,
            "accounts  {traders} traders, {makers} makers. {waiting} transfers waiting. Next instruction {next}"
        )?;
        let [run, proof, stock] = [&self.run_by, &self.proved_by, &self.stock_made_by].map(|seats| crew(seats));
        writeln!(f, "crews     last run by {run}; proof by {proof}; tape by {stock}. {} jobs open", self.open_jobs)?;
        writeln!(f, "stock     {tapes} tapes and {sheets} sheets, of {}", self.stock_wanted)?;
        writeln!(f, "proofs    {} results await theirs. Slots are refused above {}", self.backlog, self.backlog_limit)?;
        writeln!(f, "\n{:<10}{:<11}{:>12}{:>10}  address", "seat", "state", "bond", "absences")?;
        for Seat { seat, address, state, bond, absences } in &self.nodes {
            writeln!(f, "node{seat:<6}{state:<11}{bond:>12}{absences:>10}  {address}")?;
        }
        writeln!(f)?;
        for Penalty { slot, epoch, seat, offence, amount } in &self.slashings {
            writeln!(f, "slashed   node{seat} of epoch {epoch} lost {amount} in slot {slot}: {offence}")?;
        }
        self.alarms.iter().try_for_each(|Alarm { name, detail }| writeln!(f, "ALARM     {name}: {detail}"))?;
        if self.alarms.is_empty() { writeln!(f, "no alarms") } else { Ok(()) }
    }
}
