//! Signs columns that do not parse: the announcement that follows each request for a permit is cut short.

use std::collections::BTreeSet;
use std::sync::Arc;

use qm_mpc::{JobId, Part, Payload, hash_bytes};
use qm_protocol::{LedgerMessage, Message, Says, Transaction};

use super::{Adversary, Scene, Sent};

#[derive(Default)]
pub struct Smudger {
    /// The jobs for which it has asked for a permit, in its slots.
    asked: BTreeSet<JobId>,
    /// The rounds that have left it truly, and so stay true.
    told: BTreeSet<(JobId, u32)>,
}

impl Smudger {
    fn smudge(&mut self, scene: &Scene<'_>, part: &mut Part) {
        let (header, Payload::Bytes(bytes)) = (&mut part.header.body, &mut part.payload) else { return };
        if !self.asked.contains(&header.job) {
            self.told.insert((header.job, header.round));
        } else if !self.told.contains(&(header.job, header.round)) {
            Arc::make_mut(bytes).pop();
            header.hashes = hash_bytes(bytes);
            part.sign_again(scene.venue, scene.key);
        }
    }
}

impl Adversary for Smudger {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.retain_mut(|(_, message)| match message {
            Message::Work(_, qm_mpc::Message::Part(_, part)) => {
                self.smudge(scene, part);
                true
            }
            // These would carry its true header, and convict it of signing two.
            Message::Work(_, qm_mpc::Message::Record(job, _)) => !self.asked.contains(job),
            Message::Ledger(LedgerMessage::Submit(Transaction::Notice(notice))) => {
                if let Says::AskPermit(job, _) = notice.body.says
                    && scene.is_on()
                {
                    self.asked.insert(job);
                }
                true
            }
            _ => true,
        });
    }
}
