//! Making tapes and sheets, and joining them late. All five or more members commit, and all open their columns.
//!
//! That shows each member that the crew's commitments agree. A join publishes the columns, as its roots come after the
//! making's challenges. A making does not: its [tag](crate::tag) and its claim serve outsiders.

use std::sync::Arc;

use qm_circuit::{Circuit, TensorId};
use qm_mpc::{Fault, Label, Link, OutcomeShares, Program, Prss, Shares, Tape, TapeShares, hash_words};
use qm_primitives::{Digest, NODES, NodeSet, Words, encode};
use rayon::prelude::*;

use super::argument::Argument;
use super::opening::Argued;
use super::{Prover, Secret};
use crate::claim::Reduced;
use crate::commitment::{Block, Commitment};
use crate::layout::Layout;
use crate::roots::Stated;
use crate::rules::TapeRules;
use crate::statement::Instance;
use crate::tag::TagWeights;
use crate::vector::{DEGREE, Ext, View, flatten};
use crate::verifier::MakingProof;
use crate::{Params, Roots, Setting, Stock};

/// A tape or sheet that is made or joined.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvedStock {
    /// Every maker's commitment, earlier makers' included.
    pub roots: Roots,
    /// What [`Setting::verify_making`] or [`Setting::verify_join`] checks.
    pub proof: Vec<u8>,
}

/// A node's shares of a tape or sheet, and its randomness for the job that first made it.
#[derive(Clone, Copy, Debug)]
pub enum Holding<'a> {
    /// A tape.
    Tape(&'a TapeShares, &'a Prss),
    /// The pads of the slot with this number.
    Sheet(u64, &'a Shares, &'a Prss),
}

impl Holding<'_> {
    fn stock(self) -> Stock {
        match self {
            Self::Tape(..) => Stock::Tape,
            Self::Sheet(slot, ..) => Stock::Sheet(slot),
        }
    }

    /// A public name for what the shares follow from. It goes in the link's transcript, so that a node with the wrong
    /// tape or keys is only out of step, and is not taken for a liar.
    pub(super) fn name(self) -> (Option<Digest>, Digest) {
        match self {
            Self::Tape(tape, prss) => (Some(tape.name()), prss.name()),
            Self::Sheet(_, _, prss) => (None, prss.name()),
        }
    }

    pub(crate) fn blocks(self, setting: &Setting) -> Vec<Block> {
        match self {
            Self::Tape(tape, prss) => {
                let layout = Layout::of(setting.circuit);
                // The layout takes the tensors in this order.
                let (mut masks, mut state) = (Vec::new(), Vec::new());
                for (id, places) in layout.places.iter().enumerate() {
                    let id = TensorId(id);
                    masks.extend(places.mask.as_ref().map(|_| tape.mask(id)));
                    masks.extend(places.product.as_ref().map(|_| tape.product(id)));
                    state.extend(places.state.as_ref().map(|_| tape.mask(id)));
                }
                let (params, pads) = (&setting.params, prss.random(Label("tape pads", 0), setting.tape_pads()));
                masks.extend([tape.blinders(), &pads]);
                vec![
                    Secret::Masks.block(params, prss, masks.concat().into()),
                    Secret::StateMasks.tagged(params, prss, &state),
                ]
            }
            Self::Sheet(_, pads, prss) => vec![Secret::Pads.tagged(&setting.params, prss, &[pads])],
        }
    }
}

/// What a crew has committed to at the start of a making or a join.
pub(crate) struct Committed {
    /// This node's blocks, and then its kit.
    pub blocks: Vec<Commitment>,
    pub seats: [Vec<Digest>; NODES],
    pub kits: Vec<Digest>,
}

impl Committed {
    /// All that comes before the response, in showing that the commitments of `instance` agree.
    pub fn argue(self, instance: Instance) -> Argued {
        let reduced = Reduced::without_rules(&instance, &self.kits);
        Argued { instance, blocks: self.blocks, kits: self.kits, messages: Vec::new(), reduced }
    }

    /// This node's share of the tag, which is that of the last block before the kit.
    pub fn tag(&self, params: &Params, roots: &Roots) -> Ext {
        TagWeights::new(params, roots.origin).tag(&self.blocks[self.blocks.len() - 2].block.words)
    }
}

impl ProvedStock {
    fn of_making(roots: Roots, tag: Words, claim: Words) -> Self {
        let stated = Some(Stated { tag: tag.clone(), claim: hash_words(&claim) });
        Self { roots: Roots { stated, ..roots }, proof: encode(&MakingProof { tag, claim }) }
    }
}

/// A tape whose makers have yet to compare their commitments.
pub(crate) struct FoldedTape {
    pub proved: ProvedStock,
    pub claim: Words,
    pub is_right: bool,
    pub argued: Argued,
}

