//! How a daemon tells that its folder may lack a brake, and **holds** until its owner has looked.
//!
//! The halt, the limits and the tokens are files beside `data/`, so a backup of the records takes none of them off. A backup
//! of the whole folder would, and so would a new folder. So there lies one more file, `brakes`, of which each start and each
//! tightening of a brake makes a new **edition**. The daemon holds if:
//!
//! | it finds | which is left by |
//! | --- | --- |
//! | that the file does not have the inode and the time of birth that it names | a copy, in the folder's place or over it |
//! | that the records name another folder's file, or a later edition | `data/` on another machine |
//! | that the records name none, though a token has been revoked here, or the limits or rules have changed | a folder of format 2 that is copied over this one |
//! | an edition that the file does not know, in another life's packet | a snapshot that was rolled back, or a return from a standby |
//! | any packet from before the folder's first | a new folder for an old key |
//!
//! A daemon that holds sends only cover, and refuses named tokens. The owner's word ends that, and nothing else.

use std::collections::VecDeque;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use qm_client::{COVER_EDITIONS, Command, Settled};
use qm_custody::checked;
use qm_market::{Account, Slot};
use serde::{Deserialize, Serialize};
use tracing::error;

use super::Line;
use crate::maker::{Identity, LastingStops, Stops, identity};
use crate::store::Mark;
use crate::{Code, Event, Keeper, Office, Problem, Status};

const FILE: &str = "brakes";
/// So many of the latest numbers that cover has named are known again.
const KEPT_NUMBERS: usize = 32;

/// One version of one folder's brakes.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Edition {
    /// Drawn when the folder's first file was made, and again in each copy.
    folder: u32,
    /// How many versions have come before.
    count: u64,
}

/// What the file holds.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Kept {
    file: Identity,
    edition: Edition,
    /// Why the daemon holds.
    held: Option<String>,
    /// The slots before this one show no other folder, or the owner has answered for them.
    confirmed_before: Slot,
    /// The first slot that any life has sent for beside this file.
    first_sent: Option<Slot>,
    /// What cover has named for the latest editions, oldest first. They are drawn, so a copy does not come to the same.
    numbers: VecDeque<u16>,
    /// How many tokens have been revoked.
    revocations: u64,
    /// A maker's, which its records alone would lose to a backup.
    stops: LastingStops,
    /// The latest [runs](Stops::runs) of a maker's editions, for the same reason. Oldest first.
    #[serde(default)]
    runs: VecDeque<u32>,
    /// The editions with which its latest lives ended. No later life goes on with their runs.
    #[serde(default)]
    last_editions: VecDeque<u32>,
    /// See [`bounds`]. They are as at the last start or reload.
    #[serde(default)]
    bounds: [Option<String>; 2],
}

impl Kept {
    /// Whether a maker's packet from this folder can have named this.
    fn has_named(&self, named: u32) -> bool {
        self.runs.iter().chain(&[0]).any(|&first| Stops::is_in_run(first, &self.last_editions, named))
    }
}

/// A folder's file. Clones share it. The default has none, and never holds.
#[derive(Clone, Default)]
pub struct Hold(Option<Arc<Shared>>);

