//! The socket under a TLS connection.
//!
//! rustls asks for 4 KB at a time, which is too little for a server's bursts. But a relay has thousands of links, and most
//! never get as much at once. So a socket reads ahead only while its reads come back full, and has no buffer while it waits.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const MOST_AHEAD_BYTES: usize = 64 << 10;
/// After a full read, the next is so many times as long.
const GROWTH: usize = 4;

#[derive(Debug)]
pub(crate) struct Socket {
    /// How many bytes it has taken.
    pub written: Arc<AtomicU64>,
    pub tcp: TcpStream,
    ahead: Vec<u8>,
    /// How much of `ahead` has been handed on.
    taken: usize,
    /// How much the next read asks for, if that is more than its caller does.
    appetite: usize,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        Ok(Self { written: Arc::default(), tcp, ahead: Vec::new(), taken: 0, appetite: 0 })
    }

    fn note_read(&mut self, got: usize, asked: usize) {
        self.appetite = if got < asked { 0 } else { (GROWTH * got).min(MOST_AHEAD_BYTES) };
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (this, room) = (self.get_mut(), buffer.remaining());
        if this.taken == this.ahead.len() {
            this.taken = 0;
            if this.appetite <= room {
                this.ahead = Vec::new();
                ready!(Pin::new(&mut this.tcp).poll_read(cx, buffer))?;
                this.note_read(room - buffer.remaining(), room);
                return Poll::Ready(Ok(()));
            }
            this.ahead.clear();
            this.ahead.reserve_exact(this.appetite);
            let Poll::Ready(got) = pin!(this.tcp.read_buf(&mut this.ahead)).poll(cx)? else {
                (this.ahead, this.appetite) = (Vec::new(), 0);
                return Poll::Pending;
            };
            this.note_read(got, this.appetite);
        }
        let waiting = &this.ahead[this.taken..];
        let given = waiting.len().min(room);
        buffer.put_slice(&waiting[..given]);
        this.taken += given;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    /// One record goes by `send`, which costs the kernel less than `writev`.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        records: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let taken = ready!(match records {
            [record] => Pin::new(&mut self.tcp).poll_write(cx, record),
            _ => Pin::new(&mut self.tcp).poll_write_vectored(cx, records),
        })?;
        self.written.fetch_add(taken as u64, Relaxed);
        Poll::Ready(Ok(taken))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
