//! The steps that the provers and the verifier both take, to turn the rules into one linear claim about one row.
//!
//! 1. **Weigh** the rules, to get `<X, Y> + linear = 0`.
//! 2. **Fold** `X` and `Y` down to one tile. Each word of each message has a pad added, which is committed in the kit.
//!    Nobody checks a round: the pads just become part of the claim.
//! 3. **Publish** the folded `X`. If `X` is secret, it was given one more tile, the fold pad, with zeros for `Y`. What
//!    is left is linear: `<a, rows> + <b, pads> = sum`.
//! 4. **Fold** the rows and `a`, with the same padded rounds. The last of these takes in the kit's blinder row, whose
//!    part of `a` is zero. The folded row is now uniform.
//! 5. **Fold** in the kit's row of pads, with `b`. This round needs no pads. One of its two terms is uniform, because
//!    the rest of the pad row is random too, and the claim fixes the other.

use std::ops::Range;

use p3_field::PrimeCharacteristicRing;
use qm_mpc::Memo;
use qm_primitives::{Digest, Words};

use crate::rules::{Functional, Point, RuleWeights, Rules, Side};
use crate::statement::Instance;
use crate::sumcheck::{MAX_ARITY, Round, arities, message_len, tile_weights};
use crate::transcript::Transcript;
use crate::vector::{DEGREE, Ext, Vector, View, basis, elements};
use crate::{Params, Rejected};

/// The rows of words in the kit of a proof with rules: the blinder's four planes, and then the pad row's.
pub const KIT_ROWS: usize = 2 * DEGREE;

/// Every member of a crew works out the same one.
const FUNCTIONALS: Memo = Memo { name: "functionals", keeps: 6 };

/// A claim, as far as the proof has got.
pub struct Claim {
    pub transcript: Transcript,
    pub weights: RuleWeights,
    params: Params,
    /// The tiles of each segment, and its length.
    segments: Vec<(Range<usize>, usize)>,
    /// The pads are at the end of the pad row, and the fold pad is the first of them.
    pub fold_pad: Range<usize>,
    rows: usize,
    /// The rounds since the start of this sumcheck.
    rounds: Vec<Round>,
    /// `b`, as far as pads have been used.
    on_pads: Vec<Ext>,
    sum: Ext,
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
    pub fn new<R: Rules>(instance: &Instance, rules: &R, kits: &[Digest]) -> Result<Self, Rejected> {
        let (params, mut transcript, mut tiles) = (instance.params, instance.transcript.clone(), 0);
        transcript.absorb(kits);
        let place = |len: usize| {
            let start = tiles;
            tiles += len.div_ceil(params.tile());
            (start..tiles, len)
        };
        let fold_pad = if R::SECRET_LEFT { params.tile() } else { 0 };
        let mut claim = Self {
            weights: RuleWeights::new(transcript.seed(), params.tile()),
            transcript,
            params,
            segments: rules.segments().into_iter().map(place).collect(),
            fold_pad: 0..fold_pad,
            rows: instance.rows(),
            rounds: Vec::new(),
            on_pads: Vec::new(),
            sum: Ext::ZERO,
        };
        let (rows, last) = claim.row_arities();
        let pads: usize = claim.product_arities().into_iter().chain(rows).chain([last]).map(message_len).sum();
        let start = params.width().checked_sub(fold_pad + pads).ok_or(Rejected::Statement)?;
        (claim.fold_pad, claim.on_pads) = (start..start + fold_pad, vec![Ext::ZERO; start + fold_pad]);
        Ok(claim)
    }

    /// The tiles of `X`, without the fold pad.
    fn tiles(&self) -> usize {
        self.segments.last().map_or(0, |(tiles, _)| tiles.end)
    }

    /// The arity of each round of step 2. There is always one, so that the folded `X` is a whole tile.
    pub fn product_arities(&self) -> Vec<usize> {
        arities((self.tiles() + usize::from(!self.fold_pad.is_empty())).max(2), 1)
    }

