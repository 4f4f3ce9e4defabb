//! A node's own work between two rounds. It is all on shares of values.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Gate, Known, Source, TensorId};
use qm_primitives::{Word, Words};
use rayon::prelude::*;

use super::plan::{Step, Work, plan};
use super::{Inputs, RunWords};
use crate::shares::{split, update};
use crate::{Shares, TapeShares};

pub(super) struct Evaluation<'a> {
    circuit: &'a Circuit,
    tape: &'a TapeShares,
    offsets: Vec<Shares>,
    inputs: Inputs<'a>,
    words: RunWords,
    /// By tensor, from the first round that needs it to the last.
    values: Vec<Shares>,
    steps: std::vec::IntoIter<Step>,
}

impl Known for Evaluation<'_> {
    fn public(&self, index: usize) -> &[Word] {
        &self.inputs.public[index]
    }

    fn opened(&self, gate: TensorId) -> &[Word] {
        self.words.of(gate)
    }
}

impl<'a> Evaluation<'a> {
    pub fn new(circuit: &'a Circuit, tape: &'a TapeShares, offsets: Vec<Shares>, inputs: Inputs<'a>) -> Self {
        let (words, values) = (RunWords::empty(circuit), vec![Shares::default(); circuit.tensors.len()]);
        Self { circuit, tape, offsets, inputs, words, values, steps: plan(circuit).into_iter() }
    }

    /// This node's shares of the next round's masked words.
    pub fn next_shares(&mut self) -> Vec<Word> {
        let step = self.steps.next().unwrap_or_default();
        for layer in &step.layers {
            let values: Vec<_> = layer.par_iter().map(|&(tensor, work)| self.value(tensor, work)).collect();
            layer.iter().zip(values).for_each(|((tensor, _), values)| self.values[tensor.0] = values);
        }
        let lens = step.gates.iter().map(|&gate| self.circuit[gate].len);
        let mut shares = Word::zero_vec(lens.clone().sum());
        split(&mut shares, lens).into_par_iter().zip(&step.gates).for_each(|(out, &id)| {
            if let Source::Gate(gate) = &self.circuit[id].source {
                self.gate(id, gate, out);
            }
        });
        step.spent.iter().for_each(|tensor| self.values[tensor.0] = Shares::default());
        step.gates.iter().for_each(|gate| self.offsets[gate.0] = Shares::default());
        shares
    }

    pub fn take_opened(&mut self, words: Words) {
        self.words.rounds.push(words);
    }

    pub fn finish(self) -> RunWords {
        self.words
    }

    fn value(&self, id: TensorId, work: Work) -> Shares {
        let tensor = &self.circuit[id];
        let (words, masks) = match (&tensor.source, work) {
            (Source::Sum(sum), Work::Sum) => return sum.affine(tensor.len, self, |part| &self.values[part.0]).into(),
            (_, Work::Negate) => (None, self.tape.mask(id)),
            (Source::Input, _) => (Some(self.inputs.packets), self.inputs.pads),
            (Source::Carry, _) => (Some(self.inputs.state), self.inputs.state_masks),
            _ => (Some(self.words.of(id)), self.tape.mask(id)),
        };
        let mut values = Shares::zeros(tensor.len);
        match words {
            Some(words) => update!(&mut values, words, masks, |_, word, mask| word - mask),
            None => update!(&mut values, masks, masks, |_, mask, _| -mask),
        }
        values
    }

    fn gate(&self, id: TensorId, gate: &Gate, out: &mut [Word]) {
        let offset = if gate.products.is_empty() { self.tape.mask(id) } else { &self.offsets[id.0] };
        match gate.linear {
            Some(linear) => update!(out, offset, &self.values[linear.0], |_, offset, linear| offset + linear),
            None => update!(out, offset, offset, |_, offset, _| offset),
        }
        for product in &gate.products {
            gate.add_product(product, &self.values[product.left.0], &self.values[product.right.0], out);
        }
    }
}
