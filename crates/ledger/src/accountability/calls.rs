//! Calls: how a node that gives receipts, and keeps back its other work, is made to speak or to pay.
//!
//! | call | made by | paid by | "I have none" is |
//! | --- | --- | --- | --- |
//! | for a header | a member that shows that the round exists | the header, which is evidence if it is wrong | an absence |
//! | to account | the ledger, when a job fails, on members that said nothing | any answer | free |
//! | for nonces | the ledger, when a result has lacked some for two slots | their release | an absence |
//!
//! Any of them, left unanswered by a node that is in every seal, is [silence](super::attendance). No call asks for a secret: a header is hashes, and
//! nonces are called for only after the verdict.
//!
//! A header can be demanded only where an honest member is sure to have it, or soon will: in a whole crew's job that has
//! failed, where it signed that it was ready, and in a full crew's run that has succeeded. A full crew's run that has
//! failed is not such a place. Two nodes can keep a third behind for a moment, and end the run in that moment. Nor is a
//! node asked that has restarted, has missed a seal, or says that it hears too few peers to finish a run. So a slow or
//! broken link runs up no absences.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::{Demand, Header, JobId, PairSet};
use qm_primitives::{FULL_CREW, NodeId, NodeSet, Signed, Time};
use qm_protocol::{Bulletin, Call, Epoch, Job, Seal};

use super::{Accountability, OpenCall};
use crate::context::{Context, Effect};
use crate::rejection::{Checked, obsolete_if, valid_if};
use crate::safety::Safety;
use crate::{OpenJob, Rejection};

/// How long after a job's end its headers can be demanded. Its members keep their sessions for so long.
const DEMANDABLE_SLOTS: u32 = 3;
/// Nonces are called for once this many later slots have their verdicts.
const NONCES_OVERDUE_SLOTS: u64 = 2;

/// A job that has just ended, and whose headers can be demanded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Demandable {
    /// The job.
    pub job: Job,
    /// The members that can still be asked. Each is asked for one header at most.
    pub members: NodeSet,
    ended: Time,
}

impl Accountability {
    pub fn demandable(&self) -> &BTreeMap<JobId, Demandable> {
        &self.demandable
    }

    /// The members that were in the last seal, and have not restarted since the job was opened.
    fn steady_members(&self, cx: Context, safety: &Safety, work: &OpenJob) -> NodeSet {
        let Job { epoch, crew, .. } = work.job;
        let present = crew.members & cx.members(epoch) & safety.last_receipts();
        present.iter().filter(|&node| self.away_height(cx, epoch, node) <= Some(work.height)).collect()
    }

    pub(super) fn allow_demands(&mut self, cx: Context, safety: &Safety, work: &OpenJob) {
        let members = self.steady_members(cx, safety, work) & self.in_touch;
        self.demandable.insert(work.job.id, Demandable { job: work.job.clone(), members, ended: cx.time });
    }

    pub(super) fn note_links(&mut self, seal: &Seal) {
        let receipts = seal.receipts.iter().map(|sealed| &sealed.receipt.body);
        let in_touch = receipts.filter(|receipt| (receipt.heard | receipt.node.into()).len() >= FULL_CREW);
        self.in_touch = in_touch.map(|receipt| receipt.node).collect();
        self.spare(NodeSet::ALL - self.in_touch);
    }

    /// No more headers of the jobs that have ended can be demanded of these nodes.
    pub(super) fn spare(&mut self, nodes: NodeSet) {
        self.demandable.values_mut().for_each(|ended| ended.members = ended.members - nodes);
    }

    pub fn check_demand(&self, cx: Context, epoch: Epoch, by: NodeId, demand: &Demand) -> Checked {
        let owed = demand.owed().ok_or_else(|| Rejection::invalid("the demand shows no round"))?;
        let Demandable { job, members, .. } =
            self.demandable.get(&owed.job).ok_or(Rejection::Obsolete("that job's headers cannot be demanded"))?;
        valid_if(job.epoch == epoch && job.crew.members.contains(by), "only a member of the crew may demand")?;
        obsolete_if((demand.accused & *members).is_empty(), "those nodes have been asked already, or are excused")?;
        let signers = cx.registry.signers(cx.venue, epoch).ok_or(Rejection::Obsolete("that epoch is long over"))?;
        demand.verify(&signers, job.crew).map(drop).map_err(Rejection::invalid)
    }

