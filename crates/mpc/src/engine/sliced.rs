//! Opened words, in the slices that they were opened in. A node may know a slice only by its hash.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Digest, NodeId, NodeSet, Word, Words};

use super::hash_words;
use super::packing::{pack, unpack};

/// A list of public words, of which a node may hold only some. A clone shares them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sliced(pub(crate) Vec<Slice>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Slice {
    /// The nodes that do not need it.
    pub spared: NodeSet,
    pub len: usize,
    /// The [`hash_words`] of its words. Where those are held it is never taken from a disk or a peer.
    pub hash: Digest,
    pub words: Option<Words>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Encoded {
    Held(#[borsh(serialize_with = "pack", deserialize_with = "unpack")] Words),
    Absent(u32, Digest),
}

impl Slice {
    fn held(spared: NodeSet, words: Words) -> Self {
        Self { spared, len: words.len(), hash: hash_words(&words), words: Some(words) }
    }

    /// What all nodes know of it.
    pub fn name(&self) -> (NodeSet, usize, Digest) {
        (self.spared, self.len, self.hash)
    }

    pub fn is_enough_for(&self, node: NodeId) -> bool {
        self.words.is_some() || self.spared.contains(node)
    }
}

impl Sliced {
    /// How many words there are, held or not.
    pub fn len(&self) -> usize {
        self.0.iter().map(|slice| slice.len).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The words that are held, in order.
    pub fn to_vec(&self) -> Vec<Word> {
        Vec::from_iter(self.held()).concat()
    }

    pub(crate) fn held(&self) -> impl Iterator<Item = &[Word]> {
        self.0.iter().filter_map(|slice| slice.words.as_deref())
    }
}

/// One slice, which every node needs.
impl<T: Into<Words>> From<T> for Sliced {
    fn from(words: T) -> Self {
        Self(vec![Slice::held(NodeSet::EMPTY, words.into())])
    }
}

impl BorshSerialize for Slice {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let absent = Encoded::Absent(self.len.try_into().map_err(io::Error::other)?, self.hash);
        (self.spared, self.words.clone().map_or(absent, Encoded::Held)).serialize(writer)
    }
}

impl BorshDeserialize for Slice {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match BorshDeserialize::deserialize_reader(reader)? {
            (spared, Encoded::Held(words)) => Self::held(spared, words),
            (spared, Encoded::Absent(len, hash)) => Self { spared, len: len as usize, hash, words: None },
        })
    }
}
