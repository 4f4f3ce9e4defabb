//! Turning the pairs' words into a share.
//!
//! The weights are small integers over one denominator. So a share is summed in 64 bits, and reduced once.

use qm_primitives::{MODULUS, NodeId, NodeSet, Word};
use wide::{i64x8, u64x8};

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

    /// The weight here of the quartic that vanishes at zero and on three nodes.
    pub fn zero_weight(&self, line: NodeSet) -> i32 {
        line.iter().map(|node| self.x - (node.index() as i32 + 1)).product::<i32>() * self.x * DENOMINATOR as i32
    }

    fn new(x: i64, pairs: PairSet) -> Self {
        let weight = |pair: Pair| {
            let [a, b] = pair.seats().map(|seat| seat as i64 + 1);
            (pair, ((x - a) * (x - b) * (DENOMINATOR / (a * b))) as i32)
        };
        Self { x: x as i32, weights: pairs.iter().map(weight).collect() }
    }
}

/// Adds `weight` times the low 31 bits of each draw, by turns to `even` and `odd`.
#[inline(always)]
pub(super) fn accumulate([even, odd]: &mut [i64x8; 2], weight: i32, draws: u64x8) {
    let weigh = |bits: u64x8| i64x8::splat(weight.into()) * (bits & u64x8::splat(MODULUS.into())).cast_signed();
    (*even, *odd) = (*even + weigh(draws), *odd + weigh(draws >> 32));
}

/// Divides sums, each below 2^60 in size, by the denominator.
#[inline(always)]
pub(super) fn reduce(sums: [i64x8; 2]) -> [Word; 16] {
    let modulus = u64x8::splat(MODULUS.into());
    let fold = |x: u64x8| (x & modulus) + (x >> 31);
    let divide = |sum: i64x8| {
        let positive = sum.cast_unsigned() + (modulus << 30);
        fold(fold((fold(fold(positive)) & u64x8::splat(u32::MAX.into())) * u64x8::splat(OVER_DENOMINATOR)))
    };
    let words = wide::bytemuck::cast::<u64x8, [u32; 16]>(divide(sums[0]) | divide(sums[1]) << 32);
    // The mask changes nothing. It shows the compiler that the check cannot fail.
    std::array::from_fn(|i| Word::new_checked(words[i] & MODULUS).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use p3_field::PrimeCharacteristicRing;

    use super::*;

    #[test]
    fn the_largest_sums_reduce_exactly() {
        let sums = [0, 1, -1, 2520, i64::from(MODULUS), (1 << 60) - 1, 1 - (1 << 60)];
        for sum in sums {
            let words = reduce([sum, -sum].map(i64x8::splat)).map(|word| word * Word::from_i64(DENOMINATOR));
            assert_eq!(words, [[sum, -sum].map(Word::from_i64); 8].as_flattened());
        }
    }
}
