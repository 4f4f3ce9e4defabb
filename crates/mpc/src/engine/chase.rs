//! Asking for what has not come, and answering those who ask. None of this happens in a healthy job.

use std::time::Duration;

use qm_primitives::{NodeId, NodeSet, Time};

use super::exchange::Exchange;
use super::polynomial::Polynomial;
use super::{Kind, Message, Mode, Want};

/// The wait in one round.
pub(super) struct Chase {
    pub round: u32,
    /// When the wait began, or when everybody was last asked. It is set by the poll after the one that entered the
    /// round, since that one may have spent long working.
    since: Option<Time>,
    /// Since when enough headers have been in, and only folds or shares have been missing.
    pub starved_since: Option<Time>,
    /// Whether all members have been asked for their shares.
    pub asked_all: bool,
    /// Those that have been asked for a part that their next one overtook.
    overtaken: NodeSet,
    /// The polynomials that have been tried.
    pub tried: Vec<Polynomial>,
}

/// What one member has asked for.
pub(super) struct Peer {
    pub early_bytes: usize,
    /// It is sent this node's shares in every round.
    follows: bool,
    /// Its last request for one round's shares.
    shares_round: Option<u32>,
    /// The latest request of each kind that has not been answered.
    waiting: [Option<u32>; 3],
    /// The round of the last answer of each kind, and when a like request may be answered again.
    answered: [Option<(u32, Time)>; 3],
}

/// As on a link of 25 MB/s.
const TRANSIT_A_WORD: Duration = Duration::from_nanos(160);
const WANTS: [Want; 3] = [Want::Shares, Want::Follow, Want::Again];

impl Chase {
    pub fn new(round: u32) -> Self {
        Self { round, since: None, starved_since: None, asked_all: false, overtaken: NodeSet::EMPTY, tried: Vec::new() }
    }
}

impl Peer {
    pub fn new(follows: bool) -> Self {
        Self { early_bytes: 0, follows, shares_round: None, waiting: [None; 3], answered: [None; 3] }
    }

    pub fn wants(&self, round: u32) -> bool {
        self.follows || self.asked_for(round)
    }

    pub fn asked_for(&self, round: u32) -> bool {
        self.shares_round == Some(round)
    }

    pub fn ask(&mut self, round: u32, want: Want) {
        let waiting = &mut self.waiting[want as usize];
        *waiting = Some(round).max(*waiting);
    }

    /// When a request may be answered. Repeats are spaced out, so a few bytes cannot buy megabytes over and over.
    fn due(&self, want: Want) -> Option<Time> {
        let round = self.waiting[want as usize]?;
        let repeat = self.answered[want as usize].filter(|&(last, _)| round <= last || want != Want::Shares);
        Some(repeat.map_or(Time::default(), |(_, not_before)| not_before))
    }
}

impl Exchange {
    pub fn just_posted(&self) -> bool {
        self.chase.as_ref().is_some_and(|chase| chase.since.is_none())
    }

    /// Whether there is anything to send. If so, the next poll is due at once.
    pub fn pause_for_outbox(&mut self) -> bool {
        self.is_paused = !self.outbox.is_empty();
        self.is_paused
    }

    pub fn begin_poll(&mut self, now: Time) {
        (self.now, self.is_paused) = (now, false);
        if let Some(chase) = &mut self.chase {
            chase.since.get_or_insert(now);
        }
        if !std::mem::replace(&mut self.started, true)
            && let Some(record) = self.failed_record()
        {
            self.file_record(self.setup.me, record.clone());
            self.broadcast(&Message::Record(self.setup.job, record));
        }
    }

    fn failed_record(&self) -> Option<Vec<super::Part>> {
        self.setup.inquiry.as_ref().map(|failed| failed.record.clone()).filter(|record| !record.is_empty())
    }

    pub fn end_poll(&mut self) -> Vec<(NodeId, Message)> {
        for peer in self.setup.others().iter() {
            WANTS.into_iter().for_each(|want| self.serve(peer, want));
        }
        self.ask_for_overtaken();
        if self.late_at().is_some_and(|at| at <= self.now) {
            self.ask_all_for_shares();
        }
        if self.retry_at().is_some_and(|at| at <= self.now) {
            self.ask_again();
        }
        std::mem::take(&mut self.outbox)
    }

    pub fn wake_at(&self) -> Option<Time> {
        if !self.started || self.is_paused || self.just_posted() || !self.outbox.is_empty() {
            return Some(self.now);
        }
        let answers = self.peers.iter().flat_map(|peer| WANTS.map(|want| peer.due(want)));
        answers.chain([self.late_at(), self.retry_at()]).flatten().min().map(|at| at.max(self.now))
    }

