//! Slices, transposes, repeats, sums and padding, all as nested loops with strides.

use std::cmp::Reverse;

use p3_field::{PackedValue, PrimeCharacteristicRing};
use qm_primitives::Word;
use qm_primitives::vectors::{LINE_WORDS, prefetch};

use super::sideways::Sideways;
use super::{PARALLEL_WORDS, ROWS_AHEAD};
use crate::lanes::{Packed, WIDTH, add_vector, columns_at, padded_vector, vector_at};
use crate::{Constant, Known, Map, kernel};

/// An innermost loop that is shorter than this is not worth setting up.
const SHORT_LOOP: usize = 8;
/// A transposition finishes this many rows of its source before it goes on, so that they stay in the cache.
const BAND: usize = 128;
/// About so many words of a matrix stay in the first-level cache while its columns are visited.
const BAND_WORDS: usize = 4096;

/// One loop: how often it runs, and how far it moves in the source and in the target each time.
#[derive(Clone, Copy, Debug, PartialEq)]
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
        // In a transposition, the loop that reads on goes next to the one that writes on.
        if let [outer @ .., Step { to: 1, from: 2.., .. }] = &mut steps[..]
            && let Some(reading) = outer.iter().position(|step| step.from == 1 && step.count >= SHORT_LOOP)
        {
            outer[reading..].rotate_left(1);
        }
        Self { coefficient, from, to, steps }
    }

    fn transposed(&self) -> Self {
        let steps = self.steps.iter().map(|step| Step { count: step.count, from: step.to, to: step.from });
        Self::new(self.coefficient, self.to, self.from, steps.collect())
    }

    pub(super) fn steps(&self) -> &[Step] {
        &self.steps
    }

    pub(super) fn terms(&self) -> usize {
        self.steps.iter().map(|step| step.count).product()
    }

    /// Roughly the instructions that [`Self::add`] takes.
    pub(super) fn cost(&self) -> usize {
        let (each_line, each_vector) = match self.steps[..] {
            [.., Step { from: 1, count: 4.., .. }, Step { from: 2.., to: 1, count: SHORT_LOOP.. }] => (0, 18),
            [.., Step { from: 0 | 1, to: 0 | 1, .. }] => (30, 6),
            _ => (80, 5 * WIDTH),
        };
        let line = self.steps.last().map_or(1, |step| step.count);
        self.terms() / line * (each_line + each_vector * line.div_ceil(WIDTH))
    }

    /// Each term's coefficient, source and target, in the first turn of one of its loops.
    pub(super) fn pattern(&self, along: Step) -> Vec<(Word, usize, usize)> {
        let skipped = self.steps.iter().position(|&step| step == along);
        let others = self.steps.iter().enumerate().filter(|&(at, _)| Some(at) != skipped);
        others.fold(vec![(self.coefficient, self.from, self.to)], |terms, (_, step)| {
            let turn = |i| terms.iter().map(move |&(it, from, to)| (it, from + i * step.from, to + i * step.to));
            (0..step.count).flat_map(turn).collect()
        })
    }

    /// The innermost loop, if it skips words and the block is too small for several threads.
    fn column(&self) -> Option<Step> {
        let is_small = self.terms() <= PARALLEL_WORDS;
        self.steps.last().copied().filter(|last| is_small && last.from.max(last.to) > 1)
    }

    fn add(&self, x: &[Word], out: &mut [Word]) {
        add_parallel(self.coefficient, &self.steps, &x[self.from..], &mut out[self.to..]);
    }
}

fn add_parallel(coefficient: Word, steps: &[Step], x: &[Word], out: &mut [Word]) {
    if let [outer, inner @ ..] = steps
        && steps.iter().map(|step| step.count).product::<usize>() > PARALLEL_WORDS
        && inner.iter().map(|step| (step.count - 1) * step.to).sum::<usize>() < outer.to
        // Each part of a transposition reads a strip of the source, which must not be too narrow.
        && (outer.from != 1 || outer.count >= 2 * BAND)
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
        [outer @ Step { from: 1, count: 4.., .. }, step @ Step { from: 2.., to: 1, count: SHORT_LOOP.. }] => {
            add_transposition(coefficient, *outer, *step, x, out);
        }
        [outer, Step { from: 1, to: 1, count }] => add_rows(coefficient, *outer, *count, x, out),
        [outer, step] => {
            (0..outer.count).for_each(|i| add_line(coefficient, *step, &x[i * outer.from..], &mut out[i * outer.to..]));
        }
        [outer, inner @ ..] => {
            (0..outer.count)
                .for_each(|i| add_serial(coefficient, inner, &x[i * outer.from..], &mut out[i * outer.to..]));
        }
    }
}

