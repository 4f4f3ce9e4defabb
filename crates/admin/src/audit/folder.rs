//! The folder of an auditor that keeps its place.
//!
//! | file | holds |
//! | --- | --- |
//! | `genesis.json` | the venue that it audits |
//! | `report.json` | all that it has covered and found. It is replaced whole, and always before `place` |
//! | `place` | the checkpoint that it goes on from, and the earlier headers that evidence may need |
//! | `accepted.jsonl` | each gap that a person has accepted. It is only ever added to |
//! | `ended.json` | the last result of a venue that is being wound up |
//! | `unaccepted.json` | in a custodian's: the deposits on its ledger that were not given from the books |
//! | `evidence/` | a file for each slashing |
//! | `borrowed/` | for a while, a copy of a predecessor's record |
//! | `lock` | held by the one auditor that may write the rest |

use std::fs::{self, File, TryLockError};
use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use qm_audit::{Acceptance, Auditor, Event, Place, Report, Scope, Unverified};
use qm_custody::{Numbers, checked};
use qm_home::folder::{Folder, read_venue};
use qm_home::status_line::StatusLine;
use qm_home::stored;
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_net::{FolderDisk, Meter, write_atomically};
use qm_primitives::{Digest, Time, encode};
use qm_protocol::{Disk, Succession, Venue};
use qm_record::Record;

use super::earlier::EarlierHistory;
use super::running::{Routes, STALL, live_source, run_to_end};
use crate::operate::{books, wording};

/// A crash loses no more work than this, and no finding.
const SAVE_EVERY: Duration = Duration::from_millis(500);
const ACCEPTED: &str = "accepted.jsonl";
const ENDED: &str = "ended.json";
const UNACCEPTED: &str = "unaccepted.json";

#[derive(Clone, Debug)]
pub struct AuditFolder(pub PathBuf);

