//! How a slot ends.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Holding, ReferencePrices, Slot};
use qm_mpc::{JobId, Reveal};
use qm_primitives::{Digest, NodeId, Pages, Signature, Statement, Words, encode};

use crate::{Announced, Epoch, Service};

/// What came of one attempt. A node has the new state on disk before it signs this.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// The committee that ran it.
    pub epoch: Epoch,
    /// The slot.
    pub slot: Slot,
    /// The job that ran it.
    pub attempt: JobId,
    /// The hash of the masked state that it started from.
    pub parent: Digest,
    /// The hash of the masked state that it left.
    pub state: Digest,
    /// The Merkle root of the masked outcomes.
    pub outcomes: Digest,
    /// What the slot's lotteries were drawn from.
    pub lottery: Digest,
    /// The hash of the words that each round opened.
    pub rounds: Vec<Digest>,
}

impl Claim {
    /// The hash that a verdict and a proof name it by.
    pub fn digest(&self) -> Digest {
        Digest::of("quillmark claim digest", self)
    }
}

impl Statement for Claim {
    const DOMAIN: &'static str = "quillmark claim";
}

/// A claim, what it refers to, and who has signed it. A node's vote has one signature, and validators gather the rest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotResult {
    /// What is claimed.
    pub claim: Claim,
    /// In order of node.
    pub signatures: Vec<(NodeId, Signature)>,
    /// Every party's masked outcome.
    pub outcomes: Words,
    /// The 21 values that draw the lottery.
    pub lottery: Vec<Reveal>,
}

/// The size of a leaf in the tree of outcomes. It is a whole number of traders' outcomes.
pub const OUTCOME_PAGE_BYTES: usize = 192;

/// The Merkle tree of a slot's masked outcomes, whose root is [`Claim::outcomes`]. Word `i` is at byte `4 * i`, in
/// little-endian order, so a party's opening is that of its own stretch.
pub fn outcome_pages(outcomes: &Words) -> Pages {
    Pages::new(encode(outcomes).split_off(size_of::<u32>()), OUTCOME_PAGE_BYTES)
}

/// The ledger's one word on a slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The slot is settled.
    Result {
        /// The hash of the [`Claim`].
        claim: Box<Digest>,
        /// The committee that ran it.
        epoch: Epoch,
        /// The tape, whose nonces unmask the outcomes.
        tape: JobId,
        /// The pad that its packets were under.
        pad: crate::Pad,
        /// The accounts that took part. Only with a spare's pad can they be fewer than in an earlier result.
        roster: crate::Roster,
        /// The makers among them whose quotes were not read, even if the slot has their packets: those that are frozen or
        /// between keys, and those that the spare sheets are older than.
        unread_makers: Box<[qm_market::MakerId]>,
        /// The slot was run with no packets, as too few traders were in it, or it was [for clearing](Service::Clearing).
        /// Every order in it is refused.
        below_floor: bool,
        /// The Merkle root of the packets that were in the slot.
        packets: Digest,
        /// The Merkle root of the masked outcomes.
        outcomes: Digest,
        /// The references that it was matched on, as they were announced.
        references: Box<Announced>,
        /// The balances that had a deposit or a withdrawal in it, covered or not. Their owners must learn them afresh.
        transferred: Box<[(Account, Holding)]>,
    },
    /// Nothing happened in the slot.
    Refused(Refusal),
}

impl Verdict {
    /// The references that the slot was matched on, unless it was refused.
    pub fn references(&self) -> Option<&ReferencePrices> {
        self.announced().map(|announced| &announced.prices)
    }

    /// The same, with their ages.
    pub fn announced(&self) -> Option<&Announced> {
        match self {
            Self::Result { references, .. } => Some(references),
            Self::Refused(_) => None,
        }
    }

    /// Why the slot served no order, if it served none.
    pub fn refusal(&self) -> Option<Refusal> {
        match *self {
            Self::Result { below_floor: true, ref references, .. } if references.turn.service != Service::Trading => {
                Some(Refusal::Paused)
            }
            Self::Result { below_floor, .. } => below_floor.then_some(Refusal::BelowFloor),
            Self::Refused(refusal) => Some(refusal),
        }
    }

    /// Whether it is a result that was not to read this maker's quotes.
    pub fn leaves_out(&self, maker: qm_market::MakerId) -> bool {
        matches!(self, Self::Result { roster, unread_makers, .. }
            if !roster.covers(Account::Maker(maker)) || unread_makers.contains(&maker))
    }

    /// One hash for what became of `slot`, which everybody who saw the verdict agrees on.
    pub fn digest(&self, slot: Slot) -> Digest {
        Digest::of("quillmark verdict", &(slot, self))
    }
}

/// Why a slot was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// Fewer than three nodes could work on it.
    #[error("fewer than three nodes answered")]
    TooFewNodes,
    /// Fewer traders than the floor were in it.
    #[error("too few traders were in the slot to hide among")]
    BelowFloor,
    /// No tape was left, or the slot had no sheet.
    #[error("the stock is used up")]
    NoStock,
    /// Proofs had fallen too far behind.
    #[error("proofs are too far behind")]
    Backlog,
    /// No attempt finished in time.
    #[error("there was no result by the deadline")]
    Deadline,
    /// No slot will ever be served again.
    #[error("the venue is halted, and all results from slot {} on are void", .0.void_from)]
    Halted(crate::Halt),
    /// It was never sealed: see [`Bulletin::Skipped`](crate::Bulletin::Skipped).
    #[error("the ledger was down")]
    Outage,
    /// Under five nodes answered, and no three of them had joined the stock that the slot needs, or it had too few
    /// openings left.
    #[error("there is stock, but no three of the nodes that answered can prove with it")]
    Unprovable,
    /// Under five nodes answered, and any three of them that could take the slot had failed at it, or were resting after
    /// failed proofs.
    #[error("three nodes answered, but their work has lately failed")]
    Failing,
    /// Nodes keep the balances before each result that the custodian's auditor has yet to verify, and may keep no more.
    #[error("the custodian's auditor is too far behind")]
    Unaudited,
    /// Nodes took no packets, so that history which no archive has would not fill the servers' disks.
    #[error("the servers have no room for history that no archive has")]
    NoRoom,
    /// It was [announced](crate::Turn) as one that does not trade.
    #[error("the venue was trading in only some slots, and not in that one")]
    Paused,
}