/// `out[i * outer.to + j] += coefficient * x[i + j * step.from]`, a square at a time.
fn add_transposition(coefficient: Word, outer: Step, step: Step, x: &[Word], out: &mut [Word]) {
    for band in (0..step.count).step_by(BAND) {
        for i in (0..outer.count).step_by(WIDTH) {
            for j in (band..step.count.min(band + BAND)).step_by(WIDTH) {
                if i.is_multiple_of(LINE_WORDS) {
                    (j..j + WIDTH).for_each(|j| prefetch(x, i + 2 * LINE_WORDS + j * step.from));
                }
                if j.is_multiple_of(LINE_WORDS) {
                    (i + WIDTH..i + 2 * WIDTH).for_each(|i| prefetch(out, i * outer.to + j + LINE_WORDS - 1));
                }
                let (mut square, len) = (columns_at(x, i + j * step.from, step.from), WIDTH.min(step.count - j));
                if (coefficient, len) != (Word::ONE, WIDTH) {
                    square.iter_mut().for_each(|words| *words *= first_lanes(coefficient, len));
                }
                (i..outer.count).zip(&square).for_each(|(i, words)| add_vector(words, &mut out[i * outer.to + j..]));
            }
        }
    }
}

/// `out[i * outer.to + j] += coefficient * x[i * outer.from + j]`, for `j` below `len`.
fn add_rows(coefficient: Word, outer: Step, len: usize, x: &[Word], out: &mut [Word]) {
    let (whole, cut) = (len - len % WIDTH, first_lanes(coefficient, len % WIDTH));
    for i in 0..outer.count {
        let (x, out) = (&x[i * outer.from..], &mut out[i * outer.to..]);
        for at in (0..len.min(4 * LINE_WORDS)).step_by(LINE_WORDS) {
            prefetch(x, ROWS_AHEAD * outer.from + at);
            prefetch(out, ROWS_AHEAD * outer.to + at);
        }
        kernel::add_scaled(coefficient, &x[..whole], &mut out[..whole]);
        if whole < len {
            add_vector(&(padded_vector(&x[whole..]) * cut), &mut out[whole..]);
        }
    }
}

/// `word` in the first `len` lanes, and zero in the others. It makes the end of a row a whole vector.
#[inline(always)]
fn first_lanes(word: Word, len: usize) -> Packed {
    Packed::from_fn(|lane| if lane < len { word } else { Word::ZERO })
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
        (_, 0) => out[0] += coefficient * kernel::reduce((0..count).map(|i| kernel::wide(x[i * from])).sum()),
        _ if coefficient == Word::ONE => add_gathered(Step { count, from, to }, x, out, |x| x),
        _ if coefficient == Word::NEG_ONE => add_gathered(Step { count, from, to }, x, out, |x| -x),
        _ => add_gathered(Step { count, from, to }, x, out, |x| x * coefficient),
    }
}

/// `out[i * to] += scale(x[i * from])`, where `to` is not zero. The words are moved singly, but summed as vectors.
#[inline(never)]
fn add_gathered(Step { count, from, to }: Step, x: &[Word], out: &mut [Word], scale: impl Fn(Packed) -> Packed) {
    let whole = count - count % WIDTH;
    #[inline(always)]
    fn gather(words: &[Word], stride: usize) -> Packed {
        let mut vector = Packed::ZERO;
        vector.as_slice_mut().iter_mut().enumerate().for_each(|(lane, word)| *word = words[lane * stride]);
        vector
    }
    // Every vector's words span the same length, so the bounds within a span are checked once.
    let (source, target) = ((WIDTH - 1) * from + 1, (WIDTH - 1) * to + 1);
    if to == 1 {
        for (i, out) in Packed::pack_slice_mut(&mut out[..whole]).iter_mut().enumerate() {
            *out += scale(gather(&x[i * WIDTH * from..][..source], from));
        }
    } else {
        for at in (0..whole).step_by(WIDTH) {
            let (x, out) = (&x[at * from..][..source], &mut out[at * to..][..target]);
            let sums = gather(out, to) + scale(if from == 1 { vector_at(x, 0) } else { gather(x, from) });
            sums.as_slice().iter().enumerate().for_each(|(lane, &sum)| out[lane * to] = sum);
        }
    }
    if whole < count {
        let rest = scale(Packed::from_fn(|lane| x[(whole + lane).min(count - 1) * from]));
        (whole..count).zip(rest.as_slice()).for_each(|(i, &word)| out[i * to] += word);
    }
}

/// Adds each block's image. Neighbours that each go down a column of one matrix take a band of its rows at a time.
fn add_blocks(blocks: &[Block], x: &[Word], out: &mut [Word]) {
    for blocks in blocks.chunk_by(|a, b| a.column().is_some() && a.column() == b.column()) {
        let Some(Step { count, from, to }) = blocks[0].column() else {
            blocks[0].add(x, out);
            continue;
        };
        let (band, mut steps) = ((BAND_WORDS / from.max(to)).max(BAND).next_multiple_of(WIDTH), Vec::new());
        for start in (0..count).step_by(band) {
            for block in blocks {
                steps.clone_from(&block.steps);
                steps.last_mut().into_iter().for_each(|last| last.count = band.min(count - start));
                let (x, out) = (&x[block.from + start * from..], &mut out[block.to + start * to..]);
                add_serial(block.coefficient, &steps, x, out);
            }
        }
    }
}

