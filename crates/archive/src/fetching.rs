//! Asking for proofs.
//!
//! In a **round** a proof is asked of each node, then of each other archive, then of the validators, which keep a lone
//! triple's, and last of the relays, which would only ask the nodes.
//! A source has one request open at a time, and one that does not answer is left out for a while. The wait
//! between rounds doubles, and they go on for as long as the proof is sought.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use qm_primitives::{ClockStep, Digest, NodeSet, Time};
use qm_protocol::{Action, Message, Peer, WorkerId, proof_digest};

use crate::archive::Errand;
use crate::{Note, Out};

pub(crate) const WRITERS: [WorkerId; 4] = [WorkerId(1), WorkerId(2), WorkerId(3), WorkerId(4)];
const PATIENCE: Duration = Duration::from_secs(5);
const LEFT_OUT_FOR: Duration = Duration::from_secs(30);
const FIRST_WAIT: Duration = Duration::from_millis(500);
const LONGEST_WAIT: Duration = Duration::from_secs(300);

/// Why a proof is sought. Each reason has a queue of its own, so that none holds up another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// A result stands on it.
    Awaited,
    /// A result may come to.
    Stock,
    /// A result stands on it, and it has been awaited in vain.
    Missing,
}

/// How many proofs of each kind are being asked for or stored at once.
const LANES: [(Need, usize); 3] = [(Need::Awaited, 16), (Need::Stock, 4), (Need::Missing, 4)];

#[derive(Default)]
pub(crate) struct Fetching {
    sought: BTreeMap<Digest, Sought>,
    /// By need: those that are between rounds, and when each is due.
    queues: [BTreeSet<(Time, Digest)>; LANES.len()],
    active: Vec<Round>,
    /// Those that are linked, and until when each is left out.
    sources: BTreeMap<Peer, Time>,
}

#[derive(Clone, Copy)]
pub(crate) struct Sought {
    pub need: Need,
    pub rounds: u32,
    /// The nodes that have answered without it.
    pub denied: NodeSet,
    /// Whether its last round ended with no answer from an archive that is linked, which may only be slow.
    pub lacks_an_archives_word: bool,
    due: Time,
}

struct Round {
    digest: Digest,
    need: Need,
    asked: BTreeSet<Peer>,
    denied: BTreeSet<Peer>,
    /// Who is being waited for, and until when.
    open: Option<(Peer, Time)>,
    is_being_stored: bool,
}

impl Fetching {
    pub fn get(&self, digest: &Digest) -> Option<Sought> {
        self.sought.get(digest).copied()
    }

    pub fn is_being_stored(&self, digest: &Digest) -> bool {
        self.active.iter().any(|round| round.digest == *digest && round.is_being_stored)
    }

    pub fn count(&self, need: Need) -> usize {
        self.queues[need as usize].len() + self.lanes_taken(need)
    }

    /// Starts to seek a proof, or goes on for another reason.
    pub fn seek(&mut self, now: Time, digest: Digest, need: Need) {
        let earlier = self.dequeue(&digest).filter(|_| need == Need::Missing);
        let fresh = Sought { need, rounds: 0, denied: NodeSet::EMPTY, lacks_an_archives_word: false, due: now };
        let sought = earlier.map_or(fresh, |earlier| Sought { need, ..earlier });
        self.sought.insert(digest, sought);
        match self.active.iter_mut().find(|round| round.digest == digest) {
            Some(round) => round.need = need,
            None => _ = self.queues[need as usize].insert((sought.due, digest)),
        }
    }

    /// Stops seeking a proof, and says why it was sought.
    pub fn end(&mut self, digest: &Digest) -> Option<Need> {
        self.active.retain(|round| round.digest != *digest);
        self.dequeue(digest).map(|sought| sought.need)
    }

