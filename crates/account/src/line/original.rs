//! Tells a file from a copy of it. A crash leaves its inode and its time of birth as they are, and a copy does not.
//!
//! The file names its own, and each write makes a new one. So a backup that is copied over it names another too, unless nothing has
//! been written since. A snapshot of the file system passes.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// A file's inode, and when it was made if the file system says.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Identity(u64, Option<SystemTime>);

impl Identity {
    pub fn of(file: &Metadata) -> Self {
        Self(file.ino(), file.created().ok())
    }

    pub fn is_at(self, path: &Path) -> io::Result<bool> {
        Ok(self == Self::of(&fs::metadata(path)?))
    }
}
