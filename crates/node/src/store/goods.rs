//! What the store holds, and how each kind is named, encoded and checked.

use std::sync::Arc;

use qm_ledger::{HiddenState, Making, StockItem};
use qm_market::Slot;
use qm_mpc::{JobId, Part, RunWords, TapeWords, hash_words};
use qm_primitives::{Digest, NodeId, Words, encode};
use qm_protocol::{Claim, Venue, proof_digest, rounds_digest};

use crate::memory::Scale;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The masked balances that a run left.
    State,
    /// A tape's public words.
    Tape,
    /// All the words that a run opened.
    Words,
    /// The proof of a slot, a making or a join.
    Proof,
    /// What the crew of a guarded job signed, up to its permit.
    Record,
}

/// What something is called.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub kind: Kind,
    /// What pruning goes by: the slot in which a proof was filed, a record's job, or the tape that anything else belongs to.
    pub number: u64,
    /// Its hash, which is on the ledger.
    pub digest: Digest,
}

/// Which slices of a tape are meant. Other goods have no slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Portion {
    /// Those that the node in this seat needs.
    Needed(NodeId),
    /// The rest, which it keeps only [for its peers](super::whole).
    Spared(NodeId),
}

/// A clone shares the contents.
#[derive(Clone)]
pub(crate) enum Goods {
    State(Words),
    Tape(TapeWords),
    Words(Arc<RunWords>),
    Proof(Arc<Vec<u8>>),
    Record(Arc<Vec<Part>>),
}

impl Kind {
    const ALL: [Self; 5] = [Self::State, Self::Tape, Self::Words, Self::Proof, Self::Record];

    fn name(self) -> &'static str {
        ["state", "tape", "words", "proof", "record"][self as usize]
    }

    /// About how long goods of this kind are, if that is long.
    pub fn words(self, scale: &Scale) -> u64 {
        match self {
            Self::State => scale.state_words,
            Self::Tape => scale.tape_words,
            Self::Words => scale.run_words,
            Self::Record | Self::Proof => 0,
        }
    }

    /// A run's words are several times the size of its state, and a rerun can open them again.
    pub fn is_durable(self) -> bool {
        self != Self::Words
    }
}

impl Label {
    /// The opening balances have none, as they are in the genesis file.
    pub fn of_state(state: &HiddenState) -> Option<Self> {
        state.tape.map(|(_, tape)| Self { kind: Kind::State, number: tape.0, digest: state.digest })
    }

    pub fn of_tape(tape: &StockItem) -> Self {
        Self { kind: Kind::Tape, number: tape.id.0, digest: tape.words }
    }

    pub fn of_words(tape: JobId, claim: &Claim) -> Self {
        Self { kind: Kind::Words, number: tape.0, digest: rounds_digest(&claim.rounds) }
    }

    pub fn of_proof(slot: Slot, proof: &[u8]) -> Self {
        Self { kind: Kind::Proof, number: slot.0, digest: proof_digest(proof) }
    }

    /// The proof of a making or a join, as filed in `slot`.
    pub fn of_making(slot: Slot, making: &Making) -> Self {
        Self { kind: Kind::Proof, number: slot.0, digest: making.proof }
    }

    pub fn of_record(job: JobId, record: &[Part]) -> Self {
        Self { kind: Kind::Record, number: job.0, digest: record_digest(record) }
    }

    pub fn file_name(&self) -> String {
        format!("{}-{:012}-{}", self.kind.name(), self.number, self.digest)
    }

    pub fn from_file_name(name: &str) -> Option<Self> {
        let mut parts = name.splitn(3, '-');
        let (kind, number, digest) = (parts.next()?, parts.next()?, parts.next()?);
        let kind = Kind::ALL.into_iter().find(|it| it.name() == kind)?;
        Some(Self { kind, number: number.parse().ok()?, digest: Digest(hex::FromHex::from_hex(digest).ok()?) })
    }

    /// Decodes bytes from a disk or a peer, if they are what this label names. Of a tape they may be [only a part](Goods::have).
    pub fn check(&self, venue: &Venue, bytes: Arc<Vec<u8>>) -> Option<Goods> {
        let goods = match self.kind {
            Kind::State => Goods::State(borsh::from_slice(&bytes).ok()?),
            Kind::Tape => Goods::Tape(borsh::from_slice(&bytes).ok()?),
            Kind::Words => Goods::Words(Arc::new(RunWords::new(
                venue.circuit_of(JobId(self.number)),
                borsh::from_slice(&bytes).ok()?,
            )?)),
            Kind::Proof => Goods::Proof(bytes),
            Kind::Record => Goods::Record(Arc::new(borsh::from_slice(&bytes).ok()?)),
        };
        (goods.digest() == self.digest).then_some(goods)
    }
}

impl Goods {
    /// Whether they have all of a portion.
    pub fn have(&self, portion: Portion) -> bool {
        match (self, portion) {
            (Self::Tape(words), Portion::Needed(seat)) => words.are_enough_for(seat),
            (Self::Tape(words), Portion::Spared(seat)) => words.have_all_spared(seat),
            _ => true,
        }
    }

    /// Leaves out all else.
    pub fn only(self, portion: Portion) -> Self {
        match (self, portion) {
            (Self::Tape(words), Portion::Needed(seat)) => Self::Tape(words.only_for(seat)),
            (Self::Tape(words), Portion::Spared(seat)) => Self::Tape(words.only_spared(seat)),
            (whole, _) => whole,
        }
    }

    /// Adds what another copy has, and this one lacks.
    pub fn pooled_with(self, other: Self) -> Self {
        match (self, other) {
            (Self::Tape(own), Self::Tape(other)) => Self::Tape(own.pooled_with(other)),
            (whole, _) => whole,
        }
    }

    pub fn encode(&self) -> Arc<Vec<u8>> {
        match self {
            Self::State(words) => Arc::new(encode(words)),
            Self::Tape(words) => Arc::new(encode(words)),
            Self::Words(words) => Arc::new(encode(words.rounds())),
            Self::Proof(bytes) => bytes.clone(),
            Self::Record(parts) => Arc::new(encode(&**parts)),
        }
    }

    fn digest(&self) -> Digest {
        match self {
            Self::State(words) => hash_words(words),
            Self::Tape(words) => words.digest(),
            Self::Words(words) => rounds_digest(&words.digests()),
            Self::Proof(bytes) => proof_digest(bytes),
            Self::Record(parts) => record_digest(parts),
        }
    }
}

/// How the encoding of a run's state will start.
pub(super) fn state_head(venue: &Venue, words: &RunWords) -> Vec<u8> {
    let mut head = encode(&Words::from(Vec::from_iter(words.state_so_far()).concat()));
    head[..size_of::<u32>()].copy_from_slice(&encode(&(venue.matching.state_len() as u32)));
    head
}

fn record_digest(record: &[Part]) -> Digest {
    Digest::of("quillmark record", record)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_name_gives_back_its_label_and_other_files_have_none() {
        for kind in Kind::ALL {
            let label = Label { kind, number: 77, digest: Digest([9; 32]) };
            assert_eq!(Label::from_file_name(&label.file_name()), Some(label));
        }
        assert_eq!(Label::from_file_name("keys-0"), None);
        assert_eq!(Label::from_file_name("tape-1-00"), None);
    }
}
