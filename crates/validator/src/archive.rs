//! Certified blocks and snapshots on disk, behind a worker so that no write holds up a block.
//!
//! A file holds one snapshot, or a run of consecutive blocks, and is named by its first height. Consensus has each
//! block on disk before it is final and keeps it until it is here, so nobody has to wait for these writes.
//!
//! History is dropped a **stretch** at a time: a snapshot, and the blocks from there to the next. A stretch goes once it is
//! old and the venue's archives have it. Its age is counted in seals and not by the clock, so an outage costs none of it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use qm_ledger::CHECKPOINT_SLOTS;
use qm_primitives::{Time, encode};
use qm_protocol::{Action, Archived, Core, Disk, Event, FinalBlock, Peer, Room, Snapshot, disk_trouble};

use crate::history::SNAPSHOT_SAVES_BLOCKS;
use crate::ordering::UNSTORED_BLOCKS;
use crate::trail::{self, Pages};
use crate::{Config, Note};

const BLOCKS: &str = "blocks-";
const SNAPSHOT: &str = "snapshot-";
/// The older one serves if the newer turns out to be damaged.
const LEAST_SNAPSHOTS: usize = 2;
/// Writes wait while stretches are deleted, and after an archive's long absence there are many.
const STRETCHES_AT_ONCE: usize = 16;
/// An answer to a rewind ends with the file that takes it to either of these, or sooner if that is long.
const REWOUND_BYTES: usize = 1 << 20;
const REWOUND_BLOCKS: usize = 512;

/// Passes between the core and its archive.
#[derive(Debug)]
pub struct ArchiveNote(pub(crate) Errand);

#[derive(Debug)]
pub(crate) enum Errand {
    WriteBlocks(Vec<FinalBlock>),
    /// With the slots since the last one.
    WriteSnapshot(Arc<Snapshot>, u64, Pages),
    Prune(Archived),
    /// All that it takes to get back to this height is on disk.
    Written(u64),
    Read(Peer, u64),
    /// As a read, for a colleague that may jump. The last is the height of the ledger.
    Skip(Peer, u64, u64),
    /// Reads some blocks from just before a height.
    Rewind(Peer, u64),
    Rewound(Peer, u64, Vec<FinalBlock>),
    /// The blocks from that height to the end of their file.
    Found(Peer, u64, Vec<FinalBlock>),
    /// The oldest snapshot that can stand in for the blocks from that height, which are gone or not needed.
    Instead(Peer, u64, Option<Arc<Snapshot>>),
    /// A snapshot for a colleague, and a block so far beyond it that one word for it is enough.
    Offer(Peer, u64, Arc<Snapshot>, Option<FinalBlock>),
}

impl From<Errand> for Note {
    fn from(errand: Errand) -> Self {
        Self::Archive(ArchiveNote(errand))
    }
}

#[derive(Clone)]
pub(crate) struct Archive {
    disk: Arc<dyn Disk>,
    config: Config,
    archived: Archived,
    /// By first height.
    blocks: BTreeMap<u64, File>,
    snapshots: BTreeMap<u64, File>,
}

/// What a file's name says besides its height, so that none has to be read to choose what to keep or to send.
#[derive(Clone, Copy, PartialEq)]
struct File {
    bytes: u64,
    /// Of a snapshot, the [slots since](slots_between) the one before, or 0 if those are not known.
    count: u64,
}

/// For how many slots the venue ran between two checkpoints. One that seals nothing still makes blocks, and those age by
/// the clock, but by no more than the usual slots of a checkpoint.
pub(crate) fn slots_between(earlier: &Snapshot, later: &Snapshot, slot_length: Duration) -> u64 {
    let (earlier, later) = (&earlier.certificate.header, &later.certificate.header);
    let by_the_clock = later.steady_time().since(earlier.steady_time()).div_duration_f64(slot_length) as u64;
    if later.seals > earlier.seals { later.seals - earlier.seals } else { by_the_clock.min(CHECKPOINT_SLOTS) }
}

fn name(kind: &str, height: u64, File { bytes, count }: File) -> String {
    format!("{kind}{height:020}-{bytes}-{count}")
}

fn list(disk: &dyn Disk, kind: &str) -> io::Result<BTreeMap<u64, File>> {
    let parse = |name: &String| {
        let mut numbers = name.strip_prefix(kind)?.split('-').map(|number| number.parse().ok());
        Some((numbers.next()??, File { bytes: numbers.next()??, count: numbers.next()?? }))
    };
    Ok(disk.list(kind)?.iter().filter_map(parse).collect())
}

