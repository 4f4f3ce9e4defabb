//! Which proofs the archive lacks.
//!
//! The work to do is itself in the record: a [list](Wanted) is stored before the blocks that name its proofs, and deleted
//! once they are all in. So a restart loses none, and a [`Filler`](crate::Filler) hands its own over just by storing them.
//!
//! A proof that nobody supplies is **missing**. Nothing waits for it then, but it is asked for until it expires.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use qm_ledger::Ledger;
use qm_primitives::{ClockStep, Digest, FULL_CREW, NODES, NodeSet, Time};
use qm_protocol::Watermark;
use qm_record::{Expired, Record, Wanted};

use crate::Out;
use crate::copier::RECENT_SEALS;
use crate::fetching::{Fetching, Need};
use crate::stock::{Change, Fate};
use crate::walk::Step;

/// A proof is missing after this many rounds, if the nodes and the other archives have said that they lack it. Otherwise
/// it has the most, which take over an hour.
const DENIED_ROUNDS: u32 = 4;
const MOST_ROUNDS: u32 = 24;
/// How many stored lists are taken up at a time, and how often it looks for more.
const LISTS_AT_ONCE: usize = 256;
const LOOK_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Proofs {
    pub fetching: Fetching,
    record: Record,
    keep: Duration,
    expired: Expired,
    /// The lists that await a proof, by height. Each has only the proofs that are not in.
    awaiting: BTreeMap<u64, Wanted>,
    /// Those whose proofs are all missing.
    missing: BTreeMap<u64, Wanted>,
    /// The height of the first stored list that has not been taken up.
    backlog: Option<u64>,
    look_at: Time,
    /// Those that have lapsed or expired while they were being written.
    unwanted: BTreeSet<Digest>,
}

impl Proofs {
    pub fn open(record: Record, keep: Duration) -> io::Result<Self> {
        let missing = BTreeMap::from_iter(record.missing()?.into_iter().map(|list| (list.height, list)));
        let mut fetching = Fetching::default();
        missing.values().flat_map(|list| &list.proofs).for_each(|&proof| fetching.seek(Time(0), proof, Need::Missing));
        let (expired, awaiting, backlog, look_at, unwanted) = Default::default();
        Ok(Self { fetching, record, keep, expired, awaiting, missing, backlog, look_at, unwanted })
    }

    /// The latest proof that is missing, and the height of a block that names it.
    pub fn last_missing(&self) -> Option<(u64, Digest)> {
        self.missing.values().rev().find_map(|list| Some((list.height, *list.proofs.first()?)))
    }

    /// The height up to which no proof is awaited, in a record that ends at `tip`.
    pub fn through(&self, tip: u64) -> u64 {
        self.awaiting.keys().take(1).chain(&self.backlog).map(|height| height.saturating_sub(1)).fold(tip, u64::min)
    }

    /// The time of the oldest list that awaits a proof, in a record that ends at `tip`.
    pub fn awaited_since(&self, tip: Time) -> Time {
        self.awaiting.values().next().map_or(tip, |list| list.time)
    }

    /// For each seat, the block up to which its node has no proof that is lacking, in a record that ends at `tip`.
    pub fn watermarks(&self, tip: Watermark) -> [Watermark; NODES] {
        let before = |height: u64, time| Watermark { height: height.saturating_sub(1), time };
        let mut marks = [self.backlog.map_or(tip, |height| before(height, Time(0)).min(tip)); NODES];
        for list in self.awaiting.values().chain(self.missing.values()) {
            let sought = list.proofs.iter().filter_map(|proof| self.fetching.get(proof));
            let has_none = sought.fold(NodeSet::ALL, |nodes, sought| nodes & sought.denied);
            for node in (NodeSet::ALL - has_none).iter() {
                marks[node.index()] = marks[node.index()].min(before(list.height, list.time));
            }
        }
        marks
    }

    /// Takes the age of stored lists from this ledger.
    pub fn follow(&mut self, ledger: &Ledger) {
        // A list also stands for the results just after it that share its tape.
        self.expired = Expired::at(ledger.seals().saturating_sub(RECENT_SEALS), self.keep, ledger.venue());
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift([&mut self.look_at]);
        self.fetching.clock_set(step);
    }

    /// Takes up a list that is in the record.
    pub fn want(&mut self, now: Time, mut list: Wanted) {
        list.proofs.iter().for_each(|&proof| self.fetching.seek(now, proof, Need::Awaited));
        // Blocks that were copied again after a crash name a second list for the same height.
        let earlier = self.awaiting.remove(&list.height).or_else(|| self.missing.remove(&list.height));
        list.proofs.extend(earlier.into_iter().flat_map(|earlier| earlier.proofs));
        self.awaiting.insert(list.height, list);
    }

