//! Opening the first chunks of a round while its last are on the wire.
//!
//! Most of a long round's folds come before its headers. Their chunks are unfolded and hashed as soon as four peers have sent
//! them. Nothing follows from that until the round is decided as ever, and a chunk is then used only if it is just what the
//! deciding folds would give. So a [`Head`] changes when work is done, and never what comes of it.

use std::cmp::Reverse;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::{Digest, NODES, NodeId, NodeSet, Word};
use rayon::prelude::*;

use super::exchange::Round;
use super::folds::{CHUNK_FOLD, FOLDS_NEEDED, Unfolded, Unfolding};
use super::{CHUNK_WORDS, Payload, hash_chunk};

/// The hash of a chunk's words, and those of the other members' shares of them.
pub(super) type Hashes = (Digest, [Digest; NODES]);

/// A round's first chunks.
#[derive(Default)]
pub(super) struct Head {
    /// As long as the round, unless there are no chunks.
    pub words: Vec<Word>,
    pub chunks: Vec<Chunk>,
}

pub(super) struct Chunk {
    hashes: Hashes,
    /// What each seat must have sent for it.
    folds: Vec<Word>,
}

impl Chunk {
    /// Its hashes, if these four folds give this very chunk.
    pub fn given_by<'a>(&self, mut folds: impl Iterator<Item = (NodeId, &'a [Word])>) -> Option<Hashes> {
        let expected = |node: NodeId| &self.folds[node.index() * CHUNK_FOLD..][..CHUNK_FOLD];
        // With no early exit the comparison is in vectors.
        let is_same =
            |a: &[Word], b: &[Word]| a.len() == b.len() && a.iter().zip(b).fold(true, |all, (a, b)| all & (a == b));
        folds.all(|(node, sent)| is_same(sent, expected(node))).then_some(self.hashes)
    }
}

impl Head {
    /// Opens the further chunks that four of the `trusted` have sent, and hashes the shares of all the `others`.
    pub fn extend(&mut self, round: &Round, me: NodeId, trusted: NodeSet, others: NodeSet) {
        let Some(own) = round.shares(me) else { return };
        let mut sent = Vec::from_iter(trusted.iter().map(|node| (node, round.fold_so_far(node))));
        sent.sort_by_key(|(_, fold)| Reverse(fold.len()));
        let Some(sent) = sent.first_chunk::<FOLDS_NEEDED>() else { return };
        let (start, end) =
            (self.chunks.len(), (sent[FOLDS_NEEDED - 1].1.len() / CHUNK_FOLD).min(own.len() / CHUNK_WORDS));
        if end <= start {
            return;
        }
        if start == 0 {
            self.words = Word::zero_vec(own.len());
        }
        let unfolding = Unfolding::new(me, sent.map(|(node, _)| node));
        let open = |unfolded: &mut Unfolded, (chunk, out): (usize, &mut [Word])| {
            let folds = sent.map(|(_, fold)| &fold[chunk * CHUNK_FOLD..][..CHUNK_FOLD]);
            unfolding.apply(&own[chunk * CHUNK_WORDS..][..CHUNK_WORDS], folds, unfolded);
            out.copy_from_slice(unfolded.words());
            let mut hashes = [Digest::default(); NODES];
            others.iter().for_each(|node| hashes[node.index()] = hash_chunk(unfolded.shares(node)));
            Chunk { hashes: (hash_chunk(out), hashes), folds: unfolded.folds() }
        };
        let chunks = self.words[..end * CHUNK_WORDS].par_chunks_mut(CHUNK_WORDS).enumerate().skip(start);
        self.chunks.par_extend(chunks.with_min_len(4).map_init(|| Unfolded::new(CHUNK_WORDS), open));
    }
}

impl Round {
    fn fold_so_far(&self, node: NodeId) -> &[Word] {
        match self.parts[node.index()].as_ref().map(|part| &part.payload) {
            Some(Payload::Fold(fold)) => fold,
            _ => &self.ahead.received[node.index()],
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_primitives::{Signature, Signed, Words};

    use super::super::polynomial::{Basis, Polynomial};
    use super::super::{Header, JobId, Kind, Part, fold, hash_chunks};
    use super::*;
    use crate::point;

    const LEN: usize = 5 * CHUNK_WORDS + 9;

    fn shares(node: NodeId) -> Words {
        let x = point(node);
        (0..LEN).map(Word::from_usize).map(|word| word + x * (word.square() + x * word.cube())).collect()
    }

    fn header(author: NodeId) -> Header {
        let hashes = hash_chunks(&shares(author));
        Header { job: JobId(0), round: 0, author, transcript: Digest::default(), kind: Kind::Shares, hashes }
    }

    /// A liar's fold is wrong in chunk 1. It may be among the first four, or the deciding four, or both, or neither.
    #[test]
    fn a_head_serves_for_the_chunks_that_the_deciding_folds_give_and_changes_no_polynomial() {
        let [me, liar] = [2, 4].map(|seat| NodeId::new(seat).unwrap());
        let (others, own) = (NodeSet::ALL - me.into(), header(me));
        let mut folds = Vec::from_iter(NodeId::all().map(|node| fold(node, &shares(node))));
        folds[liar.index()][2 * CHUNK_FOLD - 1] += Word::ONE;
        for (first, deciding) in others.subsets(4).flat_map(|first| others.subsets(4).map(move |it| (first, it))) {
            let (mut round, mut head) = (Round::default(), Head::default());
            let header = Signed { body: own.clone(), signature: Signature([0; 64]) };
            round.parts[me.index()] = Some(Part { header, payload: Payload::Words(shares(me)) });
            for (sent, opened) in [(CHUNK_FOLD - 1, 0), (CHUNK_FOLD + 1, 1), (3 * CHUNK_FOLD, 3)] {
                first.iter().for_each(|node| round.ahead.received[node.index()] = folds[node.index()][..sent].to_vec());
                head.extend(&round, me, others, others);
                assert_eq!(head.chunks.len(), opened);
            }
            let is_same = first == deciding || !(first | deciding).contains(liar);
            for (at, chunk) in head.chunks.iter().enumerate() {
                let sent = deciding.iter().map(|node| (node, &folds[node.index()][at * CHUNK_FOLD..][..CHUNK_FOLD]));
                assert_eq!(chunk.given_by(sent).is_some(), at != 1 || is_same);
            }
            let peers = Vec::from_iter(deciding.iter().map(|node| (node, folds[node.index()].clone().into())));
            let [with, without] = [head, Head::default()]
                .map(|head| Polynomial::new(Basis::new((me, shares(me)), peers.clone()), &own, others, head));
            assert!((&with.words, with.digest) == (&without.words, without.digest));
            assert!(others.iter().map(self::header).all(|header| with.fits(&header) == without.fits(&header)));
            assert_eq!(with.fits(&self::header(liar)), !deciding.contains(liar));
        }
    }
}
