//! Tells every other listener that a trader's packet was something else. No listener gets both receipts.

use std::sync::Arc;

use qm_market::TraderId;
use qm_protocol::{Body, FullReceipt, Message, PacketTable, Receipt};

use super::{Adversary, Scene, Sent};

#[derive(Default)]
pub struct Equivocator {
    /// The last that the honest node sent.
    table: Option<Arc<PacketTable>>,
}

impl Adversary for Equivocator {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        let mut forged = Vec::new();
        for (peers, message) in sent.iter_mut() {
            if let Message::Body(_, Body::Table(table)) | Message::Receipt(FullReceipt { table, .. }) = message {
                self.table = Some(table.clone());
            }
            let (Message::BareReceipt(receipt) | Message::Receipt(FullReceipt { receipt, .. })) = message else {
                continue;
            };
            let Receipt { epoch, slot, node, .. } = receipt.body;
            if let Some(honest) = self.table.as_deref().filter(|_| scene.slots.contains(&slot)) {
                let mut table = honest.clone();
                table.set(TraderId(0), Some([0; 3]));
                let other = FullReceipt::sign(scene.venue, scene.key, epoch, slot, node, Arc::new(table));
                forged.push((peers.iter().copied().skip(1).step_by(2).collect(), Message::Receipt(other)));
                *peers = peers.iter().copied().step_by(2).collect();
            }
        }
        sent.append(&mut forged);
    }
}
