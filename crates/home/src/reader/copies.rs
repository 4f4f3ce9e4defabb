//! The ledger from disks: validators' data folders, and archives.
//!
//! Both hold certified blocks and checkpoints, so neither is trusted. Only a validator's folder can also show that
//! nothing came later, as it says how far its validator has signed.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qm_ledger::{HiddenState, Ledger};
use qm_primitives::Words;
use qm_protocol::{ValidatorId, Venue};
use qm_record::Record;

use crate::output::remark;
use crate::status_line::meanwhile;

/// Copies of one venue's ledger.
#[derive(Default)]
pub struct Disks {
    /// Validators' data folders.
    pub folders: Vec<PathBuf>,
    pub archives: Vec<Record>,
}

impl Disks {
    /// Each place is a validator's data folder, an archive's folder, or `s3://BUCKET/PREFIX`.
    pub fn open(venue: &Venue, places: &[PathBuf]) -> Result<Self> {
        let mut disks = Self::default();
        for place in places {
            match place.to_str().filter(|place| Record::is_at(place)) {
                Some(archive) => disks.add_archive(venue, archive)?,
                None => disks.folders.push(place.clone()),
            }
        }
        Ok(disks)
    }

    pub fn is_empty(&self) -> bool {
        self.folders.is_empty() && self.archives.is_empty()
    }

    pub fn add_archive(&mut self, venue: &Venue, place: &str) -> Result<()> {
        self.archives.push(Record::open_of(place, venue).with_context(|| format!("cannot read {place}"))?);
        Ok(())
    }

    /// Takes `ledger` as far as any of them goes. Also gives how many different validators' copies had signed no block
    /// beyond that. It fails if a copy holds a later block, which none of them leads up to.
    pub fn read(&self, ledger: Ledger) -> Result<(Ledger, usize)> {
        meanwhile("reading the copies of the ledger", || self.read_quietly(ledger))
    }

    /// What each has filed as this masked state, unchecked.
    pub fn states(&self, state: &HiddenState) -> impl Iterator<Item = Words> {
        let archived = |archive: &Record| match archive.unaudited_state(&state.digest) {
            Ok(None) => Some(archive.state(state.slot?, state.tape?.1.0)),
            read => Some(read.map(|bytes| borsh::from_slice(&bytes?).ok())),
        };
        let filed = self.folders.iter().map(|data| qm_validator_process::read_state(data, state));
        let filed = filed.chain(self.archives.iter().filter_map(archived));
        filed.filter_map(|state| state.inspect_err(|error| remark!("WARNING: {error}.")).ok()?)
    }

    fn read_quietly(&self, mut ledger: Ledger) -> Result<(Ledger, usize)> {
        // This comes first, as a copy may still be growing.
        let (furthest, name) = self.furthest()?;
        let (venue, mut tips) = (ledger.venue().clone(), Vec::new());
        for data in &self.folders {
            let (read, tip) = qm_validator_process::read_copy(&venue, data).with_context(|| unreadable(data))?;
            ensure!(read.height() > 0, "{} holds no block of this venue's ledger", data.display());
            let tip = tip.map(|tip| tip.max(read.height()));
            tips.extend(qm_validator_process::read_owner(data).map(|owner| (owner, tip)));
            ledger = std::cmp::max_by_key(ledger, read, Ledger::height);
        }
        // One archive may have what another lacks, so they take turns until none gets further.
        let mut reached = None;
        while reached.replace(ledger.height()) != Some(ledger.height()) && ledger.height() < furthest {
            for archive in &self.archives {
                archive.advance(&mut ledger).with_context(|| format!("cannot read {archive}"))?;
            }
        }
        ensure!(
            furthest <= ledger.height(),
            "this ledger is too old: {name} goes on to block {furthest}, but block {} is missing or damaged there. Add a \
             copy that has it",
            ledger.height() + 1
        );
        ensure!(ledger.height() > 0, "no archive holds a block of this venue's ledger");
        let whole_copies = count_whole(&tips, ledger.height(), most_behind(&venue));
        Ok((ledger, whole_copies))
    }

    /// The latest height that any copy's files are named by, and that copy.
    fn furthest(&self) -> Result<(u64, String)> {
        let mut ends = Vec::new();
        for data in &self.folders {
            let end = qm_validator_process::read_certified_height(data).with_context(|| unreadable(data))?;
            ends.push((end, data.display().to_string()));
        }
        for archive in &self.archives {
            ends.push((archive.last_height().with_context(|| format!("cannot read {archive}"))?, archive.to_string()));
        }
        Ok(ends.into_iter().max().unwrap_or_default())
    }
}

fn unreadable(data: &Path) -> String {
    format!("cannot read {} as a validator's data", data.display())
}

/// How many validators' copies may lack a certified block. It is on the disks of the quorum that signed for it, so some
/// may not have signed, and as many again may have signed and hand in an older copy.
pub fn most_behind(venue: &Venue) -> usize {
    2 * (venue.genesis.validators.len() - venue.quorum())
}

