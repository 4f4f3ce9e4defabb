//! A node's or validator's watch on the archives that its operator has named.
//!
//! It tells the server's core [what they hold](qm_protocol::Holdings), as that deletes nothing else. So while they are away
//! the disk fills, and the watch acts in three steps:
//!
//! | once | it |
//! | --- | --- |
//! | the best archive is behind by a quarter of what the server keeps | raises the alarm |
//! | the disk is down to twice its reserve | takes one archive's word for all |
//! | the best is behind by that quarter or by two minutes, and the disk is down to its reserve | asks for slots to be refused |

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use qm_custody::checked;
use qm_home::gauges::Gauges;
use qm_home::stored;
use qm_net::{Notes, Settings, Shell, write_atomically};
use qm_primitives::{NodeId, SigningKey, Time};
use qm_protocol::{
    Action, ArchiveId, Archived, Core, Endpoint, Event, FromArchive, Holdings, Message, Peer, Recipient, Room,
    ToArchive, Venue, Watermark,
};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout_at};
use tracing::warn;

const ASK_EVERY: Duration = Duration::from_secs(2);
const REMEMBER_EVERY: Duration = Duration::from_secs(60);
/// An archive that has been silent for this long may have lost its store.
const WORD_LASTS: Duration = Duration::from_secs(60);
/// Archives that are this far behind will make no room in time.
const OVERDUE: Duration = Duration::from_secs(120);
/// A disk's reserve is an eighth of it, or this if that is less. The ledger goes on into it while slots are refused.
const MOST_RESERVE_BYTES: u64 = 4 << 30;
/// These files in `data/` hold [`Standing::archived`] and [`Standing::lacks`], so that a restart silences no alarm.
const ARCHIVED_FILE: &str = "archived";
const LACKS_FILE: &str = "lacks";
/// What a server lacks if that file is damaged, until it knows how far the ledger has got.
const ANY_HEIGHT: u64 = u64::MAX;

const UNARCHIVED: &str = "history that no archive has is filling this server's disk: start an archive and name it in `archives`, or set `no_archive`";
const NO_ROOM: &str =
    "this server has no more room for history that no archive has, and asks for slots to be refused: start an archive";
const LACKING: &str =
    "this server lacks history that no archive has yet: leave the other servers' disks alone until one does";

/// How a watch is set up.
#[derive(Clone)]
pub struct Watch {
    /// For how long the server keeps history that is archived.
    pub keep: Duration,
    /// A folder that is pruned sooner if it outgrows so many bytes.
    pub budget: Option<(PathBuf, u64)>,
    pub archives: Vec<Endpoint>,
    /// The server's `data/`.
    pub data: PathBuf,
}

/// The server's side of a watch. The default is that of a venue that wants no archive, and does nothing.
#[derive(Clone, Default)]
pub struct Watching {
    standing: watch::Sender<Standing>,
    gauges: Option<Gauges>,
}

/// All that a watch knows.
#[derive(Default)]
struct Standing {
    /// Each archive's last word, however old.
    told: Archived,
    /// When that came, by the archive's number.
    heard: BTreeMap<usize, Instant>,
    /// The server's seat, if it is a node that has one.
    seat: Option<NodeId>,
    /// The best progress so far.
    archived: Time,
    is_behind: bool,
    /// The server may lack history up to this height. `None` on an empty disk, until it has caught up.
    lacks: Option<u64>,
    /// A node lacks the proofs that were made while it was away, or since its backup. So this is the height at which this
    /// life was first ready, until an archive has passed that, and then 0.
    away_until: Option<u64>,
}

impl Standing {
    /// How far an archive has got with what this server keeps.
    fn watermark(&self, holdings: &Holdings) -> Watermark {
        self.seat.map_or(holdings.blocks, |seat| holdings.proofs[seat.index()])
    }

