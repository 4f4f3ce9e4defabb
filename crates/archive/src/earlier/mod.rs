//! Keeping the records of the venues before this one.
//!
//! Those no longer grow, and no server has their history. So this worker tours them as stocktaking does, and has whatever
//! they lack [copied](copying) from other archives, object by object. A record of this program's format is checked by a
//! [`Walk`]. It cannot read one of an earlier format, and holds that to [checksums](sums).

mod borrowing;
mod copying;
mod sums;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use borrowing::Borrower;
use copying::Copying;
pub(crate) use copying::answer;
use qm_market::Slot;
use qm_primitives::{Digest, Time};
use qm_protocol::estate::{End, FORMAT};
use qm_protocol::{Action, ArchiveId, Core, Event, Genesis, Venue};
use qm_record::{Expired, FINISHED, GENESIS, MANIFEST, Manifest, PROOFS_EXPIRED, Record, UNCERTIFIED, if_sound};
use serde_json::Value;
use sums::Summing;

use crate::archive::Errand;
use crate::stocktaking::{FIRST_WAIT, LONGEST_WAIT, rest_between_tours};
use crate::walk::{Step, Walk, rest_after, set_aside};
use crate::{Config, Loss, Note, Out};

/// The folders of a record's history. They are copied in this order, so that a copy that is cut short has a hole to show for
/// it, or is not marked as finished.
const FOLDERS: [&str; 8] = ["committees", "evidence", "states", PROOFS, SNAPSHOTS, BLOCKS, UNCERTIFIED, FINISHED];
const PROOFS: &str = "proofs";
/// These two have a folder for each shard.
const SNAPSHOTS: &str = "snapshots";
const BLOCKS: &str = "blocks";
/// Its empty objects are named after heights that the record has reached, so that the loss of its last blocks shows.
const ENDS: &str = "ends";
/// Without its manifest, a record is taken to have awaited the proofs of so many of its last blocks: about a minute.
const IN_FLIGHT_BLOCKS: u64 = 1200;

/// A venue before this one.
#[derive(Clone)]
struct Predecessor {
    id: Digest,
    format: u32,
    end: End,
    /// Its first result that is void, or was never finished. From there on, proofs may be in no archive.
    unverifiable_from: Option<Slot>,
    /// Whether its proofs are still kept. No time passes in its own record, so they all expire together.
    keeps_proofs: bool,
    record: Record,
}

enum Check {
    /// Until they all go, proofs expire by the venue's own end, as they do for an audit of it.
    Walk(Box<Walk>, Expired),
    Sums(Summing),
}

/// A check that is under way or to come, and the latest loss that this tour has found in its record.
struct Visit {
    of: Predecessor,
    check: Check,
    loss: Option<Loss>,
}

pub(crate) struct Earlier {
    venue: Arc<Venue>,
    record: Record,
    config: Config,
    /// Whether the core has first taken stock.
    has_begun: bool,
    /// The latest first, as far as their genesis files are there to name the next.
    lineage: Vec<Predecessor>,
    /// By venue. Each stands until a whole visit finds none.
    losses: BTreeMap<Digest, Loss>,
    tour: VecDeque<Visit>,
    /// How many have ended since anything was last copied. The first does not rest.
    tours: u32,
    check_at: Time,
    copying: VecDeque<Copying>,
    /// When to ask the other archives next, and how often that has been done since the last tour that found no loss.
    copy_at: Option<Time>,
    attempts: u32,
}

impl Predecessor {
    fn lacks(&self, object: impl std::fmt::Display) -> Loss {
        Loss::of(&self.record, object, self.end.next_seal)
    }

    /// Of the heights that a folder's objects are named after. 0 if there is none.
    fn highest_in(&self, folder: &str) -> io::Result<u64> {
        Ok(self.record.list(folder)?.iter().filter_map(|name| name.parse().ok()).max().unwrap_or(0))
    }

