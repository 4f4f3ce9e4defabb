//! The auditor: it executes a source's blocks, and sees each result through to its proofs.
//!
//! A result is **pending** from its verdict on. It is covered only once the ledger has its proof and its nonces, and
//! every proof that it stands on has verified. A proof is checked as soon as the ledger names it, so keeping the nonces
//! back hides nothing, and a false one is given to the source to bring to the validators. A result that is still pending after `backlog_slots` becomes a finding, and goes on being waited
//! for.
//!
//! Proofs come in any order, so the auditor's **place** is a checkpoint before which no slot needs more work. Starting
//! there with its last report, it skips what is covered and tries the rest again.
//!
//! It answers for one venue. A successor's ledger starts from the commitments in its estate, so its first proof verifies
//! and links only against those. Whether the predecessor ended in that estate is for an audit of the predecessor.

mod ahead;
mod blocks;
mod checks;
mod lanes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::Time;
use qm_protocol::{Certificate, FinalBlock, Halt, Refusal, Slashing, Snapshot, Venue};

use self::ahead::Ahead;
use self::checks::{Check, Shelf};
use self::lanes::Lanes;
use crate::{Acceptance, Clerk, Dossier, Finding, Kind, ProofError, Report, Slots, Source, Standing, Viewer};

/// No block is read while this many results wait to be checked.
const READ_AHEAD: usize = 16;

/// What an auditor is asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scope {
    /// The first slot. An auditor begins no earlier than its venue does.
    pub from: Slot,
    /// The last slot. By default, the last that has a verdict at `as_of`, or where the source ends.
    pub to: Option<Slot>,
    /// When it was asked, in the ledger's steady time. Without this, it follows the venue for good.
    pub as_of: Option<Time>,
    // With it, no result counts as covered because its proof has expired. Off by default, as archives may drop proofs
    // after `keep_proofs_slots`, and an audit of old slots would then fail. Turn it on where money is paid on the
    // result, as `--follow` and the custodian do. journal/what-an-auditor-vouches-for.md has the rule on expiry, and
    // docs/audit.md this exception.
    /// Whether a proof is missing even after the time for which proofs are kept, as it is for one who pays on them.
    pub needs_every_proof: bool,
}

/// What an auditor tells its owner. All of it is in the [`Report`] by then.
#[derive(Debug)]
pub enum Event {
    /// Every proof of this result has verified.
    Verified(Slot),
    /// These slots were refused.
    Refused(Range<Slot>, Refusal),
    /// A node was slashed.
    Slashed(Box<Dossier>),
    /// A node was slashed for a silence of which the auditor has missed a part, so it has no evidence to file.
    SlashedUnseen(Slashing),
    /// Something is wrong.
    Found(Finding),
    /// A later place to [resume](Auditor::resume) from. Keep the report first.
    Place(Arc<Place>),
}

/// A checkpoint, and the headers before it that the evidence of a later slashing may need.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Place {
    checkpoint: Snapshot,
    clerk: Clerk,
}

/// What came of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// There may be more to do at once.
    Worked,
    /// It is waiting for the source.
    Waiting,
    /// The report is final.
    Finished,
}

