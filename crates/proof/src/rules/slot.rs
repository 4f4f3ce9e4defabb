//! A slot's rules. With `w` for a masked word, `m` for its mask and `v = w - m` for its value:
//! - each gate has `sum(w_left * v_right - m_left * w_right) + product + v_linear - v = 0`. As the tape's product is
//!   `sum(m_left * m_right)`, that says `v = sum(v_left * v_right) + v_linear`;
//! - each party's fingerprint is as published, and each [tag](crate::tag) is the ledger's;
//! - the tape's [claim](TapeClaim) holds. This rule alone has the weight one, as its own weights are dear to scale.
//!
//! The rest needs no rule. An input's word is its packet, and its mask is its committed pad. The carry is the parent's
//! committed state. Outcomes and opened words are read from the statement, and not from a commitment.
//!
//! Every product has a masked word as one factor, which goes in `X`. So every node knows `X`, and the sumcheck's
//! messages are shares of degree two.

use std::mem::take;
use std::ops::Range;

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Gate, Known, Product, Source, Sum, TensorId};
use qm_mpc::{RunWords, Shares, TapeShares};
use qm_primitives::Word;

use super::adjoint::{Adjoint, Home};
use super::matrix::{GateWeights, map_products};
use super::wires::Wires;
use super::{Functional, Point, RuleWeights, Segment, TapeClaim};
use crate::fingerprint::{self, Secret};
use crate::folding::Tiling;
use crate::layout::Layout;
use crate::statement::{Parent, SlotStatement};
use crate::tag::{BLINDER, TagWeights};
use crate::vector::{DEGREE, Ext, TASK_ENTRIES, Vector, View, add_combination, basis, coordinates, elements, subtract};
use crate::{Params, SlotCommitments};

/// The numbers of the blocks of masks, and of words, in the backward pass. Pads are masks that have no block of words.
const WIRES: usize = 0;
const STATE: usize = 1;
const PARENT: usize = 2;
const PADS: usize = 3;

