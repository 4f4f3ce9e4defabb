//! Proofs: cutting each party's fingerprint out of them, and passing them on to whoever asks.
//!
//! One of a slot's three provers sends its fingerprints unasked. If they are lacking or wrong all are asked, as one is honest.
//! A whole proof is fetched from the nodes in turn, by the hash that the ledger has for it, if a guest asks for it or its
//! fingerprints were missed.
//! Nothing is fetched that the ledger does not name as a proof.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use qm_market::Slot;
use qm_primitives::{Digest, NODES, NodeId, Pages};
use qm_proof::SlotCommitments;
use qm_protocol::{Action, Certificate, Message, Peer, proof_digest};

use crate::Out;

type Body = Arc<Vec<u8>>;

const KEPT_BYTES: usize = 128 << 20;
/// A prover's last few fingerprints are held until the ledger says which count.
const OFFERS_PER_NODE: usize = 4;
const KEPT_NAMES: usize = 16_384;
const MAX_FETCHES: usize = 16;
const MAX_ASKERS: usize = 64;

#[derive(Default)]
pub(crate) struct Proofs {
    /// Slots that are proved, and whose fingerprints have not been published.
    proved: BTreeMap<Slot, Proved>,
    offers: BTreeMap<NodeId, Vec<(Slot, Body)>>,
    /// The hashes that the ledger has named as proofs, oldest first.
    named: VecDeque<Digest>,
    /// Proofs that match their hashes, oldest first.
    bodies: VecDeque<(Digest, Body)>,
    fetches: BTreeMap<Digest, Fetch>,
    /// Fetches start at each node in turn, so that none serves more than its share.
    started: usize,
}

struct Proved {
    proof: Digest,
    commitments: SlotCommitments,
    certificate: Arc<Certificate>,
    /// A client is waiting for it.
    wanted: bool,
    /// Its provers have been asked for the fingerprints.
    asked: bool,
}

#[derive(Default)]
struct Fetch {
    /// Who has been asked, in order.
    asked: Vec<NodeId>,
    /// The last was asked since the last quiet time.
    fresh: bool,
    askers: BTreeSet<u64>,
}

impl Proofs {
    pub fn name(&mut self, proof: Digest) {
        if !self.named.iter().rev().take(64).any(|&named| named == proof) {
            self.named.push_back(proof);
            self.named.drain(..self.named.len().saturating_sub(KEPT_NAMES));
        }
    }

    pub fn proved(&mut self, slot: Slot, proof: Digest, commitments: SlotCommitments, certificate: Arc<Certificate>) {
        self.name(proof);
        self.proved.insert(slot, Proved { proof, commitments, certificate, wanted: false, asked: false });
    }

    /// Says whether they are overdue.
    pub fn offer(&mut self, node: NodeId, slot: Slot, body: Body) -> bool {
        let offers = self.offers.entry(node).or_default();
        offers.push((slot, body));
        offers.drain(..offers.len().saturating_sub(OFFERS_PER_NODE));
        self.proved.get(&slot).is_some_and(|proved| proved.asked)
    }

    pub fn want(&mut self, slot: Slot) {
        self.proved.entry(slot).and_modify(|proved| proved.wanted = true);
    }

    /// The fingerprints that can now be published. This is slow, so it is done only at the slot's quiet time, and for those
    /// that are overdue.
    pub fn harvest(&mut self, kept_from: Slot) -> Vec<(Slot, Arc<Certificate>, Pages)> {
        let mut ready = Vec::new();
        for (slot, proved) in std::mem::take(&mut self.proved).split_off(&kept_from) {
            let (whole, mut offered) = (self.body(proved.proof), Vec::new());
            for offers in self.offers.values_mut() {
                offered.extend(offers.extract_if(.., |(of, _)| *of == slot).map(|(_, head)| head));
            }
            match offered.iter().chain(&whole).find_map(|body| qm_proof::fingerprints(body, &proved.commitments).ok()) {
                Some(pages) => ready.push((slot, proved.certificate, pages)),
                None if whole.is_some() => {}
                None => _ = self.proved.insert(slot, proved),
            }
        }
        ready
    }

