//! Signs again for whatever has been bent, as a corrupt author would.

use qm_mpc::{Header, Kind, Part, Payload, hash_bytes, hash_chunks};
use qm_primitives::{Digest, NodeId, NodeSet, Signed, SigningKey, Statement};
use qm_protocol::{
    Certificate, Evidence, Keyring, LedgerMessage, Message, Receipt, Says, Seal, SlotResult, Transaction,
};
use qm_sim::Playback;

/// Holds the keys of some nodes of the first committee, and of everybody who is not a node.
pub struct Signer {
    venue: Digest,
    layout: qm_protocol::TableLayout,
    keyring: Keyring,
    nodes: Vec<SigningKey>,
    pub corrupt: NodeSet,
}

impl Signer {
    pub fn new(run: &Playback, corrupt: NodeSet) -> Self {
        let nodes = NodeId::all().map(|node| run.keyring().node(node.index()).identity).collect();
        Self {
            venue: run.venue().id,
            layout: run.venue().table_layout(),
            keyring: run.keyring().clone(),
            nodes,
            corrupt,
        }
    }

    fn key(&self, node: NodeId) -> Option<&SigningKey> {
        self.corrupt.contains(node).then(|| &self.nodes[node.index()])
    }

    fn sign<T: Statement>(&self, key: Option<&SigningKey>, signed: &mut Signed<T>) {
        signed.signature = key.map_or(signed.signature, |key| key.signature(&self.venue, &signed.body));
    }

    fn header(&self, header: &mut Signed<Header>) {
        self.sign(self.key(header.body.author), header);
    }

    fn receipt(&self, receipt: &mut Signed<Receipt>) {
        self.sign(self.key(receipt.body.node), receipt);
    }

    fn seal(&self, seal: &mut Seal) {
        for at in 0..seal.receipts.len() {
            let mut named = seal.receipts.iter().flat_map(|sealed| &sealed.differences);
            let fits = seal.packets.is_for(self.layout) && named.all(|(row, _)| (row.0 as usize) < self.layout.rows());
            let table = fits.then(|| seal.table_of(seal.receipts[at].receipt.body.node)).flatten();
            let receipt = &mut seal.receipts[at].receipt;
            receipt.body.root = table.map_or(receipt.body.root, |table| table.root());
            self.receipt(receipt);
        }
    }

    fn result(&self, result: &mut SlotResult) {
        // A bare vote names outcomes that came before it.
        if !result.outcomes.is_empty() {
            result.claim.outcomes = qm_protocol::outcome_pages(&result.outcomes).root();
        }
        for (node, signature) in &mut result.signatures {
            *signature = self.key(*node).map_or(*signature, |key| key.signature(&self.venue, &result.claim));
        }
    }

    pub fn certificate(&self, certificate: &mut Certificate) {
        for (id, signature) in &mut certificate.signatures {
            *signature = self.keyring.validator(id.0.into()).identity.signature(&self.venue, &certificate.header);
        }
    }

    pub fn evidence(&self, evidence: &mut Evidence) {
        let accused = self.key(evidence.accused());
        match evidence {
            Evidence::TwoReceipts(both) => both.iter_mut().for_each(|receipt| self.receipt(receipt)),
            Evidence::TwoClaims(_, both) => {
                for (claim, signature) in both.iter_mut() {
                    *signature = accused.map_or(*signature, |key| key.signature(&self.venue, claim));
                }
            }
            Evidence::Engine(evidence) => match &mut **evidence {
                qm_mpc::Evidence::WrongShare(wrong) => {
                    wrong.witnesses.iter_mut().chain([&mut wrong.accused]).for_each(|header| self.header(header));
                }
                qm_mpc::Evidence::TwoHeaders(both) => both.iter_mut().for_each(|header| self.header(header)),
                qm_mpc::Evidence::WrongTape(wrong) => self.header(&mut wrong.accused),
            },
            Evidence::WrongResult(it) => {
                let votes = it.witnesses.iter_mut().map(|vote| (vote, &it.right)).chain([(&mut it.accused, &it.wrong)]);
                for ((node, signature), claim) in votes {
                    *signature = self.key(*node).map_or(*signature, |key| key.signature(&self.venue, claim));
                }
            }
            Evidence::Proof(evidence) => {
                accused.into_iter().for_each(|key| qm_proof::testing::pledge_again(evidence, &self.venue, key));
            }
        }
    }

