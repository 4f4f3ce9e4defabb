//! A copy of a stopped daemon's records, for an export to open.
//!
//! Opening records writes to them, and turns those of an earlier format into a log. A backup may be read-only, and old
//! records must stay fit for the program that wrote them.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use tempfile::TempDir;

use super::{StoreError, disk};

/// It lies inside the folder, or among the system's temporary files if that cannot take it. Only its owner can enter it.
pub fn scratch_copy(folder: &Path) -> Result<TempDir, StoreError> {
    let records = File::open(folder.join("records")).map_err(disk)?;
    records.try_lock_shared().map_err(|error| match error {
        TryLockError::WouldBlock => StoreError::InUse,
        TryLockError::Error(error) => disk(error),
    })?;
    copy_into(folder, folder).or_else(|_| copy_into(&std::env::temp_dir(), folder)).map_err(disk)
}

fn copy_into(place: &Path, folder: &Path) -> io::Result<TempDir> {
    let copy = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in(place)?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (from, to) = (entry.path(), copy.path().join(entry.file_name()));
        // In format 2 it can be a sparse file of hundreds of gigabytes, and it is only read.
        if entry.file_name() == "slots" {
            symlink(from.canonicalize()?, to)?;
        } else if from.is_file() {
            fs::copy(from, &to)?;
            fs::set_permissions(to, Permissions::from_mode(0o600))?;
        }
    }
    Ok(copy)
}
