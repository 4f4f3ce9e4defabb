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
//! A halt makes earlier results void. So an audit of a range goes on through the later headers, up to the moment of
//! asking, before it concludes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::error::Error;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{Digest, Time};
use qm_protocol::{Bulletin, Certificate, FinalBlock, Halt, Refusal, Slashing, Snapshot, Venue, Verdict, proof_digest};
use qm_record::Record;

use crate::{Acceptance, Clerk, Dossier, Fetched, Finding, Kind, Next, ProofError, Report};
use crate::{Slashed, SlotProofs, Source, Viewer};

/// The results whose proofs are fetched at once.
const AT_ONCE: usize = 4;
/// No block is read while this many results wait to be checked.
const READ_AHEAD: usize = 16;
/// The results with missing proofs that are kept ready to be checked. Of any more, only the proofs' hashes are kept.
const MAX_LACKING: usize = 64;
const RETRY: Duration = Duration::from_millis(500);
/// A tape's proof serves two results, which are checked close together.
const REMEMBERED_MAKINGS: usize = 256;

/// What an auditor is asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scope {
    /// The first slot.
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
    reading: Reading,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reading {
    NotBegun,
    On,
    Ended,
    Cut,
}

/// How far it has looked for a halt, after the last block that it had to execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ahead {
    NotBegun,
    At { height: u64, time: Time },
    Ended,
}

/// The results for which `lacking` had no room. A statement is large, so it is read again once its proofs are to be had.
#[derive(Debug, Default)]
struct Shelf {
    wanted: VecDeque<(Slot, Vec<Digest>)>,
    ask_at: Time,
    /// The proofs for which it last went back, and the height that it went back from.
    found: Option<(Slot, Bodies)>,
    left_at: u64,
}

type Bodies = BTreeMap<Digest, Option<Arc<Vec<u8>>>>;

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

#[derive(Debug)]
struct Check {
    proofs: SlotProofs,
    /// If not, it can find the result false, and cannot cover it.
    is_released: bool,
    /// The source's answers so far.
    bodies: Bodies,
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
    pub fn new(venue: Arc<Venue>, scope: Scope, viewers: Vec<Viewer>) -> Self {
        Self {
            clerk: Clerk::new(&venue),
            ledger: Ledger::new(venue),
            scope,
            report: Report::default(),
            viewers,
            events: Vec::new(),
            clock: Duration::ZERO,
            last_result: None,
            halt: None,
            ahead: Ahead::NotBegun,
            pending: BTreeMap::new(),
            checks: VecDeque::new(),
            lacking: VecDeque::new(),
            retry_at: Time::default(),
            verified_makings: BTreeSet::new(),
            shelf: Shelf::default(),
            place: None,
            next_place: None,
            end: scope.to.map(Slot::next),
            reading: Reading::NotBegun,
        }
    }

