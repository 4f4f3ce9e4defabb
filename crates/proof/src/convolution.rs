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

/// The inner products at each point, so far, of one pair of planes.
#[derive(Clone)]
pub struct Sums([U64s; POINTS]);

impl Sums {
    pub const ZERO: Self = Self([U64s::ZERO; POINTS]);

    /// `out[i + CROSSED - 1 - j] = sum(<left[i], right[j]>)`.
    pub fn diagonals(&self) -> Diagonals {
        interpolate(&self.0.map(|sum| Word::from_u64(fold(sum).reduce_add())))
    }
}

impl Drop for Sums {
    fn drop(&mut self) {
        self.0.fill(U64s::ZERO);
        zeroize::optimization_barrier(&self.0);
    }
}

/// Adds the products of each of `left` and each of `right` to the sums at `place(i, j)`.
pub fn convolve(left: &[Lists], right: &[Lists], sums: &mut [Sums], place: impl Fn(usize, usize) -> usize) {
    let (Some(first), false) = (left.first(), right.is_empty()) else { return };
    let reversed = right.iter().map(|lists| array::from_fn(|j| lists[CROSSED - 1 - j]));
    let lists = Vec::from_iter(left.iter().copied().chain(reversed));
    // Each plane of the side that has fewer is split into halves once, for all of the other's.
    let (mut points, is_left_fewer) = (vec![[U32s::ZERO; _]; lists.len()], left.len() < right.len());
    let [few, many] = if is_left_fewer { [left, right] } else { [right, left] }.map(<[_]>::len);
    let place = |at: usize| if is_left_fewer { place(at / many, at % many) } else { place(at % many, at / many) };
    let places = Vec::from_iter((0..few * many).map(place));
    for start in (0..first[0].len()).step_by(STEP) {
        lists.iter().zip(&mut points).for_each(|(lists, points)| evaluate(lists, start, points));
        let (left, right) = points.split_at(left.len());
        let (few, others) = if is_left_fewer { (left, right) } else { (right, left) };
        few.iter().zip(places.chunks_exact(many)).for_each(|(one, places)| add_products(others, one, sums, places));
    }
    points.as_flattened_mut().fill(U32s::ZERO);
    zeroize::optimization_barrier(points.as_slice());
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
fn add_products(left: &[Points], right: &Points, sums: &mut [Sums], places: &[usize]) {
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
        for (left, &place) in left.iter().zip(places) {
            let sums = &mut sums[place].0;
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
