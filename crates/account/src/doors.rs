//! How long a call may have waited in its socket, and whether a brake has overtaken it there.
//!
//! Sockets are not read in the order in which their bytes came. After a pause, an open stream is read before a connection
//! that has waited longer to be accepted. Nor does a socket say when its bytes came. So the doors keep a bound:
//!
//! 1. Many times in a slot, and after each brake, their thread has a **look** at every socket.
//! 2. What a socket gives, once it has been found empty, came after the last look. That bound holds until it is empty again,
//!    and a connection that was accepted with bytes waiting has its listener's.
//! 3. A brake of another connection that was read after that bound may have been sent after the call. If the call would undo
//!    it, the call is refused.
//!
//! A brake is answered only after the next look, so nothing that was sent after its answer is refused.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Poll;
use std::time::Duration;

use qm_api::{Code, Problem};
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::task::{coop::has_budget_remaining, yield_now};
use tokio::time::{Instant, timeout};

use crate::brakes::Brake;

/// Between two looks, while no brake comes.
const LOOK_PAUSE: Duration = Duration::from_millis(40);
/// A call that has waited through more brakes than this may have been overtaken by any.
const KEPT_BRAKES: usize = 4096;

tokio::task_local! {
    static SERVED: Arc<Inlet>;
}

/// See the module. Until they are opened, every call counts as having just come.
#[derive(Default)]
pub struct Doors {
    /// When the last whole look began, or else when they were opened.
    looked: watch::Sender<Option<Instant>>,
    braked: Notify,
    heard: Mutex<Heard>,
    inlets: AtomicU64,
}

#[derive(Default)]
struct Heard {
    /// Oldest first.
    brakes: VecDeque<HeardBrake>,
    /// When the last one was read that is no longer among them.
    forgotten: Option<Instant>,
}

struct HeardBrake {
    read: Instant,
    inlet: Option<u64>,
    brake: Brake,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Doors {
    /// From now on somebody must [look](Self::look).
    pub(crate) fn open(&self) {
        self.looked.send_modify(|looked| _ = looked.get_or_insert_with(Instant::now));
    }

    /// Has a look, and returns when the next is due. Call it on the doors' thread.
    pub(crate) async fn look(&self) {
        let began = Instant::now();
        // A task that yields waits until the runtime has polled its sockets. After a second time, their tasks have had a turn.
        yield_now().await;
        yield_now().await;
        self.looked.send_replace(Some(began));
        _ = timeout(LOOK_PAUSE, self.braked.notified()).await;
    }

    /// Notes a brake that has just been read.
    pub(crate) fn hear(&self, brake: &Brake) {
        let (mut heard, inlet) = (lock(&self.heard), SERVED.try_with(|inlet| inlet.number).ok());
        heard.brakes.push_back(HeardBrake { read: Instant::now(), inlet, brake: brake.clone() });
        if heard.brakes.len() > KEPT_BRAKES {
            heard.forgotten = heard.brakes.pop_front().map(|oldest| oldest.read);
        }
        self.braked.notify_one();
    }

    /// Returns once no call that is sent from then on can be taken for one from before this time.
    pub(crate) async fn looked_since(&self, time: Instant) {
        _ = self.looked.subscribe().wait_for(|looked| looked.is_none_or(|looked| looked >= time)).await;
    }

    /// For a listener.
    pub fn inlet(self: &Arc<Self>) -> Inlet {
        self.inlet_with(Backlog::default())
    }

    fn inlet_with(self: &Arc<Self>, backlog: Backlog) -> Inlet {
        Inlet { doors: self.clone(), number: self.inlets.fetch_add(1, Relaxed), backlog: backlog.into() }
    }
}

/// One socket of the doors.
pub struct Inlet {
    doors: Arc<Doors>,
    number: u64,
    backlog: Mutex<Backlog>,
}

#[derive(Default)]
struct Backlog {
    /// What was last read came no earlier.
    since: Option<Instant>,
    state: Queue,
}

#[derive(Default, PartialEq)]
enum Queue {
    #[default]
    Empty,
    /// It has bytes from before it was accepted, which the runtime may not know yet.
    Unread,
    Flowing,
}

impl Inlet {
    /// For a connection that this listener has just given.
    pub fn accepted(&self, socket: &TcpStream) -> Arc<Self> {
        let state = if rustix::io::ioctl_fionread(socket) == Ok(0) { Queue::Empty } else { Queue::Unread };
        self.doors.inlet_with(Backlog { since: lock(&self.backlog).since, state }).into()
    }

