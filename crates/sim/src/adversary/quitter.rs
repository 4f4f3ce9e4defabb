//! Gives every receipt, gives up on every job, and answers every demand by admitting that it has no such message.

use std::collections::BTreeSet;

use qm_mpc::JobId;
use qm_protocol::{Failure, Message, Says};

use super::scene::{said, submit};
use super::{Adversary, Scene, Sent};

#[derive(Default)]
pub struct Quitter {
    quit: BTreeSet<JobId>,
}

impl Adversary for Quitter {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        if !scene.is_on() {
            return;
        }
        for (peers, message) in std::mem::take(sent) {
            let instead = match (&message, said(&message)) {
                (Message::Work(_, work), _) => {
                    self.quit.insert(work.job()).then(|| Says::Failed(work.job(), Failure::Unable))
                }
                (_, Some(&Says::Answer(owed, _))) => Some(Says::Answer(owed, None)),
                (Message::Vote(_), _) => None,
                _ => {
                    sent.push((peers, message));
                    continue;
                }
            };
            sent.extend(instead.and_then(|says| scene.notice(says)).map(submit));
        }
    }
}