    /// Asks for what the quiet time's harvest has lacked.
    pub fn chase(&mut self, out: &mut Out) {
        let stalled =
            self.fetches.iter_mut().filter_map(|(&proof, it)| (!std::mem::take(&mut it.fresh)).then_some(proof));
        Vec::from_iter(stalled).into_iter().for_each(|proof| self.ask_next(proof, out));

        let mut wanted = Vec::new();
        for proved in self.proved.values_mut() {
            if !std::mem::replace(&mut proved.asked, true) {
                out.push(Action::Send(NodeId::all().map(Peer::Node).collect(), Message::Wanted(proved.proof)));
            }
            wanted.extend(std::mem::take(&mut proved.wanted).then_some(proved.proof));
        }
        wanted.into_iter().for_each(|proof| self.start_fetch(proof, out));
    }

    fn body(&self, proof: Digest) -> Option<Body> {
        self.bodies.iter().find(|(held, _)| *held == proof).map(|(_, body)| body.clone())
    }

    fn keep(&mut self, proof: Digest, body: Body) {
        self.bodies.push_back((proof, body));
        while self.bodies.iter().map(|(_, body)| body.len()).sum::<usize>() > KEPT_BYTES {
            self.bodies.pop_front();
        }
    }

    /// Answers a guest, now or once a node has.
    pub fn fetch(&mut self, link: u64, proof: Digest, out: &mut Out) {
        let body = self.body(proof);
        if body.is_none() && self.named.contains(&proof) {
            self.start_fetch(proof, out);
            if let Some(fetch) = self.fetches.get_mut(&proof).filter(|fetch| fetch.askers.len() < MAX_ASKERS) {
                fetch.askers.insert(link);
                return;
            }
        }
        out.push(Action::Send(vec![Peer::Guest(link)], Message::Fetched(proof, body)));
    }

    fn start_fetch(&mut self, proof: Digest, out: &mut Out) {
        if self.fetches.len() < MAX_FETCHES && !self.fetches.contains_key(&proof) {
            self.started += 1;
            self.fetches.insert(proof, Fetch::default());
            self.ask_next(proof, out);
        }
    }

    fn ask_next(&mut self, proof: Digest, out: &mut Out) {
        let Some(fetch) = self.fetches.get_mut(&proof) else { return };
        let seat = fetch.asked.last().map_or(self.started, |last| last.index() + 1);
        match NodeId::new(seat % NODES).filter(|node| !fetch.asked.contains(node)) {
            Some(node) => {
                fetch.asked.push(node);
                fetch.fresh = true;
                out.push(Action::Send(vec![Peer::Node(node)], Message::Fetch(proof)));
            }
            None => self.finish(proof, None, out),
        }
    }

    /// Takes a node's answer.
    pub fn fetched(&mut self, node: NodeId, proof: Digest, body: Option<Body>, out: &mut Out) {
        let Some(fetch) = self.fetches.get(&proof).filter(|fetch| fetch.asked.contains(&node)) else { return };
        match body.filter(|body| proof_digest(body) == proof) {
            Some(body) => {
                self.keep(proof, body.clone());
                self.finish(proof, Some(body), out);
            }
            None if fetch.asked.last() == Some(&node) => self.ask_next(proof, out),
            None => {}
        }
    }

    fn finish(&mut self, proof: Digest, body: Option<Body>, out: &mut Out) {
        let askers = self.fetches.remove(&proof).into_iter().flat_map(|fetch| fetch.askers);
        let askers = Vec::from_iter(askers.map(Peer::Guest));
        out.extend((!askers.is_empty()).then(|| Action::Send(askers, Message::Fetched(proof, body))));
    }
}
