//! Trap 8, fallen into: a planted bug for the [`provoker`](super::provoker) to find. A client that has an order in a
//! slot, and has heard no receipt for it, sends that slot's packets again with the next.

use std::collections::BTreeSet;

use qm_client::Command;
use qm_market::Slot;
use qm_protocol::{Message, Peer, ToClient, ToRelay};

use super::{Adversary, Scene, Sent};

#[derive(Default)]
pub struct Fretter {
    unreceipted: BTreeSet<Slot>,
    last: Option<(Slot, Sent)>,
}

impl Adversary for Fretter {
    fn obey(&mut self, command: &Command) {
        if let Command::Order { slot: Some(slot), .. } = command {
            self.unreceipted.insert(*slot);
        }
    }

    fn hear(&mut self, _: &Scene<'_>, _: Peer, message: &Message) {
        if let Message::ToClient(ToClient::Receipts(slot, _)) = message {
            self.unreceipted.remove(slot);
        }
    }

    fn rewrite(&mut self, _: &Scene<'_>, sent: &mut Vec<Sent>) {
        let packets = sent.iter().find_map(|each| match &each.1 {
            Message::ToRelay(ToRelay::Packets(packets)) => Some((packets.first()?.slot, each.clone())),
            _ => None,
        });
        let earlier = packets.and_then(|packets| self.last.replace(packets));
        sent.extend(earlier.filter(|(slot, _)| self.unreceipted.remove(slot)).map(|(_, again)| again));
    }
}
