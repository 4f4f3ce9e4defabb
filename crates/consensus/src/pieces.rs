//! Long messages, read and written a piece at a time.
//!
//! The runtime's timeout is on a whole read or write. On a piece it ends a link that has fallen silent, and not one that is
//! busy with a long block.

use commonware_runtime::{Error, IoBufs, Sink, Stream};

/// A link must carry this much within the timeout, which takes about 200 kbit/s.
const PIECE_BYTES: usize = 64 << 10;

/// Either end of a connection.
pub(super) struct InPieces<T>(pub T);

impl<S: Sink> Sink for InPieces<S> {
    async fn send(&mut self, message: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut rest = message.into();
        while rest.len() > PIECE_BYTES {
            self.0.send(rest.split_to(PIECE_BYTES)).await?;
        }
        self.0.send(rest).await
    }
}

impl<S: Stream> Stream for InPieces<S> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        let mut message = self.0.recv(len.min(PIECE_BYTES)).await?;
        for start in (PIECE_BYTES..len).step_by(PIECE_BYTES) {
            message.append(self.0.recv((len - start).min(PIECE_BYTES)).await?.coalesce());
        }
        Ok(message)
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.0.peek(max_len)
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    /// A path of 8 Mbit/s, with a timeout of three seconds.
    #[derive(Default)]
    struct Slow(IoBufs);

    fn in_time(bytes: usize) -> Result<(), Error> {
        if bytes <= 3_000_000 { Ok(()) } else { Err(Error::Timeout) }
    }

    impl Sink for Slow {
        async fn send(&mut self, message: impl Into<IoBufs> + Send) -> Result<(), Error> {
            let message = message.into();
            in_time(message.len()).map(|()| self.0.append(message.coalesce()))
        }
    }

    impl Stream for Slow {
        async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
            in_time(len).map(|()| self.0.split_to(len))
        }

        fn peek(&self, _: usize) -> &[u8] {
            &[]
        }
    }

    #[test]
    fn a_block_that_takes_longer_than_the_timeout_still_crosses_a_link_that_is_moving() {
        for length in [1, PIECE_BYTES, PIECE_BYTES + 1, crate::MAX_BLOCK_BYTES] {
            let (block, mut link) = (Vec::from_iter((0..length).map(|at| (at % 251) as u8)), InPieces(Slow::default()));
            assert_eq!(block_on(Slow::default().send(block.clone())).is_err(), length == crate::MAX_BLOCK_BYTES);
            block_on(link.send(block.clone())).unwrap();
            assert!(block_on(link.recv(length)).unwrap().coalesce().as_ref() == block);
        }
    }
}
