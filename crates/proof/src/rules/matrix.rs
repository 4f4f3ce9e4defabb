//! The sums over a gate's rows and columns, and their transposes.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use p3_field::PackedValue;
use qm_circuit::kernel::{Dims, add_matmul, add_row_sums};
use qm_circuit::lanes::{Ready, add_vector, padded_vector, sums_of_products, weight};
use qm_circuit::{Gate, Product, TensorId};
use qm_mpc::Shares;
use qm_primitives::vectors::prefetch;
use qm_primitives::{Digest, Word};
use rayon::prelude::*;

use super::adjoint::Adjoint;
use super::{RuleWeights, has_common_rows};
use crate::vector::{DEGREE, Ext, Lanes, STRIPE, Terms, Vector, View, ViewMut};
use crate::vector::{add, add_combination, add_products, element, multiples, multiplier, par_chunks, update_plane};

/// The longest rows that [`add_narrow_rows`] takes.
const NARROW: usize = 4 * Lanes::WIDTH;

/// The `len` weights `tiles[t] * within_tile[c]`, not yet written out.
pub struct Outer<'a> {
    pub tiles: Vec<Ext>,
    pub within_tile: View<'a>,
    pub len: usize,
}

/// The weights `a[b, i] * c[b, k]` on `[b, i, k]`, for `i` below `rows` and `k` below `cols`, not yet written out.
pub struct Spread {
    a: Arc<Vector>,
    rows: usize,
    c: Vector,
    cols: usize,
    /// If `a` is from a `u` that gates have in common: its seed, and the factor's rows and columns.
    common: Option<(Digest, usize, usize)>,
}

/// The weights `u[b, i] * v[j]` on one gate's outputs.
pub struct GateWeights<'a> {
    pub gate: &'a Gate,
    rows: Outer<'a>,
    /// `rows`, written out.
    u: OnceCell<Arc<Vector>>,
    v: Arc<Vector>,
    /// The seed of `u`, if gates have it in common. A tape's is not its slot's.
    common: Option<Digest>,
}

/// Gives what `finish` makes of each product of `gates` and of its `sum_left`, in their order. Products that sum one
/// left factor under the same `u` share one call of `sum_left`.
pub fn map_products<'a, L: Clone, T: Send>(
    weights: &RuleWeights,
    gates: impl Iterator<Item = (TensorId, &'a Gate)>,
    sum_left: impl Fn(&GateWeights, &Product) -> L + Sync,
    finish: impl Fn(&GateWeights, &Product, L) -> T + Sync,
) -> Vec<(TensorId, T)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (id, gate) in gates {
        for (place, product) in gate.products.iter().enumerate() {
            let owner_of_u = (!has_common_rows(gate)).then_some(id);
            let sum = (owner_of_u, product.left, gate.batch, gate.rows, product.inner, gate.carried);
            groups.entry(sum).or_default().push((id, gate, place));
        }
    }
    let mut all = Vec::from_par_iter(groups.into_par_iter().flat_map_iter(|(_, group)| {
        let (id, gate, place) = group[0];
        let sums = repeat_n(sum_left(&GateWeights::new(weights, id, gate), &gate.products[place]), group.len());
        group.into_iter().zip(sums).map(|((id, gate, place), sum)| {
            (id, place, finish(&GateWeights::new(weights, id, gate), &gate.products[place], sum))
        })
    }));
    all.sort_unstable_by_key(|&(id, place, _)| (id, place));
    all.into_iter().map(|(id, _, made)| (id, made)).collect()
}

impl<'a> GateWeights<'a> {
    pub fn new(weights: &'a RuleWeights, id: TensorId, gate: &'a Gate) -> Self {
        let common = has_common_rows(gate).then_some(weights.seed);
        Self { gate, rows: weights.rows(id, gate), u: OnceCell::new(), v: weights.columns(id, gate), common }
    }

    fn u(&self) -> &Arc<Vector> {
        self.u.get_or_init(|| self.rows.write_out().into())
    }

    /// `out[b, i, j] -= u[b, i] * v[j]`.
    pub fn subtract_outputs(&self, out: ViewMut) {
        let (v, cols) = (self.v.view(), self.gate.cols);
        if cols == 1 {
            return add_outers(out, &[&self.rows.scaled(-v.get(0))]);
        }
        let c = (0..cols).map(|j| -v.get(j)).collect();
        add_spreads(out, &[self.rows.spread_over(c, || self.u().clone())]);
    }

