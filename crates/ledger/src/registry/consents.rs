//! Who must sign an instruction, besides the custodian.
//!
//! Whoever takes a seat is handed its keys, and three seats open everything. The custodian's key is in daily use, so it
//! must not be enough. **Every change of seats needs three operators who hold the balances, and stay.** At most two of
//! those are corrupt, so an honest one has agreed to it. Three must stay anyway, to carry the balances over.

use qm_primitives::{NodeId, NodeSet, SMALL_CREW, Signature, VerifyingKey};
use qm_protocol::{Command, Instruction, Operator, Payout, Venue, Withdrawal};

use super::Registry;
use crate::rejection::{Checked, valid_if};

/// Those whose consent a command needs. Their signatures go with it in this order.
#[derive(Clone, Debug, Default)]
pub struct Consenters {
    /// Each of these: an account's owner, or the newcomers.
    pub parties: Vec<VerifyingKey>,
    /// And [just so many](Self::operators_needed) of these, in order of seat.
    pub operators: Vec<(NodeId, VerifyingKey)>,
    /// Three for a change of seats, and otherwise none.
    pub operators_needed: usize,
}

impl Registry {
    pub fn consenters(&self, venue: &Venue, command: &Command) -> Consenters {
        match command {
            Command::Withdraw(Withdrawal { account, .. }) | Command::FixPayout(Payout { account, .. }) => {
                let owner = self.account(venue, *account).map(|keys| keys.identity);
                Consenters { parties: Vec::from_iter(owner), ..Consenters::default() }
            }
            Command::NewEpoch(newcomers) if !newcomers.is_empty() => Consenters {
                parties: newcomers.iter().map(|(_, operator)| operator.endpoint.key).collect(),
                operators: self.staying(newcomers),
                operators_needed: SMALL_CREW,
            },
            _ => Consenters::default(),
        }
    }

    /// The operators that hold the balances, are not out, and would keep their seats.
    pub(super) fn staying(&self, newcomers: &[(NodeId, Operator)]) -> Vec<(NodeId, VerifyingKey)> {
        let Some(holders) = self.epoch(self.holding) else { return Vec::new() };
        let replaced: NodeSet = newcomers.iter().map(|&(seat, _)| seat).collect();
        (holders.members() - replaced).iter().map(|seat| (seat, holders.nodes[seat.index()].endpoint.key)).collect()
    }

    /// A consent names one venue, and the instruction's number or the account's own, so it serves once.
    pub(super) fn check_consents(&self, venue: &Venue, instruction: &Instruction, consents: &[Signature]) -> Checked {
        let Consenters { parties, operators, operators_needed } = self.consenters(venue, &instruction.command);
        let has_signed = |key, signature| instruction.has_consent(&venue.id, key, signature);
        let (mut consents, mut operators) = (consents.iter(), operators.iter());
        valid_if(
            parties.iter().all(|key| consents.next().is_some_and(|signature| has_signed(key, signature))),
            "a withdrawal needs its owner's signature, and a new epoch each newcomer's",
        )?;
        valid_if(
            consents.len() == operators_needed
                && consents.all(|signature| operators.any(|(_, key)| has_signed(key, signature))),
            "a change of seats needs the signatures of three operators who stay, and nothing needs any more",
        )
    }
}
