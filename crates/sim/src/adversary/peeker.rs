//! Trap 3. A node that takes a triple's slot as far as it will go, votes for it and helps to prove it, and then keeps
//! back the last word that would make it final. It wants to read the outcomes first, and stall only those it dislikes.
//!
//! It shows its peers its vote, as if that were the verdict. A relay of the same mind keeps every nonce that comes.

use qm_protocol::{Abridged, LedgerMessage, Message, Peer, Product, Says, Transaction};

use super::scene::said;
use super::{Adversary, Scene, Sent};

pub struct Peeker;

impl Adversary for Peeker {
    fn hear(&mut self, scene: &Scene<'_>, _: Peer, message: &Message) {
        match message {
            Message::Release(_, nonces) => scene.loot().nonces.push(nonces.clone()),
            Message::Ledger(LedgerMessage::Block(it) | LedgerMessage::Abridged(Abridged(it, _))) => {
                for transaction in &it.block.transactions {
                    if let Transaction::Notice(notice) = transaction
                        && let Says::Release(_, nonces) = &notice.body.says
                    {
                        scene.loot().nonces.push(nonces.clone());
                    }
                }
            }
            _ => {}
        }
    }

    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        if !scene.is_on() {
            return;
        }
        sent.retain(|(_, message)| !matches!(said(message), Some(Says::Done(_, Product::Proof { .. }))));
        for (peers, _) in sent.iter_mut().filter(|(_, message)| matches!(message, Message::Vote(_))) {
            peers.extend(qm_primitives::NodeId::all().filter(|&node| Some(node) != scene.seat()).map(Peer::Node));
        }
    }
}
