//! Spreading a long round over all six links.
//!
//! A node needs two peers' shares of each word, but not the same two for every word. When all seven are in a vouched
//! crew, a long round is cut into three stripes, and each pair of a node's peers sends it one. That is no more bytes
//! than two whole lists, and a node's links carry more side by side than any two do.
//!
//! This is only a short cut. The stripes give a polynomial, which five headers must fit like any other. If they do not,
//! or if one is late, the node asks for whole shares, and its peers send it no more stripes in that job.

use std::ops::Range;

use qm_primitives::{NODES, NodeId, Words};
use rayon::prelude::*;

use super::exchange::Round;
use super::polynomial::Polynomial;
use super::{CHUNK_WORDS, Mode, Payload, Setup};
use crate::shares::{combine, split};
use crate::{lagrange, point};

const STRIPES: usize = (NODES - 1) / 2;
/// A shorter round is over sooner if it waits for two peers than for six.
pub const STRIPED_FROM_WORDS: usize = 8 * CHUNK_WORDS;

/// The peer that is `steps` before `node` in the ring.
fn before(node: NodeId, steps: usize) -> NodeId {
    NodeId::new((node.index() + NODES - steps) % NODES).unwrap_or(node)
}

fn senders(to: NodeId, stripe: usize) -> [NodeId; 2] {
    [1, 2].map(|step| before(to, 2 * stripe + step))
}

fn range(len: usize, stripe: usize) -> Range<usize> {
    let edge = |stripe| len.min(len.div_ceil(CHUNK_WORDS) * stripe / STRIPES * CHUNK_WORDS);
    edge(stripe)..edge(stripe + 1)
}

impl Setup {
    pub(super) fn may_stripe(&self) -> bool {
        self.crew.mode == Mode::Vouched && self.crew.members.len() == NODES && self.inquiry.is_none()
    }

    /// The stripe of its `shares` that this node sends `to`, if the round is one that is striped.
    pub(super) fn stripe(&self, to: NodeId, shares: &Words) -> Option<Payload> {
        let is_striped = self.may_stripe() && shares.len() >= self.striped_from_words;
        let stripe = (0..STRIPES).find(|&stripe| is_striped && senders(to, stripe).contains(&self.me))?;
        Some(Payload::Stripe(shares[range(shares.len(), stripe)].to_vec().into()))
    }
}

impl Round {
    /// The polynomial through this node's shares and its peers' stripes, once all six are in.
    pub(super) fn through_stripes(&self, setup: &Setup) -> Option<Polynomial> {
        let (me, own) = (setup.me, self.shares(setup.me).filter(|_| setup.may_stripe())?);
        let stripe_of = |node: NodeId, stripe| match &self.parts[node.index()].as_ref()?.payload {
            Payload::Stripe(words) if words.len() == range(own.len(), stripe).len() => Some(&**words),
            _ => None,
        };
        let given = |stripe| {
            let [a, b] = senders(me, stripe);
            Some(([me, a, b], [&own[range(own.len(), stripe)], stripe_of(a, stripe)?, stripe_of(b, stripe)?]))
        };
        let stripes: Vec<_> = (0..STRIPES).map(given).collect::<Option<_>>()?;

        let whole = |node: NodeId| {
            let mut shares = vec![Default::default(); own.len()];
            let outs = split(&mut shares, stripes.iter().map(|(_, lists)| lists[0].len()));
            outs.into_par_iter().zip(&stripes).for_each(|(out, (nodes, lists))| {
                combine(&lagrange(nodes, point(node)), lists, 0, out);
            });
            (node, Words::from(shares))
        };
        let [a, b] = senders(me, 0);
        let (a, b) = rayon::join(|| whole(a), || whole(b));
        Some(Polynomial::new([(me, own.clone()), a, b], self.expected.as_ref()?, setup.others()))
    }
}
