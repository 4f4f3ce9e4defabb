//! Trap 2. Adds errors to the wires of a run, and keeps every word that is then opened, in the hope that one leans
//! with a secret.
//!
//! Changing its messages would only put its own core out of step, so like [`tampered`](super::tampered) it runs another
//! program. A triple goes along with that until the proof.

use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Constant, Known, Role, Source};
use qm_primitives::Word;
use qm_protocol::{Message, Peer, Venue};

use super::{Adversary, Scene, Sent};

#[derive(Debug)]
struct Error(Word);

impl Constant for Error {
    fn add_to(&self, _: &dyn Known, out: &mut [Word]) {
        out.iter_mut().for_each(|word| *word += self.0);
    }
}

/// The venue as it sees it: every third wire with a linear term is off, by one and minus one in turn, so that errors
/// have a chance to cancel.
pub(crate) fn tilted(venue: &Venue) -> Circuit {
    let mut circuit = venue.matching.circuit();
    let terms = circuit.gates().filter(|(_, gate)| gate.role == Role::Wire).filter_map(|(_, gate)| gate.linear);
    for (term, error) in Vec::from_iter(terms.step_by(3).zip([Word::ONE, Word::NEG_ONE].into_iter().cycle())) {
        if let Source::Sum(sum) = &mut circuit.tensors[term.0].source {
            sum.constants.push(Arc::new(Error(error)));
        }
    }
    circuit
}

pub struct Tilter;

impl Adversary for Tilter {
    fn hear(&mut self, scene: &Scene<'_>, from: Peer, message: &Message) {
        scene.keep_heard(from, message);
    }

    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        scene.keep_sent(sent);
    }
}
