//! Asking one peer after another for something that the ledger knows by its hash.

use std::collections::BTreeSet;
use std::time::Duration;

use qm_primitives::{ClockStep, Digest, Time};

use crate::{Action, Message, Peer};

/// After this long, and the time that the goods take to come, the next peer is asked as well. A slow peer's answer is
/// still taken.
const PATIENCE: Duration = Duration::from_millis(400);
/// That is 25 MB/s. Were it left out, a busy node would have all six peers send it the same tape, and be busier still.
const WORD_TIME: Duration = Duration::from_nanos(160);

/// Whom to ask next, and when. Its owner checks the answers, and drops it once one is right.
#[derive(Debug)]
pub struct Fetching {
    digest: Digest,
    /// Who has been asked, and has not answered.
    awaited: BTreeSet<Peer>,
    /// Who has been asked in this round of asking.
    asked: BTreeSet<Peer>,
    patience: Duration,
    ask_at: Time,
    has_asked_all: bool,
}

impl Fetching {
    /// For something of about this many words.
    pub fn new(now: Time, digest: Digest, words: usize) -> Self {
        let patience = PATIENCE + WORD_TIME * words.try_into().unwrap_or(u32::MAX);
        Self { digest, awaited: BTreeSet::new(), asked: BTreeSet::new(), patience, ask_at: now, has_asked_all: false }
    }

    /// Asks a peer if that is due, and says when it next will be. `sources` are groups of peers, the likeliest first.
    ///
    /// `turn` chooses within a group, and so spreads the load. It must not come from the hash, or the same faults would
    /// give other traffic with other orders.
    pub fn ask<N>(&mut self, now: Time, sources: &[Vec<Peer>], turn: usize, out: &mut Vec<Action<N>>) -> Time {
        if now >= self.ask_at {
            self.ask_at = now + self.patience;
            let unasked =
                |group: &Vec<Peer>| Vec::from_iter(group.iter().copied().filter(|it| !self.asked.contains(it)));
            match sources.iter().map(unasked).find(|group| !group.is_empty()) {
                Some(group) => {
                    let peer = group[turn % group.len()];
                    self.asked.insert(peer);
                    self.awaited.insert(peer);
                    out.push(Action::Send(vec![peer], Message::Fetch(self.digest)));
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

    /// Whether a whole round of asking has been in vain.
    pub fn has_asked_all(&self) -> bool {
        self.has_asked_all
    }

    /// Follows a step of the machine's clock.
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift([&mut self.ask_at]);
    }
}
