//! Which result is proved next, and by which three nodes.
//!
//! Proofs go round the nodes, three seats a slot. So all do as much, and a node's traffic follows from the slot's number.
//! A fault leaves [marks](super::crews), which make one triple the **best**. Only that one bounds a proof's failures, but to
//! give it a whole backlog would leave the other machines idle, and slow the makings that its members are in. So first tries
//! go to **stand-ins** with less to do. While proofs are failing, the best has half of the window first, which is enough to keep up.

use qm_mpc::Mode;
use qm_primitives::{MAX_CORRUPT, NodeId, NodeSet, SMALL_CREW};
use qm_protocol::Task;

use super::View;
use super::crews::Doubt::Dispute;
use crate::{Attempt, OpenJob, Proposal};

/// The most proofs under way that are not overdue.
pub(super) const MAX_PROVING: usize = 6;
/// But a backlog may take so many for each node that answers.
const BACKLOG_SEATS: usize = 4;
/// A node may always have so many proofs.
const LEAST_PROOFS: usize = 2;
/// For so many slots after its start a node is still fetching files and taking fresh memory.
const COLD_SLOTS: u32 = 15;

fn is_proof(work: &OpenJob) -> bool {
    matches!(work.job.task, Task::Prove(_) | Task::Rerun(_))
}

impl<'a> View<'a> {
    /// The triples that could prove an attempt now.
    pub(super) fn triples_to_prove(self, attempt: &Attempt) -> impl Iterator<Item = NodeSet> {
        let present = self.present(self.safety.working_epoch(self.cx, attempt.epoch));
        // The last opening that the balances can spare is kept for a slot, from a triple that keeps wasting them.
        let of_balances = self.safety.hidden_state().tape.map(|(_, tape)| tape);
        let is_last = of_balances.is_some_and(|tape| tape == attempt.tape && self.safety.slack(self.cx, tape) == 1);
        let triples = self.fit_triples(self.safety.provers(self.cx, attempt) & present);
        let is_kept = is_last && !present.subsets(SMALL_CREW).all(|triple| self.is_out_of_stock(triple));
        triples.filter(move |&triple| !is_kept || self.wasted_again(triple).is_none())
    }

    /// Whether a triple can run no slot until five nodes are back, who need no opening to spare.
    fn is_out_of_stock(self, triple: NodeSet) -> bool {
        let theirs = self.safety.stock().filter(|item| item.assigned.is_none() && item.makers().covers(triple));
        let has_tape = theirs.clone().any(|item| item.sheet_of.is_none());
        let has_sheet = theirs.clone().any(|item| item.sheet_of >= Some(self.safety.next_verdict()));
        !(has_tape && has_sheet) && self.safety.chain().next().is_none()
    }

    pub(super) fn next_proof(self) -> Option<Proposal> {
        let safety = self.safety;
        let room = match safety.chain().next() {
            // The same three are proving candidates, and the backlog cannot grow. So it waits until they have caught up.
            Some((record, attempt)) if attempt.crew.mode == Mode::Whole => {
                usize::from(record.tried.len() == 1 && safety.waiting().next().is_none())
            }
            _ if self.is_overloaded() => self.widened(MAX_PROVING / 2),
            // A proof mostly waits for hops, so the more nodes there are to share a backlog, the more may be under way.
            _ if self.is_short_of_proofs() && self.is_at_ease() => {
                let seats = self.present(self.sealing_epoch()).len() * BACKLOG_SEATS;
                self.widened(MAX_PROVING.max(seats / SMALL_CREW))
            }
            _ if !self.is_behind() || self.is_far_behind_with_proofs() => self.widened(MAX_PROVING),
            // A result can wait for its proof, and a slot cannot wait for its run.
            Some(_) if self.is_near_deadline() => 0,
            _ => self.widened(MAX_PROVING / 2),
        };
        let unhurried = self.proving().filter(|work| !safety.is_urgent(work)).map(|work| &work.job);
        if unhurried.clone().filter(|job| !self.is_doubtful(job)).count() >= room
            || !self.may_begin(unhurried, MAX_PROVING)
        {
            return None;
        }
        let most = (self.ceiling() / 2 + 1).max(LEAST_PROOFS).min(self.room().1);
        let free: NodeSet = NodeSet::ALL.iter().filter(|&node| self.proofs_of(node) < most).collect();
        let (slot, triple) = safety.provable(self.cx).find_map(|it| Some((it.slot, self.provers(it, free)?)))?;
        free.covers(triple).then_some(Proposal::Prove(slot, triple))
    }

