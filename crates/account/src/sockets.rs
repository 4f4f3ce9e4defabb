//! Keeps callers from using up the process's open files, which its records and its links need too.

use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};

/// For the daemon itself, and for the connections that may only bring a brake.
const KEPT_FILES: u64 = 192;

/// Whether a socket that has just been accepted leaves too few to be kept. A new file gets the lowest free number, so at
/// least that many are open.
pub fn is_one_too_many(socket: &impl AsRawFd) -> bool {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    socket.as_raw_fd() as u64 >= limit - KEPT_FILES.min(limit / 2)
}
