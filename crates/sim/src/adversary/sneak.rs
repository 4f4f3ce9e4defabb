//! Lies in the first round of a triple's run, and then says no more in it, so that nobody sees that it is spoilt.

use std::collections::BTreeSet;

use qm_mpc::{JobId, Kind, Mode};
use qm_protocol::{Message, Says, Task};

use super::liar::{Liar, Target};
use super::scene::said;
use super::{Adversary, Scene, Sent};

pub struct Sneak {
    liar: Liar,
    left: BTreeSet<JobId>,
}

impl Sneak {
    pub fn new() -> Self {
        Self { liar: Liar::new(Target::TriplesRun), left: BTreeSet::new() }
    }
}

/// Whether a job is a triple's run.
pub(super) fn is_triples_run(scene: &Scene<'_>, job: JobId) -> bool {
    scene.loot().jobs.get(&job).is_some_and(|job| matches!(job.task, Task::Run(_)) && job.crew.mode == Mode::Whole)
}

impl Adversary for Sneak {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.retain(|(_, message)| match (message, said(message)) {
            (Message::Work(_, message), _) => !self.left.contains(&message.job()),
            (_, Some(Says::Failed(job, _))) => !self.left.contains(job),
            _ => true,
        });
        self.liar.rewrite(scene, sent);
        for (_, message) in sent {
            if let Message::Work(slot, qm_mpc::Message::Part(job, part)) = message
                && part.header.body.kind == Kind::Shares
                && scene.slots.contains(slot)
                && is_triples_run(scene, *job)
            {
                self.left.insert(*job);
            }
        }
    }
}
