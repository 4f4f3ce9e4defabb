//! The folder of an auditor that keeps its place.
//!
//! | file | holds |
//! | --- | --- |
//! | `genesis.json` | the venue that it audits |
//! | `report.json` | all that it has covered and found. It is replaced whole, and always before `place` |
//! | `place` | the checkpoint that it goes on from, and the earlier headers that evidence may need |
//! | `accepted.jsonl` | each gap that a person has accepted. It is only ever added to |
//! | `unaccepted.json` | in a custodian's: the deposits on its ledger that were not given from the books |
//! | `evidence/` | a file for each slashing |
//! | `lock` | held by the one auditor that may write the rest |

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use qm_audit::{Acceptance, Auditor, Event, Place, Report, Scope, Unverified};
use qm_custody::Numbers;
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_net::{Meter, write_atomically};
use qm_primitives::{Digest, Time, encode};
use qm_protocol::Venue;
use qm_record::Record;

use super::running::{STALL, live_source, run_to_end};
use crate::folder::{Folder, Via, read_venue};
use crate::operate::{books, wording};
use crate::status_line::StatusLine;

/// A crash loses no more work than this, and no finding.
const SAVE_EVERY: Duration = Duration::from_millis(500);
const UNACCEPTED: &str = "unaccepted.json";

#[derive(Clone, Debug)]
pub struct AuditFolder(pub PathBuf);

/// The right to write in such a folder.
pub struct Tenancy {
    folder: AuditFolder,
    saved: Instant,
    /// The deposits that the custodian's books lack, and the ledger's next instruction when it last looked.
    unaccepted: Option<(Numbers, u64)>,
    _lock: File,
}

impl AuditFolder {
    /// That of the auditor on whose word a custodian pays.
    pub fn of_custodian(custodian: &Folder) -> Self {
        Self(custodian.0.join("audit"))
    }

    /// The venue that it has been auditing.
    pub fn venue(&self) -> Result<Arc<Venue>> {
        let unused = || format!("no auditor has run in {}", self.0.display());
        // Every party's folder has a genesis file, and would pass for that of an auditor which has found nothing.
        let has_run = ["lock", "report.json"].iter().any(|name| self.0.join(name).exists());
        ensure!(has_run, "{}. The custodian's runs in `audit`, inside its folder", unused());
        read_venue(&self.0.join("genesis.json")).with_context(unused)
    }

    /// The last report, with all that has been accepted. It is empty if no auditor has run.
    pub fn report(&self, venue: &Venue) -> Result<Report> {
        self.report_of(venue.id)
    }

    /// The report that a successor starts from.
    pub fn inherited_report(&self, venue: &Venue) -> Result<Report> {
        let Some((estate, Ok(mut report))) = venue.predecessor().map(|it| (it, self.report_of(it.venue.id))) else {
            return self.report(venue);
        };
        report.succeed(estate).map_err(|why| anyhow!("the estate is too old: {why}"))?;
        Ok(report)
    }

    /// Makes it a successor's. The caller has its [`Tenancy`].
    pub fn succeed(&self, venue: &Venue) -> Result<()> {
        let report = self.inherited_report(venue)?;
        if self.0.join("place").exists() {
            fs::remove_file(self.0.join("place"))?;
        }
        self.save_report(venue, &report)?;
        Ok(write_atomically(&self.0.join("genesis.json"), &[venue.genesis.to_json().as_bytes()])?)
    }

    fn save_report(&self, venue: &Venue, report: &Report) -> Result<()> {
        let saved = serde_json::to_vec_pretty(&(venue.id.to_string(), report))?;
        Ok(write_atomically(&self.0.join("report.json"), &[&saved])?)
    }

    fn report_of(&self, venue: Digest) -> Result<Report> {
        let Some(bytes) = self.read("report.json")? else { return Ok(Report::default()) };
        let (id, report): (String, Report) =
            serde_json::from_slice(&bytes).with_context(|| self.damaged("report.json"))?;
        ensure!(id == venue.to_string(), "{} holds the audit of another venue", self.0.display());
        Ok(Report { accepted: self.accepted()?, ..report })
    }

