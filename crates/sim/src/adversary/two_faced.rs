//! Tells the truth to the nodes in even seats, and a [`Liar`]'s story to everybody else. In a triple that is an attempt
//! at two transcripts on one tape.

use qm_protocol::Peer;

use super::liar::Liar;
use super::{Adversary, Scene, Sent};

pub struct TwoFaced(pub Liar);

fn hears_truth(peer: &Peer) -> bool {
    matches!(peer, Peer::Node(node) if node.index() % 2 == 0)
}

impl Adversary for TwoFaced {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        let mut story = sent.clone();
        self.0.rewrite(scene, &mut story);
        sent.iter_mut().for_each(|(peers, _)| peers.retain(hears_truth));
        story.iter_mut().for_each(|(peers, _)| peers.retain(|peer| !hears_truth(peer)));
        sent.append(&mut story);
    }
}
