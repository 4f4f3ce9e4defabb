//! Dialling and answering.
//!
//! A server's call starts with its [pass](crate::pass). After the TLS handshake the caller sends a [`Hello`], and the
//! listener answers with its number for the link. A server then makes a second connection, whose hello names that number.
//!
//! A silent peer may be paused or cut off, and from here the two look the same. So the caller keeps a doubtful link
//! and dials beside it. A paused peer wakes and speaks on the old link, which has lost nothing. After a partition a new
//! call gets through at once, while TCP is still backing off on the old one.
//!
//! A call that gets no answer may likewise be slow or lost. So it is never given up for another: see [`hedged`].

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qm_primitives::{Digest, Time, encode};
use qm_protocol::{Endpoint, Peer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use crate::Cable;
use crate::frame::LinkError;
use crate::link::{Lane, Link};
use crate::links::Links;
use crate::tls::Stream;

/// How long a handshake may take. It is two round trips, so this allows for delays of seven seconds each way.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
/// How long before a second handshake is tried beside the first.
const HANDSHAKE_HEDGE: Duration = Duration::from_secs(4);
/// The same for a SYN. It is under the second that the kernel waits before it sends a lost one again.
const SYN_HEDGE: Duration = Duration::from_millis(700);
const REDIAL: Duration = Duration::from_millis(100);
/// A client that has called in vain for a while calls less often, or thousands would swamp a relay as it starts.
const SLOWEST_REDIAL: Duration = Duration::from_secs(1);
/// A client that hears another relay bears with a silent one for so long. That may be short of room, and a handshake takes more.
const SPARE_SILENCE: Duration = Duration::from_secs(8);
const BACKLOG: u32 = 4096;

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    venue: Digest,
    two_lanes: bool,
    /// Zero, or the listener's number for the link whose second connection this is.
    joins: u64,
}

impl Hello {
    const BYTES: usize = 41;
}

pub(crate) fn bind(runtime: &Runtime, address: &str) -> io::Result<TcpListener> {
    let _runtime = runtime.enter();
    let listen = || {
        let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().map_err(|error| {
        let advice = match error.kind() {
            io::ErrorKind::AddrInUse => "Stop what is using that port, or choose another",
            _ => "Listen on a host:port that this machine has",
        };
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}. {advice}"))
    })
}

pub(crate) async fn answer(links: &Arc<Links>, socket: TcpStream, from: IpAddr) -> io::Result<()> {
    if !links.cable.is_plugged() {
        return Err(io::ErrorKind::NetworkUnreachable.into());
    }
    let (mut stream, key) = links.tls.accept(links.cable.attach(socket).await?).await?;
    let mut hello = [0; Hello::BYTES];
    stream.read_exact(&mut hello).await?;
    let hello: Hello = borsh::from_slice(&hello)?;
    if hello.venue != links.venue {
        return Err(io::Error::other("the caller has another genesis file"));
    }
    if hello.joins != 0 {
        return links.attach_bulk(hello.joins, key, stream);
    }
    let link = links.admit(key, Some(from), hello.two_lanes)?;
    let links = links.clone();
    links.runtime_for(link.peer, Lane::Urgent).spawn(async move {
        match within(PATIENCE, send(&mut stream, &link.id)).await {
            Ok(()) => link.serve(links, Lane::Urgent, stream).await,
            Err(error) => links.end(&link, &error.into()),
        }
    });
    Ok(())
}

pub(crate) async fn keep_dialling(links: Arc<Links>, peer: Peer, endpoint: Endpoint) {
    let (mut last_complaint, mut linked_at) = (String::new(), Instant::now());
    loop {
        if links.cable.reaches(peer) && needs_link(&links, peer) {
            // A link is up for most of the time, and should not carry room for a call.
            let called = Box::pin(dial(&links, peer, &endpoint)).await;
            let complaint = called.err().map(|error| error.to_string()).unwrap_or_default();
            if !complaint.is_empty() && complaint != last_complaint {
                warn!(%peer, address = endpoint.address, error = complaint, "cannot connect, and will keep trying");
            }
            last_complaint = complaint;
        }
        if links.is_server || !links.cable.is_plugged() {
            linked_at = Instant::now();
            sleep(REDIAL).await;
            continue;
        }
        if let Some(link) = links.link_to(peer).filter(|link| !link.is_doubtful()) {
            link.troubled().await;
            linked_at = Instant::now();
        }
        sleep(clients_pause(linked_at.elapsed(), links.has_link_besides(peer), rand::random())).await;
    }
}

