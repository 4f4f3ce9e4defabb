//! `quillmark audit --follow`: an auditor as a service. It ends, with an error, at the first false proof.

use std::fs;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use qm_audit::{Auditor, BlockWriter, Note, ProofError, Record};
use qm_net::{Settings, Shell};
use qm_primitives::SigningKey;
use qm_protocol::{Venue, proof_digest};
use tracing::{info, warn};

use crate::gauges::Gauges;

/// What the auditor has found since it started.
#[derive(Default)]
struct Findings {
    height: u64,
    verified: u64,
    unchecked: u64,
    refused: u64,
    slashings: u64,
    lacked_the_last_proof: bool,
}

pub async fn follow(venue: Arc<Venue>, record: Option<Record>, monitor: Option<&str>) -> Result<()> {
    let settings = Settings::new(SigningKey::from_seed(&rand::random()), venue.id);
    let gauges = Gauges::serve(&venue, &settings.meter, monitor)?;
    let mut blocks = record.as_ref().map(|record| start_record(record, &venue)).transpose()?;
    let mut auditor = Shell::start(Auditor::new(venue.clone(), record.is_some()), settings)?;
    let mut findings = Findings::default();
    info!(name = venue.genesis.name, venue = %venue.id, "asking the relays for the ledger");
    loop {
        let note = auditor.report().await?;
        findings.take(&note, &venue)?;
        findings.show(&gauges);
        let Some(record) = &record else { continue };
        match note {
            Note::Slashed(dossier) => drop(record.put_evidence(&dossier)?),
            Note::Restored(snapshot) => blocks = Some(record.create_from(&snapshot)?),
            Note::Block(block) => blocks.iter_mut().try_for_each(|blocks| blocks.append(&block))?,
            Note::Proof(proof) => fs::write(record.proof_path(&proof_digest(&proof)), &*proof)?,
            Note::Reached(_) | Note::Checked(..) | Note::Refused(..) | Note::Verify(..) => {}
        }
    }
}

impl Findings {
    fn take(&mut self, note: &Note, venue: &Venue) -> Result<()> {
        match note {
            Note::Reached(height) => self.height = *height,
            Note::Checked(slot, Ok(())) => {
                (self.verified, self.lacked_the_last_proof) = (self.verified + 1, false);
                info!(slot = slot.0, "every proof verifies");
            }
            Note::Checked(slot, Err(why @ ProofError::Missing(_))) => {
                (self.unchecked, self.lacked_the_last_proof) = (self.unchecked + 1, true);
                warn!(slot = slot.0, %why, "NOT CHECKED");
            }
            Note::Checked(slot, Err(why)) => bail!("slot {slot}: {why}"),
            Note::Refused(slot, why) => {
                self.refused += 1;
                info!(slot = slot.0, %why, "refused");
            }
            Note::Slashed(dossier) => {
                self.slashings += 1;
                warn!(node = %dossier.slashing.node, "{}", dossier.explain(venue));
            }
            Note::Restored(snapshot) if self.height > 0 => {
                (self.unchecked, self.lacked_the_last_proof) = (self.unchecked + 1, true);
                warn!(from = self.height, to = snapshot.certificate.header.height, "NOT CHECKED: jumped over blocks");
            }
            Note::Restored(snapshot) => {
                info!(height = snapshot.certificate.header.height, "starting from a certified checkpoint");
            }
            Note::Block(_) | Note::Proof(_) | Note::Verify(..) => {}
        }
        Ok(())
    }

    fn show(&self, gauges: &Gauges) {
        let readings = [
            ("results_verified", "Results whose proofs all verified", self.verified),
            ("results_unchecked", "Results whose proofs no relay supplied in time", self.unchecked),
            ("slots_refused", "Slots that the ledger refused", self.refused),
            ("slashings", "Slashings whose evidence was checked", self.slashings),
        ];
        let trouble = "the last result went unchecked: no relay supplied its proofs, or this auditor is too slow";
        gauges.set(self.height, self.lacked_the_last_proof.then_some(trouble), &readings);
    }
}

fn start_record(record: &Record, venue: &Venue) -> Result<BlockWriter> {
    ensure!(record.blocks().is_err(), "{} holds a record already: name a new folder", record.0.display());
    let blocks = record.create().with_context(|| format!("cannot write in {}", record.0.display()))?;
    fs::write(record.0.join("genesis.json"), venue.genesis.to_json())?;
    Ok(blocks)
}
