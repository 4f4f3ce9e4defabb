//! Slices, transposes, repeats, sums and padding, all as nested loops with strides.

use std::cmp::Reverse;

use qm_primitives::Word;

use super::PARALLEL_WORDS;
use crate::{Constant, Known, Map, kernel};

/// An innermost loop that is shorter than this is not worth setting up.
const SHORT_LOOP: usize = 8;

/// One loop: how often it runs, and how far it moves in the source and in the target each time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Step {
    pub count: usize,
    pub from: usize,
    pub to: usize,
}

/// `out[to + sum(i * step.to)] += coefficient * x[from + sum(i * step.from)]`, with one `i` for each step.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    coefficient: Word,
    from: usize,
    to: usize,
    steps: Vec<Step>,
}

impl Block {
    /// Orders the loops so that the target is written from front to back, and joins those that run on.
    pub fn new(coefficient: Word, from: usize, to: usize, mut loops: Vec<Step>) -> Self {
        loops.retain(|step| step.count != 1);
        // A loop that stays in one place of the target goes where the source's order would put it.
        loops.sort_by_key(|step| Reverse(if step.to == 0 { (step.from, 0) } else { (step.to, 1) }));
        let mut steps = Vec::<Step>::new();
        for step in loops {
            match steps.last_mut() {
                Some(outer) if (outer.from, outer.to) == (step.count * step.from, step.count * step.to) => {
                    *outer = Step { count: outer.count * step.count, ..step };
                }
                _ => steps.push(step),
            }
        }
        if steps.last().is_some_and(|last| last.count < SHORT_LOOP)
            && let Some(long) = steps.iter().rposition(|step| step.count >= SHORT_LOOP)
        {
            steps[long..].rotate_left(1);
        }
        Self { coefficient, from, to, steps }
    }

    fn transposed(&self) -> Self {
        let steps = self.steps.iter().map(|step| Step { count: step.count, from: step.to, to: step.from });
        Self::new(self.coefficient, self.to, self.from, steps.collect())
    }

    fn add(&self, x: &[Word], out: &mut [Word]) {
        add_parallel(self.coefficient, &self.steps, &x[self.from..], &mut out[self.to..]);
    }
}

fn add_parallel(coefficient: Word, steps: &[Step], x: &[Word], out: &mut [Word]) {
    if let [outer, inner @ ..] = steps
        && steps.iter().map(|step| step.count).product::<usize>() > PARALLEL_WORDS
        && inner.iter().map(|step| (step.count - 1) * step.to).sum::<usize>() < outer.to
    {
        let half = outer.count / 2;
        let part = |count: usize| -> Vec<Step> {
            (count > 1).then_some(Step { count, ..*outer }).into_iter().chain(inner.iter().copied()).collect()
        };
        let (front, back) = out.split_at_mut(half * outer.to);
        rayon::join(
            || add_parallel(coefficient, &part(half), x, front),
            || add_parallel(coefficient, &part(outer.count - half), &x[half * outer.from..], back),
        );
    } else {
        add_serial(coefficient, steps, x, out);
    }
}

fn add_serial(coefficient: Word, steps: &[Step], x: &[Word], out: &mut [Word]) {
    match steps {
        [] => out[0] += coefficient * x[0],
        [step] => add_line(coefficient, *step, x, out),
        [outer, step] => {
            (0..outer.count).for_each(|i| add_line(coefficient, *step, &x[i * outer.from..], &mut out[i * outer.to..]));
        }
        [outer, inner @ ..] => {
            (0..outer.count)
                .for_each(|i| add_serial(coefficient, inner, &x[i * outer.from..], &mut out[i * outer.to..]));
        }
    }
}

#[inline(always)]
fn add_line(coefficient: Word, Step { count, from, to }: Step, x: &[Word], out: &mut [Word]) {
    match (from, to) {
        (1, 1) => kernel::add_scaled(coefficient, &x[..count], &mut out[..count]),
        (0, 1) => {
            let word = coefficient * x[0];
            out[..count].iter_mut().for_each(|out| *out += word);
        }
        (1, 0) => out[0] += coefficient * kernel::reduce(x[..count].iter().map(|&x| kernel::wide(x)).sum()),
        _ if coefficient == Word::new(1) => (0..count).for_each(|i| out[i * to] += x[i * from]),
        _ => (0..count).for_each(|i| out[i * to] += coefficient * x[i * from]),
    }
}

/// A sum of blocks. As a constant, it is their image of the single word one.
#[derive(Debug)]
pub(crate) struct Strided {
    forward: Vec<Block>,
    backward: Vec<Block>,
}

impl Strided {
    pub fn new(forward: Vec<Block>) -> Self {
        Self { backward: forward.iter().map(Block::transposed).collect(), forward }
    }
}

impl Map for Strided {
    fn is_fixed(&self) -> bool {
        true
    }

    fn add_image(&self, _: &dyn Known, x: &[Word], out: &mut [Word]) {
        self.forward.iter().for_each(|block| block.add(x, out));
    }

    fn add_transposed(&self, _: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.backward.iter().for_each(|block| block.add(weights, out));
    }
}

impl Constant for Strided {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        self.add_image(known, &[Word::new(1)], out);
    }
}
