//! What a trader's daemon and a maker's have in common, over the verified client.
//!
//! | part | job |
//! | --- | --- |
//! | [`Office`] | the thread that keeps the records, for a [`Keeper`]: a desk's or a maker's |
//! | [`line`](mod@line) | what is known of the venue, and what is waiting to go out |
//! | [`mark`] | how far the records go |
//! | [`brakes`] | halts, cancels and pulls, which go round the disk |
//! | [`doors`] | which calls may be older than a brake |
//! | [`Users`], [`Token`] | who may call |
//!
//! A daemon's client runs on a thread of its own, and sends the same at the same moments whatever the daemon is asked.
//! Everything that depends on an order happens on the office's.
#![allow(missing_docs, reason = "only the daemons' own crates use its parts")]

pub mod brakes;
pub mod caller;
pub mod doors;
pub mod editions;
pub mod label;
pub mod line;
pub mod listings;
pub mod mark;
pub mod office;
pub mod slot_log;
pub mod sockets;
pub mod standing;
#[cfg(feature = "testing")]
pub mod testing;
mod token;
pub mod trades;
pub mod users;

pub use office::{Keeper, Office, Setup, SetupError};
pub use token::Token;
#[cfg(feature = "testing")]
pub use trades::read_trades;
pub use trades::{Trade, give_trades};
pub use users::{Grant, Issued, Role, User, Users};
