//! Vectors over the extension field.
//!
//! A vector is kept as four planes of words, one for each coordinate. Every operation is then a few dot products or
//! linear combinations of words, which the processor does many at a time. A plane may be short, or empty: the rest of
//! it is zero. So a vector of plain words is just one plane, and costs a quarter as much.

use std::array;
use std::ops::Range;

use p3_field::{BasedVectorSpace, Field, PackedField, PackedValue, PrimeCharacteristicRing};
use qm_circuit::kernel::add_scaled;
use qm_circuit::lanes::{Weight, vector_at, weight, weighted_sums};
use qm_primitives::vectors::{LINE_WORDS, prefetch};
use qm_primitives::{Word, Words};
use rayon::prelude::*;

/// The field of the challenges, which has about 2^124 elements.
pub type Ext = p3_mersenne_31::QM31;

/// As many words as one instruction works on.
pub type Lanes = <Word as Field>::Packing;

/// The words in one element of [`Ext`].
pub const DEGREE: usize = 4;

/// Work is cut into stripes of this many entries, so that its operands stay in the cache.
pub const STRIPE: usize = 2048;

/// The fewest entries that are worth another thread. To wake one, and for it to fall asleep again, takes as long.
pub const TASK_ENTRIES: usize = 16 * STRIPE;

/// This many planes are read side by side, and summed before they are reduced.
const GROUP: usize = 16;
/// They are fetched this many vectors ahead.
const AHEAD: usize = 4 * LINE_WORDS / Lanes::WIDTH;

/// A borrowed vector.
#[derive(Clone, Copy, Default)]
pub struct View<'a>(pub [&'a [Word]; DEGREE]);

/// A part of a vector that can be written to. Its planes are equally long.
pub type ViewMut<'a> = [&'a mut [Word]; DEGREE];

/// An owned vector.
#[derive(Clone, Default, Hash)]
pub struct Vector(pub [Vec<Word>; DEGREE]);

/// The coordinates of `x`.
pub fn coordinates(x: Ext) -> [Word; DEGREE] {
    array::from_fn(|c| x.as_basis_coefficients_slice()[c])
}

/// The element with these coordinates.
pub fn element(coordinate: impl FnMut(usize) -> Word) -> Ext {
    Ext::from_basis_coefficients_fn(coordinate)
}

/// The element whose coordinate `c` is one, and whose others are zero.
pub fn basis(c: usize) -> Ext {
    element(|i| Word::from_bool(i == c))
}

/// Writes elements out as words, one element after another.
pub fn flatten(elements: impl IntoIterator<Item = Ext>) -> Vec<Word> {
    elements.into_iter().flat_map(coordinates).collect()
}

/// The reverse of [`flatten`].
pub fn elements(words: &[Word]) -> impl ExactSizeIterator<Item = Ext> {
    words.as_chunks::<DEGREE>().0.iter().map(|x| element(|c| x[c]))
}

impl<'a> From<&'a [Word]> for View<'a> {
    fn from(words: &'a [Word]) -> Self {
        Self([words, &[], &[], &[]])
    }
}

impl<'a> View<'a> {
    /// Reads `words` as four equal planes, one after another.
    pub fn of_planes(words: &'a [Word]) -> Self {
        let len = words.len() / DEGREE;
        Self(array::from_fn(|c| &words[c * len..][..len]))
    }

    /// The length of the longest plane.
    pub fn len(self) -> usize {
        self.0.iter().map(|plane| plane.len()).max().unwrap_or(0)
    }

    /// The entry at `index`.
    pub fn get(self, index: usize) -> Ext {
        element(|c| self.0[c].get(index).copied().unwrap_or_default())
    }

    /// The entries in `range`.
    pub fn slice(self, range: Range<usize>) -> Self {
        Self(self.0.map(|plane| &plane[range.start.min(plane.len())..range.end.min(plane.len())]))
    }

    /// Cuts the vector into tiles of `width` entries.
    pub fn tiles(self, width: usize) -> impl Iterator<Item = Self> {
        (0..self.len()).step_by(width).map(move |start| self.slice(start..start + width))
    }

    /// The inner product, on one thread.
    pub fn dot(self, other: View) -> Ext {
        let used = self.0.iter().enumerate().filter(|(_, plane)| !plane.is_empty());
        used.map(|(c, plane)| basis(c) * element(|d| dot(plane, other.0[d]))).sum()
    }

