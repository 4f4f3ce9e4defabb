//! A tape's rules. With `m` for a mask:
//! - a gate's committed product is `sum(m_left * m_right)`, and so is the mask of a product that is left for the next run;
//! - a random bit has `m * m + m = 0`, since the bit is `-m`;
//! - a monomial has `m_a * m_b + m = 0`, for the same reason;
//! - a unit and its inverse have `m * m' = 1`. Units that have no inverses are not shown to be other than zero.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Facts, Gate, Source, TensorId};
use qm_mpc::TapeShares;
use rayon::prelude::*;

use super::adjoint::{Adjoint, Home};
use super::matrix::{GateWeights, Outer, add_outers, add_pointwise, map_products};
use super::{Functional, Point, RuleWeights, Rules, Segment, total};
use crate::layout::Layout;
use crate::vector::{Ext, Vector};

const MASKS: usize = 0;
const STATE_MASKS: usize = 1;

/// The rules of a tape, on its blocks of masks and of state masks.
pub struct TapeRules<'a> {
    pub circuit: &'a Circuit,
    pub layout: &'a Layout,
}

/// The two factors in the rule of a tensor that the tape alone makes.
fn pointwise_factors(id: TensorId, source: &Source) -> Option<[TensorId; 2]> {
    match *source {
        Source::Bits => Some([id, id]),
        Source::Inverses(units) => Some([id, units]),
        Source::Monomials(a, b) => Some([a, b]),
        _ => None,
    }
}

/// The shape and the factors of a tensor's product of masks, if the tape makes one.
fn matrix_factors(source: &Source) -> Option<&Gate> {
    match source {
        Source::Gate(gate) | Source::MaskProducts(gate) => gate.multiplies_masks().then_some(gate),
        _ => None,
    }
}

impl TapeRules<'_> {
    /// A node's shares of `X` and `Y`.
    pub fn factors(&self, weights: &RuleWeights, tape: &TapeShares) -> Vec<Segment> {
        let tensors = || self.circuit.tensors.iter().enumerate().map(|(id, tensor)| (TensorId(id), &tensor.source));
        let mut segments = map_products(
            weights,
            tensors().filter_map(|(id, source)| Some((id, matrix_factors(source)?))),
            |on, product| on.sum_left(product, tape.mask(product.left)),
            |on, product, left| Segment { left, right: on.sum_right(tape.mask(product.right)) },
        );
        let pointwise = Vec::from_iter(tensors().filter_map(|(id, source)| Some((id, pointwise_factors(id, source)?))));
        segments.par_extend(pointwise.into_par_iter().map(|(id, [a, b])| {
            let left = weights.entries(id, self.circuit[id].len).times(tape.mask(a));
            (id, Segment { left, right: tape.mask(b).to_vec().into() })
        }));
        segments.sort_by_key(|&(id, _)| id);
        segments.into_iter().map(|(_, segment)| segment).collect()
    }
}

impl Rules for TapeRules<'_> {
    const SECRET_LEFT: bool = true;

    fn inputs(&self) -> (&Circuit, impl std::hash::Hash) {
        let Self { circuit, layout } = self;
        (circuit, ("tape", layout))
    }

    fn segments(&self) -> Vec<usize> {
        let lengths = self.circuit.tensors.iter().flat_map(|tensor| match &tensor.source {
            Source::Bits | Source::Inverses(_) | Source::Monomials(..) => vec![tensor.len],
            source => matrix_factors(source)
                .map_or(Vec::new(), |gate| gate.products.iter().map(|product| gate.batch * product.inner).collect()),
        });
        lengths.collect()
    }

    fn functional(&self, weights: &RuleWeights, point: &Point) -> Functional {
        let homes = self.circuit.tensors.iter().zip(&self.layout.places).map(|(tensor, at)| {
            match (&tensor.source, &at.mask, &at.state) {
                (Source::Sum(_), ..) => Home::Apart,
                (_, Some(at), _) => Home::Block(MASKS, at.start),
                (_, _, Some(at)) => Home::Block(STATE_MASKS, at.start),
                // An open gate's mask is zero, and the input and the carry are no factors of the tape's.
                _ => Home::Nowhere,
            }
        });
        let mut adjoint = Adjoint::new(self.circuit, &[self.layout.masks, self.layout.state], homes.collect());
        // A pointwise rule's weight, times that on its entry of `X`, is again a weight on the tile times one within it.
        let mut both = Vector::zero(weights.within_tile.view().len());
        add_pointwise(both.view_mut(), weights.within_tile.view(), point.left.within_tile.view());
        let (mut constant, mut segment) = (Ext::ZERO, point.segments.len());
        for (id, tensor) in self.circuit.tensors.iter().enumerate().rev() {
            let (at, id) = (&self.layout.places[id], TensorId(id));
            if let Some([a, b]) = pointwise_factors(id, &tensor.source) {
                segment -= 1;
                let (rows, on_b) = (weights.entries(id, tensor.len), point.right(segment));
                let tiles = rows.tiles.iter().zip(point.left(segment).tiles).map(|(&rule, left)| rule * left).collect();
                let on_a = Outer { tiles, within_tile: both.view(), len: tensor.len };
                let mut terms = vec![(a, &on_a), (b, &on_b)];
                match tensor.source {
                    Source::Inverses(_) => constant -= total(rows.write_out().view()),
                    _ => terms.push((id, &rows)),
                }
                for terms in terms.chunk_by(|x, y| x.0 == y.0) {
                    let outers = Vec::from_iter(terms.iter().map(|&(_, outer)| outer));
                    adjoint.on(terms[0].0).into_iter().for_each(|out| add_outers(out, &outers));
                }
            }
            if let (Some(gate), Some(products)) =
                (matrix_factors(&tensor.source), at.product.as_ref().or(at.mask.as_ref()))
            {
                let on = GateWeights::new(weights, id, gate);
                on.subtract_outputs(adjoint.on_block(MASKS, products.clone()));
                for product in gate.products.iter().rev() {
                    segment -= 1;
                    on.spread_left(product, &[&point.left(segment)], &mut adjoint);
                    on.spread_right(product, &point.right(segment), &mut adjoint);
                }
            }
            if let Source::Sum(sum) = &tensor.source {
                adjoint.push_back(id, sum, &Facts::default());
            }
        }
        Functional { blocks: adjoint.into_blocks(), constant }
    }
}