/// The rules of a slot. Its blocks are in the order of [`SlotBlocks::into_list`].
pub struct SlotRules<'a> {
    pub circuit: &'a Circuit,
    pub params: Params,
    pub layout: &'a Layout,
    pub tape: &'a TapeClaim,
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
    /// A node's shares of `X` and `Y`. Each product has two segments: `<w_left, v_right>`, and `<-w_right, m_left>`.
    pub fn factors(
        &self,
        weights: &RuleWeights,
        tape: &TapeShares,
        run: &RunWords,
        [carry, carry_masks]: [&[Word]; 2],
    ) -> Vec<Segment> {
        let words = Wires::new(self.circuit, self, run, carry);
        let of_masks = |gate: &Gate, factor, sum: &dyn Fn(&[Word]) -> Vector| match gate.carried {
            true => sum(&Shares::from(self.circuit.of_carry(factor, self, carry_masks).into_owned())),
            false => sum(tape.mask(factor)),
        };
        let sum_left = |on: &GateWeights, product: &Product| {
            let sum = |factor: &[Word]| on.sum_left(product, factor);
            [sum(words.of(product.left)), of_masks(on.gate, product.left, &sum)]
        };
        let pairs = map_products(weights, self.circuit.gates(), sum_left, |on, product, [left_words, left_masks]| {
            let mut right_words = on.sum_right(words.of(product.right));
            let mut values = of_masks(on.gate, product.right, &|masks| on.sum_right(masks));
            for (words, masks) in right_words.0.iter_mut().zip(&mut values.0) {
                words.iter_mut().zip(masks).for_each(|(word, mask)| (*word, *mask) = (-*word, *word - *mask));
            }
            [Segment { left: left_words, right: values }, Segment { left: right_words, right: left_masks }]
        });
        pairs.into_iter().flat_map(|(_, pair)| pair).collect()
    }

    /// Where the weights on each tensor's masks go, and those on its words.
    fn homes(&self, has_parent: bool) -> [Vec<Home>; 2] {
        let (mut masks, mut words) = (Vec::new(), Vec::new());
        for (tensor, at) in self.circuit.tensors.iter().zip(&self.layout.places) {
            let wire = |at: &Option<Range<usize>>| at.as_ref().map_or(Home::Apart, |at| Home::Block(WIRES, at.start));
            let is_zero = |sum: &Sum| {
                sum.constants.is_empty() && sum.terms.iter().all(|(term, _)| words[term.0] == Home::Nowhere)
            };
            let (mask, word) = match (&tensor.source, &at.state) {
                (_, Some(at)) => (Home::Block(STATE, at.start), Home::Block(STATE, at.start)),
                (Source::Input, _) => (Home::Block(PADS, 0), Home::Apart),
                (Source::Carry, _) if has_parent => (Home::Block(PARENT, 0), Home::Block(PARENT, 0)),
                (Source::Sum(sum), _) if is_zero(sum) => (Home::Apart, Home::Nowhere),
                (
                    Source::Bits
                    | Source::Words
                    | Source::Units
                    | Source::Inverses(_)
                    | Source::Monomials(..)
                    | Source::MaskProducts(_),
                    _,
                ) => (wire(&at.mask), Home::Nowhere),
                (Source::Gate(_) | Source::Carry | Source::Sum(_), _) => (wire(&at.mask), wire(&at.word)),
            };
            masks.push(mask);
            words.push(word);
        }
        [masks, words]
    }

    /// Adds the fingerprints' rules to the weights on the blocks of masks. Gives the published ones, under their weights.
    fn weigh_fingerprints(&self, weights: &RuleWeights, masks: &mut [Vector]) -> Ext {
        let parties = weights.parties(self.circuit.parties);
        fingerprint::for_each_term(self.circuit, self.layout, &self.commitments.weights, |party, weight, secret| {
            let (block, at) = match secret {
                Secret::Mask(at) => (&mut masks[WIRES], at),
                Secret::Pad(at) => (&mut masks[PADS], at),
            };
            block.0.iter_mut().zip(coordinates(weight * parties[party])).for_each(|(plane, word)| plane[at] += word);
        });
        elements(self.fingerprints).zip(&parties).map(|(print, &weight)| print * weight).sum()
    }

    /// Adds the tags' rules to the weights on the blocks of masks. Gives the ledger's tags, under their weights.
    fn weigh_tags(&self, weights: &RuleWeights, masks: &mut [Vector]) -> Ext {
        let blocks = [STATE, PARENT, PADS].into_iter().zip(self.statement.tagged());
        let tags = weights.tags(blocks.len()).into_iter().zip(blocks).filter_map(|(weight, (block, roots))| {
            let (origin, stated) = (roots?.origin, roots?.stated.as_ref()?);
            TagWeights::new(&self.params, origin).add_to(&mut masks[block], weight);
            Some(weight * elements(&stated.tag).sum::<Ext>())
        });
        tags.sum()
    }

    /// Adds the tape's claim to the weights on its pads, whose planes end the block of masks. Gives its constant.
    fn weigh_tape_pads(&self, masks: &mut Vector) -> Ext {
        let on_pads = self.tape.on_pads.view();
        for c in 0..DEGREE {
            let start = self.layout.masks + c * on_pads.len();
            add_combination(masks.slice_mut(start..start + on_pads.len()), [(basis(c), on_pads)]);
        }
        self.tape.constant(self.circuit) - self.tape.sum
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

    /// All that the rules are made of, but for the circuit.
    pub fn inputs(&self) -> impl std::hash::Hash {
        let Self { circuit: _, params, layout, tape, statement, commitments, opened, fingerprints } = self;
        (params, layout, tape, statement, commitments, opened, fingerprints)
    }

    pub fn tiling(&self) -> Tiling {
        let products = self.circuit.gates().flat_map(|(_, gate)| gate.products.iter().map(|p| gate.batch * p.inner));
        Tiling::new(self.params.tile(), products.flat_map(|len| [len; 2]), false)
    }

    /// The linear terms of all the rules, plus `X` and `Y` under the weights of `point`.
    pub fn functional(&self, weights: &RuleWeights, point: &Point) -> Functional {
        let (layout, has_parent) = (self.layout, matches!(self.statement.parent, Parent::Run(_)));
        let ([masks, words], parent) = (self.homes(has_parent), if has_parent { layout.carry } else { 0 });
        let [state, on_parent, pads] =
            self.statement.tagged().map(|roots| roots.and_then(|it| it.stated.as_ref()).map_or(0, |_| BLINDER));
        let wires = layout.masks + DEGREE * self.tape.on_pads.view().len();
        let mut pass = BackwardPass {
            rules: self,
            masks: Adjoint::new(
                self.circuit,
                &[wires, layout.state + state, parent + on_parent, layout.pads + pads],
                masks,
            ),
            words: Adjoint::new(self.circuit, &[layout.words, layout.state, parent], words),
            values: Adjoint::new(self.circuit, &[], vec![Home::Apart; self.circuit.tensors.len()]),
            segment: point.segments.len(),
            constant: Ext::ZERO,
        };
        let tensors =
            || self.circuit.tensors.iter().enumerate().rev().map(|(id, tensor)| (TensorId(id), &tensor.source));
        // Their factors come later in the list, and so are settled sooner.
        for (id, source) in tensors() {
            if let Source::MaskProducts(gate) = source
                && gate.multiplies_masks()
            {
                self.tape.weigh_masks(self.circuit, id, &mut pass.masks);
                pass.masks.on(id).into_iter().for_each(|out| self.tape.weigh_products(id, gate, out));
            }
        }
        for (id, source) in tensors() {
            if !matches!(source, Source::MaskProducts(_)) {
                self.tape.weigh_masks(self.circuit, id, &mut pass.masks);
            }
            if let Source::Gate(gate) = source {
                pass.gate(id, gate, weights, point);
            }
            pass.settle(id);
        }
        let (mut masks, mut words) = (pass.masks.into_blocks(), pass.words.into_blocks());
        // These weigh masks and not values, so they wait until all is settled.
        let constant = pass.constant + self.weigh_tape_pads(&mut masks[WIRES])
            - self.weigh_fingerprints(weights, &mut masks)
            - self.weigh_tags(weights, &mut masks);
        let blocks = SlotBlocks {
            masks: take(&mut masks[WIRES]),
            state_masks: take(&mut masks[STATE]),
            pads: take(&mut masks[PADS]),
            words: take(&mut words[WIRES]),
            state_words: take(&mut words[STATE]),
            parent: has_parent.then(|| (take(&mut masks[PARENT]), take(&mut words[PARENT]))),
        };
        Functional { blocks: blocks.into_list(), constant }
    }
}