    /// The custodian in whose folder this is, if it is in one.
    fn custodian(&self) -> Result<Option<Folder>> {
        let custodian = Folder(self.0.join(".."));
        let is_custodians = Self::of_custodian(&custodian).0.canonicalize().ok() == Some(self.0.canonicalize()?);
        Ok((is_custodians && custodian.0.join("config.toml").exists()).then_some(custodian))
    }

    /// That custodian's `[via]`.
    pub fn via(&self) -> Result<Via> {
        self.custodian()?.map_or(Ok(Via::new()), |custodian| Ok(custodian.config()?.via))
    }

    /// The deposits that its auditor found that custodian's books to lack, and that no person has accepted since.
    pub fn unaccepted(&self, venue: &Venue) -> Result<Numbers> {
        let Some((custodian, found)) = self.custodian()?.zip(self.read(UNACCEPTED)?) else { return Ok(Numbers::new()) };
        let found = serde_json::from_slice(&found).with_context(|| self.damaged(UNACCEPTED))?;
        Ok(books::open(&custodian.0, venue)?.without_accepted(found))
    }

    /// Records a person's decision. An auditor that is running takes it up within a second.
    pub fn accept(&self, acceptance: &Acceptance) -> Result<()> {
        let report = self.report(&*self.venue()?)?;
        report.check_acceptance(&(acceptance.first.0..=acceptance.last.0)).map_err(|why| anyhow!(why))?;
        let mut log = File::options().create(true).append(true).open(self.0.join("accepted.jsonl"))?;
        // The line break before it ends a line that a crash has torn.
        log.write_all(format!("\n{}\n", serde_json::to_string(acceptance)?).as_bytes())?;
        Ok(log.sync_all().and_then(|()| File::open(&self.0)?.sync_all())?)
    }

