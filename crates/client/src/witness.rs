//! What the client holds against nodes, and how that reaches the ledger.
//!
//! Receipts are all that a client sees of a node's signature. Two kinds are worth bringing:
//!
//! | in hand | goes as | to |
//! | --- | --- | --- |
//! | two of one node for one slot | evidence | the relays at the next send point, and the validators at the client's turn |
//! | one that lists a packet which the sealed slot lacks | a late receipt | the validators at the client's turn. They accuse the node if it gave them another |
//!
//! The relays may be the node's accomplices, which is why the client calls the validators itself. Every client may
//! hold the same, so each has one **turn** in a period that grows with the venue, and drops what it holds once the node
//! has lost its bond. Each thing is brought once. Cover has receipts as an order has, so none of this knows of orders.
//!
//! A life that finds another's packet in place of its first ones also calls, once and out of turn, to ask the time.

use std::collections::{BTreeMap, BTreeSet};

use qm_primitives::{Digest, NodeId, Signed};
use qm_protocol::{Action, Epoch, Evidence, LedgerMessage, Message, Offence, Peer, Receipt, Slashing, Transaction};
use qm_protocol::{Terms, ValidatorId, Venue};

use crate::Out;

/// About this many clients' turns are under way at once. A validator has room for 256 guests.
const CALLERS: u64 = 160;
/// A call is kept up, or tried, for this long. It is stretched only as far as leaves every client a turn.
const CALL_SLOTS: u32 = 2;
/// Half as long as validators remember receipts.
const LONGEST_PERIOD: u64 = 512;

pub(crate) struct Witness {
    period: u64,
    call_slots: u64,
    /// Counts send points round the period, from a random start. The turn is at zero.
    phase: u64,
    /// What waits for the next send point.
    for_relays: BTreeMap<NodeId, Transaction>,
    /// What waits for the turn.
    for_validators: BTreeMap<NodeId, Transaction>,
    /// What each validator is told when it answers the call that is under way.
    calling: BTreeMap<ValidatorId, Vec<Message>>,
    /// The phase at which that call ends.
    hang_up_at: u64,
    question: Question,
    /// The last epoch in which the holder of each seat was accused, or lost its bond.
    closed: BTreeMap<NodeId, Epoch>,
}

/// How far the client has got with asking the validators for the time.
#[derive(Default, PartialEq)]
enum Question {
    #[default]
    Unasked,
    Due,
    /// These have yet to answer.
    Open(BTreeSet<ValidatorId>),
    Over,
}

impl Witness {
    /// A client with many accounts stands for as many small ones, so its turn comes round sooner.
    pub fn new(terms: &Terms, traders: usize, own_accounts: usize, entropy: &[u8; 32]) -> Self {
        let clients = (traders / own_accounts.max(1)) as u64;
        let room = CALLERS * LONGEST_PERIOD / clients.max(1);
        let call_slots = room.clamp(CALL_SLOTS.into(), terms.stretched(CALL_SLOTS).into());
        let period = (clients * call_slots / CALLERS).clamp(2 * call_slots, LONGEST_PERIOD);
        let [a, b, c, d, ..] = Digest::of("quillmark client turn", entropy).0;
        let (for_relays, for_validators, calling, hang_up_at, question, closed) = Default::default();
        let phase = u64::from(u32::from_le_bytes([a, b, c, d])) % period;
        Self { period, call_slots, phase, for_relays, for_validators, calling, hang_up_at, question, closed }
    }

    fn is_closed(&self, receipt: &Receipt) -> bool {
        self.closed.get(&receipt.node).is_some_and(|&epoch| epoch >= receipt.epoch)
    }

    /// Takes two checked receipts for one place. They are put in the order that gives everybody's evidence one id.
    pub fn conflict(&mut self, mut both: [Signed<Receipt>; 2]) {
        let Receipt { epoch, node, .. } = both[0].body;
        if !self.is_closed(&both[0].body) {
            both.sort_by_key(|receipt| receipt.body.root);
            let evidence = Transaction::Evidence(epoch, Evidence::TwoReceipts(Box::new(both)));
            self.closed.insert(node, epoch);
            self.for_relays.insert(node, evidence.clone());
            self.for_validators.insert(node, evidence);
        }
    }

