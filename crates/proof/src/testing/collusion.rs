//! What nodes can do if they all collude: run on whatever values they like, and not give up when a check fails.

use p3_field::{Field, PrimeCharacteristicRing};
use qm_circuit::clear::{Dice, evaluate};
use qm_circuit::{Circuit, Role, Source, TensorId};
use qm_mpc::{Fault, RunWords, lagrange};
use qm_primitives::{SMALL_CREW, Word, Words};

use super::Conduct;
use crate::Prover;
use crate::prover::Argued;
use crate::vector::{Ext, Vector, coordinates, elements};
use crate::verifier::Proof;

/// Changes the values of a gate. All later gates are worked out from the changed values.
pub type Tamper<'a> = &'a mut dyn FnMut(TensorId, &mut [Word]);

/// Finishes a proof, true or not, and checks no other member.
pub(super) async fn persist(prover: &mut Prover<'_>, mut argued: Argued, conduct: Conduct) -> Result<Proof, Fault> {
    let (params, mut shares) = (prover.setting.params, prover.respond(&argued).await?);
    let first: Vec<_> = argued.instance.crew.iter().take(SMALL_CREW).collect();
    let value: Ext = elements(&argued.values(&shares)).zip(lagrange(&first, Word::ZERO)).map(|(a, b)| a * b).sum();
    if conduct == Conduct::Glib
        && let Some((weights, sum)) = &mut argued.reduced.claim
    {
        *weights = Vector::combination(params.width(), &[*sum * value.inverse()], &[weights.view()]);
    }
    if conduct == Conduct::Persistent
        && let Some((weights, sum)) = &argued.reduced.claim
    {
        let bend = (*sum - value) * weights.view().get(0).inverse();
        for share in &mut shares {
            let mut words = share.to_vec();
            let planes = words.chunks_mut(params.row());
            planes.zip(coordinates(bend)).for_each(|(plane, word)| plane[params.padding()] += word);
            *share = words.into();
        }
    }
    let drawn = argued.draw(&shares, if conduct == Conduct::Idle { 0 } else { params.work_bits() });
    let shown = prover.show(&argued, &shares, drawn).await?;
    Ok(argued.into_proof(shown))
}

/// The masked words of a run on the true `masks`, with the values that `tamper` chooses.
pub(super) fn forge(
    circuit: &Circuit,
    masks: impl Fn(TensorId) -> Vec<Word>,
    public: Vec<Words>,
    (input, carry): (&[Word], &[Word]),
    tamper: Tamper,
) -> RunWords {
    let values = |wanted: fn(&Source) -> bool| {
        let tensors = (0..circuit.tensors.len()).map(TensorId).filter(|&id| wanted(&circuit[id].source));
        tensors.flat_map(&masks).map(|mask| -mask).collect::<Vec<_>>().into_iter()
    };
    let (bits, units) =
        (values(|source| matches!(source, Source::Bits)), values(|source| matches!(source, Source::Units)));
    let words = values(|source| matches!(source, Source::Words));
    let mut run = evaluate(circuit, public, input, carry, &mut TapeDice { bits, words, units, tamper });
    let state = || circuit.gates().filter(|(_, gate)| gate.role == Role::State).map(|(id, _)| id);
    let excess = circuit.state_excess(&Vec::from_iter(state().flat_map(&masks)));
    let mut left = run.state.iter().zip(excess).map(|(&value, excess)| value + excess);
    state().for_each(|id| run.values[id.0] = left.by_ref().take(circuit[id].len).collect());
    let words = |id: TensorId| run.values[id.0].iter().zip(masks(id)).map(|(&value, mask)| value + mask);
    let rounds = circuit.gates_by_round().into_iter().map(|gates| Words::from_iter(gates.into_iter().flat_map(words)));
    RunWords::new(circuit, rounds.collect()).expect("the circuit's own lengths")
}

/// Throws what the tape holds.
struct TapeDice<'a> {
    bits: std::vec::IntoIter<Word>,
    words: std::vec::IntoIter<Word>,
    units: std::vec::IntoIter<Word>,
    tamper: Tamper<'a>,
}

impl Dice for TapeDice<'_> {
    fn bit(&mut self) -> bool {
        self.bits.next() == Some(Word::ONE)
    }

    fn word(&mut self) -> Word {
        self.words.next().unwrap_or(Word::ZERO)
    }

    fn unit(&mut self) -> Word {
        self.units.next().unwrap_or(Word::ONE)
    }

    fn tamper(&mut self, gate: TensorId, values: &mut [Word]) {
        (self.tamper)(gate, values);
    }
}
