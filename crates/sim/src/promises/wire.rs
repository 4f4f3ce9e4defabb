//! What honest processes must never send, whether or not anybody notices. These are the traps of `docs/security.md`.

use std::collections::BTreeMap;

use qm_market::{MakerId, Slot, TraderId};
use qm_mpc::{JobId, Kind, Locking, Purpose, Reveal};
use qm_primitives::{Digest, NodeId};
use qm_protocol::{Agreeing, LedgerMessage, Message, Peer, Says, ToRelay, Transaction};

use super::promise;
use crate::world::Unlisted;
use crate::{Broken, Record, Role};

/// Somewhere that only one thing may ever be said.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Packet(TraderId, Slot),
    Quotes(MakerId, Slot),
    Receipt(Role, Slot),
    Subject(Role, Slot),
    Vote(Role, JobId),
    Header(Role, JobId, u32),
    /// Shared by all honest nodes: shares that follow from two transcripts give a secret away.
    Transcript(JobId, u32),
    /// The one text that is encrypted under the opener with this check, and this number.
    Text(Digest, u32),
    /// The one job, of one node's, that has the lock key with this hash.
    LockKey(Digest),
    /// The one attempt that a tape serves.
    Tape(JobId),
    /// A tape is either assigned or void.
    Fate(JobId),
}

#[derive(Default)]
pub struct Wire {
    said: BTreeMap<Place, Digest>,
    pub broken: Vec<Broken>,
}

impl Wire {
    /// `roles` are in the order of their machines.
    pub fn see_unlisted(&mut self, record: &Record, roles: &[Role], &Unlisted { from, to, peer, kind }: &Unlisted) {
        use qm_protocol::Kind::{BareReceipt, Body, Fetched, Proof, ShortToNode, Work};
        let (from, to) = (roles[from.0], roles[to.0]);
        // A node is a guest while its seat changes hands, and no core heeds these from a guest.
        let is_unseated = from.is_node()
            && matches!(peer, Peer::Guest(_))
            && matches!(kind, Work | ShortToNode | Proof | Fetched | BareReceipt | Body);
        // A machine whose seat has been taken over is one too, and calls for help until it has read of that.
        let is_fenced = matches!(from, Role::Node(seat) | Role::Standby(seat) if record.plan.standbys.contains(seat))
            && matches!(peer, Peer::Guest(_));
        // So is a relay before it is added, and after it has gone.
        let is_out_of_office =
            matches!((from, peer), (Role::Relay(_), Peer::Guest(_))) && !record.plan.relay_decrees.is_empty();
        // A corrupt process may be answered what an honest one in its place would never ask.
        let is_no_loss =
            is_unseated || is_fenced || is_out_of_office || record.plan.is_corrupt(from) || record.plan.is_corrupt(to);
        let promise = "a shell reads what honest processes send";
        promise!(self.broken, promise, is_no_loss, "{to:?} drops {kind:?} from {from:?}, whom it calls {peer}");
    }

