//! A process's network cable, with which tests cut it off or make it late.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use qm_protocol::Peer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// The most that a delay line reads at once, and how many such reads it holds before the sender has to wait.
const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 8192;

/// While it is unplugged no frame comes in or goes out, and no connection is made. Peers are told nothing, as in a real
/// partition: they only stop hearing heartbeats.
#[derive(Clone, Debug, Default)]
pub struct Cable {
    state: watch::Sender<State>,
    has_delay_line: bool,
}

#[derive(Debug, Default)]
struct State {
    is_unplugged: bool,
    cut_from: BTreeSet<Peer>,
    lag: Duration,
}

impl State {
    fn reaches(&self, peer: Peer) -> bool {
        !self.is_unplugged && !self.cut_from.contains(&peer)
    }
}

impl Cable {
    /// A cable that can be given a [lag](Self::set_lag). All its bytes are copied once more, whether late or not.
    pub fn with_delay_line() -> Self {
        Self { has_delay_line: true, ..Self::default() }
    }

    /// Plugs it in, or pulls it out.
    pub fn set_plugged(&self, plugged: bool) {
        self.state.send_modify(|state| state.is_unplugged = !plugged);
    }

    /// Cuts it off from just these peers, who must be cut off from it too, or they would go on calling.
    pub fn set_cut_from(&self, peers: impl IntoIterator<Item = Peer>) {
        self.state.send_modify(|state| state.cut_from = peers.into_iter().collect());
    }

    /// Makes every byte that is sent from now on arrive this much later, those of handshakes too, if the cable has a
    /// delay line.
    pub fn set_lag(&self, lag: Duration) {
        self.state.send_modify(|state| state.lag = lag);
    }

    /// Whether any traffic passes.
    pub fn is_plugged(&self) -> bool {
        !self.state.borrow().is_unplugged
    }

    pub(crate) fn reaches(&self, peer: Peer) -> bool {
        self.state.borrow().reaches(peer)
    }

    /// Waits until traffic passes to and from `peer`.
    pub(crate) async fn reaching(&self, peer: Peer) {
        if !self.reaches(peer) {
            // This fails only once the sender is gone, and `self` is the sender.
            let _ = self.state.subscribe().wait_for(|state| state.reaches(peer)).await;
        }
    }

    /// Makes a call. Its first segment is as late as the rest.
    pub(crate) async fn connect(&self, addresses: &[SocketAddr]) -> io::Result<TcpStream> {
        if self.has_delay_line {
            sleep_until(self.arrival()).await;
        }
        let mut failure = io::ErrorKind::AddrNotAvailable.into();
        for &address in addresses {
            match open(address).await {
                Ok(socket) => return self.attach(socket).await,
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// What to use in place of a connection's own socket: the near end of a delay line, if the cable has one.
    pub(crate) async fn attach(&self, mut far: TcpStream) -> io::Result<TcpStream> {
        if !self.has_delay_line {
            return Ok(far);
        }
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (near, (mut line, _)) = tokio::try_join!(TcpStream::connect(listener.local_addr()?), listener.accept())?;
        far.set_nodelay(true)?;
        line.set_nodelay(true)?;
        let cable = self.clone();
        tokio::spawn(async move {
            let ((mut from_far, to_far), (from_near, mut to_near)) = (far.split(), line.split());
            let inward = async {
                let _ = tokio::io::copy(&mut from_far, &mut to_near).await;
                to_near.shutdown().await
            };
            // Either way, an error only ends the connection, and its owner will see that.
            let _ = tokio::join!(inward, cable.delay(from_near, to_far));
        });
        Ok(near)
    }

    /// When something that is sent now arrives.
    fn arrival(&self) -> Instant {
        Instant::now() + self.state.borrow().lag
    }

    async fn delay(&self, mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
        let (line, mut in_flight) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT);
        let take = async move {
            let mut buffer = vec![0; CHUNK_BYTES];
            while let Ok(bytes @ 1..) = from.read(&mut buffer).await {
                line.send((self.arrival(), buffer[..bytes].to_vec())).await.map_err(io::Error::other)?;
            }
            Ok(())
        };
        let give = async move {
            while let Some((due, bytes)) = in_flight.recv().await {
                // The timer rounds up to a millisecond, which would be a lag of its own.
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                to.write_all(&bytes).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(take, give).map(drop)
    }
}

async fn open(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // TCP's last word of greeting then goes with our first bytes, so the listener never holds the call without them.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_quickack(false);
    socket.connect(address).await
}