/// The quicker way to add some blocks.
#[derive(Debug)]
enum Way {
    Blocks(Vec<Block>),
    Sideways(Sideways),
}

impl Way {
    fn of(blocks: Vec<Block>) -> Self {
        Sideways::of(&blocks).map_or(Self::Blocks(blocks), Self::Sideways)
    }

    fn add(&self, x: &[Word], out: &mut [Word]) {
        match self {
            Self::Blocks(blocks) => add_blocks(blocks, x, out),
            Self::Sideways(sideways) => sideways.add(x, out),
        }
    }
}

/// A sum of blocks. As a constant, it is their image of the single word one.
#[derive(Debug)]
pub(crate) struct Strided {
    forward: Way,
    backward: Way,
}

impl Strided {
    pub fn new(mut forward: Vec<Block>) -> Self {
        forward.retain(|block| block.steps.iter().all(|step| step.count > 0));
        Self { backward: Way::of(forward.iter().map(Block::transposed).collect()), forward: Way::of(forward) }
    }
}

impl Map for Strided {
    fn is_fixed(&self) -> bool {
        true
    }

    fn add_image(&self, _: &dyn Known, x: &[Word], out: &mut [Word]) {
        self.forward.add(x, out);
    }

    fn add_transposed(&self, _: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.backward.add(weights, out);
    }
}

impl Constant for Strided {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        self.add_image(known, &[Word::new(1)], out);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_of_any_height_are_added_whole_under_any_coefficient() {
        let list = |len: usize| Vec::from_iter((1..=len).map(|at| Word::from_usize(at).exp_u64(5)));
        let coefficients = [Word::ONE, Word::NEG_ONE, Word::TWO];
        for count in [2, 16, 37, 3000] {
            for (from, to) in [(1, 14), (14, 1), (3, 56), (0, 5), (5, 0)] {
                let block = |i: usize| Block::new(coefficients[i], i, 2 - i, vec![Step { count, from, to }]);
                let (x, mut out) = (list((count - 1) * from + 3), list((count - 1) * to + 3));
                let mut expected = out.clone();
                for (i, row) in (0..3).flat_map(|i| (0..count).map(move |row| (i, row))) {
                    expected[2 - i + row * to] += coefficients[i] * x[i + row * from];
                }
                add_blocks(&[0, 1, 2].map(block), &x, &mut out);
                assert!(out == expected, "{count} rows, from {from} to {to}");
            }
        }
    }

    #[test]
    fn a_block_with_an_empty_loop_touches_no_word() {
        let steps = vec![Step { count: 0, from: 4800, to: 290 }, Step { count: 290, from: 16, to: 1 }];
        let (map, known) = (Strided::new(vec![Block::new(Word::ONE, 0, 0, steps)]), crate::Facts::default());
        map.add_image(&known, &[], &mut []);
        map.add_transposed(&known, &[], &mut []);
        let mut out = [Word::ZERO; 290];
        map.add_image(&known, &[Word::ONE; 4800], &mut out);
        assert_eq!(out, [Word::ZERO; 290]);
    }

    #[test]
    fn transpositions_and_ragged_rows_move_each_word_and_touch_no_other() {
        let step = |count, from, to| Step { count, from, to };
        for (rows, cols) in [(4, 8), (16, 16), (5, 37), (33, 9), (300, 270)] {
            let transposition = [step(2, rows * cols, rows * cols), step(rows, 1, cols), step(cols, rows, 1)];
            let ragged = [step(2, 0, 1), step(rows, cols + 3, cols + 2), step(cols, 1, 1)];
            for (steps, coefficient) in
                [(transposition, Word::ONE), (transposition, Word::TWO), (ragged, Word::NEG_ONE)]
            {
                let reach =
                    |stride: fn(&Step) -> usize| steps.iter().map(|it| (it.count - 1) * stride(it)).sum::<usize>();
                let list = |len: usize| Vec::from_iter((0..len).map(|at| Word::from_usize(at).exp_u64(5)));
                let (x, mut out) = (list(2 + reach(|it| it.from)), list(3 + reach(|it| it.to)));
                let (mut expected, [a, b, c]) = (out.clone(), steps);
                for (i, j) in (0..a.count).flat_map(|i| (0..b.count).map(move |j| (i, j))) {
                    for k in 0..c.count {
                        let word = x[1 + i * a.from + j * b.from + k * c.from];
                        expected[2 + i * a.to + j * b.to + k * c.to] += coefficient * word;
                    }
                }
                Block::new(coefficient, 1, 2, steps.to_vec()).add(&x, &mut out);
                assert!(out == expected, "{steps:?}");
            }
        }
    }
}
