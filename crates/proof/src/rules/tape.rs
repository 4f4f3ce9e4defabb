//! A tape's rules. With `m` for a mask:
//! - a gate's committed product is `sum(m_left * m_right)`, and so is the mask of a product that is left for the next run;
//! - a random bit has `m * m + m = 0`, since the bit is `-m`;
//! - a monomial has `m_a * m_b + m = 0`, for the same reason. Rows that share `m_b` share a segment: its `Y` is
//!   `m_b`, and its `X` is the sum of their `m_a`, each under its own rule's weight;
//! - a unit and its inverse have `m * m' = 1`. Units that have no inverses are not shown to be other than zero.
//!
//! The products have degree four, so only five or more nodes can fold them. The makers do, and that leaves one linear
//! **claim** on the masks. They check it on their shares, and the slot's proof shows it to everybody else.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Gate, Source, TensorId};
use qm_mpc::TapeShares;
use qm_primitives::{Word, Words};
use rayon::prelude::*;

use super::adjoint::Adjoint;
use super::matrix::{GateWeights, Outer, add_outers, add_pointwise, map_products, sum_rows};
use super::{Point, RuleWeights, Segment, total};
use crate::folding::{Folding, Tiling};
use crate::sumcheck::message_len;
use crate::vector::{DEGREE, Ext, Vector, ViewMut};
use crate::{Params, Rejected, need};

/// The rules of a tape.
pub struct TapeRules<'a>(pub &'a Circuit);

/// `<point, X and Y> + linear + <on_pads, pads> = sum`.
#[derive(Hash)]
pub struct TapeClaim {
    weights: RuleWeights,
    point: Point,
    /// A pointwise rule's weight, times that on its entry of `X`, is again a weight on the tile times one of these.
    both: Vector,
    /// By tensor.
    first_segments: Vec<usize>,
    pub on_pads: Vector,
    pub sum: Ext,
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

/// The length of each segment of a tensor's rule.
fn segments(circuit: &Circuit, id: TensorId) -> impl Iterator<Item = usize> {
    let tensor = &circuit[id];
    let of_gate = matrix_factors(&tensor.source).map(|gate| gate.products.iter().map(|it| gate.batch * it.inner));
    of_gate.into_iter().flatten().chain(pointwise_factors(id, &tensor.source).map(|[_, b]| circuit[b].len))
}

/// The weights of a pointwise rule, in rows that are as long as its second factor.
fn pointwise_weights<'a>(weights: &'a RuleWeights, circuit: &Circuit, id: TensorId, b: TensorId) -> Vec<Outer<'a>> {
    weights.entries_by_row(id, circuit[id].len.checked_div(circuit[b].len).unwrap_or(1), circuit[b].len)
}

