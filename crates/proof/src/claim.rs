//! The steps that the provers and the verifier both take, to turn a slot's rules into one linear claim about one row.
//!
//! 1. **Weigh** the rules, to get `<X, Y> + linear = 0`.
//! 2. **Fold** `X` and `Y` down to one tile, in [padded rounds](crate::folding). The pads are committed in the kit.
//! 3. **Publish** the folded `X`. What is left is linear: `<a, rows> + <b, pads> = sum`.
//! 4. **Fold** the rows and `a`, with the same padded rounds. The last of these takes in the kit's blinder row, whose
//!    part of `a` is zero. The folded row is now uniform.
//! 5. **Fold** in the kit's row of pads, with `b`. This round needs no pads. One of its two terms is uniform, because
//!    the rest of the pad row is random too, and the claim fixes the other.

use std::ops::Range;

use p3_field::PrimeCharacteristicRing;
use qm_mpc::Memo;
use qm_primitives::{Digest, Words};

use crate::folding::Folding;
use crate::rules::{Functional, SlotRules};
use crate::statement::Instance;
use crate::sumcheck::{MAX_ARITY, arities, message_len, tile_weights};
use crate::transcript::Transcript;
use crate::vector::{DEGREE, Ext, Vector, View, basis};
use crate::{Params, Rejected};

/// The rows of words in the kit of a proof with rules: the blinder's four planes, and then the pad row's.
pub const KIT_ROWS: usize = 2 * DEGREE;

/// Every member of a crew works out the same one.
const FUNCTIONALS: Memo = Memo { name: "functionals", keeps: 6 };

/// A claim, as far as the proof has got.
pub struct Claim {
    /// Its pads are at the end of the pad row.
    pub folding: Folding,
    params: Params,
    rows: usize,
}

/// What is left to show: the response is the rows of all blocks under `row_weights`, and it meets `claim`.
pub struct Reduced {
    pub transcript: Transcript,
    /// For each row of each block, and then of the kit.
    pub row_weights: Vec<Ext>,
    /// `<weights, the response's words> = sum`.
    pub claim: Option<(Vector, Ext)>,
}

impl Claim {
    /// Step 1, once the crew has committed to its `kits`.
    pub fn new(instance: &Instance, rules: &SlotRules, kits: &[Digest]) -> Result<Self, Rejected> {
        let (params, rows, mut transcript) = (instance.params, instance.rows(), instance.transcript.clone());
        transcript.absorb(kits);
        let (tiling, (before, last)) = (rules.tiling(), row_arities(rows));
        let pads = tiling.pads() + before.into_iter().chain([last]).map(message_len).sum::<usize>();
        let first_pad = params.width().checked_sub(pads).ok_or(Rejected::Statement)?;
        Ok(Self { folding: Folding::new(transcript, tiling, first_pad), params, rows })
    }

    /// The arity of each round of step 4 before the one that takes in the blinder, and the arity of that one.
    pub fn row_arities(&self) -> (Vec<usize>, usize) {
        row_arities(self.rows)
    }

    /// Step 3. Gives `a`, block by block.
    pub fn publish(&mut self, rules: &SlotRules, folded: &Words) -> Vec<Vector> {
        let (point, weights) = (self.folding.publish(folded), &self.folding.weights);
        // Thousands of short parallel steps are much cheaper to start from inside the pool.
        let work = || rayon::scope(|_| rules.functional(weights, &point));
        let Functional { blocks, constant } = FUNCTIONALS.on(rules.circuit, &(rules.inputs(), weights, &point), work);
        self.folding.sum -= constant;
        blocks
    }

    /// The weight of each row of `a` in the folded row, after step 4.
    pub fn functional_weights(&self) -> Vec<Ext> {
        tile_weights(self.rows, self.folding.rounds.iter().map(|round| &round.right[..]))
    }

    /// Whether the pad row hides step 5's term `<functional, pad row>`: a word that is no pad must have weight in it,
    /// unless no pad has.
    pub fn is_hidden(&self, functional: View) -> bool {
        let has_weight = |range: Range<usize>| range.into_iter().any(|at| functional.get(at) != Ext::ZERO);
        let first_pad = self.folding.fold_pad.start;
        has_weight(0..first_pad) || !has_weight(first_pad..self.params.width())
    }

    /// Step 5. `functional` is the folded `a`.
    pub fn finish(self, functional: View, message: &Words) -> Reduced {
        let Self { mut folding, params, rows } = self;
        let mut row_weights = tile_weights(rows, folding.rounds.iter().map(|round| &round.left[..]));
        let on_blinder = folding.rounds.last().and_then(|round| round.left.last()).copied().unwrap_or(Ext::ONE);
        let last = folding.bare_round(2, message);
        row_weights.extend([on_blinder, last.left[1]].into_iter().flat_map(on_planes));
        let functional = Vector::combination(params.width(), &last.right, &[functional, folding.on_pads().view()]);
        Reduced { transcript: folding.transcript, row_weights, claim: Some((functional, folding.sum)) }
    }
}

impl Reduced {
    /// With no rules to show, the response is a random combination of the rows, plus a blinder. That is all the kit.
    pub fn without_rules(instance: &Instance, kits: &[Digest]) -> Self {
        let mut transcript = instance.transcript.clone();
        transcript.absorb(kits);
        let mut row_weights = transcript.challenges(instance.rows());
        row_weights.extend(on_planes(Ext::ONE));
        Self { transcript, row_weights, claim: None }
    }
}

fn row_arities(rows: usize) -> (Vec<usize>, usize) {
    let before = arities(rows, MAX_ARITY - 1);
    let left = before.iter().fold(rows, |rows, &arity| rows.div_ceil(arity));
    (before, left + 1)
}

/// The weights on four rows of words that amount to `weight` on the one row over the extension field that they make.
fn on_planes(weight: Ext) -> impl Iterator<Item = Ext> {
    (0..DEGREE).map(move |c| weight * basis(c))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sumcheck::MAX_PADS;

    /// The bound on soundness, and the room for pads, both count on it.
    #[test]
    fn no_round_folds_more_than_the_most_tiles() {
        for count in (1..3000).chain([1 << 32]) {
            let (before, last) = row_arities(count);
            let rounds = [arities(count, 1), before, vec![last]].concat();
            assert!(rounds.iter().all(|arity| (2..=MAX_ARITY).contains(arity)), "{count}");
            assert!(rounds.into_iter().map(message_len).sum::<usize>() <= MAX_PADS, "{count}");
        }
    }
}
