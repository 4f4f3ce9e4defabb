//! What the equivocator and the flatterer share: a second receipt beside each that the honest node sends.

use std::sync::Arc;

use qm_market::TraderId;
use qm_protocol::{Body, FullReceipt, Message, PacketTable, Peer, Receipt};

use super::{Scene, Sent};

#[derive(Default)]
pub struct SecondReceipt {
    /// The last that the honest node sent.
    table: Option<Arc<PacketTable>>,
}

impl SecondReceipt {
    /// In it the first so many `traders` have other packets. `deceived` takes those who get it out of the true one's peers.
    pub fn add(
        &mut self,
        scene: &Scene<'_>,
        sent: &mut Vec<Sent>,
        traders: u32,
        deceived: impl Fn(&mut Vec<Peer>) -> Vec<Peer>,
    ) {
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
                (0..traders).for_each(|trader| _ = table.set(TraderId(trader), Some([0; 3])));
                let other = FullReceipt::sign(scene.venue, scene.key, epoch, slot, node, Arc::new(table));
                forged.push((deceived(peers), Message::Receipt(other)));
            }
        }
        sent.append(&mut forged);
    }
}
