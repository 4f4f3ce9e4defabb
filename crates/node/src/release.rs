//! Releasing a tape's nonces, which let each party read its outcome.
//!
//! They are worked out while the slot runs, and leave only when the ledger shows the result final. Until then a
//! liar's errors could steer one party's secret into another's outcome. They also wait until the node's
//! [mark](crate::seen) has the result on disk.

use std::collections::BTreeMap;

use qm_ledger::{Attempt, SlotRecord};
use qm_mpc::{JobId, PairSet, Purpose, Reveal};
use qm_protocol::{Message, Says, Step, Urgency};

use crate::chore::Later;
use crate::context::Context;
use crate::keys::Keys;
use crate::seen::Seen;

/// By tape.
#[derive(Default)]
pub(crate) struct Releases(BTreeMap<JobId, Release>);

struct Release {
    nonces: Later<Reveal>,
    is_sent: bool,
}

impl Releases {
    pub fn pass(&mut self, cx: &mut Context, keys: &Keys, seen: &Seen) {
        let attempts = cx.ledger.slots().filter_map(|record| Some((record, record.attempt.as_deref()?)));
        let mut earlier = std::mem::take(&mut self.0);
        for (record, attempt) in attempts {
            let Some(mut release) = earlier.remove(&attempt.tape).or_else(|| Release::new(cx, keys, attempt)) else {
                continue;
            };
            if record.is_settled() && seen.has_kept(record.slot) {
                release.send(cx, record);
            }
            self.0.insert(attempt.tape, release);
        }
    }
}

impl Release {
    fn new(cx: &mut Context, keys: &Keys, attempt: &Attempt) -> Option<Self> {
        let (keys, purpose) = (keys.of_node(attempt.epoch)?.clone(), Purpose::Nonce(attempt.tape));
        Some(Self { nonces: cx.chore(Urgency::Now, move || keys.reveal(purpose, PairSet::ALL)), is_sent: false })
    }

    fn send(&mut self, cx: &mut Context, record: &SlotRecord) {
        let Some(nonces) = self.nonces.get() else { return };
        // Relays that miss this find the nonces on the ledger, a block later.
        if !std::mem::replace(&mut self.is_sent, true) {
            cx.send(cx.relays(), Message::Release(record.slot, nonces.clone()));
            cx.trace(record.slot, Step::ReleaseSent);
        }
        if !(record.missing_nonces() & nonces.pairs()).is_empty() {
            cx.say(record.epoch, Says::Release(record.slot, nonces.clone()));
        }
    }
}
