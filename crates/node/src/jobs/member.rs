//! The worker that plays this node's part in one job.

use std::sync::mpsc::Receiver;
use std::time::Duration;

use qm_ledger::OpenJob;
use qm_market::Slot;
use qm_mpc::{Demand, Fault, Header, JobId, Message, Owed, Part, RunWords, Session};
use qm_primitives::{Digest, NodeId, NodeSet, Signed, Time, Words};
use qm_protocol::{Action, Core, Event, Evidence, Peer, Shortcut, Step, Task, Timing};

use super::Made;
use super::stopwatch::Stopwatch;
use super::waits::Waits;
use crate::memory::Scale;
use crate::note::{Inner, Note, Private};

/// A run has a hundred short steps. With fewer words than this for each thread, waking one costs more than it gives.
const RUN_WORDS_A_THREAD: u64 = 1_700_000;
const FEWEST_RUN_THREADS: u64 = 3;

/// From the main core to a member.
pub(crate) enum Order {
    Receive(NodeId, Message),
    /// What the run that this one follows has left.
    State(Words),
    /// The ledger has opened the run that began early.
    Opened,
    /// The ledger has counted an opening for this transcript.
    Grant(Digest),
    /// Another member has spent its allowance: say whom this one has waited for.
    ReportWaits,
    /// The job has failed: give up on the program, and report the record.
    Stop,
    /// Look for a header that others provably owe.
    FindDemand,
    Answer(Demand),
    Overhear(Signed<Header>),
}

/// From a member to the main core.
pub(crate) enum Progress {
    /// In a guarded job it comes with the record so far, which an inquiry would need.
    WantsPermit(Digest, Option<Vec<Part>>),
    /// The session has waited as long as it is to, most of all for these members.
    Stalled(NodeSet),
    /// Its own part in a background job has taken as long as the allowance.
    Busy,
    /// A run has opened most of its new state.
    Midway(RunWords),
    /// A run also says how much longer it waited than it computed.
    Ended(Result<Made, Fault>, Option<Duration>),
    /// What the crew signed in a job that has failed.
    Record(Vec<Part>),
    Evidence(Evidence),
    Demand(Demand),
    Answer(Owed, Option<Signed<Header>>),
}

pub(crate) struct Member {
    job: JobId,
    /// What the traffic is counted under.
    slot: Slot,
    session: Session<Made>,
    /// What the provers find. The session has what the engine finds.
    accusations: Receiver<qm_proof::Evidence>,
    midway: Receiver<RunWords>,
    asked_permit: Option<Digest>,
    waits: Waits,
    /// Until it has the state, no trader would be served sooner if its peers were quicker, so its waits do not count.
    follows: bool,
    /// Nor do they before the seal, which its peers may have to wait for.
    is_early: bool,
    /// While a slot's run goes on.
    stopwatch: Option<Stopwatch>,
    threads: usize,
}

impl Member {
    pub fn new(
        work: &OpenJob,
        session: Session<Made>,
        accusations: Receiver<qm_proof::Evidence>,
        midway: Receiver<RunWords>,
        waits: Waits,
        scale: &Scale,
    ) -> Self {
        let (job, follows) = (&work.job, work.follows());
        let stopwatch = matches!(job.task, Task::Run(_)).then(Stopwatch::default);
        let for_run = scale.run_words.div_ceil(RUN_WORDS_A_THREAD).max(FEWEST_RUN_THREADS) as usize;
        let threads = if stopwatch.is_some() { for_run } else { usize::MAX };
        let (job, slot) = (job.id, job.slot);
        Self {
            job,
            slot,
            session,
            accusations,
            midway,
            asked_permit: None,
            waits,
            follows,
            is_early: false,
            stopwatch,
            threads,
        }
    }

    pub fn early(self, is_early: bool) -> Self {
        Self { is_early, ..self }
    }

    fn take_evidence(&mut self) -> impl Iterator<Item = Evidence> {
        let of_engine = self.session.take_evidence().into_iter().map(|it| Evidence::Engine(Box::new(it)));
        of_engine.chain(self.accusations.try_iter().map(|it| Evidence::Proof(Box::new(it))))
    }

