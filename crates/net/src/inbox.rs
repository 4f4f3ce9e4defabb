//! The order in which a core takes what waits for it.
//!
//! Its time is shared evenly between each listed peer, its own process, and all guests together, who in turn share theirs.
//! This is start-time fair queueing (Goyal, Vin and Cheng, 1996): a sender is charged the time that its letters took, and
//! the one that has been charged least goes next. So one that asks for less than its share waits for about one letter of
//! each flooder's, whatever those have waiting. Each sender's letters stay in order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use qm_protocol::{Event, Peer};

use crate::QuickMap;
use crate::driver::Letter;

/// A letter may have taken long because the whole process was held up, and its sender should not pay for that.
const MOST_CHARGED: Duration = Duration::from_millis(250);
/// Among guests a charge must be made up by each of thousands before it is paid.
const MOST_CHARGED_A_GUEST: Duration = Duration::from_millis(1);
/// Waking a core costs more than a trader's packet does. So while guests' letters come closer together than this, they are
/// fetched this often, and only others' letters wake the core.
const NAP: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Own,
    Listed(Peer),
    Guests,
}

/// The way into an [`Inbox`].
pub(crate) struct Post<Note> {
    letters: Sender<Letter<Note>>,
    reader: Arc<OnceLock<Thread>>,
}

pub(crate) struct Inbox<Note> {
    arriving: Receiver<Letter<Note>>,
    reader: Arc<OnceLock<Thread>>,
    /// When the last two letters of guests' were handled.
    guests_served: [Option<Instant>; 2],
    /// A guest's letter has `None` here, which stands for whichever guest's turn it then is.
    sources: Fair<Source, Option<Letter<Note>>>,
    guests: Fair<u64, Letter<Note>>,
}

pub(crate) fn open<Note>() -> (Post<Note>, Inbox<Note>) {
    let ((letters, arriving), reader) = (channel(), Arc::<OnceLock<Thread>>::default());
    let post = Post { letters, reader: reader.clone() };
    (post, Inbox { arriving, reader, guests_served: [None; 2], sources: Fair::new(), guests: Fair::new() })
}

fn sender<Note>(letter: &Letter<Note>) -> Option<Peer> {
    match letter.0 {
        Event::Connected { peer, .. } | Event::Disconnected(peer) | Event::Message(peer, _) => Some(peer),
        _ => None,
    }
}

impl<Note> Clone for Post<Note> {
    fn clone(&self) -> Self {
        Self { letters: self.letters.clone(), reader: self.reader.clone() }
    }
}

impl<Note> Post<Note> {
    /// The letter is dropped if the core has stopped.
    pub fn send(&self, letter: Letter<Note>) {
        let may_wait = matches!(sender(&letter), Some(Peer::Guest(_)));
        drop(self.letters.send(letter));
        self.reader.get().filter(|_| !may_wait).into_iter().for_each(Thread::unpark);
    }
}

impl<Note> Inbox<Note> {
    /// Waits up to `patience` for a letter, and handles the one whose turn it is.
    pub fn handle_next(
        &mut self,
        patience: Duration,
        handle: impl FnOnce(Letter<Note>),
    ) -> Result<(), RecvTimeoutError> {
        self.fetch();
        if self.sources.turns.is_empty() {
            if self.guests_served[0].is_some_and(|at| at.elapsed() < NAP) {
                self.reader.get_or_init(thread::current);
                thread::park_timeout(patience.min(NAP));
            } else {
                let letter = self.arriving.recv_timeout(patience)?;
                self.file(letter);
            }
            self.fetch();
        }
        self.serve(|letter| {
            let began = Instant::now();
            handle(letter);
            began.elapsed()
        });
        Ok(())
    }

    fn fetch(&mut self) {
        while let Ok(letter) = self.arriving.try_recv() {
            self.file(letter);
        }
    }

    fn file(&mut self, letter: Letter<Note>) {
        match sender(&letter) {
            Some(Peer::Guest(link)) => {
                self.guests.push(link, letter);
                self.sources.push(Source::Guests, None);
            }
            Some(peer) => self.sources.push(Source::Listed(peer), Some(letter)),
            None => self.sources.push(Source::Own, Some(letter)),
        }
    }