impl Archive {
    pub fn open(disk: Arc<dyn Disk>, config: Config) -> io::Result<Self> {
        Ok(Self {
            blocks: list(&*disk, BLOCKS)?,
            snapshots: list(&*disk, SNAPSHOT)?,
            disk,
            config,
            archived: Archived::default(),
        })
    }

    /// The latest height that a file is named by.
    pub fn last_named(&self) -> u64 {
        self.blocks.keys().chain(self.snapshots.keys()).copied().max().unwrap_or(0)
    }

    /// The snapshots at `height` and after, oldest first, and not yet checked.
    pub fn snapshots_from(&self, height: u64) -> impl DoubleEndedIterator<Item = Snapshot> {
        self.snapshots.range(height..).filter_map(|(&height, &file)| self.read(&name(SNAPSHOT, height, file)))
    }

    /// The blocks from `height` to the end of their file, not yet checked.
    pub fn blocks_from(&self, height: u64) -> Vec<FinalBlock> {
        let holding = self.blocks.range(..=height).next_back();
        let blocks = holding.and_then(|(&first, &file)| self.read(&name(BLOCKS, first, file)));
        let mut blocks: Vec<FinalBlock> = blocks.unwrap_or_default();
        blocks.retain(|block| block.certificate.header.height >= height);
        blocks
    }

    fn remove(&self, kind: &str, files: impl IntoIterator<Item = (u64, File)>) -> io::Result<()> {
        files.into_iter().try_for_each(|(height, file)| self.disk.remove(&name(kind, height, file)))
    }

    /// A file that cannot be read is as good as absent: peers have the same.
    fn read<T: BorshDeserialize>(&self, name: &str) -> Option<T> {
        T::try_from_slice(&self.disk.read(name).ok()??).ok()
    }

    fn write(&self, kind: &str, height: u64, bytes: &[u8], count: u64) -> io::Result<File> {
        let file = File { bytes: bytes.len() as u64, count };
        self.disk.write(&name(kind, height, file), bytes).map(|()| file)
    }

    /// The height of the oldest snapshot that would be kept if the archives had everything. It is so far from the newest that
    /// a colleague can take it on this validator's word alone.
    fn oldest_wanted(&self) -> Option<u64> {
        let (&newest, _) = self.snapshots.last_key_value()?;
        let (mut bytes, mut slots, mut end) = (0, 0, u64::MAX);
        for (nth, (&height, snapshot)) in self.snapshots.iter().rev().enumerate() {
            bytes += snapshot.bytes + self.blocks.range(height + 1..=end).map(|(_, file)| file.bytes).sum::<u64>();
            if nth >= LEAST_SNAPSHOTS
                && newest - end >= UNSTORED_BLOCKS
                && (slots >= self.config.keep_slots || bytes > self.config.keep_bytes)
            {
                return Some(end);
            }
            slots += self.snapshots.get(&end).map_or(0, |later| later.count);
            end = height;
        }
        None
    }

    /// Drops the stretches before that which the archives have.
    fn prune(&mut self) -> io::Result<()> {
        let Some(oldest) = self.oldest_wanted() else { return Ok(()) };
        let bytes: u64 = self.blocks.values().chain(self.snapshots.values()).map(|file| file.bytes).sum();
        let room = if bytes > self.config.keep_bytes { Room::Tight } else { self.archived.room };
        let bounds = Vec::from_iter([0].into_iter().chain(self.snapshots.range(..=oldest).map(|(&height, _)| height)));
        let is_spare = |stretch: &&[u64]| match self.blocks.range(stretch[0] + 1..=stretch[1]).next() {
            // A snapshot ends a file of blocks.
            Some((&first, _)) => self.config.no_archive || self.archived.has_blocks(&(first..=stretch[1]), room),
            None => self.snapshots.contains_key(&stretch[0]),
        };
        for stretch in Vec::from_iter(bounds.windows(2).filter(is_spare).take(STRETCHES_AT_ONCE)) {
            let blocks = Vec::from_iter(self.blocks.extract_if(stretch[0] + 1..=stretch[1], |_, _| true));
            let snapshot = self.snapshots.remove_entry(&stretch[0]);
            self.remove(SNAPSHOT, snapshot)?;
            self.remove(BLOCKS, blocks)?;
        }
        Ok(())
    }