    fn proving(self) -> impl Iterator<Item = &'a OpenJob> + Clone {
        self.safety.jobs().filter(|work| is_proof(work))
    }

    fn proofs_of(self, node: NodeId) -> usize {
        self.proving().filter(|work| work.job.crew.members.contains(node)).count()
    }

    /// Who is to prove an attempt. It waits for them if they are not `free`.
    fn provers(self, attempt: &Attempt, free: NodeSet) -> Option<NodeSet> {
        let is_retry = self.safety.failed_jobs().any(|failed| failed.work.job.task == Task::Prove(attempt.slot));
        let (heeded, recent) = (self.heeded(is_retry || self.is_short_of_proofs()), self.heeded(false));
        let (cold, slow) = (self.cold(attempt), heeded.slowest());
        let is_calm = heeded.is_empty() && cold.is_empty();
        // To leave out more would crowd the rest.
        let shunned = if (slow | cold).len() <= MAX_CORRUPT { slow | cold } else { slow };
        let sound = Vec::from_iter(self.triples_to_prove(attempt).filter(|&it| !is_retry && (it & shunned).is_empty()));
        // A slow host is in many disputes. To heed them would give all proofs to one triple, and slow that one too.
        // But honest nodes can be made to lag, so a lag never comes before a dispute.
        let (triples, heeded) = if sound.iter().all(|&it| heeded.latest_in(it, Dispute).is_some()) {
            (Vec::from_iter(self.triples_to_prove(attempt)), heeded)
        } else {
            (sound, heeded.beside_slowest())
        };
        let able = triples.iter().fold(NodeSet::EMPTY, |able, &triple| able | triple);
        let first = (SMALL_CREW as u64 * attempt.slot.0).checked_rem(able.len() as u64)? as usize;
        let turn: NodeSet = able.iter().cycle().skip(first).take(SMALL_CREW).collect();
        let out_of_turn = |triple: NodeSet| (triple - turn).len();
        let best = heeded.best(triples.into_iter(), out_of_turn)?;
        let has_room = |node| self.proofs_of(node) < self.widened(MAX_PROVING / 2);
        let is_due = is_calm || !self.is_short_of_proofs() || self.are_proofs_failing() && best.iter().all(has_room);
        if is_retry || free.covers(best) && is_due {
            return Some(best);
        }
        let held_back = slow | cold.iter().filter(|&node| self.proofs_of(node) > 0).collect();
        let burden = |triple: NodeSet| {
            let loads = || triple.iter().map(|node| self.load_of(node));
            ((triple & held_back).len(), loads().max(), loads().sum::<usize>(), out_of_turn(triple))
        };
        let undisputed = self.triples_to_prove(attempt).filter(|&it| recent.latest_in(it, Dispute).is_none());
        let able = [best].into_iter().chain(undisputed).filter(|&triple| free.covers(triple));
        able.min_by_key(|&triple| burden(triple)).or(Some(best))
    }

    /// Whether a proof is overdue, or has lately been given up.
    fn are_proofs_failing(self) -> bool {
        self.proving().any(|work| self.is_overdue(work))
            || self.safety.failed_jobs().any(|it| is_proof(&it.work) && self.cx.since(it.ended) < self.life())
    }

    /// Whether the runs keep up, and no member of any job has had to wait or work for long.
    fn is_at_ease(self) -> bool {
        let is_on_time = |work: &OpenJob| work.gave_up.is_empty() && !self.is_overdue(work);
        !self.is_behind() && !self.is_busy() && self.safety.jobs().all(is_on_time)
    }

    /// The nodes that have just been started again.
    fn cold(self, attempt: &Attempt) -> NodeSet {
        let (cx, next) = (self.cx, self.safety.next_seal());
        let epoch = self.safety.working_epoch(cx, attempt.epoch);
        let back_in = |node| Some(self.accountability.bond_of(cx, epoch, node)?.away?.first_slot);
        let spell = u64::from(cx.terms().stretched(COLD_SLOTS));
        let is_cold =
            |&node: &NodeId| back_in(node).is_some_and(|it| it > cx.venue.first_slot() && next.0 < it.0 + spell);
        NodeId::all().filter(is_cold).collect()
    }

    /// How many long jobs a node has in the background.
    fn load_of(self, node: NodeId) -> usize {
        let tapes = self.all_makings(false).chain(self.joins()).filter(|job| job.crew.members.contains(node));
        tapes.count() + self.proofs_of(node)
    }
}
