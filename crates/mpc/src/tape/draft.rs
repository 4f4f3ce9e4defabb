//! A node's shares of a tape, on their way from pseudorandom to corrected. Making and expanding both go through here.

use std::ops::Range;

use p3_field::{PrimeCharacteristicRing, batch_multiplicative_inverse};
use qm_circuit::{Circuit, Facts, Gate, Role, Source, TensorId};
use qm_primitives::{FULL_CREW, NODES, NodeId, Word};
use rayon::prelude::*;

use super::STATE;
use super::field::{has_zero, inverse_roots};
use crate::engine::{Audience, Slice};
use crate::shares::{split, update};
use crate::{Label, Memo, Prss, Shares, Sliced, point};

/// A node draws a tape's words to make it, and again to run it.
const DRAWN: Memo = Memo { name: "drawn", keeps: 150 };

/// The tensors that one round of a making corrects.
pub(super) struct Stage {
    tensors: Vec<TensorId>,
    pub len: usize,
}

pub(super) struct Draft<'a> {
    circuit: &'a Circuit,
    me: NodeId,
    masks: Vec<Shares>,
    /// Whether each tensor's masks are final.
    settled: Vec<bool>,
    /// For a gate, its products. For units, the random words that become their inverses.
    extras: Vec<Shares>,
    /// For a gate, the product of this node's own shares of the masks, once a message has needed it.
    own: Vec<Shares>,
}

impl Stage {
    /// Bits and units, then each layer of monomials, then all gates' products. The first layer has the products of the state's masks.
    pub fn all(circuit: &Circuit) -> Vec<Self> {
        let those = |test: fn(&Source) -> bool| {
            (0..circuit.tensors.len()).filter(|&t| test(&circuit.tensors[t].source)).map(TensorId).collect()
        };
        let mut stages: Vec<Vec<_>> = vec![those(is_multiplied)];
        stages.extend(circuit.monomial_layers());
        stages.push(those(|source| matches!(source, Source::Gate(gate) if gate.multiplies_masks())));
        let stage =
            |tensors: Vec<TensorId>| Self { len: tensors.iter().map(|t| circuit.tensors[t.0].len).sum(), tensors };
        stages.into_iter().map(stage).filter(|stage| stage.len > 0).collect()
    }

    fn lens(&self, circuit: &Circuit) -> impl Iterator<Item = usize> {
        self.tensors.iter().map(|tensor| circuit.tensors[tensor.0].len)
    }

    /// The tensors' parts of a slice: each as its tensor, its place in that, and its place in the slice.
    fn parts(&self, circuit: &Circuit, slice: Range<usize>) -> Vec<(TensorId, Range<usize>, Range<usize>)> {
        let mut end = 0;
        let part = |(&tensor, len): (&TensorId, usize)| {
            end += len;
            let start = end - len;
            let (from, to) = (start.max(slice.start), end.min(slice.end));
            (from < to).then(|| (tensor, from - start..to - start, from - slice.start..to - slice.start))
        };
        self.tensors.iter().zip(self.lens(circuit)).filter_map(part).collect()
    }

    /// A correction that multiplies a share is needed by every node. One that is added can be [short](super).
    pub fn audience(&self, circuit: &Circuit) -> Audience {
        let multiplies = |&tensor: &TensorId| is_multiplied(&circuit[tensor].source);
        if self.tensors.iter().any(multiplies) { Audience::All } else { Audience::Five }
    }

    /// Turns the opened words from `start` on into corrections. Each word's map is one to one, and keeps a zero. So a slice's
    /// opener can do that for all, and gains no lie by it.
    pub fn finish(&self, circuit: &Circuit, start: usize, words: &mut [Word]) {
        for (tensor, _, within) in self.parts(circuit, start..start + words.len()) {
            let words = &mut words[within];
            match circuit[tensor].source {
                Source::Bits => inverse_roots(words),
                Source::Units if !words.contains(&Word::ZERO) => {
                    words.copy_from_slice(&batch_multiplicative_inverse(words));
                }
                _ => {}
            }
        }
    }

    /// Whether the correction of a bit or a unit is zero.
    pub fn is_unlucky(&self, circuit: &Circuit, corrections: &Sliced) -> bool {
        placed(corrections).any(|(place, slice)| {
            let words = slice.words.as_deref().unwrap_or_default();
            let mut parts = self.parts(circuit, place).into_iter();
            parts.any(|(tensor, _, within)| is_multiplied(&circuit[tensor].source) && has_zero(&words[within]))
        })
    }

    /// Whether these could be the stage's corrections.
    pub fn fits(&self, circuit: &Circuit, corrections: &Sliced) -> bool {
        let most_spared = if matches!(self.audience(circuit), Audience::All) { 0 } else { NODES - FULL_CREW };
        corrections.len() == self.len && corrections.0.iter().all(|slice| slice.spared.len() <= most_spared)
    }
}

fn is_multiplied(source: &Source) -> bool {
    matches!(source, Source::Bits | Source::Units)
}

/// Each slice, with its place in the list.
fn placed(list: &Sliced) -> impl Iterator<Item = (Range<usize>, &Slice)> {
    list.0.iter().scan(0, |end, slice| {
        *end += slice.len;
        Some((*end - slice.len..*end, slice))
    })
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
        let own = vec![Shares::default(); circuit.tensors.len()];
        let mut draft = Self { circuit, me: prss.node(), masks, settled, extras, own };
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

    /// The corrections must [fit](Stage::fits), and be enough for this node.
    pub fn correct(&mut self, stage: &Stage, corrections: &Sliced) {
        for (place, slice) in placed(corrections) {
            // The polynomial that is one at zero, and vanishes at the spared nodes.
            let weight: Word = slice.spared.iter().map(|node| Word::ONE - point(self.me) / point(node)).product();
            for (TensorId(t), at, within) in stage.parts(self.circuit, place) {
                let source = &self.circuit.tensors[t].source;
                let is_extra = matches!(source, Source::Units | Source::Gate(_));
                let shares = &mut (if is_extra { &mut self.extras } else { &mut self.masks })[t][at];
                let Some(words) = slice.words.as_ref().map(|words| &words[within]) else {
                    shares.iter_mut().for_each(|r| *r = -*r);
                    continue;
                };
                match source {
                    Source::Bits => {
                        update!(shares, words, words, |r, over_root, _| -(r * over_root + Word::ONE).halve())
                    }
                    Source::Units => update!(shares, words, words, |r, inverse, _| r * inverse),
                    _ => update!(shares, words, words, |r, opened, _| opened * weight - r),
                }
            }
        }
        stage.tensors.iter().for_each(|tensor| self.settled[tensor.0] = true);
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
