//! FIX 4.4, as an acceptor in front of a trader's [`Desk`](qm_desk::Desk).
//!
//! | part | job |
//! | --- | --- |
//! | `wire`, `text` | find messages in a stream |
//! | `session` | numbers them, and keeps the heartbeat |
//! | `dictionary` | holds them against the standard |
//! | `request`, `profile` | read what a client asks |
//! | `reports`, `amend`, `market`, `notes` | word the answers |
//! | `dealer`, `turn`, `denial`, `finds`, `blocks`, `mass_reports` | carry requests out at the desk, and work out which reports are due |
//! | `conversation` | joins those into turns, for one connection |
//! | `tables` | what they keep, in the desk's own records |
//! | `acceptor` | the only part with a socket or a clock |
//!
//! **Why no report is lost, and none contradicts another.** The desk keeps what has become of an order, and a session how
//! much of that its client has been told. A report is the difference between the two. A turn runs on the office's thread,
//! and all that it does is one transaction: the message counts as received, the order is taken or its ClOrdID is
//! rejected, and the reports get their numbers. Only then is a byte written. So whenever the daemon or the client stops,
//! and whatever copy of the records is put back, a report either has a number, under which it can be asked for again, or
//! has none, and is made after the next Logon.

mod acceptor;
mod amend;
mod blocks;
mod conversation;
mod dealer;
mod denial;
mod dictionary;
#[cfg(feature = "testing")]
pub mod engine;
mod finds;
mod format1;
mod lookout;
mod market;
mod mass_reports;
mod notes;
mod profile;
mod reports;
mod request;
mod session;
mod tables;
mod tag;
#[cfg(test)]
mod tests;
mod text;
mod turn;
mod wire;

pub use acceptor::Acceptor;
pub use conversation::FixSettings;

#[cfg(feature = "testing")]
pub use conversation::{Conversation, Next};
#[cfg(feature = "testing")]
pub use dealer::Visitor;
pub use format1::take_over_journal;
pub use profile::Profile;
pub use reports::Refusal;
pub use request::{Expiry, Request};
pub use session::{Logon, Numbers, Output, Sent, Session};
pub use wire::{Decoder, Flaw, Garbled, Message, timestamp};
