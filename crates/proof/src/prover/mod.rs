//! The provers: programs that each member of a whole crew runs over its [`Link`].
//!
//! Every message is linear in a node's shares, except those of a tape's first sumcheck, which have degree four. So the
//! crew opens each message like any other secret, and the result is what one prover who knew everything would send.
//!
//! Each program asks for one [`Link::permit`], and then opens every block that it names. It gives the same bytes at
//! every member, and only after it has checked the other members' parts.

mod argument;
mod opening;
mod salvage;
mod slot;
mod stock;

#[cfg(feature = "testing")]
pub(crate) use opening::Argued;
use qm_mpc::{Announcement, Excerpt, Fault, Label, Link, Prss, Shares};
use qm_primitives::{Digest, NodeSet, Word};
pub use slot::{ParentState, ProvedSlot, SlotWitness};
pub use stock::{Holding, ProvedStock, replay_tape};

use crate::commitment::{Block, Commitment, Leaves, SALT, Shape};
use crate::evidence::FalseRoots;
use crate::tag::BLINDER;
use crate::{Evidence, Params, Rejected, Setting};

/// One node's part in one proof.
pub struct Prover<'a> {
    /// The venue, the parameters and the circuit.
    pub setting: Setting<'a>,
    /// The way to the crew, which is whole.
    pub link: &'a mut Link,
    /// This node's randomness for the link's job. Its seeds must never be revealed, unless the job made a tape that is
    /// now void.
    pub prss: &'a Prss,
    /// Takes evidence against other members. The program then fails, and names them.
    pub accuse: &'a (dyn Fn(Evidence) + Sync),
    /// What this node has kept of its earlier commitments, if anything. A making or a join leaves its own here instead.
    pub leaves: Vec<Leaves>,
}

/// The secret blocks. Each has its own padding and salts.
#[derive(Clone, Copy)]
pub(crate) enum Secret {
    Masks,
    StateMasks,
    Pads,
    Kit,
}

impl Secret {
    /// A block that ends in the blinder of its [tag](crate::tag).
    pub(crate) fn tagged(self, params: &Params, prss: &Prss, parts: &[&[Word]]) -> Block {
        let blinder = prss.random(Label("tag blinder", 0), BLINDER);
        self.block(params, prss, [parts, &[&blinder]].concat().concat().into())
    }

    /// `prss` is that of the job that made the block, so a node that commits late, or again, gets the same block.
    pub(crate) fn block(self, params: &Params, prss: &Prss, words: Shares) -> Block {
        let padding =
            prss.random(Label("padding", self as u64), Shape::secret(params, words.len()).rows() * params.padding());
        Block { words, padding, salts: prss.random(Label("salts", self as u64), params.columns() * SALT) }
    }
}

impl Prover<'_> {
    /// A kit of `rows` random rows. It must serve this proof alone: the columns of a blinder that were opened in one
    /// proof would expose other blocks' columns in the next.
    fn kit(&mut self, rows: usize) -> Result<Block, Fault> {
        if (self.prss.job(), self.prss.node()) != (self.link.job(), self.link.me()) {
            return Err(Fault::Unfit("the random words are another job's, or another node's"));
        }
        self.link.absorb(&self.prss.name());
        let params = &self.setting.params;
        Ok(Secret::Kit.block(params, self.prss, self.prss.random(Label("kit", 0), rows * params.width())))
    }

    /// Commits to a block. A replay and an inquiry take the crew's roots as given, so they skip the secret blocks.
    fn committer(&self) -> impl Fn(Block) -> Commitment + Sync + use<> {
        let (params, roots_are_given) = (self.setting.params, self.link.announcements_are_fixed());
        let known = self.leaves.clone();
        move |block| match roots_are_given && block.shape(&params).secret {
            true => block.without_tree(),
            false => block.commit_again(&params, &known),
        }
    }

    /// Tells the crew the roots of some blocks, and gives every member's, in the order of their seats.
    async fn announce_roots(&mut self, blocks: &[Commitment]) -> Result<Vec<Vec<Digest>>, Fault> {
        let count = u8::try_from(blocks.len()).map_err(|_| Fault::Unfit("there are too many blocks"))?;
        let (before, own) = (self.link.transcript(), Vec::from_iter(blocks.iter().flat_map(|block| block.root().0)));
        let (length, mut accused) = (own.len(), NodeSet::EMPTY);
        let announcements = self.link.announce_on_terms(FalseRoots::terms(count), own).await?;
        for wrong in announcements.iter().filter(|announcement| announcement.bytes.len() != length) {
            (self.accuse)(Evidence::Roots(Box::new(FalseRoots { before, count, excerpt: Excerpt::new(wrong, &[]) })));
            accused.insert(wrong.header.body.author);
        }
        let read = |announcement: &Announcement| announcement.bytes.as_chunks().0.iter().copied().map(Digest).collect();
        if accused.is_empty() { Ok(announcements.iter().map(read).collect()) } else { Err(Fault::Spoilt(accused)) }
    }
}

impl From<Rejected> for Fault {
    fn from(_: Rejected) -> Self {
        Self::Unfit("the crew or the statement does not suit the proof")
    }
}
