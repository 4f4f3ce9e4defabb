//! What a server's core last said about itself, for `/metrics` and `/health`.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::{MetricType, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use qm_net::Health;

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
    trouble: Option<&'static str>,
}

impl Gauges {
    /// The server is unhealthy once its ledger has stood still for `patience`.
    pub fn new(registry: &mut Registry, patience: Duration) -> Self {
        let gauges = Self { patience, latest: Arc::default() };
        registry.register_collector(Box::new(gauges.clone()));
        gauges
    }

    /// `height` is that of the last block applied, and `trouble` whatever else keeps the server from its work.
    pub fn set(&self, height: u64, trouble: Option<&'static str>, readings: &[Reading]) {
        let mut latest = self.latest();
        if std::mem::replace(&mut latest.height, height) < height {
            latest.moved = Some(Instant::now());
        }
        latest.trouble = trouble;
        let all = readings.iter().copied().chain([("height", "The last block applied", height)]);
        latest.readings.extend(all.map(|(name, help, value)| ((name, help), value)));
    }

    pub fn health(&self) -> Health {
        let latest = self.latest();
        match latest.moved.map(|moved| moved.elapsed()) {
            None => Err("no block has come yet".into()),
            Some(still) if still > self.patience => Err(format!("no block has come for {} s", still.as_secs())),
            Some(_) => latest.trouble.map_or(Ok(()), |trouble| Err(trouble.into())),
        }
    }

    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.latest().readings.iter().try_for_each(|(&(name, help), &value)| {
            ConstGauge::new(value).encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
        })
    }
}
