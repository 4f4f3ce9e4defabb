//! Notices a node that signs two receipts for one slot, or two claims for one attempt, or a claim that four others
//! contradict.
//!
//! It hears what nodes send to this validator and what the ledger records, so a node that tells different validators
//! different things is caught as soon as one of them is in a block.

use std::collections::{BTreeMap, BTreeSet};

use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{NodeId, Signature, Signed};
use qm_protocol::{Claim, Epoch, Evidence, Receipt, WrongResult};

/// How many statements of each kind are kept for one seat. Only its holder can push its own out.
const KEPT: usize = 1024;

/// The first statement that was heard for each place.
struct Said<Place, T>(BTreeMap<NodeId, BTreeMap<Place, T>>);

/// What a statement turned out to be.
#[derive(Debug)]
pub(crate) enum Heard {
    First,
    Again,
    Conflict(Evidence),
}

impl<Place: Ord, T> Said<Place, T> {
    /// The earlier statement for this place, if there is one.
    fn hear(&mut self, node: NodeId, place: Place, statement: impl FnOnce() -> T) -> Option<&T> {
        let said = self.0.entry(node).or_default();
        if said.contains_key(&place) {
            return said.get(&place);
        }
        said.insert(place, statement());
        if said.len() > KEPT {
            said.pop_first();
        }
        None
    }
}

pub(crate) struct Conflicts {
    receipts: Said<(Slot, Epoch), Signed<Receipt>>,
    claims: Said<(JobId, Epoch), (Claim, Signature)>,
    /// The attempts that have had a new claim since their claims were last compared.
    voted_on: BTreeSet<JobId>,
}

impl Conflicts {
    pub fn new() -> Self {
        Self { receipts: Said(BTreeMap::new()), claims: Said(BTreeMap::new()), voted_on: BTreeSet::new() }
    }

    /// The signature must have been checked. Every validator puts the same two in the same order, so that the
    /// evidence has one id.
    pub fn receipt(&mut self, receipt: &Signed<Receipt>) -> Heard {
        let Receipt { epoch, slot, node, .. } = receipt.body;
        match self.receipts.hear(node, (slot, epoch), || receipt.clone()) {
            None => Heard::First,
            Some(first) if first.body == receipt.body => Heard::Again,
            Some(first) => {
                let mut both = [first.clone(), receipt.clone()];
                both.sort_by_key(|receipt| receipt.body.root);
                Heard::Conflict(Evidence::TwoReceipts(Box::new(both)))
            }
        }
    }

    /// As [`Self::receipt`].
    pub fn claim(&mut self, node: NodeId, claim: &Claim, signature: Signature) -> Heard {
        match self.claims.hear(node, (claim.attempt, claim.epoch), || (claim.clone(), signature)) {
            None => {
                self.voted_on.insert(claim.attempt);
                Heard::First
            }
            Some((first, _)) if first == claim => Heard::Again,
            Some(first) => {
                let mut both = [first.clone(), (claim.clone(), signature)];
                both.sort_by_key(|(claim, _)| claim.digest());
                Heard::Conflict(Evidence::TwoClaims(node, Box::new(both)))
            }
        }
    }

    /// The evidence of wrong results that the claims heard since the last call complete.
    pub fn wrong_results(&mut self) -> Vec<WrongResult> {
        std::mem::take(&mut self.voted_on).into_iter().filter_map(|attempt| self.outvoted(attempt)).flatten().collect()
    }

    fn outvoted(&self, attempt: JobId) -> Option<Vec<WrongResult>> {
        let mut votes = Vec::new();
        for (&node, said) in &self.claims.0 {
            let claims = said.range((attempt, Epoch(0))..=(attempt, Epoch(u32::MAX)));
            votes.extend(claims.map(|(_, (claim, signature))| (claim, (node, *signature))));
        }
        let (right, witnesses) = votes.iter().find_map(|&(claim, _)| {
            let voters = Vec::from_iter(votes.iter().filter(|(other, _)| *other == claim).map(|&(_, vote)| vote));
            Some((claim, *voters.first_chunk()?))
        })?;
        let accuse = |(wrong, accused): (&Claim, _)| WrongResult {
            accused,
            wrong: wrong.clone(),
            witnesses,
            right: right.clone(),
        };
        Some(votes.into_iter().filter(|&(claim, _)| claim != right).map(accuse).collect())
    }
}
