//! From the ledger's record of an attempt to the circuit's words, and back. Nodes and auditors share this, so what is
//! run, what is proved and what is checked cannot differ.

use std::sync::Arc;

use qm_market::{Account, MakerId, TraderId};
use qm_matching::{PACKET_WORDS, Sealed, SealedError};
use qm_mpc::{JobId, PartyKeys, Revealed};
use qm_primitives::{Digest, NodeSet, Word, Words};
use qm_proof::{Parent, SlotStatement};
use qm_protocol::{PacketWords, Pad, SlotResult, Venue, read_rows};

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

    /// The makers that take part in its run, and whose quotes it does not read.
    pub(super) fn unread_makers(&self) -> impl Iterator<Item = MakerId> {
        (0..self.roster.makers).map(MakerId).filter(|&maker| self.barred.contains(&Account::Maker(maker)))
    }

    /// Its inputs, given the hash that draws the slot's lotteries. The ledger admits nothing that makes this fail.
    pub fn inputs(&self, venue: &Venue, lottery: Digest) -> Result<RunInputs, SealedError> {
        let layout = venue.table_layout();
        let (mut present, mut quoting) = (vec![false; layout.traders as usize], vec![false; layout.makers.into()]);
        let (traders, quote_words) = (present.len() * PACKET_WORDS, venue.matching.quote_packet_words());
        let mut words = vec![Word::default(); traders + quoting.len() * quote_words];
        let (orders, quotes) = words.split_at_mut(traders);
        for (trader, own) in (0..).map(TraderId).zip(orders.as_chunks_mut().0) {
            if let Some(rows) = self.packets.trader_rows(trader).filter(|_| self.reads(Account::Trader(trader))) {
                (present[trader.0 as usize], *own) = (true, read_rows(rows).map(Word::new));
            }
        }
        for (maker, own) in (0..self.roster.makers).map(MakerId).zip(quotes.chunks_mut(quote_words)) {
            if let Some(rows) = self.packets.quotes(maker).filter(|_| self.reads(Account::Maker(maker))) {
                quoting[usize::from(maker.0)] = true;
                own.iter_mut().zip(rows.as_flattened()).for_each(|(own, &word)| *own = Word::new(word));
            }
        }
        let public = venue.matching.public_inputs(&Sealed {
            slot: self.slot,
            references: &self.references,
            panels: &self.panels,
            present: &present,
            quoting: &quoting,
            check_seed: self.check_seed,
            transfers: &Vec::from_iter(self.transfers.iter().map(|it| it.transfer)),
            set_aside: &Vec::from_iter(self.set_aside.iter().map(|it| it.transfer)),
            lottery,
            parent: &self.parent.seating,
        })?;
        Ok(RunInputs { packets: words.into(), public })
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
