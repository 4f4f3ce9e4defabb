//! When things leave. All that a link is sent for one event is one write, and a write costs far more than its bytes.
//!
//! | write | has | when |
//! | --- | --- | --- |
//! | to a link that is served | receipts, the packet's path and the margin | at once |
//! | | the outcome's path, the verdict, the nonces and a mark | with the last of them |
//! | | the proof's certificate and the fingerprint | at the slot's quiet time |
//! | to one that stands by | the margin, a mark and the offer | a moment after the nonces |
//! | | an offer of the seal | only if those are [over a slot late](crate::offers) |
//!
//! With many links the first and the third are one write, in [a round](crate::rounds).

use std::time::Duration;

use qm_primitives::Time;

use crate::Out;
use crate::guests::Guest;

/// A result's certificate is of no use without the nonces, which are one hop behind it. It waits this long for them.
const NONCES_PATIENCE: Duration = Duration::from_millis(50);
/// A client with more accounts gets its outcomes' paths ahead, to check while the validators are at work.
const FEW_ACCOUNTS: usize = 8;

/// What is to go out with whatever is published next.
#[derive(Default)]
pub(crate) struct Held {
    pub sends: Out,
    /// It goes then at the latest, if it has a certificate.
    pub until: Option<Time>,
}

impl Held {
    pub fn add_verdict(&mut self, now: Time, mut sends: Out, out: &mut Out) {
        if self.until.is_some() {
            self.release(out);
        }
        self.sends.append(&mut sends);
        self.until = Some(now + NONCES_PATIENCE);
    }

    pub fn release(&mut self, out: &mut Out) {
        out.append(&mut self.sends);
        self.until = None;
    }
}

impl Guest {
    /// Whether the paths to its outcomes wait for the nonces.
    pub fn has_few_accounts(&self) -> bool {
        self.accounts.len() <= FEW_ACCOUNTS
    }
}
