//! `quillmark archive`, and the alarm that a server raises when its archives fall behind.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use qm_archive::{Archive, Filler, Note, Status};
use qm_net::{Settings, Shell, write_atomically};
use qm_primitives::{SigningKey, Time};
use qm_protocol::{
    Action, ArchiveId, Core, Endpoint, Event, FromArchive, Message, Peer, Progress, Recipient, ToArchive, Venue,
};
use qm_record::Record;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use crate::folder::{Config, Folder};
use crate::gauges::Gauges;
use crate::server::{allow_many_sockets, check_key_is_unused};

/// Every client of a relay may call at once.
const GUESTS: usize = 16_384;
/// A hole that nobody could fill is tried again this often.
const FILL_EVERY: Duration = Duration::from_secs(300);
/// An archive that is further behind than this is unhealthy.
const MOST_LAG: Duration = Duration::from_secs(60);
const SHOW_EVERY: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(5);
const REMEMBER_EVERY: Duration = Duration::from_secs(60);

/// Where an archive keeps its records.
pub fn store_of(folder: &Folder, config: &Config) -> String {
    match &config.store {
        Some(bucket) if bucket.starts_with("s3://") => bucket.clone(),
        store => store.as_ref().map_or(folder.data(), |path| folder.0.join(path)).to_string_lossy().into_owned(),
    }
}

/// Runs an archive until it cannot keep its record.
pub async fn run_archive(folder: Folder) -> Result<()> {
    let (config, venue, secrets) = (folder.config()?, folder.usual_venue()?, folder.secrets()?);
    check_key_is_unused(&venue, &secrets)?;
    let location = store_of(&folder, &config);
    let address = config.listen.clone().context("config.toml needs `listen`: `quillmark keygen archive` writes it")?;
    let mut choices = qm_archive::Config { peers: folder.archives()?, ..qm_archive::Config::new(&venue) };
    if let Some(hours) = config.keep_proofs_hours {
        let (keep, least) = (Duration::from_secs(3600 * u64::from(hours)), choices.keep_proofs);
        ensure!(keep >= least, "keep_proofs_hours: the genesis file promises {} s", least.as_secs());
        choices.keep_proofs = keep;
    }
    allow_many_sockets();
    let mut settings = Settings::new(secrets.identity, &venue, Recipient::Archive).listen(&address);
    (settings.bounds.guests, settings.via) = (config.guests.unwrap_or(GUESTS), config.via);
    let gauges = Gauges::serve(&venue, &settings.meter, config.monitor.as_deref())?;

    if !location.starts_with("s3://") {
        gauges.watch_disk(location.clone().into());
    }
    info!(role = "archive", address, store = location, venue = %venue.id, "starting");
    let opening = (venue.clone(), choices.clone(), location.clone());
    let opened = spawn_blocking(move || {
        let (venue, choices, location) = opening;
        let record = Record::create(&location, &venue)?;
        Archive::new(venue, record.clone(), choices).map(|archive| (record, archive))
    });
    let (record, archive) = opened.await?.with_context(|| format!("cannot use {location}"))?;

    let (jumped, via) = (Notify::new(), settings.via.clone());
    let mut shell = Shell::start(archive, settings)?;
    let (reported, latest) = watch::channel(None);
    let tend = async {
        loop {
            match shell.report().await? {
                Note::Status(status) => _ = reported.send(Some(status)),
                Note::Jumped => jumped.notify_one(),
                Note::Finished | Note::Internal(_) => {}
            }
        }
    };
    let guest = || Settings {
        via: via.clone(),
        ..Settings::new(SigningKey::from_seed(&rand::random()), &venue, Recipient::Reader)
    };
    let fill = async {
        let mut whole_through = 0;
        loop {
            for hole in holes(&record, &mut whole_through, &gauges).await? {
                info!(from = hole.start, to = hole.end - 1, "asking for blocks that the record lacks");
                let (venue, record, choices) = (venue.clone(), record.clone(), choices.clone());
                let filler = spawn_blocking(move || Filler::new(venue, record, choices, hole)).await??;
                let mut filler = Shell::start(filler, guest())?;
                while !matches!(filler.report().await?, Note::Finished) {}
            }
            for hole in holes(&record, &mut whole_through, &gauges).await? {
                warn!(from = hole.start, to = hole.end - 1, "nobody has these blocks: name an archive that does");
            }
            if tokio::time::timeout(FILL_EVERY, jumped.notified()).await.is_ok() {
                // A hole shows once there are blocks after it.
                tokio::time::sleep(ASK_EVERY).await;
            }
        }
    };
    tokio::select! {
        failed = tend => failed,
        failed = fill => failed,
        failed = keep_showing(&gauges, latest, Time::now) => failed,
    }
}

