//! A folder's brakes, and the **hold** of a daemon that may lack one.
//!
//! The halt, the limits, the tokens and a maker's stops lie beside `data/`, so a backup of the records takes none of them off.
//! One more file, `brakes`, gives them a new version at each change, and the ledger's [word](super::word) names that. So a folder
//! that lacks a confirmed brake is found out, however it came to be. A folder is also [told from a copy](super::original),
//! which may lack a brake, or an id's ending, that the ledger never heard of.
//!
//! A daemon that holds sends only cover, and refuses named tokens. The owner's word ends that, and nothing else.

use std::collections::VecDeque;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use qm_api::{Code, Problem};
use qm_client::Label;
use qm_custody::checked;
use qm_market::Slot;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::original::Identity;
use super::versions::Versions;
use crate::editions::OldEditions;
use crate::line::Owed;
use crate::mark::LastingStops;
use crate::mark::Mark;

const FILE: &str = "brakes";
/// Records that are older than so many starts no longer go on with their blocks.
const KEPT_LIVES: usize = 64;
pub(super) const TAG_BITS: u32 = 17;
pub(super) const UNREAD_WORD: &str = "the daemon has yet to hear from the venue whether its folder lacks a brake";

/// Which folder's brakes some records were last written beside, and how far those had got.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Edition {
    /// Drawn when the folder's first file was made.
    folder: u32,
    count: u64,
}

/// What the file holds.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Kept {
    edition: Edition,
    #[serde(default)]
    versions: Versions<TAG_BITS>,
    /// Another folder's tag, for whose brakes the owner has answered.
    accepted: Option<u32>,
    /// Why the daemon holds.
    held: Option<String>,
    /// It has left the relays to another daemon.
    #[serde(default)]
    has_left: bool,
    /// How many tokens have been revoked.
    revocations: u64,
    /// A maker's, which its records alone would lose to a backup.
    stops: LastingStops,
    /// A trader's, likewise. They are no brake, so they make no version.
    owed: Option<Owed>,
    /// A trader's last lives that began with blocks or lists: the slot that each was cleared from, and their labels.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    lives: VecDeque<(Slot, Vec<Label>)>,
    /// Hashes of the limits and of the rules.
    #[serde(default)]
    bounds: [Option<String>; 2],
    /// Hashes of the halt and of the tokens.
    #[serde(default)]
    bars: [Option<String>; 2],
    /// That of the file that it was read from. Each write puts the new file's in its place.
    original: Option<Identity>,
    /// A start has found another, and nobody has answered for that.
    #[serde(default)]
    is_copy: bool,
    #[serde(flatten)]
    old: OldEditions,
}

impl Kept {
    fn hash_files(&mut self, home: &Path) {
        let hash = |name| Some(blake3::hash(&fs::read(home.join(name)).ok()?).to_string());
        (self.bounds, self.bars) = (["limits.toml", "rules.toml"].map(hash), ["halted", "tokens.json"].map(hash));
    }

    fn has_same_brakes(&self, other: &Self) -> bool {
        (self.accepted, self.revocations, &self.stops, &self.bounds, &self.bars)
            == (other.accepted, other.revocations, &other.stops, &other.bounds, &other.bars)
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        qm_net::write_privately_with(path, |file| {
            checked::document(&Self { original: Some(Identity::of(file)), ..self.clone() }).into()
        })
    }

    fn advance(&mut self, sealed: u64) {
        self.versions.advance(sealed);
        self.edition.count += 1;
    }
}

/// A folder's file. Clones share it. The default has none, never holds, and has nothing to confirm.
#[derive(Clone, Default)]
pub struct Hold(Option<Arc<Shared>>);

struct Shared {
    home: PathBuf,
    /// It is never locked over a write, so a disk that hangs keeps no caller from showing its token.
    state: Mutex<State>,
    writing: Mutex<()>,
    /// The latest version that the ledger is known to have had.
    sealed: watch::Sender<u64>,
}

