//! The ledger's blocks, and the certificates that show them final.
//!
//! Consensus only orders blocks. Each validator then executes the final block, and signs a small [`Header`] that says
//! what came of it. A quorum of those signatures is the one certificate that everybody checks.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::{JobId, Owed, PairKeys};
use qm_primitives::{Digest, NODES, NodeId, NodeSet, Signature, Statement, Time};
use qm_proof::SlotCommitments;

use crate::{
    Announced, Epoch, Offence, Operator, Refusal, Schedule, SetBack, Transaction, ValidatorId, Venue, Verdict,
};

/// What consensus orders.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The proposer's clock, which the voters found close to their own. The ledger's time goes back only with a
    /// [`Transaction::SetBack`].
    pub time: Time,
    /// Applied in order.
    #[borsh(deserialize_with = "crate::lists::transactions")]
    pub transactions: Vec<Transaction>,
}

impl Block {
    /// The longest that consensus carries.
    pub const MAX_BYTES: usize = 32 << 20;

    /// The hash that its header names.
    pub fn digest(&self) -> Digest {
        Digest::of("quillmark block", self)
    }

    /// Whether it asks for the ledger's time to be set back to its own.
    pub fn sets_back(&self) -> bool {
        matches!(self.transactions[..], [Transaction::SetBack])
    }
}

/// What came of executing a final block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The first block has height 1.
    pub height: u64,
    /// The ledger's time of day.
    pub time: Time,
    /// How far that has been set back.
    pub set_back: SetBack,
    /// How many slots have been sealed. Neither an outage nor a wrong clock adds to that.
    pub seals: u64,
    /// The hash of the previous header, or of the genesis file.
    pub parent: Digest,
    /// The hash of the block.
    pub block: Digest,
    /// What a client, who reads no blocks, needs to know.
    #[borsh(deserialize_with = "crate::lists::bulletins")]
    pub bulletins: Vec<Bulletin>,
    /// Now and then, the hash of a snapshot of the ledger after this block.
    pub checkpoint: Option<Digest>,
}

impl Header {
    /// The hash that the next header names.
    pub fn digest(&self) -> Digest {
        Digest::of("quillmark parent header", self)
    }

    /// The time that never goes back.
    pub fn steady_time(&self) -> Time {
        self.set_back.steady(self.time)
    }

    /// Every slot that it ends, in order. After a long outage there may be millions.
    pub fn verdicts(&self) -> impl Iterator<Item = (Slot, &Verdict)> {
        let stretches = self.bulletins.iter().filter_map(Bulletin::verdicts);
        stretches.flat_map(|(slots, verdict)| (slots.start.0..slots.end.0).map(move |slot| (Slot(slot), verdict)))
    }

    /// The verdict that it gives on `slot`, if any.
    pub fn verdict(&self, slot: Slot) -> Option<&Verdict> {
        let mut stretches = self.bulletins.iter().filter_map(Bulletin::verdicts);
        stretches.find(|(slots, _)| slots.contains(&slot)).map(|(_, verdict)| verdict)
    }
}

impl Statement for Header {
    const DOMAIN: &'static str = "quillmark header";
}

