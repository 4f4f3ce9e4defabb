//! A node's own work between two rounds.
//!
//! The masks of early sums came with the tape, so only their words are worked out here. A late sum is never a factor,
//! so only a share of its value is. Either way each map is applied once.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Gate, Known, Source, Sum, TensorId};
use qm_primitives::{Word, Words};
use rayon::prelude::*;

use super::{Inputs, RunWords};
use crate::shares::{split, update};
use crate::{Shares, TapeShares};

pub(super) struct Evaluation<'a> {
    circuit: &'a Circuit,
    tape: &'a TapeShares,
    inputs: Inputs<'a>,
    words: RunWords,
    /// By tensor.
    sums: Vec<Held>,
    steps: Vec<Step>,
}

#[derive(Default)]
enum Held {
    /// Not needed now, or an early sum whose words are all zero.
    #[default]
    Nothing,
    Words(Vec<Word>),
    Values(Shares),
}

/// The work for one round.
#[derive(Clone, Default)]
struct Step {
    /// Sums that are first needed in this round. Each layer reads only earlier ones.
    layers: Vec<Vec<usize>>,
    gates: Vec<usize>,
    /// Sums that are last needed in this round.
    spent: Vec<usize>,
}

/// The tensors that a tensor is worked out from, in a run.
fn reads(source: &Source) -> Vec<usize> {
    match source {
        Source::Sum(sum) => sum.terms.iter().map(|(part, _)| part.0).collect(),
        Source::Gate(gate) => gate
            .products
            .iter()
            .flat_map(|product| [product.left, product.right])
            .chain(gate.linear)
            .map(|t| t.0)
            .collect(),
        _ => Vec::new(),
    }
}

