//! The sums over a gate's rows and columns, and their transposes.

use qm_circuit::kernel::{Dims, add_matmul};
use qm_circuit::{Gate, Product, TensorId};
use qm_primitives::Word;
use rayon::prelude::*;

use super::RuleWeights;
use crate::vector::{DEGREE, Ext, STRIPE, Vector, View, ViewMut};
use crate::vector::{add_combination, add_products, par_chunks, subtract, update_plane};

/// The `len` weights `tiles[t] * within_tile[c]`, not yet written out.
pub struct Outer<'a> {
    pub tiles: Vec<Ext>,
    pub within_tile: View<'a>,
    pub len: usize,
}

/// The weights `u[b, i] * v[j]` on one gate's outputs.
pub struct GateWeights<'a> {
    gate: &'a Gate,
    u: Vector,
    v: Vector,
}

impl<'a> GateWeights<'a> {
    pub fn new(weights: &RuleWeights, id: TensorId, gate: &'a Gate) -> Self {
        Self { gate, u: weights.rows(id, gate.batch * gate.rows).write_out(), v: weights.columns(id, gate.cols) }
    }

    /// `out[b, i, j] -= u[b, i] * v[j]`.
    pub fn subtract_outputs(&self, out: ViewMut) {
        let (u, cols) = (self.u.view(), self.gate.cols);
        if cols == 1 {
            return subtract(out, u);
        }
        let minus_v: Vector = (0..cols).map(|j| -self.v.view().get(j)).collect();
        add_outer_products(out, u, u.len(), minus_v.view(), cols);
    }

    /// `out[b, k] = sum(u[b, i] * left[b, i, k])`.
    pub fn sum_left(&self, product: &Product, left: &[Word]) -> Vector {
        let dims = Dims { batch: self.gate.batch, rows: 1, inner: self.gate.rows, cols: product.inner };
        if (dims.inner, dims.cols) == (1, 1) {
            return scale(self.u.clone(), left);
        }
        each_plane(&self.u, dims.batch * dims.cols, |u, sums| add_matmul(dims, u, left, sums))
    }

    /// `out[b, k] = sum(right[b, k, j] * v[j])`.
    pub fn sum_right(&self, right: &[Word]) -> Vector {
        if self.gate.cols == 1 {
            return right.to_vec().into();
        }
        let dims = Dims { batch: 1, rows: right.len() / self.gate.cols, inner: self.gate.cols, cols: 1 };
        each_plane(&self.v, dims.rows, |v, sums| add_matmul(dims, right, v, sums))
    }

    /// `out[b, i, k] += u[b, i] * sum(weights[b, k])`.
    pub fn spread_left(&self, product: &Product, weights: &[&Outer], out: Option<ViewMut>) {
        let Some(out) = out else { return };
        let mut sum = Vector::zero(self.gate.batch * product.inner);
        add_outers(sum.view_mut(), weights);
        add_outer_products(out, self.u.view(), self.gate.rows, sum.view(), product.inner);
    }

    /// `out[b, k, j] += weights[b, k] * v[j]`.
    pub fn spread_right(&self, weights: &Outer, out: Option<ViewMut>) {
        match (out, self.gate.cols) {
            (None, _) => {}
            (Some(out), 1) => add_outers(out, &[weights]),
            (Some(out), cols) => add_outer_products(out, weights.write_out().view(), weights.len, self.v.view(), cols),
        }
    }
}

impl Outer<'_> {
    pub fn write_out(&self) -> Vector {
        let mut weights = Vector::zero(self.len);
        add_outers(weights.view_mut(), &[self]);
        weights
    }

    /// Each weight, times its word.
    pub fn times(&self, words: &[Word]) -> Vector {
        let (mut product, tile) = (Vector::zero(self.len), self.within_tile.len());
        let tiles = par_chunks(product.view_mut(), tile).zip(&self.tiles).zip(words.par_chunks(tile));
        tiles.for_each(|((mut out, &weight), words)| {
            add_combination(
                out.each_mut().map(|plane| &mut **plane),
                [(weight, self.within_tile.slice(0..words.len()))],
            );
            multiply(out, words);
        });
        product
    }

    #[must_use]
    pub fn negated(self) -> Self {
        Self { tiles: self.tiles.into_iter().map(|weight| -weight).collect(), ..self }
    }
}

/// `out += sum(outers)`, in one pass. Their tiles are equally long.
pub fn add_outers(out: ViewMut, outers: &[&Outer]) {
    let Some(first) = outers.first() else { return };
    par_chunks(out, first.within_tile.len()).enumerate().for_each(|(tile, out)| {
        let len = out[0].len();
        add_combination(out, outers.iter().map(|outer| (outer.tiles[tile], outer.within_tile.slice(0..len))));
    });
}

/// `out[i] = weights[i] * words[i]`.
fn scale(mut weights: Vector, words: &[Word]) -> Vector {
    par_chunks(weights.view_mut(), STRIPE).zip(words.par_chunks(STRIPE)).for_each(|(out, words)| multiply(out, words));
    weights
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

/// `out[b, i, k] += a[b, i] * c[b, k]`, for `i` below `rows` and `k` below `cols`.
fn add_outer_products(out: ViewMut, a: View, rows: usize, c: View, cols: usize) {
    if (rows, cols) == (1, 1) {
        return add_pointwise(out, a, c);
    }
    let room = || [Vector::zero(STRIPE), Vector::zero(STRIPE)];
    par_chunks(out, STRIPE).enumerate().for_each_init(room, |[left, right], (stripe, out)| {
        // Both factors are written out in full, a row at a time, so that they can be multiplied entry by entry.
        let (len, mut at) = (out[0].len(), 0);
        let (mut row, mut col) = (stripe * STRIPE / cols, stripe * STRIPE % cols);
        while at < len {
            let (run, from) = ((cols - col).min(len - at), row / rows * cols + col);
            for plane in 0..DEGREE {
                left.0[plane][at..][..run].fill(a.0[plane][row]);
                right.0[plane][at..][..run].copy_from_slice(&c.0[plane][from..][..run]);
            }
            (at, row, col) = (at + run, row + 1, 0);
        }
        add_products(out, left.view().slice(0..len), right.view().slice(0..len));
    });
}

/// Applies a map with word coefficients, and `len` outputs, to each plane of `vector`.
fn each_plane(vector: &Vector, len: usize, add_image: impl Fn(&[Word], &mut [Word]) + Sync) -> Vector {
    let mut image = Vector::zero(len);
    image.par_planes(len.max(vector.view().len())).zip(&vector.0).for_each(|(image, plane)| add_image(plane, image));
    image
}
