//! The sums over a gate's rows and columns, and their transposes.

use qm_circuit::kernel::{Dims, add_matmul};
use qm_circuit::{Gate, Product, TensorId};
use qm_primitives::Word;
use rayon::prelude::*;

use super::RuleWeights;
use crate::vector::{DEGREE, Ext, STRIPE, Vector, View, add_combination, add_products, par_chunks};

/// The weights `u[b, i] * v[j]` on one gate's outputs.
pub struct GateWeights<'a> {
    gate: &'a Gate,
    u: Vector,
    v: Vector,
}

impl<'a> GateWeights<'a> {
    pub fn new(weights: &RuleWeights, id: TensorId, gate: &'a Gate) -> Self {
        Self { gate, u: weights.rows(id, gate.batch * gate.rows), v: weights.columns(id, gate.cols) }
    }

    /// The weight of each output.
    pub fn outputs(&self) -> Vector {
        let mut outputs = Vector::zero(self.u.view().len() * self.gate.cols);
        self.spread_right(&self.u, &mut outputs);
        outputs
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

    /// `out[b, i, k] += u[b, i] * weights[b, k]`.
    pub fn spread_left(&self, product: &Product, weights: &Vector, out: &mut Vector) {
        add_outer_products(out, self.u.view(), self.gate.rows, weights.view(), product.inner);
    }

    /// `out[b, k, j] += weights[b, k] * v[j]`.
    pub fn spread_right(&self, weights: &Vector, out: &mut Vector) {
        match self.gate.cols {
            1 => out.add(0, weights.view()),
            cols => add_outer_products(out, weights.view(), weights.view().len(), self.v.view(), cols),
        }
    }
}

/// The first `len` entries of `out[t, c] = tiles[t] * within_tile[c]`.
pub fn outer(tiles: &[Ext], within_tile: View, len: usize) -> Vector {
    let mut product = Vector::zero(len);
    par_chunks(product.view_mut(), within_tile.len()).zip(tiles).for_each(|(out, &weight)| {
        let within_tile = within_tile.slice(0..out[0].len());
        add_combination(out, [(weight, within_tile)]);
    });
    product
}

/// `out[i] = weights[i] * words[i]`.
pub fn scale(mut weights: Vector, words: &[Word]) -> Vector {
    par_chunks(weights.view_mut(), STRIPE).zip(words.par_chunks(STRIPE)).for_each(|(planes, words)| {
        planes.into_iter().for_each(|plane| plane.iter_mut().zip(words).for_each(|(weight, &word)| *weight *= word));
    });
    weights
}

/// `out[i] += a[i] * b[i]`.
pub fn add_pointwise(out: &mut Vector, a: View, b: View) {
    par_chunks(out.view_mut(), STRIPE).enumerate().for_each(|(i, out)| {
        let at = i * STRIPE..(i + 1) * STRIPE;
        add_products(out, a.slice(at.clone()), b.slice(at));
    });
}

/// `out[b, i, k] += a[b, i] * c[b, k]`, for `i` below `rows` and `k` below `cols`.
fn add_outer_products(out: &mut Vector, a: View, rows: usize, c: View, cols: usize) {
    if (rows, cols) == (1, 1) {
        return add_pointwise(out, a, c);
    }
    let room = || [Vector::zero(STRIPE), Vector::zero(STRIPE)];
    par_chunks(out.view_mut(), STRIPE).enumerate().for_each_init(room, |[left, right], (stripe, out)| {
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
