//! The requests that wait for an answer.
//!
//! There are three queues, each with readers and room of its own: for the archives that it names, for guests who want
//! blocks or proofs, and for guests' recalls. So a crowd of daemons holds up neither an auditor nor another archive. In
//! each queue links take turns, and asking again costs a link neither its place nor a second answer.

use std::collections::{BTreeMap, VecDeque};

use qm_primitives::Digest;
use qm_protocol::{Action, LedgerMessage, Message, Peer, ToArchive, WorkerId};

use crate::archive::Errand;
use crate::{Note, Out};

/// By queue.
pub(crate) const SERVERS: [[WorkerId; 4]; 3] = [
    [WorkerId(20), WorkerId(21), WorkerId(22), WorkerId(23)],
    [WorkerId(24), WorkerId(25), WorkerId(26), WorkerId(27)],
    [WorkerId(5), WorkerId(6), WorkerId(7), WorkerId(8)],
];
const WAITING_PER_LINK: usize = 8;
const WAITING_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Queues([Queue; SERVERS.len()]);

#[derive(Default)]
struct Queue {
    /// Each with its length.
    waiting: BTreeMap<Peer, VecDeque<(Message, usize)>>,
    /// The links that are in `waiting`, next first.
    turns: VecDeque<Peer>,
    bytes: usize,
    busy: BTreeMap<WorkerId, (Peer, Option<Repeated>)>,
}

/// The requests that are made again when the answer is slow.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Repeated {
    Follow(u64),
    Fetch(Digest),
}

impl Repeated {
    fn of(request: &Message) -> Option<Self> {
        match *request {
            Message::Ledger(LedgerMessage::Follow(height)) => Some(Self::Follow(height)),
            Message::Fetch(digest) => Some(Self::Fetch(digest)),
            _ => None,
        }
    }

    /// A link follows from one height.
    fn replaces(self, earlier: Self) -> bool {
        self == earlier || matches!((self, earlier), (Self::Follow(_), Self::Follow(_)))
    }
}

impl Queues {
    pub fn is_request(message: &Message) -> bool {
        matches!(message, Message::ToArchive(_) | Message::Fetch(_) | Message::Ledger(LedgerMessage::Follow(_)))
    }

    /// A request that there is no room for gets no answer, and will be made again.
    pub fn ask(&mut self, peer: Peer, request: Message, out: &mut Out) {
        let queue = match (peer, &request) {
            (Peer::Guest(_), Message::ToArchive(ToArchive::Recall(_))) => 2,
            (Peer::Guest(_), _) => 1,
            _ => 0,
        };
        self.0[queue].add(peer, request);
        self.dispatch(out);
    }

    pub fn served(&mut self, worker: WorkerId, out: &mut Out) {
        self.0.iter_mut().for_each(|queue| _ = queue.busy.remove(&worker));
        self.dispatch(out);
    }

    pub fn forget(&mut self, peer: Peer) {
        for queue in &mut self.0 {
            if let Some(requests) = queue.waiting.remove(&peer) {
                queue.bytes -= requests.iter().map(|(_, bytes)| bytes).sum::<usize>();
                queue.turns.retain(|other| *other != peer);
            }
        }
    }

    fn dispatch(&mut self, out: &mut Out) {
        for (queue, workers) in self.0.iter_mut().zip(SERVERS) {
            while let Some(worker) = workers.into_iter().find(|worker| !queue.busy.contains_key(worker))
                && let Some((peer, request)) = queue.take_next()
            {
                queue.busy.insert(worker, (peer, Repeated::of(&request)));
                out.push(Action::Tell(worker, Note::Internal(Errand::Serve(peer, Box::new(request)))));
            }
        }
    }
}

impl Queue {
    fn add(&mut self, peer: Peer, request: Message) {
        if let Some(repeated) = Repeated::of(&request) {
            if self.busy.values().any(|served| *served == (peer, Some(repeated))) {
                return;
            }
            let mut own = self.waiting.get_mut(&peer).into_iter().flatten();
            if let Some((earlier, _)) = own.find(|(it, _)| Repeated::of(it).is_some_and(|it| repeated.replaces(it))) {
                *earlier = request;
                return;
            }
        }
        let own = self.waiting.get(&peer).map_or(0, VecDeque::len);
        if own < WAITING_PER_LINK && self.bytes < WAITING_BYTES {
            let bytes = borsh::object_length(&request).unwrap_or_default();
            self.bytes += bytes;
            self.waiting.entry(peer).or_default().push_back((request, bytes));
            self.turns.extend((own == 0).then_some(peer));
        }
    }

