//! From the ledger's record of an attempt to the circuit's words, and back. Nodes and auditors share this, so what is
//! run, what is proved and what is checked cannot differ.

use std::sync::Arc;

use qm_market::{Account, MakerId, TraderId};
use qm_matching::{PACKET_WORDS, Sealed, SealedError};
use qm_mpc::{JobId, PartyKeys, Revealed};
use qm_primitives::{Digest, NodeSet, Word, Words};
use qm_proof::{Parent, SlotStatement};
use qm_protocol::{PacketWords, Pad, SlotResult, Venue};

use crate::{Attempt, OpenJob, ProofRoots};

/// What everybody knows of a run before it starts.
#[derive(Clone, Debug)]
pub struct RunInputs {
    /// Every trader's packet, and then every maker's. One that takes no part has zeros.
    pub packets: Words,
    /// The circuit's public inputs.
    pub public: Vec<Words>,
}

/// All that a slot proof is about.
#[derive(Clone, Debug)]
pub struct ProofInputs {
    /// Those of the run.
    pub run: RunInputs,
    job: JobId,
    provers: NodeSet,
    pad: Pad,
    result: Arc<SlotResult>,
    roots: Arc<ProofRoots>,
    /// Empty unless the run started from the opening balances.
    opening: Vec<Word>,
}

impl Attempt {
    /// The traders' packets that its run reads.
    pub fn served_packets(&self) -> impl Iterator<Item = (TraderId, PacketWords)> {
        self.packets.packets().filter(|&(trader, _)| self.reads(Account::Trader(trader)))
    }

    /// Whether its run reads a packet from this account.
    pub fn reads(&self, account: Account) -> bool {
        !self.below_floor && self.roster.covers(account) && !self.barred.contains(&account)
    }

    /// Its inputs, given the hash that draws the slot's lotteries. The ledger admits nothing that makes this fail.
    pub fn inputs(&self, venue: &Venue, lottery: Digest) -> Result<RunInputs, SealedError> {
        let layout = venue.table_layout();
        let (mut present, mut quoting) = (vec![false; layout.traders as usize], vec![false; layout.makers.into()]);
        let maker_rows = venue.matching.quote_packet_words() / PACKET_WORDS;
        let mut rows = vec![[Word::default(); PACKET_WORDS]; present.len() + quoting.len() * maker_rows];
        let (orders, quotes) = rows.split_at_mut(present.len());
        for (trader, words) in self.served_packets() {
            (present[trader.0 as usize], orders[trader.0 as usize]) = (true, words.map(Word::new));
        }
        for (maker, rows) in (0..self.roster.makers).zip(quotes.chunks_mut(maker_rows)) {
            if let Some(words) =
                self.packets.quotes(MakerId(maker)).filter(|_| self.reads(Account::Maker(MakerId(maker))))
            {
                quoting[usize::from(maker)] = true;
                rows.iter_mut().zip(words).for_each(|(row, words)| *row = words.map(Word::new));
            }
        }
        let public = venue.matching.public_inputs(&Sealed {
            slot: self.slot,
            references: &self.references,
            present: &present,
            quoting: &quoting,
            check_seed: self.check_seed,
            transfers: &Vec::from_iter(self.transfers.iter().map(|it| it.transfer)),
            lottery,
            parent: &self.parent.seating,
        })?;
        Ok(RunInputs { packets: rows.into_flattened().into(), public })
    }

    /// Whether each of its transfers took effect. Words that say neither, which no proof could show, count as no.
    pub fn transfer_verdicts(&self, venue: &Venue, outcomes: &Words, nonces: &Revealed) -> Vec<bool> {
        let party = venue.matching.public_party();
        let masked = outcomes.get(venue.matching.outcome_range(party)).unwrap_or_default();
        let words = PartyKeys::public(party).outcome_masks(nonces, masked.len()).unmask(masked);
        venue.matching.read_verdicts(&words).unwrap_or_else(|_| vec![false; self.transfers.len()])
    }
}

impl ProofInputs {
    pub(super) fn new(
        venue: &Venue,
        (job, provers): (JobId, NodeSet),
        attempt: &Attempt,
        result: &Arc<SlotResult>,
        roots: &Arc<ProofRoots>,
    ) -> Option<Self> {
        let opening = if roots.parent.is_none() { venue.opening_state() } else { Vec::new() };
        let run = attempt.inputs(venue, result.claim.lottery).ok()?;
        Some(Self {
            run,
            job,
            provers,
            pad: attempt.pad,
            result: Arc::clone(result),
            roots: Arc::clone(roots),
            opening,
        })
    }

    /// The statement, for a prover or a verifier.
    pub fn statement(&self) -> SlotStatement<'_> {
        SlotStatement {
            job: self.job,
            provers: self.provers,
            // A pad serves one slot, so it names that too.
            slot: self.pad.0,
            tape: &self.roots.tape,
            sheet: &self.roots.sheet,
            parent: self.roots.parent.as_ref().map_or(Parent::Opening(&self.opening), Parent::Run),
            packets: &self.run.packets,
            public: &self.run.public,
            outcomes: &self.result.outcomes,
        }
    }
}

impl OpenJob {
    /// If it is a proof, what it is to prove.
    pub fn proof_inputs(&self, venue: &Venue) -> Option<ProofInputs> {
        let place = (self.job.id, self.job.crew.members);
        ProofInputs::new(venue, place, self.attempt.as_ref()?, self.result.as_ref()?, self.roots.as_ref()?)
    }
}
