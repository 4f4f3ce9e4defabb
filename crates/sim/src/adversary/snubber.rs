//! Keeps its part in each job from one peer, a different one each time. All the rest of the crew then wait for that
//! peer, and say so.

use qm_primitives::NODES;
use qm_protocol::{Message, Peer, Task};

use super::{Adversary, Scene, Sent};

pub struct Snubber;

impl Adversary for Snubber {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (peers, message) in sent {
            if let Message::Work(slot, work) = message
                && let Some(seat) = scene.seat().filter(|_| scene.slots.contains(slot))
            {
                let snubbed = (seat.index() + 1 + Task::serial(work.job()) as usize % (NODES - 1)) % NODES;
                peers.retain(|peer| !matches!(peer, Peer::Node(node) if node.index() == snubbed));
            }
        }
    }
}
