//! Short records that change in every slot.
//!
//! Replacing a file, or committing to a database, writes about seven pages however little has changed. A **postscript** takes one.
//! It is the latest version of a record whose **base** was written in the usual way, and is kept in two files that are overwritten
//! in turn, so a power cut leaves the old version or the new. Beside any other base it reads as absent.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use qm_primitives::{Digest, encode};
use qm_protocol::Disk;

use crate::{FolderDisk, make_private_file};

const SUFFIXES: [&str; 2] = ["even", "odd"];

/// A version's number and bytes, and a hash of those and the base.
type Version = (u64, Vec<u8>, Digest);

/// Writes the versions that follow one base.
#[derive(Debug)]
pub struct Postscript {
    files: [File; 2],
    base: Digest,
    next: u64,
}

fn hash(base: &[u8]) -> Digest {
    Digest::of("quillmark postscript base", &base)
}

fn checksum(base: Digest, number: u64, bytes: &[u8]) -> Digest {
    Digest::of("quillmark postscript", &(base, number, bytes))
}

/// A file has no whole version, for any base.
#[derive(Debug, PartialEq)]
struct Damaged;

/// The version in a file, unless that is empty or follows another base. The hash of its own base comes after it.
fn version_in(mut file: &[u8], base: Digest) -> Result<Option<Version>, Damaged> {
    if file.is_empty() {
        return Ok(None);
    }
    // A longer version may have left its end behind.
    let (number, bytes, sum) = Version::deserialize(&mut file).map_err(|_| Damaged)?;
    let follows = |base| checksum(base, number, &bytes) == sum;
    if follows(base) {
        return Ok(Some((number, bytes, sum)));
    }
    if Digest::deserialize(&mut file).is_ok_and(follows) { Ok(None) } else { Err(Damaged) }
}

impl Postscript {
    /// Its files, beside the one that has its base.
    pub fn paths(beside: &Path) -> [PathBuf; 2] {
        SUFFIXES.map(|suffix| beside.with_added_extension(suffix))
    }

    /// The latest version: the base itself, if no other is whole.
    pub fn read(beside: &Path, base: Vec<u8>) -> io::Result<Vec<u8>> {
        Ok(Self::latest(beside, hash(&base))?.map_or(base, |(_, bytes, _)| bytes))
    }

    fn latest(beside: &Path, base: Digest) -> io::Result<Option<Version>> {
        let mut latest = None;
        for path in Self::paths(beside) {
            crate::forget_cached(&path);
            let file = match fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                file => file?,
            };
            match version_in(&file, base) {
                Ok(version) => latest = latest.max(version),
                Err(Damaged) => tracing::warn!(
                    file = %path.display(),
                    "a file is damaged, or its last write was cut short, so an earlier version may be used in its place"
                ),
            }
        }
        Ok(latest)
    }

    /// Follows a base that has just been written.
    pub fn after(beside: &Path, base: &[u8]) -> io::Result<Self> {
        let [even, odd] = Self::paths(beside).map(|path| {
            make_private_file(&path, |_| Ok(()))?;
            File::options().write(true).open(path)
        });
        let mut postscript = Self { files: [even?, odd?], base: hash(base), next: 0 };
        // An earlier base may have had the same bytes.
        if let Some((number, ..)) = Self::latest(beside, postscript.base)? {
            postscript.next = number + 1;
            postscript.write(base)?;
        }
        Ok(postscript)
    }

    /// Once this returns, the version survives a power cut.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = &self.files[self.next as usize % 2];
        file.write_all_at(&encode(&(self.next, bytes, checksum(self.base, self.next, bytes), self.base)), 0)?;
        file.sync_data()?;
        self.next += 1;
        Ok(())
    }
}

/// A [`FolderDisk`] for a few short files. Each write but a file's first is a [`Postscript`].
#[derive(Debug)]
pub struct PostscriptDisk {
    bases: FolderDisk,
    postscripts: Mutex<HashMap<String, Postscript>>,
}

impl PostscriptDisk {
    /// As [`FolderDisk::open`].
    pub fn open(folder: impl Into<PathBuf>) -> io::Result<Self> {
        Ok(Self { bases: FolderDisk::open(folder)?, postscripts: Mutex::default() })
    }
}

impl Disk for PostscriptDisk {
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut postscripts = self.postscripts.lock();
        let postscript = match postscripts.remove(name) {
            Some(mut postscript) => postscript.write(bytes).map(|()| postscript)?,
            None => self.bases.write(name, bytes).and_then(|()| Postscript::after(&self.bases.path(name)?, bytes))?,
        };
        postscripts.insert(name.into(), postscript);
        Ok(())
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.bases.read(name)?.map(|base| Postscript::read(&self.bases.path(name)?, base)).transpose()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.postscripts.lock().remove(name);
        self.bases.remove(name)?;
        SUFFIXES.iter().try_for_each(|suffix| self.bases.remove(&format!("{name}.{suffix}")))
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let is_base = |name: &String| name.rsplit_once('.').is_none_or(|(_, suffix)| !SUFFIXES.contains(&suffix));
        Ok(self.bases.list(prefix)?.into_iter().filter(is_base).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(folder: &Path) -> Vec<u8> {
        PostscriptDisk::open(folder).unwrap().read("file").unwrap().unwrap()
    }

    #[test]
    fn a_plain_file_is_read_as_it_is_and_then_each_life_finds_the_last_version() {
        let folder = tempfile::tempdir().unwrap();
        FolderDisk::open(folder.path()).unwrap().write("file", b"plain").unwrap();
        assert_eq!(read(folder.path()), b"plain");
        for versions in [&["first", "a long second", "third", "4"][..], &["first"], &["first", "again"]] {
            let disk = PostscriptDisk::open(folder.path()).unwrap();
            for version in versions {
                disk.write("file", version.as_bytes()).unwrap();
                assert_eq!(read(folder.path()), version.as_bytes());
            }
            assert_eq!(disk.list("").unwrap(), ["file"]);
        }
    }

    #[test]
    fn damage_is_told_apart_from_a_file_that_is_unused_or_left_by_another_base() {
        let folder = tempfile::tempdir().unwrap();
        let beside = folder.path().join("file");
        Postscript::after(&beside, b"base").unwrap().write(b"version").unwrap();
        let [used, unused] = Postscript::paths(&beside).map(|path| fs::read(path).unwrap());
        assert_eq!(version_in(&used, hash(b"base")).unwrap().unwrap().1, b"version");
        assert_eq!([version_in(&unused, hash(b"base")), version_in(&used, hash(b"next"))], [Ok(None), Ok(None)]);
        for at in 0..used.len() - size_of::<Digest>() {
            let mut flipped = used.clone();
            flipped[at] ^= 1;
            assert_eq!(version_in(&flipped, hash(b"base")), Err(Damaged));
            assert_eq!(version_in(&used[..at.max(1)], hash(b"base")), Err(Damaged));
        }
    }

    #[test]
    fn a_torn_write_leaves_the_version_before_and_another_base_has_none() {
        let folder = tempfile::tempdir().unwrap();
        let disk = PostscriptDisk::open(folder.path()).unwrap();
        ["base", "kept", "torn"].iter().for_each(|version| disk.write("file", version.as_bytes()).unwrap());
        File::options().write(true).open(folder.path().join("file.odd")).unwrap().write_all_at(b"x", 13).unwrap();
        assert_eq!(read(folder.path()), b"kept");
        FolderDisk::open(folder.path()).unwrap().write("file", b"from a backup").unwrap();
        assert_eq!(read(folder.path()), b"from a backup");
    }
}
