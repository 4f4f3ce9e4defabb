//! Attempts: starting them, and giving them up.
//!
//! An attempt takes a tape out of the stock for good. Two transcripts on one tape would reveal secrets, so whatever
//! becomes of the attempt, no other gets that tape.
//!
//! The attempts without a verdict form a chain. The first starts from the last final state, and each other from the
//! one before it. If one fails, so do all after it. None of them is ever settled, so their nonces never come out.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Direction, MakerId, Panels, ReferencePrices, Slot, Transfer};
use qm_matching::Seating;
use qm_mpc::{Crew, JobId, Mode, Purpose};
use qm_primitives::{Digest, FULL_CREW, NodeSet, SMALL_CREW, Time};
use qm_protocol::estate::Estate;
use qm_protocol::{Claim, Epoch, Job, PacketTable, Pad, Roster, Service, TableLayout, Task, Venue};

use super::Safety;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, valid_if};
use crate::{Booking, Instructed, Rejection, SlotRecord, StockItem};

/// The most candidates that a triple runs ahead of. So one failure burns at most this many tapes besides its own.
const MAX_CANDIDATES: usize = 3;

/// Names the masked balances that some result left.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HiddenState {
    /// The slot that left them, or `None` for the opening balances.
    pub slot: Option<Slot>,
    /// The hash of the masked words. For the opening balances it is the hash of the genesis file.
    pub digest: Digest,
    /// The tape whose masks they are under, and its epoch. The opening balances have no masks.
    pub tape: Option<(Epoch, JobId)>,
    /// The order that the traders' accounts are in.
    pub seating: Seating,
    /// Their slot read no packet of a maker with this number or a higher one. Only the next result tells the others of
    /// their fills and frees their balances, so it must cover them.
    pub makers_to_clear: u16,
    /// The numbers of the withdrawals that their slot [set aside](Attempt::set_aside).
    pub set_aside: Vec<u64>,
}

impl HiddenState {
    /// Whether the verdict on this transfer could tell of a maker's last quotes, whose worst case is withheld.
    fn must_set_aside(&self, Instructed { sequence, transfer, .. }: &Instructed) -> bool {
        matches!((transfer.account, transfer.direction), (Account::Maker(_), Direction::Withdrawal))
            && self.makers_to_clear > 0
            && !self.set_aside.contains(sequence)
    }

    /// A predecessor's state has the opening seating too, as that is how the first circuit lays it out.
    pub(super) fn opening(venue: &Venue) -> Self {
        let seating = Seating::opening(&venue.genesis.shape);
        let has_pending = |estate: &&Estate| estate.inheritance().is_some_and(|old| old.depth.is_some());
        // An estate in a genesis file lists no accounts: those of the file are its own.
        let makers_to_clear = venue.predecessor().filter(has_pending).map_or(0, |_| venue.genesis.makers.len() as u16);
        match venue.predecessor().and_then(Estate::masked) {
            Some(old) => Self {
                slot: Some(old.slot),
                digest: old.digest,
                tape: Some((Epoch(old.epoch), old.tape)),
                seating,
                makers_to_clear,
                set_aside: Vec::new(),
            },
            None => Self { slot: None, digest: venue.id, tape: None, seating, makers_to_clear, set_aside: Vec::new() },
        }
    }
}

/// One run of one slot on one tape, and all that it starts from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    /// The job that runs it.
    pub job: JobId,
    /// The committee whose keys it uses.
    pub epoch: Epoch,
    /// The slot.
    pub slot: Slot,
    /// Who runs it.
    pub crew: Crew,
    /// When it was opened, or if that was later, when the result that it follows was recorded.
    pub opened: Time,
    /// The tape that serves it alone.
    pub tape: JobId,
    /// The slot's sheet.
    pub sheet: JobId,
    /// The pad that this commits to.
    pub pad: Pad,
    /// The accounts that the tape and the sheet both cover. Any other trader's packet counts as cover.
    pub roster: Roster,
    /// Those of them whose packets it does not read. Honest nodes leave those out of their receipts, and others may not.
    pub barred: std::collections::BTreeSet<Account>,
    /// Too few of them sent packets to hide each other, or the slot is for clearing. It then reads no packet.
    pub below_floor: bool,
    /// The balances that it starts from. While it `follows` a run, only their slot and tape are known.
    pub parent: HiddenState,
    /// The run that will leave those balances, until its result is recorded. See [`Attempt::after`].
    pub follows: Option<JobId>,
    /// The sealed packets.
    pub packets: Arc<PacketTable>,
    /// The references that were announced for the slot.
    pub references: ReferencePrices,
    /// Who may quote each asset in it.
    pub panels: Arc<Panels>,
    /// Draws the weights that check makers' packets. It hashes those packets and the sheet's commitment to their pads,
    /// so nobody knows the weights until every quote is fixed.
    pub check_seed: Digest,
    /// What draws its lottery.
    pub lottery: Purpose,
    /// The transfers that it applies.
    pub transfers: Vec<Instructed>,
    /// Makers' withdrawals that are left to the next result. Its quotes are live only if they leave room for these.
    pub set_aside: Vec<Instructed>,
}