/// How long a client waits before it calls again. `luck` is from 0 to 1, so that all who lost their links at one moment do
/// not call at another. One that has another link is in no hurry.
fn clients_pause(unlinked_for: Duration, has_another: bool, luck: f64) -> Duration {
    let longest = if has_another { SLOWEST_REDIAL } else { (unlinked_for / 16).clamp(REDIAL, SLOWEST_REDIAL) };
    longest.mul_f64(0.5 + luck / 2.0)
}

/// The addresses behind a listed one. It goes on asking until there are some.
pub(crate) async fn look_up(address: &str) -> Vec<IpAddr> {
    loop {
        match tokio::net::lookup_host(address).await {
            Ok(found) => return found.map(|address| address.ip().to_canonical()).collect(),
            Err(_) => sleep(SLOWEST_REDIAL).await,
        }
    }
}

fn needs_link(links: &Links, peer: Peer) -> bool {
    let can_wait = |link: &Link| !links.is_server && link.silence() < SPARE_SILENCE && links.has_link_besides(peer);
    links.link_to(peer).is_none_or(|link| link.is_doubtful() && !can_wait(&link))
}

async fn dial(links: &Arc<Links>, peer: Peer, endpoint: &Endpoint) -> io::Result<()> {
    let began = Instant::now();
    let mut stream = call(links, endpoint).await?;
    // One more round trip is to come, and the call has shown how long those take.
    let patience = HANDSHAKE_HEDGE + began.elapsed();
    if links.link_to(peer).is_some() {
        // The peer is awake. If it was only paused, its heartbeat is on its way. And on a slow path bytes come in bursts, a
        // round trip apart, so the old link is given up only if it has been silent all through this call.
        sleep(REDIAL).await;
        if links.link_to(peer).is_some_and(|old| !old.is_doubtful() || old.silence() < began.elapsed()) {
            return Ok(());
        }
    }
    let hello = Hello { venue: links.venue, two_lanes: links.is_server, joins: 0 };
    send(&mut stream, &hello).await?;
    let refused = |_| io::Error::other("the call was refused: the peer is full, or has another genesis file");
    let joins = within(patience, stream.read_u64_le()).await.map_err(refused)?;
    let link = links.admit(endpoint.key, None, hello.two_lanes)?;
    links.runtime_for(link.peer, Lane::Urgent).spawn(link.clone().serve(links.clone(), Lane::Urgent, stream));
    if !hello.two_lanes {
        return Ok(());
    }
    let second = async {
        let mut stream = call(links, endpoint).await?;
        send(&mut stream, &Hello { joins, ..hello }).await?;
        links.attach_bulk(link.id, endpoint.key, stream)
    };
    let second = link.ended.run_until_cancelled(second).await.unwrap_or(Ok(()));
    second.inspect_err(|_| links.end(&link, &LinkError::NoBulk))
}

/// A connection to the holder of the endpoint's key, and to nobody else.
async fn call(links: &Links, endpoint: &Endpoint) -> io::Result<Stream> {
    let address = links.via.get(&endpoint.address).unwrap_or(&endpoint.address);
    call_at(links, endpoint, || async { Ok(tokio::net::lookup_host(address).await?.collect()) }).await
}

/// The name is looked up again for as long as the call lasts, as a server that gives no answer may have moved.
async fn call_at<F>(links: &Links, endpoint: &Endpoint, look_up: impl Fn() -> F) -> io::Result<Stream>
where
    F: Future<Output = io::Result<Vec<SocketAddr>>>,
{
    let addresses = Mutex::new(within(PATIENCE, look_up()).await?);
    // It runs beside the attempts, so a slow or failing resolver holds up none of them.
    let follow_name = async {
        loop {
            sleep(SYN_HEDGE).await;
            if let Ok(found) = look_up().await {
                *addresses.lock() = found;
            }
        }
    };
    let pass_key = links.pass_key(&endpoint.key, &links.key);
    let handshake = || async {
        let mut socket = reach(&links.cable, &addresses).await?;
        if let Some(key) = &pass_key {
            socket.write_all(&key.issue(Time::now())).await?;
        }
        links.tls.connect(socket).await
    };
    let answer = tokio::select! {
        answer = within(PATIENCE, hedged(HANDSHAKE_HEDGE, handshake)) => answer?,
        never = follow_name => never,
    };
    match answer {
        (stream, key) if key == endpoint.key => Ok(stream),
        (_, key) => Err(io::Error::other(format!("it proved the key {key:?}, and not {:?}", endpoint.key))),
    }
}

