//! The sumcheck: it shortens a claim about an inner product, `<left, right> = sum`.
//!
//! Both vectors are lists of tiles. A round takes the tiles `f` at a time. Its message is the cross terms
//! `C[d] = sum(<left[i], right[j]>)` over `i - j = d`, for each `d` but zero, as `C[0]` is the claim itself. With the
//! challenge `t`, each `f` tiles fold into one: `sum(t^i * left[i])`, and `sum(t^-j * right[j])`. The new claim is
//! `sum + sum(t^d * C[d])`. If the old claim was false, the new one is true for at most `2f - 2` challenges.
//!
//! A round costs `f - 1` products for each entry. But each round is also two passes over memory, and an exchange. So
//! the first two fold eight tiles, and the later ones, on short vectors, sixteen.

use p3_field::{Field, PrimeCharacteristicRing};
use qm_primitives::Word;
use rayon::prelude::*;

use crate::vector::{DEGREE, Ext, Lanes, STRIPE, Vector, View};
use crate::vector::{add_combination, basis, dot_by_lane, element, par_chunks, sum_of_lanes};

/// The most tiles that one round folds into one.
pub const MAX_ARITY: usize = 16;

/// The most cross terms that two sumchecks send, if each starts from at most 2^32 tiles.
pub const MAX_PADS: usize = 2 * 9 * (2 * MAX_ARITY - 2);

/// This many entries of each tile are crossed at a time, so that eight tiles' words stay in the first-level cache.
const CROSSED: usize = 1024;

/// The arity of each round, to fold `tiles` tiles down to at most `until`.
pub fn arities(mut tiles: usize, until: usize) -> Vec<usize> {
    let mut arities = Vec::new();
    while tiles > until {
        let arity = (8 << arities.len().saturating_sub(1)).min(MAX_ARITY).min(tiles.div_ceil(until));
        arities.push(arity);
        tiles = tiles.div_ceil(arity);
    }
    arities
}

/// The length of the message of a round.
pub fn message_len(arity: usize) -> usize {
    2 * arity - 2
}

/// The message of a round: `C[d]`, for `d` from `1 - arity` up to `arity - 1`, without zero.
pub fn cross_terms(arity: usize, left: &[View], right: &[View]) -> Vec<Ext> {
    let width = left.iter().map(|tile| tile.len()).max().unwrap_or(0);
    let stripes = width.div_ceil(CROSSED);
    // Each term is kept as the inner products of its planes, lane by lane, so the inner loop is nothing but products.
    let zero = || vec![[[Lanes::ZERO; DEGREE]; DEGREE]; message_len(arity)];
    let work = (0..left.len().div_ceil(arity) * stripes).into_par_iter().with_min_len(16);
    let sums = work.fold(zero, |mut sums, task| {
        let (group, start) = (task / stripes * arity, task % stripes * CROSSED);
        let left = planes(&left[group..], arity, start);
        for (j, d, right) in planes(right.get(group..).unwrap_or_default(), arity, start) {
            for &(i, c, left) in left.iter().filter(|&&(i, ..)| i != j) {
                sums[arity - 1 + i - j - usize::from(i > j)][c][d] += dot_by_lane(left, right);
            }
        }
        sums
    });
    let term =
        |sums: [[Lanes; DEGREE]; DEGREE]| (0..DEGREE).map(|c| basis(c) * element(|d| sum_of_lanes(sums[c][d]))).sum();
    let terms = sums.map(|sums| sums.into_iter().map(term).collect());
    terms.reduce(|| vec![Ext::ZERO; message_len(arity)], |a, b| a.into_iter().zip(b).map(|(a, b)| a + b).collect())
}

/// One stripe of the first `arity` tiles: the tile, the coordinate and the words of each plane that has any.
fn planes<'a>(tiles: &[View<'a>], arity: usize, start: usize) -> Vec<(usize, usize, &'a [Word])> {
    let stripes = tiles.iter().take(arity).map(|tile| tile.slice(start..start + CROSSED)).enumerate();
    let planes = stripes.flat_map(|(i, stripe)| (0..DEGREE).map(move |c| (i, c, stripe.0[c])));
    planes.filter(|(.., plane)| !plane.is_empty()).collect()
}

/// One round, once its challenge is drawn.
#[derive(Clone)]
pub struct Round {
    /// `t^i`, for each `i` below the arity.
    pub left: Vec<Ext>,
    /// `t^-j`.
    pub right: Vec<Ext>,
}

impl Round {
    /// `challenge` is not zero.
    pub fn new(arity: usize, challenge: Ext) -> Self {
        Self {
            left: challenge.powers().take(arity).collect(),
            right: challenge.inverse().powers().take(arity).collect(),
        }
    }

    /// The weight of each cross term in the new claim.
    pub fn weights(&self) -> impl Iterator<Item = Ext> {
        self.right[1..].iter().rev().chain(&self.left[1..]).copied()
    }
}

/// Folds each `weights.len()` tiles into one, and gives the new tiles one after another.
pub fn fold(width: usize, weights: &[Ext], tiles: &[View]) -> Vector {
    let mut folded = Vector::zero(tiles.len().div_ceil(weights.len()) * width);
    par_chunks(folded.view_mut(), width).zip(tiles.par_chunks(weights.len())).for_each(|(out, group)| {
        par_chunks(out, STRIPE).enumerate().for_each(|(i, out)| {
            let stripes = group.iter().map(|tile| tile.slice(i * STRIPE..(i + 1) * STRIPE));
            add_combination(out, weights.iter().copied().zip(stripes));
        });
    });
    folded
}

/// The weight that each of the first `tiles` tiles has in the result of several folds.
pub fn tile_weights<'a>(tiles: usize, folds: impl DoubleEndedIterator<Item = &'a [Ext]>) -> Vec<Ext> {
    let spread = |weights: Vec<Ext>, fold: &[Ext]| {
        weights.into_iter().flat_map(|weight| fold.iter().map(move |&factor| weight * factor)).take(tiles).collect()
    };
    let mut weights = folds.rev().fold(vec![Ext::ONE], spread);
    weights.truncate(tiles);
    weights
}
