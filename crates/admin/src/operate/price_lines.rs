//! Reads a price feed. Whatever comes is either a whole line with a price, a blank or a comment, or is an error that says why.

use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use anyhow::{Context, Result, anyhow, bail, ensure};
use qm_gateway::Listing;
use qm_market::{Asset, Price};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FsWord, fstatfs};
use rustix::io::{Errno, ioctl_fionread};
use tokio::sync::mpsc;

use super::price_file::{Change, OLDEST, Version, Versions};
use super::unsigned::Moment;

pub const LOOK_EVERY: Duration = Duration::from_millis(20);
const WAITING_LINES: usize = 1024;
/// As much as a pipe can hold, so that one read leaves nothing behind.
const READ_BYTES: usize = 1 << 20;
/// A stream that has no line break in this many bytes is not waited for in silence.
const LONGEST_LINE: usize = 4096;
/// Linux's file system for pipes that have no name.
const PIPEFS_MAGIC: FsWord = 0x5049_5045;

/// A line with its line break, if it has one.
type Line = Result<String>;

/// A symbol and a price, as a feed or a spreadsheet writes two cells, and a line break. A line may be empty, name those two
/// columns, or end in a comment.
pub fn parse(listing: &Listing, line: &str) -> Result<Option<(Asset, Price)>> {
    let read = || {
        let text = line.trim_start_matches('\u{feff}').trim_end();
        let words = text.split(|it: char| it.is_whitespace() || ",;\"".contains(it)).filter(|word| !word.is_empty());
        let words = Vec::from_iter(words.take_while(|word| !word.starts_with('#')));
        let is_garbled = text.contains('\0') || words.iter().any(|word| word.contains(char::REPLACEMENT_CHARACTER));
        ensure!(!is_garbled, "it is not UTF-8 text: have the feed write UTF-8");
        ensure!(!text.contains('\r'), "a carriage return alone ends no line: have the feed write LF or CRLF");
        ensure!(words.is_empty() || line.ends_with('\n'), "it has no line break, so it may be only half written");
        match words[..] {
            [] => Ok(None),
            [symbol, price] if symbol.eq_ignore_ascii_case("symbol") && price.eq_ignore_ascii_case("price") => Ok(None),
            [_, ref parts @ ..] if parts.len() > 1 && parts.iter().all(|part| part.parse::<f64>().is_ok()) => {
                bail!("write a symbol and a price, with a point for its decimals, and no comma or space inside it")
            }
            [symbol, price] => {
                qm_gateway::check_typed_amount(price, listing.decimals)?;
                Ok(Some((listing.asset(symbol)?, listing.price(price)?)))
            }
            _ => bail!("write a symbol and a price on each line, such as \"{} 101.25\"", listing.symbol(Asset(0))),
        }
    };
    read().with_context(|| format!("{:?} was not signed", String::from_iter(line.trim_end().chars().take(80))))
}

/// Each line comes with the start of the look before the one that found it. It is no older than that, even if this
/// process was stopped in between. A file's lines come together, as a late one is signed at once.
pub fn read_lines(file: Option<PathBuf>) -> Result<mpsc::Receiver<(Vec<Line>, Moment)>> {
    file.as_deref().map(read_file).transpose()?;
    let (sender, lines) = mpsc::channel(WAITING_LINES);
    let send = move |lines, read| sender.blocking_send((lines, read)).ok();
    let read = move || match file {
        Some(file) => watch(&file, send),
        None => follow(io::stdin(), |line, read| send(vec![line], read)),
    };
    std::thread::Builder::new().name("prices".into()).spawn(read).context("cannot start a thread")?;
    Ok(lines)
}

fn read_file(file: &Path) -> Result<Vec<u8>> {
    fs::read(file).with_context(|| format!("cannot read {}", file.display()))
}

fn lines(bytes: &[u8]) -> impl Iterator<Item = Line> {
    bytes.split_inclusive(|&byte| byte == b'\n').map(|line| Ok(String::from_utf8_lossy(line).into()))
}

