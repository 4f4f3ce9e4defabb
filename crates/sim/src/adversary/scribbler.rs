//! A trader whose packets have good tags and junk in them: the flag, the head or the limit is changed, or a word is
//! not in the field at all.

use qm_primitives::{Digest, MODULUS};
use qm_protocol::{Message, ToRelay};

use super::{Adversary, Scene, Sent};

pub struct Scribbler;

impl Adversary for Scribbler {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (_, message) in sent {
            let Message::ToRelay(ToRelay::Packets(packets)) = message else { continue };
            for packet in packets.iter_mut().filter(|packet| scene.slots.contains(&packet.slot)) {
                let [choice, a, b, c, d, ..] = Digest::of("quillmark simulator junk", &(packet.slot, packet.trader)).0;
                let ([mut words, reach, last], at) = (packet.words, usize::from(choice) % 3);
                words[at] = match choice / 3 % 8 {
                    0 => MODULUS + u32::from(a),
                    1..4 => (words[at] + (1 << (a % 30))) % MODULUS,
                    _ => u32::from_le_bytes([a, b, c, d]) % MODULUS,
                };
                if let Some(junk) = scene.packet(packet.slot, packet.trader, [words, reach, last]) {
                    *packet = junk;
                }
            }
        }
    }
}