    /// What the core is told. An old word counts for nothing, however little room there is.
    fn for_core(&self, now: Instant) -> Archived {
        let mut archived = self.told.clone();
        for (&archive, &heard) in &self.heard {
            if now - heard > WORD_LASTS {
                archived.holdings[archive] = Holdings::default();
            }
        }
        archived
    }

    /// How far the best archive has got, if the server names any.
    fn best_height(&self) -> Option<u64> {
        self.told.holdings.iter().map(|holdings| self.watermark(holdings).height).max()
    }

    fn alarm(&self) -> Option<&'static str> {
        if self.told.room == Room::Short {
            Some(NO_ROOM)
        } else if self.is_behind {
            Some(UNARCHIVED)
        } else {
            self.best_height().is_some_and(|best| Some(best) < self.lacks.max(self.away_until)).then_some(LACKING)
        }
    }
}

impl Watching {
    /// Passes each review on to the server's core.
    pub fn tell<Note: Send + 'static>(&self, core: Notes<Note>, note: fn(Archived) -> Note) {
        let mut standing = self.standing.subscribe();
        tokio::spawn(async move {
            while standing.changed().await.is_ok() {
                let told = standing.borrow().for_core(Instant::now());
                if core.send(note(told)).await.is_err() {
                    break;
                }
            }
        });
    }

    /// A node is at work in this seat. It may lack the proofs that blocks up to `missed` name.
    pub fn node_is_ready(&self, seat: Option<NodeId>, missed: u64) {
        self.change(false, |standing| {
            standing.seat = seat;
            standing.lacks = standing.lacks.filter(|&lacks| lacks != ANY_HEIGHT).or(Some(missed));
            standing.away_until.get_or_insert(missed);
        });
    }

    /// A validator has jumped over blocks up to this height.
    pub fn validator_has_jumped(&self, height: u64) {
        self.change(false, |standing| standing.lacks = standing.lacks.max(Some(height)));
    }

    /// A validator votes at this height, so it lacks no later block.
    pub fn validator_is_ready(&self, height: u64) {
        self.change(false, |standing| {
            if standing.lacks == Some(ANY_HEIGHT) {
                standing.lacks = Some(height);
            }
        });
    }

    fn change(&self, tells_core: bool, change: impl FnOnce(&mut Standing)) {
        self.standing.send_if_modified(|standing| {
            change(standing);
            if standing.away_until.is_some() && standing.away_until <= standing.best_height() {
                standing.away_until = Some(0);
            }
            self.gauges.iter().for_each(|gauges| gauges.raise(standing.alarm()));
            tells_core
        });
    }
}

impl Watch {
    /// Any alarm from the server's last life is raised again before this returns.
    pub fn start(self, venue: &Arc<Venue>, settings: &Settings, gauges: Gauges) -> Result<Watching> {
        let guest = Settings {
            via: settings.via.clone(),
            ..Settings::new(SigningKey::from_seed(&rand::random()), venue, Recipient::Watch)
        };
        let asker = Shell::start(Asker { archives: self.archives.clone(), ask_at: Time(0) }, guest)?;
        let standing = Standing {
            told: Archived {
                holdings: vec![Holdings::default(); self.archives.len()],
                room: Room::Ample,
                is_filling_up: false,
            },
            archived: self.recall(ARCHIVED_FILE, 0).map_or_else(Time::now, Time),
            lacks: self.recall(LACKS_FILE, ANY_HEIGHT),
            ..Standing::default()
        };
        let watching = Watching { standing: watch::Sender::new(standing), gauges: Some(gauges) };
        self.review(&watching);
        tokio::spawn(self.run(asker, watching.clone()));
        Ok(watching)
    }