/// What a run must know of the one that it [follows](Attempt::follows) to work out its seating, and so to play its first rounds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    /// That run's slot.
    pub slot: Slot,
    /// What draws its lottery.
    pub lottery: Purpose,
    transfers: Vec<Transfer>,
}

impl Dealing {
    /// That run's state, with the seating that this hash of its lottery deals.
    pub fn deal(&self, venue: &Venue, lottery: &Digest, to_come: &HiddenState) -> HiddenState {
        HiddenState { seating: to_come.seating.next(&venue.genesis.shape, lottery, &self.transfers), ..to_come.clone() }
    }
}

impl Attempt {
    /// The commitments that its proof opens: its tape, its sheet, and its parent's tape.
    pub fn stock(&self) -> impl Iterator<Item = JobId> + use<> {
        [self.tape, self.sheet].into_iter().chain(self.parent.tape.map(|(_, tape)| tape))
    }

    /// The job that runs it.
    pub fn as_job(&self) -> Job {
        let Self { job: id, epoch, slot, crew, opened, .. } = *self;
        Job { id, epoch, task: Task::Run(slot), crew, slot, opened }
    }

    /// The balances that it leaves, if this is its claim.
    pub fn state(&self, venue: &Venue, claim: &Claim) -> HiddenState {
        HiddenState { digest: claim.state, ..self.dealing().deal(venue, &claim.lottery, &self.state_to_come()) }
    }

    fn dealing(&self) -> Dealing {
        let transfers = self.transfers.iter().chain(&self.set_aside).map(|it| it.transfer).collect();
        Dealing { slot: self.slot, lottery: self.lottery, transfers }
    }

    fn makers_to_clear(&self) -> u16 {
        let has_packet = |maker| self.reads(Account::Maker(maker)) && self.packets.quotes(maker).is_some();
        (0..self.roster.makers).rfind(|&maker| has_packet(MakerId(maker))).map_or(0, |last| last + 1)
    }

    /// Only the slot and the tape are true.
    fn state_to_come(&self) -> HiddenState {
        let (slot, tape, seating) = (Some(self.slot), Some((self.epoch, self.tape)), self.parent.seating.clone());
        let set_aside = self.set_aside.iter().map(|it| it.sequence).collect();
        HiddenState {
            slot,
            digest: Digest::default(),
            tape,
            seating,
            makers_to_clear: self.makers_to_clear(),
            set_aside,
        }
    }

    /// This attempt, given the state that the run before it has left. A full crew's words are right, so a member that
    /// has finished that run knows the only result that the ledger can take, and need not wait for it to.
    #[must_use]
    pub fn after(&self, parent: HiddenState) -> Self {
        Self { parent, follows: None, ..self.clone() }
    }
}

impl Safety {
    /// The balances that the last final result left.
    pub fn hidden_state(&self) -> &HiddenState {
        &self.hidden
    }

    /// The attempts that have no verdict, in slot order, each with its slot's record.
    pub fn chain(&self) -> impl DoubleEndedIterator<Item = (&SlotRecord, &Arc<Attempt>)> + Clone {
        self.undecided().filter_map(|record| Some((record, record.attempt.as_ref()?)))
    }

    /// The record of `slot`, which must be the next to need an attempt or a refusal.
    pub(super) fn first_waiting(&self, slot: Slot) -> Checked<&SlotRecord> {
        let first = self.waiting().next().filter(|record| record.slot == slot);
        first.ok_or_else(|| Rejection::invalid("slots are tried in order"))
    }

    /// The tape whose masks the next attempt's balances will be under, unless they are the opening ones.
    pub fn next_parent(&self) -> Option<(Epoch, JobId)> {
        self.chain().next_back().map_or(self.hidden.tape, |(_, last)| Some((last.epoch, last.tape)))
    }

    /// Whether `crew` may start from whatever the chain's last attempt leaves.
    ///
    /// Either kind of crew may follow one run of its kind that is still open. A candidate's state may be spoilt, so only the three
    /// that made it may work on it: a failure anywhere in their chain is then the fault of the same three. They read it only once
    /// it is on the ledger, so an inquiry has all that their run has read.
    pub fn may_follow(&self, crew: Crew) -> bool {
        self.chain().next_back().is_none_or(|(_, last)| {
            last.follows.is_none()
                && match last.crew.mode {
                    Mode::Vouched => crew.mode == Mode::Vouched,
                    Mode::Whole => crew == last.crew && self.chain().count() <= MAX_CANDIDATES,
                }
        })
    }

