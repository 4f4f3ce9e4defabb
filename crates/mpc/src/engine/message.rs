//! What sessions sign and send.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeField32;
use qm_primitives::{BadSignature, Digest, NODES, NodeId, NodeSet, Signed, SigningKey, Statement, VerifyingKey};
use qm_primitives::{Word, Words};
use rayon::prelude::*;

use super::exchange::{MAX_CHUNKS, MAX_ROUNDS};
use super::locks::Locking;
use super::packing::{pack, unpack};

/// Shares are hashed this many at a time, so that evidence needs only a small part of a round.
pub const CHUNK_WORDS: usize = 4096;

/// The same for an announcement's bytes.
pub const CHUNK_BYTES: usize = 4 * CHUNK_WORDS;

const CHUNK_KEY: &[u8; 32] = b"quillmark chunk of words........";
const BYTES_KEY: &[u8; 32] = b"quillmark chunk of bytes........";

/// The name of one piece of joint work. The ledger never uses one twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct JobId(pub u64);

/// The nodes that do a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Crew {
    /// Who they are.
    pub members: NodeSet,
    /// When they may use a word.
    pub mode: Mode,
}

impl Crew {
    /// One of which every member must answer.
    pub const fn whole(members: NodeSet) -> Self {
        Self { members, mode: Mode::Whole }
    }
}

/// When a crew may use an opened word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Mode {
    /// When five members' shares fit one polynomial. The word is then right, whatever the other two do.
    Vouched,
    /// When every member has answered and confirmed the same transcript. The word may be wrong.
    Whole,
}

/// What it takes to check nodes' signatures.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Committee {
    /// The hash of the genesis file.
    pub venue: Digest,
    /// The identity key of each seat.
    pub identities: [VerifyingKey; NODES],
}

/// All that a node signs for one round. An honest node signs one for a job and round, ever.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The job whose round this is. In an inquiry, that is the job that failed.
    pub job: JobId,
    /// Counted from 0, over rounds of every kind.
    pub round: u32,
    /// The signer.
    pub author: NodeId,
    /// The hash of the inputs and earlier rounds that it follows from.
    pub transcript: Digest,
    /// What the round is for.
    pub kind: Kind,
    /// The hash of each chunk of the author's words, or [of its bytes](hash_bytes).
    pub hashes: Vec<Digest>,
}

/// What a round is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// Opening degree-2 shares.
    Shares,
    /// Opening degree-4 shares. Each member is sent one slice of them.
    Products,
    /// The opened words of the author's slice.
    Slice,
    /// Any bytes.
    Announce,
    /// The author agrees to the transcript, and has the next round's message ready to send.
    Ready,
    /// The author agrees to the transcript, and promises nothing more.
    Confirm,
}

/// What goes with a header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payload {
    /// The header is all.
    None,
    /// All the author's words, or in a [`Kind::Products`] round the receiver's slice. One who needs no words gets none.
    Words(#[borsh(serialize_with = "pack", deserialize_with = "unpack")] Words),
    /// What the author announces.
    Bytes(Arc<Vec<u8>>),
    /// The [fold](super::fold) of the author's shares, less what was sent [ahead](Message::Ahead).
    Fold(#[borsh(serialize_with = "pack", deserialize_with = "unpack")] Words),
    /// In a triple, the author's shares after so many, which were sent [ahead](Message::Ahead).
    Rest(u32, #[borsh(serialize_with = "pack", deserialize_with = "unpack")] Words),
}

/// One node's part in one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Part {
    /// What it signed.
    pub header: Signed<Header>,
    /// What it hashed.
    pub payload: Payload,
}

/// What a member can ask of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Want {
    /// Its shares for this round.
    Shares,
    /// Its shares for this round and every later one.
    Follow,
    /// All that it has sent from this round on, and its shares for this round.
    Again,
}

/// Everything that sessions send each other. Only an adversary needs to look inside.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own part in a round.
    Part(JobId, Part),
    /// A request about a round.
    Ask(JobId, u32, Want),
    /// What others signed: for an inquiry, or to find who told two members different things.
    Record(JobId, Vec<Part>),
    /// For a later round, and after so many: more words of the sender's fold, or in a triple of its shares. That round's
    /// header will vouch for them.
    Ahead(JobId, u32, u32, #[borsh(serialize_with = "pack", deserialize_with = "unpack")] Words),
    /// In a triple, what goes with the sender's readiness in a round, or follows it.
    Lock(JobId, u32, Locking),
}

impl Statement for Header {
    const DOMAIN: &'static str = "quillmark round header";
}

