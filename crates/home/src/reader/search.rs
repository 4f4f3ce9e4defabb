//! Finds the ledger's tip.
//!
//! A corrupt server can play old blocks at the pace of new ones, and after a set-back their dates are still ahead. So
//! each server is read apart, and the furthest counts, once a quorum of validators have shown a ledger that moves, or else
//! once all have had their time. Fewer may be the corrupt ones, and honest ones whom they feed those blocks.
//!
//! A slowed link makes an honest server's old blocks look new too, and so do signatures that a corrupt validator hands out
//! late. So each validator is also asked how far it has signed, and counts only once the ledger has been read that far.
//! The answer is signed, and repeats a nonce, so a relay can pass it on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Error, Result};
use qm_ledger::Ledger;
use qm_primitives::{Digest, Signed, Time};
use qm_protocol::{Peer, Reached, ValidatorId, Venue};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use super::pace::Pace;
use super::{SHOW_EVERY, STALL};
use crate::folder::Via;
use crate::observer::{Note, servers, start_observer_of};
use crate::status_line::StatusLine;

/// A server that is still sending old blocks after this long counts as out of reach.
const LONGEST_SEARCH: Duration = Duration::from_secs(120);
/// A validator that has just started has no answer yet.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// How far a server's blocks go.
#[derive(Clone)]
pub struct End {
    pub ledger: Ledger,
    /// No more came. Otherwise they were coming at the pace of new ones.
    pub is_stalled: bool,
}

/// The validators that had signed nothing after the last block of a ledger that moves.
type Vouchers = BTreeSet<ValidatorId>;

/// Dropping it ends its readings.
pub struct Search {
    /// Of the readings that have ended.
    pub furthest: End,
    readings: JoinSet<(Peer, Result<(End, Vouchers)>)>,
    /// The highest block of any reading so far.
    progress: Arc<AtomicU64>,
    /// How many validators have had blocks and been read to their end.
    answered: usize,
    vouchers: Vouchers,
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
            vouchers: Vouchers::new(),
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

    /// Whether the furthest is the tip of a ledger that moves. No later block had a certificate when the search began.
    pub fn is_borne_out(&self) -> bool {
        self.vouchers.len() >= self.quorum() && !self.furthest.is_stalled
    }

    /// The highest block that has come, even in a reading that was cut off.
    pub fn height(&self) -> u64 {
        self.progress.load(Relaxed).max(self.furthest.ledger.height())
    }

