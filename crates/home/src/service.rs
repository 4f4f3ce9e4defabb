//! What keeps a command that runs until it is stopped from being held up: by its output, or by anything at its end.

use std::io::{self, IsTerminal};
use std::sync::OnceLock;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::spool::Spool;

/// How long the last lines of the log are waited for.
const LAST_LINES: Duration = Duration::from_secs(1);
/// How long after a signal the process ends, whatever it is stuck in. Every role is safe against a crash.
const LAST_CHANCE: Duration = Duration::from_secs(3);

static LOG: OnceLock<Spool> = OnceLock::new();

/// Makes this process a service.
pub fn begin() -> io::Result<()> {
    _ = LOG.set(Spool::start("stderr", io::stderr())?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let stop = {
        let _inside = runtime.enter();
        stop_signal()?
    };
    let end = move || {
        runtime.block_on(stop);
        std::thread::sleep(LAST_CHANCE);
        std::process::exit(0)
    };
    std::thread::Builder::new().name("signals".into()).spawn(end).map(drop)
}

/// Call it before the process exits.
pub fn end() {
    LOG.get().inspect(|log| log.drain(LAST_LINES));
}

/// Listens for SIGINT and SIGTERM from now on.
pub fn stop_signal() -> io::Result<impl Future<Output = ()> + Send> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Stderr, which in a service never blocks.
pub fn stderr() -> Box<dyn io::Write> {
    match LOG.get() {
        Some(log) => Box::new(log.clone()),
        None => Box::new(io::stderr()),
    }
}

pub fn start_logs(level: &str, json: bool) {
    let filter = EnvFilter::try_from_env("QUILLMARK_LOG").unwrap_or_else(|_| EnvFilter::new(level));
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr).log_internal_errors(false);
    if json { logs.json().init() } else { logs.with_ansi(io::stderr().is_terminal()).init() }
}
