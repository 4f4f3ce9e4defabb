//! Finding who spoilt the making of a tape.
//!
//! A tape's seeds unmask everything that is run on it, so this is the only place that reveals them, and only for a
//! making that the ledger has voided. With them a maker replays the honest making against what the crew signed.
//!
//! Most makings fail because a node has gone, which is just when the others have least time. So one that is not suspect
//! waits until the venue has got over that. While nodes are short of cores, so does any but one that a member says was
//! spoilt. Where memory is short, only such a one goes before other background work.

use std::collections::BTreeMap;

use qm_ledger::FailedJob;
use qm_mpc::{Collector, JobId, PairSet, Purpose, Reveal, VoidTape};
use qm_primitives::{ClockStep, NodeId, NodeSet, Time};
use qm_proof::replay_tape;
use qm_protocol::{Evidence, Message, Urgency};

use crate::chore::Later;
use crate::context::Context;
use crate::jobs::Jobs;
use crate::keys::Keys;
use crate::memory::{Budget, Scale, Weight};

#[derive(Default)]
pub(crate) struct VoidTapes {
    cases: BTreeMap<JobId, Case>,
    /// When the next that is not suspect may be opened.
    open_at: Option<Time>,
    room: Room,
}

/// The memory for the replay of a spoilt making.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Room {
    #[default]
    Unwanted,
    Wanted,
    /// Until the end of this pass.
    Claimed,
}

struct Case {
    own: Reveal,
    seeds: Collector,
    /// Each peer gets one try.
    heard: NodeSet,
    opened: Time,
    send_at: Option<Time>,
    replay: Option<Later<Vec<qm_mpc::Evidence>>>,
    is_closed: bool,
}

impl VoidTapes {
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.cases.values_mut().map(|case| &mut case.opened));
    }

    /// Takes a peer's seeds. If they come before this node has seen the tape void, they will come again.
    pub fn on_seeds(&mut self, from: NodeId, job: JobId, reveal: &Reveal) {
        if let Some(case) = self.cases.get_mut(&job).filter(|case| !case.heard.contains(from)) {
            case.heard.insert(from);
            if case.seeds.add(reveal).is_err() {
                tracing::warn!(%from, job = job.0, "a peer's seeds are false");
            }
        }
    }

    /// The memory that replays hold.
    pub fn bytes(&self, scale: &Scale) -> u64 {
        let replays = self.cases.values().flat_map(|case| &case.replay);
        replays.filter(|replay| replay.get().is_none()).count() as u64 * Weight::Replay.bytes(scale)
    }

    /// Puts the replay of a spoilt making first in the queue for memory, if one is waiting for that.
    pub fn claim_room(&mut self, cx: &Context, budget: &mut Budget) {
        if self.room == Room::Wanted && budget.admits(&cx.own.scale, Weight::Replay) {
            self.room = Room::Claimed;
        }
    }

    /// `budget` is what the jobs have left.
    pub fn pass(&mut self, cx: &mut Context, keys: &Keys, jobs: &Jobs, mut budget: Budget) {
        let ledger = cx.ledger;
        let is_claimed = std::mem::take(&mut self.room) == Room::Claimed;
        let has_room = is_claimed || budget.admits(&cx.own.scale, Weight::Replay);
        let mut earlier = std::mem::take(&mut self.cases);
        // One replay at a time. Every void tape gets one, as a second liar could otherwise hide behind the first.
        let mut is_busy = ledger.next_accusation().is_some() || earlier.values().any(|case| case.replay.is_some());
        let mut void = Vec::from_iter(ledger.failed_jobs().filter(|failed| failed.is_void()));
        void.sort_by_key(|failed| (!failed.is_suspect(), is_claimed && !failed.is_spoilt()));
        let has_lull = !void.is_empty() && has_lull(cx);
        let tolerance = cx.slots(cx.own.venue.genesis.terms.tolerance_slots);
        let can_spare = !ledger.is_busy();
        for failed in void {
            let (id, is_suspect) = (failed.work.job.id, failed.is_spoilt() || failed.is_suspect() && can_spare);
            let is_timely = is_suspect || has_lull && ledger.time().since(failed.ended) >= tolerance;
            let open = || {
                let is_due = is_suspect || is_timely && cx.repeat(&mut self.open_at, cx.allowance(1) / 2);
                is_due.then(|| Case::new(cx, keys, failed))?
            };
            if let Some(mut case) = earlier.remove(&id).or_else(open) {
                if case.advance(cx, jobs, failed, is_busy || !is_timely) {
                    if has_room {
                        case.replay = case.start_replay(cx, keys, jobs, failed);
                    } else if failed.is_spoilt() {
                        self.room = Room::Wanted;
                    }
                }
                is_busy |= case.replay.is_some();
                self.cases.insert(id, case);
            }
        }
    }
}

