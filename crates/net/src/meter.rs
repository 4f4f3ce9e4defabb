//! What a shell has sent and received.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use prometheus_client::registry::Registry;
use qm_market::Slot;
use qm_protocol::Message;

use crate::Traces;

/// A peer may name any slot, so the table needs a bound.
const MAX_SLOTS: usize = 4096;

/// The messages that belong to one slot, by [`Message::counted_under`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct SlotTraffic {
    pub messages_in: u64,
    pub bytes_in: u64,
    pub messages_out: u64,
    pub bytes_out: u64,
}

impl AddAssign for SlotTraffic {
    fn add_assign(&mut self, other: Self) {
        self.messages_in += other.messages_in;
        self.bytes_in += other.bytes_in;
        self.messages_out += other.messages_out;
        self.bytes_out += other.bytes_out;
    }
}

/// What one frame adds to a slot's traffic.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    slot: Slot,
    messages: usize,
    bytes: usize,
}

impl Share {
    pub fn of(message: &Message, frame_bytes: usize) -> Option<Self> {
        message.counted_under().map(|(slot, messages)| Self {
            slot,
            messages,
            bytes: message.counted_bytes(frame_bytes),
        })
    }
}

/// Counters, shared by its clones. Bytes are those of frames, before TLS adds about 0.15%.
#[derive(Clone, Debug, Default)]
pub struct Meter {
    /// Where the latest slots' time went.
    pub traces: Traces,
    sent_bytes: Counter,
    received_bytes: Counter,
    pub(crate) peers: Gauge,
    pub(crate) guests: Gauge,
    pub(crate) links_lost: Counter,
    pub(crate) callers_refused: Counter,
    messages_unread: Counter,
    pub(crate) workers: Gauge,
    pub(crate) write_window: Gauge,
    pub(crate) writes_lost: Counter,
    by_slot: Arc<Mutex<BTreeMap<Slot, SlotTraffic>>>,
}

impl Meter {
    /// Everything sent so far, whether or not it belongs to a slot.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.get()
    }

    /// Counts bytes that the process sent on links of another kind.
    pub fn add_sent(&self, bytes: usize) {
        self.sent(None, bytes, 1);
    }

    /// How many links to named peers are up.
    pub fn peers(&self) -> usize {
        self.peers.get().try_into().unwrap_or(0)
    }

    /// The traffic since the last call.
    pub fn take_traffic(&self) -> BTreeMap<Slot, SlotTraffic> {
        std::mem::take(&mut self.by_slot.lock())
    }

    /// Adds the counters to a process's metrics.
    pub fn register(&self, registry: &mut Registry) {
        registry.register("sent_bytes", "Bytes of frames sent", self.sent_bytes.clone());
        registry.register("received_bytes", "Bytes of frames received", self.received_bytes.clone());
        registry.register("peers", "Links up to nodes, relays, validators and named archives", self.peers.clone());
        registry.register("guests", "Links up to other callers", self.guests.clone());
        registry.register("links_lost", "Links that have ended", self.links_lost.clone());
        registry.register("callers_refused", "Calls that did not become links", self.callers_refused.clone());
        registry.register(
            "messages_unread",
            "Messages of a kind or length that their sender may not send",
            self.messages_unread.clone(),
        );
        registry.register("workers", "Workers running", self.workers.clone());
        registry.register("write_window", "Writes to guests that may be on their way", self.write_window.clone());
        registry.register("writes_lost", "Writes to clients that had to be sent again", self.writes_lost.clone());
    }

    /// A frame has been queued on so many links.
    pub(crate) fn sent(&self, under: Option<Share>, bytes: usize, links: usize) {
        self.sent_bytes.inc_by((bytes * links) as u64);
        if let Some(Share { slot, messages, bytes }) = under.filter(|_| links > 0) {
            let bytes_out = (bytes * links) as u64;
            self.add(slot, SlotTraffic { messages_out: (messages * links) as u64, bytes_out, ..Default::default() });
        }
    }

    pub(crate) fn received(&self, under: Option<Share>, bytes: usize) {
        self.received_bytes.inc_by(bytes as u64);
        if let Some(Share { slot, messages, bytes }) = under {
            self.add(slot, SlotTraffic { messages_in: messages as u64, bytes_in: bytes as u64, ..Default::default() });
        }
    }

    pub(crate) fn unread(&self, bytes: usize) {
        self.messages_unread.inc();
        self.received(None, bytes);
    }

    fn add(&self, slot: Slot, traffic: SlotTraffic) {
        let mut by_slot = self.by_slot.lock();
        *by_slot.entry(slot).or_default() += traffic;
        if by_slot.len() > MAX_SLOTS {
            by_slot.pop_first();
        }
    }
}
