//! What a circuit costs.

use crate::{Circuit, Source, Tensor};

/// Counts for a whole circuit, or for one stage of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Words opened in the run. With the rounds, this is what a trader waits for.
    pub run_words: usize,
    /// Words opened to make the tape: bits, inverses, monomials, and the products of gates.
    pub tape_words: usize,
    /// Multiplications in gates.
    pub terms: usize,
    /// Words in sums, which every reader computes for itself.
    pub sum_words: usize,
    /// The number of tensors.
    pub tensors: usize,
    /// The number of rounds until its last gate is open.
    pub rounds: usize,
}

impl Cost {
    fn count(mut self, tensor: &Tensor) -> Self {
        self.tensors += 1;
        match &tensor.source {
            Source::Bits | Source::Inverses(_) | Source::Monomials(..) | Source::MaskProducts(_) => {
                self.tape_words += tensor.len;
            }
            Source::Words | Source::Units | Source::Input | Source::Carry => {}
            Source::Sum(_) => self.sum_words += tensor.len,
            Source::Gate(gate) => {
                self.run_words += tensor.len;
                self.tape_words += if gate.multiplies_masks() { tensor.len } else { 0 };
                self.terms += gate.products.iter().map(|product| product.inner * tensor.len).sum::<usize>();
                self.rounds = self.rounds.max(gate.round + 1);
            }
        }
        self
    }
}

impl Circuit {
    /// The cost of the whole.
    pub fn cost(&self) -> Cost {
        self.tensors.iter().fold(Cost::default(), Cost::count)
    }

    /// The cost of each stage, in the order in which they first appear.
    pub fn cost_by_stage(&self) -> Vec<(&'static str, Cost)> {
        let mut stages = Vec::<(&str, Cost)>::new();
        for tensor in &self.tensors {
            match stages.iter_mut().find(|(name, _)| *name == tensor.stage) {
                Some((_, cost)) => *cost = cost.count(tensor),
                None => stages.push((tensor.stage, Cost::default().count(tensor))),
            }
        }
        stages
    }
}
