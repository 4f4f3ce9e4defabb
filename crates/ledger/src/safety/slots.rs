//! Sealing slots, and what is kept of each.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{ReferencePrices, Slot};
use qm_mpc::{Crew, PairSet, Reveal};
use qm_primitives::{NodeSet, SMALL_CREW, Signed, Time};
use qm_protocol::{Announced, Bulletin, Epoch, PacketTable, Pad, Receipt, Refusal, Seal, Service, SlotResult, Verdict};

use super::Safety;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Attempt, OpenJob, ProofRecord, Rejection};

/// The latest slots are kept even when nothing more is to be done for them.
const KEPT_SLOTS: u64 = 4;

/// A sealed slot. It is kept until it is refused, or proved and released, and for a few slots at least.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotRecord {
    /// The slot.
    pub slot: Slot,
    /// The committee that serves it.
    pub epoch: Epoch,
    /// When it was sealed.
    pub sealed: Time,
    /// The nodes whose receipts are in the seal.
    pub receipts: NodeSet,
    /// The packets that are in it.
    pub packets: Arc<PacketTable>,
    /// The pad that they are under.
    pub pad: Pad,
    /// The references that were announced for it.
    pub references: ReferencePrices,
    /// Their ages, by asset.
    pub(crate) ages: Vec<u32>,
    /// The attempt that is under way, or that succeeded.
    pub attempt: Option<Arc<Attempt>>,
    /// What that attempt's crew signed. Until there is a verdict it is only a candidate.
    pub result: Option<Arc<SlotResult>>,
    /// The ledger's word on it.
    pub verdict: Option<Verdict>,
    /// The nonces of the attempt's tape that have been released so far.
    pub nonces: Vec<Reveal>,
    /// Its proof. A candidate may have one while it waits for the verdicts before its own.
    pub proof: Option<ProofRecord>,
    /// Why it will be refused, once the slots before it have their verdicts.
    pub(crate) refusal: Option<Refusal>,
    /// The crew of every attempt so far.
    pub(crate) tried: Vec<Crew>,
    /// A candidate's run, in case it must be looked into.
    pub(crate) candidate_run: Option<OpenJob>,
    pub(crate) words_lost: bool,
    pub(crate) was_rerun: bool,
}

impl SlotRecord {
    /// Whether it has a final result, so that its nonces may be released.
    pub fn is_settled(&self) -> bool {
        matches!(self.verdict, Some(Verdict::Result { .. }))
    }

    /// The pairs whose nonces are not on the ledger.
    pub fn missing_nonces(&self) -> PairSet {
        self.nonces.iter().fold(PairSet::ALL, |missing, reveal| missing - reveal.pairs())
    }

    /// Whether it is settled, and still lacks its proof or some of its nonces.
    pub fn is_in_backlog(&self) -> bool {
        self.is_settled() && (self.proof.is_none() || !self.missing_nonces().is_empty())
    }
}

impl Safety {
    /// The next slot to be sealed.
    pub fn next_seal(&self) -> Slot {
        self.next_seal
    }

    /// The first slot that has no verdict.
    pub fn next_verdict(&self) -> Slot {
        self.next_verdict
    }

    /// A sealed slot, if it is still kept.
    pub fn slot(&self, slot: Slot) -> Option<&SlotRecord> {
        self.slots.get(&slot)
    }

    /// The slots that are kept, in order. Whatever they and [`Ledger::failed_jobs`] do not refer to, a node may prune.
    pub fn slots(&self) -> impl DoubleEndedIterator<Item = &SlotRecord> + Clone {
        self.slots.values()
    }

    /// The sealed slots that have no verdict, in order.
    pub fn undecided(&self) -> impl DoubleEndedIterator<Item = &SlotRecord> + Clone {
        self.slots.range(self.next_verdict..).map(|(_, record)| record)
    }

    /// Slot 0, before any is sealed.
    pub fn last_sealed(&self) -> Slot {
        Slot(self.next_seal.0.saturating_sub(1))
    }

    /// The nodes whose receipts are in the last seal.
    pub fn last_receipts(&self) -> NodeSet {
        self.slots().next_back().map_or(NodeSet::EMPTY, |record| record.receipts)
    }

    /// The sealed slots that are waiting for an attempt, in order.
    pub fn waiting(&self) -> impl Iterator<Item = &SlotRecord> + Clone {
        self.undecided().filter(|record| record.attempt.is_none() && record.refusal.is_none())
    }

    /// Checks that a receipt is signed by a member of the committee that serves its slot.
    pub fn check_receipt(&self, cx: Context, signed: &Signed<Receipt>) -> Result<(), Rejection> {
        let is_stale = signed.body.epoch < cx.registry.epoch_of(signed.body.slot).epoch;
        valid_if(!is_stale, "the receipt is not by the committee that serves its slot")?;
        self.check_signer(cx, signed)
    }

    /// Checks that a receipt is by whoever holds its seat in its slot.
    pub fn check_signer(&self, cx: Context, signed: &Signed<Receipt>) -> Checked {
        let Receipt { epoch, slot, node, .. } = signed.body;
        early_if(cx.registry.schedule().is_none(), "the venue has not opened")?;
        let record = cx.registry.epoch_of(slot);
        early_if(epoch > record.epoch, "that committee has not been announced")?;
        let key = &record.nodes[node.index()].endpoint.key;
        valid_if(signed.verify(&cx.venue.id, key).is_ok(), "the receipt is not signed by the holder of that seat")?;
        obsolete_if(record.out.contains(node), "the node has been ejected or replaced")
    }

