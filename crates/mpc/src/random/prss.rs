//! A job's random words. Each pair's seed gives a key and a first counter for each label.

use std::collections::BTreeSet;

use qm_primitives::{Digest, NodeId, NodeSet, Word, encode};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::source::{BATCH_WORDS, Source, mix};
use super::{Hook, Seat, Stream};
use crate::{JobId, NodeKeys, Pair, PairKeys, PairSet, Point, Purpose, Revealed, Shares};

/// The words that one thread draws at a time.
const GRAIN_WORDS: usize = 32 * BATCH_WORDS;

/// Names one list of random words within a job. No two uses may share a label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Label(pub &'static str, pub u64);

/// One node's shares of all the random words of one job.
#[derive(Clone)]
pub struct Prss {
    node: NodeId,
    job: JobId,
    name: Digest,
    seat: Seat,
    /// In the order of the seat's pairs.
    seeds: Vec<Zeroizing<[u8; 32]>>,
    hook: Hook,
}

opaque_debug!(Prss);

impl NodeKeys {
    /// This node's shares of a job's random words. They follow from the keys and the job's id alone.
    pub fn prss(&self, job: JobId) -> Prss {
        Prss::new(self.node(), self.public(), job, self.values(Purpose::Seed(job)), self.hook.clone())
    }
}

impl Prss {
    fn new(node: NodeId, keys: &PairKeys, job: JobId, seeds: impl Iterator<Item = (Pair, Point)>, hook: Hook) -> Self {
        let seeds = seeds.map(|seed| Digest::of("quillmark seed", &seed).0.into()).collect();
        Self { node, job, name: Digest::of("quillmark prss", &(keys, job)), seat: Seat::of(node), seeds, hook }
    }

    /// Any node's shares of a void job's random words.
    pub fn from_seeds(node: NodeId, keys: &PairKeys, seeds: &Revealed) -> Option<Self> {
        let Purpose::Seed(job) = seeds.purpose else { return None };
        let held = Pair::all().zip(seeds.values).filter(|(pair, _)| pair.holders().contains(node));
        Some(Self::new(node, keys, job, held, Hook::default()))
    }

    /// Whose shares these are.
    pub fn node(&self) -> NodeId {
        self.node
    }

    /// The job that they belong to.
    pub fn job(&self) -> JobId {
        self.job
    }

    /// A public hash of the epoch's keys and the job, which between them fix every word.
    pub fn name(&self) -> Digest {
        self.name
    }

    /// All that its words follow from, unless a test is changing them.
    pub(crate) fn inputs(&self) -> Option<impl std::hash::Hash> {
        let Self { node, job, name, seat: _, seeds, hook } = self;
        (!hook.is_set()).then(|| (node, job, name, Vec::from_iter(seeds.iter().map(|seed| &**seed))))
    }

    /// Degree-2 shares of `len` uniform words. A longer list starts with the same words.
    pub fn random(&self, label: Label, len: usize) -> Shares {
        let mut shares = Shares::zeros(len);
        self.fill(label, 0, &mut shares);
        shares
    }

    /// Writes the part of [`Prss::random`] that begins at `start`.
    pub fn fill(&self, label: Label, start: usize, out: &mut [Word]) {
        let name = encode(&(label.0, label.1, 0u8));
        let source = |(&(pair, weight), seed): (_, &Zeroizing<_>)| {
            source(PairSet::from_iter([pair]), weight, Stream::Random(self.job, label), blake3::keyed_hash(seed, &name))
        };
        self.mix(&Vec::from_iter(self.seat.weights.iter().zip(&self.seeds).map(source)), start, out);
    }

    /// Degree-4 shares of `len` zeros. Every word of a degree-4 message needs one of its own.
    ///
    /// Each of the 14 [lines](Pair::lines) gives a word, from the seeds of the three pairs on it, which only the four
    /// nodes off it all have. It weighs the quartic that vanishes at zero and on the line. Any two nodes lie on two
    /// lines, whose quartics span all that vanish at zero and on those two. So a node needs 8 words, and not 30.
    pub fn zero(&self, label: Label, len: usize) -> Shares {
        let lines: BTreeSet<_> = Pair::all().flat_map(|pair| (1u8..).zip(pair.lines())).collect();
        let source = |(plane, line): (u8, NodeSet)| {
            let (pairs, mut secret) = (PairSet::within(line), blake3::Hasher::new_derive_key("quillmark zero"));
            let seeds = self.seat.weights.iter().zip(&self.seeds).filter(|((pair, _), _)| pairs.contains(*pair));
            seeds.for_each(|(_, seed)| _ = secret.update(&**seed));
            let secret = secret.update(&encode(&(label.0, label.1))).finalize();
            source(pairs, self.seat.zero_weight(line), Stream::Zero(self.job, label, plane), secret)
        };
        let mut shares = Shares::zeros(len);
        self.mix(
            &Vec::from_iter(lines.into_iter().filter(|(_, line)| !line.contains(self.node)).map(source)),
            0,
            &mut shares,
        );
        shares
    }

    fn mix(&self, sources: &[Source], start: usize, out: &mut [Word]) {
        let grains = out.par_chunks_mut(GRAIN_WORDS).enumerate();
        grains.for_each(|(i, out)| mix(sources, &self.hook, start + i * GRAIN_WORDS, out));
    }
}

/// Half of the `secret` is the key, and half the first counter.
fn source(pairs: PairSet, weight: i32, stream: Stream, secret: blake3::Hash) -> Source {
    let secret = Zeroizing::new(<[u8; 32]>::from(secret));
    let [key, origin] = [0, 1].map(|half| u128::from_le_bytes(secret.as_chunks().0[half]));
    Source { pairs, weight, stream, key: key.into(), origin }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node's shares of zero, with another seed for one pair.
    fn zeros(node: NodeId, changed: Option<Pair>) -> Shares {
        let (seat, name, hook) = (Seat::of(node), Digest::default(), Hook::default());
        let seed = |&(pair, _): &(Pair, _)| Digest::of("seed", &(pair, Some(pair) == changed)).0.into();
        let seeds = seat.weights.iter().map(seed).collect();
        Prss { node, job: JobId(1), name, seat, seeds, hook }.zero(Label("test", 0), 2)
    }

    /// Five honest shares of a quartic, less its secret and two corrupt shares, are two words. So the missing key must
    /// move them in two directions. That it does at any two holders covers every crew and every slice.
    #[test]
    fn the_key_that_two_nodes_lack_moves_any_two_other_shares_independently() {
        for pair in Pair::all() {
            let moves = |node| [0, 1].map(|at| zeros(node, Some(pair))[at] - zeros(node, None)[at]);
            for two in pair.holders().subsets(2) {
                let [[a, b], [c, d]] = Vec::from_iter(two.iter().map(moves))[..] else { panic!("two nodes") };
                assert_ne!(a * d, b * c, "{pair:?}, {two:?}");
            }
        }
    }

    /// The privacy tests' hook stands for a key only if the words that it changes cannot be had without that key.
    #[test]
    fn each_pair_is_on_two_lines_whose_words_need_its_key() {
        for pair in Pair::all() {
            let [first, second] = pair.lines();
            assert_eq!((first.len(), second.len(), first & second), (3, 3, pair.members()));
            assert!(PairSet::within(first).iter().all(|other| other.lines()[0] == first));
            assert!(PairSet::within(second).iter().all(|other| other.lines()[1] == second));
            let moved: NodeSet =
                NodeId::all().filter(|&node| zeros(node, None)[0] != zeros(node, Some(pair))[0]).collect();
            assert_eq!(moved, pair.holders());
        }
    }
}
