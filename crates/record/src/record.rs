//! Reading and writing each kind of object.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{Digest, Time, Words, encode};
use qm_protocol::{Certificate, Epoch, FinalBlock, Header, Hole, Slashing, Snapshot};

use crate::index::{Entry, Index};
use crate::objects::{GENESIS, damaged, if_sound};
use crate::replay::Verified;
use crate::store::Store;

const WANTED: &str = "wanted";
const MISSING: &str = "missing";
const UNAUDITED: &str = "unaudited";

/// A record's object store. Clones share it, and every call blocks.
#[derive(Clone, Debug)]
pub struct Record {
    pub(crate) store: Store,
    pub(crate) location: Arc<str>,
    /// The top of its store, if it is in a folder there.
    pub(crate) top: Option<Arc<Self>>,
    pub(crate) verified: Verified,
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
    /// The text of its copy of the genesis file.
    pub fn genesis(&self) -> io::Result<Option<String>> {
        self.store.get(GENESIS)?.map(String::from_utf8).transpose().map_err(|why| damaged(GENESIS, why))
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
    pub fn holes_after(&self, height: u64) -> io::Result<Vec<Range<u64>>> {
        let Some(last) = self.last_segment()? else { return Ok(Vec::new()) };
        Ok(self.holes(height + 1..last.last, last.slot)?.into_iter().map(|hole| hole.heights).collect())
    }

    /// What it lacks of these blocks, by the names of its segments. After them, `next_seal` was the next slot to be sealed.
    pub fn holes(&self, heights: Range<u64>, next_seal: Slot) -> io::Result<Vec<Hole>> {
        let (mut holes, mut next) = (Vec::new(), heights.start);
        let end = Entry { first: heights.end, last: heights.end, slot: next_seal };
        for entry in self.segments_from(next)?.chain([Ok(end)]) {
            if next >= heights.end {
                break;
            }
            let Entry { first, last, slot } = entry?;
            if first > next {
                let before = self.segments().last_where(|entry| entry.first < next)?;
                let slots = before.map_or(Slot(0), |entry| entry.slot)..Slot(slot.0.saturating_add(1));
                holes.push(Hole { heights: next..first.min(heights.end), slots });
            }
            next = next.max(last.saturating_add(1));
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

    /// Puts in another store just what it takes to execute this block, whatever the format of the venue.
    pub fn copy_up_to(&self, height: u64, other: &Self) -> io::Result<()> {
        let checkpoint = self.snapshots().last_where(|entry| entry.first < height)?;
        let mut names = vec![crate::MANIFEST.into()];
        names.extend(checkpoint.map(|entry| self.snapshots().name(entry)));
        for entry in self.segments_from(checkpoint.map_or(0, |entry| entry.first) + 1)? {
            match entry? {
                entry if entry.first <= height => names.push(self.segment_name(entry)),
                _ => break,
            }
        }
        names.iter().try_for_each(|name| self.object(name)?.map_or(Ok(()), |bytes| other.put_object(name, bytes)))
    }

    /// The names of the checkpoints at these heights.
    pub fn snapshot_entries(&self, heights: RangeInclusive<u64>) -> io::Result<Vec<Entry>> {
        let entries = self.snapshots().reaching(*heights.start())?;
        entries.take_while(|entry| !entry.as_ref().is_ok_and(|entry| entry.first > *heights.end())).collect()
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

    /// Where within a record the proof with this hash is.
    pub fn proof_name(digest: &Digest) -> String {
        format!("proofs/{digest}")
    }

    /// What is filed as the proof with this hash.
    pub fn proof(&self, digest: &Digest) -> io::Result<Option<Arc<Vec<u8>>>> {
        Ok(self.store.get(&Self::proof_name(digest))?.map(Arc::new))
    }

    /// Up to so many of its first bytes.
    pub fn proof_start(&self, digest: &Digest, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        self.store.get_start(&Self::proof_name(digest), bytes as u64)
    }

    /// Whether anything is filed as the proof with this hash.
    pub fn has_proof(&self, digest: &Digest) -> io::Result<bool> {
        self.store.has(&Self::proof_name(digest))
    }

    /// Files a proof.
    pub fn put_proof(&self, digest: &Digest, bytes: Vec<u8>) -> io::Result<()> {
        self.store.put(&Self::proof_name(digest), bytes)
    }

    /// Deletes a proof, if it is there.
    pub fn remove_proof(&self, digest: &Digest) -> io::Result<()> {
        self.store.remove(&Self::proof_name(digest))
    }

    /// What is filed as the masked state that a slot left under a tape. Only an archive of format 1 has any.
    pub fn state(&self, slot: Slot, tape: u64) -> io::Result<Option<Words>> {
        self.read(&state_name(slot, tape))
    }

    /// What is filed as the encoding of the masked state with this hash, which awaits an auditor.
    pub fn unaudited_state(&self, digest: &Digest) -> io::Result<Option<Vec<u8>>> {
        self.store.get(&format!("{UNAUDITED}/{digest}"))
    }

    /// Files one.
    pub fn put_unaudited_state(&self, digest: &Digest, bytes: Vec<u8>) -> io::Result<()> {
        self.store.put(&format!("{UNAUDITED}/{digest}"), bytes)
    }

    /// Deletes all but these.
    pub fn retain_unaudited_states(&self, kept: &[Digest]) -> io::Result<()> {
        let kept = BTreeSet::from_iter(kept.iter().map(Digest::to_string));
        let names = self.store.list(UNAUDITED)?;
        let mut others = names.iter().filter(|name| !kept.contains(*name));
        others.try_for_each(|name| self.store.remove(&format!("{UNAUDITED}/{name}")))
    }

    /// Files a list of proofs to fetch.
    pub fn put_wanted(&self, list: &Wanted) -> io::Result<()> {
        self.store.put(&list_name(WANTED, list.height), encode(list))
    }

    /// The heights of those lists, in order.
    pub fn wanted_heights(&self) -> io::Result<Vec<u64>> {
        self.store.numbers(WANTED)
    }

    /// Whether there is one for this height.
    pub fn is_wanted(&self, height: u64) -> io::Result<bool> {
        self.store.has(&list_name(WANTED, height))
    }

    /// One of those lists.
    pub fn wanted(&self, height: u64) -> io::Result<Option<Wanted>> {
        self.read_list(WANTED, height)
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
        self.store
            .numbers(MISSING)?
            .into_iter()
            .filter_map(|height| self.read_list(MISSING, height).transpose())
            .collect()
    }

    /// A damaged list is deleted, as the blocks give it again.
    fn read_list(&self, folder: &str, height: u64) -> io::Result<Option<Wanted>> {
        let name = list_name(folder, height);
        let list = if_sound(self.read_listed::<Wanted>(&name))?;
        let list = list.filter(|list| list.height == height && !list.proofs.is_empty());
        if list.is_none() {
            self.store.remove(&name)?;
        }
        Ok(list)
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

    pub(crate) fn segments(&self) -> Index {
        Index { store: self.store.clone(), folder: "blocks" }
    }

    pub(crate) fn snapshots(&self) -> Index {
        Index { store: self.store.clone(), folder: "snapshots" }
    }

    pub(crate) fn snapshot(&self, entry: Option<Entry>) -> io::Result<Option<Snapshot>> {
        entry.map(|entry| self.read_listed(&self.snapshots().name(entry))).transpose()
    }

    fn read<T: BorshDeserialize>(&self, name: &str) -> io::Result<Option<T>> {
        self.store.get(name)?.map(|bytes| borsh::from_slice(&bytes).map_err(|why| damaged(name, why))).transpose()
    }

    pub(crate) fn read_listed<T: BorshDeserialize>(&self, name: &str) -> io::Result<T> {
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

fn state_name(slot: Slot, tape: u64) -> String {
    format!("states/{:012}-{tape}", slot.0)
}

fn list_name(folder: &str, height: u64) -> String {
    format!("{folder}/{height:012}")
}
