//! Which messages a process takes from whom, and how long each may be.
//!
//! A message's first two bytes say what [`Kind`] it is, so a shell can decide before it has read the rest, and decodes
//! nothing that the sender's role has no business sending. A core must still check all that it is given.

use qm_primitives::{NODES, Signature, Word};

use crate::{
    ACCOUNTS_PER_MESSAGE, AccountKeys, FalseProof, FromArchive, LedgerMessage, MAKERS_PER_MESSAGE, Message, Packet,
};
use crate::{
    PacketWords, Peer, RECALL_BYTES, SlotResult, Subject, Tag, ToArchive, ToClient, ToRelay, Transaction, Venue,
};

/// Enough for any message whose lists have an entry for each node or pair, and for the fixed parts of the others.
const SHORT_BYTES: usize = 8 << 10;
/// A rejection's reason may quote a transaction.
const REASON_BYTES: usize = 64 << 10;
/// A block's transactions lead to a few bulletins each, of at most 200 bytes as a rule.
const CERTIFICATE_BYTES: usize = 8 << 20;
/// One that is a quarter of this could not even be brought as a false proof.
const PROOF_BYTES: usize = 4 * FalseProof::MAX_BYTES;
/// For what a ledger's state holds whatever the genesis file says: nodes' open accusations, past operators, and
/// transfers that the custodian has yet to book or pay. It is room for over half a million of those.
const STATE_BYTES: usize = 64 << 20;
/// A tape or a sheet on the ledger, with every making and join that it can have.
const STOCK_ITEM_BYTES: usize = 8 << 10;
/// No frame is longer, however large the venue.
pub const LONGEST_MESSAGE_BYTES: usize = 256 << 20;

/// What a process is, as far as that decides what it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Recipient {
    Node,
    Validator,
    Relay,
    Archive,
    /// A trader or a maker.
    Client,
    /// Follows the ledger, and takes no calls: an auditor, a console or an operator's command.
    Reader,
    /// A server's watch on its archives.
    Watch,
}

/// The variants of [`Message`] and of the enums in it, as far as they differ in who sends them or in length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named after its variant")]
pub enum Kind {
    Carry,
    TradersPackets,
    MakersPackets,
    Position,
    Certificate,
    Openings,
    /// Receipts, nonces, and the other short things that a client is told.
    ShortToClient,
    /// A batch or a roll.
    Batch,
    Receipt,
    BareReceipt,
    Body,
    Vote,
    Release,
    Proof,
    Wanted,
    Missed,
    Work,
    /// Heartbeats, lotteries, seeds, and the handing over of keys.
    ShortToNode,
    Fetch,
    Fetched,
    Submit,
    Rejected,
    Follow,
    Rewind,
    Block,
    Abridged,
    /// A pledge, or a block with one signature.
    Forerunner,
    Snapshot,
    Attest,
    Accuse,
    Clock,
    Seen,
    PastNotice,
    HowFar,
    Reached,
    Recall,
    ShortToArchive,
    Recalled,
    Evidence,
    Progress,
    Kept,
    Transit,
    NoRoom,
    Earlier,
}

