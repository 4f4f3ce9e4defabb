//! The format on the wire: a length of four bytes, little-endian, and one message in Borsh. A length of zero is a
//! heartbeat.

use std::io;
use std::sync::Arc;

use qm_protocol::Message;
use tokio::io::{AsyncRead, AsyncReadExt};

pub(crate) const PREFIX: usize = 4;
pub(crate) const HEARTBEAT: [u8; PREFIX] = [0; PREFIX];

/// A message with its length, encoded once however many links carry it.
pub(crate) type Frame = Arc<Vec<u8>>;

/// Why a link ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error("the peer closed it")]
    Closed,
    #[error("a frame of {length} bytes was cut off after {got}")]
    Truncated { length: usize, got: usize },
    #[error("a frame of {length} bytes is over the limit of {limit}")]
    Oversize { length: usize, limit: usize },
    #[error("a frame is not a message: {0}")]
    Undecodable(io::Error),
    #[error("the peer has sent no heartbeat for too long")]
    Silent,
    #[error("the peer does not read what it is sent")]
    Stuck,
    #[error("its second connection was not made")]
    NoBulk,
    #[error("this side hung up")]
    HungUp,
    #[error("a newer link took its place")]
    Replaced,
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub(crate) fn encode(message: &Message) -> io::Result<Frame> {
    let mut bytes = HEARTBEAT.to_vec();
    borsh::to_writer(&mut bytes, message)?;
    let length = u32::try_from(bytes.len() - PREFIX).map_err(io::Error::other)?;
    bytes[..PREFIX].copy_from_slice(&length.to_le_bytes());
    Ok(Arc::new(bytes))
}

pub(crate) async fn read_length(stream: &mut (impl AsyncRead + Unpin), limit: usize) -> Result<usize, LinkError> {
    match stream.read_u32_le().await {
        Ok(length) if length as usize <= limit => Ok(length as usize),
        Ok(length) => Err(LinkError::Oversize { length: length as usize, limit }),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(LinkError::Closed),
        Err(error) => Err(error.into()),
    }
}

/// Calls `progress` whenever bytes come, as a long frame holds up the heartbeats behind it.
pub(crate) async fn read_message(
    stream: &mut (impl AsyncRead + Unpin),
    length: usize,
    progress: impl Fn(),
) -> Result<Message, LinkError> {
    // The pages are not touched until bytes arrive to fill them, so a bare length costs the receiver nothing.
    let mut bytes = Vec::with_capacity(length);
    let mut body = stream.take(length as u64);
    while bytes.len() < length {
        match body.read_buf(&mut bytes).await {
            Ok(0) | Err(_) => return Err(LinkError::Truncated { length, got: bytes.len() }),
            Ok(_) => progress(),
        }
    }
    borsh::from_slice(&bytes).map_err(LinkError::Undecodable)
}
