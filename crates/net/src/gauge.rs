//! What the kernel says has come of the bytes that were written to a connection.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// Counts since the connection was made.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reading {
    pub acked_bytes: u64,
    /// Sent for a second time, or dropped by this machine's own queue.
    pub wasted_bytes: u64,
    pub resent_packets: u32,
    /// How often the peer has said that it got something twice.
    pub duplicates: u32,
    pub least_round_trip: Duration,
}

pub(crate) trait Gauge: Send + Sync {
    fn written_bytes(&self) -> u64;

    /// `None` once the connection has ended, or if the kernel does not say.
    fn read(&self) -> Option<Reading>;
}

/// It outlives its socket, and does not keep that open.
pub(crate) struct TcpGauge {
    socket: RawFd,
    written: Weak<AtomicU64>,
}

impl TcpGauge {
    /// The socket's owner counts what it has `written`, and drops that count with the socket.
    pub fn on(socket: &impl AsRawFd, written: &Arc<AtomicU64>) -> Arc<dyn Gauge> {
        Arc::new(Self { socket: socket.as_raw_fd(), written: Arc::downgrade(written) })
    }
}

impl Gauge for TcpGauge {
    fn written_bytes(&self) -> u64 {
        self.written.upgrade().map_or(0, |written| written.load(Relaxed))
    }

    fn read(&self) -> Option<Reading> {
        let info = (self.written.strong_count() > 0).then(|| tcp_info(self.socket))??;
        let short = |at: usize| info[at..].first_chunk().map(|bytes| u32::from_ne_bytes(*bytes));
        let long = |at: usize| info[at..].first_chunk().map(|bytes| u64::from_ne_bytes(*bytes));
        Some(Reading {
            acked_bytes: long(BYTES_ACKED)?,
            wasted_bytes: (long(BYTES_SENT)? + u64::from(short(NOTSENT_BYTES)?)).saturating_sub(self.written_bytes()),
            resent_packets: short(TOTAL_RETRANS)?,
            duplicates: short(DSACK_DUPS)?,
            least_round_trip: Duration::from_micros(short(MIN_RTT)?.into()),
        })
    }
}

// Places in Linux's `struct tcp_info`, which has had them all since 4.19. The C libraries' copies of it are shorter.
const TOTAL_RETRANS: usize = 100;
const BYTES_ACKED: usize = 120;
const NOTSENT_BYTES: usize = 144;
const MIN_RTT: usize = 148;
const BYTES_SENT: usize = 200;
const DSACK_DUPS: usize = 216;
const INFO_BYTES: usize = 224;

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither socket2 nor rustix has this option")]
fn tcp_info(socket: RawFd) -> Option<[u8; INFO_BYTES]> {
    let (mut info, mut length) = ([0; INFO_BYTES], INFO_BYTES as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes, which `info` has, and any bytes are valid there.
    let failed =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut length) };
    (failed == 0 && length as usize == INFO_BYTES).then_some(info)
}

#[cfg(not(target_os = "linux"))]
fn tcp_info(_: RawFd) -> Option<[u8; INFO_BYTES]> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn a_gauge_counts_what_was_acknowledged_and_says_nothing_once_its_socket_has_gone() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut far = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut near, written) = (listener.accept().await.unwrap().0, Arc::new(AtomicU64::new(300)));
        let gauge = TcpGauge::on(&near, &written);
        near.write_all(&[0; 300]).await.unwrap();
        far.read_exact(&mut [0; 300]).await.unwrap();
        far.write_u8(0).await.unwrap();
        near.read_u8().await.unwrap();
        let reading = gauge.read().unwrap();
        assert_eq!((gauge.written_bytes(), reading.acked_bytes), (300, 300));
        assert_eq!(reading.wasted_bytes, 300 * u64::from(reading.duplicates));
        drop(written);
        assert!(gauge.read().is_none());
    }
}
