//! The masked words of a circuit's factors, worked out from those of its gates.

use std::borrow::Cow;

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Known, Source, TensorId};
use qm_mpc::RunWords;
use qm_primitives::Word;

/// The words of every factor, and of all that it is a sum of.
pub struct Wires<'a>(Vec<Cow<'a, [Word]>>);

impl<'a> Wires<'a> {
    pub fn new(circuit: &Circuit, known: &dyn Known, run: &'a RunWords, carry: &'a [Word]) -> Self {
        let mut wires = Self(Vec::new());
        for (id, (tensor, needed)) in circuit.tensors.iter().zip(needed(circuit)).enumerate() {
            wires.0.push(match &tensor.source {
                _ if !needed => Cow::default(),
                Source::Sum(sum) => sum.affine(tensor.len, known, |term| wires.of(term)).into(),
                Source::Gate(_) => run.of(TensorId(id)).into(),
                Source::Carry => carry.into(),
                // Other factors are early, so what is left was made with the tape.
                _ => Word::zero_vec(tensor.len).into(),
            });
        }
        wires
    }

    pub fn of(&self, tensor: TensorId) -> &[Word] {
        &self.0[tensor.0]
    }
}

fn needed(circuit: &Circuit) -> Vec<bool> {
    let mut needed = vec![false; circuit.tensors.len()];
    for product in circuit.gates().flat_map(|(_, gate)| &gate.products) {
        (needed[product.left.0], needed[product.right.0]) = (true, true);
    }
    for (id, tensor) in circuit.tensors.iter().enumerate().rev() {
        if let (Source::Sum(sum), true) = (&tensor.source, needed[id]) {
            sum.terms.iter().for_each(|(term, _)| needed[term.0] = true);
        }
    }
    needed
}
