//! The commands that found, keep, audit and succeed a venue.

// They panic on a closed pipe or a full disk: see `output` in qm-home.
#![deny(clippy::print_stdout, clippy::print_stderr)]
#![allow(missing_docs, reason = "only the program uses this, and clap would show a command's comment as its help")]

pub mod audit;
#[cfg(test)]
mod damage;
pub mod operate;
pub mod succeed;
pub mod trace;
