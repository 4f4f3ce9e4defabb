//! Fingerprinting a circuit.
//!
//! Real orders leave most wires at zero, where a wrong coefficient would not show. So each gate's values are hashed and
//! then replaced by random words. Every gate is then a polynomial of degree two evaluated at a random point, and by the
//! Schwartz-Zippel lemma two different ones agree there with a chance of about 2^-30.

use std::sync::Arc;

use qm_circuit::clear::{Dice, evaluate};
use qm_circuit::{Circuit, TensorId};
use qm_ledger::{Attempt, Ledger};
use qm_mpc::hash_words;
use qm_primitives::{Digest, MODULUS, Word};
use qm_protocol::{Roster, Venue};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ledger::Sample;
use crate::{Answers, FULL_SIZE};

struct Scrambler {
    stream: ChaCha8Rng,
    gates: Vec<Digest>,
}

impl Scrambler {
    fn words(&mut self, len: usize) -> Vec<Word> {
        (0..len).map(|_| self.word()).collect()
    }
}

impl Dice for Scrambler {
    fn bit(&mut self) -> bool {
        self.stream.next_u32() & 1 == 1
    }

    fn word(&mut self) -> Word {
        Word::new(self.stream.next_u32() % MODULUS)
    }

    fn unit(&mut self) -> Word {
        Word::new(1 + self.stream.next_u32() % (MODULUS - 1))
    }

    fn tamper(&mut self, _: TensorId, values: &mut [Word]) {
        self.gates.push(hash_words(values));
        values.fill_with(|| self.word());
    }
}

pub(crate) fn answer(sample: &Sample, answers: &mut Answers) {
    answers.add(
        "circuit",
        &fingerprint(&sample.venue, sample.venue.circuit(), &sample.attempt, sample.result.claim.lottery),
    );
}

/// The sample's makers and transfers may name assets that `venue` lacks, so they are left out.
pub(crate) fn answer_at_full_size(venue: &Arc<Venue>, sample: &Sample, answers: &mut Answers) {
    let opening = Ledger::new(venue.clone());
    let attempt = Attempt {
        roster: Roster { makers: 0, ..sample.attempt.roster.common(opening.roster()) },
        parent: opening.hidden_state().clone(),
        transfers: Vec::new(),
        set_aside: Vec::new(),
        panels: venue.genesis.panels.clone().into(),
        ..Attempt::clone(&sample.attempt)
    };
    for circuit in [venue.circuit()].into_iter().chain(venue.first_circuit()) {
        answers.add(FULL_SIZE, &fingerprint(venue, circuit, &attempt, sample.result.claim.lottery));
    }
    answers.add(FULL_SIZE, &hash_words(&venue.opening_state()));
}

fn fingerprint(venue: &Venue, circuit: &Circuit, attempt: &Attempt, lottery: Digest) -> Option<Vec<Digest>> {
    let inputs = attempt.inputs(venue, lottery).ok()?;
    let mut dice = Scrambler { stream: ChaCha8Rng::from_seed([0; 32]), gates: Vec::new() };
    let (input, carry) = (dice.words(inputs.packets.len()), dice.words(circuit.carry_len()));
    evaluate(circuit, inputs.public, &input, &carry, &mut dice);
    Some(dice.gates)
}
