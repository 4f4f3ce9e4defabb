//! All the powers of a secret, from those of its mask.

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;

use crate::{Known, Map, TensorId, kernel};

/// For `x[n, i]` and an opened gate `c[i]`: `out[k, i] += sum(choose(k, n) * c[i]^(k - n) * x[n, i])`.
///
/// If `x` holds the powers of some `y`, that gives the powers of `c + y`. It is worked out as Pascal's triangle is.
#[derive(Debug)]
pub(crate) struct Binomials {
    pub gate: TensorId,
}

impl Binomials {
    fn add(&self, known: &dyn Known, transposed: bool, x: &[Word], out: &mut [Word]) {
        let mut words = x.to_vec();
        shift(known.opened(self.gate), transposed, &mut words);
        kernel::add_scaled(Word::ONE, &words, out);
        super::wipe(words);
    }
}

/// The map in place. Each step adds `c` times a row to its neighbour, which is the next row unless it is `transposed`.
pub(super) fn shift(c: &[Word], transposed: bool, words: &mut [Word]) {
    let (columns, rows) = (c.len(), words.len() / c.len());
    let mut step = |row: usize| {
        let (lower, upper) = words[(row - 1) * columns..][..2 * columns].split_at_mut(columns);
        let (from, to) = if transposed { (upper, lower) } else { (lower, upper) };
        kernel::add_entrywise(c, from, to);
    };
    let steps = (1..rows).flat_map(|first| (first..rows).rev());
    if transposed { steps.rev().for_each(&mut step) } else { steps.for_each(&mut step) }
}

impl Map for Binomials {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        self.add(known, false, x, out);
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.add(known, true, weights, out);
    }
}
