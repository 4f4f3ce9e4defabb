//! A strided map whose inner loops are too short or too scattered to fill vectors.
//!
//! Such a map usually repeats one small pattern along a long loop. So each lane takes one turn of that loop, and the
//! pattern is then a short list of sums of whole vectors. Words get into their lanes, and back, a square at a time.

use p3_field::{PackedValue, PrimeCharacteristicRing};
use qm_primitives::Word;

use super::{Block, Step, wipe};
use crate::lanes::{Packed, WIDTH, add_columns, add_vector, columns_at, padded_vector};

/// The most terms in a pattern.
const MOST_TERMS: usize = 2048;
/// So many vectors are taken at once, to share the work of reading the pattern.
const VECTORS: usize = 2;
const TURNS: usize = VECTORS * WIDTH;
/// A map of more terms could be shared among threads, which this cannot. So it must gain more.
const LARGE_TERMS: usize = 1 << 19;

/// The pattern, and the loop along which it repeats.
#[derive(Debug)]
pub(super) struct Sideways {
    along: Step,
    source: Side,
    target: Side,
    /// By coefficient, the source's and the target's slot of each term.
    terms: Vec<(Word, Vec<[u32; 2]>)>,
}

/// The words of the source, or of the target, that the pattern touches. Each has a **slot**.
#[derive(Debug)]
struct Side {
    /// Where each run of slots starts.
    starts: Vec<usize>,
    /// The slots in a run: one if the turns' words are next to each other, and otherwise a square's.
    run: usize,
}

impl Side {
    fn new(stride: usize, offsets: impl Iterator<Item = usize>) -> Self {
        let (mut starts, run) = (Vec::from_iter(offsets), if stride == 1 { 1 } else { WIDTH });
        starts.sort_unstable();
        starts.dedup_by(|next, start| *next < *start + run);
        Self { starts, run }
    }

    fn slot(&self, offset: usize) -> u32 {
        let at = self.starts.partition_point(|&start| start <= offset) - 1;
        (at * self.run + offset - self.starts[at]) as u32
    }

    fn slots(&self) -> usize {
        self.starts.len() * self.run
    }
}

impl Sideways {
    /// The sum of these blocks, if it is quicker this way.
    pub fn of(blocks: &[Block]) -> Option<Self> {
        let terms: usize = blocks.iter().map(Block::terms).sum();
        let worth = blocks.iter().map(Block::cost).sum::<usize>() / if terms > LARGE_TERMS { 3 } else { 1 };
        let is_fit = |step: &&Step| {
            step.count >= TURNS
                && step.to > 0
                && terms <= MOST_TERMS * step.count
                && terms < worth
                && blocks.iter().all(|block| block.steps().contains(step))
        };
        let ways = blocks.first()?.steps().iter().filter(is_fit).map(|&along| Self::along(along, blocks));
        ways.min_by_key(Self::cost).filter(|way| way.cost() < worth)
    }

    fn along(along: Step, blocks: &[Block]) -> Self {
        let pattern = Vec::from_iter(blocks.iter().flat_map(|block| block.pattern(along)));
        let source = Side::new(along.from, pattern.iter().map(|&(_, from, _)| from));
        let target = Side::new(along.to, pattern.iter().map(|&(_, _, to)| to));
        let mut terms = Vec::<(Word, Vec<_>)>::new();
        for (coefficient, from, to) in pattern {
            let slots = [source.slot(from), target.slot(to)];
            match terms.iter_mut().find(|(other, _)| *other == coefficient) {
                Some((_, like)) => like.push(slots),
                None => terms.push((coefficient, vec![slots])),
            }
        }
        Self { along, source, target, terms }
    }

    /// Roughly, in instructions. See [`Block::cost`].
    fn cost(&self) -> usize {
        let terms: usize = self.terms.iter().map(|(_, slots)| slots.len()).sum();
        (7 * self.source.slots() + 14 * self.target.slots() + 10 * terms) * self.along.count.div_ceil(TURNS) * VECTORS
    }

