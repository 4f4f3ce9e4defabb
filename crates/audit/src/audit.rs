//! Checking a record.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::sync::Arc;
use std::{fmt, fs};

use qm_ledger::Ledger;
use qm_market::Slot;
use qm_mpc::JobId;
use qm_protocol::{Bulletin, FinalBlock, Header, Slashing, Venue, Verdict};

use crate::proofs::Docket;
use crate::{Dossier, ProofError, Record, SlotProofs, Viewer};

/// So many of the latest results must have all their proofs. Older ones may have been pruned.
const RESULTS_WITH_PROOFS: usize = 10;

/// Something that is wrong, and where.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Finding {
    #[error("after block {0}: {1}")]
    Ledger(u64, String),
    #[error("slot {0}: {1}")]
    Slot(Slot, String),
    #[error("{0}: {1}")]
    Evidence(String, String),
}

/// What an audit looked at, and what it found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The height of the snapshot that it started from, or 0.
    pub from_height: u64,
    /// The height that it got to.
    pub height: u64,
    /// The slots that have a result.
    pub results: usize,
    /// The slots that were refused.
    pub refusals: usize,
    /// The results for which every proof was there, and verified.
    pub proved: usize,
    /// The older results for which some proof is no longer kept.
    pub pruned: usize,
    /// The slashings whose evidence verified.
    pub slashings: usize,
    /// All that is wrong. The record is good only if there is nothing.
    pub findings: Vec<Finding>,
}

/// Checks a record against `venue`, and shows `viewer` each block. `progress` is called after each block.
pub fn audit(
    venue: Arc<Venue>,
    record: &Record,
    viewer: Option<&mut Viewer>,
    progress: impl FnMut(&Summary),
) -> Summary {
    let mut audit = Audit {
        ledger: Ledger::new(venue),
        record,
        viewer,
        summary: Summary::default(),
        docket: Docket::default(),
        checked: BTreeSet::new(),
        results: BTreeMap::new(),
    };
    match audit.follow(progress) {
        Err(why) => audit.summary.findings.push(Finding::Ledger(audit.summary.height, why)),
        Ok(()) => audit.conclude(),
    }
    audit.summary
}

struct Audit<'a> {
    ledger: Ledger,
    record: &'a Record,
    viewer: Option<&'a mut Viewer>,
    summary: Summary,
    docket: Docket,
    checked: BTreeSet<JobId>,
    /// Every result, and how its proofs fared once the ledger had them.
    results: BTreeMap<Slot, Option<Result<(), ProofError>>>,
}

impl Audit<'_> {
    fn follow(&mut self, mut progress: impl FnMut(&Summary)) -> Result<(), String> {
        if let Some(snapshot) = self.record.snapshot().map_err(|error| format!("the snapshot is damaged: {error}"))? {
            self.ledger = Ledger::restore(self.ledger.venue().clone(), &snapshot).map_err(|error| error.to_string())?;
            (self.summary.from_height, self.summary.height) = (self.ledger.height(), self.ledger.height());
        }
        for block in self.record.blocks().map_err(|error| format!("the blocks cannot be read: {error}"))? {
            let block = block.map_err(|error| format!("the next block is damaged: {error}"))?;
            self.apply(&block)?;
            self.count(&block.certificate.header);
            let proved = self.docket.observe(&self.ledger, &block.certificate.header);
            self.check_proofs(proved);
            if let Some(viewer) = &mut self.viewer {
                let errors = viewer.observe(&self.ledger, &block, |digest| self.record.proof(digest));
                self.summary
                    .findings
                    .extend(errors.into_iter().map(|(slot, why)| Finding::Slot(slot, why.to_string())));
            }
            self.summary.height = self.ledger.height();
            progress(&self.summary);
        }
        Ok(())
    }

    fn apply(&mut self, block: &FinalBlock) -> Result<(), String> {
        let header =
            block.verify(self.ledger.venue()).map_err(|why| format!("the next block's certificate is bad: {why}"))?;
        if (header.height, header.parent) != (self.ledger.height() + 1, self.ledger.head()) {
            return Err(format!("block {} does not follow from it", header.height));
        }
        let agrees = self.ledger.apply(&block.block).header == *header;
        agrees.then_some(()).ok_or_else(|| "the validators certified something other than what the rules give".into())
    }

    fn count(&mut self, header: &Header) {
        for bulletin in &header.bulletins {
            match bulletin {
                Bulletin::Verdict(slot, Verdict::Result { .. }) => {
                    self.summary.results += 1;
                    self.results.insert(*slot, None);
                }
                Bulletin::Verdict(_, Verdict::Refused(_)) => self.summary.refusals += 1,
                Bulletin::Skipped(slots) => self.summary.refusals += (slots.start.0..slots.end.0).count(),
                Bulletin::Slashed(slashing) => {
                    let name = Record::evidence_name(header.height, slashing);
                    match self.check_dossier(&name, slashing) {
                        Ok(()) => self.summary.slashings += 1,
                        Err(why) => self.summary.findings.push(Finding::Evidence(name, why.to_string())),
                    }
                }
                _ => {}
            }
        }
    }

    fn check_dossier(&self, name: &str, slashing: &Slashing) -> Result<(), Box<dyn Error>> {
        let dossier = Dossier::from_bytes(&fs::read(self.record.0.join(name))?)?;
        if dossier.verify(self.ledger.venue())? == slashing {
            Ok(())
        } else {
            Err("it is about another slashing".into())
        }
    }

    fn check_proofs(&mut self, proved: Vec<SlotProofs>) {
        for mut proofs in proved {
            proofs.skip(&self.checked);
            let outcome = proofs.verify(self.ledger.venue(), |digest| self.record.proof(digest));
            if outcome.is_ok() {
                self.checked.extend(proofs.makings());
                self.summary.proved += 1;
            }
            self.results.insert(proofs.slot(), Some(outcome));
        }
    }

    fn conclude(&mut self) {
        let unreleased = std::mem::take(&mut self.docket.0);
        self.check_proofs(unreleased);
        if self.ledger.height() == 0 {
            self.summary.findings.push(Finding::Ledger(0, "the record has no blocks".into()));
        }
        let older = self.results.len().saturating_sub(RESULTS_WITH_PROOFS);
        for (at, (&slot, outcome)) in self.results.iter().enumerate() {
            match outcome {
                Some(Ok(())) => {}
                Some(Err(ProofError::Missing(_))) if at < older => self.summary.pruned += 1,
                Some(Err(error)) => self.summary.findings.push(Finding::Slot(slot, error.to_string())),
                None => self
                    .summary
                    .findings
                    .push(Finding::Slot(slot, "the record ends before its result is proved".into())),
            }
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { from_height, height, results, refusals, proved, pruned, slashings, .. } = self;
        writeln!(f, "blocks     {} to {height}, certified and run again", from_height + 1)?;
        writeln!(f, "slots      {results} results, {refusals} refused")?;
        writeln!(f, "proofs     all verified for {proved} results; some no longer kept for {pruned} older ones")?;
        write!(f, "slashings  {slashings} with evidence that verifies")
    }
}
