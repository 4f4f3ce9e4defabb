//! Asks for each permit, and then says no more in that job. The opening is counted and nothing is proved, so it is
//! an attempt to use up a commitment's padding.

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
            !matches!(message, Message::Work(_, work) if self.abandoned.contains(&work.job()))
        });
    }
}