    pub fn see(&mut self, record: &Record, from: Role, message: &Message) {
        if record.plan.is_corrupt(from) {
            return;
        }
        // Two machines with one key are one signer.
        let from = if let Role::Standby(seat) = from { Role::Node(seat) } else { from };
        match message {
            Message::ToRelay(ToRelay::Packets(packets)) => {
                packets.iter().for_each(|packet| self.once(Place::Packet(packet.trader, packet.slot), &packet.words));
            }
            Message::ToRelay(ToRelay::Quotes(packets)) => {
                packets.iter().for_each(|packet| self.once(Place::Quotes(packet.maker, packet.slot), &packet.words));
            }
            Message::Receipt(full) if from.is_node() => {
                self.once(Place::Receipt(from, full.receipt.body.slot), &full.receipt)
            }
            Message::BareReceipt(receipt) => self.once(Place::Receipt(from, receipt.body.slot), receipt),
            Message::Vote(vote) => self.once(Place::Vote(from, vote.claim.attempt), &vote.claim),
            Message::Work(_, qm_mpc::Message::Part(_, part)) => {
                let header = &part.header.body;
                self.once(Place::Header(from, header.job, header.round), header);
                if header.kind == Kind::Shares {
                    self.once(Place::Transcript(header.job, header.round), &header.transcript);
                }
            }
            Message::Work(_, qm_mpc::Message::Lock(.., Locking::Shut(shut))) => {
                self.once(Place::Text(shut.check, shut.number), &shut.bytes)
            }
            Message::Work(_, qm_mpc::Message::Lock(job, _, Locking::Token(key, _))) => {
                self.once(Place::LockKey(hash(key)), &(format!("{from:?}"), job))
            }
            Message::Lottery(slot, _) => {
                let is_sealed = *slot < record.ledger.next_seal();
                promise!(self.broken, "the lottery is drawn after the seal", is_sealed, "{from:?}, slot {slot}");
                self.note_tapes(record);
            }
            Message::Agreeing(slot, Agreeing::Signed(showing)) => {
                self.once(Place::Subject(from, *slot), &showing.subject)
            }
            Message::Agreeing(slot, Agreeing::Agreed(subject, _)) => {
                let has_signed = |role| self.said.get(&Place::Subject(role, *slot)) == Some(&hash(subject));
                let is_alike = |role| has_signed(role) || record.plan.is_corrupt(role);
                let is_fixed =
                    NodeId::all().all(|seat| [Role::Node(seat), Role::Newcomer(seat)].into_iter().any(is_alike));
                let promise = "the lottery is drawn early only if all honest nodes have signed for one table";
                promise!(self.broken, promise, is_fixed, "{from:?}, slot {slot}");
                self.note_tapes(record);
            }
            Message::Seeds(tape, _) => self.once(Place::Fate(*tape), &"void"),
            Message::Release(slot, nonces) => self.release(record, from, *slot, nonces),
            Message::Ledger(LedgerMessage::Submit(transaction)) if from.is_node() => match transaction {
                Transaction::LateReceipt(receipt) => {
                    // A node also carries its peers' receipts. Each must agree with all else that its signer has said.
                    let is_own = matches!(from, Role::Node(seat) | Role::Newcomer(seat) if seat == receipt.body.node);
                    let signer =
                        if is_own { from } else { super::bonds::holder(record, receipt.body.epoch, receipt.body.node) };
                    if !record.plan.is_corrupt(signer) {
                        self.once(Place::Receipt(signer, receipt.body.slot), receipt);
                    }
                }
                Transaction::Notice(notice) => {
                    if let Says::Release(slot, nonces) = &notice.body.says {
                        self.release(record, from, *slot, nonces);
                    }
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn note_tapes(&mut self, record: &Record) {
        let open = record.ledger.jobs().filter_map(|open| open.attempt.as_deref());
        for attempt in open.chain(record.ledger.booking().map(|booking| &booking.attempt)) {
            self.once(Place::Tape(attempt.tape), &attempt.job);
            self.once(Place::Fate(attempt.tape), &"assigned");
        }
    }

    fn release(&mut self, record: &Record, from: Role, slot: Slot, nonces: &Reveal) {
        // Those of an attempt that was abandoned must stay in for ever.
        let is_final = record.runs.get(&slot).is_some_and(|(attempt, _)| {
            let keys = record.ledger.epoch(attempt.epoch).and_then(|epoch| epoch.keys.as_ref());
            keys.is_some_and(|keys| nonces.verify(keys, Purpose::Nonce(attempt.tape)).is_ok())
        });
        promise!(self.broken, "nonces come out only after the result", is_final, "{from:?}, slot {slot}");
    }

    fn once(&mut self, place: Place, what: &impl borsh::BorshSerialize) {
        let what = hash(what);
        let first = *self.said.entry(place).or_insert(what);
        promise!(self.broken, "one thing is said in one place", first == what, "two were in {place:?}");
    }
}

fn hash(what: &impl borsh::BorshSerialize) -> Digest {
    Digest::of("quillmark simulator wire", what)
}
