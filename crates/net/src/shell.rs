//! The handle that a program holds on a running core.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use qm_primitives::{Digest, SigningKey};
use qm_protocol::{
    Admission, ArchiveId, Core, Endpoint, Event, FalseProof, LONGEST_MESSAGE_BYTES, Peer, Recipient, Venue,
};
use rustix::process::{Resource, getrlimit};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::sync::CancellationToken;

use crate::connect::bind;
use crate::door::keep_answering;
use crate::driver::{Driver, Mailbox, letter};
use crate::links::Links;
use crate::pace::Pace;
use crate::shortcuts::Shortcuts;
use crate::threads::{Shards, Threads};
use crate::{Cable, Meter, inbox};

/// How many notes may wait for the core, and how many reports for the embedder, before the sender waits in turn.
pub(crate) const WAITING_NOTES: usize = 1 << 16;

/// How much a peer can make this process hold.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The largest frame from a node, relay or validator, and the most that one connection has waiting for the core.
    pub frame_bytes: u32,
    /// A peer with more than this waiting to be sent on one connection loses its link.
    pub queue_bytes: usize,
    /// How many guests may be connected.
    pub guests: usize,
    /// How many of them may have a second connection, as an archive has.
    pub guests_with_two_lanes: usize,
    /// How many calls without a pass may be in their handshakes, besides one for each guest's place that is free.
    pub handshakes: usize,
    /// The largest frame from a guest.
    pub guest_frame_bytes: u32,
    /// As `queue_bytes`, for a guest. It must hold a checkpoint, and one link may carry thousands of traders.
    pub guest_queue_bytes: usize,
    /// What all guests together may have in queues and in frames that are on their way in, beyond a little for each.
    pub all_guests_bytes: usize,
}

impl Default for Bounds {
    fn default() -> Self {
        Self {
            frame_bytes: LONGEST_MESSAGE_BYTES as u32,
            queue_bytes: 256 << 20,
            guests: 256,
            guests_with_two_lanes: usize::MAX,
            handshakes: 1024,
            guest_frame_bytes: FalseProof::MAX_BYTES as u32,
            guest_queue_bytes: LONGEST_MESSAGE_BYTES,
            all_guests_bytes: 512 << 20,
        }
    }
}

impl Bounds {
    /// Leaves this process files for its disk and its listed peers, however many strangers call.
    pub(crate) fn within_file_limit(self) -> Self {
        self.within(getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize))
    }

    pub(crate) fn within(self, files: usize) -> Self {
        const OWN_FILES: usize = 1024;
        let (handshakes, own) = (self.handshakes.min(files / 4), OWN_FILES.min(files / 4));
        let guests = self.guests.min(files - handshakes - own);
        let spare = files - handshakes - guests - own + own / 4;
        Self {
            handshakes,
            guests,
            guests_with_two_lanes: self.guests_with_two_lanes.min(spare).min(2 * guests),
            ..self
        }
    }
}

/// Who a process is on the network.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The key that it proves on every link.
    pub identity: SigningKey,
    /// The hash of the genesis file. Callers with another are turned away.
    pub venue: Digest,
    /// The `host:port` at which it takes calls. A client has none.
    pub listen: Option<String>,
    /// Whether its peers list its key though it takes no calls. Its own then start with a pass, as a server's do.
    pub is_listed: bool,
    /// For some peers' listed addresses, what to dial instead, such as a proxy. The peer must still prove its key.
    pub via: BTreeMap<String, String>,
    /// The archives that its operator names. Their calls have passes and places, as those of the peers that its core lists do.
    pub archives: Vec<Endpoint>,
    /// Which messages it takes from whom.
    pub admission: Admission,
    /// Its limits.
    pub bounds: Bounds,
    /// The bursts that a new link to a listed server is made ready for.
    pub burst_bytes: usize,
    /// Keep a clone to cut the process off.
    pub cable: Cable,
    /// Keep a clone to read its counters.
    pub meter: Meter,
}

impl Settings {
    /// A process that only makes calls.
    pub fn new(identity: SigningKey, venue: &Venue, role: Recipient) -> Self {
        let burst_bytes = venue.table_layout().paging().total_bytes;
        Self { admission: Admission::new(venue, role), burst_bytes, ..Self::taking_everything(identity, venue.id) }
    }

    /// The same with no role, for a test of the links themselves.
    pub fn taking_everything(identity: SigningKey, venue: Digest) -> Self {
        Self {
            identity,
            venue,
            listen: None,
            is_listed: false,
            via: BTreeMap::new(),
            archives: Vec::new(),
            admission: Admission::EVERYTHING,
            bounds: Bounds::default(),
            burst_bytes: 0,
            cable: Cable::default(),
            meter: Meter::default(),
        }
    }

    /// Also takes calls.
    #[must_use]
    pub fn listen(self, address: impl Into<String>) -> Self {
        Self { listen: Some(address.into()), ..self }
    }

    /// Uses this cable.
    #[must_use]
    pub fn cable(self, cable: Cable) -> Self {
        Self { cable, ..self }
    }
}

/// The core has stopped for good.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("halted: {0}")]
pub struct Halted(pub String);

/// A running core. Dropping this stops it, with its workers and links.
pub struct Shell<Note: Send + 'static> {
    driver: Arc<Driver<Note>>,
    reports: mpsc::Receiver<Box<Note>>,
    notes: Notes<Note>,
}