    /// Checks all that takes little reading. Gives the rest of the visit, and the genesis file if that is sound.
    fn begin_visit(&self) -> io::Result<(Visit, Option<Value>)> {
        let record = &self.record;
        let (genesis, venue) = self.read_genesis()?;
        if !record.has_manifest_of(self.id)? && record.object(MANIFEST)?.is_some() {
            set_aside(record, MANIFEST)?;
        }
        let manifest = if_sound(record.manifest())?;
        // An archive seldom has a venue's very last blocks, so it owes only those that it has had. That the rest do not matter
        // is for the venue's own program to say, in this archive's `succeed` or a peer's.
        let stored = record.last_segment()?.map_or(0, |entry| entry.last);
        let (noted, finished) = (self.highest_in(ENDS)?, self.highest_in(FINISHED)?);
        if stored > noted {
            record.put_object(&format!("{ENDS}/{stored:012}"), Vec::new())?;
        }
        let promised = manifest.as_ref().map_or(0, |manifest| manifest.proofs_through_height);
        let last = stored.max(noted).max(finished).max(promised).max(1).min(self.end.height);

        // No block of its has anything of its successor's first slot.
        let last_slot = Slot(self.end.next_seal.0.saturating_sub(1));
        let hole = record.holes(1..last + 1, last_slot)?.last().map(|hole| Loss::of_blocks(record, hole));
        // A venue that never started has no record, but only its genesis file leads to any earlier history.
        let lacks_genesis = genesis.is_none() && (last > 0 || self.end.seals > 0);
        let label = if lacks_genesis { Some(GENESIS) } else { (manifest.is_none() && last > 0).then_some(MANIFEST) };
        let last_results =
            "its venue's last results or proofs, which `quillmark succeed` takes from --ledger and --proofs";
        let is_unfinished = stored > 0 && finished == 0 && promised < self.end.height;
        let unfinished = is_unfinished.then(|| self.lacks(last_results));
        let loss = hole.max(label.map(|name| self.lacks(name))).max(unfinished);
        let check = match venue {
            Some(venue) => {
                let keep = manifest.and_then(|manifest| manifest.keep_proofs_seconds).map(Duration::from_secs);
                let expired = keep.map(|keep| Expired::at(self.end.seals + 1, keep, &venue)).unwrap_or_default();
                Check::Walk(Walk::new(venue.into(), record.clone(), 1, last)?.into(), expired)
            }
            None if self.format == FORMAT => Check::Sums(Summing::default()),
            None => Check::Sums(Summing::of(record, self.folders().filter(|&folder| folder != FINISHED))?),
        };
        Ok((Visit { of: self.clone(), check, loss }, genesis))
    }

    /// Its genesis file as JSON, and as a venue if it is of this program's format. A damaged one is set aside.
    fn read_genesis(&self) -> io::Result<(Option<Value>, Option<Venue>)> {
        // This program cannot hash one of format 1.
        if self.format == 1 {
            sums::check_genesis(&self.record)?;
        }
        let Some(bytes) = self.record.object(GENESIS)? else { return Ok((None, None)) };
        let text = String::from_utf8(bytes).unwrap_or_default();
        let sound = Genesis::from_json(&text).ok().filter(|genesis| genesis.id() == self.id);
        let genesis = serde_json::from_str(&text).ok().filter(|_| sound.is_some() || self.format == 1);
        if genesis.is_none() {
            set_aside(&self.record, GENESIS)?;
        }
        Ok((genesis, sound.filter(|_| self.format == FORMAT).and_then(|genesis| Venue::new(genesis).ok())))
    }

    /// What an estate of any format says of its venue.
    fn of(estate: &Value, own: &Record) -> io::Result<Option<Self>> {
        let id = estate["venue"]["id"].as_str().and_then(|id| hex::FromHex::from_hex(id).ok()).map(Digest);
        let format = estate["format"].as_u64().and_then(|format| format.try_into().ok());
        let end = serde_json::from_value::<End>(estate["end"].clone()).ok();
        let (Some(id), Some(format), Some(end)) = (id, format, end) else { return Ok(None) };
        let unfinished = estate["unfinished"][0]["slot"].as_u64().map(Slot);
        let unverifiable_from = unfinished.into_iter().chain(end.void_from).min();
        Ok(Some(Self { id, format, end, unverifiable_from, keeps_proofs: true, record: own.predecessor(id, format)? }))
    }