impl Committee {
    /// The header, if its author signed it.
    pub fn verify<'a>(&self, header: &'a Signed<Header>) -> Result<&'a Header, BadSignature> {
        header.verify(&self.venue, &self.identities[header.body.author.index()])
    }
}

impl Header {
    /// Whether `words` are the author's chunk at `index`.
    pub fn has_chunk(&self, index: usize, words: &[Word]) -> bool {
        words.len() <= CHUNK_WORDS && self.hashes.get(index) == Some(&hash_chunk(words))
    }

    /// Whether `bytes` are what the author announced.
    pub fn announces(&self, bytes: &[u8]) -> bool {
        self.kind == Kind::Announce && self.hashes == hash_bytes(bytes)
    }

    /// Whether any program could have signed it. A session looks at no other.
    pub fn is_well_formed(&self) -> bool {
        let most_hashes = if matches!(self.kind, Kind::Ready | Kind::Confirm) { 0 } else { MAX_CHUNKS };
        self.round < MAX_ROUNDS && self.hashes.len() <= most_hashes
    }

    /// Whether the two are for the same round of the same job, and follow from the same transcript.
    pub fn is_alongside(&self, other: &Self) -> bool {
        (self.job, self.round, self.transcript) == (other.job, other.round, other.transcript)
    }
}

impl Message {
    /// The job whose session it is for.
    pub fn job(&self) -> JobId {
        match *self {
            Self::Part(job, _) | Self::Ask(job, ..) | Self::Record(job, _) => job,
            Self::Ahead(job, ..) | Self::Lock(job, ..) => job,
        }
    }

    /// The most that the lists in a part or a piece take, encoded.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Part(_, part) => size_of_val(&*part.header.body.hashes) + part.payload.bytes(),
            Self::Ahead(.., piece) => 4 * piece.len(),
            _ => 0,
        }
    }

    /// The sender's own part, if that is what this is.
    pub fn part_mut(&mut self) -> Option<&mut Part> {
        if let Self::Part(_, part) = self { Some(part) } else { None }
    }
}

impl Payload {
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::None => 0,
            Self::Words(words) | Self::Fold(words) | Self::Rest(_, words) => 4 * words.len(),
            Self::Bytes(bytes) => bytes.len(),
        }
    }

    /// Whether more may still be wanted of the author in this round.
    pub(super) fn is_partial(&self) -> bool {
        matches!(self, Self::None | Self::Fold(_))
    }

    pub(super) fn words(&self) -> Option<&Words> {
        if let Self::Words(words) = self { Some(words) } else { None }
    }
}

impl Part {
    /// Signs the header afresh, after a change to it.
    pub fn sign_again(&mut self, venue: &Digest, key: &SigningKey) {
        self.header.signature = key.signature(venue, &self.header.body);
    }
}

/// The hash of up to [`CHUNK_WORDS`] words.
pub(crate) fn hash_chunk(words: &[Word]) -> Digest {
    fn hash<const N: usize>(words: &[Word]) -> Digest {
        let mut bytes = [[0; 4]; N];
        bytes.iter_mut().zip(words).for_each(|(bytes, word)| *bytes = word.as_canonical_u32().to_le_bytes());
        Digest(blake3::keyed_hash(CHUNK_KEY, bytes[..words.len()].as_flattened()).into())
    }
    if words.len() <= 64 { hash::<64>(words) } else { hash::<CHUNK_WORDS>(words) }
}

/// What a header holds for these words.
pub fn hash_chunks(words: &[Word]) -> Vec<Digest> {
    words.par_chunks(CHUNK_WORDS).with_min_len(8).map(hash_chunk).collect()
}

/// One hash for a list of words, worked out in parallel.
pub fn hash_words(words: &[Word]) -> Digest {
    hash_of_chunks(&hash_chunks(words))
}

pub(crate) fn hash_of_chunks(hashes: &[Digest]) -> Digest {
    Digest::of("quillmark words", hashes)
}

/// What a header holds for an announcement of these bytes: the hash of their length, and then that of each chunk.
pub fn hash_bytes(bytes: &[u8]) -> Vec<Digest> {
    [hash_length(bytes.len())].into_iter().chain(bytes.chunks(CHUNK_BYTES).map(hash_byte_chunk)).collect()
}

pub(crate) fn hash_length(bytes: usize) -> Digest {
    Digest::of("quillmark announcement length", &bytes)
}

pub(crate) fn hash_byte_chunk(bytes: &[u8]) -> Digest {
    Digest(blake3::keyed_hash(BYTES_KEY, bytes).into())
}
