//! Which peers this node hears. Its receipts say so, and the ledger names crews whose members all hear each other.
//!
//! Silence is counted in this node's own heartbeats, and not in time, so a node that wakes from a pause reads its mail
//! before it gives anyone up.

use std::time::Duration;

use qm_primitives::{NODES, NodeId, NodeSet, Time};
use qm_protocol::Message;

use crate::context::Context;

const BEATS_A_SLOT: u32 = 4;
const SHORTEST_BEAT: Duration = Duration::from_millis(125);
/// A peer is unheard once this node has beaten more often than this since its last message.
const MISSED_BEATS: u8 = 3;

#[derive(Default)]
pub(crate) struct Heartbeats {
    beat_at: Option<Time>,
    beats_since: [u8; NODES],
}

impl Heartbeats {
    /// Any message will do.
    pub fn hear(&mut self, peer: NodeId) {
        self.beats_since[peer.index()] = 0;
    }

    pub fn heard(&self, cx: &Context) -> NodeSet {
        cx.linked_nodes().iter().filter(|peer| self.beats_since[peer.index()] <= MISSED_BEATS).collect()
    }

    pub fn pass(&mut self, cx: &mut Context) {
        if cx.repeat(&mut self.beat_at, (cx.slots(1) / BEATS_A_SLOT).max(SHORTEST_BEAT)) {
            self.beats_since = self.beats_since.map(|beats| beats.saturating_add(1));
            cx.send_to_nodes(cx.linked_nodes(), Message::Heartbeat);
        }
    }
}
