//! The factors of a circuit's products, worked out from the committed words.

use std::borrow::Cow;

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, Known, Source, TensorId};
use qm_primitives::Word;

/// Which half of a secret is wanted. Public addends move the word and not the mask.
#[derive(Clone, Copy, PartialEq)]
pub enum Half {
    Word,
    Mask,
    /// The masks, with those of the factors that only the tape's rules have.
    TapeMask,
}

/// The words, or a node's shares of the masks, of every factor and of all that it is a sum of.
pub struct Wires<'a>(Vec<Cow<'a, [Word]>>);

impl<'a> Wires<'a> {
    /// `stored` gives each tensor that is not a sum, or `None` if it is all zeros.
    pub fn new(
        circuit: &Circuit,
        known: &dyn Known,
        half: Half,
        stored: impl Fn(TensorId) -> Option<&'a [Word]>,
    ) -> Self {
        let mut wires: Vec<Cow<[Word]>> = Vec::new();
        for (id, (tensor, needed)) in circuit.tensors.iter().zip(needed(circuit, half == Half::TapeMask)).enumerate() {
            let wire = match &tensor.source {
                _ if !needed => Cow::default(),
                Source::Sum(sum) => {
                    let mut out = Word::zero_vec(tensor.len);
                    sum.terms.iter().for_each(|(term, map)| map.add_image(known, &wires[term.0], &mut out));
                    if half == Half::Word {
                        sum.constants.iter().for_each(|constant| constant.add_to(known, &mut out));
                    }
                    out.into()
                }
                _ => stored(TensorId(id)).map_or_else(|| Word::zero_vec(tensor.len).into(), Cow::from),
            };
            wires.push(wire);
        }
        Self(wires)
    }

    pub fn of(&self, tensor: TensorId) -> &[Word] {
        &self.0[tensor.0]
    }
}

/// The two factors in the rule of a tensor that the tape alone makes.
pub fn pointwise_factors(id: TensorId, source: &Source) -> Option<[TensorId; 2]> {
    match *source {
        Source::Bits => Some([id, id]),
        Source::Inverses(units) => Some([id, units]),
        Source::Monomials(a, b) => Some([a, b]),
        _ => None,
    }
}

fn needed(circuit: &Circuit, with_tape: bool) -> Vec<bool> {
    let mut needed = vec![false; circuit.tensors.len()];
    for (id, tensor) in circuit.tensors.iter().enumerate().rev() {
        let reads = match &tensor.source {
            Source::Gate(gate) => gate.products.iter().flat_map(|product| [product.left, product.right]).collect(),
            Source::Sum(sum) if needed[id] => sum.terms.iter().map(|(term, _)| *term).collect(),
            source if with_tape => pointwise_factors(TensorId(id), source).map_or(Vec::new(), Vec::from),
            _ => Vec::new(),
        };
        reads.into_iter().for_each(|read| needed[read.0] = true);
    }
    needed
}
