//! A validator that puts in its blocks whatever it has been sent, valid or not. So all that corrupt nodes make up
//! reaches the ledger, and all that honest ones say reaches it twice.

use qm_protocol::{Block, LedgerMessage, Message, Peer, Transaction};

use super::{Adversary, Scene};

/// Few enough that the others still vote for the block.
const MOST: usize = 200;

#[derive(Default)]
pub struct Smuggler {
    cargo: Vec<Transaction>,
}

impl Adversary for Smuggler {
    fn hear(&mut self, scene: &Scene<'_>, _: Peer, message: &Message) {
        if let Message::Ledger(LedgerMessage::Submit(transaction)) = message
            && scene.is_on()
            && self.cargo.len() < MOST
        {
            self.cargo.push(transaction.clone());
        }
    }

    fn propose(&mut self, block: &mut Block) {
        block.transactions.append(&mut self.cargo);
    }
}
