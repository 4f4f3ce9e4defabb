//! The secret with which the command line and the page call a daemon.
//!
//! While a daemon is down, any user of the machine can listen on its port. So its lasting token is never sent there.
//! It makes a **pass** at each start, and keeps that file locked for as long as it has its port. A pass that reaches
//! anybody else is that of a daemon that has ended, and is worth nothing. A caller that finds the same pass locked both
//! before a call and after it knows that it spoke to the daemon.

use std::fs::{File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use qm_account::Token;

const FILE: &str = "pass";

/// Leaves a daemon's pass in its folder. It is locked until the file that this returns is dropped.
pub fn publish(folder: &Path, pass: &Token) -> Result<File> {
    let path = folder.join(FILE);
    let write = || {
        // It is written in place, which a full disk allows, and before it is locked, so an old pass is never locked.
        let mut file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        file.set_permissions(Permissions::from_mode(0o600))?;
        file.write_all(pass.expose().as_bytes())?;
        file.set_len(pass.expose().len() as u64)?;
        file.lock().map(|()| file)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// A pass, as a caller found it.
pub struct Pass {
    path: PathBuf,
    pub secret: Token,
}

impl Pass {
    pub fn read(folder: &Path) -> io::Result<Self> {
        let path = folder.join(FILE);
        Ok(Self { secret: Token::read(&path)?, path })
    }

    /// Whether the daemon that made it is still running.
    pub fn is_live(&self) -> bool {
        let is_locked = |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        File::open(&self.path).is_ok_and(is_locked)
            && Token::read(&self.path).is_ok_and(|now| now.expose() == self.secret.expose())
    }
}