impl Kind {
    /// The kind of the message whose encoding starts so. Two bytes are enough.
    pub fn of(start: &[u8]) -> Option<Self> {
        Some(match start {
            [0, 0, ..] => Self::Carry,
            [0, 1, ..] => Self::TradersPackets,
            [0, 2, ..] => Self::MakersPackets,
            [0, 3, ..] => Self::Position,
            [1, 0, ..] => Self::Certificate,
            [1, 2, ..] => Self::Openings,
            [1, 1 | 3..=10, ..] => Self::ShortToClient,
            [2 | 26, ..] => Self::Batch,
            [3, ..] => Self::Receipt,
            [4 | 8 | 16..=18 | 25 | 29, ..] => Self::ShortToNode,
            [5, ..] => Self::Work,
            [6, ..] => Self::Vote,
            [7, ..] => Self::Release,
            [9, ..] => Self::Proof,
            [10, 0, ..] => Self::Submit,
            [10, 1, ..] => Self::Rejected,
            [10, 2, ..] => Self::Follow,
            [10, 3 | 21, ..] => Self::Block,
            [10, 4, ..] => Self::Snapshot,
            [10, 5, ..] => Self::Attest,
            [10, 6, ..] => Self::Abridged,
            [10, 7, ..] => Self::Rewind,
            [10, 8, ..] => Self::Accuse,
            [10, 9, ..] => Self::Clock,
            [10, 10 | 12 | 14 | 20, ..] => Self::Seen,
            [10, 11 | 13 | 19, ..] => Self::PastNotice,
            [10, 15, ..] => Self::HowFar,
            [10, 16, ..] => Self::Reached,
            [10, 17 | 18, ..] => Self::Forerunner,
            [11, ..] => Self::Fetch,
            [12, ..] => Self::Fetched,
            [13 | 27, ..] => Self::Body,
            [14, ..] => Self::BareReceipt,
            [15 | 28, ..] => Self::Wanted,
            [19, ..] => Self::Missed,
            [20, 0, ..] => Self::Recall,
            [20, 1..=4, ..] => Self::ShortToArchive,
            [21, 0, ..] => Self::Recalled,
            [21, 1, ..] => Self::Evidence,
            [21, 2 | 3, ..] => Self::Progress,
            [21, 4, ..] => Self::Earlier,
            [22, ..] => Self::Kept,
            [23, ..] => Self::Transit,
            [24, ..] => Self::NoRoom,
            _ => return None,
        })
    }

    /// Whether it can take many times more memory than bytes, as it may hold a list of bulletins, or of empty lists.
    pub fn may_swell(self) -> bool {
        use Kind::*;
        matches!(
            self,
            Certificate
                | Missed
                | Submit
                | Block
                | Abridged
                | Forerunner
                | Snapshot
                | Accuse
                | Seen
                | Recalled
                | Evidence
        )
    }
}

impl Message {
    /// What [`Kind::of`] must say of its encoding.
    pub fn kind(&self) -> Kind {
        match self {
            Self::ToRelay(ToRelay::Carry(_)) => Kind::Carry,
            Self::ToRelay(ToRelay::Packets(_)) => Kind::TradersPackets,
            Self::ToRelay(ToRelay::Quotes(_)) => Kind::MakersPackets,
            Self::ToRelay(ToRelay::Position(_)) => Kind::Position,
            Self::ToClient(ToClient::Certificate(_)) => Kind::Certificate,
            Self::ToClient(ToClient::Openings(_)) => Kind::Openings,
            Self::ToClient(
                ToClient::Receipts(..)
                | ToClient::Nonces(..)
                | ToClient::KeptFrom(_)
                | ToClient::CarryAgain
                | ToClient::Margin(..)
                | ToClient::Offer(_)
                | ToClient::SealOffer(_)
                | ToClient::Mark(_)
                | ToClient::Grievance(_),
            ) => Kind::ShortToClient,
            Self::Packets(_) | Self::Roll(..) => Kind::Batch,
            Self::Receipt(_) => Kind::Receipt,
            Self::Lottery(..) | Self::Seeds(..) | Self::KeysWanted(_) | Self::Handover(..) | Self::Heartbeat => {
                Kind::ShortToNode
            }
            Self::Agreeing(..) | Self::FetchSpared(_) => Kind::ShortToNode,
            Self::Work(..) => Kind::Work,
            Self::Vote(_) => Kind::Vote,
            Self::Release(..) => Kind::Release,
            Self::Proof(..) => Kind::Proof,
            Self::Ledger(LedgerMessage::Submit(_)) => Kind::Submit,
            Self::Ledger(LedgerMessage::Rejected(..)) => Kind::Rejected,
            Self::Ledger(LedgerMessage::Follow(_)) => Kind::Follow,
            Self::Ledger(LedgerMessage::Block(_) | LedgerMessage::Rewound(..)) => Kind::Block,
            Self::Ledger(LedgerMessage::Snapshot(_)) => Kind::Snapshot,
            Self::Ledger(LedgerMessage::Attest(..)) => Kind::Attest,
            Self::Ledger(LedgerMessage::Abridged(_)) => Kind::Abridged,
            Self::Ledger(LedgerMessage::Rewind(_)) => Kind::Rewind,
            Self::Ledger(LedgerMessage::Accuse(_)) => Kind::Accuse,
            Self::Ledger(LedgerMessage::Clock(_)) => Kind::Clock,
            Self::Ledger(
                LedgerMessage::Seen(_) | LedgerMessage::Watched(_) | LedgerMessage::SeenNothing | LedgerMessage::Latest,
            ) => Kind::Seen,
            Self::Ledger(
                LedgerMessage::PastNotice(_) | LedgerMessage::OtherHistory | LedgerMessage::SameHistory(_),
            ) => Kind::PastNotice,
            Self::Ledger(LedgerMessage::HowFar(_)) => Kind::HowFar,
            Self::Ledger(LedgerMessage::Reached(_)) => Kind::Reached,
            Self::Ledger(LedgerMessage::Pledge(_) | LedgerMessage::Signed(_)) => Kind::Forerunner,
            Self::Fetch(_) => Kind::Fetch,
            Self::Fetched(..) => Kind::Fetched,
            Self::Body(..) | Self::Changes(..) => Kind::Body,
            Self::BareReceipt(_) => Kind::BareReceipt,
            Self::Wanted(_) | Self::ChangesWanted(..) => Kind::Wanted,
            Self::Missed(_) => Kind::Missed,
            Self::ToArchive(ToArchive::Recall(_)) => Kind::Recall,
            Self::ToArchive(
                ToArchive::Evidence(_) | ToArchive::Progress | ToArchive::Holdings | ToArchive::Earlier(_),
            ) => Kind::ShortToArchive,
            Self::FromArchive(FromArchive::Recalled(_)) => Kind::Recalled,
            Self::FromArchive(FromArchive::Evidence(_)) => Kind::Evidence,
            Self::FromArchive(FromArchive::Progress(_) | FromArchive::Holdings(_)) => Kind::Progress,
            Self::FromArchive(FromArchive::Earlier(..)) => Kind::Earlier,
            Self::Kept(..) => Kind::Kept,
            Self::Transit(_) => Kind::Transit,
            Self::NoRoom => Kind::NoRoom,
        }
    }
}