    /// `sum(u[b, i] * v[j] * outputs[b, i, j])`.
    pub fn sum_outputs(&self, outputs: &[Word]) -> Ext {
        if self.gate.cols == 1 {
            return self.rows.dot(outputs) * self.v.view().get(0);
        }
        let mut rows = self.sum_right(outputs);
        let sum = self.u().view().par_dot(rows.view());
        rows.wipe();
        sum
    }

    /// `out[b, k] = sum(u[b, i] * left[b, i, k])`.
    pub fn sum_left(&self, product: &Product, left: &[Word]) -> Vector {
        let dims = Dims { batch: self.gate.batch, rows: 1, inner: self.gate.rows, cols: product.inner };
        if (dims.inner, dims.cols) == (1, 1) {
            return self.rows.times(left);
        }
        if dims.inner < DEGREE {
            return each_plane(self.u(), dims.batch * dims.cols, |u, sums| add_matmul(dims, u, left, sums));
        }
        // The planes are the rows of one product, so that the factor is read once.
        let mut sums = Shares::zeros(dims.batch * DEGREE * dims.cols);
        add_matmul(Dims { rows: DEGREE, ..dims }, &interleave(self.u(), dims.inner), left, &mut sums);
        deinterleave(&sums, dims.cols)
    }

    /// `out[b, k] = sum(right[b, k, j] * v[j])`.
    pub fn sum_right(&self, right: &[Word]) -> Vector {
        if self.gate.cols == 1 && !has_common_rows(self.gate) {
            return right.to_vec().into();
        }
        let mut sums = Vector::zero(right.len() / self.gate.cols);
        add_row_sums(right, self.v.view().0, sums.view_mut());
        sums
    }

    /// Adds `u[b, i] * weights[b, k]` to the weights on `left[b, i, k]`.
    pub fn spread_left(&self, product: &Product, weights: &Outer, adjoint: &mut Adjoint) {
        let Gate { batch, rows, .. } = *self.gate;
        if !adjoint.matters(product.left) {
            return;
        }
        let spread = if (rows, product.inner) == (1, 1) {
            self.rows.entry_by_entry(weights)
        } else if batch == 1 {
            self.rows.spread_over(weights.write_out(), || self.u().clone())
        } else {
            Spread { a: self.u().clone(), rows, c: weights.write_out(), cols: product.inner, common: None }
        };
        adjoint.spread(product.left, Spread { common: self.common.map(|seed| (seed, rows, product.inner)), ..spread });
    }

    /// Adds `weights[b, k] * v[j]` to the weights on `right[b, k, j]`.
    pub fn spread_right(&self, product: &Product, weights: &Outer, adjoint: &mut Adjoint) {
        if self.gate.cols == 1 {
            let weights = weights.scaled(self.v.view().get(0));
            adjoint.on(product.right).into_iter().for_each(|out| add_outers(out, &[&weights]));
        } else if adjoint.matters(product.right) {
            adjoint.spread(product.right, weights.spread_over(Vector::clone(&self.v), || weights.write_out().into()));
        }
    }
}

