//! A node's own work between two rounds. It is all on shares of values.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Gate, Known, Source, TensorId};
use qm_primitives::{Word, Words};
use rayon::prelude::*;

use super::plan::{Step, Work, plan};
use super::{Inputs, RunWords};
use crate::shares::{split, update};
use crate::{Link, Shares, TapeShares};

pub(super) struct Evaluation<'a> {
    circuit: &'a Circuit,
    tape: &'a TapeShares,
    offsets: Vec<Shares>,
    inputs: Inputs<'a>,
    words: RunWords,
    /// By tensor, from the first step that needs it to the last.
    values: Vec<Shares>,
    steps: std::vec::IntoIter<Step>,
    rounds: Vec<Coming>,
}

/// A round's shares, of which the first `known` have been worked out.
#[derive(Clone, Default)]
struct Coming {
    shares: Vec<Word>,
    known: usize,
}

impl Coming {
    /// The places of its next gates, in a round of `len` words.
    fn take(&mut self, len: usize, gates: impl Iterator<Item = usize> + Clone) -> Vec<&mut [Word]> {
        let start = self.known;
        self.known += gates.clone().sum::<usize>();
        if start == 0 && self.known > 0 {
            self.shares = Word::zero_vec(len);
        }
        split(self.shares.get_mut(start..).unwrap_or_default(), gates)
    }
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
        let (steps, rounds) = (plan(circuit).into_iter(), vec![Coming::default(); circuit.rounds]);
        Self { circuit, tape, offsets, inputs, words, values, steps, rounds }
    }

    /// This node's shares of a round's masked words, when all earlier rounds have been opened.
    pub fn shares(&mut self, round: usize) -> Vec<Word> {
        self.step();
        std::mem::take(&mut self.rounds[round].shares)
    }

    /// Does what it can while `round` is on its way, and sends a part of each later round that is known in part.
    pub async fn work_ahead(&mut self, round: usize, link: &mut Link) {
        self.step();
        for (rounds_on, coming) in (1..).zip(&self.rounds[round + 1..]) {
            link.send_ahead(rounds_on, &coming.shares[..coming.known]);
        }
        link.flush().await;
    }

    fn step(&mut self) {
        let Step { layers, gates, spent } = self.steps.next().unwrap_or_default();
        for layer in &layers {
            let values: Vec<_> = layer.par_iter().map(|&(tensor, work)| self.value(tensor, work)).collect();
            layer.iter().zip(values).for_each(|((tensor, _), values)| self.values[tensor.0] = values);
        }
        let gates = Vec::from_iter(gates.into_iter().filter_map(|id| match &self.circuit[id].source {
            Source::Gate(gate) => Some((id, gate)),
            _ => None,
        }));
        let mut rounds = std::mem::take(&mut self.rounds);
        let mut outs = Vec::new();
        for (round, coming) in rounds.iter_mut().enumerate() {
            let lens = gates.iter().filter(|(_, gate)| gate.round == round).map(|&(id, _)| self.circuit[id].len);
            outs.extend(coming.take(self.words.round_lens[round], lens));
        }
        outs.into_par_iter().zip(&gates).for_each(|(out, &(id, gate))| self.gate(id, gate, out));
        self.rounds = rounds;
        spent.iter().for_each(|tensor| self.values[tensor.0] = Shares::default());
        gates.iter().for_each(|(id, _)| self.offsets[id.0] = Shares::default());
    }

    /// Unmasks the parent state. No step before the circuit's carry round reads it.
    pub fn take_state(&mut self, words: &[Word]) {
        let carry = self.circuit.tensors.iter().position(|tensor| matches!(tensor.source, Source::Carry));
        if let Some(values) = carry.map(|carry| &mut self.values[carry]) {
            *values = Shares::zeros(words.len());
            update!(values, words, self.inputs.state_masks, |_, word, mask| word - mask);
        }
    }

    pub fn take_opened(&mut self, words: Words) {
        self.words.rounds.push(words);
    }

    pub fn words(&self) -> &RunWords {
        &self.words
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
        let offset = if gate.multiplies_masks() { &self.offsets[id.0] } else { self.tape.mask(id) };
        match gate.linear {
            Some(linear) => update!(out, offset, &self.values[linear.0], |_, offset, linear| offset + linear),
            None => update!(out, offset, offset, |_, offset, _| offset),
        }
        for product in &gate.products {
            gate.add_product(product, &self.values[product.left.0], &self.values[product.right.0], out);
            if gate.carried {
                let masks = |id| Shares::from(self.circuit.of_carry(id, self, self.inputs.state_masks).into_owned());
                let minus_right: Shares = masks(product.right).iter().map(|&mask| -mask).collect();
                gate.add_product(product, &masks(product.left), &minus_right, out);
            }
        }
    }
}
