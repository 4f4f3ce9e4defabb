//! How a price source or a custodian publishes. Neither has an account, so each runs a [`Client`](crate::Client) with
//! none, and hands it these commands. That client also tells it when slots close, and what has been rejected.

use qm_market::{Asset, Price, Slot};
use qm_primitives::{Digest, Signature, SigningKey};
use qm_protocol::{Instruction, References, Transaction, Venue};

use crate::Command;

/// Signs what a price source or a custodian says.
#[derive(Clone, Debug)]
pub struct Feed {
    venue: Digest,
    key: SigningKey,
}

impl Feed {
    /// A feed that signs with the price source's key, or the custodian's.
    pub fn new(venue: &Venue, key: SigningKey) -> Self {
        Self { venue: venue.id, key }
    }

    /// Publishes reference prices for the slot `from` and those after it, until they go stale.
    pub fn references(&self, from: Slot, prices: Vec<(Asset, Price)>) -> Command {
        Command::Submit(Box::new(Transaction::References(self.key.sign(&self.venue, References::fresh(from, prices)))))
    }

    /// Publishes an instruction. `consents` are signatures on the same instruction: the owner's for a withdrawal, or
    /// each newcomer's for a new epoch and then those of three operators who stay.
    pub fn instruction(&self, instruction: Instruction, consents: Vec<Signature>) -> Command {
        let instruction = self.key.sign(&self.venue, instruction);
        Command::Submit(Box::new(Transaction::Instruction { instruction, consents }))
    }
}
