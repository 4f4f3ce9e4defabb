//! The commands that run a node, a relay, a validator or an archive.

// They panic on a closed pipe or a full disk: see `output` in qm-home.
#![deny(clippy::print_stdout, clippy::print_stderr)]
#![allow(missing_docs, reason = "only the program uses this, and clap would show a command's comment as its help")]

pub mod archive;
pub mod server;
pub mod slack;
mod standby;
mod store;
pub mod watch;
