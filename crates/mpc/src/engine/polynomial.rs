//! The polynomial through three members' shares, and what it says every header should be.

use p3_field::PrimeCharacteristicRing;
use qm_primitives::{Digest, NODES, NodeId, NodeSet, Signed, Word, Words};
use rayon::prelude::*;

use super::folds::{Unfolded, Unfolding, fold};
use super::{CHUNK_WORDS, Header, Kind, Payload, hash_chunk, hash_chunks, hash_of_chunks};
use crate::lagrange;
use crate::shares::combine;

/// What fixes a round's polynomial: this node's shares, and two peers' shares or four peers' folds.
#[derive(Clone, Debug)]
pub(super) struct Basis {
    own: (NodeId, Words),
    peers: Vec<(NodeId, Words)>,
    unfolding: Option<Unfolding>,
    /// For whole shares: what takes them to the value at zero, and at each node's point.
    weights: Vec<Vec<Word>>,
}

/// What one thread unfolds its chunks in.
type Room = Option<Unfolded>;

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
        let nodes = Vec::from_iter([&own].into_iter().chain(&peers).map(|&(node, _)| node));
        let unfolding = nodes[1..].try_into().ok().map(|folders| Unfolding::new(own.0, folders));
        let points = (0..=NODES).filter(|_| unfolding.is_none());
        Self { weights: points.map(|x| lagrange(&nodes, Word::from_usize(x))).collect(), unfolding, own, peers }
    }

    /// Shows `look` a chunk's shares at each of `nodes`, and then leaves its words in `out`, which is as long.
    fn evaluate(
        &self,
        chunk: usize,
        nodes: NodeSet,
        room: &mut Room,
        out: &mut [Word],
        mut look: impl FnMut(NodeId, &[Word]),
    ) {
        let of = |list, words| <[Word]>::chunks(list, words).nth(chunk).unwrap_or_default();
        let own = of(&self.own.1, CHUNK_WORDS);
        if let Some(unfolding) = &self.unfolding {
            let unfolded = room.get_or_insert_with(|| Unfolded::new(self.own.1.len()));
            unfolding.apply(own, std::array::from_fn(|peer| of(&self.peers[peer].1, CHUNK_WORDS / 2)), unfolded);
            nodes.iter().for_each(|node| look(node, unfolded.shares(node)));
            return out.copy_from_slice(unfolded.words());
        }
        let given = [self.own.0, self.peers[0].0, self.peers[1].0];
        let lists = [own, of(&self.peers[0].1, CHUNK_WORDS), of(&self.peers[1].1, CHUNK_WORDS)];
        for node in nodes.iter() {
            match given.iter().position(|&given| given == node) {
                Some(given) => look(node, lists[given]),
                None => {
                    combine(&self.weights[node.index() + 1], &lists, 0, out);
                    look(node, out);
                }
            }
        }
        combine(&self.weights[0], &lists, 0, out);
    }

    fn share(&self, node: NodeId, chunk: usize) -> Vec<Word> {
        let len = self.own.1.chunks(CHUNK_WORDS).nth(chunk).map_or(0, <[_]>::len);
        let mut share = Vec::new();
        self.evaluate(chunk, node.into(), &mut None, &mut Word::zero_vec(len), |_, shares| share = shares.to_vec());
        share
    }
}

impl Opening {
    /// A node's shares of the words: for a member of a whole crew, the very ones that it signed for.
    pub fn share(&self, node: NodeId) -> Vec<Word> {
        Vec::from_iter((0..self.words.len().div_ceil(CHUNK_WORDS)).map(|chunk| self.chunk(node, chunk))).concat()
    }

    pub(crate) fn chunk(&self, node: NodeId, chunk: usize) -> Vec<Word> {
        self.basis.share(node, chunk)
    }
}

impl Polynomial {
    /// Interpolates, and hashes the shares of `others`, in one pass. `own` is the header for this node's shares.
    pub fn new(basis: Basis, own: &Header, others: NodeSet) -> Self {
        let mut words = Word::zero_vec(basis.own.1.len());
        let hash = |room: &mut Room, (chunk, out): (usize, &mut [Word])| {
            let mut hashes = [Digest::default(); NODES];
            basis.evaluate(chunk, others, room, out, |node, shares| hashes[node.index()] = hash_chunk(shares));
            (hash_chunk(out), hashes)
        };
        let (opened, by_chunk): (Vec<_>, Vec<_>) =
            words.par_chunks_mut(CHUNK_WORDS).enumerate().with_min_len(3).map_init(|| None, hash).unzip();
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
