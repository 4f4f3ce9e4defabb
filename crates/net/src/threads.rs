//! The threads that all of a process's shells share.
//!
//! Links, and work that a trader waits for, run at normal priority: the runtimes, rayon's global pool, and a pool for
//! each urgent job. Background workers run on nicer threads.

use std::io;
use std::sync::OnceLock;

use qm_protocol::Urgency;
use rayon::ThreadPoolBuilder;
use tokio::runtime::{Builder, Runtime};

/// The most threads that one background worker has.
const WORKER_THREADS: usize = 4;
/// About so many background jobs compute at once. With fewer threads each would last longer, and more would hold memory.
const BACKGROUND_JOBS: usize = 2;
/// The most that an urgent one has.
const URGENT_THREADS: usize = 16;
/// The most threads that guests have, or a process's many clients.
const SHARDS: usize = 4;
/// On a core that both want, a normal thread gets nine times as much as one this nice. In the idle class it would be
/// 340 times, but that holds for other programs' threads too, and one busy neighbour would starve the stock.
const BACKGROUND_NICENESS: i32 = 10;

pub(crate) struct Threads {
    pub urgent: Runtime,
    pub bulk: Runtime,
}

impl Threads {
    pub fn shared() -> io::Result<&'static Self> {
        static THREADS: OnceLock<io::Result<Threads>> = OnceLock::new();
        once(&THREADS, Self::start)
    }

    fn start() -> io::Result<Self> {
        Ok(Self {
            urgent: runtime("urgent-io", 4)?,
            bulk: builder("bulk-io", 2).on_thread_start(qm_alloc::in_background).build()?,
        })
    }
}

/// What a server runs for callers who may be anybody. Between threads the kernel is fair, however many tasks each has.
pub(crate) struct CallersThreads {
    pub door: Runtime,
    /// For the handshakes of listed peers.
    pub listed: Runtime,
    /// These leave half the processors to the links that are up, however many call at once.
    pub handshakes: Runtime,
    pub guests: Shards,
}

impl CallersThreads {
    pub fn shared() -> io::Result<&'static Self> {
        static THREADS: OnceLock<io::Result<CallersThreads>> = OnceLock::new();
        once(&THREADS, Self::start)
    }

    pub fn start() -> io::Result<Self> {
        Ok(Self {
            door: runtime("door-io", 1)?,
            listed: runtime("listed-io", 1)?,
            handshakes: runtime("handshake-io", rayon::current_num_threads().div_ceil(2).min(4))?,
            guests: Shards::start("guest-io")?,
        })
    }
}

/// Threads for thousands of small tasks, each of which stays on one. Threads that share their tasks wake each other for
/// every event, which costs more than a client's frame does.
pub(crate) struct Shards(Vec<Runtime>);

impl Shards {
    /// For a process that holds many clients.
    pub fn of_clients() -> io::Result<&'static Self> {
        static SHARDS: OnceLock<io::Result<Shards>> = OnceLock::new();
        once(&SHARDS, || Self::start("client-io"))
    }

    fn start(name: &str) -> io::Result<Self> {
        (0..rayon::current_num_threads().clamp(1, SHARDS)).map(|_| runtime(name, 1)).collect::<Result<_, _>>().map(Self)
    }

    pub fn get(&self, number: u64) -> &Runtime {
        &self.0[number as usize % self.0.len()]
    }
}

fn once<T>(cell: &OnceLock<io::Result<T>>, start: impl FnOnce() -> io::Result<T>) -> io::Result<&T> {
    cell.get_or_init(start).as_ref().map_err(|error| io::Error::new(error.kind(), error.to_string()))
}

fn runtime(name: &str, most_threads: usize) -> io::Result<Runtime> {
    builder(name, most_threads).build()
}

fn builder(name: &str, most_threads: usize) -> Builder {
    // Asking starts the global pool here. Started from a background thread, it would inherit that priority.
    let threads = rayon::current_num_threads().clamp(1, most_threads);
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(threads).enable_all();
    builder
}

/// Runs `work` in a pool of its own that ends with it. An urgent one has no more threads than are `useful`. In the
/// background it is small, and has low priority.
///
/// In one shared pool a job's every message waits for a thread to be free of other jobs' arithmetic, and a thread that
/// waits for part of one job takes up a long step of another. Between separate pools the kernel is fair. And a parallel
/// step that starts inside a pool needs no other thread to wake, unless it is long enough to be shared.
pub(crate) fn spawn_in_pool(
    name: String,
    urgency: Urgency,
    useful: usize,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let threads = match (urgency, rayon::current_num_threads()) {
        (Urgency::Now, cores) => cores.min(useful).min(URGENT_THREADS),
        (Urgency::Background, cores) => cores.div_ceil(BACKGROUND_JOBS).min(WORKER_THREADS),
    };
    let pool = ThreadPoolBuilder::new()
        .num_threads(threads)
        .thread_name(move |_| name.clone())
        .start_handler(move |_| match urgency {
            Urgency::Now => qm_alloc::never_yield(),
            Urgency::Background => lower_priority(),
        })
        // The worker has already halted the process.
        .panic_handler(drop);
    pool.build().map(|pool| pool.spawn(work)).map_err(io::Error::other)
}

/// Makes the calling thread nicer. Only on Linux does each thread have a niceness of its own.
pub fn lower_priority() {
    qm_alloc::in_background();
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(BACKGROUND_NICENESS)
    {
        tracing::debug!(%error, "background work runs at normal priority");
    }
}
