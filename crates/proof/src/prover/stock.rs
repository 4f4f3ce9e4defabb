//! Making tapes and sheets, and joining them late. All five or more members commit, and all open their columns.

use std::sync::Arc;

use qm_circuit::{Circuit, TensorId};
use qm_mpc::{Fault, Link, OutcomeShares, Program, Prss, Shares, Tape, TapeShares};
use qm_primitives::{Digest, NODES, NodeSet, Words, encode};
use rayon::prelude::*;

use super::argument::Argument;
use super::opening::Argued;
use super::{Prover, Secret};
use crate::claim::{Claim, KIT_ROWS, Reduced};
use crate::commitment::{Block, Commitment};
use crate::layout::Layout;
use crate::rules::TapeRules;
use crate::statement::Instance;
use crate::vector::DEGREE;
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
                // The layout takes the tensors in this order, so nothing needs clearing first.
                let (mut masks, mut state) = (Vec::with_capacity(layout.masks), Vec::with_capacity(layout.state));
                for (id, places) in layout.places.iter().enumerate() {
                    let id = TensorId(id);
                    places.mask.iter().for_each(|_| masks.extend_from_slice(tape.mask(id)));
                    places.product.iter().for_each(|_| masks.extend_from_slice(tape.product(id)));
                    places.state.iter().for_each(|_| state.extend_from_slice(tape.mask(id)));
                }
                masks.extend_from_slice(tape.blinders());
                let (masks, state) = (masks.into(), state.into());
                let params = &setting.params;
                vec![Secret::Masks.block(params, prss, masks), Secret::StateMasks.block(params, prss, state)]
            }
            Self::Sheet(_, pads, prss) => vec![Secret::Pads.block(&setting.params, prss, pads.clone())],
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

impl Prover<'_> {
    /// Makes a tape, and proves it. `outcomes` are this node's for the link's job.
    pub async fn make_tape(&mut self, outcomes: OutcomeShares) -> Result<(Tape, ProvedStock), Fault> {
        let tape = qm_mpc::make_tape(self.link, self.setting.circuit, self.prss, outcomes).await?;
        let (roots, argued) = self.argue_tape(tape.shares()).await?;
        Ok((tape, ProvedStock { roots, proof: encode(&self.conclude(argued).await?) }))
    }

    /// Commits to this node's shares of a slot's pads, and proves that the crew's commitments agree.
    pub async fn make_sheet(&mut self, slot: u64, pads: &Shares) -> Result<ProvedStock, Fault> {
        let (stock, job) = (Stock::Sheet(slot), self.link.job());
        let committed = self.commit_stock(Holding::Sheet(slot, pads, self.prss).blocks(&self.setting), DEGREE).await?;
        let roots = self.setting.first_roots(stock, job, committed.seats.clone());
        self.prove_agreement(self.setting.making(stock, job, &roots)?, committed, roots).await
    }

    /// Adds the crew's commitments to an `earlier` tape or sheet. At least three members must be among its makers.
    pub async fn join(&mut self, holding: Holding<'_>, earlier: &Roots) -> Result<ProvedStock, Fault> {
        self.join_with(holding, holding.blocks(&self.setting), earlier).await
    }

    pub(crate) async fn join_with(
        &mut self,
        holding: Holding<'_>,
        blocks: Vec<Block>,
        earlier: &Roots,
    ) -> Result<ProvedStock, Fault> {
        let crew = self.link.crew().members;
        self.link.absorb(&holding.name());
        let committed = self.commit_stock(blocks, DEGREE).await?;
        let mut roots = earlier.clone();
        crew.iter().for_each(|node| roots.seats[node.index()].clone_from(&committed.seats[node.index()]));
        let changed: NodeSet = earlier.makers().iter().filter(|&node| roots.of(node) != earlier.of(node)).collect();
        if !changed.is_empty() {
            return Err(Fault::Spoilt(changed));
        }
        let instance = self.setting.join(holding.stock(), self.link.job(), crew, earlier, &roots)?;
        self.prove_agreement(instance, committed, roots).await
    }

    async fn prove_agreement(
        &mut self,
        instance: Instance,
        committed: Committed,
        roots: Roots,
    ) -> Result<ProvedStock, Fault> {
        self.link.absorb(&instance.digest);
        let (Committed { blocks, kits, .. }, messages) = (committed, Vec::new());
        let reduced = Reduced::without_rules(&instance, &kits);
        let proof = self.conclude(Argued { instance, blocks, kits, messages, reduced }).await?;
        Ok(ProvedStock { roots, proof: encode(&proof) })
    }

    pub(crate) async fn commit_stock(&mut self, mut blocks: Vec<Block>, kit_rows: usize) -> Result<Committed, Fault> {
        blocks.push(self.kit(kit_rows)?);
        let blocks: Vec<_> = blocks.into_par_iter().map(self.committer()).collect();
        self.leaves = blocks[..blocks.len() - 1].iter().map(Commitment::leaves).collect();
        let (mut seats, mut kits) = (<[Vec<Digest>; NODES]>::default(), Vec::new());
        for (node, mut roots) in self.link.crew().members.iter().zip(self.announce_roots(&blocks).await?) {
            kits.extend(roots.pop());
            seats[node.index()] = roots;
        }
        Ok(Committed { blocks, seats, kits })
    }

    /// Takes a tape's proof through its first sumcheck, after which no message has degree four.
    async fn fold_tape(&mut self, tape: &TapeShares) -> Result<(Roots, Instance, Committed, Argument, Words), Fault> {
        let (Setting { circuit, .. }, job) = (self.setting, self.link.job());
        let committed = self.commit_stock(Holding::Tape(tape, self.prss).blocks(&self.setting), KIT_ROWS).await?;
        let roots = self.setting.first_roots(Stock::Tape, job, committed.seats.clone());
        let instance = self.setting.making(Stock::Tape, job, &roots)?;
        self.link.absorb(&instance.digest);

        let (rules, blocks) = (TapeRules { circuit, layout: &Layout::of(circuit) }, &committed.blocks);
        let claim = Claim::new(&instance, &rules, &committed.kits)?;
        let segments = rules.factors(&claim.weights, tape);
        let mut argument = Argument::new(claim, blocks);
        let folded = argument.fold_products::<TapeRules>(self, segments).await?;
        Ok((roots, instance, committed, argument, folded))
    }

    pub(crate) async fn argue_tape(&mut self, tape: &TapeShares) -> Result<(Roots, Argued), Fault> {
        let (roots, instance, Committed { blocks, kits, .. }, argument, folded) = self.fold_tape(tape).await?;
        let rules = TapeRules { circuit: self.setting.circuit, layout: &Layout::of(self.setting.circuit) };
        let (messages, reduced) = argument.fold_rows(self, &rules, &folded, &blocks).await?;
        Ok((roots, Argued { instance, blocks, kits, messages, reduced }))
    }
}

/// The [`Making`](qm_mpc::Making) that the wrong-tape rule replays: a tape and its proof, for as long as their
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