    fn obey(&mut self, order: Order) -> Option<Progress> {
        match order {
            Order::Receive(from, message) => self.session.receive(from, message),
            Order::State(state) => {
                self.follows = false;
                self.stopwatch.iter_mut().for_each(|it| *it = Stopwatch::default());
                self.session.give_state(state);
            }
            Order::Opened => {
                self.is_early = false;
                // If too few began early, its wait says nothing of how far away they are.
                self.stopwatch
                    .iter_mut()
                    .filter(|_| self.session.rounds() <= 1)
                    .for_each(|it| *it = Stopwatch::default());
            }
            Order::Grant(transcript) => self.session.grant(transcript),
            Order::Overhear(header) => self.session.overhear(header),
            Order::FindDemand => return self.session.demand().map(Progress::Demand),
            Order::Answer(demand) => return Some(Progress::Answer(demand.owed()?, self.session.answer(&demand))),
            Order::ReportWaits => {
                return (!self.session.is_finished()).then(|| Progress::Stalled(self.waits.awaited()));
            }
            Order::Stop => {
                self.session.stop();
                return Some(Progress::Record(self.session.record()));
            }
        }
        None
    }

    fn new_permit(&mut self) -> Option<Progress> {
        let wanted = self.session.wants_permit().filter(|&wanted| self.asked_permit != Some(wanted))?;
        self.asked_permit = Some(wanted);
        Some(Progress::WantsPermit(wanted, self.session.is_guarded().then(|| self.session.record())))
    }
}

impl Core for Member {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let stall = self.waits.end(now).map(Progress::Stalled);
        let busy = self.waits.take_labour().then_some(Progress::Busy);
        let order = match event {
            Event::Note(Note::Private(Private(Inner::Order(order)))) => Some(*order),
            _ => None,
        };
        let from = if let Some(Order::Receive(from, _)) = order { Some(from) } else { None };
        let reply = order.and_then(|order| self.obey(order));
        for (peers, message) in by_message(self.session.poll(now)) {
            let send = |piece| Action::Send(peers.clone(), qm_protocol::Message::Work(self.slot, piece));
            out.extend(super::in_pieces(message).into_iter().map(send));
        }
        // A poll that did any work has something to send, and so wants another at once.
        let is_idle = !self.session.is_finished() && self.session.wake_at().is_none_or(|at| at > now);
        if is_idle && !self.follows && !self.is_early {
            self.waits.begin(now, self.session.waiting_for(), self.session.is_deadlocked());
        }
        self.stopwatch.iter_mut().for_each(|it| it.note(now, from, self.session.rounds(), is_idle));
        let waited = self.stopwatch.take_if(|_| self.session.is_finished()).map(|stopwatch| {
            let times = Vec::from_iter(stopwatch.stop(now));
            out.extend(times.iter().map(|&(step, time)| Action::Trace(self.slot, step, Timing::Lasted(time))));
            let time = |step| times.iter().find(|it| it.0 == step).map_or(Duration::ZERO, |it| it.1);
            time(Step::Waiting).saturating_sub(time(Step::Computing))
        });
        let midway = self.midway.try_recv().ok().map(Progress::Midway);
        let ended = self.session.take_result().map(|result| Progress::Ended(result, waited));
        let news = [reply, stall, busy, midway, self.new_permit(), ended];
        let job = self.job;
        let news = self.take_evidence().map(Progress::Evidence).chain(news.into_iter().flatten());
        out.extend(news.map(|progress| Action::Report(Inner::Progress(job, Box::new(progress)).into())));
    }

    fn wake_at(&self) -> Option<Time> {
        self.session.wake_at().into_iter().chain(self.waits.wake_at()).min()
    }

    fn threads(&self) -> usize {
        self.threads
    }

    fn shortcut(&self) -> Option<Shortcut<Note>> {
        Some(Shortcut { job: self.job, note: |from, it| Inner::Order(Box::new(Order::Receive(from, it))).into() })
    }
}

/// Gathers the receivers of each message, so that it is encoded once. Each receiver's order is kept.
fn by_message(outgoing: Vec<(NodeId, Message)>) -> Vec<(Vec<Peer>, Message)> {
    let mut sends: Vec<(Vec<Peer>, Message)> = Vec::new();
    for (to, message) in outgoing {
        let to = Peer::Node(to);
        let mut later = sends.iter_mut().rev().take_while(|(peers, _)| !peers.contains(&to));
        match later.find(|(_, sent)| *sent == message) {
            Some((peers, _)) => peers.push(to),
            None => sends.push((vec![to], message)),
        }
    }
    sends
}
