//! Trap 11. Wants two runs under one mask, so that the difference of their words is a difference of balances.
//!
//! No run here writes under another tape's masks, so the trap as first described cannot arise. This is the nearest
//! thing: it sees a triple's run to the end, keeps the words, and then holds back its vote, so that the same balances
//! must be masked again.

use qm_protocol::{Message, Peer};

use super::{Adversary, Scene, Sent};

pub struct Subtracter;

impl Adversary for Subtracter {
    fn hear(&mut self, scene: &Scene<'_>, from: Peer, message: &Message) {
        scene.keep_heard(from, message);
    }

    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        scene.keep_sent(sent);
        sent.retain(|(_, message)| !(scene.is_on() && matches!(message, Message::Vote(_))));
    }
}
