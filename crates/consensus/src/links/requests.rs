//! Holding back a peer's requests for blocks, until it has paid for its earlier answers.
//!
//! A request has 42 bytes, and its answer is a new copy of a block, made by the task that also stores blocks. So it is
//! the requests that are rationed, and not the answers. One that is dropped is made again, of another validator.
//!
//! A request of its own that stays [unanswered](super::unanswered) is reported to commonware as refused.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::pin::pin;
use std::time::{Duration, SystemTime};
use std::{fmt, io};

use bytes::Buf;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender};
use commonware_runtime::{Clock, IoBuf, IoBufs};
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{Either, select};
use qm_primitives::Time;
use qm_protocol::Rate;

use super::queues::Inbox;
use super::unanswered::Unanswered;

const ANSWERS: Rate = Rate::new(25, Duration::from_secs(1));
/// How many of one peer's requests are worked on at once, and how many more may wait.
const MOST_OPEN: usize = 4;
const MOST_WAITING: usize = 32;
const LONGEST_REQUEST: usize = 256;
/// A malformed request gets no answer, and its sender may since have been mended.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);
/// A message of commonware's resolver starts with an id of this length. The next byte says what it is.
const ID_BYTES: usize = 8;
const REQUEST: u8 = 0;
const REFUSAL: u8 = 2;

fn is_request(mut message: impl Buf) -> bool {
    message.advance(message.remaining().min(ID_BYTES));
    message.try_get_u8() == Ok(REQUEST)
}

fn refusal(id: u64) -> Vec<u8> {
    [&id.to_be_bytes()[..], &[REFUSAL]].concat()
}

/// What the sending end tells the other.
enum Sent {
    /// With its id.
    Request(u64),
    /// With its length.
    Answer(usize),
}

/// If this is a request for a block or a certificate, refuses it, and says so. A validator that has yet to enter consensus must,
/// or the asker would wait out a whole timeout before it turns to another, and those are longest in a stall.
pub(crate) fn refuse(sender: &mut impl Sender<PublicKey = PublicKey>, peer: &PublicKey, mut message: &[u8]) -> bool {
    let is_refused = is_request(message);
    if is_refused {
        sender.send(Recipients::One(peer.clone()), refusal(message.get_u64()), false);
    }
    is_refused
}

/// Wraps both ends of the channel on which blocks are asked for.
pub(crate) fn ration<S, C>(clock: C, (sender, inbox): (S, Inbox)) -> (Answering<S>, Requests<C>) {
    let (tell, sent) = mpsc::unbounded();
    (Answering(sender, tell), Requests { clock, inbox, sent, askers: BTreeMap::new(), own: Unanswered::default() })
}

/// The receiving end. What is not a request passes at once.
pub(crate) struct Requests<C> {
    clock: C,
    inbox: Inbox,
    sent: mpsc::UnboundedReceiver<(PublicKey, Sent)>,
    own: Unanswered,
    askers: BTreeMap<PublicKey, Asker>,
}

struct Asker {
    rate: Rate,
    /// When each request that has no answer yet was let through.
    open: VecDeque<Time>,
    /// The newest is first, as the peer may have given up on the oldest.
    waiting: VecDeque<IoBuf>,
}

impl Default for Asker {
    fn default() -> Self {
        Self { rate: ANSWERS, open: VecDeque::new(), waiting: VecDeque::new() }
    }
}

impl Asker {
    fn next_request(&mut self, now: Time) -> Option<IoBuf> {
        if now < self.rate.paid_at() {
            self.waiting.clear();
        }
        self.open.retain(|&since| now < since + GIVE_UP_AFTER);
        if self.open.len() == MOST_OPEN {
            return None;
        }
        self.waiting.pop_front().inspect(|_| self.open.push_back(now))
    }
}

fn now(clock: &impl Clock) -> Time {
    Time(0) + clock.current().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

impl<C: Clock> Receiver for Requests<C> {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        loop {
            for (peer, asker) in &mut self.askers {
                if let Some(request) = asker.next_request(now(&self.clock)) {
                    return Ok((peer.clone(), request));
                }
            }
            if let Some((peer, id)) = self.own.give_up(now(&self.clock)) {
                return Ok((peer, refusal(id).into()));
            }
            let due = self.own.next_due().map(|(due, _)| self.clock.sleep(due.since(now(&self.clock))));
            let due = pin!(due.map_or(Either::Right(std::future::pending()), Either::Left));
            let received = pin!(self.inbox.recv());
            let Either::Left((event, _)) = select(select(self.sent.next(), received), due).await else { continue };
            match event {
                Either::Left((None, _)) => return Err(io::ErrorKind::NetworkDown.into()),
                Either::Left((Some((peer, Sent::Request(id))), _)) => self.own.ask(now(&self.clock), (peer, id)),
                Either::Left((Some((peer, Sent::Answer(bytes))), _)) => {
                    let asker = self.askers.entry(peer).or_default();
                    asker.open.pop_front();
                    asker.rate.charge(now(&self.clock), bytes);
                }
                Either::Right((received, _)) => {
                    let (peer, message) = received?;
                    if !is_request(message.as_ref()) {
                        if let Ok(id) = message.clone().try_get_u64() {
                            self.own.hear_answer(now(&self.clock), (peer.clone(), id));
                        }
                        return Ok((peer, message));
                    }
                    if message.len() <= LONGEST_REQUEST {
                        let waiting = &mut self.askers.entry(peer).or_default().waiting;
                        waiting.push_front(message);
                        waiting.truncate(MOST_WAITING);
                    }
                }
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inbox.capacity()
    }
}

impl<C> fmt::Debug for Requests<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inbox.fmt(f)
    }
}

/// The sending end, which tells the other of each message.
#[derive(Clone)]
pub(crate) struct Answering<S>(S, mpsc::UnboundedSender<(PublicKey, Sent)>);

impl<S: LimitedSender<PublicKey = PublicKey>> LimitedSender for Answering<S> {
    type PublicKey = PublicKey;
    type Checked<'a> = Answering<S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        self.0.check(recipients).map(|checked| Answering(checked, self.1.clone()))
    }
}

impl<S: CheckedSender<PublicKey = PublicKey>> CheckedSender for Answering<S> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.0.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into();
        for peer in self.0.recipients() {
            let sent = if is_request(message.clone()) {
                Sent::Request(message.clone().get_u64())
            } else {
                Sent::Answer(message.len())
            };
            let _ = self.1.unbounded_send((peer, sent));
        }
        self.0.send(message, priority)
    }
}