/// Puts each sum off until the first round that needs it, since it may read words that are opened just before.
fn plan(circuit: &Circuit) -> Vec<Step> {
    let mut needed: Vec<Option<(usize, usize)>> = vec![None; circuit.tensors.len()];
    for (t, tensor) in circuit.tensors.iter().enumerate().rev() {
        let round =
            if let Source::Gate(gate) = &tensor.source { Some(gate.round) } else { needed[t].map(|(first, _)| first) };
        let Some(round) = round else { continue };
        for part in reads(&tensor.source) {
            needed[part] =
                Some(needed[part].map_or((round, round), |(first, last)| (first.min(round), last.max(round))));
        }
    }
    let (mut steps, mut layers) = (vec![Step::default(); circuit.rounds], vec![None; circuit.tensors.len()]);
    for (t, tensor) in circuit.tensors.iter().enumerate() {
        match (&tensor.source, needed[t]) {
            (Source::Gate(gate), _) => steps[gate.round].gates.push(t),
            (Source::Sum(_), Some((first, last))) => {
                let parts = reads(&tensor.source).into_iter().filter_map(|part| layers[part]);
                let layer = parts.filter(|&(round, _)| round == first).map(|(_, layer)| layer + 1).max().unwrap_or(0);
                layers[t] = Some((first, layer));
                if steps[first].layers.len() == layer {
                    steps[first].layers.push(Vec::new());
                }
                steps[first].layers[layer].push(t);
                steps[last].spent.push(t);
            }
            _ => {}
        }
    }
    steps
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
    pub fn new(circuit: &'a Circuit, tape: &'a TapeShares, inputs: Inputs<'a>) -> Self {
        let sums = circuit.tensors.iter().map(|_| Held::Nothing).collect();
        Self { circuit, tape, inputs, words: RunWords::empty(circuit), sums, steps: plan(circuit) }
    }

    /// This node's shares of the next round's masked words.
    pub fn next_shares(&mut self) -> Vec<Word> {
        let (step, tensors) = (std::mem::take(&mut self.steps[self.words.rounds.len()]), &self.circuit.tensors);
        for layer in &step.layers {
            let work =
                |&t: &usize| if let Source::Sum(sum) = &tensors[t].source { self.sum(t, sum) } else { Held::Nothing };
            let held: Vec<_> = layer.par_iter().map(work).collect();
            layer.iter().zip(held).for_each(|(&t, held)| self.sums[t] = held);
        }
        let lens = step.gates.iter().map(|&t| tensors[t].len);
        let mut shares = Word::zero_vec(lens.clone().sum());
        split(&mut shares, lens).into_par_iter().zip(&step.gates).for_each(|(out, &t)| {
            if let Source::Gate(gate) = &tensors[t].source {
                self.gate(TensorId(t), gate, out);
            }
        });
        step.spent.iter().for_each(|&t| self.sums[t] = Held::Nothing);
        shares
    }

    pub fn take_opened(&mut self, words: Words) {
        self.words.rounds.push(words);
    }

    pub fn finish(self) -> RunWords {
        self.words
    }

    /// An early tensor's masked words, unless they are zeros.
    fn word(&self, tensor: TensorId) -> Option<&[Word]> {
        match (&self.circuit.tensors[tensor.0].source, &self.sums[tensor.0]) {
            (Source::Gate(_), _) => Some(self.words.of(tensor)),
            (_, Held::Words(words)) => Some(words),
            _ => None,
        }
    }

    /// Adds this node's shares of a tensor's values to `out`.
    fn add_value(&self, tensor: TensorId, out: &mut [Word]) {
        let (words, masks) = match (&self.circuit.tensors[tensor.0].source, &self.sums[tensor.0]) {
            (_, Held::Values(values)) => return update!(out, values, values, |out, value, _| out + value),
            (Source::Input, _) => (Some(self.inputs.packets), self.inputs.pads),
            (Source::Carry, _) => (Some(self.inputs.state), self.inputs.state_masks),
            _ => (self.word(tensor), self.tape.mask(tensor)),
        };
        match words {
            Some(words) => update!(out, words, masks, |out, word, mask| out + word - mask),
            None => update!(out, masks, masks, |out, mask, _| out - mask),
        }
    }

    fn with_value(&self, tensor: TensorId, read: impl FnOnce(&[Word])) {
        if let Held::Values(values) = &self.sums[tensor.0] {
            return read(values);
        }
        let mut values = Shares::zeros(self.circuit.tensors[tensor.0].len);
        self.add_value(tensor, &mut values);
        read(&values);
    }

    fn sum(&self, t: usize, sum: &Sum) -> Held {
        let tensor = &self.circuit.tensors[t];
        if tensor.early && sum.constants.is_empty() && sum.terms.iter().all(|(part, _)| self.word(*part).is_none()) {
            return Held::Nothing;
        }
        let mut out = Word::zero_vec(tensor.len);
        for (part, map) in &sum.terms {
            if !tensor.early {
                self.with_value(*part, |values| map.add_image(self, values, &mut out));
            } else if let Some(words) = self.word(*part) {
                map.add_image(self, words, &mut out);
            }
        }
        sum.constants.iter().for_each(|constant| constant.add_to(self, &mut out));
        if tensor.early { Held::Words(out) } else { Held::Values(out.into()) }
    }

    fn gate(&self, id: TensorId, gate: &Gate, out: &mut [Word]) {
        // The terms that are subtracted go in first, so that one pass turns their sign and adds the masks.
        for product in &gate.products {
            if let Some(right) = self.word(product.right) {
                gate.add_product(product, self.tape.mask(product.left), right, out);
            }
        }
        let mask = self.tape.mask(id);
        if gate.products.is_empty() {
            update!(out, mask, mask, |_, mask, _| mask);
        } else {
            update!(out, mask, self.tape.product(id), |out, mask, product| mask + product - out);
        }
        for product in &gate.products {
            if let Some(left) = self.word(product.left) {
                self.with_value(product.right, |right| gate.add_product(product, left, right, out));
            }
        }
        if let Some(linear) = gate.linear {
            self.add_value(linear, out);
        }
    }
}
