//! Running sums.

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;

use crate::{Known, Map, kernel};

/// For a tensor `[.., len, inner]`: along `len`, the sum of the entries strictly before each one, or strictly after.
#[derive(Debug)]
pub(crate) struct Prefix {
    pub len: usize,
    pub inner: usize,
    pub after: bool,
}

impl Prefix {
    fn add(&self, after: bool, x: &[Word], out: &mut [Word]) {
        let (len, inner) = (self.len, self.inner);
        let places = (0..len).map(|i| if after { len - 1 - i } else { i });
        let mut sums = Word::zero_vec(inner);
        for (x, out) in x.chunks_exact(len * inner).zip(out.chunks_exact_mut(len * inner)) {
            if inner == 1 {
                let mut sum = Word::ZERO;
                for i in places.clone() {
                    out[i] += sum;
                    sum += x[i];
                }
            } else {
                sums.fill(Word::ZERO);
                for i in places.clone() {
                    kernel::add_scaled(Word::ONE, &sums, &mut out[i * inner..][..inner]);
                    kernel::add_scaled(Word::ONE, &x[i * inner..][..inner], &mut sums);
                }
            }
        }
    }
}

impl Map for Prefix {
    fn is_fixed(&self) -> bool {
        true
    }

    fn add_image(&self, _: &dyn Known, x: &[Word], out: &mut [Word]) {
        self.add(self.after, x, out);
    }

    fn add_transposed(&self, _: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.add(!self.after, weights, out);
    }
}