/// The right to write in such a folder.
pub struct Tenancy {
    pub(super) folder: AuditFolder,
    saved: Instant,
    compare_at: Instant,
    /// The deposits that the custodian's books lack, as of the ledger's next instruction and the books' length.
    unaccepted: Option<(Numbers, (u64, u64))>,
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
        let has_run = ["lock", "report.json", ENDED].iter().any(|name| self.0.join(name).exists());
        ensure!(has_run, "{}. The custodian's runs in `audit`, inside its folder", unused());
        read_venue(&self.0.join("genesis.json")).with_context(unused)
    }

    /// The last report, with all that has been accepted. It is empty if no auditor has run.
    pub fn report(&self, venue: &Venue) -> Result<Report> {
        let mut report = self.report_of(venue.id)?;
        let ended = self.read(ENDED)?.map(|bytes| checked::read_document::<(String, Slot)>(&bytes)).transpose();
        if let Some((id, last)) = ended.with_context(|| self.damaged(ENDED))?
            && id == venue.id.to_string()
        {
            report.accepted = self.accepted()?;
            report.end_with(last);
        }
        Ok(report)
    }

    /// Makes a gap of each slot up to the venue's last result that its auditor has said nothing of, for a person to accept.
    /// An auditor cannot know that the ledger has stopped for good, and may still be running, so this has a file of its own.
    pub fn note_end(&self, venue: &Venue, last: Slot) -> Result<()> {
        let ended = checked::document(&(venue.id.to_string(), last));
        Ok(write_atomically(&self.0.join(ENDED), &[ended.as_bytes()])?)
    }

    /// Whether it holds nothing of another venue.
    pub fn is_fit_for(&self, venue: &Venue) -> bool {
        let has_genesis = self.0.join("genesis.json").exists();
        self.report(venue).is_ok() && (!has_genesis || self.venue().is_ok_and(|own| own.id == venue.id))
    }

    /// The report that a successor starts from. The one on disk may be from before any of these successions.
    pub fn inherited_report(&self, venue: &Venue, successions: &[Succession]) -> Result<Report> {
        let mut steps = successions.iter().enumerate().rev();
        let found = steps.find_map(|(at, step)| Some((at, self.report_of(step.estate.venue.id).ok()?)));
        let Some((at, mut report)) = found else { return self.report(venue) };
        for step in &successions[at..] {
            report.succeed(&step.estate).map_err(|why| anyhow!("the estate is too old: {why}"))?;
        }
        Ok(report)
    }

    /// Makes it a successor's, unless it is. The caller has its [`Tenancy`].
    pub fn succeed(&self, venue: &Venue, successions: &[Succession]) -> Result<()> {
        if self.0.join("genesis.json").exists() && self.is_fit_for(venue) {
            return Ok(());
        }
        let report = self.inherited_report(venue, successions)?;
        if self.0.join("place").exists() {
            fs::remove_file(self.0.join("place"))?;
        }
        self.save_report(venue, &report)?;
        Ok(write_atomically(&self.0.join("genesis.json"), &[venue.genesis.to_json().as_bytes()])?)
    }

    fn save_report(&self, venue: &Venue, report: &Report) -> Result<()> {
        let saved = checked::document(&(venue.id.to_string(), report));
        Ok(write_atomically(&self.0.join("report.json"), &[saved.as_bytes()])?)
    }

    fn report_of(&self, venue: Digest) -> Result<Report> {
        let Some(bytes) = self.read("report.json")? else { return Ok(Report::default()) };
        let (id, report): (String, Report) =
            checked::read_document(&bytes).with_context(|| self.damaged("report.json"))?;
        ensure!(
            id == venue.to_string(),
            "{} holds the audit of another venue. If it is from before a succession, repeat `quillmark succeed`",
            self.0.display()
        );
        Ok(Report { accepted: self.accepted()?, ..report })
    }

    /// The custodian in whose folder this is, if it is in one.
    pub fn custodian(&self) -> Result<Option<Folder>> {
        // `audit` may be a link that leads out of that folder, or this may be one that leads into it.
        let (given, real) = (path::absolute(&self.0)?, self.0.canonicalize()?);
        let is_its_own = |custodian: &Folder| {
            Self::of_custodian(custodian).0.canonicalize().is_ok_and(|audit| audit == real)
                && !stored::is_absent(&custodian.0.join("config.toml"))
        };
        Ok([&*given, &*real].into_iter().filter_map(Path::parent).map(|it| Folder(it.into())).find(is_its_own))
    }

    /// The folder with its auditor's settings: that custodian's, or this one if `keygen auditor` made it.
    pub fn home(&self) -> Result<Option<Folder>> {
        let has_own = !stored::is_absent(&self.0.join("config.toml"));
        Ok(self.custodian()?.or(has_own.then(|| Folder(self.0.clone()))))
    }

    /// The `[via]` and the `archives` that are set there.
    pub fn routes(&self) -> Result<Routes> {
        let Some(home) = self.home()? else { return Ok(Routes::default()) };
        Ok(Routes { via: home.config()?.via, archives: home.archives()? })
    }

    /// The deposits that its auditor found that custodian's books to lack, and that no person has accepted since.
    pub fn unaccepted(&self, venue: &Venue) -> Result<Numbers> {
        let Some((custodian, found)) = self.custodian()?.zip(self.read(UNACCEPTED)?) else { return Ok(Numbers::new()) };
        let found = checked::read_document(&found).with_context(|| self.damaged(UNACCEPTED))?;
        Ok(books::open(&custodian.0, venue)?.without_accepted(found))
    }

    /// Records a person's decision. An auditor that is running takes it up within a second.
    pub fn accept(&self, venue: &Venue, acceptance: &Acceptance) -> Result<()> {
        let report = self.report(venue)?;
        report.check_acceptance(&(acceptance.first.0..=acceptance.last.0)).map_err(|why| anyhow!(why))?;
        Ok(stored::append(&self.0.join(ACCEPTED), &checked::line(acceptance))?)
    }

    /// `None` while another auditor has it.
    pub fn take(&self) -> Result<Option<Tenancy>> {
        let lock = fs::create_dir_all(self.0.join("evidence")).and_then(|()| File::create(self.0.join("lock")));
        let lock = lock.with_context(|| format!("cannot write in {}", self.0.display()))?;
        match lock.try_lock() {
            Ok(()) => {
                let (saved, compare_at) = (Instant::now(), Instant::now());
                Ok(Some(Tenancy { folder: self.clone(), saved, compare_at, unaccepted: None, _lock: lock }))
            }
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
                    let starts_later = !report.asked.contains(&first.0) && report.asked.overlaps(&(first.0..=u64::MAX));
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
        let log = self.read(ACCEPTED)?.unwrap_or_default();
        checked::read_log(&log).with_context(|| format!("cannot read {}", self.0.join(ACCEPTED).display()))
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        stored::read(&self.0.join(name))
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
            && folder.home()?.is_some()
        {
            report.succeed(estate).map_err(|why| anyhow!(why))?;
        }
        if let Some(slot) = report.first_skipped(scope.from) {
            bail!(
                "the auditor in {} has yet to verify slot {slot}: leave --from out, or give it a new folder",
                folder.0.display()
            );
        }
        write_atomically(&folder.0.join("genesis.json"), &[venue.genesis.to_json().as_bytes()])?;
        // A place is good only with the report that led to it.
        let place = FolderDisk::inspect(&folder.0)?.read("place")?.filter(|_| !report.blocks.is_empty());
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
                FolderDisk::inspect(&self.folder.0)?.write("place", &encode(place))?;
            }
        }
        Ok(())
    }

    fn save(&mut self, auditor: &mut Auditor) -> Result<()> {
        auditor.set_accepted(self.folder.accepted()?);
        self.folder.save_report(auditor.ledger().venue(), auditor.report())?;
        self.saved = Instant::now();
        if self.compare_at <= self.saved {
            self.compare_with_books(auditor.ledger())?;
            // Long books take a second to read, and a batch changes them all the time.
            self.compare_at = Instant::now() + 9 * self.saved.elapsed();
        }
        Ok(())
    }

    /// Whether the custodian's books lack a deposit that no person has accepted.
    pub fn has_unaccepted(&self) -> bool {
        self.unaccepted.as_ref().is_some_and(|(numbers, _)| !numbers.is_empty())
    }

    /// Minted money can be traded away at once, so the alarm does not wait for a withdrawal.
    pub fn compare_with_books(&mut self, ledger: &Ledger) -> Result<()> {
        let Some(custodian) = self.folder.custodian()? else { return Ok(()) };
        let now = (ledger.next_instruction(), books::length(&custodian.0));
        if self.unaccepted.as_ref().is_some_and(|(numbers, at)| numbers.is_empty() && *at == now) {
            return Ok(());
        }
        // Books that cannot be read vouch for no deposit, and must not stop the audit.
        let found = books::open(&custodian.0, ledger.venue()).unwrap_or_default().unaccepted(ledger);
        if self.unaccepted.as_ref().is_none_or(|(known, _)| *known != found) {
            write_atomically(&self.folder.0.join(UNACCEPTED), &[checked::document(&found).as_bytes()])?;
            if !found.is_empty() {
                tracing::error!("{}", wording::unaccepted(&found));
            }
        }
        self.unaccepted = Some((found, now));
        Ok(())
    }

    fn audit(mut self, venue: &Arc<Venue>, to: Slot, as_of: Time, archive: Option<&str>) -> Result<Report> {
        let scope = Scope { from: Slot(0), to: Some(to), as_of: Some(as_of), needs_every_proof: true };
        let (mut auditor, mut source) =
            (self.resume(venue, scope)?, live_source(venue, self.folder.routes()?, archive, &Meter::default())?);
        let history = EarlierHistory::new(venue, &self.folder, archive);
        history.audit(auditor.lacks_earlier(), &mut |part| part.tell(&mut auditor));
        run_to_end(&mut auditor, &mut source, |auditor| {
            let events = auditor.take_events();
            self.keep(auditor, &events)
        })?;
        self.save(&mut auditor)?;
        Ok(auditor.report().clone())
    }
}

#[cfg(test)]
mod tests;
