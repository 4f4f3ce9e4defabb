//! The library that traders and makers use. It trusts only the genesis file.
//!
//! A [`Client`] is a [`Core`](qm_protocol::Core) that holds one account or thousands, and has links to two relays. It
//! takes [`Command`]s and gives [`Report`]s. In each slot:
//!
//! | when | what | where |
//! | --- | --- | --- |
//! | three quarters of a slot before it sends | drafts cover for every trader, and makes the pads | `outbox` |
//! | whenever an order comes | overwrites that trader's cover | `outbox` |
//! | a fiftieth of a slot before it sends | freezes the packets, with their pads and tags | `sending` |
//! | its lead before the close | sends, and then has a worker reserve the next slots | `sending`, `lead`, `journal` |
//! | as the relays answer | checks receipts, paths, the certificate and the nonces | `hearing`, `inbox` |
//! | once it has them all | unmasks every account's outcome | `reading` |
//! | once receipts or a result hold a packet of this life's | lets orders and quotes into its packets | `clearance` |
//! | once it has also read the ledger's last words | ends its packets with those, or with its embedder's | `last_word`, `tails` |
//! | if a slot holds another life's packet | keeps them out again | `fence` |
//! | once the slot is proved | checks every account's fingerprint | `settling` |
//! | if its first relay fails it | has the others send it the slot too, while its path has room | `standby`, `path` |
//! | if no relay has a slot | asks an archive for it | `recall`, `gaps` |
//! | if a node's receipts disagree | brings them to the ledger | `witness` |
//!
//! Only the second line depends on an order, and it touches no link and no disk. What is sent, and when, follows from
//! the clock and from what is public. A maker's packet is made in `quoting`, and goes at the same moment.
//! `docs/client.md` has the rest.

mod api;
mod clearance;
mod client;
mod feed;
mod fence;
mod gaps;
mod hearing;
mod hindsight;
mod inbox;
mod indicating;
mod journal;
mod keys;
mod last_word;
mod lately;
mod lead;
mod lead_in;
mod moving;
mod outbox;
mod pacing;
mod path;
mod quoting;
mod reading;
mod recall;
mod reckoning;
mod retiring;
mod returning;
mod sending;
mod settling;
mod standby;
mod tails;
mod tally;
mod timetable;
mod veto;
mod witness;
mod words;

pub use api::*;
pub use client::{Client, Config, SetupError};
pub use feed::Feed;
pub use gaps::Gaps;
pub use journal::JournalWork;
pub use keys::KeyWork;
pub use lead_in::PERIOD_SLOTS;
pub use qm_matching::Cleared;
pub use recall::RecallWork;
pub use tally::Tally;
pub use timetable::Timetable;
pub use veto::Veto;

type Out = Vec<qm_protocol::Action<Note>>;
