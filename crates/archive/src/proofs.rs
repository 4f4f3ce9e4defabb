//! Fetching proofs.
//!
//! The work to do is itself in the record: a [list](Wanted) is stored before the blocks that name its proofs, and deleted
//! once they are all in. So a restart loses none, and a [`Filler`](crate::Filler) hands its own over just by storing them.
//!
//! In a **round** a proof is asked of each node, then of each other archive, and last of the relays, which would only ask
//! the nodes. A source has one request open at a time, and one that does not answer is left out for a while. The wait
//! between rounds doubles. A proof that stays missing is set aside, and tried again at the next start. One that
//! has expired is asked for no more, and is not missing.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::Ledger;
use qm_primitives::{ClockStep, Digest, NODES, Time};
use qm_protocol::{Action, Message, Peer, WorkerId, proof_digest};
use qm_record::{Expired, Record, Wanted};

use crate::archive::Errand;
use crate::copier::RECENT_SEALS;
use crate::{Note, Out};

pub(crate) const WRITERS: [WorkerId; 4] = [WorkerId(1), WorkerId(2), WorkerId(3), WorkerId(4)];
/// How many proofs are being asked for or stored at once.
const AT_ONCE: usize = 16;
const PATIENCE: Duration = Duration::from_secs(5);
const LEFT_OUT_FOR: Duration = Duration::from_secs(30);
const FIRST_WAIT: Duration = Duration::from_millis(500);
const LONGEST_WAIT: Duration = Duration::from_secs(300);
/// A proof is given up after this many rounds in which every node said that it lacks it. Otherwise it has the most,
/// which outlast the hour for which a node that is away keeps it.
const DENIED_ROUNDS: u32 = 4;
const MOST_ROUNDS: u32 = 24;
/// How many stored lists are taken up at a time, and how often it looks for more.
const LISTS_AT_ONCE: usize = 256;
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Servers are not told of a list that is older than this. They have pruned its proofs long since.
const STALE: Duration = Duration::from_secs(2 * 3600);

pub(crate) struct Proofs {
    record: Record,
    keep: Duration,
    expired: Expired,
    /// By height. A list's own proofs are those that it still awaits, and beside it are those that were given up.
    lists: BTreeMap<u64, (Wanted, Vec<Digest>)>,
    /// The height of the first stored list that is not among those.
    backlog: Option<u64>,
    look_at: Time,
    /// When each proof's next round is due, the height of its list, and how many it has had.
    waiting: BTreeMap<(Time, u64, Digest), u32>,
    active: Vec<Fetch>,
    /// Those that are linked, and until when each is left out.
    sources: BTreeMap<Peer, Time>,
    /// The proofs that it has given up, by the seals of their list.
    missing: BTreeMap<u64, BTreeSet<Digest>>,
}

struct Fetch {
    digest: Digest,
    height: u64,
    rounds: u32,
    /// Who has been asked in this round, and how many of the nodes have said that they lack it.
    asked: BTreeSet<Peer>,
    denials: usize,
    /// Who is being waited for, and until when.
    open: Option<(Peer, Time)>,
    is_being_stored: bool,
}

impl Proofs {
    pub fn open(record: Record, keep: Duration) -> io::Result<Self> {
        record.retry_missing()?;
        Ok(Self {
            record,
            keep,
            expired: Expired::default(),
            lists: BTreeMap::new(),
            backlog: None,
            look_at: Time(0),
            waiting: BTreeMap::new(),
            active: Vec::new(),
            sources: BTreeMap::new(),
            missing: BTreeMap::new(),
        })
    }

    /// How many proofs it awaits, and how many it has given up that are still to be kept.
    pub fn counts(&self) -> (usize, u64) {
        (self.waiting.len() + self.active.len(), BTreeSet::from_iter(self.missing.values().flatten()).len() as u64)
    }

    /// The height up to which no proof is awaited, in a record that ends at `tip`.
    pub fn through(&self, tip: u64) -> u64 {
        self.lists.keys().take(1).chain(&self.backlog).map(|height| height - 1).fold(tip, u64::min)
    }

    /// The time of the oldest list that a server could still help with, in a record that ends at `tip`.
    pub fn awaited_since(&self, tip: Time) -> Time {
        self.lists.values().map(|(list, _)| list.time).find(|&time| tip.since(time) < STALE).unwrap_or(tip)
    }

