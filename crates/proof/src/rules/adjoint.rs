//! Weights on a circuit's tensors, on their way back to the committed words.
//!
//! The weights on a committed tensor are summed where they will stay, in its block's. They are four times the size of
//! the words, so each pass over them that is saved counts.
//!
//! A weight that is lost makes a proof unsound, and honest proofs need not show it. So none can be: whatever reads a
//! tensor's weights first adds those that wait, and to add one after that, or to leave one behind, is a panic. Which
//! tensors get weights depends on the circuit alone, so no proof can cause either.

use std::ops::Range;

use qm_circuit::{Circuit, Known, Map, Sum, TensorId};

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
    /// A large factor often serves many gates. Their weights on it wait here, to be added in one pass. A tensor that has
    /// been read has `None`.
    waiting: Vec<Option<Vec<Spread>>>,
    blocks: Vec<Vector>,
}

impl<'a> Adjoint<'a> {
    /// `blocks` has each block's length.
    pub fn new(circuit: &'a Circuit, blocks: &[usize], homes: Vec<Home>) -> Self {
        let blocks = blocks.iter().map(|&len| Vector::zero(len)).collect();
        let waiting = circuit.tensors.iter().map(|_| Some(Vec::new())).collect();
        Self { circuit, homes, apart: vec![None; circuit.tensors.len()], waiting, blocks }
    }

    /// Whether the weights on `tensor` are worked out.
    pub fn matters(&self, tensor: TensorId) -> bool {
        self.homes[tensor.0] != Home::Nowhere
    }

    /// Whether a tensor that is kept apart has been given any weight.
    pub fn has_weight(&self, tensor: TensorId) -> bool {
        self.apart[tensor.0].is_some() || self.waiting[tensor.0].as_ref().is_some_and(|spreads| !spreads.is_empty())
    }

    /// Adds to the weights on `tensor`.
    pub fn spread(&mut self, tensor: TensorId, spread: Spread) {
        if spread.is_compact() {
            spread.join(self.unread(tensor));
        } else if let Some(out) = self.on(tensor) {
            add_spreads(out, &[spread]);
        }
    }

    /// Adds to the weights on `tensor`.
    pub fn add(&mut self, tensor: TensorId, more: Vector) {
        self.unread(tensor);
        if self.homes[tensor.0] == Home::Apart && self.apart[tensor.0].is_none() {
            self.apart[tensor.0] = Some(more);
        } else if let Some(out) = self.on(tensor) {
            add(out, more.view());
        }
    }

    /// Somewhere to add to the weights on `tensor`, if they matter.
    pub fn on(&mut self, tensor: TensorId) -> Option<ViewMut<'_>> {
        self.unread(tensor);
        self.room(tensor)
    }

    /// Somewhere to add to the weights on a part of a block that is no tensor's.
    pub fn on_block(&mut self, block: usize, part: Range<usize>) -> ViewMut<'_> {
        self.blocks[block].slice_mut(part)
    }

    /// All the weights on `tensor`.
    pub fn read(&mut self, tensor: TensorId) -> View<'_> {
        self.complete(tensor);
        match self.homes[tensor.0] {
            Home::Block(block, start) => self.blocks[block].view().slice(start..start + self.circuit[tensor].len),
            _ => self.apart[tensor.0].as_ref().map(Vector::view).unwrap_or_default(),
        }
    }

    /// Takes away all the weights on a tensor that is kept apart, unless they are zero.
    pub fn take(&mut self, tensor: TensorId) -> Option<Vector> {
        self.complete(tensor);
        self.apart[tensor.0].take()
    }

    /// All the weights on each block.
    pub fn into_blocks(mut self) -> Vec<Vector> {
        for id in 0..self.circuit.tensors.len() {
            assert!(self.take(TensorId(id)).is_none(), "the weights on tensor {id} were not carried back");
        }
        self.blocks
    }

    /// Moves the weights on `id`, which is this `sum`, to its terms.
    pub fn push_back(&mut self, id: TensorId, sum: &Sum, known: &dyn Known) {
        let Some(weights) = self.take(id) else { return };
        sum.terms.iter().for_each(|(term, map)| self.add_through(*term, &**map, known, weights.view()));
    }

    /// Adds to the weights on `term` what these `weights` on its image come to.
    pub fn add_through(&mut self, term: TensorId, map: &dyn Map, known: &dyn Known, weights: View) {
        let Some(out) = self.on(term) else { return };
        let least = planes_a_task(weights.len().max(out[0].len()));
        map.add_each_transposed(known, &mut Vec::from_iter(weights.0.into_iter().zip(out)), least);
    }

    fn unread(&mut self, tensor: TensorId) -> &mut Vec<Spread> {
        self.waiting[tensor.0].as_mut().expect("a tensor gets no weight once it has been read")
    }

    fn complete(&mut self, tensor: TensorId) {
        let mut waiting = self.waiting[tensor.0].take().unwrap_or_default();
        waiting.sort_by_key(Spread::shape);
        for spreads in waiting.chunk_by(|a, b| a.shape() == b.shape()) {
            self.room(tensor).into_iter().for_each(|out| add_spreads(out, spreads));
        }
    }

    fn room(&mut self, tensor: TensorId) -> Option<ViewMut<'_>> {
        let len = self.circuit[tensor].len;
        match self.homes[tensor.0] {
            Home::Block(block, start) => Some(self.blocks[block].slice_mut(start..start + len)),
            Home::Apart => Some(self.apart[tensor.0].get_or_insert_with(|| Vector::zero(len)).view_mut()),
            Home::Nowhere => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_circuit::toy;

    use super::*;

    const FIRST: TensorId = TensorId(0);

    fn all_apart(circuit: &Circuit) -> Adjoint<'_> {
        Adjoint::new(circuit, &[], vec![Home::Apart; circuit.tensors.len()])
    }

    #[test]
    #[should_panic = "gets no weight once it has been read"]
    fn a_weight_that_comes_too_late_is_not_dropped() {
        let circuit = toy::circuit(1);
        let mut adjoint = all_apart(&circuit);
        adjoint.read(FIRST);
        adjoint.on(FIRST);
    }

    #[test]
    #[should_panic = "were not carried back"]
    fn a_weight_that_reaches_no_block_is_not_dropped() {
        let circuit = toy::circuit(1);
        let mut adjoint = all_apart(&circuit);
        adjoint.on(FIRST);
        adjoint.into_blocks();
    }
}