    /// The record says so first, so that an audit never misses one.
    fn let_proofs_go(&mut self) -> io::Result<()> {
        self.keeps_proofs = false;
        let proofs = self.record.list(PROOFS)?;
        if self.record.object(PROOFS_EXPIRED)?.is_none() {
            self.record.put_object(PROOFS_EXPIRED, Vec::new())?;
        }
        proofs.iter().try_for_each(|name| self.record.remove_object(&format!("{PROOFS}/{name}")))
    }

    /// Those that its record should have.
    fn folders(&self) -> impl Iterator<Item = &'static str> {
        FOLDERS.into_iter().filter(|&folder| folder != PROOFS || self.keeps_proofs)
    }

    /// A proof that a step has not found, and that the record should have.
    fn lost_proof(&self, step: &Step) -> io::Result<Option<Digest>> {
        if !self.keeps_proofs {
            return Ok(None);
        }
        // Those that were on their way when the venue stopped may be in no archive, until `succeed` has found them all.
        let through = if_sound(self.record.manifest())?.map_or(0, |manifest| manifest.proofs_through_height);
        let promised = step.lacking.iter().rfind(|list| list.height <= through).map(|list| list.proofs[0]);
        let is_finished = self.highest_in(FINISHED)? > 0;
        let is_owed = |slot| is_finished && self.unverifiable_from.is_none_or(|from| slot < from);
        Ok(promised.or(step.first_lacking.filter(|&(slot, _)| is_owed(slot)).map(|(_, proof)| proof)))
    }
}

impl Visit {
    /// Says how much it has read, and whether the visit is over.
    fn step(&mut self) -> io::Result<(usize, bool)> {
        let (loss, progress) = match &mut self.check {
            Check::Walk(walk, expired) => {
                let step = walk.step(*expired)?;
                let proof = self.of.lost_proof(&step)?.map(|proof| self.of.lacks(Record::proof_name(&proof)));
                (proof.max(walk.loss.take()), (step.bytes_read, step.is_last))
            }
            Check::Sums(summing) => {
                let bytes_read = summing.step(&self.of.record)?;
                (summing.lost.take().map(|name| self.of.lacks(name)), (bytes_read, summing.is_done()))
            }
        };
        self.loss = self.loss.take().max(loss);
        if progress.1 {
            // The segments that it has set aside have left holes.
            self.loss = self.loss.take().max(self.of.begin_visit()?.0.loss);
        }
        Ok(progress)
    }
}

impl Earlier {
    pub fn new(venue: Arc<Venue>, record: Record, config: Config) -> Self {
        let (has_begun, lineage, losses, tour, tours, check_at, copying, attempts) = Default::default();
        let copy_at = Some(Time(0));
        Self { venue, record, config, has_begun, lineage, losses, tour, tours, check_at, copying, copy_at, attempts }
    }

    fn begin_tour(&mut self) -> io::Result<()> {
        self.lineage.clear();
        let mut estate = serde_json::to_value(self.venue.predecessor())?;
        // As for its own proofs, age goes by certified seals. A successor numbers those on.
        let tip = if_sound(self.record.tip())?.flatten();
        let seals = tip.and_then(|tip| Some(tip.verify(&self.venue).ok()?.seals)).unwrap_or(0);
        let expired = Expired::at(seals, self.config.keep_proofs, &self.venue);
        let has_expired = self.venue.predecessor().is_some_and(|last| expired.has(last.end.seals));
        while let Some(mut predecessor) = Predecessor::of(&estate, &self.record)?
            && self.lineage.iter().all(|known| known.id != predecessor.id)
        {
            // One that has been marked so stays so, under a later successor too.
            if has_expired || predecessor.record.object(PROOFS_EXPIRED)?.is_some() {
                predecessor.let_proofs_go()?;
            }
            let (id, (visit, genesis)) = (predecessor.id, predecessor.begin_visit()?);
            estate = genesis.and_then(|mut genesis| Some(genesis.get_mut("predecessor")?.take())).unwrap_or_default();
            self.losses.extend(visit.loss.clone().map(|loss| (id, loss)));
            self.tour.push_back(visit);
            self.lineage.push(predecessor);
        }
        self.losses.remove(&self.venue.id);
        Ok(())
    }

