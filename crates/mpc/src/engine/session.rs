//! One node's part in one job, as its owner sees it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use qm_primitives::{Digest, NodeId, NodeSet, Signed, SigningKey, Time, Words};

use super::exchange::{Exchange, Shared};
use super::{Committee, Crew, Fault, Header, JobId, Link, Message, Part, hash_words};
use crate::{Demand, Evidence, Lock};

/// A running program.
pub type Program<T> = Pin<Box<dyn Future<Output = Result<T, Fault>> + Send>>;

/// Who does which job.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The venue and the nodes' identities.
    pub committee: Arc<Committee>,
    /// This node's seat.
    pub me: NodeId,
    /// This node's identity key.
    pub key: SigningKey,
    /// What it shuts its parts under, in a triple.
    pub lock: Lock,
    /// The job.
    pub job: JobId,
    /// Its crew.
    pub crew: Crew,
    /// How long to wait before asking.
    pub patience: Patience,
    /// Whether the program is to make sure, before it asks for a permit, that an inquiry could finish it.
    pub guarded: bool,
    /// Set if the job looks into another. Its crew must then be vouched.
    pub inquiry: Option<Inquiry>,
    /// In an inquiry by a later committee than the failed job's: that one. A seat of the failed crew then has two
    /// signers, the one in `committee` for its record and this one for its part in the inquiry.
    pub successors: Option<Arc<Committee>>,
    /// In an inquiry, the seats of the failed crew whose signers in `committee` are no longer taken as witnesses.
    pub departed: NodeSet,
}

impl Setup {
    /// An ordinary job, with the usual patience. The `seed` must be fresh, and known to nobody else.
    pub fn new(
        committee: Arc<Committee>,
        me: NodeId,
        key: SigningKey,
        seed: &[u8; 32],
        job: JobId,
        crew: Crew,
    ) -> Self {
        Self {
            lock: Lock::new(me, seed),
            committee,
            me,
            key,
            job,
            crew,
            patience: Patience::default(),
            guarded: false,
            inquiry: None,
            successors: None,
            departed: NodeSet::EMPTY,
        }
    }
}

/// A failed job, whose program is to be run again on the same inputs.
#[derive(Clone, Debug)]
pub struct Inquiry {
    /// The job that failed.
    pub job: JobId,
    /// Its crew.
    pub crew: Crew,
    /// This node's [`Session::record`] of it. Empty if it was not a member.
    pub record: Vec<Part>,
    /// The transcript on which it was permitted to open columns, if it was guarded.
    pub permit: Option<Digest>,
}

/// When a session asks for what has not come. Both should be longer than any wait in a healthy job, so that every
/// healthy job sends the same messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Patience {
    /// How long to wait for folds or shares that fit when five headers are in. This is a total over all rounds, or a
    /// member could be almost late in every one.
    pub late: Duration,
    /// How long to wait in one round before asking everybody again.
    pub retry: Duration,
}

impl Default for Patience {
    fn default() -> Self {
        Self { late: Duration::from_millis(250), retry: Duration::from_secs(1) }
    }
}

/// One node's part in one job.
///
/// Call [`Session::poll`] after giving it anything, and whenever [`Session::wake_at`] is due. Keep it for a while
/// after it has finished: it still answers slower members, and still checks headers that come late.
pub struct Session<T> {
    shared: Shared,
    program: Option<Program<T>>,
    result: Option<Result<T, Fault>>,
}

impl<T> Session<T> {
    /// Starts `program`. In a whole crew, its result is given only once all have confirmed the last transcript.
    pub fn new<F>(setup: Setup, program: impl FnOnce(Link) -> F) -> Self
    where
        F: Future<Output = Result<T, Fault>> + Send + 'static,
        T: Send + 'static,
    {
        Self::start(Exchange::new(setup), program)
    }

    /// A session of the replay of a void making: it announces what it is told to, and checks no signature.
    pub(crate) fn replay<F>(setup: Setup, announcements: Vec<Vec<u8>>, program: impl FnOnce(Link) -> F) -> Self
    where
        F: Future<Output = Result<T, Fault>> + Send + 'static,
        T: Send + 'static,
    {
        let mut exchange = Exchange::new(setup);
        exchange.replayed = Some(announcements.into());
        Self::start(exchange, program)
    }

