//! Reading and writing each kind of object.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{Digest, Time, Words, encode};
use qm_protocol::{Certificate, Epoch, FinalBlock, Header, Slashing, Snapshot, Venue};
use serde::{Deserialize, Serialize};

use crate::index::{Entry, Index};
use crate::store::Store;

const MANIFEST: &str = "manifest.json";
const GENESIS: &str = "genesis.json";
const WANTED: &str = "wanted";
const MISSING: &str = "missing";
const FORMAT: u32 = 1;

/// A record's object store. Clones share it, and every call blocks.
#[derive(Clone, Debug)]
pub struct Record {
    store: Store,
    location: Arc<str>,
}

/// What a record's keeper says of it. It is only the keeper's word, so an auditor repeats it in its report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of the layout.
    pub format: u32,
    /// The hash of the genesis file.
    pub venue: String,
    /// For how long after a result is proved its proofs are kept, if that goes by time.
    pub keep_proofs_seconds: Option<u64>,
    /// The results of earlier slots may have had their proofs deleted, or were never meant to have them.
    pub proofs_from_slot: u64,
    /// The proofs of results that were proved in later blocks may still be on their way.
    pub proofs_through_height: u64,
    /// The proofs that expired with the blocks up to this height have been deleted.
    pub expired_through_height: u64,
}

/// Consecutive blocks, and two things that cannot be read off them without running the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    /// In order.
    pub blocks: Vec<FinalBlock>,
    /// The proofs that no later result stands on, and that so expire with these blocks.
    pub expiring: Vec<Digest>,
}

/// Proofs that an archive has yet to fetch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wanted {
    /// The block that announces their result as proved.
    pub height: u64,
    /// That block's time.
    pub time: Time,
    /// How many slots had been sealed by then.
    pub seals: u64,
    /// Their hashes.
    pub proofs: Vec<Digest>,
}

impl Record {
    /// Opens `s3://BUCKET/PREFIX`, or a folder that exists. An archive's own folder stands for the `data` in it.
    pub fn open(location: &str) -> io::Result<Self> {
        let store = if let Some(rest) = location.strip_prefix("s3://") {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            Store::s3(bucket, prefix)?
        } else {
            let folder = PathBuf::from(location);
            if !folder.is_dir() {
                return Err(io::Error::new(io::ErrorKind::NotFound, format!("there is no folder {location}")));
            }
            let data = folder.join("data");
            Store::folder(if data.join(MANIFEST).exists() { data } else { folder })?
        };
        Ok(Self { store, location: location.into() })
    }

    /// The record of `venue` that is there. It fails if there is none.
    pub fn open_of(location: &str, venue: &Venue) -> io::Result<Self> {
        let record = Self::open_for(location, venue)?;
        record.manifest_of(venue).map(|_| record)
    }

    fn open_for(location: &str, venue: &Venue) -> io::Result<Self> {
        let store = Self::open(location)?;
        if venue.predecessor().is_some() { store.place_of(venue.id) } else { Ok(store) }
    }

    /// A store keeps its first venue's record where it is, and each successor's in a folder that is named after it.
    pub fn place_of(self, venue: Digest) -> io::Result<Self> {
        if !self.store.has(MANIFEST)? || self.manifest()?.venue == venue.to_string() {
            return Ok(self);
        }
        Ok(self.within(&format!("successor-{venue}")))
    }

    /// The records of the successors that are kept in the same store.
    pub fn successors(&self) -> io::Result<Vec<Self>> {
        Ok(self
            .store
            .list("")?
            .iter()
            .filter(|name| name.starts_with("successor-"))
            .map(|name| self.within(name))
            .collect())
    }

    fn within(&self, folder: &str) -> Self {
        Self { store: self.store.within(folder), location: format!("{self}/{folder}").into() }
    }

    /// Whether this names a bucket, or a folder with a record in it.
    pub fn is_at(location: &str) -> bool {
        let folder = Path::new(location);
        location.starts_with("s3://") || folder.join(MANIFEST).exists() || folder.join("data").join(MANIFEST).exists()
    }

    /// Opens a record of `venue` for its one writer, and starts it if it is new.
    pub fn create(location: &str, venue: &Venue) -> io::Result<Self> {
        if !location.starts_with("s3://") {
            fs::create_dir_all(location)?;
        }
        Self::open_for(location, venue)?.dedicate(venue)
    }

    /// A new record of `venue` that lasts as long as its clones.
    pub fn in_memory(venue: &Venue) -> io::Result<Self> {
        Self { store: Store::in_memory(), location: "memory".into() }.dedicate(venue)
    }

    fn dedicate(self, venue: &Venue) -> io::Result<Self> {
        if !self.store.has(MANIFEST)? {
            self.store.put(GENESIS, venue.genesis.to_json().into())?;
            self.put_manifest(&Manifest {
                format: FORMAT,
                venue: venue.id.to_string(),
                keep_proofs_seconds: None,
                proofs_from_slot: 0,
                proofs_through_height: 0,
                expired_through_height: 0,
            })?;
        }
        self.manifest_of(venue).map(|_| self)
    }