/// Shows what the core reports. A store that hangs holds the core up, and its lag must grow all the same.
async fn keep_showing(
    gauges: &Gauges,
    mut latest: watch::Receiver<Option<Status>>,
    now: impl Fn() -> Time,
) -> Result<()> {
    loop {
        tokio::time::timeout(SHOW_EVERY, latest.changed()).await.ok().transpose()?;
        latest.borrow().iter().for_each(|&status| show(gauges, status, now()));
    }
}

/// The record's holes, of which there are none up to `whole_through`.
async fn holes(record: &Record, whole_through: &mut u64, gauges: &Gauges) -> Result<Vec<Range<u64>>> {
    let (record, after) = (record.clone(), *whole_through);
    let look = move || Ok::<_, std::io::Error>((record.last_segment()?, record.holes_after(after)?));
    let (last, holes) = spawn_blocking(look).await?.context("cannot list the record")?;
    *whole_through = holes.first().map_or(last.map_or(0, |entry| entry.last), |hole| hole.start - 1);
    let missing = holes.iter().map(|hole| hole.end - hole.start).sum();
    gauges.add(&[("blocks_missing", "Blocks before its last that the archive lacks", missing)]);
    Ok(holes)
}

fn show(gauges: &Gauges, status: Status, now: Time) {
    let [blocks, proofs] = [status.progress.blocks, status.progress.proofs].map(|time| now.since(time));
    let readings = [
        ("blocks_behind_seconds", "The age of the last block that is stored", blocks.as_secs()),
        ("proofs_behind_seconds", "The age of the oldest proof that is awaited", proofs.as_secs()),
        ("proofs_wanted", "Proofs that are being fetched", status.proofs_wanted as u64),
        ("proofs_missing", "Proofs that nobody would supply, since it started", status.proofs_missing),
    ];
    let catching_up = (blocks > MOST_LAG)
        .then_some("this archive is more than a minute behind the ledger: check its links and its store");
    let unsupplied = (proofs > MOST_LAG).then_some("a proof has not come for a minute: check the links to the nodes");
    gauges.set(status.height, catching_up.or(unsupplied), &readings);
}

/// A server's watch on the archives that its operator has named. It takes their word, as it only decides whom to wake.
pub struct Watch {
    /// What the server keeps, of the two things that an archive reports on.
    pub kept: fn(Progress) -> Time,
    /// For how long it keeps that.
    pub keep: Duration,
    /// A folder that is pruned sooner if it outgrows so many bytes.
    pub budget: Option<(PathBuf, u64)>,
    pub archives: Vec<Endpoint>,
    /// Holds the best progress so far, so that a restart does not silence the alarm.
    pub file: PathBuf,
}

impl Watch {
    /// Raises the alarm once a quarter of what the server keeps is in no archive.
    pub fn start(self, venue: &Arc<Venue>, settings: &Settings, gauges: Gauges) -> Result<()> {
        let guest = Settings {
            via: settings.via.clone(),
            ..Settings::new(SigningKey::from_seed(&rand::random()), venue, Recipient::Watch)
        };
        let mut asker = Shell::start(Asker { archives: self.archives.clone(), ask_at: Time(0) }, guest)?;
        let remembered = std::fs::read(&self.file).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        let (mut archived, mut remember_at) = (remembered.unwrap_or_else(Time::now), Time(0));
        let unarchived = Time::now().since(archived);
        let lasts = self.budget.as_ref().and_then(|budget| budget_lasts(budget, archived, unarchived));
        gauges.raise((unarchived > self.keep.min(lasts.unwrap_or(self.keep)) / 4).then_some(UNARCHIVED));
        tokio::spawn(async move {
            let (mut was_raised, mut answers) = (false, Answers::default());
            loop {
                let heard = tokio::time::timeout(ASK_EVERY, asker.report()).await;
                let now = Time::now();
                let heard = heard.ok().and_then(Result::ok);
                let news = heard.and_then(|(archive, progress)| answers.news(now, archive, (self.kept)(progress)));
                archived = archived_by(now, archived, news);
                if remember_at <= now || remember_at > now + REMEMBER_EVERY {
                    remember_at = now + REMEMBER_EVERY;
                    let file = self.file.clone();
                    // A failing disk has an alarm of its own.
                    spawn_blocking(move || write_atomically(&file, &[&qm_primitives::encode(&archived)]));
                }
                let unarchived = now.since(archived);
                let budget = self.budget.clone();
                let lasts = spawn_blocking(move || budget_lasts(&budget?, archived, unarchived)).await;
                let keep = lasts.ok().flatten().map_or(self.keep, |lasts| lasts.min(self.keep));
                let is_raised = unarchived > keep / 4;
                if is_raised && !std::mem::replace(&mut was_raised, true) {
                    warn!(seconds = unarchived.as_secs(), kept_seconds = keep.as_secs(), "{UNARCHIVED}");
                }
                was_raised = is_raised;
                gauges.add(&[
                    ("unarchived_seconds", "How much of what this server keeps is in no archive", unarchived.as_secs()),
                    ("kept_seconds", "For how long this server keeps it", keep.as_secs()),
                ]);
                gauges.raise(is_raised.then_some(UNARCHIVED));
            }
        });
        Ok(())
    }
}

