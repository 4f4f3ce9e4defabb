//! An auditor that is new at a successor, or has lost its folder, still answers for every slot there has been. It has the
//! program of each earlier venue audit those that it lacks, in an archive's record, while it follows this venue.
//!
//! It reads a store in place. From an archive that it can only call, it borrows a copy. No record is trusted.

use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qm_archive::Borrower;
use qm_audit::{Auditor, Finding, Kind, Slots, list_slots};
use qm_home::gauges::free_bytes;
use qm_home::older::{run, succeeded};
use qm_net::{Settings, Shell};
use qm_primitives::SigningKey;
use qm_protocol::estate::Estate;
use qm_protocol::{Endpoint, Recipient, Venue};
use qm_record::Record;
use serde::Deserialize;
use tracing::{info, warn};

use super::AuditFolder;
use super::follow::LONGEST_RETRY;
use super::predecessor::have_same_balances;
use crate::succeed::{Lineage, Predecessor, Sources};

/// In the auditor's folder, while it is in use.
const BORROWED: &str = "borrowed";
/// A copy leaves the auditor's disk this much room.
const SPARE_BYTES: u64 = 1 << 30;
/// An archive may be starting at the same time.
const FIRST_RETRY: Duration = Duration::from_secs(2);
/// A restart loses no more work than so many slots.
const SLOTS_AT_ONCE: u64 = 2000;

/// What every format's `audit --json` prints.
#[derive(Default, Deserialize)]
pub struct Audited {
    covered: Slots,
    proofs_expired: Slots,
    findings: Vec<Finding>,
}

/// Where an auditor can read its venue's predecessors.
#[derive(Clone)]
pub struct EarlierHistory {
    venue: Arc<Venue>,
    folder: AuditFolder,
    store: Option<String>,
}

impl Audited {
    /// Money is paid on it, so a proof that has expired covers nothing.
    fn verified(&self) -> Slots {
        without(&self.covered, &self.proofs_expired)
    }

    /// What a record lacks, evidence included, says nothing against the venue, and another record may have it.
    pub fn tell(mut self, auditor: &mut Auditor) {
        self.findings.retain(|finding| !finding.kind.is_omission() && finding.kind != Kind::Evidence);
        auditor.take_earlier(&self.verified(), self.findings);
    }
}

fn without(slots: &Slots, others: &Slots) -> Slots {
    slots.iter().flat_map(|range| others.gaps(range)).collect()
}

fn range(first: u64, end: u64) -> Slots {
    (first < end).then(|| first..=end - 1).into_iter().collect()
}

impl EarlierHistory {
    pub fn new(venue: &Arc<Venue>, folder: &AuditFolder, store: Option<&str>) -> Self {
        Self { venue: venue.clone(), folder: folder.clone(), store: store.map(str::to_owned) }
    }

    /// Tries the store and then each archive, and gives `take` each part as it is done. Returns the slots that are of no use to
    /// try again, as they are verified, were never proved, or have proofs that have expired.
    pub fn audit(&self, asked: Slots, take: &mut dyn FnMut(Audited)) -> Slots {
        let archives = self.folder.routes().map(|routes| routes.archives).unwrap_or_default();
        let places = self.store.iter().map(|_| None).chain(archives.iter().map(Some));
        let (mut lacking, mut expired) = (asked.clone(), Slots::new());
        for lender in places {
            let mut note = |audited: Audited| {
                expired.extend(audited.proofs_expired.iter().cloned());
                take(audited);
            };
            let done = self.audit_in(lender, &mut lacking, &mut note);
            _ = fs::remove_dir_all(self.borrowed());
            if let Err(error) = done {
                let archive = lender.map(|it| &it.address).or(self.store.as_ref());
                warn!(archive, "cannot verify a predecessor's slots: {error:#}");
            }
        }
        &expired | &without(&asked, &lacking)
    }

    fn borrowed(&self) -> PathBuf {
        self.folder.0.join(BORROWED)
    }

    /// With no lender, it reads the store.
    fn audit_in(&self, lender: Option<&Endpoint>, lacking: &mut Slots, take: &mut dyn FnMut(Audited)) -> Result<()> {
        let store = self.store.clone().filter(|_| lender.is_none());
        let store = store.unwrap_or_else(|| self.borrowed().to_string_lossy().into());
        let folder = self.folder.home()?.map(|home| home.0);
        let mut lineage = Lineage::of(&self.venue, Sources { archives: vec![store.clone()], data: Vec::new(), folder });
        while let Some(estate) = lineage.next_estate() {
            *lacking = without(lacking, &unfinished(&estate));
            if (&*lacking & &range(0, estate.end.next_seal.0)).is_empty() {
                break;
            }
            lender.iter().try_for_each(|archive| self.borrow(archive, &estate, &store))?;
            let old = lineage.step_back()?.with_context(|| format!("it lacks the venue {}", estate.venue.id))?;
            // As in `Report::succeed`, the slots after its last result traded nothing.
            let end = estate.traded_until().max(old.first_slot).0;
            let mut take = |lacking: &mut Slots, audited: Audited| {
                *lacking = without(lacking, &audited.verified());
                take(audited);
            };
            take(lacking, Audited { covered: range(end, estate.end.next_seal.0), ..Audited::default() });
            for slots in &*lacking & &range(old.first_slot.0, end) {
                for first in slots.clone().step_by(SLOTS_AT_ONCE as usize) {
                    take(lacking, audit_slots(&old, first..=(first + SLOTS_AT_ONCE - 1).min(*slots.end()))?);
                }
            }
        }
        Ok(())
    }

