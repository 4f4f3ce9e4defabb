//! A node's shares of a tape, on their way from pseudorandom to corrected. Making and expanding both go through here.

use p3_field::{PrimeCharacteristicRing, batch_multiplicative_inverse};
use qm_circuit::{Circuit, Facts, Gate, Role, Source, TensorId};
use qm_primitives::{Word, Words};
use rayon::prelude::*;

use super::STATE;
use super::field::inverse_roots;
use crate::shares::{split, update};
use crate::{Fault, Label, Memo, Prss, Shares};

/// A node draws a tape's words to make it, and again to run it.
const DRAWN: Memo = Memo { name: "drawn", keeps: 150 };

/// The tensors that one round of a making corrects.
pub(super) struct Stage {
    tensors: Vec<TensorId>,
    pub len: usize,
}

pub(super) struct Draft<'a> {
    circuit: &'a Circuit,
    masks: Vec<Shares>,
    /// Whether each tensor's masks are final.
    settled: Vec<bool>,
    /// For a gate, its products. For units, the random words that become their inverses.
    extras: Vec<Shares>,
    /// For a gate, the product of this node's own shares of the masks, once a message has needed it.
    own: Vec<Shares>,
}

impl Stage {
    /// Bits, units and the products of the state's masks, then each layer of monomials, then all gates' products.
    pub fn all(circuit: &Circuit) -> Vec<Self> {
        let those = |test: fn(&Source) -> bool| {
            (0..circuit.tensors.len()).filter(|&t| test(&circuit.tensors[t].source)).map(TensorId).collect()
        };
        let mut stages: Vec<Vec<_>> =
            vec![those(|source| matches!(source, Source::Bits | Source::Units | Source::MaskProducts(_)))];
        stages.extend(circuit.monomial_layers());
        stages.push(those(|source| matches!(source, Source::Gate(gate) if gate.multiplies_masks())));
        let stage =
            |tensors: Vec<TensorId>| Self { len: tensors.iter().map(|t| circuit.tensors[t.0].len).sum(), tensors };
        stages.into_iter().map(stage).filter(|stage| stage.len > 0).collect()
    }

    fn lens(&self, circuit: &Circuit) -> impl Iterator<Item = usize> {
        self.tensors.iter().map(|tensor| circuit.tensors[tensor.0].len)
    }

    /// Turns the opened words into what is stored. Roots and inverses are taken now, so that expanding is cheap.
    pub fn corrections(&self, circuit: &Circuit, opened: Words) -> Result<Words, Fault> {
        let mut words = opened.into_vec();
        for (tensor, words) in self.tensors.iter().zip(split(&mut words, self.lens(circuit))) {
            match circuit.tensors[tensor.0].source {
                Source::Bits | Source::Units if words.contains(&Word::ZERO) => return Err(Fault::Unlucky),
                Source::Bits => inverse_roots(words),
                Source::Units => words.copy_from_slice(&batch_multiplicative_inverse(words)),
                _ => {}
            }
        }
        Ok(words.into())
    }
}

impl<'a> Draft<'a> {
    pub fn new(circuit: &'a Circuit, prss: &Prss) -> Self {
        let mut state_len = 0;
        let mut place = |t: usize| {
            let (tensor, mask) = (&circuit.tensors[t], Some((Label("mask", t as u64), 0)));
            match &tensor.source {
                Source::Bits | Source::Words | Source::Units | Source::Monomials(..) | Source::MaskProducts(_) => mask,
                Source::Gate(gate) if gate.role == Role::Wire => mask,
                Source::Gate(gate) if gate.role == Role::State => {
                    state_len += tensor.len;
                    Some((STATE, state_len - tensor.len))
                }
                _ => None,
            }
        };
        let places = Vec::from_iter((0..circuit.tensors.len()).map(&mut place));
        let draw = |(t, tensor): (usize, &qm_circuit::Tensor)| {
            let is_open = matches!(&tensor.source, Source::Gate(gate) if gate.role == Role::Open);
            let mut mask = Shares::zeros(if is_open || places[t].is_some() { tensor.len } else { 0 });
            if let Some((label, start)) = places[t] {
                prss.fill(label, start, &mut mask);
            }
            let extra = match &tensor.source {
                Source::Units => prss.random(Label("inverse", t as u64), tensor.len),
                Source::Gate(gate) if gate.multiplies_masks() => prss.random(Label("product", t as u64), tensor.len),
                _ => Shares::default(),
            };
            (mask, extra)
        };
        let draw_all = || circuit.tensors.par_iter().enumerate().map(draw).unzip();
        let (masks, extras) = prss.inputs().map_or_else(draw_all, |inputs| DRAWN.on(circuit, &inputs, draw_all));
        let settled =
            circuit.tensors.iter().map(|tensor| matches!(tensor.source, Source::Words | Source::Gate(_))).collect();
        let mut draft = Self { circuit, masks, settled, extras, own: vec![Shares::default(); circuit.tensors.len()] };
        draft.derive();
        draft
    }

