//! How a run's time divides between computing and waiting, for the slot's trace.
//!
//! Each wait is charged whole to the peer whose message ended it, so the charges add up to the time spent waiting, and a
//! slow peer that the run did not need is charged nothing.

use std::time::Duration;

use qm_primitives::{NODES, NodeId, Time};
use qm_protocol::Step;

#[derive(Default)]
pub(super) struct Stopwatch {
    started: Option<Time>,
    idle_since: Option<Time>,
    rounds: u32,
    /// The wait in the current round, and the peer that was last heard.
    current: Duration,
    last_heard: Option<NodeId>,
    longest: Duration,
    by_peer: [Duration; NODES],
}

impl Stopwatch {
    /// The worker has had an event, which may be a peer's message. The run has by now entered so many rounds.
    pub fn note(&mut self, now: Time, from: Option<NodeId>, rounds: u32, is_idle: bool) {
        self.started.get_or_insert(now);
        let idle_since = std::mem::replace(&mut self.idle_since, is_idle.then_some(now));
        self.current += idle_since.map_or(Duration::ZERO, |since| now.since(since));
        self.last_heard = from.or(self.last_heard);
        if std::mem::replace(&mut self.rounds, rounds) < rounds {
            self.lap();
        }
    }

    fn lap(&mut self) {
        if let Some(peer) = self.last_heard {
            let wait = std::mem::take(&mut self.current);
            self.by_peer[peer.index()] += wait;
            self.longest = self.longest.max(wait);
        }
    }

    pub fn stop(mut self, now: Time) -> impl Iterator<Item = (Step, Duration)> {
        self.lap();
        let (total, waiting) = (now.since(self.started.unwrap_or(now)), self.by_peer.iter().sum());
        [(Step::Computing, total.saturating_sub(waiting)), (Step::Waiting, waiting), (Step::LongestWait, self.longest)]
            .into_iter()
            .chain(NodeId::all().map(Step::WaitingFor).zip(self.by_peer))
    }
}
