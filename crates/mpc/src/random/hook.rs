//! The names of pseudorandom streams, and the way in for tests that must force a word. Without the `testing` feature
//! there is no way in.

use crate::{JobId, Label, PairSet};

/// One list of pseudorandom words. Each pair's key gives its own version of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stream {
    /// What [`Prss::random`](crate::Prss::random) shares.
    Random(JobId, Label),
    /// One of the two lists, 1 and 2, that make [`Prss::zero`](crate::Prss::zero). The three pairs on a line
    /// of that plane have one version of it between them.
    Zero(JobId, Label, u8),
    /// A party's pad for a slot.
    Pad {
        /// The party's number.
        party: usize,
        /// The slot's number.
        slot: u64,
    },
    /// A party's fingerprint blinder on a tape, followed by its outcome masks.
    Outcome {
        /// The party's number.
        party: usize,
        /// The job that made the tape.
        tape: JobId,
    },
}

/// Takes a pair, a stream, a position in it and the word there, and gives the word to use in its place.
#[cfg(feature = "testing")]
pub type Tweak =
    std::sync::Arc<dyn Fn(crate::Pair, Stream, usize, qm_primitives::Word) -> qm_primitives::Word + Send + Sync>;

#[derive(Clone, Default)]
pub(crate) struct Hook(#[cfg(feature = "testing")] pub Option<Tweak>);

impl Hook {
    pub fn is_set(&self) -> bool {
        #[cfg(feature = "testing")]
        return self.0.is_some();
        #[cfg(not(feature = "testing"))]
        false
    }

    #[cfg(not(feature = "testing"))]
    pub fn apply(&self, _: PairSet, _: Stream, _start: usize, _draws: &mut [[u8; 4]]) {}

    #[cfg(feature = "testing")]
    #[inline]
    pub fn apply(&self, pairs: PairSet, stream: Stream, start: usize, draws: &mut [[u8; 4]]) {
        use p3_field::PrimeField32;
        if let Some(tweak) = &self.0 {
            for (index, draw) in (start..).zip(draws) {
                let word = qm_primitives::Word::new(u32::from_le_bytes(*draw) & qm_primitives::MODULUS);
                *draw = pairs
                    .iter()
                    .fold(word, |word, pair| tweak(pair, stream, index, word))
                    .as_canonical_u32()
                    .to_le_bytes();
            }
        }
    }
}
