//! What a circuit costs.

use std::time::Duration;

use crate::{Circuit, Role, Source, Tensor};

/// Counts for a whole circuit, or for one stage of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Words opened in the run. With the rounds, this is what a trader waits for.
    pub run_words: usize,
    /// Those of them that a verifier reads in full: opened values, and outcomes.
    pub published_words: usize,
    /// Words opened to make the tape: bits, inverses, monomials, and the products of gates.
    pub tape_words: usize,
    /// Masks and products of masks, which a node draws and commits to.
    pub committed_words: usize,
    /// Pairs of entries in the tape's sumcheck: one for each bit and each entry of a monomial's second factor, and a gate's
    /// batch times its inner length.
    pub pairs: usize,
    /// Words in factors, once for each product that reads them.
    pub factor_words: usize,
    /// Multiplications in gates.
    pub terms: usize,
    /// Words in early sums. The making, the run and both proofs work them out.
    pub early_words: usize,
    /// Words in the other sums, which only the run and its proof work out.
    pub late_words: usize,
    /// The number of tensors.
    pub tensors: usize,
    /// The number of rounds until its last gate is open.
    pub rounds: usize,
}

impl Cost {
    /// About the processor time of a slot's jobs at the mean node, on one core of a Zen 5 with AVX2.
    /// `journal/what-a-word-costs.md` has the profile that the prices come from.
    pub fn work(&self) -> Duration {
        let picoseconds = [
            (self.run_words, 27_000),
            (self.tape_words, 14_000),
            (self.committed_words, 40_000),
            (self.pairs, 36_000),
            (self.factor_words, 6_000),
            (self.terms, 300),
            (self.early_words, 10_000),
            (self.late_words, 14_000),
        ];
        Duration::from_nanos(picoseconds.iter().map(|&(count, price)| count as u64 * price).sum::<u64>() / 1000)
    }

    fn count(mut self, circuit: &Circuit, Tensor { len, source, early, .. }: &Tensor) -> Self {
        self.tensors += 1;
        let (corrected, drawn) = match source {
            Source::Bits | Source::Inverses(_) | Source::Monomials(..) | Source::MaskProducts(_) => (true, false),
            Source::Words | Source::Units => (false, true),
            Source::Input | Source::Carry | Source::Sum(_) => (false, false),
            Source::Gate(gate) => (gate.multiplies_masks(), gate.role != Role::Open),
        };
        self.tape_words += usize::from(corrected) * len;
        self.committed_words += (usize::from(corrected) + usize::from(drawn)) * len;
        match source {
            Source::Sum(_) if *early => self.early_words += len,
            Source::Sum(_) => self.late_words += len,
            Source::Gate(gate) | Source::MaskProducts(gate) => {
                let pairs = gate.batch * gate.products.iter().map(|product| product.inner).sum::<usize>();
                self.pairs += pairs;
                self.factor_words += pairs * (gate.rows + gate.cols);
                self.terms += pairs * gate.rows * gate.cols;
            }
            Source::Monomials(_, right) => {
                self.pairs += circuit[*right].len;
                self.factor_words += len - circuit[*right].len;
            }
            _ => self.pairs += usize::from(corrected) * len,
        }
        if let Source::Gate(gate) = source {
            self.run_words += len;
            self.published_words += if matches!(gate.role, Role::Wire | Role::State) { 0 } else { *len };
            self.rounds = self.rounds.max(gate.round + 1);
        }
        self
    }
}

impl Circuit {
    /// The cost of the whole.
    pub fn cost(&self) -> Cost {
        self.tensors.iter().fold(Cost::default(), |cost, tensor| cost.count(self, tensor))
    }

    /// The cost of each stage, in the order in which they first appear.
    pub fn cost_by_stage(&self) -> Vec<(&'static str, Cost)> {
        let mut stages = Vec::<(&str, Cost)>::new();
        for tensor in &self.tensors {
            match stages.iter_mut().find(|(name, _)| *name == tensor.stage) {
                Some((_, cost)) => *cost = cost.count(self, tensor),
                None => stages.push((tensor.stage, Cost::default().count(self, tensor))),
            }
        }
        stages
    }
}