/// A fact that the ledger has fixed for good. The shortest takes as much memory as the longest, so long parts are boxed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Bulletin {
    /// A committee takes over. It is announced some slots ahead, so that every client has its new pads in time.
    /// Each header with a checkpoint repeats the committees that are still in use, oldest first.
    Committee(Arc<Committee>),
    /// The custodian has changed the floor of traders. Until that holds, each verdict repeats it, so that every client hears.
    Floor(Floor),
    /// A slot is sealed.
    Sealed {
        /// The slot.
        slot: Slot,
        /// The nodes whose receipts are in the seal.
        receipts: NodeSet,
        /// The Merkle root of the packets that are in the slot.
        packets: Digest,
        /// That of the [`Register`](crate::Register) of last words, with those packets' in it.
        words: Digest,
    },
    /// A slot has ended. Verdicts come in slot order.
    Verdict(Slot, Verdict),
    /// A result is proved.
    Proved {
        /// The slot.
        slot: Slot,
        /// The hash of the proof.
        proof: Digest,
        /// What each party checks its fingerprint against.
        commitments: Box<SlotCommitments>,
        /// The hash of all that it and the proofs under it are about, and of who signed each.
        statement: Digest,
    },
    /// These nodes are called on, and must answer before that is overdue.
    Demanded(Epoch, NodeSet, Call),
    /// This node has given an excuse in place of its work in this slot.
    Absent(Slot, NodeId, Absence),
    /// The committee that some evidence in this block was checked against, so that the header shows it alone.
    Accused(Arc<Bench>),
    /// A node has lost some or all of its bond.
    Slashed(Slashing),
    /// A coming slot's references are fixed. Until it is sealed, the seal and the verdict of the slot
    /// [before last](crate::ANNOUNCED_AHEAD) repeat this.
    References(Announced),
    /// A proof has been shown to be false. This comes again if an earlier one is.
    Halted(Halt),
    /// These slots closed while the ledger was down. None is sealed, and the verdict on each is [`Refusal::Outage`].
    Skipped(Range<Slot>),
    /// Once there has been a measure or a new relay, this comes with a verdict every few slots.
    Standing(Arc<crate::Standing>),
    /// A coming slot has a spare sheet, so its packets must go under that pad. Each seal before it repeats this.
    Spare(crate::Spare),
    /// While any maker publishes spreads, a page of the best comes with each proof.
    Indications(Box<crate::IndicationPage>),
}

impl Bulletin {
    /// The slots that it ends, if any, and the verdict on each of them.
    pub fn verdicts(&self) -> Option<(Range<Slot>, &Verdict)> {
        match self {
            Self::Verdict(slot, verdict) => Some((*slot..slot.next(), verdict)),
            Self::Skipped(slots) => Some((slots.clone(), &Verdict::Refused(Refusal::Outage))),
            _ => None,
        }
    }
}

/// The end of a venue. Every later slot is refused, and no transfer is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Halt {
    /// The results of this slot and all later ones are void. The final balances are those that it started from.
    pub void_from: Slot,
}

/// The fewest traders among whom orders are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    /// The first slot that it holds for.
    pub from: Slot,
    /// How many.
    pub traders: u32,
}

/// One epoch's nodes and keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Committee {
    /// Its number.
    pub epoch: Epoch,
    /// The first slot that it serves.
    pub first_slot: Slot,
    /// When slots close, but for the [`Header::set_back`] of the latest header.
    pub schedule: Schedule,
    /// Who holds each seat.
    pub nodes: [Operator; NODES],
    /// The 21 public keys.
    pub keys: PairKeys,
    /// The accounts that have been given new keys at this venue by this epoch, and from which.
    pub rekeyed: Vec<(qm_market::Account, Epoch)>,
}

impl Committee {
    /// What it takes to check its members' signatures.
    pub fn signers(&self) -> qm_mpc::Committee {
        qm_mpc::Committee { venue: self.keys.scope.venue, identities: self.nodes.each_ref().map(|it| it.endpoint.key) }
    }
}

/// One epoch's nodes and keys, which need not have been announced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bench {
    /// Its number.
    pub epoch: Epoch,
    /// Who holds each seat.
    pub nodes: [Operator; NODES],
    /// The 21 public keys, if they have been made.
    pub keys: Option<PairKeys>,
    /// The seats for which another epoch's operator bore witness, as happens in an inquiry after a replacement.
    pub stand_ins: Vec<(NodeId, Operator)>,
}

impl Bench {
    /// Checks evidence against one of its nodes. Nobody can stand in for the accused.
    pub fn verify(&self, venue: &Venue, evidence: &crate::Evidence) -> Result<(), qm_mpc::Unproven> {
        let mut nodes = self.nodes.clone();
        for (seat, operator) in self.stand_ins.iter().filter(|(seat, _)| *seat != evidence.accused()) {
            nodes[seat.index()] = operator.clone();
        }
        evidence.verify(venue, &nodes, self.keys.as_ref())
    }
}

/// A penalty.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slashing {
    /// The last sealed slot at the time.
    pub slot: Slot,
    /// The committee that the offender sat on.
    pub epoch: Epoch,
    /// The offender.
    pub node: NodeId,
    /// What it did.
    pub offence: Offence,
    /// What it lost.
    pub amount: u64,
    /// Where the proof of it is.
    pub ground: Ground,
}

