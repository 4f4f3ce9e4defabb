//! Keeps back or spoils the tables, outcomes and fingerprints that validators and relays count on it for. None is signed, so
//! that costs it nothing.

use std::sync::Arc;

use qm_market::TraderId;
use qm_primitives::Word;
use qm_protocol::{Body, Message, Peer};

use super::{Adversary, Scene, Sent};

pub struct Misbearer {
    pub lies: bool,
}

impl Adversary for Misbearer {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.retain_mut(|(peers, message)| {
            match message {
                _ if !scene.is_on() || peers.iter().any(|peer| matches!(peer, Peer::Node(_))) => return true,
                Message::Body(_, Body::Table(table)) => _ = Arc::make_mut(table).set(TraderId(0), Some([0; 3])),
                Message::Body(_, Body::Outcomes(words)) => *words = words.iter().map(|_| Word::new(1)).collect(),
                Message::Changes(_, changes) => changes.rows.push([0; 3]),
                Message::Proof(_, head) => Arc::make_mut(head)[4] ^= 1,
                Message::Receipt(_) if !self.lies => {}
                _ => return true,
            }
            self.lies
        });
    }
}