impl Outer<'_> {
    pub fn write_out(&self) -> Vector {
        Vector::by_chunks(self.len, self.within_tile.len(), |tile, out| add_tile(out, tile, &[self]))
    }

    /// The weights `self[i] * c[k]`. `written_out` gives `self`, if that is needed.
    fn spread_over(&self, c: Vector, written_out: impl FnOnce() -> Arc<Vector>) -> Spread {
        let (size, cols) = (self.within_tile.len(), c.view().len());
        if cols > NARROW || self.tiles.len() < 4 {
            return Spread { a: written_out(), rows: self.len, c, cols, common: None };
        }
        // Long rows are the cheapest, so each tile of short ones is taken as one.
        let (a, mut tile) = (Vector(self.within_tile.0.map(<[_]>::to_vec)).into(), Vector::zero(size * cols));
        add_spreads(tile.view_mut(), &[Spread { a, rows: size, c, cols, common: None }]);
        Spread::of_tiles(self.tiles.iter().copied().collect(), tile)
    }

    /// The weights `self[i] * other[i]`. Their tiles are equally long.
    fn entry_by_entry(&self, other: &Outer) -> Spread {
        let size = self.within_tile.len().min(self.len.max(1));
        let mut tile = Vector::zero(size);
        add_pointwise(tile.view_mut(), self.within_tile.slice(0..size), other.within_tile.slice(0..size));
        Spread::of_tiles(self.tiles.iter().zip(&other.tiles).map(|(&a, &b)| a * b).collect(), tile)
    }

    /// The sum of the words under their weights.
    pub fn dot(&self, words: &[Word]) -> Ext {
        let size = self.within_tile.len();
        // Many tiles are summed under their own weights first, which takes fewer steps for each word.
        let of_tiles = |(words, weights): (&[Word], &[Ext])| {
            let tiles = weights.iter().copied().zip(words.chunks(size).map(View::from));
            if weights.len() < 16 {
                return tiles.map(|(weight, words)| weight * words.dot(self.within_tile)).sum();
            }
            let mut sums = Vector::zero(size);
            add_combination(sums.view_mut(), tiles);
            let sum = sums.view().dot(self.within_tile);
            sums.wipe();
            sum
        };
        words.par_chunks(128 * size).zip(self.tiles.par_chunks(128)).map(of_tiles).sum()
    }

    /// `out += self`.
    pub fn add_to(&self, out: ViewMut) {
        add_outers(out, &[self]);
    }

    /// Each weight, times its word.
    pub fn times(&self, words: &[Word]) -> Vector {
        let size = self.within_tile.len();
        Vector::by_chunks(self.len, size, |tile, mut out| {
            add_tile(out.each_mut().map(|plane| &mut **plane), tile, &[self]);
            multiply(out, &words[tile * size..]);
        })
    }

    #[must_use]
    pub fn scaled(&self, factor: Ext) -> Self {
        Self { tiles: self.tiles.iter().map(|&weight| weight * factor).collect(), ..*self }
    }
}

/// `out += sum(outers)`, in one pass. Their tiles are equally long.
pub fn add_outers(out: ViewMut, outers: &[&Outer]) {
    let Some(first) = outers.first() else { return };
    par_chunks(out, first.within_tile.len()).enumerate().for_each(|(tile, out)| add_tile(out, tile, outers));
}

/// `out[k] = sum(rows[i][k] * words[i, k])`, for one row or more.
pub fn sum_rows(rows: &[Outer], words: &[Word]) -> Vector {
    let Outer { len, within_tile, .. } = rows[0];
    if let [row] = rows {
        return row.times(words);
    }
    Vector::by_chunks(len, within_tile.len(), |tile, out| {
        let (start, mut sums) = (tile * within_tile.len(), Vector::zero(out[0].len()));
        let part = |row: usize| View::from(&words[row * len + start..][..out[0].len()]);
        add_combination(
            sums.view_mut(),
            rows.iter().enumerate().map(|(row, weights)| (weights.tiles[tile], part(row))),
        );
        add_products(out, sums.view(), within_tile.slice(0..sums.view().len()));
        sums.wipe();
    })
}

fn add_tile(out: ViewMut, tile: usize, outers: &[&Outer]) {
    let len = out[0].len();
    add_combination(out, outers.iter().map(|outer| (outer.tiles[tile], outer.within_tile.slice(0..len))));
}

fn multiply(out: ViewMut, words: &[Word]) {
    out.into_iter().for_each(|plane| update_plane(plane, words, |a, b| a * b, |a, b| a * b));
}

/// `out[i] += a[i] * b[i]`.
pub fn add_pointwise(out: ViewMut, a: View, b: View) {
    par_chunks(out, STRIPE).enumerate().for_each(|(i, out)| {
        let at = i * STRIPE..(i + 1) * STRIPE;
        add_products(out, a.slice(at.clone()), b.slice(at));
    });
}

impl Spread {
    /// The weights `tiles[t] * tile[c]`. The last tile may be cut short.
    fn of_tiles(tiles: Vector, tile: Vector) -> Self {
        Self { rows: tiles.view().len().max(1), a: tiles.into(), cols: tile.view().len(), c: tile, common: None }
    }

    /// Whether it is so much smaller than what it stands for that it is worth keeping.
    pub fn is_compact(&self) -> bool {
        self.common.is_some() || self.rows.min(self.cols) >= Lanes::WIDTH
    }

    /// Puts it among others on the same tensor. Two that have the same `a` become one.
    pub fn join(self, others: &mut Vec<Self>) {
        let is_like = |other: &&mut Self| self.common.is_some() && self.common == other.common;
        match others.iter_mut().find(is_like) {
            Some(other) => add(other.c.view_mut(), self.c.view()),
            None => others.push(self),
        }
    }

