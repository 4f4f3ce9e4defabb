//! One congestion window for thousands of links, counted in writes.
//!
//! The queue that they share keeps its order. So once any write is acknowledged, all before it have left that queue, and it is
//! enough to watch a few of them, the **probes**. A peer that is far away, dead or hostile holds nobody up, as the next probe
//! does as well as its own. A window's writes are spread over most of a round trip, so the queue need not hold them all.
//!
//! A write's **depth** is how many were on their way before it. A full queue loses the deep ones, and a poor path loses any.
//! So the window shrinks only if losses begin at some depth, and then to under that. It grows while writes wait for it and
//! meet no queue. `journal/one-window.md` has the figures.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::gauge::Gauge;

/// The length of a device's queue, unless that has been changed.
const FIRST_SIZE: f64 = 1000.0;
const SIZES: (f64, f64) = (16.0, 64_000.0);
const PROBES_PER_WINDOW: u64 = 16;
/// A probe goes after so long without one, even if the window is full, as all that are on their way may be lost.
const PROBE_GAP: Duration = Duration::from_millis(10);
const MAX_PROBES: usize = 64;
/// How often the probes are looked at.
pub(crate) const GLANCE: Duration = Duration::from_millis(1);
/// How often the size is reviewed.
const PERIOD: Duration = Duration::from_millis(500);
/// Depths are told apart to this part of the window.
const BANDS: usize = 32;
/// A wait of this long doubles the window in a period, and one of half as long adds a quarter.
const DOUBLING_WAIT: Duration = Duration::from_millis(200);
/// It grows so many times more slowly while writes meet a queue. It does not stop, as a late acknowledgement looks the same.
const CAUTION: f64 = 256.0;
/// It is as slow near the size that last lost writes, and forgets that over this time.
const MEMORY: Duration = Duration::from_secs(90);
/// How far it keeps below what has lost writes.
const BACK_OFF: f64 = 0.75;

/// How a write left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stamp {
    /// How often the window had shrunk. What a larger one lost is no news.
    shrinks: u64,
    depth: u64,
}

struct Probe {
    /// How many writes had gone with it.
    sent: u64,
    at: Instant,
    gauge: Arc<dyn Gauge>,
    /// Its place in the link's bytes.
    begins: u64,
    has_waited: bool,
}

/// Some writes, and how many of them were lost.
#[derive(Clone, Copy, Default)]
struct Tally {
    all: f64,
    lost: f64,
}

impl Tally {
    fn of(bands: &[Tally]) -> Self {
        Self { all: bands.iter().map(|band| band.all).sum(), lost: bands.iter().map(|band| band.lost).sum() }
    }
}

/// What has been seen since the last review.
#[derive(Default)]
struct Evidence {
    by_depth: [Tally; BANDS],
    longest_wait: Duration,
    least_round_trip: Option<Duration>,
    /// While writes waited, how many more glances found a queue than did not.
    queued: i32,
}

impl Evidence {
    /// The part of the window that is free of a full queue's losses, if there were any.
    fn safe_part(&self) -> Option<f64> {
        let whole = Tally::of(&self.by_depth);
        let excess = |band: usize| {
            let (shallow, deep) = (Tally::of(&self.by_depth[..band]), Tally::of(&self.by_depth[band..]));
            // A few shallow writes that came through may have been lucky.
            let by_chance = deep.all * (shallow.lost.sqrt() + 2.0).powi(2) / shallow.all.max(1.0);
            let excess = deep.lost - by_chance;
            let part = (band as f64 / BANDS as f64).max(1.0 - deep.lost / deep.all);
            (excess >= by_chance.max(whole.all / 100.0).max(8.0)).then_some((part, excess))
        };
        let onset = (1..BANDS).filter_map(excess).max_by(|a, b| a.1.total_cmp(&b.1));
        // Others may have filled the queue before the first write came to it.
        let is_swamped = whole.lost >= (whole.all / 4.0).max(8.0);
        onset.map(|(part, _)| part).or(is_swamped.then_some(2.0 / 3.0))
    }
}

