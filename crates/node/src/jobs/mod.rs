//! This node's part in the jobs that the ledger opens.
//!
//! For each open job that names it, a node gathers the inputs, starts a worker with a session, and passes messages to
//! it. What the worker makes goes on disk before the node votes for it or reports it. A job is started at most once in
//! a life, and only if it was opened in this life, so the node never signs twice for one round.
//!
//! A booked run starts as soon as the nodes have agreed on its packets. Until it is open, the ledger gets only evidence from it.

mod gather;
mod hush;
mod kept;
mod member;
mod post;
mod program;
mod shares;
mod stopwatch;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use gather::Supplies;
use member::Member;
pub(crate) use member::{Order, Progress};
pub(crate) use post::Post;
use program::{Bench, Made, Plan};
use qm_ledger::{AwayMark, OpenJob};
use qm_mpc::{Inquiry, JobId, Message, Mode, Patience, Session, Setup};
use qm_primitives::{ClockStep, Digest, NodeId, NodeSet};
use qm_protocol::{Body, Peer, Says, Step, Task, Urgency};
use shares::Prepared;
use waits::{Distance, Waits};

use crate::agreement::Agreements;
use crate::context::Context;
use crate::keys::Keys;
use crate::lottery::Lotteries;
use crate::mail::Mail;
use crate::memory::{self, Budget, Held, Weight};
use crate::store::{Goods, Label, Store};

/// A true record is a few megabytes at most.
const LONGEST_RECORD: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Jobs {
    posts: BTreeMap<JobId, Post>,
    /// The jobs whose inputs are on their way. They go on through a hush, or what takes longer than the time between
    /// two would be thrown away and begun again for ever.
    gathering: BTreeSet<JobId>,
    /// The provers whose records it has taken, of guarded proofs that it has no part in.
    records_taken: BTreeSet<(JobId, NodeId)>,
    mail: Mail,
    prepared: Prepared,
    /// The latest job that has been seen open.
    newest: JobId,
    distance: Distance,
}

