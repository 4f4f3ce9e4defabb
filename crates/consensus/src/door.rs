//! Tells a validator's call to consensus from a stranger's by its first bytes, as [the shell does](qm_net::PassKey).
//!
//! commonware has one set of places for handshakes, and a rate for each address, and strangers can use up both. So it is
//! given a call only once that has shown a pass, and each validator's under an address of their own, with a few places.
//! A pass gets a call nothing else. One that is unknown, or has been shown before, gets it the strangers' places.
//! One that is earlier than its holder's last may have been overheard, or the holder's clock may have been put back. Each
//! validator has a second address for those.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Buf;
use commonware_runtime::{Clock, Error, IoBufs, Listener, Network, Resolver, Sink, SinkOf, Stream, StreamOf};
use commonware_utils::sync::Mutex;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, FutureExt, select};
use futures::stream::{FuturesUnordered, StreamExt};
use qm_net::{PASS_BYTES, Pass, PassKey};
use qm_primitives::{Digest, Time};

use super::clock::Steady;
use super::pieces::InPieces;
use super::{Config, LINK_LABEL, Runtime};

/// For the calls whose passes have yet to come.
const WAITING_PLACES: usize = 1024;
/// For the calls under each address.
const PLACES: usize = 16;
/// How many of each validator's passes are remembered.
const KEPT_STAMPS: usize = 1 << 16;

/// What one validator needs to make its passes, and to check the others'.
pub(super) struct Passes {
    peers: Vec<Peer>,
    /// What each name last stood for, as a call is made by address.
    resolved: Mutex<BTreeMap<String, Vec<IpAddr>>>,
}

struct Peer {
    host: String,
    port: u16,
    to: PassKey,
    from: PassKey,
}

impl Passes {
    pub fn new(config: &Config) -> Arc<Self> {
        // No pass for the validator's other port is good here.
        let (scope, own) = (Digest::of(LINK_LABEL, &config.venue), &config.secrets.identity);
        let others = config.validators.iter().filter(|(key, ..)| *key != own.public());
        let peers = others.filter_map(|(key, host, port)| {
            let [to, from] = [&own.public(), key].map(|caller| PassKey::new(&scope, own, key, caller));
            Some(Peer { host: host.clone(), port: *port, to: to?, from: from? })
        });
        Arc::new(Self { peers: peers.collect(), resolved: Mutex::default() })
    }

    fn issue(&self, callee: SocketAddr, stamp: Time) -> Pass {
        let resolved = self.resolved.lock();
        let is_there = |host: &str| {
            host.trim_matches(['[', ']']).parse() == Ok(callee.ip())
                || resolved.get(host).is_some_and(|addresses| addresses.contains(&callee.ip()))
        };
        let peer = self.peers.iter().find(|peer| peer.port == callee.port() && is_there(&peer.host));
        peer.map_or([0; PASS_BYTES], |peer| peer.to.issue(stamp))
    }
}

impl<E: Runtime> Resolver for Steady<E, Arc<Passes>> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        let addresses = self.inner.resolve(host).await?;
        self.calls.resolved.lock().insert(host.into(), addresses.clone());
        Ok(addresses)
    }
}

impl<E: Runtime> Network for Steady<E, Arc<Passes>> {
    type Listener = Door<E::Listener>;

    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        let peers = self.calls.peers.len();
        Ok(Door {
            listener: self.inner.bind(socket).await?,
            passes: self.calls.clone(),
            waiting: Places::default(),
            reading: Mutex::default(),
            stamps: (0..peers).map(|_| Stamps::default()).collect(),
            places: (0..=2 * peers).map(|_| Places::default()).collect(),
        })
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        let (mut sink, stream) = self.inner.dial(socket).await?;
        let stamp = Time(self.current().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64);
        sink.send(self.calls.issue(socket, stamp).to_vec()).await?;
        Ok((InPieces(sink), InPieces(Placed { stream, lost: None })))
    }
}

