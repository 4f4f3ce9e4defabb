//! Consensus on real sockets and a real disk.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fs, io};

use commonware_runtime::{Runner, tokio};
use futures::channel::oneshot;
use futures::future::{Either, select};
use qm_protocol::Block;

use super::clock::Steady;
use super::{Config, Desk, MAX_BLOCK_BYTES, Payload, Stopped, run};

/// Enough for a block to be hashed or decoded while votes pass.
const THREADS: usize = 3;
/// A link that has missed six pings is ended, and dialled again. Left open, it would stay dead long after a partition
/// had healed, as TCP waits twice as long before each retry.
const SILENT_LINK: Duration = Duration::from_secs(3);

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

/// If storage fails although the disk takes writes, the files are damaged. It then starts once more, without them.
fn serve<B: Payload>(
    mut config: Config,
    folder: &Path,
    desk: &Desk<B>,
    mut stop_asked: oneshot::Receiver<()>,
) -> Option<Stopped> {
    loop {
        let runtime = tokio::Config::new()
            .with_worker_threads(THREADS)
            .with_catch_panics(true)
            .with_read_write_timeout(SILENT_LINK)
            .with_storage_directory(folder);
        let stopped = tokio::Runner::new(runtime).start(|context| async {
            match select(pin!(run(Steady::monotonic(context), config.clone(), desk.clone())), &mut stop_asked).await {
                Either::Left((stopped, _)) => Some(stopped),
                Either::Right(_) => None,
            }
        })?;
        let Stopped::Storage(_) = stopped else { return Some(stopped) };
        if let Err(error) = try_writing(folder) {
            return Some(Stopped::Storage(format!(
                "cannot write to {}: {error}. Check its owner, and the room on its disk",
                folder.display()
            )));
        }
        if std::mem::replace(&mut config.damaged, true) {
            return Some(stopped);
        }
        tracing::error!(%stopped, "starting again, without the files in {}", folder.display());
    }
}

fn try_writing(folder: &Path) -> io::Result<()> {
    let path = folder.join("room");
    let written = fs::File::create(&path).and_then(|mut file| {
        file.write_all(&vec![0; MAX_BLOCK_BYTES])?;
        file.sync_all()
    });
    let removed = fs::remove_file(&path);
    written.and(removed)
}
