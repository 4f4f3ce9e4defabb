//! An erasure code for a round's shares, so that a vouched round ends with its four fastest peers, whoever they are.
//!
//! Node `x` holds `f(x)` and `g(x)` for two words, at the same place in the two halves of a block, and sends every peer their **fold**,
//!
//! ```text
//! F(x) = f(x) + x^2 g(x)
//! ```
//!
//! `F` has degree four, so a receiver's own fold and any four others fix it. Its two highest coefficients are those of
//! `g`, and the receiver's own `g(x)` gives the third. A round needs four peers' headers anyway, and each comes with its
//! fold. So no member is waited for, none has to be told apart as slow, and the traffic never depends on who is. That
//! costs three words for each word opened. Any four peers must supply two between them, so no code does with less.
//!
//! A fold is a linear function of shares that any member may ask for, so it shows nothing more. It is not signed: the
//! polynomial that four folds give must fit five headers, like any other. If none does, the node asks for whole shares.

use p3_field::{PackedValue, PrimeCharacteristicRing};
use qm_circuit::lanes::{Weight, vector_at, weight, weighted_sums};
use qm_primitives::{NODES, NodeId, NodeSet, Word, Words};
use rayon::prelude::*;

use super::exchange::Round;
use super::{CHUNK_WORDS, Mode, Payload, Setup};
use crate::shares::{GRAIN_WORDS, Packed};
use crate::{lagrange, point};

/// How many peers' folds a node needs.
pub(super) const FOLDS_NEEDED: usize = 4;

/// Half a block is a whole number of vectors on every processor.
const HALF: usize = 16;
pub(super) const BLOCK: usize = 2 * HALF;
type Half = [Word; HALF];

/// A node's own two shares, and the folds.
const TERMS: usize = 2 + FOLDS_NEEDED;
/// Zero, and each node's.
const POINTS: usize = 1 + NODES;

impl Setup {
    /// An inquiry does not, as some of its members may have nothing that they are allowed to send.
    pub(super) fn folds(&self) -> bool {
        self.crew.mode == Mode::Vouched && self.inquiry.is_none()
    }
}

/// Up to [`HALF`] words, and then zeros.
fn padded(words: &[Word]) -> Half {
    std::array::from_fn(|at| words.get(at).copied().unwrap_or_default())
}

/// The two halves of a last block that is short. The first may have one word more.
fn short_halves(block: &[Word]) -> [Half; 2] {
    <[_; 2]>::from(block.split_at(block.len().div_ceil(2))).map(padded)
}

/// The whole blocks, and what is left.
fn blocks(shares: &[Word]) -> (&[[Half; 2]], &[Word]) {
    let (whole, rest) = shares.split_at(shares.len() / BLOCK * BLOCK);
    (whole.as_chunks().0.as_chunks().0, rest)
}

/// What `node` sends in place of these shares: half as many words.
pub fn fold(node: NodeId, shares: &[Word]) -> Vec<Word> {
    let square = point(node).square();
    let fold = |[f, g]: &[Half; 2]| {
        let mut folded = *f;
        let vectors = Packed::pack_slice_mut(&mut folded).iter_mut().zip(Packed::pack_slice(g));
        vectors.for_each(|(f, &g)| *f += g * square);
        folded
    };
    let ((whole, rest), mut folded) = (blocks(shares), Vec::with_capacity(shares.len() / BLOCK + 1));
    whole.par_iter().with_min_len(2 * GRAIN_WORDS / BLOCK).map(fold).collect_into_vec(&mut folded);
    folded.push(fold(&short_halves(rest)));
    let mut folded = folded.into_flattened();
    folded.truncate(shares.len().div_ceil(2));
    folded
}

/// Gives back the words and everybody's shares, from four peers' folds and a node's own shares.
///
/// The points are the numbers from 0 to 7. So a quadratic's first and second differences at the node's own give all its other
/// values by addition.
#[derive(Clone, Debug)]
pub(super) struct Unfolding {
    own: usize,
    /// For `f` and for `g`: both differences, as weights on the node's `f` and `g` and on the folds.
    weights: [[[Weight; TERMS]; 2]; 2],
}

/// A chunk's values at each point: the words, and then each node's shares. It is room to work in, for one chunk after another.
pub(super) struct Unfolded {
    values: [Vec<[Half; 2]>; POINTS],
    len: usize,
}

impl Unfolded {
    /// For the chunks of a list of `len` words.
    pub fn new(len: usize) -> Self {
        Self { values: std::array::from_fn(|_| vec![Default::default(); len.min(CHUNK_WORDS).div_ceil(BLOCK)]), len: 0 }
    }

    fn at(&self, point: usize) -> &[Word] {
        &self.values[point].as_flattened().as_flattened()[..self.len]
    }

    pub fn words(&self) -> &[Word] {
        self.at(0)
    }

    pub fn shares(&self, node: NodeId) -> &[Word] {
        self.at(node.index() + 1)
    }
}

