//! Spreading a long round over all links, and over the idle moments of the rounds before it.
//!
//! A node needs two peers' shares of each word, but not the same two for every word. In a vouched crew the chunks of a
//! long round are dealt into stripes, and each pair of a node's peers sends it one. That is no more bytes than two
//! whole lists, and a node's links carry more side by side than any two do.
//!
//! Shares that are known some rounds early are sent ahead, a piece behind each round's own message, when the wire would
//! otherwise be waiting for the hop and the arithmetic. They follow from words that were vouched for, as any share
//! does.
//!
//! A member that is late or far away would set everybody's pace, so each may name peers that are to send it nothing but
//! their headers.
//!
//! All this is only a short cut. The stripes give a polynomial, which five headers must fit like any other. If they do
//! not, or if one is late, the node asks for whole shares, and its peers send it no more stripes in that job.

use std::collections::BTreeMap;

use qm_primitives::{NODES, NodeId, NodeSet, Word, Words};

use super::exchange::{EARLY_BYTES, Exchange, MAX_ROUNDS, Round};
use super::polynomial::{Basis, Polynomial};
use super::{CHUNK_WORDS, Message, Mode, Payload, Setup};

/// A shorter round is over sooner if it waits for two peers than for six.
pub const STRIPED_FROM_WORDS: usize = 8 * CHUNK_WORDS;

/// What has gone ahead of a round.
#[derive(Default)]
pub(super) struct Ahead {
    /// How many of this node's first shares.
    pub sent: usize,
    /// The start of each peer's stripe.
    pub received: [Vec<Word>; NODES],
}

impl Ahead {
    /// Puts what came ahead before the rest of a stripe.
    pub fn complete(&mut self, author: NodeId, payload: &mut Payload) {
        let start = &mut self.received[author.index()];
        if let Payload::Stripe(stripe) = payload
            && !start.is_empty()
        {
            start.extend_from_slice(stripe);
            *stripe = std::mem::take(start).into();
        }
    }
}

impl Setup {
    pub(super) fn may_stripe(&self) -> bool {
        self.crew.mode == Mode::Vouched && self.inquiry.is_none()
    }

    /// Those whose shares `to` may be sent, starting with the member before it in the ring.
    fn suppliers(&self, to: NodeId) -> Vec<NodeId> {
        let peers = self.crew.members - to.into();
        let wanted = Some(peers - self.shunned[to.index()]).filter(|wanted| wanted.len() >= 2).unwrap_or(peers);
        let (earlier, later): (Vec<_>, Vec<_>) = wanted.iter().partition(|&node| node < to);
        later.into_iter().chain(earlier).rev().collect()
    }

    /// The two that send `to` their shares of a short round, until it asks others.
    pub(super) fn first_sources(&self, to: NodeId) -> NodeSet {
        self.suppliers(to).into_iter().take(2).collect()
    }

    /// By stripe, who sends it to `to`.
    pub(super) fn senders(&self, to: NodeId) -> Vec<[NodeId; 2]> {
        self.suppliers(to).as_chunks().0.to_vec()
    }
}

/// Those of the words from `start` on that are in one of `stripes` stripes.
fn cut(mut words: &[Word], mut start: usize, stripe: usize, stripes: usize) -> Vec<Word> {
    let mut cut = Vec::with_capacity(words.len() / stripes + CHUNK_WORDS);
    while !words.is_empty() {
        let (run, rest) = words.split_at(words.len().min(CHUNK_WORDS - start % CHUNK_WORDS));
        if start / CHUNK_WORDS % stripes == stripe {
            cut.extend_from_slice(run);
        }
        (words, start) = (rest, start + run.len());
    }
    cut
}

fn stripe_len(len: usize, stripe: usize, stripes: usize) -> usize {
    let turn = stripes * CHUNK_WORDS;
    len / turn * CHUNK_WORDS + (len % turn).saturating_sub(stripe * CHUNK_WORDS).min(CHUNK_WORDS)
}

impl Exchange {
    /// By seat, what each peer gets of these `shares`, which begin at `start` in a round of `len`, if that is striped.
    pub fn stripes(&self, len: usize, start: usize, shares: &[Word]) -> [Option<Words>; NODES] {
        let is_long = self.setup.may_stripe() && len >= self.setup.striped_from_words;
        // Peers that shun different members have different numbers of stripes.
        let mut cuts = BTreeMap::new();
        std::array::from_fn(|seat| {
            let is_taker = |&to: &NodeId| is_long && self.setup.others().contains(to) && self.peers[seat].takes_stripes;
            let senders = self.setup.senders(NodeId::new(seat).filter(is_taker)?);
            let stripe = senders.iter().position(|pair| pair.contains(&self.setup.me))?;
            let make = || Words::from(cut(shares, start, stripe, senders.len()));
            Some(cuts.entry((stripe, senders.len())).or_insert_with(make).clone())
        })
    }

    pub fn send_ahead(&mut self, rounds_on: u32, len: usize, shares: &[Word]) {
        if shares.is_empty() || !self.setup.may_stripe() {
            return;
        }
        let round = self.next_round - 1 + rounds_on;
        let sent = &mut self.rounds.entry(round).or_default().ahead.sent;
        let start = std::mem::replace(sent, *sent + shares.len());
        for (to, piece) in NodeId::all().zip(self.stripes(len, start, shares)) {
            if let Some(piece) = piece.filter(|piece| !piece.is_empty()) {
                self.outbox.push((to, Message::Ahead(self.setup.job, round, piece)));
            }
        }
    }

    pub fn file_ahead(&mut self, from: NodeId, round: u32, shares: &[Word]) {
        let early = &mut self.peers[from.index()].early_bytes;
        if self.setup.may_stripe() && round < MAX_ROUNDS && *early + size_of_val(shares) <= EARLY_BYTES {
            *early += size_of_val(shares);
            let round = self.rounds.entry(round).or_default();
            if !round.closed {
                round.ahead.received[from.index()].extend_from_slice(shares);
            }
        }
    }
}

impl Round {
    /// The polynomial through this node's shares and its peers' stripes, once they are all in.
    pub(super) fn through_stripes(&self, setup: &Setup) -> Option<Polynomial> {
        let (own, senders) = (self.shares(setup.me).filter(|_| setup.may_stripe())?, setup.senders(setup.me));
        let stripe_of = |node: NodeId, stripe| match &self.parts[node.index()].as_ref()?.payload {
            Payload::Stripe(words) if words.len() == stripe_len(own.len(), stripe, senders.len()) => {
                Some((node, words.clone()))
            }
            _ => None,
        };
        let given = |(stripe, &[a, b]): (usize, &[NodeId; 2])| Some([stripe_of(a, stripe)?, stripe_of(b, stripe)?]);
        let stripes = senders.iter().enumerate().map(given).collect::<Option<_>>()?;
        Some(Polynomial::new(Basis { own: (setup.me, own.clone()), stripes }, self.expected.as_ref()?, setup.others()))
    }
}
