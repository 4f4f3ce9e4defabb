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
//! | that the records name none, though a token has been revoked here | a folder of format 2 that is copied over this one |
//! | a later edition in its own cover of an earlier life | a snapshot that was rolled back, or a return from a standby |
//! | any packet of an earlier life, when it has just made the file | a new folder for an old key |
//!
//! A daemon that holds sends only cover, and refuses named tokens. The owner's word ends that, and nothing else.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use qm_client::{COVER_EDITIONS, Command, Settled};
use qm_market::{Account, Slot};
use serde::{Deserialize, Serialize};
use tracing::error;

use super::Line;
use crate::maker::{Identity, LastingStops, identity};
use crate::store::Mark;
use crate::{Code, Event, Keeper, Office, Problem, Status};

const FILE: &str = "brakes";
/// Zero in cover names none.
const EDITIONS: u64 = COVER_EDITIONS as u64 - 1;

/// One version of one folder's brakes.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Edition {
    /// Drawn when the folder's first file was made.
    folder: u32,
    /// How many versions have come before.
    count: u64,
}

impl Edition {
    fn in_cover(self) -> u16 {
        ((u64::from(self.folder) + self.count) % EDITIONS + 1) as u16
    }

    /// Whether cover names this one, or one before it.
    fn follows(self, named: u16) -> bool {
        let back = (u64::from(self.in_cover()) + EDITIONS - u64::from(named)) % EDITIONS;
        back <= self.count.min(EDITIONS / 2)
    }
}

/// What the file holds.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Kept {
    file: Identity,
    edition: Edition,
    /// Why the daemon holds.
    held: Option<String>,
    /// The owner has answered for whatever the slots before this one show.
    confirmed_before: Slot,
    /// How many tokens have been revoked.
    revocations: u64,
    /// A maker's, which its records alone would lose to a backup.
    stops: LastingStops,
}

/// A folder's file. Clones share it. The default has none, and never holds.
#[derive(Clone, Default)]
pub struct Hold(Option<Arc<Shared>>);

struct Shared {
    path: PathBuf,
    /// It is never locked over a write, so a disk that hangs keeps no caller from showing its token.
    kept: Mutex<Kept>,
    writing: Mutex<()>,
    /// The edition that this life found. Nothing, if the folder had no file.
    found: Option<Edition>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Hold {
    fn open(home: &Path, mark: &Mark) -> io::Result<Self> {
        let path = home.join(FILE);
        let new = Kept { edition: Edition { folder: rand::random(), count: 0 }, ..Kept::default() };
        let (found, doubt) = match fs::read(&path).map(|json| serde_json::from_slice::<Kept>(&json)) {
            Ok(Ok(kept)) if kept.file != identity(&path)? => (Some(kept), Some("its folder is a copy")),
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
        let may_lack_a_revocation = mark.brakes.is_none() && mark.next.is_some() && kept.revocations > 0;
        let doubt = doubt.or(may_lack_a_revocation.then_some("its records are an earlier release's"));
        kept.held = kept.held.or(doubt.map(str::to_owned));
        let hold = Self(Some(Shared { path, kept: kept.into(), writing: Mutex::default(), found: edition }.into()));
        // The limits or the rules may have been changed while it was stopped.
        hold.renew().map(|()| hold)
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
        edit(&mut next);
        write(&shared.path, &mut next).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write {}: {error}", shared.path.display()))
        })?;
        let mut kept = lock(&shared.kept);
        kept.edition = next.edition;
        edit(&mut kept);
        Ok(())
    }

    /// Call it once a tighter brake is on disk, and before anybody is told so.
    pub(crate) fn renew(&self) -> io::Result<()> {
        self.change(|_| {})
    }

    /// The same, for a token that has been revoked.
    pub(crate) fn count_revocation(&self) -> io::Result<()> {
        self.change(|kept| kept.revocations += 1)
    }

    pub(crate) fn revocations(&self) -> u64 {
        self.read(|kept| kept.revocations)
    }

    pub(crate) fn stops(&self) -> LastingStops {
        self.read(|kept| kept.stops.clone())
    }

    pub(super) fn keep_stops(&self, stops: &LastingStops) -> io::Result<()> {
        if self.read(|kept| kept.stops != *stops) { self.change(|kept| kept.stops = stops.clone()) } else { Ok(()) }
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
    let draft = path.with_added_extension("unfinished");
    let file = fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    kept.file = identity(&draft)?;
    io::Write::write_all(&mut &file, &serde_json::to_vec(kept)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}

impl Line {
    /// Takes up the file in the daemon's folder. Call it before the keeper is loaded.
    pub(crate) fn check_folder(&mut self, home: &Path) -> io::Result<()> {
        self.hold = Hold::open(home, &self.mark)?;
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

    pub(super) fn look_for_another_folder(&mut self, settled: &Settled) {
        let Some(shared) = self.hold.0.as_ref().filter(|_| self.is_unconfirmed(settled.slot)) else { return };
        let is_strange = |&named: &u16| named != 0 && shared.found.is_none_or(|own| !own.follows(named));
        let has_packet = !settled.cover_editions.is_empty() || settled.makers.iter().any(|own| own.edition.is_some());
        // A folder of format 2 has no file either, and its daemon can have sent so far beyond its records.
        let own_until = if self.began_from == Slot(0) { 0 } else { self.began_from.0 + self.reach_slots };
        let is_new_folder = shared.found.is_none() && has_packet && settled.slot.0 >= own_until;
        if is_new_folder || settled.cover_editions.iter().any(is_strange) {
            self.begin_hold(&format!(
                "it ran in slot {} from another folder, or a later state of this one",
                settled.slot
            ));
        }
    }

    /// Has the records and a trader's cover name the latest edition.
    pub(super) fn follow_hold(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.is_hold_unsaved) {
            self.hold.renew()?;
        }
        let Some(edition) = self.hold.read(|kept| Some(kept.edition)) else { return Ok(()) };
        self.mark.brakes = Some(edition);
        let is_trader = matches!(self.account, Account::Trader(_));
        if is_trader && std::mem::replace(&mut self.cover_edition, edition.in_cover()) != self.cover_edition {
            self.prompt_commands.push(Command::CoverEdition(self.cover_edition));
        }
        Ok(())
    }

    /// Takes the owner's word that the brakes are as they should be.
    pub(crate) fn confirm_brakes(&mut self) -> Result<Status, Problem> {
        let unsent = || Code::NotReady.because("the daemon has not reached the venue yet: try again in a moment");
        let first_sent = self.first_sent.ok_or_else(unsent)?;
        let confirmed = self.hold.change(|kept| (kept.held, kept.confirmed_before) = (None, first_sent));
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
