//! Adding a [relayed](qm_circuit::Gate::relayed) wire's words to the gates that were opened without them.
//!
//! Those words are public, so this takes no message, and shows nobody anything new.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Known, Source, TensorId, kernel};
use qm_primitives::{Digest, Word, Words};

use super::evaluate::Evaluation;
use crate::{Opening, hash_words};

/// A round's masked words and their hash, from what its shares opened to.
pub(super) fn complete(circuit: &Circuit, run: &Evaluation, round: usize, opening: Opening) -> (Words, Digest) {
    let words_of = |gate: TensorId| match run.words().range_in(round, gate) {
        Some(range) => &opening.words[range],
        None => run.words().of(gate),
    };
    let missing = circuit.gates().filter_map(|(id, gate)| {
        Some((run.words().range_in(round, id)?, image(circuit, run, gate.linear?, &words_of)?))
    });
    let missing = Vec::from_iter(missing);
    if missing.is_empty() {
        return (opening.words, opening.digest);
    }
    let mut words = opening.words.into_vec();
    missing.into_iter().for_each(|(range, image)| kernel::add_scaled(Word::ONE, &image, &mut words[range]));
    let digest = hash_words(&words);
    (words.into(), digest)
}

/// What the words of relayed wires add to a tensor, if it reads any.
fn image<'a>(
    circuit: &Circuit,
    known: &dyn Known,
    id: TensorId,
    words_of: &impl Fn(TensorId) -> &'a [Word],
) -> Option<Vec<Word>> {
    match &circuit[id].source {
        Source::Gate(gate) if gate.relayed => Some(words_of(id).to_vec()),
        Source::Sum(sum) if !circuit[id].early => sum.terms.iter().fold(None, |out, (term, map)| {
            let Some(words) = image(circuit, known, *term, words_of) else { return out };
            let mut out = out.unwrap_or_else(|| Word::zero_vec(circuit[id].len));
            map.add_image(known, &words, &mut out);
            Some(out)
        }),
        _ => None,
    }
}
