//! Checks the transactions, receipts and votes that peers send, and puts each where it waits for a block.

use std::collections::BTreeSet;

use qm_ledger::{Applied, Bond, Rejection};
use qm_primitives::{NodeId, SMALL_CREW, Signed, Time, VerifyingKey};
use qm_protocol::{
    Action, Block, Bulletin, Epoch, Evidence, FullReceipt, LedgerMessage, Message, Peer, Receipt, Says, SlotResult,
    Step, Transaction,
};

use crate::conflicts::Heard;
use crate::pool::{QUEUE_BYTES, weight};
use crate::sealing::Sealing;
use crate::{Out, Validator};

/// How many of a node's messages may be parked, and for how many blocks.
const PARKED_MESSAGES: usize = 8;
const PARKED_BLOCKS: u64 = 8;

/// A node's message that the ledger is not ready for. The node may have seen a block before this validator did.
pub(crate) struct Parked {
    peer: Peer,
    message: Message,
    since_height: u64,
}

impl Validator {
    pub(crate) fn take_in(&mut self, now: Time, peer: Peer, message: Message, out: &mut Out) {
        let Some(message) = self.try_take(now, peer, message, out) else { return };
        // A vote that has been made whole takes the place of the bare one.
        if let Message::Vote(vote) = &message {
            let bare = Message::Vote(vote.bare());
            self.parked.retain(|parked| parked.peer != peer || parked.message != bare);
        }
        let parked = self.parked.iter().filter(|parked| parked.peer == peer).count();
        // A colleague gives its word for a proof as soon as it has seen the provers' reports.
        let is_word = matches!(message, Message::Ledger(LedgerMessage::Submit(Transaction::KeptProof(_))));
        if (matches!(peer, Peer::Node(_)) || is_word && matches!(peer, Peer::Validator(_))) && parked < PARKED_MESSAGES
        {
            self.parked.push(Parked { peer, message, since_height: self.ledger.height() });
        }
    }

    /// Clears away what a block has dealt with, and learns from it.
    pub(crate) fn review(&mut self, now: Time, block: &Block, applied: &Applied, out: &mut Out) {
        self.pool.remove(&pooled_ids(block).collect::<BTreeSet<_>>());
        self.tallies.prune(&self.ledger);
        let took_effect = |at: &usize| applied.rejected.iter().all(|(rejected, _)| rejected != at);
        for (_, transaction) in block.transactions.iter().enumerate().filter(|(at, _)| took_effect(at)) {
            match transaction {
                Transaction::Seal(seal) => {
                    seal.receipts.iter().for_each(|sealed| _ = self.hear_receipt(&sealed.receipt))
                }
                Transaction::LateReceipt(receipt) => _ = self.hear_receipt(receipt),
                Transaction::Result(result) => _ = self.hear_votes(result),
                _ => {}
            }
        }
        for wrong in self.conflicts.wrong_results() {
            self.submit_own(Transaction::Evidence(wrong.right.epoch, Evidence::WrongResult(Box::new(wrong))));
        }
        for bulletin in &applied.header.bulletins {
            if let (Bulletin::Sealed { slot, receipts, .. }, Some(schedule)) = (bulletin, self.ledger.schedule()) {
                if receipts.len() >= SMALL_CREW {
                    self.clock.sealed(now.since(schedule.close(*slot)));
                }
                for missed in self.sealing.sealed(now, &schedule, *slot, *receipts) {
                    self.submit_own(Transaction::LateReceipt(missed.receipt));
                }
            } else if let Bulletin::Skipped(slots) = bulletin {
                self.sealing = Sealing::new(now, slots.end);
            }
        }
        // An ejection or a new committee can spoil a receipt that was good when it came.
        if applied.header.bulletins.iter().any(|it| matches!(it, Bulletin::Slashed(_) | Bulletin::Committee(_))) {
            self.sealing.retain(|full| self.ledger.check_receipt(&full.receipt).is_ok());
        }
        for Parked { peer, message, since_height } in std::mem::take(&mut self.parked) {
            let message = self.try_take(now, peer, message, out);
            if let Some(message) = message.filter(|_| self.ledger.height() < since_height + PARKED_BLOCKS) {
                self.parked.push(Parked { peer, message, since_height });
            }
        }
    }

