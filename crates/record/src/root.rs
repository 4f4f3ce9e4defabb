//! The folder of a local store.
//!
//! The library takes a missing folder for an empty one, and makes it at the next write. So if this one were unmounted or
//! moved, its history would seem lost, and new history would go to whatever took its place.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

#[derive(Debug)]
pub(crate) struct Root {
    path: PathBuf,
    /// It also keeps the volume busy.
    held: File,
}

impl Root {
    pub fn open(folder: &Path) -> io::Result<Self> {
        Ok(Self { held: File::open(folder)?, path: folder.canonicalize()? })
    }

    /// Fails unless the path still leads to the folder that was opened.
    pub fn check(&self) -> io::Result<()> {
        let held = self.held.metadata()?;
        if fs::metadata(&self.path).is_ok_and(|found| (found.dev(), found.ino()) == (held.dev(), held.ino())) {
            return Ok(());
        }
        let path = self.path.display();
        Err(io::Error::other(format!("{path} has been unmounted, moved or replaced: put it back, or correct `store`")))
    }

    /// Keeps any other writer out for as long as this lasts, and starts to delete the drafts that killed ones have left.
    pub fn claim(&self) -> io::Result<()> {
        match self.held.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(crate::lease::taken()),
            // Some network file systems lock no folder. A draft there could be a living writer's.
            Err(TryLockError::Error(_)) => return Ok(()),
        }
        // A file's time may be a little behind the clock.
        let (path, before) = (self.path.clone(), SystemTime::now() - std::time::Duration::from_millis(50));
        // There may be millions of objects to look through.
        std::thread::Builder::new().name("drafts".into()).spawn(move || sweep(&path, before)).map(drop)
    }
}

/// The library writes `name#1` and then renames it, and never lists such a file. One that cannot be deleted does no harm.
fn sweep(folder: &Path, before: SystemTime) {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            sweep(&entry.path(), before);
        } else if entry.file_name().to_string_lossy().split_once('#').is_some_and(|(_, suffix)| is_number(suffix))
            && entry.metadata().and_then(|file| file.modified()).is_ok_and(|written| written < before)
        {
            _ = fs::remove_file(entry.path());
        }
    }
}
