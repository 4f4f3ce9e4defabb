//! The venue's health, the recent slots, the bonds and the slashings. Every figure is read off certified blocks,
//! and every time is the ledger's own.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::body::Bytes;
use qm_api::Listing;
use qm_audit::Dossier;
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_primitives::{NodeId, NodeSet, Time, Word};
use qm_protocol::{Bulletin, Header, PacketWords, Refusal, Slashing, Venue, Verdict};
use serde::Serialize;

use crate::health::{Alarm, alarms};

const KEPT_SLOTS: usize = 120;
const KEPT_DOSSIERS: usize = 1024;
/// The ledger counts as stalled once its last block is older than this and two slots.
const STALL: Duration = Duration::from_secs(3);

pub struct Chronicle {
    summary: Summary,
    slots: BTreeMap<Slot, SlotRow>,
    slashings: Vec<Slashing>,
    dossiers: Vec<Filed>,
    genesis: Bytes,
    ledger: Option<Ledger>,
    /// That ledger's, and the seconds of a stall for which it was worked out. It is done once, however many ask.
    health: Option<(Option<u64>, Health)>,
}

#[derive(Serialize)]
struct Health {
    /// Whether an order could fill now, as far as the ledger shows.
    trading: bool,
    alarms: Vec<Alarm>,
    /// By the custodian.
    halted_assets: Vec<String>,
}

impl Health {
    fn of(ledger: &Ledger, stalled_for: Option<Duration>) -> Self {
        let (listing, halted) = (Listing::now(&ledger.venue().genesis, ledger.catalog()), &ledger.measures().halted);
        let last = ledger.slots().rev().find(|record| record.verdict.is_some());
        let has_served = ledger.refusing().is_none()
            && last.is_some_and(|record| listing.assets().any(|asset| record.references.get(asset).is_some()));
        Self {
            trading: has_served && stalled_for.is_none() && ledger.halt().is_none(),
            alarms: alarms(ledger, stalled_for),
            halted_assets: halted.iter().map(|&asset| listing.symbol(asset).to_owned()).collect(),
        }
    }
}

#[derive(Serialize)]
pub struct Overview<'a> {
    #[serde(flatten)]
    summary: &'a Summary,
    /// By the console's own clock, how old the last block is.
    age_ms: u64,
    /// Null until a block has come.
    health: Option<&'a Health>,
    slots: Vec<&'a SlotRow>,
    slashings: Vec<SlashingRow<'a>>,
}

#[derive(Default, Serialize)]
struct Summary {
    venue: String,
    id: String,
    slot_ms: u32,
    bond: u64,
    assets: u8,
    height: u64,
    #[serde(skip)]
    time: Time,
    epoch: u32,
    traders: u32,
    makers: u32,
    tapes: usize,
    backlog: usize,
    nodes: Vec<NodeRow>,
}

#[derive(Serialize)]
struct NodeRow {
    name: String,
    bond: u64,
    absences: usize,
    ejected: bool,
}

/// Sets of nodes are lists of their numbers. Waits are from the slot's close.
#[derive(Default, Serialize)]
struct SlotRow {
    slot: u64,
    receipts: Vec<usize>,
    absent: Vec<usize>,
    ejected: Vec<usize>,
    packets: usize,
    packet_bytes: usize,
    outcome_bytes: Option<usize>,
    crew: Vec<usize>,
    refused: Option<String>,
    /// It was refused as one that was not to trade.
    paused: bool,
    digest: Option<String>,
    final_ms: Option<u64>,
    proved_ms: Option<u64>,
}

#[derive(Serialize)]
struct SlashingRow<'a> {
    slot: u64,
    node: String,
    offence: &'static str,
    amount: u64,
    /// Both are missing if the console did not see the blocks that it rests on, and no archive has supplied the file.
    explanation: Option<&'a str>,
    evidence: Option<&'a str>,
}

struct Filed {
    slashing: Slashing,
    name: String,
    explanation: String,
    bytes: Bytes,
}