    /// Goes on with an earlier life's report, from its last [place](Event::Place) if it had one. A place that is
    /// beyond a slot which that report has not settled is from another report, and is not used.
    pub fn resume(venue: Arc<Venue>, scope: Scope, report: Report, place: Option<&Place>) -> io::Result<Self> {
        let mut auditor = Self { report, ..Self::new(venue, scope, Vec::new()) };
        let Some(place) = place else { return Ok(auditor) };
        let there = Ledger::restore(auditor.ledger.venue().clone(), &place.checkpoint).map_err(io::Error::other)?;
        if auditor.is_settled_before(there.next_verdict()) {
            auditor.jump(&place.checkpoint)?;
            auditor.clerk = place.clerk.clone();
            auditor.place = Some(Arc::new(place.clone()));
            auditor.reading = Reading::On;
        }
        Ok(auditor)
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

    /// Says when it was asked, if that was not known at its start.
    pub fn set_as_of(&mut self, as_of: Time) {
        self.scope.as_of = Some(as_of);
    }

    /// Reads a block and checks a result, if the source has them at hand. An error is the source's, which cannot be read
    /// or has given what is not this venue's. It is no finding, since anybody could have forged it.
    pub fn step(&mut self, source: &mut dyn Source, now: Time) -> io::Result<Step> {
        self.ask_for_shelved(source, now)?;
        let has_checked = self.check_next(source, now)?;
        let has_read = self.wants_blocks() && self.checks.len() < READ_AHEAD && self.read_next(source)?;
        self.report_overdue();
        self.move_place();
        if !self.wants_blocks() && self.checks.is_empty() {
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
            && (!has_verdicts || self.pending.values().any(is_awaited))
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
}

/// Blocks.
impl Auditor {
    fn read_next(&mut self, source: &mut dyn Source) -> io::Result<bool> {
        if self.reading == Reading::NotBegun {
            self.reading = Reading::On;
            if let Some(checkpoint) = source.checkpoint_before(self.scope.from)? {
                self.jump(&checkpoint)?;
            }
        }
        match source.next(self.ledger.height() + 1)? {
            Next::Block(block) => self.apply(&block, source)?,
            Next::Checkpoint(checkpoint) => {
                let known = self.halt;
                self.jump(&checkpoint)?;
                if let Some(halt) = self.halt.filter(|&halt| Some(halt) != known) {
                    // Any of the slots that it skipped may have had a result.
                    self.last_result = self.ledger.next_verdict().0.checked_sub(1).map(Slot);
                    self.take_halt(halt);
                }
            }
            Next::Wait => return Ok(false),
            Next::End | Next::Cut if self.ledger.height() == 0 => return Err(io::Error::other("there are no blocks")),
            Next::End => self.reading = Reading::Ended,
            Next::Cut => self.reading = Reading::Cut,
        }
        let next = self.ledger.next_verdict();
        if self.scope.as_of.is_some_and(|as_of| as_of <= self.ledger.steady_time()) {
            self.end.get_or_insert(next);
        }
        let end = next.min(self.range().end);
        self.report.asked.extend((self.scope.from < end).then(|| self.scope.from.0..=end.0 - 1));
        Ok(true)
    }

    /// Goes on from a checkpoint, on the validators' word for the state there.
    fn jump(&mut self, checkpoint: &Snapshot) -> io::Result<()> {
        let (height, left) = (self.ledger.height(), self.ledger.next_verdict());
        let ledger = Ledger::restore(self.ledger.venue().clone(), checkpoint).map_err(io::Error::other)?;
        if ledger.height() <= height {
            return Err(io::Error::other("the checkpoint in place of the next block is an earlier one"));
        }
        self.ledger = ledger;
        self.last_result = self.last_result.max(self.ledger.hidden_state().slot);
        self.note_result(self.ledger.hidden_state().slot);
        self.halt = self.ledger.halt();
        let unfinished = self.pending.extract_if(.., |_, pending| pending.checked != Some(true));
        let mut skipped = Vec::from_iter(unfinished.map(|(slot, _)| slot..slot.next()));
        skipped.extend(self.to_cover(left..self.ledger.next_verdict()));
        for slots in skipped {
            self.find(Kind::Gap, slots, format!("blocks {} to {} are missing", height + 1, self.ledger.height()));
        }
        Ok(())
    }

    fn apply(&mut self, block: &FinalBlock, source: &mut dyn Source) -> io::Result<()> {
        let bad = |why| io::Error::other(format!("the next block's certificate is bad: {why}"));
        let header = block.verify(self.ledger.venue()).map_err(bad)?;
        if header.height != self.ledger.height() + 1 {
            return Err(io::Error::other(format!("the next block is missing, and block {} comes", header.height)));
        }
        let (before, slot) = (self.ledger.time(), self.ledger.next_verdict());
        let applied = self.ledger.apply(&block.block);
        if applied.header != *header {
            let detail =
                format!("for block {} the validators certified something other than the rules give", header.height);
            self.find(Kind::Ledger, slot..slot.next(), detail);
            (self.reading, self.end) = (Reading::Ended, Some(slot));
            return Ok(());
        }
        self.clock += header.time.since(before).min(self.ledger.venue().genesis.terms.span(1));
        self.report.blocks.insert(header.height..=header.height);
        self.report.time_micros = header.time.0;

        for bulletin in &header.bulletins {
            match *bulletin {
                Bulletin::Verdict(slot, Verdict::Result { .. }) => self.take_result(slot),
                Bulletin::Verdict(slot, Verdict::Refused(why)) => self.take_refusals(slot..slot.next(), why),
                Bulletin::Skipped(ref slots) => self.take_refusals(slots.clone(), Refusal::Outage),
                Bulletin::Proved { slot, .. } => {
                    self.pending.entry(slot).and_modify(|pending| pending.proved = Some(block.certificate.clone()));
                }
                Bulletin::Halted(halt) => self.take_halt(halt),
                _ => {}
            }
        }
        self.clerk.observe(block).into_iter().for_each(|dossier| self.take_slashing(dossier, source));
        self.start_checks();
        let range = self.range();
        self.view(|viewer, ledger| viewer.observe(ledger, block, &range));
        if let Some(state) = applied.snapshot.filter(|_| self.next_place.is_none()) {
            let checkpoint = Snapshot { certificate: block.certificate.clone(), state };
            let place = Place { checkpoint, clerk: self.clerk.clone() };
            self.next_place = Some((self.ledger.next_verdict(), Arc::new(place)));
        }
        Ok(())
    }

    fn wants_later_headers(&self) -> bool {
        let time = match self.ahead {
            Ahead::NotBegun => self.ledger.steady_time(),
            Ahead::At { time, .. } => time,
            Ahead::Ended => return false,
        };
        self.reading == Reading::On && self.scope.as_of.is_some_and(|as_of| time < as_of)
    }

    /// Goes to the source's last checkpoint, and then reads one header at a time. It takes the validators' word.
    fn look_for_halt(&mut self, source: &mut dyn Source) -> io::Result<Step> {
        let (venue, height) = (self.ledger.venue().clone(), self.height());
        let mut latest = None;
        if self.ahead == Ahead::NotBegun {
            self.ahead = Ahead::At { height, time: self.ledger.steady_time() };
            latest = source.checkpoint_before(Slot(u64::MAX))?.filter(|it| it.certificate.header.height > height);
        }
        let (reached, time, halt) =
            match latest.map_or_else(|| source.next(height + 1), |it| Ok(Next::Checkpoint(it)))? {
                Next::Block(block) => {
                    let header = block.certificate.verify(&venue).map_err(io::Error::other)?;
                    if header.height != height + 1 {
                        return Err(io::Error::other(format!(
                            "the next block is missing, and block {} comes",
                            header.height
                        )));
                    }
                    for bulletin in &header.bulletins {
                        if let Bulletin::Verdict(slot, Verdict::Result { .. }) = *bulletin {
                            self.note_result(Some(slot));
                        }
                    }
                    let halted = |it: &Bulletin| if let Bulletin::Halted(halt) = *it { Some(halt) } else { None };
                    (header.height, header.steady_time(), header.bulletins.iter().rev().find_map(halted))
                }
                Next::Checkpoint(checkpoint) => {
                    let ledger = Ledger::restore(venue, &checkpoint).map_err(io::Error::other)?;
                    if ledger.height() <= height {
                        return Err(io::Error::other("the checkpoint in place of the next block is an earlier one"));
                    }
                    self.note_result(ledger.hidden_state().slot);
                    (ledger.height(), ledger.steady_time(), ledger.halt())
                }
                Next::Wait => return Ok(Step::Waiting),
                Next::End | Next::Cut => {
                    self.ahead = Ahead::Ended;
                    return Ok(Step::Worked);
                }
            };
        self.ahead = Ahead::At { height: reached, time };
        if let Some(halt) = halt.filter(|&halt| Some(halt) != self.halt) {
            self.take_halt(halt);
        }
        Ok(Step::Worked)
    }

    /// An earlier life may have seen a later one.
    fn note_result(&mut self, slot: Option<Slot>) {
        self.report.last_result = self.report.last_result.max(slot);
    }

    fn take_result(&mut self, slot: Slot) {
        self.last_result = Some(slot);
        self.note_result(Some(slot));
        if !self.to_cover(slot..slot.next()).is_empty() {
            let pending = Pending { since: self.clock, proved: None, is_released: false, checked: None, lacks: None };
            self.pending.insert(slot, pending);
        }
    }

    fn take_refusals(&mut self, slots: Range<Slot>, why: Refusal) {
        for slots in self.to_cover(slots) {
            self.report.covered.insert(slots.start.0..=slots.end.0 - 1);
            self.report.refused += slots.end.0 - slots.start.0;
            self.events.push(Event::Refused(slots, why));
        }
    }

    /// Results after a false one may verify, and are void all the same. Those without their proofs will never have them.
    fn take_halt(&mut self, halt @ Halt { void_from }: Halt) {
        self.halt = Some(halt);
        let Some(last) = self.last_result else { return };
        let void = void_from.max(self.range().start)..last.next().min(self.range().end);
        self.pending.retain(|slot, pending| !void.contains(slot) || pending.proved.is_some());
        if !void.is_empty() {
            self.find(Kind::Void, void, "the venue has halted, and these results are void".into());
        }
    }

    fn take_slashing(&mut self, dossier: Dossier, source: &mut dyn Source) {
        let Slashing { slot, node, offence, amount, .. } = dossier.slashing;
        let evidence = Record::evidence_name(&dossier.certificate.header, &dossier.slashing);
        if let Some(Err(why)) = source.evidence(&evidence).map(|file| self.check_file(file, &dossier.slashing)) {
            self.find(Kind::Evidence, slot..slot.next(), format!("{evidence}: {why}"));
        }
        let (node, offence, is_drawn_up) =
            (node.to_string(), offence.name().into(), dossier.is_whole(self.ledger.venue()));
        let slashed = Slashed { slot, node, offence, amount, evidence, is_drawn_up };
        match self.report.slashings.iter_mut().find(|known| Slashed { is_drawn_up, ..Slashed::clone(known) } == slashed)
        {
            Some(known) if is_drawn_up && !known.is_drawn_up => known.is_drawn_up = true,
            Some(_) => return,
            None => self.report.slashings.push(slashed),
        }
        self.events.push(if is_drawn_up {
            Event::Slashed(Box::new(dossier))
        } else {
            Event::SlashedUnseen(dossier.slashing)
        });
    }

    fn check_file(&self, file: io::Result<Vec<u8>>, slashing: &Slashing) -> Result<(), Box<dyn Error>> {
        if Dossier::from_bytes(&file?)?.verify(self.ledger.venue())? != slashing {
            return Err("it is about another slashing".into());
        }
        Ok(())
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
}

/// Proofs.
impl Auditor {
    /// A result is checked when it is proved, and again when it is released if that comes later.
    fn start_checks(&mut self) {
        for (&slot, pending) in self.pending.iter_mut().filter(|(_, pending)| pending.checked != Some(true)) {
            let Some(record) = self.ledger.slot(slot) else { continue };
            pending.is_released = record.missing_nonces().is_empty();
            if pending.proved.is_none() || pending.checked.replace(pending.is_released) == Some(pending.is_released) {
                continue;
            }
            let found = self.shelf.found.as_ref().filter(|(found, _)| *found == slot);
            let bodies = found.map(|(_, bodies)| bodies.clone()).unwrap_or_default();
            let check = |proofs| Check { proofs, is_released: pending.is_released, bodies };
            self.checks.extend(SlotProofs::new(&self.ledger, slot).map(check));
        }
    }

    /// Finishes the first check for which the source has answered, and says whether there was one.
    fn check_next(&mut self, source: &mut dyn Source, now: Time) -> io::Result<bool> {
        // The clock may have been set back.
        self.retry_at = self.retry_at.min(now + RETRY);
        if self.retry_at <= now && self.checks.len() < AT_ONCE && self.wants_blocks() {
            self.retry_at = now + RETRY;
            self.checks.extend(self.lacking.pop_front());
        }
        self.checks.retain(|check| self.pending.contains_key(&check.proofs.slot()));
        let mut answered = None;
        for (at, check) in self.checks.iter_mut().take(AT_ONCE).enumerate() {
            check.proofs.skip(&self.verified_makings);
            answered = answered.or(check.fetch(source)?.then_some(at));
        }
        let Some(check) = answered.and_then(|at| self.checks.remove(at)) else { return Ok(false) };
        self.finish_check(check, source).map(|()| true)
    }

    fn finish_check(&mut self, check: Check, source: &mut dyn Source) -> io::Result<()> {
        let slot = check.proofs.slot();
        let body = |digest: &Digest| check.bodies.get(digest).cloned().flatten();
        let outcome = check.proofs.verify(self.ledger.venue(), body);
        let schedule = self.ledger.schedule().expect("a slot has a result");
        let closed = schedule.set_back.steady(schedule.close(slot));
        let proved = self.pending.get(&slot).and_then(|pending| pending.proved.as_ref());
        let excusable = proved.filter(|_| outcome.is_err() && !self.scope.needs_every_proof);
        let may_lack = excusable.map_or(Ok(false), |proved| source.has_expired(slot, closed, &proved.header))?;
        match outcome {
            Ok(()) => {
                self.verified_makings.extend(check.proofs.makings());
                while self.verified_makings.len() > REMEMBERED_MAKINGS {
                    self.verified_makings.pop_first();
                }
                if check.is_released {
                    self.cover(slot, body(&check.proofs.slot_digest()));
                    self.report.verified += 1;
                    self.events.push(Event::Verified(slot));
                }
            }
            Err(ProofError::Missing(_)) if may_lack => {
                if check.is_released {
                    self.cover(slot, None);
                    self.report.expired.insert(slot.0..=slot.0);
                }
            }
            Err(why @ (ProofError::Missing(_) | ProofError::Damaged(_))) => {
                self.pending.entry(slot).and_modify(|pending| pending.lacks = Some(why));
                self.try_later(Check { bodies: BTreeMap::new(), ..check });
            }
            Err(why @ ProofError::False { .. }) => {
                let proved = self.pending.remove(&slot).and_then(|pending| pending.proved);
                let evidence = proved.and_then(|certificate| check.proofs.accuse(&certificate, &why, body));
                source.accuse(evidence.expect("a result is checked only once it is announced as proved"));
                self.find(Kind::FalseProof, slot..slot.next(), why.to_string());
            }
        }
        Ok(())
    }

    fn cover(&mut self, slot: Slot, proof: Option<Arc<Vec<u8>>>) {
        self.pending.remove(&slot);
        self.report.covered.insert(slot.0..=slot.0);
        let proof = proof.as_deref().map(Vec::as_slice);
        self.view(|viewer, _| Vec::from_iter(viewer.confirm(slot, proof).err().map(|why| (slot, why))));
    }

    fn try_later(&mut self, check: Check) {
        self.lacking.push_back(check);
        if self.lacking.len() > MAX_LACKING
            && let Some(Check { proofs, .. }) = self.lacking.pop_front()
            && let Some((kind, detail)) = self.pending.remove(&proofs.slot()).and_then(|pending| pending.awaited())
        {
            self.find(kind, proofs.slot()..proofs.slot().next(), detail);
            if self.scope.as_of.is_none() && self.viewers.is_empty() {
                self.shelf.wanted.push_back((proofs.slot(), proofs.digests().collect()));
            }
        }
    }

    /// Asks for one shelved result's proofs. If they all come, it goes back to its place, as a restart would. It holds
    /// on to them, so no source can send it back for nothing.
    fn ask_for_shelved(&mut self, source: &mut dyn Source, now: Time) -> io::Result<()> {
        // The clock may have been set back.
        self.shelf.ask_at = self.shelf.ask_at.min(now + RETRY);
        let is_due = self.shelf.ask_at <= now && self.shelf.left_at <= self.ledger.height();
        let Some((slot, digests)) = self.shelf.wanted.front().filter(|_| is_due).cloned() else { return Ok(()) };
        if self.report.settled().contains(&slot.0) {
            self.shelf.wanted.pop_front();
            return Ok(());
        }
        let mut bodies = Bodies::new();
        for digest in &digests {
            match source.proof(digest)? {
                Fetched::Found(body) if proof_digest(&body) == *digest => _ = bodies.insert(*digest, Some(body)),
                Fetched::Wait => {}
                Fetched::Found(_) | Fetched::Missing => {
                    self.shelf.wanted.rotate_left(1);
                    self.shelf.ask_at = now + RETRY;
                    return Ok(());
                }
            }
        }
        if digests.iter().all(|digest| bodies.contains_key(digest)) {
            let again =
                Self::resume(self.ledger.venue().clone(), self.scope, self.report.clone(), self.place.as_deref())?;
            let shelf = Shelf { found: Some((slot, bodies)), left_at: self.ledger.height(), ..Shelf::default() };
            *self = Self { shelf, events: self.take_events(), ..again };
        }
        Ok(())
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
        let starts_too_late = self.scope.from >= next.max(Slot(1));
        let unread_until = if starts_too_late { end.max(self.scope.from.next()) } else { end };
        let unread = next.max(self.scope.from)..unread_until;
        if !unread.is_empty() {
            self.find(Kind::Gap, unread, why_unread.into());
        }
        let halt = self.halt;
        self.view(|viewer, ledger| viewer.finish(ledger, halt));
    }
}

impl Check {
    /// Asks for the proofs that it lacks, and says whether the source has answered for all.
    fn fetch(&mut self, source: &mut dyn Source) -> io::Result<bool> {
        let mut is_answered = true;
        for digest in Vec::from_iter(self.proofs.digests().filter(|digest| !self.bodies.contains_key(digest))) {
            match source.proof(&digest)? {
                Fetched::Found(body) => _ = self.bodies.insert(digest, Some(body)),
                Fetched::Missing => _ = self.bodies.insert(digest, None),
                Fetched::Wait => is_answered = false,
            }
        }
        Ok(is_answered)
    }
}
