//! Says that it is unable to do each inquiry that it is named in, so that a lie of its own is never traced.

use std::collections::BTreeSet;

use qm_mpc::JobId;
use qm_protocol::{Failure, Message, Says, Task};

use super::scene::submit;
use super::{Adversary, Scene, Sent};

#[derive(Default)]
pub struct Recuser {
    quit: BTreeSet<JobId>,
}

impl Adversary for Recuser {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        let Some(seat) = scene.seat().filter(|_| scene.is_on()) else { return };
        let loot = scene.loot();
        let inquiries = loot.jobs.values().filter(|job| matches!(job.task, Task::Inquire(_)));
        for job in inquiries.filter(|job| job.crew.members.contains(seat)) {
            if self.quit.insert(job.id) {
                sent.extend(scene.notice(Says::Failed(job.id, Failure::Unable)).map(submit));
            }
        }
        sent.retain(|(_, message)| !matches!(message, Message::Work(_, work) if self.quit.contains(&work.job())));
    }
}