impl Recipient {
    /// Whether this role has a use for such a message from such a peer.
    pub fn takes(self, from: Peer, kind: Kind) -> bool {
        use Kind::*;
        let is_for_followers = matches!(kind, Block | Snapshot | Rejected);
        let is_for_validators = matches!(kind, Submit | Follow | Rewind | Accuse | Clock | Seen | HowFar);
        let is_for_archives = matches!(kind, Recall | ShortToArchive | Fetch | Follow);
        match (self, from) {
            (Self::Node, Peer::Node(_) | Peer::Validator(_)) if kind == NoRoom => true,
            (Self::Node, Peer::Node(_)) => {
                matches!(kind, Work | ShortToNode | Proof | Fetch | Fetched | Missed | Submit)
            }
            (Self::Node, Peer::Validator(_)) => {
                is_for_followers
                    || matches!(kind, Abridged | Forerunner | Missed | Wanted | PastNotice | Fetch | Fetched)
                    || kind == Kept
            }
            (Self::Node, Peer::Relay(_)) => matches!(kind, Batch | Wanted | Fetch),
            (Self::Node, Peer::Guest(_)) => kind == Fetch,
            (Self::Node, Peer::Archive(_)) => matches!(kind, Fetch | Fetched),

            (Self::Validator, Peer::Node(_)) => {
                is_for_validators || matches!(kind, Receipt | BareReceipt | Body | Vote | Fetch | Fetched)
            }
            (Self::Validator, Peer::Validator(_)) => {
                is_for_validators || matches!(kind, Receipt | Attest | Block | Snapshot | Fetch | Fetched | Kept)
            }
            (Self::Validator, Peer::Relay(_)) => is_for_validators,
            (Self::Validator, Peer::Archive(_)) => is_for_validators || kind == Fetch,
            // An operator that has been replaced goes on as a guest.
            (Self::Validator, Peer::Guest(_)) => is_for_validators || matches!(kind, Receipt | Vote | Fetch),

            (Self::Relay, Peer::Node(_)) => {
                matches!(kind, Receipt | BareReceipt | Body | Vote | Release | Proof | Fetched | Transit)
            }
            (Self::Relay, Peer::Validator(_)) => is_for_followers || matches!(kind, Abridged | Forerunner | Reached),
            (Self::Relay, Peer::Guest(_)) => {
                matches!(kind, Carry | TradersPackets | MakersPackets | Position | Submit | Follow | HowFar | Fetch)
            }

            (Self::Archive, Peer::Node(_)) => matches!(kind, Fetch | Fetched),
            (Self::Reader, Peer::Node(_)) => kind == Fetched,
            (Self::Archive, Peer::Validator(_)) => is_for_followers || kind == Fetched,
            // A node calls as one of these while it takes its test.
            (Self::Reader, Peer::Validator(_)) => is_for_followers || matches!(kind, Fetched | PastNotice | Reached),
            (Self::Archive | Self::Reader, Peer::Relay(_)) => {
                is_for_followers || matches!(kind, Fetched | ShortToClient | Reached)
            }
            (Self::Archive, Peer::Archive(_)) => {
                is_for_followers || is_for_archives || matches!(kind, Fetched | Earlier)
            }
            (Self::Archive, Peer::Guest(_)) => is_for_archives,
            (Self::Reader, Peer::Archive(_)) => is_for_followers || matches!(kind, Fetched | Evidence | Progress),

            (Self::Client, Peer::Relay(_)) => matches!(kind, Certificate | Openings | ShortToClient | Rejected),
            (Self::Client, Peer::Validator(_)) => matches!(kind, Rejected | Seen),
            (Self::Client, Peer::Archive(_)) => kind == Recalled,
            (Self::Watch, Peer::Archive(_)) => kind == Progress,
            _ => false,
        }
    }
}