    /// The arity of each round of step 4 before the one that takes in the blinder, and the arity of that one.
    pub fn row_arities(&self) -> (Vec<usize>, usize) {
        row_arities(self.rows)
    }

    /// Where the pads of the next round's message are, in the pad row.
    pub fn next_pads(&self, arity: usize) -> Range<usize> {
        self.on_pads.len()..self.on_pads.len() + message_len(arity)
    }

    /// A round of step 2 or 4.
    pub fn round(&mut self, arity: usize, message: &Words) -> Round {
        let round = self.bare_round(arity, message);
        self.on_pads.extend(round.weights());
        round
    }

    fn bare_round(&mut self, arity: usize, message: &Words) -> Round {
        self.transcript.absorb(message);
        let round = Round::new(arity, self.transcript.challenge());
        self.sum += round.weights().zip(elements(message)).map(|(weight, term)| weight * term).sum::<Ext>();
        self.rounds.push(round.clone());
        round
    }

    /// Step 3. Two claims are left: that `X` folds to `folded`, and what `folded` times the folded `Y` is. Random
    /// weights on the first merge them. Gives `a`, block by block.
    pub fn publish(&mut self, rules: &impl Rules, folded: &Words) -> Vec<Vector> {
        self.transcript.absorb(folded);
        let merge: Vector = self.transcript.challenges(self.params.tile()).into_iter().collect();
        let (rounds, folded, tiles) = (std::mem::take(&mut self.rounds), View::of_planes(folded), self.tiles());
        let left = tile_weights(tiles + 1, rounds.iter().map(|round| &round.left[..]));
        let right = tile_weights(tiles, rounds.iter().map(|round| &round.right[..]));
        for (at, weight) in self.on_pads[self.fold_pad.clone()].iter_mut().enumerate() {
            *weight = left[tiles] * merge.view().get(at);
        }
        self.sum += merge.view().dot(folded);
        let point = Point {
            segments: self.segments.clone(),
            left: Side { tiles: left, within_tile: merge },
            right: Side { tiles: right, within_tile: Vector(folded.0.map(<[_]>::to_vec)) },
        };
        // Thousands of short parallel steps are much cheaper to start from inside the pool.
        let work = || rayon::scope(|_| rules.functional(&self.weights, &point));
        let (circuit, inputs) = rules.inputs();
        let Functional { blocks, constant } = FUNCTIONALS.on(circuit, &(inputs, &self.weights, &point), work);
        self.sum -= constant;
        blocks
    }

    /// The weight of each row of `a` in the folded row, after step 4.
    pub fn functional_weights(&self) -> Vec<Ext> {
        tile_weights(self.rows, self.rounds.iter().map(|round| &round.right[..]))
    }

    /// `b`.
    pub fn on_pads(&self) -> Vector {
        self.on_pads.iter().copied().collect()
    }

    /// Whether the pad row hides step 5's term `<functional, pad row>`: a word that is no pad must have weight in it,
    /// unless no pad has.
    pub fn is_hidden(&self, functional: View) -> bool {
        let has_weight = |range: Range<usize>| range.into_iter().any(|at| functional.get(at) != Ext::ZERO);
        has_weight(0..self.fold_pad.start) || !has_weight(self.fold_pad.start..self.params.width())
    }

    /// Step 5. `functional` is the folded `a`.
    pub fn finish(mut self, functional: View, message: &Words) -> Reduced {
        let mut row_weights = tile_weights(self.rows, self.rounds.iter().map(|round| &round.left[..]));
        let on_blinder = self.rounds.last().and_then(|round| round.left.last()).copied().unwrap_or(Ext::ONE);
        let last = self.bare_round(2, message);
        row_weights.extend([on_blinder, last.left[1]].into_iter().flat_map(on_planes));
        let functional = Vector::combination(self.params.width(), &last.right, &[functional, self.on_pads().view()]);
        Reduced { transcript: self.transcript, row_weights, claim: Some((functional, self.sum)) }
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