    async fn run(self, mut asker: Shell<(ArchiveId, Box<Holdings>)>, watching: Watching) {
        let (mut answers, mut alarm, mut remember_at, mut remembered) = (Answers::default(), None, Time(0), None);
        loop {
            let (archived, lacks, raised) = {
                let standing = watching.standing.borrow();
                (standing.archived, standing.lacks, standing.alarm())
            };
            if let Some(raised) = raised.filter(|_| raised != alarm) {
                warn!("{raised}");
            }
            alarm = raised;
            let now = Time::now();
            if remember_at <= now || remember_at > now + REMEMBER_EVERY || lacks != remembered {
                (remember_at, remembered) = (now + REMEMBER_EVERY, lacks);
                self.remember(ARCHIVED_FILE, archived.0);
                lacks.into_iter().for_each(|height| self.remember(LACKS_FILE, height));
            }

            let review_at = Instant::now() + ASK_EVERY;
            while let Ok(Ok((archive, holdings))) = timeout_at(review_at, asker.report()).await {
                watching.change(false, |standing| {
                    let now = Time::now();
                    let news = answers.news(now, Peer::Archive(archive), standing.watermark(&holdings).time);
                    standing.archived = archived_by(now, standing.archived, news);
                    standing.told.holdings[usize::from(archive.0)] = *holdings;
                    standing.heard.insert(archive.0.into(), Instant::now());
                });
            }
            sleep_until(review_at).await;
            let (watch, watching) = (self.clone(), watching.clone());
            if spawn_blocking(move || watch.review(&watching)).await.is_err() {
                return;
            }
        }
    }

    /// Compares the archives' lag with the room on the disk, and tells the core.
    fn review(&self, watching: &Watching) {
        let now = Time::now();
        let archived = archived_by(now, watching.standing.borrow().archived, None);
        let unarchived = now.since(archived);
        let lasts = self.budget.as_ref().and_then(|budget| budget_lasts(budget, archived, unarchived));
        let keep = lasts.map_or(self.keep, |lasts| lasts.min(self.keep));
        let is_overdue = unarchived > (keep / 4).min(OVERDUE);
        let disk = free_and_total(&self.data);
        let room = disk.map_or(Room::Ample, |(free, total)| room(free, total, is_overdue));
        watching
            .change(false, |it| it.told.is_filling_up = disk.is_some_and(|(free, total)| is_filling_up(free, total)));
        watching.change(true, |it| (it.archived, it.is_behind, it.told.room) = (archived, unarchived > keep / 4, room));
        if let Some(gauges) = &watching.gauges {
            gauges.add(&[
                ("unarchived_seconds", "How much of what this server keeps is in no archive", unarchived.as_secs()),
                ("kept_seconds", "For how long this server keeps history that is archived", keep.as_secs()),
                ("no_room", "Whether it asks for slots to be refused, for want of room", (room == Room::Short).into()),
            ]);
        }
    }

    /// A damaged file is no reason to stop a server, which would be fined.
    fn recall(&self, file: &str, worst: u64) -> Option<u64> {
        recall(&self.data.join(file)).unwrap_or_else(|error| {
            warn!("{error:#}. This server is unhealthy until an archive has caught up");
            Some(worst)
        })
    }

    /// A failing disk has an alarm of its own.
    fn remember(&self, file: &str, number: u64) {
        let path = self.data.join(file);
        spawn_blocking(move || remember(&path, number));
    }
}

/// Reads one of the watch's files.
pub fn recall(file: &Path) -> Result<Option<u64>> {
    let number = stored::read(file)?.map(|bytes| checked::read_document(&bytes)).transpose();
    number.with_context(|| format!("cannot read {}", file.display()))
}

/// Writes one.
pub fn remember(file: &Path, number: u64) -> std::io::Result<()> {
    write_atomically(file, &[checked::document(&number).as_bytes()])
}

fn free_and_total(folder: &Path) -> Option<(u64, u64)> {
    let disk = rustix::fs::statvfs(folder).ok()?;
    Some((disk.f_bavail.saturating_mul(disk.f_frsize), disk.f_blocks.saturating_mul(disk.f_frsize)))
}