    fn take_next(&mut self) -> Option<(Peer, Message)> {
        let peer = self.turns.pop_front()?;
        let mut own = self.waiting.remove(&peer)?;
        let (request, bytes) = own.pop_front()?;
        self.bytes -= bytes;
        if !own.is_empty() {
            self.waiting.insert(peer, own);
            self.turns.push_back(peer);
        }
        Some((peer, request))
    }
}

#[cfg(test)]
mod tests {
    use qm_market::{Account, Slot, TraderId};
    use qm_protocol::{ArchiveId, Recall};

    use super::*;

    fn follow(height: u64) -> Message {
        Message::Ledger(LedgerMessage::Follow(height))
    }

    fn fetch(nth: u8) -> Message {
        Message::Fetch(Digest([nth; 32]))
    }

    /// What is given to readers, in order. With `drains`, each answers at once, until nothing waits.
    fn given(queues: &mut Queues, out: Out, drains: bool) -> Vec<(Peer, Option<Repeated>)> {
        let (mut actions, mut given) = (VecDeque::from(out), Vec::new());
        while let Some(Action::Tell(worker, Note::Internal(Errand::Serve(peer, request)))) = actions.pop_front() {
            given.push((peer, Repeated::of(&request)));
            if drains {
                let mut out = Vec::new();
                queues.served(worker, &mut out);
                actions.extend(out);
            }
        }
        given
    }

    #[test]
    fn no_crowd_of_recalls_holds_up_an_auditor_and_no_crowd_of_guests_another_archive() {
        let (mut queues, mut out) = (Queues::default(), Vec::new());
        let accounts = vec![Account::Trader(TraderId(0)); 10_000];
        let recall = Message::ToArchive(ToArchive::Recall(Recall { slots: Slot(0)..Slot(2), accounts }));
        (0..2000).for_each(|guest| queues.ask(Peer::Guest(guest), recall.clone(), &mut Vec::new()));
        assert!(queues.0[2].bytes >= WAITING_BYTES);
        let (auditor, archive) = (Peer::Guest(2000), Peer::Archive(ArchiveId(0)));
        [follow(1), fetch(0)].into_iter().for_each(|request| queues.ask(auditor, request, &mut out));
        (0..2000).for_each(|guest| queues.ask(Peer::Guest(guest), follow(1), &mut Vec::new()));
        queues.ask(archive, follow(1), &mut out);
        assert!(given(&mut queues, out, false).iter().map(|it| it.0).eq([auditor, auditor, archive]));
    }

    #[test]
    fn a_link_that_asks_again_keeps_its_place_and_has_one_answer() {
        let (mut queues, mut out) = (Queues::default(), Vec::new());
        (0..10).for_each(|guest| queues.ask(Peer::Guest(guest), follow(1), &mut out));
        queues.ask(Peer::Guest(0), follow(1), &mut out);
        queues.ask(Peer::Guest(5), follow(2), &mut out);
        let expected = (0..10).map(|guest| (Peer::Guest(guest), Some(Repeated::Follow(1 + u64::from(guest == 5)))));
        assert!(given(&mut queues, out, true).into_iter().eq(expected));
    }

    #[test]
    fn links_take_turns_and_one_that_hangs_up_leaves_nothing() {
        let (mut queues, mut out) = (Queues::default(), Vec::new());
        (0..20).for_each(|nth| queues.ask(Peer::Guest(0), fetch(nth), &mut out));
        (1..3).for_each(|guest| queues.ask(Peer::Guest(guest), fetch(0), &mut out));
        queues.forget(Peer::Guest(1));
        let expected = [0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0].map(Peer::Guest);
        assert!(given(&mut queues, out, true).iter().map(|it| it.0).eq(expected));
        assert!(queues.0.iter().all(|queue| queue.bytes == 0 && queue.waiting.is_empty()));
    }
}