/// What one process takes.
#[derive(Clone, Copy, Debug)]
pub struct Admission(Option<(Recipient, Sizes)>);

/// The lengths that follow from the genesis file, in bytes.
#[derive(Clone, Copy, Debug)]
struct Sizes {
    table: usize,
    outcomes: usize,
    /// Every account's packet, with one tag.
    batch: usize,
    makers_packet: usize,
    /// A bit for each account.
    roll: usize,
    /// A list of all the accounts.
    accounts: usize,
    /// The openings of every account, in every subject.
    openings: usize,
    /// The ledger's state.
    state: usize,
    /// The masked balances.
    masked_state: usize,
    /// A state, a tape and a run's words together, twice over. It is 0 but at a node, as others do not build the circuit.
    job: usize,
}

/// The most that the ledger's state can take, with room to spare.
fn state_bytes(venue: &Venue, parties: usize, slot_bytes: usize) -> usize {
    let (terms, validators) = (&venue.genesis.terms, venue.genesis.validators.len());
    let [backlog, deadline, tolerance, stock, challenge] =
        [terms.backlog_slots, terms.deadline_slots, terms.tolerance_slots, terms.stock_slots, terms.challenge_slots]
            .map(|slots| slots as usize);
    // A slot's table and outcomes are held by its record, its attempts, and their jobs. One that fails is kept a while,
    // and a triple's until it has been played again.
    let slots = 8 * (backlog + deadline + 8 * tolerance + 8) + 2 * stock;
    let fixed = STATE_BYTES + validators * FalseProof::MAX_BYTES + parties * size_of::<AccountKeys>();
    slots.saturating_mul(slot_bytes).min(LONGEST_MESSAGE_BYTES) + 4 * (stock + challenge) * STOCK_ITEM_BYTES + fixed
}

fn job_bytes(venue: &Venue) -> usize {
    let circuits = [venue.circuit()].into_iter().chain(venue.first_circuit());
    let words = circuits.map(|circuit| circuit.state_len() + circuit.cost().tape_words + circuit.cost().run_words);
    2 * size_of::<Word>() * words.fold(0, usize::max)
}

impl Admission {
    /// Takes every message from everybody. It is for tests of the links themselves.
    pub const EVERYTHING: Self = Self(None);

