//! What goes on the ledger.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Asset, Direction, Price, Slot, Transfer};
use qm_mpc::{Complaint, Dealing, Demand, Handover, JobId, Pair, Point, Reveal};
use qm_primitives::{Digest, NodeId, NodeSet, Signature, Signed, SigningKey, Statement, Time, VerifyingKey};

use crate::{
    AccountKeys, Call, Deposit, Epoch, Evidence, Failure, FalseProof, Instructed, Operator, Product, Receipt, Seal,
    SlotResult, ValidatorId, Withdrawal,
};

/// The most instructions in a [batch](Transaction::Batch). Every follower checks them in the block that has it.
pub const MOST_IN_A_BATCH: usize = 64;

/// One entry in a block. Applying an entry that is invalid, or applying one twice, changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Transaction {
    /// Put together by a validator, from nodes' receipts.
    Seal(Seal),
    /// Put together by a validator, from nodes' votes.
    Result(SlotResult),
    /// A receipt that came too late for the seal.
    LateReceipt(Signed<Receipt>),
    /// Anything else that a node says.
    Notice(Signed<Notice>),
    /// Signed by the price source.
    References(Signed<References>),
    /// Signed by the custodian.
    Instruction {
        /// What to do.
        instruction: Signed<Instruction>,
        /// The owner's [consent](Instruction::consent) for a withdrawal, or each newcomer's for a new epoch and then those
        /// of three operators who stay, in order of seat.
        consents: Vec<Signature>,
    },
    /// Against a member of this epoch's committee. Anyone may submit it, unless it [needs a
    /// replay](Evidence::needs_replay).
    Evidence(Epoch, Evidence),
    /// Signed by a validator that has checked an accusation.
    Finding(Signed<Finding>),
    /// From an auditor, for vouchers. A halted venue still takes them.
    Countersignatures(crate::Countersignatures),
    /// Put alone in a block by a validator, when wrong clocks have carried the ledger's time ahead. That goes back to the
    /// block's, and the schedule with it. The numbers of slots only rise, and [some](crate::Terms::set_back_skip) are skipped.
    SetBack,
    /// Signed by the trustee. A halted venue still takes it.
    Decree(Signed<crate::Decree>),
    /// Signed by an account that has notice of a new key.
    Veto(Signed<crate::Veto>),
    /// A validator's nonce, by which it knows a block from after its start. The ledger skips it.
    Nonce(u128),
    /// Signed by the custodian's auditor.
    Audited(Signed<crate::Audited>),
    /// Signed by a validator that has a triple's proof on disk.
    KeptProof(Signed<KeptProof>),
    /// Signed by a maker.
    Indication(Signed<crate::Indication>),
    /// Signed by one of the vault's witnesses. A halted venue still takes it.
    Sighting(Signed<crate::Sighting>),
    /// Admissions and transfers, each as in [`Self::Instruction`]. The ledger takes all of them, or none.
    Batch(Vec<(Signed<Instruction>, Vec<Signature>)>),
    /// Signed by an operator's acknowledger.
    Acknowledgement(Signed<crate::Acknowledgement>),
}

impl Transaction {
    /// The longest that a validator takes from anybody else.
    pub const MAX_BYTES: usize = 4 << 20;

    /// Its name, in a pool or a rejection.
    pub fn id(&self) -> Digest {
        Digest::of("quillmark transaction", self)
    }

    /// The evidence that it brings, if any, and the name that a slashing knows that by.
    pub fn evidence(&self) -> Option<(&Evidence, Digest)> {
        match self {
            Self::Evidence(epoch, evidence)
            | Self::Notice(Signed { body: Notice { epoch, says: Says::Accuse(evidence), .. }, .. }) => {
                Some((evidence, evidence.id(*epoch)))
            }
            Self::Finding(signed) => match &*signed.body.accusation {
                Accusation::WrongTape { epoch, evidence, .. } => Some((evidence, evidence.id(*epoch))),
                Accusation::FalseProof(_) => None,
            },
            _ => None,
        }
    }

    /// The false proof that it is a finding on, if any.
    pub fn false_proof(&self) -> Option<&FalseProof> {
        let Self::Finding(signed) = self else { return None };
        if let Accusation::FalseProof(false_proof) = &*signed.body.accusation { Some(false_proof) } else { None }
    }
}