impl Unfolding {
    pub fn new(me: NodeId, peers: [NodeId; FOLDS_NEEDED]) -> Self {
        let nodes = [&[me][..], &peers].concat();
        let points = Vec::from_iter(nodes.iter().map(|&node| point(node)));
        let (own, sum) = (points[0], points.iter().copied().sum::<Word>());
        // Turns weights on the five folds into weights on the terms.
        let on_terms = |on_folds: &[Word]| -> [Word; TERMS] {
            std::array::from_fn(
                |term| if term == 1 { on_folds[0] * own.square() } else { on_folds[term.saturating_sub(1)] },
            )
        };
        let [below, here, above] = [own - Word::ONE, own, own + Word::ONE].map(|x| {
            // g(x) = g(own) + (x - own) (F_3 + (x + own) F_4), and Lagrange's formula gives F_3 and F_4.
            let on_fold = |&at: &Word| {
                let scale: Word = points.iter().filter(|&&other| other != at).map(|&other| at - other).product();
                (x - own) * (at - sum + x + own) / scale
            };
            let (folded, mut g) =
                (on_terms(&lagrange(&nodes, x)), on_terms(&Vec::from_iter(points.iter().map(on_fold))));
            g[1] += Word::ONE;
            [std::array::from_fn(|term| folded[term] - x.square() * g[term]), g]
        });
        let weights = [0, 1].map(|half| {
            let step =
                |from: [[Word; TERMS]; 2], to: [[Word; TERMS]; 2], term: usize| to[half][term] - from[half][term];
            let first = std::array::from_fn(|term| weight(step(here, above, term)));
            [first, std::array::from_fn(|term| weight(step(here, above, term) - step(below, here, term)))]
        });
        Self { own: me.index() + 1, weights }
    }

    pub fn apply(&self, shares: &[Word], folds: [&[Word]; FOLDS_NEEDED], out: &mut Unfolded) {
        out.len = shares.len();
        let ((whole, rest), [a, b, c, d]) = (blocks(shares), folds.map(|fold| fold.as_chunks::<HALF>().0));
        for (at, [f, g]) in whole.iter().enumerate() {
            self.unfold([f, g, &a[at], &b[at], &c[at], &d[at]], &mut out.values, at);
        }
        if !rest.is_empty() {
            let (at, [f, g]) = (whole.len(), &short_halves(rest));
            let [a, b, c, d] = &folds.map(|fold| padded(&fold[at * HALF..]));
            self.unfold([f, g, a, b, c, d], &mut out.values, at);
            for values in &mut out.values {
                values[at].as_flattened_mut().copy_within(HALF.., rest.len().div_ceil(2));
            }
        }
    }

    #[inline(always)]
    fn unfold(&self, terms: [&Half; TERMS], values: &mut [Vec<[Half; 2]>; POINTS], block: usize) {
        let [[f_first, f_second], [g_first, g_second]] = &self.weights;
        let (below, above) = values.split_at_mut(self.own);
        for at in (0..HALF).step_by(Packed::WIDTH) {
            let term = |term: usize| vector_at(terms[term], at);
            let [f_up, f_second, g_up, g_second] = weighted_sums([f_first, f_second, g_first, g_second], term);
            let put = |list: &mut Vec<[Half; 2]>, values: [Packed; 2]| {
                for (half, value) in list[block].iter_mut().zip(values) {
                    half[at..at + Packed::WIDTH].copy_from_slice(value.as_slice());
                }
            };
            let advance =
                |[f, g, f_step, g_step]: [Packed; 4]| [f + f_step, g + g_step, f_step + f_second, g_step + g_second];
            let mut now = [term(0), term(1), f_up, g_up];
            for list in above.iter_mut() {
                put(list, [now[0], now[1]]);
                now = advance(now);
            }
            now = [term(0), term(1), f_second - f_up, g_second - g_up];
            for list in below.iter_mut().rev() {
                now = advance(now);
                put(list, [now[0], now[1]]);
            }
        }
    }
}

impl Round {
    /// Those who have sent the fold of `len` shares, or the shares themselves.
    pub(super) fn folded(&self, len: usize) -> NodeSet {
        self.those(|part| match &part.payload {
            Payload::Fold(fold) => fold.len() == len.div_ceil(2),
            payload => payload.words().is_some_and(|shares| shares.len() == len),
        })
    }

    pub(super) fn fold_of(&self, node: NodeId) -> Option<Words> {
        match &self.parts[node.index()].as_ref()?.payload {
            Payload::Fold(fold) => Some(fold.clone()),
            payload => Some(fold(node, payload.words()?).into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_four_folds_give_every_node_all_the_shares_of_a_list_of_any_length() {
        for len in (1..=2 * BLOCK + 1).chain([CHUNK_WORDS - 1, CHUNK_WORDS]) {
            let term = |at: usize, power: u64| Word::from_usize(at + 2).exp_u64(5 + 2 * power);
            let at = |x: Word| Vec::from_iter((0..len).map(|at| term(at, 0) + x * (term(at, 1) + x * term(at, 2))));
            let shares = Vec::from_iter(NodeId::all().map(|node| at(point(node))));
            let folds = Vec::from_iter(NodeId::all().map(|node| fold(node, &shares[node.index()])));
            assert_eq!(folds[0].len(), len.div_ceil(2));
            let (words, mut unfolded) = (at(Word::ZERO), Unfolded::new(len));
            for me in NodeId::all() {
                for peers in (NodeSet::ALL - me.into()).subsets(FOLDS_NEEDED) {
                    let peers: [_; FOLDS_NEEDED] = Vec::from_iter(peers.iter()).try_into().unwrap();
                    let folds = peers.map(|peer| &*folds[peer.index()]);
                    Unfolding::new(me, peers).apply(&shares[me.index()], folds, &mut unfolded);
                    assert!(unfolded.words() == words, "{len} words, at {me}");
                    assert!(NodeId::all().all(|node| unfolded.shares(node) == shares[node.index()]));
                }
            }
        }
    }
}
