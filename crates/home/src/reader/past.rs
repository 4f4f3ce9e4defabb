//! Chosen slots of a stopped venue, from the copies of its ledger.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use qm_client::Gaps;
use qm_ledger::{Ledger, SlotRecord};
use qm_market::Slot;
use qm_protocol::{Bulletin, FinalBlock, Snapshot, Venue, Verdict};
use qm_record::Record;
use qm_validator::StoredHistory;

use super::Disks;

/// Slots that have ended.
pub enum Past<'a> {
    /// They had no result.
    Refused(Range<Slot>),
    /// With its proof and its release keys, if the ledger ever had them. Even one that served no order tells each maker of its
    /// fills in the result before.
    Result(&'a Ledger, &'a SlotRecord),
}

struct Copies<'a> {
    venue: &'a Arc<Venue>,
    archives: &'a [Record],
    validators: Vec<StoredHistory>,
}

impl Disks {
    /// Shows once each of the `wanted` slots that any copy has. `last` is the ledger that they end in.
    pub fn show_past(&self, last: &Ledger, mut wanted: Gaps, mut show: impl FnMut(Past) -> Result<()>) -> Result<()> {
        let validators = self.folders.iter().map(|data| qm_validator_process::read_history(data));
        let copies =
            Copies { venue: last.venue(), archives: &self.archives, validators: validators.collect::<Result<_, _>>()? };
        let (mut ledger, mut sought) = (Ledger::new(last.venue().clone()), None);
        loop {
            if !ledger.slots().any(|record| wanted.contains(record.slot)) {
                let Some(next) = wanted.ranges().iter().find(|slots| slots.end > ledger.next_seal()) else { break };
                if next.start > ledger.next_seal() && sought.replace(next.start) != Some(next.start) {
                    ledger = copies
                        .checkpoint_before(next.start)
                        .filter(|it| it.height() > ledger.height())
                        .unwrap_or(ledger);
                }
            }
            let height = ledger.height();
            for block in copies.blocks_after(height) {
                let header = &block.certificate.header;
                if header.parent == ledger.head() && block.verify(copies.venue).is_ok() {
                    let is_as_certified = ledger.apply(&block.block).header == *header;
                    anyhow::ensure!(is_as_certified, "block {} is not what this program makes of it", header.height);
                    for bulletin in &header.bulletins {
                        let Bulletin::Skipped(slots) = bulletin else { continue };
                        wanted.remove(slots).into_iter().try_for_each(|slots| show(Past::Refused(slots)))?;
                    }
                    show_ended(&ledger, |record| !record.is_in_backlog(), &mut wanted, &mut show)?;
                }
            }
            if ledger.height() == height {
                let Some(later) = copies.checkpoint_after(height) else { break };
                show_ended(&ledger, |record| record.missing_nonces().is_empty(), &mut wanted, &mut show)?;
                ledger = later;
            }
        }
        show_ended(
            &ledger,
            |record| record.missing_nonces().is_empty() && last.slot(record.slot).is_none(),
            &mut wanted,
            &mut show,
        )?;
        show_ended(last, |_| true, &mut wanted, &mut show)
    }
}

fn show_ended(
    ledger: &Ledger,
    is_ready: impl Fn(&SlotRecord) -> bool,
    wanted: &mut Gaps,
    show: &mut impl FnMut(Past) -> Result<()>,
) -> Result<()> {
    for record in ledger.slots().filter(|record| is_ready(record)) {
        let Some(verdict) = &record.verdict else { continue };
        for slots in wanted.remove(&(record.slot..record.slot.next())) {
            show(match verdict {
                Verdict::Refused(_) => Past::Refused(slots),
                Verdict::Result { .. } => Past::Result(ledger, record),
            })?;
        }
    }
    Ok(())
}