impl<Note: Send + 'static> Shell<Note> {
    /// Starts `core` on a thread of its own. The caller needs no runtime.
    pub fn start(core: impl Core<Note = Note>, settings: Settings) -> io::Result<Self> {
        let ((main, inbox), address) = (inbox::open(), settings.listen.clone());
        let shell = Self::new(&Threads::shared()?.urgent, None, settings, Arc::new(move |letter| main.send(letter)))?;
        let links = shell.driver.links.clone();
        let threads = links.callers_threads;
        let listener = threads.zip(address).map(|(threads, address)| bind(&threads.door, &address)).transpose()?;
        shell.driver.start_main(Box::new(core), inbox, move || {
            if let Some((threads, listener)) = threads.zip(listener) {
                let answering = keep_answering(links.clone(), threads, listener);
                threads.door.spawn(links.stopped.clone().run_until_cancelled_owned(answering));
            }
        })?;
        Ok(shell)
    }

    /// Starts a client's `core` as one of many in this process, which share their threads, their pace and their checks of
    /// signatures. It must be quick over every event, so it can have only a few accounts, and no disk. It takes no
    /// calls.
    pub fn start_among_many(core: impl Core<Note = Note>, settings: Settings) -> io::Result<Self> {
        static STARTED: AtomicU64 = AtomicU64::new(0);
        static PACE: OnceLock<Pace> = OnceLock::new();
        let (home, (main, inbox)) =
            (Shards::of_clients()?.get(STARTED.fetch_add(1, Relaxed)), mpsc::unbounded_channel());
        let settings = Settings { listen: None, ..settings };
        let pace = PACE.get_or_init(|| Pace::new(settings.meter.clone())).clone();
        let shell = Self::new(home, Some(pace), settings, Arc::new(move |letter| drop(main.send(Box::new(letter)))))?;
        home.spawn(crate::task::run(shell.driver.clone(), Box::new(core), inbox));
        Ok(shell)
    }

    fn new(home: &'static Runtime, pace: Option<Pace>, settings: Settings, main: Mailbox<Note>) -> io::Result<Self> {
        let (arrivals, (reporter, reports)) = (main.clone(), mpsc::channel(WAITING_NOTES));
        let archives = (0..=u8::MAX).map(ArchiveId).zip(settings.archives.clone());
        let shortcuts = Arc::new(Shortcuts::new());
        let sorting = shortcuts.clone();
        let to_core = move |arrival| sorting.sort(letter(arrival)).into_iter().for_each(&*arrivals);
        let links = Links::at(home, pace, settings, to_core)?;
        archives.for_each(|(id, endpoint)| links.know(Peer::Archive(id), endpoint, false));
        let room = Arc::new(Semaphore::new(WAITING_NOTES));
        let notes = Notes { main: main.clone(), room, stopped: links.stopped.clone() };
        let driver = Driver {
            links,
            main,
            reports: reporter,
            workers: Default::default(),
            shortcuts,
            halted: Default::default(),
        };
        Ok(Self { driver: Arc::new(driver), reports, notes })
    }

    /// The threads of its links. A task there takes the reports of one client among many without waking another thread.
    pub fn runtime(&self) -> &'static Runtime {
        self.driver.links.home
    }

    /// The way to send the core notes.
    pub fn notes(&self) -> Notes<Note> {
        self.notes.clone()
    }

    /// The core's next report. Call it all the time: a core whose reports pile up is made to wait. It is safe to
    /// cancel.
    pub async fn report(&mut self) -> Result<Note, Halted> {
        tokio::select! {
            biased;
            Some(note) = self.reports.recv() => Ok(*note),
            () = self.driver.links.stopped.cancelled() => Err(self.driver.halted.get().cloned().unwrap_or_else(stopped)),
        }
    }

    /// Drops the core's reports until it halts.
    pub async fn halted(&mut self) -> Halted {
        loop {
            if let Err(halted) = self.report().await {
                return halted;
            }
        }
    }
}

impl<Note: Send + 'static> Drop for Shell<Note> {
    fn drop(&mut self) {
        self.driver.halt(stopped().0);
    }
}

fn stopped() -> Halted {
    Halted("the core was stopped".into())
}

/// Sends notes to a running core.
pub struct Notes<Note> {
    main: Mailbox<Note>,
    stopped: CancellationToken,
    room: Arc<Semaphore>,
}

impl<Note> Clone for Notes<Note> {
    fn clone(&self) -> Self {
        Self { main: self.main.clone(), room: self.room.clone(), stopped: self.stopped.clone() }
    }
}

impl<Note> Notes<Note> {
    /// Waits only if the core is far behind.
    pub async fn send(&self, note: Note) -> Result<(), Halted> {
        let ticket = self.room.clone().acquire_owned().await.map_err(|_| stopped())?;
        (self.main)((Event::Note(note), Some(Arc::new(ticket))));
        if self.stopped.is_cancelled() { Err(stopped()) } else { Ok(()) }
    }

    /// The same, for a caller that is not async.
    pub fn blocking_send(&self, note: Note) -> Result<(), Halted> {
        futures_executor::block_on(tokio::task::unconstrained(self.send(note)))
    }
}
