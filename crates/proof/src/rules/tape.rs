//! A tape's rules. With `m` for a mask:
//! - a gate's committed product is `sum(m_left * m_right)`;
//! - a random bit has `m * m + m = 0`, since the bit is `-m`;
//! - a monomial has `m_a * m_b + m = 0`, for the same reason;
//! - a unit and its inverse have `m * m' = 1`. Units that have no inverses are not shown to be other than zero.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Facts, Product, Source, TensorId};
use qm_mpc::TapeShares;
use rayon::prelude::*;

use super::adjoint::Adjoint;
use super::matrix::{self, GateWeights};
use super::{Functional, Point, RuleWeights, Rules, Segment, total};
use crate::layout::Layout;
use crate::vector::{Ext, Vector};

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

impl TapeRules<'_> {
    /// A node's shares of `X` and `Y`.
    pub fn factors(&self, weights: &RuleWeights, tape: &TapeShares) -> Vec<Segment> {
        let segments = self.circuit.tensors.par_iter().enumerate().flat_map_iter(|(id, tensor)| {
            let id = TensorId(id);
            match (&tensor.source, pointwise_factors(id, &tensor.source)) {
                (_, Some([a, b])) => {
                    let left = matrix::scale(weights.rows(id, tensor.len), tape.mask(a));
                    vec![Segment { left, right: tape.mask(b).to_vec().into() }]
                }
                (Source::Gate(gate), _) if !gate.products.is_empty() => {
                    let on = GateWeights::new(weights, id, gate);
                    let segment = |product: &Product| Segment {
                        left: on.sum_left(product, tape.mask(product.left)),
                        right: on.sum_right(tape.mask(product.right)),
                    };
                    gate.products.iter().map(segment).collect()
                }
                _ => Vec::new(),
            }
        });
        segments.collect()
    }
}

impl Rules for TapeRules<'_> {
    const SECRET_LEFT: bool = true;

    fn segments(&self) -> Vec<usize> {
        let lengths = self.circuit.tensors.iter().flat_map(|tensor| match &tensor.source {
            Source::Bits | Source::Inverses(_) | Source::Monomials(..) => vec![tensor.len],
            Source::Gate(gate) => gate.products.iter().map(|product| gate.batch * product.inner).collect(),
            _ => Vec::new(),
        });
        lengths.collect()
    }

    fn functional(&self, weights: &RuleWeights, point: &Point) -> Functional {
        let (mut masks, mut state_masks) = (Vector::zero(self.layout.masks), Vector::zero(self.layout.state));
        let (mut adjoint, mut constant, mut segment) = (Adjoint::new(self.circuit), Ext::ZERO, point.segments.len());
        for (id, tensor) in self.circuit.tensors.iter().enumerate().rev() {
            let (at, id) = (&self.layout.places[id], TensorId(id));
            if let Some([a, b]) = pointwise_factors(id, &tensor.source) {
                segment -= 1;
                let rows = weights.rows(id, tensor.len);
                matrix::add_pointwise(adjoint.on(a), rows.view(), point.left(segment).view());
                adjoint.add(b, point.right(segment));
                match tensor.source {
                    Source::Inverses(_) => constant -= total(rows.view()),
                    _ => adjoint.add(id, rows),
                }
            }
            if let (Source::Gate(gate), Some(products)) = (&tensor.source, &at.product) {
                let on = GateWeights::new(weights, id, gate);
                masks.subtract(products.start, on.outputs().view());
                for product in gate.products.iter().rev() {
                    segment -= 1;
                    on.spread_left(product, &point.left(segment), adjoint.on(product.left));
                    on.spread_right(&point.right(segment), adjoint.on(product.right));
                }
            }
            let Some(on_mask) = adjoint.take(id) else { continue };
            match (&tensor.source, &at.mask, &at.state) {
                (Source::Sum(sum), ..) => adjoint.push_back(sum, &Facts::default(), &on_mask),
                (_, Some(at), _) => masks.add(at.start, on_mask.view()),
                (_, _, Some(at)) => state_masks.add(at.start, on_mask.view()),
                // An open gate's mask is zero, and the input and the carry are not factors.
                _ => {}
            }
        }
        Functional { blocks: vec![masks, state_masks], constant }
    }
}
