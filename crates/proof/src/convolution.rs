//! The inner products of eight lists with eight others, summed along each diagonal.
//!
//! That is a product of two polynomials. Karatsuba's rule, used three times, makes it 27 inner products in place of 64.
//! Each side's 27 sums of lists are worked out once, a few words at a time, and serve every plane of the other side.

use std::array;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_primitives::vectors::{LANES, LINE_WORDS, U32s, U64s, prefetch};
use qm_primitives::{MODULUS, Word};
use wide::bytemuck::cast;

/// This many lists of each side are crossed at once.
pub const CROSSED: usize = 8;
/// The words of each list that are taken at once.
pub const STEP: usize = VECTORS * LANES;

/// A folded sum has room for this many products.
const VECTORS: usize = 4;
const POINTS: usize = 27;

/// They are equally long: a multiple of [`STEP`].
pub type Lists<'a> = [&'a [Word]; CROSSED];

type Diagonals = [Word; 2 * CROSSED - 1];

/// One step of each of the sums of lists, below the modulus.
type Points = [U32s; POINTS * VECTORS];

/// For each of `right`, and then each of `left`: `out[i + CROSSED - 1 - j] = sum(<left[i], right[j]>)`.
pub fn convolve(left: &[Lists], right: &[Lists]) -> Vec<Diagonals> {
    let (Some(first), false) = (left.first(), right.is_empty()) else { return Vec::new() };
    let mut points = vec![[U32s::ZERO; _]; left.len() + 1];
    let mut sums = vec![[U64s::ZERO; POINTS]; left.len() * right.len()];
    let (of_right, of_left) = points.split_at_mut(1);
    for start in (0..first[0].len()).step_by(STEP) {
        left.iter().zip(&mut *of_left).for_each(|(lists, points)| evaluate(lists, start, points));
        for (lists, sums) in right.iter().zip(sums.chunks_exact_mut(left.len())) {
            evaluate(&array::from_fn(|j| lists[CROSSED - 1 - j]), start, &mut of_right[0]);
            add_products(of_left, &of_right[0], sums);
        }
    }
    let out = sums.iter().map(|sums| interpolate(&sums.map(|sum| Word::from_u64(fold(sum).reduce_add())))).collect();
    points.as_flattened_mut().fill(U32s::ZERO);
    sums.as_flattened_mut().fill(U64s::ZERO);
    zeroize::optimization_barrier(&(points.as_slice(), sums.as_slice()));
    out
}

/// Each of a point's three digits takes the low half of the lists, the sum of the halves, or the high half.
#[inline(never)]
fn evaluate(lists: &Lists, start: usize, points: &mut Points) {
    #[inline(always)]
    fn three(low: U32s, high: U32s) -> [U32s; 3] {
        [low, (low + high).min(low + high - U32s::splat(MODULUS)), high]
    }
    let mut steps = [&[[Word::ZERO; LANES]; VECTORS]; CROSSED];
    steps.iter_mut().zip(lists).for_each(|(step, list)| *step = &list[start..].as_chunks().0.as_chunks().0[0]);
    for at in 0..VECTORS {
        if (at * LANES).is_multiple_of(LINE_WORDS) {
            lists.iter().for_each(|list| prefetch(list, start + 2 * STEP + at * LANES));
        }
        let mut x = [U32s::ZERO; CROSSED];
        for (x, step) in x.iter_mut().zip(steps) {
            *x = U32s::from(array::from_fn(|lane| step[at][lane].as_canonical_u32()));
        }
        let fours = [three(x[0], x[4]), three(x[1], x[5]), three(x[2], x[6]), three(x[3], x[7])];
        for a in 0..3 {
            let twos = [three(fours[0][a], fours[2][a]), three(fours[1][a], fours[3][a])];
            for b in 0..3 {
                for (c, sum) in three(twos[0][b], twos[1][b]).into_iter().enumerate() {
                    points[(9 * a + 3 * b + c) * VECTORS + at] = sum;
                }
            }
        }
    }
}

/// Adds each point's products to its sum, for each of `left`.
#[inline(never)]
fn add_products(left: &[Points], right: &Points, sums: &mut [[U64s; POINTS]]) {
    /// A point's even words and then its odd ones, in 64-bit lanes.
    #[inline(always)]
    fn halves(points: &Points, point: usize) -> [[U64s; VECTORS]; 2] {
        let [mut even, mut odd] = [[U64s::ZERO; VECTORS]; 2];
        for at in 0..VECTORS {
            let pairs: U64s = cast(points[point * VECTORS + at]);
            (even[at], odd[at]) = (pairs & U64s::splat(u32::MAX.into()), pairs >> 32u32);
        }
        [even, odd]
    }
    for point in 0..POINTS {
        let right = halves(right, point);
        for (left, sums) in left.iter().zip(&mut *sums) {
            let mut sum = sums[point];
            for (left, right) in halves(left, point).iter().zip(&right) {
                left.iter().zip(right).for_each(|(&a, &b)| sum += a * b);
                sum = fold(sum);
            }
            sums[point] = sum;
        }
    }
}

/// A congruent number below 2^34.
#[inline(always)]
fn fold(sum: U64s) -> U64s {
    (sum & U64s::splat(MODULUS.into())) + (sum >> 31u32)
}

/// The coefficients of a product, from its values at 3, 9 or 27 points.
fn interpolate(values: &[Word]) -> Diagonals {
    let (mut out, third) = (Diagonals::default(), values.len() / 3);
    if let &[low, both, high] = values {
        out[..3].copy_from_slice(&[low, both - low - high, high]);
        return out;
    }
    let [low, both, high] = array::from_fn(|i| interpolate(&values[i * third..][..third]));
    let half = 1 << third.ilog(3);
    for k in 0..2 * half - 1 {
        out[k] += low[k];
        out[k + half] += both[k] - low[k] - high[k];
        out[k + 2 * half] += high[k];
    }
    out
}
