//! What followers may cost a validator: so many bytes a second of its link, and one read of its disk at a time.
//!
//! All guests have one feed between them. A feed outlasts its links, so hanging up and calling again gains nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_primitives::{ClockStep, Time};
use qm_protocol::{Peer, Rate};

/// In megabytes a second. Traders may be waiting for a node or a relay. Any other is kept well under the manual's link.
const URGENT_RATE: u64 = 100;
const USUAL_RATE: u64 = 25;
/// How far a feed may run ahead of its rate.
const BURST: Duration = Duration::from_millis(20);
/// The least that a block takes of a feed, for the work of checking it, and what a read takes besides what it finds.
const BLOCK_TIME: Duration = Duration::from_micros(163);
const READ_TIME: Duration = Duration::from_micros(2600);
/// For the blocks that guests are sent the moment that they are certified.
const GUESTS_AT_TIP: Rate = Rate::new(10, Duration::from_secs(1));

pub(crate) struct Feeds {
    /// By payer.
    feeds: BTreeMap<Peer, Feed>,
    guests_at_tip: Rate,
}

struct Feed {
    rate: Rate,
    is_reading: bool,
}

fn megabytes_a_second(peer: Peer) -> u64 {
    if matches!(peer, Peer::Node(_) | Peer::Relay(_)) { URGENT_RATE } else { USUAL_RATE }
}

/// What a peer's feed carries in this time.
fn bytes_in(peer: Peer, time: Duration) -> usize {
    time.as_micros() as usize * megabytes_a_second(peer) as usize
}

impl Default for Feeds {
    fn default() -> Self {
        Self { feeds: BTreeMap::new(), guests_at_tip: GUESTS_AT_TIP }
    }
}

impl Feeds {
    fn of(&mut self, peer: Peer) -> &mut Feed {
        let unused = Feed { rate: Rate::new(megabytes_a_second(peer), BURST), is_reading: false };
        self.feeds.entry(peer.payer()).or_insert(unused)
    }

    /// When a follower that is behind may next be fed. `None` until its feed's read has ended.
    pub fn next_turn(&self, peer: Peer) -> Option<Time> {
        self.feeds.get(&peer.payer()).map_or(Some(Time(0)), |feed| (!feed.is_reading).then(|| feed.rate.paid_at()))
    }

    pub fn charge(&mut self, now: Time, peer: Peer, bytes: usize) {
        self.of(peer).rate.charge(now, bytes.max(bytes_in(peer, BLOCK_TIME)));
    }

    /// Whether a follower at the tip is sent a new block at once. A guest that is not has fallen behind.
    pub fn afford_at_tip(&mut self, now: Time, peer: Peer, bytes: usize) -> bool {
        !matches!(peer, Peer::Guest(_)) || self.guests_at_tip.afford(now, bytes)
    }

    pub fn begin_read(&mut self, now: Time, peer: Peer) {
        self.charge(now, peer, bytes_in(peer, READ_TIME));
        self.of(peer).is_reading = true;
    }

    pub fn end_read(&mut self, peer: Peer) {
        self.of(peer).is_reading = false;
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        self.feeds.values_mut().for_each(|feed| feed.rate.clock_set(step));
        self.guests_at_tip.clock_set(step);
    }
}
