//! Thousands of links behind one short queue, on virtual time.

use std::sync::Arc;

use qm_market::Slot;
use rand::{RngExt, SeedableRng};

use super::*;

const RESENT_AFTER: Duration = Duration::from_millis(200);
const SLOT: Duration = Duration::from_millis(500);
const OUTCOME: Cargo = Cargo { outcomes: 1, has_account: true };
const RECEIPTS: Cargo = Cargo { outcomes: 0, has_account: true };

/// A queue in front of a wire, which all the links share.
struct Path {
    packet: Duration,
    room: u32,
    round_trip: Duration,
    /// How much of what passes the queue is lost after it.
    loss: f64,
    clear_at: Instant,
    dropped: usize,
    luck: rand::rngs::StdRng,
}

impl Path {
    fn new(packets_a_second: u32, room: u32, round_trip_ms: u64) -> Self {
        let (packet, round_trip) = (Duration::from_secs(1) / packets_a_second, Duration::from_millis(round_trip_ms));
        let luck = SeedableRng::seed_from_u64(1);
        Self { packet, room, round_trip, loss: 0.0, clear_at: Instant::now(), dropped: 0, luck }
    }

    /// When the packet is acknowledged, unless it is lost.
    fn carry(&mut self) -> Option<Instant> {
        let now = Instant::now();
        if self.clear_at > now + self.packet * self.room {
            self.dropped += 1;
            return None;
        }
        self.clear_at = self.clear_at.max(now) + self.packet;
        (!self.luck.random_bool(self.loss)).then_some(self.clear_at + self.round_trip)
    }
}

#[derive(Default)]
struct Wire {
    written: u64,
    reading: Reading,
    /// When each write was acknowledged.
    arrivals: Vec<Instant>,
    /// It acknowledges each write only after a loss of its own making.
    feigns: bool,
}

impl Gauge for Mutex<Wire> {
    fn written_bytes(&self) -> u64 {
        self.lock().written
    }

    fn read(&self) -> Option<Reading> {
        Some(self.lock().reading)
    }
}

async fn deliver(path: Arc<Mutex<Path>>, wire: Arc<Mutex<Wire>>, bytes: u64) {
    let mut feigns = wire.lock().feigns;
    loop {
        let arrival = path.lock().carry().filter(|_| !std::mem::take(&mut feigns));
        tokio::time::sleep_until(arrival.unwrap_or(Instant::now() + RESENT_AFTER)).await;
        let mut wire = wire.lock();
        if arrival.is_some() {
            wire.reading.acked_bytes += bytes;
            return wire.arrivals.push(Instant::now());
        }
        wire.reading.wasted_bytes += bytes;
    }
}

struct Relay {
    pace: Pace,
    path: Arc<Mutex<Path>>,
    links: Vec<(Arc<Outbox>, Arc<Mutex<Wire>>)>,
}

impl Relay {
    fn new(links: usize, path: Path) -> Self {
        let (pace, least_round_trip, path) = (Pace::new(Meter::default()), path.round_trip, Arc::new(Mutex::new(path)));
        let link = |_| {
            let reading = Reading { least_round_trip, ..Reading::default() };
            let wire = Arc::new(Mutex::new(Wire { reading, ..Wire::default() }));
            let link = (Arc::new(Outbox::new(usize::MAX)), wire);
            let ((outbox, wire), mut flow, path) = (link.clone(), pace.flow(link.1.clone()), path.clone());
            tokio::spawn(async move {
                loop {
                    poll_fn(|cx| outbox.poll_ready(cx)).await;
                    flow.turn(&outbox).await;
                    let batch = outbox.take().unwrap();
                    wire.lock().written += batch.bytes.len() as u64;
                    tokio::spawn(deliver(path.clone(), wire.clone(), batch.bytes.len() as u64));
                    outbox.written(batch);
                }
            });
            link
        };
        let links = (0..links).map(link).collect();
        Self { pace, path, links }
    }

    fn push(&self, links: std::ops::Range<usize>, bytes: usize, cargo: Cargo) {
        let frame = Arc::new(vec![0; bytes]);
        self.links[links].iter().for_each(|(outbox, _)| outbox.push([&frame].into_iter(), cargo).unwrap());
    }

