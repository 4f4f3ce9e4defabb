//! The recent slots, the bonds and the slashings. Every figure is read off certified blocks, and every time is the
//! ledger's own.

use std::collections::BTreeMap;

use axum::body::Bytes;
use qm_audit::Dossier;
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_primitives::{NodeId, NodeSet, Time, Word};
use qm_protocol::{Bulletin, Header, PacketWords, Refusal, Slashing, Venue, Verdict};
use serde::Serialize;

const KEPT_SLOTS: usize = 120;
const KEPT_DOSSIERS: usize = 1024;

pub struct Chronicle {
    summary: Summary,
    slots: BTreeMap<Slot, SlotRow>,
    slashings: Vec<Slashing>,
    dossiers: Vec<Filed>,
    genesis: Bytes,
}

#[derive(Serialize)]
pub struct Overview<'a> {
    #[serde(flatten)]
    summary: &'a Summary,
    /// By the console's own clock, how old the last block is.
    age_ms: u64,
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
        }
    }

    /// Takes in a block's header, and the ledger after it.
    pub fn read(&mut self, header: &Header, ledger: &Ledger) {
        header.bulletins.iter().for_each(|bulletin| _ = self.read_bulletin(bulletin, ledger));
        while self.slots.len() > KEPT_SLOTS {
            self.slots.pop_first();
        }
        ledger.slashings().clone_into(&mut self.slashings);

        let (epoch, roster, summary) = (ledger.epoch_of(ledger.next_seal()), ledger.roster(), &mut self.summary);
        let node = |node: NodeId| {
            let (bond, absences) = ledger.bond_of(epoch.epoch, node).map_or((0, 0), |it| (it.left, it.absences()));
            NodeRow { name: node.to_string(), bond, absences, ejected: epoch.out.contains(node) }
        };
        summary.nodes = NodeId::all().map(node).collect();
        (summary.height, summary.time, summary.epoch) = (header.height, header.time, epoch.epoch.0);
        (summary.traders, summary.makers) = (roster.traders, roster.makers.into());
        (summary.tapes, summary.backlog) = (ledger.tapes(epoch.epoch).count(), ledger.backlog());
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
                    row.refused = Some(refusal.to_string());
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

    pub fn overview(&self) -> Overview<'_> {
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
            age_ms: Time::now().since(self.summary.time).as_millis() as u64,
            slots: self.slots.values().collect(),
            slashings: self.slashings.iter().map(row).collect(),
        }
    }
}