    /// Takes a checked receipt that the sealed slot belies. An honest node's may be, if it was late.
    pub fn doubt(&mut self, receipt: &Signed<Receipt>) {
        if !self.is_closed(&receipt.body) {
            self.for_validators.entry(receipt.body.node).or_insert_with(|| Transaction::LateReceipt(receipt.clone()));
        }
    }

    pub fn hear_of(&mut self, &Slashing { epoch, node, offence, .. }: &Slashing) {
        if offence != Offence::Silence && self.closed.get(&node).is_none_or(|&last| last <= epoch) {
            self.closed.insert(node, epoch);
            self.for_relays.remove(&node);
            self.for_validators.remove(&node);
        }
    }

    /// Has the validators asked for their latest certificates, unless they have been. It says whether answers may yet come.
    pub fn ask_the_time(&mut self) -> bool {
        if self.question == Question::Unasked {
            self.question = Question::Due;
        }
        self.question != Question::Over
    }

    /// Says whether this validator's answer was awaited. No second one is.
    pub fn awaited(&mut self, validator: ValidatorId) -> bool {
        if let Question::Open(awaited) = &mut self.question { awaited.remove(&validator) } else { false }
    }

    /// Acts at a send point, and gives what is to go to the relays.
    pub fn step(&mut self, venue: &Venue, out: &mut Out) -> impl Iterator<Item = Message> + use<> {
        self.phase = (self.phase + 1) % self.period;
        let validators = (0..).map(ValidatorId).zip(&venue.genesis.validators);
        let asks = self.question == Question::Due;
        if self.calling.is_empty() && (asks || (self.phase == 0 && !self.for_validators.is_empty())) {
            let mut brought = Vec::from_iter(std::mem::take(&mut self.for_validators).into_values().map(submission));
            if asks {
                brought.push(Message::Ledger(LedgerMessage::Latest));
                self.question = Question::Open(validators.clone().map(|(id, _)| id).collect());
            }
            self.hang_up_at = (self.phase + self.call_slots) % self.period;
            for (id, endpoint) in validators {
                self.calling.insert(id, brought.clone());
                out.push(Action::Know { peer: Peer::Validator(id), endpoint: endpoint.clone(), dial: true });
            }
        } else if self.phase == self.hang_up_at && !std::mem::take(&mut self.calling).is_empty() {
            if matches!(self.question, Question::Open(_)) {
                self.question = Question::Over;
            }
            for (id, endpoint) in validators {
                let peer = Peer::Validator(id);
                out.extend([Action::Know { peer, endpoint: endpoint.clone(), dial: false }, Action::Hangup(peer)]);
            }
        }
        std::mem::take(&mut self.for_relays).into_values().map(submission)
    }

    /// A validator has answered the call.
    pub fn answered(&mut self, validator: ValidatorId, out: &mut Out) {
        let untold = self.calling.get_mut(&validator).map(std::mem::take).unwrap_or_default();
        out.extend(untold.into_iter().map(|it| Action::Send(vec![Peer::Validator(validator)], it)));
    }
}

fn submission(transaction: Transaction) -> Message {
    Message::Ledger(LedgerMessage::Submit(transaction))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_40_000_clients_about_80_have_their_turn_in_any_slot() {
        let mut callers = BTreeMap::<u64, u64>::new();
        for client in 0..40_000u32 {
            let witness = Witness::new(&Terms::new(1000), 40_000, 1, &Digest::of("entropy", &client).0);
            assert_eq!(witness.period, 500);
            *callers.entry(witness.phase).or_default() += 1;
        }
        assert!(callers.values().all(|&count| count * u64::from(CALL_SLOTS) < 256), "{callers:?}");
    }

    #[test]
    fn in_short_slots_a_call_keeps_its_time_and_no_more_are_made_at_once() {
        let turns = [100, 10_000, 40_000].map(|traders| Witness::new(&Terms::new(400), traders, 1, &[0; 32]));
        assert_eq!(turns.map(|it| (it.call_slots, it.period)), [(5, 10), (5, 312), (2, 500)]);
    }
}
