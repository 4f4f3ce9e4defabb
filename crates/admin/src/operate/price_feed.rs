//! Brings a price feed's lines, from a file or from standard input. Each states its own time, so it does not matter when
//! or how it comes.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::sync::mpsc;

pub const LOOK_EVERY: Duration = Duration::from_millis(20);
const WAITING_READS: usize = 64;
/// As much as a pipe can hold. Of a file that has grown longer, only so much of the end is read.
const READ_BYTES: usize = 1 << 20;
/// A stream that has no line break in this many bytes is not waited for in silence.
const LONGEST_LINE: usize = 4096;

/// The lines that came together, each with its line break if it has one.
pub type Lines = Result<Vec<String>>;

pub fn read_lines(file: Option<PathBuf>) -> Result<mpsc::Receiver<Lines>> {
    file.as_deref().map(read_end).transpose()?;
    let (sender, lines) = mpsc::channel(WAITING_READS);
    let send = move |lines| sender.blocking_send(lines).ok();
    let read = move || match file {
        Some(file) => {
            let mut watch = Watch::default();
            loop {
                watch.look(&file).map_or(Some(()), &send)?;
                std::thread::sleep(LOOK_EVERY);
            }
        }
        None => follow(io::stdin(), send),
    };
    std::thread::Builder::new().name("prices".into()).spawn(read).context("cannot start a thread")?;
    Ok(lines)
}

fn split(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}

fn text(line: &[u8]) -> String {
    String::from_utf8_lossy(line).into()
}

/// Sends a stream's lines until it ends.
pub fn follow(mut input: impl Read, mut send: impl FnMut(Lines) -> Option<()>) -> Option<()> {
    let (mut bytes, mut unsent) = (vec![0; READ_BYTES], Vec::new());
    loop {
        match input.read(&mut bytes) {
            Ok(0) => return send(Ok(split(&unsent).map(text).collect())),
            Ok(count) => unsent.extend(&bytes[..count]),
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            Err(error) => return send(Err(anyhow!("cannot read standard input: {error}"))),
        }
        let whole = unsent.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        send(Ok(split(&unsent[..whole]).map(text).collect()))?;
        unsent.drain(..whole);
        if unsent.len() > LONGEST_LINE {
            send(Err(anyhow!("{LONGEST_LINE} bytes came with no line break, and were not signed")))?;
            // The rest of that line is no line of its own.
            unsent = b"# ".into();
        }
    }
}

/// The file's last lines.
fn read_end(file: &Path) -> Result<Vec<u8>> {
    let read = || {
        if !file.metadata()?.is_file() {
            return Err(io::Error::other("it is no plain file: give a pipe as standard input"));
        }
        let (mut opened, mut bytes) = (File::open(file)?, Vec::new());
        let skipped = opened.seek(SeekFrom::Start(opened.metadata()?.len().saturating_sub(READ_BYTES as u64)))?;
        opened.read_to_end(&mut bytes)?;
        let cut = split(&bytes).next().filter(|line| skipped > 0 && line.ends_with(b"\n")).map_or(0, <[u8]>::len);
        Ok(bytes.split_off(cut))
    };
    read().with_context(|| format!("cannot read {}", file.display()))
}

/// What has been seen of a file, which may be replaced, added to or changed in place.
#[derive(Default)]
pub struct Watch {
    last: Vec<u8>,
    is_unreadable: bool,
}

impl Watch {
    /// The lines that it did not have at the last look. So one that was dated in the future is not taken once its time comes.
    pub fn look(&mut self, file: &Path) -> Option<Lines> {
        let read = read_end(file);
        let was_unreadable = std::mem::replace(&mut self.is_unreadable, read.is_err());
        match read {
            Err(error) => (!was_unreadable).then_some(Err(error)),
            // A file that is written in place is empty for a moment.
            Ok(bytes) if bytes == self.last || bytes.is_empty() => None,
            Ok(bytes) => {
                // A price may go back to where it was within its feed's smallest unit of time, so equal lines are counted.
                let mut known = HashMap::<_, i32>::new();
                split(&self.last).for_each(|line| *known.entry(line).or_default() += 1);
                let is_new = |line: &_| known.get_mut(line).is_none_or(|left| std::mem::replace(left, *left - 1) <= 0);
                let new = split(&bytes).filter(is_new).map(text).collect();
                self.last = bytes;
                Some(Ok(new))
            }
        }
    }
}
