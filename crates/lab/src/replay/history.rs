//! The tables that come from the ledger, which is executed again from the recorded blocks.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qm_audit::Clerk;
use qm_ledger::Ledger;
use qm_market::{Asset, Price, ReferencePrices, Slot};
use qm_primitives::Time;
use qm_protocol::{Announced, Bulletin, Refusal, Schedule, Venue, Verdict};
use qm_record::{Manifest, Record, Writer};

use super::collect::table;
use crate::stage::LastProofs;

/// What the blocks came to.
pub struct History {
    pub ledger: Ledger,
    pub schedule: Schedule,
    /// How many traders' packets the workload's slots were sealed with.
    pub packets: usize,
}

impl History {
    /// Copies the blocks and proofs into the record, and writes `slots`, `market` and `slashings`.
    pub fn write(venue: &Arc<Venue>, recorded: &Path, slots: u64, record: &Path) -> Result<Self> {
        let recorded = Record::open(&recorded.to_string_lossy())?;
        let copy = Record::create(&record.to_string_lossy(), venue)?;
        let mut ledger = Ledger::new(venue.clone());
        let (mut blocks, mut proofs) = (Writer::new(copy.clone(), &ledger), LastProofs::default());
        let (mut clerk, mut references, mut unannounced) = (Clerk::new(venue), ReferencePrices::default(), 0);
        let mut market = table(record, "market", "slot,asset,reference")?;
        let mut slashings = table(record, "slashings", "slot,node,offence,amount,evidence")?;
        let (mut verdicts, mut proved, mut packets) = (Vec::new(), BTreeMap::<Slot, Time>::new(), 0);
        for block in recorded.blocks_from(1)? {
            let block = block?;
            let header = ledger.apply(&block.block).header;
            ensure!(header == block.certificate.header, "block {} is not the one that was certified", header.height);
            blocks.push(block.clone(), &ledger)?;
            for dossier in clerk.observe(&block) {
                let (it, file) = (&dossier.slashing, Record::evidence_name(&header, &dossier.slashing));
                copy.put_evidence(&file, dossier.to_bytes())?;
                slashings.serialize((it.slot, it.node.to_string(), it.offence.name(), it.amount, file))?;
            }
            let in_workload = header.verdicts().take_while(|(slot, _)| slot.0 < slots);
            verdicts.extend(in_workload.map(|(slot, verdict)| (slot, verdict.clone())));
            for bulletin in header.bulletins {
                match bulletin {
                    Bulletin::References(Announced { slot, prices, .. }) if (unannounced..slots).contains(&slot.0) => {
                        let assets = (0..venue.genesis.limits.assets).map(Asset);
                        for asset in assets.filter(|&asset| prices.get(asset) != references.get(asset)) {
                            market.serialize((slot, asset, prices.get(asset).unwrap_or(Price(0))))?;
                        }
                        (references, unannounced) = (prices, slot.0 + 1);
                    }
                    Bulletin::Sealed { slot, .. } if slot.0 < slots => {
                        packets += ledger.slot(slot).map_or(0, |record| record.packets.count())
                    }
                    Bulletin::Proved { slot, .. } => {
                        proved.entry(slot).or_insert(header.time);
                        proofs.add(&ledger, slot);
                    }
                    _ => {}
                }
            }
        }
        let schedule = ledger.schedule().context("the recorded blocks end before the venue opened")?;
        let mut table = table(record, "slots", "slot,verdict,digest,proved_ms,below_floor")?;
        for (slot, verdict) in verdicts {
            let kind = if matches!(verdict, Verdict::Result { .. }) { "result" } else { "refused" };
            let proved_ms = proved.get(&slot).map(|at| at.since(schedule.close(slot)).as_millis());
            let below_floor = u8::from(verdict.refusal() == Some(Refusal::BelowFloor));
            table.serialize((slot, kind, verdict.digest(slot).to_string(), proved_ms, below_floor))?;
        }
        [table, slashings, market].iter_mut().try_for_each(csv::Writer::flush)?;
        blocks.flush()?;
        for digest in proofs.digests() {
            if let Some(proof) = recorded.proof(digest)? {
                copy.put_proof(digest, proof.to_vec())?;
            }
        }
        let proofs_from_slot = proofs.first_slot().0;
        copy.put_manifest(&Manifest { proofs_from_slot, proofs_through_height: ledger.height(), ..copy.manifest()? })?;
        Ok(Self { ledger, schedule, packets })
    }
}
