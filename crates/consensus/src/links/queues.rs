//! Bounds in bytes on what waits in a channel, for each peer by itself.
//!
//! commonware bounds its queues by count, takes a message as long as a block on every channel, and lets one peer fill a
//! channel's whole mailbox. So each mailbox is emptied at once into an [`Inbox`], and blocks are sent through an [`Outbox`].
//! What does not fit is lost, as it may be on any link.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender};
use commonware_runtime::{IoBuf, IoBufs, Spawner};
use commonware_utils::sync::Mutex;
use futures::StreamExt;
use futures::channel::mpsc;

/// What each peer may have in one queue. A clone shares it.
#[derive(Clone, Debug)]
struct Room {
    most: Load,
    taken: Arc<Mutex<BTreeMap<PublicKey, Load>>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Load {
    messages: usize,
    bytes: usize,
}

/// One message's part of a [`Room`], until it is dropped.
#[derive(Debug)]
struct Place {
    room: Room,
    peer: PublicKey,
    bytes: usize,
}

impl Room {
    fn new(messages: usize, bytes: usize) -> Self {
        Self { most: Load { messages, bytes }, taken: Arc::default() }
    }

    fn take(&self, peer: &PublicKey, bytes: usize) -> Option<Place> {
        let mut taken = self.taken.lock();
        let load = taken.entry(peer.clone()).or_default();
        if load.messages == self.most.messages || load.bytes + bytes > self.most.bytes {
            return None;
        }
        *load = Load { messages: load.messages + 1, bytes: load.bytes + bytes };
        Some(Place { room: self.clone(), peer: peer.clone(), bytes })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(load) = self.room.taken.lock().get_mut(&self.peer) {
            *load = Load { messages: load.messages - 1, bytes: load.bytes - self.bytes };
        }
    }
}

/// The receiving end of a channel.
#[derive(Debug)]
pub(crate) struct Inbox {
    waiting: mpsc::UnboundedReceiver<(Message<PublicKey>, Place)>,
    capacity: NonZeroUsize,
    has_reader: Arc<AtomicBool>,
}

impl Inbox {
    /// Each peer may have so many bytes waiting. Once this is dropped, nothing is kept. Until it is first read, a message is
    /// kept only if `stand_in` has not dealt with it.
    pub fn new(
        context: impl Spawner,
        mut mailbox: impl Receiver<PublicKey = PublicKey>,
        bytes: usize,
        mut stand_in: impl FnMut(&PublicKey, &[u8]) -> bool + Send + 'static,
    ) -> Self {
        let capacity = mailbox.capacity();
        let room = Room::new(capacity.get(), bytes);
        let (keep, waiting) = mpsc::unbounded();
        let inbox = Self { waiting, capacity, has_reader: Arc::default() };
        let has_reader = inbox.has_reader.clone();
        context.spawn(move |_| async move {
            while let Ok((peer, message)) = mailbox.recv().await {
                if !has_reader.load(Relaxed) && stand_in(&peer, message.as_ref()) {
                    continue;
                }
                if let Some(place) = room.take(&peer, message.len()) {
                    let _ = keep.unbounded_send(((peer, message), place));
                }
            }
        });
        inbox
    }
}

impl Receiver for Inbox {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        self.has_reader.store(true, Relaxed);
        let (message, _place) = self.waiting.next().await.ok_or(io::ErrorKind::NetworkDown)?;
        Ok(message)
    }

    fn capacity(&self) -> NonZeroUsize {
        self.capacity
    }
}

/// The sending end of a channel for blocks.
#[derive(Clone)]
pub(crate) struct Outbox<S> {
    sender: S,
    room: Room,
}

impl<S> Outbox<S> {
    /// So many bytes may wait for each peer's link.
    pub fn new(sender: S, bytes: usize) -> Self {
        Self { sender, room: Room::new(usize::MAX, bytes) }
    }
}

/// The start of a message, which holds the whole message's place until the link has taken it, or has ended.
struct Head {
    bytes: IoBuf,
    _place: Place,
}

impl AsRef<[u8]> for Head {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

pub(crate) struct Addressed<'a, S>(&'a mut Outbox<S>, Vec<PublicKey>);

impl<S: LimitedSender<PublicKey = PublicKey>> LimitedSender for Outbox<S> {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a, S>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let peers = match recipients {
            Recipients::One(peer) => vec![peer],
            Recipients::Some(peers) => peers,
            Recipients::All => self.sender.check(Recipients::All)?.recipients(),
        };
        Ok(Addressed(self, peers))
    }
}

impl<S: LimitedSender<PublicKey = PublicKey>> CheckedSender for Addressed<'_, S> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.1.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let Self(Outbox { sender, room }, peers) = self;
        let mut rest = message.into();
        let length = rest.len();
        let head = rest.split_to(length.min(1)).coalesce();
        let mut feedback = Unreliable::Rejected;
        for peer in peers {
            let Some(place) = room.take(&peer, length) else { continue };
            let mut message = rest.clone();
            message.prepend(Bytes::from_owner(Head { bytes: head.clone(), _place: place }).into());
            if !sender.send(Recipients::One(peer), message, priority).is_empty() {
                feedback = Unreliable::new(Feedback::Ok);
            }
        }
        feedback
    }
}
