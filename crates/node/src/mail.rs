//! Messages that came before their job started here.
//!
//! A peer may see a block first, or have its inputs ready sooner. Each peer has its own allowance, so one that floods
//! pushes out only its own messages. A session asks again for whatever was dropped.

use std::collections::VecDeque;

use qm_mpc::{JobId, Message};
use qm_primitives::{NODES, NodeId};

const MESSAGES_PER_PEER: usize = 1024;
const BYTES_PER_PEER: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Mail {
    queues: [Queue; NODES],
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<(Message, usize)>,
    bytes: usize,
}

impl Mail {
    /// Keeps a message, and drops that peer's oldest if it must.
    pub fn hold(&mut self, from: NodeId, message: Message) {
        let queue = &mut self.queues[from.index()];
        let bytes = borsh::object_length(&message).unwrap_or(BYTES_PER_PEER);
        queue.messages.push_back((message, bytes));
        queue.bytes += bytes;
        while queue.messages.len() > MESSAGES_PER_PEER || queue.bytes > BYTES_PER_PEER {
            queue.bytes -= queue.messages.pop_front().map_or(0, |(_, bytes)| bytes);
        }
    }

    /// Takes out the messages of the jobs that `wanted` picks.
    pub fn take(&mut self, wanted: impl Fn(JobId) -> bool) -> Vec<(NodeId, Message)> {
        let mut taken = Vec::new();
        for (from, queue) in NodeId::all().zip(&mut self.queues) {
            for (message, bytes) in std::mem::take(&mut queue.messages) {
                if wanted(message.job()) {
                    queue.bytes -= bytes;
                    taken.push((from, message));
                } else {
                    queue.messages.push_back((message, bytes));
                }
            }
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use qm_mpc::Want;

    use super::*;

    #[test]
    fn a_flood_pushes_out_only_the_flooders_messages() {
        let [honest, flooder] = [0, 1].map(|index| NodeId::new(index).unwrap());
        let mut mail = Mail::default();
        mail.hold(honest, Message::Ask(JobId(1), 0, Want::Again));
        (0..5000).for_each(|round| mail.hold(flooder, Message::Ask(JobId(2), round, Want::Again)));
        assert_eq!(mail.take(|job| job == JobId(1)).len(), 1);
        assert_eq!(mail.take(|_| true).len(), MESSAGES_PER_PEER);
        assert!(mail.take(|_| true).is_empty());
    }
}