    fn check(&mut self, now: Time) -> io::Result<()> {
        let Some(mut visit) = self.tour.pop_front() else { return self.begin_tour() };
        let (bytes_read, is_over) = visit.step().unwrap_or_else(|error| {
            visit.loss = Some(Loss::failure(&error, visit.of.end.next_seal));
            (0, true)
        });
        match &visit.loss {
            Some(loss) => _ = self.losses.insert(visit.of.id, loss.clone()),
            None if is_over => _ = self.losses.remove(&visit.of.id),
            None => {}
        }
        if !is_over {
            self.tour.push_front(visit);
        }
        self.check_at = if self.tours > 0 { now + rest_after(bytes_read) } else { now };
        if self.tour.is_empty() {
            self.tours += 1;
            self.check_at = self.check_at + rest_between_tours(self.tours);
        }
        Ok(())
    }

    /// Each attempt begins with another archive, as the first may have a damaged copy.
    fn begin_copying(&mut self) {
        let peers = self.config.peers.len();
        for peer in (0..peers).map(|nth| ArchiveId(((nth + self.attempts as usize) % peers) as u8)) {
            self.copying.extend(self.lineage.iter().map(|predecessor| Copying::new(predecessor.clone(), peer)));
        }
        (self.copy_at, self.attempts) = (None, self.attempts + 1);
    }

    /// Once all other archives have been asked, writes the manifests that none has supplied.
    fn write_manifests(&mut self) -> io::Result<()> {
        if !self.copying.is_empty() {
            return Ok(());
        }
        for Predecessor { id, record, .. } in self.lineage.clone() {
            if record.object(MANIFEST)?.is_none()
                && let Some(last) = record.last_segment()?
            {
                let proofs_through_height = last.last.saturating_sub(IN_FLIGHT_BLOCKS);
                let keep_proofs_seconds = Some(self.config.keep_proofs.as_secs());
                record.put_manifest(&Manifest { keep_proofs_seconds, proofs_through_height, ..Manifest::new(id) })?;
                self.start_again();
            }
        }
        Ok(())
    }

    fn start_again(&mut self) {
        (self.tour, self.tours, self.check_at) = Default::default();
    }

    fn work(&mut self, now: Time, out: &mut Out) -> io::Result<()> {
        if let Some(copying) = self.copying.front_mut() {
            if !copying.ask(now, out) {
                if self.copying.pop_front().is_some_and(|copying| copying.has_copied) {
                    self.start_again();
                }
                self.write_manifests()?;
            }
        } else if self.copy_at.is_some_and(|at| at <= now) && !self.lineage.is_empty() {
            self.begin_copying();
            self.write_manifests()?;
        } else if self.check_at <= now {
            self.check(now)?;
        }
        if self.losses.is_empty() {
            self.attempts = 0;
        } else if self.copying.is_empty() {
            self.copy_at.get_or_insert(now + (FIRST_WAIT * 2u32.saturating_pow(self.attempts / 2)).min(LONGEST_WAIT));
        }
        Ok(())
    }
}

impl Core for Earlier {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Out) {
        let done = match (event, self.has_begun) {
            (Event::Note(Note::Internal(Errand::TakeStock(_))), _) => return self.has_begun = true,
            (Event::ClockSet(step), _) => {
                let asks = self.copying.iter_mut().map(|copying| &mut copying.ask_at);
                return step.shift(asks.chain(&mut self.copy_at).chain([&mut self.check_at]));
            }
            (Event::Note(Note::Internal(Errand::Supplied(peer, request, bytes))), true) => {
                self.copying.front_mut().map_or(Ok(()), |copying| copying.take(peer, &request, bytes))
            }
            (Event::Tick, true) => self.work(now, out),
            _ => return,
        };
        if let Err(error) = done {
            self.losses.insert(self.venue.id, Loss::failure(&error, self.venue.first_slot()));
            (self.copying, self.copy_at, self.check_at) = (VecDeque::new(), None, now + FIRST_WAIT);
        }
        out.push(Action::Report(Note::Internal(Errand::FoundEarlier(self.losses.values().max().cloned()))));
    }

    fn wake_at(&self) -> Option<Time> {
        let idle = self.copy_at.map_or(self.check_at, |at| at.min(self.check_at));
        self.has_begun.then(|| self.copying.front().map_or(idle, |copying| copying.ask_at))
    }

    fn name(&self) -> &'static str {
        "earlier"
    }
}
