//! What it means when a caller's bytes end before it has its answer.
//!
//! It may have closed only its sending half, as a kill switch made of `nc` does, so a POST is carried out and answered. Any
//! other call is given up, or callers that left long waits would keep their places.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, ready};

use futures_util::task::AtomicWaker;
use qm_account::doors::Inlet;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;

/// Whether a connection has a POST under way.
#[derive(Default)]
pub struct Posting(AtomicBool, AtomicWaker);

impl Posting {
    pub fn set(&self, is_under_way: bool) {
        self.0.store(is_under_way, SeqCst);
        self.1.wake();
    }
}

/// Keeps the end of its input back meanwhile.
pub struct Reader {
    pub socket: OwnedReadHalf,
    pub posting: Arc<Posting>,
    pub inlet: Arc<Inlet>,
}

impl AsyncRead for Reader {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, posting, inlet } = self.get_mut();
        let before = buffer.filled().len();
        let read = ready!(inlet.poll(|| Pin::new(socket).poll_read(context, buffer)));
        if buffer.filled().len() == before && posting.0.load(SeqCst) {
            posting.1.register(context.waker());
            return Poll::Pending;
        }
        Poll::Ready(read)
    }
}
