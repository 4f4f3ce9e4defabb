//! Field arithmetic on long lists.

use p3_field::{PackedValue, PrimeCharacteristicRing};
use qm_primitives::Word;
use rayon::prelude::*;

use crate::shares::{GRAIN_WORDS, Packed};

/// Each product waits for the one before, so this many vectors are taken side by side.
const VECTORS: usize = 4;

/// It reads them all, which is quicker than stopping at the first.
pub(super) fn has_zero(words: &[Word]) -> bool {
    words.iter().fold(false, |found, &word| found | (word == Word::ZERO))
}

/// Raises each word to the power `(p - 3) / 4`, which takes a square to the inverse of one of its roots.
pub(super) fn inverse_roots(squares: &mut [Word]) {
    squares.par_chunks_mut(GRAIN_WORDS).for_each(|squares| {
        let (whole, rest) = squares.split_at_mut(squares.len() - squares.len() % (VECTORS * Packed::WIDTH));
        Packed::pack_slice_mut(whole).as_chunks_mut::<VECTORS>().0.iter_mut().for_each(|it| *it = inverse_root(*it));
        rest.iter_mut().for_each(|square| [*square] = inverse_root([*square]));
    });
}

/// The exponent is 29 ones, and `onesN` is the power with N of them.
fn inverse_root<R: PrimeCharacteristicRing + Copy, const N: usize>(x: [R; N]) -> [R; N] {
    let append = |mut high: [R; N], bits: usize, low: [R; N]| {
        (0..bits).for_each(|_| high.iter_mut().for_each(|high| *high = high.square()));
        high.iter_mut().zip(low).for_each(|(high, low)| *high *= low);
        high
    };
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
