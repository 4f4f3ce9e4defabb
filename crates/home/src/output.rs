//! How a command's results and failures reach a person, or a script.
//!
//! `println!` panics on a closed pipe or a full disk, so a lint keeps it out of the program. In its place:
//!
//! | for | use | if it cannot be written |
//! | --- | --- | --- |
//! | what the command is run to get, such as a table or a signature | [`print`], [`print_beside`] | the command fails |
//! | word of what has been done, such as a deposit | [`tell!`] | it goes to stderr. A failure would invite a repeat |
//! | progress, advice and warnings, on stderr | [`remark!`] | it is lost |

use std::io::{self, Write};

use qm_api::Problem;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde_json::{Value, json};

/// Prints a result. A reader such as `head` may leave before the end, which is no failure.
pub fn print(text: &str) -> io::Result<()> {
    write(io::stdout(), text)
}

/// The same for one that is too long to be held in memory.
pub fn print_from(mut text: impl io::Read) -> io::Result<()> {
    let mut out = io::stdout().lock();
    unless_unread(io::copy(&mut text, &mut out).and_then(|_| out.flush()))
}

/// The same on stderr, for a second result that must stay out of the first.
pub fn print_beside(text: &str) -> io::Result<()> {
    write(io::stderr(), text)
}

fn write(mut out: impl Write, text: &str) -> io::Result<()> {
    unless_unread(out.write_all(text.as_bytes()).and_then(|()| out.flush()))
}

fn unless_unread(printed: io::Result<()>) -> io::Result<()> {
    printed.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}

/// Prints word of what has been done. The exit code stays that of the deed.
pub fn print_done(text: &str) {
    if let Err(error) = print(text) {
        say(&format!("cannot print this ({error}): {}", text.trim_end()));
    }
}

/// Whether stdout is a pipe, a socket or a terminal whose reader has gone.
pub fn is_unread() -> bool {
    let stdout = io::stdout();
    poll(&mut [PollFd::new(&stdout, PollFlags::empty())], Some(&Timespec::default())).is_ok_and(|failed| failed > 0)
}

/// [`print_done`], with the arguments of `println!`.
#[macro_export]
macro_rules! tell {
    ($($words:tt)*) => { $crate::output::print_done(&(format!($($words)*) + "\n")) };
}

/// [`say`], with the arguments of `eprintln!`.
#[macro_export]
macro_rules! remark {
    ($($words:tt)*) => { $crate::output::say(&format!($($words)*)) };
}

pub use {remark, tell};

/// Says on stderr why a command failed. In JSON that has the shape of a daemon's errors, and its code if it gave one.
pub fn fail(error: &anyhow::Error, in_json: bool) {
    let code = error.downcast_ref::<Problem>().map_or(json!("failed"), |problem| json!(problem.code));
    say(&if in_json { as_json(code, &format!("{error:#}")) } else { format!("error: {error:#}") });
}

/// The same for a command line that could not be read.
pub fn fail_usage_in_json(error: &clap::Error) {
    say(&as_json(json!("usage"), error.to_string().trim_start_matches("error: ").trim_end()));
}

fn as_json(code: Value, message: &str) -> String {
    json!({ "error": code, "message": message }).to_string()
}

/// Writes a line on stderr.
pub fn say(line: &str) {
    // The log may be on the very disk that is full.
    _ = crate::service::stderr().write_all(format!("{line}\n").as_bytes());
}
