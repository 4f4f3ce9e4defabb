//! Everything that crosses a link. Any message may be lost, doubled, late or hostile.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::{Handover, JobId, Point, Reveal};
use qm_primitives::{Digest, Signature, Signed, Statement, Time};

use crate::{Abridged, Body, Certificate, Epoch, FromArchive, Receipt, ToArchive, ValidatorId};
use crate::{FinalBlock, FullReceipt, PacketBatch, SlotResult, Snapshot, ToClient, ToRelay, Transaction};

/// One frame on a link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From a trader or maker to a relay.
    ToRelay(ToRelay),
    /// From a relay to a trader or maker.
    ToClient(ToClient),
    /// From a relay to a node.
    Packets(PacketBatch),
    /// From a node to a validator or a relay that may lack the table.
    Receipt(FullReceipt),
    /// From a node to the other nodes, once the seal is final.
    Lottery(Slot, Reveal),
    /// Between the members of a crew. The slot is only what the traffic is counted under.
    Work(Slot, qm_mpc::Message),
    /// From a node to the validators and relays: a result with its own signature, as a rule [bare](SlotResult::bare).
    Vote(SlotResult),
    /// From a node to the relays, once the result is final: the tape's nonces.
    Release(Slot, Reveal),
    /// From a node to the other nodes, once a making is void: its seeds.
    Seeds(JobId, Reveal),
    /// From a prover to other nodes: a slot's proof. Relays get only its start, which holds every party's fingerprint.
    Proof(Slot, Arc<Vec<u8>>),
    /// To and from validators.
    Ledger(LedgerMessage),
    /// Asks for a state, a tape, a run's words or a proof, by the hash that the ledger has for it.
    Fetch(Digest),
    /// The answer to [`Message::Fetch`].
    Fetched(Digest, Option<Arc<Vec<u8>>>),
    /// From a node to the validators and relays that it [bears for](crate::borne_by), ahead of its receipt or its vote.
    Body(Slot, Body),
    /// From a node to the validators and relays, at the close.
    BareReceipt(Signed<Receipt>),
    /// Asks a node for the whole of the receipt or the vote in which it named this root, or for the fingerprints in a proof
    /// that it has just made.
    Wanted(Digest),
    /// From a node that has lost an epoch's keys, to the other nodes.
    KeysWanted(Signed<KeysWanted>),
    /// The answer to [`Message::KeysWanted`].
    Handover(Epoch, Handover),
    /// From a node to the other nodes, by the clock, so that each can say in its receipt whom it hears.
    Heartbeat,
    /// From a validator to a node that has missed a seal: the header that announces it. It overtakes the blocks, so that a
    /// node on a slow link can excuse itself however far behind those are. A node shows its latest to a peer that is unheard.
    Missed(Certificate),
    /// From anyone to an archive.
    ToArchive(ToArchive),
    /// Its answer.
    FromArchive(FromArchive),
    /// From a validator to a triple and to its colleagues: all who have signed that they [keep](Keeping) the masked state
    /// with this hash, which the triple's candidate left.
    Kept(Digest, BTreeMap<ValidatorId, Signature>),
    /// From a node to a relay, after a slot's last batch: the most microseconds that one of them came after its point.
    Transit(u32),
    /// From a node or a validator to the nodes, every few seconds while it is [short of room](crate::Room::Short).
    NoRoom,
    /// Between nodes, from their receipts until the seal.
    Agreeing(Slot, crate::Agreeing),
    /// From a relay to the nodes, once in each slot.
    Roll(Slot, crate::Roll),
    /// From a node, in place of a table that is like one which the validator or relay holds.
    Changes(Slot, crate::Changes),
    /// Asks a node for the table that it has signed for, or is about to, as changes to one that the sender holds.
    ChangesWanted(Slot, crate::Outline),
    /// Between nodes: like [`Message::Fetch`], for the slices of a tape that its making spared the sender.
    FetchSpared(Digest),
}

/// A node's request for the keys that it was dealt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeysWanted {
    /// Whose keys.
    pub epoch: Epoch,
    /// What they are to be encrypted to.
    pub key: Point,
}

impl Statement for KeysWanted {
    const DOMAIN: &'static str = "quillmark keys wanted";
}

/// A validator's word that the masked state with this hash is on its disk.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Keeping(pub Digest);

impl Statement for Keeping {
    const DOMAIN: &'static str = "quillmark keeping a triple's state";
}

/// A validator's word that it had signed no later block when it was asked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reached {
    /// Who says so.
    pub validator: ValidatorId,
    /// From the question, so that no earlier answer can stand in for this one.
    pub nonce: Digest,
    /// The block may have no certificate yet.
    pub height: u64,
}

impl Statement for Reached {
    const DOMAIN: &'static str = "quillmark height reached";
}

