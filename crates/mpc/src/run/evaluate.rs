//! A node's own work between two rounds.
//!
//! It is all on shares of **negated** values, `M - W`. Two of those have the same product as the values, and a tensor
//! that has no words is read straight from the tape.

use std::ops::Deref;
use std::sync::{Mutex, OnceLock, PoisonError};

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Gate, Known, Source, Sum, TensorId};
use qm_primitives::{Word, Words};

use super::plan::{Step, Task, plan};
use super::{Inputs, RunWords};
use crate::shares::{GRAIN_WORDS, split, update};
use crate::{Link, Shares, TapeShares};

pub(super) struct Evaluation<'a> {
    circuit: &'a Circuit,
    tape: &'a TapeShares,
    offsets: Vec<Shares>,
    inputs: Inputs<'a>,
    words: RunWords,
    /// By tensor, from the first step that needs it to the last. Those that are on the tape are not here.
    negated: Vec<OnceLock<Shares>>,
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
        let (words, negated) = (RunWords::empty(circuit), vec![OnceLock::new(); circuit.tensors.len()]);
        let (steps, rounds) = (plan(circuit).into_iter(), vec![Coming::default(); circuit.rounds]);
        Self { circuit, tape, offsets, inputs, words, negated, steps, rounds }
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
        let Step { tasks, gates, spent } = self.steps.next().unwrap_or_default();
        let gates = Vec::from_iter(gates.into_iter().filter_map(|id| match &self.circuit[id].source {
            Source::Gate(gate) => Some((id, gate)),
            _ => None,
        }));
        let mut rounds = std::mem::take(&mut self.rounds);
        let mut outs = Vec::new();
        for (round, coming) in rounds.iter_mut().enumerate() {
            let lens = gates.iter().filter(|(_, gate)| gate.round == round).map(|&(id, _)| self.circuit[id].len);
            outs.extend(coming.take(self.words.round_lens[round], lens).into_iter().map(Mutex::new));
        }
        tasks.run(|&task| match task {
            Task::Values(id) => _ = self.negated[id.0].set(self.work_out(id)),
            Task::Shares(at) => {
                self.gate(gates[at].0, gates[at].1, &mut outs[at].lock().unwrap_or_else(PoisonError::into_inner));
            }
        });
        self.rounds = rounds;
        let spent = spent.iter().filter_map(|id| self.negated[id.0].take());
        discard(spent.chain(gates.iter().map(|(id, _)| std::mem::take(&mut self.offsets[id.0]))).collect());
    }

    /// Unmasks the parent state. No step before the circuit's carry round reads it.
    pub fn take_state(&mut self, words: &[Word]) {
        let carry = self.circuit.tensors.iter().position(|tensor| matches!(tensor.source, Source::Carry));
        if let Some(carry) = carry {
            self.negated[carry] = unmask(words, self.inputs.state_masks).into();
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

    fn negated(&self, id: TensorId) -> &[Word] {
        self.negated[id.0].get().map_or(self.tape.mask(id), Shares::deref)
    }

    fn work_out(&self, id: TensorId) -> Shares {
        match &self.circuit[id].source {
            Source::Sum(sum) => self.sum(sum, self.circuit[id].len),
            Source::Input => unmask(self.inputs.packets, self.inputs.pads),
            _ => unmask(self.words.of(id), self.tape.mask(id)),
        }
    }

    fn sum(&self, sum: &Sum, len: usize) -> Shares {
        let mut out = Shares::zeros(len);
        if !sum.constants.is_empty() {
            sum.constants.iter().for_each(|constant| constant.add_to(self, &mut out));
            out.iter_mut().for_each(|word| *word = -*word);
        }
        sum.terms.iter().for_each(|(part, map)| map.add_image(self, self.negated(*part), &mut out));
        out
    }

    fn gate(&self, id: TensorId, gate: &Gate, out: &mut [Word]) {
        let offset = if gate.multiplies_masks() { &self.offsets[id.0] } else { self.tape.mask(id) };
        match gate.linear {
            Some(linear) => update!(out, offset, self.negated(linear), |_, offset, negated| offset - negated),
            None => update!(out, offset, offset, |_, offset, _| offset),
        }
        for product in &gate.products {
            gate.add_product(product, self.negated(product.left), self.negated(product.right), out);
            if gate.carried {
                let masks = |id| Shares::from(self.circuit.of_carry(id, self, self.inputs.state_masks).into_owned());
                let minus_right: Shares = masks(product.right).iter().map(|&mask| -mask).collect();
                gate.add_product(product, &masks(product.left), &minus_right, out);
            }
        }
    }
}

fn unmask(words: &[Word], masks: &[Word]) -> Shares {
    let mut negated = Shares::zeros(words.len());
    update!(&mut negated, words, masks, |_, word, mask| mask - word);
    negated
}

/// Long lists are zeroised by another thread, if there is one, while the run goes on.
fn discard(spent: Vec<Shares>) {
    if rayon::current_num_threads() > 1 && spent.iter().map(|list| list.len()).sum::<usize>() > 4 * GRAIN_WORDS {
        rayon::spawn(move || drop(spent));
    }
}
