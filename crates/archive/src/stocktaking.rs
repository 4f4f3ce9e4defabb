//! Comparing what the record should have with what it has, for as long as the archive runs.
//!
//! Nothing in a store says where it is short, and any mark of progress would be copied with it. So this worker keeps
//! nothing there. It makes **tours** of all history, each a [`Walk`] for every checkpoint, the latest first, as that is what
//! the servers still have. The first tour does not rest. New blocks are walked as soon as a checkpoint ends them.
//!
//! Blocks in which a walk has found a fault are **owed**: they are walked again, at growing intervals, until they pass.
//! Holes show in the names of the segments alone, so recent ones are looked for every few seconds.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::{Action, Core, Event, Hole, Venue};
use qm_record::{Expired, Record};

use crate::archive::Errand;
use crate::recall::Cache;
use crate::walk::{Walk, rest_after};
use crate::{Loss, Note, Out};

/// An archive is not healthy until it has checked this much of its latest history.
const RECENT: Duration = Duration::from_hours(1);
/// About as long, in blocks.
const RECENT_BLOCKS: u64 = 1 << 16;
const LIST_EVERY: Duration = Duration::from_secs(5);
pub(crate) const FIRST_WAIT: Duration = Duration::from_secs(4);
pub(crate) const LONGEST_WAIT: Duration = Duration::from_mins(10);

/// The rest after a tour. A store is likeliest to change under an archive that has just been started on it.
pub(crate) fn rest_between_tours(tours: u32) -> Duration {
    Duration::from_secs(10).saturating_mul(tours).min(LONGEST_WAIT)
}

/// Where the record ends.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tip {
    pub(crate) height: u64,
    pub(crate) next_seal: Slot,
    pub(crate) expired: Expired,
}

/// What stocktaking knows.
#[derive(Debug, Default)]
pub struct Findings {
    /// These are all the holes up to there.
    pub(crate) holes: Vec<Hole>,
    pub(crate) listed: Tip,
    /// The latest loss, unless it is of a proof.
    pub(crate) loss: Option<Loss>,
    pub(crate) has_checked_recent: bool,
    /// The blocks that the first tour has yet to go through.
    pub(crate) unchecked: Option<Hole>,
}

/// Blocks to be walked, from `first` on.
struct Owed {
    first: u64,
    loss: Option<Loss>,
    due: Time,
    wait: Duration,
}

pub(crate) struct Stocktaking {
    venue: Arc<Venue>,
    record: Record,
    cache: Cache,
    /// `None` until the core has said.
    tip: Option<Tip>,
    holes: Vec<Hole>,
    listed: Tip,
    list_at: Time,
    /// Why the last listing failed.
    list_failure: Option<Loss>,
    /// By their last block.
    owed: BTreeMap<u64, Owed>,
    /// Every block up to this has been walked, or is owed, or is still to come in this tour.
    covered: u64,
    /// The last block that this tour has yet to go through, or 0.
    tour_last: u64,
    /// The next slot to be sealed there.
    tour_slot: Slot,
    tours: u32,
    tour_at: Time,
    has_checked_recent: bool,
    /// With what it is to settle, unless it is a part of the tour.
    walk: Option<(Walk, Option<Owed>)>,
    rest_until: Time,
}

impl Stocktaking {
    pub fn new(venue: Arc<Venue>, record: Record, cache: Cache) -> Self {
        Self {
            venue,
            record,
            cache,
            tip: None,
            holes: Vec::new(),
            listed: Tip::default(),
            list_at: Time(0),
            list_failure: None,
            owed: BTreeMap::new(),
            covered: 0,
            tour_last: 0,
            tour_slot: Slot(0),
            tours: 0,
            tour_at: Time(0),
            has_checked_recent: false,
            walk: None,
            rest_until: Time(0),
        }
    }

