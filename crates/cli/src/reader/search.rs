//! Finds the ledger's tip.
//!
//! A corrupt server can play old blocks at the pace of new ones, and after a set-back their dates are still ahead. So
//! each server is read apart, and the furthest counts, once a quorum of validators have shown a ledger that moves, or else
//! once all have had their time. Fewer may be the corrupt ones, and honest ones whom they feed those blocks.
//!
//! A slowed link makes an honest server's old blocks look new too. So a validator is also asked how far it has got, and
//! does not count as moving until it has been read that far.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Error, Result};
use qm_ledger::Ledger;
use qm_primitives::Time;
use qm_protocol::{Peer, Venue};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use super::pace::Pace;
use super::{SHOW_EVERY, STALL};
use crate::folder::Via;
use crate::observer::{Note, servers, start_observer_of};
use crate::status_line::StatusLine;

/// A server that is still sending old blocks after this long counts as out of reach.
const LONGEST_SEARCH: Duration = Duration::from_secs(120);
/// A validator has no answer until it has had a block that is short enough to show.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// How far a server's blocks go.
#[derive(Clone)]
pub struct End {
    pub ledger: Ledger,
    /// No more came. Otherwise they were coming at the pace of new ones.
    pub is_stalled: bool,
}

/// Dropping it ends its readings.
pub struct Search {
    /// Of the readings that have ended.
    pub furthest: End,
    readings: JoinSet<(Peer, Result<End>)>,
    /// The highest block of any reading so far.
    progress: Arc<AtomicU64>,
    /// How many validators have had blocks and been read to their end, and how many of those showed a ledger that moves.
    answered: usize,
    moving: usize,
    until: Instant,
    failure: Option<Error>,
}

fn is_validator(server: &Peer) -> bool {
    matches!(server, Peer::Validator(_))
}

impl Search {
    /// Asks the validators for what comes after this ledger.
    pub fn of_validators(from: Ledger, via: &Via) -> Self {
        Self::new(from).asking(is_validator, via)
    }

    /// Asks the relays too.
    pub fn of_all_servers(venue: &Arc<Venue>) -> Self {
        Self::new(Ledger::new(venue.clone())).asking(|_| true, &Via::new())
    }

    fn new(ledger: Ledger) -> Self {
        Self {
            furthest: End { ledger, is_stalled: true },
            readings: JoinSet::new(),
            progress: Arc::default(),
            answered: 0,
            moving: 0,
            until: Instant::now() + LONGEST_SEARCH,
            failure: None,
        }
    }

    fn asking(mut self, is_asked: impl Fn(&Peer) -> bool, via: &Via) -> Self {
        let from = &self.furthest.ledger;
        for server in servers(from.venue()).map(|(server, _)| server).filter(is_asked) {
            let reading = read(server, from.clone(), via.clone(), self.progress.clone());
            self.readings.spawn(async move { (server, reading.await) });
        }
        self
    }

    /// Among so many validators, an honest one has signed the latest block.
    fn quorum(&self) -> usize {
        self.furthest.ledger.venue().quorum()
    }

    /// Whether the furthest is the tip of a ledger that moves. Corrupt validators can hide only the few blocks that they
    /// alone can certify.
    pub fn is_borne_out(&self) -> bool {
        self.moving >= self.quorum() && !self.furthest.is_stalled
    }

    /// The same if one honest server is in reach. That may be one whose reading was cut off.
    pub fn is_unopposed(&self) -> bool {
        self.is_borne_out() || (self.readings.is_empty() && !self.furthest.is_stalled)
    }

    /// The highest block that has come, even in a reading that was cut off.
    pub fn height(&self) -> u64 {
        self.progress.load(Relaxed).max(self.furthest.ledger.height())
    }

    /// It is safe to cancel.
    pub async fn finish(&mut self) {
        while self.moving < self.quorum()
            && let Ok(Some(reading)) = timeout_at(self.until, self.readings.join_next()).await
        {
            match reading {
                Ok((server, Ok(end))) => self.take(server, end),
                Ok((_, Err(failure))) => self.failure = Some(failure),
                Err(panic) => self.failure = Some(panic.into()),
            }
        }
        self.readings.abort_all();
    }

    /// The same, and shows how far it has got.
    pub async fn finish_with_progress(&mut self) {
        let mut status = StatusLine::default();
        while timeout(SHOW_EVERY, self.finish()).await.is_err() {
            status.show(&format!("reading the ledger: block {}", self.height()));
        }
    }

    /// The furthest, unless a reading failed, as by a block that this release applies otherwise.
    pub fn end(&mut self) -> Result<End> {
        self.failure.take().map_or_else(|| Ok(self.furthest.clone()), Err)
    }

    fn take(&mut self, server: Peer, end: End) {
        if is_validator(&server) && end.ledger.height() > 0 {
            self.answered += 1;
            self.moving += usize::from(!end.is_stalled);
        }
        if self.answered > self.furthest.ledger.venue().genesis.validators.len() - self.quorum() {
            self.until = self.until.min(Instant::now() + STALL);
        }
        // A ledger does not move if an honest server has nothing after the same block.
        let rank = |end: &End| (end.ledger.height(), end.is_stalled);
        if rank(&end) > rank(&self.furthest) {
            self.furthest = end;
        }
    }
}

