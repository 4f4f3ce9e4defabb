//! Turning the pairs' words into a share.
//!
//! The weights are small integers over one denominator. So a share is summed in 64 bits, and reduced once.

use qm_primitives::vectors::{LANES, U32s, U64s};
use qm_primitives::{MODULUS, NodeId, NodeSet, Word};
use wide::bytemuck::cast;

use super::source::BLOCK_WORDS;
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

/// A weight, in the form in which it multiplies draws.
#[derive(Clone, Copy)]
pub(super) struct Weight {
    size: U32s,
    /// 31 ones if it is negative, as flipping a word's bits negates it.
    flip: U32s,
}

impl Weight {
    #[inline(always)]
    pub fn new(weight: i32) -> Self {
        Self::by_block([weight; _])
    }

    /// One for each block of a vector.
    #[inline(always)]
    pub fn by_block(weights: [i32; LANES / BLOCK_WORDS]) -> Self {
        let (mut size, mut flip) = ([0; LANES], [0; LANES]);
        for lane in 0..LANES {
            let weight = weights[lane / BLOCK_WORDS];
            (size[lane], flip[lane]) = (weight.unsigned_abs(), (weight >> 31) as u32 & MODULUS);
        }
        Self { size: size.into(), flip: flip.into() }
    }

    /// Adds the weight times each of these numbers of 31 bits, by turns to `even` and `odd`.
    #[inline(always)]
    pub fn accumulate(self, [even, odd]: &mut [U64s; 2], words: U32s) {
        let words: U64s = cast(words ^ self.flip);
        let size = low_half(cast(self.size));
        (*even, *odd) = (*even + low_half(words) * size, *odd + (words >> 32) * size);
    }
}

/// Divides sums, each below 2^60, by the denominator.
#[inline(always)]
pub(super) fn reduce(sums: [U64s; 2]) -> [Word; LANES] {
    let fold = |x: U64s| (x & U64s::splat(MODULUS.into())) + (x >> 31);
    let divide = |sum: U64s| fold(fold(low_half(fold(sum)) * U64s::splat(OVER_DENOMINATOR)));
    let words = cast::<U64s, [u32; LANES]>(divide(sums[0]) | divide(sums[1]) << 32);
    // The mask changes nothing. It shows the compiler that the check cannot fail.
    std::array::from_fn(|i| Word::new_checked(words[i] & MODULUS).unwrap_or_default())
}

#[inline(always)]
fn low_half(numbers: U64s) -> U64s {
    numbers & U64s::splat(u32::MAX.into())
}

#[cfg(test)]
mod tests {
    use p3_field::PrimeCharacteristicRing;

    use super::*;

    #[test]
    fn the_largest_sums_reduce_exactly() {
        for sum in [0, 1, 2520, u64::from(MODULUS), (1 << 60) - 1] {
            let words = reduce([sum, sum / 2].map(U64s::splat)).map(|word| word * Word::from_i64(DENOMINATOR));
            assert_eq!(words, [[sum, sum / 2].map(Word::from_u64); LANES / 2].as_flattened());
        }
    }
}