/// How the ledger is written and read. Relays answer these too, for callers who cannot reach a validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LedgerMessage {
    /// Asks for a transaction to be put in a block. A node takes its peers' late receipts and away notices, to pass on.
    Submit(Transaction),
    /// The transaction with this hash will never be applied, for this reason.
    Rejected(Digest, String),
    /// Asks for every block from this height on, and for new ones as they become final. Height 0 asks a
    /// validator to start with its latest snapshot, if that saves many blocks. The greatest height asks for no more.
    Follow(u64),
    /// The next block.
    Block(FinalBlock),
    /// Sent in place of blocks that are no longer kept. It is the oldest from which the sender can go on, unless the
    /// follower needs only the state.
    Snapshot(Arc<Snapshot>),
    /// Between validators: the sender's signature on the header at this height.
    Attest(u64, Signature),
    /// The next block, from a validator to a node or a relay. One that cannot restore it asks to follow from there.
    Abridged(Abridged),
    /// Asks a validator for some of the blocks just before this height. It changes nothing of what the sender follows.
    Rewind(u64),
    /// From anybody, straight to a validator. It answers [`LedgerMessage::Rejected`] once there is no more to be done.
    Accuse(Box<crate::FalseProof>),
    /// To a validator, while the ledger's time is old: the sender's own.
    Clock(Time),
    /// From a follower to a validator that it has just called: how far the ledger had got. It is a recent certificate
    /// that [is short](crate::Certificate::is_short). It is also a validator's answer to [`LedgerMessage::Latest`].
    Seen(crate::Certificate),
    /// From a validator to a node that has just called, or whose away notice was too old: one that the node has signed
    /// before. The ledger will take any with a later date.
    PastNotice(Box<Signed<crate::Notice>>),
    /// From a node that has no certificate, in place of [`LedgerMessage::Seen`].
    SeenNothing,
    /// From a validator to a node, in answer to [`LedgerMessage::Seen`]: it has another block at that height.
    OtherHistory,
    /// From a client that doubts its clock and its relays, to a validator: asks for the latest certificate.
    Latest,
    /// From a command, with a nonce: asks a validator how far it has signed. One that has just started may not answer.
    /// A relay asks them all for a guest that follows it.
    HowFar(Digest),
    /// The answer to [`LedgerMessage::HowFar`].
    Reached(Signed<Reached>),
    /// From a validator to the nodes, with its vote to finalise a seal or a result.
    Pledge(crate::Pledge),
    /// From a validator to the relays, as soon as it has signed for a result: the block, with its own signature alone.
    Signed(Abridged),
    /// From a validator to a node that has [shown](LedgerMessage::Seen) an old block: it has the same at this height.
    SameHistory(u64),
    /// In place of [`LedgerMessage::Seen`], from a node that has been up to date since it started. So it is from no backup.
    Watched(crate::Certificate),
    /// The answer to [`LedgerMessage::Rewind`], newest first. It is empty if the validator lacks the newest.
    Rewound(u64, Vec<FinalBlock>),
}

impl Message {
    /// How many of a frame's bytes count under its slot. How many batches overtime takes depends on when packets came, so only
    /// their packets count.
    pub fn counted_bytes(&self, frame_bytes: usize) -> usize {
        /// The frame's length and kind, the slot, the point and two lists' lengths.
        const EMPTY_BATCH_BYTES: usize = 4 + 1 + 8 + 1 + 4 + 4;
        let is_extra = matches!(self, Self::Packets(batch) if batch.point == PacketBatch::OVERTIME);
        frame_bytes.saturating_sub(if is_extra { EMPTY_BATCH_BYTES } else { 0 })
    }

    /// The slot that this belongs to and the number of messages that it counts as, unless it is ledger traffic or a
    /// fetch.
    pub fn counted_under(&self) -> Option<(Slot, usize)> {
        match self {
            Self::ToRelay(message) => message.counted_under(),
            Self::ToClient(message) => message.counted_under(),
            Self::Packets(batch) => Some((batch.slot, batch.packets.len() + batch.quotes.len())),
            Self::Receipt(full) => Some((full.receipt.body.slot, 1)),
            Self::BareReceipt(receipt) => Some((receipt.body.slot, 1)),
            Self::Body(slot, _) | Self::Changes(slot, _) | Self::Agreeing(slot, _) | Self::Roll(slot, _) => {
                Some((*slot, 1))
            }
            Self::Lottery(slot, _) | Self::Work(slot, _) | Self::Release(slot, _) | Self::Proof(slot, _) => {
                Some((*slot, 1))
            }
            Self::Vote(_)
            | Self::Heartbeat
            | Self::Missed(_)
            | Self::Seeds(..)
            | Self::Ledger(_)
            | Self::Fetch(_)
            | Self::FetchSpared(_)
            | Self::Fetched(..)
            | Self::Kept(..)
            | Self::Transit(_)
            | Self::NoRoom
            | Self::Wanted(_)
            | Self::ChangesWanted(..) => None,
            Self::KeysWanted(_) | Self::Handover(..) => None,
            Self::ToArchive(_) | Self::FromArchive(_) => None,
        }
    }
}
