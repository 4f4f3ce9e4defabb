//! Demanding, on the ledger, a message that a member kept back, and answering such demands.
//!
//! A node that still gives receipts and only withholds its part in jobs is caught this way. It must put its header on
//! the ledger, where a wrong one is evidence, or admit an absence, or be slashed for silence.

use std::collections::{BTreeMap, BTreeSet};

use qm_ledger::OpenDemand;
use qm_mpc::{Demand, Header, JobId, Owed};
use qm_primitives::{Signed, Time};
use qm_protocol::{Block, Failure, Says, Transaction};

use crate::context::Context;
use crate::jobs::{Jobs, Order, Post};

/// How long a node that is still working on a job takes to reach the round that is demanded, before it gives up.
/// Without this, liars could run up a slower node's absences by demanding each round the moment that five have signed.
const CATCH_UP_SLOTS: u32 = 2;
/// How long after a run has succeeded a member's missing header is demanded. In a healthy run none is missing by then,
/// so healthy slots do not differ in their traffic.
const GRACE_SLOTS: u32 = 2;

#[derive(Default)]
pub(crate) struct Demands {
    /// The jobs that have been searched for something to demand.
    searched: BTreeSet<JobId>,
    debts: BTreeMap<Owed, Debt>,
}

struct Debt {
    /// Unless it came before the snapshot that this node started from.
    demand: Option<Demand>,
    since: Time,
    ask_at: Option<Time>,
    /// `Some(None)` once the session has said that it has no such header.
    answer: Option<Option<Signed<Header>>>,
}

impl Debt {
    fn new(demand: Option<Demand>, now: Time) -> Self {
        Self { demand, since: now, ask_at: None, answer: None }
    }
}

impl Demands {
    /// Notes the demands on this node, and shows others' answers to the sessions that can judge them.
    pub fn on_block(&mut self, cx: &mut Context, jobs: &Jobs, block: &Block) {
        for transaction in &block.transactions {
            let Transaction::Notice(notice) = transaction else { continue };
            match &notice.body.says {
                Says::Demand(demand) if demand.accused.contains(cx.seat) => {
                    self.on_demand(cx, demand);
                }
                Says::Answer(owed, Some(header)) => {
                    if let Some(worker) = jobs.post(owed.job).and_then(|post| post.worker) {
                        cx.tell(worker, Order::Overhear(header.clone()));
                    }
                }
                _ => {}
            }
        }
    }

    /// A block may also hold demands that the ledger rejected, and one of those must not stand in for a good one.
    fn on_demand(&mut self, cx: &Context, demand: &Demand) -> Option<()> {
        let open = cx.ledger.demands().find(|open| Some(open.owed) == demand.owed() && open.owing.contains(cx.seat))?;
        demand.verify(&cx.ledger.signers(open.epoch)?, cx.ledger.demandable(open.owed.job)?.crew).ok()?;
        self.debts.entry(open.owed).or_insert_with(|| Debt::new(Some(demand.clone()), cx.now));
        Some(())
    }

    /// A session has found something to demand. Nodes that give no receipts are being counted silent already.
    pub fn on_found(&mut self, cx: &mut Context, mut demand: Demand) {
        let Some(job) = demand.owed().and_then(|owed| cx.ledger.demandable(owed.job)) else { return };
        let finished = cx.ledger.finished_runs().find(|run| run.job.id == job.id);
        demand.accused = demand.accused & finished.map_or(cx.ledger.present(job.epoch), |run| run.steady);
        if !demand.accused.is_empty() {
            cx.say(job.epoch, Says::Demand(demand));
        }
    }

    pub fn on_answer(&mut self, owed: Owed, header: Option<Signed<Header>>) {
        if let Some(debt) = self.debts.get_mut(&owed).filter(|debt| !matches!(debt.answer, Some(Some(_)))) {
            debt.answer = Some(header);
        }
    }

    pub fn pass(&mut self, cx: &mut Context, jobs: &Jobs) {
        let (ledger, seat) = (cx.ledger, cx.seat);
        let owing = Vec::from_iter(ledger.demands().filter(|demand| demand.owing.contains(seat)));
        self.debts.retain(|owed, _| owing.iter().any(|demand| demand.owed == *owed));
        for demand in owing {
            self.debts.entry(demand.owed).or_insert_with(|| Debt::new(None, cx.now)).pay(cx, jobs, demand);
        }

        self.searched.retain(|&job| jobs.post(job).is_some());
        let stalled = |failure: &Failure| matches!(failure, Failure::Stalled(_));
        let failed = ledger.failed_jobs().filter(|failed| failed.work.gave_up.values().any(stalled));
        // What was only slow gets some time in which to come.
        let failed = failed.map(|failed| (failed.work.job.id, 1));
        for (id, grace_slots) in failed.chain(ledger.finished_runs().map(|run| (run.job.id, GRACE_SLOTS))) {
            let Some((worker, closed)) = jobs.post(id).and_then(|post| post.worker.zip(post.closed)) else { continue };
            if cx.is_due(closed + cx.slots(grace_slots)) && self.searched.insert(id) {
                cx.tell(worker, Order::FindDemand);
            }
        }
    }
}

impl Debt {
    fn pay(&mut self, cx: &mut Context, jobs: &Jobs, open: &OpenDemand) {
        let worker = jobs.post(open.owed.job).and_then(|post| post.worker);
        let is_at_it = cx.ledger.job(open.owed.job).is_some() || jobs.post(open.owed.job).is_some_and(Post::is_working);
        let may_yet_sign = is_at_it && !cx.is_due(self.since + cx.slots(CATCH_UP_SLOTS));
        match (&self.answer, worker.zip(self.demand.as_ref())) {
            (Some(Some(header)), _) => cx.say(open.epoch, Says::Answer(open.owed, Some(header.clone()))),
            (Some(None), _) | (_, None) if !may_yet_sign => cx.say(open.epoch, Says::Answer(open.owed, None)),
            // A worker that is too busy to answer must not cost the node its bond.
            _ if cx.is_due(self.since + cx.slots(CATCH_UP_SLOTS)) => cx.say(open.epoch, Says::Answer(open.owed, None)),
            (_, Some((worker, demand))) if cx.repeat(&mut self.ask_at, cx.slots(1) / 4) => {
                cx.tell(worker, Order::Answer(demand.clone()));
            }
            _ => {}
        }
    }
}