    pub fn shape(&self) -> (usize, usize) {
        (self.rows, self.cols)
    }
}

/// `out += sum(spreads)`, in one pass. They are all of one shape.
pub fn add_spreads(out: ViewMut, spreads: &[Spread]) {
    let Some(&Spread { rows, cols, .. }) = spreads.first() else { return };
    if (Lanes::WIDTH.div_ceil(3)..=NARROW).contains(&cols) && rows > 1 && out[0].len().is_multiple_of(cols) {
        return add_narrow_rows(out, spreads);
    }
    if cols < Lanes::WIDTH {
        let mut out = out;
        let add = |it: &Spread| add_short_rows(out.each_mut().map(|plane| &mut **plane), it);
        return spreads.iter().for_each(add);
    }
    par_chunks(out, STRIPE).enumerate().for_each(|(stripe, [p, q, r, s])| {
        let mut terms = Terms::new();
        for (at, row, from) in runs(stripe * STRIPE, p.len(), rows, cols) {
            let mut out = [&mut p[at.clone()], &mut q[at.clone()], &mut r[at.clone()], &mut s[at]];
            for Spread { a, c, .. } in spreads {
                for (plane, multiple) in c.0.iter().zip(multiples(element(|plane| a.0[plane][row]))) {
                    terms.push(&mut out, &plane[from.clone()], multiple);
                }
            }
            terms.add_to(&mut out);
        }
    });
}

/// Rows of a few vectors are too short to be worth a multiplier each, so `c` is the multiplier, and serves many rows.
fn add_narrow_rows(out: ViewMut, spreads: &[Spread]) {
    let (rows, cols) = spreads[0].shape();
    let each = STRIPE / cols;
    par_chunks(out, each * cols).enumerate().for_each(|(chunk, mut out)| {
        let (first, end) = (chunk * each, chunk * each + out[0].len() / cols);
        for (batch, Spread { a, c, .. }) in
            (first / rows..end.div_ceil(rows)).flat_map(|batch| spreads.iter().map(move |it| (batch, it)))
        {
            for col in (0..cols).step_by(Lanes::WIDTH) {
                // Lanes past the end of the row add zero to the next.
                let words = |plane: usize| padded_vector(&c.0[plane][batch * cols + col..(batch + 1) * cols]);
                let multiplier = multiplier([words(0), words(1), words(2), words(3)]).map(|row| row.map(Ready::of));
                for row in first.max(batch * rows)..end.min((batch + 1) * rows) {
                    let word = |plane: usize| Ready::splat(weight(a.0[plane][row]));
                    let product = sums_of_products::<DEGREE>(DEGREE, |i, k| multiplier[i][k], word);
                    for (out, words) in out.iter_mut().zip(&product) {
                        prefetch(out, (row - first + 8) * cols + col);
                        add_vector(words, &mut out[(row - first) * cols + col..]);
                    }
                }
            }
        }
    });
}

/// Rows that fill little of a vector have both factors written out in full, and are multiplied entry by entry.
fn add_short_rows(out: ViewMut, Spread { a, rows, c, cols, .. }: &Spread) {
    if (*rows, *cols) == (1, 1) {
        return add_pointwise(out, a.view(), c.view());
    }
    let room = || [Vector::zero(STRIPE), Vector::zero(STRIPE)];
    par_chunks(out, STRIPE).enumerate().for_each_init(room, |[left, right], (stripe, out)| {
        let len = out[0].len();
        for (at, row, from) in runs(stripe * STRIPE, len, *rows, *cols) {
            for plane in 0..DEGREE {
                left.0[plane][at.clone()].fill(a.0[plane][row]);
                right.0[plane][at.clone()].copy_from_slice(&c.0[plane][from.clone()]);
            }
        }
        add_products(out, left.view().slice(0..len), right.view().slice(0..len));
    });
}

/// Cuts `len` entries of a spread, from `start` on, at the ends of rows. Each piece comes with its row, and its place
/// in `c`.
fn runs(
    start: usize,
    len: usize,
    rows: usize,
    cols: usize,
) -> impl Iterator<Item = (Range<usize>, usize, Range<usize>)> {
    let (mut at, mut row, mut col) = (0, start / cols, start % cols);
    let (mut within, mut from) = (row % rows, row / rows * cols);
    std::iter::from_fn(move || {
        let run = (cols - col).min(len - at);
        let next = (run > 0).then_some((at..at + run, row, from + col..from + col + run));
        (at, row, col, within) = (at + run, row + 1, 0, within + 1);
        if within == rows {
            (within, from) = (0, from + cols);
        }
        next
    })
}