    fn work(&mut self, now: Time, tip: Tip, out: &mut Out) {
        if self.list_at <= now {
            self.list_at = now + LIST_EVERY;
            self.list_failure = self.plan(now, tip).err().map(|error| Loss::failure(&error, tip.next_seal.next()));
        }
        if self.walk_at().is_some_and(|at| at <= now) {
            self.walk_on(now, tip, out);
        }
        let owed = self.owed.values().chain(self.walk.iter().flat_map(|(_, owed)| owed));
        let hole = self.holes.last().map(|hole| Loss::of_blocks(&self.record, hole));
        let loss = owed.map(|owed| &owed.loss).chain([&hole, &self.list_failure]).flatten().max().cloned();
        let rest_of_tour = Hole { heights: 1..self.tour_last + 1, slots: Slot(0)..self.tour_slot.next() };
        let (holes, unchecked) = (self.holes.clone(), (self.tours == 0).then_some(rest_of_tour));
        let findings =
            Findings { holes, listed: self.listed, loss, has_checked_recent: self.has_checked_recent, unchecked };
        out.push(Action::Report(Note::Internal(Errand::Found(findings))));
    }

    /// Does all that needs only names, and begins a tour if one is due.
    fn plan(&mut self, now: Time, tip: Tip) -> io::Result<()> {
        let recent = self.listed.height.saturating_sub(RECENT_BLOCKS) + 1..tip.height + 1;
        let older = self.holes.iter().map(|hole| hole.heights.clone()).filter(|heights| heights.end < recent.start);
        for heights in Vec::from_iter(older.chain([recent.clone()])) {
            self.look_for_holes(now, tip, heights)?;
        }
        self.listed = tip;
        if self.tour_last == 0 && self.tour_at <= now {
            if self.record.mend_genesis(&self.venue)? {
                tracing::warn!(record = %self.record, "the copy of the genesis file has been written again");
            }
            self.covered = tip.height;
            self.tour_back_to(now, tip, (tip.height, tip.next_seal));
        }
        if let Some(checkpoint) = self.record.snapshot_entries(self.covered + 1..=tip.height)?.last() {
            self.owe(now, self.covered + 1, checkpoint.last, None);
            self.covered = checkpoint.last;
        }
        if let Some(height) = self.cache.take_suspect().filter(|&height| height <= tip.height) {
            self.owe(now, height, height, None);
        }
        Ok(())
    }

    /// Lists these blocks' segments again. Whatever has been copied into a hole is owed.
    fn look_for_holes(&mut self, now: Time, tip: Tip, heights: Range<u64>) -> io::Result<()> {
        let first = self.holes.partition_point(|hole| hole.heights.end < heights.start);
        let end = self.holes.partition_point(|hole| hole.heights.start <= heights.end);
        let widen = |all: Range<u64>, hole: &Hole| all.start.min(hole.heights.start)..all.end.max(hole.heights.end);
        let found = self.record.holes(self.holes[first..end].iter().fold(heights, widen), tip.next_seal)?;
        for Hole { heights, slots } in Vec::from_iter(self.holes.splice(first..end, found.clone())) {
            if !found.iter().any(|hole| hole.heights.start <= heights.start && heights.end <= hole.heights.end) {
                // Evidence after the hole may have waited for it.
                self.owed.values_mut().for_each(|owed| owed.due = now);
                let what = format!("blocks {} to {} have yet to be checked", heights.start, heights.end - 1);
                self.owe(now, heights.start, heights.end - 1, Some(Loss { before: slots.end, what }));
            }
        }
        Ok(())
    }

    fn owe(&mut self, due: Time, first: u64, last: u64, loss: Option<Loss>) -> &mut Owed {
        let owed = self.owed.entry(last).or_insert(Owed { first, loss: None, due, wait: Duration::ZERO });
        (owed.first, owed.due, owed.loss) = (owed.first.min(first), owed.due.min(due), owed.loss.take().max(loss));
        owed
    }

    fn owe_again(&mut self, now: Time, earlier: Option<Owed>, first: u64, last: u64, loss: Option<Loss>) {
        let wait = earlier.map_or(FIRST_WAIT, |owed| (4 * owed.wait).clamp(FIRST_WAIT, RECENT));
        self.owe(now + wait, first, last, loss).wait = wait;
    }

