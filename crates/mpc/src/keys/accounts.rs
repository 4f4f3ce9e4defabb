//! A node's side of every party's keys.
//!
//! A tape or sheet covers the parties that were admitted when its job was opened. Every other place gets stand-in
//! keys that no party holds, so all nodes agree on it whoever has been admitted since.

use std::ops::Range;
use std::sync::Arc;

use qm_circuit::{Circuit, Role, Source};
use qm_primitives::{Digest, Word};
use rayon::prelude::*;

use super::party::{agreed, public_party_key};
use super::sealed::Sealer;
use super::tree::{SHORT_OUTCOME_WORDS, leaf};
use super::{BLINDER_WORDS, KeyError, NodeKeys, PAIRS, PairSet, Point, Purpose};
use crate::random::{PartyKey, PartyPurpose, Seat, party_words};
use crate::shares::split;
use crate::{JobId, Memo, Shares};

const AGREED: Memo = Memo { name: "agreed", keeps: 1000 };

/// One party's keys, in the order of the pairs that the node holds.
pub(super) type Held = Arc<[PartyKey]>;

/// The keys that one node shares with each party, in one epoch. A clone shares them.
#[derive(Clone)]
pub struct Accounts {
    keys: NodeKeys,
    parties: Vec<Option<Held>>,
}

/// A node's shares of all parties' masks on one tape.
#[derive(Clone)]
pub struct OutcomeShares {
    /// [`BLINDER_WORDS`] for each party.
    pub(crate) blinders: Shares,
    /// By tensor. Empty for all but outcome gates.
    pub(crate) masks: Vec<Shares>,
}

opaque_debug!(Accounts, OutcomeShares);

impl Accounts {
    /// Makes room for `parties`, of which the last is the public party.
    pub fn new(keys: NodeKeys, parties: usize) -> Self {
        let mut parties = vec![None; parties];
        if let Some(last) = parties.last_mut() {
            *last = Some(keys.secrets().map(|(pair, _)| public_party_key(pair)).collect());
        }
        Self { keys, parties }
    }

    /// The node's own keys.
    pub fn keys(&self) -> &NodeKeys {
        &self.keys
    }

    /// Agrees keys with parties, by number and exchange key. Their [`Possession`](super::Possession) must have been
    /// checked.
    pub fn admit(&mut self, parties: &[(usize, Point)]) -> Result<(), KeyError> {
        self.admit_from(&[], parties).map(drop)
    }

    /// The same, but takes what it can from the bytes that [`Accounts::seal`] gave. Says for how many parties they had
    /// nothing sound.
    pub fn admit_from(&mut self, sealed: &[u8], parties: &[(usize, Point)]) -> Result<usize, KeyError> {
        let sealer = Sealer::new(&self.keys);
        let agree = |&(party, exchange): &(usize, Point)| {
            if party >= self.parties.len().saturating_sub(1) {
                return Err(KeyError::Party);
            }
            if let Some(held) = sealer.open(sealed, party, &exchange) {
                return Ok((party, held, false));
            }
            let point = exchange.decompress()?;
            let shared = Vec::from_iter(self.keys.secrets().map(|(_, k)| AGREED.of(&(exchange, k), || point * k)));
            let pairs = PairSet::held_by(self.keys.node());
            Ok((party, agreed(&self.keys.public().scope, party, pairs, &shared).collect(), true))
        };
        let mut lacked = 0;
        for (party, held, is_fresh) in parties.par_iter().map(agree).collect::<Result<Vec<_>, _>>()? {
            self.parties[party] = Some(held);
            lacked += usize::from(is_fresh);
        }
        Ok(lacked)
    }

    /// The keys of these parties, in a form that only this node's 15 secrets open. They must be in order, and have been
    /// admitted with these exchange keys.
    pub fn seal(&self, parties: &[(usize, Point)]) -> Vec<u8> {
        let sealer = Sealer::new(&self.keys);
        let seal = |(party, exchange): &(usize, Point)| {
            Some(sealer.seal(*party, exchange, self.parties.get(*party)?.as_ref()?))
        };
        Vec::from_iter(parties.iter().filter_map(seal)).into_flattened()
    }

