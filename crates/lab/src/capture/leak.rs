//! Leaks that are planted to show that the tests can see. Each wraps an honest client and changes what comes out.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use qm_client::{Client, Note, Report};
use qm_market::Slot;
use qm_primitives::{Digest, Time};
use qm_protocol::{Action, Core, Event, LedgerMessage, Message, ToRelay};
use serde::{Deserialize, Serialize};

/// How long the step takes that cover skips.
const STEP: Duration = Duration::from_micros(100);

/// How a trader gives its orders away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leak {
    /// There is a step before sending, which cover skips.
    FastCover,
    /// A message that the relays throw away follows each packet. It is one byte longer after an order.
    ExtraByte,
}

/// A client with a leak.
pub struct Leaky {
    client: Client,
    leak: Leak,
    orders: BTreeSet<Slot>,
}

impl Leaky {
    pub fn new(client: Client, leak: Leak) -> Self {
        Self { client, leak, orders: BTreeSet::new() }
    }
}

impl Core for Leaky {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        self.client.handle(now, event, out);
        let mut sent = None;
        for action in out.iter() {
            match action {
                Action::Report(Note::Report(Report::Queued(_, slot))) => _ = self.orders.insert(*slot),
                Action::Send(relays, Message::ToRelay(ToRelay::Packets(packets))) => {
                    sent = packets.first().map(|packet| (relays.clone(), self.orders.remove(&packet.slot)));
                }
                _ => {}
            }
        }
        match (self.leak, sent) {
            (Leak::FastCover, Some((_, true))) => {
                let start = Instant::now();
                while start.elapsed() < STEP {
                    std::hint::spin_loop();
                }
            }
            (Leak::ExtraByte, Some((relays, is_order))) => {
                let filler = LedgerMessage::Rejected(Digest([0; 32]), " ".repeat(is_order.into()));
                out.push(Action::Send(relays, Message::Ledger(filler)));
            }
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.client.wake_at()
    }
}
