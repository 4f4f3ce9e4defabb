//! Transactions that wait for a block.
//!
//! Each sender has a queue of its own with a bound of its own, and a block takes from the queues in turn, so nobody can
//! crowd out a node. All guests count as one sender. A transaction leaves when it is in a final block, and not when it
//! is proposed, so none is lost with a block that fails.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qm_primitives::Digest;
use qm_protocol::{FalseProof, Peer, Transaction};

/// The most that one sender may have waiting, and the most that a block takes.
pub(crate) const QUEUE_BYTES: usize = Transaction::MAX_BYTES;
/// What a transaction is counted as, at least, for the work of checking it.
const LEAST_BYTES: usize = 4 << 10;
/// So the most transactions that a block takes.
#[cfg(test)]
pub(crate) const MAX_IN_A_BLOCK: usize = QUEUE_BYTES / LEAST_BYTES;

struct Waiting {
    id: Digest,
    transaction: Transaction,
    bytes: usize,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Waiting>,
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct Pool {
    queues: BTreeMap<Peer, Queue>,
    ids: BTreeSet<Digest>,
    /// The ones that somebody is waiting for.
    urgent: BTreeSet<Digest>,
}

/// Nothing depends on references, an indication or a late receipt before the next seal, so they are not worth a block.
fn is_urgent(transaction: &Transaction) -> bool {
    !matches!(transaction, Transaction::References(_) | Transaction::Indication(_) | Transaction::LateReceipt(_))
}

/// A finding on a false proof can be longer than all else that a block takes. It counts as over half, so one fits.
pub(crate) fn weight(transaction: &Transaction) -> usize {
    let bytes = borsh::object_length(transaction).unwrap_or(usize::MAX).max(LEAST_BYTES);
    let is_excused = transaction.false_proof().is_some() && bytes <= FalseProof::MAX_BYTES + LEAST_BYTES;
    if is_excused { bytes.min(QUEUE_BYTES / 2 + 1) } else { bytes }
}

impl Pool {
    pub fn contains(&self, id: &Digest) -> bool {
        self.ids.contains(id)
    }

    /// Does nothing if it is there already, or if its sender's queue is full. Senders try again.
    pub fn add(&mut self, peer: Peer, id: Digest, transaction: Transaction) {
        let (queue, bytes) = (self.queues.entry(peer.payer()).or_default(), weight(&transaction));
        if bytes <= QUEUE_BYTES - queue.bytes && self.ids.insert(id) {
            if is_urgent(&transaction) {
                self.urgent.insert(id);
            }
            queue.bytes += bytes;
            queue.waiting.push_back(Waiting { id, transaction, bytes });
        }
    }

    pub fn remove(&mut self, ids: &BTreeSet<Digest>) {
        if ids.is_disjoint(&self.ids) {
            return;
        }
        self.ids.retain(|id| !ids.contains(id));
        self.urgent.retain(|id| !ids.contains(id));
        for queue in self.queues.values_mut() {
            queue.waiting.retain(|waiting| !ids.contains(&waiting.id));
            queue.bytes = queue.waiting.iter().map(|waiting| waiting.bytes).sum();
        }
    }

    pub fn has_urgent(&self, proposed: &BTreeSet<Digest>) -> bool {
        !self.urgent.is_subset(proposed)
    }

    /// A block's worth of those that are not `proposed` already. Each sender's stay in order.
    pub fn choose(&self, proposed: &BTreeSet<Digest>) -> Vec<Transaction> {
        let queues = self.queues.values().map(|queue| queue.waiting.iter().filter(|it| !proposed.contains(&it.id)));
        let mut queues: VecDeque<_> = queues.collect();
        let (mut chosen, mut room) = (Vec::new(), QUEUE_BYTES);
        while let Some(mut queue) = queues.pop_front() {
            if let Some(waiting) = queue.next().filter(|waiting| waiting.bytes <= room) {
                room -= waiting.bytes;
                chosen.push(waiting.transaction.clone());
                queues.push_back(queue);
            }
        }
        chosen
    }
}
