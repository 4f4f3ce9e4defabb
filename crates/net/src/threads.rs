//! The threads that all of a process's shells share.
//!
//! Work that a trader waits for runs at normal priority: the urgent runtime, and rayon's global pool. Everything else,
//! down to the encryption of bulk traffic, runs on threads that the kernel sets aside whenever those have work.

use std::io;
use std::sync::OnceLock;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::{Builder, Runtime};

/// About a tenth of a normal thread's share. The lowest priority would starve proofs on a busy machine.
#[cfg(target_os = "linux")]
const BACKGROUND_NICENESS: i32 = 10;

pub(crate) struct Threads {
    pub urgent: Runtime,
    pub bulk: Runtime,
    pub background: ThreadPool,
}

impl Threads {
    pub fn shared() -> io::Result<&'static Self> {
        static THREADS: OnceLock<io::Result<Threads>> = OnceLock::new();
        THREADS.get_or_init(Self::start).as_ref().map_err(|error| io::Error::new(error.kind(), error.to_string()))
    }

    fn start() -> io::Result<Self> {
        // Asking starts the global pool here. Started from a background thread, it would inherit that priority.
        let cores = rayon::current_num_threads();
        let runtime = |name: &str, threads: usize| {
            let mut builder = Builder::new_multi_thread();
            builder.thread_name(name).worker_threads(threads).enable_all();
            builder
        };
        Ok(Self {
            urgent: runtime("urgent-io", cores.clamp(1, 4)).build()?,
            bulk: runtime("bulk-io", cores.clamp(1, 2)).on_thread_start(lower_priority).build()?,
            background: ThreadPoolBuilder::new()
                .num_threads(cores.max(2))
                .thread_name(|_| "background".into())
                .start_handler(|_| lower_priority())
                .build()
                .map_err(io::Error::other)?,
        })
    }
}

/// Lowers the calling thread's priority. Only Linux keeps one for each thread.
pub(crate) fn lower_priority() {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpriority_process, setpriority_process};
        let (thread, process) = (Some(rustix::thread::gettid()), Some(rustix::process::getpid()));
        let lowered =
            getpriority_process(process).and_then(|normal| setpriority_process(thread, normal + BACKGROUND_NICENESS));
        if let Err(error) = lowered {
            tracing::warn!(%error, "background work runs at normal priority");
        }
    }
}
