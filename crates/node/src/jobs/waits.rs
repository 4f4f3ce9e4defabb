//! How long a member has been kept waiting in one job, and by whom. Time spent on its own work is not counted.
//!
//! Members that are short of cores wait for each other in proportion. So in a background job a member's allowance grows with
//! the time that its own part has taken, which no peer can lengthen.

use std::time::Duration;

use qm_primitives::{NODES, NodeId, NodeSet, Time};
use qm_protocol::Urgency;

/// No one wait counts for more than this share of the allowance, so a node that wakes from a pause reads its mail before
/// it blames anyone.
const STEPS: u32 = 8;

/// A background job has several times a run's hops, and long rounds, so it may wait so many times as long for them.
const BACKGROUND_RUNS: u32 = 16;

/// A member of a background job may wait so many times as long as it has worked.
const WAITS_PER_WORK: u32 = 2;

/// How much longer this node waited than it computed in each of its last three runs. That shows how far away its peers are.
/// Slow machines wait for each other too, but have no stock to spare for a member that drags.
#[derive(Default)]
pub(super) struct Distance([Option<Duration>; 3]);

impl Distance {
    pub fn note(&mut self, waited: Duration) {
        self.0 = [self.0[1], self.0[2], Some(waited)];
    }

    /// A background job's allowance, which is at least the ledger's, and at most twice that.
    pub fn stretch(&self, allowance: Duration) -> Duration {
        let least = self.0.into_iter().flatten().min().unwrap_or_default();
        (least * BACKGROUND_RUNS).clamp(allowance, allowance * 2)
    }
}

pub(super) struct Waits {
    allowance: Duration,
    urgency: Urgency,
    /// Since when the session has been at work.
    working: Option<Time>,
    worked: Duration,
    has_told_of_labour: bool,
    is_spent: bool,
    /// Since when the session has been idle, and for want of whom.
    idle: Option<(Time, NodeSet)>,
    /// Since when it has had all that it could be sent, and still could not go on.
    deadlocked: Option<Time>,
    total: Duration,
    by_peer: [Duration; NODES],
}

impl Waits {
    pub fn new(allowance: Duration, urgency: Urgency) -> Self {
        Self {
            allowance,
            urgency,
            working: None,
            worked: Duration::ZERO,
            has_told_of_labour: false,
            is_spent: false,
            idle: None,
            deadlocked: None,
            total: Duration::ZERO,
            by_peer: Default::default(),
        }
    }

    pub fn begin(&mut self, now: Time, awaited: NodeSet, is_deadlocked: bool) {
        self.deadlocked = is_deadlocked.then(|| self.deadlocked.unwrap_or(now));
        self.idle = (!self.is_spent).then_some((now, awaited));
        self.working = None;
    }

    /// True once, when a background job's own work has taken as long as the allowance.
    pub fn take_labour(&mut self) -> bool {
        self.worked >= self.allowance && !std::mem::replace(&mut self.has_told_of_labour, true)
    }

    /// Ends the wait, if there is one. If that spends the allowance, gives those who are to blame.
    pub fn end(&mut self, now: Time) -> Option<NodeSet> {
        if let Some(since) = self.working.replace(now).filter(|_| self.urgency == Urgency::Background) {
            // Any longer step was a pause.
            self.worked += now.since(since).min(self.allowance * 3 / 4);
        }
        let (since, awaited) = self.idle.take()?;
        let waited = now.since(since).min(self.allowance / STEPS);
        self.total += waited;
        awaited.iter().for_each(|peer| self.by_peer[peer.index()] += waited);
        // Others that were told the truth would have gone on by now.
        self.is_spent = self.deadlocked.is_some_and(|since| now.since(since) >= self.allowance / STEPS)
            || self.total >= self.stretched();
        self.is_spent.then(|| self.awaited())
    }

    fn stretched(&self) -> Duration {
        self.allowance.max(self.worked * WAITS_PER_WORK)
    }

    /// The peers that have taken a good part of the allowance.
    pub fn awaited(&self) -> NodeSet {
        NodeId::all().filter(|peer| self.by_peer[peer.index()] >= self.stretched() / 3).collect()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.idle.map(|(since, _)| since + (self.stretched() - self.total).min(self.allowance / STEPS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allowance_follows_the_least_of_the_last_three_runs_and_is_at_most_doubled() {
        let (mut distance, ms) = (Distance::default(), Duration::from_millis);
        assert_eq!(distance.stretch(ms(3000)), ms(3000));
        for (waited, allowance) in [(300, 4800), (20, 3000), (2000, 3000), (2000, 3000), (2000, 6000)] {
            distance.note(ms(waited));
            assert_eq!(distance.stretch(ms(3000)), ms(allowance));
        }
    }
}
