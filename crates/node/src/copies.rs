//! Keeping the slots' proofs that other nodes have made.
//!
//! Two of a proof's three provers may be corrupt, and the third may lose its disk before an archive has come. So every
//! node keeps every proof. Each prover sends it to its share of the other four before it reports, and a proof that the
//! ledger has recorded is thus already with two honest nodes. A node that was sent none, or a wrong one, fetches it.

use std::collections::VecDeque;
use std::sync::Arc;

use qm_market::Slot;
use qm_primitives::{NODES, NodeId, NodeSet, Time};
use qm_protocol::{Bulletin, Header};

use crate::context::Context;
use crate::store::{Kind, Label, Store};

/// More than one node can have proofs under way.
const OFFERS_PER_PEER: usize = 10;
const OFFERED_BYTES_PER_PEER: usize = 64 << 20;
/// A proof that is on its way is given this long, so that a healthy slot has no fetch.
const FETCH_AFTER_SLOTS: u32 = 2;
/// A proof that nobody supplies is given up once this many later ones are missing, or after this many slots.
const MOST_MISSING: usize = 32;
const GIVE_UP_SLOTS: u32 = 60;

#[derive(Default)]
pub(crate) struct Copies {
    /// What each peer has sent, and the ledger has yet to name. Oldest first.
    offers: [VecDeque<Offer>; NODES],
    /// The recorded proofs that are not here, and since when by the ledger's time.
    missing: VecDeque<(Slot, Label, Time)>,
}

struct Offer {
    slot: Slot,
    proof: Arc<Vec<u8>>,
}

/// The nodes to which one of a proof's `provers` sends it.
pub(crate) fn recipients(prover: NodeId, provers: NodeSet) -> NodeSet {
    let senders = (NodeSet::ALL - provers).iter().zip(provers.iter().cycle());
    senders.filter(|&(_, sender)| sender == prover).map(|(recipient, _)| recipient).collect()
}

impl Copies {
    pub fn on_offer(&mut self, from: NodeId, slot: Slot, proof: Arc<Vec<u8>>) {
        let offers = &mut self.offers[from.index()];
        offers.retain(|offer| offer.slot != slot);
        offers.push_back(Offer { slot, proof });
        let bytes = |offers: &VecDeque<Offer>| offers.iter().map(|offer| offer.proof.len()).sum::<usize>();
        while offers.len() > OFFERS_PER_PEER || bytes(offers) > OFFERED_BYTES_PER_PEER {
            offers.pop_front();
        }
    }

    /// The state may forget a slot in the very block after its proof, so this goes by the headers.
    pub fn on_header(&mut self, header: &Header) {
        for bulletin in &header.bulletins {
            if let Bulletin::Proved { slot, proof, .. } = *bulletin {
                self.missing.push_back((
                    slot,
                    Label { kind: Kind::Proof, number: slot.0, digest: proof },
                    header.steady_time(),
                ));
            }
        }
        self.missing.drain(..self.missing.len().saturating_sub(MOST_MISSING));
    }

    pub fn pass(&mut self, cx: &mut Context, store: &mut Store) {
        let (ledger, mut is_fetching) = (cx.ledger, false);
        self.missing.retain(|(_, label, since)| {
            !store.has(&label.digest) && ledger.steady_time().since(*since) < cx.allowance(GIVE_UP_SLOTS)
        });
        if cx.is_disk_stuck() {
            return;
        }
        for &(slot, label, since) in &self.missing {
            for (from, offers) in NodeId::all().zip(&mut self.offers) {
                if let Some(offer) = offers.iter().position(|offer| offer.slot == slot).and_then(|at| offers.remove(at))
                {
                    store.offer(cx, label, from, offer.proof);
                }
            }
            if store.is_seeking(&label.digest)
                || !is_fetching && ledger.steady_time().since(since) >= cx.allowance(FETCH_AFTER_SLOTS)
            {
                is_fetching |= store.need(cx, label).is_none() && !store.is_lost(&label.digest);
            }
        }
        for offers in &mut self.offers {
            offers.retain(|offer| offer.slot >= ledger.next_seal() || ledger.slot(offer.slot).is_some());
        }
    }
}