    /// For a process in this role.
    pub fn new(venue: &Venue, recipient: Recipient) -> Self {
        const ACCOUNT_BYTES: usize = 5;
        let layout = venue.table_layout();
        let (table, parties) = (layout.paging().total_bytes, layout.accounts());
        let openings = Subject::ALL.map(|subject| {
            let paging = subject.paging(venue);
            // A page that a trader shares with a maker may be opened for each.
            ACCOUNT_BYTES * parties + paging.opening_bytes(&(0..paging.total_bytes + 2 * paging.page_bytes))
        });
        let outcomes = Subject::Outcomes.paging(venue).total_bytes;
        let sizes = Sizes {
            table,
            outcomes,
            batch: table + parties * (8 + size_of::<Tag>()),
            makers_packet: 16 + usize::from(layout.maker_rows) * size_of::<PacketWords>() + NODES * size_of::<Tag>(),
            roll: parties.div_ceil(8),
            accounts: ACCOUNT_BYTES * parties,
            openings: openings.iter().sum(),
            state: state_bytes(venue, parties, table + outcomes) + Subject::Words.paging(venue).total_bytes,
            masked_state: size_of::<Word>() * venue.longest_state_len(),
            job: if recipient == Recipient::Node { job_bytes(venue) } else { 0 },
        };
        Self(Some((recipient, sizes)))
    }

    /// The length of the longest message of this kind that is taken from this peer. It is 0 if none is.
    pub fn longest(&self, from: Peer, kind: Kind) -> usize {
        use Kind::*;
        let Some((recipient, sizes)) = self.0 else { return LONGEST_MESSAGE_BYTES };
        if !recipient.takes(from, kind) {
            return 0;
        }
        let is_between_nodes = recipient == Recipient::Node && matches!(from, Peer::Node(_));
        let growing_part = match kind {
            Submit if is_between_nodes => 0,
            Missed if is_between_nodes => crate::Certificate::SHORT_BYTES,
            Position | ShortToClient | BareReceipt | Release | ShortToNode | Fetch | Transit | NoRoom => 0,
            Follow | Rewind | Attest | Clock | PastNotice | HowFar | Reached | ShortToArchive | Progress => 0,
            Rejected => REASON_BYTES,
            Kept => usize::from(u8::MAX) * (1 + size_of::<Signature>()),
            Seen => crate::Certificate::SHORT_BYTES,
            Forerunner => crate::Abridged::SHORT_BYTES,
            Carry | TradersPackets => ACCOUNTS_PER_MESSAGE * size_of::<Packet>(),
            MakersPackets => MAKERS_PER_MESSAGE * sizes.makers_packet,
            Batch => sizes.batch,
            Wanted => sizes.roll,
            Receipt => sizes.table,
            Body => sizes.table.max(sizes.outcomes),
            Vote => sizes.outcomes + SlotResult::OVERHEAD_BYTES,
            Openings => sizes.openings,
            Certificate | Missed => CERTIFICATE_BYTES,
            Submit => Transaction::MAX_BYTES,
            Accuse => FalseProof::MAX_BYTES,
            Block | Abridged => crate::Block::MAX_BYTES + CERTIFICATE_BYTES,
            Recall => sizes.accounts,
            // The slot that takes an answer over its bound is still given whole.
            Recalled => RECALL_BYTES + sizes.openings + CERTIFICATE_BYTES,
            Proof => PROOF_BYTES,
            Fetched if matches!(recipient, Recipient::Validator | Recipient::Archive) => {
                sizes.masked_state.max(PROOF_BYTES)
            }
            // A job's record is sent in pieces that are shorter than a proof may be.
            Fetched | Work => PROOF_BYTES + sizes.job,
            Snapshot => CERTIFICATE_BYTES + sizes.state,
            Earlier => PROOF_BYTES + CERTIFICATE_BYTES + sizes.state,
            Evidence => LONGEST_MESSAGE_BYTES,
        };
        (SHORT_BYTES + growing_part).min(LONGEST_MESSAGE_BYTES)
    }

    /// Whether it takes this message from this peer.
    pub fn admits(&self, from: Peer, message: &Message) -> bool {
        borsh::object_length(message).is_ok_and(|length| length <= self.longest(from, message.kind()))
    }
}