/// What one copy lacks, or has damaged, another may have. So none of these fails.
impl Copies<'_> {
    fn restore(&self, checkpoint: &Snapshot) -> Option<Ledger> {
        Ledger::restore(self.venue.clone(), checkpoint).ok()
    }

    /// The latest at which a slot had not been sealed.
    fn checkpoint_before(&self, slot: Slot) -> Option<Ledger> {
        let before = |checkpoint| self.restore(&checkpoint).filter(|ledger| ledger.next_seal() <= slot);
        let archived = self.archives.iter().filter_map(|archive| before(archive.snapshot_before_slot(slot).ok()??));
        let stored = self.validators.iter().filter_map(|history| history.snapshots_from(0).rev().find_map(before));
        archived.chain(stored).max_by_key(Ledger::height)
    }

    /// The earliest beyond a height.
    fn checkpoint_after(&self, height: u64) -> Option<Ledger> {
        let after = |checkpoint| self.restore(&checkpoint).filter(|ledger| ledger.height() > height);
        let archived = self.archives.iter().filter_map(|archive| after(archive.snapshot_from(height + 1).ok()??));
        let stored = self.validators.iter().filter_map(|history| history.snapshots_from(height + 1).find_map(after));
        archived.chain(stored).min_by_key(Ledger::height)
    }

    /// From each copy in turn, the file with the block after a height. They are unchecked.
    fn blocks_after(&self, height: u64) -> impl Iterator<Item = FinalBlock> {
        let segment =
            move |archive: &Record| archive.segment(archive.segments_from(height + 1).ok()?.next()?.ok()?).ok();
        let stored = self.validators.iter().flat_map(move |history| history.blocks_from(height + 1));
        self.archives.iter().filter_map(segment).flat_map(|segment| segment.blocks).chain(stored)
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_primitives::encode;
    use qm_protocol::Disk;
    use qm_record::Segment;

    use super::*;

    #[test]
    fn each_wanted_slot_is_shown_once_from_an_archive_and_from_the_validator_that_has_what_it_lacks() {
        let (mut stage, data) = (Stage::opened(), tempfile::tempdir().unwrap());
        stage.slots(6);
        let archive = Record::in_memory(&stage.venue).unwrap();
        archive.put_segment(Slot(0), &Segment { blocks: stage.blocks.clone(), ..Segment::default() }).unwrap();
        let archived = stage.blocks.len();
        stage.slots(8);
        stage.senders = 0;
        stage.slots(8);
        let (disk, rest) =
            (qm_net::FolderDisk::open(data.path().join("ledger")), encode(&stage.blocks[archived..].to_vec()));
        disk.unwrap().write(&format!("blocks-{:020}-{}-0", archived + 1, rest.len()), &rest).unwrap();

        let last = stage.ledger.next_verdict().0 - 1;
        let shown = |folders| {
            let (mut wanted, mut shown) = (Gaps::default(), Vec::new());
            [1, 2, 10, last, last + 1].into_iter().for_each(|slot| wanted.insert(Slot(slot)..Slot(slot + 1)));
            let show = |past: Past| {
                shown.push(match past {
                    Past::Refused(slots) => Err(slots.start.0),
                    Past::Result(_, record) => Ok(record.slot.0),
                });
                Ok(())
            };
            Disks { folders, archives: vec![archive.clone()] }.show_past(&stage.ledger, wanted, show).unwrap();
            shown
        };
        assert_eq!(shown(Vec::new()), [Ok(1), Ok(2), Err(last)]);
        assert_eq!(shown(vec![data.path().into()]), [Ok(1), Ok(2), Ok(10), Err(last)]);
    }

    #[test]
    fn a_result_that_served_no_order_is_shown_as_a_result_and_a_slot_with_none_as_refused() {
        let mut stage = Stage::opened();
        stage.quoting = Some(qm_market::MakerId(0));
        stage.slots(6);
        stage.senders = 0;
        stage.slots(8);
        let archive = Record::in_memory(&stage.venue).unwrap();
        archive.put_segment(Slot(0), &Segment { blocks: stage.blocks.clone(), ..Segment::default() }).unwrap();

        let (refused, mut wanted, mut shown) = (stage.refusals()[0].0, Gaps::default(), Vec::new());
        wanted.insert(Slot(refused - 1)..Slot(refused + 1));
        let show = |past: Past| {
            shown.push(match past {
                Past::Refused(slots) => Err(slots.start.0),
                Past::Result(_, record) => Ok(record.verdict.as_ref().and_then(Verdict::refusal)),
            });
            Ok(())
        };
        Disks { folders: Vec::new(), archives: vec![archive] }.show_past(&stage.ledger, wanted, show).unwrap();
        shown.sort_by_key(Result::is_err);
        assert_eq!(shown, [Ok(Some(qm_protocol::Refusal::BelowFloor)), Err(refused)]);
    }
}