/// How far each archive last said that it had got.
#[derive(Default)]
struct Answers(BTreeMap<Peer, Time>);

impl Answers {
    /// The answer, if it shows progress. After a set-back an archive that is stuck names a time that is still to come, just
    /// as one that works does to a server whose clock is slow. But only the second one's answers change.
    fn news(&mut self, now: Time, archive: Peer, answer: Time) -> Option<Time> {
        self.0.insert(archive, answer).map_or(answer <= now, |last| last != answer).then_some(answer)
    }
}

/// The best progress so far. One that is ahead of `now` is from a clock that was fast, and would silence the alarm.
fn archived_by(now: Time, before: Time, heard: Option<Time>) -> Time {
    before.max(heard.unwrap_or(before)).min(now)
}

/// How long a history fits in a folder's budget, at the rate at which it has grown in the time since `archived`.
fn budget_lasts((folder, budget): &(PathBuf, u64), archived: Time, since: Duration) -> Option<Duration> {
    let files = std::fs::read_dir(folder).ok()?.filter_map(|entry| entry.ok()?.metadata().ok());
    let archived = UNIX_EPOCH + Duration::from_micros(archived.0);
    let grown: u64 = files.filter(|file| file.modified().is_ok_and(|at| at > archived)).map(|file| file.len()).sum();
    Duration::try_from_secs_f64(since.as_secs_f64() * *budget as f64 / grown as f64).ok()
}

const UNARCHIVED: &str = "history that no archive has will soon be pruned: start an archive, and name it in `archives`";

/// Asks each archive how far it has got, and reports the answers.
struct Asker {
    archives: Vec<Endpoint>,
    ask_at: Time,
}

impl Core for Asker {
    type Note = (Peer, Progress);

