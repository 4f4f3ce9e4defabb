//! The messages of the two sumchecks, steps 2 to 5 of [`crate::claim`], computed on shares.

use qm_mpc::{Fault, Label, Shares};
use qm_primitives::Words;

use super::Prover;
use crate::claim::{Claim, Reduced};
use crate::commitment::Commitment;
use crate::rules::{Rules, Segment};
use crate::sumcheck::{Round, cross_terms, fold};
use crate::vector::{Vector, View, flatten};

/// A proof between its first challenge and its response.
pub(super) struct Argument {
    claim: Claim,
    /// The kit's two rows over the extension field.
    blinder: Shares,
    pads: Shares,
    messages: Vec<Words>,
}

/// The two vectors of a sumcheck, in tiles of `width` entries.
struct Pair {
    width: usize,
    left: Vector,
    right: Vector,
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

impl Argument {
    /// The kit is the last of `blocks`.
    pub fn new(claim: Claim, blocks: &[Commitment]) -> Self {
        let kit = &blocks[blocks.len() - 1].block.words;
        let (blinder, pads) = kit.split_at(kit.len() / 2);
        Self { claim, blinder: blinder.to_vec().into(), pads: pads.to_vec().into(), messages: Vec::new() }
    }

    /// Steps 2 and 3. Gives the folded `X`.
    pub async fn fold_products<R: Rules>(
        &mut self,
        prover: &mut Prover<'_>,
        segments: Vec<Segment>,
    ) -> Result<Words, Fault> {
        let tile = prover.setting.params.tile();
        let mut left: Vec<_> = segments.iter().flat_map(|segment| segment.left.view().tiles(tile)).collect();
        let mut right: Vec<_> = segments.iter().flat_map(|segment| segment.right.view().tiles(tile)).collect();
        let pads = self.pads.clone();
        if R::SECRET_LEFT || left.is_empty() {
            left.push(View::of_planes(&pads).slice(self.claim.fold_pad.clone()));
            right.push(View::default());
        }
        let arities = self.claim.product_arities();
        let first = self.round(prover, arities[0], &left, &right, R::SECRET_LEFT).await?;
        let mut pair = Pair::folded(tile, &first, &left, &right);
        drop(segments);
        for &arity in &arities[1..] {
            let (left, right) = pair.tiles();
            pair = Pair::folded(tile, &self.round(prover, arity, &left, &right, R::SECRET_LEFT).await?, &left, &right);
        }
        // In a slot each node must use its own `X`: if a liar could add an error to it, the check would expose `Y`.
        let folded = pair.left.to_words();
        let folded = if R::SECRET_LEFT { prover.link.open(folded.into_vec()).await?.words } else { folded };
        self.messages.push(folded.clone());
        Ok(folded)
    }

    /// Steps 4 and 5.
    pub async fn fold_rows(
        mut self,
        prover: &mut Prover<'_>,
        rules: &impl Rules,
        folded: &Words,
        blocks: &[Commitment],
    ) -> Result<(Vec<Words>, Reduced), Fault> {
        let params = prover.setting.params;
        let (mut functional, width) = (self.claim.publish(rules, folded), params.width());
        let rows: Vec<_> =
            blocks[..blocks.len() - 1].iter().flat_map(|commitment| commitment.block.rows(&params)).collect();
        let (arities, last) = self.claim.row_arities();
        let (blinder, mut pair) = (std::mem::take(&mut self.blinder), None);
        for (index, &arity) in arities.iter().chain([&last]).enumerate() {
            let weights = functional.iter().flat_map(|block| block.view().tiles(width)).collect();
            let (mut left, right) = pair.as_ref().map_or_else(|| (rows.clone(), weights), Pair::tiles);
            left.extend((index == arities.len()).then_some(View::of_planes(&blinder)));
            pair = Some(Pair::folded(width, &self.round(prover, arity, &left, &right, false).await?, &left, &right));
            // These are most of a prover's memory, and only the first round reads them.
            functional.clear();
        }
        let (row, functional) = pair.as_ref().map(|pair| (pair.left.view(), pair.right.view())).unwrap_or_default();
        if !self.claim.is_hidden(functional) {
            return Err(Fault::Unfit("the rows are too short to hide the proof"));
        }
        let terms = cross_terms(2, &[row, View::of_planes(&self.pads)], &[functional, self.claim.on_pads().view()]);
        let message = prover.link.open(flatten(terms)).await?.words;
        let reduced = self.claim.finish(functional, &message);
        self.messages.push(message);
        Ok((self.messages, reduced))
    }

    /// Opens one round's padded message, and draws its challenge.
    async fn round(
        &mut self,
        prover: &mut Prover<'_>,
        arity: usize,
        left: &[View<'_>],
        right: &[View<'_>],
        degree_four: bool,
    ) -> Result<Round, Fault> {
        let (Prover { link, prss, .. }, pad_row, pads) =
            (prover, View::of_planes(&self.pads), self.claim.next_pads(arity));
        let terms = cross_terms(arity, left, right).into_iter().zip(pads);
        let mut shares = flatten(terms.map(|(term, at)| term + pad_row.get(at)));
        let message = if degree_four {
            let zeros = prss.zero(Label("sumcheck", self.messages.len() as u64), shares.len());
            shares.iter_mut().zip(&*zeros).for_each(|(share, &zero)| *share += zero);
            link.open_products(shares).await?
        } else {
            link.open(shares).await?.words
        };
        let round = self.claim.round(arity, &message);
        self.messages.push(message);
        Ok(round)
    }
}
