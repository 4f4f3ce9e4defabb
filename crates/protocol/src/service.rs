//! What passes between a client and a relay.
//!
//! A relay is trusted for nothing. Each thing that it hands on is signed by nodes or validators, or is an
//! [opening](crate::Openings) under a root that they signed. Nothing that a client sends depends on whether it has an
//! order: in every slot it sends its packets and its [`Position`], and it asks for nothing else.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Slot};
use qm_mpc::Reveals;
use qm_primitives::{Digest, Signature, Signed, Statement, VerifyingKey};

use crate::{Certificate, Epoch, Openings, Packet, QuotePacket, Receipt, Subject};

/// The most accounts that one message speaks of. A link that carries more sends several.
pub const ACCOUNTS_PER_MESSAGE: usize = 1024;
/// The most makers whose packets go in one message.
pub const MAKERS_PER_MESSAGE: usize = 64;
/// A client takes what it is sent for this many slots, from the first whose verdict it lacks.
pub const CATCH_UP_SLOTS: u64 = 16;
/// The most proofs, committees or roots that a [`Position`] may name.
pub const MAX_NAMED: usize = 64;

/// From a client to a relay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToRelay {
    /// Adds accounts to this link. Each has signed a [`Mandate`] for the link's key.
    Carry(Vec<(Account, Signature)>),
    /// One packet for each of some traders that the link carries.
    Packets(Vec<Packet>),
    /// One packet for each of some makers that the link carries.
    Quotes(Vec<QuotePacket>),
    /// Sent when a link comes up, and then once in every slot.
    Position(Position),
}

/// An account's leave for the holder of a link key to send and receive for it.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Mandate(pub VerifyingKey);

impl Statement for Mandate {
    const DOMAIN: &'static str = "quillmark mandate";
}

/// How far a client has got. The relay sends again whatever the client should have by now, and lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// How many accounts the link should carry.
    pub accounts: u32,
    /// The committees that the client knows.
    pub epochs: Vec<Epoch>,
    /// The first slot whose verdict it has not delivered, once it knows when slots close.
    pub next: Option<Slot>,
    /// Results whose fingerprints it has not checked, in order.
    pub unproved: Vec<Slot>,
    /// Another relay sends it each slot, and this one is only to [offer](ToClient::Offer) them.
    pub stands_by: bool,
    /// Its packets are idle until it knows its accounts' last words, so it is to be shown those at each seal.
    pub wants_words: bool,
    /// A mark that it has read on this link: as a rule the last.
    pub read: Mark,
    /// When it calls on a relay that stood by: the roots under which it needs nothing more of the slot `next`.
    pub shown: Vec<(Subject, Digest)>,
}

/// A point in what a relay sends on a link: the microseconds for which the relay had then run.
///
/// A link keeps its order, so a client that has read a mark has read all that went before. And how late a mark comes is
/// how long the link's bytes wait on their way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Mark(pub u64);

/// From a relay to a client.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToClient {
    /// A header with bulletins.
    Certificate(Arc<Certificate>),
    /// Some nodes' receipts for a slot.
    Receipts(Slot, Vec<Signed<Receipt>>),
    /// Some accounts' packets, outcomes or fingerprints.
    Openings(Openings),
    /// What unmasks a slot's outcomes.
    Nonces(Slot, Reveals),
    /// The relay no longer has the slots before this one.
    KeptFrom(Slot),
    /// The link carries fewer accounts than the client thinks. It should name them again.
    CarryAgain,
    /// The client sent something that the relay could not take.
    Grievance(Grievance),
    /// By how many microseconds the link's packets for this slot could have been later, and still reached the nodes in good time.
    Margin(Slot, i32),
    /// From a relay that stands by: it has had the whole of this slot for a moment, so the client should have it too.
    Offer(Slot),
    /// Opens a link, follows the end of each slot and each answer to a position, and goes before an offer.
    Mark(Mark),
    /// From a relay that stands by: this slot's verdict is late, and it has had the seal for a moment.
    SealOffer(Slot),
}

/// Why a relay did not take something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Grievance {
    #[error("{0} is not on the ledger: has the custodian admitted it?")]
    UnknownAccount(Account),
    #[error("a mandate is not signed by its account's identity key: are these the right keys for this venue?")]
    Mandate,
    #[error("a packet came for {0}, which this link does not carry")]
    NotCarried(Account),
    #[error("a packet for slot {0} came too late: is the clock slow?")]
    Late(Slot),
    #[error("a packet for slot {0} came too early: is the clock fast?")]
    Early(Slot),
    #[error("a second packet came for one account in slot {0}")]
    Repeated(Slot),
    #[error("a packet is not of this venue's length, or a word of it is not below the modulus")]
    Words,
    #[error("a transaction is not valid")]
    Transaction,
    #[error("a message names too many accounts or slots")]
    TooLong,
    #[error("that message is not one that a relay takes from a client")]
    Unexpected,
    #[error("this link has asked for too much in one slot")]
    TooMuch,
}

impl ToRelay {
    pub(crate) fn counted_under(&self) -> Option<(Slot, usize)> {
        match self {
            Self::Packets(packets) => Some((packets.first()?.slot, packets.len())),
            Self::Quotes(packets) => Some((packets.first()?.slot, packets.len())),
            Self::Carry(_) | Self::Position(_) => None,
        }
    }
}

impl ToClient {
    /// Certificates are ledger traffic: which bulletins share a header depends on when blocks were cut.
    pub(crate) fn counted_under(&self) -> Option<(Slot, usize)> {
        match self {
            Self::Receipts(slot, receipts) => Some((*slot, receipts.len())),
            Self::Openings(openings) => Some((openings.slot, openings.accounts.len())),
            Self::Nonces(slot, _) => Some((*slot, 1)),
            Self::Certificate(_)
            | Self::KeptFrom(_)
            | Self::CarryAgain
            | Self::Grievance(_)
            | Self::Margin(..)
            | Self::Offer(_)
            | Self::SealOffer(_)
            | Self::Mark(_) => None,
        }
    }
}