/// Takes each copy's validator, and how far that may have signed. A validator counts once, and only if all its copies
/// are whole: one that is whole beside one that is not may be a backup.
/// If more than `most_behind` end before this height, the rest of those are backups for certain.
fn count_whole(tips: &[(ValidatorId, Option<u64>)], height: u64, most_behind: usize) -> usize {
    let mut ends = BTreeMap::new();
    for &(owner, tip) in tips {
        let end = ends.entry(owner).or_insert(0);
        *end = tip.unwrap_or(u64::MAX).max(*end);
    }
    let count = |order| ends.values().filter(|&end| end.cmp(&height) == order).count();
    count(Ordering::Equal) + count(Ordering::Less).min(most_behind)
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_market::Slot;
    use qm_primitives::encode;
    use qm_protocol::Disk;
    use qm_record::Segment;
    use tempfile::TempDir;

    use super::*;

    /// An archive with a segment for each block but those at these heights, and no checkpoint.
    fn archive(stage: &Stage, without: &[u64]) -> TempDir {
        let folder = TempDir::new().unwrap();
        let record = Record::create(folder.path().join("data").to_str().unwrap(), &stage.venue).unwrap();
        for block in stage.blocks.iter().filter(|it| !without.contains(&it.certificate.header.height)) {
            record.put_segment(Slot(0), &Segment { blocks: vec![block.clone()], ..Segment::default() }).unwrap();
        }
        folder
    }

    fn read(stage: &Stage, archives: &[&TempDir]) -> Result<(u64, usize)> {
        let disks = Disks::open(&stage.venue, &Vec::from_iter(archives.iter().map(|it| it.path().into())))?;
        disks.read(Ledger::new(stage.venue.clone())).map(|(ledger, whole_copies)| (ledger.height(), whole_copies))
    }

    #[test]
    fn an_archive_gives_the_ledger_and_counts_for_no_validator() {
        let mut stage = Stage::opened();
        let old = archive(&stage, &[]);
        stage.slots(2);
        let new = archive(&stage, &[]);
        for archives in [&[&new][..], &[&old, &new], &[&new, &old]] {
            assert_eq!(read(&stage, archives).unwrap(), (stage.ledger.height(), 0));
        }
        let refusal = read(&Stage::new(|it| it.terms.bond += 1), &[&new]).unwrap_err();
        assert!(format!("{refusal:#}").contains("another venue"), "{refusal:#}");
    }

    #[test]
    fn a_validators_copy_with_blocks_beyond_a_damaged_one_is_refused_until_an_archive_fills_it() {
        let (mut stage, data) = (Stage::opened(), TempDir::new().unwrap());
        stage.slots(2);
        let disk = qm_net::FolderDisk::open(data.path().join("ledger")).unwrap();
        for (first, bytes) in [(1, encode(&stage.blocks[..4].to_vec())), (5, b"damaged".to_vec())] {
            disk.write(&format!("blocks-{first:020}-{}-0", bytes.len()), &bytes).unwrap();
        }
        let refusal = read(&stage, &[&data]).unwrap_err().to_string();
        assert!(refusal.contains("too old") && refusal.contains("block 5 is missing or damaged"), "{refusal}");
        assert_eq!(read(&stage, &[&data, &archive(&stage, &[2])]).unwrap().0, stage.ledger.height());
    }

    #[test]
    fn an_archive_with_blocks_beyond_a_hole_is_refused_until_another_copy_fills_it() {
        let mut stage = Stage::opened();
        stage.slots(2);
        let [first, second] = [archive(&stage, &[3, 7]), archive(&stage, &[5])];
        let refusal = read(&stage, &[&first]).unwrap_err().to_string();
        assert!(refusal.contains("too old") && refusal.contains("block 3 is missing"), "{refusal}");
        assert_eq!(read(&stage, &[&first, &second]).unwrap().0, stage.ledger.height());
    }

    #[test]
    fn copies_of_one_validator_count_as_one() {
        let count = |tips: [(u8, Option<u64>); 3]| count_whole(&tips.map(|(id, tip)| (ValidatorId(id), tip)), 9, 2);
        assert_eq!(count([(0, Some(7)), (1, Some(8)), (3, Some(9))]), 3);
        assert_eq!(count([(3, Some(7)), (3, Some(8)), (3, Some(9))]), 1);
        assert_eq!(count([(0, Some(9)), (3, Some(10)), (3, Some(7))]), 1);
        assert_eq!(count([(0, Some(9)), (3, None), (3, Some(7))]), 1);
    }

    #[test]
    fn three_copies_that_all_end_before_an_archive_do_not_show_that_nothing_came_later() {
        let (stage, tips) = (Stage::new(|_| {}), [0, 1, 2].map(|id| (ValidatorId(id), Some(7))));
        assert_eq!([7, 9].map(|height| count_whole(&tips, height, most_behind(&stage.venue))), [3, 2]);
    }
}
