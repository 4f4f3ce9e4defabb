//! A leader that has withheld a block is not waited for, until one of its blocks comes.
//!
//! Simplex skips only a leader that is silent. One that votes for a block and keeps it would cost a view's timeout in each
//! of its turns. An honest leader whose block was lost loses one more turn at most, as its next block clears it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::marshal::core::DigestFallback;
use commonware_consensus::simplex::types::Context;
use commonware_consensus::types::Round;
use commonware_consensus::{Automaton, CertifiableAutomaton, Handoff};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::channel::oneshot;
use commonware_utils::sync::Mutex;
use futures::future::{Either, select};

use super::blocks::Marshal;
use super::storage::Partitions;
use super::{Hash, Payload, Runtime, VIEW_TIMEOUT};

/// A block that has not come in this time is withheld. One that is only late may still be built on.
const NEVER: Duration = VIEW_TIMEOUT.saturating_mul(4);

type Turn = Context<Hash, PublicKey>;

/// `A`, but for the proposals that it refuses unseen.
pub(super) struct Patience<E, A, B: Payload> {
    /// Its clock is slowed with the timeouts.
    context: Arc<E>,
    inner: A,
    marshal: Marshal<B>,
    /// Of each leader's turns, the latest whose outcome is known, and whether its block was withheld.
    latest: Arc<Mutex<BTreeMap<PublicKey, (Round, bool)>>>,
    #[cfg(any(test, feature = "testing"))]
    journal: String,
}

impl<E, A, B: Payload> Patience<E, A, B> {
    pub fn new(context: E, inner: A, marshal: Marshal<B>, _partitions: &Partitions) -> Self {
        Self {
            context: Arc::new(context),
            inner,
            marshal,
            latest: Arc::default(),
            #[cfg(any(test, feature = "testing"))]
            journal: _partitions.journal(),
        }
    }
}

impl<E, A: Clone, B: Payload> Clone for Patience<E, A, B> {
    fn clone(&self) -> Self {
        Self {
            context: self.context.clone(),
            inner: self.inner.clone(),
            marshal: self.marshal.clone(),
            latest: self.latest.clone(),
            #[cfg(any(test, feature = "testing"))]
            journal: self.journal.clone(),
        }
    }
}

impl<E: Runtime, A: Automaton<Context = Turn, Digest = Hash>, B: Payload> Automaton for Patience<E, A, B> {
    type Context = Turn;
    type Digest = Hash;

    fn propose(&mut self, turn: Turn) -> impl Future<Output = oneshot::Receiver<Hash>> + Send {
        self.inner.propose(turn)
    }

    async fn verify(&mut self, turn: Turn, digest: Hash) -> oneshot::Receiver<bool> {
        let (leader, round, latest) = (turn.leader.clone(), turn.round, self.latest.clone());
        let has_withheld = latest.lock().get(&leader).is_some_and(|&(_, is_withheld)| is_withheld);
        let block = self.marshal.subscribe_by_digest(digest, DigestFallback::Wait);
        self.context.child("block").spawn(move |context| async move {
            let outcome = (round, matches!(select(block, pin!(context.sleep(NEVER))).await, Either::Right(_)));
            latest.lock().entry(leader).and_modify(|known| *known = outcome.max(*known)).or_insert(outcome);
        });
        if !has_withheld {
            return self.inner.verify(turn, digest).await;
        }
        let (verdict, receiver) = oneshot::channel();
        let _ = verdict.send(false);
        receiver
    }
}

impl<E: Runtime, A: CertifiableAutomaton<Context = Turn, Digest = Hash>, B: Payload> CertifiableAutomaton
    for Patience<E, A, B>
{
    fn prepare(&mut self, turn: Turn) -> impl Future<Output = oneshot::Receiver<Handoff<Hash>>> + Send {
        self.inner.prepare(turn)
    }

    async fn certify(&mut self, round: Round, digest: Hash) -> oneshot::Receiver<bool> {
        #[cfg(any(test, feature = "testing"))]
        super::hostile::hold_up_engine(&*self.context, &self.journal).await;
        self.inner.certify(round, digest).await
    }
}
