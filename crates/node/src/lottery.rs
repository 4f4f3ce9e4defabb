//! Drawing a slot's lottery. A node reveals its 15 values once the seal is final, so no proposer can grind them.
//!
//! Traders are waiting, so its own values are worked out before the close, and it checks only the two peers' reveals
//! that it takes to have all 21.

use std::collections::{BTreeMap, BTreeSet};

use qm_market::Slot;
use qm_mpc::{Collector, PairSet, Purpose, Reveal};
use qm_primitives::{Digest, NodeId, NodeSet, Time};
use qm_protocol::{Message, Step, Task, Urgency};

use crate::chore::Later;
use crate::context::Context;
use crate::keys::Keys;

#[derive(Default)]
pub(crate) struct Lotteries(BTreeMap<Slot, Lottery>);

#[derive(Default)]
struct Lottery {
    /// This node's reveal, and a collector that holds it.
    own: Option<Later<(Reveal, Collector)>>,
    collector: Option<Collector>,
    /// Each peer gets one try, so a flood of false reveals costs nothing.
    heard: NodeSet,
    unchecked: Vec<Reveal>,
    send_at: Option<Time>,
}

/// A lottery's hash, and the reveals that show it.
#[derive(Clone)]
pub(crate) struct Drawn {
    pub digest: Digest,
    pub reveals: Vec<Reveal>,
}

impl Lotteries {
    /// Takes a peer's reveal. It may have seen the seal first.
    pub fn on_reveal(&mut self, cx: &Context, from: NodeId, slot: Slot, reveal: Reveal) {
        let is_near = (cx.ledger.next_verdict().0..cx.ledger.next_seal().0 + 8).contains(&slot.0);
        let lottery = if is_near { Some(self.0.entry(slot).or_default()) } else { self.0.get_mut(&slot) };
        if let Some(lottery) = lottery.filter(|lottery| !lottery.heard.contains(from)) {
            lottery.heard.insert(from);
            lottery.unchecked.push(reveal);
        }
    }

    /// A slot's lottery, once all its values are in.
    pub fn drawn(&self, slot: Slot) -> Option<Drawn> {
        let collector = self.0.get(&slot)?.collector.as_ref()?;
        Some(Drawn { digest: collector.revealed()?.digest(), reveals: collector.reveals().to_vec() })
    }

    pub fn pass(&mut self, cx: &mut Context, keys: &Keys) {
        let ledger = cx.ledger;
        let inquired = ledger.jobs().filter_map(|work| match work.job.task {
            Task::Inquire(failed) => ledger.failed_job(failed)?.work.attempt.as_ref().map(|attempt| attempt.slot),
            _ => None,
        });
        let wanted: BTreeSet<_> = (ledger.next_verdict().0..=ledger.next_seal().0).map(Slot).chain(inquired).collect();
        self.0.retain(|slot, _| wanted.contains(slot) || *slot > ledger.next_seal());
        for slot in wanted {
            self.0.entry(slot).or_default().advance(cx, keys, slot);
        }
    }
}

impl Lottery {
    fn advance(&mut self, cx: &mut Context, keys: &Keys, slot: Slot) {
        let record = cx.ledger.epoch_of(slot);
        let Some(keys) = keys.of_node(record.epoch).filter(|_| record.committee.is_some()) else { return };
        let own = self.own.get_or_insert_with(|| {
            let keys = keys.clone();
            cx.chore(Urgency::Now, move || {
                let purpose = Purpose::Lottery(slot.0);
                let (reveal, mut collector) =
                    (keys.reveal(purpose, PairSet::ALL), Collector::new(keys.public(), purpose));
                collector.add(&reveal).expect("a node's own reveal verifies");
                (reveal, collector)
            })
        });
        let Some((reveal, collector)) = own.get().filter(|_| slot < cx.ledger.next_seal()) else { return };
        if cx.repeat(&mut self.send_at, cx.slots(1)) {
            // An inquiry may be by a later committee, which has filled seats that this one lost.
            let members = record.members() | cx.ledger.epoch_of(cx.ledger.next_verdict()).members();
            cx.send_to_nodes(members, Message::Lottery(slot, reveal.clone()));
        }
        let collector = self.collector.get_or_insert_with(|| collector.clone());
        for reveal in self.unchecked.drain(..) {
            let was_drawn = collector.revealed().is_some();
            if collector.add(&reveal).is_err() {
                tracing::warn!(%slot, "a peer's lottery values are false");
            } else if !was_drawn && collector.revealed().is_some() {
                cx.trace(slot, Step::Lottery);
            }
        }
    }
}