impl Jobs {
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.posts.values_mut().flat_map(|post| post.closed.iter_mut().chain(&mut post.called)));
    }

    /// Ends every job, as the seat has gone to another machine.
    pub fn abandon(&mut self, cx: &mut Context) {
        let posts = std::mem::take(self).posts;
        cx.out.extend(posts.values().filter_map(|post| post.worker).map(qm_protocol::Action::Stop));
    }

    pub fn post(&self, job: JobId) -> Option<&Post> {
        self.posts.get(&job)
    }

    /// How many it is working on.
    pub fn working(&self) -> usize {
        self.posts.values().filter(|post| post.is_working()).count()
    }

    /// The memory that its jobs hold, or soon will.
    pub fn held(&self, cx: &Context) -> Held {
        let (scale, mut held) = (&cx.own.scale, Held::default());
        self.posts.values().for_each(|post| post.weigh(scale, &mut held));
        let gathering = self.gathering.iter().filter_map(|&id| cx.ledger.job(id));
        for work in gathering.filter(|work| !cx.ledger.is_urgent(work)) {
            held.background += Weight::of(cx.ledger, &work.job.task).bytes(scale);
        }
        held.idle += self.prepared.tapes_held() as u64 * Weight::Tape.bytes(scale);
        held
    }

    /// Passes a peer's message on, or keeps it for a job that has not started here.
    pub fn on_message(&mut self, cx: &mut Context, store: &mut Store, from: NodeId, message: Message) {
        if provers_elsewhere(cx, message.job()).contains(from) {
            return self.keep_record(cx, store, from, message);
        }
        match self.posts.get(&message.job()).map(|post| post.worker) {
            Some(Some(worker)) => cx.tell(worker, Order::Receive(from, message)),
            Some(None) => {}
            None => self.mail.hold(from, message),
        }
    }

    /// Puts a prover's record on disk, if that is what it has sent of a proof that this node has no part in.
    fn keep_record(&mut self, cx: &mut Context, store: &mut Store, from: NodeId, message: Message) {
        let Message::Record(job, record) = message else { return };
        let is_short = borsh::object_length(&record).is_ok_and(|bytes| bytes <= LONGEST_RECORD);
        // Equal goods have one file, so another job's record would take the place of the honest prover's copy.
        let is_of_job = record.iter().all(|part| part.header.body.job == job);
        if is_short && is_of_job && self.records_taken.insert((job, from)) {
            store.put(cx, Label::of_record(job, &record), Goods::Record(record.into()), Urgency::Now);
        }
    }

    pub fn on_progress(&mut self, cx: &mut Context, store: &mut Store, job: JobId, mut progress: Progress) {
        if let Progress::Ended(Ok(made), waited) = &mut progress {
            waited.iter().for_each(|&waited| self.distance.note(waited));
            made.keepsake.take().into_iter().for_each(|(item, keepsake)| self.prepared.kept.insert(item, keepsake));
        }
        if let Some(post) = self.posts.get_mut(&job) {
            post.on_progress(cx, store, progress);
        }
    }

    /// The outcomes with this root, if a run that is still open has come to them here.
    pub fn body(&self, root: &Digest) -> Option<Body> {
        self.posts.values().find_map(|post| post.vote_for(root)).map(|vote| Body::Outcomes(vote.outcomes.clone()))
    }

    pub fn on_wanted(&mut self, cx: &mut Context, from: Peer, root: &Digest) {
        self.posts.values_mut().for_each(|post| post.on_wanted(cx, from, root));
    }

    /// A validator may have lost a vote with its link.
    pub fn send_again(&mut self) {
        self.posts.values_mut().for_each(Post::send_again);
    }

    pub fn pass(
        &mut self,
        cx: &mut Context,
        mark: AwayMark,
        agreements: &Agreements,
        (keys, lotteries, store): (&Keys, &Lotteries, &mut Store),
        budget: &mut Budget,
    ) {
        let (ledger, room) = (cx.ledger, memory::room(&cx.own.scale, cx.own.config.memory_bytes));
        if ledger.wants_room_of(cx.seat, room) && cx.serves(ledger.latest_epoch()) {
            cx.say(ledger.latest_epoch().epoch, Says::Room(mark.height, room));
        }
        let booked = ledger.booking().map(|booking| booking.attempt.job);
        self.posts.retain(|&id, post| match ledger.job(id) {
            Some(work) => {
                post.advance(cx, store, work);
                true
            }
            None => booked == Some(id) || post.wind_up(cx),
        });
        self.records_taken.retain(|&(job, from)| provers_elsewhere(cx, job).contains(from));
        // A record may have come before the block that opened its job.
        for (from, message) in self.mail.take(|job| !provers_elsewhere(cx, job).is_empty()) {
            if provers_elsewhere(cx, message.job()).contains(from) {
                self.keep_record(cx, store, from, message);
            }
        }
        store.expect(self.posts.values().filter_map(|post| post.is_about_to_make(cx)).collect());
        self.hand_on_states(cx, store);

        let is_hushed = hush::is_hushed(cx);
        let gathering = std::mem::take(&mut self.gathering);
        let booking =
            ledger.booking().filter(|it| it.attempt.slot == ledger.next_seal() && self.post(it.attempt.job).is_none());
        let early = booking.and_then(|it| Some(it.job(&cx.own.venue, agreements.table_for(&it.attempt)?.clone())));
        for work in early.iter().chain(ledger.jobs()) {
            self.newest = self.newest.max(work.job.id);
            let is_mine =
                work.job.crew.members.contains(cx.seat) && ledger.epoch(work.job.epoch).is_some_and(|it| cx.serves(it));
            let urgency = if ledger.is_urgent(work) { Urgency::Now } else { Urgency::Background };
            if !is_mine || work.height < mark.height || self.posts.contains_key(&work.job.id) {
                continue;
            }
            let has_room = urgency == Urgency::Now || gathering.contains(&work.job.id);
            if has_room || budget.admits(&cx.own.scale, Weight::of(cx.ledger, &work.job.task)) && !is_hushed {
                let started = self.try_to_start(cx, (keys, lotteries, store), work, urgency);
                self.gathering.extend(started.is_none().then_some(work.job.id));
            }
        }
        // Once a slot waits behind another, runs follow each other with no pause to wait for.
        self.prepared.look_ahead(cx, keys, store, !is_hushed || ledger.is_behind());
        self.prepared.sweep(cx);

        let (posts, newest) = (&self.posts, self.newest);
        let is_over = |job| job <= newest && ledger.job(job).is_none() && booked != Some(job);
        for (from, message) in self.mail.take(|job| posts.contains_key(&job) || is_over(job)) {
            if let Some(worker) = posts.get(&message.job()).and_then(|post| post.worker) {
                cx.tell(worker, Order::Receive(from, message));
            }
        }
    }

    /// A full crew's words are right, so a node that has finished a run knows the only result that the ledger can take,
    /// and the next run need not wait for it to. Any other node takes the ledger's word. So does a triple, whose run could
    /// not be played again if it had read a state that the ledger lacks.
    fn hand_on_states(&mut self, cx: &mut Context, store: &mut Store) {
        let booked = cx.ledger.booking().map(|booking| &booking.attempt);
        for attempt in cx.ledger.slots().filter_map(|record| record.attempt.as_deref()).chain(booked) {
            let own = |last| Some(self.posts.get(&last).filter(|it| it.job.crew.mode == Mode::Vouched)?.claim()?.state);
            let digest = attempt.follows.map_or(Some(attempt.parent.digest), own);
            if let Some(post) = self.posts.get_mut(&attempt.job).filter(|post| post.lacks_state && post.is_working())
                && let Some((label, digest)) = Label::of_state(&attempt.parent).zip(digest)
            {
                post.hand_on(cx, store, Label { digest, ..label });
            }
        }
    }

    fn try_to_start(
        &mut self,
        cx: &mut Context,
        (keys, lotteries, store): (&Keys, &Lotteries, &mut Store),
        work: &OpenJob,
        urgency: Urgency,
    ) -> Option<()> {
        let mut other_records = Vec::new();
        let (played, inquiry) = match work.job.task {
            Task::Inquire(failed) => {
                let played = &cx.ledger.failed_job(failed)?.work;
                let post = self.posts.get(&failed).filter(|post| post.worker.is_some() || post.record.is_some());
                other_records = match post {
                    Some(post) => vec![post.record.clone()?],
                    None => store.records_of(cx, failed)?,
                };
                let record = other_records.pop().unwrap_or_default();
                (played, Some(Inquiry { job: failed, crew: played.job.crew, record, permit: played.guarded_permit() }))
            }
            _ => (work, None),
        };
        let is_early = cx.ledger.job(work.job.id).is_none();
        let own_keys = keys.of_node(played.job.epoch)?.clone();
        let mut supplies = Supplies { cx, keys, store, lotteries, prepared: &mut self.prepared, urgency };
        let Some(plan) = supplies.plan(played) else {
            let failure = supplies.failure(played).filter(|_| !is_early && !work.has_reported(cx.seat))?;
            cx.say(work.job.epoch, Says::Failed(work.job.id, failure));
            return None;
        };
        let allowance = cx.ledger.patience(work);
        let allowance = match urgency {
            Urgency::Now => allowance,
            Urgency::Background if cx.ledger.can_spare_patience(work.job.crew.members) => allowance * 2,
            Urgency::Background => self.distance.stretch(allowance),
        };
        let member = member(cx, work, (urgency, allowance), (played, inquiry), own_keys, plan)?.early(is_early);
        // Traders wait for a candidate's proof, but it gives way to the next run: proofs can overlap, and runs cannot.
        let has_run_behind = cx.ledger.chain().any(|(record, _)| record.slot > work.job.slot);
        let class =
            if matches!(work.job.task, Task::Prove(_)) && has_run_behind { Urgency::Background } else { urgency };
        let (worker, others) = (cx.spawn(class, member), work.job.crew.members - cx.seat.into());
        let post = Post::new(work, worker, urgency, Weight::of(cx.ledger, &work.job.task), is_early);
        self.posts.insert(work.job.id, post);
        // Each goes by itself, as a session stops reading one at its first forgery.
        for (record, from) in other_records.into_iter().zip(others.iter()) {
            let record = Message::Record(work.job.id, record);
            for piece in in_pieces(record.clone()) {
                cx.send_to_nodes(others, qm_protocol::Message::Work(work.job.slot, piece));
            }
            cx.tell(worker, Order::Receive(from, record));
        }
        if let Task::Run(slot) = work.job.task {
            cx.trace(slot, Step::RunStarted);
        }
        tracing::debug!(job = work.job.id.0, task = ?work.job.task, crew = ?work.job.crew, ms = cx.since_close_ms(work.job.slot), "started");
        Some(())
    }
}