    /// Some of the blocks just before a height, newest first.
    fn blocks_before(&self, height: u64) -> Vec<FinalBlock> {
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        for (&first, &file) in self.blocks.range(..height).rev() {
            let filed: Vec<FinalBlock> = self.read(&name(BLOCKS, first, file)).unwrap_or_default();
            let count = blocks.len();
            for block in filed.into_iter().rev().skip_while(|block| block.certificate.header.height >= height) {
                bytes += borsh::object_length(&block).unwrap_or_default();
                let is_next = block.certificate.header.height + 1 == height - blocks.len() as u64;
                if !is_next || (bytes > 4 * REWOUND_BYTES && !blocks.is_empty()) {
                    return blocks;
                }
                blocks.push(block);
            }
            if blocks.len() == count || bytes >= REWOUND_BYTES || blocks.len() >= REWOUND_BLOCKS {
                break;
            }
        }
        blocks
    }

    fn read_for(&self, peer: Peer, height: u64) -> Errand {
        let blocks = self.blocks_from(height);
        if !blocks.is_empty() {
            return Errand::Found(peer, height, blocks);
        }
        match (peer, self.snapshots_from(height).next()) {
            (Peer::Validator(_), Some(oldest)) => self.offer(peer, height, oldest),
            (_, oldest) => Errand::Instead(peer, height, oldest.map(Arc::new)),
        }
    }

    /// A colleague jumps no further than leaves it able to have its own offer taken, should it be the only one left.
    fn skip_for(&self, peer: Peer, height: u64, tip: u64) -> Errand {
        let mut helpful = self.snapshots.range(height.saturating_add(SNAPSHOT_SAVES_BLOCKS)..).rev();
        let snapshot = helpful
            .find_map(|(&at, &file)| (at + UNSTORED_BLOCKS <= tip).then(|| self.read(&name(SNAPSHOT, at, file)))?);
        snapshot.map_or_else(|| self.read_for(peer, height), |snapshot| self.offer(peer, height, snapshot))
    }

    fn offer(&self, peer: Peer, height: u64, snapshot: Snapshot) -> Errand {
        let beyond = self.blocks_from(snapshot.certificate.header.height.saturating_add(UNSTORED_BLOCKS));
        Errand::Offer(peer, height, Arc::new(snapshot), beyond.into_iter().next())
    }

    fn run(&mut self, errand: Errand) -> io::Result<Option<Errand>> {
        Ok(match errand {
            Errand::WriteBlocks(blocks) => {
                let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(None) };
                let height = first.certificate.header.height;
                let file = self.write(BLOCKS, height, &encode(&blocks), 0)?;
                // Files from beyond a damaged one are kept until others take their place, which they would hide.
                let last = last.certificate.header.height;
                let mut replaced = Vec::from_iter(self.blocks.extract_if(height..=last, |_, _| true));
                replaced.retain(|&old| old != (height, file));
                self.remove(BLOCKS, replaced)?;
                self.blocks.insert(height, file);
                Some(Errand::Written(last))
            }
            Errand::WriteSnapshot(snapshot, slots, pages) => {
                trail::write(&*self.disk, &pages, self.config.keep_bytes)?;
                let height = snapshot.certificate.header.height;
                let file = self.write(SNAPSHOT, height, &encode(&*snapshot), slots)?;
                let replaced = self.snapshots.insert(height, file).filter(|&old| old != file);
                self.remove(SNAPSHOT, replaced.map(|old| (height, old)))?;
                self.prune()?;
                Some(Errand::Written(height))
            }
            Errand::Prune(archived) => {
                self.archived = archived;
                self.prune()?;
                None
            }
            Errand::Read(peer, height) => Some(self.read_for(peer, height)),
            Errand::Skip(peer, height, tip) => Some(self.skip_for(peer, height, tip)),
            Errand::Rewind(peer, before) => Some(Errand::Rewound(peer, before, self.blocks_before(before))),
            Errand::Written(_) | Errand::Found(..) | Errand::Rewound(..) | Errand::Instead(..) | Errand::Offer(..) => {
                None
            }
        })
    }
}

impl Core for Archive {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let Event::Note(Note::Archive(ArchiveNote(errand))) = event else { return };
        match self.run(errand) {
            Ok(answer) => out.extend(answer.map(|answer| Action::Report(answer.into()))),
            Err(error) => {
                let cause = disk_trouble(&error);
                out.push(Action::Halt(format!("cannot keep the ledger's blocks on disk: {error} ({cause})")));
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}
