//! The files that money rests on. [`qm_custody::checked`] has their format.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;

use anyhow::{Context, Result};

/// `None` only if there is no such name. A link to nothing, at the file or at its folder, is an error.
pub fn read(file: &Path) -> Result<Option<Vec<u8>>> {
    if file.parent().is_some_and(is_absent) {
        return Ok(None);
    }
    qm_api::unless_absent(file, fs::read(file)).with_context(|| format!("cannot read {}", file.display()))
}

/// Whether it is sure that there is no such name.
pub fn is_absent(path: &Path) -> bool {
    fs::symlink_metadata(path).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Adds checked lines to a log, and returns once they are on disk.
pub fn append(file: &Path, lines: &str) -> io::Result<()> {
    let (mut log, mut before) = (File::options().create(true).read(true).append(true).open(file)?, Vec::new());
    log.lock()?;
    log.read_to_end(&mut before)?;
    log.write_all((qm_custody::checked::preamble(&before) + lines).as_bytes())?;
    log.sync_all().and_then(|()| File::open(file.with_file_name("."))?.sync_all())
}
