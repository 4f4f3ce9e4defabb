//! Opening the masks of a state in full, so that its balances can be read when the venue is over.
//!
//! Every maker of a tape has committed to its shares of the state's masks, in a block of their own. The padding and the
//! salts of that block are degree-2 shares too, so any three nodes' blocks give every other node's, and with it that
//! node's root. Three blocks are right if they give three makers' roots, and masks that have the tape's
//! [tag](crate::tag). Of five or more makers three are honest.
//!
//! This is verifiable secret sharing with the commitments that the proofs need anyway. A block holds pseudorandom
//! words of one job, and says nothing of a key or of any other mask.

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;
use qm_mpc::{Prss, Shares, interpolate, point, state_masks};
use qm_primitives::{Digest, NodeId, NodeSet, SMALL_CREW, Word, Words};

use crate::commitment::{Block, SALT, Shape};
use crate::prover::Secret;
use crate::tag::{BLINDER, TagWeights};
use crate::vector::flatten;
use crate::{Roots, Setting};

/// Where a maker's roots for a tape have that of the state's masks.
const STATE_ROOT: usize = 1;

/// One node's share of the masks of the state that a tape's run leaves, with the rest of its committed block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MaskShare {
    /// The shares of the masks.
    pub masks: Words,
    blinder: Words,
    padding: Words,
    pub(crate) salts: Words,
}

/// The masks of a state.
#[derive(Debug)]
pub struct OpenedMasks {
    /// One for each word of the state.
    pub masks: Shares,
    /// The nodes whose shares of the masks were wrong, and were left out.
    pub wrong: NodeSet,
}

/// No three of the shares are right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooFewRightShares {
    /// The nodes whose shares are not those that their own seats committed to. A node that missed the making has no
    /// commitment, so it can be named only beside three right shares.
    pub wrong: NodeSet,
}

impl MaskShare {
    /// `prss` is the node's for the job that made the tape.
    pub fn new(setting: &Setting, prss: &Prss) -> Self {
        let Block { words, padding, salts } =
            Secret::StateMasks.tagged(&setting.params, prss, &[&state_masks(setting.circuit, prss)]);
        let (masks, blinder) = words.split_at(words.len() - BLINDER);
        let [masks, blinder, padding, salts] = [masks, blinder, &padding, &salts].map(|shares| shares.to_vec().into());
        Self { masks, blinder, padding, salts }
    }

    /// The words of its block. In a tape that has no tag they have no blinder.
    fn words(&self, roots: &Roots) -> Shares {
        [&self.masks[..], if roots.stated.is_some() { &self.blinder[..] } else { &[] }].concat().into()
    }

    fn has_right_size(&self, setting: &Setting) -> bool {
        let (params, words) = (&setting.params, setting.circuit.state_len());
        let padding = Shape::secret(params, words + BLINDER).rows() * params.padding();
        [&self.masks, &self.blinder, &self.padding, &self.salts].map(|part| part.len())
            == [words, BLINDER, padding, params.columns() * SALT]
    }

    /// The commitment to this share, in a tape like the one with these `roots`.
    pub fn root(&self, setting: &Setting, roots: &Roots) -> Digest {
        let [padding, salts] = [&self.padding, &self.salts].map(|words| words.to_vec().into());
        Block { words: self.words(roots), padding, salts }.commit(&setting.params).root()
    }

    fn is_committed(&self, setting: &Setting, roots: &Roots, node: NodeId) -> bool {
        roots.of(node).get(STATE_ROOT).is_some_and(|committed| *committed == self.root(setting, roots))
    }

    /// The share at `x` of the polynomials through `basis`.
    fn interpolated(basis: &[(NodeId, &Self)], x: Word) -> Self {
        let part = |of: fn(&Self) -> &Words| {
            interpolate(&Vec::from_iter(basis.iter().map(|&(node, share)| (node, &**of(share)))), x).into()
        };
        Self {
            masks: part(|it| &it.masks),
            blinder: part(|it| &it.blinder),
            padding: part(|it| &it.padding),
            salts: part(|it| &it.salts),
        }
    }
}

impl Setting<'_> {
    /// Opens the state's masks on the tape with these `roots`, from the shares of different nodes. The roots must have
    /// no join whose proof has not been verified: its newcomers could have committed to any masks with the same tag.
    pub fn open_masks(&self, roots: &Roots, shares: &[(NodeId, &MaskShare)]) -> Result<OpenedMasks, TooFewRightShares> {
        let such_that = |holds: &dyn Fn(NodeId, &MaskShare) -> bool| -> NodeSet {
            shares.iter().filter(|(node, share)| holds(*node, share)).map(|&(node, _)| node).collect()
        };
        for triple in such_that(&|_, share| share.has_right_size(self)).subsets(SMALL_CREW) {
            let basis = Vec::from_iter(shares.iter().copied().filter(|&(node, _)| triple.contains(node)));
            let share_of = |node| MaskShare::interpolated(&basis, point(node));
            let mut agreeing = roots.makers().iter().filter(|&maker| share_of(maker).is_committed(self, roots, maker));
            let opened = MaskShare::interpolated(&basis, Word::ZERO);
            let tag = flatten([TagWeights::new(&self.params, roots.origin).tag(&opened.words(roots))]);
            if roots.stated.as_ref().is_none_or(|stated| *stated.tag == tag) && agreeing.nth(SMALL_CREW - 1).is_some() {
                let masks = opened.masks.into_vec().into();
                // No proof ties a maker's salts to the others', so those of this triple may not be the true ones.
                return Ok(OpenedMasks { masks, wrong: such_that(&|node, share| share.masks != share_of(node).masks) });
            }
        }
        let is_wrong = |node, share: &MaskShare| {
            !share.has_right_size(self) || (roots.makers().contains(node) && !share.is_committed(self, roots, node))
        };
        Err(TooFewRightShares { wrong: such_that(&is_wrong) })
    }
}
