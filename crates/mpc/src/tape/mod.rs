//! Tapes: one run's worth of masks, made ahead of time by a whole crew of five or more.
//!
//! Every share starts as a pseudorandom one. Those that must be related are then corrected, with one opened degree-4
//! word each:
//!
//! | for | opened | the share becomes |
//! | --- | --- | --- |
//! | a bit | `r^2` | `-(r / sqrt(r^2) + 1) / 2` |
//! | a unit `u`, and its inverse | `u * r` | `u`, and `r / (u * r)` |
//! | a monomial, or a product of masks `p` | `p + r` | `(p + r) * q - r` |
//!
//! `q` is a public quadratic that is one at zero. After the first round it vanishes at two nodes, which then need no word: the
//! correction is **short**. Each slice spares another two, and nodes outside the crew first, so five makers hold it. `r` alone
//! hides `p`, whatever `q` is.
//!
//! The corrections are public, and are all that has to be stored. A zero in either of
//! the first two rows ends the making, and only its seeds show whether that was chance. A liar can also spoil a tape
//! unseen, so none may be used until its makers have checked it.

mod draft;
mod field;
mod words;

use std::sync::Arc;

use draft::{Draft, Stage};
use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, TensorId};
use qm_primitives::{Digest, SMALL_CREW, Word, Words};
use rayon::prelude::*;
pub use words::TapeWords;

use crate::engine::{CHUNK_WORDS, MAX_CHUNKS};
use crate::shares::update;
use crate::{Fault, JobId, Label, Link, NodeKeys, OutcomeShares, Prss, Shares, interpolate};

/// One stream masks the whole state, so that its masks can be had without the rest of the tape.
const STATE: Label = Label("state mask", 0);

/// A node's shares of a tape that has not been run. A run consumes it.
#[derive(Debug)]
pub struct Tape {
    shares: TapeShares,
    /// By tensor, for gates with products: all of a share in a run that is known beforehand.
    offsets: Vec<Shares>,
}

/// A node's shares of a tape, to commit to and prove with. A clone shares them.
#[derive(Clone)]
pub struct TapeShares(Arc<Expanded>);

struct Expanded {
    job: JobId,
    name: Digest,
    words: TapeWords,
    claim: Words,
    masks: Vec<Shares>,
    products: Vec<Shares>,
    blinders: Shares,
}

opaque_debug!(TapeShares);

/// Whether each round of a circuit's makings and runs is short enough for one header.
pub fn rounds_fit(circuit: &Circuit) -> bool {
    let in_run = circuit.gates_by_round().into_iter().map(|gates| gates.iter().map(|&id| circuit[id].len).sum());
    Stage::all(circuit).iter().map(|stage| stage.len).chain(in_run).all(|words| words <= MAX_CHUNKS * CHUNK_WORDS)
}

/// Makes the tape of the link's job.
pub async fn make_tape(
    link: &mut Link,
    circuit: &Circuit,
    prss: &Prss,
    outcomes: OutcomeShares,
) -> Result<Tape, Fault> {
    if (prss.job(), prss.node()) != (link.job(), link.me()) {
        return Err(Fault::Unfit("the random words are another job's, or another node's"));
    }
    link.absorb(&("make tape", prss.name()));
    let (mut draft, mut words) = (Draft::new(circuit, prss), Vec::new());
    for (number, stage) in Stage::all(circuit).iter().enumerate() {
        let shares = draft.message(stage, prss.zero(Label("tape zero", number as u64), stage.len));
        let finish = |start, words: &mut _| stage.finish(circuit, start, words);
        let corrections = link.open_in_slices(shares, stage.audience(circuit), finish).await?;
        if stage.is_unlucky(circuit, &corrections) {
            return Err(Fault::Unlucky);
        }
        draft.correct(stage, &corrections);
        words.push(corrections);
    }
    Ok(Tape::new(prss, draft, TapeWords(words), outcomes))
}

/// A node's shares of the masks of the state that a tape's run leaves.
pub fn state_masks(circuit: &Circuit, prss: &Prss) -> Shares {
    prss.random(STATE, circuit.state_len())
}

/// The same for the state that a run of `circuit` starts from. `prss` is that of the parent's tape.
pub fn carry_masks(circuit: &Circuit, prss: &Prss) -> Shares {
    prss.random(STATE, circuit.carry_len())
}

