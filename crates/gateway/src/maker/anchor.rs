//! How a maker's folder shows that its records have been put back, whatever the venue has seen.
//!
//! Beside the records lies an empty file, the **anchor**, which is renamed after each edition of the stops that reaches
//! the disk. The records keep its inode and its time of birth, which a crash leaves as they are and a copy does not. So a
//! backup that is copied over the folder finds an edition that it never had, and one that replaces it finds another file.
//! Only a snapshot of the whole file system passes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use super::Stops;

const PREFIX: &str = "edition-";

/// A file's inode, and when it was made if the file system says.
pub(crate) type Identity = (u64, Option<SystemTime>);

pub(crate) fn identity(file: &Path) -> io::Result<Identity> {
    fs::metadata(file).map(|it| (it.ino(), it.created().ok()))
}

/// See the module.
pub(crate) struct Anchor {
    folder: PathBuf,
    edition: u32,
}

impl Anchor {
    /// All that a folder has.
    pub(super) fn find(folder: &Path) -> io::Result<Vec<(Self, Identity)>> {
        let mut found = Vec::new();
        for entry in fs::read_dir(folder)? {
            let edition = entry?.file_name().to_str().and_then(|name| name.strip_prefix(PREFIX)?.parse().ok());
            if let Some(anchor) = edition.map(|edition| Self { folder: folder.into(), edition }) {
                let identity = identity(&anchor.path())?;
                found.push((anchor, identity));
            }
        }
        Ok(found)
    }

    /// Whether these stops were not the last to be written beside what was found.
    pub(super) fn belie(found: &[(Self, Identity)], stops: &Stops) -> bool {
        let is_gone = stops.anchor.is_some_and(|own| found.iter().all(|(_, identity)| *identity != own));
        is_gone || found.iter().any(|(anchor, _)| !stops.has_had(anchor.edition))
    }

    /// Leaves the folder with one, and has the stops name it.
    pub(super) fn settle(folder: &Path, stops: &mut Stops) -> io::Result<Self> {
        let mut found = Self::find(folder)?;
        let own = found.iter().position(|(_, identity)| stops.anchor == Some(*identity)).map(|at| found.remove(at));
        found.iter().try_for_each(|(other, _)| fs::remove_file(other.path()))?;
        if let Some((anchor, _)) = own {
            return anchor.touch().map(|()| anchor);
        }
        let anchor = Self { folder: folder.into(), edition: stops.edition() };
        File::options().write(true).create_new(true).mode(0o600).open(anchor.path())?.sync_all()?;
        File::open(folder)?.sync_all()?;
        stops.anchor = Some(identity(&anchor.path())?);
        Ok(anchor)
    }

    /// Names the edition of stops that are on disk.
    pub(crate) fn follow(&mut self, stored: &Stops) -> io::Result<()> {
        if self.edition != stored.edition() {
            let old = self.path();
            self.edition = stored.edition();
            fs::rename(old, self.path())?;
            self.touch()?;
            File::open(&self.folder)?.sync_all()?;
        }
        Ok(())
    }

    /// Gives it one time of modification and of change.
    fn touch(&self) -> io::Result<()> {
        File::options().write(true).truncate(true).open(self.path()).map(drop)
    }

    /// Whether those differ, as after a copy over it that keeps times. A change of its owner does the same, so this halts nothing.
    pub(super) fn may_be_overwritten(&self) -> bool {
        fs::metadata(self.path()).is_ok_and(|it| (it.mtime(), it.mtime_nsec()) != (it.ctime(), it.ctime_nsec()))
    }

    pub(super) fn path(&self) -> PathBuf {
        self.folder.join(format!("{PREFIX}{}", self.edition))
    }
}
