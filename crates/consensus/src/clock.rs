//! A runtime whose clock is never set, and can be made to run slow.
//!
//! commonware reads its deadlines and rate limits from the wall clock, and fixes its timeouts for an engine's life. On
//! this clock a step of the wall clock makes no wait shorter or longer, and every timeout is as many times longer as the
//! clock is slow. It measures only spans: its readings are not the time of day.

use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, SinkOf, Spawner, Storage, StreamOf, Supervisor,
};
use commonware_utils::sync::Mutex;
use rand_core::{TryCryptoRng, TryRng};

use super::Runtime;

/// `E` in all but its clock, which it shares with its children, and its `calls`, which may have [passes](super::door).
pub(super) struct Steady<E, C = ()> {
    pub inner: E,
    pub calls: C,
    regulator: Regulator,
    start: Start,
}

pub(super) trait Calls: Clone + Send + Sync + 'static {}

impl<C: Clone + Send + Sync + 'static> Calls for C {}

/// When it started, by the clock that it follows.
#[derive(Clone, Copy)]
enum Start {
    Inner(SystemTime),
    Machine(Instant),
}

/// Sets how slow a clock runs.
#[derive(Clone)]
pub(super) struct Regulator(Arc<Mutex<Reading>>);

struct Reading {
    shown: SystemTime,
    /// How long it had been running then.
    age: Duration,
    slowdown: u32,
}

impl Regulator {
    fn starting_at(now: SystemTime) -> Self {
        Self(Arc::new(Mutex::new(Reading { shown: now, age: Duration::ZERO, slowdown: 1 })))
    }

    pub fn slowdown(&self) -> u32 {
        self.0.lock().slowdown
    }

    pub fn set(&self, slowdown: u32) {
        self.0.lock().slowdown = slowdown.max(1);
    }

    fn read(&self, age: impl FnOnce() -> Duration) -> SystemTime {
        let reading = &mut *self.0.lock();
        let earlier = std::mem::replace(&mut reading.age, age());
        reading.shown += reading.age.saturating_sub(earlier) / reading.slowdown;
        reading.shown
    }
}

impl<E: Runtime> Steady<E> {
    /// Follows the clock of `inner`, which is a steady one or a simulated one.
    pub fn new(inner: E) -> Self {
        let now = inner.current();
        Self { inner, calls: (), regulator: Regulator::starting_at(now), start: Start::Inner(now) }
    }

    /// Follows the machine's monotonic clock.
    pub fn monotonic(inner: E) -> Self {
        Self { start: Start::Machine(Instant::now()), ..Self::new(inner) }
    }

    pub fn with_calls<C>(self, calls: C) -> Steady<E, C> {
        Steady { inner: self.inner, calls, regulator: self.regulator, start: self.start }
    }

    pub fn regulator(&self) -> Regulator {
        self.regulator.clone()
    }
}

impl<E: Runtime, C: Calls> Clock for Steady<E, C> {
    fn current(&self) -> SystemTime {
        self.regulator.read(|| match self.start {
            Start::Inner(start) => self.inner.current().duration_since(start).unwrap_or_default(),
            Start::Machine(start) => start.elapsed(),
        })
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E, C> {
        self.inner.sleep(duration.saturating_mul(self.regulator.slowdown()))
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E, C> {
        self.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl<E: Runtime, C: Calls> governor::clock::Clock for Steady<E, C> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Runtime, C: Calls> governor::clock::ReasonablyRealtime for Steady<E, C> {}

impl<E: Runtime, C: Calls> Supervisor for Steady<E, C> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            calls: self.calls.clone(),
            regulator: self.regulator.clone(),
            start: self.start,
        }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<E: Runtime, C: Calls> Spawner for Steady<E, C> {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, calls, regulator, start } = self;
        inner.spawn(move |inner| task(Self { inner, calls, regulator, start }))
    }

    fn stop(self, value: i32, timeout: Option<Duration>) -> impl Future<Output = Result<(), Error>> + Send {
        self.inner.stop(value, timeout)
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Runtime, C: Calls> Metrics for Steady<E, C> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(&self, name: N, help: H, metric: M) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<E: Runtime> Network for Steady<E> {
    type Listener = E::Listener;

    fn bind(&self, socket: SocketAddr) -> impl Future<Output = Result<E::Listener, Error>> + Send {
        self.inner.bind(socket)
    }

    fn dial(&self, socket: SocketAddr) -> impl Future<Output = Result<(SinkOf<E>, StreamOf<E>), Error>> + Send {
        self.inner.dial(socket)
    }
}

impl<E: Runtime> Resolver for Steady<E> {
    fn resolve(&self, host: &str) -> impl Future<Output = Result<Vec<IpAddr>, Error>> + Send {
        self.inner.resolve(host)
    }
}

impl<E: Runtime, C: Calls> Storage for Steady<E, C> {
    type Blob = E::Blob;

    fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> impl Future<Output = Result<(E::Blob, u64, BlobVersion), Error>> + Send {
        self.inner.open_versioned(partition, name, versions)
    }

    fn remove(&self, partition: &str, name: Option<&[u8]>) -> impl Future<Output = Result<(), Error>> + Send {
        self.inner.remove(partition, name)
    }

    fn scan(&self, partition: &str) -> impl Future<Output = Result<Vec<Vec<u8>>, Error>> + Send {
        self.inner.scan(partition)
    }
}

impl<E: Runtime, C: Calls> TryRng for Steady<E, C> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), E::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<E: Runtime, C: Calls> TryCryptoRng for Steady<E, C> {}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, deterministic};

    use super::*;

    #[test]
    fn a_slow_clock_lengthens_waits_and_a_monotonic_one_ignores_the_wall_clock() {
        deterministic::Runner::default().start(|context| async move {
            let (slow, monotonic) = (Steady::new(context.child("slow")), Steady::monotonic(context.child("real")));
            slow.regulator().set(4);
            let (began, day) = (context.current(), Duration::from_hours(24));
            slow.sleep_until(began + day).await;
            let days = [context.current(), slow.current(), monotonic.current()];
            assert_eq!(days.map(|now| now.duration_since(began).unwrap().as_secs() / day.as_secs()), [4, 1, 0]);
        });
    }
}