    /// Takes the age of stored lists from this ledger.
    pub fn follow(&mut self, ledger: &Ledger) {
        // A list also stands for the results just after it that share its tape.
        self.expired = Expired::at(ledger.seals().saturating_sub(RECENT_SEALS), self.keep, ledger.venue());
        // An archive that is catching up gives proofs up before it knows how old they are.
        while self.missing.first_key_value().is_some_and(|(&seals, _)| self.expired.has(seals)) {
            self.missing.pop_first();
        }
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.sources.values_mut().chain([&mut self.look_at]));
        step.shift(self.active.iter_mut().flat_map(|fetch| &mut fetch.open).map(|(_, until)| until));
        let mut waiting = Vec::from_iter(std::mem::take(&mut self.waiting));
        step.shift(waiting.iter_mut().map(|((due, ..), _)| due));
        self.waiting.extend(waiting);
    }

    pub fn connected(&mut self, peer: Peer) {
        if matches!(peer, Peer::Node(_) | Peer::Archive(_) | Peer::Relay(_)) {
            self.sources.insert(peer, Time(0));
        }
    }

    pub fn disconnected(&mut self, peer: Peer) {
        self.sources.remove(&peer);
        self.active.iter_mut().for_each(|fetch| _ = fetch.open.take_if(|(asked, _)| *asked == peer));
    }

    /// Takes up a list that is in the record.
    pub fn want(&mut self, now: Time, list: Wanted) {
        self.waiting.extend(list.proofs.iter().map(|&digest| ((now, list.height, digest), 0)));
        // Blocks that were copied again after a crash name a second list for the same height.
        let (held, _) = self.lists.entry(list.height).or_insert((Wanted { proofs: Vec::new(), ..list }, Vec::new()));
        held.proofs.extend(list.proofs);
    }

    /// Takes an answer. A late one is as good as any.
    pub fn fetched(&mut self, peer: Peer, digest: Digest, bytes: Option<Arc<Vec<u8>>>, out: &mut Out) {
        self.sources.entry(peer).and_modify(|left_out_until| *left_out_until = Time(0));
        let awaits =
            |fetch: &&mut Fetch| fetch.digest == digest && fetch.asked.contains(&peer) && !fetch.is_being_stored;
        let Some(fetch) = self.active.iter_mut().find(awaits) else { return };
        let was_open = fetch.open.take_if(|(asked, _)| *asked == peer).is_some();
        match bytes.filter(|bytes| proof_digest(bytes) == digest) {
            Some(bytes) => {
                (fetch.is_being_stored, fetch.open) = (true, None);
                let writer = WRITERS[usize::from(digest.0[0]) % WRITERS.len()];
                out.push(Action::Tell(writer, Note::Internal(Errand::Store(digest, bytes))));
            }
            None => fetch.denials += usize::from(was_open && matches!(peer, Peer::Node(_))),
        }
    }

    pub fn stored(&mut self, digest: Digest) -> io::Result<()> {
        let done = Vec::from_iter(self.active.extract_if(.., |fetch| fetch.digest == digest));
        done.iter().try_for_each(|fetch| self.conclude(fetch, true))
    }

    pub fn wake_at(&self) -> Option<Time> {
        let next_round = self.waiting.keys().next().map(|&(at, ..)| at).filter(|_| self.has_room());
        self.active.iter().filter_map(|fetch| Some(fetch.open?.1)).chain(next_round).chain([self.look_at]).min()
    }

    pub fn advance(&mut self, now: Time, out: &mut Out) -> io::Result<()> {
        if self.look_at <= now {
            self.look_at = now + LOOK_EVERY;
            self.look_for_lists(now)?;
        }
        self.drop_expired()?;
        while self.has_room()
            && let Some(next) = self.waiting.first_entry().filter(|next| next.key().0 <= now)
        {
            let ((_, height, digest), rounds) = next.remove_entry();
            let asked = BTreeSet::new();
            self.active.push(Fetch { digest, height, rounds, asked, denials: 0, open: None, is_being_stored: false });
            self.drop_expired()?;
        }
        for (silent, _) in self.active.iter_mut().filter_map(|fetch| fetch.open.take_if(|(_, until)| *until <= now)) {
            self.sources.entry(silent).and_modify(|left_out_until| *left_out_until = now + LEFT_OUT_FOR);
        }
        let sources = self.sources.iter().filter(|(_, left_out_until)| **left_out_until <= now);
        let sources = BTreeSet::from_iter(sources.map(|(&peer, _)| peer));
        self.ask(now, &sources, out);

        let is_over = |fetch: &mut Fetch| fetch.is_idle() && sources.is_subset(&fetch.asked);
        for fetch in Vec::from_iter(self.active.extract_if(.., is_over)) {
            let rounds = fetch.rounds + 1;
            if rounds >= if fetch.denials == NODES { DENIED_ROUNDS } else { MOST_ROUNDS } {
                self.conclude(&fetch, false)?;
            } else {
                let wait = (FIRST_WAIT * (1 << fetch.rounds)).min(LONGEST_WAIT);
                self.waiting.insert((now + wait, fetch.height, fetch.digest), rounds);
            }
        }
        Ok(())
    }

    /// Nobody has those, and a relay takes seconds to say so. They would take the turns of the proofs that are kept.
    fn drop_expired(&mut self) -> io::Result<()> {
        let has_expired = |height| self.lists.get(&height).is_some_and(|(list, _)| self.expired.has(list.seals));
        let dropped = Vec::from_iter(self.active.extract_if(.., |it| it.is_idle() && has_expired(it.height)));
        dropped.iter().try_for_each(|fetch| self.conclude(fetch, false))
    }

    fn has_room(&self) -> bool {
        self.active.len() < AT_ONCE && !self.sources.is_empty()
    }

    fn ask(&mut self, now: Time, sources: &BTreeSet<Peer>, out: &mut Out) {
        let rank = |peer: &Peer| match peer {
            Peer::Node(_) => 0,
            Peer::Archive(_) => 1,
            _ => 2,
        };
        let mut busy = BTreeSet::from_iter(self.active.iter().filter_map(|fetch| Some(fetch.open?.0)));
        for fetch in self.active.iter_mut().filter(|fetch| fetch.is_idle()) {
            let mut unasked = Vec::from_iter(sources.difference(&fetch.asked).copied());
            let best = unasked.iter().map(rank).min();
            unasked.retain(|peer| Some(rank(peer)) == best && !busy.contains(peer));
            // The hash spreads the load.
            if let Some(&peer) = unasked.iter().cycle().nth(fetch.digest.0[1].into()) {
                busy.insert(peer);
                fetch.asked.insert(peer);
                fetch.open = Some((peer, now + PATIENCE));
                out.push(Action::Send(vec![peer], Message::Fetch(fetch.digest)));
            }
        }
    }

    fn look_for_lists(&mut self, now: Time) -> io::Result<()> {
        if self.lists.len() > LISTS_AT_ONCE {
            return Ok(());
        }
        let mut heights = self.record.wanted_heights()?;
        heights.retain(|height| !self.lists.contains_key(height));
        self.backlog = heights.get(LISTS_AT_ONCE).copied();
        for &height in heights.iter().take(LISTS_AT_ONCE) {
            let Some(mut list) = self.record.wanted(height)? else { continue };
            for digest in std::mem::take(&mut list.proofs) {
                if !self.expired.has(list.seals) && !self.record.has_proof(&digest)? {
                    list.proofs.push(digest);
                }
            }
            if list.proofs.is_empty() {
                self.record.close_wanted(&list)?;
            } else {
                self.want(now, list);
            }
        }
        Ok(())
    }

    fn conclude(&mut self, fetch: &Fetch, is_stored: bool) -> io::Result<()> {
        let Some((list, missing)) = self.lists.get_mut(&fetch.height) else { return Ok(()) };
        list.proofs.retain(|digest| *digest != fetch.digest);
        if !is_stored && !self.expired.has(list.seals) {
            tracing::warn!(proof = %fetch.digest, height = fetch.height, "nobody supplies this proof");
            missing.push(fetch.digest);
            self.missing.entry(list.seals).or_default().insert(fetch.digest);
        }
        if list.proofs.is_empty() {
            self.record.close_wanted(&Wanted { proofs: std::mem::take(missing), ..*list })?;
            self.lists.remove(&fetch.height);
        }
        Ok(())
    }
}

impl Fetch {
    fn is_idle(&self) -> bool {
        self.open.is_none() && !self.is_being_stored
    }
}