    /// `handle` says how long it took.
    fn serve(&mut self, handle: impl FnOnce(Letter<Note>) -> Duration) {
        let Some((source, letter)) = self.sources.pop() else { return };
        let took = if let Some(letter) = letter {
            handle(letter)
        } else {
            let Some((link, letter)) = self.guests.pop() else { return };
            let is_last = matches!(letter.0, Event::Disconnected(_));
            let took = handle(letter);
            self.guests_served = [self.guests_served[1], Some(Instant::now())];
            self.guests.charge(link, took.min(MOST_CHARGED_A_GUEST));
            if is_last {
                self.guests.flows.remove(&link);
            }
            took
        };
        self.sources.charge(source, took.min(MOST_CHARGED));
    }
}

/// Queues that are served by turns. Each `pop` must be followed by its `charge`.
struct Fair<K, T> {
    flows: QuickMap<K, Flow<T>>,
    /// The flows that have something waiting, by their virtual time and then by when they joined.
    turns: BTreeMap<(Duration, u64), K>,
    joined: u64,
    /// The virtual time of the turn that was last begun, and the latest at which any has ended.
    now: Duration,
    latest: Duration,
}

struct Flow<T> {
    waiting: VecDeque<T>,
    paid_until: Duration,
}

impl<K: Copy + Eq + std::hash::Hash, T> Fair<K, T> {
    fn new() -> Self {
        Self {
            flows: QuickMap::default(),
            turns: BTreeMap::new(),
            joined: 0,
            now: Duration::ZERO,
            latest: Duration::ZERO,
        }
    }

    fn push(&mut self, key: K, item: T) {
        let flow =
            self.flows.entry(key).or_insert_with(|| Flow { waiting: VecDeque::new(), paid_until: Duration::ZERO });
        flow.waiting.push_back(item);
        if flow.waiting.len() == 1 {
            self.joined += 1;
            self.turns.insert((flow.paid_until.max(self.now), self.joined), key);
        }
    }

    fn pop(&mut self) -> Option<(K, T)> {
        let ((start, _), key) = self.turns.pop_first()?;
        self.now = start;
        Some((key, self.flows.get_mut(&key)?.waiting.pop_front()?))
    }

    fn charge(&mut self, key: K, cost: Duration) {
        let Some(flow) = self.flows.get_mut(&key) else { return };
        flow.paid_until = self.now + cost;
        self.latest = self.latest.max(flow.paid_until);
        if flow.waiting.is_empty() {
            // There may be tens of thousands of flows, and a letter is large.
            flow.waiting = VecDeque::new();
        } else {
            self.joined += 1;
            self.turns.insert((flow.paid_until, self.joined), key);
        }
        if self.turns.is_empty() {
            self.now = self.latest;
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_protocol::{Message, RelayId, ValidatorId};

    use super::*;

    const FLOODED: Duration = Duration::from_micros(500);
    const HONEST: Duration = Duration::from_micros(10);

    /// For how long 100 letters of an honest sender's wait, while each flooder has 256 waiting.
    fn wait(honest: Option<Peer>, flooders: impl Iterator<Item = Peer>) -> Duration {
        let mut inbox = open::<()>().1;
        let letter =
            |from: Option<Peer>| (from.map_or(Event::Note(()), |it| Event::Message(it, Message::Heartbeat)), None);
        flooders.flat_map(|peer| [peer; 256]).for_each(|peer| inbox.file(letter(Some(peer))));
        (0..100).for_each(|_| inbox.serve(|_| FLOODED));
        (0..100).for_each(|_| inbox.file(letter(honest)));
        let (mut left, mut waited) = (100, Duration::ZERO);
        while left > 0 {
            inbox.serve(|letter| {
                let is_honest = sender(&letter) == honest;
                left -= usize::from(is_honest);
                waited += if is_honest { Duration::ZERO } else { FLOODED };
                if is_honest { HONEST } else { FLOODED }
            });
        }
        waited
    }

    #[test]
    fn a_flood_of_guests_or_from_one_peer_costs_the_others_about_as_long_as_their_own_letters_take() {
        let most = 100 * HONEST + FLOODED;
        for honest in [Some(Peer::Validator(ValidatorId(0))), None] {
            assert!(wait(honest, (0..240).map(Peer::Guest)) <= most);
            assert!(wait(honest, [Peer::Relay(RelayId(0))].into_iter()) <= most);
        }
        assert!(wait(Some(Peer::Guest(0)), [Peer::Relay(RelayId(0))].into_iter()) <= most);
        assert!(wait(Some(Peer::Guest(0)), [Peer::Guest(1)].into_iter()) <= most);
    }
}
