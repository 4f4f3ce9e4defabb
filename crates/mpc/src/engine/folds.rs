//! An erasure code for a round's shares, so that a vouched round ends with its four fastest peers, whoever they are.
//!
//! Node `x` holds `f(x)` and `g(x)` for two neighbouring words, and sends every peer their **fold**,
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
//!
//! Shares that are known some rounds early are folded and sent ahead, a piece behind each round's own message, when the
//! wire would otherwise be waiting for the hop and the arithmetic. They follow from words that were vouched for, as any
//! share does.

use p3_field::PrimeCharacteristicRing;
use qm_primitives::{NODES, NodeId, NodeSet, Word, Words};
use rayon::prelude::*;

use super::exchange::{EARLY_BYTES, Exchange, MAX_ROUNDS, Round};
use super::{CHUNK_WORDS, Message, Mode, Payload, Setup};
use crate::point;
use crate::shares::combine;

/// How many peers' folds a node needs.
pub(super) const FOLDS_NEEDED: usize = 4;

/// A fold of fewer words is not worth a message of its own, and waits for its round's.
const LEAST_PIECE: usize = 128;

/// What has gone ahead of a round.
#[derive(Default)]
pub(super) struct Ahead {
    /// How many of this node's first shares. It is even.
    pub sent: usize,
    /// The start of each peer's fold.
    pub received: [Vec<Word>; NODES],
}

impl Ahead {
    /// Puts what came ahead before the rest of a fold.
    pub fn complete(&mut self, author: NodeId, payload: &mut Payload) {
        let start = &mut self.received[author.index()];
        if let Payload::Fold(fold) = payload
            && !start.is_empty()
        {
            start.extend_from_slice(fold);
            *fold = std::mem::take(start).into();
        }
    }
}

impl Setup {
    /// An inquiry does not, as some of its members may have nothing that they are allowed to send.
    pub(super) fn folds(&self) -> bool {
        self.crew.mode == Mode::Vouched && self.inquiry.is_none()
    }
}

/// The words in even places, and those in odd places. A last word with no neighbour is paired with zero.
fn unzip(words: &[Word]) -> [Vec<Word>; 2] {
    let (pairs, last) = words.as_chunks::<2>();
    let even = pairs.iter().map(|pair| pair[0]).chain(last.iter().copied());
    let odd = pairs.iter().map(|pair| pair[1]).chain(last.iter().map(|_| Word::ZERO));
    [even.collect(), odd.collect()]
}

/// What `node` sends in place of these shares: half as many words.
pub fn fold(node: NodeId, shares: &[Word]) -> Vec<Word> {
    let (weights, mut folded) = ([Word::ONE, point(node).square()], Word::zero_vec(shares.len().div_ceil(2)));
    folded.par_chunks_mut(CHUNK_WORDS / 2).zip(shares.par_chunks(CHUNK_WORDS)).with_min_len(8).for_each(
        |(out, shares)| {
            let [even, odd] = unzip(shares);
            combine(&weights, &[&even, &odd], 0, out);
        },
    );
    folded
}

/// Gives back two peers' shares, from four peers' folds and a node's own shares.
#[derive(Clone, Debug)]
pub(super) struct Unfolding {
    /// For each of the first two peers: its `g`, as weights on the node's `f` and `g` and on the folds, and its `-x^2`.
    weights: [(Vec<Word>, Word); 2],
}

impl Unfolding {
    pub fn new(me: NodeId, peers: [NodeId; FOLDS_NEEDED]) -> Self {
        let points = Vec::from_iter([me].iter().chain(&peers).map(|&node| point(node)));
        let (own, sum) = (points[0], points.iter().copied().sum::<Word>());
        let weights = [points[1], points[2]].map(|x| {
            // g(x) = g(own) + (x - own) (F_3 + (x + own) F_4), and Lagrange's formula gives F_3 and F_4.
            let on_fold = |&at: &Word| {
                let scale: Word = points.iter().filter(|&&other| other != at).map(|&other| at - other).product();
                (x - own) * (at - sum + x + own) / scale
            };
            let on_own = [on_fold(&own), on_fold(&own) * own.square() + Word::ONE];
            (on_own.into_iter().chain(points[1..].iter().map(on_fold)).collect(), -x.square())
        });
        Self { weights }
    }

    pub fn apply(&self, own: &[Word], folds: [&[Word]; FOLDS_NEEDED]) -> [Vec<Word>; 2] {
        let [f, g] = unzip(own);
        let lists = [&f, &g, folds[0], folds[1], folds[2], folds[3]];
        let (mut even, mut odd) = (Word::zero_vec(f.len()), Word::zero_vec(f.len()));
        std::array::from_fn(|peer| {
            let (weights, minus_square) = &self.weights[peer];
            combine(weights, &lists, 0, &mut odd);
            combine(&[Word::ONE, *minus_square], &[folds[peer], &odd], 0, &mut even);
            let mut shares = Vec::from_iter(even.iter().zip(&odd).map(|(&f, &g)| [f, g])).into_flattened();
            shares.truncate(own.len());
            shares
        })
    }
}

impl Exchange {
    /// Sends the fold of more of `known`, the first shares of the round that is `rounds_on` from the current one.
    pub fn send_ahead(&mut self, rounds_on: u32, known: &[Word]) {
        if !self.setup.folds() || known.is_empty() {
            return;
        }
        let round = self.next_round - 1 + rounds_on;
        let sent = &mut self.rounds.entry(round).or_default().ahead.sent;
        let unsent = (known.len() - *sent) / 2;
        let pairs = unsent.div_ceil(rounds_on as usize).max(LEAST_PIECE);
        if pairs <= unsent {
            let piece = fold(self.setup.me, &known[*sent..][..2 * pairs]);
            *sent += 2 * pairs;
            self.broadcast(&Message::Ahead(self.setup.job, round, piece.into()));
        }
    }

    pub fn file_ahead(&mut self, from: NodeId, round: u32, piece: &[Word]) {
        let early = &mut self.peers[from.index()].early_bytes;
        if self.setup.folds() && round < MAX_ROUNDS && *early + size_of_val(piece) <= EARLY_BYTES {
            *early += size_of_val(piece);
            let round = self.rounds.entry(round).or_default();
            if !round.closed {
                round.ahead.received[from.index()].extend_from_slice(piece);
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
