//! The sumcheck: it shortens a claim about an inner product, `<left, right> = sum`.
//!
//! Both vectors are lists of tiles. A round takes the tiles `f` at a time. Its message is the cross terms
//! `C[d] = sum(<left[i], right[j]>)` over `i - j = d`, for each `d` but zero, as `C[0]` is the claim itself. With the
//! challenge `t`, each `f` tiles fold into one: `sum(t^i * left[i])`, and `sum(t^-j * right[j])`. The new claim is
//! `sum + sum(t^d * C[d])`. If the old claim was false, the new one is true for at most `2f - 2` challenges.
//!
//! A round costs `f - 1` products for each entry. But each round is also two passes over memory, and an exchange. So
//! the first two fold eight tiles, and the later ones, on short vectors, sixteen.

use std::array;
use std::ops::Range;

use p3_field::{Field, PrimeCharacteristicRing};
use qm_mpc::Shares;
use qm_primitives::Word;
use rayon::prelude::*;

use crate::convolution::{CROSSED, STEP, Sums, convolve};
use crate::vector::{DEGREE, Ext, STRIPE, Vector, View, add_combination, basis, par_chunks};

/// The most tiles that one round folds into one.
pub const MAX_ARITY: usize = 16;

/// The most cross terms that two sumchecks send, if each starts from at most 2^32 tiles.
pub const MAX_PADS: usize = 2 * 9 * (2 * MAX_ARITY - 2);

static ZEROS: [Word; STRIPE] = [Word::ZERO; STRIPE];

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
    let stripes = width.div_ceil(STRIPE);
    // A side has this many planes at most, and each pair of planes has its sums.
    let planes = arity.div_ceil(CROSSED) * DEGREE;
    let work =
        (0..left.len().div_ceil(arity) * stripes).into_par_iter().with_min_len(4 * STRIPE.div_ceil(width.max(1)));
    let add_stripe = |(mut sums, mut used): (Vec<Sums>, Vec<bool>), task: usize| {
        let (group, start) = (task / stripes * arity, task % stripes * STRIPE);
        let len = STRIPE.min(width - start).next_multiple_of(STEP);
        let [left, right] =
            [left, right].map(|tiles| Planes::of(tiles.iter().skip(group).take(arity), start..start + len));
        let lists = [&left, &right].map(|planes| Vec::from_iter(planes.iter().map(|planes| planes.lists(len))));
        let place = |i: usize, j: usize| left[i].number * planes + right[j].number;
        (0..left.len()).for_each(|i| (0..right.len()).for_each(|j| used[place(i, j)] = true));
        convolve(&lists[0], &lists[1], &mut sums, place);
        (sums, used)
    };
    let zero = || vec![Ext::ZERO; message_len(arity)];
    let message = |(sums, used): (Vec<Sums>, Vec<bool>)| {
        let mut terms = zero();
        for (place, sums) in sums.iter().enumerate().filter(|&(place, _)| used[place]) {
            let (left, right) = (place / planes, place % planes);
            let weight = basis(left % DEGREE) * basis(right % DEGREE);
            // Entry `k` has the products of tile `i` of the left and `j` of the right, where `i - j = k + 1 - CROSSED`.
            for (k, sum) in sums.diagonals().into_iter().enumerate() {
                let (i, j) = (left / DEGREE * CROSSED + k, right / DEGREE * CROSSED + CROSSED - 1);
                if i != j && i.abs_diff(j) < arity {
                    terms[arity - 1 + i - j - usize::from(i > j)] += weight * sum;
                }
            }
        }
        terms
    };
    let sums = work.fold(|| (vec![Sums::ZERO; planes * planes], vec![false; planes * planes]), add_stripe);
    sums.map(message).reduce(zero, |a, b| a.into_iter().zip(b).map(|(a, b)| a + b).collect())
}

/// One coordinate of one stripe of [`CROSSED`] tiles.
struct Planes<'a> {
    /// Each [`CROSSED`] tiles of a group have the next [`DEGREE`] numbers, in the order of the coordinates.
    number: usize,
    /// Each tile's words, and if they end within the stripe, a copy that is filled up with zeros.
    words: [(&'a [Word], Shares); CROSSED],
}

impl<'a> Planes<'a> {
    /// All that are not zero throughout.
    fn of<'b>(tiles: impl Iterator<Item = &'b View<'a>>, stripe: Range<usize>) -> Vec<Self>
    where
        'a: 'b,
    {
        let tiles = Vec::from_iter(tiles.map(|tile| tile.slice(stripe.clone())));
        let planes = |(first, coordinate): (usize, usize)| {
            let words = array::from_fn(|i| {
                let words = tiles.get(first + i).map_or(&[][..], |tile| tile.0[coordinate]);
                let is_short = (1..stripe.len()).contains(&words.len());
                (
                    words,
                    if is_short {
                        [words, &ZEROS[words.len()..stripe.len()]].concat().into()
                    } else {
                        Shares::default()
                    },
                )
            });
            let number = first / CROSSED * DEGREE + coordinate;
            words.iter().any(|(words, _)| !words.is_empty()).then_some(Self { number, words })
        };
        let all = (0..tiles.len()).step_by(CROSSED).flat_map(|first| (0..DEGREE).map(move |c| (first, c)));
        all.filter_map(planes).collect()
    }

    fn lists(&self, len: usize) -> [&[Word]; CROSSED] {
        self.words.each_ref().map(|(words, filled)| words.get(..len).or(filled.get(..len)).unwrap_or(&ZEROS[..len]))
    }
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
    Vector::by_chunks(tiles.len().div_ceil(weights.len()) * width, width, |group, out| {
        par_chunks(out, STRIPE).enumerate().for_each(|(i, out)| {
            let stripes = tiles[group * weights.len()..].iter().map(|tile| tile.slice(i * STRIPE..(i + 1) * STRIPE));
            add_combination(out, weights.iter().copied().zip(stripes));
        });
    })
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

#[cfg(test)]
mod tests {
    use qm_primitives::MODULUS;

    use super::*;
    use crate::transcript::expand;

    #[test]
    fn cross_terms_are_the_tiles_inner_products_however_ragged_or_large_they_are() {
        let random: Vector = expand(&Default::default(), STRIPE + 50).into_iter().collect();
        let largest = [MODULUS - 1, MODULUS].map(|word| vec![Word::new(word); STRIPE + 50]);
        let tile = |i: usize| match i % 5 {
            0 => random.view().slice(i..usize::MAX),
            1 => View::from(&random.0[1][..i * 100]),
            2 => View::default(),
            _ => random.view(),
        };
        let ragged = (Vec::from_iter((0..19).map(tile)), Vec::from_iter((3..20).map(tile)));
        let [low, high] = largest.each_ref().map(|words| vec![View::from(&words[..]); 16]);
        for (left, right) in [ragged, (low.clone(), high), (low.clone(), low)] {
            for arity in [2, 5, 8, 9, 16] {
                let mut terms = vec![Ext::ZERO; 2 * arity - 1];
                for (left, right) in left.chunks(arity).zip(right.chunks(arity)) {
                    for (i, j) in (0..left.len()).flat_map(|i| (0..right.len()).map(move |j| (i, j))) {
                        terms[arity - 1 + i - j] += left[i].dot(right[j]);
                    }
                }
                _ = terms.remove(arity - 1);
                assert_eq!(cross_terms(arity, &left, &right), terms);
            }
        }
    }
}
