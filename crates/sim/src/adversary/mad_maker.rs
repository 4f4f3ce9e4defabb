//! A maker whose packets have good tags and junk in them: a word is changed by a little or a lot, or is not in the field
//! at all, the packet is of the wrong length, or each relay is given another, for some of the nodes.

use qm_primitives::{Digest, MODULUS, NODES};
use qm_protocol::{Message, Peer, QuotePacket, ToRelay};

use super::{Adversary, Scene, Sent};

pub struct MadMaker;

fn spoil(scene: &Scene<'_>, peer: Peer, honest: &QuotePacket) -> Option<QuotePacket> {
    let (&QuotePacket { slot, maker, .. }, is_first) = (honest, peer == Peer::Relay(qm_protocol::RelayId(0)));
    let [choice, row, a, b, c, d, ..] = Digest::of("quillmark simulator junk", &(slot, maker)).0;
    let mut words = honest.words.to_vec();
    let word = &mut words[usize::from(row) % honest.words.len()][usize::from(a) % 3];
    let is_split = choice % 6 == 5;
    match choice % 6 {
        0 => *word = MODULUS + u32::from(b),
        1 | 2 => *word = (*word + (1 << (b % 5))) % MODULUS,
        3 => *word = u32::from_le_bytes([a, b, c, d]) % MODULUS,
        4 => words.truncate(honest.words.len() - 1),
        _ => words.iter_mut().for_each(|row| row[2] = (row[2] + u32::from(is_first)) % MODULUS),
    }
    let mut packet = scene.quote_packet(slot, maker, words.into())?;
    let spoilt_tags = (0..NODES).filter(|&seat| is_split && is_first == (seat < 3));
    spoilt_tags.for_each(|seat| packet.tags[seat].0[0] ^= 1);
    Some(packet)
}

impl Adversary for MadMaker {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (peers, message) in std::mem::take(sent) {
            match &message {
                Message::ToRelay(ToRelay::Quotes(packets)) if scene.is_on() => {
                    for peer in peers {
                        let spoilt = packets.iter().filter_map(|packet| spoil(scene, peer, packet));
                        sent.push((vec![peer], Message::ToRelay(ToRelay::Quotes(spoilt.collect()))));
                    }
                }
                _ => sent.push((peers, message)),
            }
        }
    }
}
