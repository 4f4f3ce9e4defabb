//! Trap 6. A prover that hands in its first proof in place of every later one, to the relays and to the ledger. That
//! would pass if a proof's challenges left out what it is about.

use std::sync::Arc;

use qm_primitives::Digest;
use qm_proof::SlotCommitments;
use qm_protocol::{LedgerMessage, Message, Product, Says, Transaction};

use super::{Adversary, Scene, Sent};

#[derive(Default)]
pub struct Transplanter {
    body: Option<Arc<Vec<u8>>>,
    /// What the ledger was told of it.
    name: Option<(SlotCommitments, Digest)>,
}

impl Adversary for Transplanter {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (_, message) in sent.iter_mut().filter(|_| scene.is_on()) {
            match message {
                Message::Proof(slot, body) => {
                    scene.loot().proved.push(*slot);
                    *body = self.body.get_or_insert(body.clone()).clone();
                }
                Message::Ledger(LedgerMessage::Submit(Transaction::Notice(notice))) => {
                    if let Says::Done(_, Product::Proof { commitments, proof, .. }) = &mut notice.body.says {
                        (*commitments, *proof) = *self.name.get_or_insert((*commitments, *proof));
                        notice.signature = scene.key.signature(scene.venue, &notice.body);
                    }
                }
                _ => {}
            }
        }
    }
}
