//! A trader that gives each relay a different packet, each with good tags for only some of the nodes. So receipts
//! disagree in every proportion, and sometimes two packets are listed by three nodes each.

use qm_primitives::{MODULUS, NODES};
use qm_protocol::{Message, Packet, Peer, ToRelay};

use super::{Adversary, Scene, Sent};

pub struct Splitter;

fn version(scene: &Scene<'_>, relay: u16, honest: &Packet) -> Option<Packet> {
    let &Packet { slot, trader, mut words, .. } = honest;
    words[0][2] = (words[0][2] + u32::from(relay)) % MODULUS;
    let mut packet = scene.packet(slot, trader, words)?;
    // The last seat often gets neither.
    let divide = (slot.0 as usize + trader.0 as usize) % NODES;
    let reached = if relay == 0 { 0..divide } else { divide..NODES - slot.0 as usize % 2 };
    (0..NODES).filter(|seat| !reached.contains(seat)).for_each(|seat| packet.tags[seat].0[0] ^= 1);
    Some(packet)
}

impl Adversary for Splitter {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (peers, message) in std::mem::take(sent) {
            match &message {
                Message::ToRelay(ToRelay::Packets(packets)) if scene.is_on() => {
                    for peer in peers {
                        let Peer::Relay(relay) = peer else { continue };
                        let versions = packets.iter().filter_map(|packet| version(scene, relay.0, packet));
                        sent.push((vec![peer], Message::ToRelay(ToRelay::Packets(versions.collect()))));
                    }
                }
                _ => sent.push((peers, message)),
            }
        }
    }
}