    fn borrow(&self, archive: &Endpoint, estate: &Estate, store: &str) -> Result<()> {
        info!(archive = archive.address, venue = %estate.venue.id, "copying a predecessor's record");
        let folder = self.borrowed();
        _ = fs::remove_dir_all(&folder);
        fs::create_dir(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let has_room = move || free_bytes(&folder).is_none_or(|free| free > SPARE_BYTES);
        let borrower = Borrower::new(archive.clone(), estate, &Record::open(store)?, has_room)?;
        // It asks what one archive asks of another.
        let settings = Settings::new(SigningKey::from_seed(&rand::random()), &self.venue, Recipient::Archive);
        let mut shell = Shell::start(borrower, Settings { via: self.folder.routes()?.via, ..settings })?;
        let copied = shell.runtime().block_on(shell.report())?;
        copied.context("name the archive's store with --archive, which is read in place")
    }
}

/// No audit can cover these, so only a person can accept them.
fn unfinished(estate: &Estate) -> Slots {
    estate.unfinished.iter().map(|result| result.slot.0..=result.slot.0).collect()
}

fn audit_slots(old: &Predecessor, slots: RangeInclusive<u64>) -> Result<Audited> {
    let record =
        old.records.first().with_context(|| format!("it has no block of the venue {}", old.estate.venue.id))?;
    let mut command = old.audit_command(record)?;
    let done =
        run(command.args([format!("--from={}", slots.start()), format!("--to={}", slots.end()), "--json".into()]))?;
    let mut audited: Audited = match serde_json::from_slice(&done.stdout) {
        Ok(audited) => audited,
        Err(error) => return succeeded(&done).and(Err(error.into())),
    };
    audited.covered = &audited.covered & &Slots::from([slots.clone()]);
    // The successor's first proof starts from the estate's balances, so the history must end in those.
    if old.estate.masked().is_some_and(|last| audited.covered.contains(&last.slot.0)) {
        let has_its_end = have_same_balances(&old.archived_estate(record)?, &old.estate);
        ensure!(has_its_end, "the history in {record} does not end in the estate's balances: see `quillmark audit`");
    }
    info!(asked = ?slots, verified = list_slots(&audited.verified()), "audited a predecessor's slots");
    Ok(audited)
}

/// Does that on a thread of its own, for a follower. An archive that was away may be back, so it tries again ever less often.
pub struct Catchup {
    history: EarlierHistory,
    running: Option<(mpsc::Receiver<Audited>, std::thread::JoinHandle<Slots>)>,
    done_with: Slots,
    due: Instant,
    retry: Duration,
}

impl Catchup {
    pub fn new(history: EarlierHistory) -> Self {
        Self { history, running: None, done_with: Slots::new(), due: Instant::now(), retry: FIRST_RETRY }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Gives the auditor what has been done, and begins again if that is due.
    pub fn tend(&mut self, auditor: &mut Auditor) {
        if let Some((parts, thread)) = self.running.take() {
            let has_ended = thread.is_finished();
            parts.try_iter().for_each(|part| part.tell(auditor));
            if has_ended {
                self.done_with.extend(thread.join().unwrap_or_default());
            } else {
                self.running = Some((parts, thread));
            }
            self.due = Instant::now() + self.retry;
        } else if self.due <= Instant::now() {
            let (history, lacking) = (self.history.clone(), without(&auditor.lacks_earlier(), &self.done_with));
            let (sender, parts) = mpsc::channel();
            self.running = (!lacking.is_empty()).then(|| {
                (parts, std::thread::spawn(move || history.audit(lacking, &mut |part| _ = sender.send(part))))
            });
            self.retry = LONGEST_RETRY.min(2 * self.retry);
            self.due = Instant::now() + self.retry;
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_audit::{Report, Scope};
    use qm_ledger::testing::Stage;
    use qm_market::Slot;
    use serde_json::json;

    use super::*;

    #[test]
    fn only_what_was_verified_is_covered_and_only_what_was_false_is_held_against_the_venue() {
        let mut old = Stage::opened();
        old.slots(8);
        old.senders = 0;
        old.until(|ledger| ledger.backlog() == 0);
        let (venue, mut report) = (old.successor(old.ledger.estate().unwrap()).venue, Report::default());
        report.succeed(venue.predecessor().unwrap()).unwrap();
        let mut auditor = Auditor::resume(venue, Scope::default(), report, None).unwrap();
        let mut tell = |covered: [u64; 2], expired: &[[u64; 2]], kind: &str| {
            let finding = json!({"kind": kind, "first": 5, "last": 5, "detail": "", "standing": "open"});
            let printed = json!({"covered": [covered], "proofs_expired": expired, "findings": [finding]});
            serde_json::from_value::<Audited>(printed).unwrap().tell(&mut auditor);
            (auditor.report().first_unverified(), auditor.report().vouches_for(Slot(5)).is_ok())
        };
        assert_eq!(tell([0, 4], &[[0, 1]], "proof_missing"), (Slot(0), false));
        assert_eq!(tell([0, 5], &[], "evidence"), (Slot(6), true));
        let first_slot = old.ledger.next_seal();
        assert_eq!(tell([0, 1000], &[], "false_proof"), (first_slot, false), "none of its own venue's is covered");
    }
}