struct Shared {
    path: PathBuf,
    /// It is never locked over a write, so a disk that hangs keeps no caller from showing its token.
    kept: Mutex<Kept>,
    writing: Mutex<()>,
    /// The records have every slot before this one, and any hold that those called for is on disk.
    read_until: Mutex<Slot>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Hashes of the files of limits and of rules in this folder.
fn bounds(home: &Path) -> [Option<String>; 2] {
    ["limits.toml", "rules.toml"].map(|name| Some(blake3::hash(&fs::read(home.join(name)).ok()?).to_string()))
}

impl Hold {
    fn open(home: &Path, mark: &Mark, reach_slots: u64) -> io::Result<Self> {
        let path = home.join(FILE);
        let first_edition = Edition { folder: rand::random(), count: 0 };
        // A folder of format 2 has no file either, and its daemon can have sent so far beyond its records. Those that
        // were begun in a succession name a slot too, but have read none.
        let are_blank = mark.entries == 0 && mark.doubts.contains(Slot(0));
        let confirmed_before = mark.next.filter(|_| !are_blank).map_or(Slot(0), |next| Slot(next.0 + reach_slots));
        let new = Kept { edition: first_edition, confirmed_before, ..Kept::default() };
        let (found, doubt) = match fs::read(&path).map(|json| checked::read_document::<Kept>(&json)) {
            Ok(Ok(kept)) if kept.file != identity(&path)? => {
                (Some(Kept { edition: first_edition, ..kept }), Some("its folder is a copy"))
            }
            Ok(Ok(kept)) => (Some(kept), None),
            Ok(Err(_)) => (None, Some("its file `brakes` is damaged")),
            Err(error) if error.kind() == ErrorKind::NotFound => (None, None),
            Err(error) => return Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))),
        };
        let edition = found.as_ref().map(|kept| kept.edition);
        let is_elsewhere = mark
            .brakes
            .is_some_and(|named| edition.is_none_or(|own| own.folder != named.folder || own.count < named.count));
        let doubt = doubt.or(is_elsewhere.then_some("its `data/` was last used in another folder"));
        let mut kept = found.unwrap_or(new);
        // A backup of format 2 has no such file to put over this one.
        let has_other_bounds =
            std::mem::replace(&mut kept.bounds, bounds(home)) != kept.bounds && kept.first_sent.is_some();
        let may_lack_a_brake =
            mark.brakes.is_none() && mark.next.is_some() && (kept.revocations > 0 || has_other_bounds);
        let doubt = doubt.or(may_lack_a_brake.then_some("its records are an earlier release's"));
        kept.held = kept.held.or(doubt.map(str::to_owned));
        // The limits or the rules may have been changed while it was stopped.
        kept.edition.count += 1;
        write(&path, &mut kept)?;
        Ok(Self(Some(
            Shared { path, kept: kept.into(), writing: Mutex::default(), read_until: Mutex::default() }.into(),
        )))
    }

    fn read<T: Default>(&self, part: impl FnOnce(&Kept) -> T) -> T {
        self.0.as_ref().map(|shared| part(&lock(&shared.kept))).unwrap_or_default()
    }

    /// Makes a new edition, in a new file. The change counts once that is on disk.
    fn change(&self, edit: impl Fn(&mut Kept)) -> io::Result<()> {
        let Some(shared) = &self.0 else { return Ok(()) };
        let _writing = lock(&shared.writing);
        let mut next = lock(&shared.kept).clone();
        next.edition.count += 1;
        next.confirmed_before = next.confirmed_before.max(*lock(&shared.read_until));
        next.numbers.push_back(rand::random_range(1..COVER_EDITIONS));
        next.numbers.drain(..next.numbers.len().saturating_sub(KEPT_NUMBERS));
        edit(&mut next);
        write(&shared.path, &mut next)?;
        let mut kept = lock(&shared.kept);
        (kept.edition, kept.confirmed_before, kept.numbers) = (next.edition, next.confirmed_before, next.numbers);
        edit(&mut kept);
        Ok(())
    }

    /// Call it once a tighter brake is on disk, and before anybody is told so.
    pub(crate) fn renew(&self) -> io::Result<()> {
        self.change(|_| {})
    }

    /// The same, for limits that have been read again.
    pub(crate) fn renew_bounds(&self, home: &Path) -> io::Result<()> {
        let bounds = bounds(home);
        self.change(|kept| kept.bounds.clone_from(&bounds))
    }

    /// The same, for a token that has been revoked.
    pub(crate) fn count_revocation(&self) -> io::Result<()> {
        self.change(|kept| kept.revocations += 1)
    }

    /// What cover names for the latest edition.
    pub(super) fn number(&self) -> u16 {
        self.read(|kept| kept.numbers.back().copied().unwrap_or(0))
    }

    pub(crate) fn revocations(&self) -> u64 {
        self.read(|kept| kept.revocations)
    }

    pub(crate) fn stops(&self) -> LastingStops {
        self.read(|kept| kept.stops.clone())
    }

    pub(crate) fn keep_stops(&self, stops: &Stops) -> io::Result<()> {
        let lasting = LastingStops::of(stops);
        let new_runs = self.read(|kept| Vec::from_iter(stops.runs().filter(|run| !kept.runs.contains(run))));
        if new_runs.is_empty() && !self.read(|kept| kept.stops != lasting) {
            return Ok(());
        }
        self.change(|kept| {
            kept.stops = lasting.clone();
            kept.runs.extend(&new_runs);
            kept.runs.drain(..kept.runs.len().saturating_sub(KEPT_NUMBERS));
        })
    }

    pub(crate) fn keep_last_edition(&self, last: u32) -> io::Result<()> {
        if last == 0 || self.read(|kept| kept.last_editions.contains(&last)) {
            return Ok(());
        }
        self.change(|kept| {
            kept.last_editions.push_back(last);
            kept.last_editions.drain(..kept.last_editions.len().saturating_sub(KEPT_NUMBERS));
        })
    }

    /// Why the daemon holds, and how to end that.
    pub(crate) fn why(&self) -> Option<String> {
        let grounds = self.read(|kept| kept.held.clone())?;
        Some(format!(
            "the daemon is held, as {grounds}, and may lack a halt, a pull, a limit or a token's revocation. Its owner must check \
             those, and run `quillmark confirm-brakes`"
        ))
    }
}

fn write(path: &Path, kept: &mut Kept) -> io::Result<()> {
    replace(path, kept)
        .map_err(|error| io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display())))
}

