//! Where each of a circuit's secrets is in the committed blocks.
//!
//! | block | holds |
//! | --- | --- |
//! | masks | the mask of each tensor that the tape makes, each gate's product of masks, and the fingerprints' masks |
//! | state masks | the masks of the state |
//! | pads | every sender's pads |
//! | words | the masked words of the [`Role::Wire`] gates |
//! | state words | the masked words of the state |
//!
//! The masks are followed by the pads of the tape's sumcheck, and the other two secret blocks by a [tag](crate::tag)'s blinder.
//!
//! The state has blocks of its own, so that the link to the next slot opens few rows. An open gate's mask is in no
//! block, and neither is a random tensor's word: the rules take them to be zero, so nobody can choose them.

use std::ops::Range;

use qm_circuit::{Circuit, Role, Source};

use crate::vector::DEGREE;

/// Where one tensor is.
#[derive(Clone, Default, Hash)]
pub struct Places {
    /// Its masks, in the block of masks.
    pub mask: Option<Range<usize>>,
    /// Its products of masks, in the block of masks.
    pub product: Option<Range<usize>>,
    /// Its words, in the block of words.
    pub word: Option<Range<usize>>,
    /// Its masks and words, in the two blocks of the state.
    pub state: Option<Range<usize>>,
    /// Its words, among the opened words that a slot proof carries.
    pub opened: Option<Range<usize>>,
    /// Its words, among the outcomes that the ledger carries.
    pub outcome: Option<Range<usize>>,
}

/// Where every tensor is, and how long each list is.
#[derive(Default, Hash)]
pub struct Layout {
    pub places: Vec<Places>,
    /// In the block of masks: four words for each party.
    pub fingerprint_masks: Range<usize>,
    pub masks: usize,
    pub words: usize,
    pub state: usize,
    /// The words of the state that a run starts from.
    pub carry: usize,
    pub pads: usize,
    pub opened: usize,
    pub outcomes: usize,
}

impl Layout {
    pub fn of(circuit: &Circuit) -> Self {
        let mut all = Self { pads: circuit.input_len(), carry: circuit.carry_len(), ..Self::default() };
        all.places.reserve_exact(circuit.tensors.len());
        for tensor in &circuit.tensors {
            let take = |list: &mut usize| {
                *list += tensor.len;
                Some(*list - tensor.len..*list)
            };
            let mut at = Places::default();
            match &tensor.source {
                Source::Bits
                | Source::Words
                | Source::Units
                | Source::Inverses(_)
                | Source::Monomials(..)
                | Source::MaskProducts(_) => at.mask = take(&mut all.masks),
                Source::Input | Source::Carry | Source::Sum(_) => {}
                Source::Gate(gate) => {
                    match gate.role {
                        Role::Wire => (at.mask, at.word) = (take(&mut all.masks), take(&mut all.words)),
                        Role::State => at.state = take(&mut all.state),
                        Role::Open => at.opened = take(&mut all.opened),
                        Role::Outcome { .. } => (at.mask, at.outcome) = (take(&mut all.masks), take(&mut all.outcomes)),
                    }
                    if gate.multiplies_masks() {
                        at.product = take(&mut all.masks);
                    }
                }
            }
            all.places.push(at);
        }
        all.fingerprint_masks = all.masks..all.masks + DEGREE * circuit.parties;
        all.masks = all.fingerprint_masks.end;
        all
    }

    /// The words that one node commits to for one tape.
    pub fn tape_words(&self) -> usize {
        self.masks + self.state
    }
}