/// The most that what waits in this input at the start can have waited. It may be a dead feed's.
fn waited(input: impl AsFd) -> Option<Duration> {
    let found = fs::File::from(input.as_fd().try_clone_to_owned().ok()?).metadata().ok()?;
    if !found.file_type().is_fifo() || ioctl_fionread(&input).ok()? == 0 {
        return None;
    }
    // A pipe with no name has the time of its making, or on some kernels of its last read, which left it empty.
    let is_unnamed = fstatfs(&input).is_ok_and(|system| system.f_type == PIPEFS_MAGIC);
    let age = found.accessed().ok().filter(|_| is_unnamed).and_then(|time| time.elapsed().ok());
    Some(age.unwrap_or(Duration::MAX))
}

/// Sends a stream's lines until it ends. A line is as old as its first byte.
fn follow(input: impl AsFd, send: impl Fn(Line, Moment) -> Option<()>) -> Option<()> {
    let patience = Timespec::try_from(LOOK_EVERY).ok()?;
    let (mut bytes, mut unsent, mut looked) = (vec![0; READ_BYTES], Vec::new(), Moment::now());
    match waited(&input) {
        None => {}
        Some(age) if age <= OLDEST => looked = looked.earlier_by(age),
        Some(_) => {
            let count = rustix::io::read(&input, &mut bytes[..]).unwrap_or(0);
            send(Err(anyhow!("what the pipe held at the start may be old, so it was not signed")), looked)?;
            unsent.extend(if bytes[..count].ends_with(b"\n") { "" } else { "# " }.bytes());
        }
    }
    let mut begun = looked;
    loop {
        let look = Moment::now();
        if unsent.is_empty() {
            begun = looked;
        }
        let ready = poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&patience));
        let read = ready.and_then(|ready| (ready > 0).then(|| rustix::io::read(&input, &mut bytes[..])).transpose());
        match read {
            Ok(None) => {}
            Ok(Some(0)) => return lines(&unsent).try_for_each(|line| send(line, begun)),
            Ok(Some(count)) => {
                unsent.extend(&bytes[..count]);
                let whole = unsent.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
                lines(&unsent[..whole]).try_for_each(|line| send(line, std::mem::replace(&mut begun, looked)))?;
                unsent.drain(..whole);
                if unsent.len() > LONGEST_LINE {
                    send(Err(anyhow!("{LONGEST_LINE} bytes came with no line break, and were not signed")), begun)?;
                    // The rest of that line is no line of its own.
                    unsent = b"# ".into();
                }
            }
            Err(Errno::INTR) => continue,
            Err(error) => return send(Err(anyhow!("cannot read standard input: {error}")), looked),
        }
        looked = look;
    }
}

