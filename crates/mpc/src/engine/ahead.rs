//! Sending shares that are known some rounds early: a piece behind each round's own message, when the wire would otherwise
//! be waiting for the hop and the arithmetic.
//!
//! A piece follows from the transcript of the round that it travels behind, so it may go wherever that round's shares may.
//! In a vouched crew those follow from words that were vouched for. In a triple it is [shut](super::locks) as they are.
//! A piece is not signed: its own round's header has the hashes of all the shares, whenever they went.

use qm_primitives::{NODES, NodeId, SMALL_CREW, Word, Words};

use super::exchange::{EARLY_BYTES, Exchange, MAX_ROUNDS};
use super::folds::{BLOCK, fold};
use super::{Message, Mode, Payload, Setup};

/// Fewer blocks are not worth a message of their own, and wait for their round's.
const LEAST_PIECE: usize = 8;

/// What has gone ahead of a round.
#[derive(Default)]
pub(super) struct Ahead {
    /// How many of this node's first shares. They are whole blocks.
    sent: usize,
    /// The start of each peer's fold, or in a triple of its shares.
    pub received: [Vec<Word>; NODES],
}

impl Setup {
    /// Whether three nodes do the job by themselves. Each then needs all the shares of both others.
    pub(super) fn is_triple(&self) -> bool {
        self.crew.mode == Mode::Whole && self.crew.members.len() == SMALL_CREW
    }
}

impl Ahead {
    /// What is left to send of this node's shares, unless that is simply all of them.
    pub fn rest(&self, setup: &Setup, shares: &[Word]) -> Option<Payload> {
        let rest = &shares[self.sent..];
        if setup.folds() {
            return Some(Payload::Fold(fold(setup.me, rest).into()));
        }
        (self.sent > 0).then(|| Payload::Rest(self.sent as u32, rest.to_vec().into()))
    }

    /// Puts what came ahead before the rest. If some of a triple's shares were lost, it drops the others, and says so.
    #[must_use]
    pub fn complete(&mut self, author: NodeId, payload: &mut Payload) -> bool {
        let start = &mut self.received[author.index()];
        let join = |start: &mut Vec<Word>, rest: &Words| {
            start.extend_from_slice(rest);
            Words::from(std::mem::take(start))
        };
        match payload {
            Payload::Fold(rest) if !start.is_empty() => *rest = join(start, rest),
            Payload::Rest(after, rest) if *after as usize == start.len() => {
                *payload = Payload::Words(join(start, rest))
            }
            Payload::Rest(..) => {
                *payload = Payload::None;
                return false;
            }
            _ => {}
        }
        true
    }
}

impl Exchange {
    /// Sends more of `known`, the first shares of the opening that is `openings_on` from the one just offered.
    pub fn send_ahead(&mut self, openings_on: u32, known: &[Word]) {
        let setup = self.setup.clone();
        let round = match self.locks.shut_round() {
            _ if known.is_empty() => return,
            // Each opening has a round of readiness before it.
            Some(offered) => offered + 2 * openings_on,
            None if setup.folds() => self.next_round - 1 + openings_on,
            None => return,
        };
        let sent = &mut self.rounds.entry(round).or_default().ahead.sent;
        let unsent = (known.len() - *sent) / BLOCK;
        let blocks = unsent.div_ceil(openings_on as usize).max(LEAST_PIECE);
        if blocks <= unsent {
            let shares = &known[*sent..][..BLOCK * blocks];
            let (after, piece) =
                if setup.folds() { (*sent / 2, fold(setup.me, shares)) } else { (*sent, shares.to_vec()) };
            *sent += shares.len();
            let piece = Message::Ahead(setup.job, round, after as u32, piece.into());
            if setup.folds() { self.broadcast(&piece) } else { self.broadcast_shut(&piece) }
        }
    }

    /// Takes a piece that comes `after` so many words, if just those have come.
    pub fn file_ahead(&mut self, from: NodeId, round: u32, after: u32, piece: &[Word]) {
        let is_used = self.setup.folds() || self.setup.is_triple();
        let early = &mut self.peers[from.index()].early_bytes;
        if is_used && round < MAX_ROUNDS && *early + size_of_val(piece) <= EARLY_BYTES {
            *early += size_of_val(piece);
            let round = self.rounds.entry(round).or_default();
            let start = &mut round.ahead.received[from.index()];
            if !round.closed && start.len() == after as usize {
                start.extend_from_slice(piece);
            }
        }
    }
}