    /// Its manifest, if that names `venue`.
    pub fn manifest_of(&self, venue: &Venue) -> io::Result<Manifest> {
        let manifest = self.manifest()?;
        if manifest.venue != venue.id.to_string() {
            return Err(io::Error::other(format!("{self} holds the history of another venue")));
        }
        Ok(manifest)
    }

    /// Fails if this is not a record, or is one of another format.
    pub fn manifest(&self) -> io::Result<Manifest> {
        let absent = || io::Error::new(io::ErrorKind::NotFound, format!("{self} has no {MANIFEST}: is it a record?"));
        let manifest: Manifest = serde_json::from_slice(&self.store.get(MANIFEST)?.ok_or_else(absent)?)?;
        if manifest.format != FORMAT {
            return Err(io::Error::other(format!("{self} has format {}, and not {FORMAT}", manifest.format)));
        }
        Ok(manifest)
    }

    /// Replaces the manifest.
    pub fn put_manifest(&self, manifest: &Manifest) -> io::Result<()> {
        self.store.put(MANIFEST, serde_json::to_vec_pretty(manifest)?)
    }

    /// The text of its copy of the genesis file.
    pub fn genesis(&self) -> io::Result<Option<String>> {
        self.store.get(GENESIS)?.map(String::from_utf8).transpose().map_err(io::Error::other)
    }

    /// The blocks from `height` on, in order and once each. **Heights jump where the record has a hole.** A segment
    /// that cannot be read gives one error, and the blocks after it follow.
    pub fn blocks_from(&self, height: u64) -> io::Result<impl Iterator<Item = io::Result<FinalBlock>> + use<>> {
        let (record, mut next) = (self.clone(), height);
        let blocks = self.segments_from(height)?.flat_map(move |entry| match entry.and_then(|it| record.segment(it)) {
            Ok(segment) => segment.blocks.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        });
        Ok(blocks.filter(move |block| {
            let Ok(block) = block else { return true };
            let is_new = block.certificate.header.height >= next;
            next = next.max(block.certificate.header.height.saturating_add(1));
            is_new
        }))
    }

    /// The last block.
    pub fn tip(&self) -> io::Result<Option<FinalBlock>> {
        let Some(last) = self.last_segment()? else { return Ok(None) };
        Ok(self.segment(last)?.blocks.pop())
    }

    /// The heights that it lacks, after `height` and before its last block.
    pub fn holes_after(&self, mut height: u64) -> io::Result<Vec<Range<u64>>> {
        let mut holes = Vec::new();
        for entry in self.segments_from(height + 1)? {
            let Entry { first, last, .. } = entry?;
            holes.extend((first > height + 1).then_some(height + 1..first));
            height = height.max(last);
        }
        Ok(holes)
    }

    /// The segment that holds `height`, if any does, and all later ones.
    pub fn segments_from(&self, height: u64) -> io::Result<impl Iterator<Item = io::Result<Entry>> + use<>> {
        self.segments().reaching(height)
    }

    /// The segment that holds the last block.
    pub fn last_segment(&self) -> io::Result<Option<Entry>> {
        self.segments().last_where(|_| true)
    }

    /// The segment in which `slot` is sealed, or else the last before that. All about the slot comes in it or later.
    pub fn segment_of(&self, slot: Slot) -> io::Result<Option<Entry>> {
        self.segments().last_where(|entry| entry.slot <= slot)
    }

    /// Reads a segment.
    pub fn segment(&self, entry: Entry) -> io::Result<Segment> {
        self.read_listed(&self.segments().name(entry))
    }

    /// Adds a segment, before which `next_seal` was the next slot to be sealed. [`Writer`](crate::Writer) makes them.
    pub fn put_segment(&self, next_seal: Slot, segment: &Segment) -> io::Result<()> {
        let (Some(first), Some(last)) = (segment.blocks.first(), segment.blocks.last()) else { return Ok(()) };
        let [first, last] = [first, last].map(|block| block.certificate.header.height);
        self.store.put(&self.segments().name(Entry { first, last, slot: next_seal }), encode(segment))
    }

    /// The latest checkpoint at which `slot` had not been sealed. Without one, start at the first block.
    pub fn snapshot_before_slot(&self, slot: Slot) -> io::Result<Option<Snapshot>> {
        self.snapshot(self.snapshots().last_where(|entry| entry.slot <= slot)?)
    }

    /// The latest checkpoint at `height` or before it.
    pub fn snapshot_up_to(&self, height: u64) -> io::Result<Option<Snapshot>> {
        self.snapshot(self.snapshots().last_where(|entry| entry.first <= height)?)
    }

    /// The first checkpoint at `height` or after it. There is one at the end of every hole.
    pub fn snapshot_from(&self, height: u64) -> io::Result<Option<Snapshot>> {
        self.snapshot(self.snapshots().reaching(height)?.next().transpose()?)
    }

    /// Adds a checkpoint, at which `next_seal` was the next slot to be sealed.
    pub fn put_snapshot(&self, next_seal: Slot, snapshot: &Snapshot) -> io::Result<()> {
        let height = snapshot.certificate.header.height;
        self.store.put(&self.snapshots().name(Entry { first: height, last: height, slot: next_seal }), encode(snapshot))
    }

