//! Says that every validator keeps each state that it does, and gives its own signature for those that have not signed.

use qm_protocol::{Message, ValidatorId};

use super::{Adversary, Scene, Sent};
use crate::cast::VALIDATORS;

pub struct Boaster;

impl Adversary for Boaster {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (_, message) in sent.iter_mut().filter(|_| scene.is_on()) {
            if let Message::Kept(state, keepers) = message {
                let own = scene.key.signature(scene.venue, &qm_protocol::Keeping(*state));
                (0..VALIDATORS as u8).for_each(|id| _ = keepers.entry(ValidatorId(id)).or_insert(own));
            }
        }
    }
}