fn replace(path: &Path, kept: &mut Kept) -> io::Result<()> {
    let draft = path.with_added_extension("unfinished");
    let file = fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    kept.file = identity(&draft)?;
    io::Write::write_all(&mut &file, checked::document(kept).as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}

impl Line {
    /// Takes up the file in the daemon's folder. Call it before the keeper is loaded.
    pub(crate) fn check_folder(&mut self, home: &Path) -> io::Result<()> {
        self.home = home.into();
        self.hold = Hold::open(home, &self.mark, self.reach_slots)?;
        self.hold.why().iter().for_each(|why| error!("{why}"));
        Ok(())
    }

    /// Holds at once, whatever the disk does. If that fails, the records fail too, and the next life finds the same grounds.
    pub(crate) fn begin_hold(&mut self, grounds: &str) {
        let Some(shared) = self.hold.0.as_ref().filter(|_| self.hold.why().is_none()) else { return };
        lock(&shared.kept).held = Some(grounds.into());
        self.is_hold_unsaved = true;
        self.hold.why().iter().for_each(|why| error!("{why}"));
        self.events.push(Event::Status(self.status()));
    }

    /// Whether a slot can show a life that this folder knows nothing of, and that its owner has not answered for.
    pub(crate) fn is_unconfirmed(&self, slot: Slot) -> bool {
        self.precedes_this_life(slot) && self.hold.read(|kept| kept.confirmed_before) <= slot
    }

    /// Whether it lacks such a slot of its own key's, and so cannot tell yet whether it must hold.
    pub(super) fn may_lack_a_brake(&self) -> bool {
        let first = self.hold.read(|kept| {
            let has_run_at_a_predecessor = kept.first_sent.is_some_and(|first| first < self.first_slot);
            let has_kept_its_key = has_run_at_a_predecessor && self.readable_from <= self.first_slot;
            Some(if has_kept_its_key { kept.confirmed_before } else { kept.confirmed_before.max(self.readable_from) })
        });
        first.is_some_and(|first| self.mark.doubts.meets(&(first..Slot(u64::MAX))))
    }

    pub(super) fn look_for_another_folder(&mut self, settled: &Settled) {
        let has_packet = !settled.cover_editions.is_empty() || settled.makers.iter().any(|own| own.edition.is_some());
        let is_anothers = self.hold.read(|kept| {
            let is_too_early = has_packet && kept.first_sent.is_none_or(|first| settled.slot < first);
            is_too_early
                || settled.makers.iter().filter_map(|own| own.edition).any(|named| !kept.has_named(named))
                || settled.cover_editions.iter().any(|named| *named != 0 && !kept.numbers.contains(named))
        });
        // A standby may have run while this life was only paused, or cut off.
        let is_in_this_life = self.alone_from().is_some_and(|first| first <= settled.slot);
        if is_anothers && (is_in_this_life || self.is_unconfirmed(settled.slot)) {
            self.begin_hold(&format!(
                "it ran in slot {} from another folder, or a later state of this one",
                settled.slot
            ));
        }
    }

    /// Has the records and a trader's cover name the latest edition.
    pub(super) fn follow_hold(&mut self) -> io::Result<()> {
        let Some(shared) = &self.hold.0 else { return Ok(()) };
        let read_until = self.stored.doubts.ranges().first().map(|slots| slots.start).or(self.stored.next);
        *lock(&shared.read_until) = read_until.unwrap_or_default();
        if std::mem::take(&mut self.is_hold_unsaved) {
            self.hold.renew()?;
        }
        if let Some(first_sent) = self.first_sent {
            // Only a start that gets this far draws a number, so those that fail push none out.
            if self.cover_edition == 0 {
                self.hold.change(|kept| _ = kept.first_sent.get_or_insert(first_sent))?;
            }
            let number = self.hold.number();
            let is_trader = matches!(self.account, Account::Trader(_));
            if std::mem::replace(&mut self.cover_edition, number) != number && is_trader {
                self.prompt_commands.push(Command::CoverEdition(number));
            }
        }
        self.mark.brakes = self.hold.read(|kept| Some(kept.edition));
        Ok(())
    }

    /// Takes the owner's word that the brakes are as they should be.
    pub(crate) fn confirm_brakes(&mut self) -> Result<Status, Problem> {
        let unsent = || Code::NotReady.because("the daemon has not reached the venue yet: try again in a moment");
        let end = self.first_sent.ok_or_else(unsent)?.max(self.mark.next.unwrap_or_default());
        let confirmed = self.hold.change(|kept| (kept.held, kept.confirmed_before) = (None, end));
        confirmed.map_err(|error| Code::NotSaved.because(format!("the daemon is as it was: {error}")))?;
        self.events.push(Event::Status(self.status()));
        Ok(self.status())
    }
}

impl<K: Keeper> Office<K> {
    /// Ends the hold of a daemon whose folder may have lacked a brake.
    pub async fn confirm_brakes(&self) -> Result<Status, Problem> {
        self.call(|_, line| line.confirm_brakes()).await
    }
}