fn numbers(nodes: NodeSet) -> Vec<usize> {
    nodes.iter().map(NodeId::index).collect()
}

impl Chronicle {
    pub fn new(venue: &Venue) -> Self {
        let genesis = &venue.genesis;
        let summary = Summary {
            venue: genesis.name.clone(),
            id: venue.id.to_string(),
            slot_ms: genesis.terms.slot_ms,
            bond: genesis.terms.bond,
            assets: genesis.limits.assets,
            ..Summary::default()
        };
        Self {
            summary,
            slots: BTreeMap::new(),
            slashings: Vec::new(),
            dossiers: Vec::new(),
            genesis: genesis.to_json().into(),
            ledger: None,
            health: None,
        }
    }

    /// Takes in a block's header, and the ledger after it.
    pub fn read(&mut self, header: &Header, ledger: Ledger) {
        header.bulletins.iter().for_each(|bulletin| _ = self.read_bulletin(bulletin, &ledger));
        while self.slots.len() > KEPT_SLOTS {
            self.slots.pop_first();
        }
        self.summarize(ledger);
    }

    fn summarize(&mut self, ledger: Ledger) {
        ledger.slashings().clone_into(&mut self.slashings);

        let (epoch, roster, summary) = (ledger.epoch_of(ledger.next_seal()), ledger.roster(), &mut self.summary);
        let node = |node: NodeId| {
            let (bond, absences) = ledger.bond_of(epoch.epoch, node).map_or((0, 0), |it| (it.left, it.absences()));
            NodeRow { name: node.to_string(), bond, absences, ejected: epoch.out.contains(node) }
        };
        summary.nodes = NodeId::all().map(node).collect();
        (summary.height, summary.time, summary.epoch) = (ledger.height(), ledger.time(), epoch.epoch.0);
        (summary.traders, summary.makers) = (roster.traders, roster.makers.into());
        (summary.tapes, summary.backlog) = (ledger.tapes(epoch.epoch).count(), ledger.backlog());
        (self.ledger, self.health) = (Some(ledger), None);
    }

    /// Gives `None` for a bulletin about a slot that was sealed before the console's time.
    fn read_bulletin(&mut self, bulletin: &Bulletin, ledger: &Ledger) -> Option<()> {
        let wait_ms = |slot| Some(ledger.time().since(ledger.schedule()?.close(slot)).as_millis() as u64);
        match *bulletin {
            Bulletin::Sealed { slot, receipts, .. } => {
                let packets = ledger.slot(slot)?.packets.count();
                let packet_bytes = packets * size_of::<PacketWords>();
                let row = SlotRow {
                    slot: slot.0,
                    receipts: numbers(receipts),
                    ejected: numbers(ledger.epoch_of(slot).out),
                    packets,
                    packet_bytes,
                    ..SlotRow::default()
                };
                self.slots.insert(slot, row);
            }
            Bulletin::Verdict(slot, ref verdict) => {
                let row = self.slots.get_mut(&slot)?;
                (row.final_ms, row.digest) = (wait_ms(slot), Some(verdict.digest(slot).to_string()));
                if let Verdict::Refused(refusal) = verdict {
                    (row.refused, row.paused) = (Some(refusal.to_string()), *refusal == Refusal::Paused);
                } else {
                    let record = ledger.slot(slot)?;
                    row.crew = numbers(record.attempt.as_ref()?.crew.members);
                    row.outcome_bytes = Some(record.result.as_ref()?.outcomes.len() * size_of::<Word>());
                }
            }
            Bulletin::Skipped(ref slots) => {
                let verdict = Verdict::Refused(Refusal::Outage);
                for slot in (slots.start.0..slots.end.0).rev().take(KEPT_SLOTS).map(Slot) {
                    let (digest, refused) = (Some(verdict.digest(slot).to_string()), Some(Refusal::Outage.to_string()));
                    let row = SlotRow { slot: slot.0, final_ms: wait_ms(slot), digest, refused, ..SlotRow::default() };
                    self.slots.insert(slot, row);
                }
            }
            Bulletin::Proved { slot, .. } => self.slots.get_mut(&slot)?.proved_ms = wait_ms(slot),
            Bulletin::Absent(slot, node, _) => self.slots.get_mut(&slot)?.absent.push(node.index()),
            _ => {}
        }
        Some(())
    }

