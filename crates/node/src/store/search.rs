//! Looking for one thing: on the disk, and then from one peer after another.

use std::sync::Arc;
use std::time::Duration;

use qm_mpc::JobId;
use qm_primitives::{NodeId, NodeSet, Time};
use qm_protocol::{Message, Peer, Task, Urgency};

use super::{Goods, Label};
use crate::chore::Later;
use crate::context::Context;

/// After this long, and the time that the goods take to come, the next peer is asked as well. A slow peer's answer is
/// still taken.
const PATIENCE: Duration = Duration::from_millis(400);
/// That is 25 MB/s. Were it left out, a busy node would have all six peers send it the same tape, and be busier still.
const WORD_TIME: Duration = Duration::from_nanos(160);

pub(super) struct Search {
    label: Label,
    reading: Option<Later<Option<Goods>>>,
    /// The answers that are being checked, at most one from each peer.
    checking: Vec<(NodeId, Later<Option<Goods>>)>,
    /// Who has been asked, and has not answered.
    awaited: NodeSet,
    /// Who has been asked in this round of asking.
    asked: NodeSet,
    patience: Duration,
    pub ask_at: Time,
    has_asked_all: bool,
}

impl Search {
    pub fn new(cx: &mut Context, label: Label, on_disk: bool) -> Self {
        let own = cx.own.clone();
        let read = move || Ok(own.disk.read(&label.file_name())?.and_then(|it| label.check(&own.venue, Arc::new(it))));
        Self {
            label,
            reading: on_disk.then(|| cx.disk_chore(Urgency::Now, read)),
            checking: Vec::new(),
            awaited: NodeSet::EMPTY,
            asked: NodeSet::EMPTY,
            patience: PATIENCE + WORD_TIME * label.kind.words(&cx.own.venue).try_into().unwrap_or(u32::MAX),
            ask_at: cx.now,
            has_asked_all: false,
        }
    }

    /// False once the disk has turned out to have no good copy.
    pub fn is_on_disk(&self) -> bool {
        self.reading.is_some()
    }

    pub fn has_asked_all(&self) -> bool {
        self.has_asked_all
    }

    /// Takes the next step, or gives the goods.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Goods> {
        if let Some(reading) = &self.reading {
            if let Some(goods) = reading.get()? {
                return Some(goods.clone());
            }
            tracing::warn!(file = self.label.file_name(), "a file is damaged, and will be fetched again");
            self.reading = None;
        }
        if let Some(goods) = self.checking.iter().find_map(|(_, check)| check.get()?.clone()) {
            return Some(goods);
        }
        self.checking.retain(|(_, check)| check.get().is_none());
        if self.checking.is_empty() {
            if cx.now >= self.ask_at {
                self.ask_next(cx);
            }
            cx.wake_at(self.ask_at);
        }
        None
    }

    fn ask_next(&mut self, cx: &mut Context) {
        // The nodes that took part in the last seal are the likeliest to be up. The number spreads the load over them.
        // The hash would too, but then the same faults would give other traffic with other orders.
        let unasked = cx.linked_nodes() - self.asked;
        let likely = unasked & cx.ledger.present(cx.ledger.latest_epoch().epoch);
        let choice = if likely.is_empty() { unasked } else { likely };
        let turn = usize::from(Task::serial(JobId(self.label.number)) as u8) + cx.seat.index();
        self.ask_at = cx.now + self.patience;
        match choice.iter().cycle().nth(turn) {
            Some(peer) => {
                self.asked.insert(peer);
                self.awaited.insert(peer);
                cx.send([Peer::Node(peer)], Message::Fetch(self.label.digest));
            }
            None => (self.asked, self.has_asked_all) = (NodeSet::EMPTY, true),
        }
    }

    pub fn on_answer(&mut self, cx: &mut Context, from: NodeId, bytes: Option<Arc<Vec<u8>>>) {
        if !self.awaited.contains(from) || self.checking.iter().any(|&(peer, _)| peer == from) {
            return;
        }
        self.awaited.remove(from);
        self.ask_at = cx.now;
        bytes.into_iter().for_each(|bytes| self.check(cx, from, bytes));
    }

    /// Starts to check what a peer has sent.
    pub fn check(&mut self, cx: &mut Context, from: NodeId, bytes: Arc<Vec<u8>>) {
        if self.checking.iter().all(|&(peer, _)| peer != from) {
            let (label, venue) = (self.label, cx.own.venue.clone());
            self.checking.push((from, cx.chore(Urgency::Now, move || label.check(&venue, bytes))));
        }
    }
}
