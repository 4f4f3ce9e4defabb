//! Gives every receipt, gives up on every job, and answers every demand by admitting that it has no such message.

use std::collections::BTreeSet;

use qm_mpc::JobId;
use qm_protocol::{Failure, LedgerMessage, Message, Notice, Says, Transaction};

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
                    let is_new = self.quit.insert(work.job());
                    is_new.then(|| scene.notice(Says::Failed(work.job(), Failure::Unable))).flatten()
                }
                // An answer counts only in the call's epoch, which need not be the latest.
                (Message::Ledger(LedgerMessage::Submit(Transaction::Notice(own))), Some(&Says::Answer(call, _))) => {
                    let notice = Notice { says: Says::Answer(call, None), ..own.body };
                    Some(Transaction::Notice(scene.key.sign(scene.venue, notice)))
                }
                (Message::Vote(_), _) => None,
                _ => {
                    sent.push((peers, message));
                    continue;
                }
            };
            sent.extend(instead.map(submit));
        }
    }
}
