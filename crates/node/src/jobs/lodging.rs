//! Leaving the proof of a triple that may be alone with the validators, before the ledger records it.
//!
//! A proof that the ledger has recorded is never made again, so it must by then be on more than the triple's machines. The
//! ledger needs the report of all three, and each reports only once a validator has said that its copy has come.

use std::sync::Arc;

use qm_ledger::OpenJob;
use qm_market::Slot;
use qm_primitives::{ClockStep, FULL_CREW, NodeSet, Time};
use qm_protocol::{Message, Peer};

use crate::context::Context;

/// A proof that is on its way to validators, none of which has answered.
pub(super) struct Lodging {
    pub slot: Slot,
    proof: Arc<Vec<u8>>,
    since: Time,
    /// The validators that have not been sent it.
    others: Vec<Peer>,
}

impl Lodging {
    /// Provers that have run the slot themselves, or that reach too few peers, may be alone. So each sends the proof to
    /// enough validators to include an honest one.
    pub fn begin(cx: &mut Context, provers: NodeSet, slot: Slot, proof: &Arc<Vec<u8>>) -> Option<Self> {
        let may_be_alone = slot >= cx.ledger.next_verdict() || (cx.linked_nodes() | provers).len() < FULL_CREW;
        if !may_be_alone || cx.own.config.no_archive {
            return None;
        }
        let mut others = Vec::from_iter(cx.validators());
        let (count, place) = (others.len(), provers.iter().take_while(|&prover| prover != cx.seat).count());
        let share = count - cx.own.venue.quorum() + 1;
        others.rotate_left((place * share + slot.0 as usize % share) % count);
        cx.send(others.drain(..share), Message::Proof(slot, proof.clone()));
        Some(Self { slot, proof: proof.clone(), since: cx.now, others })
    }

    /// Turns to the other validators, after half of the time that the ledger gives the last of a triple to report.
    pub fn pass(&mut self, cx: &mut Context, work: &OpenJob) {
        if !self.others.is_empty() && cx.is_due(self.since + cx.ledger.patience(work) / 3) {
            cx.send(self.others.drain(..), Message::Proof(self.slot, self.proof.clone()));
        }
    }

    /// The link to a validator is new, so what was sent on the last may be lost.
    pub fn send_again(&mut self, validator: Peer) {
        if !self.others.contains(&validator) {
            self.others.push(validator);
        }
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift([&mut self.since]);
    }
}