impl Slashing {
    /// A name for its evidence file that no other slashing has, such as `node3-silence-572`. It ends with the height.
    pub fn name_in(&self, header: &Header) -> String {
        let Self { node, offence, .. } = *self;
        let slashings =
            header.bulletins.iter().filter_map(|it| if let Bulletin::Slashed(it) = it { Some(it) } else { None });
        let alike = slashings.take_while(|&it| it != self).filter(|it| (it.node, it.offence) == (node, offence));
        match alike.count() {
            0 => format!("{node}-{}-{}", offence.name(), header.height),
            before => format!("{node}-{}.{}-{}", offence.name(), before + 1, header.height),
        }
    }
}

/// What a penalty rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ground {
    /// The transaction with this id, in the same block.
    Evidence(Digest),
    /// Nothing came from the node for this slot or any since. The gap may have begun earlier.
    Gap(Slot),
    /// Since this slot the node has given no header in more than half the slots, and it has not rested.
    Absences(Slot),
    /// It has not answered this call.
    Unanswered(Call),
}

/// How a node was absent from a slot. The graver is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Absence {
    /// It was down, or had lost its keys.
    Away,
    /// It was in the seal and in a crew, and did not give the header that was demanded of it.
    NoHeader,
}

/// What a node can be called on for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Call {
    /// Its header for one round of a job.
    Header(Owed),
    /// Any word at all, as this job has failed and it has said nothing.
    Account(JobId),
    /// Its nonces for a slot whose result is final.
    Nonces(Slot),
}

/// A header, signed by more than two thirds of the validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// What they signed.
    pub header: Header,
    /// In order of validator.
    pub signatures: Vec<(ValidatorId, Signature)>,
}

/// Why a certificate shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum CertificateError {
    #[error("it has {found} signatures, and needs {needed}")]
    TooFew { found: usize, needed: usize },
    #[error("its signers are not distinct validators of this venue, in order")]
    Signers,
    #[error("the signature of validator{} does not verify", .0.0)]
    Signature(ValidatorId),
    #[error("it is for something other than what came with it")]
    Contents,
}

impl Certificate {
    const SHORT_HEADER_BYTES: usize = 4 << 10;
    /// The longest that a short one can be, with the most validators that there can be.
    pub const SHORT_BYTES: usize = Self::SHORT_HEADER_BYTES + 256 * size_of::<(ValidatorId, Signature)>();

    /// Whether it can be shown by itself, to say how far the ledger has got. Nearly every one can.
    pub fn is_short(&self) -> bool {
        borsh::object_length(&self.header).is_ok_and(|bytes| bytes <= Self::SHORT_HEADER_BYTES)
    }

    /// The header, if a quorum of the venue's validators signed it.
    pub fn verify(&self, venue: &Venue) -> Result<&Header, CertificateError> {
        let (found, needed) = (self.signatures.len(), venue.quorum());
        if found < needed {
            return Err(CertificateError::TooFew { found, needed });
        }
        if !self.signatures.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(CertificateError::Signers);
        }
        for (id, signature) in &self.signatures {
            let validator = venue.genesis.validators.get(usize::from(id.0)).ok_or(CertificateError::Signers)?;
            validator.key.verify(&venue.id, &self.header, signature).map_err(|_| CertificateError::Signature(*id))?;
        }
        Ok(&self.header)
    }
}

/// A block and its certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalBlock {
    /// Shows that the block is final.
    pub certificate: Certificate,
    /// The block.
    pub block: Arc<Block>,
}

/// The whole state of the ledger at a checkpoint, for a follower that is too far behind to read blocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// Its header holds the hash of `state`.
    pub certificate: Certificate,
    /// The encoded state.
    pub state: crate::EncodedState,
}

impl Snapshot {
    /// The header, if it is certified and names this state.
    pub fn verify(&self, venue: &Venue) -> Result<&Header, CertificateError> {
        let header = self.certificate.verify(venue)?;
        (header.checkpoint == Some(self.state.digest())).then_some(header).ok_or(CertificateError::Contents)
    }
}

impl FinalBlock {
    /// The header, if it is certified and names this block.
    pub fn verify(&self, venue: &Venue) -> Result<&Header, CertificateError> {
        let header = self.certificate.verify(venue)?;
        (header.block == self.block.digest()).then_some(header).ok_or(CertificateError::Contents)
    }
}
