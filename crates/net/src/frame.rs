//! The format on the wire: a length of four bytes, little-endian, and one message in Borsh. A length of zero is a
//! heartbeat. Between servers a frame may also be [padding](crate::warming).

use std::io;
use std::sync::Arc;

use qm_protocol::{Kind, Message};
use tokio::io::{AsyncRead, AsyncReadExt};

pub(crate) const PREFIX: usize = 4;
pub(crate) const HEARTBEAT: [u8; PREFIX] = [0; PREFIX];
/// How many of a message's bytes say what kind it is.
pub(crate) const KIND_BYTES: usize = 2;
/// Padding starts with this, and no message does.
pub(crate) const PADDING: [u8; KIND_BYTES] = [0xfe, 0];
/// The most that one TLS record carries.
pub(crate) const RECORD_BYTES: usize = 16 << 10;
/// The shortest bulletin takes so many times its length in memory, and nothing takes more.
const SWELLING: usize = 24;

/// A message with its length, encoded once however many links carry it.
pub(crate) type Frame = Arc<Vec<u8>>;

/// Why a link ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error("the peer closed it")]
    Closed,
    #[error("a frame was cut off")]
    Truncated,
    #[error("a frame of {length} bytes is over the limit of {limit}")]
    Oversize { length: usize, limit: usize },
    #[error("a frame is not a message: {0}")]
    Undecodable(io::Error),
    #[error("the peer has sent no heartbeat for too long")]
    Silent,
    #[error("the peer does not read what it is sent")]
    Stuck,
    #[error("guests hold too much memory, and this one has held some for longest")]
    OverBudget,
    #[error("the guests' places are all taken, and its address has most of them")]
    MadeWay,
    #[error("its second connection was not made")]
    NoBulk,
    #[error("this side hung up")]
    HungUp,
    #[error("a newer link took its place")]
    Replaced,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Measures a short message, which is quicker than growing its frame. It gives up on a long one.
struct Room(usize);

impl io::Write for Room {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        if self.0 > RECORD_BYTES { Err(io::ErrorKind::WriteZero.into()) } else { Ok(bytes.len()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn encode(message: &Message) -> io::Result<Frame> {
    let mut room = Room(PREFIX);
    let _ = borsh::to_writer(&mut room, message);
    let mut bytes = Vec::with_capacity(room.0.min(RECORD_BYTES));
    bytes.extend(HEARTBEAT);
    borsh::to_writer(&mut bytes, message)?;
    let length = u32::try_from(bytes.len() - PREFIX).map_err(io::Error::other)?;
    bytes[..PREFIX].copy_from_slice(&length.to_le_bytes());
    Ok(Arc::new(bytes))
}

pub(crate) fn padding(length: usize) -> Frame {
    let mut bytes = [&(length as u32).to_le_bytes()[..], &PADDING].concat();
    bytes.resize(PREFIX + length, 0);
    Arc::new(bytes)
}

pub(crate) async fn read_length(stream: &mut (impl AsyncRead + Unpin), limit: usize) -> Result<usize, LinkError> {
    match stream.read_u32_le().await {
        Ok(length) if length as usize <= limit => Ok(length as usize),
        Ok(length) => Err(LinkError::Oversize { length: length as usize, limit }),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(LinkError::Closed),
        Err(error) => Err(error.into()),
    }
}

/// Adds `more` bytes of a frame to `bytes`. Calls `progress` whenever some come, as a long frame holds up the heartbeats
/// behind it.
pub(crate) async fn read_more(
    stream: &mut (impl AsyncRead + Unpin),
    bytes: &mut Vec<u8>,
    more: usize,
    progress: impl Fn(),
) -> Result<(), LinkError> {
    bytes.reserve_exact(more);
    let mut body = stream.take(more as u64);
    while body.limit() > 0 {
        match body.read_buf(bytes).await {
            Ok(0) | Err(_) => return Err(LinkError::Truncated),
            Ok(_) => progress(),
        }
    }
    Ok(())
}

/// Reads past the rest of a frame, and keeps none of it.
pub(crate) async fn skip(
    stream: &mut (impl AsyncRead + Unpin),
    mut left: usize,
    progress: impl Fn(),
) -> Result<(), LinkError> {
    let mut piece = Vec::new();
    while left > 0 {
        piece.clear();
        read_more(stream, &mut piece, left.min(RECORD_BYTES), &progress).await?;
        left -= piece.len();
        tokio::task::coop::consume_budget().await;
    }
    Ok(())
}

/// The kind of the message that starts with these bytes.
pub(crate) fn kind(start: &[u8]) -> Result<Kind, LinkError> {
    Kind::of(start).ok_or_else(|| LinkError::Undecodable(io::Error::other("it is of no known kind")))
}

/// What a message is reckoned to take in memory, once it is decoded.
pub(crate) fn weight(kind: Kind, length: usize) -> usize {
    if kind.may_swell() { SWELLING * length } else { length }
}

/// Decodes a message that was admitted as one of this kind.
pub(crate) fn decode(kind: Kind, bytes: &[u8]) -> Result<Message, LinkError> {
    match borsh::from_slice::<Message>(bytes) {
        Ok(message) if message.kind() == kind => Ok(message),
        Ok(_) => Err(LinkError::Undecodable(io::Error::other("it is not of the kind that its first bytes say"))),
        Err(error) => Err(LinkError::Undecodable(error)),
    }
}
