//! Answering fetches. Proofs go to anyone, states to validators too, and everything else only to nodes.

use std::sync::Arc;

use qm_primitives::Digest;
use qm_protocol::{Message, Peer, Urgency};

use super::{Kind, Label, Store};
use crate::chore::Later;
use crate::context::Context;

const ANSWERS_PER_PEER: usize = 4;
/// Guests cost nothing to make, so they share one allowance, and cannot use up a node's.
const ANSWERS_FOR_GUESTS: usize = 8;

/// The answers that are being read or encoded.
#[derive(Default)]
pub(super) struct Serving(Vec<Answer>);

struct Answer {
    to: Peer,
    digest: Digest,
    bytes: Later<Option<Arc<Vec<u8>>>>,
}

impl Serving {
    fn has_room_for(&self, peer: Peer) -> bool {
        let count = |shares: &dyn Fn(Peer) -> bool| self.0.iter().filter(|answer| shares(answer.to)).count();
        match peer {
            Peer::Guest(_) => count(&|to| matches!(to, Peer::Guest(_))) < ANSWERS_FOR_GUESTS,
            _ => count(&|to| to == peer) < ANSWERS_PER_PEER,
        }
    }
}

impl Store {
    /// Starts to answer a fetch. A peer that has too many under way gets no answer, and will ask again.
    pub fn on_fetch(&mut self, cx: &mut Context, from: Peer, digest: Digest) {
        let held = self.in_memory.get(&digest);
        let label = held.map(|(label, _)| label).or(self.filed(&digest));
        let may_have = |label: &&Label| {
            matches!((from, label.kind), (Peer::Node(_), _) | (Peer::Validator(_), Kind::State) | (_, Kind::Proof))
        };
        let Some(&label) = label.filter(may_have) else {
            return cx.send([from], Message::Fetched(digest, None));
        };
        if self.serving.has_room_for(from) {
            let (goods, disk) = (held.map(|(_, goods)| goods.clone()), cx.own.disk.clone());
            // Without the state a node is out of the crew, and a triple has no verdict, so that cannot wait for spare time.
            let urgency = if label.kind == Kind::State { Urgency::Now } else { Urgency::Background };
            let bytes = cx.disk_chore(urgency, move || match goods {
                Some(goods) => Ok(Some(goods.encode())),
                // No caller can halt the node by what it asks for.
                None => Ok(disk.read(&label.file_name()).unwrap_or_default().map(Arc::new)),
            });
            self.serving.0.push(Answer { to: from, digest, bytes });
        }
    }

    /// Sends the answers that are ready.
    pub fn serve(&mut self, cx: &mut Context) {
        for answer in self.serving.0.extract_if(.., |answer| answer.bytes.get().is_some()) {
            cx.send([answer.to], Message::Fetched(answer.digest, answer.bytes.get().cloned().flatten()));
        }
    }
}
