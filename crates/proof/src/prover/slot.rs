//! Proving a slot, by three nodes.
//!
//! In an inquiry other nodes run the same program. Every message before the columns follows from the keys and the
//! run's words, so they can work out their own shares of it whether or not they have committed to the tape.

use qm_circuit::TensorId;
use qm_mpc::{Fault, Prss, RunWords, Shares, TapeShares};
use qm_primitives::{Digest, Word, Words, encode};
use rayon::prelude::*;

use super::argument::Argument;
use super::opening::Argued;
use super::{Holding, Prover, Secret};
use crate::claim::{Claim, KIT_ROWS};
use crate::commitment::{Block, Commitment};
use crate::layout::Layout;
use crate::rules::{SlotBlocks, SlotRules};
use crate::statement::Held;
use crate::vector::View;
use crate::verifier::{Proof, SlotProof};
use crate::{Parent, Setting, SlotCommitments, SlotStatement, fingerprint};

/// What one node knows of a run. Each [`Prss`] is its own, for the job that made the tape or sheet beside it.
#[derive(Clone, Copy, Debug)]
pub struct SlotWitness<'a> {
    /// Its shares of the tape.
    pub tape: (&'a TapeShares, &'a Prss),
    /// Its shares of the slot's pads.
    pub sheet: (&'a Shares, &'a Prss),
    /// The words that the run opened.
    pub words: &'a RunWords,
    /// `None` if the parent is the opening balances.
    pub parent: Option<ParentState<'a>>,
}

/// The state that a run started from.
#[derive(Clone, Copy, Debug)]
pub struct ParentState<'a> {
    /// Its masked words.
    pub words: &'a [Word],
    /// This node's shares of its masks.
    pub masks: &'a Shares,
    /// This node's randomness for the job that made the parent's tape, under the keys of that job's epoch.
    pub prss: &'a Prss,
}

/// A slot that is proved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvedSlot {
    /// What goes on the ledger.
    pub commitments: SlotCommitments,
    /// What [`Setting::verify_slot`] checks.
    pub proof: Vec<u8>,
}

/// What a slot proof says before its routine starts.
pub(crate) struct Preface {
    commitments: SlotCommitments,
    fingerprints: Words,
    opened: Words,
    claim: Words,
    words: Digest,
}

impl Preface {
    pub fn with(self, proof: Proof) -> ProvedSlot {
        let Self { commitments, fingerprints, opened, claim, words } = self;
        ProvedSlot { commitments, proof: encode(&SlotProof { fingerprints, opened, claim, words, proof }) }
    }
}

impl SlotWitness<'_> {
    fn holdings(&self, slot: u64) -> [Holding<'_>; 2] {
        [Holding::Tape(self.tape.0, self.tape.1), Holding::Sheet(slot, self.sheet.0, self.sheet.1)]
    }

    /// The blocks, unless the witness is for another circuit.
    fn blocks(&self, setting: &Setting, layout: &Layout, statement: &SlotStatement) -> Option<SlotBlocks<Block>> {
        let wires = layout.places.iter().enumerate().filter(|(_, places)| places.word.is_some());
        let words = Vec::from_iter(wires.map(|(id, _)| self.words.of(TensorId(id)))).concat().into();
        let fits = |parent: ParentState| (parent.masks.len(), parent.words.len()) == (layout.carry, layout.carry);
        if self.sheet.0.len() != layout.pads || !self.parent.is_none_or(fits) {
            return None;
        }
        let parent = self.parent.map(|ParentState { words, masks, prss }| {
            let masks = match statement.parent {
                Parent::Run(roots) if roots.stated.is_none() => {
                    Secret::StateMasks.block(&setting.params, prss, masks.clone())
                }
                _ => Secret::StateMasks.tagged(&setting.params, prss, &[masks]),
            };
            (masks, Block::public(words.to_vec().into()))
        });
        let [tape, sheet] = self.holdings(statement.slot);
        let [masks, state_masks] = tape.blocks(setting).try_into().ok()?;
        let pads = sheet.blocks(setting).pop()?;
        let (words, state_words) = (Block::public(words), Block::public(self.words.state().into_vec().into()));
        Some(SlotBlocks { masks, state_masks, pads, words, state_words, parent })
    }
}

