//! Replaying the recorded run of the ledger.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use qm_ledger::{Attempt, Ledger};
use qm_market::{MakerId, Slot, TraderId};
use qm_primitives::{Digest, NodeId, SigningKey, Statement, encode};
use qm_protocol::{Address, Arrival, Payout, Sighting, Vault};
use qm_protocol::{
    Block, Bulletin, Epoch, FullReceipt, Genesis, KeysWanted, LedgerMessage, Mandate, Message, PacketTable, Seal,
    SlotResult, TableLayout, Transaction, Venue,
};

use crate::Answers;

/// A small venue, and its blocks.
pub(crate) struct LedgerRun {
    pub genesis: Genesis,
    pub blocks: Vec<Block>,
}

/// The first slot of the run that had transfers. The other answers take their public inputs from it.
pub(crate) struct Sample {
    pub venue: Arc<Venue>,
    pub attempt: Arc<Attempt>,
    pub result: Arc<SlotResult>,
}

impl LedgerRun {
    pub fn to_text(&self) -> String {
        BASE64_STANDARD.encode(encode(&(self.genesis.to_json(), &self.blocks)))
    }

    pub fn from_text(text: &str) -> Option<Self> {
        let (genesis, blocks): (String, _) = borsh::from_slice(&BASE64_STANDARD.decode(text).ok()?).ok()?;
        Some(Self { genesis: Genesis::from_json(&genesis).ok()?, blocks })
    }

    /// The headers hold every bulletin, and at each checkpoint the hash of the whole state.
    pub fn replay(&self, answers: &mut Answers) -> Option<Sample> {
        let venue = Arc::new(Venue::new(self.genesis.clone()).ok()?);
        let (mut ledger, mut sample) = (Ledger::new(venue.clone()), None);
        for block in &self.blocks {
            // The ledger takes only the first evidence against a node, so the rest is judged here.
            answers
                .add("ledger", &Vec::from_iter(block.transactions.iter().filter_map(|each| convicts(&ledger, each))));
            let applied = ledger.apply(block);
            let rejected = Vec::from_iter(applied.rejected.iter().map(|&(at, _)| at as u64));
            // Trying each transaction again tests the rules against replays, and adds nothing to the genesis file.
            let again = Vec::from_iter(block.transactions.iter().map(|again| ledger.check(again).is_ok()));
            answers.add("ledger", &(applied.header.signed_digest(&venue.id), rejected, again));
            block.transactions.iter().for_each(|transaction| answer_for_message(transaction, answers));

            for bulletin in &applied.header.bulletins {
                let Bulletin::Verdict(slot, verdict) = bulletin else { continue };
                answers.add("ledger", &verdict.digest(*slot));
                let record = ledger.slot(*slot).filter(|record| record.is_settled());
                let Some((attempt, result)) =
                    record.and_then(|record| record.attempt.clone().zip(record.result.clone()))
                else {
                    continue;
                };
                let inputs = attempt.inputs(&venue, result.claim.lottery).ok()?;
                answers.add("lottery", &(inputs.packets, inputs.public));
                if sample.is_none() && !attempt.transfers.is_empty() {
                    sample = Some(Sample { venue: venue.clone(), attempt, result });
                }
            }
        }
        answers.add("ledger", &tied_seal(&venue));
        answers.add("ledger", &Digest::of(qm_ledger::RULES_LABEL, &()));
        answers.add("messages", &(Message::Kept(Digest::default(), [].into()), qm_protocol::Keeping::DOMAIN));
        answers.add("messages", &(Mandate::DOMAIN, KeysWanted::DOMAIN, qm_protocol::ordering::LABELS));
        answers.add("messages", &(Message::Fetch(qm_protocol::proof_digest(&[])), Message::Wanted(Digest::default())));
        answers.add("ledger", &of_a_vault());
        sample
    }
}

/// The recorded venue has none.
fn of_a_vault() -> impl borsh::BorshSerialize {
    let vault = Vault { chain: 1, address: Address([2; 20]), witnesses: Vec::new() };
    let beneficiary = vault.name_of(qm_market::Account::Trader(TraderId(3)));
    let arrival = Arrival { payer: Address([4; 20]), holding: 0, is_bond: false, amount: 5, beneficiary };
    (arrival.after(Digest::default()), Sighting::DOMAIN, Payout::DOMAIN)
}

/// If this is evidence, whether it holds.
pub(crate) fn convicts(ledger: &Ledger, transaction: &Transaction) -> Option<bool> {
    let Transaction::Evidence(epoch, evidence) = transaction else { return None };
    let record = ledger.epoch(*epoch)?;
    Some(evidence.verify(ledger.venue(), &record.nodes, record.keys.as_ref()).is_ok())
}

fn answer_for_message(transaction: &Transaction, answers: &mut Answers) {
    let message = match transaction {
        Transaction::Result(result) => Message::Vote(result.clone()),
        Transaction::LateReceipt(receipt) => Message::BareReceipt(receipt.clone()),
        _ => Message::Ledger(LedgerMessage::Submit(transaction.clone())),
    };
    answers.add("messages", &(transaction.id(), message));
}

/// Each of 64 traders and a maker has sent one packet to three nodes and another to the rest, so a hash decides which is sealed.
fn tied_seal(venue: &Venue) -> Seal {
    let (layout, key) = (TableLayout { traders: 64, makers: 1, maker_rows: 2 }, SigningKey::from_seed(&[0; 32]));
    let receipt = |node: NodeId| {
        let mut table = PacketTable::new(layout);
        (0..layout.traders)
            .for_each(|trader| _ = table.insert(TraderId(trader), [[2 * trader + node.index() as u32 % 2, 0, 0]; _]));
        table.insert_quotes(MakerId(0), &[[node.index() as u32 % 2; _]; 2]);
        FullReceipt::sign(&venue.id, &key, Epoch(0), Slot(0), node, Arc::new(table))
    };
    Seal::new(Slot(0), layout, &Vec::from_iter(NodeId::all().map(receipt)))
}
