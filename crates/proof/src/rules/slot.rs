//! A slot's rules. With `w` for a masked word, `m` for its mask and `v = w - m` for its value:
//! - each gate has `sum(w_left * v_right - m_left * w_right) + product + v_linear - v = 0`. As the tape's product is
//!   `sum(m_left * m_right)`, that says `v = sum(v_left * v_right) + v_linear`;
//! - each party's fingerprint is as published.
//!
//! The rest needs no rule. An input's word is its packet, and its mask is its committed pad. The carry is the parent's
//! committed state. Outcomes and opened words are read from the statement, and not from a commitment.
//!
//! Every product has a masked word as one factor, which goes in `X`. So every node knows `X`, and the sumcheck's
//! messages are shares of degree two.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Gate, Known, Product, Source, TensorId};
use qm_mpc::{RunWords, Shares, TapeShares};
use qm_primitives::Word;
use rayon::prelude::*;

use super::adjoint::Adjoint;
use super::matrix::GateWeights;
use super::wires::Wires;
use super::{Functional, Point, RuleWeights, Rules, Segment};
use crate::SlotCommitments;
use crate::fingerprint::{self, Secret};
use crate::layout::Layout;
use crate::statement::{Parent, SlotStatement};
use crate::vector::{Ext, Vector, View, coordinates, elements};

/// The rules of a slot. Its blocks are in the order of [`SlotBlocks::into_list`].
pub struct SlotRules<'a> {
    pub circuit: &'a Circuit,
    pub layout: &'a Layout,
    pub statement: &'a SlotStatement<'a>,
    pub commitments: &'a SlotCommitments,
    pub opened: &'a [Word],
    pub fingerprints: &'a [Word],
}

/// Something for each block that a slot proof opens.
pub struct SlotBlocks<T> {
    pub masks: T,
    pub state_masks: T,
    pub pads: T,
    pub words: T,
    pub state_words: T,
    /// The parent's state masks and state words, unless the parent is the opening balances.
    pub parent: Option<(T, T)>,
}

impl<T> SlotBlocks<T> {
    pub fn into_list(self) -> Vec<T> {
        let parent = self.parent.into_iter().flat_map(<[T; 2]>::from);
        [self.masks, self.state_masks, self.pads, self.words, self.state_words].into_iter().chain(parent).collect()
    }
}

impl<'a, T> SlotBlocks<&'a T> {
    pub fn from_list(list: &'a [T]) -> Option<Self> {
        let ([masks, state_masks, pads, words, state_words], parent) = list.split_first_chunk()?;
        let parent = parent.first_chunk().map(|[masks, words]| (masks, words));
        Some(Self { masks, state_masks, pads, words, state_words, parent })
    }
}

impl Known for SlotRules<'_> {
    fn public(&self, index: usize) -> &[Word] {
        self.statement.public.get(index).map_or(&[], |words| words)
    }

    fn opened(&self, gate: TensorId) -> &[Word] {
        self.layout.places[gate.0].opened.clone().map_or(&[], |at| &self.opened[at])
    }
}

impl SlotRules<'_> {
    /// A node's shares of `X` and `Y`. Each product has two segments: `<w_left, v_right>`, and `<w_right, -m_left>`.
    pub fn factors(&self, weights: &RuleWeights, tape: &TapeShares, run: &RunWords) -> Vec<Segment> {
        let words = Wires::new(self.circuit, self, run);
        let gates: Vec<_> = self.circuit.gates().filter(|(_, gate)| !gate.products.is_empty()).collect();
        let segments = gates.into_par_iter().flat_map_iter(|(id, gate)| {
            let on = GateWeights::new(weights, id, gate);
            let pair = |product: &Product| {
                let (left, right) = (product.left, product.right);
                let values = words.of(right).iter().zip(tape.mask(right)).map(|(&word, &mask)| word - mask);
                let minus_masks: Shares = tape.mask(left).iter().map(|&mask| -mask).collect();
                let values: Shares = values.collect();
                [
                    Segment { left: on.sum_left(product, words.of(left)), right: on.sum_right(&values) },
                    Segment { left: on.sum_right(words.of(right)), right: on.sum_left(product, &minus_masks) },
                ]
            };
            gate.products.iter().flat_map(pair).collect::<Vec<_>>()
        });
        segments.collect()
    }

    /// The words of a tensor that the statement or the proof gives in the clear.
    fn published(&self, id: TensorId) -> Option<&[Word]> {
        let at = &self.layout.places[id.0];
        match (&self.circuit.tensors[id.0].source, self.statement.parent) {
            (Source::Input, _) => Some(self.statement.packets),
            (Source::Carry, Parent::Opening(balances)) => Some(balances),
            _ => {
                let opened = at.opened.clone().map(|at| &self.opened[at]);
                opened.or_else(|| at.outcome.clone().map(|at| &self.statement.outcomes[at]))
            }
        }
    }
}

