//! Turns consensus's calls into [`Request`]s, and the core's [`Reply`]s into their results.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use std::time::Instant;

use commonware_actor::Feedback;
use commonware_consensus::marshal::Update;
use commonware_consensus::marshal::ancestry::Ancestry;
use commonware_consensus::simplex::types::Context;
use commonware_consensus::{Application, Heightable, Reporter};
use commonware_cryptography::{Digested, Digestible, ed25519};
use commonware_parallel::Sequential;
use commonware_utils::Acknowledgement;
use commonware_utils::acknowledgement::Exact;
use commonware_utils::channel::oneshot;
use commonware_utils::sync::Mutex;
use futures::StreamExt;
use qm_protocol::ordering::{Reply, Request, Witnesses};

use super::{Entry, Hash, Payload, Runtime, Scheme, VIEW_TIMEOUT};

/// The most ancestors that a proposer is shown. Repeating a transaction from an older one does no harm.
const MAX_ANCESTORS: usize = 16;
/// A vote to finalise is nearly always for the last proposal.
const KEPT_PROPOSALS: usize = 4;
/// A validator whose core is more than this many final blocks behind neither proposes nor votes for blocks.
const MAX_LAG_BLOCKS: u64 = 64;
/// One that has voted for none of so many blocks is not taking part.
const MAX_BLOCKS_WITHOUT_A_VOTE: u64 = 128;

/// How a validator is doing in consensus.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    /// Whether it has lately voted to finalise a block.
    pub is_voting: bool,
    /// When it last did, by the machine's clock.
    pub voted: Option<Instant>,
    /// How many times longer than the shortest its timeouts are.
    pub slowdown: u32,
}

/// Where consensus and the core meet. Clones share it, across threads.
pub struct Desk<B>(Arc<Mutex<State<B>>>);

struct State<B> {
    ask: Box<dyn FnMut(Request<B>) + Send>,
    tickets: u64,
    open: BTreeMap<u64, oneshot::Sender<Reply<B>>>,
    /// Blocks that the core has been given and has not stored. Marshal bounds their number.
    unstored: VecDeque<(u64, Exact)>,
    /// The latest blocks that it has made or been asked about, with their hashes and heights.
    proposals: VecDeque<(Hash, u64, Arc<B>)>,
    /// The highest block known to be final.
    tip: Option<u64>,
    /// The view of its finalization.
    tip_view: u64,
    /// The heights after `delivered` that are known to have finalizations of their own.
    finalized: BTreeSet<u64>,
    delivered: u64,
    stored: u64,
    /// How many blocks the core had at this validator's last vote to finalise, and when that was.
    voted_at: Option<(u64, Instant)>,
    slowdown: u32,
    /// Whether this run of consensus has found where it may vote.
    has_entered: bool,
    witnesses: Witnesses,
}

impl<B> State<B> {
    /// The core has every block up to this one.
    fn known(&self) -> u64 {
        self.delivered.max(self.stored)
    }

    fn lags(&self) -> bool {
        self.tip.is_some_and(|tip| tip > self.known() + MAX_LAG_BLOCKS)
    }

    fn give(&mut self, height: u64, block: Option<Arc<B>>) {
        if let Some(block) = block.filter(|_| height > self.stored) {
            (self.ask)(Request::Final { height, block });
        }
    }

    fn acknowledge_stored(&mut self) {
        while let Some((_, ack)) = self.unstored.pop_front_if(|(height, _)| *height <= self.stored) {
            ack.acknowledge();
        }
    }
}

