//! Drawing a slot's lottery. A node reveals its 15 values once the packets are fixed, so nobody can choose those to suit it.
//! That is when the seal is final, or when [all have signed for the same](crate::agreement).
//!
//! Traders are waiting, so its own values are worked out before the close, and it checks only the two peers' reveals
//! that it takes to have all 21.

use std::collections::BTreeMap;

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
    /// It changes if the slot gets a seal that is not full.
    purpose: Option<Purpose>,
    /// This node's reveal, and a collector that holds it.
    own: Option<Later<(Reveal, Collector)>>,
    collector: Option<Collector>,
    /// Each peer gets one try, so a flood of false reveals costs nothing.
    heard: NodeSet,
    unchecked: Vec<Reveal>,
    /// Those that do not wait for the seal. Each peer has two tries.
    early: Vec<Reveal>,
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

    /// Takes what may be a peer's values for the lottery of a full seal.
    pub fn on_early_reveal(&mut self, slot: Slot, reveal: Reveal) {
        self.0.entry(slot).or_default().early.push(reveal);
    }

    /// This node's values for the lottery of a full seal.
    pub fn own(&self, slot: Slot) -> Option<&Reveal> {
        Some(&self.of(slot, Purpose::Lottery(slot.0))?.own.as_ref()?.get()?.0)
    }

    fn of(&self, slot: Slot, purpose: Purpose) -> Option<&Lottery> {
        self.0.get(&slot).filter(|lottery| lottery.purpose == Some(purpose))
    }

    /// A lottery, once all its values are in.
    pub fn drawn(&self, slot: Slot, purpose: Purpose) -> Option<Drawn> {
        let collector = self.of(slot, purpose)?.collector.as_ref()?;
        Some(Drawn { digest: collector.revealed()?.digest(), reveals: collector.reveals().to_vec() })
    }

    pub fn pass(&mut self, cx: &mut Context, keys: &Keys) {
        let ledger = cx.ledger;
        let inquired = ledger.jobs().filter_map(|work| match work.job.task {
            Task::Inquire(failed) => Some(&ledger.failed_job(failed)?.work),
            _ => None,
        });
        let inquired = inquired.flat_map(|work| {
            let own = work.attempt.iter().map(|it| (it.slot, it.lottery));
            own.chain(work.dealing.iter().map(|it| (it.slot, it.lottery)))
        });
        let undecided = (ledger.next_verdict().0..=ledger.next_seal().0).map(Slot);
        let wanted = BTreeMap::from_iter(undecided.map(|slot| (slot, ledger.lottery_of(slot))).chain(inquired));
        self.0.retain(|slot, _| wanted.contains_key(slot) || *slot > ledger.next_seal());
        for (slot, purpose) in wanted {
            self.0.entry(slot).or_default().advance(cx, keys, slot, purpose);
        }
    }
}

impl Lottery {
    fn advance(&mut self, cx: &mut Context, keys: &Keys, slot: Slot, purpose: Purpose) {
        if self.purpose.replace(purpose) != Some(purpose) {
            (self.own, self.collector) = (None, None);
        }
        let record = cx.ledger.epoch_of(slot);
        let Some(keys) = keys.of_node(record.epoch).filter(|_| record.committee.is_some()) else { return };
        let own = self.own.get_or_insert_with(|| {
            let keys = keys.clone();
            cx.chore(Urgency::Now, move || {
                let (reveal, mut collector) =
                    (keys.reveal(purpose, PairSet::ALL), Collector::new(keys.public(), purpose));
                collector.add(&reveal).expect("a node's own reveal verifies");
                (reveal, collector)
            })
        });
        let Some((reveal, collector)) = own.get() else { return };
        let is_sealed = slot < cx.ledger.next_seal();
        if is_sealed && cx.repeat(&mut self.send_at, cx.slots(1)) {
            // An inquiry may be by a later committee, which has filled seats that this one lost.
            let members = record.members() | cx.ledger.epoch_of(cx.ledger.next_verdict()).members();
            cx.send_to_nodes(members, Message::Lottery(slot, reveal.clone()));
        }
        let collector = self.collector.get_or_insert_with(|| collector.clone());
        let was_drawn = collector.missing().is_empty();
        // An honest peer's may be noise, or for the other lottery.
        self.early.drain(..).for_each(|reveal| _ = collector.add(&reveal));
        for reveal in self.unchecked.extract_if(.., |_| is_sealed) {
            if collector.add(&reveal).is_err() {
                tracing::warn!(%slot, "a peer's lottery values are false");
            }
        }
        if !was_drawn && collector.missing().is_empty() {
            cx.trace(slot, Step::Lottery);
        }
    }
}
