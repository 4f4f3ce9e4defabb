//! Turning the pairs' words into a share.
//!
//! The weights are small integers over one denominator. So a share is summed in 64 bits, and reduced once.

use qm_primitives::{MODULUS, NodeId, Word};

use crate::{Pair, PairSet};

/// A multiple of `a * b` for any two points `a` and `b`.
const DENOMINATOR: i64 = 2520;
const OVER_DENOMINATOR: u64 = 321_270_371;

/// The point at which shares are taken, and each held pair's weight there.
#[derive(Clone)]
pub(crate) struct Seat {
    pub x: i32,
    /// Each is below 2^16 in size.
    pub weights: Vec<(Pair, i32)>,
}

impl Seat {
    pub fn of(node: NodeId) -> Self {
        Self::new(node.index() as i64 + 1, PairSet::held_by(node))
    }

    /// The point of the secret itself, for a party that holds all 21 keys.
    pub fn secret() -> Self {
        Self::new(0, PairSet::ALL)
    }

    fn new(x: i64, pairs: PairSet) -> Self {
        let weight = |pair: Pair| {
            let [a, b] = pair.seats().map(|seat| seat as i64 + 1);
            (pair, ((x - a) * (x - b) * (DENOMINATOR / (a * b))) as i32)
        };
        Self { x: x as i32, weights: pairs.iter().map(weight).collect() }
    }
}

pub(super) fn accumulate(sums: &mut [i64], weight: i32, words: &[u32]) {
    for (sum, &word) in sums.iter_mut().zip(words) {
        *sum = sum.wrapping_add(i64::from(weight).wrapping_mul(i64::from(word as i32)));
    }
}

/// Divides sums, each below 2^60 in size, by the denominator.
pub(super) fn reduce(sums: &[i64], out: &mut [Word]) {
    let fold = |x: u64| (x & u64::from(MODULUS)) + (x >> 31);
    for (out, &sum) in out.iter_mut().zip(sums) {
        let positive = (sum + (i64::from(MODULUS) << 30)) as u64;
        let scaled = u64::from(fold(fold(positive)) as u32) * OVER_DENOMINATOR;
        *out = Word::new(fold(fold(scaled)) as u32);
    }
}

#[cfg(test)]
mod tests {
    use p3_field::PrimeCharacteristicRing;

    use super::*;

    #[test]
    fn the_largest_sums_reduce_exactly() {
        let sums = [0, 1, -1, 2520, i64::from(MODULUS), (1 << 60) - 1, 1 - (1 << 60)];
        let mut out = [Word::ZERO; 7];
        reduce(&sums, &mut out);
        assert_eq!(out.map(|word| word * Word::from_i64(DENOMINATOR)), sums.map(Word::from_i64));
    }
}