/// Checks a range of slots. It has no clock and no I/O but its [`Source`].
#[derive(Debug)]
pub struct Auditor {
    ledger: Ledger,
    scope: Scope,
    report: Report,
    clerk: Clerk,
    viewers: Vec<Viewer>,
    events: Vec<Event>,
    /// How long the ledger has run. While it stands still nobody can prove anything, so that does not count.
    clock: Duration,
    last_result: Option<Slot>,
    /// The halt with the earliest void that it has seen, which may be later than its own ledger.
    halt: Option<Halt>,
    ahead: Ahead,
    pending: BTreeMap<Slot, Pending>,
    checks: VecDeque<Check>,
    /// The checks whose proofs are being verified.
    lanes: Lanes<(Check, Result<(), ProofError>)>,
    /// Whether its last step read a block.
    is_reading_on: bool,
    /// The checks for which a proof was missing.
    lacking: VecDeque<Check>,
    retry_at: Time,
    shelf: Shelf,
    verified_makings: BTreeSet<JobId>,
    place: Option<Arc<Place>>,
    /// What will be its next place, and the first slot that had no verdict there.
    next_place: Option<(Slot, Arc<Place>)>,
    /// The slot after the last that it answers for, once that is known.
    end: Option<Slot>,
    /// The first result from there on, if a maker's history needs it for the fills of the one before.
    teller: Option<Slot>,
    reading: Reading,
    /// Blocks that need no certificate.
    endorsed: Vec<FinalBlock>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reading {
    NotBegun,
    On,
    Ended,
    Cut,
}

#[derive(Debug)]
struct Pending {
    /// By the auditor's `clock`, when it got its verdict.
    since: Duration,
    /// Of the header that announced it as proved. A false proof is evidence only with this.
    proved: Option<Certificate>,
    is_released: bool,
    /// Whether it was released when its last check began, once it has had one.
    checked: Option<bool>,
    /// Why its last check could not finish.
    lacks: Option<ProofError>,
}

impl Pending {
    /// What it is waiting for, unless that is the auditor itself.
    fn awaited(&self) -> Option<(Kind, String)> {
        if self.proved.is_none() {
            Some((Kind::Unproved, "the result has no proof on the ledger".into()))
        } else if !self.is_released {
            Some((Kind::Unreleased, "the result is not released: its nonces are not on the ledger".into()))
        } else {
            self.lacks.as_ref().map(|why| (Kind::ProofMissing, why.to_string()))
        }
    }
}

impl Auditor {
    /// Has read nothing. It shows each of `viewers` every slot in its scope.
    pub fn new(venue: Arc<Venue>, scope: Scope, mut viewers: Vec<Viewer>) -> Self {
        viewers.iter_mut().for_each(|viewer| viewer.begin_at(scope.from));
        Self {
            clerk: Clerk::new(&venue),
            scope: Scope { from: scope.from.max(venue.first_slot()), ..scope },
            ledger: Ledger::new(venue),
            report: Report::default(),
            viewers,
            events: Vec::new(),
            clock: Duration::ZERO,
            last_result: None,
            halt: None,
            ahead: Ahead::NotBegun,
            pending: BTreeMap::new(),
            checks: VecDeque::new(),
            lanes: Lanes::new(0),
            is_reading_on: false,
            lacking: VecDeque::new(),
            retry_at: Time::default(),
            verified_makings: BTreeSet::new(),
            shelf: Shelf::default(),
            place: None,
            next_place: None,
            end: scope.to.map(Slot::next),
            teller: None,
            reading: Reading::NotBegun,
            endorsed: Vec::new(),
        }
    }

    /// Goes on with an earlier life's report, from its last [place](Event::Place) if it had one. A place that is
    /// beyond a slot which that report has not settled is from another report, and is not used.
    pub fn resume(venue: Arc<Venue>, scope: Scope, report: Report, place: Option<&Place>) -> io::Result<Self> {
        let mut auditor = Self { report, ..Self::new(venue, scope, Vec::new()) };
        let Some(place) = place else { return Ok(auditor) };
        let there = Ledger::restore(auditor.ledger.venue().clone(), &place.checkpoint).map_err(io::Error::other)?;
        if auditor.is_settled_before(there.next_verdict()) {
            auditor.jump(&place.checkpoint, None)?;
            auditor.clerk = place.clerk.clone();
            auditor.place = Some(Arc::new(place.clone()));
            auditor.reading = Reading::On;
        }
        Ok(auditor)
    }

    /// Goes back to its place, as a restart would, so that it reads again whatever it has not settled.
    pub fn go_back(&mut self, source: &mut dyn Source) -> io::Result<()> {
        self.finish_checks(0, source)?;
        let venue = self.ledger.venue().clone();
        let mut again = Self::resume(venue, self.scope, self.report.clone(), self.place.as_deref())?;
        std::mem::swap(&mut again.lanes, &mut self.lanes);
        *self = Self { events: self.take_events(), ..again };
        Ok(())
    }

    /// Whether it has skipped blocks of this venue that it still needs.
    pub fn has_skipped(&self) -> bool {
        let is_open = |finding: &&Finding| self.report.standing(finding) == Standing::Open;
        let mut open = self.report.findings.iter().filter(is_open);
        open.any(|finding| finding.kind == Kind::Gap && finding.last >= self.scope.from)
    }

    /// Its predecessors' slots that it answers for, and has not settled.
    pub fn lacks_earlier(&self) -> Slots {
        let mut lacking = self.report.uncovered();
        lacking.remove(self.ledger.venue().first_slot().0..=u64::MAX);
        lacking
    }

