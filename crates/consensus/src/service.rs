//! Consensus on real sockets and a real disk.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fs, io};

use commonware_runtime::{Clock, Runner, tokio};
use futures::channel::oneshot;
use futures::future::{FutureExt, select_all};
use qm_protocol::Block;

use super::clock::Steady;
use super::folder::{forget_cached, set_aside, try_writing};
use super::{Config, Desk, Payload, Stopped, log_storage_panics, run};

/// Enough for a block to be hashed or decoded while votes pass.
const THREADS: usize = 3;
/// A link that has missed six pings is ended, and dialled again. Left open, it would stay dead long after a partition
/// had healed, as TCP waits twice as long before each retry.
const SILENT_LINK: Duration = Duration::from_secs(3);
/// Files that have taken more blocks than this since they last failed were not damaged.
const SOUND_BLOCKS: u64 = 8;
/// How long it waits to enter without its files, before it tries them again. That doubles, as slow links need longer.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_PATIENCE: Duration = Duration::from_secs(80);
/// How often in a row the runtime may fail to start, and how long each failure is given to pass.
const FALSE_STARTS: u32 = 10;
const START_AGAIN: Duration = Duration::from_millis(500);

/// Consensus, running on threads of its own. Dropping this stops it.
pub struct Service {
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Service {
    /// Starts it, with its files in `folder`. If it cannot go on, it calls `stopped`.
    ///
    /// It is not generic, so that commonware's code is generated once, in this crate, and not in the caller's.
    #[inline(never)]
    pub fn start(
        config: Config,
        folder: PathBuf,
        desk: Desk<Block>,
        stopped: Box<dyn FnOnce(Stopped) + Send>,
    ) -> io::Result<Self> {
        Self::start_with_any_payload(config, folder, desk, stopped)
    }

    /// The same, for a benchmark of consensus alone. The caller compiles all of consensus again.
    pub fn start_with_any_payload<B: Payload>(
        config: Config,
        folder: PathBuf,
        desk: Desk<B>,
        stopped: impl FnOnce(Stopped) + Send + 'static,
    ) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        let (stop, stop_asked) = oneshot::channel();
        let thread = std::thread::Builder::new().name("consensus".into()).spawn(move || {
            if let Some(reason) = serve(config, &folder, &desk, stop_asked) {
                stopped(reason);
            }
        })?;
        Ok(Self { running: Some((stop, thread)) })
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// Runs consensus, and starts it again after each failure of its storage.
///
/// commonware does not say whether the disk failed for a moment, or the files are damaged. So they are taken for damaged only
/// if they fail twice with no blocks in between, though the disk takes writes. Even then they are kept until the others
/// have gone on without them, and are tried again for as long as the others do not. Then they are set aside.
fn serve<B: Payload>(
    mut config: Config,
    folder: &Path,
    desk: &Desk<B>,
    mut stop_asked: oneshot::Receiver<()>,
) -> Option<Stopped> {
    let (mut failed_at, mut patience, mut false_starts) = (None, FIRST_PATIENCE, 0);
    loop {
        let end = live(&config, folder, desk, patience, &mut stop_asked);
        false_starts = if matches!(end, End::NotStarted(_)) { false_starts + 1 } else { 0 };
        let stopped = match end {
            End::Asked => return None,
            End::NotStarted(why) if false_starts == FALSE_STARTS => {
                return Some(Stopped::Storage(format!("{why}. Check the disk that has {}", folder.display())));
            }
            End::NotStarted(_) => {
                std::thread::sleep(START_AGAIN);
                stop_asked.try_recv().ok()?;
                continue;
            }
            End::NotEntered => {
                tracing::warn!("the others do not go on without it: trying the files in {} again", folder.display());
                (config.damaged, patience) = (false, LONGEST_PATIENCE.min(2 * patience));
                continue;
            }
            End::Stopped(stopped @ Stopped::Storage(_)) => stopped,
            End::Stopped(stopped) => return Some(stopped),
        };
        if let Err(error) = try_writing(folder) {
            return Some(Stopped::Storage(format!(
                "cannot write to {}: {error}. Check its owner, and the room on its disk",
                folder.display()
            )));
        }
        let (delivered, _) = desk.heights();
        let is_repeat = failed_at.is_some_and(|height| delivered <= height + SOUND_BLOCKS);
        if is_repeat && config.damaged {
            return Some(stopped);
        }
        (config.damaged, failed_at) = (is_repeat, failed_at.max(Some(delivered)));
        let how = if config.damaged { "without" } else { "with" };
        tracing::error!(%stopped, "starting again, {how} the files in {}", folder.display());
    }
}

/// How one start of consensus ends.
enum End {
    Asked,
    /// The runtime syncs the whole volume first, so any file on it that could not be written makes it fail, once. That says
    /// nothing of these files.
    NotStarted(String),
    /// It was without its files, and the others did not go on in time.
    NotEntered,
    Stopped(Stopped),
}

fn live<B: Payload>(
    config: &Config,
    folder: &Path,
    desk: &Desk<B>,
    patience: Duration,
    stop_asked: &mut oneshot::Receiver<()>,
) -> End {
    let runtime = tokio::Config::new()
        .with_worker_threads(THREADS)
        .with_catch_panics(true)
        .with_read_write_timeout(SILENT_LINK)
        .with_storage_directory(folder);
    let take_part = move |context: tokio::Context| async move {
        forget_cached(folder);
        let waited = context.sleep(patience);
        let not_entered = async {
            waited.await;
            if config.damaged && !desk.has_entered() { End::NotEntered } else { std::future::pending().await }
        };
        let own = folder.to_owned();
        let set_aside = Box::new(move || set_aside(&own));
        let stopped = run(Steady::monotonic(context), config.clone(), desk.clone(), set_aside).map(End::Stopped);
        let asked = stop_asked.map(|_| End::Asked);
        select_all([stopped.boxed_local(), asked.boxed_local(), not_entered.boxed_local()]).await.0
    };
    log_storage_panics();
    catch_unwind(AssertUnwindSafe(|| tokio::Runner::new(runtime).start(take_part))).unwrap_or_else(|panic| {
        End::NotStarted(panic.downcast::<String>().map_or_else(|_| "it could not be opened".into(), |why| *why))
    })
}
