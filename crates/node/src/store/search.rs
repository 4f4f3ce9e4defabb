//! Looking for one thing: on the disk, and then from one peer after another. A peer may have only a part of a tape, and
//! any three makers have all of it between them.

use std::collections::BTreeSet;
use std::sync::Arc;

use qm_mpc::JobId;
use qm_primitives::NodeSet;
use qm_protocol::{Fetching, Peer, Task, Urgency};

use super::{Goods, Kind, Label, Portion};
use crate::chore::Later;
use crate::context::Context;

pub(super) struct Search {
    label: Label,
    portion: Portion,
    reading: Option<Later<Option<Goods>>>,
    /// The answers that are being checked, at most one from each peer.
    checking: Vec<(Peer, Later<Option<Goods>>)>,
    /// What the right answers have had between them, while that is too little.
    found: Option<Goods>,
    pub fetching: Fetching,
}

impl Search {
    pub fn new(cx: &mut Context, label: Label, on_disk: bool) -> Self {
        let own = cx.own.clone();
        let read = move || Ok(own.disk.read(&label.file_name())?.and_then(|it| label.check(&own.venue, Arc::new(it))));
        Self {
            label,
            portion: Portion::Needed(cx.seat),
            reading: on_disk.then(|| cx.disk_chore(Urgency::Now, read)),
            checking: Vec::new(),
            found: None,
            fetching: Fetching::new(cx.now, label.digest, label.kind.words(&cx.own.scale) as usize),
        }
    }

    /// For the slices that this node's copy of a tape lacks.
    pub fn of_spared_slices(cx: &mut Context, label: Label) -> Self {
        let search = Self::new(cx, label, false);
        Self { portion: Portion::Spared(cx.seat), fetching: search.fetching.of_spared_slices(), ..search }
    }

    /// False once the disk has turned out to have no good copy.
    pub fn is_on_disk(&self) -> bool {
        self.reading.is_some()
    }

    /// Takes the next step, or gives the goods.
    pub fn advance(&mut self, cx: &mut Context, archives: &BTreeSet<Peer>) -> Option<Goods> {
        if let Some(reading) = &self.reading {
            if let Some(goods) = reading.get()?.as_ref().filter(|goods| goods.have(self.portion)) {
                return Some(goods.clone());
            }
            tracing::warn!(file = self.label.file_name(), "a file is damaged, and will be fetched again");
            self.reading = None;
        }
        let checked = self.checking.extract_if(.., |(_, check)| check.get().is_some());
        let right = checked.filter_map(|(_, check)| check.get()?.clone());
        self.found = self.found.take().into_iter().chain(right).reduce(Goods::pooled_with);
        if let Some(goods) = self.found.take_if(|goods| goods.have(self.portion)) {
            return Some(goods.only(self.portion));
        }
        if self.checking.is_empty() {
            let turn = usize::from(Task::serial(JobId(self.label.number)) as u8) + cx.seat.index();
            let again = self.fetching.ask(cx.now, &self.sources(cx, archives), turn, cx.out);
            cx.wake_at(again);
        }
        None
    }

    /// The nodes that took part in the last seal are the likeliest to be up. Validators have only a triple's states, and
    /// archives only those that await an auditor.
    fn sources(&self, cx: &Context, archives: &BTreeSet<Peer>) -> [Vec<Peer>; 4] {
        let (linked, present) = (cx.linked_nodes(), cx.ledger.present(cx.ledger.latest_epoch().epoch));
        let peers = |nodes: NodeSet| nodes.iter().map(Peer::Node).collect();
        let is_scarce = cx.ledger.scarce_states().any(|state| state.digest == self.label.digest);
        let archives = archives.iter().copied().filter(|_| self.label.kind == Kind::State).collect();
        [peers(linked & present), peers(linked), cx.validators().filter(|_| is_scarce).collect(), archives]
    }

    pub fn on_answer(&mut self, cx: &mut Context, from: Peer, bytes: Option<Arc<Vec<u8>>>) {
        if !self.is_checking(from) && self.fetching.takes_answer(cx.now, from) {
            bytes.into_iter().for_each(|bytes| self.check(cx, from, bytes));
        }
    }

    /// Starts to check what a peer has sent.
    pub fn check(&mut self, cx: &mut Context, from: Peer, bytes: Arc<Vec<u8>>) {
        if !self.is_checking(from) {
            let (label, venue) = (self.label, cx.own.venue.clone());
            self.checking.push((from, cx.chore(Urgency::Now, move || label.check(&venue, bytes))));
        }
    }

    fn is_checking(&self, from: Peer) -> bool {
        self.checking.iter().any(|&(peer, _)| peer == from)
    }
}
