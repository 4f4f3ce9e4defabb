//! Checksums for a record that this program cannot read.
//!
//! `sums/<folder>` has the hash of each of a folder's objects, from when it was first seen. So it shows any later damage
//! or loss. Damage from before then shows only in a proof, which is named by its hash, and is otherwise for an audit to find.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use qm_primitives::{Digest, encode};
use qm_protocol::proof_digest;
use qm_record::{GENESIS, Record};

use super::{BLOCKS, PROOFS, SNAPSHOTS};
use crate::walk::{STEP_BYTES, set_aside};

const DOMAIN: &str = "quillmark record object";

/// By the name of each object in a folder. One that has been lost has no hash, as another archive's copy may have other
/// validators' signatures.
type Hashes = BTreeMap<String, Option<Digest>>;

/// One folder's checksums.
struct Sums {
    name: String,
    hashes: Hashes,
    is_changed: bool,
}

impl Sums {
    /// Those that are damaged themselves are taken anew.
    fn read(record: &Record, folder: &str) -> io::Result<Self> {
        let name = format!("sums/{folder}");
        let stored = record.object(&name)?.and_then(|bytes| borsh::from_slice::<(Hashes, Digest)>(&bytes).ok());
        let hashes = stored.filter(|(hashes, sum)| Digest::of(DOMAIN, hashes) == *sum).unwrap_or_default().0;
        Ok(Self { name, hashes, is_changed: false })
    }

    fn write(&self, record: &Record) -> io::Result<()> {
        if self.is_changed {
            record.put_object(&self.name, encode(&(&self.hashes, Digest::of(DOMAIN, &self.hashes))))?;
        }
        Ok(())
    }

    fn agrees(&self, name: &str, hash: Digest) -> bool {
        self.hashes.get(name).copied().flatten().is_none_or(|known| known == hash)
    }

    /// The length of an object, if it is sound. A damaged one is set aside.
    fn check(&mut self, record: &Record, name: &str) -> io::Result<Option<usize>> {
        let bytes = record.object(name)?;
        let hash = bytes.as_deref().and_then(|bytes| hash(name, bytes)).filter(|&hash| self.agrees(name, hash));
        if bytes.is_some() && hash.is_none() {
            set_aside(record, name)?;
        }
        if bytes.is_some() || self.hashes.contains_key(name) {
            self.is_changed |= self.hashes.insert(name.into(), hash) != Some(hash);
        }
        Ok(hash.and(bytes.map(|bytes| bytes.len())))
    }
}

/// `None` for a proof that is not the one of that name.
fn hash(name: &str, bytes: &[u8]) -> Option<Digest> {
    if name.starts_with(PROOFS) {
        Some(proof_digest(bytes)).filter(|proof| Record::proof_name(proof) == name)
    } else {
        Some(Digest::of(DOMAIN, bytes))
    }
}

/// Sets the genesis file aside if it has changed.
pub(super) fn check_genesis(record: &Record) -> io::Result<()> {
    let mut sums = Sums::read(record, GENESIS)?;
    sums.check(record, GENESIS)?;
    sums.write(record)
}

/// Whether these bytes, which were read under this name, are not known to be damaged.
pub(super) fn may_be_sound(record: &Record, name: &str, bytes: &[u8]) -> io::Result<bool> {
    let Some(hash) = hash(name, bytes) else { return Ok(false) };
    let folder = name.rsplit_once('/').map_or(name, |(folder, _)| folder);
    Ok(folder == PROOFS || Sums::read(record, folder)?.agrees(name, hash))
}

/// One pass through a record's folders.
#[derive(Default)]
pub(super) struct Summing {
    folders: Vec<String>,
    /// The folder that it is in, and the objects that are left there.
    current: Option<(Sums, BTreeSet<String>)>,
    /// An object that was there and is not. Lost segments show as holes, and a checkpoint only saves reading.
    pub lost: Option<String>,
}

impl Summing {
    pub fn of(record: &Record, kinds: impl Iterator<Item = &'static str>) -> io::Result<Self> {
        let mut folders = Vec::new();
        for kind in kinds {
            if matches!(kind, BLOCKS | SNAPSHOTS) {
                folders.extend(record.list(kind)?.iter().map(|shard| format!("{kind}/{shard}")));
            } else {
                folders.push(kind.into());
            }
        }
        Ok(Self { folders, ..Self::default() })
    }

    pub fn is_done(&self) -> bool {
        self.folders.is_empty() && self.current.is_none()
    }

    /// Checks some objects of one folder, and says how much it has read.
    pub fn step(&mut self, record: &Record) -> io::Result<usize> {
        if self.current.is_none()
            && let Some(folder) = self.folders.pop()
        {
            let sums = Sums::read(record, &folder)?;
            let present = record.list(&folder)?.into_iter().map(|name| format!("{folder}/{name}"));
            let names = present.chain(sums.hashes.keys().cloned()).collect();
            self.current = Some((sums, names));
        }
        let Some((mut sums, mut names)) = self.current.take() else { return Ok(0) };
        let (mut bytes_read, mut has_lost) = (0, false);
        while bytes_read < STEP_BYTES
            && let Some(name) = names.pop_first()
        {
            let length = sums.check(record, &name)?;
            (bytes_read, has_lost) = (bytes_read + length.unwrap_or(0), has_lost || length.is_none());
            if length.is_none() && !name.starts_with(BLOCKS) && !name.starts_with(SNAPSHOTS) {
                self.lost = Some(name);
            }
        }
        if has_lost || names.is_empty() {
            sums.write(record)?;
        }
        self.current = (!names.is_empty()).then_some((sums, names));
        Ok(bytes_read)
    }
}
