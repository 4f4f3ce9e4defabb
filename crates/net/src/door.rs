//! Taking calls, and deciding whose handshakes go on when there are too many.
//!
//! The door has a thread to itself, on which it only takes calls, reads their [passes](crate::pass) and closes them. So it
//! never waits for a handshake. A listed peer's call has places and a thread that no stranger's can take.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use qm_primitives::Time;
use qm_protocol::Peer;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tracing::{debug, warn};

use crate::callers::{Call, Callers};
use crate::connect::{PATIENCE, answer, within};
use crate::links::Links;
use crate::pass::{MARK, PASS_BYTES, Pass};
use crate::threads::CallersThreads;

/// How many handshakes one listed peer may have. It hedges each call, and those that it gave up may linger.
const PASSES: usize = 16;
const AFTER_AN_ERROR: Duration = Duration::from_millis(100);

/// Where a call is kept.
#[derive(Clone, Copy)]
enum Place {
    Stranger(Call),
    Listed(Peer, Time),
}

/// What has come of an [`Errand`].
enum News {
    Spoke(TcpStream, IpAddr, Option<Pass>),
    Ended,
}

struct Door {
    links: Arc<Links>,
    threads: &'static CallersThreads,
    /// Calls that have said nothing yet are among these.
    strangers: Callers<Errand>,
    /// By stamp. The earliest makes way, so whoever has overheard passes cannot push out a fresh one with them.
    listed: BTreeMap<Peer, BTreeMap<Time, Errand>>,
    news: mpsc::UnboundedSender<(Place, News)>,
}

/// Takes every call. If there are then too many, one of them makes way.
pub(crate) async fn keep_answering(links: Arc<Links>, threads: &'static CallersThreads, listener: TcpListener) {
    let (news, mut heard) = mpsc::unbounded_channel();
    let mut door = Door { links, threads, strangers: Callers::default(), listed: BTreeMap::new(), news };
    loop {
        tokio::select! {
            biased;
            Some((place, news)) = heard.recv() => door.hear(place, news),
            call = listener.accept() => match call {
                Ok((socket, from)) => {
                    let from = from.ip().to_canonical();
                    door.add_stranger(from, &threads.door, listen(socket, from));
                    // First bytes that have come are read before a flood can push their call out.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    warn!(%error, "cannot take a call");
                    tokio::time::sleep(AFTER_AN_ERROR).await;
                }
            },
        }
    }
}

async fn listen(mut socket: TcpStream, from: IpAddr) -> io::Result<News> {
    let mut pass = [0; PASS_BYTES];
    socket.peek(&mut pass[..1]).await?;
    if pass[0] != MARK {
        return Ok(News::Spoke(socket, from, None));
    }
    socket.read_exact(&mut pass).await?;
    Ok(News::Spoke(socket, from, Some(pass)))
}

impl Door {
    fn hear(&mut self, place: Place, news: News) {
        match place {
            Place::Stranger(call) => drop(self.strangers.remove(call)),
            Place::Listed(peer, stamp) => drop(self.listed.entry(peer).or_default().remove(&stamp)),
        }
        let News::Spoke(socket, from, pass) = news else { return };
        let links = self.links.clone();
        let handshake = async move { answer(&links, socket, from).await.map(|()| News::Ended) };
        let has_room = |&(peer, stamp): &(Peer, Time)| {
            let Some(calls) = self.listed.get(&peer) else { return true };
            !calls.contains_key(&stamp) && calls.range(stamp..).count() < PASSES
        };
        let Some((peer, stamp)) = pass.and_then(|pass| self.links.holder_of(&pass)).filter(has_room) else {
            return self.add_stranger(from, &self.threads.handshakes, handshake);
        };
        let errand = self.errand(from, &self.threads.listed, handshake)(Place::Listed(peer, stamp));
        let calls = self.listed.entry(peer).or_default();
        calls.insert(stamp, errand);
        if calls.len() > PASSES {
            calls.pop_first();
            self.links.meter.callers_refused.inc();
        }
    }

    fn add_stranger(&mut self, from: IpAddr, runtime: &'static Runtime, step: impl Step) {
        let (links, errand) = (&self.links, self.errand(from, runtime, step));
        self.strangers.add(from, links.is_home(from), |call| errand(Place::Stranger(call)));
        let free_places = links.bounds.guests.saturating_sub(links.meter.guests.get() as usize);
        while self.strangers.len() > links.bounds.handshakes + free_places && self.strangers.next_to_go().is_some() {
            links.meter.callers_refused.inc();
        }
    }

    /// Takes a step of a call, once it has its place.
    fn errand<S: Step>(
        &self,
        from: IpAddr,
        runtime: &'static Runtime,
        step: S,
    ) -> impl FnOnce(Place) -> Errand + use<S> {
        let (links, door) = (self.links.clone(), self.news.clone());
        move |place| {
            Errand::start(runtime, async move {
                let news = within(PATIENCE, step).await.unwrap_or_else(|error| {
                    links.meter.callers_refused.inc();
                    debug!(%from, %error, "a call came to nothing");
                    News::Ended
                });
                _ = door.send((place, news));
            })
        }
    }
}

trait Step: Future<Output = io::Result<News>> + Send + 'static {}

impl<T: Future<Output = io::Result<News>> + Send + 'static> Step for T {}

type Work = Option<Pin<Box<dyn Future<Output = ()> + Send>>>;

/// A task whose socket is closed as soon as this is dropped. One that is only aborted keeps it until its turn comes.
struct Errand(Arc<Mutex<Work>>, AbortHandle);

impl Errand {
    fn start(runtime: &Runtime, work: impl Future<Output = ()> + Send + 'static) -> Self {
        let work: Arc<Mutex<Work>> = Arc::new(Mutex::new(Some(Box::pin(work))));
        let own = work.clone();
        let task = poll_fn(move |cx| own.lock().as_mut().map_or(Poll::Ready(()), |work| work.as_mut().poll(cx)));
        Self(work, runtime.spawn(task).abort_handle())
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        self.1.abort();
        // If it is being worked on, it ends with that step.
        drop(self.0.try_lock().and_then(|mut work| work.take()));
    }
}