    /// The inner product, on many threads.
    pub fn par_dot(self, other: View) -> Ext {
        let stripes =
            (0..self.len().min(other.len()).div_ceil(STRIPE)).into_par_iter().with_min_len(TASK_ENTRIES / STRIPE);
        stripes.map(|i| i * STRIPE..(i + 1) * STRIPE).map(|at| self.slice(at.clone()).dot(other.slice(at))).sum()
    }
}

impl From<Vec<Word>> for Vector {
    fn from(words: Vec<Word>) -> Self {
        Self([words, Vec::new(), Vec::new(), Vec::new()])
    }
}

impl FromIterator<Ext> for Vector {
    fn from_iter<I: IntoIterator<Item = Ext>>(entries: I) -> Self {
        let mut vector = Self::default();
        for entry in entries {
            vector.0.iter_mut().zip(coordinates(entry)).for_each(|(plane, word)| plane.push(word));
        }
        vector
    }
}

impl Vector {
    /// `len` zeros.
    pub fn zero(len: usize) -> Self {
        let mut vector = Self::default();
        vector.par_planes(len).for_each(|plane| *plane = Word::zero_vec(len));
        vector
    }

    /// `len` entries, of which `add` is given each chunk of `size`, with its number, as zeros.
    pub fn by_chunks(len: usize, size: usize, add: impl Fn(usize, ViewMut) + Sync) -> Self {
        if rayon::current_num_threads() > 1 && len >= 2 * TASK_ENTRIES {
            let mut vector = Self::zero(len);
            par_chunks(vector.view_mut(), size).enumerate().for_each(|(i, out)| add(i, out));
            return vector;
        }
        // One thread can clear each chunk when it comes to it, which saves a pass over memory.
        let mut vector = Self(array::from_fn(|_| Vec::with_capacity(len)));
        for (i, start) in (0..len).step_by(size).enumerate() {
            let end = len.min(start + size);
            vector.0.iter_mut().for_each(|plane| plane.resize(end, Word::ZERO));
            add(i, vector.slice_mut(start..end));
        }
        vector
    }

    /// The planes, for a thread each if `len` entries are worth that.
    pub fn par_planes(&mut self, len: usize) -> impl IndexedParallelIterator<Item = &mut Vec<Word>> {
        self.0.par_iter_mut().with_min_len(planes_a_task(len))
    }

    /// Borrows it.
    pub fn view(&self) -> View<'_> {
        View(self.0.each_ref().map(Vec::as_slice))
    }

    /// Borrows the entries in `range`, to write to them.
    pub fn slice_mut(&mut self, range: Range<usize>) -> ViewMut<'_> {
        self.0.each_mut().map(|plane| &mut plane[range.clone()])
    }

    /// Borrows all of it, to write to it.
    pub fn view_mut(&mut self) -> ViewMut<'_> {
        self.0.each_mut().map(Vec::as_mut_slice)
    }

    /// Overwrites shares that are no longer needed.
    pub fn wipe(&mut self) {
        self.par_planes(self.view().len()).for_each(|plane| wipe(plane));
    }

    /// The planes one after another, as [`View::of_planes`] reads them.
    pub fn to_words(&self) -> Words {
        self.0.concat().into()
    }

    /// `sum(weights[i] * vectors[i])`, which has `len` entries.
    pub fn combination(len: usize, weights: &[Ext], vectors: &[View]) -> Self {
        let mut sum = Self::zero(len);
        par_chunks(sum.view_mut(), STRIPE).enumerate().for_each(|(i, out)| {
            let stripes = vectors.iter().map(|vector| vector.slice(i * STRIPE..(i + 1) * STRIPE));
            add_combination(out, weights.iter().copied().zip(stripes));
        });
        sum
    }
}

/// The fewest planes of `len` entries that are worth handing to another thread.
pub fn planes_a_task(len: usize) -> usize {
    if len < 2 * TASK_ENTRIES { DEGREE } else { 1 }
}

/// `out += other`.
pub fn add(out: ViewMut, other: View) {
    update(out, other, |a, b| a + b, |a, b| a + b);
}

