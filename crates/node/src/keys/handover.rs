//! Getting an epoch's keys back from the other nodes, and giving them to one that asks.
//!
//! A request is signed by the operator who held the seat in that epoch, and names a key that is new in this life. Nodes
//! answer only for epochs that are still in use, so a stolen identity key opens no epoch that has been erased.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_ledger::EpochRecord;
use qm_mpc::{ExchangeSecret, Handover, NodeKeys, Pair, PairSecret};
use qm_primitives::{NODES, NodeId, Signed, Time};
use qm_protocol::{KeysWanted, Message, Urgency};

use super::epoch_key;
use crate::context::Context;

const ASK_AGAIN: Duration = Duration::from_millis(500);
/// No node is answered more often than this.
const ANSWER_AGAIN: Duration = Duration::from_millis(250);

/// A node that has lost an epoch's keys.
pub(super) struct Asking {
    secret: ExchangeSecret,
    received: BTreeMap<Pair, PairSecret>,
    ask_at: Option<Time>,
}

impl Asking {
    pub fn new(cx: &Context, record: &EpochRecord) -> Self {
        tracing::warn!(epoch = record.epoch.0, "this node has lost its keys, and is asking the others for them");
        let secret = ExchangeSecret::from_seed(&cx.own.random(&("keys wanted", record.epoch)));
        Self { secret, received: BTreeMap::new(), ask_at: None }
    }

    pub fn on_handover(&mut self, seat: NodeId, record: &EpochRecord, handover: &Handover) {
        self.received.extend(record.keys.iter().flat_map(|public| handover.open(public, seat, &self.secret)));
    }

    /// Asks until it has all 15. It then files them, or one lost disk after another would leave nobody to ask.
    pub fn pass(&mut self, cx: &mut Context, record: &EpochRecord) -> Option<NodeKeys> {
        let (own, epoch) = (cx.own.clone(), record.epoch);
        if let Ok(keys) = NodeKeys::new(cx.seat, record.keys.clone()?, self.received.clone()) {
            tracing::info!(epoch = epoch.0, "this node has its keys back");
            let filed = keys.clone();
            cx.disk_chore(Urgency::Now, move || epoch_key::file_keys(&own, epoch, &filed));
            return Some(keys);
        }
        if cx.repeat(&mut self.ask_at, ASK_AGAIN) {
            let wanted = own.secrets.identity.sign(&own.venue.id, KeysWanted { epoch, key: self.secret.public() });
            cx.send_to_nodes(record.members(), Message::KeysWanted(wanted));
        }
        None
    }
}

/// When each node was last answered.
#[derive(Default)]
pub(super) struct Giving([Option<Time>; NODES]);

impl Giving {
    /// The link's word for who is asking is not enough: the seat may have a new operator.
    pub fn answer(
        &mut self,
        cx: &mut Context,
        record: &EpochRecord,
        keys: &NodeKeys,
        node: NodeId,
        wanted: &Signed<KeysWanted>,
    ) {
        let (last, operator) = (&mut self.0[node.index()], &record.nodes[node.index()]);
        if last.is_some_and(|at| (at..at + ANSWER_AGAIN).contains(&cx.now)) {
            return;
        }
        *last = Some(cx.now);
        if record.members().contains(node)
            && wanted.verify(&cx.own.venue.id, &operator.endpoint.key).is_ok()
            && let Ok(handover) = Handover::new(keys, node, &wanted.body.key, &cx.own.random(&"handover"))
        {
            tracing::warn!(%node, epoch = record.epoch.0, "handing keys back to a node that says it has lost them");
            cx.send_to_nodes(node.into(), Message::Handover(record.epoch, handover));
        }
    }
}