async fn read(server: Peer, mut ledger: Ledger, via: Via, progress: Arc<AtomicU64>) -> Result<End> {
    let mut observer = start_observer_of(server, ledger.clone(), via)?;
    let (mut pace, began, started) = (Pace::default(), Time::now(), Instant::now());
    let (mut latest, mut ask_at) = ((!is_validator(&server)).then_some(0), started);
    while let Ok(note) = timeout(STALL, observer.report()).await {
        ledger = match note? {
            Note::Block(followed) => followed.1,
            Note::Latest(height) => {
                latest.get_or_insert(height);
                continue;
            }
            _ => continue,
        };
        progress.fetch_max(ledger.height(), Relaxed);
        if latest.is_none() && ask_at <= Instant::now() {
            ask_at = Instant::now() + ASK_EVERY;
            // If it has halted, its next report says why.
            _ = observer.notes().send(Note::AskLatest(server)).await;
        }
        let keeps_pace = pace.has_caught_up(ledger.time(), started.elapsed(), began);
        if keeps_pace && latest.is_some_and(|latest| latest <= ledger.height()) {
            return Ok(End { ledger, is_stalled: false });
        }
    }
    Ok(End { ledger, is_stalled: true })
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_protocol::ValidatorId;

    use super::*;

    /// After how many seconds a validator's reading ends, at which block, and whether that has stalled.
    type Reading = (u64, u64, bool);
    const DOWN: Reading = (15, 0, true);
    const STALLED: Reading = (15, 9, true);
    const MOVING: Reading = (1, 9, false);
    /// As that of one that sends an old block every 14 s.
    const ENDLESS: Reading = (1_000_000, 3, true);

    async fn finished(readings: [Reading; 4]) -> Search {
        let mut stage = Stage::new(|_| {});
        let mut ledgers = vec![Ledger::new(stage.venue.clone())];
        while ledgers.len() < 10 {
            stage.block(Vec::new());
            ledgers.push(stage.ledger.clone());
        }
        let mut search = Search::new(ledgers[0].clone());
        for (id, (seconds, height, is_stalled)) in (0..).zip(readings) {
            let end = End { ledger: ledgers[height as usize].clone(), is_stalled };
            search.readings.spawn(async move {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                (Peer::Validator(ValidatorId(id)), Ok(end))
            });
        }
        search.finish().await;
        search
    }

    /// Gives the same of the search, and whether it is borne out.
    async fn search(readings: [Reading; 4]) -> (Reading, bool) {
        let started = Instant::now();
        let mut search = finished(readings).await;
        let End { ledger, is_stalled } = search.end().unwrap();
        ((started.elapsed().as_secs(), ledger.height(), is_stalled), search.is_borne_out())
    }

    #[tokio::test(start_paused = true)]
    async fn validators_that_are_down_cost_no_time() {
        assert_eq!(search([DOWN, MOVING, MOVING, MOVING]).await, (MOVING, true));
        assert_eq!(search([ENDLESS, MOVING, MOVING, MOVING]).await, (MOVING, true));
        assert_eq!(search([DOWN, DOWN, STALLED, STALLED]).await, (STALLED, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_keeps_sending_old_blocks_keeps_nobody_waiting_for_long() {
        assert_eq!(search([ENDLESS, DOWN, STALLED, STALLED]).await, ((30, 9, true), false));
        assert_eq!(search([ENDLESS, DOWN, DOWN, STALLED]).await, ((120, 9, true), false));
    }

    #[tokio::test(start_paused = true)]
    async fn one_validator_neither_hurries_a_search_nor_makes_a_stalled_ledger_move() {
        assert_eq!(search([(0, 3, false), DOWN, (100, 9, false), (100, 9, false)]).await, ((100, 9, false), true));
        assert_eq!(search([MOVING, DOWN, DOWN, STALLED]).await, (STALLED, false));
        assert_eq!(search([MOVING, DOWN, DOWN, DOWN]).await, ((15, 9, false), false));
    }

    #[tokio::test(start_paused = true)]
    async fn nor_with_an_honest_one_that_it_keeps_behind() {
        let old = (0, 3, false);
        assert_eq!(search([old, old, DOWN, (10, 9, false)]).await, ((10, 9, false), true));
        assert_eq!(search([old, old, DOWN, DOWN]).await, ((15, 3, false), false));
    }

    #[tokio::test(start_paused = true)]
    async fn nor_does_its_word_stand_because_a_slow_reading_was_cut_off() {
        assert!(!finished([(0, 3, false), DOWN, DOWN, (200, 9, false)]).await.is_unopposed());
        assert!(finished([MOVING, DOWN, DOWN, DOWN]).await.is_unopposed());
        assert!(!finished([MOVING, MOVING, DOWN, ENDLESS]).await.is_unopposed());
        assert!(finished([MOVING, MOVING, MOVING, ENDLESS]).await.is_unopposed());
    }
}
