//! Field arithmetic on long lists.

use p3_field::{PackedValue, PrimeCharacteristicRing};
use qm_primitives::Word;
use rayon::prelude::*;

use crate::shares::{GRAIN_WORDS, Packed};

/// Raises each word to the power `(p - 3) / 4`, which takes a square to the inverse of one of its roots.
pub(super) fn inverse_roots(squares: &mut [Word]) {
    squares.par_chunks_mut(GRAIN_WORDS).for_each(|squares| {
        let (packed, rest) = Packed::pack_slice_with_suffix_mut(squares);
        packed.iter_mut().for_each(|square| *square = inverse_root(*square));
        rest.iter_mut().for_each(|square| *square = inverse_root(*square));
    });
}

/// The exponent is 29 ones, and `onesN` is the power with N of them.
fn inverse_root<R: PrimeCharacteristicRing + Copy>(x: R) -> R {
    let append = |high: R, bits: usize, low: R| high.exp_power_of_2(bits) * low;
    let ones3 = append(append(x, 1, x), 1, x);
    let ones7 = append(append(ones3, 3, ones3), 1, x);
    let ones14 = append(ones7, 7, ones7);
    append(append(ones14, 14, ones14), 1, x)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_times_the_inverse_root_of_its_square_is_a_sign() {
        let words = Vec::from_iter((1..100).map(|i| Word::new(i * 21_474_836)));
        let mut roots = Vec::from_iter(words.iter().map(Word::square));
        inverse_roots(&mut roots);
        assert!(words.iter().zip(roots).all(|(&word, root)| (word * root).square() == Word::ONE));
    }
}
