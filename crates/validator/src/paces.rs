//! Whom a validator asks for a proof, and how long it waits.
//!
//! A prover that withholds the proof looks like a slow link. But on a slow link a second copy would only hold up the first. So
//! the prover that was last the quickest is asked, and is given twice that time. One that drags its feet is soon no longer the
//! quickest.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_ledger::ScarceProof;
use qm_primitives::{ClockStep, Time};
use qm_protocol::{Fetching, Peer, ValidatorId, Venue};

/// However slow the provers have been, the next is asked too after this many slots.
const MOST_PATIENCE_SLOTS: u32 = 8;

#[derive(Default)]
pub(crate) struct Paces {
    /// How long each peer took over the last proof that it was asked for.
    took: BTreeMap<Peer, Duration>,
    /// Until when the link may be filled by copies that are no longer needed.
    filled: Time,
}

impl Paces {
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift([&mut self.filled]);
    }

    pub fn fetching(&self, now: Time, venue: &Venue, proof: &ScarceProof) -> Fetching {
        let quickest = proof.provers.iter().filter_map(|prover| self.took.get(&Peer::Node(prover))).min();
        let patience = 2 * quickest.copied().unwrap_or_default() + self.filled.since(now);
        // A proof is about as long as a state.
        Fetching::new(now, proof.digest, venue.longest_state_len())
            .backing_off(patience.min(venue.genesis.terms.span(MOST_PATIENCE_SLOTS)))
    }

    /// Each prover by itself, the untried and the quickest first, and then all other servers. Of equals, each validator
    /// starts with another.
    pub fn sources(&self, proof: &ScarceProof, me: ValidatorId, linked: impl Iterator<Item = Peer>) -> Vec<Vec<Peer>> {
        let servers = linked.filter(|peer| matches!(peer, Peer::Node(_) | Peer::Validator(_)));
        let (mut provers, others): (Vec<_>, _) =
            servers.partition(|&peer| matches!(peer, Peer::Node(node) if proof.provers.contains(node)));
        let first = usize::from(me.0) % provers.len().max(1);
        provers.rotate_left(first);
        provers.sort_by_key(|prover| self.took.get(prover));
        provers.into_iter().map(|prover| vec![prover]).chain([others]).collect()
    }

    /// A fetch is over. All who were asked in vain count as having taken the whole of it.
    pub fn note(&mut self, now: Time, fetching: &Fetching, supplier: Option<Peer>) {
        let Some(began) = fetching.first_asked().map(|(_, at)| at).min() else { return };
        for (peer, at) in fetching.first_asked() {
            self.took.insert(peer, now.since(if Some(peer) == supplier { at } else { began }));
        }
        let each = supplier.and_then(|peer| self.took.get(&peer).copied()).unwrap_or(now.since(began));
        self.filled = now + each * fetching.answers_owed() as u32;
    }
}
