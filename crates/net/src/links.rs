//! The table of who is known and who is connected.
//!
//! Every event is passed to the core while the table is locked. So the core sees `Connected`, a link's messages and
//! `Disconnected` in that order, and never a message of an old link after the start of a new one.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use parking_lot::RwLock;
use prometheus_client::metrics::gauge::Gauge;
use qm_primitives::{Digest, SigningKey, Time, VerifyingKey};
use qm_protocol::{Admission, Endpoint, Message, Peer};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, oneshot};
use tokio_util::sync::CancellationToken;
use tracing::{debug, error, info, warn};

use crate::budget::{Allowance, Budget};
use crate::callers::{Call, Callers};
use crate::connect::{self, PATIENCE};
use crate::frame::{self, Frame, LinkError};
use crate::link::{Lane, Link, Pulse, Ticket};
use crate::meter::Share;
use crate::outbox::Outbox;
use crate::pace::{Cargo, Pace};
use crate::pass::{Pass, PassKey};
use crate::threads::{CallersThreads, Threads};
use crate::tls::{Stream, Tls};
use crate::warming::Warming;
use crate::{Bounds, Cable, Meter, QuickMap, Settings};

/// A listed peer's connection has at most this many messages waiting for the core.
const WAITING_MESSAGES: usize = 256;
const GUEST_WAITING_MESSAGES: usize = 8;
/// How many of a listed peer's links may have ended without the core having heard of it yet.
const UNHEARD_LINKS: usize = 64;

/// What the links tell the main core.
pub(crate) enum Arrival {
    Connected(Peer, VerifyingKey),
    Disconnected(Peer, Ticket),
    Message(Peer, Message, Ticket),
}

pub(crate) struct Links {
    pub key: VerifyingKey,
    pub venue: Digest,
    /// A process that listens is a server, and its calls have a bulk lane.
    pub is_server: bool,
    pub via: BTreeMap<String, String>,
    pub tls: Tls,
    pub cable: Cable,
    pub meter: Meter,
    pub threads: &'static Threads,
    /// Where its urgent lanes are served.
    pub home: &'static Runtime,
    /// Only a server has these.
    pub callers_threads: Option<&'static CallersThreads>,
    pub stopped: CancellationToken,
    pub admission: Admission,
    pub budget: Arc<Budget>,
    pub bounds: Bounds,
    /// For a server's guests, or for all of a process's many clients.
    pub pace: Option<Pace>,
    burst_bytes: usize,
    identity: SigningKey,
    has_passes: bool,
    /// For the guests that are connected, and for as many that the core has yet to hear have gone.
    guest_places: Arc<Semaphore>,
    guests_second_lanes: Arc<Semaphore>,
    to_core: Box<dyn Fn(Arrival) + Send + Sync>,
    table: RwLock<Table>,
}

#[derive(Default)]
struct Table {
    known: HashMap<Peer, Acquaintance>,
    up: QuickMap<Peer, Arc<Link>>,
    /// Links whose second connection is still to come.
    awaiting_bulk: HashMap<(u64, VerifyingKey), oneshot::Sender<Stream>>,
    links_made: u64,
    quotas: HashMap<Peer, Quota>,
    /// The guests that are up, by the address that they called from.
    guests: Callers<Peer>,
    guest_calls: HashMap<Peer, Call>,
}

/// What a listed peer may have waiting for the core. It outlasts the peer's links, so a new call gains it nothing.
struct Quota {
    allowances: [Allowance; 2],
    places: Arc<Semaphore>,
}

struct Acquaintance {
    endpoint: Endpoint,
    dial: bool,
    /// The addresses that it is listed at.
    homes: Vec<IpAddr>,
    last_called_from: Option<IpAddr>,
    /// For its calls to this process.
    pass_key: Option<PassKey>,
    forgotten: CancellationToken,
}

impl Links {
    #[cfg(test)]
    pub fn new(settings: Settings, to_core: impl Fn(Arrival) + Send + Sync + 'static) -> io::Result<Arc<Self>> {
        Self::at(&Threads::shared()?.urgent, None, settings, to_core)
    }