impl Prover<'_> {
    /// Makes a tape, and checks it. `outcomes` are this node's for the link's job.
    pub async fn make_tape(&mut self, outcomes: OutcomeShares) -> Result<(Tape, ProvedStock), Fault> {
        let tape = qm_mpc::make_tape(self.link, self.setting.circuit, self.prss, outcomes).await?;
        let FoldedTape { proved, claim, is_right, argued } = self.fold_tape(tape.shares()).await?;
        if !is_right {
            return Err(self.link.spoilt());
        }
        self.conclude(argued).await?;
        Ok((tape.with_claim(claim), proved))
    }

    /// Commits to this node's shares of a slot's pads, and checks that the crew's commitments agree.
    pub async fn make_sheet(&mut self, slot: u64, pads: &Shares) -> Result<ProvedStock, Fault> {
        let (proved, argued) =
            self.tag_sheet(slot, Holding::Sheet(slot, pads, self.prss).blocks(&self.setting)).await?;
        self.conclude(argued).await?;
        Ok(proved)
    }

    /// Adds the crew's commitments to an `earlier` tape or sheet. At least three members must be among its makers.
    pub async fn join(&mut self, holding: Holding<'_>, earlier: &Roots) -> Result<ProvedStock, Fault> {
        let (roots, argued) = self.argue_join(holding, holding.blocks(&self.setting), earlier).await?;
        Ok(ProvedStock { roots, proof: encode(&self.conclude(argued).await?) })
    }

    pub(crate) async fn argue_join(
        &mut self,
        holding: Holding<'_>,
        blocks: Vec<Block>,
        earlier: &Roots,
    ) -> Result<(Roots, Argued), Fault> {
        let crew = self.link.crew().members;
        self.link.absorb(&holding.name());
        let committed = self.commit_stock(blocks).await?;
        let mut roots = earlier.clone();
        crew.iter().for_each(|node| roots.seats[node.index()].clone_from(&committed.seats[node.index()]));
        let changed: NodeSet = earlier.makers().iter().filter(|&node| roots.of(node) != earlier.of(node)).collect();
        if !changed.is_empty() {
            return Err(Fault::Spoilt(changed));
        }
        let instance = self.setting.join(holding.stock(), self.link.job(), crew, earlier, &roots)?;
        self.link.absorb(&instance.digest);
        Ok((roots, committed.argue(instance)))
    }

    pub(crate) async fn commit_stock(&mut self, mut blocks: Vec<Block>) -> Result<Committed, Fault> {
        blocks.push(self.kit(DEGREE)?);
        let blocks: Vec<_> = blocks.into_par_iter().map(self.committer()).collect();
        self.leaves = blocks[..blocks.len() - 1].iter().map(Commitment::leaves).collect();
        let (mut seats, mut kits) = (<[Vec<Digest>; NODES]>::default(), Vec::new());
        for (node, mut roots) in self.link.crew().members.iter().zip(self.announce_roots(&blocks).await?) {
            kits.extend(roots.pop());
            seats[node.index()] = roots;
        }
        Ok(Committed { blocks, seats, kits })
    }

    pub(crate) async fn commit_first(
        &mut self,
        stock: Stock,
        blocks: Vec<Block>,
    ) -> Result<(Roots, Instance, Committed), Fault> {
        let (job, committed) = (self.link.job(), self.commit_stock(blocks).await?);
        let roots = self.setting.first_roots(stock, job, committed.seats.clone());
        let instance = self.setting.making(stock, job, &roots)?;
        self.link.absorb(&instance.digest);
        Ok((roots, instance, committed))
    }

    /// Commits to a sheet, and opens its tag.
    pub(crate) async fn tag_sheet(&mut self, slot: u64, blocks: Vec<Block>) -> Result<(ProvedStock, Argued), Fault> {
        let (roots, instance, committed) = self.commit_first(Stock::Sheet(slot), blocks).await?;
        let tag = self.link.open(flatten([committed.tag(&self.setting.params, &roots)])).await?.words;
        Ok((ProvedStock::of_making(roots, tag, Words::default()), committed.argue(instance)))
    }

    /// Commits to a tape, folds its rules into a linear claim, and opens that claim's value with the tag.
    pub(crate) async fn fold_tape(&mut self, tape: &TapeShares) -> Result<FoldedTape, Fault> {
        let (setting, rules) = (self.setting, TapeRules(self.setting.circuit));
        let (roots, instance, committed) =
            self.commit_first(Stock::Tape, Holding::Tape(tape, self.prss).blocks(&setting)).await?;
        let (mut folding, masks) = (setting.tape_folding(&roots), &committed.blocks[0].block.words);
        let pads = View::of_planes(&masks[masks.len() - setting.tape_pads()..]);
        let (segments, mut argument) = (rules.factors(&folding.weights, tape), Argument::new(pads));
        let (folded, pair) = argument.fold_products(self, &mut folding, segments).await?;
        // The crew has just opened the folded `X`, so that half of the claim needs no check.
        let value = View::of_planes(&folded).dot(pair.right.view())
            + rules.linear(&folding.weights, tape)
            + folding.on_pads().view().dot(pads);
        let opened = self.link.open(flatten([value, committed.tag(&setting.params, &roots)])).await?.words;
        let (value, tag) = opened.split_at(DEGREE);
        let claim = Words::from_iter(argument.messages.iter().flat_map(|message| message.iter().copied()));
        let proved = ProvedStock::of_making(roots, tag.to_vec().into(), claim.clone());
        Ok(FoldedTape { proved, claim, is_right: value == flatten([folding.sum]), argued: committed.argue(instance) })
    }
}

/// The [`Making`](qm_mpc::Making) that the wrong-tape rule replays: a tape and its check, for as long as their
/// messages follow from the tape's seeds. Those do not give the outcome masks, which no product reads.
pub fn replay_tape(params: Params, circuit: Arc<Circuit>) -> impl Fn(Link, Prss) -> Program<()> + Send + Sync {
    move |mut link, prss| {
        let circuit = circuit.clone();
        Box::pin(async move {
            let setting = Setting { venue: link.venue(), params, circuit: &circuit };
            let tape = qm_mpc::make_tape(&mut link, &circuit, &prss, OutcomeShares::zeros(&circuit)).await?;
            Prover { setting, link: &mut link, prss: &prss, accuse: &drop, leaves: Vec::new() }
                .fold_tape(tape.shares())
                .await?;
            Err(Fault::Stopped)
        })
    }
}
