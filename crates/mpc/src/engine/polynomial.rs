//! The polynomial through three members' shares, and what it says every header should be.

use std::borrow::Cow;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::{Digest, NODES, NodeId, NodeSet, SMALL_CREW, Signed, Word, Words};
use rayon::prelude::*;

use super::folds::{FOLDS_NEEDED, Unfolding, fold};
use super::{CHUNK_WORDS, Header, Kind, Payload, hash_chunk, hash_chunks, hash_of_chunks};
use crate::shares::combine;
use crate::{interpolate, lagrange, point};

/// What fixes a round's polynomial: this node's shares, and two peers' shares or four peers' folds.
#[derive(Clone, Debug)]
pub(super) struct Basis {
    own: (NodeId, Words),
    peers: Vec<(NodeId, Words)>,
    unfolding: Option<Unfolding>,
}

/// The outcome of opening degree-2 shares.
#[derive(Clone, Debug)]
pub struct Opening {
    /// The opened words.
    pub words: Words,
    /// Their [`hash_words`](super::hash_words).
    pub digest: Digest,
    /// In a whole crew or an inquiry, the headers that fit, checked. Otherwise empty.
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

impl Basis {
    /// The peers' lists are folds if there are four of them.
    pub fn new(own: (NodeId, Words), peers: Vec<(NodeId, Words)>) -> Self {
        let folders = Vec::from_iter(peers.iter().map(|&(node, _)| node)).try_into().ok();
        Self { unfolding: folders.map(|folders| Unfolding::new(own.0, folders)), own, peers }
    }

    fn nodes(&self) -> [NodeId; SMALL_CREW] {
        [self.own.0, self.peers[0].0, self.peers[1].0]
    }

    /// Those three nodes' shares of a chunk.
    fn chunk(&self, chunk: usize) -> [Cow<'_, [Word]>; SMALL_CREW] {
        let own = self.own.1.chunks(CHUNK_WORDS).nth(chunk).unwrap_or_default();
        let of_peer = |peer: usize, words: usize| self.peers[peer].1.chunks(words).nth(chunk).unwrap_or_default();
        let [a, b] = match &self.unfolding {
            Some(unfolding) => {
                let folds = std::array::from_fn::<_, FOLDS_NEEDED, _>(|peer| of_peer(peer, CHUNK_WORDS / 2));
                unfolding.apply(own, folds).map(Cow::Owned)
            }
            None => [0, 1].map(|peer| of_peer(peer, CHUNK_WORDS).into()),
        };
        [own.into(), a, b]
    }

    fn share(&self, node: NodeId, chunk: usize) -> Vec<Word> {
        let lists = self.chunk(chunk);
        interpolate(&Vec::from_iter(self.nodes().into_iter().zip(lists.iter().map(|list| &**list))), point(node))
    }
}

impl Opening {
    /// A node's shares of the words: for a member of a whole crew, the very ones that it signed for.
    pub fn share(&self, node: NodeId) -> Vec<Word> {
        (0..self.words.len().div_ceil(CHUNK_WORDS)).flat_map(|chunk| self.chunk(node, chunk)).collect()
    }

    pub(crate) fn chunk(&self, node: NodeId, chunk: usize) -> Vec<Word> {
        self.basis.share(node, chunk)
    }
}

impl Polynomial {
    /// Interpolates, and hashes the shares of `others`, in one pass. `own` is the header for this node's shares.
    pub fn new(basis: Basis, own: &Header, others: NodeSet) -> Self {
        let nodes = basis.nodes();
        let at_zero = lagrange(&nodes, Word::ZERO);
        let at_others = Vec::from_iter(others.iter().map(|node| lagrange(&nodes, point(node))));
        let mut words = Word::zero_vec(basis.own.1.len());
        let hash = |(chunk, out): (usize, &mut [Word])| {
            let (lists, mut hashes) = (basis.chunk(chunk), [Digest::default(); NODES]);
            let lists = lists.each_ref().map(|list| &**list);
            for (node, weights) in others.iter().zip(&at_others) {
                hashes[node.index()] = match nodes.iter().position(|&given| given == node) {
                    Some(given) => hash_chunk(lists[given]),
                    None => {
                        combine(weights, &lists, 0, out);
                        hash_chunk(out)
                    }
                };
            }
            combine(&at_zero, &lists, 0, out);
            (hash_chunk(out), hashes)
        };
        let (opened, by_chunk): (Vec<_>, Vec<_>) =
            words.par_chunks_mut(CHUNK_WORDS).enumerate().with_min_len(3).map(hash).unzip();
        let mut hashes = std::array::from_fn(|node| by_chunk.iter().map(|hashes| hashes[node]).collect());
        hashes[own.author.index()] = own.hashes.clone();
        Self { basis, words: words.into(), digest: hash_of_chunks(&opened), hashes }
    }

    /// The peers whose shares or folds it was drawn through.
    pub fn suppliers(&self) -> NodeSet {
        self.basis.peers.iter().map(|&(node, _)| node).collect()
    }

    /// What each of them gave.
    pub fn supplies(&self) -> impl Iterator<Item = (NodeId, Payload)> {
        let payload = if self.is_unfolded() { Payload::Fold } else { Payload::Words };
        self.basis.peers.iter().map(move |(node, words)| (*node, payload(words.clone())))
    }

    pub fn is_unfolded(&self) -> bool {
        self.basis.unfolding.is_some()
    }

    pub fn fits(&self, header: &Header) -> bool {
        header.kind == Kind::Shares && header.hashes == self.hashes[header.author.index()]
    }

    /// Whether what `node` sent with its header is wrong.
    pub fn belies(&self, node: NodeId, payload: &Payload) -> bool {
        let is_true_fold = |(chunk, words)| words == fold(node, &self.basis.share(node, chunk));
        match payload {
            Payload::Words(shares) => hash_chunks(shares) != self.hashes[node.index()],
            Payload::Fold(words) => !words.par_chunks(CHUNK_WORDS / 2).enumerate().all(is_true_fold),
            _ => false,
        }
    }

    /// A chunk that shows a header to be wrong. For one of the wrong shape, any will do.
    pub fn wrong_chunk(&self, header: &Header) -> usize {
        self.hashes[header.author.index()].iter().zip(&header.hashes).position(|(a, b)| a != b).unwrap_or(0)
    }

    pub fn chunk(&self, node: NodeId, chunk: usize) -> Words {
        self.basis.share(node, chunk).into()
    }
}