/// Evidence that is too slow to check inside a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Accusation {
    /// Evidence that [needs a replay](Evidence::needs_replay).
    WrongTape {
        /// The committee that the accuser and the accused sit on.
        epoch: Epoch,
        /// The accuser.
        by: NodeId,
        /// What it brought.
        evidence: Evidence,
    },
    /// Anybody may bring one to a validator.
    FalseProof(FalseProof),
}

/// A validator's word that a proof which only its three provers had is on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeptProof {
    /// The signer.
    pub validator: ValidatorId,
    /// The job that made the proof.
    pub job: JobId,
    /// Its hash.
    pub proof: Digest,
}

impl Statement for KeptProof {
    const DOMAIN: &'static str = "quillmark keeping a triple's proof";
}

/// What came of one validator's check of an accusation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finding {
    /// The signer.
    pub validator: ValidatorId,
    /// It is given in full, so that the block of a slashing holds its evidence.
    pub accusation: Arc<Accusation>,
    /// Whether the evidence is good.
    pub holds: bool,
}

/// Reference prices.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct References {
    /// They stand from this slot, or from the first that is not yet [announced](crate::Announced) if that is later.
    pub from: Slot,
    /// The new prices, each with its age in that slot: how many whole slots before it was seen.
    pub prices: Vec<(Asset, Price, u32)>,
}

impl References {
    /// Prices that were all seen in the slot `from`.
    pub fn fresh(from: Slot, prices: Vec<(Asset, Price)>) -> Self {
        Self { from, prices: prices.into_iter().map(|(asset, price)| (asset, price, 0)).collect() }
    }
}

/// One of the custodian's instructions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    /// They are numbered from 0, and applied in that order, so none can be skipped or repeated.
    pub sequence: u64,
    /// What to do.
    pub command: Command,
    /// What the custodian adds for its own books. Nobody consents to this.
    pub memo: Memo,
}

/// What ties an instruction to the custodian's books.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Memo {
    /// Drawn at random, so that two commands with equal terms and the same number can tell whose was applied.
    pub reference: u64,
    /// How many verdicts on transfers the custodian has written down, from the venue's first. The ledger keeps the rest.
    pub booked: u64,
}

impl Instruction {
    /// One with a blank memo.
    pub fn new(sequence: u64, command: Command) -> Self {
        Self { sequence, command, memo: Memo::default() }
    }

    /// A party's consent. An owner signs its withdrawal or its address alone, which any number may carry. Operators sign the
    /// instruction, number and all, with a blank memo.
    pub fn consent(&self, venue: &Digest, party: &SigningKey) -> Signature {
        match &self.command {
            Command::Withdraw(withdrawal) => party.signature(venue, withdrawal),
            Command::FixPayout(payout) => party.signature(venue, payout),
            command => party.signature(venue, &Self::new(self.sequence, command.clone())),
        }
    }

    /// Whether this is that party's.
    pub fn has_consent(&self, venue: &Digest, party: &VerifyingKey, consent: &Signature) -> bool {
        match &self.command {
            Command::Withdraw(withdrawal) => party.verify(venue, withdrawal, consent).is_ok(),
            Command::FixPayout(payout) => party.verify(venue, payout, consent).is_ok(),
            command => party.verify(venue, &Self::new(self.sequence, command.clone()), consent).is_ok(),
        }
    }

    /// The transfer that it orders, if it orders one.
    pub fn instructed(&self) -> Option<Instructed> {
        let (transfer, reference) = match &self.command {
            Command::Deposit(deposit) => (deposit.transfer(), deposit.name),
            Command::Withdraw(withdrawal) => (withdrawal.transfer(), withdrawal.number),
            _ => return None,
        };
        Some(Instructed { sequence: self.sequence, transfer, reference })
    }
}

