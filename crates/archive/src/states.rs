//! Keeping the states that have long awaited an auditor, so that they outlast the nodes' disks.
//!
//! While the auditors keep up there are none. Nodes delete their copies on two archives' word, so a state counts as held only
//! once this life has checked it against the ledger's hash, and all are read again in turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::Ledger;
use qm_market::Slot;
use qm_mpc::hash_words;
use qm_primitives::{ClockStep, Digest, Time, Words};
use qm_protocol::{Action, Core, Event, Fetching, Peer, WorkerId};
use qm_record::Record;

use crate::archive::{Errand, halt};
use crate::{Note, Out};

pub(crate) const KEEPER: WorkerId = WorkerId(11);
/// One that nobody has supplied is left for this long.
const RETRY: Duration = Duration::from_secs(30);
/// A ledger that is older than this may not know of every state in the record.
const STALE: Duration = Duration::from_secs(60);

/// What the [`Keeper`] is asked.
#[derive(Debug)]
pub enum Chore {
    /// To check the record's copy.
    Check(Digest),
    /// To file these bytes, if they are the state.
    File(Digest, Arc<Vec<u8>>),
    /// To delete all but these.
    Retain(Vec<Digest>),
}

#[derive(Default)]
pub(crate) struct States {
    /// Those that are overdue, each with the slot that started from it, oldest first.
    overdue: Vec<(Slot, Digest)>,
    due_before: Slot,
    held: BTreeSet<Digest>,
    to_check_again: VecDeque<Digest>,
    /// Those that are still to be checked or fetched since the last review.
    queue: VecDeque<Digest>,
    /// When each that nobody had was given up.
    unsupplied: BTreeMap<Digest, Time>,
    /// Whether the record has none that nobody needs.
    is_swept: bool,
    seeking: Option<(Digest, Fetching)>,
    /// Whether the keeper has yet to answer.
    is_waiting: bool,
    ask_at: Option<Time>,
    sources: BTreeSet<Peer>,
    words: usize,
    turn: usize,
}

fn tell(chore: Chore) -> Action<Note> {
    Action::Tell(KEEPER, Note::Internal(Errand::Keep(chore)))
}

impl States {
    /// It has the state that each unaudited result before this slot started from.
    pub fn held_before(&self) -> Slot {
        self.lacking().next().map_or(self.due_before, |&(slot, _)| slot)
    }

    /// The overdue states that it does not hold.
    pub fn lacking(&self) -> impl Iterator<Item = &(Slot, Digest)> {
        self.overdue.iter().filter(|(_, digest)| !self.held.contains(digest))
    }

    /// Takes up what the ledger now keeps.
    pub fn review(&mut self, now: Time, ledger: &Ledger) {
        self.overdue = ledger.overdue_states().iter().map(|state| (state.parent_of, state.digest)).collect();
        (self.due_before, self.words) = (ledger.audit_due_before(), ledger.venue().longest_state_len());
        let wanted = BTreeSet::from_iter(self.overdue.iter().map(|&(_, digest)| digest));
        self.is_swept &= self.held.is_subset(&wanted);
        self.held.retain(|digest| wanted.contains(digest));
        self.seeking.take_if(|(digest, _)| !wanted.contains(digest));
        self.unsupplied.retain(|_, since| now.since(*since) < RETRY && *since <= now);

        if self.to_check_again.is_empty() {
            self.to_check_again.extend(&self.held);
        }
        let again = self.to_check_again.pop_front().filter(|digest| self.held.contains(digest));
        let lacking = self.lacking().map(|&(_, digest)| digest).filter(|digest| !self.unsupplied.contains_key(digest));
        self.queue = lacking.chain(again).collect();
    }

    /// Has those deleted that an auditor has passed.
    pub fn sweep(&mut self, now: Time, ledger: &Ledger, out: &mut Out) {
        if !self.is_swept && ledger.schedule().is_some() && now.since(ledger.time()) < STALE {
            self.is_swept = true;
            out.push(tell(Chore::Retain(ledger.unaudited_states().map(|state| state.digest).collect())));
        }
    }

    pub fn connected(&mut self, peer: Peer) {
        if matches!(peer, Peer::Node(_) | Peer::Archive(_)) {
            self.sources.insert(peer);
        }
    }

    pub fn disconnected(&mut self, peer: Peer) {
        self.sources.remove(&peer);
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        self.seeking.iter_mut().for_each(|(_, fetching)| fetching.clock_set(step));
    }

    /// Whether a peer's answer is about the state that is sought.
    pub fn seeks(&self, digest: &Digest) -> bool {
        self.seeking.as_ref().is_some_and(|(sought, _)| sought == digest)
    }

    pub fn fetched(&mut self, now: Time, from: Peer, bytes: Option<Arc<Vec<u8>>>, out: &mut Out) {
        if let Some((digest, fetching)) = &mut self.seeking
            && fetching.takes_answer(now, from)
            && let Some(bytes) = bytes
        {
            self.is_waiting = true;
            out.push(tell(Chore::File(*digest, bytes)));
        }
    }

    /// The keeper says whether it has found or filed a sound copy.
    pub fn checked(&mut self, now: Time, digest: Digest, is_sound: bool) {
        self.is_waiting = false;
        if is_sound {
            self.held.insert(digest);
            self.seeking.take_if(|(sought, _)| *sought == digest);
        } else if self.seeking.is_none() {
            self.held.remove(&digest);
            self.seeking = Some((digest, Fetching::new(now, digest, self.words)));
            self.turn += 1;
        }
    }

    pub fn advance(&mut self, now: Time, out: &mut Out) {
        self.ask_at = None;
        if self.is_waiting {
            return;
        }
        if let Some((digest, fetching)) = &mut self.seeking {
            let (nodes, archives) = self.sources.iter().partition(|peer| matches!(peer, Peer::Node(_)));
            let again = fetching.ask(now, &[nodes, archives], self.turn, out);
            if !fetching.has_asked_all() {
                return self.ask_at = Some(again);
            }
            self.unsupplied.insert(*digest, now);
            self.seeking = None;
        }
        if let Some(digest) = self.queue.pop_front() {
            self.is_waiting = true;
            out.push(tell(Chore::Check(digest)));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.ask_at
    }
}

/// The worker that reads, checks and writes them.
pub(crate) struct Keeper(pub Record);

impl Keeper {
    fn take(&self, chore: Chore) -> io::Result<Option<Errand>> {
        let is_right = |bytes: &[u8], digest| borsh::from_slice(bytes).is_ok_and(|it: Words| hash_words(&it) == digest);
        Ok(match chore {
            Chore::Check(digest) => {
                // One that cannot be read is written again, and a store that has failed shows then.
                let stored = self.0.unaudited_state(&digest).unwrap_or_default();
                Some(Errand::Kept(digest, stored.is_some_and(|bytes| is_right(&bytes, digest))))
            }
            Chore::File(digest, bytes) if is_right(&bytes, digest) => {
                self.0.put_unaudited_state(&digest, Arc::unwrap_or_clone(bytes))?;
                Some(Errand::Kept(digest, true))
            }
            Chore::File(digest, _) => Some(Errand::Kept(digest, false)),
            Chore::Retain(kept) => self.0.retain_unaudited_states(&kept).map(|()| None)?,
        })
    }
}

impl Core for Keeper {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        if let Event::Note(Note::Internal(Errand::Keep(chore))) = event {
            match self.take(chore) {
                Ok(answer) => out.extend(answer.map(|answer| Action::Report(Note::Internal(answer)))),
                Err(error) => out.push(halt(&error)),
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "states"
    }
}