    fn handle(&mut self, now: Time, event: Event<Self::Note>, out: &mut Vec<Action<Self::Note>>) {
        let archives = (0..=u8::MAX).map(|id| Peer::Archive(ArchiveId(id))).zip(&self.archives);
        let ask = |peers| Action::Send(peers, Message::ToArchive(ToArchive::Progress));
        match event {
            Event::Start => {
                out.extend(archives.map(|(peer, it)| Action::Know { peer, endpoint: it.clone(), dial: true }))
            }
            Event::ClockSet(step) => step.shift([&mut self.ask_at]),
            Event::Connected { peer, .. } => out.push(ask(vec![peer])),
            Event::Tick => {
                self.ask_at = now + ASK_EVERY;
                out.push(ask(archives.map(|(peer, _)| peer).collect()));
            }
            Event::Message(archive, Message::FromArchive(FromArchive::Progress(progress))) => {
                out.push(Action::Report((archive, progress)))
            }
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        Some(self.ask_at)
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_lag_grows_while_a_store_that_hangs_keeps_the_core_from_reporting() {
        let venue = Stage::new(|_| ()).venue;
        let (gauges, (reported, latest)) =
            (Gauges::serve(&venue, &Default::default(), None).unwrap(), watch::channel(None));
        let (stored, began) = (Time(1 << 50), tokio::time::Instant::now());
        let progress = Progress { blocks: stored, proofs: stored };
        reported.send(Some(Status { height: 1, progress, proofs_wanted: 0, proofs_missing: 0 })).unwrap();
        let mut showing = std::pin::pin!(keep_showing(&gauges, latest, || stored + began.elapsed()));
        let mut health_after = async |wait| {
            assert!(tokio::time::timeout(wait, &mut showing).await.is_err());
            gauges.health()
        };
        assert_eq!(health_after(MOST_LAG - SHOW_EVERY).await, Ok(()));
        let trouble = health_after(3 * SHOW_EVERY).await.expect_err("the lag has stood still");
        assert!(trouble.contains("more than a minute behind"), "{trouble}");
    }

    #[tokio::test]
    async fn a_restart_does_not_clear_the_alarm_for_a_moment() {
        let (folder, venue) = (tempfile::TempDir::new().unwrap(), Stage::new(|_| ()).venue);
        let settings = Settings::new(SigningKey::from_seed(&[9; 32]), &venue, Recipient::Watch);
        let gauges = Gauges::serve(&venue, &Default::default(), None).unwrap();
        let (file, keep) = (folder.path().join("archived"), Duration::from_secs(3600));
        std::fs::write(&file, qm_primitives::encode(&Time(1))).unwrap();
        let watch = Watch { kept: |_| Time(0), keep, budget: None, archives: Vec::new(), file };
        watch.start(&venue, &settings, gauges.clone()).unwrap();
        gauges.set(1, None, &[]);
        assert_eq!(gauges.health(), Err(UNARCHIVED.into()));
    }

    #[tokio::test]
    async fn a_restart_does_not_clear_an_alarm_that_only_the_budget_gives() {
        let (folder, venue) = (tempfile::TempDir::new().unwrap(), Stage::new(|_| ()).venue);
        let settings = Settings::new(SigningKey::from_seed(&[9; 32]), &venue, Recipient::Watch);
        let gauges = Gauges::serve(&venue, &Default::default(), None).unwrap();
        let (file, keep) = (folder.path().join("archived"), Duration::from_hours(100));
        std::fs::write(&file, qm_primitives::encode(&(Time::now() - Duration::from_hours(1)))).unwrap();
        std::fs::write(folder.path().join("history"), [0; 500]).unwrap();
        let budget = Some((folder.path().into(), 1000));
        let watch = Watch { kept: |_| Time(0), keep, budget, archives: Vec::new(), file };
        watch.start(&venue, &settings, gauges.clone()).unwrap();
        gauges.set(1, None, &[]);
        assert_eq!(gauges.health(), Err(UNARCHIVED.into()));
    }

    #[test]
    fn a_clock_that_was_fast_and_is_put_right_does_not_put_off_the_alarm() {
        let (right, minute) = (Time(1 << 50), Duration::from_secs(60));
        let fast = right + 60 * minute;
        let archived = archived_by(right, archived_by(fast, right, Some(fast)), None);
        assert_eq!(archived_by(right + minute, archived, None), right, "nothing has been archived since");
        assert_eq!(archived_by(right + minute, archived, Some(right - minute)), right, "the best archive counts");
        assert_eq!(archived_by(right + minute, archived, Some(right + minute)), right + minute);
    }

    /// The archive still answers, and its last block is from before the set-back.
    #[test]
    fn an_archive_that_has_been_stuck_since_a_set_back_does_not_put_off_the_alarm() {
        let (right, minute, mut answers) = (Time(1 << 50), Duration::from_secs(60), Answers::default());
        let mut archived = right;
        let mut hear = |minutes, archive, claimed| {
            let now = right + minutes * minute;
            archived = archived_by(
                now,
                archived,
                answers.news(now, Peer::Archive(ArchiveId(archive)), right + claimed * minute),
            );
            archived
        };
        for minutes in [0u32, 1, 61] {
            assert_eq!([hear(minutes, 0, 60u32), hear(minutes, 1, 59)], [right; 2], "a stuck archive seems up to date");
        }
        assert_eq!(
            hear(62, 0, 63),
            right + 62 * minute,
            "a working archive does not count, as the server's clock is slow"
        );
    }

    #[test]
    fn history_that_fills_its_budget_is_kept_for_less_time() {
        let (folder, minute) = (tempfile::TempDir::new().unwrap(), Duration::from_secs(60));
        for (name, written) in [("archived", 100), ("unarchived", 300)] {
            let file = std::fs::File::create(folder.path().join(name)).unwrap();
            file.set_len(1000).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(written)).unwrap();
        }
        let lasts =
            |bytes, archived: u64| budget_lasts(&(folder.path().into(), bytes), Time(archived * 1_000_000), minute);
        assert_eq!([lasts(3000, 200), lasts(0, 200)], [Some(3 * minute), Some(Duration::ZERO)]);
        assert_eq!([lasts(3000, 400), lasts(0, 400)], [None; 2], "all of it is in an archive");
    }
}