impl TapeRules<'_> {
    pub fn tiling(&self, params: &Params) -> Tiling {
        Tiling::new(params.tile(), self.tensors().flat_map(|(id, _)| segments(self.0, id)), true)
    }

    fn tensors(&self) -> impl Iterator<Item = (TensorId, &Source)> {
        self.0.tensors.iter().enumerate().map(|(id, tensor)| (TensorId(id), &tensor.source))
    }

    /// A node's shares of `X` and `Y`.
    pub fn factors(&self, weights: &RuleWeights, tape: &TapeShares) -> Vec<Segment> {
        let mut segments = map_products(
            weights,
            self.tensors().filter_map(|(id, source)| Some((id, matrix_factors(source)?))),
            |on, product| on.sum_left(product, tape.mask(product.left)),
            |on, product, left| Segment { left, right: on.sum_right(tape.mask(product.right)) },
        );
        let pointwise = self.tensors().filter_map(|(id, source)| Some((id, pointwise_factors(id, source)?)));
        segments.par_extend(Vec::from_iter(pointwise).into_par_iter().map(|(id, [a, b])| {
            let left = sum_rows(&pointwise_weights(weights, self.0, id, b), tape.mask(a));
            (id, Segment { left, right: tape.mask(b).to_vec().into() })
        }));
        segments.sort_by_key(|&(id, _)| id);
        segments.into_iter().map(|(_, segment)| segment).collect()
    }

    /// A node's share of the linear terms of all the rules.
    pub fn linear(&self, weights: &RuleWeights, tape: &TapeShares) -> Ext {
        let of_tensor = |(id, source): (TensorId, &Source)| match (source, matrix_factors(source)) {
            (&Source::Monomials(_, b), _) => {
                let rows = tape.mask(id).chunks(self.0[b].len.max(1));
                pointwise_weights(weights, self.0, id, b).iter().zip(rows).map(|(weights, row)| weights.dot(row)).sum()
            }
            (Source::Bits, _) => weights.entries(id, self.0[id].len).dot(tape.mask(id)),
            (Source::Inverses(_), _) => -total(weights.entries(id, self.0[id].len).write_out().view()),
            (Source::Gate(_), Some(gate)) => -GateWeights::new(weights, id, gate).sum_outputs(tape.product(id)),
            (_, Some(gate)) => -GateWeights::new(weights, id, gate).sum_outputs(tape.mask(id)),
            (_, None) => Ext::ZERO,
        };
        Vec::from_iter(self.tensors()).into_par_iter().map(of_tensor).sum()
    }

    /// Follows the makers' sumcheck. `words` are its messages, and then the folded `X`.
    pub fn claim(&self, mut folding: Folding, mut words: &[Word]) -> Result<TapeClaim, Rejected> {
        let mut next =
            |len| words.split_off(..DEGREE * len).map(|it| Words::from(it.to_vec())).ok_or(Rejected::Malformed);
        for arity in folding.tiling.arities() {
            folding.round(arity, &next(message_len(arity))?);
        }
        let point = folding.publish(&next(folding.tiling.tile)?);
        need(words.is_empty(), Rejected::Malformed)?;
        let mut both = Vector::zero(folding.tiling.tile);
        add_pointwise(both.view_mut(), folding.weights.within_tile.view(), point.left.within_tile.view());
        let first = |next: &mut usize, (id, _)| Some(std::mem::replace(next, *next + segments(self.0, id).count()));
        let first_segments = self.tensors().scan(0, first).collect();
        Ok(TapeClaim {
            on_pads: folding.on_pads(),
            sum: folding.sum,
            weights: folding.weights,
            point,
            both,
            first_segments,
        })
    }
}

impl TapeClaim {
    /// Adds the weights that one tensor's rule puts on masks. [`Self::weigh_products`] has the rest.
    pub(super) fn weigh_masks(&self, circuit: &Circuit, id: TensorId, adjoint: &mut Adjoint) {
        let (Self { weights, point, .. }, first, tensor) = (self, self.first_segments[id.0], &circuit[id]);
        if let Some([a, b]) = pointwise_factors(id, &tensor.source) {
            let (rows, on_x, on_b) =
                (pointwise_weights(weights, circuit, id, b), point.left(first), vec![point.right(first)]);
            let on_a = Vec::from_iter(rows.iter().map(|row| {
                let tiles = row.tiles.iter().zip(&on_x.tiles).map(|(&rule, &left)| rule * left).collect();
                Outer { tiles, within_tile: self.both.view(), len: row.len }
            }));
            let mut terms = vec![(a, &on_a), (b, &on_b)];
            terms.extend((!matches!(tensor.source, Source::Inverses(_))).then_some((id, &rows)));
            for terms in terms.chunk_by(|x, y| x.0 == y.0) {
                let Some(mut out) = adjoint.on(terms[0].0) else { continue };
                for row in 0..terms[0].1.len() {
                    let out = out.each_mut().map(|plane| &mut plane[row * on_x.len..][..on_x.len]);
                    add_outers(out, &Vec::from_iter(terms.iter().map(|(_, rows)| &rows[row])));
                }
            }
        }
        if let Some(gate) = matrix_factors(&tensor.source) {
            let on = GateWeights::new(weights, id, gate);
            for (product, segment) in gate.products.iter().zip(first..) {
                on.spread_left(product, &point.left(segment), adjoint);
                on.spread_right(product, &point.right(segment), adjoint);
            }
        }
    }

    /// Adds the weights on a tensor's products of masks.
    pub(super) fn weigh_products(&self, id: TensorId, gate: &Gate, out: ViewMut) {
        GateWeights::new(&self.weights, id, gate).subtract_outputs(out);
    }

    /// The part of the linear terms that is on no mask.
    pub(super) fn constant(&self, circuit: &Circuit) -> Ext {
        let rules = TapeRules(circuit);
        let inverses = rules.tensors().filter(|(_, source)| matches!(source, Source::Inverses(_)));
        inverses.map(|(id, _)| -total(self.weights.entries(id, circuit[id].len).write_out().view())).sum()
    }
}
