//! Weights on a circuit's tensors, on their way back to the committed words.

use qm_circuit::{Circuit, Known, Sum, TensorId};
use rayon::prelude::*;

use crate::vector::Vector;

/// A weight on each entry of each tensor. Most are zero at any moment, and those take no room.
pub struct Adjoint<'a> {
    circuit: &'a Circuit,
    weights: Vec<Option<Vector>>,
}

impl<'a> Adjoint<'a> {
    pub fn new(circuit: &'a Circuit) -> Self {
        Self { circuit, weights: vec![None; circuit.tensors.len()] }
    }

    /// The weights on `tensor`, to add to.
    pub fn on(&mut self, tensor: TensorId) -> &mut Vector {
        self.weights[tensor.0].get_or_insert_with(|| Vector::zero(self.circuit.tensors[tensor.0].len))
    }

    /// Adds to the weights on `tensor`.
    pub fn add(&mut self, tensor: TensorId, more: Vector) {
        match &mut self.weights[tensor.0] {
            Some(weights) => weights.add(0, more.view()),
            none => *none = Some(more),
        }
    }

    /// Takes away the weights on `tensor`, unless they are all zero.
    pub fn take(&mut self, tensor: TensorId) -> Option<Vector> {
        self.weights[tensor.0].take()
    }

    /// Moves the weights that were on `sum` to its terms.
    pub fn push_back(&mut self, sum: &Sum, known: &dyn Known, weights: &Vector) {
        for (term, map) in &sum.terms {
            let out = self.on(*term);
            let planes = out.par_planes(weights.view().len().max(out.view().len())).zip(&weights.0);
            planes.for_each(|(out, weights)| map.add_transposed(known, weights, out));
        }
    }
}
