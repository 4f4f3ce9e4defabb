//! Tells whether a folder of format 3 or earlier lacks a brake. Those venues kept no [word](crate::line), so only their packets can.
//!
//! A trader's cover named the **edition** of its folder's brakes, and a maker's packet that of its stops. A trader's cover of format 2
//! named none, so any packet from after its folder's last is another's.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::{fs, io};

use qm_client::Gaps;
use qm_market::Slot;
use serde::{Deserialize, Serialize};

use crate::line::Line;
use crate::mark::Mark;

/// A maker counted its editions in runs of up to this many.
const RUN_EDITIONS: u32 = 1024;
/// A crash could leave one packet with quotes that the records knew nothing of, and a few crashes in a row a few.
const STRAY_PACKETS: u32 = 2;
const OLD_RECORDS: &str = "its records may not be its latest, so they may lack a pull, a cap or a stop. Check the rules, and run `quillmark rule reset`";

/// What a maker's packet named in place of an edition once its records had failed, and the other way round.
fn mirror(edition: u32) -> u32 {
    edition ^ ((1 << 30) - 1)
}

/// What format 3 kept in the file `brakes`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct OldEditions {
    /// The slots before this one show no other folder, or the owner has answered for them.
    confirmed_before: Slot,
    /// The first slot that any life sent for beside the file.
    first_sent: Option<Slot>,
    /// The folder had no such file while these slots went by, and has no packet in those that are unconfirmed.
    absent_until: Slot,
    /// What a trader's cover named.
    numbers: VecDeque<u16>,
    /// The first edition of each of a maker's runs.
    runs: VecDeque<u32>,
    /// The editions with which its lives ended. No later life went on with their runs.
    last_editions: VecDeque<u32>,
}

impl OldEditions {
    /// For a folder with no such file, as those of format 2 are. Its daemon can have sent so far beyond its records. Records that
    /// were begun in a succession name a slot too, but have read none.
    pub fn beside(mark: &Mark, reach_slots: u64) -> Self {
        let are_blank = mark.entries == 0 && mark.doubts.contains(Slot(0));
        let next = mark.unseen.as_ref().map(|slots| slots.start).or(mark.next).filter(|_| !are_blank);
        let confirmed_before = next.map_or(Slot(0), |next| Slot(next.0 + reach_slots));
        Self {
            confirmed_before,
            absent_until: mark.unseen.as_ref().map_or(Slot(0), |slots| slots.end),
            ..Self::default()
        }
    }

    pub(crate) fn confirm_before(&mut self, slot: Slot) {
        self.confirmed_before = self.confirmed_before.max(slot);
    }

    /// The slots before `first_slot` that may show a brake which the folder lacks.
    pub fn unconfirmed(&self, first_slot: Slot) -> Range<Slot> {
        self.confirmed_before..if self.first_sent.is_some() { first_slot } else { self.absent_until }
    }

    /// Whether nobody has answered for some of the slots before this one.
    pub(crate) fn lacks(&self, slot: Slot) -> bool {
        self.confirmed_before < slot
    }

    fn has_makers(&self, named: u32) -> bool {
        self.runs.iter().chain(&[0]).any(|&first| {
            let longest = first..first + RUN_EDITIONS;
            let last = self.last_editions.iter().copied().filter(|last| longest.contains(last)).max();
            [named, mirror(named)].iter().any(|edition| (first..=last.unwrap_or(longest.end - 1)).contains(edition))
        })
    }
}

/// What formats 1 to 3 kept with a maker's stops.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct OldStops {
    /// The slots in which the daemon ran on these records, or that it had read, or that a reset had answered for.
    accounted_for: Gaps,
    editions: VecDeque<Range<u32>>,
}

impl OldStops {
    fn has_had(&self, edition: u32) -> bool {
        edition == 0 || self.editions.iter().any(|run| run.contains(&edition))
    }
}

/// What one of the account's packets named.
#[derive(Clone, Copy)]
pub enum Named {
    Cover(u16),
    /// It is a trader's, and has no edition.
    Nothing,
    Quotes {
        edition: u32,
        has_quotes: bool,
    },
}

/// Holds or halts the daemon if the packet is from a folder, or from records, that came after its own.
pub fn check_packet(line: &mut Line, slot: Slot, named: Named, strays: &mut u32) {
    if let Some(old) = line.hold.old_editions().filter(|old| old.confirmed_before <= slot) {
        let is_own = match named {
            Named::Cover(number) => number == 0 || old.numbers.contains(&number),
            Named::Nothing if slot >= old.absent_until => return,
            Named::Nothing => false,
            Named::Quotes { edition, .. } => old.has_makers(edition),
        };
        if !is_own || old.first_sent.is_none_or(|first| slot < first) {
            line.begin_hold(&format!("it ran in slot {slot} from another folder, or a later state of this one"));
        }
    }
    let stops = &mut line.mark.stops;
    if let Named::Quotes { edition, has_quotes } = named
        && !stops.old.accounted_for.contains(slot)
        && !stops.old.has_had(mirror(edition))
    {
        *strays += u32::from(has_quotes);
        if *strays > STRAY_PACKETS || !stops.old.has_had(edition) {
            stops.halt_unsure(OLD_RECORDS.into());
        }
    }
}

/// A maker's folder had an empty file that was named after the latest edition of its stops. If the records never had that, they
/// are a backup, and it halts. The halt is on disk before the file goes.
pub fn take_over_anchors(line: &mut Line) -> Result<(), qm_store::StoreError> {
    let list = |folder: &Path| fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>();
    for folder in [line.home.clone(), line.folder.clone()] {
        for file in list(&folder).map_err(qm_store::disk)? {
            let edition = file.file_name().and_then(|name| name.to_str()?.strip_prefix("edition-")?.parse().ok());
            let Some(edition) = edition else { continue };
            let stops = &mut line.mark.stops;
            let last =
                stops.old.editions.back().filter(|_| stops.old.has_had(edition)).map_or(edition, |run| run.end - 1);
            if !stops.old.has_had(edition) {
                stops.halt_unsure(OLD_RECORDS.into());
            }
            line.hold.edit_old_editions(|old| old.last_editions.extend((last > 0).then_some(last)));
            line.commit()?;
            fs::remove_file(file).map_err(qm_store::disk)?;
        }
    }
    Ok(())
}