/// The crew of a guarded proof that may need salvaging, if this node is not in it.
fn provers_elsewhere(cx: &Context, job: JobId) -> NodeSet {
    let work = cx.ledger.job(job).or_else(|| Some(&cx.ledger.failed_job(job)?.work));
    let crew = work.filter(|work| work.guarded && matches!(work.job.task, Task::Prove(_))).map(|work| work.job.crew);
    crew.map(|crew| crew.members).filter(|members| !members.contains(cx.seat)).unwrap_or(NodeSet::EMPTY)
}

/// When a session asks again. Every wait is longer than any in a healthy job, or
/// healthy slots would differ in their traffic.
fn patience(slot: Duration, urgency: Urgency, mode: Mode) -> Patience {
    let unit = slot.max(Duration::from_millis(if urgency == Urgency::Now { 500 } else { 1000 }));
    match urgency {
        // A triple's slots are not healthy, and it has less time to lose.
        Urgency::Now if mode == Mode::Whole => Patience { late: unit / 4, retry: unit / 4 },
        Urgency::Now => Patience { late: unit / 4, retry: unit * 3 / 4 },
        Urgency::Background => Patience { late: unit, retry: unit * 3 / 2 },
    }
}

fn member(
    cx: &mut Context,
    work: &OpenJob,
    (urgency, allowance): (Urgency, Duration),
    (played, inquiry): (&OpenJob, Option<Inquiry>),
    keys: qm_mpc::NodeKeys,
    plan: Plan,
) -> Option<Member> {
    let (job, patience) = (&work.job, patience(cx.slots(1), urgency, work.job.crew.mode));
    let (mut committee, key) = (cx.ledger.signers(job.epoch)?, cx.own.secrets.identity.clone());
    let successors = (played.job.epoch != job.epoch).then(|| Arc::new(committee.clone()));
    let signed_by = cx.ledger.signers(played.job.epoch)?.identities;
    played.job.crew.members.iter().for_each(|seat| committee.identities[seat.index()] = signed_by[seat.index()]);
    let setup = Setup {
        patience,
        guarded: played.guarded,
        inquiry,
        successors,
        departed: played.job.crew.members - cx.ledger.credible(played.job.epoch),
        ..Setup::new(Arc::new(committee), cx.seat, key, &cx.random(), job.id, job.crew)
    };
    let ((accusations, accused), (midway, passed)) = (mpsc::channel(), mpsc::channel());
    let bench = Bench { venue: cx.own.venue.clone(), keys, job: job.clone(), accusations, midway };
    let waits = Waits::new(allowance, urgency);
    Some(Member::new(work, Session::new(setup, |link| bench.play(link, plan)), accused, passed, waits, &cx.own.scale))
}

