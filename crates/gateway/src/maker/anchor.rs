//! How a maker's folder shows that its records have been put back, whatever the venue has seen.
//!
//! Beside `data/` lies an empty file, the **anchor**, which is renamed after each edition of the stops that reaches the disk.
//! Inside it lies another, `original`, which never changes, so a copy of `data/` misses no file. The records keep their inodes
//! and times of birth, which a crash leaves as they are and a copy does not. So a backup that is copied over either folder
//! finds an edition that it never had, and one that replaces it finds another file. Only a snapshot of the whole file system
//! passes. Formats 1 and 2 kept the anchor inside `data/`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use super::Stops;
use crate::StoreError;
use crate::line::Line;
use crate::store::disk;

const PREFIX: &str = "edition-";
const ORIGINAL: &str = "original";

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
    fn find(folder: &Path) -> io::Result<Vec<(Self, Identity)>> {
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

    fn all(line: &Line) -> io::Result<Vec<(Self, Identity)>> {
        let mut found = Self::find(&line.home)?;
        if line.folder != line.home {
            found.extend(Self::find(&line.folder)?);
        }
        Ok(found)
    }

    /// Whether the records were not the last to be written here.
    pub(super) fn belie(line: &Line) -> io::Result<bool> {
        let (found, stops) = (Self::all(line)?, &line.mark.stops);
        let is_gone = stops.anchor.is_some_and(|own| found.iter().all(|(_, identity)| *identity != own));
        let is_copy = stops.original.is_some_and(|own| identity(&line.folder.join(ORIGINAL)).ok() != Some(own));
        Ok(is_gone || is_copy || found.iter().any(|(anchor, _)| !stops.has_had(anchor.edition)))
    }

    /// Notes the edition with which the last life ended. Call it before this one makes any.
    pub(super) fn end_last_run(line: &Line) -> io::Result<()> {
        let stops = &line.mark.stops;
        for (Self { edition, .. }, _) in Self::find(&line.home)? {
            line.hold.keep_last_edition(if stops.has_had(edition) { stops.edition() } else { edition })?;
        }
        Ok(())
    }

    /// Leaves just one. The records name it before any other is removed.
    pub(super) fn settle(line: &mut Line) -> Result<(), StoreError> {
        let (mut found, stops) = (Self::all(line).map_err(disk)?, &mut line.mark.stops);
        let is_own = |(anchor, identity): &&(Self, _)| anchor.folder == line.home && stops.anchor == Some(*identity);
        let edition = found.iter().find(is_own).map_or(stops.edition(), |(own, _)| own.edition);
        let anchor = Self { folder: line.home.clone(), edition };
        stops.anchor = Some(touch(&anchor.path()).map_err(disk)?);
        stops.original = Some(touch(&line.folder.join(ORIGINAL)).map_err(disk)?);
        found.retain(|(other, _)| other.path() != anchor.path());
        line.anchor = Some(anchor);
        if !found.is_empty() {
            line.commit()?;
        }
        found.iter().try_for_each(|(other, _)| other.remove()).map_err(disk)
    }

    fn remove(&self) -> io::Result<()> {
        fs::remove_file(self.path())?;
        File::open(&self.folder)?.sync_all()
    }

    /// Names the edition of stops that are on disk.
    pub(crate) fn follow(&mut self, stored: &Stops) -> io::Result<()> {
        if self.edition != stored.edition() {
            let old = self.path();
            self.edition = stored.edition();
            fs::rename(old, self.path())?;
            touch(&self.path())?;
        }
        Ok(())
    }

    pub(super) fn path(&self) -> PathBuf {
        self.folder.join(format!("{PREFIX}{}", self.edition))
    }
}

/// Makes an empty file if there is none, and syncs its name.
fn touch(file: &Path) -> io::Result<Identity> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(file)?;
    File::open(file.with_file_name("."))?.sync_all()?;
    identity(file)
}