    /// Makes the lists agree with what a walk has found. If it has too many, the rest are left for the next walk.
    pub fn reconcile(&mut self, now: Time, step: Step) -> io::Result<()> {
        let lacking = BTreeSet::from_iter(step.lacking.iter().flat_map(|list| &list.proofs));
        // A damaged list can name a proof that does not exist.
        let lists = self.awaiting.range(step.executed.clone()).chain(self.missing.range(step.executed));
        let needless = lists.flat_map(|(_, list)| &list.proofs).filter(|proof| !lacking.contains(proof));
        for proof in Vec::from_iter(needless.filter(|proof| !self.fetching.is_being_stored(proof)).copied()) {
            self.strike_off(proof)?;
        }
        for mut list in step.lacking {
            list.proofs.retain(|proof| matches!(self.need(proof), None | Some(Need::Stock)));
            if !list.proofs.is_empty() && self.awaiting.len() < 2 * LISTS_AT_ONCE {
                self.want(now, list);
            }
        }
        Ok(())
    }

    /// Has it look for stored lists when it next advances.
    pub fn look_again(&mut self) {
        self.look_at = Time(0);
    }

    pub fn stock_has_changed(&mut self, now: Time, change: &Change) {
        match *change {
            Change::Made(proof) if self.need(&proof).is_none() => self.fetching.seek(now, proof, Need::Stock),
            Change::Gone(proof, fate) if self.need(&proof) == Some(Need::Stock) => {
                self.give_up(proof, fate == Fate::Unused)
            }
            _ => {}
        }
    }

    /// A proof has been written to the record.
    pub fn stored(&mut self, proof: Digest) -> io::Result<()> {
        if self.unwanted.remove(&proof) && !self.is_listed(&proof) {
            self.record.remove_proof(&proof)?;
        }
        self.strike_off(proof)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.fetching.wake_at().into_iter().chain([self.look_at]).min()
    }

    pub fn advance(&mut self, now: Time, out: &mut Out) -> io::Result<()> {
        if self.look_at <= now {
            self.look_at = now + LOOK_EVERY;
            self.look_for_lists(now)?;
        }
        self.drop_expired()?;
        while let Some(proof) = self.fetching.begin_round(now) {
            if self.record.has_proof(&proof)? {
                self.strike_off(proof)?;
            }
        }
        // A node that is away must not hold up the lists that wait their turn.
        let denials = if self.backlog.is_some() { FULL_CREW } else { NODES };
        for proof in self.fetching.advance(now, out) {
            if let Some(sought) = self.fetching.get(&proof).filter(|sought| sought.need == Need::Awaited)
                && let is_denied = sought.denied.len() >= denials
                && !sought.lacks_an_archives_word
                && sought.rounds >= if is_denied { DENIED_ROUNDS } else { MOST_ROUNDS }
            {
                tracing::warn!(%proof, "nobody supplies this proof");
                self.fetching.seek(now, proof, Need::Missing);
                self.close_lists_of(proof)?;
            }
        }
        Ok(())
    }

    fn need(&self, proof: &Digest) -> Option<Need> {
        self.fetching.get(proof).map(|sought| sought.need)
    }

    fn is_listed(&self, proof: &Digest) -> bool {
        self.awaiting.values().chain(self.missing.values()).any(|list| list.proofs.contains(proof))
    }

    /// Stops asking for a proof. A write cannot be called back, so one that is under way is let finish.
    fn give_up(&mut self, proof: Digest, is_unwanted: bool) {
        if !self.fetching.is_being_stored(&proof) {
            self.fetching.end(&proof);
        } else if is_unwanted {
            self.unwanted.insert(proof);
        }
    }

    fn strike_off(&mut self, proof: Digest) -> io::Result<()> {
        self.fetching.end(&proof);
        self.awaiting.extend(self.missing.extract_if(.., |_, list| list.proofs.contains(&proof)));
        self.close_lists_of(proof)
    }

    /// Closes those of a proof's lists that await no other.
    fn close_lists_of(&mut self, proof: Digest) -> io::Result<()> {
        for (height, mut list) in Vec::from_iter(self.awaiting.extract_if(.., |_, list| list.proofs.contains(&proof))) {
            list.proofs.retain(|proof| self.need(proof).is_some());
            if list.proofs.iter().any(|proof| self.need(proof) == Some(Need::Awaited)) {
                self.awaiting.insert(height, list);
                continue;
            }
            self.record.close_wanted(&list)?;
            if !list.proofs.is_empty() {
                self.missing.insert(height, list);
            }
        }
        Ok(())
    }

    /// A proof that has expired is asked for no more, and is not missing.
    fn drop_expired(&mut self) -> io::Result<()> {
        let mut dropped = Vec::new();
        for lists in [&mut self.awaiting, &mut self.missing] {
            while let Some(first) = lists.first_entry().filter(|first| self.expired.has(first.get().seals)) {
                let mut list = first.remove();
                dropped.append(&mut list.proofs);
                self.record.close_wanted(&list)?;
            }
        }
        for proof in dropped {
            if !self.is_listed(&proof) {
                self.give_up(proof, true);
            }
        }
        Ok(())
    }

    fn look_for_lists(&mut self, now: Time) -> io::Result<()> {
        let mut heights = self.record.wanted_heights()?;
        heights.retain(|height| !self.awaiting.contains_key(height));
        let room = if self.awaiting.len() > LISTS_AT_ONCE { 0 } else { LISTS_AT_ONCE };
        self.backlog = heights.get(room).copied();
        for &height in heights.iter().take(room) {
            self.record.wanted(height)?.into_iter().for_each(|list| self.want(now, list));
        }
        Ok(())
    }
}
