//! The commands of traders and makers: their daemons, and what calls them.

// They panic on a closed pipe or a full disk: see `output` in qm-home.
#![deny(clippy::print_stdout, clippy::print_stderr)]
#![allow(missing_docs, reason = "only the program uses this, and clap would show a command's comment as its help")]

pub mod daemon;
mod lost_relays;
mod own_account;
pub mod pass;
mod rule_file;
pub mod trading;
