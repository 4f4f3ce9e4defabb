//! Counting the openings of commitments, so that no padding is overused and no result is left unprovable.
//!
//! No node opens columns without a **permit**. It is given once for a job, when the whole crew asks on one transcript,
//! and is counted against every commitment that the job opens. A job that fails after that has wasted an opening.
//!
//! Each commitment keeps a **reserve**: an opening for each proof that it has yet to serve, one for each member that
//! may have to join it, and one for each node that may be corrupt. An ordinary job may use only what is over, which is
//! the **slack**. The reserve goes to **guarded** jobs, one at a time. If such a job fails after its permit, whether by
//! a crash or by malice, an inquiry **salvages** it: any five nodes finish that very proof, with no further opening.
//!
//! Only a member that sent a wrong share or made a wrong commitment can prevent that. The inquiry convicts the one and
//! exposes the other, and either is ejected. So two corrupt nodes can waste two openings of a reserve, and crashes
//! none.
//!
//! A triple's candidate cannot wait for five nodes, so it is never guarded, and needs slack.

use qm_mpc::JobId;
use qm_primitives::{Digest, MAX_CORRUPT, NodeId};
use qm_protocol::{Epoch, Task};

use super::Safety;
use super::jobs::commonest;
use super::stock::RESERVED_OPENINGS;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, obsolete_if, valid_if};
use crate::{OpenJob, StockItem};

impl OpenJob {
    /// The transcript on which the whole crew has asked for a permit.
    fn agreed_transcript(&self) -> Option<Digest> {
        let (transcript, by) = commonest(&self.asked)?;
        (by == self.job.crew.members).then_some(*transcript)
    }

    /// Its permit, if an inquiry may use that to finish the job.
    pub fn guarded_permit(&self) -> Option<Digest> {
        self.permit.filter(|_| self.guarded).map(|(transcript, _)| transcript)
    }

    /// A making opens only what it makes, and that is counted when it enters the stock.
    pub(crate) fn commitments_opened(&self) -> Vec<JobId> {
        match (&self.job.task, &self.attempt) {
            (Task::Join(item), _) => vec![*item],
            (Task::Prove(_), Some(attempt)) => attempt.stock().collect(),
            _ => Vec::new(),
        }
    }
}

impl Safety {
    pub fn openings_left(&self, cx: Context, item: JobId) -> usize {
        self.stock_item(item).map_or(0, |it| cx.venue.genesis.proof.openings().saturating_sub(it.openings.into()))
    }

    /// A sheet serves its slot's proof, and a tape the next slot's as well.
    pub fn proofs_to_serve(&self, item: JobId) -> usize {
        let left = self.stock_item(item).map(|it| (2 - u8::from(it.is_sheet())).saturating_sub(it.served));
        left.map_or(0, usize::from)
    }

    /// Whether a commitment can afford to have an opening wasted.
    pub fn has_slack(&self, cx: Context, item: JobId) -> bool {
        self.slack(cx, item) > 0
    }

    /// How many it can.
    pub fn slack(&self, cx: Context, item: JobId) -> usize {
        let outsiders = |it: &StockItem| self.outsiders(it, cx.members(self.working_epoch(cx, it.epoch)));
        let may_join = self.stock_item(item).map_or(0, |it| outsiders(it).len());
        self.openings_left(cx, item).saturating_sub(self.proofs_to_serve(item) + may_join + MAX_CORRUPT)
    }

    /// Whether it is of any use to start a job that would open a commitment.
    pub fn can_be_opened(&self, cx: Context, item: JobId) -> bool {
        let mut salvaged = self.failed_jobs().filter(|failed| failed.awaits_salvage());
        self.openings_left(cx, item) > 0 && !salvaged.any(|failed| failed.work.commitments_opened().contains(&item))
    }

    pub fn check_ask(&self, epoch: Epoch, node: NodeId, id: JobId) -> Checked {
        let work = self.job_awaiting(epoch, node, id)?;
        valid_if(opens_columns(&work.job.task), "that job opens no columns")?;
        obsolete_if(work.asked.contains_key(&node), "the node has asked for that job's permit")
    }

    pub fn record_ask(&mut self, node: NodeId, id: JobId, transcript: Digest) {
        self.jobs.get_mut(&id).expect("the request was checked").asked.insert(node, transcript);
    }

    /// Gives each permit that a whole crew has asked for, or ends the job if it can have none. The scheduler may have one
    /// `held_back`, as it may end any job.
    pub fn grant_permits(&mut self, cx: Context, held_back: Option<Task>, out: &mut Vec<Effect>) {
        let waiting = self.jobs().filter(|work| work.permit.is_none() && held_back.as_ref() != Some(&work.job.task));
        for (id, transcript) in
            Vec::from_iter(waiting.filter_map(|work| Some((work.job.id, work.agreed_transcript()?))))
        {
            let Some((opened, guarded)) = self.job(id).map(|it| (it.commitments_opened(), it.guarded)) else {
                continue;
            };
            if opened.iter().any(|&item| self.must_take_turns(cx, item)) {
                continue;
            }
            if opened.iter().all(|&item| self.can_be_opened(cx, item) && (guarded || self.has_slack(cx, item))) {
                for item in opened {
                    self.change_item(item, |item| item.openings += 1);
                }
                self.jobs.entry(id).and_modify(|work| work.permit = Some((transcript, cx.time)));
            } else {
                self.fail(cx, id, out);
            }
        }
    }

    /// A commitment's last openings go one at a time, so that one bad node costs it only one of them.
    fn must_take_turns(&self, cx: Context, item: JobId) -> bool {
        (self.openings_left(cx, item) < RESERVED_OPENINGS || !self.has_slack(cx, item))
            && self.jobs().any(|work| work.permit.is_some() && work.commitments_opened().contains(&item))
    }

    /// A slot proof has been recorded.
    pub fn count_served(&mut self, proof: &OpenJob) {
        for item in proof.commitments_opened() {
            self.stock.entry(item).and_modify(|item| item.served += 1);
        }
    }
}

pub fn opens_columns(task: &Task) -> bool {
    task.makes_sheet() || matches!(task, Task::MakeTape(_) | Task::Join(_) | Task::Prove(_))
}
