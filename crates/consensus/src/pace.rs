//! Timeouts that grow until blocks are final, and shrink again.
//!
//! They **double** whenever this validator has given up on more of the last `n` views than can have had a faulty
//! leader, with none of them final. A view that is not final has some honest validator give up on it, or else a faulty
//! one is needed and holds its vote back. So slow disks, slow links and long blocks lengthen them, while a faulty leader
//! does not. In an outage the view stands still, so it doubles them once at most, if it follows a faulty leader's turn.
//!
//! They **shrink** as soon as two blocks have become final within a shorter wait for a leader than the present one.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::SystemTime;

use commonware_actor::Feedback;
use commonware_consensus::simplex::types::{Activity, Attributable};
use commonware_consensus::{Reporter, Viewable};
use commonware_cryptography::certificate::Scheme as _;
use commonware_utils::Participant;
use commonware_utils::sync::Mutex;

use super::clock::Regulator;
use super::{Desk, Hash, LEADER_TIMEOUT, Payload, Runtime, Scheme};

/// How many times longer the timeouts can get. A view may then take 16 s, also just after the cause has gone.
const MAX_SLOWDOWN: u32 = 32;

/// Listens to the engine, sets its clock, and tells the desk how this validator stands. Clones share what they hear.
pub(super) struct Pace<E, B>(Arc<Mutex<State<E, B>>>);

struct State<E, B> {
    /// Its clock is not the one that is slowed.
    context: E,
    regulator: Regulator,
    desk: Desk<B>,
    me: Option<Participant>,
    validators: u64,
    finalized_view: u64,
    /// The latest views after that one on which it has given up.
    given_up: BTreeSet<u64>,
    /// When the last two finalizations came.
    finalized_at: VecDeque<SystemTime>,
}

impl<E: Runtime, B: Payload> Pace<E, B> {
    pub fn new(context: E, regulator: Regulator, desk: Desk<B>, scheme: &Scheme) -> Self {
        Self(Arc::new(Mutex::new(State {
            context,
            regulator,
            desk,
            me: scheme.me().map(|me| me.index()),
            validators: scheme.participants().len() as u64,
            finalized_view: 0,
            given_up: BTreeSet::new(),
            finalized_at: VecDeque::new(),
        })))
    }

    /// Doubles the timeouts, unless they are `most` times their shortest already.
    pub fn slow_down(&self, most: u32) {
        self.0.lock().slow_down(most);
    }
}

impl<E: Runtime, B: Payload> State<E, B> {
    fn gave_up(&mut self, view: u64) {
        if view <= self.finalized_view || !self.given_up.insert(view) {
            return;
        }
        self.given_up.retain(|earlier| earlier + self.validators > view);
        if self.given_up.len() as u64 > (self.validators - 1) / 3 {
            self.slow_down(MAX_SLOWDOWN);
        }
    }

    fn slow_down(&mut self, most: u32) {
        let slowdown = (2 * self.regulator.slowdown()).min(most);
        if slowdown > self.regulator.slowdown() {
            tracing::warn!(
                slowdown,
                "consensus is slow, so its timeouts are longer: check the validators' disks and links"
            );
            self.set(slowdown);
        }
    }

    fn finalized(&mut self, view: u64) {
        if view <= self.finalized_view {
            return;
        }
        self.finalized_view = view;
        self.given_up.retain(|&later| later > view);
        let now = self.context.current();
        self.finalized_at.push_back(now);
        if self.finalized_at.len() > 2
            && let Some(before_last) = self.finalized_at.pop_front()
        {
            let two_blocks = now.duration_since(before_last).unwrap_or_default();
            let enough = two_blocks.as_millis().div_ceil(LEADER_TIMEOUT.as_millis()).max(1);
            if enough < self.regulator.slowdown().into() {
                tracing::info!(slowdown = enough as u32, "consensus is faster again");
                self.set(enough as u32);
            }
        }
    }

    fn set(&mut self, slowdown: u32) {
        self.regulator.set(slowdown);
        self.desk.note_slowdown(slowdown);
    }
}

impl<E, B> Clone for Pace<E, B> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Runtime, B: Payload> Reporter for Pace<E, B> {
    type Activity = Activity<Scheme, Hash>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let mut state = self.0.lock();
        match activity {
            Activity::Nullify(vote) if Some(vote.signer()) == state.me => state.gave_up(vote.view().get()),
            Activity::Finalize(vote) if Some(vote.signer()) == state.me => {
                state.desk.note_vote(vote.view().get(), vote.proposal.payload)
            }
            Activity::Finalization(finalization) => state.finalized(finalization.view().get()),
            _ => {}
        }
        Feedback::Ok
    }
}
