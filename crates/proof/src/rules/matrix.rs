//! The sums over a gate's rows and columns, and their transposes.

use qm_circuit::{Gate, Product, TensorId};
use qm_primitives::Word;
use rayon::prelude::*;

use super::RuleWeights;
use crate::vector::{Ext, STRIPE, Vector, View, add_combination, add_products, dot, par_chunks};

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
        let (rows, inner) = (self.gate.rows, product.inner);
        let mut sums = Vector::zero(self.gate.batch * inner);
        sums.0.par_iter_mut().zip(&self.u.0).for_each(|(sums, u)| {
            for ((sums, u), left) in sums.chunks_mut(inner).zip(u.chunks(rows)).zip(left.chunks(rows * inner)) {
                for (&u, left) in u.iter().zip(left.chunks(inner)) {
                    sums.iter_mut().zip(left).for_each(|(sum, &left)| *sum += u * left);
                }
            }
        });
        sums
    }

    /// `out[b, k] = sum(right[b, k, j] * v[j])`.
    pub fn sum_right(&self, right: &[Word]) -> Vector {
        if self.gate.cols == 1 {
            return right.to_vec().into();
        }
        Vector(
            self.v.0.each_ref().map(|v| right.par_chunks(v.len()).with_min_len(256).map(|row| dot(row, v)).collect()),
        )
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
    par_chunks(out.view_mut(), STRIPE).enumerate().for_each(|(stripe, out)| {
        let at = stripe * STRIPE..stripe * STRIPE + out[0].len();
        let a = Vector(a.0.map(|a| at.clone().map(|at| a[at / cols]).collect()));
        let c = Vector(c.0.map(|c| at.clone().map(|at| c[at / cols / rows * cols + at % cols]).collect()));
        add_products(out, a.view(), c.view());
    });
}
