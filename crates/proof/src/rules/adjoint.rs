//! Weights on a circuit's tensors, on their way back to the committed words.
//!
//! The weights on a committed tensor are summed where they will stay, in its block's. They are four times the size of
//! the words, so each pass over them that is saved counts.

use qm_circuit::{Circuit, Known, Sum, TensorId};

use super::matrix::{Spread, add_spreads};
use crate::vector::{Vector, View, ViewMut, add, planes_a_task};

/// Where the weights on one tensor are kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Home {
    /// In the block with this number, from this entry on.
    Block(usize, usize),
    /// On their own, until they are taken. They take no room while they are zero.
    Apart,
    /// The tensor is zero, so its weights are not worked out.
    Nowhere,
}

/// A weight on each entry of each tensor.
pub struct Adjoint<'a> {
    circuit: &'a Circuit,
    homes: Vec<Home>,
    apart: Vec<Option<Vector>>,
    /// A large factor often serves many gates. Their weights on it wait here, to be added in one pass.
    waiting: Vec<Vec<Spread>>,
    pub blocks: Vec<Vector>,
}

impl<'a> Adjoint<'a> {
    /// `blocks` has each block's length.
    pub fn new(circuit: &'a Circuit, blocks: &[usize], homes: Vec<Home>) -> Self {
        let blocks = blocks.iter().map(|&len| Vector::zero(len)).collect();
        let waiting = circuit.tensors.iter().map(|_| Vec::new()).collect();
        Self { circuit, homes, apart: vec![None; circuit.tensors.len()], waiting, blocks }
    }

    /// Whether the weights on `tensor` are worked out.
    pub fn matters(&self, tensor: TensorId) -> bool {
        self.homes[tensor.0] != Home::Nowhere
    }

    /// Adds to the weights on `tensor`, by the time that it is [complete](Self::complete).
    pub fn spread(&mut self, tensor: TensorId, spread: Spread) {
        if spread.is_compact() {
            self.waiting[tensor.0].push(spread);
        } else if let Some(out) = self.on(tensor) {
            add_spreads(out, &[spread]);
        }
    }

    /// Adds the weights that wait for `tensor`. The pass calls this for every tensor, when it reaches it.
    pub fn complete(&mut self, tensor: TensorId) {
        let mut waiting = std::mem::take(&mut self.waiting[tensor.0]);
        waiting.sort_by_key(Spread::shape);
        for spreads in waiting.chunk_by(|a, b| a.shape() == b.shape()) {
            self.on(tensor).into_iter().for_each(|out| add_spreads(out, spreads));
        }
    }

    /// The weights on `tensor`, to add to, if they matter.
    pub fn on(&mut self, tensor: TensorId) -> Option<ViewMut<'_>> {
        let len = self.circuit[tensor].len;
        match self.homes[tensor.0] {
            Home::Block(block, start) => Some(self.blocks[block].slice_mut(start..start + len)),
            Home::Apart => Some(self.apart[tensor.0].get_or_insert_with(|| Vector::zero(len)).view_mut()),
            Home::Nowhere => None,
        }
    }

    /// The weights on `tensor`.
    pub fn get(&self, tensor: TensorId) -> View<'_> {
        match self.homes[tensor.0] {
            Home::Block(block, start) => self.blocks[block].view().slice(start..start + self.circuit[tensor].len),
            _ => self.apart[tensor.0].as_ref().map(Vector::view).unwrap_or_default(),
        }
    }

    /// Adds to the weights on `tensor`.
    pub fn add(&mut self, tensor: TensorId, more: Vector) {
        if self.homes[tensor.0] == Home::Apart && self.apart[tensor.0].is_none() {
            self.apart[tensor.0] = Some(more);
        } else if let Some(out) = self.on(tensor) {
            add(out, more.view());
        }
    }

    /// Takes away the weights on a tensor that is kept apart, unless they are all zero.
    pub fn take(&mut self, tensor: TensorId) -> Option<Vector> {
        self.apart[tensor.0].take()
    }

    /// Moves the weights on `id`, which is this `sum`, to its terms.
    pub fn push_back(&mut self, id: TensorId, sum: &Sum, known: &dyn Known) {
        let Some(weights) = self.take(id) else { return };
        for (term, map) in &sum.terms {
            let Some(out) = self.on(*term) else { continue };
            let least = planes_a_task(weights.view().len().max(out[0].len()));
            let mut planes = Vec::from_iter(weights.view().0.into_iter().zip(out));
            map.add_each_transposed(known, &mut planes, least);
        }
    }
}
