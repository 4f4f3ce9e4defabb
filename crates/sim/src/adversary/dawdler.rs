//! Sends its crew all that they wait for, so that none of them sees a stall, and holds each job up on the ledger: it
//! asks for no permit, asks on another transcript, or never says that it is done.

use qm_primitives::Digest;
use qm_protocol::{Says, Task};

use super::scene::{said, submit};
use super::{Adversary, Scene, Sent};

pub struct Dawdler;

impl Adversary for Dawdler {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        if !scene.is_on() {
            return;
        }
        for (peers, message) in std::mem::take(sent) {
            match said(&message) {
                Some(&Says::AskPermit(job, _)) if Task::serial(job).is_multiple_of(3) => {}
                Some(&Says::AskPermit(job, _)) if Task::serial(job) % 3 == 1 => {
                    sent.extend(scene.notice(Says::AskPermit(job, Digest::default())).map(submit));
                }
                Some(Says::Done(..)) => {}
                _ => sent.push((peers, message)),
            }
        }
    }
}