/// `out -= other`.
pub fn subtract(out: ViewMut, other: View) {
    update(out, other, |a, b| a - b, |a, b| a - b);
}

fn update(out: ViewMut, other: View, lanes: impl Fn(Lanes, Lanes) -> Lanes + Sync, one: fn(Word, Word) -> Word) {
    par_chunks(out, 4 * STRIPE).enumerate().for_each(|(i, planes)| {
        for (plane, other) in planes.into_iter().zip(other.slice(i * 4 * STRIPE..usize::MAX).0) {
            update_plane(plane, other, &lanes, one);
        }
    });
}

/// `out[i] = with(out[i], other[i])`, as far as the shorter goes. The same function is given for lanes and for one
/// word.
pub fn update_plane(
    out: &mut [Word],
    other: &[Word],
    lanes: impl Fn(Lanes, Lanes) -> Lanes,
    one: fn(Word, Word) -> Word,
) {
    let len = out.len().min(other.len());
    let ((out, out_rest), (other, rest)) =
        (Lanes::pack_slice_with_suffix_mut(&mut out[..len]), Lanes::pack_slice_with_suffix(&other[..len]));
    out.iter_mut().zip(other).for_each(|(a, &b)| *a = lanes(*a, b));
    out_rest.iter_mut().zip(rest).for_each(|(a, &b)| *a = one(*a, b));
}

/// Overwrites shares that are no longer needed.
pub fn wipe<T: PrimeCharacteristicRing>(shares: &mut [T]) {
    shares.fill(T::ZERO);
    zeroize::optimization_barrier(shares);
}

/// Cuts `out` into chunks of `size` entries, for many threads to fill.
pub fn par_chunks(out: ViewMut<'_>, size: usize) -> impl IndexedParallelIterator<Item = ViewMut<'_>> {
    let [a, b, c, d] = out.map(|plane| plane.par_chunks_mut(size));
    (a, b, c, d).into_par_iter().map(Into::into).with_min_len(TASK_ENTRIES.div_ceil(size))
}

/// The inner product of two lists of words, as far as the shorter goes.
pub fn dot(a: &[Word], b: &[Word]) -> Word {
    /// Products that are summed before the sum is reduced.
    const RUN: usize = 8;
    let len = a.len().min(b.len());
    if len == 0 {
        return Word::ZERO;
    }
    let ((a, a_rest), (b, b_rest)) =
        (Lanes::pack_slice_with_suffix(&a[..len]), Lanes::pack_slice_with_suffix(&b[..len]));
    let ((a_runs, a), (b_runs, b)) = (a.as_chunks::<RUN>(), b.as_chunks::<RUN>());
    let runs = a_runs.iter().zip(b_runs).fold(Lanes::ZERO, |sum, (a, b)| sum + Lanes::dot_product(a, b));
    let lanes = a.iter().zip(b).fold(runs, |sum, (&a, &b)| sum + a * b);
    lanes.as_slice().iter().copied().sum::<Word>() + a_rest.iter().zip(b_rest).map(|(&a, &b)| a * b).sum::<Word>()
}

/// `out += sum(weight * vector)`. No vector may be longer than `out`.
pub fn add_combination<'a>(mut out: ViewMut, terms: impl IntoIterator<Item = (Ext, View<'a>)>) {
    let (len, mut whole) = (out[0].len(), Terms::new());
    for (factor, vector) in terms {
        for (plane, multiple) in vector.0.into_iter().zip(multiples(factor)).filter(|(plane, _)| !plane.is_empty()) {
            if plane.len() == len {
                whole.push(&mut out, plane, multiple);
            } else {
                out.iter_mut().zip(multiple).for_each(|(out, word)| add_scaled(word, plane, &mut out[..plane.len()]));
            }
        }
    }
    whole.add_to(&mut out);
}

/// Terms of a sum of vectors, whose planes are all of one length.
pub struct Terms<'a> {
    weights: [[Weight; GROUP]; DEGREE],
    planes: [&'a [Word]; GROUP],
    count: usize,
}

impl<'a> Terms<'a> {
    /// None yet.
    pub fn new() -> Self {
        Self { weights: [[Weight::default(); GROUP]; DEGREE], planes: [&[]; GROUP], count: 0 }
    }