    pub fn at(
        home: &'static Runtime,
        shared_pace: Option<Pace>,
        settings: Settings,
        to_core: impl Fn(Arrival) + Send + Sync + 'static,
    ) -> io::Result<Arc<Self>> {
        let bounds = settings.bounds.within_file_limit();
        Ok(Arc::new(Self {
            key: settings.identity.public(),
            venue: settings.venue,
            pace: shared_pace.or_else(|| settings.listen.as_ref().map(|_| Pace::new(settings.meter.clone()))),
            burst_bytes: settings.burst_bytes,
            is_server: settings.listen.is_some(),
            has_passes: settings.listen.is_some() || settings.is_listed,
            via: settings.via,
            tls: Tls::new(settings.identity.clone()).map_err(io::Error::other)?,
            identity: settings.identity,
            cable: settings.cable,
            meter: settings.meter,
            threads: Threads::shared()?,
            home,
            stopped: CancellationToken::new(),
            callers_threads: settings.listen.as_ref().map(|_| CallersThreads::shared()).transpose()?,
            admission: settings.admission,
            budget: Budget::new(bounds.all_guests_bytes),
            bounds,
            guest_places: Arc::new(Semaphore::new(2 * bounds.guests)),
            guests_second_lanes: Arc::new(Semaphore::new(bounds.guests_with_two_lanes)),
            to_core: Box::new(to_core),
            table: RwLock::default(),
        }))
    }

    pub fn link_to(&self, peer: Peer) -> Option<Arc<Link>> {
        self.table.read().up.get(&peer).cloned()
    }

    /// Whether a link to any other peer is up, and heard from.
    pub fn has_link_besides(&self, peer: Peer) -> bool {
        self.table.read().up.values().any(|link| link.peer != peer && !link.is_doubtful())
    }

    /// Queues each link's frames at once, so that they leave in one write. With thousands of links it is the writes that
    /// cost. And load, which may come of orders, would otherwise decide how many TLS records a client's frames take.
    pub fn send(&self, sends: impl IntoIterator<Item = (Vec<Peer>, Lane, Message)>) {
        let (mut frames, mut order) = (Vec::new(), Vec::new());
        for (peers, lane, message) in sends {
            match frame::encode(&message) {
                Ok(frame) => {
                    order.extend(peers.into_iter().map(|peer| (peer, frames.len())));
                    let share = Share::of(&message, frame.len());
                    frames.push((lane, frame, share, Cargo::of(&message)));
                }
                Err(error) => error!(%error, "a message cannot be encoded"),
            }
        }
        if frames.len() > 1 {
            order.sort_by_key(|&(peer, _)| peer);
        }
        let mut copies = vec![0; frames.len()];
        for own in order.chunk_by(|a, b| a.0 == b.0) {
            let Some(link) = self.link_to(own[0].0) else { continue };
            let lane_of = |&(_, nth): &(Peer, usize)| link.lane(frames[nth].0);
            for run in own.chunk_by(|a, b| lane_of(a) == lane_of(b)) {
                let cargo = run.iter().map(|&(_, nth)| frames[nth].3).fold(Cargo::default(), Cargo::and);
                if self.push(&link, lane_of(&run[0]), run.iter().map(|&(_, nth)| &frames[nth].1), cargo) {
                    run.iter().for_each(|&(_, nth)| copies[nth] += 1);
                }
            }
        }
        for ((_, frame, under, _), copies) in frames.iter().zip(copies) {
            self.meter.sent(*under, frame.len(), copies);
        }
    }

