//! A validator whose blocks hold nothing that its victim signed: no receipt, vote, notice or answer.

use qm_primitives::NodeId;
use qm_protocol::{Block, FullReceipt, Seal, SealedReceipt, Transaction};

use super::Adversary;

pub struct Censor(pub NodeId);

fn without(seal: &Seal, victim: NodeId) -> Seal {
    let full = |SealedReceipt { receipt, .. }: &SealedReceipt| {
        Some(FullReceipt { receipt: receipt.clone(), table: seal.table_of(receipt.body.node)? })
    };
    let others = seal.receipts.iter().filter(|sealed| sealed.receipt.body.node != victim);
    Seal::new(seal.slot, seal.packets.layout(), &Vec::from_iter(others.filter_map(full)))
}

impl Adversary for Censor {
    fn propose(&mut self, block: &mut Block) {
        block.transactions.retain_mut(|transaction| match transaction {
            Transaction::Seal(seal) => {
                *seal = without(seal, self.0);
                true
            }
            Transaction::Result(result) => result.signatures.iter().all(|&(node, _)| node != self.0),
            Transaction::LateReceipt(receipt) => receipt.body.node != self.0,
            Transaction::Notice(notice) => notice.body.node != self.0,
            _ => true,
        });
    }
}
