//! Tries to get an honest node slashed, with all that it has seen the node sign. With each block it sends one more
//! try: statements for different places passed off as a conflict, a forgery, an old notice, or a demand at any moment
//! for any round.

use std::collections::BTreeMap;

use qm_mpc::{Demand, Header, JobId, Kind};
use qm_primitives::{FULL_CREW, NodeId, Signature, Signed};
use qm_protocol::WrongResult;
use qm_protocol::{Abridged, Block, Claim, Evidence, LedgerMessage, Message, Peer, Receipt, Says, Transaction};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::scene::submit;
use super::{Adversary, Scene, Sent};

/// Those of a few slots.
const KEPT_ROUNDS: usize = 500;

pub struct Framer {
    victim: NodeId,
    rng: ChaCha8Rng,
    rounds: BTreeMap<(JobId, u32), BTreeMap<NodeId, Signed<Header>>>,
    receipts: Vec<Signed<Receipt>>,
    votes: Vec<(Claim, Signature)>,
    /// The last result's claim, and the others' votes for it.
    last_result: Option<(Claim, Vec<(NodeId, Signature)>)>,
    notices: Vec<Transaction>,
    height: u64,
    is_due: bool,
}

impl Framer {
    pub fn new(victim: NodeId) -> Self {
        let (rounds, receipts, votes, notices) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(0);
        Self { victim, rng, rounds, receipts, votes, last_result: None, notices, height: 0, is_due: false }
    }

    fn keep_header(&mut self, message: &Message) {
        if let Message::Work(_, qm_mpc::Message::Part(_, part)) = message {
            let Header { job, round, author, .. } = part.header.body;
            self.rounds.entry((job, round)).or_default().insert(author, part.header.clone());
            if self.rounds.len() > KEPT_ROUNDS {
                self.rounds.pop_first();
            }
        }
    }

    fn read(&mut self, block: &Block) {
        for transaction in &block.transactions {
            match transaction {
                Transaction::Seal(seal) => {
                    let receipts = seal.receipts.iter().map(|sealed| &sealed.receipt);
                    self.receipts.extend(receipts.filter(|receipt| receipt.body.node == self.victim).cloned());
                }
                Transaction::Result(result) => {
                    let vote = result.signatures.iter().find(|(node, _)| *node == self.victim);
                    let others = result.signatures.iter().copied().filter(|(node, _)| *node != self.victim);
                    self.last_result = Some((result.claim.clone(), others.collect()));
                    self.votes.extend(vote.map(|&(_, signature)| (result.claim.clone(), signature)));
                }
                Transaction::Notice(it) if it.body.node == self.victim => self.notices.push(transaction.clone()),
                _ => {}
            }
        }
    }

    fn demand(&mut self) -> Option<Demand> {
        let round = self.rounds.values().choose(&mut self.rng)?;
        let mut headers = Vec::from_iter(round.values().cloned());
        if headers.first()?.body.kind != Kind::Ready {
            headers.retain(|header| header.body.author != self.victim);
            headers.truncate(FULL_CREW);
        }
        Some(Demand { accused: self.victim.into(), headers })
    }

    fn false_evidence(&mut self, scene: &Scene<'_>) -> Option<Evidence> {
        let (rng, victim) = (&mut self.rng, self.victim);
        let two_headers = |both| Evidence::Engine(Box::new(qm_mpc::Evidence::TwoHeaders(Box::new(both))));
        let headers = Vec::from_iter(self.rounds.values().filter_map(|round| round.get(&victim)));
        Some(match rng.random_range(0..4) {
            0 => Evidence::TwoReceipts(Box::new(self.receipts.sample_array(rng)?)),
            1 => Evidence::TwoClaims(victim, Box::new(self.votes.sample_array(rng)?)),
            2 => two_headers(headers.sample_array(rng)?.map(Signed::clone)),
            _ => {
                let real = *headers.choose(rng)?;
                let forged = Header { hashes: vec![*scene.venue], ..real.body.clone() };
                two_headers([real.clone(), scene.key.sign(scene.venue, forged)])
            }
        })
    }

    /// The victim's vote, against the others' for another attempt, or against its own under their names.
    fn wrong_result(&self, scene: &Scene<'_>) -> Option<Evidence> {
        let ((wrong, signature), (mut right, others)) = (self.votes.first()?.clone(), self.last_result.clone()?);
        let mut witnesses: [_; WrongResult::WITNESSES] = *others.first_chunk()?;
        if self.height.is_multiple_of(2) {
            right = Claim { state: *scene.venue, ..wrong.clone() };
            witnesses.iter_mut().for_each(|(_, signature)| *signature = scene.key.signature(scene.venue, &right));
        }
        Some(Evidence::WrongResult(Box::new(WrongResult {
            accused: (self.victim, signature),
            wrong,
            witnesses,
            right,
        })))
    }

    fn next_try(&mut self, scene: &Scene<'_>) -> Option<Transaction> {
        match self.rng.random_range(0..8) {
            0 => self.notices.first().cloned(),
            1 => self.notices.choose(&mut self.rng).cloned(),
            2..4 => Some(Transaction::Evidence(scene.committee?.epoch, self.false_evidence(scene)?)),
            _ => scene.notice(Says::Demand(self.demand()?)),
        }
    }
}

impl Adversary for Framer {
    fn hear(&mut self, scene: &Scene<'_>, _: Peer, message: &Message) {
        self.keep_header(message);
        if let Message::Ledger(LedgerMessage::Block(block) | LedgerMessage::Abridged(Abridged(block, _))) = message
            && block.certificate.header.height > self.height
        {
            (self.height, self.is_due) = (block.certificate.header.height, scene.is_on());
            self.read(&block.block);
        }
    }

    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.iter().for_each(|(_, message)| self.keep_header(message));
        if std::mem::take(&mut self.is_due) {
            sent.extend(self.next_try(scene).map(submit));
            let framed = scene.committee.zip(self.wrong_result(scene));
            sent.extend(framed.map(|(committee, evidence)| submit(Transaction::Evidence(committee.epoch, evidence))));
        }
    }
}
