//! A strided view of one tensor, placed in a box of a result.
//!
//! Slicing, padding, transposing, repeating or summing a window gives a window. So any chain of those is still one
//! pass over the words when the circuit is evaluated.

use std::ops::Range;

use qm_primitives::Word;

use crate::TensorId;
use crate::maps::{Block, Step};

/// The stretch that a window covers along one axis of the result, and the source's stride along it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Axis {
    pub start: usize,
    pub len: usize,
    pub stride: usize,
}

#[derive(Clone, Debug)]
pub(super) struct Window {
    /// `None` stands for the constant one.
    pub source: Option<TensorId>,
    pub coefficient: Word,
    /// The source's index at the box's first corner.
    pub offset: usize,
    pub axes: Vec<Axis>,
    /// Axes that have been summed away.
    pub summed: Vec<Axis>,
}

fn strides(shape: &[usize]) -> impl Iterator<Item = usize> {
    (1..=shape.len()).map(|next| shape[next..].iter().product())
}

impl Window {
    pub fn whole(source: Option<TensorId>, coefficient: Word, shape: &[usize]) -> Self {
        let axis = |(&len, stride)| Axis { start: 0, len, stride: if source.is_some() { stride } else { 0 } };
        let axes = shape.iter().zip(strides(shape)).map(axis).collect();
        Self { source, coefficient, offset: 0, axes, summed: Vec::new() }
    }

    /// `None` if nothing of the window is in the range.
    pub fn slice(mut self, axis: usize, range: &Range<usize>) -> Option<Self> {
        let Axis { start, len, stride } = self.axes[axis];
        let (first, end) = (start.max(range.start), (start + len).min(range.end));
        self.offset += (first - start) * stride;
        self.axes[axis] =
            Axis { start: first - range.start, len: end.checked_sub(first).filter(|&len| len > 0)?, stride };
        Some(self)
    }

    /// The same entries in a result of another shape, if they still form a box with even strides.
    pub fn reshape(&self, mut old: &[usize], mut new: &[usize]) -> Option<Self> {
        let (mut rest, mut axes) = (self.axes.as_slice(), Vec::new());
        while !(old.is_empty() && new.is_empty()) {
            let (olds, news) = shortest_equal_runs(old, new)?;
            let merged = merge(rest.split_off(..olds)?, old.split_off(..olds)?)?;
            axes.extend(split(merged, new.split_off(..news)?)?);
        }
        Some(Self { axes, ..self.clone() })
    }

    pub fn block(&self, shape: &[usize]) -> Block {
        let placed = || self.axes.iter().zip(strides(shape));
        let steps = placed().chain(self.summed.iter().map(|axis| (axis, 0)));
        let steps = steps.map(|(axis, to)| Step { count: axis.len, from: axis.stride, to }).collect();
        Block::new(self.coefficient, self.offset, placed().map(|(axis, to)| axis.start * to).sum(), steps)
    }
}

/// The fewest leading axes of each shape that hold equally many entries.
fn shortest_equal_runs(old: &[usize], new: &[usize]) -> Option<(usize, usize)> {
    let size = |shape: &[usize], axes: usize| shape[..axes].iter().product::<usize>();
    let pairs = (0..=old.len()).flat_map(|olds| (0..=new.len()).map(move |news| (olds, news)));
    pairs.skip(1).find(|&(olds, news)| size(old, olds) == size(new, news))
}

fn merge(axes: &[Axis], sizes: &[usize]) -> Option<Axis> {
    let mut outer = Axis { start: 0, len: 1, stride: 0 };
    for (axis, &size) in axes.iter().zip(sizes) {
        let start = outer.start * size + axis.start;
        outer = match outer.len {
            1 => Axis { start, ..*axis },
            _ if size == 1 => outer,
            len if axis.len == size && outer.stride == size * axis.stride => Axis { start, len: len * size, ..*axis },
            _ => return None,
        };
    }
    Some(outer)
}

fn split(mut axis: Axis, sizes: &[usize]) -> Option<Vec<Axis>> {
    let mut axes = Vec::new();
    for inner in strides(sizes) {
        let (start, within, stride) = (axis.start / inner, axis.start % inner, axis.stride * inner);
        if within + axis.len <= inner {
            axes.push(Axis { start, len: 1, stride });
            axis.start = within;
        } else if within == 0 && axis.len.is_multiple_of(inner) {
            axes.push(Axis { start, len: axis.len / inner, stride });
            axis = Axis { start: 0, len: inner, ..axis };
        } else {
            return None;
        }
    }
    Some(axes)
}
