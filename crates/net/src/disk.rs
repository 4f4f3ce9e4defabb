//! A [`Disk`] that is a folder.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use qm_protocol::Disk;

const UNFINISHED: &str = ".unfinished";

/// One file for each name: the contents, and then a hash of the name and the contents.
#[derive(Debug)]
pub struct FolderDisk {
    folder: PathBuf,
}

impl FolderDisk {
    /// Opens a folder for the process that owns it. It is made if need be, and cleared of writes that were cut short.
    pub fn open(folder: impl Into<PathBuf>) -> io::Result<Self> {
        let folder = folder.into();
        fs::create_dir_all(&folder)?;
        sync_parent(&folder)?;
        for entry in fs::read_dir(&folder)? {
            let path = entry?.path();
            if path.to_string_lossy().ends_with(UNFINISHED) {
                fs::remove_file(path)?;
            }
        }
        Ok(Self { folder })
    }

    /// A name may hold slashes, but never leads out of the folder.
    fn path(&self, name: &str) -> io::Result<PathBuf> {
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte));
        if !plain || name.is_empty() || name.starts_with('.') || name.ends_with(UNFINISHED) {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, format!("{name:?} cannot name a file")));
        }
        Ok(self.folder.join(name.replace('/', "+")))
    }
}

fn checksum(name: &str, bytes: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(blake3::hash(name.as_bytes()).as_bytes(), bytes)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}

/// Replaces a file with `parts`, one after another. Whenever the power is cut, the file is whole: old or new.
pub fn write_atomically(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    static WRITES: AtomicU64 = AtomicU64::new(0);
    let mut draft = path.as_os_str().to_owned();
    draft.push(format!(".{}{UNFINISHED}", WRITES.fetch_add(1, Ordering::Relaxed)));
    let written = File::create(&draft).and_then(|mut file| {
        parts.iter().try_for_each(|part| file.write_all(part))?;
        file.sync_data()?;
        fs::rename(&draft, path)
    });
    if written.is_err() {
        // A full disk should not stay full of drafts. The error that matters is the first.
        let _ = fs::remove_file(&draft);
    }
    written.and_then(|()| sync_parent(path)).map_err(|error| {
        let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let advice = if is_full { ". Make room on that disk, and start again" } else { "" };
        io::Error::new(error.kind(), format!("cannot write {}: {error}{advice}", path.display()))
    })
}

impl Disk for FolderDisk {
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        write_atomically(&self.path(name)?, &[bytes, checksum(name, bytes).as_bytes()])
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = match fs::read(self.path(name)?) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let sum = bytes.split_off(bytes.len().saturating_sub(blake3::OUT_LEN));
        if checksum(name, &bytes) != *sum {
            tracing::warn!(name, "a file fails its checksum, and is ignored");
            return Ok(None);
        }
        Ok(Some(bytes))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.path(name)?) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let name = entry?.file_name().to_string_lossy().replace('+', "/");
            if name.starts_with(prefix) && !name.ends_with(UNFINISHED) {
                names.push(name);
            }
        }
        names.sort();
        Ok(names)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_replaced_listed_and_removed() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(folder.path()).unwrap();
        for (name, bytes) in [("tape/2", "old"), ("tape/1", ""), ("state", "s"), ("tape/2", "new")] {
            disk.write(name, bytes.as_bytes()).unwrap();
        }
        assert_eq!(disk.list("tape/").unwrap(), ["tape/1", "tape/2"]);
        assert_eq!(disk.read("tape/2").unwrap().unwrap(), b"new");
        disk.remove("tape/2").unwrap();
        disk.remove("tape/2").unwrap();
        assert_eq!(disk.read("tape/2").unwrap(), None);
        assert!(disk.write("../outside", b"").is_err());
    }

    #[test]
    fn a_damaged_shortened_or_misplaced_file_reads_as_absent() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(folder.path()).unwrap();
        disk.write("a", b"contents").unwrap();
        let good = fs::read(folder.path().join("a")).unwrap();
        let mut flipped = good.clone();
        flipped[0] ^= 1;
        for (name, bytes) in [("a", &flipped[..]), ("a", &good[..5]), ("b", &good[..])] {
            fs::write(folder.path().join(name), bytes).unwrap();
            assert_eq!(disk.read(name).unwrap(), None);
        }
    }
}