struct State {
    kept: Kept,
    on_disk: Kept,
    /// The ledger's word has been compared with it in this life.
    is_checked: bool,
    /// The version that this life began with.
    first_version: u64,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Hold {
    /// Has a file that a test has put back pass for the original, as it would in a snapshot of the file system.
    #[cfg(feature = "testing")]
    pub(crate) fn pass_off(home: &Path) -> io::Result<()> {
        let path = home.join(FILE);
        let kept = fs::read(&path).ok().and_then(|json| checked::read_document::<Kept>(&json).ok());
        kept.map_or(Ok(()), |kept| kept.write(&path))
    }

    /// A file's bytes with an identity that no file has, so that a test can compare states. Others' are left as they are.
    #[cfg(feature = "testing")]
    pub(crate) fn anonymous(name: &str, bytes: Vec<u8>) -> Vec<u8> {
        let kept = checked::read_document::<Kept>(&bytes).ok().filter(|_| name == FILE);
        kept.map_or(bytes, |kept| checked::document(&Kept { original: Some(Identity::default()), ..kept }).into())
    }

    pub(super) fn open(home: &Path, mark: &Mark, reach_slots: u64) -> io::Result<Self> {
        let path = home.join(FILE);
        let (found, damage) = match fs::read(&path).map(|json| checked::read_document::<Kept>(&json)) {
            Ok(Ok(kept)) => (Some(kept), None),
            Ok(Err(_)) => (None, Some("its file `brakes` is damaged")),
            Err(error) if error.kind() == ErrorKind::NotFound => (None, None),
            Err(error) => return Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))),
        };
        let mut kept = found.clone().unwrap_or_else(|| Kept {
            edition: Edition { folder: rand::random(), count: 0 },
            old: OldEditions::beside(mark, reach_slots),
            ..Kept::default()
        });
        kept.hash_files(home);
        kept.is_copy |= kept.original.map(|named| named.is_at(&path)).transpose()? == Some(false);
        // No file has this one, so each start writes.
        kept.original = Some(Identity::default());
        let is_elsewhere =
            mark.brakes.is_some_and(|named| kept.edition.folder != named.folder || kept.edition.count < named.count);
        // A backup of format 2 has no such file to put over this one.
        let is_under_an_old_backup = mark.brakes.is_none()
            && mark.next.is_some()
            && found.as_ref().is_some_and(|found| found.revocations > 0 || found.bounds != kept.bounds);
        let doubt = damage
            .or(is_elsewhere.then_some("its `data/` was last used in another folder"))
            .or(is_under_an_old_backup.then_some("its records are an earlier release's"));
        kept.held = kept.held.or(doubt.map(str::to_owned));
        let on_disk = found.unwrap_or_default();
        if kept.versions.latest() == 0 || !kept.has_same_brakes(&on_disk) {
            kept.advance(0);
        }
        let state = State { first_version: kept.versions.latest(), kept, on_disk, is_checked: false }.into();
        let shared = Shared { home: home.into(), state, writing: Mutex::default(), sealed: watch::Sender::new(0) };
        let hold = Self(Some(shared.into()));
        hold.save().map(|()| hold)
    }

    fn read<T: Default>(&self, part: impl FnOnce(&State) -> T) -> T {
        self.0.as_ref().map(|shared| part(&lock(&shared.state))).unwrap_or_default()
    }

    /// It counts at once, and is on disk after the next [`Self::save`].
    fn edit(&self, edit: impl FnOnce(&mut Kept)) {
        let Some(shared) = &self.0 else { return };
        let kept = &mut lock(&shared.state).kept;
        let before = kept.clone();
        edit(kept);
        if !kept.has_same_brakes(&before) {
            kept.advance(*shared.sealed.borrow());
        }
    }

    pub(super) fn save(&self) -> io::Result<()> {
        let Some(shared) = self.0.as_ref().filter(|_| self.read(|it| it.kept != it.on_disk)) else { return Ok(()) };
        let _writing = lock(&shared.writing);
        let (path, kept) = (shared.home.join(FILE), self.read(|state| state.kept.clone()));
        kept.write(&path)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display())))?;
        lock(&shared.state).on_disk = kept;
        Ok(())
    }

    /// Call it once the halt, the limits or the tokens are on disk. It makes a version only if they have changed.
    pub fn follow_files(&self) -> io::Result<()> {
        let Some(shared) = &self.0 else { return Ok(()) };
        let mut files = Kept::default();
        {
            // Otherwise an earlier reading could take the place of a later one.
            let _writing = lock(&shared.writing);
            files.hash_files(&shared.home);
            self.edit(|kept| (kept.bounds, kept.bars) = (files.bounds, files.bars));
        }
        self.save()
    }

    /// The same, for a token that has been revoked.
    pub(crate) fn count_revocation(&self) -> io::Result<()> {
        self.edit(|kept| kept.revocations += 1);
        self.follow_files()
    }

    pub fn stops(&self) -> LastingStops {
        self.read(|state| state.kept.stops.clone())
    }

    /// Call it once they are in the records.
    pub(super) fn follow_stops(&self, stops: LastingStops) {
        self.edit(|kept| kept.stops = stops);
    }

    pub fn owed(&self) -> Option<Owed> {
        self.read(|state| state.kept.owed.clone())
    }

    /// Likewise.
    pub(super) fn follow_owed(&self, owed: Option<Owed>) {
        self.edit(|kept| kept.owed = owed);
    }

    /// Notes that this life has the parents with these labels.
    pub fn note_life(&self, cleared_from: Slot, parents: Vec<Label>) {
        self.edit(|kept| {
            kept.lives.push_back((cleared_from, parents));
            kept.lives.drain(..kept.lives.len().saturating_sub(KEPT_LIVES));
        });
    }

    /// Whether the life that was cleared from this slot ran in this folder, and had that parent.
    pub fn life_had(&self, cleared_from: Slot, parent: Label) -> bool {
        self.read(|state| state.kept.lives.iter().any(|(slot, had)| *slot == cleared_from && had.contains(&parent)))
    }

    pub(crate) fn old_editions(&self) -> Option<OldEditions> {
        self.read(|state| Some(state.kept.old.clone()))
    }

    pub fn edit_old_editions(&self, edit: impl FnOnce(&mut OldEditions)) {
        self.edit(|kept| edit(&mut kept.old));
    }

    /// What the records may name, and the version that a word may.
    pub(super) fn on_disk(&self) -> Option<(Edition, u64)> {
        self.read(|State { on_disk, .. }| Some((on_disk.edition, on_disk.versions.latest())))
    }

    /// Whether the folder has the brakes with this tag, or its owner has answered for them.
    pub(super) fn knows(&self, tag: u32) -> bool {
        !self.read(|State { kept, .. }| kept.versions.find(tag).is_none() && kept.accepted != Some(tag))
    }

    /// Takes the owner's word for the brakes with this tag.
    pub(super) fn accept(&self, tag: u32) {
        if !self.knows(tag) {
            self.edit(|kept| kept.accepted = Some(tag));
        }
    }

    /// The ledger has this tag.
    pub(super) fn note_sealed(&self, tag: u32) {
        let version = self.read(|state| state.kept.versions.find(tag));
        if let Some((shared, version)) = self.0.as_ref().zip(version) {
            shared.sealed.send_if_modified(|sealed| std::mem::replace(sealed, version.max(*sealed)) < version);
        }
    }

    /// Holds if the folder is a copy, unless its owner keeps one to fail over to. It says whether that is news to this life.
    pub(super) fn hold_a_copy(&self, has_standby: bool) -> bool {
        self.edit(|kept| kept.is_copy &= !has_standby);
        let is_news = self.read(|state| state.kept.is_copy && !state.is_checked);
        if self.read(|state| state.kept.is_copy) {
            self.begin("its folder is a copy");
        }
        is_news
    }

    pub(super) fn set_checked(&self) {
        self.0.iter().for_each(|shared| lock(&shared.state).is_checked = true);
    }

    /// Whether a brake has changed in this life.
    pub(super) fn has_changed(&self) -> bool {
        self.read(|state| state.kept.versions.latest() > state.first_version)
    }

    /// Whether the ledger has the brakes as they are now.
    pub(crate) fn is_sealed(&self) -> bool {
        let latest = self.read(|state| state.kept.versions.latest());
        self.0.as_ref().is_none_or(|shared| *shared.sealed.borrow() >= latest)
    }

    /// Returns once it has them, or later ones.
    pub async fn sealed(&self) {
        let (Some(shared), latest) = (&self.0, self.read(|state| state.kept.versions.latest())) else { return };
        _ = shared.sealed.subscribe().wait_for(|&sealed| sealed >= latest).await;
    }

    /// It says whether the hold is new.
    pub(super) fn begin(&self, grounds: &str) -> bool {
        let is_new = self.read(|state| state.kept.held.is_none());
        self.edit(|kept| _ = kept.held.get_or_insert(grounds.into()));
        is_new
    }

    pub(super) fn leave(&self, grounds: &str) {
        self.edit(|kept| (kept.held, kept.has_left) = (Some(grounds.into()), true));
    }

    pub fn has_left(&self) -> bool {
        self.read(|state| state.kept.has_left)
    }

    /// The owner has answered for all that came before this venue's first slot, too.
    pub(super) fn end(&self, first_slot: Slot) {
        let is_checked = self.read(|state| state.is_checked);
        self.edit(|kept| {
            (kept.held, kept.has_left) = (None, false);
            kept.is_copy &= !is_checked;
            kept.old.confirm_before(first_slot);
        });
    }

    /// Why the daemon holds, and how to end that.
    pub fn why(&self) -> Option<String> {
        let grounds = self.read(|state| state.kept.held.clone())?;
        Some(format!(
            "the daemon is held, as {grounds}, and may lack a halt, a pull, a limit or a token's revocation. Its owner must check \
             those, and run `quillmark confirm-brakes`"
        ))
    }

    /// Fails while the folder may have brought back a token that was revoked. One that only brakes need not wait for the word.
    pub(crate) fn check_tokens(&self, only_brakes: bool) -> Result<(), Problem> {
        let is_unread = !only_brakes && self.read(|state| !state.is_checked);
        let unread = || format!("{UNREAD_WORD}. Until then a named token can only halt, cancel and pull");
        self.why().or_else(|| is_unread.then(unread)).map_or(Ok(()), |why| Err(Code::NotReady.because(why)))
    }
}