    /// Adds this node's degree-4 shares for a stage to some sharings of zero.
    pub fn message(&mut self, stage: &Stage, mut zeros: Shares) -> Vec<Word> {
        let add = |(out, tensor): (&mut [Word], &TensorId)| {
            let (mask, extra) = (&self.masks[tensor.0], &self.extras[tensor.0]);
            match &self.circuit.tensors[tensor.0].source {
                Source::Bits => update!(out, mask, mask, |zero, r, _| zero + r * r),
                Source::Units => update!(out, mask, extra, |zero, unit, r| zero + unit * r),
                Source::Monomials(a, b) => {
                    let (a, b) = (&self.masks[a.0], &self.masks[b.0]);
                    let rows = out.chunks_mut(b.len().max(1)).zip(a.chunks(b.len().max(1)));
                    rows.for_each(|(out, a)| update!(out, a, b, |zero, a, b| zero - a * b));
                    update!(out, mask, mask, |sum, r, _| sum + r);
                }
                Source::MaskProducts(gate) => {
                    let own = self.own_product(gate, out.len());
                    update!(out, &own, mask, |zero, own, r| zero + own + r);
                }
                Source::Gate(gate) => {
                    let own = self.own_product(gate, out.len());
                    update!(out, &own, extra, |zero, own, r| zero + own + r);
                    return own;
                }
                _ => {}
            }
            Shares::default()
        };
        let outs = split(&mut zeros, stage.lens(self.circuit));
        let own = Vec::from_par_iter(outs.into_par_iter().zip(&stage.tensors).map(add));
        stage.tensors.iter().zip(own).for_each(|(tensor, own)| self.own[tensor.0] = own);
        zeros.into_vec()
    }

    fn own_product(&self, gate: &Gate, len: usize) -> Shares {
        let mut own = Shares::zeros(len);
        for product in &gate.products {
            gate.add_product(product, &self.masks[product.left.0], &self.masks[product.right.0], &mut own);
        }
        own
    }

    pub fn correct(&mut self, stage: &Stage, mut corrections: &[Word]) {
        for &TensorId(t) in &stage.tensors {
            let (tensor, mask, extra) = (&self.circuit.tensors[t], &mut self.masks[t], &mut self.extras[t]);
            let words = corrections.split_off(..tensor.len).unwrap_or_default();
            match tensor.source {
                Source::Bits => update!(mask, words, words, |r, over_root, _| -(r * over_root + Word::ONE).halve()),
                Source::Units => update!(extra, words, words, |r, inverse, _| r * inverse),
                Source::Monomials(..) | Source::MaskProducts(_) => {
                    update!(mask, words, words, |r, opened, _| opened - r)
                }
                _ => update!(extra, words, words, |r, opened, _| opened - r),
            }
            self.settled[t] = true;
        }
        self.derive();
    }

    /// Works out the masks of every inverse and early sum whose parts are final.
    fn derive(&mut self) {
        loop {
            let unsettled =
                self.circuit.tensors.par_iter().enumerate().filter(|&(t, tensor)| tensor.early && !self.settled[t]);
            let derived: Vec<_> = unsettled.filter_map(|(t, tensor)| Some((t, self.derived(tensor)?))).collect();
            if derived.is_empty() {
                return;
            }
            for (t, masks) in derived {
                (self.masks[t], self.settled[t]) = (masks, true);
            }
        }
    }

    fn derived(&self, tensor: &qm_circuit::Tensor) -> Option<Shares> {
        let is_final = |part: &TensorId| self.settled[part.0] || self.circuit.tensors[part.0].len == 0;
        match &tensor.source {
            Source::Inverses(units) if is_final(units) => Some(self.extras[units.0].clone()),
            Source::Sum(sum) if sum.terms.iter().all(|(part, _)| is_final(part)) => {
                Some(sum.linear(tensor.len, &Facts::default(), |part| &self.masks[part.0]).into())
            }
            _ => None,
        }
    }

    /// By tensor: the masks, the products, and the products of this node's own shares.
    pub fn finish(mut self) -> [Vec<Shares>; 3] {
        let mut own = std::mem::take(&mut self.own);
        own.par_iter_mut().zip(&self.circuit.tensors).for_each(|(own, tensor)| match &tensor.source {
            Source::Gate(gate) if gate.multiplies_masks() && own.is_empty() => {
                *own = self.own_product(gate, tensor.len)
            }
            _ => {}
        });
        for (extra, tensor) in self.extras.iter_mut().zip(&self.circuit.tensors) {
            if matches!(tensor.source, Source::Units) {
                *extra = Shares::default();
            }
        }
        [self.masks, self.extras, own]
    }
}