/// What the custodian can do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Opens the next account of its kind.
    Admit(Account, AccountKeys),
    /// Moves lots or cash in.
    Deposit(Deposit),
    /// Moves them out, if the balance covers that.
    Withdraw(Withdrawal),
    /// Starts a new epoch, with new keys. These seats go to new operators, who have posted their bonds.
    NewEpoch(Vec<(NodeId, Operator)>),
    /// Changes the floor of traders, after the notice that the terms ask for.
    SetFloor(u32),
    /// Acts on one asset or account.
    Measure(crate::Measure),
    /// Says where the vault is to pay an account, once. Its owner consents.
    FixPayout(crate::Payout),
}

impl Command {
    /// For tests and made-up loads: a transfer whose name is just a number. A withdrawal has no payee, and never expires.
    pub fn numbered(Transfer { account, holding, amount, direction }: Transfer, number: u64) -> Self {
        let (payee, expires) = (Digest::default(), Time(u64::MAX));
        match direction {
            Direction::Deposit => Self::Deposit(Deposit { account, holding, amount, name: number }),
            Direction::Withdrawal => Self::Withdraw(Withdrawal { account, holding, amount, number, payee, expires }),
        }
    }
}

/// Something that a node tells the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// The committee that the signer sits on.
    pub epoch: Epoch,
    /// The signer.
    pub node: NodeId,
    /// What it says.
    pub says: Says,
}

/// The kinds of [`Notice`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Says {
    /// The key that this epoch's dealings are to be encrypted to.
    EpochKey(Point),
    /// It has picked a pair's key.
    Deal(Pair, Dealing),
    /// Its part of the dealing with this [hash](Dealing::digest) is right.
    Accept(Pair, Digest),
    /// Its part of a dealing is wrong.
    Complain(Pair, Complaint),
    /// It holds its keys for this epoch, and has agreed keys with every account.
    Ready,
    /// It has started afresh, and cannot know what it signed before. This conflicts with nothing, and stands in for
    /// its receipts up to the next slot to be sealed. The notice may name any epoch, as the node may not know which it
    /// is. The nonce tells it from those of the node's earlier lives. The date only orders its notices, so that the
    /// ledger can refuse old ones without remembering them all.
    Away([u8; 16], Time),
    /// Its crew has confirmed this transcript, and needs an opening of columns counted.
    AskPermit(JobId, Digest),
    /// It has finished a job.
    Done(JobId, Product),
    /// It has given up on a job.
    Failed(JobId, Failure),
    /// Nonces of the tape of a slot whose result is final.
    Release(Slot, Reveal),
    /// It demands other nodes' headers, in a whole crew's job that has just failed or a full crew's run that has just
    /// succeeded.
    Demand(Demand),
    /// The header that it was called on for, or word that it has nothing to give: no such header, or no keys.
    Answer(Call, Option<Signed<qm_mpc::Header>>),
    /// Evidence that [needs a replay](Evidence::needs_replay). If it is false, no more is taken from this node.
    Accuse(Evidence),
    /// Since its receipt for this slot, it has come to hear only these peers, who are too few to finish a run.
    Hears(Slot, NodeSet),
    /// Its next spare key, numbered from 1. If it misses the making of an epoch's keys, they are left for it under this.
    SpareKey(u64, Point),
    /// The epoch's keys that it has in common with this seat, under that one's spare key.
    Leave(NodeId, Handover),
    /// In the life whose away notice is in this block, its memory holds so many jobs that work on a whole tape or run.
    Room(u64, u8),
    /// Its own part in this background job has taken longer than it would wait for others, so it is short of cores.
    Busy(JobId),
    /// It takes no packets for this slot, as servers are short of room for history that no archive has.
    NoRoom(Slot),
    /// Around this slot, its disk has no room to spare for a deeper reserve.
    FillingUp(Slot),
    /// It has standbys, and this key [acknowledges](crate::Acknowledgement) their takeovers.
    Enrol(VerifyingKey),
    /// Another of its machines has the seat from now on.
    TakeOver(Signed<crate::Takeover>),
}

impl Statement for References {
    const DOMAIN: &'static str = "quillmark references";
}

impl Statement for Instruction {
    const DOMAIN: &'static str = "quillmark instruction";
}

impl Statement for Notice {
    const DOMAIN: &'static str = "quillmark notice";
}

impl Statement for Finding {
    const DOMAIN: &'static str = "quillmark finding";
}
