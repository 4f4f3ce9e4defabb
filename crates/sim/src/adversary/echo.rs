//! Nodes that meddle with an early start.

use std::collections::BTreeMap;

use qm_market::Slot;
use qm_mpc::Reveal;
use qm_primitives::{Digest, NodeSet};
use qm_protocol::{Agreeing, Message, Peer, Showing};

use super::{Adversary, Scene, Sent};

/// Tells each peer that it has signed for whatever that peer has, and that everybody has.
#[derive(Default)]
pub struct Echo {
    heard: BTreeMap<(Slot, Peer), Digest>,
    held: BTreeMap<(Slot, Peer), Box<Showing>>,
    /// Any will do for a message that is only counted.
    values: Option<Reveal>,
}

impl Adversary for Echo {
    fn hear(&mut self, _: &Scene<'_>, from: Peer, message: &Message) {
        match message {
            Message::Agreeing(slot, Agreeing::Signed(showing)) => _ = self.heard.insert((*slot, from), showing.subject),
            Message::Lottery(_, values) => self.values = Some(values.clone()),
            _ => {}
        }
    }

    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.retain(|(peers, message)| {
            let Message::Agreeing(slot, said) = message else { return true };
            if let (Agreeing::Signed(showing), true) = (said, scene.slots.contains(slot)) {
                self.held.insert((*slot, peers[0]), showing.clone());
            }
            !scene.slots.contains(slot)
        });
        for ((slot, peer), showing) in self.held.extract_if(.., |place, _| self.heard.contains_key(place)) {
            let subject = self.heard[&(slot, peer)];
            let signed = Agreeing::Signed(Box::new(Showing { subject, ..*showing }));
            let agreed = self.values.clone().map(|values| Agreeing::Agreed(subject, values));
            sent.extend([signed].into_iter().chain(agreed).map(|it| (vec![peer], Message::Agreeing(slot, it))));
        }
    }
}

/// Tells these nodes nothing of its receipts.
pub struct Shunner(pub NodeSet);

impl Adversary for Shunner {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (peers, message) in sent {
            if matches!(message, Message::Agreeing(slot, _) if scene.slots.contains(slot)) {
                peers.retain(|peer| !matches!(peer, Peer::Node(node) if self.0.contains(*node)));
            }
        }
    }
}