    /// Takes one plane, and the coordinates of what it is multiplied by. If there is no room, `out` takes the others.
    #[inline(always)]
    pub fn push(&mut self, out: &mut ViewMut, plane: &'a [Word], multiple: [Word; DEGREE]) {
        if self.count == GROUP {
            self.add_to(out);
        }
        self.weights.iter_mut().zip(multiple).for_each(|(weights, word)| weights[self.count] = weight(word));
        (self.planes[self.count], self.count) = (plane, self.count + 1);
    }

    /// Adds the terms to `out`, which is as long as they are, and forgets them.
    pub fn add_to(&mut self, out: &mut ViewMut) {
        let (len, planes) = (out[0].len(), &self.planes[..std::mem::take(&mut self.count)]);
        if planes.is_empty() {
            return;
        }
        let (whole, weights) =
            (len - len % Lanes::WIDTH, array::from_fn::<_, DEGREE, _>(|c| &self.weights[c][..planes.len()]));
        match planes.len() {
            4 => self.add_vectors::<4>(out),
            8 => self.add_vectors::<8>(out),
            12 => self.add_vectors::<12>(out),
            GROUP => self.add_vectors::<GROUP>(out),
            _ => add_sums(out, |at| weighted_sums(weights, |n| vector_at(planes[n], at * Lanes::WIDTH))),
        }
        if whole == len {
            return;
        }
        // The last vector overlaps the one before it, if there is one.
        let (start, mut short) = (len.saturating_sub(Lanes::WIDTH), [Lanes::ZERO; GROUP]);
        let sums = if whole > 0 {
            weighted_sums(weights, |n| vector_at(planes[n], start))
        } else {
            short.iter_mut().zip(planes).for_each(|(short, plane)| short.as_slice_mut()[..len].copy_from_slice(plane));
            weighted_sums(weights, |n| short[n])
        };
        for (out, sum) in out.iter_mut().zip(sums) {
            out[whole..].iter_mut().zip(&sum.as_slice()[whole - start..]).for_each(|(out, &sum)| *out += sum);
        }
    }

    /// Adds the whole vectors of the first `N` terms. With that number known, no bound is checked in the loop.
    #[inline(never)]
    fn add_vectors<const N: usize>(&self, out: &mut ViewMut) {
        let (len, mut planes) = (out[0].len() / Lanes::WIDTH, [&[][..]; N]);
        planes.iter_mut().zip(self.planes).for_each(|(out, it)| *out = &Lanes::pack_slice_with_suffix(it).0[..len]);
        let [p, q, r, s] = &self.weights;
        add_sums(
            out,
            #[inline(always)]
            |at| {
                if (at * Lanes::WIDTH).is_multiple_of(LINE_WORDS) {
                    planes.iter().for_each(|plane| prefetch(plane, at + AHEAD));
                }
                weighted_sums([&p[..N], &q[..N], &r[..N], &s[..N]], |n| planes[n][at])
            },
        );
    }
}

/// Adds `sums(at)` to each whole vector of `out`.
#[inline(always)]
fn add_sums(out: &mut ViewMut, sums: impl Fn(usize) -> [Lanes; DEGREE]) {
    let (len, [p, q, r, s]) = (out[0].len() / Lanes::WIDTH, out);
    let (p, q) =
        (&mut Lanes::pack_slice_with_suffix_mut(p).0[..len], &mut Lanes::pack_slice_with_suffix_mut(q).0[..len]);
    let (r, s) =
        (&mut Lanes::pack_slice_with_suffix_mut(r).0[..len], &mut Lanes::pack_slice_with_suffix_mut(s).0[..len]);
    for at in 0..len {
        [&*p, q, r, s].into_iter().for_each(|plane| prefetch(plane, at + 2 * AHEAD));
        let sums = sums(at);
        // All four are loaded before any is stored, as a load waits for a store to the same place in another page.
        (p[at], q[at], r[at], s[at]) = (p[at] + sums[0], q[at] + sums[1], r[at] + sums[2], s[at] + sums[3]);
    }
}

/// The coordinates of `x` times each element of the basis: 1, i, u and iu, where i^2 = -1 and u^2 = 2 + i.
#[inline(always)]
pub fn multiples(x: Ext) -> [[Word; DEGREE]; DEGREE] {
    let [a, b, c, d] = coordinates(x);
    let (re, im) = (c.double() - d, c + d.double());
    [[a, b, c, d], [-b, a, -d, c], [re, im, a, b], [-im, re, -b, a]]
}

