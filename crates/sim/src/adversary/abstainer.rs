//! Plays every round, and keeps only its votes back.

use qm_protocol::Message;

use super::{Adversary, Scene, Sent};

pub struct Abstainer;

impl Adversary for Abstainer {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        if scene.is_on() {
            sent.retain(|(_, message)| !matches!(message, Message::Vote(_)));
        }
    }
}
