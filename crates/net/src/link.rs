//! One link: its queues, its heartbeats, and the tasks that move its frames.
//!
//! A link between two servers is two connections, so that a round of a run never waits behind a tape in any queue, the
//! kernel's included. A client's link is one. The link ends as a whole when either connection does.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::time::Duration;

use qm_primitives::VerifyingKey;
use qm_protocol::Peer;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, Interval, MissedTickBehavior};
use tokio_util::sync::CancellationToken;
use tracing::warn;

use crate::budget::{Allowance, Holding};
use crate::ceiling::Ceiling;
use crate::congestion::{self, Bursts};
use crate::frame::{self, Frame, HEARTBEAT, KIND_BYTES, LinkError, PADDING, PREFIX, RECORD_BYTES};
use crate::gauge::{Gauge, TcpGauge};
use crate::links::Links;
use crate::meter::Share;
use crate::outbox::{self, Outbox};
use crate::pace::{Cargo, Flow};
use crate::tls::Stream;
use crate::warming::Warming;

const SERVER_BEAT: Duration = Duration::from_millis(250);
/// A relay has tens of thousands of clients to beat to.
const CLIENT_BEAT: Duration = Duration::from_secs(1);
/// On a client's link any frame stands for a heartbeat, and one is sent only after this long without. It is a little
/// over the usual slot, in which each side sends something anyway, order or no order.
const CLIENT_LULL: Duration = Duration::from_millis(1250);
/// Clients' links share their timers' moments, which are this far apart. Thousands would otherwise wake their thread in
/// every millisecond.
const GRID: Duration = Duration::from_millis(50);
/// After this many missed beats the caller looks for a new way through, and keeps the old link meanwhile.
const DOUBTFUL_BEATS: u32 = 3;
/// A delay that sets in looks like silence for as long as it is. This is over the ledger's usual tolerance, so no delay
/// that the rules allow costs a link, which on such a path would take four times as long to make again.
const DEAD_AFTER: Duration = Duration::from_secs(12);
/// The two ends of a bulk lane start to beat up to a round trip apart.
const BULK_DEAD_AFTER: Duration = DEAD_AFTER.saturating_mul(2);

/// While a longer frame is decoded, the other links on its thread move to another.
const SLOW_TO_DECODE_BYTES: usize = 16 << 20;
/// The most that the kernel holds for a guest beyond what is on its way, so that the rest is counted in the budget.
#[cfg(target_os = "linux")]
const GUEST_UNSENT_BYTES: u32 = 128 << 10;

/// Which of a link's connections a message takes. Order is kept within a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Urgent,
    Bulk,
}

/// A message's place in its connection's allowance. Reading goes on as tickets are dropped.
pub(crate) type Ticket = Arc<dyn Send + Sync>;

pub(crate) struct Link {
    pub id: u64,
    pub peer: Peer,
    pub key: VerifyingKey,
    pub dialled_here: bool,
    pub frame_limit: usize,
    /// For what waits for the core, by lane.
    pub allowances: [Allowance; 2],
    /// Held until the core has heard that the link has ended, so that nobody can fill its inbox by calling again.
    pub place: Ticket,
    /// A guest's part of the budget.
    pub holding: Option<Holding>,
    pub urgent: Outbox,
    pub bulk: Option<Outbox>,
    pub pulse: Pulse,
    pub warming: Warming,
    pub ended: CancellationToken,
}

/// Silence is counted in our own beats and not by the clock, so a process that was paused does not blame its peers.
#[derive(Default)]
pub(crate) struct Pulse {
    missed: AtomicU32,
    /// We have stopped reading, so the silence is of our own making.
    held_up: AtomicBool,
    /// A caller's first frame comes a round trip after its call was taken. Were the link doubtful until then, two peers
    /// that call each other over a slow path could each drop the link that the other keeps.
    has_begun: AtomicBool,
    doubted: Notify,
}

impl Pulse {
    async fn held_up_by<T>(&self, wait: impl Future<Output = T>) -> T {
        self.held_up.store(true, Relaxed);
        let got = wait.await;
        self.held_up.store(false, Relaxed);
        got
    }
}

/// The first point of the [`GRID`] that is at least so far off.
fn on_grid(wait: Duration) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let (origin, at) = (*ORIGIN, Instant::now() + wait);
    at + GRID - Duration::from_nanos(((at - origin).as_nanos() % GRID.as_nanos()) as u64)
}

/// Moves a socket to the current runtime, so that its link does not wait for the threads that took the call.
fn adopt(socket: &mut TcpStream, is_guest: bool) -> io::Result<()> {
    let own = socket2::SockRef::from(&*socket).try_clone()?;
    if is_guest {
        #[cfg(target_os = "linux")]
        own.set_tcp_notsent_lowat(GUEST_UNSENT_BYTES)?;
    }
    *socket = TcpStream::from_std(own.into())?;
    Ok(())
}

