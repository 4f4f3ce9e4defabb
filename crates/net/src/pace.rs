//! Whose write goes next, where a process has thousands of links to clients or relays.
//!
//! TCP paces each connection, and nothing paces thousands that each send one packet at the same moment. Threads can write those
//! faster than a wire takes them, and what a queue then drops is sent again only after 200 ms. So they share a
//! [window](crate::window), and take turns at it: by [haste](Haste), and then in order.
//!
//! A link that waits takes all that has come meanwhile into the same write, so a path that is short of room gets fewer packets.
//! Nothing here reads more of a message than its kind, and cover is answered with the same kinds as an order is.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use qm_protocol::{Message, ToClient};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tracing::info;

use crate::Meter;
use crate::frame::RECORD_BYTES;
use crate::gauge::{Gauge, Reading};
use crate::outbox::Outbox;
use crate::window::{GLANCE, Stamp, Window};

/// A write counts once more for each time that it has so many bytes, up to a record's. TCP paces a longer one.
const WRITE_BYTES: usize = 3000;
/// A link that has more slots' outcomes waiting is catching up.
const LEVEL_SLOTS: u32 = 2;

/// The most hasty comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Haste {
    /// An outcome.
    Urgent,
    Usual,
    /// A backlog, or anything for a guest that has shown no account.
    Spare,
}

impl Haste {
    /// How much of the window may be in use when such a write goes.
    fn part(self) -> f64 {
        match self {
            Self::Urgent => 1.0,
            Self::Usual => 0.75,
            Self::Spare => 0.5,
        }
    }
}

/// What the pace needs to know of some frames for one link.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cargo {
    /// How many slots they end.
    outcomes: u32,
    /// They are for an account, which the core has seen the link prove, or from one.
    has_account: bool,
}