    /// Keeps a dossier that has been verified.
    pub fn file(&mut self, dossier: &Dossier, explanation: String) {
        let slashing = dossier.slashing.clone();
        let name = slashing.name_in(&dossier.certificate.header);
        self.dossiers.push(Filed { slashing, name, explanation, bytes: dossier.to_bytes().into() });
        self.dossiers.drain(..self.dossiers.len().saturating_sub(KEPT_DOSSIERS));
    }

    pub fn has_evidence(&self, slashing: &Slashing) -> bool {
        self.dossiers.iter().any(|filed| filed.slashing == *slashing)
    }

    pub fn evidence(&self, name: &str) -> Option<Bytes> {
        self.dossiers.iter().find(|filed| filed.name == name).map(|filed| filed.bytes.clone())
    }

    pub fn genesis(&self) -> Bytes {
        self.genesis.clone()
    }

    pub fn overview(&mut self, now: Time) -> Overview<'_> {
        let age = now.since(self.summary.time);
        let stalled_for = (age > STALL + 2 * Duration::from_millis(self.summary.slot_ms.into())).then_some(age);
        let seconds = stalled_for.map(|age| age.as_secs());
        if self.health.as_ref().is_none_or(|(known_for, _)| *known_for != seconds) {
            self.health = self.ledger.as_ref().map(|ledger| (seconds, Health::of(ledger, stalled_for)));
        }
        let row = |slashing: &Slashing| {
            let filed = self.dossiers.iter().find(|filed| filed.slashing == *slashing);
            SlashingRow {
                slot: slashing.slot.0,
                node: slashing.node.to_string(),
                offence: slashing.offence.name(),
                amount: slashing.amount,
                explanation: filed.map(|filed| filed.explanation.as_str()),
                evidence: filed.map(|filed| filed.name.as_str()),
            }
        };
        Overview {
            summary: &self.summary,
            age_ms: age.as_millis() as u64,
            health: self.health.as_ref().map(|(_, health)| health),
            slots: self.slots.values().collect(),
            slashings: self.slashings.iter().map(row).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::{Stage, nodes};
    use qm_market::{Asset, Price};
    use qm_protocol::{References, Transaction};

    use super::*;

    #[test]
    fn the_console_says_that_nothing_trades_without_prices_nodes_or_blocks() {
        let mut stage = Stage::opened();
        let mut chronicle = Chronicle::new(&stage.venue);
        assert!(chronicle.overview(Time(0)).health.is_none());
        let mut shows = |stage: &Stage, later_s, alarm: &str| {
            chronicle.summarize(stage.ledger.clone());
            chronicle.overview(stage.ledger.time());
            let health = chronicle.overview(stage.ledger.time() + Duration::from_secs(later_s)).health.unwrap();
            (health.trading, health.alarms.iter().any(|it| it.name == alarm))
        };
        stage.slots(2);
        assert_eq!(shows(&stage, 0, "ReferenceStale"), (false, true));
        let prices = vec![(Asset(0), Price(10_000)), (Asset(1), Price(10_000))];
        let references = References::fresh(stage.ledger.next_seal(), prices);
        stage.block(vec![Transaction::References(
            stage.keyring.price_source().identity.sign(&stage.venue.id, references),
        )]);
        stage.slots(3);
        assert_eq!(shows(&stage, 0, "ReferenceStale"), (true, false));
        assert_eq!(shows(&stage, 30, "LedgerStalled"), (false, true));
        stage.up = nodes(0..2);
        stage.slots(8);
        assert_eq!(shows(&stage, 0, "SlotsRefused"), (false, true));
    }
}