impl Link {
    pub fn is_doubtful(&self) -> bool {
        self.pulse.has_begun.load(Relaxed) && self.pulse.missed.load(Relaxed) >= DOUBTFUL_BEATS
    }

    /// Returns once the link is doubtful or has ended. Only its dialler may wait for this.
    pub async fn troubled(&self) {
        while !self.is_doubtful() && self.ended.run_until_cancelled(self.pulse.doubted.notified()).await.is_some() {}
    }

    /// How long it has heard nothing, to within a beat.
    pub fn silence(&self) -> Duration {
        self.beat_period() * self.pulse.missed.load(Relaxed)
    }

    /// The lane that stands for this one here, as a client's link has only one.
    pub fn lane(&self, lane: Lane) -> Lane {
        if self.bulk.is_some() { lane } else { Lane::Urgent }
    }

    fn outbox(&self, lane: Lane) -> &Outbox {
        self.bulk.as_ref().filter(|_| lane == Lane::Bulk).unwrap_or(&self.urgent)
    }

    /// Never waits: a peer that lets its queue fill up loses its link.
    pub fn push<'a>(
        &self,
        lane: Lane,
        frames: impl Iterator<Item = &'a Frame> + Clone,
        cargo: Cargo,
    ) -> Result<(), LinkError> {
        self.holding.iter().for_each(|holding| holding.add(frames.clone().map(outbox::cost).sum()));
        self.outbox(lane).push(frames, cargo)
    }

    /// Moves one lane's frames both ways until the link ends. The socket is from now on watched by the caller's runtime.
    pub async fn serve(self: Arc<Self>, links: Arc<Links>, lane: Lane, mut stream: Stream) {
        if let Err(error) = adopt(&mut stream.get_mut().0.tcp, self.holding.is_some()) {
            return links.end(&self, &error.into());
        }
        let socket = &stream.get_ref().0.tcp;
        let gauge = || TcpGauge::on(socket, &stream.get_ref().0.written);
        if lane == Lane::Urgent && self.bulk.is_some() && self.holding.is_none() {
            let tending = self.clone().tend(Bursts::on(socket), gauge());
            tokio::spawn(self.ended.clone().run_until_cancelled_owned(tending));
            if self.dialled_here {
                self.pad(&links);
            }
        } else {
            congestion::choose(socket);
        }
        if self.bulk.is_none() {
            congestion::persist(socket);
        }
        let is_paced = self.holding.is_some() || !links.is_server;
        let flow = links.pace.as_ref().filter(|_| is_paced).map(|pace| pace.flow(gauge()));
        self.move_frames(&links, lane, stream, flow).await;
    }

    /// Takes this end's next turn at [warming](crate::warming) the urgent lane.
    fn pad(&self, links: &Links) {
        if let Some(length) = self.warming.take_turn() {
            let padding = frame::padding(length);
            if links.push(self, Lane::Urgent, [&padding].into_iter(), Cargo::default()) {
                links.meter.sent(None, padding.len(), 1);
            }
        }
    }

    /// A lane with a backlog carries a steady flow, which BBR is left to pace.
    async fn tend(self: Arc<Self>, bursts: Bursts, gauge: Arc<dyn Gauge>) {
        let (mut beat, mut ceiling) = (self.beat(), Ceiling::default());
        loop {
            let now = beat.tick().await;
            if let Some(rate) = gauge.read().and_then(|reading| ceiling.change(now, reading)) {
                bursts.limit(rate);
            }
            if self.urgent.is_empty() {
                bursts.refresh();
            }
        }
    }

    pub async fn move_frames(
        &self,
        links: &Links,
        lane: Lane,
        stream: impl AsyncRead + AsyncWrite,
        flow: Option<Flow>,
    ) {
        let (reader, writer) = tokio::io::split(stream);
        // The bulk lane may be slow for a while, so it says nothing about the peer's health until it is dead.
        let bulk_pulse = Pulse::default();
        let (pulse, dead_after) = match lane {
            Lane::Urgent => (&self.pulse, DEAD_AFTER),
            Lane::Bulk => (&bulk_pulse, BULK_DEAD_AFTER),
        };
        let mut writing = pin!(self.write(links, lane, writer, flow));
        let error = tokio::select! {
            () = self.ended.cancelled() => {
                // What a core sent before it hung up still leaves, if the socket has room for it.
                return poll_fn(|cx| Poll::Ready(_ = writing.as_mut().poll(cx))).await;
            }
            Err(error) = self.read(links, lane, pulse, reader) => error,
            Err(error) = &mut writing => error,
            error = self.watch(pulse, dead_after) => error,
        };
        links.end(self, &error);
    }

    async fn read(
        &self,
        links: &Links,
        lane: Lane,
        pulse: &Pulse,
        mut stream: impl AsyncRead + Unpin,
    ) -> Result<(), LinkError> {
        let heard = || pulse.missed.store(0, Relaxed);
        let mut has_complained = false;
        loop {
            // Thousands of frames may lie in the buffers, and reading those never gives way to another link.
            tokio::task::coop::consume_budget().await;
            let length = frame::read_length(&mut stream, self.frame_limit).await?;
            links.cable.reaching(self.peer).await;
            heard();
            pulse.has_begun.store(true, Relaxed);
            if length == 0 {
                continue;
            }
            let mut bytes = Vec::new();
            frame::read_more(&mut stream, &mut bytes, length.min(KIND_BYTES), heard).await?;
            if self.bulk.is_some() && bytes == PADDING {
                frame::skip(&mut stream, length - bytes.len(), heard).await?;
                self.pad(links);
                continue;
            }
            let kind = frame::kind(&bytes)?;
            if length > links.admission.longest(self.peer, kind) {
                // The link stays. A node whose seat has just changed hands is a guest here, and does not yet know it.
                if self.holding.is_none() && !std::mem::replace(&mut has_complained, true) {
                    warn!(peer = %self.peer, ?kind, length, "a message that this peer should not send was dropped");
                }
                frame::skip(&mut stream, length - bytes.len(), heard).await?;
                links.meter.unread(PREFIX + length);
                continue;
            }
            let allowance = &self.allowances[lane as usize];
            let ticket: Ticket = match &self.holding {
                None => {
                    let turn = pulse.held_up_by(allowance.take(frame::weight(kind, length))).await?;
                    let rest = length - bytes.len();
                    frame::read_more(&mut stream, &mut bytes, rest, heard).await?;
                    Arc::new(turn)
                }
                // A guest gets room only as it fills it, and takes nothing that others wait for until its frame is whole.
                Some(holding) => {
                    let turn = pulse.held_up_by(allowance.take(0)).await?;
                    holding.add(bytes.len());
                    while bytes.len() < length {
                        let more = bytes.len().max(RECORD_BYTES).min(length - bytes.len());
                        holding.add(more);
                        links.keep_guests_within_budget();
                        frame::read_more(&mut stream, &mut bytes, more, heard).await?;
                    }
                    let room = pulse.held_up_by(links.budget.room_for(kind, length)).await?;
                    holding.remove(length);
                    Arc::new((turn, room))
                }
            };
            let decode = || frame::decode(kind, &bytes);
            let message = if length > SLOW_TO_DECODE_BYTES { tokio::task::block_in_place(decode) } else { decode() }?;
            links.meter.received(Share::of(&message, PREFIX + length), PREFIX + length);
            links.deliver(self, message, ticket);
        }
    }

    async fn write(
        &self,
        links: &Links,
        lane: Lane,
        mut stream: impl AsyncWrite + Unpin,
        mut flow: Option<Flow>,
    ) -> Result<(), LinkError> {
        // Between servers heartbeats go out whatever else does, so they say nothing about the traffic.
        let (outbox, mut beat) = (self.outbox(lane), self.beat());
        loop {
            let is_beat = tokio::select! {
                biased;
                _ = beat.tick() => true,
                () = poll_fn(|cx| outbox.poll_ready(cx)) => false,
            };
            if let Some(flow) = &mut flow {
                flow.turn(outbox).await;
            }
            if self.bulk.is_none() {
                beat.reset_at(on_grid(CLIENT_LULL));
            }
            let batch = if is_beat && self.bulk.is_some() { None } else { outbox.take() };
            links.cable.reaching(self.peer).await;
            stream.write_all(batch.as_ref().map_or(&HEARTBEAT, |batch| batch.bytes.as_slice())).await?;
            stream.flush().await?;
            if let Some(batch) = batch {
                self.holding.iter().for_each(|holding| holding.remove(batch.cost));
                outbox.written(batch);
            }
        }
    }

    async fn watch(&self, pulse: &Pulse, dead_after: Duration) -> LinkError {
        let mut beat = self.beat();
        if self.bulk.is_none() {
            beat.reset_at(on_grid(Duration::ZERO));
        }
        loop {
            beat.tick().await;
            if !pulse.held_up.load(Relaxed) && beat.period() * pulse.missed.fetch_add(1, Relaxed) > dead_after {
                return LinkError::Silent;
            }
            if self.is_doubtful() {
                pulse.doubted.notify_one();
            }
        }
    }

    fn beat_period(&self) -> Duration {
        if self.bulk.is_some() { SERVER_BEAT } else { CLIENT_BEAT }
    }

    fn beat(&self) -> Interval {
        let mut beat = tokio::time::interval(self.beat_period());
        beat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        beat
    }
}
