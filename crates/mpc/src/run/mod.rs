//! Running a circuit on a tape.
//!
//! Each round opens the masked words of its gates. With `W` for a masked word and `M` for a mask, a gate's is
//!
//! ```text
//! M + product + sum(W_left * (W_right - M_right) - M_left * W_right) + linear
//! ```
//!
//! Every `W` is public, so this is linear in a node's shares, and any three nodes can open it.
//!
//! As written it takes two matrix products. With `V = W - M`, a node's own shares satisfy
//!
//! ```text
//! W_left * (W_right - M_right) - M_left * W_right = V_left * V_right - M_left * M_right
//! ```
//!
//! and the last term is known before the slot. So the tape comes with an **offset** for each gate,
//! `M + product - sum(M_left * M_right)`, and the trader waits for one product only.
//!
//! A carried product has no `product`, as that comes with the carry, in `linear`. Its masks are multiplied in the run.
//!
//! The first rounds do not read the parent state, so a run may begin while its parent is under way. The state enters the
//! transcript before the first share that follows from it, in the same round whenever it came.

mod evaluate;
mod graph;
mod plan;
mod relayed;
mod words;

use evaluate::Evaluation;
use qm_circuit::{Circuit, Source};
use qm_primitives::{Digest, Word, Words};
pub use words::RunWords;

use crate::{Fault, Link, Tape, TapeShares, hash_words};

/// What a run starts from, besides its tape.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    /// The masked words of the parent state. If they are not known yet, the run goes as far as it can, and waits for
    /// [`Session::give_state`](crate::Session::give_state).
    pub state: Option<&'a [Word]>,
    /// This node's [`carry_masks`](crate::carry_masks) on the parent's tape. For the opening balances they are zeros.
    pub state_masks: &'a [Word],
    /// Every sender's packet, in order.
    pub packets: &'a [Word],
    /// This node's [shares of their pads](crate::Accounts::pad_shares).
    pub pads: &'a [Word],
    /// The circuit's public inputs.
    pub public: &'a [Words],
    /// In a rerun, the digests that the ledger has for the rounds. A round that differs ends the run before anything
    /// follows from it, so a rerun is never a second transcript.
    pub rerun: Option<&'a [Digest]>,
}

opaque_debug!(Inputs<'_>);

/// A finished run.
#[derive(Debug)]
pub struct Run {
    /// The masked words of every gate.
    pub words: RunWords,
    /// The [`hash_words`] of each round.
    pub digests: Vec<Digest>,
    /// That of the state that it started from.
    pub parent: Digest,
    /// The tape, which is now good only for the proof.
    pub tape: TapeShares,
}

impl Inputs<'_> {
    fn fit(&self, circuit: &Circuit) -> bool {
        let lens_fit = circuit.tensors.iter().all(|tensor| match tensor.source {
            Source::Input => self.packets.len() == tensor.len && self.pads.len() == tensor.len,
            Source::Carry => self.state_masks.len() == tensor.len,
            _ => true,
        });
        lens_fit && self.rerun.is_none_or(|digests| digests.len() == circuit.rounds)
    }

    fn digests(&self) -> Vec<Digest> {
        [self.packets].into_iter().chain(self.public.iter().map(|words| &**words)).map(hash_words).collect()
    }
}

/// Runs the circuit.
///
/// A vouched crew's words are right. A whole crew's are those that all its members confirmed, and only the slot proof
/// shows whether they are right.
pub async fn run(link: &mut Link, circuit: &Circuit, tape: Tape, inputs: Inputs<'_>) -> Result<Run, Fault> {
    run_watched(link, circuit, tape, inputs, |_| {}).await
}

/// The same as [`run`], and shows `watch` the words so far after each round.
pub async fn run_watched(
    link: &mut Link,
    circuit: &Circuit,
    tape: Tape,
    inputs: Inputs<'_>,
    mut watch: impl FnMut(&RunWords),
) -> Result<Run, Fault> {
    if !inputs.fit(circuit) {
        return Err(Fault::Unfit("the inputs are for another circuit"));
    }
    let (tape, offsets) = tape.spend();
    link.absorb(&("run", tape.name(), inputs.digests()));
    if let Some(state) = inputs.state {
        link.has_state(hash_words(state));
    }
    let (mut evaluation, mut digests) = (Evaluation::new(circuit, &tape, offsets, inputs), Vec::new());
    let mut parent = Digest::default();
    for round in 0..circuit.rounds {
        if round == circuit.carry_round() {
            let given;
            (parent, given) = link.absorb_state().await?;
            let state = inputs.state.unwrap_or(&given);
            if state.len() != inputs.state_masks.len() {
                return Err(Fault::Unfit("the state is for another circuit"));
            }
            evaluation.take_state(state);
        }
        link.offer(evaluation.shares(round)).await?;
        evaluation.work_ahead(round, link).await;
        let (words, digest) = relayed::complete(circuit, &evaluation, round, link.opening().await?);
        if inputs.rerun.is_some_and(|digests| digests[round] != digest) {
            return Err(link.spoilt());
        }
        digests.push(digest);
        evaluation.take_opened(words);
        watch(evaluation.words());
    }
    // Each member completed the relayed words for itself. A whole crew must confirm those too, or one that computes
    // wrongly would only vote for another result, and nobody would say that the run was spoilt.
    link.absorb(&digests);
    Ok(Run { words: evaluation.finish(), digests, parent, tape })
}
