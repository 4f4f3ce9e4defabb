//! The messages of the sumchecks, computed on shares: steps 2 to 5 of [`crate::claim`], of which a making takes two.

use qm_mpc::{Fault, Label};
use qm_primitives::Words;

use super::Prover;
use crate::claim::{Claim, Reduced};
use crate::commitment::Commitment;
use crate::folding::Folding;
use crate::rules::{Segment, SlotRules};
use crate::sumcheck::{Round, cross_terms, fold};
use crate::vector::{Vector, View, flatten};

/// The messages so far, and what hides them.
pub(super) struct Argument<'a> {
    pads: View<'a>,
    pub messages: Vec<Words>,
}

/// The two vectors of a sumcheck, in tiles of `width` entries.
pub(super) struct Pair {
    width: usize,
    left: Vector,
    pub right: Vector,
}

impl Drop for Pair {
    fn drop(&mut self) {
        self.left.wipe();
        self.right.wipe();
    }
}

impl Pair {
    fn folded(width: usize, round: &Round, left: &[View], right: &[View]) -> Self {
        Self { width, left: fold(width, &round.left, left), right: fold(width, &round.right, right) }
    }

    fn tiles(&self) -> (Vec<View<'_>>, Vec<View<'_>>) {
        (self.left.view().tiles(self.width).collect(), self.right.view().tiles(self.width).collect())
    }
}

impl<'a> Argument<'a> {
    pub fn new(pads: View<'a>) -> Self {
        Self { pads, messages: Vec::new() }
    }

    /// Steps 2 and 3. Gives the folded `X`, and this node's share of the folded `Y`.
    pub async fn fold_products(
        &mut self,
        prover: &mut Prover<'_>,
        folding: &mut Folding,
        segments: Vec<Segment>,
    ) -> Result<(Words, Pair), Fault> {
        let (tile, is_secret, arities) = (folding.tiling.tile, folding.tiling.is_secret, folding.tiling.arities());
        let mut left: Vec<_> = segments.iter().flat_map(|segment| segment.left.view().tiles(tile)).collect();
        let mut right: Vec<_> = segments.iter().flat_map(|segment| segment.right.view().tiles(tile)).collect();
        if is_secret || left.is_empty() {
            left.push(self.pads.slice(folding.fold_pad.clone()));
            right.push(View::default());
        }
        let first = self.round(prover, folding, arities[0], (&left, &right)).await?;
        let mut pair = Pair::folded(tile, &first, &left, &right);
        drop(segments);
        for &arity in &arities[1..] {
            let (left, right) = pair.tiles();
            pair = Pair::folded(tile, &self.round(prover, folding, arity, (&left, &right)).await?, &left, &right);
        }
        // In a slot each node must use its own `X`: if a liar could add an error to it, the check would expose `Y`.
        let folded = pair.left.to_words();
        let folded = if is_secret { prover.link.open(folded.into_vec()).await?.words } else { folded };
        self.messages.push(folded.clone());
        Ok((folded, pair))
    }

    /// Steps 4 and 5, on the rows of `blocks`.
    pub async fn fold_rows(
        &mut self,
        prover: &mut Prover<'_>,
        (mut claim, rules): (Claim, &SlotRules<'_>),
        folded: &Words,
        (blocks, blinder): (&[Commitment], View<'_>),
    ) -> Result<Reduced, Fault> {
        let params = prover.setting.params;
        let (mut functional, width) = (claim.publish(rules, folded), params.width());
        let rows: Vec<_> = blocks.iter().flat_map(|commitment| commitment.block.rows(&params)).collect();
        let ((arities, last), mut pair) = (claim.row_arities(), None);
        for (index, &arity) in arities.iter().chain([&last]).enumerate() {
            let weights = functional.iter().flat_map(|block| block.view().tiles(width)).collect();
            let (mut left, right) = pair.as_ref().map_or_else(|| (rows.clone(), weights), Pair::tiles);
            left.extend((index == arities.len()).then_some(blinder));
            let round = self.round(prover, &mut claim.folding, arity, (&left, &right)).await?;
            pair = Some(Pair::folded(width, &round, &left, &right));
            // These are most of a prover's memory, and only the first round reads them.
            functional.clear();
        }
        let (row, functional) = pair.as_ref().map(|pair| (pair.left.view(), pair.right.view())).unwrap_or_default();
        if !claim.is_hidden(functional) {
            return Err(Fault::Unfit("the rows are too short to hide the proof"));
        }
        let terms = cross_terms(2, &[row, self.pads], &[functional, claim.folding.on_pads().view()]);
        let message = prover.link.open(flatten(terms)).await?.words;
        self.messages.push(message.clone());
        Ok(claim.finish(functional, &message))
    }

    /// Opens one round's padded message, and draws its challenge. If both vectors are secret it has degree four.
    async fn round(
        &mut self,
        Prover { link, prss, .. }: &mut Prover<'_>,
        folding: &mut Folding,
        arity: usize,
        (left, right): (&[View<'_>], &[View<'_>]),
    ) -> Result<Round, Fault> {
        let terms = cross_terms(arity, left, right).into_iter().zip(folding.next_pads(arity));
        let mut shares = flatten(terms.map(|(term, at)| term + self.pads.get(at)));
        let message = if folding.tiling.is_secret {
            let zeros = prss.zero(Label("sumcheck", self.messages.len() as u64), shares.len());
            shares.iter_mut().zip(&*zeros).for_each(|(share, &zero)| *share += zero);
            link.open_products(shares).await?
        } else {
            link.open(shares).await?.words
        };
        self.messages.push(message.clone());
        Ok(folding.round(arity, &message))
    }
}