    fn dequeue(&mut self, digest: &Digest) -> Option<Sought> {
        let sought = self.sought.remove(digest)?;
        self.queues[sought.need as usize].remove(&(sought.due, *digest));
        Some(sought)
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.sources.values_mut().chain(self.sought.values_mut().map(|sought| &mut sought.due)));
        step.shift(self.active.iter_mut().flat_map(|round| &mut round.open).map(|(_, until)| until));
        for queue in &mut self.queues {
            *queue = queue.iter().map(|&(_, digest)| (self.sought[&digest].due, digest)).collect();
        }
    }

    pub fn connected(&mut self, peer: Peer) {
        if matches!(peer, Peer::Node(_) | Peer::Archive(_) | Peer::Validator(_) | Peer::Relay(_)) {
            self.sources.insert(peer, Time(0));
        }
    }

    pub fn disconnected(&mut self, peer: Peer) {
        self.sources.remove(&peer);
        self.active.iter_mut().for_each(|round| _ = round.open.take_if(|(asked, _)| *asked == peer));
    }

    /// Takes an answer. A late one is as good as any.
    pub fn fetched(&mut self, peer: Peer, digest: Digest, bytes: Option<Arc<Vec<u8>>>, out: &mut Out) {
        self.sources.entry(peer).and_modify(|left_out_until| *left_out_until = Time(0));
        let awaits =
            |round: &&mut Round| round.digest == digest && round.asked.contains(&peer) && !round.is_being_stored;
        let Some(round) = self.active.iter_mut().find(awaits) else { return };
        round.open.take_if(|(asked, _)| *asked == peer);
        if let Some(bytes) = bytes.filter(|bytes| proof_digest(bytes) == digest) {
            (round.is_being_stored, round.open) = (true, None);
            let writer = WRITERS[usize::from(digest.0[0]) % WRITERS.len()];
            out.push(Action::Tell(writer, Note::Internal(Errand::Store(digest, bytes))));
            return;
        }
        round.denied.insert(peer);
        if let Peer::Node(node) = peer {
            self.sought.entry(digest).and_modify(|sought| sought.denied.insert(node));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let next_round = self.next_round().map(|(due, ..)| due);
        self.active.iter().filter_map(|round| Some(round.open?.1)).chain(next_round).min()
    }

    /// Begins a round that is due, and says for which proof. Nobody is asked until [`Fetching::advance`].
    pub fn begin_round(&mut self, now: Time) -> Option<Digest> {
        let (_, digest, need) = self.next_round().filter(|&(due, ..)| due <= now)?;
        self.queues[need as usize].pop_first();
        let (asked, denied) = Default::default();
        self.active.push(Round { digest, need, asked, denied, open: None, is_being_stored: false });
        Some(digest)
    }

    /// Asks whoever is next, and gives the proofs whose rounds have ended in vain.
    pub fn advance(&mut self, now: Time, out: &mut Out) -> Vec<Digest> {
        for (silent, _) in self.active.iter_mut().filter_map(|round| round.open.take_if(|(_, until)| *until <= now)) {
            self.sources.entry(silent).and_modify(|left_out_until| *left_out_until = now + LEFT_OUT_FOR);
        }
        let sources = self.sources.iter().filter(|(_, left_out_until)| **left_out_until <= now);
        let sources = BTreeSet::from_iter(sources.map(|(&peer, _)| peer));
        let mut busy = BTreeSet::from_iter(self.active.iter().filter_map(|round| Some(round.open?.0)));
        for round in self.active.iter_mut().filter(|round| round.is_idle()) {
            let mut unasked = round.next_sources(&sources);
            unasked.retain(|peer| !busy.contains(peer));
            // The hash spreads the load.
            if let Some(&peer) = unasked.iter().cycle().nth(round.digest.0[1].into()) {
                busy.insert(peer);
                round.asked.insert(peer);
                round.open = Some((peer, now + PATIENCE));
                out.push(Action::Send(vec![peer], Message::Fetch(round.digest)));
            }
        }

        let is_over = |round: &mut Round| round.is_idle() && round.next_sources(&sources).is_empty();
        let in_vain = Vec::from_iter(self.active.extract_if(.., is_over));
        for Round { digest, denied, .. } in &in_vain {
            let sought = self.sought.get_mut(digest).expect("a round ends with the search for its proof");
            sought.due = now + (FIRST_WAIT * 2u32.saturating_pow(sought.rounds)).min(LONGEST_WAIT);
            sought.rounds += 1;
            sought.lacks_an_archives_word =
                self.sources.keys().any(|peer| matches!(peer, Peer::Archive(_)) && !denied.contains(peer));
            self.queues[sought.need as usize].insert((sought.due, *digest));
        }
        in_vain.into_iter().map(|round| round.digest).collect()
    }

    fn lanes_taken(&self, need: Need) -> usize {
        self.active.iter().filter(|round| round.need == need).count()
    }

    fn next_round(&self) -> Option<(Time, Digest, Need)> {
        let free =
            LANES.into_iter().filter(|&(need, lanes)| self.lanes_taken(need) < lanes && !self.sources.is_empty());
        let heads =
            free.filter_map(|(need, _)| self.queues[need as usize].first().map(|&(due, digest)| (due, digest, need)));
        heads.min_by_key(|&(due, ..)| due)
    }
}

impl Round {
    fn is_idle(&self) -> bool {
        self.open.is_none() && !self.is_being_stored
    }

    /// Those that are next to be asked. A relay takes seconds to say that it lacks a proof, so only an awaited one is worth that.
    fn next_sources(&self, sources: &BTreeSet<Peer>) -> Vec<Peer> {
        let rank = |peer: &Peer| match peer {
            Peer::Node(_) => Some(0),
            Peer::Archive(_) => Some(1),
            Peer::Validator(_) => (self.need != Need::Stock).then_some(2),
            _ => (self.need == Need::Awaited).then_some(3),
        };
        let unasked = sources.difference(&self.asked);
        let Some(best) = unasked.clone().filter_map(rank).min() else { return Vec::new() };
        unasked.filter(|peer| rank(peer) == Some(best)).copied().collect()
    }
}