/// Those of one validator's passes that have been shown.
#[derive(Default)]
struct Stamps {
    shown: BTreeSet<Time>,
    /// The order in which they came. It is the oldest that is forgotten, and not the earliest, as a clock may be behind.
    order: VecDeque<Time>,
}

impl Stamps {
    /// Says whether it is earlier than another, unless it has been shown before.
    fn take(&mut self, stamp: Time) -> Option<bool> {
        self.shown.insert(stamp).then(|| {
            self.order.push_back(stamp);
            if self.order.len() > KEPT_STAMPS {
                self.order.pop_front().map(|oldest| self.shown.remove(&oldest));
            }
            self.shown.last() > Some(&stamp)
        })
    }
}

/// Some calls, of which the oldest makes way.
#[derive(Default)]
struct Places(VecDeque<oneshot::Sender<()>>);

impl Places {
    fn add<S>(&mut self, stream: S, most: usize) -> Placed<S> {
        if self.0.len() >= most {
            self.0.retain(|place| !place.is_canceled());
            self.0.drain(..(self.0.len() + 1).saturating_sub(most));
        }
        let (place, lost) = oneshot::channel();
        self.0.push_back(place);
        Placed { stream, lost: Some(lost) }
    }
}

/// A stream that ends when it loses its place.
pub(super) struct Placed<S> {
    stream: S,
    lost: Option<oneshot::Receiver<()>>,
}

impl<S: Stream> Stream for Placed<S> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        let Some(lost) = &mut self.lost else { return self.stream.recv(len).await };
        match select(lost, pin!(self.stream.recv(len))).await {
            Either::Left(_) => Err(Error::Closed),
            Either::Right((received, _)) => received,
        }
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.stream.peek(max_len)
    }
}

/// A call whose pass has come.
type Spoken<L> = (Pass, <L as Listener>::Sink, <L as Listener>::Stream);

pub(super) struct Door<L: Listener> {
    listener: L,
    passes: Arc<Passes>,
    waiting: Places,
    /// It is never locked, but a listener must be `Sync`.
    reading: Mutex<FuturesUnordered<BoxFuture<'static, Option<Spoken<L>>>>>,
    /// By peer.
    stamps: Vec<Stamps>,
    /// The strangers', and then each peer's two.
    places: Vec<Places>,
}

impl<L: Listener> Listener for Door<L> {
    type Sink = InPieces<L::Sink>;
    type Stream = InPieces<Placed<L::Stream>>;

    /// It is safe to cancel.
    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let (pass, sink, stream) = loop {
            let reading = self.reading.get_mut();
            let spoken = async {
                while let Some(read) = reading.next().await {
                    if let Some(spoken) = read {
                        return spoken;
                    }
                }
                std::future::pending().await
            };
            let (_, sink, stream) = match select(pin!(spoken), pin!(self.listener.accept())).await {
                Either::Left((spoken, _)) => break spoken,
                Either::Right((call, _)) => call?,
            };
            let mut placed = self.waiting.add(stream, WAITING_PLACES);
            let read = async move {
                let mut pass = [0; PASS_BYTES];
                placed.recv(PASS_BYTES).await.ok()?.copy_to_slice(&mut pass);
                Some((pass, sink, placed.stream))
            };
            self.reading.get_mut().push(read.boxed());
        };
        let entrance = self.passes.peers.iter().enumerate().find_map(|(nth, peer)| {
            let is_early = self.stamps[nth].take(peer.from.check(&pass)?)?;
            Some(1 + 2 * nth + usize::from(is_early))
        });
        let entrance = entrance.unwrap_or_default();
        let address = Ipv4Addr::new(10, (entrance >> 8) as u8, entrance as u8, 1);
        Ok(((address, 0).into(), InPieces(sink), InPieces(self.places[entrance].add(stream, PLACES))))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
