//! What an adversary knows and holds when it acts.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use qm_market::{Account, MakerId, Slot, TraderId};
use qm_mpc::MacKey;
use qm_primitives::{Digest, NODES, NodeId, SigningKey, Time};
use qm_protocol::{
    Committee, LedgerMessage, Message, Notice, Packet, Pad, Peer, Says, Secrets, TraderRows, Transaction,
};
use qm_protocol::{QuotePacket, QuoteWords, Schedule, Urgency, ValidatorId};

use super::Loot;
use crate::cast::VALIDATORS;

/// One message, and whom it is for.
pub type Sent = (Vec<Peer>, Message);

pub struct Scene<'a> {
    pub now: Time,
    pub venue: &'a Digest,
    pub key: &'a SigningKey,
    /// The accounts of a client.
    pub accounts: &'a [(Account, Secrets)],
    /// The latest that it has heard of.
    pub committee: Option<&'a Committee>,
    /// The slots in which it is to misbehave.
    pub slots: &'a Range<Slot>,
    /// Once the venue has opened.
    pub schedule: Option<&'a Schedule>,
    /// The slot that is taking packets by then.
    pub open_slot: Option<Slot>,
    /// The kind of worker that is sending, or `None` for the main core.
    pub worker: Option<Urgency>,
    pub pool: &'a Mutex<Loot>,
}

impl Scene<'_> {
    /// Whether the clock is in the adversary's slots.
    pub fn is_on(&self) -> bool {
        self.open_slot.is_some_and(|slot| self.slots.contains(&slot))
    }

    pub fn loot(&self) -> MutexGuard<'_, Loot> {
        self.pool.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Adds any shares that a peer has sent to the loot.
    pub fn keep_heard(&self, from: Peer, message: &Message) {
        if let Peer::Node(from) = from {
            self.loot().take_shares(from, message);
        }
    }

    /// The same for its own.
    pub fn keep_sent(&self, sent: &[Sent]) {
        let Some(seat) = self.seat() else { return };
        sent.iter().for_each(|(_, message)| self.loot().take_shares(seat, message));
    }

    pub fn seat(&self) -> Option<NodeId> {
        let (nodes, key) = (&self.committee?.nodes, self.key.public());
        NodeId::all().find(|seat| nodes[seat.index()].endpoint.key == key)
    }

    /// Whether this is a peer's late receipt, which the node only passes on.
    pub fn is_carried(&self, message: &Message) -> bool {
        let Message::Ledger(LedgerMessage::Submit(Transaction::LateReceipt(receipt))) = message else { return false };
        self.key.public().verify(self.venue, &receipt.body, &receipt.signature).is_err()
    }

    pub fn notice(&self, says: Says) -> Option<Transaction> {
        let notice = Notice { epoch: self.committee?.epoch, node: self.seat()?, says };
        Some(Transaction::Notice(self.key.sign(self.venue, notice)))
    }

    pub fn secrets_of(&self, account: Account) -> Option<&Secrets> {
        self.accounts.iter().find(|(own, _)| *own == account).map(|(_, secrets)| secrets)
    }

    /// A packet of one of its own traders, with good tags.
    pub fn packet(&self, slot: Slot, trader: TraderId, words: TraderRows) -> Option<Packet> {
        Some(Packet::new(
            &self.mac_keys(Account::Trader(trader))?,
            self.committee?.epoch,
            slot,
            self.pad(slot),
            trader,
            words,
        ))
    }

    /// The same for one of its own makers.
    pub fn quote_packet(&self, slot: Slot, maker: MakerId, words: QuoteWords) -> Option<QuotePacket> {
        Some(QuotePacket::new(
            &self.mac_keys(Account::Maker(maker))?,
            self.committee?.epoch,
            slot,
            self.pad(slot),
            maker,
            words,
        ))
    }

    fn pad(&self, slot: Slot) -> Pad {
        Pad::of(slot, self.loot().spares.get(&slot))
    }

    fn mac_keys(&self, account: Account) -> Option<[MacKey; NODES]> {
        let (committee, secrets) = (self.committee?, self.secrets_of(account)?);
        let keys = committee.nodes.iter().filter_map(|node| secrets.exchange.mac_key(self.venue, &node.exchange).ok());
        Vec::from_iter(keys).try_into().ok()
    }
}

/// From a node to the validators.
pub fn submit(transaction: Transaction) -> Sent {
    (validators(), Message::Ledger(LedgerMessage::Submit(transaction)))
}

pub fn validators() -> Vec<Peer> {
    (0..VALIDATORS as u8).map(|id| Peer::Validator(ValidatorId(id))).collect()
}

/// What a message tells the ledger, if it is a node's notice.
pub fn said(message: &Message) -> Option<&Says> {
    let Message::Ledger(LedgerMessage::Submit(Transaction::Notice(notice))) = message else { return None };
    Some(&notice.body.says)
}
