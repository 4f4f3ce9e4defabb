//! Keeping a copy of each [state that only a triple has](ScarceState), for the last resort.
//!
//! A candidate's is fetched while it is being proved, so as a rule it is here before its result is final. Nothing waits
//! for that. In a round each holder is asked in turn, and rounds go on for as long as the ledger names the state.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::{Ledger, ScarceState};
use qm_market::Slot;
use qm_mpc::{JobId, hash_words};
use qm_primitives::{ClockStep, Digest, NodeId, NodeSet, Time, Word, Words};
use qm_protocol::{Action, Admission, Kind, Message, Peer, Recipient};
use qm_record::Record;

use crate::Out;

/// After this long the next holder is asked as well. A late answer is still taken.
const PATIENCE: Duration = Duration::from_secs(1);
const BETWEEN_ROUNDS: Duration = Duration::from_millis(250);

pub(crate) struct States {
    record: Record,
    /// The slot and the tape of each that is in the record.
    stored: BTreeSet<(Slot, u64)>,
    /// By alias.
    fetches: BTreeMap<Digest, Fetch>,
    linked: NodeSet,
}

struct Fetch {
    state: ScarceState,
    /// Who has been asked in this round, and who owes an answer.
    asked: NodeSet,
    awaited: NodeSet,
    ask_at: Time,
}

impl States {
    pub fn open(record: Record) -> io::Result<Self> {
        Ok(Self { stored: record.states()?, record, fetches: BTreeMap::new(), linked: NodeSet::EMPTY })
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.fetches.values_mut().map(|fetch| &mut fetch.ask_at));
    }

    pub fn set_link(&mut self, peer: Peer, is_up: bool) {
        match peer {
            Peer::Node(node) if is_up => self.linked.insert(node),
            Peer::Node(node) => self.linked.remove(node),
            _ => {}
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.fetches.values().map(|fetch| fetch.ask_at).min()
    }

    pub fn wants(&self, alias: &Digest) -> bool {
        self.fetches.contains_key(alias)
    }

    pub fn fetched(&mut self, now: Time, from: NodeId, alias: Digest, bytes: Option<Arc<Vec<u8>>>) -> io::Result<()> {
        let Some(fetch) = self.fetches.get_mut(&alias).filter(|it| it.awaited.contains(from)) else { return Ok(()) };
        fetch.awaited.remove(from);
        fetch.ask_at = now;
        let ScarceState { slot, tape, digest, .. } = fetch.state;
        let is_true = |bytes: &Arc<Vec<u8>>| borsh::from_slice(bytes).is_ok_and(|it: Words| hash_words(&it) == digest);
        if let Some(bytes) = bytes.filter(is_true) {
            self.record.put_state(slot, tape.0, Arc::unwrap_or_clone(bytes))?;
            self.stored.insert((slot, tape.0));
        }
        Ok(())
    }

    pub fn advance(&mut self, now: Time, ledger: &Ledger, out: &mut Out) {
        let mut earlier = std::mem::take(&mut self.fetches);
        for state in ledger.scarce_states().filter(|it| !self.stored.contains(&(it.slot, it.tape.0))) {
            let new = Fetch { state, asked: NodeSet::EMPTY, awaited: NodeSet::EMPTY, ask_at: now };
            let mut fetch = earlier.remove(&state.alias()).unwrap_or(new);
            if fetch.ask_at <= now {
                // The slot spreads the load. The hash would too, but it depends on the orders.
                let holder =
                    ((state.holders & self.linked) - fetch.asked).iter().cycle().nth((state.slot.0 % 6) as usize);
                if let Some(holder) = holder.filter(|&holder| can_be_sent(ledger, holder)) {
                    fetch.asked.insert(holder);
                    fetch.awaited.insert(holder);
                    fetch.ask_at = now + PATIENCE;
                    out.push(Action::Send(vec![Peer::Node(holder)], Message::Fetch(state.alias())));
                } else {
                    (fetch.asked, fetch.ask_at) = (NodeSet::EMPTY, now + BETWEEN_ROUNDS);
                }
            }
            self.fetches.insert(state.alias(), fetch);
        }
    }

    /// Deletes those that the venue has left behind, and that no halt can go back to. After a restart the ledger may be
    /// older than some, which stay.
    pub fn prune(&mut self, ledger: &Ledger) -> io::Result<()> {
        let last = ledger.hidden_state().slot;
        let is_past = |&(slot, tape): &(Slot, u64)| Some(slot) < last && !ledger.keeps_state(JobId(tape));
        self.stored.extract_if(.., is_past).try_for_each(|(slot, tape)| self.record.remove_state(slot, tape))
    }
}

/// A message that is too long would cost the link, and the proofs that come over it.
fn can_be_sent(ledger: &Ledger, by: NodeId) -> bool {
    let longest = Admission::new(ledger.venue(), Recipient::Archive).longest(Peer::Node(by), Kind::Fetched);
    size_of::<Word>() * ledger.venue().matching.state_len() + 64 <= longest
}