    /// Gives the message back if it is early.
    fn try_take(&mut self, now: Time, peer: Peer, message: Message, out: &mut Out) -> Option<Message> {
        match message {
            Message::Ledger(LedgerMessage::Submit(transaction)) => {
                self.take_transaction(peer, transaction, out).map(LedgerMessage::Submit).map(Message::Ledger)
            }
            Message::Receipt(full) => self.take_receipt(now, peer, full, out).map(Message::Receipt),
            Message::Vote(vote) => self.take_vote(peer, vote, out).map(Message::Vote),
            _ => None,
        }
    }

    fn take_transaction(&mut self, peer: Peer, transaction: Transaction, out: &mut Out) -> Option<Transaction> {
        let id = transaction.id();
        let checked = match &transaction {
            _ if self.pool.contains(&id) => return None,
            // A seal from outside would go round the rules for what a seal must hold.
            Transaction::Seal(_) | Transaction::Result(_) => Err(invalid("only validators make seals and results")),
            Transaction::Nonce(_) if matches!(peer, Peer::Validator(_)) => Ok(()),
            _ if weight(&transaction) > QUEUE_BYTES => Err(invalid("it is too long for a block")),
            Transaction::LateReceipt(receipt) if self.is_current(receipt) => {
                self.hear_receipt(receipt);
                self.ledger.check(&transaction)
            }
            _ => self.ledger.check(&transaction),
        };
        match checked {
            Ok(()) => {
                self.proofs.note_report(&self.ledger, &transaction);
                self.pool.add(peer, id, transaction);
            }
            Err(Rejection::Early(_)) => return Some(transaction),
            // As a rule it has just been applied, on its way through another validator.
            Err(Rejection::Obsolete(_)) => show_past_notice(peer, self.outdated_by(&transaction), out),
            Err(Rejection::Invalid(reason)) => {
                tracing::debug!(%peer, reason, "rejected a transaction");
                out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Rejected(id, reason))));
            }
        }
        None
    }

    /// The bond whose away notices are all later than this one.
    fn outdated_by(&self, transaction: &Transaction) -> Option<&Bond> {
        let Transaction::Notice(notice) = transaction else { return None };
        let Says::Away(_, date) = notice.body.says else { return None };
        let bond = self.ledger.bond_of(self.ledger.latest_epoch().epoch, notice.body.node);
        bond.filter(|bond| date < bond.earliest_away())
    }

    fn take_receipt(&mut self, now: Time, peer: Peer, mut full: FullReceipt, out: &mut Out) -> Option<FullReceipt> {
        let Receipt { epoch, slot, node, .. } = full.receipt.body;
        if !matches!(peer, Peer::Validator(_)) && !self.holds_seat(peer, epoch, node) {
            return None;
        }
        if !self.is_current(&full.receipt) {
            let early = matches!(self.ledger.check_receipt(&full.receipt), Ok(()) | Err(Rejection::Early(_)));
            return (early && full.table.is_for(self.venue.table_layout())).then_some(full);
        }
        let is_news = self.hear_receipt(&full.receipt);
        if is_news {
            self.trace(slot, Step::ReceiptFrom(node), out);
        }
        if slot < self.sealing.slot() {
            if is_news {
                self.sealing.heard_late(now, slot, node);
                self.submit_own(Transaction::LateReceipt(full.receipt));
            }
        } else if self.sealing.wants(slot, node) {
            // In a healthy slot all seven tables are the same, so one is hashed and kept.
            if let Some(twin) = self.sealing.twin(&full) {
                full.table = twin.table.clone();
            }
            if full.is_consistent(self.venue.table_layout()) {
                self.sealing.hold(now, full);
            }
        }
        None
    }

    /// The seat of the peer, if this is its own vote.
    fn voter(&self, peer: Peer, vote: &SlotResult) -> Option<NodeId> {
        let &[(node, signature)] = vote.signatures.as_slice() else { return None };
        let key = self.seat_key(vote.claim.epoch, node).filter(|_| self.holds_seat(peer, vote.claim.epoch, node))?;
        key.verify(&self.venue.id, &vote.claim, &signature).ok()?;
        self.has_room_for(vote).then_some(node)
    }

    fn take_vote(&mut self, peer: Peer, vote: SlotResult, out: &mut Out) -> Option<SlotResult> {
        let node = self.voter(peer, &vote)?;
        if self.ledger.is_early_for(vote.claim.attempt) {
            return Some(vote);
        }
        // A bare vote is only heard. If it is a wrong one, its outcomes may never come.
        if self.hear_votes(&vote)
            && !vote.outcomes.is_empty()
            && let Some(work) = self.ledger.job(vote.claim.attempt)
        {
            self.trace(work.job.slot, Step::VoteFrom(node), out);
            if let Err(reason) = self.tallies.add(&self.ledger, vote) {
                tracing::warn!(%node, %reason, "dropped a vote");
            }
        }
        None
    }

    /// Whether a vote or a result is no longer than a true one can be.
    pub(crate) fn has_room_for(&self, result: &SlotResult) -> bool {
        let most = 4 * self.venue.matching.outcomes_len() + SlotResult::OVERHEAD_BYTES;
        borsh::object_length(result).is_ok_and(|bytes| bytes <= most)
    }

    /// Whether a receipt is good, and is for a slot that has come. Made-up future ones could push real ones out of
    /// [`crate::conflicts`].
    fn is_current(&self, receipt: &Signed<Receipt>) -> bool {
        !self.sealing.is_far_ahead(receipt.body.slot) && self.ledger.check_receipt(receipt).is_ok()
    }

    /// Whether a checked receipt is its node's first for the slot.
    fn hear_receipt(&mut self, receipt: &Signed<Receipt>) -> bool {
        let heard = self.conflicts.receipt(receipt);
        self.is_first(receipt.body.epoch, heard)
    }

    /// Whether checked votes are all for the first claim that their nodes signed for the attempt.
    fn hear_votes(&mut self, result: &SlotResult) -> bool {
        let mut are_steady = true;
        for &(node, signature) in &result.signatures {
            let heard = self.conflicts.claim(node, &result.claim, signature);
            are_steady &= matches!(heard, Heard::Again) || self.is_first(result.claim.epoch, heard);
        }
        are_steady
    }

    fn is_first(&mut self, epoch: Epoch, heard: Heard) -> bool {
        let first = matches!(heard, Heard::First);
        if let Heard::Conflict(evidence) = heard {
            self.submit_own(Transaction::Evidence(epoch, evidence));
        }
        first
    }

    pub(crate) fn submit_own(&mut self, transaction: Transaction) {
        if self.ledger.check(&transaction).is_ok() {
            self.pool.add(Peer::Validator(self.me), transaction.id(), transaction);
        }
    }

    fn seat_key(&self, epoch: Epoch, node: NodeId) -> Option<VerifyingKey> {
        Some(self.ledger.epoch(epoch)?.nodes[node.index()].endpoint.key)
    }

    fn holds_seat(&self, peer: Peer, epoch: Epoch, node: NodeId) -> bool {
        self.seat_key(epoch, node).is_some_and(|key| self.peers.get(&peer) == Some(&self.ledger.link_key(&key)))
    }
}

/// A node's clock may be behind its away notices, and it has yet to read them.
pub(crate) fn show_past_notice(to: Peer, bond: Option<&Bond>, out: &mut Out) {
    if let Some(notice) = bond.and_then(Bond::past_notice) {
        out.push(Action::Send(vec![to], Message::Ledger(LedgerMessage::PastNotice(notice.clone().into()))));
    }
}

/// A block's transactions, but for the long ones that are never in a pool.
pub(crate) fn pooled(block: &Block) -> impl Iterator<Item = &Transaction> {
    block.transactions.iter().filter(|it| !matches!(it, Transaction::Seal(_) | Transaction::Result(_)))
}

pub(crate) fn pooled_ids(block: &Block) -> impl Iterator<Item = qm_primitives::Digest> {
    pooled(block).map(Transaction::id)
}

fn invalid(reason: &str) -> Rejection {
    Rejection::Invalid(reason.into())
}
