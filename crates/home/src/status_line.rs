//! Progress, for anything that takes more than a moment.

use std::fmt::Display;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};

use crate::output::remark;

const ON_A_TERMINAL: Duration = Duration::from_millis(100);
/// A wait that is shorter than this leaves nothing in a log.
const BRIEF: Duration = Duration::from_secs(2);
const IN_A_LOG: Duration = Duration::from_secs(5);

/// A line on stderr: one that is rewritten on a terminal, and otherwise a new one every few seconds.
pub struct StatusLine {
    spinner: ProgressBar,
    shown: Option<Instant>,
}

impl Default for StatusLine {
    fn default() -> Self {
        let style = ProgressStyle::with_template("{spinner} {elapsed:>4} {wide_msg}");
        let spinner = ProgressBar::new_spinner().with_style(style.unwrap_or_else(|_| ProgressStyle::default_spinner()));
        Self { spinner, shown: None }
    }
}

impl StatusLine {
    /// Shows how things stand, unless that was done a moment ago.
    pub fn show(&mut self, status: &impl Display) {
        let gap = if self.spinner.is_hidden() { IN_A_LOG } else { ON_A_TERMINAL };
        let is_brief = self.spinner.is_hidden() && self.spinner.elapsed() < BRIEF;
        if is_brief || self.shown.is_some_and(|shown| shown.elapsed() < gap) {
            return;
        }
        self.shown = Some(Instant::now());
        if self.spinner.is_hidden() {
            remark!("{:>4}s {status}", self.spinner.elapsed().as_secs());
        } else {
            self.spinner.set_message(status.to_string());
        }
    }

    /// Prints a line that stays.
    pub fn say(&self, line: impl Display) {
        self.spinner.suspend(|| remark!("{line}"));
    }
}

impl Drop for StatusLine {
    fn drop(&mut self) {
        self.spinner.finish_and_clear();
    }
}

/// Does slow work on another thread, and shows meanwhile what it is.
pub async fn with_progress<T: Send + 'static>(
    what: &str,
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (mut work, mut status) = (tokio::task::spawn_blocking(work), StatusLine::default());
    loop {
        match tokio::time::timeout(ON_A_TERMINAL, &mut work).await {
            Ok(done) => return done?,
            Err(_) => status.show(&what),
        }
    }
}

/// The same for work that blocks this thread. It shows nothing of a brief wait, even on a terminal.
pub fn meanwhile<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (working, done) = channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let (mut status, mut wait) = (StatusLine::default(), BRIEF);
            while done.recv_timeout(wait) == Err(RecvTimeoutError::Timeout) {
                status.show(&what);
                wait = ON_A_TERMINAL;
            }
        });
        let _working = working;
        work()
    })
}
