//! When each tensor's values are worked out, and when they can be let go.

use qm_circuit::{Circuit, Source, Tensor, TensorId};

/// How a tensor's values are found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Work {
    /// They are its words minus its masks.
    Unmask,
    /// Its words are zero, or are relayed, so they are minus its masks.
    Negate,
    /// They are a sum of other values.
    Sum,
}

/// Some work that is done at one go.
#[derive(Clone, Default)]
pub(super) struct Step {
    /// What is first needed in this step. Each layer reads only earlier ones.
    pub layers: Vec<Vec<(TensorId, Work)>>,
    /// By round, and within one in the order of its words.
    pub gates: Vec<TensorId>,
    /// What is last needed in this step.
    pub spent: Vec<TensorId>,
}

/// Two steps for each round. The first gives its shares, and the others wait for that, so it has only what could not be
/// done sooner. The second is done while those shares travel.
pub(super) fn plan(circuit: &Circuit) -> Vec<Step> {
    let works = works(circuit);
    let parts = |t: usize| match &circuit.tensors[t].source {
        Source::Sum(sum) if works[t] == Work::Sum => sum.terms.iter().map(|(part, _)| part.0).collect(),
        _ => Vec::new(),
    };
    let mut steps = vec![Step::default(); 2 * circuit.rounds];
    let mut needed: Vec<Option<(usize, usize)>> = vec![None; circuit.tensors.len()];
    let widen =
        |span: Option<(usize, usize)>, step| Some(span.map_or((step, step), |(a, b)| (a.min(step), b.max(step))));
    for id in circuit.gates_by_round().concat() {
        let Tensor { source: Source::Gate(gate), ready, .. } = &circuit[id] else { continue };
        let step = 2 * ready + usize::from(*ready < gate.round);
        steps[step].gates.push(id);
        for read in gate.products.iter().flat_map(|product| [product.left, product.right]).chain(gate.linear) {
            needed[read.0] = widen(needed[read.0], step);
        }
    }
    for (t, tensor) in circuit.tensors.iter().enumerate().rev() {
        let Some((first, _)) = &mut needed[t] else { continue };
        let known = if let Source::Gate(gate) = &tensor.source { gate.round + 1 } else { tensor.ready };
        if first.is_multiple_of(2) && 2 * known < *first {
            *first -= 1;
        }
        let first = *first;
        parts(t).into_iter().for_each(|part| needed[part] = widen(needed[part], first));
    }

    let mut layers = vec![0; needed.len()];
    for (t, span) in needed.iter().enumerate() {
        let Some((first, last)) = *span else { continue };
        let is_new = |&part: &usize| needed[part].is_some_and(|(step, _)| step == first);
        layers[t] = parts(t).into_iter().filter(is_new).map(|part| layers[part] + 1).max().unwrap_or(0);
        if steps[first].layers.len() == layers[t] {
            steps[first].layers.push(Vec::new());
        }
        // The state is unmasked when it comes.
        if !matches!(circuit.tensors[t].source, Source::Carry) {
            steps[first].layers[layers[t]].push((TensorId(t), works[t]));
        }
        // Zeroising can wait for the shares to have left.
        steps[last | 1].spent.push(TensorId(t));
    }
    steps
}

fn works(circuit: &Circuit) -> Vec<Work> {
    let mut works = Vec::new();
    for tensor in &circuit.tensors {
        works.push(match &tensor.source {
            Source::Gate(gate) if gate.relayed => Work::Negate,
            Source::Input | Source::Carry | Source::Gate(_) => Work::Unmask,
            Source::Bits
            | Source::Words
            | Source::Units
            | Source::Inverses(_)
            | Source::Monomials(..)
            | Source::MaskProducts(_) => Work::Negate,
            Source::Sum(sum) => {
                let parts_are_zero = sum.terms.iter().all(|(part, _)| works[part.0] == Work::Negate);
                if tensor.early && sum.constants.is_empty() && parts_are_zero { Work::Negate } else { Work::Sum }
            }
        });
    }
    works
}