/// Each attempt starts at the next of a name's addresses, as one that drops packets would hide those after it.
async fn reach(cable: &Cable, addresses: &Mutex<Vec<SocketAddr>>) -> io::Result<TcpStream> {
    let attempts = AtomicUsize::new(0);
    let attempt = || async {
        let mut addresses = addresses.lock().clone();
        let first = attempts.fetch_add(1, Relaxed).checked_rem(addresses.len()).unwrap_or(0);
        addresses.rotate_left(first);
        cable.connect(&addresses).await
    };
    hedged(SYN_HEDGE, attempt).await
}

/// The first answer to one patient attempt, or to the hasty ones that are made beside it, one in each `hedge`. On a slow
/// path only the patient one can succeed. On a path that has just healed, a fresh one does not wait for TCP's back-off.
async fn hedged<T, F: Future<Output = T>>(hedge: Duration, attempt: impl Fn() -> F) -> T {
    let hasty = async {
        sleep(hedge).await;
        loop {
            // Few calls come to this, and the others should not carry room for it.
            if let Ok(answer) = timeout(hedge, Box::pin(attempt())).await {
                return answer;
            }
        }
    };
    tokio::select! {
        biased;
        answer = attempt() => answer,
        answer = hasty => answer,
    }
}

async fn send(stream: &mut Stream, value: &impl BorshSerialize) -> io::Result<()> {
    stream.write_all(&encode(value)).await?;
    stream.flush().await
}

pub(crate) async fn within<T>(limit: Duration, step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(limit, step).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A listener whose backlog is full answers no SYN. Gives its address, and the sockets that keep it so.
    async fn deaf_listener() -> (SocketAddr, impl Sized) {
        let deaf = TcpSocket::new_v4().unwrap();
        deaf.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, deaf) = (deaf.local_addr().unwrap(), deaf.listen(0).unwrap());
        let mut backlog = Vec::new();
        while let Ok(socket) = timeout(SYN_HEDGE, TcpStream::connect(address)).await {
            backlog.push(socket.unwrap());
        }
        (address, (deaf, backlog))
    }

    #[tokio::test]
    async fn a_server_that_moves_during_a_call_is_reached_by_that_call_though_a_look_up_fails() {
        let ((old, _sockets), new) = (deaf_listener().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
        let key = qm_primitives::SigningKey::from_seed(&[1; 32]);
        let endpoint = Endpoint { key: key.public(), address: String::new() };
        let links = Links::new(crate::Settings::taking_everything(key, Digest::default()), drop).unwrap();
        let look_ups = AtomicUsize::new(0);
        let look_up = || async {
            match look_ups.fetch_add(1, Relaxed) {
                0 => Ok(vec![old]),
                1 => Err(io::Error::other("no such name")),
                _ => Ok(vec![new.local_addr()?]),
            }
        };
        tokio::select! {
            ended = call_at(&links, &endpoint, look_up) => panic!("the new address was never called: {:?}", ended.err()),
            call = new.accept() => drop(call.unwrap()),
        }
    }

    #[tokio::test]
    async fn a_name_is_reached_though_its_first_address_drops_packets() {
        let ((deaf, _sockets), sound) = (deaf_listener().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = [deaf, sound.local_addr().unwrap()];
        let socket = within(PATIENCE, reach(&Cable::default(), &Mutex::new(addresses.into()))).await.unwrap();
        assert_eq!(socket.peer_addr().unwrap(), addresses[1]);
    }

    #[test]
    fn clients_call_again_at_different_moments_and_soonest_with_no_link_left() {
        let pauses = |unlinked_ms, has_another| {
            [0.0, 1.0].map(|luck| clients_pause(Duration::from_millis(unlinked_ms), has_another, luck).as_millis())
        };
        assert_eq!([pauses(0, false), pauses(0, true), pauses(60_000, false)], [[50, 100], [500, 1000], [500, 1000]]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hedged_call_outlasts_a_slow_path_and_is_quick_on_one_that_has_healed() {
        let began = Instant::now();
        hedged(SYN_HEDGE, || sleep(Duration::from_secs(5))).await;
        assert_eq!(began.elapsed(), Duration::from_secs(5));

        let healed = Instant::now() + Duration::from_secs(10);
        let lost_until_healed = || sleep(if Instant::now() < healed { PATIENCE } else { Duration::ZERO });
        hedged(SYN_HEDGE, lost_until_healed).await;
        assert!(healed.elapsed() <= SYN_HEDGE);
    }
}
