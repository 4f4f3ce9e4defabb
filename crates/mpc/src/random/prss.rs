//! A job's random words: AES-128 in counter mode, with a key and a secret starting point for each pair and label.

use aes::Aes128Enc;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};
use qm_primitives::{Digest, NodeId, Word, encode};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::seat::{accumulate, reduce, to_words, wide_word};
use super::{Hook, Seat, Stream};
use crate::shares::GRAIN_WORDS;
use crate::{JobId, NodeKeys, Pair, PairKeys, Point, Purpose, Revealed, Shares};

/// Words are made this many at a time, so that the counters, the words and their sums stay in the first-level cache.
const BATCH_WORDS: usize = 1024;
const BLOCK_WORDS: usize = 4;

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

/// One pair's version of one stream.
struct Source {
    pair: Pair,
    stream: Stream,
    weight: i32,
    cipher: Aes128Enc,
    /// The high half of every counter. It stops one guess at a key from being tried against many streams at once.
    salt: u64,
}

struct Scratch {
    blocks: [[u8; 16]; BATCH_WORDS / BLOCK_WORDS],
    words: [u32; BATCH_WORDS],
    sums: [i64; BATCH_WORDS],
}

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
        out.par_chunks_mut(GRAIN_WORDS).enumerate().for_each(|(i, mut out)| {
            let mut scratch = Scratch { blocks: [[0; _]; _], words: [0; _], sums: [0; _] };
            let mut at = start + i * GRAIN_WORDS;
            while !out.is_empty() {
                let len = out.len().min(BATCH_WORDS - at % BLOCK_WORDS);
                scratch.mix(&sources, &self.hook, at, out.split_off_mut(..len).unwrap_or_default());
                at += len;
            }
        });
    }

    fn sources(&self, label: Label, power: u8) -> impl Iterator<Item = Source> {
        let stream = if power == 0 { Stream::Random(self.job, label) } else { Stream::Zero(self.job, label, power) };
        let name = encode(&(label.0, label.1, power));
        self.seat.weights.iter().zip(&self.seeds).map(move |(&(pair, weight), seed)| {
            let secret = Zeroizing::new(<[u8; 32]>::from(blake3::keyed_hash(seed, &name)));
            let cipher = Aes128Enc::new(&Array::from_fn(|i| secret[i]));
            let salt = u64::from_le_bytes(std::array::from_fn(|i| secret[16 + i]));
            Source { pair, stream, weight: weight * self.seat.x.pow(power.into()), cipher, salt }
        })
    }
}

impl Source {
    fn counter(&self, low: u64) -> [u8; 16] {
        (u128::from(self.salt) << 64 | u128::from(low)).to_le_bytes()
    }

    /// The word at `index` on its second draw, from the other end of the counter's range.
    fn again(&self, index: usize) -> u32 {
        let mut block = self.counter(!(index as u64)).into();
        self.cipher.encrypt_block(&mut block);
        wide_word(block.into())
    }
}

impl Scratch {
    fn mix(&mut self, sources: &[Source], hook: &Hook, start: usize, out: &mut [Word]) {
        let (first_block, skipped) = (start / BLOCK_WORDS, start % BLOCK_WORDS);
        let blocks = &mut self.blocks[..(skipped + out.len()).div_ceil(BLOCK_WORDS)];
        let (words, sums) = (&mut self.words[..out.len()], &mut self.sums[..out.len()]);
        sums.fill(0);
        for source in sources {
            blocks.iter_mut().enumerate().for_each(|(i, block)| *block = source.counter((first_block + i) as u64));
            source.cipher.encrypt_blocks(Array::cast_slice_from_core_mut(blocks));
            to_words(&blocks.as_flattened()[4 * skipped..], words, |i| source.again(start + i));
            hook.apply(source.pair, source.stream, start, words);
            accumulate(sums, source.weight, words);
        }
        reduce(sums, out);
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.blocks.fill([0; _]);
        self.words.fill(0);
        self.sums.fill(0);
        zeroize::optimization_barrier(self);
    }
}
