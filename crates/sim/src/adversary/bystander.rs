//! A client that keeps what it holds against a node to itself.

use qm_protocol::{LedgerMessage, Message, Transaction};

use super::{Adversary, Scene, Sent};

pub struct Bystander;

impl Adversary for Bystander {
    fn rewrite(&mut self, _: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.retain(|(_, message)| {
            let Message::Ledger(LedgerMessage::Submit(transaction)) = message else { return true };
            !matches!(transaction, Transaction::Evidence(..) | Transaction::LateReceipt(_))
        });
    }
}
