//! FIX 4.4, as an acceptor in front of a trader's [`Desk`](crate::Desk).
//!
//! The [`Decoder`] finds messages in a stream, a [`Session`] numbers them, and a [`Request`] is what one asks of the
//! desk. None of those does any I/O. [`Acceptor`] drives them, and keeps a journal.
//!
//! **Why each report is delivered once.** The desk keeps what has become of an order, and the journal how much of that
//! the client has been told. A report is the difference between the two. It gets its sequence number in the same
//! transaction that records it as told, and only then goes on the wire. So whenever the daemon or the client stops,
//! a report either has one number, under which it can be asked for again, or has none, and is made after the next
//! Logon. An order is watched in the journal before the desk gets it, and its message counts as received only
//! afterwards. If that makes the client send it again, the desk knows it by its ClOrdID.

mod acceptor;
mod conversation;
mod journal;
mod reports;
mod request;
mod session;
mod tag;
#[cfg(test)]
mod tests;
mod wire;

pub use acceptor::{Acceptor, FixSettings};
pub use reports::Refusal;
pub use request::Request;
pub use session::{Logon, Numbers, Output, Sent, Session};
pub use wire::{Decoder, Flaw, Garbled, Message, timestamp};