/// Whether runs keep up, cores are to spare, and the stock is nearly full.
fn has_lull(cx: &Context) -> bool {
    let (full, stock) = (cx.ledger.working_level(), cx.ledger.stock_joined_by(NodeSet::EMPTY));
    !cx.ledger.is_behind() && !cx.ledger.is_busy() && stock.tapes.min(stock.sheets) >= full * 3 / 4
}

impl Case {
    fn new(cx: &Context, keys: &Keys, void: &FailedJob) -> Option<Self> {
        let (keys, purpose) = (keys.of_node(void.work.job.epoch)?, Purpose::Seed(void.work.job.id));
        let (own, mut seeds) = (keys.reveal(purpose, PairSet::ALL), Collector::new(keys.public(), purpose));
        seeds.add(&own).ok()?;
        Some(Self { own, seeds, heard: NodeSet::EMPTY, opened: cx.now, send_at: None, replay: None, is_closed: false })
    }

    /// Says whether its replay is due, and has all that it needs.
    fn advance(&mut self, cx: &mut Context, jobs: &Jobs, void: &FailedJob, is_busy: bool) -> bool {
        let job = &void.work.job;
        if cx.repeat(&mut self.send_at, cx.allowance(1)) {
            cx.send_to_nodes(job.crew.members, Message::Seeds(job.id, self.own.clone()));
        }
        if let Some(found) = self.replay.as_ref().and_then(Later::get).filter(|_| !self.is_closed) {
            found.iter().for_each(|evidence| cx.accuse(job.epoch, Evidence::Engine(Box::new(evidence.clone()))));
            self.is_closed = true;
        }
        // The next case waits for this one's verdict, so that one liar is not accused twice.
        let has_bond = |evidence: &qm_mpc::Evidence| {
            cx.ledger.bond_of(job.epoch, evidence.accused().body.author).is_some_and(|bond| bond.left > 0)
        };
        self.replay.take_if(|replay| replay.get().is_some_and(|found| !found.iter().any(has_bond)));
        // A replay does the work of the whole crew, so the makers take turns, and the first honest one is enough.
        let rank = job.crew.members.iter().take_while(|&node| node != cx.seat).count() as u32;
        let is_due =
            !self.is_closed && !is_busy && self.replay.is_none() && cx.is_due(self.opened + cx.allowance(2 * rank));
        is_due && self.seeds.revealed().is_some() && jobs.post(job.id).is_some_and(|post| post.record.is_some())
    }

    fn start_replay(
        &self,
        cx: &mut Context,
        keys: &Keys,
        jobs: &Jobs,
        void: &FailedJob,
    ) -> Option<Later<Vec<qm_mpc::Evidence>>> {
        let job = &void.work.job;
        let (record, signers) = (jobs.post(job.id)?.record.clone()?, cx.ledger.signers(job.epoch)?);
        let keys = keys.of_node(job.epoch)?.public().clone();
        let (tape, venue) =
            (VoidTape { crew: job.crew, keys, seeds: self.seeds.reveals().to_vec() }, cx.own.venue.clone());
        let id = job.id;
        Some(cx.chore(Urgency::Background, move || {
            let making = replay_tape(venue.genesis.proof, venue.circuit_of(id).clone());
            tape.find_liars(&signers, &record, &making).unwrap_or_default()
        }))
    }
}