    /// Takes what an audit of a predecessor has covered of those, and has found to be false.
    pub fn take_earlier(&mut self, covered: &Slots, wrong: Vec<Finding>) {
        for Finding { kind, first, last, detail } in wrong {
            self.find(kind, first..last.next(), detail);
        }
        let covered = covered & &self.lacks_earlier();
        self.report.covered.extend(covered);
    }

    /// All that it has covered and found so far.
    pub fn report(&self) -> &Report {
        &self.report
    }

    /// Its own ledger, after the last block that it has read.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The last block that it has read, which may be later than the last that it has executed.
    pub fn height(&self) -> u64 {
        if let Ahead::At { height, .. } = self.ahead { height } else { self.ledger.height() }
    }

    /// How the venue ended, if it has read so far.
    pub fn halt(&self) -> Option<Halt> {
        self.halt
    }

    /// Those that it was given.
    pub fn viewers(&self) -> &[Viewer] {
        &self.viewers
    }

    /// What has happened since the last call.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Takes all that people have accepted, in place of what it had.
    pub fn set_accepted(&mut self, accepted: Vec<Acceptance>) {
        self.report.accepted = accepted;
    }

    /// Takes its owner's word for blocks that have no certificate, as they lead to the head of an endorsed estate.
    pub fn take_as_final(&mut self, blocks: Vec<FinalBlock>) {
        self.endorsed = blocks;
    }

    /// Says when it was asked, if that was not known at its start.
    pub fn set_as_of(&mut self, as_of: Time) {
        self.scope.as_of = Some(as_of);
    }

    /// Has it verify a result on each thread, and read on meanwhile, whenever it is behind its source.
    pub fn use_every_thread(&mut self) {
        if self.lanes.room() == 0 {
            self.lanes = Lanes::new(rayon::current_num_threads());
        }
    }

    /// Reads a block and checks results, if the source has them at hand. An error is the source's, which cannot be read
    /// or has given what is not this venue's. It is no finding, since anybody could have forged it.
    pub fn step(&mut self, source: &mut dyn Source, now: Time) -> io::Result<Step> {
        self.ask_for_shelved(source, now)?;
        let has_checked = self.check_next(source, now)?;
        let may_read = self.wants_blocks() && self.checks.len() < READ_AHEAD;
        let read = if may_read { self.read_next(source) } else { Ok(false) };
        let has_read = read.or_else(|error| self.finish_checks(0, source).and(Err(error)))?;
        self.is_reading_on = has_read;
        self.report_overdue();
        self.move_place();
        if !self.wants_blocks() && self.checks.is_empty() && self.lanes.is_idle() {
            if self.wants_later_headers() {
                return self.look_for_halt(source);
            }
            self.conclude("the source ends before them");
            return Ok(Step::Finished);
        }
        Ok(if has_checked || has_read { Step::Worked } else { Step::Waiting })
    }

    /// If it only waits for headers after its range, takes it that there are none, and says so. A ledger that has
    /// stalled makes no more.
    pub fn stop_looking_ahead(&mut self) -> bool {
        let is_looking = matches!(self.ahead, Ahead::At { .. });
        if is_looking {
            self.ahead = Ahead::Ended;
        }
        is_looking
    }

    /// Ends an audit whose source has failed. The report does not pass.
    pub fn give_up(&mut self, why: &str) {
        let unread = self.ledger.next_verdict().max(self.scope.from);
        self.end = Some(self.end.map_or(unread.next(), |end| end.max(unread.next())));
        self.reading = Reading::Ended;
        self.conclude(&format!("the audit stopped after block {}, and read nothing later: {why}", self.height()));
    }

    fn wants_blocks(&self) -> bool {
        let has_verdicts = self.end.is_some_and(|end| end <= self.ledger.next_verdict());
        // An overdue result may have been proved later, so whatever the source has by now is read.
        let is_up_to_date = self.scope.as_of.is_some_and(|as_of| as_of <= self.ledger.steady_time());
        let is_awaited = |pending: &Pending| !(is_up_to_date && self.is_overdue(pending));
        matches!(self.reading, Reading::NotBegun | Reading::On)
            && (!has_verdicts || self.pending.values().any(is_awaited) || self.lacks_teller() && !is_up_to_date)
    }

