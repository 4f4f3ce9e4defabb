//! The start of a link, on real sockets: the TLS handshake from either side, and the greeting and frames after it.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/net/src/tls.rs"]
mod tls;

use std::net::SocketAddr;

use qm_fuzz::Choices;
use qm_net::{Settings, Shell};
use qm_primitives::{Digest, SigningKey, Time, VerifyingKey, encode};
use qm_protocol::{Action, Core, Event, LedgerMessage, Message, Peer};
use tls::Tls;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const VENUE: Digest = Digest([7; 32]);
/// Longer than any flight of the handshake.
const FLIGHT_BYTES: usize = 600;

fn key(of: u8) -> SigningKey {
    SigningKey::from_seed(&[of; 32])
}

/// Knows nobody, so whoever gets in must be the caller, as a guest.
struct Doorman;

impl Core for Doorman {
    type Note = ();

    fn handle(&mut self, _: Time, event: Event<()>, _: &mut Vec<Action<()>>) {
        if let Event::Connected { peer, key: proved } = event {
            assert!(matches!(peer, Peer::Guest(_)) && proved == key(1).public());
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

struct Rig {
    caller: Tls,
    listener: Tls,
    socket: TcpListener,
    shell: SocketAddr,
}

/// It is reset when it is dropped, or a fuzzer would use up the ports.
async fn dial(address: SocketAddr) -> TcpStream {
    let socket = TcpStream::connect(address).await.unwrap();
    socket.set_zero_linger().and_then(|()| socket.set_nodelay(true)).unwrap();
    socket
}

/// Passes on one flight, changed, or says that there was none.
async fn tamper(from: &mut TcpStream, to: &mut TcpStream, choices: &mut Choices<'_>) -> Option<()> {
    let mut flight = vec![0; 4 * FLIGHT_BYTES];
    let length = from.read(&mut flight).await.ok().filter(|&length| length > 0)?;
    flight.truncate(length);
    for _ in 0..choices.below(4) {
        let (at, byte) = (choices.below(flight.len()), choices.below(256) as u8);
        match choices.below(4) {
            0 => flight.insert(at, byte),
            1 if flight.len() > 1 => _ = flight.remove(at),
            _ => flight[at] = byte,
        }
    }
    to.write_all(&flight).await.ok()?;
    // A changed length may leave the reader waiting for more.
    to.write_all(&vec![0; if choices.one_in(8) { FLIGHT_BYTES } else { 0 }]).await.ok()
}

impl Rig {
    async fn pair(&self) -> (TcpStream, TcpStream) {
        (dial(self.socket.local_addr().unwrap()).await, self.socket.accept().await.unwrap().0)
    }

    /// Bytes that no key has signed for prove no key, to either side.
    async fn raw(&self, is_listening: bool, bytes: &[u8]) {
        let (mut theirs, ours) = self.pair().await;
        theirs.write_all(bytes).await.and(theirs.shutdown().await).unwrap();
        assert!(if is_listening { self.listener.accept(ours).await } else { self.caller.connect(ours).await }.is_err());
    }

    /// Whoever stands between the two can spoil a handshake, but cannot change who is at its ends.
    async fn between(&self, mut choices: Choices<'_>) {
        let ((mut near, calling), (mut far, listening)) = (self.pair().await, self.pair().await);
        let proves = |proved: std::io::Result<(_, VerifyingKey)>, of| {
            assert!(proved.ok().is_none_or(|(_, proved)| proved == key(of).public()));
        };
        let middle = async {
            let flights = async {
                tamper(&mut near, &mut far, &mut choices).await?;
                tamper(&mut far, &mut near, &mut choices).await?;
                tamper(&mut near, &mut far, &mut choices).await
            };
            let _ = tokio::time::timeout(std::time::Duration::from_millis(5), flights).await;
            let _ = (near.shutdown().await, far.shutdown().await);
        };
        let (called, answered, ()) =
            tokio::join!(self.caller.connect(calling), self.listener.accept(listening), middle);
        proves(called, 2);
        proves(answered, 1);
    }

    /// A real shell, which is still taking calls, says nothing to a caller from another venue.
    async fn greet(&self, bytes: &[u8]) {
        let (mut stream, proved) = self.caller.connect(dial(self.shell).await).await.unwrap();
        assert!(proved == key(2).public());
        let mut answer = Vec::new();
        let _ = (stream.write_all(bytes).await, stream.shutdown().await, stream.read_to_end(&mut answer).await);
        assert!(answer.is_empty() || bytes.starts_with(&VENUE.0));
    }

    /// A real first flight from each side, and real greetings.
    async fn seeds(&self) -> Vec<Vec<u8>> {
        let ((mut near, calling), (mut far, listening)) = (self.pair().await, self.pair().await);
        let mut seeds = [vec![0; FLIGHT_BYTES], vec![1; FLIGHT_BYTES]];
        let middle = async {
            let length = near.read(&mut seeds[0][1..]).await.unwrap();
            seeds[0].truncate(1 + length);
            far.write_all(&seeds[0][1..]).await.unwrap();
            let length = far.read(&mut seeds[1][1..]).await.unwrap();
            seeds[1].truncate(1 + length);
            drop((near, far));
        };
        let _ = tokio::join!(self.caller.connect(calling), self.listener.accept(listening), middle);
        let frame = encode(&encode(&Message::Ledger(LedgerMessage::Follow(1))));
        let greeting = |two_lanes: bool, joins: u64| [&encode(&(3u8, VENUE, two_lanes, joins))[..], &frame].concat();
        let between = Choices::seeds(64).map(|choices| [&[2][..], &choices].concat());
        seeds.into_iter().chain([greeting(false, 0), greeting(true, 0), greeting(true, 1)]).chain(between).collect()
    }
}

fn prepare() -> impl FnMut(&mut Choices) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let address = std::net::TcpListener::bind("127.0.0.1:0").and_then(|free| free.local_addr()).unwrap();
    std::mem::forget(
        Shell::start(Doorman, Settings::taking_everything(key(2), VENUE).listen(address.to_string())).unwrap(),
    );
    let socket = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let rig = Rig { caller: Tls::new(key(1)).unwrap(), listener: Tls::new(key(2)).unwrap(), socket, shell: address };
    qm_fuzz::sow("tls", runtime.block_on(rig.seeds()));
    move |choices| {
        let Some((way, bytes)) = choices.rest().split_first() else { return };
        runtime.block_on(async {
            match way % 4 {
                2 => rig.between(Choices::new(bytes)).await,
                3 => rig.greet(bytes).await,
                side => rig.raw(side == 0, bytes).await,
            }
        });
    }
}

libfuzzer_sys::fuzz_target!(init: qm_fuzz::start(prepare), |input: &[u8]| qm_fuzz::attempt(input));