    /// This node's shares of a slot's pads, laid out like the circuit's input.
    pub fn pad_shares(&self, circuit: &Circuit, slot: u64, covered: &[Range<usize>]) -> Result<Shares, KeyError> {
        let mut shares = Shares::zeros(circuit.input_len());
        let each = split(&mut shares, circuit.packet_lens());
        self.fill(covered, &PartyPurpose::Pad(slot), each)?;
        Ok(shares)
    }

    /// This node's shares of a tape's outcome masks and fingerprint blinders.
    pub fn outcome_shares(
        &self,
        circuit: &Circuit,
        tape: JobId,
        covered: &[Range<usize>],
    ) -> Result<OutcomeShares, KeyError> {
        let mut nonces = [Point::default(); PAIRS];
        for (pair, nonce) in self.keys.values(Purpose::Nonce(tape)) {
            nonces[pair.index()] = nonce;
        }
        let mut shares = OutcomeShares::zeros(circuit);
        let mut lens = vec![0; circuit.parties];
        shares.for_each_piece(circuit, |party, piece| lens[party] += piece.len());

        let mut streams = Shares::zeros(lens.iter().sum());
        self.fill(covered, &PartyPurpose::Outcome(tape, &nonces), split(&mut streams, lens.iter().copied()))?;
        let mut unread = split(&mut streams, lens.iter().copied());
        shares.for_each_piece(circuit, |party, piece| {
            piece.copy_from_slice(unread[party].split_off_mut(..piece.len()).unwrap_or_default());
        });
        Ok(shares)
    }

    /// Fills `each[party]` with this node's shares of that party's words.
    fn fill(&self, covered: &[Range<usize>], purpose: &PartyPurpose, each: Vec<&mut [Word]>) -> Result<(), KeyError> {
        let seat = Seat::of(self.keys.node());
        let stand_in = |(_, k): (_, &curve25519_dalek::Scalar)| Digest::of("quillmark stand-in", k.as_bytes()).0.into();
        let stand_ins: Vec<PartyKey> = self.keys.secrets().map(stand_in).collect();
        each.into_par_iter().enumerate().with_min_len(64).try_for_each(|(party, out)| {
            let is_covered = party + 1 == self.parties.len() || covered.iter().any(|range| range.contains(&party));
            let keys = if is_covered { self.parties.get(party).and_then(Option::as_deref) } else { Some(&*stand_ins) };
            let keys = keys.ok_or(KeyError::Party)?;
            let has_tree = party + 1 < self.parties.len() && out.len() > BLINDER_WORDS + SHORT_OUTCOME_WORDS;
            let leaves = match *purpose {
                PartyPurpose::Outcome(tape, _) if has_tree => {
                    Some(Vec::from_iter(keys.iter().map(|it| leaf(it, tape))))
                }
                _ => None,
            };
            party_words(&seat, &self.keys.hook, party, leaves.as_deref().unwrap_or(keys), purpose, out);
            Ok(())
        })
    }
}

impl OutcomeShares {
    /// All zero. This is what the replay of a void making uses, since its seeds do not give outcome masks.
    pub fn zeros(circuit: &Circuit) -> Self {
        let masks =
            circuit.tensors.iter().map(|tensor| Shares::zeros(owners(&tensor.source).map_or(0, |_| tensor.len)));
        Self { blinders: Shares::zeros(circuit.parties * BLINDER_WORDS), masks: masks.collect() }
    }

    /// Visits each party's words in the order of its stream: its blinder, then its part of each outcome gate.
    fn for_each_piece(&mut self, circuit: &Circuit, mut visit: impl FnMut(usize, &mut [Word])) {
        self.blinders.chunks_mut(BLINDER_WORDS).enumerate().for_each(|(party, piece)| visit(party, piece));
        for (tensor, masks) in circuit.tensors.iter().zip(&mut self.masks) {
            if let Some((first_party, words_each)) = owners(&tensor.source) {
                (first_party..).zip(masks.chunks_mut(words_each.max(1))).for_each(|(party, piece)| visit(party, piece));
            }
        }
    }
}

fn owners(source: &Source) -> Option<(usize, usize)> {
    match source {
        Source::Gate(gate) => match gate.role {
            Role::Outcome { first_party, words_each } => Some((first_party, words_each)),
            _ => None,
        },
        _ => None,
    }
}