    fn late_at(&self) -> Option<Time> {
        let since = self.chase.as_ref().filter(|chase| !chase.asked_all)?.starved_since?;
        Some(since + self.transit() + self.setup.patience.late.saturating_sub(self.kept_waiting))
    }

    /// How long the current round's shares may fairly take on the wire. A source is not late for that long.
    pub fn transit(&self) -> Duration {
        let round = self.chase.as_ref().and_then(|chase| self.rounds.get(&chase.round));
        let words = round.and_then(|round| round.shares(self.setup.me)).map_or(0, |shares| shares.len());
        TRANSIT_A_WORD * words as u32
    }

    pub fn retry_at(&self) -> Option<Time> {
        Some(self.chase.as_ref()?.since? + self.setup.patience.retry)
    }

    pub fn waiting_for(&self) -> NodeSet {
        let Some(round) = self.chase.as_ref().and_then(|chase| self.rounds.get(&chase.round)) else {
            return NodeSet::EMPTY;
        };
        let members = self.setup.place().1.members;
        match round.expected.as_ref().map(|header| header.kind) {
            Some(Kind::Shares) => (self.setup.crew.members - round.in_step()) | (self.sources - round.supplied()),
            Some(Kind::Ready | Kind::Confirm) => members - round.in_step(),
            _ => members - (round.in_step() & round.supplied()),
        }
    }

    /// Those who have not sent their shares for the current round.
    fn unsupplied(&self) -> NodeSet {
        let round = self.chase.as_ref().and_then(|chase| self.rounds.get(&chase.round));
        self.setup.others() - round.map_or(NodeSet::EMPTY, |round| round.supplied())
    }

    pub fn ask_all_for_shares(&mut self) {
        let unsupplied = self.unsupplied();
        if let Some(chase) = self.chase.as_mut().filter(|chase| !chase.asked_all) {
            (chase.asked_all, chase.starved_since) = (true, None);
            // The next sources get a quarter of the time, or two slow members could each use up all of it in turn.
            self.kept_waiting = self.setup.patience.late * 3 / 4;
            self.slow = self.slow | (self.sources & unsupplied);
            let round = chase.round;
            self.ask(unsupplied, round, Want::Shares);
        }
    }

    /// A link keeps its order. So if a member's next part has come, this round's is lost, and there is no need to wait.
    fn ask_for_overtaken(&mut self) {
        let needed = self.waiting_for() & self.setup.others();
        let Some(chase) = self.chase.as_mut().filter(|_| self.setup.inquiry.is_none()) else { return };
        let heard_in = |round| self.rounds.get(&round).map_or(NodeSet::EMPTY, |round| round.those(|_| true));
        let round = chase.round;
        let gone_on = heard_in(round + 1) | self.locks.gone_on_from(round);
        let overtaken = (needed & gone_on) - heard_in(round) - chase.overtaken;
        chase.overtaken = chase.overtaken | overtaken;
        self.ask(overtaken, round, Want::Shares);
    }

    fn ask_again(&mut self) {
        let (waiting_for, unsupplied) = (self.waiting_for(), self.unsupplied());
        let Some(chase) = &mut self.chase else { return };
        chase.since = Some(self.now);
        // In an inquiry anybody may hold the record, and a vouched crew can use anybody's shares.
        let whom = if self.setup.crew.mode == Mode::Vouched || chase.asked_all {
            waiting_for | unsupplied
        } else {
            waiting_for
        };
        let round = chase.round;
        self.ask(whom & self.setup.others(), round, Want::Again);
    }

    pub fn ask(&mut self, whom: NodeSet, round: u32, want: Want) {
        self.outbox.extend(whom.iter().map(|to| (to, Message::Ask(self.setup.job, round, want))));
    }

    fn serve(&mut self, to: NodeId, want: Want) {
        let peer = &mut self.peers[to.index()];
        if peer.due(want).is_none_or(|due| due > self.now) {
            return;
        }
        let Some(round) = peer.waiting[want as usize].take() else { return };
        peer.answered[want as usize] = Some((round, self.now + self.setup.patience.retry / 2));
        match want {
            Want::Follow => peer.follows = true,
            Want::Shares | Want::Again => peer.shares_round = Some(round),
        }
        let follows = peer.follows;
        let end = if want == Want::Shares { round.saturating_add(1).min(self.next_round) } else { self.next_round };
        (round..end).for_each(|later| self.send_part(to, later, follows || later == round));
        if want == Want::Again
            && let Some(record) = self.failed_record()
        {
            self.outbox.push((to, Message::Record(self.setup.job, record)));
        }
    }
}