/// Until history `is_overdue`, the archives keep up, so refusing slots would mend nothing.
fn room(free: u64, total: u64, is_overdue: bool) -> Room {
    let reserve = MOST_RESERVE_BYTES.min(total / 8);
    if is_overdue && free < reserve {
        Room::Short
    } else if free < 2 * reserve {
        Room::Tight
    } else {
        Room::Ample
    }
}

/// A deep reserve leaves a quarter of the disk, and never brings a small one near to `DiskLow`.
fn is_filling_up(free: u64, total: u64) -> bool {
    free < (total / 4).max(4 * MOST_RESERVE_BYTES)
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

/// Asks each archive what it holds, and reports the answers.
struct Asker {
    archives: Vec<Endpoint>,
    ask_at: Time,
}

impl Core for Asker {
    type Note = (ArchiveId, Box<Holdings>);

    fn handle(&mut self, now: Time, event: Event<Self::Note>, out: &mut Vec<Action<Self::Note>>) {
        let archives = (0..=u8::MAX).map(|id| Peer::Archive(ArchiveId(id))).zip(&self.archives);
        let ask = |peers| Action::Send(peers, Message::ToArchive(ToArchive::Holdings));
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
            Event::Message(Peer::Archive(archive), Message::FromArchive(FromArchive::Holdings(holdings))) => {
                out.push(Action::Report((archive, holdings)))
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
    use qm_ledger::testing::{Stage, node};

    use super::*;

    /// One life of a server whose only archive is away.
    fn life(data: &Path) -> (Watching, Gauges) {
        let venue = Stage::new(|_| ()).venue;
        let key = SigningKey::from_seed(&[9; 32]);
        let ports = qm_net::Ports::claim().unwrap();
        let archives = vec![Endpoint { key: key.public(), address: ports.address(0) }];
        let gauges = Gauges::serve(&venue, &Default::default(), None).unwrap();
        gauges.set(1, None, &[]);
        let watch = Watch { keep: Duration::from_hours(1), budget: None, archives, data: data.into() };
        (watch.start(&venue, &Settings::new(key, &venue, Recipient::Watch), gauges.clone()).unwrap(), gauges)
    }

    #[tokio::test]
    async fn a_validator_that_has_jumped_over_blocks_is_unhealthy_until_an_archive_has_them_even_after_a_restart() {
        let folder = tempfile::TempDir::new().unwrap();
        let (watching, gauges) = life(folder.path());
        watching.validator_has_jumped(0);
        assert_eq!(gauges.health(), Ok(()));
        watching.validator_has_jumped(600);
        assert_eq!(gauges.health(), Err(LACKING.into()));
        while !folder.path().join(LACKS_FILE).exists() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }

        let (watching, gauges) = life(folder.path());
        watching.validator_has_jumped(0);
        for (archived, health) in [(599, Err(LACKING.into())), (600, Ok(()))] {
            watching.change(false, |standing| standing.told.holdings[0].blocks.height = archived);
            assert_eq!(gauges.health(), health);
        }
    }

    #[tokio::test]
    async fn a_validator_whose_note_of_what_it_lacks_is_damaged_is_unhealthy_until_an_archive_has_all_so_far() {
        let folder = tempfile::TempDir::new().unwrap();
        std::fs::write(folder.path().join(LACKS_FILE), [0; 8]).unwrap();
        let (watching, gauges) = life(folder.path());
        for (height, archived, health) in [(600, 599, Err(LACKING.into())), (700, 600, Ok(()))] {
            watching.validator_has_jumped(0);
            watching.validator_is_ready(height);
            watching.change(false, |standing| standing.told.holdings[0].blocks.height = archived);
            assert_eq!(gauges.health(), health);
        }
    }

    #[tokio::test]
    async fn a_node_with_an_empty_disk_is_unhealthy_until_an_archive_has_the_proofs_from_before_it_was_ready() {
        let folder = tempfile::TempDir::new().unwrap();
        let (watching, gauges) = life(folder.path());
        [600, 700].into_iter().for_each(|height| watching.node_is_ready(Some(node(2)), height));
        watching.change(false, |standing| standing.told.holdings[0].blocks.height = 700);
        assert_eq!(gauges.health(), Err(LACKING.into()));
        watching.change(false, |standing| standing.told.holdings[0].proofs[2].height = 600);
        assert_eq!(gauges.health(), Ok(()));
    }

    #[tokio::test]
    async fn a_node_that_is_restored_from_a_recent_backup_is_unhealthy_until_an_archive_has_the_proofs_since() {
        let folder = tempfile::TempDir::new().unwrap();
        remember(&folder.path().join(LACKS_FILE), 0).unwrap();
        let (watching, gauges) = life(folder.path());
        // The archive is then restarted, and vouches for nothing at first.
        for (height, archived, health) in [(600, 599, Err(LACKING.into())), (700, 600, Ok(())), (800, 0, Ok(()))] {
            watching.node_is_ready(Some(node(2)), height);
            watching.change(false, |standing| standing.told.holdings[0].proofs[2].height = archived);
            assert_eq!(gauges.health(), health);
        }
    }

    #[test]
    fn nothing_is_deleted_on_the_word_of_an_archive_that_has_fallen_silent() {
        let holdings = Holdings { blocks: Watermark { height: 9, time: Time(0) }, ..Holdings::default() };
        let heard = Instant::now();
        let may_delete = |silence, room| {
            let told = Archived { holdings: vec![holdings.clone()], room, is_filling_up: false };
            let standing = Standing { told, heard: [(0, heard)].into(), ..Standing::default() };
            standing.for_core(heard + silence).has_blocks(&(1..=9), room)
        };
        for room in [Room::Ample, Room::Tight, Room::Short] {
            assert!(may_delete(ASK_EVERY, room));
            assert!(!may_delete(2 * WORD_LASTS, room), "the only copy is deleted");
        }
    }

    #[test]
    fn a_deep_reserve_leaves_a_quarter_of_a_large_disk_and_most_of_a_small_one() {
        let disks = [(260, 1000), (240, 1000), (17, 20), (15, 20)];
        assert_eq!(disks.map(|(free, total)| is_filling_up(free << 30, total << 30)), [false, true, false, true]);
    }

    #[test]
    fn slots_are_refused_only_once_overdue_history_has_reached_the_disks_reserve() {
        let rooms = |total: u64, is_overdue| [9, 7, 3, 1].map(|free| room(free << 30, total << 30, is_overdue));
        assert_eq!(rooms(1000, true), [Room::Ample, Room::Tight, Room::Short, Room::Short]);
        assert_eq!(rooms(1000, false), [Room::Ample, Room::Tight, Room::Tight, Room::Tight]);
        assert_eq!(rooms(16, true), [Room::Ample, Room::Ample, Room::Tight, Room::Short]);
    }

    #[tokio::test]
    async fn a_restart_does_not_clear_the_alarm_for_a_moment() {
        let (folder, venue) = (tempfile::TempDir::new().unwrap(), Stage::new(|_| ()).venue);
        let settings = Settings::new(SigningKey::from_seed(&[9; 32]), &venue, Recipient::Watch);
        let gauges = Gauges::serve(&venue, &Default::default(), None).unwrap();
        let (file, keep) = (folder.path().join("archived"), Duration::from_secs(3600));
        remember(&file, 1).unwrap();
        let watch = Watch { keep, budget: None, archives: Vec::new(), data: folder.path().into() };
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
        remember(&file, (Time::now() - Duration::from_hours(1)).0).unwrap();
        std::fs::write(folder.path().join("history"), [0; 500]).unwrap();
        let budget = Some((folder.path().into(), 1000));
        let watch = Watch { keep, budget, archives: Vec::new(), data: folder.path().into() };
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