/// The matrix that multiplies by the elements with these coordinates. Its columns are their [`multiples`].
#[inline(always)]
pub fn multiplier<P: PackedField>([a, b, c, d]: [P; DEGREE]) -> [[P; DEGREE]; DEGREE] {
    let (re, im) = (c.double() - d, c + d.double());
    [[a, -b, re, -im], [b, a, im, re], [c, -d, a, -b], [d, c, b, a]]
}

/// The coordinates of the products of `x` with the elements that have this [`multiplier`].
#[inline(always)]
fn times<P: PackedField>(x: &[P; DEGREE], [p, q, r, s]: &[[P; DEGREE]; DEGREE]) -> [P; DEGREE] {
    [P::dot_product(x, p), P::dot_product(x, q), P::dot_product(x, r), P::dot_product(x, s)]
}

/// `out[i] += a[i] * b[i]`. All twelve planes are equally long.
pub fn add_products(out: ViewMut, a: View, b: View) {
    fn add<P: PackedField<Scalar = Word>>(mut out: [&mut [P]; DEGREE], a: [&[P]; DEGREE], b: [&[P]; DEGREE]) {
        for at in 0..out[0].len() {
            let product = times(&array::from_fn(|c| a[c][at]), &multiplier(array::from_fn(|c| b[c][at])));
            out.iter_mut().zip(product).for_each(|(out, product)| out[at] += product);
        }
    }
    let (a, b) = (a.0.map(Lanes::pack_slice_with_suffix), b.0.map(Lanes::pack_slice_with_suffix));
    let [p, q, r, s] = out.map(Lanes::pack_slice_with_suffix_mut);
    add([p.0, q.0, r.0, s.0], a.map(|plane| plane.0), b.map(|plane| plane.0));
    add([p.1, q.1, r.1, s.1], a.map(|plane| plane.1), b.map(|plane| plane.1));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transcript::Transcript;

    #[test]
    fn long_vectors_add_and_subtract_entry_by_entry() {
        let entries = crate::transcript::expand(&Default::default(), 18 * STRIPE + 6);
        let (first, second) = entries.split_at(entries.len() / 2);
        let [mut sum, other] = [first, second].map(|half| Vector::from_iter(half.iter().copied()));
        add(sum.view_mut(), other.view());
        assert!((0..first.len()).all(|at| sum.view().get(at) == first[at] + second[at]));
        subtract(sum.view_mut(), other.view());
        assert!((0..first.len()).all(|at| sum.view().get(at) == first[at]));
    }

    #[test]
    fn a_vector_is_filled_alike_on_one_thread_and_on_several() {
        let number = |i: usize, out: ViewMut| out.into_iter().flatten().for_each(|word| *word += Word::from_usize(i));
        for threads in [1, 2] {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
            let len = 2 * TASK_ENTRIES + 50;
            let Vector(planes) = pool.install(|| Vector::by_chunks(len, 100, number));
            assert!(planes.iter().all(|plane| plane.iter().copied().eq((0..len).map(|at| Word::from_usize(at / 100)))));
        }
    }

    #[test]
    fn planes_compute_what_the_field_does() {
        let mut coins = Transcript::new(&Default::default(), Default::default(), &Default::default());
        for len in [0, 1, 17, 200, STRIPE + 33] {
            let (a, b, weights) = (coins.challenges(len), coins.challenges(len), coins.challenges(3));
            let (x, y): (Vector, Vector) = (a.iter().copied().collect(), b.iter().copied().collect());
            assert_eq!(x.view().par_dot(y.view()), a.iter().zip(&b).map(|(&a, &b)| a * b).sum());

            let short = View::from(&y.0[2][..len / 2]);
            let mut sum = Vector::combination(len, &weights, &[x.view(), short, y.view()]);
            add_products(sum.view_mut(), x.view(), y.view());
            for i in 0..len {
                let expected = weights[0] * a[i] + weights[1] * short.get(i) + weights[2] * b[i] + a[i] * b[i];
                assert_eq!(sum.view().get(i), expected);
            }
        }
    }
}
