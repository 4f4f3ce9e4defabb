//! Votes for the true result, and first shows every other listener a vote for one with other balances.

use qm_protocol::Message;

use super::{Adversary, Scene, Sent};

pub struct DoubleVoter;

impl Adversary for DoubleVoter {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (peers, message) in std::mem::take(sent) {
            if let Message::Vote(honest) = &message
                && scene.slots.contains(&honest.claim.slot)
            {
                let mut other = honest.clone();
                other.claim.state.0[0] ^= 1;
                other.signatures[0].1 = scene.key.signature(scene.venue, &other.claim);
                sent.push((peers.iter().copied().step_by(2).collect(), Message::Vote(other)));
            }
            sent.push((peers, message));
        }
    }
}
