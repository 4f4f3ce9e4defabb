//! Changes one bit of most messages, and sends some again long after. Whatever still decodes goes out, so every
//! receiver meets wrong outcomes, paths, tags, certificates, lengths and slots.

use qm_primitives::encode;
use qm_protocol::Message;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Adversary, Scene, Sent};

pub struct Garbler {
    rng: ChaCha8Rng,
    kept: Option<Sent>,
}

impl Garbler {
    pub fn new() -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(0), kept: None }
    }

    fn garble(&mut self, message: &Message) -> Option<Message> {
        let mut bytes = encode(message);
        // The first bytes hold kinds, slots and lengths.
        let within = if self.rng.random() { bytes.len() } else { bytes.len().min(32) };
        bytes[self.rng.random_range(0..within)] ^= 1 << self.rng.random_range(0..8);
        borsh::from_slice(&bytes).ok()
    }
}

impl Adversary for Garbler {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        if !scene.is_on() {
            return;
        }
        for (peers, message) in std::mem::take(sent) {
            if self.rng.random_ratio(1, 20) {
                sent.extend(self.kept.replace((peers.clone(), message.clone())));
            }
            let message = if self.rng.random_ratio(1, 4) { Some(message) } else { self.garble(&message) };
            sent.extend(message.map(|message| (peers, message)));
        }
    }
}