impl Prover<'_> {
    /// Proves a slot. The statement's job and provers are the link's.
    pub async fn prove_slot(
        &mut self,
        statement: &SlotStatement<'_>,
        witness: SlotWitness<'_>,
    ) -> Result<ProvedSlot, Fault> {
        let (preface, argued) = self.argue_slot(statement, witness).await?;
        Ok(preface.with(self.conclude(argued).await?))
    }

    pub(crate) async fn argue_slot(
        &mut self,
        statement: &SlotStatement<'_>,
        witness: SlotWitness<'_>,
    ) -> Result<(Preface, Argued), Fault> {
        let (setting, circuit, layout) = (self.setting, self.setting.circuit, &Layout::of(self.setting.circuit));
        if (statement.job, statement.provers) != (self.link.job(), self.link.crew().members) {
            return Err(Fault::Unfit("the statement is another job's"));
        }
        let unfit = Fault::Unfit("the witness does not fit the circuit");
        let (blocks, opened) = (witness.blocks(&setting, layout, statement).ok_or(unfit)?, witness.words.opened());
        let blocks: Vec<_> =
            blocks.into_list().into_par_iter().chain([self.kit(KIT_ROWS)?]).map(self.committer()).collect();
        let named = SlotBlocks::from_list(&blocks[..blocks.len() - 1]).ok_or(unfit)?;

        let weights = statement.fingerprint_seed(&setting.venue);
        self.link.absorb(&(
            weights,
            witness.holdings(statement.slot).map(Holding::name),
            witness.parent.map(|parent| parent.prss.name()),
        ));
        let shares = fingerprint::shares(circuit, layout, &weights, &named.masks.block.words, &named.pads.block.words);
        let fingerprints = self.link.open(shares).await?.words;
        let commitments = SlotCommitments {
            parent_state: named.parent.map(|(_, words)| words.root()),
            state: named.state_words.root(),
            fingerprints: fingerprint::pages(&fingerprints).root(),
            weights,
        };
        let words = named.words.root();
        let instance = setting.slot(statement, &commitments, words, &opened)?;
        self.link.absorb(&instance.digest);
        let rank = instance.crew.iter().take_while(|&node| node != self.link.me()).count();
        let is_mine = |(held, block): (&Held, &Commitment)| held.roots[rank] == block.root();
        if !self.link.announcements_are_fixed() && !instance.blocks.iter().zip(&blocks).all(is_mine) {
            return Err(Fault::Unfit("this node's shares are not those that it committed to"));
        }
        let kits = self.announce_roots(&blocks[blocks.len() - 1..]).await?.concat();

        let left_by_tape = witness.tape.0.claim().clone();
        let rules = SlotRules {
            circuit,
            params: setting.params,
            tape: &setting.tape_claim(statement.tape, &left_by_tape)?,
            layout,
            statement,
            commitments: &commitments,
            opened: &opened,
            fingerprints: &fingerprints,
        };
        let mut claim = Claim::new(&instance, &rules, &kits)?;
        let no_masks = Shares::zeros(if witness.parent.is_none() { layout.carry } else { 0 });
        let carry = match (witness.parent, statement.parent) {
            (Some(parent), _) => [parent.words, parent.masks],
            (None, Parent::Opening(balances)) => [balances, &no_masks],
            (None, Parent::Run(_)) => return Err(unfit),
        };
        let segments = rules.factors(&claim.folding.weights, witness.tape.0, witness.words, carry);
        let (committed, kit) = (&blocks[..blocks.len() - 1], &blocks[blocks.len() - 1].block.words);
        let (blinder, pads) = kit.split_at(kit.len() / 2);
        let mut argument = Argument::new(View::of_planes(pads));
        let (folded, _) = argument.fold_products(self, &mut claim.folding, segments).await?;
        let reduced = argument.fold_rows(self, (claim, &rules), &folded, (committed, View::of_planes(blinder))).await?;
        let preface = Preface { commitments, fingerprints, opened, claim: left_by_tape, words };
        let messages = argument.messages;
        Ok((preface, Argued { instance, blocks, kits, messages, reduced }))
    }
}