    /// Whether one more result would leave too many without their proofs or nonces.
    pub fn is_backlogged(&self, cx: Context) -> bool {
        let robust_runs = self.chain().filter(|(_, attempt)| attempt.crew.mode == Mode::Vouched).count();
        self.backlog() + robust_runs > cx.terms().backlog_slots as usize
    }

    /// The nodes that could prove a candidate that needs this commitment. It cannot wait for a salvage, so it never
    /// touches a reserve.
    pub fn candidate_provers(&self, cx: Context, item: JobId) -> NodeSet {
        if self.has_slack(cx, item) { self.makers_of(item) } else { NodeSet::EMPTY }
    }

    /// The [makers](HiddenState::makers_to_clear) that the next attempt must cover.
    pub fn makers_to_clear(&self) -> u16 {
        self.chain().next_back().map_or(self.hidden.makers_to_clear, |(_, last)| last.makers_to_clear())
    }

    /// Whether final results have told an account of all its fills, if no slot from `end` on reads its packets.
    pub fn has_told(&self, account: Account, end: Slot) -> bool {
        let Account::Maker(MakerId(maker)) = account else { return true };
        end <= self.next_verdict && (Some(end) <= self.hidden.slot || self.hidden.makers_to_clear <= maker)
    }

    /// Opens an attempt at a slot, and takes its tape out of the stock for good.
    pub(super) fn start_attempt(&mut self, cx: Context, slot: Slot, crew: Crew, tape: JobId) -> Checked {
        valid_if(self.first_waiting(slot)?.receipts.len() >= SMALL_CREW, "too few nodes signed for the slot")?;
        let draft = self.draft(cx, slot, crew, self.unused_tape(cx, slot, tape)?)?;
        self.take_tape(&draft);
        self.open_attempt(cx, &draft);
        Ok(())
    }

    pub(super) fn unused_tape(&self, cx: Context, slot: Slot, tape: JobId) -> Checked<&StockItem> {
        let unused = self.next_tapes(cx, cx.registry.epoch_of(slot).epoch).find(|item| item.id == tape);
        unused.ok_or_else(|| Rejection::invalid("a tape serves one attempt, in its own epoch"))
    }

    /// All that the next attempt would start from but its packets, if it may be opened.
    pub(super) fn draft(&self, cx: Context, slot: Slot, crew: Crew, tape: &StockItem) -> Checked<Booking> {
        let (epoch, announced) = (cx.registry.epoch_of(slot).epoch, || cx.registry.references.announced(slot).prices);
        let references = self.slot(slot).map_or_else(announced, |record| record.references.clone());
        let sheet = self.sheet_of(cx, slot).ok_or_else(|| Rejection::invalid("the slot has no sheet"))?;
        valid_if(tape.roster >= self.assured(slot), "the tape would leave out an account that has not been warned")?;
        let (roster, origin) = (self.covered_from(slot, tape.roster.common(sheet.roster)), sheet.roots.origin());
        let (tape, sheet) = (tape.id, sheet.id);
        valid_if(roster.makers >= self.makers_to_clear(), "a maker would never hear of its fills")?;
        let mut barred = cx.registry.barred(slot);
        barred.extend((self.makers_in_reserve(epoch, slot)..roster.makers).map(|it| Account::Maker(MakerId(it))));
        valid_if(!self.is_backlogged(cx), "too many results lack their proofs")?;
        valid_if(!self.awaits_auditor(cx), "too many results await the custodian's auditor")?;
        valid_if(self.may_follow(crew), "that crew may not follow the last attempt")?;
        let parent = self.next_parent();
        valid_if(cx.members(epoch).covers(crew.members), "the crew must sit on the slot's committee")?;
        match crew.mode {
            Mode::Vouched => valid_if(crew.members.len() >= FULL_CREW, "a robust crew has five members or more")?,
            Mode::Whole => {
                let mut opened = [tape, sheet].into_iter().chain(parent.map(|(_, tape)| tape));
                let can_prove = opened.all(|item| self.candidate_provers(cx, item).covers(crew.members));
                valid_if(crew.members.len() == SMALL_CREW && can_prove, "three nodes must be able to prove their run")?;
            }
        }

        let taken = Vec::from_iter(self.chain().flat_map(|(_, attempt)| &attempt.transfers).map(|it| it.sequence));
        let transfers = cx.registry.next_transfers(roster, cx.venue.genesis.shape.transfers as usize, &taken);
        let (parent, follows) = match self.chain().next_back() {
            Some((SlotRecord { result: Some(result), .. }, last)) => (last.state(cx.venue, &result.claim), None),
            Some((_, last)) => (last.state_to_come(), Some(last.job)),
            None => (self.hidden.clone(), None),
        };
        let dealing = self.chain().next_back().filter(|_| follows.is_some()).map(|(_, last)| last.dealing());
        let (set_aside, transfers) = transfers.into_iter().partition(|it| parent.must_set_aside(it));

        let attempt = Attempt {
            job: Task::Run(slot).job_id(self.jobs_opened),
            epoch,
            slot,
            crew,
            opened: cx.time,
            tape,
            sheet,
            pad: self.pad_of(slot),
            roster,
            barred,
            below_floor: cx.service(slot) != Service::Trading,
            parent,
            follows,
            packets: PacketTable::new(TableLayout::default()).into(),
            references,
            panels: Arc::new(cx.registry.catalog.panels_in(&cx.venue.genesis, slot)),
            check_seed: Digest::default(),
            lottery: self.lottery_of(slot),
            transfers,
            set_aside,
        };
        Ok(Booking { attempt, dealing, height: cx.height, floor: cx.registry.floor_of(slot), origin })
    }