pub(crate) struct Window {
    size: f64,
    shrinks: u64,
    /// The size beyond which it is cautious, and since when.
    ceiling: (f64, Instant),
    /// How many writes have gone, and how many of those have left the queue.
    sent: u64,
    cleared: u64,
    /// The least of the probes' links, when there last were any.
    round_trip: Duration,
    /// When all that have gone would have, had they been evenly spread.
    spread_until: Instant,
    probes: VecDeque<Probe>,
    /// The same of the last probe as [`Probe`] has.
    last_probe: (u64, Instant),
    glanced: Instant,
    reviewed: Instant,
    evidence: Evidence,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            size: FIRST_SIZE,
            shrinks: 0,
            ceiling: (SIZES.1, now),
            sent: 0,
            cleared: 0,
            round_trip: Duration::ZERO,
            spread_until: now,
            probes: VecDeque::new(),
            last_probe: (0, now),
            glanced: now,
            reviewed: now,
            evidence: Evidence::default(),
        }
    }

    pub fn size(&self) -> u64 {
        self.size as u64
    }

    /// Whether a write may go that is to leave the rest of the window, beyond this part, to others.
    pub fn has_room(&self, now: Instant, part: f64) -> bool {
        let is_spread = self.spread_until <= now + (self.round_trip / 8).max(2 * GLANCE);
        (is_spread && ((self.sent - self.cleared) as f64) < self.size * part) || now >= self.last_probe.1 + PROBE_GAP
    }

    /// Counts so many writes, which are about to go on this link after a wait that mattered.
    pub fn send(&mut self, now: Instant, gauge: &Arc<dyn Gauge>, writes: u64, waited: Duration) -> Stamp {
        let stamp = Stamp { shrinks: self.shrinks, depth: self.sent - self.cleared };
        self.sent += writes;
        self.spread_until = self.spread_until.max(now) + self.round_trip.mul_f64(0.8 * writes as f64 / self.size);
        self.evidence.longest_wait = self.evidence.longest_wait.max(waited);
        let (sent, (before, at)) = (self.sent, self.last_probe);
        if sent - before >= self.size() / PROBES_PER_WINDOW || now >= at + PROBE_GAP {
            self.last_probe = (sent, now);
            let (begins, has_waited) = (gauge.written_bytes(), !waited.is_zero());
            self.probes.push_back(Probe { sent, at: now, gauge: gauge.clone(), begins, has_waited });
            if self.probes.len() > MAX_PROBES {
                self.cleared = self.probes.pop_front().map_or(self.cleared, |probe| probe.sent);
            }
        }
        stamp
    }

    /// Takes note of what came of a write.
    pub fn learn(&mut self, stamp: Stamp, was_lost: bool) {
        if stamp.shrinks == self.shrinks {
            let band = (stamp.depth as usize * BANDS / self.size as usize).min(BANDS - 1);
            let Tally { all, lost } = &mut self.evidence.by_depth[band];
            (*all, *lost) = (*all + 1.0, *lost + f64::from(u8::from(was_lost)));
        }
    }

    /// Looks at the probes, and reviews the size, if those are due.
    pub fn refresh(&mut self, now: Instant) {
        if now >= self.glanced + GLANCE / 2 {
            self.glanced = now;
            self.glance(now);
        }
        if now >= self.reviewed + PERIOD {
            self.reviewed = now;
            self.review(now);
        }
    }

    fn review(&mut self, now: Instant) {
        let evidence = std::mem::take(&mut self.evidence);
        self.round_trip = evidence.least_round_trip.unwrap_or(self.round_trip);
        let size = if let Some(part) = evidence.safe_part() {
            (self.shrinks, self.ceiling) = (self.shrinks + 1, (BACK_OFF * self.size, now));
            self.size * (BACK_OFF * part).max(0.25)
        } else {
            let need = evidence.longest_wait.div_duration_f64(DOUBLING_WAIT).powi(2);
            let grown = |boldness: f64| self.size * (1.0 + (need * boldness).min(1.0));
            let forgotten = (now - self.ceiling.1).div_duration_f64(MEMORY).min(1.0).powi(3);
            let bold = grown(1.0).min(self.ceiling.0).max(grown(forgotten));
            grown(1.0 / CAUTION).max(if evidence.queued > 0 { 0.0 } else { bold })
        };
        self.size = size.clamp(SIZES.0, SIZES.1);
    }

    fn glance(&mut self, now: Instant) {
        let is_in_demand = self.probes.back().is_some_and(|probe| probe.has_waited);
        let mut is_queued = false;
        for (nth, probe) in self.probes.iter().enumerate().rev() {
            match probe.gauge.read() {
                // A caller's count begins with its SYN.
                Some(reading) if reading.acked_bytes <= probe.begins + 1 => {
                    is_queued = now - probe.at > reading.least_round_trip * 5 / 4 + GLANCE;
                }
                reading => {
                    let least = &mut self.evidence.least_round_trip;
                    *least = least.iter().copied().chain(reading.map(|it| it.least_round_trip)).min();
                    self.cleared = probe.sent;
                    self.probes.drain(..=nth);
                    break;
                }
            }
        }
        if is_in_demand {
            self.evidence.queued += if is_queued { 1 } else { -1 };
        }
    }
}
