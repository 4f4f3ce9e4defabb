//! A sumcheck whose messages are padded, as both the provers and the verifier follow it.
//!
//! Each word of each message has a committed pad added. Nobody checks a round: the pads just become part of the claim,
//! which is always `<left, right> + linear + <on_pads, pads> = sum`.

use std::ops::Range;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Words;

use crate::rules::{Point, RuleWeights, Side};
use crate::sumcheck::{Round, arities, message_len, tile_weights};
use crate::transcript::Transcript;
use crate::vector::{Ext, Vector, View, elements};

/// How `X` and `Y` are cut into tiles.
pub struct Tiling {
    pub tile: usize,
    /// The tiles of each segment, and its length.
    segments: Vec<(Range<usize>, usize)>,
    /// A secret `X` gets one more tile, the **fold pad**, with zeros for `Y`. It comes before the messages' pads.
    pub is_secret: bool,
}

/// A claim, as far as it has been folded.
pub struct Folding {
    pub transcript: Transcript,
    pub weights: RuleWeights,
    pub tiling: Tiling,
    /// Where the fold pad is among the pads. No weight is on what comes before it.
    pub fold_pad: Range<usize>,
    /// The rounds since the start of this sumcheck.
    pub rounds: Vec<Round>,
    /// As far as pads have been used.
    on_pads: Vec<Ext>,
    pub sum: Ext,
}

impl Tiling {
    /// `segments` has the length of each.
    pub fn new(tile: usize, segments: impl Iterator<Item = usize>, is_secret: bool) -> Self {
        let mut tiles = 0;
        let place = |len: usize| {
            let start = tiles;
            tiles += len.div_ceil(tile);
            (start..tiles, len)
        };
        Self { tile, segments: segments.map(place).collect(), is_secret }
    }

    /// The tiles of `X`, without the fold pad.
    fn tiles(&self) -> usize {
        self.segments.last().map_or(0, |(tiles, _)| tiles.end)
    }

    fn fold_pad(&self) -> usize {
        if self.is_secret { self.tile } else { 0 }
    }

    /// The arity of each round. There is always one, so that the folded `X` is a whole tile.
    pub fn arities(&self) -> Vec<usize> {
        arities((self.tiles() + usize::from(self.is_secret)).max(2), 1)
    }

    /// The pads that it takes to fold `X` and `Y`.
    pub fn pads(&self) -> usize {
        self.fold_pad() + self.arities().into_iter().map(message_len).sum::<usize>()
    }
}

impl Folding {
    /// Draws the rules' weights. `transcript` has all the commitments, and the pads start at `first_pad`.
    pub fn new(mut transcript: Transcript, tiling: Tiling, first_pad: usize) -> Self {
        let (weights, fold_pad) =
            (RuleWeights::new(transcript.seed(), tiling.tile), first_pad..first_pad + tiling.fold_pad());
        let on_pads = vec![Ext::ZERO; fold_pad.end];
        Self { transcript, weights, tiling, fold_pad, rounds: Vec::new(), on_pads, sum: Ext::ZERO }
    }

    /// Where the pads of the next round's message are.
    pub fn next_pads(&self, arity: usize) -> Range<usize> {
        self.on_pads.len()..self.on_pads.len() + message_len(arity)
    }

    /// Takes in a padded message.
    pub fn round(&mut self, arity: usize, message: &Words) -> Round {
        let round = self.bare_round(arity, message);
        self.on_pads.extend(round.weights());
        round
    }

    /// Takes in a message that has no pads.
    pub fn bare_round(&mut self, arity: usize, message: &Words) -> Round {
        self.transcript.absorb(message);
        let round = Round::new(arity, self.transcript.challenge());
        self.sum += round.weights().zip(elements(message)).map(|(weight, term)| weight * term).sum::<Ext>();
        self.rounds.push(round.clone());
        round
    }

    /// Takes in the folded `X`. Two claims are left, and both are linear: that `X` folds to `folded`, and what `folded`
    /// times the folded `Y` is. Random weights on the first merge them. Gives the weights on `X` and `Y`.
    pub fn publish(&mut self, folded: &Words) -> Point {
        self.transcript.absorb(folded);
        let merge: Vector = self.transcript.challenges(self.tiling.tile).into_iter().collect();
        let (rounds, folded, tiles) = (std::mem::take(&mut self.rounds), View::of_planes(folded), self.tiling.tiles());
        let left = tile_weights(tiles + 1, rounds.iter().map(|round| &round.left[..]));
        let right = tile_weights(tiles, rounds.iter().map(|round| &round.right[..]));
        for (at, weight) in self.on_pads[self.fold_pad.clone()].iter_mut().enumerate() {
            *weight = left[tiles] * merge.view().get(at);
        }
        self.sum += merge.view().dot(folded);
        Point {
            segments: self.tiling.segments.clone(),
            left: Side { tiles: left, within_tile: merge },
            right: Side { tiles: right, within_tile: Vector(folded.0.map(<[_]>::to_vec)) },
        }
    }

    /// The weight of each pad.
    pub fn on_pads(&self) -> Vector {
        self.on_pads.iter().copied().collect()
    }
}
