//! What every command of the program shares: a party's folder, output and logs, and reading the ledger.

// They panic on a closed pipe or a full disk: see `output` in qm-home.
#![deny(clippy::print_stdout, clippy::print_stderr)]
#![allow(missing_docs, reason = "only the program uses this, and clap would show a command's comment as its help")]

pub mod card;
pub mod folder;
pub mod gauges;
pub mod observer;
pub mod older;
pub mod output;
pub mod predecessors;
pub mod reader;
pub mod resources;
pub mod service;
pub mod spool;
pub mod status_line;
pub mod stored;
pub mod unused_settings;