    pub fn transaction(&self, transaction: &mut Transaction) {
        match transaction {
            Transaction::Seal(seal) => self.seal(seal),
            Transaction::Result(result) => self.result(result),
            Transaction::LateReceipt(receipt) => self.receipt(receipt),
            Transaction::Notice(notice) => {
                match &mut notice.body.says {
                    Says::Demand(demand) => demand.headers.iter_mut().for_each(|header| self.header(header)),
                    Says::Answer(_, Some(header)) => self.header(header),
                    Says::Accuse(evidence) => self.evidence(evidence),
                    _ => {}
                }
                self.sign(self.key(notice.body.node), notice);
            }
            Transaction::References(references) => self.sign(Some(&self.keyring.price_source().identity), references),
            Transaction::Instruction { instruction, .. } => {
                self.sign(Some(&self.keyring.custodian().identity), instruction);
            }
            Transaction::Batch(batch) => {
                batch.iter_mut().for_each(|(it, _)| self.sign(Some(&self.keyring.custodian().identity), it));
            }
            Transaction::Evidence(_, evidence) => self.evidence(evidence),
            // One validator may be corrupt, and no more.
            Transaction::Finding(finding) => self.sign(Some(&self.keyring.validator(0).identity), finding),
            Transaction::KeptProof(kept) => self.sign(Some(&self.keyring.validator(0).identity), kept),
            Transaction::Decree(decree) => self.sign(Some(&self.keyring.trustee().identity), decree),
            Transaction::Indication(it) => self.sign(Some(&self.keyring.maker(0).identity), it),
            Transaction::Veto(veto) => self.sign(Some(&self.keyring.trader(0).identity), veto),
            Transaction::SetBack
            | Transaction::Nonce(_)
            | Transaction::Audited(_)
            | Transaction::Sighting(_)
            | Transaction::Acknowledgement(_)
            | Transaction::Countersignatures(_) => {}
        }
    }

    /// Certificates are left alone: a quorum of validators is trusted.
    pub fn message(&self, message: &mut Message) {
        match message {
            Message::Receipt(full) => {
                full.receipt.body.root = full.table.root();
                self.receipt(&mut full.receipt);
            }
            Message::BareReceipt(receipt) => self.receipt(receipt),
            Message::Vote(result) => self.result(result),
            Message::Work(_, work) => parts(work).iter_mut().for_each(|part| self.header(&mut part.header)),
            Message::Ledger(LedgerMessage::Submit(transaction)) => self.transaction(transaction),
            Message::KeysWanted(wanted) => self.sign(self.corrupt.iter().next().and_then(|it| self.key(it)), wanted),
            _ => {}
        }
    }
}

pub fn parts(message: &mut qm_mpc::Message) -> &mut [Part] {
    match message {
        qm_mpc::Message::Part(_, part) => std::slice::from_mut(part),
        qm_mpc::Message::Record(_, parts) => parts,
        qm_mpc::Message::Ask(..) | qm_mpc::Message::Ahead(..) | qm_mpc::Message::Lock(..) => &mut [],
    }
}

/// Makes a part's header name its payload.
pub fn rehash(part: &mut Part) {
    match (&part.payload, part.header.body.kind) {
        (Payload::Words(words), _) => part.header.body.hashes = hash_chunks(words),
        (Payload::Bytes(bytes), Kind::Announce) => part.header.body.hashes = hash_bytes(bytes),
        _ => {}
    }
}