    /// The tour has been through all that follows this block, at which this slot was the next to be sealed.
    fn tour_back_to(&mut self, now: Time, tip: Tip, (height, slot): (u64, Slot)) {
        let recent_slots = RECENT.div_duration_f64(self.venue.genesis.terms.span(1)) as u64;
        self.has_checked_recent |= height == 0 || slot.0 + recent_slots < tip.next_seal.0;
        (self.tour_last, self.tour_slot) = (height, slot);
        if height == 0 {
            self.tours += 1;
            self.tour_at = now + rest_between_tours(self.tours);
        }
    }

    fn walk_at(&self) -> Option<Time> {
        let is_under_way = self.walk.is_some() || self.tour_last > 0;
        let due = if is_under_way { Some(Time(0)) } else { self.owed.values().map(|owed| owed.due).min() };
        due.map(|due| due.max(self.rest_until))
    }

    /// Takes a step. Blocks that cannot be read stay owed, and hold up no others.
    fn walk_on(&mut self, now: Time, tip: Tip, out: &mut Out) {
        let (walk, last, owed) = if let Some((walk, owed)) = self.walk.take() {
            let last = walk.last;
            (Ok(walk), last, owed)
        } else {
            let due = self.owed.iter().filter(|(_, owed)| owed.due <= now).min_by_key(|(_, owed)| owed.due);
            let due = due.map(|(&last, _)| last);
            let (last, owed) = (due.unwrap_or(self.tour_last), due.and_then(|last| self.owed.remove(&last)));
            let first = owed.as_ref().map_or(last, |owed| owed.first);
            (Walk::new(self.venue.clone(), self.record.clone(), first, last), last, owed)
        };
        match walk.and_then(|mut walk| self.step(now, tip, &mut walk, out).map(|is_over| (walk, is_over))) {
            Ok((walk, false)) => self.walk = Some((walk, owed)),
            Ok((walk, true)) => {
                match &owed {
                    None => self.tour_back_to(now, tip, walk.start),
                    // Some slots may have been worked out without what has come since.
                    Some(owed) if owed.loss.is_some() || !owed.wait.is_zero() => self.cache.clear(),
                    Some(_) => {}
                }
                if let Some(first) = walk.first_fault {
                    self.owe_again(now, owed, first, last, walk.loss);
                }
            }
            Err(error) => {
                let first = owed.as_ref().map_or(last.saturating_sub(RECENT_BLOCKS) + 1, |owed| owed.first);
                if owed.is_none() {
                    self.tour_back_to(now, tip, (first - 1, tip.next_seal));
                }
                self.rest_until = now + FIRST_WAIT;
                self.owe_again(now, owed, first, last, Some(Loss::failure(&error, tip.next_seal.next())));
            }
        }
    }

    /// Says whether the walk is over.
    fn step(&mut self, now: Time, tip: Tip, walk: &mut Walk, out: &mut Out) -> io::Result<bool> {
        let mut step = walk.step(tip.expired)?;
        let is_over = step.is_last;
        if is_over && walk.last >= self.covered {
            walk.check_stock(&mut step)?;
        }
        if step.has_changed_record {
            self.cache.clear();
        }
        if walk.first_fault.is_some() {
            self.look_for_holes(now, tip, walk.start.0 + 1..walk.last + 1)?;
        }
        walk.first_fault = walk.first_fault.into_iter().chain(step.lacking.first().map(|list| list.height)).min();
        if self.tours > 0 {
            self.rest_until = now + rest_after(step.bytes_read);
        }
        out.push(Action::Report(Note::Internal(Errand::Walked(Box::new(step)))));
        Ok(is_over)
    }
}

impl Core for Stocktaking {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Out) {
        match (event, self.tip) {
            (Event::Note(Note::Internal(Errand::TakeStock(tip))), _) => self.tip = Some(tip),
            (Event::ClockSet(step), _) => {
                step.shift([&mut self.list_at, &mut self.tour_at, &mut self.rest_until]);
                step.shift(self.owed.values_mut().map(|owed| &mut owed.due));
            }
            (Event::Tick, Some(tip)) => self.work(now, tip, out),
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.tip.and(self.walk_at().into_iter().chain([self.list_at]).min())
    }

    fn name(&self) -> &'static str {
        "stocktaking"
    }
}