    /// Every poll of the socket must go through this.
    pub fn poll<T>(&self, read: impl FnOnce() -> Poll<T>) -> Poll<T> {
        // A task that has used up its turn is kept waiting, whatever its socket has.
        let (is_asked, polled) = (has_budget_remaining(), read());
        let backlog = &mut *lock(&self.backlog);
        if polled.is_ready() {
            if backlog.state == Queue::Empty {
                backlog.since = *self.doors.looked.borrow();
            }
            backlog.state = Queue::Flowing;
        } else if is_asked && backlog.state == Queue::Flowing {
            backlog.state = Queue::Empty;
        }
        polled
    }

    /// The calls that `work` makes have come by this socket.
    pub async fn serve<T>(self: Arc<Self>, work: impl Future<Output = T>) -> T {
        SERVED.scope(self, work).await
    }

    /// The one that this task [serves](Self::serve).
    pub fn served() -> Option<Arc<Self>> {
        SERVED.try_with(Arc::clone).ok()
    }
}

/// When the call that this task has just read may have come. The usual pause between two looks does not count.
pub fn came() -> Instant {
    let (now, since) = (Instant::now(), Inlet::served().and_then(|inlet| lock(&inlet.backlog).since));
    since.map_or(now, |since| now.min(since + LOOK_PAUSE))
}

/// [Checks](Bound::check_not_overtaken) the call that this task has just read.
pub fn check_not_overtaken(undone: impl IntoIterator<Item = Brake>) -> Result<(), Problem> {
    Bound::of_last_read().check_not_overtaken(undone)
}

/// Which socket gave some bytes, and a time before which they cannot have come. A door keeps it while they wait their turn.
#[derive(Clone, Default)]
pub struct Bound(Option<(Arc<Inlet>, Instant)>);

impl PartialEq for Bound {
    fn eq(&self, other: &Self) -> bool {
        let key = |bound: &Self| bound.0.as_ref().map(|(inlet, since)| (inlet.number, *since));
        key(self) == key(other)
    }
}

impl Bound {
    /// That of what this task has just read.
    pub fn of_last_read() -> Self {
        Self(Inlet::served().and_then(|inlet| Some((inlet.clone(), lock(&inlet.backlog).since?))))
    }

    /// That of a call which was first sent so long before those bytes.
    #[must_use]
    pub fn earlier_by(&self, span: Duration) -> Self {
        Self(self.0.clone().map(|(inlet, since)| (inlet, since - span)))
    }

    /// Fails if a call in those bytes may be older than a brake which it would undo. `undone` are the brakes that would stop
    /// just what it starts.
    pub fn check_not_overtaken(&self, undone: impl IntoIterator<Item = Brake>) -> Result<(), Problem> {
        let Some((inlet, since)) = &self.0 else { return Ok(()) };
        let heard = lock(&inlet.doors.heard);
        let later = heard.brakes.iter().rev().take_while(|heard| heard.read > *since);
        let others = later.filter(|heard| heard.inlet != Some(inlet.number));
        let is_overtaken = |own: Brake| others.clone().any(|heard| heard.brake.overlaps(&own));
        if heard.forgotten > Some(*since) || undone.into_iter().any(is_overtaken) {
            // Clients repeat a call that is `not_ready`, which would undo the brake all the same.
            return Err(Code::TooLate.because(
                "a halt, a cancel, a pull or a stop came by another connection, perhaps after this call, which would undo it. \
                 Nothing was changed: send it again only if you still mean it",
            ));
        }
        Ok(())
    }
}