    pub fn check_seal(&self, cx: Context, seal: &Seal) -> Checked {
        let schedule = cx.registry.schedule().ok_or(Rejection::Early("the venue has not opened"))?;
        obsolete_if(seal.slot < self.next_seal, "that slot is sealed")?;
        early_if(seal.slot > self.next_seal, "an earlier slot is not sealed")?;
        seal.check(cx.venue.table_layout()).map_err(|error| Rejection::Invalid(format!("the seal is bad: {error}")))?;
        // Three receipts include an honest node's word that the slot has closed.
        early_if(seal.receipts.len() < SMALL_CREW && cx.time < schedule.close(seal.slot), "the slot is open")?;
        seal.receipts.iter().try_for_each(|sealed| match self.check_receipt(cx, &sealed.receipt) {
            // A node may be ejected while the seal is on its way. It is still one of at most two that are corrupt.
            Err(Rejection::Obsolete(_)) => Ok(()),
            checked => checked,
        })
    }

    pub fn record_seal(&mut self, cx: Context, seal: &Seal, out: &mut Vec<Effect>) {
        let (slot, receipts, epoch) = (seal.slot, seal.nodes(), cx.registry.epoch_of(seal.slot).epoch);
        self.last_words = self.last_words.after(slot, &seal.packets, cx.registry.between_keys(slot));
        out.push(
            Bulletin::Sealed { slot, receipts, packets: seal.packets.root(), words: self.last_words.root() }.into(),
        );
        out.extend(self.spares.range(slot.next()..).map(|(_, &spare)| Bulletin::Spare(spare).into()));
        (self.next_seal, self.seals) = (slot.next(), self.seals + 1);
        let Announced { prices: references, ages, .. } = cx.registry.references.announced(slot);
        let record = SlotRecord {
            slot,
            epoch,
            sealed: cx.time,
            receipts,
            packets: Arc::clone(&seal.packets),
            pad: self.pad_of(slot),
            references,
            ages,
            attempt: None,
            result: None,
            verdict: None,
            nonces: Vec::new(),
            proof: None,
            refusal: self
                .halt
                .map(Refusal::Halted)
                .or((cx.service(slot) == Service::Paused).then_some(Refusal::Paused)),
            tried: Vec::new(),
            candidate_run: None,
            words_lost: false,
            was_rerun: false,
        };
        self.slots.insert(slot, record);
        self.settle_in_order(cx, out);
    }

    /// Once the next slot to be sealed is past its deadline, refuses every slot that has closed, and says how many.
    /// Sealing them in turn would take a round trip to the nodes for each, and so make recovery as long as one likes.
    pub fn skip_outage(&mut self, cx: Context, out: &mut Vec<Effect>) -> u64 {
        let Some(schedule) = cx.registry.schedule() else { return 0 };
        let (first, open) = (self.next_seal, schedule.open_slot(cx.time));
        if cx.time < schedule.close(first) + cx.span(cx.terms().deadline_slots) {
            return 0;
        }
        // The sealed slots that have no verdict are further past their deadlines still.
        self.abandon_attempts(cx, self.next_verdict, out);
        for (_, record) in self.slots.range_mut(self.next_verdict..) {
            record.refusal.get_or_insert(Refusal::Deadline);
        }
        self.settle_in_order(cx, out);
        assert_eq!(self.next_verdict, first);
        (self.next_seal, self.next_verdict) = (open, open);
        out.push(Bulletin::Skipped(first..open).into());
        open.0 - first.0
    }

    /// Breaks the rule for a full seal, so that a model can show that it is needed.
    #[cfg(test)]
    pub fn take_for_full(&mut self, slot: Slot) {
        self.slots.entry(slot).and_modify(|record| record.receipts = NodeSet::ALL);
    }

    /// Every place that holds a slot's table, and every one that holds its outcomes, always in one order.
    pub fn bodies_mut(&mut self) -> (Vec<&mut Arc<PacketTable>>, Vec<&mut SlotResult>) {
        let (mut tables, mut attempts, mut results) = (Vec::new(), Vec::new(), Vec::new());
        let mut jobs = Vec::from_iter(self.jobs.values_mut().chain(self.failed.values_mut().map(|it| &mut it.work)));
        for SlotRecord { packets, attempt, result, candidate_run, .. } in self.slots.values_mut() {
            tables.push(packets);
            attempts.extend(attempt);
            results.extend(result);
            jobs.extend(candidate_run);
        }
        for OpenJob { attempt, result, .. } in jobs {
            attempts.extend(attempt);
            results.extend(result);
        }
        tables.extend(attempts.into_iter().map(|attempt| &mut Arc::make_mut(attempt).packets));
        (tables, results.into_iter().map(Arc::make_mut).collect())
    }

    pub fn prune_slots(&mut self) {
        let (next, is_halted) = (self.next_verdict, self.halt.is_some());
        self.slots.retain(|slot, record| slot.0 + KEPT_SLOTS >= next.0 || (record.is_in_backlog() && !is_halted));
    }
}