/// Liars can pad a record in every round, and peers take no message that is much longer than a true one.
fn in_pieces(message: Message) -> Vec<Message> {
    let Message::Record(job, parts) = message else { return vec![message] };
    let (mut pieces, mut piece, mut bytes) = (Vec::new(), Vec::new(), 0);
    for part in parts {
        let length = borsh::object_length(&part).unwrap_or_default();
        if bytes + length > LONGEST_RECORD {
            pieces.push(Message::Record(job, std::mem::take(&mut piece)));
            bytes = 0;
        }
        bytes += length;
        piece.push(part);
    }
    pieces.push(Message::Record(job, piece));
    pieces
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::{Stage, node};
    use qm_market::Slot;
    use qm_mpc::{Header, Kind, Part, Payload};
    use qm_primitives::{Signature, Signed};
    use qm_protocol::{Admission, Recipient};

    use super::*;

    #[test]
    fn a_record_that_liars_have_padded_still_reaches_a_peer_whole() {
        let (job, padding) = (JobId(1), Payload::Bytes(Arc::new(vec![0; 1 << 19])));
        let part = |round| {
            let (transcript, hashes) = Default::default();
            let body = Header { job, round, author: node(0), transcript, kind: Kind::Announce, hashes };
            Part { header: Signed { body, signature: Signature([0; 64]) }, payload: padding.clone() }
        };
        let (record, mut heard) = (Vec::from_iter((0..600).map(part)), Vec::new());
        let admission = Admission::new(&Stage::new(|_| {}).venue, Recipient::Node);
        for piece in in_pieces(Message::Record(job, record.clone())) {
            assert!(admission.admits(Peer::Node(node(1)), &qm_protocol::Message::Work(Slot(0), piece.clone())));
            let Message::Record(_, parts) = piece else { panic!() };
            heard.extend(parts);
        }
        assert!(heard == record);
    }
}
