//! What a server's core last said about itself, for `/metrics` and `/health`.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::{MetricType, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use qm_net::{Health, Meter, serve_monitor};
use qm_protocol::Venue;

/// A disk with less room than this is about to stop its server.
const LEAST_FREE_BYTES: u64 = 256 << 20;

/// A gauge's name, what it means, and its value.
pub type Reading = (&'static str, &'static str, u64);

/// Shared by its clones.
#[derive(Clone, Debug)]
pub struct Gauges {
    patience: Duration,
    latest: Arc<Mutex<Latest>>,
}

#[derive(Debug, Default)]
struct Latest {
    readings: BTreeMap<(&'static str, &'static str), u64>,
    height: u64,
    moved: Option<Instant>,
    /// When a validator last voted.
    voted: Option<Instant>,
    troubles: Vec<String>,
    /// A trouble that comes from beside the core.
    alarm: Option<&'static str>,
    folder: Option<PathBuf>,
}

impl Gauges {
    /// Serves them with the meter's counters, if there is an address. The process is unhealthy once its height has
    /// stood still for two deadlines.
    pub fn serve(venue: &Venue, meter: &Meter, address: Option<&str>) -> Result<Self> {
        let terms = &venue.genesis.terms;
        let gauges = Self { patience: terms.span(2 * terms.deadline_slots), latest: Arc::default() };
        if let Some(address) = address {
            let (mut registry, gauges) = (Registry::with_prefix("quillmark"), gauges.clone());
            meter.register(&mut registry);
            registry.register_collector(Box::new(gauges.clone()));
            serve_monitor(address, registry, meter.traces.clone(), move || gauges.health())
                .context("check `monitor`")?;
        }
        Ok(gauges)
    }

    /// Also reports the room on this folder's disk.
    pub fn watch_disk(&self, folder: PathBuf) {
        self.latest().folder = Some(folder);
    }

    /// `height` is that of the last block applied, and `troubles` all else that keeps the server from its work.
    pub fn set<'a>(&self, height: u64, troubles: impl IntoIterator<Item = &'a str>, readings: &[Reading]) {
        let mut latest = self.latest();
        if std::mem::replace(&mut latest.height, height) < height {
            latest.moved = Some(Instant::now());
        }
        latest.troubles = troubles.into_iter().map(String::from).collect();
        let all = readings.iter().copied().chain([("height", "The last block applied", height)]);
        latest.readings.extend(all.map(|(name, help, value)| ((name, help), value)));
    }

    /// Takes the time of a validator's last vote, and says whether that was lately. Its own count of the blocks since then
    /// says little, as those crawl on a slow disk or link.
    pub fn note_vote(&self, voted: Option<Instant>) -> bool {
        self.latest().voted = voted;
        self.silence(voted).is_none()
    }

    /// How long ago a vote was, if over a deadline.
    fn silence(&self, voted: Option<Instant>) -> Option<Duration> {
        Some(voted?.elapsed()).filter(|&silence| silence > self.patience / 2)
    }

    /// Adds readings that come from beside the core.
    pub fn add(&self, readings: &[Reading]) {
        self.latest().readings.extend(readings.iter().map(|&(name, help, value)| ((name, help), value)));
    }

    /// Raises or clears an alarm that comes from beside the core.
    pub fn raise(&self, alarm: Option<&'static str>) {
        self.latest().alarm = alarm;
    }

    pub fn health(&self) -> Health {
        if let Some(free) = self.free_bytes().filter(|&free| free < LEAST_FREE_BYTES) {
            return Err(format!("the disk has only {} MB left: make room", free >> 20));
        }
        let latest = self.latest();
        match latest.moved.map(|moved| moved.elapsed()) {
            None => Err("no block has come yet: check the validators, and the links to them".into()),
            Some(still) if still > self.patience => Err(format!("no block has come for {} s", still.as_secs())),
            Some(_) if let Some(silence) = self.silence(latest.voted) => {
                Err(format!("this validator has not voted for {} s: check its disk and links", silence.as_secs()))
            }
            Some(_) => {
                let troubles = Vec::from_iter(latest.troubles.iter().map(String::as_str).chain(latest.alarm));
                if troubles.is_empty() { Ok(()) } else { Err(troubles.join("; ")) }
            }
        }
    }

    fn free_bytes(&self) -> Option<u64> {
        let folder = self.latest().folder.clone()?;
        free_bytes(&folder)
    }

    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// On the disk that has this folder.
pub fn free_bytes(folder: &std::path::Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut readings = self.latest().readings.clone();
        readings.insert(("healthy", "Whether /health says ok"), self.health().is_ok().into());
        readings.extend(self.free_bytes().map(|free| (("disk_free_bytes", "The room on this server's disk"), free)));
        readings.into_iter().try_for_each(|((name, help), value)| {
            ConstGauge::new(value).encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_validator_whose_blocks_crawl_is_unhealthy_a_deadline_after_its_last_vote() {
        let gauges = Gauges { patience: Duration::from_secs(10), latest: Arc::default() };
        gauges.set(1, [], &[]);
        assert!(!gauges.note_vote(Some(Instant::now() - Duration::from_secs(6))));
        assert!(gauges.health().unwrap_err().contains("has not voted"));
        assert!(gauges.note_vote(Some(Instant::now())));
        assert_eq!(gauges.health(), Ok(()));
    }
}