/// Applies a map with word coefficients, and `len` outputs, to each plane of `vector`.
fn each_plane(vector: &Vector, len: usize, add_image: impl Fn(&[Word], &mut [Word]) + Sync) -> Vector {
    let mut image = Vector::zero(len);
    image.par_planes(len.max(vector.view().len())).zip(&vector.0).for_each(|(image, plane)| add_image(plane, image));
    image
}

/// The planes' words by turns, `run` at a time.
fn interleave(vector: &Vector, run: usize) -> Vec<Word> {
    let mut words = Vec::with_capacity(DEGREE * vector.view().len());
    for start in (0..vector.view().len()).step_by(run) {
        vector.0.iter().for_each(|plane| words.extend_from_slice(&plane[start..][..run]));
    }
    words
}

/// The reverse of [`interleave`].
fn deinterleave(words: &[Word], run: usize) -> Vector {
    Vector(std::array::from_fn(|c| {
        if run == 1 {
            return words.as_chunks::<DEGREE>().0.iter().map(|entry| entry[c]).collect();
        }
        let mut plane = Vec::with_capacity(words.len() / DEGREE);
        words.chunks_exact(run.max(1)).skip(c).step_by(DEGREE).for_each(|words| plane.extend_from_slice(words));
        plane
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transcript::Transcript;

    #[test]
    fn weights_that_are_kept_by_tiles_are_the_same_however_the_last_tile_is_cut() {
        let mut coins = Transcript::new(&Default::default(), Default::default(), &Default::default());
        for (size, len) in [(2, 9), (8, 1), (8, 5), (8, 24), (8, 25), (8, 32), (8, 203), (64, 1100)] {
            let tiles: [Vector; 2] = std::array::from_fn(|_| coins.challenges(size).into_iter().collect());
            let [a, b] = tiles.each_ref().map(|it| Outer {
                tiles: coins.challenges(usize::div_ceil(len, size)),
                within_tile: it.view(),
                len,
            });
            let entry = |outer: &Outer, at: usize| outer.tiles[at / size] * outer.within_tile.get(at % size);
            let gives = |spread: Spread, len, expected: &dyn Fn(usize) -> Ext| {
                let mut out = Vector::zero(len);
                add_spreads(out.view_mut(), &[spread]);
                (0..len).all(|at| out.view().get(at) == expected(at))
            };
            assert!(gives(a.entry_by_entry(&b), len, &|at| entry(&a, at) * entry(&b, at)), "{len}");
            for cols in [1, 2, 3, 13, NARROW, NARROW + 1] {
                let c = coins.challenges(cols);
                let spread = a.spread_over(c.iter().copied().collect(), || a.write_out().into());
                assert!(gives(spread, len * cols, &|at| entry(&a, at / cols) * c[at % cols]), "{len} by {cols}");
            }
        }
    }

    #[test]
    fn any_number_of_spreads_add_up_entry_by_entry() {
        let mut coins = Transcript::new(&Default::default(), Default::default(), &Default::default());
        let mut vector = |len| Vector::from_iter(coins.challenges(len));
        for (count, rows, cols) in [
            (1, 1, 1),
            (2, 900, 2),
            (2, 900, 3),
            (3, 7, 8),
            (2, 333, 14),
            (2, 1, 22),
            (1, 50, 16),
            (5, 17, 93),
            (9, 2, STRIPE + 5),
        ] {
            let spread = |_| Spread { a: vector(2 * rows).into(), rows, c: vector(2 * cols), cols, common: None };
            let (spreads, before) = (Vec::from_iter((0..count).map(spread)), vector(2 * rows * cols));
            let mut out = before.clone();
            add_spreads(out.view_mut(), &spreads);
            for at in 0..2 * rows * cols {
                let term =
                    |it: &Spread| it.a.view().get(at / cols) * it.c.view().get(at / (rows * cols) * cols + at % cols);
                assert_eq!(out.view().get(at), before.view().get(at) + spreads.iter().map(term).sum::<Ext>());
            }
        }
    }
}
