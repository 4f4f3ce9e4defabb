//! Getting an epoch's keys from their other holders, and giving them to a node that asks.
//!
//! A node asks if it has lost its disk, was left out of a dealing or cheated in it, or has taken over a seat whose old
//! keys are still in use. The request is signed by the operator that the ledger entitles to them, and names a fresh
//! key. Nodes answer only for epochs that are still in use, so a stolen identity key opens no epoch that has been erased.
//!
//! It also opens what has been left for it on the ledger, as too few of the others may be there to answer.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_ledger::EpochRecord;
use qm_mpc::{ExchangeSecret, Handover, NodeKeys, Pair, PairSecret};
use qm_primitives::{NODES, NodeId, NodeSet, Signed, Time};
use qm_protocol::{KeysWanted, Message, Urgency};

use super::spare;
use crate::chore::Later;
use crate::context::Context;

const ASK_AGAIN: Duration = Duration::from_millis(500);
/// No node is answered more often than this.
const ANSWER_AGAIN: Duration = Duration::from_millis(250);

/// A node that lacks some of an epoch's keys.
pub(super) struct Asking {
    secret: ExchangeSecret,
    pub held: BTreeMap<Pair, PairSecret>,
    ask_at: Option<Time>,
    /// What opens the keys that have been left for it, and the givers whose it has opened.
    spare: Option<Later<Option<Box<ExchangeSecret>>>>,
    opened: NodeSet,
}

impl Asking {
    pub fn new(cx: &mut Context, record: &EpochRecord, held: BTreeMap<Pair, PairSecret>) -> Box<Self> {
        tracing::warn!(epoch = record.epoch.0, "this node lacks some of its keys, and is asking the others for them");
        let (own, left) = (cx.own.clone(), cx.ledger.left_keys(record.epoch, cx.seat).map(|left| left.spare));
        let spare = left.map(|key| cx.disk_chore(Urgency::Now, move || spare::read(&*own.disk, &own.secrets, &key)));
        let secret = ExchangeSecret::from_seed(&cx.random());
        Box::new(Self { secret, held, ask_at: None, spare, opened: NodeSet::EMPTY })
    }

    pub fn on_handover(&mut self, seat: NodeId, record: &EpochRecord, handover: &Handover) {
        self.held.extend(record.keys.iter().flat_map(|public| handover.open(public, seat, &self.secret)));
    }

    fn open_left(&mut self, cx: &Context, record: &EpochRecord) -> Option<()> {
        let (secret, public) = (self.spare.as_ref()?.get()?.as_ref()?, record.keys.as_ref()?);
        for (&giver, handover) in &cx.ledger.left_keys(record.epoch, cx.seat)?.handovers {
            if !self.opened.contains(giver) {
                self.opened.insert(giver);
                self.held.extend(handover.open(public, cx.seat, secret));
            }
        }
        Some(())
    }

    /// Asks until it has all 15.
    pub fn pass(&mut self, cx: &mut Context, record: &EpochRecord) -> Option<NodeKeys> {
        let (own, epoch) = (cx.own.clone(), record.epoch);
        self.open_left(cx, record);
        if let Ok(keys) = NodeKeys::new(cx.seat, record.keys.clone()?, self.held.clone()) {
            tracing::info!(epoch = epoch.0, "this node has been given its keys");
            return Some(keys);
        }
        if cx.repeat(&mut self.ask_at, ASK_AGAIN) {
            let wanted = own.secrets.identity.sign(&own.venue.id, KeysWanted { epoch, key: self.secret.public() });
            cx.send_to_nodes(cx.ledger.latest_epoch().members(), Message::KeysWanted(wanted));
        }
        None
    }
}

/// When each node was last answered.
#[derive(Default)]
pub(super) struct Giving([Option<Time>; NODES]);

impl Giving {
    /// Says whether it has given any. The link's word for who is asking is not enough: the seat may have a new operator.
    pub fn answer<'a>(
        &mut self,
        cx: &mut Context,
        held: impl IntoIterator<Item = (&'a Pair, &'a PairSecret)>,
        node: NodeId,
        wanted: &Signed<KeysWanted>,
    ) -> bool {
        let (last, KeysWanted { epoch, key }) = (&mut self.0[node.index()], wanted.body.clone());
        if last.is_some_and(|at| (at..at + ANSWER_AGAIN).contains(&cx.now)) {
            return false;
        }
        *last = Some(cx.now);
        if cx.ledger.key_holder(epoch, node).is_some_and(|holder| wanted.verify(&cx.own.venue.id, holder).is_ok())
            && let Ok(handover) = Handover::of(cx.ledger.scope(epoch), held, node, &key, &cx.random())
        {
            tracing::warn!(%node, epoch = epoch.0, "handing keys to a node that says it lacks them");
            cx.send_to_nodes(node.into(), Message::Handover(epoch, handover));
            return true;
        }
        false
    }
}
