//! Asks for each permit, and then says no more in that job. The opening is counted and nothing is proved, so it is
//! an attempt to use up a commitment's padding. Nor does it ever give an inquiry, or any other node, its record of such a job.

use std::collections::BTreeSet;

use qm_mpc::JobId;
use qm_protocol::{Message, Says};

use super::scene::said;
use super::{Adversary, Scene, Sent};

#[derive(Default)]
pub struct Squanderer {
    abandoned: BTreeSet<JobId>,
}

impl Adversary for Squanderer {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.retain(|(_, message)| {
            if let Some(&Says::AskPermit(job, _)) = said(message).filter(|_| scene.is_on()) {
                self.abandoned.insert(job);
            }
            let is_about = |job| self.abandoned.contains(&job);
            match message {
                Message::Work(_, qm_mpc::Message::Record(job, parts)) => {
                    let is_copy =
                        parts.first().is_some_and(|it| (it.header.body.job, it.header.body.round) == (*job, 0));
                    !(is_copy && scene.is_on() || parts.iter().any(|it| is_about(it.header.body.job)))
                }
                Message::Work(_, work) => !is_about(work.job()),
                _ => true,
            }
        });
    }
}