    /// Uses up a draft's tape, and its job's name.
    pub(super) fn take_tape(&mut self, draft: &Booking) {
        self.jobs_opened += 1;
        self.stock.entry(draft.attempt.tape).and_modify(|tape| tape.assigned = Some(draft.attempt.job));
    }

    /// Opens a draft's job, on the sealed packets. Any other that was booked is dropped.
    pub(super) fn open_attempt(&mut self, cx: Context, draft: &Booking) {
        let Attempt { job, slot, crew, tape, roster, .. } = draft.attempt;
        let record = self.slots.get_mut(&slot).expect("the slot is waiting");
        let work = draft.job(cx.venue, record.packets.clone());
        record.attempt.clone_from(&work.attempt);
        record.tried.push(crew);
        self.jobs.insert(job, work);
        (self.booking, self.established) = (None, self.established.max(roster));
        self.stock.entry(tape).and_modify(|tape| tape.used_in = Some(slot));
    }

    /// Tells the attempt that follows a `run`, if there is one, what that has just `left`.
    pub fn hand_on(&mut self, cx: Context, run: JobId, left: impl Fn(&Self) -> HiddenState) {
        let next = self.chain().find(|(_, attempt)| attempt.follows == Some(run));
        if let Some(attempt) = next.map(|(_, attempt)| attempt.after(left(self))) {
            self.set_attempt(Attempt { opened: cx.time, ..attempt });
        }
        if let Some(booking) = self.booking().filter(|it| it.attempt.follows == Some(run)) {
            let attempt = booking.attempt.after(left(self));
            self.booking = Some(Arc::new(Booking { attempt, dealing: None, ..*booking }));
        }
    }

    fn set_attempt(&mut self, attempt: Attempt) {
        let attempt = Arc::new(attempt);
        self.jobs
            .entry(attempt.job)
            .and_modify(|work| (work.attempt, work.dealing) = (Some(Arc::clone(&attempt)), None));
        self.slots.entry(attempt.slot).and_modify(|record| record.attempt = Some(attempt));
    }

    /// Gives up the chain from this slot on, the last attempt first. Their jobs fail, so that a member may still say
    /// that one was spoilt.
    pub(super) fn abandon_attempts(&mut self, cx: Context, from: Slot, out: &mut Vec<Effect>) {
        self.booking = None;
        let abandoned = self.chain().rev().map(|(_, attempt)| Arc::clone(attempt)).filter(|it| it.slot >= from);
        for attempt in Vec::from_iter(abandoned) {
            let open = self.jobs().find(|work| work.attempt.as_ref().is_some_and(|it| it.job == attempt.job));
            open.map(|work| work.job.id).into_iter().for_each(|id| self.fail(cx, id, out));
            let record = self.slots.get_mut(&attempt.slot).expect("a slot is kept until its verdict");
            (record.attempt, record.result) = (None, None);
            // A triple that never had the slot's state has not had its try.
            record.tried.pop_if(|crew| crew.mode == Mode::Whole && attempt.follows.is_some() && attempt.slot > from);
            let (proof, run) = (record.proof.take(), record.candidate_run.take());
            // Its sheet has that proof to serve all over again.
            for item in attempt.stock().filter(|_| proof.is_some()) {
                self.stock.entry(item).and_modify(|item| item.served -= 1);
            }
            run.into_iter().for_each(|run| self.remember_failure(cx, run));
        }
    }
}
