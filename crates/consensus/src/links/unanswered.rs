//! Turning to another validator when the one that was asked for a block says nothing.
//!
//! commonware waits for it as long as for a whole view, and each view that fails doubles both. So one silent peer could draw a
//! stall out. Here each peer is waited for only twice as long as its answers have lately taken, the late ones included.

use std::collections::BTreeMap;
use std::time::Duration;

use commonware_cryptography::ed25519::PublicKey;
use qm_primitives::Time;

const LEAST_PATIENCE: Duration = Duration::from_millis(500);
/// No timeout of consensus is so long, so an answer that is later still is of no use.
const FORGET_AFTER: Duration = Duration::from_secs(30);

/// A request: whom it was made of, and its id.
type Request = (PublicKey, u64);

/// This validator's own requests.
#[derive(Default)]
pub(super) struct Unanswered {
    /// Each with when it was made.
    awaited: BTreeMap<Request, Time>,
    given_up: BTreeMap<Request, Time>,
    patience: BTreeMap<PublicKey, Duration>,
}

impl Unanswered {
    pub fn ask(&mut self, now: Time, request: Request) {
        self.given_up.retain(|_, asked| now < *asked + FORGET_AFTER);
        self.awaited.insert(request, now);
    }

    pub fn hear_answer(&mut self, now: Time, request: Request) {
        if let Some(asked) = self.awaited.remove(&request).or_else(|| self.given_up.remove(&request)) {
            let patience = self.patience.entry(request.0).or_default();
            *patience = (*patience * 7 / 8).max(2 * now.since(asked));
        }
    }

    /// When the next is to be given up.
    pub fn next_due(&self) -> Option<(Time, &Request)> {
        let patience = |peer| self.patience.get(peer).copied().unwrap_or_default().max(LEAST_PATIENCE);
        self.awaited.iter().map(|(request, &asked)| (asked + patience(&request.0), request)).min()
    }

    /// Takes out one that has been awaited for long enough. Its peer may be dead, so only a late answer earns it more time again.
    pub fn give_up(&mut self, now: Time) -> Option<Request> {
        let request = self.next_due().filter(|&(due, _)| due <= now)?.1.clone();
        self.patience.remove(&request.0);
        self.given_up.extend(self.awaited.remove_entry(&request));
        Some(request)
    }
}