    /// Sends these links an outcome in each of some slots. Gives the packets that the queue dropped, and the milliseconds that the
    /// slowest 1% of the last slot's took to be acknowledged.
    async fn run(&self, links: std::ops::Range<usize>, slots: u32) -> (usize, u128) {
        let (mut began, dropped) = (Instant::now(), self.path.lock().dropped);
        for _ in 0..slots {
            began = Instant::now();
            self.push(links.clone(), 2200, OUTCOME);
            sleep(SLOT).await;
        }
        let took = |(_, wire): &(_, Arc<Mutex<Wire>>)| {
            wire.lock().arrivals.last().filter(|&&at| at >= began).map_or(SLOT, |&at| at - began)
        };
        let mut waits = Vec::from_iter(self.links[links].iter().map(took));
        waits.sort_unstable();
        (self.path.lock().dropped - dropped, waits[waits.len() * 99 / 100].as_millis())
    }

    fn window(&self) -> u64 {
        self.pace.0.lock().window.size()
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_queue_is_learnt_in_a_few_slots_and_then_drops_nothing_and_is_kept_busy() {
    for (room, round_trip_ms) in [(100, 0), (150, 20), (600, 20), (2000, 20)] {
        let relay = Relay::new(3000, Path::new(20_000, room, round_trip_ms));
        relay.run(0..3000, 14).await;
        let (dropped, slowest_ms) = relay.run(0..3000, 20).await;
        // The wire itself takes 150 ms.
        assert!(dropped == 0 && slowest_ms <= 165 + u128::from(round_trip_ms), "{room}: {dropped}, {slowest_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_dropped_when_the_wire_slows_or_stalls() {
    let relay = Relay::new(3000, Path::new(100_000, 1500, 20));
    relay.run(0..3000, 2).await;
    relay.path.lock().packet *= 10;
    relay.path.lock().clear_at = Instant::now() + Duration::from_millis(30);
    assert_eq!(relay.run(0..3000, 4).await.0, 0);
}

#[tokio::test(start_paused = true)]
async fn the_window_opens_on_a_long_wide_path_though_that_loses_a_packet_in_twenty() {
    let relay = Relay::new(5000, Path { loss: 0.05, ..Path::new(500_000, 10_000, 100) });
    relay.run(0..5000, 20).await;
    assert!(relay.window() >= 5000, "{}", relay.window());
}

#[tokio::test(start_paused = true)]
async fn outcomes_pass_backlogs_and_take_along_what_their_links_had_waiting() {
    let relay = Relay::new(4000, Path::new(20_000, 2000, 20));
    (0..16).for_each(|_| relay.push(0..1000, 4400, OUTCOME));
    relay.push(1000..4000, 500, RECEIPTS);
    sleep(Duration::from_millis(5)).await;
    let (dropped, slowest_ms) = relay.run(3500..4000, 1).await;
    // The wire takes 38 ms for what had gone before them, and 25 for themselves.
    assert!(dropped == 0 && slowest_ms <= 90, "{dropped}, {slowest_ms} ms");
    assert!(relay.links[3500..].iter().all(|(_, wire)| wire.lock().arrivals.len() == 1));
    sleep(4 * SLOT).await;
    assert!(relay.links.iter().all(|(outbox, _)| outbox.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn strangers_that_feign_losses_neither_close_the_window_nor_hold_up_an_outcome() {
    let relay = Relay::new(6000, Path::new(100_000, 4000, 20));
    let (_, alone_ms) = relay.run(0..2000, 1).await;
    relay.links[2000..].iter().for_each(|(_, wire)| wire.lock().feigns = true);
    for _ in 0..10 {
        relay.push(2000..6000, 100, Cargo::of(&Message::ToClient(ToClient::Offer(Slot(0)))));
        sleep(Duration::from_millis(5)).await;
        let (_, slowest_ms) = relay.run(0..2000, 1).await;
        assert!(slowest_ms <= alone_ms + 25 && relay.window() >= 1000, "{slowest_ms} ms, {}", relay.window());
    }
}
