//! A node that equivocates only towards clients. The validators get its true receipts, and nothing else. Relays get
//! receipts for a table in which every trader has some other packet.

use std::sync::Arc;

use qm_market::TraderId;
use qm_protocol::{Body, FullReceipt, Message, PacketTable, Peer, Receipt, RelayId};

use super::{Adversary, Scene, Sent};
use crate::cast::TRADERS;

pub struct Flatterer {
    /// A relay that is told the truth.
    spared: Option<RelayId>,
    /// The last that the honest node sent.
    table: Option<Arc<PacketTable>>,
}

impl Flatterer {
    pub fn sparing(spared: Option<RelayId>) -> Self {
        Self { spared, table: None }
    }
}

impl Adversary for Flatterer {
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
                (0..TRADERS).for_each(|trader| _ = table.set(TraderId(trader), Some([0; 3])));
                let other = FullReceipt::sign(scene.venue, scene.key, epoch, slot, node, Arc::new(table));
                let is_deceived = |peer: &mut Peer| matches!(*peer, Peer::Relay(relay) if Some(relay) != self.spared);
                forged.push((peers.extract_if(.., is_deceived).collect(), Message::Receipt(other)));
            }
        }
        sent.append(&mut forged);
    }
}