impl Cargo {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::ToClient(ToClient::Nonces(..)) => Self { outcomes: 1, has_account: false },
            Message::ToClient(ToClient::Openings(_)) | Message::ToRelay(_) => Self { outcomes: 0, has_account: true },
            _ => Self::default(),
        }
    }

    #[must_use]
    pub fn and(self, more: Self) -> Self {
        Self {
            outcomes: self.outcomes.saturating_add(more.outcomes),
            has_account: self.has_account || more.has_account,
        }
    }

    /// What is still known once they have all been written.
    #[must_use]
    pub fn unloaded(self) -> Self {
        Self { outcomes: 0, ..self }
    }

    fn haste(self) -> Haste {
        match self.outcomes {
            _ if !self.has_account => Haste::Spare,
            0 => Haste::Usual,
            1..=LEVEL_SLOTS => Haste::Urgent,
            _ => Haste::Spare,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Pace(Arc<Mutex<State>>);

struct State {
    window: Window,
    waiting: BTreeMap<(Haste, u64), Waiter>,
    arrivals: u64,
    /// A task is giving out turns.
    is_tended: bool,
    meter: Meter,
    logged_size: u64,
}

struct Waiter {
    gauge: Arc<dyn Gauge>,
    writes: u64,
    since: Instant,
    turn: oneshot::Sender<Stamp>,
}

impl Pace {
    pub fn new(meter: Meter) -> Self {
        let window = Window::new(Instant::now());
        let (waiting, logged_size) = (BTreeMap::new(), window.size());
        Self(Arc::new(Mutex::new(State { window, waiting, arrivals: 0, is_tended: false, meter, logged_size })))
    }

    pub fn flow(&self, gauge: Arc<dyn Gauge>) -> Flow {
        Flow { pace: self.clone(), gauge, unconfirmed: None }
    }

    /// Gives out turns until nobody waits.
    async fn tend(self) {
        loop {
            sleep(GLANCE / 2).await;
            let (mut state, now) = (self.0.lock(), Instant::now());
            state.refresh(now);
            let State { window, waiting, is_tended, .. } = &mut *state;
            let mut turns = Vec::new();
            while let Some(first) = waiting.first_entry().filter(|first| window.has_room(now, first.key().0.part())) {
                let ((haste, _), Waiter { gauge, writes, since, turn }) = first.remove_entry();
                let waited = if haste == Haste::Spare { Duration::ZERO } else { now - since };
                turns.extend((!turn.is_closed()).then(|| (turn, window.send(now, &gauge, writes, waited))));
            }
            let is_done = waiting.is_empty();
            *is_tended = !is_done;
            drop(state);
            turns.into_iter().for_each(|(turn, stamp)| _ = turn.send(stamp));
            if is_done {
                return;
            }
        }
    }
}

impl State {
    fn refresh(&mut self, now: Instant) {
        self.window.refresh(now);
        let size = self.window.size();
        self.meter.write_window.set(size as i64);
        if size.abs_diff(self.logged_size) > self.logged_size / 5 {
            self.logged_size = size;
            info!(writes = size, lost_so_far = self.meter.writes_lost.get(), "the links' window has changed");
        }
    }
}

/// One link's part in the pace.
pub(crate) struct Flow {
    pace: Pace,
    gauge: Arc<dyn Gauge>,
    /// The deepest of its writes that are not known to have arrived, and the reading from before the first of them.
    unconfirmed: Option<(Stamp, Reading)>,
}

impl Flow {
    /// Waits until the link may write what it has. A link holds one turn at a time.
    pub async fn turn(&mut self, outbox: &Outbox) {
        let ((cargo, bytes), reading) = (outbox.load(), self.gauge.read());
        let has_arrived = reading.is_some_and(|reading| reading.acked_bytes >= self.gauge.written_bytes());
        let confirmed = self.unconfirmed.take_if(|_| has_arrived).zip(reading).map(|((stamp, before), now)| {
            (stamp, now.wasted_bytes > before.wasted_bytes && now.duplicates == before.duplicates)
        });
        // Strangers could feign losses on any number of links.
        let stamp = match self.ask(cargo.haste(), bytes, confirmed.filter(|_| cargo.has_account)) {
            Ok(stamp) => Some(stamp),
            Err((place, turn)) => self.wait(place, turn, outbox).await,
        };
        let this = stamp.zip(reading);
        self.unconfirmed =
            self.unconfirmed.map(|(earlier, before)| (stamp.map_or(earlier, |it| it.max(earlier)), before)).or(this);
    }

    /// A turn at once, or else a place among those that wait.
    fn ask(
        &self,
        haste: Haste,
        bytes: usize,
        confirmed: Option<(Stamp, bool)>,
    ) -> Result<Stamp, ((Haste, u64), oneshot::Receiver<Stamp>)> {
        let (mut state, now) = (self.pace.0.lock(), Instant::now());
        if let Some((stamp, was_lost)) = confirmed {
            state.window.learn(stamp, was_lost);
            state.meter.writes_lost.inc_by(was_lost.into());
        }
        state.refresh(now);
        let is_next = state.waiting.first_key_value().is_none_or(|(&(first, _), _)| haste < first);
        if is_next && state.window.has_room(now, haste.part()) {
            return Ok(state.window.send(now, &self.gauge, writes(bytes), Duration::ZERO));
        }
        let (turn, receiver) = oneshot::channel();
        state.arrivals += 1;
        let place = (haste, state.arrivals);
        state.waiting.insert(place, Waiter { gauge: self.gauge.clone(), writes: writes(bytes), since: now, turn });
        if !std::mem::replace(&mut state.is_tended, true) {
            tokio::spawn(self.pace.clone().tend());
        }
        Err((place, receiver))
    }

    /// An outcome that comes meanwhile moves the link up.
    async fn wait(
        &self,
        mut place: (Haste, u64),
        mut turn: oneshot::Receiver<Stamp>,
        outbox: &Outbox,
    ) -> Option<Stamp> {
        poll_fn(|cx| {
            if let Poll::Ready(stamp) = Pin::new(&mut turn).poll(cx) {
                return Poll::Ready(stamp.ok());
            }
            outbox.wake_on_push(cx);
            let (cargo, bytes) = outbox.load();
            if cargo.haste() < place.0 {
                let mut state = self.pace.0.lock();
                if let Some(waiter) = state.waiting.remove(&place) {
                    place.0 = cargo.haste();
                    state.waiting.insert(place, Waiter { writes: writes(bytes), ..waiter });
                }
            }
            Poll::Pending
        })
        .await
    }
}

fn writes(bytes: usize) -> u64 {
    1 + (bytes.min(RECORD_BYTES) / WRITE_BYTES) as u64
}
