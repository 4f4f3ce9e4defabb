//! Which peers this node hears. Its receipts say so, and the ledger names crews whose members all hear each other.
//!
//! Silence is counted in this node's own heartbeats, and not in time, so a node that wakes from a pause reads its mail
//! before it gives anyone up. All nodes beat at the same moments, so they notice a split together.

use std::time::Duration;

use qm_mpc::{Crew, Mode};
use qm_primitives::{FULL_CREW, NODES, NodeId, NodeSet, Time};
use qm_protocol::{Message, Says};

use crate::context::Context;

const BEATS_A_SLOT: u32 = 10;
const SHORTEST_BEAT: Duration = Duration::from_millis(100);
/// A peer is unheard once this node has beaten more often than this since its last message.
const MISSED_BEATS: u8 = 8;
/// The same, in a robust run. Then a false alarm costs only a tape, and every moment's doubt costs the traders.
const MISSED_BEATS_IN_A_RUN: u8 = 3;

#[derive(Default)]
pub(crate) struct Heartbeats {
    next_beat: Time,
    beats_since: [u8; NODES],
}

impl Heartbeats {
    /// Any message will do.
    pub fn hear(&mut self, peer: NodeId) {
        self.beats_since[peer.index()] = 0;
    }

    pub fn heard(&self, cx: &Context) -> NodeSet {
        self.heard_within(cx, MISSED_BEATS)
    }

    fn heard_within(&self, cx: &Context, beats: u8) -> NodeSet {
        cx.linked_nodes().iter().filter(|peer| self.beats_since[peer.index()] <= beats).collect()
    }

    pub fn pass(&mut self, cx: &mut Context) {
        let beat_us = (cx.slots(1) / BEATS_A_SLOT).max(SHORTEST_BEAT).as_micros() as u64;
        let next_beat = Time((cx.now.0 + 1).next_multiple_of(beat_us));
        cx.wake_at(next_beat);
        if std::mem::replace(&mut self.next_beat, next_beat) != next_beat {
            self.beats_since = self.beats_since.map(|beats| beats.saturating_add(1));
            cx.send_to_nodes(cx.linked_nodes(), Message::Heartbeat);
        }
        // Another crew can take over without waiting for the next receipts.
        let Some(((_, attempt), last)) = cx.ledger.chain().next().zip(cx.ledger.slots().next_back()) else { return };
        let Crew { members, mode } = attempt.crew;
        let heard = self.heard_within(cx, if mode == Mode::Vouched { MISSED_BEATS_IN_A_RUN } else { MISSED_BEATS });
        // An operator that has lost its seat may still be heard, and does no more work.
        let working = members & cx.ledger.present(attempt.epoch);
        if members.contains(cx.seat) && (heard & working).len() + 1 < members.len().min(FULL_CREW) {
            cx.say(last.epoch, Says::Hears(last.slot, heard));
        }
    }
}