    /// `out += M * x`.
    pub fn add(&self, x: &[Word], out: &mut [Word]) {
        let (Step { count, from, to }, mut room) =
            (self.along, Word::zero_vec((self.source.slots() + self.target.slots()) * TURNS));
        let slots = Packed::pack_slice_mut(&mut room).as_chunks_mut::<VECTORS>().0;
        let (sources, targets) = slots.split_at_mut(self.source.slots());
        for first in (0..count).step_by(TURNS) {
            let turns = || (first..count.min(first + TURNS)).step_by(WIDTH).enumerate();
            for (&start, slots) in self.source.starts.iter().zip(sources.chunks_exact_mut(self.source.run)) {
                for (at, turn) in turns() {
                    if from == 1 {
                        slots[0][at] = padded_vector(&x[start + turn..]);
                    } else {
                        let square = columns_at(x, start + turn * from, from);
                        slots[..WIDTH].iter_mut().zip(square).for_each(|(slot, column)| slot[at] = column);
                    }
                }
            }
            for &(coefficient, ref slots) in &self.terms {
                if coefficient == Word::ONE {
                    update(slots, sources, targets, |sum, term| sum + term);
                } else if coefficient == Word::NEG_ONE {
                    update(slots, sources, targets, |sum, term| sum - term);
                } else {
                    update(slots, sources, targets, |sum, term| sum + term * coefficient);
                }
            }
            for (&start, slots) in self.target.starts.iter().zip(targets.chunks_exact_mut(self.target.run)) {
                for (at, turn) in turns() {
                    let (out, lanes) = (&mut out[start + turn * to..], WIDTH.min(count - turn));
                    if to == 1 {
                        add_vector(&std::mem::take(&mut slots[0][at]), &mut { out }[..lanes]);
                    } else {
                        let mut square = [Packed::ZERO; WIDTH];
                        square
                            .iter_mut()
                            .zip(&mut slots[..WIDTH])
                            .for_each(|(it, slot)| std::mem::swap(it, &mut slot[at]));
                        add_columns(&square, out, to, lanes);
                    }
                }
            }
        }
        wipe(room);
    }
}

#[inline(always)]
fn update(
    slots: &[[u32; 2]],
    sources: &[[Packed; VECTORS]],
    targets: &mut [[Packed; VECTORS]],
    add: impl Fn(Packed, Packed) -> Packed,
) {
    for &[from, to] in slots {
        targets[to as usize].iter_mut().zip(sources[from as usize]).for_each(|(sum, term)| *sum = add(*sum, term));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_along_any_loop_moves_each_word_and_touches_no_other() {
        let step = |count, from, to| Step { count, from, to };
        let list = |len: usize| Vec::from_iter((1..=len).map(|at| Word::from_usize(at).exp_u64(5)));
        for count in [TURNS, TURNS + 1, 3 * TURNS - WIDTH, 4 * TURNS - 1] {
            for (from, to) in [(1, 1), (1, 56), (56, 1), (0, 3), (2, 2), (192, 168), (5, WIDTH - 1), (3, WIDTH)] {
                let along = step(count, from, to);
                let loops = [
                    (Word::ONE, 0, [step(7, 24, 3), step(3, 0, 1001)]),
                    (Word::NEG_ONE, 5, [step(2, 999, 0), step(4, 3, 23)]),
                    (Word::TWO, 2, [step(2, 7, 9), step(5, 11, 0)]),
                ];
                let (x, mut out) = (list((count - 1) * from + 1014), list((count - 1) * to + 2021));
                let mut expected = out.clone();
                for (coefficient, start, [a, b]) in loops {
                    for (turn, i) in (0..count).flat_map(|turn| (0..a.count).map(move |i| (turn, i))) {
                        for j in 0..b.count {
                            let word = x[start + turn * from + i * a.from + j * b.from];
                            expected[start + turn * to + i * a.to + j * b.to] += coefficient * word;
                        }
                    }
                }
                let blocks =
                    loops.map(|(coefficient, start, [a, b])| Block::new(coefficient, start, start, vec![along, a, b]));
                Sideways::along(along, &blocks).add(&x, &mut out);
                assert!(out == expected, "{along:?}");
            }
        }
    }
}