/// Sends the file's lines each time that it is written. What it held at the start is of unknown age, and is skipped.
fn watch(file: &Path, send: impl Fn(Vec<Line>, Moment) -> Option<()>) -> Option<()> {
    let (mut looked, mut versions) = (Moment::now(), Versions::default());
    versions.see(Version::of(file), SystemTime::now());
    loop {
        std::thread::sleep(LOOK_EVERY);
        let (mut before, now, version) = (looked, Moment::now(), Version::of(file));
        // What was written while it was out of reach may be as old as the last look that found it.
        if version.is_some() {
            looked = now;
        }
        let read = match versions.see(version, SystemTime::now()) {
            Change::None => continue,
            Change::Written(delay) => {
                before = before.earlier_by(delay);
                read_file(file)
            }
            Change::Late(delay) => Err(anyhow!(
                "{} came {} s after its own time, so it was not signed: check the feed, and its clock",
                file.display(),
                delay.as_secs()
            )),
            Change::Gone => Err(anyhow!("cannot read {}: it is out of reach", file.display())),
            Change::PutBack => Err(anyhow!("{} is no newer than it has been, so it was not signed", file.display())),
        };
        match read {
            Ok(bytes) => send(lines(&bytes).collect(), before)?,
            Err(error) => send(vec![Err(error)], before)?,
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_market::Limits;

    use super::*;

    #[test]
    fn a_price_whose_point_may_mark_thousands_is_not_signed() {
        let listing = Listing::of(&qm_ledger::testing::Stage::new(|_| {}).venue.genesis);
        let read = |price| parse(&listing, &format!("{} {price}\n", listing.symbol(Asset(0))));
        assert!(format!("{:#}", read("1.250").unwrap_err()).contains("may mark thousands"));
        assert_eq!(read("1.2500").unwrap(), Some((Asset(0), Price(125))));
    }

    #[test]
    fn a_line_that_waited_in_the_pipe_is_dated_before_it_was_written() {
        let (input, feed) = std::io::pipe().unwrap();
        let (feed, dates) = (std::cell::RefCell::new(Some(feed)), std::cell::RefCell::new(Vec::new()));
        let write = |feed: &mut std::io::PipeWriter, text| std::io::Write::write_all(feed, text).unwrap();
        write(feed.borrow_mut().as_mut().unwrap(), &b"first\nsec"[..]);
        let written = std::cell::Cell::new(None);
        follow(input, |line, read| {
            // The feed writes its last line and ends, while the reader is held up.
            if let Some(mut feed) = feed.take() {
                written.set(Some(Moment::now().time));
                write(&mut feed, b"ond");
                std::thread::sleep(5 * LOOK_EVERY);
                write(&mut feed, b"\n");
            }
            dates.borrow_mut().push((line.unwrap(), Some(read.time) <= written.get()));
            Some(())
        });
        assert_eq!(dates.take()[..2], [("first\n".into(), true), ("second\n".into(), true)]);
    }

    #[test]
    fn what_a_named_pipe_held_at_the_start_is_not_signed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("feed");
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let pipe = fs::File::options().read(true).write(true).open(path).unwrap();
        let write = |text| io::Write::write_all(&mut &pipe, text).unwrap();
        write(&b"ACME 1\nACME 2"[..]);
        let first = std::cell::RefCell::new(None);
        follow(&pipe, |line, _| {
            write(b"0\nACME 3\n");
            *first.borrow_mut() = line.ok().filter(|line| !line.starts_with('#'));
            first.borrow().is_none().then_some(())
        });
        assert_eq!(first.take().unwrap(), "ACME 3\n");
    }

    /// The first price of a feed whose unnamed pipe is so old, and has a line waiting. The feed answers an error with another.
    fn first_from_a_pipe(age: Duration) -> (String, Moment) {
        let (input, feed) = io::pipe().unwrap();
        let (feed, made) = (fs::File::from(std::os::fd::OwnedFd::from(feed)), SystemTime::now() - age);
        let write = |text: &str| io::Write::write_all(&mut &feed, text.as_bytes()).unwrap();
        write("ACME 1\n");
        feed.set_times(fs::FileTimes::new().set_accessed(made).set_modified(made)).unwrap();
        let first = std::cell::Cell::new(None);
        follow(input, |line, read| {
            let Ok(line) = line else {
                write("ACME 2\n");
                return Some(());
            };
            first.set(Some((line, read)));
            None
        });
        first.take().unwrap()
    }

    #[test]
    fn what_an_unnamed_pipe_held_at_the_start_is_as_old_as_the_pipe() {
        assert_eq!(first_from_a_pipe(Duration::from_secs(20)).0, "ACME 2\n", "an old price is signed");
        let (line, read) = first_from_a_pipe(Duration::from_secs(1));
        assert_eq!(line, "ACME 1\n");
        assert!(Moment::now().time.since(read.time) >= Duration::from_secs(1), "it looks newer than it may be");
    }

    /// The feed hangs in the middle of a line, and dies long after.
    #[test]
    fn a_line_is_as_old_as_its_first_byte() {
        let (input, mut feed) = std::io::pipe().unwrap();
        std::io::Write::write_all(&mut feed, b"first\nlast").unwrap();
        let (feed, dates) = (std::cell::RefCell::new(Some(feed)), std::cell::RefCell::new(Vec::new()));
        follow(input, |_, read| {
            if let Some(feed) = feed.take() {
                std::thread::spawn(move || (std::thread::sleep(10 * LOOK_EVERY), drop(feed)));
            }
            dates.borrow_mut().push(read.time);
            Some(())
        });
        assert!(matches!(dates.take()[..], [first, last] if first == last));
    }

    /// What becomes of all that a feed writes before it ends: each price, and each error.
    fn outcomes(feed: &[u8]) -> Vec<Result<u32, String>> {
        let listing = Listing {
            ladder: qm_market::Ladder::usual(2),
            symbols: vec!["ACME".into()],
            decimals: 2,
            limits: Limits { assets: 1, ..Limits::default() },
        };
        let ((input, mut output), all) = (io::pipe().unwrap(), std::cell::RefCell::new(Vec::new()));
        io::Write::write_all(&mut output, feed).unwrap();
        drop(output);
        follow(input, |line, _| {
            let read = line.and_then(|line| parse(&listing, &line)).transpose();
            all.borrow_mut().extend(read.map(|it| it.map(|(_, price)| price.0).map_err(|why| format!("{why:#}"))));
            Some(())
        });
        all.take()
    }

    #[test]
    fn a_line_is_a_symbol_and_a_price_however_it_was_saved() {
        let feeds: [&[u8]; _] = [
            b"ACME 101.25\n",
            b"\"Symbol\",\"Price\"\r\n\"ACME\",\"101.25\"\r\n",
            b"ACME;101.2500;;\n;;;\n",
            b"ACME\xc2\xa0101.25\n",
            b"ACME,101.25\r\n\r\n",
            b"  ACME\t101.25 # noon\n# nothing",
            b"\xef\xbb\xbfACME 101.25\n",
            b"# Z\xfcrich\nACME 101.25 # caf\xe9\n",
        ];
        feeds.into_iter().for_each(|feed| assert_eq!(outcomes(feed), [Ok(10_125)], "{}", feed.escape_ascii()));
    }

    #[test]
    fn an_unfinished_or_unreadable_line_is_no_price_and_says_what_is_wrong() {
        let utf16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        let feeds: [(&[u8], _); _] = [
            (b"ACME 10", "half written"),
            (b"ACME 101.25\r", "half written"),
            (b"ACME 1,012.50\n", "a symbol and a price"),
            (b"ACME;101,25\n", "a point for its decimals"),
            (b"ACME,\"1,012\"\n", "no comma"),
            (b"ACME,1.0125E+02\n", "plain decimal"),
            (b"AMCE 1\n", "use one of ACME"),
            (b"ACME 1.234\n", "at most 2"),
            (b"ACME\xa0101.25\n", "UTF-8"),
            (&utf16("\u{feff}ACME 101.25\r\n"), "UTF-8"),
            (&utf16("# prices\nACME 101.25\n"), "UTF-8"),
            (b"# prices\rACME 101.25\r", "carriage return"),
            (&b"ACME 101.25\r".repeat(400), "no line break"),
        ];
        for (feed, advice) in feeds {
            let all = outcomes(feed);
            let are_advised = all.iter().all(|it| it.as_ref().is_err_and(|why| why.contains(advice)));
            assert!(are_advised && !all.is_empty(), "{}: {all:?}", feed.escape_ascii());
        }
    }

    #[test]
    fn a_file_that_is_not_utf8_or_has_gone_is_not_passed_over() {
        let folder = tempfile::tempdir().unwrap();
        let (file, draft) = (folder.path().join("prices"), folder.path().join("draft"));
        fs::write(&file, "").unwrap();
        let mut lines = read_lines(Some(file.clone())).unwrap();
        // What the file holds at the watcher's first look is skipped.
        while lines.is_empty() {
            fs::write(&draft, b"ACME 1 # caf\xe9\nBOLT 2\n").and_then(|()| fs::rename(&draft, &file)).unwrap();
            std::thread::sleep(LOOK_EVERY);
        }
        let [first, second] = &lines.blocking_recv().unwrap().0[..] else { panic!("a signing could split the file") };
        assert!(first.as_ref().unwrap().starts_with("ACME 1 #") && second.is_ok());
        fs::remove_file(&file).unwrap();
        let error =
            std::iter::from_fn(|| lines.blocking_recv()).flat_map(|(lines, _)| lines).find_map(Result::err).unwrap();
        assert!(error.to_string().contains("cannot read"));
    }
}
