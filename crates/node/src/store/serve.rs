//! Answering fetches. Proofs go to anyone, states to validators and named archives too, and everything else only to nodes.
//!
//! A fetch is short and its answer long, so all but nodes are answered at a bounded rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use qm_primitives::{ClockStep, Digest, NodeId};
use qm_protocol::{Message, Peer, Rate, Urgency};

use super::{Kind, Label, Portion, Store};
use crate::chore::Later;
use crate::context::Context;

const ANSWERS_PER_PEER: usize = 4;
/// Guests cost nothing to make, so they share one allowance, and cannot use up a node's.
const ANSWERS_FOR_GUESTS: usize = 8;
/// For each relay, validator and named archive, and for all guests together.
const ANSWERS: Rate = Rate::new(50, Duration::from_secs(1));

#[derive(Default)]
pub(super) struct Serving {
    /// Those that are being read or encoded, or that wait for their rate.
    answers: Vec<Answer>,
    /// By payer.
    rates: BTreeMap<Peer, Rate>,
}

struct Answer {
    to: Peer,
    digest: Digest,
    bytes: Later<Option<Arc<Vec<u8>>>>,
}

impl Serving {
    pub fn clock_set(&mut self, step: ClockStep) {
        self.rates.values_mut().for_each(|rate| rate.clock_set(step));
    }

    fn has_room_for(&self, peer: Peer) -> bool {
        let most = if matches!(peer, Peer::Guest(_)) { ANSWERS_FOR_GUESTS } else { ANSWERS_PER_PEER };
        self.answers.iter().filter(|answer| answer.to.payer() == peer.payer()).count() < most
    }
}

impl Store {
    /// Starts to answer a fetch. A peer that has too many under way gets no answer, and will ask again.
    pub fn on_fetch(&mut self, cx: &mut Context, from: Peer, digest: Digest, portion: fn(NodeId) -> Portion) {
        let held = self.in_memory.get(&digest);
        let label = held.map(|(label, _)| label).or(self.filed(&digest));
        let may_have = |label: &&Label| {
            matches!(
                (from, label.kind),
                (Peer::Node(_), _) | (Peer::Validator(_) | Peer::Archive(_), Kind::State) | (_, Kind::Proof)
            )
        };
        let Some(&label) = label.filter(may_have) else {
            return cx.send([from], Message::Fetched(digest, None));
        };
        if self.serving.has_room_for(from) {
            let (goods, own) = (held.map(|(_, goods)| goods.clone()), cx.own.clone());
            // Without the state a node is out of the crew, and without its copies a triple has no verdict.
            let is_awaited = label.kind == Kind::State || matches!(from, Peer::Validator(_));
            let urgency = if is_awaited { Urgency::Now } else { Urgency::Background };
            let bytes = cx.disk_chore(urgency, move || {
                // No caller can halt the node by what it asks for.
                let read = || own.disk.read(&label.file_name()).unwrap_or_default().map(Arc::new);
                Ok(match (from, label.kind) {
                    // One that was not a maker needs under a third of it.
                    (Peer::Node(seat), Kind::Tape) => {
                        goods.or_else(|| label.check(&own.venue, read()?)).map(|tape| tape.only(portion(seat)).encode())
                    }
                    _ => goods.map(|goods| goods.encode()).or_else(read),
                })
            });
            self.serving.answers.push(Answer { to: from, digest, bytes });
        }
    }

    /// Sends the answers that are ready, as their rates allow.
    pub fn serve(&mut self, cx: &mut Context) {
        let Serving { answers, rates } = &mut self.serving;
        answers.retain(|answer| {
            let Some(bytes) = answer.bytes.get() else { return true };
            if !matches!(answer.to, Peer::Node(_)) {
                let rate = rates.entry(answer.to.payer()).or_insert(ANSWERS);
                if !cx.is_due(rate.paid_at()) {
                    return true;
                }
                rate.charge(cx.now, bytes.as_ref().map_or(0, |bytes| bytes.len()));
            }
            cx.send([answer.to], Message::Fetched(answer.digest, bytes.clone()));
            false
        });
    }
}
