//! When things leave. All that a link is sent for one event is one write, and a write costs far more than its bytes.
//!
//! | write | has | when |
//! | --- | --- | --- |
//! | to a link that is served | receipts, the packet's path and the margin | at once |
//! | | the outcome's path, the verdict, the nonces and a mark | with the last of them |
//! | | the proof's certificate and the fingerprint | at a point of the slot that follows from the account's number |
//! | to one that stands by | the margin, a mark and the offer | a moment after the nonces |

use std::collections::VecDeque;
use std::time::Duration;

use qm_primitives::{ClockStep, Time};
use qm_protocol::{Subject, ToClient};

use crate::archive::Item;
use crate::guests::Guest;
use crate::{Out, Relay};

/// A result's certificate is of no use without the nonces, which are one hop behind it. It waits this long for them.
const NONCES_PATIENCE: Duration = Duration::from_millis(50);
/// A client with more accounts gets its outcomes' paths ahead, to check while the validators are at work.
const FEW_ACCOUNTS: usize = 8;
/// Fingerprints go to at least so many links at a time, in at most so many waves to a slot.
const LEAST_WAVE: usize = 64;
const WAVES_PER_SLOT: u32 = 32;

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

/// Fingerprints that wait for their turn, in its order.
#[derive(Default)]
pub(crate) struct Waves(VecDeque<(Time, Out)>);

impl Waves {
    pub fn wake_at(&self) -> Option<Time> {
        self.0.front().map(|&(at, _)| at)
    }

    pub fn send(&mut self, now: Time, out: &mut Out) {
        while let Some((_, mut sends)) = self.0.pop_front_if(|(at, _)| *at <= now) {
            out.append(&mut sends);
        }
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.0.iter_mut().map(|(at, _)| at));
    }
}

impl Relay {
    /// Publishes the fingerprints that are ready. Nobody waits for them, so many links' are spread over a slot, and take
    /// the network and the clients' threads from neither packets nor outcomes.
    pub(crate) fn publish_proofs(&mut self, now: Time, out: &mut Out) {
        self.waves.send(Time(u64::MAX), out);
        let ready = self.proofs.harvest(self.archive.kept_from, out);
        if ready.is_empty() {
            return;
        }
        let mut links = Vec::from_iter(self.guests.served());
        links.sort_unstable_by_key(|&(link, guest)| (guest.accounts.first(), link));
        let waves = Vec::from_iter(links.chunks(links.len().div_ceil(WAVES_PER_SLOT as usize).max(LEAST_WAVE)));
        let step = self.venue.genesis.terms.span(1) / WAVES_PER_SLOT;
        self.waves.0.extend((0..waves.len() as u32).map(|nth| (now + step * nth, Out::new())));

        for (slot, certificate, pages) in ready {
            let Some(record) = self.archive.entry(slot) else { continue };
            record.proof.finished = Some(self.waves.0.back().map_or(now, |&(at, _)| at));
            record.proof.items =
                vec![Item::Common(ToClient::Certificate(certificate)), Item::Tree(Subject::Fingerprints, pages.into())];
            for (wave, (_, sends)) in waves.iter().zip(&mut self.waves.0) {
                let to = wave.iter().copied().filter(|(_, guest)| slot < guest.window.end);
                record.proof.items.iter().for_each(|item| item.send(&self.venue, slot, to.clone(), sends));
            }
        }
        self.waves.send(now, out);
    }
}