    pub fn record_demand(
        &mut self,
        cx: Context,
        safety: &Safety,
        epoch: Epoch,
        demand: &Demand,
        out: &mut Vec<Effect>,
    ) {
        let owed = demand.owed().expect("the demand was checked");
        let members = &mut self.demandable.get_mut(&owed.job).expect("the demand was checked").members;
        let called = demand.accused & *members;
        *members = *members - called;
        self.call(cx, safety, epoch, called, Call::Header(owed), out);
    }

    /// A member that never signs that it is ready leaves no round to show. But it may have been kept waiting itself, so
    /// any answer clears it.
    pub(super) fn call_to_account(&mut self, cx: Context, safety: &Safety, failed: &OpenJob, out: &mut Vec<Effect>) {
        let called = self.steady_members(cx, safety, failed).iter().filter(|&node| !failed.has_spoken(node));
        self.call(cx, safety, failed.job.epoch, called.collect(), Call::Account(failed.job.id), out);
    }

    pub(super) fn call_for_nonces(&mut self, cx: Context, safety: &Safety, out: &mut Vec<Effect>) {
        for record in safety.slots().filter(|record| record.is_settled()) {
            let is_overdue = record.slot.0 + NONCES_OVERDUE_SLOTS < safety.next_verdict().0;
            if is_overdue && record.slot >= self.nonces_called_before {
                self.nonces_called_before = record.slot.next();
                let holders = cx.members(record.epoch) & holders(record.missing_nonces());
                self.call(cx, safety, record.epoch, holders, Call::Nonces(record.slot), out);
            }
        }
    }

    /// A node that is silent already is not called, which bounds what it can owe.
    fn call(&mut self, cx: Context, safety: &Safety, epoch: Epoch, nodes: NodeSet, call: Call, out: &mut Vec<Effect>) {
        let (beat, mut called) = (self.metronome.beats, NodeSet::EMPTY);
        for node in nodes.iter() {
            let attendance = &mut self.seated(cx, epoch, node).attendance;
            if attendance.silence(beat, cx.terms().into()).is_none() {
                attendance.calls.push(OpenCall { epoch, call, slot: safety.last_sealed(), beat });
                called.insert(node);
            }
        }
        out.extend((!called.is_empty()).then(|| Bulletin::Demanded(epoch, called, call).into()));
    }

    pub fn check_answer(
        &self,
        cx: Context,
        (epoch, node): (Epoch, NodeId),
        call: Call,
        answer: Option<&Signed<Header>>,
    ) -> Checked {
        let mut calls = self.bond_of(cx, epoch, node).into_iter().flat_map(|bond| bond.calls());
        obsolete_if(!calls.any(|open| (open.epoch, open.call) == (epoch, call)), "the node does not owe that")?;
        let Some(header) = answer else { return Ok(()) };
        let Call::Header(owed) = call else { return Err(Rejection::invalid("no header was asked for")) };
        let signers = cx.registry.signers(cx.venue, epoch).expect("the notice's epoch is known");
        let author = owed.verify_answer(&signers, header).map_err(Rejection::invalid)?;
        valid_if(author == node, "the message is another node's")
    }

    pub fn record_answer(
        &mut self,
        cx: Context,
        safety: &Safety,
        (epoch, node): (Epoch, NodeId),
        call: Call,
        has_header: bool,
        out: &mut Vec<Effect>,
    ) {
        let unpaid = self.seated(cx, epoch, node).attendance.close_calls(|open| open.call == call);
        if !has_header {
            self.count_absences(cx, safety, (epoch, node), unpaid, out);
        }
    }

    /// Some nonces have been released. Whoever holds none that are still missing has paid.
    pub fn note_release(&mut self, cx: Context, safety: &Safety, slot: Slot) {
        let record = safety.slot(slot).expect("the release was checked");
        for node in (cx.members(record.epoch) - holders(record.missing_nonces())).iter() {
            self.seated(cx, record.epoch, node).attendance.calls.retain(|open| open.call != Call::Nonces(slot));
        }
    }

    /// No answer can be given for an epoch that the registry has forgotten, so none is owed.
    pub(super) fn prune_calls(&mut self, cx: Context) {
        for node in NodeId::all() {
            let calls = &mut self.seated(cx, cx.registry.latest_epoch().epoch, node).attendance.calls;
            calls.retain(|open| cx.registry.epoch(open.epoch).is_some());
        }
        self.demandable.retain(|_, job| cx.since(job.ended) < cx.allowance(DEMANDABLE_SLOTS));
    }
}

/// The nodes that hold the key of any of these pairs.
fn holders(pairs: PairSet) -> NodeSet {
    pairs.iter().fold(NodeSet::EMPTY, |nodes, pair| nodes | pair.holders())
}