/// The values of a state, for whoever holds three different nodes' keys: an acceptance test, and never a node.
pub fn unmask_state(circuit: &Circuit, keys: [&NodeKeys; SMALL_CREW], tape: JobId, words: &[Word]) -> Shares {
    let shares = keys.map(|keys| (keys.node(), state_masks(circuit, &keys.prss(tape))));
    let masks = Shares::from(interpolate(&shares.each_ref().map(|(node, shares)| (*node, &**shares)), Word::ZERO));
    circuit.state_values(words, &masks).into()
}

impl Tape {
    /// Works out a node's shares of a tape, whether or not it was one of the makers. Check the words against the
    /// ledger's digest first.
    pub fn expand(
        circuit: &Circuit,
        prss: &Prss,
        mut words: TapeWords,
        outcomes: OutcomeShares,
    ) -> Result<Self, Fault> {
        if !words.are_enough_for(prss.node()) {
            return Err(Fault::Unfit("some of the tape's words are missing"));
        }
        let stages = Stage::all(circuit);
        let claim = if words.0.len() > stages.len() { words.0.pop().map(|it| it.to_vec().into()) } else { None };
        if stages.len() != words.0.len() || !stages.iter().zip(&words.0).all(|(stage, it)| stage.fits(circuit, it)) {
            return Err(Fault::Unfit("the tape is for another circuit"));
        }
        let mut draft = Draft::new(circuit, prss);
        stages.iter().zip(&words.0).for_each(|(stage, corrections)| draft.correct(stage, corrections));
        Ok(claim.into_iter().fold(Self::new(prss, draft, words, outcomes), Self::with_claim))
    }

    /// Adds the public words that its makers leave for its slot's proof, so that they are stored with the corrections.
    ///
    /// # Panics
    /// If its shares have been cloned.
    #[must_use]
    pub fn with_claim(mut self, claim: Words) -> Self {
        let expanded = Arc::get_mut(&mut self.shares.0).expect("a new tape's shares have one owner");
        expanded.words.0.push(claim.clone().into());
        expanded.claim = claim;
        self
    }

    fn new(prss: &Prss, draft: Draft, words: TapeWords, outcomes: OutcomeShares) -> Self {
        let [mut masks, products, mut offsets] = draft.finish();
        for (mask, outcome) in masks.iter_mut().zip(outcomes.masks).filter(|(_, outcome)| !outcome.is_empty()) {
            *mask = outcome;
        }
        offsets.par_iter_mut().zip(&masks).zip(&products).for_each(|((offset, mask), product)| {
            update!(offset, mask, product, |own, mask, product| mask + product - own);
        });
        let name = Digest::of("quillmark tape", &(prss.name(), words.digest()));
        let claim = Words::default();
        let expanded = Expanded { job: prss.job(), name, words, claim, masks, products, blinders: outcomes.blinders };
        Self { shares: TapeShares(Arc::new(expanded)), offsets }
    }

    /// The shares, to prove with.
    pub fn shares(&self) -> &TapeShares {
        &self.shares
    }

    /// Gives up the right to run.
    pub fn into_shares(self) -> TapeShares {
        self.shares
    }

    pub(crate) fn spend(self) -> (TapeShares, Vec<Shares>) {
        (self.shares, self.offsets)
    }
}

impl TapeShares {
    /// The job that made the tape.
    pub fn job(&self) -> JobId {
        self.0.job
    }

    /// A public hash of the keys, the job and the corrections.
    pub fn name(&self) -> Digest {
        self.0.name
    }

    /// What a node stores of the tape.
    pub fn words(&self) -> &TapeWords {
        &self.0.words
    }

    /// The [`TapeWords::digest`] of those.
    pub fn digest(&self) -> Digest {
        self.0.words.digest()
    }

    /// See [`Tape::with_claim`].
    pub fn claim(&self) -> &Words {
        &self.0.claim
    }

    /// The masks of a gate, or of any early tensor. Those of an open gate are zeros. Other tensors have none.
    pub fn mask(&self, tensor: TensorId) -> &[Word] {
        &self.0.masks[tensor.0]
    }

    /// A gate's `sum(mask_left * mask_right)`. It is empty if the gate has no products, or carried ones.
    pub fn product(&self, gate: TensorId) -> &[Word] {
        &self.0.products[gate.0]
    }

    /// [`BLINDER_WORDS`](crate::BLINDER_WORDS) for each party, which hide its fingerprint.
    pub fn blinders(&self) -> &[Word] {
        &self.0.blinders
    }
}
