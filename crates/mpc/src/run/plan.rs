//! When each tensor's values are worked out, and when they can be let go.

use qm_circuit::{Circuit, Gate, Source, Tensor, TensorId};

use super::graph::Graph;

/// So many terms of a product take about as long as reading one word.
const TERMS_A_WORD: usize = 8;

/// How a tensor's negated values are found.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Work {
    /// They are its masks minus its words.
    Unmask,
    /// Its words are zero, or are relayed, so they are its masks.
    None,
    /// They are a sum of others.
    Sum,
}

/// What one thread takes on at a time.
#[derive(Clone, Copy)]
pub(super) enum Task {
    /// A tensor's negated values.
    Values(TensorId),
    /// The shares of the gate at this place among its step's.
    Shares(usize),
}

/// Some work that is done at one go.
#[derive(Default)]
pub(super) struct Step {
    /// The values that are first needed in this step, and its gates.
    pub tasks: Graph<Task>,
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
    let mut steps = Vec::from_iter((0..2 * circuit.rounds).map(|_| Step::default()));
    let mut needed: Vec<Option<(usize, usize)>> = vec![None; circuit.tensors.len()];
    let widen =
        |span: Option<(usize, usize)>, step| Some(span.map_or((step, step), |(a, b)| (a.min(step), b.max(step))));
    for id in circuit.gates_by_round().concat() {
        let Tensor { source: Source::Gate(gate), ready, .. } = &circuit[id] else { continue };
        let step = 2 * ready + usize::from(*ready < gate.round);
        steps[step].gates.push(id);
        for read in reads(gate) {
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

    // By tensor: the step and the task that work it out.
    let mut makers: Vec<Option<(usize, usize)>> = vec![None; needed.len()];
    let task_in = |step, maker: Option<(usize, usize)>| maker.filter(|maker| maker.0 == step).map(|maker| maker.1);
    for (t, (span, tensor)) in needed.iter().zip(&circuit.tensors).enumerate() {
        let Some((first, last)) = span.filter(|_| works[t] != Work::None) else { continue };
        // The state is unmasked when it comes.
        if !matches!(tensor.source, Source::Carry) {
            let words = tensor.len * (2 + parts(t).len());
            let parts = parts(t).into_iter().filter_map(|part| task_in(first, makers[part]));
            makers[t] = Some((first, steps[first].tasks.push(Task::Values(TensorId(t)), words, parts)));
        }
        // Zeroising can wait for the shares to have left.
        steps[last | 1].spent.push(TensorId(t));
    }
    for (number, Step { tasks, gates, .. }) in steps.iter_mut().enumerate() {
        for (place, &id) in gates.iter().enumerate() {
            let Tensor { source: Source::Gate(gate), len, .. } = &circuit[id] else { continue };
            let terms = len * gate.products.iter().map(|product| product.inner).sum::<usize>();
            let words = len + terms / TERMS_A_WORD + reads(gate).map(|read| circuit[read].len).sum::<usize>();
            tasks.push(Task::Shares(place), words, reads(gate).filter_map(|read| task_in(number, makers[read.0])));
        }
    }
    steps
}

fn reads(gate: &Gate) -> impl Iterator<Item = TensorId> {
    gate.products.iter().flat_map(|product| [product.left, product.right]).chain(gate.linear)
}

fn works(circuit: &Circuit) -> Vec<Work> {
    let mut works = Vec::new();
    for tensor in &circuit.tensors {
        works.push(match &tensor.source {
            Source::Gate(gate) if gate.relayed => Work::None,
            Source::Input | Source::Carry | Source::Gate(_) => Work::Unmask,
            Source::Bits
            | Source::Words
            | Source::Units
            | Source::Inverses(_)
            | Source::Monomials(..)
            | Source::MaskProducts(_) => Work::None,
            Source::Sum(sum) => {
                let parts_are_zero = sum.terms.iter().all(|(part, _)| works[part.0] == Work::None);
                if tensor.early && sum.constants.is_empty() && parts_are_zero { Work::None } else { Work::Sum }
            }
        });
    }
    works
}
