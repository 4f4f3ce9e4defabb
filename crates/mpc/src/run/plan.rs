//! When each tensor's values are worked out, and when they can be let go.

use qm_circuit::{Circuit, Source, TensorId};

/// How a tensor's values are found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Work {
    /// They are its words minus its masks.
    Unmask,
    /// Its words are zero, so they are minus its masks.
    Negate,
    /// They are a sum of other values.
    Sum,
}

/// The work for one round.
#[derive(Clone, Default)]
pub(super) struct Step {
    /// What is first needed in this round. Each layer reads only earlier ones.
    pub layers: Vec<Vec<(TensorId, Work)>>,
    pub gates: Vec<TensorId>,
    /// What is last needed in this round.
    pub spent: Vec<TensorId>,
}

/// Puts each tensor off until the first round that needs it, since a sum may read words that are opened just before.
pub(super) fn plan(circuit: &Circuit) -> Vec<Step> {
    let works = works(circuit);
    let parts = |t: usize| match &circuit.tensors[t].source {
        Source::Sum(sum) if works[t] == Work::Sum => sum.terms.iter().map(|(part, _)| part.0).collect(),
        _ => Vec::new(),
    };
    let mut steps = vec![Step::default(); circuit.rounds];
    let mut needed: Vec<Option<(usize, usize)>> = vec![None; circuit.tensors.len()];
    let widen =
        |span: Option<(usize, usize)>, round| Some(span.map_or((round, round), |(a, b)| (a.min(round), b.max(round))));
    for (id, gate) in circuit.gates() {
        steps[gate.round].gates.push(id);
        for read in gate.products.iter().flat_map(|product| [product.left, product.right]).chain(gate.linear) {
            needed[read.0] = widen(needed[read.0], gate.round);
        }
    }
    for t in (0..needed.len()).rev() {
        if let Some((first, _)) = needed[t] {
            parts(t).into_iter().for_each(|part| needed[part] = widen(needed[part], first));
        }
    }

    let mut layers = vec![0; needed.len()];
    for (t, span) in needed.iter().enumerate() {
        let Some((first, last)) = *span else { continue };
        let is_new = |&part: &usize| needed[part].is_some_and(|(round, _)| round == first);
        layers[t] = parts(t).into_iter().filter(is_new).map(|part| layers[part] + 1).max().unwrap_or(0);
        if steps[first].layers.len() == layers[t] {
            steps[first].layers.push(Vec::new());
        }
        steps[first].layers[layers[t]].push((TensorId(t), works[t]));
        steps[last].spent.push(TensorId(t));
    }
    steps
}

fn works(circuit: &Circuit) -> Vec<Work> {
    let mut works = Vec::new();
    for tensor in &circuit.tensors {
        works.push(match &tensor.source {
            Source::Input | Source::Carry | Source::Gate(_) => Work::Unmask,
            Source::Bits | Source::Units | Source::Inverses(_) | Source::Monomials(..) => Work::Negate,
            Source::Sum(sum) => {
                let parts_are_zero = sum.terms.iter().all(|(part, _)| works[part.0] == Work::Negate);
                if tensor.early && sum.constants.is_empty() && parts_are_zero { Work::Negate } else { Work::Sum }
            }
        });
    }
    works
}