    /// `None` while another auditor has it.
    pub fn take(&self) -> Result<Option<Tenancy>> {
        let lock = fs::create_dir_all(self.0.join("evidence")).and_then(|()| File::create(self.0.join("lock")));
        let lock = lock.with_context(|| format!("cannot write in {}", self.0.display()))?;
        match lock.try_lock() {
            Ok(()) => Ok(Some(Tenancy { folder: self.clone(), saved: Instant::now(), unaccepted: None, _lock: lock })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// The report, once it has the last word on every slot up to `slot`. If no auditor is running here, this is one, and
    /// it reads as far as `ledger` has got.
    pub async fn verify_through(&self, ledger: &Ledger, slot: Slot, archive: Option<&str>) -> Result<Report> {
        let (venue, as_of) = (ledger.venue(), ledger.steady_time());
        let (mut status, mut moved, mut time) = (StatusLine::default(), Instant::now(), 0);
        loop {
            let (tenancy, report) = (self.take()?, self.report(venue)?);
            match (report.vouches_for(slot), tenancy) {
                (Ok(()), _) | (Err(Unverified::Found(_)), None) => return Ok(report),
                (Err(_), Some(tenancy)) => {
                    let (venue, archive) = (venue.clone(), archive.map(str::to_owned));
                    return tokio::task::spawn_blocking(move || tenancy.audit(&venue, slot, as_of, archive.as_deref()))
                        .await?;
                }
                (Err(Unverified::NotYet(first)), None) => {
                    let starts_later = report.asked.first().is_some_and(|asked| first.0 < *asked.start());
                    ensure!(!starts_later, "your auditor was started with --from, and must answer for every slot");
                    if std::mem::replace(&mut time, report.time_micros) != report.time_micros {
                        moved = Instant::now();
                    }
                    ensure!(moved.elapsed() < STALL, "the auditor that runs in {} is stuck", self.0.display());
                    status.show(&format_args!("waiting for your auditor to verify slot {first}"));
                }
            }
            tokio::time::sleep(SAVE_EVERY / 4).await;
        }
    }

    fn accepted(&self) -> Result<Vec<Acceptance>> {
        let log = self.read("accepted.jsonl")?.unwrap_or_default();
        // A torn line was never confirmed, and accepts nothing.
        Ok(log.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect())
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match fs::read(self.0.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => bytes.map(Some),
        }
    }

    fn damaged(&self, name: &str) -> String {
        format!("{} is damaged. Move it aside, and its work is done again", self.0.join(name).display())
    }
}

impl Tenancy {
    /// The auditor, where its last life left off.
    pub fn resume(&self, venue: &Arc<Venue>, scope: Scope) -> Result<Auditor> {
        let folder = &self.folder;
        let mut report = folder.report(venue)?;
        // Money is paid only on every slot there has been, so one that has lost its report lacks its predecessor's.
        if let Some(estate) = venue.predecessor().filter(|_| report.asked.is_empty())
            && folder.custodian()?.is_some()
        {
            report.succeed(estate).map_err(|why| anyhow!(why))?;
        }
        write_atomically(&folder.0.join("genesis.json"), &[venue.genesis.to_json().as_bytes()])?;
        // A place is good only with the report that led to it.
        let place = folder.read("place")?.filter(|_| !report.blocks.is_empty());
        let place = place.map(|bytes| borsh::from_slice::<Place>(&bytes)).transpose();
        let resumed = place.and_then(|place| Auditor::resume(venue.clone(), scope, report, place.as_ref()));
        resumed.with_context(|| folder.damaged("place"))
    }

    /// Keeps what these events of the auditor's have changed, and tells it what people have accepted.
    pub fn keep(&mut self, auditor: &mut Auditor, events: &[Event]) -> Result<()> {
        for event in events {
            if let Event::Slashed(dossier) = event {
                let name = Record::evidence_name(&dossier.certificate.header, &dossier.slashing);
                write_atomically(&self.folder.0.join(name), &[&dossier.to_bytes()])?;
            }
        }
        let is_urgent = events.iter().any(|event| matches!(event, Event::Found(_) | Event::Place(_)));
        if is_urgent || self.saved.elapsed() >= SAVE_EVERY {
            self.save(auditor)?;
        }
        for event in events {
            if let Event::Place(place) = event {
                write_atomically(&self.folder.0.join("place"), &[&encode(place)])?;
            }
        }
        Ok(())
    }

    fn save(&mut self, auditor: &mut Auditor) -> Result<()> {
        auditor.set_accepted(self.folder.accepted()?);
        self.folder.save_report(auditor.ledger().venue(), auditor.report())?;
        self.saved = Instant::now();
        self.compare_with_books(auditor.ledger())
    }

    /// Whether the custodian's books lack a deposit that no person has accepted.
    pub fn has_unaccepted(&self) -> bool {
        self.unaccepted.as_ref().is_some_and(|(numbers, _)| !numbers.is_empty())
    }

    /// Minted money can be traded away at once, so the alarm does not wait for a withdrawal.
    fn compare_with_books(&mut self, ledger: &Ledger) -> Result<()> {
        let next = ledger.next_instruction();
        let is_known = self.unaccepted.as_ref().is_some_and(|(numbers, at)| numbers.is_empty() && *at == next);
        let Some(custodian) = self.folder.custodian()?.filter(|_| !is_known) else { return Ok(()) };
        // Books that cannot be read vouch for no deposit, and must not stop the audit.
        let found = books::open(&custodian.0, ledger.venue()).unwrap_or_default().unaccepted(ledger);
        if self.unaccepted.as_ref().is_none_or(|(known, _)| *known != found) {
            write_atomically(&self.folder.0.join(UNACCEPTED), &[&serde_json::to_vec(&found)?])?;
            if !found.is_empty() {
                tracing::error!("{}", wording::unaccepted(&found));
            }
        }
        self.unaccepted = Some((found, next));
        Ok(())
    }

    fn audit(mut self, venue: &Arc<Venue>, to: Slot, as_of: Time, archive: Option<&str>) -> Result<Report> {
        let scope = Scope { from: Slot(0), to: Some(to), as_of: Some(as_of), needs_every_proof: true };
        let (mut auditor, mut source) =
            (self.resume(venue, scope)?, live_source(venue, self.folder.via()?, archive, &Meter::default())?);
        run_to_end(&mut auditor, &mut source, |auditor| {
            let events = auditor.take_events();
            self.keep(auditor, &events)
        })?;
        self.save(&mut auditor)?;
        Ok(auditor.report().clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_custodians_own_folder_is_not_taken_for_its_auditors() {
        let (stage, place) = (qm_ledger::testing::Stage::new(|_| {}), tempfile::tempdir().unwrap());
        fs::write(place.path().join("genesis.json"), stage.venue.genesis.to_json()).unwrap();
        let error = AuditFolder(place.path().into()).venue().unwrap_err().to_string();
        assert!(error.contains("runs in `audit`"), "{error}");
    }
}
