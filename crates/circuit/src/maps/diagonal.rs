//! Maps that scale each column by a word of its own.

use qm_primitives::Word;

use crate::{Known, Map, TensorId, kernel};

/// Multiplies each row of the source, entry by entry, by one list of words.
#[derive(Debug)]
pub enum Diagonal {
    /// The same list in every run, which leaves an early secret early.
    Fixed(Vec<Word>),
    /// The public input with this index.
    Public(usize),
    /// The words of an opened gate.
    Opened(TensorId),
}

impl Map for Diagonal {
    fn is_fixed(&self) -> bool {
        matches!(self, Self::Fixed(_))
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        let words = match self {
            Self::Fixed(words) => words,
            Self::Public(index) => known.public(*index),
            Self::Opened(gate) => known.opened(*gate),
        };
        let rows = x.chunks_exact(words.len()).zip(out.chunks_exact_mut(words.len()));
        rows.for_each(|(x, out)| kernel::add_entrywise(words, x, out));
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.add_image(known, weights, out);
    }
}
