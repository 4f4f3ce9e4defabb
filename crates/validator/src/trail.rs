//! A fingerprint of each certified block, kept long after the block itself.
//!
//! A node that jumps to a checkpoint cannot always tell whether that descends from the block that it last saw, as a
//! state of bounded size cannot bear out every block of the past. But the node shows that block to each validator that
//! it calls. One that has certified another at that height says so, and gives it nothing of the ledger. One that has
//! the same says that too, if the block is so old that the state may have forgotten the node's lives since.
//!
//! A validator knows only the blocks that it has executed. A quorum has executed each, so none fetches what it jumped over.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use qm_primitives::encode;
use qm_protocol::{Disk, Header, LedgerMessage, Peer};

const PREFIX: &str = "trail-";
const PAGE_BLOCKS: u64 = 1 << 14;
/// The trail may take this part of what blocks may, beside that.
const SHARE: u64 = 16;
/// A node shows its latest block, and the last before a jump. Each can cost a read.
const SHOWN_PER_LINK: usize = 2;
/// The state remembers more of a node's lives than fit in so many blocks.
const OLD_BLOCKS: u64 = 128;

/// Fingerprints by height, and zero for a block that was jumped over. Each page is a file.
type Page = Vec<u64>;
pub(crate) type Pages = BTreeMap<u64, Page>;

pub(crate) struct Trail {
    disk: Arc<dyn Disk>,
    /// Those that have changed since the last checkpoint, and the one before, which may be on its way to disk.
    pages: Pages,
    unwritten_from: u64,
    links: BTreeMap<Peer, Link>,
}

#[derive(Default)]
struct Link {
    shown: usize,
    /// The heights and fingerprints that have yet to be compared.
    waiting: Vec<(u64, u64)>,
    has_parted: bool,
}

fn fingerprint(header: &Header) -> u64 {
    let digest = header.digest();
    u64::from_le_bytes(std::array::from_fn(|i| digest.0[i])).max(1)
}

fn name(page: u64) -> String {
    format!("{PREFIX}{page:016}")
}

/// A page that cannot be read says nothing about any block.
fn read(disk: &dyn Disk, number: u64) -> Page {
    let checked = || {
        let bytes = disk.read(&name(number)).ok()??;
        let (page, sum) = bytes.split_last_chunk()?;
        borsh::from_slice(page).ok().filter(|_| blake3::hash(page).as_bytes() == sum)
    };
    checked().unwrap_or_default()
}

/// Writes these pages, and drops those that are too old for a validator whose blocks may take `keep_bytes`.
pub(crate) fn write(disk: &dyn Disk, pages: &Pages, keep_bytes: u64) -> io::Result<()> {
    for (&number, page) in pages {
        let bytes = encode(page);
        disk.write(&name(number), &[&bytes[..], blake3::hash(&bytes).as_bytes()].concat())?;
    }
    let kept = keep_bytes / SHARE / (PAGE_BLOCKS * size_of::<u64>() as u64);
    let oldest = name(pages.last_key_value().map_or(0, |(latest, _)| latest.saturating_sub(kept.max(1))));
    disk.list(PREFIX)?.iter().filter(|&name| *name < oldest).try_for_each(|name| disk.remove(name))
}

impl Trail {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, pages: Pages::new(), unwritten_from: 0, links: BTreeMap::new() }
    }

    /// Adds a certified block.
    pub fn extend(&mut self, header: &Header) {
        let (number, at) = (header.height / PAGE_BLOCKS, (header.height % PAGE_BLOCKS) as usize);
        let page = self.pages.entry(number).or_insert_with(|| read(&*self.disk, number));
        page.resize(page.len().max(at + 1), 0);
        page[at] = fingerprint(header);
    }

    /// What must be written before a checkpoint is. A start reads the blocks after that again.
    pub fn take_unwritten(&mut self) -> Pages {
        let unwritten = self.pages.range(self.unwritten_from..).map(|(&number, page)| (number, page.clone())).collect();
        self.unwritten_from = self.pages.last_key_value().map_or(0, |(&number, _)| number);
        self.pages.retain(|number, _| number + 1 >= self.unwritten_from);
        unwritten
    }

    /// Takes a block that a node says it has seen. It needs no proof, as a lie costs only the liar.
    pub fn show(&mut self, peer: Peer, header: &Header) {
        let link = self.links.entry(peer).or_default();
        if link.shown < SHOWN_PER_LINK {
            link.shown += 1;
            link.waiting.push((header.height, fingerprint(header)));
        }
    }

    /// Compares what has been shown, up to this height, and gives what the nodes are to be told.
    pub fn compare(&mut self, certified: u64) -> Vec<(Peer, LedgerMessage)> {
        let own = |height: u64| {
            let (number, at) = (height / PAGE_BLOCKS, (height % PAGE_BLOCKS) as usize);
            let own = match self.pages.get(&number) {
                Some(page) => page.get(at).copied(),
                None => read(&*self.disk, number).get(at).copied(),
            };
            own.filter(|&own| own != 0)
        };
        let mut answers = Vec::new();
        for (&peer, link) in &mut self.links {
            for (height, shown) in link.waiting.extract_if(.., |&mut (height, _)| height <= certified) {
                let Some(own) = own(height).filter(|_| !link.has_parted) else { continue };
                if own != shown {
                    link.has_parted = true;
                    answers.push((peer, LedgerMessage::OtherHistory));
                } else if height + OLD_BLOCKS <= certified {
                    answers.push((peer, LedgerMessage::SameHistory(height)));
                }
            }
        }
        answers
    }

    pub fn has_parted(&self, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| link.has_parted)
    }

    /// A link has begun or ended.
    pub fn forget(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::{Stage, node};
    use qm_primitives::Time;
    use qm_protocol::MemoryDisk;

    use super::*;

    #[test]
    fn a_trail_objects_only_to_a_block_in_place_of_one_that_it_knows() {
        let (disk, first) = (MemoryDisk::default(), Stage::new(|_| {}).block(Vec::new()).header);
        let header = |height, history| Header { height, time: Time(history), ..first.clone() };
        let (peer, end, jumped) = (Peer::Node(node(0)), 5 * PAGE_BLOCKS, 3 * PAGE_BLOCKS - 5..3 * PAGE_BLOCKS + 5);
        let mut trail = Trail::new(Arc::new(disk.clone()));
        for height in (1..end).filter(|height| !jumped.contains(height)) {
            trail.extend(&header(height, 0));
            if height % 1000 == 0 {
                write(&disk, &trail.take_unwritten(), 3 * SHARE * PAGE_BLOCKS * 8).unwrap();
            }
            if height % 7000 == 0 {
                trail = Trail::new(Arc::new(disk.clone()));
            }
        }
        let mut objects = |height, history| {
            trail.forget(peer);
            trail.show(peer, &header(height, history));
            assert_eq!(trail.compare(height - 1), []);
            trail.compare(end) == [(peer, LedgerMessage::OtherHistory)] && trail.has_parted(peer)
        };
        for height in [PAGE_BLOCKS, 2 * PAGE_BLOCKS - 1, jumped.start - 1, jumped.end, end - 1] {
            assert!(objects(height, 1) && !objects(height, 0), "at {height}");
        }
        for height in [PAGE_BLOCKS - 1, jumped.start, jumped.end - 1, end] {
            assert!(!objects(height, 1), "at {height}");
        }
        let mut damaged = disk.read(&name(1)).unwrap().unwrap();
        damaged[4] ^= 1;
        disk.write(&name(1), &damaged).unwrap();
        assert!(!objects(PAGE_BLOCKS, 0));
    }
}
