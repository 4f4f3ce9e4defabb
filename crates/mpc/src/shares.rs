//! Secret words, and interpolation. Node `i` holds the value at `i + 1` of a polynomial whose value at 0 is the secret.

use std::ops::{Deref, DerefMut};

use p3_field::{Field, PackedValue, PrimeCharacteristicRing};
use qm_circuit::lanes::{weight, weighted_sums};
use qm_primitives::{NODES, NodeId, Word};
use rayon::prelude::*;

pub(crate) type Packed = <Word as Field>::Packing;

/// The fewest words that are worth a task of their own.
pub(crate) const GRAIN_WORDS: usize = 1 << 16;

/// A list of secret words: shares, pads or masks. It is zeroised when dropped.
#[derive(Clone, Default)]
pub struct Shares(Vec<Word>);

opaque_debug!(Shares);

impl Shares {
    /// `len` zeros.
    pub fn zeros(len: usize) -> Self {
        Self(Word::zero_vec(len))
    }

    /// Hands the words over to a caller who will publish or zeroise them.
    pub fn into_vec(mut self) -> Vec<Word> {
        std::mem::take(&mut self.0)
    }
}

impl From<Vec<Word>> for Shares {
    fn from(words: Vec<Word>) -> Self {
        Self(words)
    }
}

impl FromIterator<Word> for Shares {
    fn from_iter<I: IntoIterator<Item = Word>>(words: I) -> Self {
        Self(Vec::from_iter(words))
    }
}

impl Deref for Shares {
    type Target = [Word];

    fn deref(&self) -> &[Word] {
        &self.0
    }
}

impl DerefMut for Shares {
    fn deref_mut(&mut self) -> &mut [Word] {
        &mut self.0
    }
}

impl Drop for Shares {
    fn drop(&mut self) {
        self.0.fill(Word::ZERO);
        zeroize::optimization_barrier(self.0.as_slice());
    }
}

/// Where a node's share lies.
pub fn point(node: NodeId) -> Word {
    Word::from_usize(node.index() + 1)
}

/// The weights that take the shares of some different `nodes` to their polynomial's value at `x`.
pub fn lagrange(nodes: &[NodeId], x: Word) -> Vec<Word> {
    let product = |node: NodeId, at: Word| -> Word {
        nodes.iter().filter(|&&other| other != node).map(|&other| at - point(other)).product()
    };
    nodes.iter().map(|&node| product(node, x) / product(node, point(node))).collect()
}

/// The values at `x` of the polynomials through some different nodes' shares, which are lists of one length.
pub fn interpolate(shares: &[(NodeId, &[Word])], x: Word) -> Vec<Word> {
    let (nodes, lists): (Vec<_>, Vec<_>) = shares.iter().copied().unzip();
    let weights = lagrange(&nodes, x);
    let mut out = Word::zero_vec(lists.first().map_or(0, |list| list.len()));
    out.par_chunks_mut(GRAIN_WORDS).enumerate().for_each(|(i, out)| combine(&weights, &lists, i * GRAIN_WORDS, out));
    out
}

/// `out[i] = sum(weights[j] * lists[j][start + i])`.
pub(crate) fn combine(weights: &[Word], lists: &[&[Word]], start: usize, out: &mut [Word]) {
    // All the products are added up before they are reduced.
    let combine = match weights.len() {
        1 => combine_of::<1>,
        2 => combine_of::<2>,
        3 => combine_of::<3>,
        4 => combine_of::<4>,
        5 => combine_of::<5>,
        6 => combine_of::<6>,
        _ => combine_of::<NODES>,
    };
    combine(weights, lists, start, out);
}

fn combine_of<const N: usize>(weights: &[Word], lists: &[&[Word]], start: usize, out: &mut [Word]) {
    assert!(weights.len() == N && lists.len() == N, "a weight for each list, and a list for each node at most");
    let lists: [_; N] = std::array::from_fn(|j| Packed::pack_slice_with_suffix(&lists[j][start..][..out.len()]));
    let wide: [_; N] = std::array::from_fn(|j| weight(weights[j]));
    let (out, out_rest) = Packed::pack_slice_with_suffix_mut(out);
    for (i, out) in out.iter_mut().enumerate() {
        [*out] = weighted_sums([&wide], |j| lists[j].0[i]);
    }
    for (i, out) in out_rest.iter_mut().enumerate() {
        *out = weights.iter().zip(&lists).map(|(&weight, list)| weight * list.1[i]).sum();
    }
}

/// `out[i] = f(out[i], a[i], b[i])`, in parallel and with SIMD. A macro, as `f` must serve for words and packed words.
macro_rules! update {
    ($out:expr, $a:expr, $b:expr, |$x:pat_param, $y:pat_param, $z:pat_param| $value:expr) => {
        $crate::shares::update_with($out, $a, $b, |$x, $y, $z| $value, |$x, $y, $z| $value)
    };
}
pub(crate) use update;

pub(crate) fn update_with(
    out: &mut [Word],
    a: &[Word],
    b: &[Word],
    packed: impl Fn(Packed, Packed, Packed) -> Packed + Sync,
    single: impl Fn(Word, Word, Word) -> Word + Sync,
) {
    out.par_chunks_mut(GRAIN_WORDS).enumerate().for_each(|(i, out)| {
        let [(a, a_rest), (b, b_rest)] =
            [a, b].map(|list| Packed::pack_slice_with_suffix(&list[i * GRAIN_WORDS..][..out.len()]));
        let (out, out_rest) = Packed::pack_slice_with_suffix_mut(out);
        out.iter_mut().zip(a).zip(b).for_each(|((out, &a), &b)| *out = packed(*out, a, b));
        out_rest.iter_mut().zip(a_rest).zip(b_rest).for_each(|((out, &a), &b)| *out = single(*out, a, b));
    });
}

/// Cuts a list into pieces of these lengths.
pub(crate) fn split(mut words: &mut [Word], lens: impl Iterator<Item = usize>) -> Vec<&mut [Word]> {
    lens.map(|len| words.split_off_mut(..len).unwrap_or_default()).collect()
}
