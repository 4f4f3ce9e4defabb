//! Signs something false in the jobs of whole crews, other than a share.
//!
//! Like the `liar` it keeps to its story, so it cannot be caught for two headers.

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_market::Slot;
use qm_mpc::{JobId, Kind, Part, Payload, hash_bytes};
use qm_protocol::{LedgerMessage, Message, Says};

use super::scene::said;
use super::{Adversary, Scene, Sent};

/// What it signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forgery {
    /// Roots that are a byte short.
    ShortRoots,
    /// Other roots than those of its shares, in the making of a sheet.
    WrongRoots,
    /// That it is ready, on a transcript that nobody has.
    Transcript,
}

pub struct Forger {
    forgery: Forgery,
    /// In each job, the first round of the kind that it forges, and whether it did.
    rounds: BTreeMap<JobId, (u32, bool)>,
}

impl Forger {
    pub fn new(forgery: Forgery) -> Self {
        Self { forgery, rounds: BTreeMap::new() }
    }

    fn forge(&mut self, scene: &Scene<'_>, slot: Slot, part: &mut Part) {
        let header = &mut part.header.body;
        if header.kind != if self.forgery == Forgery::Transcript { Kind::Ready } else { Kind::Announce } {
            return;
        }
        let is_sheet = || scene.loot().jobs.get(&header.job).is_some_and(|it| it.task.makes_sheet());
        let is_due = scene.slots.contains(&slot) && (self.forgery != Forgery::WrongRoots || is_sheet());
        if *self.rounds.entry(header.job).or_insert((header.round, is_due)) != (header.round, true) {
            return;
        }
        if let Payload::Bytes(bytes) = &mut part.payload {
            let bytes = Arc::make_mut(bytes);
            bytes[0] ^= 1;
            bytes.truncate(bytes.len() - usize::from(self.forgery == Forgery::ShortRoots));
            header.hashes = hash_bytes(bytes);
        } else {
            header.transcript.0[0] ^= 1;
        }
        scene.loot().lies.insert((header.author, header.job, header.round));
        part.sign_again(scene.venue, scene.key);
    }

    fn has_forged(&self, job: JobId) -> bool {
        self.rounds.get(&job).is_some_and(|&(_, forged)| forged)
    }
}

impl Adversary for Forger {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.retain_mut(|(_, message)| {
            if let Some(Says::Answer(_, Some(header))) = said(message) {
                return !self.has_forged(header.body.job);
            }
            match message {
                Message::Work(slot, qm_mpc::Message::Part(_, part)) => self.forge(scene, *slot, part),
                // Its honest half would give it away.
                Message::Work(_, qm_mpc::Message::Record(_, parts)) => {
                    parts.retain(|part| !self.has_forged(part.header.body.job));
                }
                Message::Ledger(LedgerMessage::Submit(it)) if it.evidence().is_some() => return false,
                _ => {}
            }
            true
        });
    }
}