    /// It is safe to cancel.
    pub async fn finish(&mut self) {
        while self.vouchers.len() < self.quorum()
            && let Ok(Some(reading)) = timeout_at(self.until, self.readings.join_next()).await
        {
            match reading {
                Ok((server, Ok((end, vouchers)))) => self.take(server, end, vouchers),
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

    fn take(&mut self, server: Peer, end: End, vouchers: Vouchers) {
        self.vouchers.extend(vouchers);
        self.answered += usize::from(is_validator(&server) && end.ledger.height() > 0);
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

/// What one server has shown.
struct Reading {
    server: Peer,
    nonce: Digest,
    began: Time,
    pace: Pace,
    keeps_pace: bool,
    /// How far each validator has said that it had signed, at some time since this began.
    signed: BTreeMap<ValidatorId, u64>,
}

impl Reading {
    fn new(server: Peer, began: Time) -> Self {
        let nonce = Digest(rand::random());
        Self { server, nonce, began, pace: Pace::default(), keeps_pace: false, signed: BTreeMap::new() }
    }

    fn hear(&mut self, venue: &Venue, answer: &Signed<Reached>) {
        let Reached { validator, nonce, height } = answer.body;
        let key = venue.genesis.validators.get(usize::from(validator.0)).map(|it| &it.key);
        if nonce == self.nonce && key.is_some_and(|key| answer.verify(&venue.id, key).is_ok()) {
            self.signed.entry(validator).or_insert(height);
        }
    }

    fn vouchers(&self, ledger: &Ledger) -> Vouchers {
        self.signed.iter().filter(|&(_, &height)| height <= ledger.height()).map(|(&id, _)| id).collect()
    }

    /// Takes the ledger after the next block, and says whether the reading has ended.
    fn is_at_tip(&mut self, ledger: &Ledger, elapsed: Duration) -> bool {
        self.keeps_pace = self.pace.has_caught_up(ledger.time(), elapsed, self.began);
        self.keeps_pace
            && match self.server {
                Peer::Validator(id) => self.vouchers(ledger).contains(&id),
                _ => self.vouchers(ledger).len() >= ledger.venue().quorum(),
            }
    }

    /// Whether it has no answer yet, or lacks nothing else.
    fn wants_answers(&self) -> bool {
        self.signed.is_empty() || self.keeps_pace
    }
}

async fn read(server: Peer, mut ledger: Ledger, via: Via, progress: Arc<AtomicU64>) -> Result<(End, Vouchers)> {
    let mut observer = start_observer_of(server, ledger.clone(), via)?;
    let (mut reading, started) = (Reading::new(server, Time::now()), Instant::now());
    let (mut ask_at, mut stalls_at) = (started, started + STALL);
    while let Ok(note) = timeout_at(stalls_at, observer.report()).await {
        let note = note?;
        if let Note::Reached(answer) = note {
            reading.hear(ledger.venue(), &answer);
            continue;
        }
        stalls_at = Instant::now() + STALL;
        let Note::Block(followed) = note else { continue };
        ledger = followed.1;
        progress.fetch_max(ledger.height(), Relaxed);
        if reading.is_at_tip(&ledger, started.elapsed()) {
            let vouchers = reading.vouchers(&ledger);
            return Ok((End { ledger, is_stalled: false }, vouchers));
        }
        if reading.wants_answers() && ask_at <= Instant::now() {
            ask_at = Instant::now() + ASK_EVERY;
            // If it has halted, its next report says why.
            _ = observer.notes().send(Note::HowFar(server, reading.nonce)).await;
        }
    }
    Ok((End { ledger, is_stalled: true }, Vouchers::new()))
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::{BLOCK_TIME, Stage};
    use qm_protocol::RelayId;

    use super::*;

    /// After how many seconds a validator's reading ends, at which block, and whether that has stalled.
    type Ending = (u64, u64, bool);
    const DOWN: Ending = (15, 0, true);
    const STALLED: Ending = (15, 9, true);
    const MOVING: Ending = (1, 9, false);
    /// As that of one that sends an old block every 14 s.
    const ENDLESS: Ending = (1_000_000, 3, true);

    async fn finished(readings: [Ending; 4]) -> Search {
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
                let vouchers = Vouchers::from_iter((!is_stalled).then_some(ValidatorId(id)));
                (Peer::Validator(ValidatorId(id)), Ok((end, vouchers)))
            });
        }
        search.finish().await;
        search
    }

    /// Gives the same of the search, and whether it is borne out.
    async fn search(readings: [Ending; 4]) -> (Ending, bool) {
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
    async fn a_validator_cannot_hurry_a_search_with_an_honest_one_that_it_keeps_behind() {
        let old = (0, 3, false);
        assert_eq!(search([old, old, DOWN, (10, 9, false)]).await, ((10, 9, false), true));
        assert_eq!(search([old, old, DOWN, DOWN]).await, ((15, 3, false), false));
    }

    #[tokio::test(start_paused = true)]
    async fn one_validators_word_does_not_stand_because_a_slow_reading_was_cut_off() {
        assert!(!finished([(0, 3, false), DOWN, DOWN, (200, 9, false)]).await.is_borne_out());
        assert!(!finished([MOVING, DOWN, DOWN, DOWN]).await.is_borne_out());
        assert!(!finished([MOVING, MOVING, DOWN, ENDLESS]).await.is_borne_out());
        assert!(finished([MOVING, MOVING, MOVING, ENDLESS]).await.is_borne_out());
    }

    const FIRST: Peer = Peer::Validator(ValidatorId(0));

    /// What a validator answers to this reading.
    fn answer(stage: &Stage, reading: &Reading, validator: u8, height: u64) -> Signed<Reached> {
        let reached = Reached { validator: ValidatorId(validator), nonce: reading.nonce, height };
        stage.keyring.validator(validator.into()).identity.sign(&stage.venue.id, reached)
    }

    /// A server that has given these answers sends 200 blocks at their own pace, dated an hour ahead. Gives the one that
    /// is taken for the tip.
    fn tip(server: Peer, answers: impl Fn(&Stage, &Reading) -> Vec<Signed<Reached>>) -> Option<u64> {
        let mut stage = Stage::new(|_| {});
        let mut reading = Reading::new(server, stage.now);
        stage.now = stage.now + Duration::from_hours(1);
        answers(&stage, &reading).iter().for_each(|answer| reading.hear(&stage.venue, answer));
        (1..=200).find(|&height| {
            stage.block(Vec::new());
            reading.is_at_tip(&stage.ledger, BLOCK_TIME * height as u32)
        })
    }

    #[test]
    fn a_validator_is_read_as_far_as_it_has_signed() {
        assert_eq!(tip(FIRST, |stage, reading| vec![answer(stage, reading, 0, 150)]), Some(150));
        assert_eq!(tip(FIRST, |stage, reading| vec![answer(stage, reading, 0, 201)]), None);
        assert_eq!(tip(FIRST, |stage, reading| vec![answer(stage, reading, 1, 150)]), None);
        assert!(tip(FIRST, |stage, reading| vec![answer(stage, reading, 0, 1)]).is_some_and(|height| height < 5));
    }

    const RELAY: Peer = Peer::Relay(RelayId(0));

    /// The validators' answers, in order, with these heights.
    fn saying(heights: &[u64]) -> impl Fn(&Stage, &Reading) -> Vec<Signed<Reached>> {
        move |stage, reading| (0..).zip(heights).map(|(id, &height)| answer(stage, reading, id, height)).collect()
    }

    /// Blocks from before a set-back, from a relay on a link that somebody slows, or from any server that is itself fed them so.
    #[test]
    fn old_blocks_that_a_link_lets_through_at_their_own_pace_do_not_pass_for_new() {
        for heights in [&[][..], &[1], &[1, 1], &[1, 1, 201, 201], &[201; 4]] {
            assert_eq!(tip(RELAY, saying(heights)), None, "old blocks passed for new ones");
        }
    }

    #[test]
    fn a_relay_is_read_as_far_as_a_quorum_has_signed() {
        assert_eq!(tip(RELAY, saying(&[1, 150, 149])), Some(150));
        assert_eq!(tip(RELAY, saying(&[u64::MAX, 150, 149, 150])), Some(150));
    }

    #[test]
    fn no_answer_counts_that_is_old_or_forged_or_given_twice() {
        let old = |stage: &Stage, _: &Reading| saying(&[1; 4])(stage, &Reading::new(RELAY, stage.now));
        assert_eq!(tip(RELAY, old), None);
        let forged = |stage: &Stage, reading: &Reading| {
            let Signed { body, signature } = answer(stage, reading, 0, 1);
            (0..5).map(|id| Signed { body: Reached { validator: ValidatorId(id), ..body }, signature }).collect()
        };
        assert_eq!(tip(RELAY, forged), None);
        assert_eq!(tip(RELAY, |stage, reading| (1..5).map(|height| answer(stage, reading, 0, height)).collect()), None);
    }
}