/// Most sums have weights on their values alone, and those are carried back once, and not for masks and words each.
struct BackwardPass<'a> {
    rules: &'a SlotRules<'a>,
    masks: Adjoint<'a>,
    words: Adjoint<'a>,
    /// The weights on `m - w`. A tensor whose words are zero has them in `masks`.
    values: Adjoint<'a>,
    /// The segments from this one on are done.
    segment: usize,
    constant: Ext,
}

impl<'a> BackwardPass<'a> {
    /// Where the weights on a tensor's `m - w` go.
    fn of_values(&mut self, id: TensorId) -> &mut Adjoint<'a> {
        if self.words.matters(id) { &mut self.values } else { &mut self.masks }
    }

    /// Adds a gate's rule, and the tape's weights on its product of masks.
    fn gate(&mut self, id: TensorId, gate: &Gate, weights: &RuleWeights, point: &Point) {
        let on = GateWeights::new(weights, id, gate);
        for product in gate.products.iter().rev() {
            self.segment -= 2;
            let (first, second) = (self.segment, self.segment + 1);
            on.spread_left(product, &point.left(first), &mut self.words);
            on.spread_left(product, &point.right(second), &mut self.masks);
            on.spread_right(product, &point.left(second).scaled(Ext::NEG_ONE), &mut self.words);
            on.spread_right(product, &point.right(first).scaled(Ext::NEG_ONE), self.of_values(product.right));
        }
        let mut minus_outputs = Vector::zero(self.rules.circuit[id].len);
        on.subtract_outputs(minus_outputs.view_mut());
        self.of_values(id).on(id).into_iter().for_each(|out| subtract(out, minus_outputs.view()));
        if let Some(at) = &self.rules.layout.places[id.0].product {
            subtract(self.masks.on_block(WIRES, at.clone()), minus_outputs.view());
            self.rules.tape.weigh_products(id, gate, self.masks.on_block(WIRES, at.clone()));
        }
        if let Some(linear) = gate.linear {
            self.of_values(linear).add(linear, minus_outputs);
        }
    }

    /// Moves the weights on a tensor, which are now complete, to what it is made of.
    fn settle(&mut self, id: TensorId) {
        let (rules, tensor) = (self.rules, &self.rules.circuit[id]);
        let (sum, published) =
            (if let Source::Sum(sum) = &tensor.source { Some(sum) } else { None }, rules.published(id));
        let has_only_values = sum.is_some() && !self.masks.has_weight(id) && !self.words.has_weight(id);
        let mut on_values = self.values.take(id);
        if let Some(weights) = on_values.take_if(|_| !has_only_values) {
            self.words.on(id).into_iter().for_each(|out| subtract(out, weights.view()));
            self.masks.add(id, weights);
        }
        let on_values = on_values.as_ref().map(Vector::view);
        if let Some(sum) = sum {
            if !sum.constants.is_empty() {
                let mut addends = Word::zero_vec(tensor.len);
                sum.constants.iter().for_each(|constant| constant.add_to(rules, &mut addends));
                let weigh = |weights: View| weights.par_dot(addends[..].into());
                self.constant += weigh(self.words.read(id)) - weigh(on_values.unwrap_or_default());
            }
            for (weights, (term, map)) in on_values.into_iter().cycle().zip(&sum.terms) {
                self.of_values(*term).add_through(*term, &**map, rules, weights);
            }
            if tensor.len >= TASK_ENTRIES && self.masks.has_weight(id) && self.words.has_weight(id) {
                rayon::join(|| self.masks.push_back(id, sum, rules), || self.words.push_back(id, sum, rules));
            } else {
                self.masks.push_back(id, sum, rules);
                self.words.push_back(id, sum, rules);
            }
        } else if let Some(words) = published {
            self.constant += self.words.read(id).par_dot(words.into());
            // An open gate's mask is zero, and so are those of the opening balances.
            drop((self.masks.take(id), self.words.take(id)));
        }
    }
}
