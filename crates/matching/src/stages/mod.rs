//! One slot, as a circuit. Each stage is a file, which also writes the public inputs that the stage reads.
//!
//! Stages that do not need each other run side by side.

mod accounts;
mod cash;
mod funds;
mod lanes;
mod orders;
mod pick;
mod quotes;
mod rank;
mod reach;
mod replies;
mod settle;
mod transfers;

use qm_circuit::{Builder, Circuit};

use crate::lottery::Deal;
use crate::sealed::Inputs;
use crate::{Matching, PACKET_WORDS, Sealed};

impl Matching {
    /// The circuit that every slot runs.
    pub fn circuit(&self) -> Circuit {
        let builder = Builder::default();
        builder.stage("load");
        let (packets, carry) = (builder.input(self.traders(), PACKET_WORDS), builder.carry(self.state_len()));

        // The state's gates are made in the order of its parts: seats, table, moves, changes, makers.
        let lanes = lanes::assign(self, &packets);
        let (makers, traders) = (accounts::makers(self, &carry), accounts::traders(self, &carry));
        let transfers = transfers::check(self, &lanes, &carry, &makers);
        let makers = makers + &transfers.to_makers;

        let quotes = quotes::find_live(self, &makers);
        let orders = orders::decode(self, &lanes, &packets);
        let funds = funds::check(self, &lanes, &traders, &transfers, &orders);
        let reach = reach::search(self, &orders, &funds.covered);
        let rank = rank::in_book(self, &orders.book, &reach);
        let picks = pick::quotes(self, &orders, &quotes.tickets, &reach, &rank);
        let traded = settle::trades(self, &lanes, &orders, &funds, &picks, &makers);

        // The outcomes' gates are made in the order of the parties.
        replies::to_traders(self, &lanes, &orders, &picks, &traders, &transfers.moves);
        replies::to_makers(self, &orders, &picks, &traded, &quotes.live, &makers);
        replies::to_everybody(self, &transfers.verdicts);
        builder.finish(self.parties(), self.traders())
    }
}

/// Writes every stage's public inputs.
pub(crate) fn publish(matching: &Matching, sealed: &Sealed, deal: &Deal, inputs: &mut Inputs) {
    let places = deal.seating.places();
    lanes::publish(matching, sealed, deal, inputs);
    accounts::publish(matching, sealed, deal, &places, inputs);
    transfers::publish(matching, sealed, &places, inputs);
    quotes::publish(matching, sealed, inputs);
    replies::publish(matching, sealed, &places, inputs);
}

/// The number of bits that `n` needs.
fn bits_of(n: usize) -> usize {
    (usize::BITS - n.leading_zeros()) as usize
}