impl Rules for SlotRules<'_> {
    const SECRET_LEFT: bool = false;

    fn segments(&self) -> Vec<usize> {
        let products = self.circuit.gates().flat_map(|(_, gate)| gate.products.iter().map(|p| gate.batch * p.inner));
        products.flat_map(|len| [len; 2]).collect()
    }

    fn functional(&self, weights: &RuleWeights, point: &Point) -> Functional {
        let (layout, state) = (self.layout, || Vector::zero(self.layout.state));
        let mut pass = BackwardPass {
            rules: self,
            values: Adjoint::new(self.circuit),
            words: Adjoint::new(self.circuit),
            segment: point.segments.len(),
            constant: Ext::ZERO,
            blocks: SlotBlocks {
                masks: Vector::zero(layout.masks),
                state_masks: state(),
                pads: Vector::zero(layout.pads),
                words: Vector::zero(layout.words),
                state_words: state(),
                parent: matches!(self.statement.parent, Parent::Run(_)).then(|| (state(), state())),
            },
        };
        pass.fingerprints(weights);
        for (id, tensor) in self.circuit.tensors.iter().enumerate().rev() {
            if let Source::Gate(gate) = &tensor.source {
                pass.gate(TensorId(id), gate, weights, point);
            }
            pass.settle(TensorId(id));
        }
        Functional { blocks: pass.blocks.into_list(), constant: pass.constant }
    }
}

/// The weights are kept on values and words, as most tensors have weights on their values alone.
struct BackwardPass<'a> {
    rules: &'a SlotRules<'a>,
    values: Adjoint<'a>,
    words: Adjoint<'a>,
    /// The segments from this one on are done.
    segment: usize,
    blocks: SlotBlocks<Vector>,
    constant: Ext,
}

impl BackwardPass<'_> {
    fn fingerprints(&mut self, weights: &RuleWeights) {
        let SlotRules { circuit, layout, commitments, fingerprints, .. } = self.rules;
        let parties = weights.parties(circuit.parties);
        self.constant -= elements(fingerprints).zip(&parties).map(|(print, &weight)| print * weight).sum::<Ext>();
        fingerprint::for_each_term(circuit, layout, &commitments.weights, |party, weight, secret| {
            let (block, at) = match secret {
                Secret::Mask(at) => (&mut self.blocks.masks, at),
                Secret::Pad(at) => (&mut self.blocks.pads, at),
            };
            block.0.iter_mut().zip(coordinates(weight * parties[party])).for_each(|(plane, word)| plane[at] += word);
        });
    }

    /// Adds a gate's rule.
    fn gate(&mut self, id: TensorId, gate: &Gate, weights: &RuleWeights, point: &Point) {
        let on = GateWeights::new(weights, id, gate);
        for product in gate.products.iter().rev() {
            self.segment -= 2;
            let (first, second) = (self.segment, self.segment + 1);
            // A weight on minus the mask is that weight on the value, less the same on the word.
            let (mut on_word, on_minus_mask) = (point.left(first), point.right(second));
            on_word.subtract(0, on_minus_mask.view());
            on.spread_left(product, &on_word, self.words.on(product.left));
            on.spread_left(product, &on_minus_mask, self.values.on(product.left));
            on.spread_right(&point.left(second), self.words.on(product.right));
            on.spread_right(&point.right(first), self.values.on(product.right));
        }
        let outputs = on.outputs();
        self.values.on(id).subtract(0, outputs.view());
        if let Some(at) = &self.rules.layout.places[id.0].product {
            self.blocks.masks.add(at.start, outputs.view());
        }
        if let Some(linear) = gate.linear {
            self.values.add(linear, outputs);
        }
    }

    /// Moves the weights on a tensor, which are now complete, to what it is made of.
    fn settle(&mut self, id: TensorId) {
        let (rules, blocks) = (self.rules, &mut self.blocks);
        let (tensor, at) = (&rules.circuit.tensors[id.0], &rules.layout.places[id.0]);
        let (on_value, on_word) = (self.values.take(id), self.words.take(id));
        let on_words = || on_value.iter().chain(&on_word).map(Vector::view);
        let mut add_known =
            |words: &[Word]| self.constant += on_words().map(|on| on.par_dot(words.into())).sum::<Ext>();

        if let Source::Sum(sum) = &tensor.source {
            if !sum.constants.is_empty() {
                let mut addends = Word::zero_vec(tensor.len);
                sum.constants.iter().for_each(|constant| constant.add_to(rules, &mut addends));
                add_known(&addends);
            }
            rayon::join(
                || on_value.iter().for_each(|weights| self.values.push_back(sum, rules, weights)),
                || on_word.iter().for_each(|weights| self.words.push_back(sum, rules, weights)),
            );
            return;
        }
        rules.published(id).into_iter().for_each(add_known);
        let (masks, words) = match (&tensor.source, &at.state, &mut blocks.parent) {
            (Source::Input, ..) => (Some((&mut blocks.pads, 0)), None),
            (Source::Carry, _, Some((masks, words))) => (Some((masks, 0)), Some((words, 0))),
            (_, Some(at), _) => (Some((&mut blocks.state_masks, at.start)), Some((&mut blocks.state_words, at.start))),
            _ => (
                at.mask.as_ref().map(|at| (&mut blocks.masks, at.start)),
                at.word.as_ref().map(|at| (&mut blocks.words, at.start)),
            ),
        };
        if let (Some((block, start)), Some(on_value)) = (masks, &on_value) {
            block.subtract(start, on_value.view());
        }
        if let Some((block, start)) = words {
            on_words().for_each(|weights: View| block.add(start, weights));
        }
    }
}
