//! Asking one peer after another for something that the ledger knows by its hash.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qm_primitives::{ClockStep, Digest, Time};

use crate::{Action, Message, Peer};

/// After this long, and the time that the goods take to come, the next peer is asked as well. A slow peer's answer is
/// still taken.
const PATIENCE: Duration = Duration::from_millis(400);
/// That is 25 MB/s. Were it left out, a busy node would have all six peers send it the same tape, and be busier still.
const WORD_TIME: Duration = Duration::from_nanos(160);
const MOST_DOUBLINGS: usize = 3;

/// Whom to ask next, and when. Its owner checks the answers, and drops it once one is right.
#[derive(Debug)]
pub struct Fetching {
    digest: Digest,
    request: fn(Digest) -> Message,
    /// Who has been asked, and has not answered.
    awaited: BTreeSet<Peer>,
    /// Who has been asked in this round of asking.
    asked: BTreeSet<Peer>,
    first_asked: BTreeMap<Peer, Time>,
    patience: Duration,
    backs_off: bool,
    ask_at: Time,
    has_asked_all: bool,
}

impl Fetching {
    /// For something of about this many words.
    pub fn new(now: Time, digest: Digest, words: usize) -> Self {
        let patience = PATIENCE + WORD_TIME * words.try_into().unwrap_or(u32::MAX);
        let (awaited, asked, first_asked) = Default::default();
        let request = Message::Fetch;
        Self {
            digest,
            request,
            awaited,
            asked,
            first_asked,
            patience,
            backs_off: false,
            ask_at: now,
            has_asked_all: false,
        }
    }

    /// For the slices of a tape that its making [spared](Message::FetchSpared) this node.
    #[must_use]
    pub fn of_spared_slices(self) -> Self {
        Self { request: Message::FetchSpared, ..self }
    }

    /// For a link that may be slow: it waits at least this long, and twice as long for each answer that is owed already.
    #[must_use]
    pub fn backing_off(self, patience: Duration) -> Self {
        Self { patience: self.patience.max(patience), backs_off: true, ..self }
    }

    /// How long a peer is given.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// Asks a peer if that is due, and says when it next will be. `sources` are groups of peers, the likeliest first.
    ///
    /// `turn` chooses within a group, and so spreads the load. It must not come from the hash, or the same faults would
    /// give other traffic with other orders.
    pub fn ask<N>(&mut self, now: Time, sources: &[Vec<Peer>], turn: usize, out: &mut Vec<Action<N>>) -> Time {
        if now >= self.ask_at {
            let doublings = if self.backs_off { self.awaited.len().min(MOST_DOUBLINGS) } else { 0 };
            self.ask_at = now + self.patience * (1 << doublings);
            let unasked =
                |group: &Vec<Peer>| Vec::from_iter(group.iter().copied().filter(|it| !self.asked.contains(it)));
            match sources.iter().map(unasked).find(|group| !group.is_empty()) {
                Some(group) => {
                    let peer = group[turn % group.len()];
                    self.asked.insert(peer);
                    self.awaited.insert(peer);
                    self.first_asked.entry(peer).or_insert(now);
                    out.push(Action::Send(vec![peer], (self.request)(self.digest)));
                }
                None => (self.asked, self.has_asked_all) = (BTreeSet::new(), true),
            }
        }
        self.ask_at
    }

    /// Whether this peer owed an answer. If so the next may be asked at once.
    pub fn takes_answer(&mut self, now: Time, from: Peer) -> bool {
        let was_owed = self.awaited.remove(&from);
        if was_owed {
            self.ask_at = now;
        }
        was_owed
    }

    /// Who has been asked, and when first.
    pub fn first_asked(&self) -> impl Iterator<Item = (Peer, Time)> {
        self.first_asked.iter().map(|(&peer, &at)| (peer, at))
    }

    /// How many who have been asked have yet to answer.
    pub fn answers_owed(&self) -> usize {
        self.awaited.len()
    }

    /// Whether a whole round of asking has been in vain.
    pub fn has_asked_all(&self) -> bool {
        self.has_asked_all
    }

    /// Follows a step of the machine's clock.
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.first_asked.values_mut().chain([&mut self.ask_at]));
    }
}
