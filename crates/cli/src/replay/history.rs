//! The tables that come from the ledger, which is executed again from the recorded blocks.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qm_audit::{Clerk, Record};
use qm_ledger::Ledger;
use qm_market::{Asset, Price, ReferencePrices, Slot};
use qm_primitives::Time;
use qm_protocol::{Announced, Bulletin, Schedule, Venue, Verdict};

use super::collect::table;

/// What the blocks came to.
pub struct History {
    pub ledger: Ledger,
    pub schedule: Schedule,
}

impl History {
    /// Copies the blocks and proofs into the record, and writes `slots`, `market` and `slashings`.
    pub fn write(venue: &Arc<Venue>, recorded: &Path, slots: u64, record: &Path) -> Result<Self> {
        let (mut ledger, mut blocks) = (Ledger::new(venue.clone()), Record(record.into()).create()?);
        let (mut clerk, mut references) = (Clerk::new(venue), ReferencePrices::default());
        let mut market = table(record, "market", "slot,asset,reference")?;
        let mut slashings = table(record, "slashings", "slot,node,offence,amount,evidence")?;
        let (mut verdicts, mut proved) = (Vec::new(), BTreeMap::<Slot, Time>::new());
        for block in Record(recorded.into()).blocks()? {
            let block = match block {
                // The recorder was stopped in the middle of one.
                Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidData) => break,
                block => block?,
            };
            let header = ledger.apply(&block.block).header;
            ensure!(header == block.certificate.header, "block {} is not the one that was certified", header.height);
            blocks.append(&block)?;
            for dossier in clerk.observe(&block) {
                let (it, file) = (&dossier.slashing, Record(record.into()).put_evidence(&dossier)?);
                slashings.serialize((it.slot, it.node.to_string(), it.offence.name(), it.amount, file))?;
            }
            let in_workload = header.verdicts().take_while(|(slot, _)| slot.0 < slots);
            verdicts.extend(in_workload.map(|(slot, verdict)| (slot, verdict.clone())));
            for bulletin in header.bulletins {
                match bulletin {
                    Bulletin::References(Announced { slot, prices, .. }) if slot.0 < slots => {
                        let assets = (0..venue.genesis.limits.assets).map(Asset);
                        for asset in assets.filter(|&asset| prices.get(asset) != references.get(asset)) {
                            market.serialize((slot, asset, prices.get(asset).unwrap_or(Price(0))))?;
                        }
                        references = prices;
                    }
                    Bulletin::Proved { slot, .. } => _ = proved.entry(slot).or_insert(header.time),
                    _ => {}
                }
            }
        }
        let schedule = ledger.schedule().context("the recorded blocks end before the venue opened")?;
        let mut table = table(record, "slots", "slot,verdict,digest,proved_ms")?;
        for (slot, verdict) in verdicts {
            let kind = if matches!(verdict, Verdict::Result { .. }) { "result" } else { "refused" };
            let proved_ms = proved.get(&slot).map(|at| at.since(schedule.close(slot)).as_millis());
            table.serialize((slot, kind, verdict.digest(slot).to_string(), proved_ms))?;
        }
        [table, slashings, market].iter_mut().try_for_each(csv::Writer::flush)?;
        for proof in fs::read_dir(recorded.join("proofs"))? {
            let proof = proof?.path();
            if let Some(name) = proof.file_name().filter(|_| proof.extension().is_none()) {
                fs::copy(&proof, record.join("proofs").join(name))?;
            }
        }
        Ok(Self { ledger, schedule })
    }
}
