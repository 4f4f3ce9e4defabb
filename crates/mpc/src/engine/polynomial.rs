//! The polynomial through three members' shares, and what it says every header should be.

use p3_field::PrimeCharacteristicRing;
use qm_primitives::{Digest, NODES, NodeId, NodeSet, SMALL_CREW, Signed, Word, Words};
use rayon::prelude::*;

use super::{CHUNK_WORDS, Header, Kind, hash_chunk, hash_chunks, hash_of_chunks};
use crate::shares::combine;
use crate::{interpolate, lagrange, point};

/// Three nodes' shares, of one length.
pub(super) type Basis = [(NodeId, Words); SMALL_CREW];

/// The outcome of opening degree-2 shares.
#[derive(Clone, Debug)]
pub struct Opening {
    /// The opened words.
    pub words: Words,
    /// Their [`hash_words`](super::hash_words).
    pub digest: Digest,
    /// In a whole crew, every member's header, checked. Otherwise empty.
    pub headers: Vec<Signed<Header>>,
    pub(super) basis: Basis,
}

pub(super) struct Polynomial {
    pub basis: Basis,
    /// Its value at zero. This is given up when the round is over.
    pub words: Words,
    pub digest: Digest,
    hashes: [Vec<Digest>; NODES],
}

impl Opening {
    /// A node's shares of the words: for a member of a whole crew, the very ones that it signed for.
    pub fn share(&self, node: NodeId) -> Vec<Word> {
        share(&self.basis, node, 0..self.words.len())
    }
}

fn share(basis: &Basis, node: NodeId, range: std::ops::Range<usize>) -> Vec<Word> {
    interpolate(&basis.each_ref().map(|(node, shares)| (*node, &shares[range.clone()])), point(node))
}

impl Polynomial {
    /// Interpolates, and hashes the shares of `others`, in one pass. `own` is the header for the first of the basis.
    pub fn new(basis: Basis, own: &Header, others: NodeSet) -> Self {
        let (nodes, lists) = (basis.each_ref().map(|(node, _)| *node), basis.each_ref().map(|(_, shares)| &**shares));
        let at_zero = lagrange(&nodes, Word::ZERO);
        let derived = Vec::from_iter(others.iter().map(|node| (node, lagrange(&nodes, point(node)))));
        let mut words = Word::zero_vec(lists[0].len());
        let hash = |(chunk, out): (usize, &mut [Word])| {
            let (start, mut hashes) = (chunk * CHUNK_WORDS, [Digest::default(); NODES]);
            for (node, weights) in &derived {
                hashes[node.index()] = match nodes.iter().position(|given| given == node) {
                    Some(given) => hash_chunk(&lists[given][start..][..out.len()]),
                    None => {
                        combine(weights, &lists, start, out);
                        hash_chunk(out)
                    }
                };
            }
            combine(&at_zero, &lists, start, out);
            (hash_chunk(out), hashes)
        };
        let (opened, by_chunk): (Vec<_>, Vec<_>) =
            words.par_chunks_mut(CHUNK_WORDS).enumerate().with_min_len(2).map(hash).unzip();
        let mut hashes = std::array::from_fn(|node| by_chunk.iter().map(|hashes| hashes[node]).collect());
        hashes[own.author.index()] = own.hashes.clone();
        Self { basis, words: words.into(), digest: hash_of_chunks(&opened), hashes }
    }

    pub fn nodes(&self) -> NodeSet {
        self.basis.iter().map(|(node, _)| *node).collect()
    }

    pub fn fits(&self, header: &Header) -> bool {
        header.kind == Kind::Shares && header.hashes == self.hashes[header.author.index()]
    }

    pub fn has_shares(&self, node: NodeId, shares: &[Word]) -> bool {
        hash_chunks(shares) == self.hashes[node.index()]
    }

    /// A chunk that shows a header to be wrong. For one of the wrong shape, any will do.
    pub fn wrong_chunk(&self, header: &Header) -> usize {
        self.hashes[header.author.index()].iter().zip(&header.hashes).position(|(a, b)| a != b).unwrap_or(0)
    }

    pub fn chunk(&self, node: NodeId, chunk: usize) -> Words {
        let start = chunk * CHUNK_WORDS;
        share(&self.basis, node, start..self.basis[0].1.len().min(start + CHUNK_WORDS)).into()
    }
}
