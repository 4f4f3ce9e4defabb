//! Refusing slots while history that no archive has is about to fill the servers' disks.
//!
//! A server that is [short of room](qm_protocol::Room::Short) says so to the nodes every few seconds. Once more nodes or
//! more validators say so than can be corrupt, each node signs for no packets, and tells the ledger why. That refuses
//! every slot, and history nearly stops growing. The venue can do without fewer servers than that, so they stop no trading.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_primitives::{ClockStep, MAX_CORRUPT, Time};
use qm_protocol::{Message, PacketBatch, Peer, Says};

use crate::context::Context;

const WORD_LASTS: Duration = Duration::from_secs(15);

/// When each server last said that it is short of room.
#[derive(Default)]
pub(crate) struct Shortage(BTreeMap<Peer, Time>);

impl Shortage {
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.0.values_mut());
    }

    pub fn hear(&mut self, cx: &Context, from: Peer) {
        let was_dire = self.is_dire(cx);
        self.0.insert(from, cx.now);
        if !was_dire && self.is_dire(cx) {
            tracing::error!("servers have no room for history that no archive has: taking no packets until they do");
        }
    }

    /// This node is short itself.
    pub fn declare(&mut self, cx: &mut Context) {
        self.hear(cx, Peer::Node(cx.seat));
        cx.send_to_nodes(cx.linked_nodes(), Message::NoRoom);
    }

    /// Whether slots are to be refused.
    pub fn is_dire(&self, cx: &Context) -> bool {
        let short = self.0.iter().filter(|(_, said)| cx.now.since(**said) < WORD_LASTS);
        let nodes = short.clone().filter(|(peer, _)| matches!(peer, Peer::Node(_))).count();
        let (validators, venue) = (short.count() - nodes, &cx.own.venue);
        nodes > MAX_CORRUPT || validators > venue.genesis.validators.len() - venue.quorum()
    }

    /// Tells the ledger why the next slot will be empty, or it would blame the traders.
    pub fn pass(&self, cx: &mut Context) {
        let (ledger, slot) = (cx.ledger, cx.ledger.next_seal());
        let is_news = ledger.schedule().is_some() && !ledger.has_said_no_room(cx.seat, slot);
        if self.is_dire(cx) && is_news && cx.serves(ledger.epoch_of(slot)) {
            cx.say(ledger.epoch_of(slot).epoch, Says::NoRoom(slot));
        }
    }

    /// What the node is to take of a batch.
    pub fn admit(&self, cx: &Context, batch: PacketBatch) -> PacketBatch {
        if self.is_dire(cx) { PacketBatch { packets: Vec::new(), quotes: Vec::new(), ..batch } } else { batch }
    }
}
