//! Clients and relays together.
#![allow(clippy::unwrap_used, reason = "these are tests")]

mod bad_input;
mod hostile_relay;
mod privacy;
mod quotes;
mod recovery;
mod rig;
mod trading;