    /// A certificate that announces an epoch's committee.
    pub fn committee(&self, epoch: Epoch) -> io::Result<Option<Certificate>> {
        self.read(&committee_name(epoch))
    }

    /// Files a certificate that announces an epoch's committee.
    pub fn put_committee(&self, epoch: Epoch, certificate: &Certificate) -> io::Result<()> {
        self.store.put(&committee_name(epoch), encode(certificate))
    }

    /// What is filed as the proof with this hash.
    pub fn proof(&self, digest: &Digest) -> io::Result<Option<Arc<Vec<u8>>>> {
        Ok(self.store.get(&proof_name(digest))?.map(Arc::new))
    }

    /// Up to so many of its first bytes.
    pub fn proof_start(&self, digest: &Digest, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        self.store.get_start(&proof_name(digest), bytes as u64)
    }

    /// Whether anything is filed as the proof with this hash.
    pub fn has_proof(&self, digest: &Digest) -> io::Result<bool> {
        self.store.has(&proof_name(digest))
    }

    /// Files a proof.
    pub fn put_proof(&self, digest: &Digest, bytes: Vec<u8>) -> io::Result<()> {
        self.store.put(&proof_name(digest), bytes)
    }

    /// Deletes a proof, if it is there.
    pub fn remove_proof(&self, digest: &Digest) -> io::Result<()> {
        self.store.remove(&proof_name(digest))
    }

    /// What is filed as the masked state that a slot left under a tape. Only an archive of format 1 has any.
    pub fn state(&self, slot: Slot, tape: u64) -> io::Result<Option<Words>> {
        self.read(&state_name(slot, tape))
    }

    /// Files a list of proofs to fetch.
    pub fn put_wanted(&self, list: &Wanted) -> io::Result<()> {
        self.store.put(&list_name(WANTED, list.height), encode(list))
    }

    /// The heights of those lists, in order.
    pub fn wanted_heights(&self) -> io::Result<Vec<u64>> {
        self.store.numbers(WANTED)
    }

    /// One of those lists.
    pub fn wanted(&self, height: u64) -> io::Result<Option<Wanted>> {
        self.read(&list_name(WANTED, height))
    }

    /// Deletes a list. The proofs that are `left` in it are set aside as missing.
    pub fn close_wanted(&self, left: &Wanted) -> io::Result<()> {
        if left.proofs.is_empty() {
            self.store.remove(&list_name(MISSING, left.height))?;
        } else {
            self.store.put(&list_name(MISSING, left.height), encode(left))?;
        }
        self.store.remove(&list_name(WANTED, left.height))
    }

    /// The lists of the proofs that were set aside.
    pub fn missing(&self) -> io::Result<Vec<Wanted>> {
        self.store.numbers(MISSING)?.into_iter().map(|height| self.read_listed(&list_name(MISSING, height))).collect()
    }

    /// Where within a record the evidence file is, for a slashing in this header.
    pub fn evidence_name(header: &Header, slashing: &Slashing) -> String {
        format!("evidence/{}", slashing.name_in(header))
    }

    /// The name of every evidence file, each after the height of its slashing, oldest first.
    pub fn evidence_names(&self) -> io::Result<Vec<(u64, String)>> {
        let with_height = |name: String| Some((name.rsplit_once('-')?.1.parse().ok()?, format!("evidence/{name}")));
        let mut names = Vec::from_iter(self.store.list("evidence")?.into_iter().filter_map(with_height));
        names.sort();
        Ok(names)
    }

    /// The evidence file with this [name](Self::evidence_name).
    pub fn evidence(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.store.get(name)
    }

    /// Files evidence under its [name](Self::evidence_name).
    pub fn put_evidence(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.store.put(name, bytes)
    }

    fn segments(&self) -> Index {
        Index { store: self.store.clone(), folder: "blocks" }
    }

    pub(crate) fn snapshots(&self) -> Index {
        Index { store: self.store.clone(), folder: "snapshots" }
    }

    pub(crate) fn snapshot(&self, entry: Option<Entry>) -> io::Result<Option<Snapshot>> {
        entry.map(|entry| self.read_listed(&self.snapshots().name(entry))).transpose()
    }

    fn read<T: BorshDeserialize>(&self, name: &str) -> io::Result<Option<T>> {
        let damaged = |error| io::Error::new(io::ErrorKind::InvalidData, format!("{name} is damaged: {error}"));
        self.store.get(name)?.map(|bytes| borsh::from_slice(&bytes).map_err(damaged)).transpose()
    }

    fn read_listed<T: BorshDeserialize>(&self, name: &str) -> io::Result<T> {
        self.read(name)?.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("{name} is not there")))
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.location)
    }
}

fn committee_name(epoch: Epoch) -> String {
    format!("committees/{:08}", epoch.0)
}

fn proof_name(digest: &Digest) -> String {
    format!("proofs/{digest}")
}

fn state_name(slot: Slot, tape: u64) -> String {
    format!("states/{:012}-{tape}", slot.0)
}

fn list_name(folder: &str, height: u64) -> String {
    format!("{folder}/{height:012}")
}