    /// Says whether the link took them.
    pub fn push<'a>(
        &self,
        link: &Link,
        lane: Lane,
        frames: impl Iterator<Item = &'a Frame> + Clone,
        cargo: Cargo,
    ) -> bool {
        let pushed = link.push(lane, frames, cargo).inspect_err(|error| self.end(link, error));
        if link.holding.is_some() {
            self.keep_guests_within_budget();
        }
        pushed.is_ok()
    }

    pub fn keep_guests_within_budget(&self) {
        while let Some(guest) = self.budget.next_to_go() {
            self.link_to(guest).iter().for_each(|link| self.end(link, &LinkError::OverBudget));
        }
    }

    /// The threads that move a link's frames. Guests have their own, so that no flood of theirs holds up a listed peer.
    pub fn runtime_for(&self, peer: Peer, lane: Lane) -> &'static Runtime {
        match (peer, self.callers_threads, lane) {
            (Peer::Guest(number), Some(threads), _) => threads.guests.get(number),
            (_, _, Lane::Urgent) => self.home,
            (_, _, Lane::Bulk) => &self.threads.bulk,
        }
    }

    /// Whether a listed peer is likely to call from this address.
    pub fn is_home(&self, address: IpAddr) -> bool {
        let is_home = |known: &Acquaintance| known.homes.contains(&address) || known.last_called_from == Some(address);
        self.table.read().known.values().any(is_home)
    }

    /// For calls between this process and the holder of `other`. Only one that is listed has passes.
    pub fn pass_key(&self, other: &VerifyingKey, caller: &VerifyingKey) -> Option<PassKey> {
        self.has_passes.then(|| PassKey::new(&self.venue, &self.identity, other, caller))?
    }

    /// The listed peer that made this pass, and its stamp.
    pub fn holder_of(&self, pass: &Pass) -> Option<(Peer, Time)> {
        self.table.read().known.iter().find_map(|(&peer, known)| Some((peer, known.pass_key?.check(pass)?)))
    }

    pub fn deliver(&self, link: &Link, message: Message, ticket: Ticket) {
        let table = self.table.read();
        if table.up.get(&link.peer).is_some_and(|current| current.id == link.id) {
            (self.to_core)(Arrival::Message(link.peer, message, ticket));
        }
    }

    pub fn know(self: &Arc<Self>, peer: Peer, endpoint: Endpoint, dial: bool) {
        let mut table = self.table.write();
        if table.known.get(&peer).is_some_and(|old| old.endpoint == endpoint && old.dial == dial) {
            return;
        }
        // The seat's last holder goes, and so does the new holder if it came early, as a guest: it will call again.
        let misnamed = |link: &&Arc<Link>| (link.peer == peer) != (link.key == endpoint.key);
        for link in table.up.values().filter(misnamed).cloned().collect::<Vec<_>>() {
            self.remove(&mut table, &link, &LinkError::Replaced);
        }
        table.known.retain(|&name, old| {
            let stays = name != peer && old.endpoint.key != endpoint.key;
            if !stays {
                old.forgotten.cancel();
            }
            stays
        });
        let forgotten = self.stopped.child_token();
        if dial && endpoint.key != self.key {
            let dialling = connect::keep_dialling(self.clone(), peer, endpoint.clone());
            // A client has no bulk lanes. So its handshakes go there, and keep no packet waiting for a thread.
            let runtime = if self.is_server { &self.threads.urgent } else { &self.threads.bulk };
            runtime.spawn(forgotten.clone().run_until_cancelled_owned(dialling));
        }
        let listed = endpoint.address.parse::<SocketAddr>().ok().map(|address| address.ip().to_canonical());
        if listed.is_none() && self.is_server {
            let (links, endpoint) = (self.clone(), endpoint.clone());
            self.threads.urgent.spawn(forgotten.clone().run_until_cancelled_owned(async move {
                let (homes, mut table) = (connect::look_up(&endpoint.address).await, links.table.write());
                if let Some(known) = table.known.get_mut(&peer).filter(|known| known.endpoint == endpoint) {
                    known.homes = homes;
                }
            }));
        }
        let (homes, pass_key) = (Vec::from_iter(listed), self.pass_key(&endpoint.key, &endpoint.key));
        table.known.insert(peer, Acquaintance { endpoint, dial, homes, last_called_from: None, pass_key, forgotten });
    }

    pub fn forget(&self, peer: Peer) {
        let mut table = self.table.write();
        if let Some(old) = table.known.remove(&peer) {
            old.forgotten.cancel();
        }
        if let Some(link) = table.up.get(&peer).cloned() {
            self.remove(&mut table, &link, &LinkError::HungUp);
        }
    }

    /// Names the holder of `key`, and makes a link to it. It has called `from` that address, or else was called. The core is
    /// told at once, and frames move once the link is given its connection.
    pub fn admit(self: &Arc<Self>, key: VerifyingKey, from: Option<IpAddr>, two_lanes: bool) -> io::Result<Arc<Link>> {
        let mut table = self.table.write();
        table.links_made += 1;
        let (id, dialled_here) = (table.links_made, from.is_none());
        let name = table.known.iter().find(|(_, known)| known.endpoint.key == key).map(|(&peer, _)| peer);
        let is_full = table.guests.len() >= self.bounds.guests;
        if name.is_none() && from.is_none_or(|from| is_full && !table.guests.owes_place_to(from)) {
            return Err(io::Error::other("there is no room for another guest"));
        }
        let peer = name.unwrap_or(Peer::Guest(id));
        let (allowances, places) = self.quota(&mut table, peer);
        let place =
            places.try_acquire_owned().map_err(|_| io::Error::other("the core is behind with earlier links"))?;
        let second_lane = (name.is_none() && two_lanes).then(|| self.guests_second_lanes.clone().try_acquire_owned());
        let second_lane =
            second_lane.transpose().map_err(|_| io::Error::other("there is no file for a second lane"))?;
        let place: Ticket = Arc::new((place, second_lane));
        if let Some(old) = table.up.get(&peer).cloned() {
            // When two peers call each other at once, both keep the call that the lower key made.
            let old_is_lower_keys = old.dialled_here == (self.key < key);
            if old.dialled_here != dialled_here && old_is_lower_keys && !old.is_doubtful() {
                return Err(io::Error::other("there is a link already"));
            }
            self.remove(&mut table, &old, &LinkError::Replaced);
        }
        match (from, table.known.get_mut(&peer)) {
            (None, _) => {}
            (Some(_), Some(known)) => known.last_called_from = from,
            (Some(from), None) => self.seat_guest(&mut table, peer, from),
        }

        let (frame_limit, queue_limit) = match name {
            Some(_) => (self.bounds.frame_bytes, self.bounds.queue_bytes),
            None => (self.bounds.guest_frame_bytes, self.bounds.guest_queue_bytes),
        };
        let (urgent, bulk) = (Outbox::new(queue_limit), two_lanes.then(|| Outbox::new(queue_limit)));
        let (frame_limit, pulse, ended) = (frame_limit as usize, Pulse::default(), self.stopped.child_token());
        let holding = name.is_none().then(|| self.budget.holding(peer));
        let link = Arc::new(Link {
            id,
            peer,
            key,
            dialled_here,
            frame_limit,
            allowances,
            place,
            holding,
            urgent,
            bulk,
            pulse,
            warming: Warming::new(if two_lanes && name.is_some() { self.burst_bytes } else { 0 }),
            ended,
        });
        if two_lanes {
            let (sender, stream) = oneshot::channel();
            table.awaiting_bulk.insert((id, key), sender);
            let (links, link) = (self.clone(), link.clone());
            self.runtime_for(peer, Lane::Bulk).spawn(async move {
                match tokio::time::timeout(2 * PATIENCE, stream).await {
                    Ok(Ok(stream)) => link.serve(links, Lane::Bulk, stream).await,
                    _ => links.end(&link, &LinkError::NoBulk),
                }
            });
        }
        table.up.insert(peer, link.clone());
        self.gauge(peer).inc();
        if name.is_some() {
            info!(%peer, "link up");
        }
        (self.to_core)(Arrival::Connected(peer, key));
        Ok(link)
    }

    /// If there is no place free, the guest is given the oldest of the address that has most.
    fn seat_guest(&self, table: &mut Table, guest: Peer, from: IpAddr) {
        if table.guests.len() >= self.bounds.guests
            && let Some(link) = table.guests.next_to_go().and_then(|other| table.up.get(&other).cloned())
        {
            self.remove(table, &link, &LinkError::MadeWay);
        }
        table.guests.add(from, false, |call| {
            table.guest_calls.insert(guest, call);
            guest
        });
    }

    fn quota(&self, table: &mut Table, peer: Peer) -> ([Allowance; 2], Arc<Semaphore>) {
        if let Peer::Guest(_) = peer {
            let both_lanes = Allowance::new(GUEST_WAITING_MESSAGES, GUEST_WAITING_MESSAGES);
            return ([both_lanes.clone(), both_lanes], self.guest_places.clone());
        }
        let quota = table.quotas.entry(peer).or_insert_with(|| Quota {
            allowances: [(); 2].map(|()| Allowance::new(self.bounds.frame_bytes as usize, WAITING_MESSAGES)),
            places: Arc::new(Semaphore::new(UNHEARD_LINKS)),
        });
        (quota.allowances.clone(), quota.places.clone())
    }

    /// Gives a link its second connection, on which the peer has proved `key`.
    pub fn attach_bulk(&self, id: u64, key: VerifyingKey, stream: Stream) -> io::Result<()> {
        let waiting = self.table.write().awaiting_bulk.remove(&(id, key));
        waiting
            .and_then(|link| link.send(stream).ok())
            .ok_or_else(|| io::Error::other("no link awaits this connection"))
    }

    pub fn end(&self, link: &Link, why: &LinkError) {
        self.remove(&mut self.table.write(), link, why);
    }

    fn remove(&self, table: &mut Table, link: &Link, why: &LinkError) {
        let peer = link.peer;
        if table.up.get(&peer).is_none_or(|current| current.id != link.id) {
            return;
        }
        link.ended.cancel();
        table.up.remove(&peer);
        if let Some(call) = table.guest_calls.remove(&peer) {
            table.guests.remove(call);
        }
        table.awaiting_bulk.remove(&(link.id, link.key));
        self.gauge(peer).dec();
        self.meter.links_lost.inc();
        match (peer, why) {
            (Peer::Guest(_), LinkError::Closed | LinkError::HungUp | LinkError::Io(_)) => {
                debug!(%peer, %why, "link down")
            }
            _ => warn!(%peer, %why, "link down"),
        }
        (self.to_core)(Arrival::Disconnected(peer, link.place.clone()));
    }

    fn gauge(&self, peer: Peer) -> &Gauge {
        if matches!(peer, Peer::Guest(_)) { &self.meter.guests } else { &self.meter.peers }
    }
}