impl<B: Payload> Desk<B> {
    /// `ask` takes a request to the core. It must not block, nor call [`Desk::reply`].
    pub fn new(ask: impl FnMut(Request<B>) + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(State {
            ask: Box::new(ask),
            tickets: 0,
            open: BTreeMap::new(),
            unstored: VecDeque::new(),
            proposals: VecDeque::new(),
            tip: None,
            tip_view: 0,
            finalized: BTreeSet::new(),
            delivered: 0,
            stored: 0,
            voted_at: None,
            slowdown: 1,
            has_entered: false,
            witnesses: Witnesses::default(),
        })))
    }

    /// Takes a reply from the core.
    pub fn reply(&self, reply: Reply<B>) {
        let mut state = self.0.lock();
        match reply {
            Reply::Proposed { ticket, .. } | Reply::Vetted { ticket, .. } => {
                // The view may have ended meanwhile.
                let _ = state.open.remove(&ticket).map(|asker| asker.send(reply));
            }
            Reply::Stored(height) => {
                state.stored = height;
                state.acknowledge_stored();
            }
        }
    }

    /// Takes the core's word of what the nodes have shown it.
    pub fn note_witnesses(&self, witnesses: Witnesses) {
        self.0.lock().witnesses = witnesses;
    }

    pub(super) fn witnesses(&self) -> Witnesses {
        self.0.lock().witnesses
    }

    /// How this validator is doing.
    pub fn standing(&self) -> Standing {
        let state = self.0.lock();
        let is_voting = state.voted_at.is_some_and(|(height, _)| state.known() <= height + MAX_BLOCKS_WITHOUT_A_VOTE);
        Standing { is_voting, voted: state.voted_at.map(|(_, at)| at), slowdown: state.slowdown }
    }

    /// Takes this validator's own vote to finalise. The engine reports one only once it is on disk, and reports no peer's
    /// vote under another's name.
    pub(super) fn note_vote(&self, view: u64, payload: Hash) {
        let state = &mut *self.0.lock();
        state.voted_at = Some((state.known(), Instant::now()));
        if let Some((_, height, block)) = state.proposals.iter().find(|(hash, ..)| *hash == payload).cloned() {
            (state.ask)(Request::Finalising { view, height, block });
        }
    }

    fn note_proposal(&self, entry: &Digested<Entry<B>>) {
        let proposals = &mut self.0.lock().proposals;
        proposals.extend(entry.inner().block.clone().map(|block| (entry.digest(), entry.height().get(), block)));
        proposals.drain(..proposals.len().saturating_sub(KEPT_PROPOSALS));
    }

    pub(super) fn note_slowdown(&self, slowdown: u32) {
        let mut state = self.0.lock();
        state.slowdown = slowdown;
        (state.ask)(Request::Allow(VIEW_TIMEOUT * (slowdown - 1)));
    }

    /// Forgets an earlier run of consensus.
    pub(super) fn reconnect(&self) {
        self.note_slowdown(1);
        let mut state = self.0.lock();
        state.unstored.clear();
        state.finalized.clear();
        (state.tip, state.tip_view, state.delivered, state.voted_at) = (None, 0, 0, None);
        state.has_entered = false;
    }

    pub(super) fn note_entrance(&self) {
        self.0.lock().has_entered = true;
    }

    pub(super) fn has_entered(&self) -> bool {
        self.0.lock().has_entered
    }

    /// Of the blocks with finalizations of their own that have not been delivered, the last up to `height`, and the next.
    pub(super) fn finalized_around(&self, height: u64) -> (Option<u64>, Option<u64>) {
        let finalized = &self.0.lock().finalized;
        (finalized.range(..=height).next_back().copied(), finalized.range(height + 1..).next().copied())
    }

    /// Gives the core a final block that marshal cannot deliver, as it lacks earlier ones.
    pub(super) fn give(&self, entry: &Entry<B>) {
        self.0.lock().give(entry.height().get(), entry.block.clone());
    }

    /// The last block given to the core, and the last that it has stored.
    pub(super) fn heights(&self) -> (u64, u64) {
        let state = self.0.lock();
        (state.delivered, state.stored)
    }

    /// Whether the core has the last block that is known to be final, and that is from this view or a later one.
    pub(super) fn is_caught_up(&self, view: u64) -> bool {
        let state = self.0.lock();
        state.tip_view >= view && state.tip.is_some_and(|tip| tip <= state.known())
    }

    async fn ask(&self, request: impl FnOnce(u64) -> Request<B>) -> Option<Reply<B>> {
        let (sender, receiver) = oneshot::channel();
        {
            let state = &mut *self.0.lock();
            state.open.retain(|_, asker| !asker.is_closed());
            state.tickets += 1;
            state.open.insert(state.tickets, sender);
            (state.ask)(request(state.tickets));
        }
        receiver.await.ok()
    }
}

impl<B> Clone for Desk<B> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Runtime, B: Payload> Application<E> for Desk<B> {
    type SigningScheme = Scheme;
    type Context = Context<Hash, ed25519::PublicKey>;
    type Block = Entry<B>;
    type Input = ();

    async fn propose(
        &mut self,
        _: (E, Self::Context),
        mut ancestry: impl Ancestry<Entry<B>>,
        (): (),
    ) -> Option<Digested<Entry<B>>> {
        if self.0.lock().lags() {
            return None;
        }
        let parent = ancestry.next().await?;
        let pending = parent.height().get().saturating_sub(self.0.lock().known()) as usize;
        let older = ancestry.take(pending.saturating_sub(1).min(MAX_ANCESTORS - 1)).collect::<Vec<_>>().await;
        let ancestors = [&parent].into_iter().chain(&older).take(pending);
        let ancestors = ancestors.filter_map(|entry| entry.inner().block.clone()).collect();
        let Reply::Proposed { block, .. } = self.ask(|ticket| Request::Propose { ticket, ancestors }).await? else {
            return None;
        };
        let entry = Digested::compute(Entry::after(parent.height(), parent.digest(), block)?, &Sequential).await;
        self.note_proposal(&entry);
        Some(entry)
    }

    async fn verify(&mut self, (context, _): (E, Self::Context), ancestry: impl Ancestry<Entry<B>>) -> bool {
        let Some(block) = ancestry.peek().and_then(|entry| entry.inner().block.clone()) else { return false };
        ancestry.peek().into_iter().for_each(|entry| self.note_proposal(entry));
        while self.0.lock().lags() {
            context.sleep(Duration::from_millis(10)).await;
        }
        matches!(self.ask(|ticket| Request::Vet { ticket, block }).await, Some(Reply::Vetted { sound: true, .. }))
    }
}

impl<B: Payload> Reporter for Desk<B> {
    type Activity = Update<Entry<B>>;

    fn report(&mut self, update: Self::Activity) -> Feedback {
        let mut state = self.0.lock();
        match update {
            Update::Tip(round, height, _) => {
                state.tip_view = state.tip_view.max(round.view().get());
                state.tip = state.tip.max(Some(height.get()));
                state.finalized.insert(height.get());
            }
            Update::Block(entry, ack) => {
                let height = entry.height().get();
                state.give(height, entry.inner().block.clone());
                state.finalized = state.finalized.split_off(&(height + 1));
                state.delivered = state.delivered.max(height);
                state.unstored.push_back((height, ack));
                state.acknowledge_stored();
            }
        }
        Feedback::Ok
    }
}