    fn lacks_teller(&self) -> bool {
        self.teller.is_none() && self.halt.is_none() && self.viewers.iter().any(Viewer::is_told_late)
    }

    fn is_overdue(&self, pending: &Pending) -> bool {
        let terms = &self.ledger.venue().genesis.terms;
        self.clock - pending.since > terms.span(terms.backlog_slots)
    }

    /// The slots that it answers for, as far as it knows.
    fn range(&self) -> Range<Slot> {
        self.scope.from..self.end.unwrap_or(Slot(u64::MAX))
    }

    /// Those of `slots` that it answers for, and has not covered.
    fn to_cover(&self, slots: Range<Slot>) -> Vec<Range<Slot>> {
        let (first, end) = (slots.start.max(self.range().start), slots.end.min(self.range().end));
        if first >= end {
            return Vec::new();
        }
        self.report.covered.gaps(&(first.0..=end.0 - 1)).map(|gap| Slot(*gap.start())..Slot(gap.end() + 1)).collect()
    }

    fn find(&mut self, kind: Kind, slots: Range<Slot>, detail: String) {
        let finding = Finding { kind, first: slots.start, last: Slot(slots.end.0 - 1), detail };
        if self.report.add(finding.clone()) {
            self.events.push(Event::Found(finding));
        }
    }

    fn view(&mut self, mut look: impl FnMut(&mut Viewer, &Ledger) -> Vec<(Slot, crate::ViewError)>) {
        let mut wrong = Vec::new();
        for viewer in &mut self.viewers {
            let account = viewer.account();
            wrong.extend(look(viewer, &self.ledger).into_iter().map(|(slot, why)| (slot, format!("{account}: {why}"))));
        }
        wrong.into_iter().for_each(|(slot, detail)| self.find(Kind::Account, slot..slot.next(), detail));
    }

    fn is_settled_before(&self, slot: Slot) -> bool {
        let from = self.scope.from.0;
        slot.0 <= self.report.settled().get(&from).map_or(from, |range| range.end().saturating_add(1))
    }

    fn move_place(&mut self) {
        if self.next_place.as_ref().is_some_and(|&(next_verdict, _)| self.is_settled_before(next_verdict)) {
            self.place = self.next_place.take().map(|(_, place)| place);
            self.events.extend(self.place.clone().map(Event::Place));
        }
    }

    fn report_overdue(&mut self) {
        let overdue = self.pending.iter().filter(|(_, pending)| self.is_overdue(pending));
        for (slot, (kind, detail)) in Vec::from_iter(overdue.filter_map(|(&slot, it)| Some((slot, it.awaited()?)))) {
            self.find(kind, slot..slot.next(), detail);
        }
    }

    /// Fixes what was asked, and gives a finding for every slot in it that is not covered.
    fn conclude(&mut self, why_unread: &str) {
        let next = self.ledger.next_verdict();
        let mut end = self.end.unwrap_or(next);
        if self.reading == Reading::Cut && self.scope.to.is_none() {
            let in_flight = 2 * u64::from(self.ledger.venue().genesis.terms.deadline_slots);
            let is_in_flight = |(slot, it): &(&Slot, &Pending)| {
                slot.0 + in_flight >= next.0 && !matches!(it.lacks, Some(ProofError::Damaged(_)))
            };
            end = self.pending.iter().find(is_in_flight).map_or(end, |(&slot, _)| slot.min(end));
        }
        self.end = Some(end);
        self.report.asked.extend((self.scope.from < end).then(|| self.scope.from.0..=end.0 - 1));
        self.report.asked.remove(end.max(self.scope.from).0..=u64::MAX);

        for (slot, pending) in std::mem::take(&mut self.pending).into_iter().filter(|(slot, _)| *slot < end) {
            let (kind, detail) = pending.awaited().unwrap_or((Kind::Gap, why_unread.into()));
            self.find(kind, slot..slot.next(), detail);
        }
        // A range that starts after the source's end is not an empty one.
        let starts_too_late = self.scope.from >= next.max(self.ledger.venue().first_slot().next());
        let unread_until = if starts_too_late { end.max(self.scope.from.next()) } else { end };
        let unread = next.max(self.scope.from)..unread_until;
        if !unread.is_empty() {
            self.find(Kind::Gap, unread, why_unread.into());
        }
        let halt = self.halt;
        self.view(|viewer, ledger| viewer.finish(ledger, halt));
    }
}
