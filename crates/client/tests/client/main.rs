//! Clients and relays together.
#![allow(clippy::unwrap_used, reason = "these are tests")]

mod alarms;
mod archives;
mod bad_input;
mod clocks;
mod history;
mod hostile_relay;
mod indications;
mod last_words;
mod lead;
mod making;
mod measures;
mod moving;
mod narrow;
mod pads;
mod privacy;
mod recovery;
mod replays;
mod rig;
mod sending;
mod short_slots;
mod standby;
mod trading;
mod writes;
