//! A service's output, which never holds up whoever writes it.
//!
//! A terminal, a pipe or a disk can stop taking it at any time. So each stream has a thread and a bounded queue. Lines
//! that find the queue full are dropped, and the log says how many once the stream moves again.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

const QUEUED_LINES: usize = 16_384;

/// See the module. Each write is kept or dropped whole.
#[derive(Clone)]
pub struct Spool {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    unwritten: AtomicUsize,
    dropped: AtomicUsize,
}

impl Spool {
    pub fn start(name: &'static str, mut stream: impl Write + Send + 'static) -> io::Result<Self> {
        let ((lines, queued), counts) = (sync_channel::<Vec<u8>>(QUEUED_LINES), Arc::new(Counts::default()));
        let spool = Self { lines, counts: counts.clone() };
        std::thread::Builder::new().name(name.into()).spawn(move || {
            for line in queued {
                // There is nowhere to say that it failed.
                _ = stream.write_all(&line).and_then(|()| stream.flush());
                if counts.unwritten.fetch_sub(1, SeqCst) <= QUEUED_LINES / 2
                    && let lines @ 1.. = counts.dropped.swap(0, SeqCst)
                {
                    tracing::warn!(lines, "{name} was not being read, and lines were dropped");
                }
            }
        })?;
        Ok(spool)
    }

    /// Waits until all is written, for at most so long.
    pub fn drain(&self, patience: Duration) {
        let began = Instant::now();
        while self.counts.unwritten.load(SeqCst) > 0 && began.elapsed() < patience {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

impl Write for Spool {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.unwritten.fetch_add(1, SeqCst);
        if self.lines.try_send(line.into()).is_err() {
            self.counts.unwritten.fetch_sub(1, SeqCst);
            self.counts.dropped.fetch_add(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