    fn start<F>(exchange: Exchange, program: impl FnOnce(Link) -> F) -> Self
    where
        F: Future<Output = Result<T, Fault>> + Send + 'static,
        T: Send + 'static,
    {
        let shared = Shared::new(exchange);
        let (mut link, program) = (Link::new(&shared), program(Link::new(&shared)));
        let whole = async move {
            link.check_crew()?;
            let output = program.await?;
            link.confirm().await?;
            Ok(output)
        };
        Self { shared, program: Some(Box::pin(whole)), result: None }
    }

    /// Takes a message. The link must have authenticated `from`.
    pub fn receive(&mut self, from: NodeId, message: Message) {
        self.shared.lock().receive(from, message);
    }

    /// Takes a header from anywhere else, such as the answer to a demand.
    pub fn overhear(&mut self, header: Signed<Header>) {
        self.shared.lock().overhear(header);
    }

    /// Works until there is something to send, and gives it. The time is not read again, so it stops after each round.
    #[must_use]
    pub fn poll(&mut self, now: Time) -> Vec<(NodeId, Message)> {
        self.shared.lock().begin_poll(now);
        if let Some(program) = &mut self.program
            && let Poll::Ready(result) = program.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            self.finish(result);
        }
        self.shared.lock().end_poll()
    }

    /// When to poll next, if nothing comes before. It is often due at once.
    pub fn wake_at(&self) -> Option<Time> {
        self.shared.lock().wake_at()
    }

    /// The transcript for which the ledger must count an opening of columns, if that is what the program waits for.
    pub fn wants_permit(&self) -> Option<Digest> {
        let exchange = self.shared.lock();
        exchange.wanted_permit.filter(|_| self.program.is_some() && exchange.permit != exchange.wanted_permit)
    }

    /// See [`Setup::guarded`].
    pub fn is_guarded(&self) -> bool {
        self.shared.lock().setup.guarded
    }

    /// Says that the ledger has counted an opening for this transcript.
    pub fn grant(&mut self, transcript: Digest) {
        self.shared.lock().permit = Some(transcript);
    }

    /// Gives the parent state to a run that [began without it](crate::Inputs::state).
    pub fn give_state(&mut self, state: Words) {
        self.shared.lock().state = Some((hash_words(&state), state));
    }

    /// Gives up on the program, unless it has finished.
    pub fn stop(&mut self) {
        if self.program.is_some() {
            let fault = self.shared.lock().fault_on_stopping();
            self.finish(Err(fault));
        }
    }

    fn finish(&mut self, result: Result<T, Fault>) {
        self.shared.lock().finish(result.as_ref().err());
        (self.program, self.result) = (None, Some(result));
    }

    /// Whether the program has ended.
    pub fn is_finished(&self) -> bool {
        self.program.is_none()
    }

    /// What the program gave, once.
    pub fn take_result(&mut self) -> Option<Result<T, Fault>> {
        self.result.take()
    }

    /// The evidence found since the last call. There is at most one piece against each node.
    pub fn take_evidence(&mut self) -> Vec<Evidence> {
        std::mem::take(&mut self.shared.lock().evidence)
    }

    /// The members from whom something is missing in the current round.
    pub fn waiting_for(&self) -> NodeSet {
        self.shared.lock().waiting_for()
    }

    /// Whether every member of a vouched crew has sent its shares for the current round, and too few fit. One has lied.
    /// Unless it told three others the truth, and they go on, no wait will help.
    pub fn is_deadlocked(&self) -> bool {
        self.shared.lock().is_deadlocked()
    }

    /// The number of rounds that it has entered.
    pub fn rounds(&self) -> u32 {
        self.shared.lock().next_round
    }

    /// All headers, and the announcements, up to any permit: what an [`Inquiry`] or the search for a wrong tape needs.
    pub fn record(&self) -> Vec<Part> {
        self.shared.lock().record(0)
    }

    /// A demand for the first header that provably should have come by now, if there is one.
    pub fn demand(&mut self) -> Option<Demand> {
        self.shared.lock().demand()
    }

    /// This node's answer to a demand, if it has one yet.
    pub fn answer(&mut self, demand: &Demand) -> Option<Signed<Header>> {
        self.shared.lock().answer(demand)
    }
}

impl<T> std::fmt::Debug for Session<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Session").field("rounds", &self.rounds()).field("waiting_for", &self.waiting_for()).finish()
    }
}
