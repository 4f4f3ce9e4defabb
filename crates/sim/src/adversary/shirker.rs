//! Gives every receipt and heartbeat, so that it is named in every crew, and takes no part in any job. It answers no demand.

use qm_protocol::{Body, Message, Says};

use super::scene::said;
use super::{Adversary, Scene, Sent};

pub struct Shirker;

impl Adversary for Shirker {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        let keeps_up_appearances = |message: &Message| match message {
            Message::Receipt(_) | Message::BareReceipt(_) | Message::Body(_, Body::Table(_)) => true,
            Message::Changes(..) | Message::Heartbeat | Message::Fetch(_) => true,
            Message::Ledger(_) => said(message).is_none_or(|says| matches!(says, Says::Away(..))),
            _ => false,
        };
        sent.retain(|(_, message)| !scene.is_on() || keeps_up_appearances(message));
    }
}
