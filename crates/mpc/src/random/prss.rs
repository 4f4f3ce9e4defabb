//! A job's random words. Each pair's seed gives a key and a first counter for each label.

use qm_primitives::{Digest, NodeId, Word, encode};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::source::{Long, Source};
use super::{Hook, Seat, Stream};
use crate::shares::GRAIN_WORDS;
use crate::{JobId, NodeKeys, Pair, PairKeys, Point, Purpose, Revealed, Shares};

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

    /// Degree-2 shares of `len` uniform words. A longer list starts with the same words.
    pub fn random(&self, label: Label, len: usize) -> Shares {
        let mut shares = Shares::zeros(len);
        self.fill(label, 0, &mut shares);
        shares
    }

    /// Writes the part of [`Prss::random`] that begins at `start`.
    pub fn fill(&self, label: Label, start: usize, out: &mut [Word]) {
        self.mix(&[(label, 0)], start, out);
    }

    /// Degree-4 shares of `len` zeros. Every word of a degree-4 message needs one of its own.
    pub fn zero(&self, label: Label, len: usize) -> Shares {
        let mut shares = Shares::zeros(len);
        self.mix(&[(label, 1), (label, 2)], 0, &mut shares);
        shares
    }

    /// A secret of this node's, which only three others together could work out.
    pub fn salt(&self, label: Label) -> Digest {
        let seeds = Vec::from_iter(self.seeds.iter().map(|seed| &**seed));
        Digest::of("quillmark salt", &(label.0, label.1, seeds))
    }

    /// Writes the sum of some random sharings, each times a power of the node's point.
    fn mix(&self, terms: &[(Label, u8)], start: usize, out: &mut [Word]) {
        let sources: Vec<_> = terms.iter().flat_map(|&(label, power)| self.sources(label, power)).collect();
        let grains = out.par_chunks_mut(GRAIN_WORDS).enumerate();
        grains.for_each(|(i, out)| Long::new().mix(&sources, &self.hook, start + i * GRAIN_WORDS, out));
    }

    fn sources(&self, label: Label, power: u8) -> impl Iterator<Item = Source> {
        let stream = if power == 0 { Stream::Random(self.job, label) } else { Stream::Zero(self.job, label, power) };
        let name = encode(&(label.0, label.1, power));
        self.seat.weights.iter().zip(&self.seeds).map(move |(&(pair, weight), seed)| {
            let secret = Zeroizing::new(<[u8; 32]>::from(blake3::keyed_hash(seed, &name)));
            let [key, origin] = [0, 1].map(|half| &secret.as_chunks().0[half]);
            Source::new((pair, weight * self.seat.x.pow(power.into())), stream, key, u128::from_le_bytes(*origin))
        })
    }
}
