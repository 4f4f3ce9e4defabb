//! The custodian's rules for real money. Nothing here reads a disk, a clock or a socket.
//!
//! The custodian has three sources: the ledger, its own [`Books`], and its auditor's report. A [`Review`] holds them
//! together, and [`Review::may_pay`] is the one place that says whether money may go out. A withdrawal goes out on a
//! [voucher](Review::voucher). [`WindingUp`] lists what is left to pay when the venue is over.

mod books;
pub mod checked;
mod earlier;
mod fate;
mod naming;
mod reference;
mod review;
mod winding_up;

pub use books::{Acceptance, Books, BooksError, Numbers, is_for_vault, is_unnamed, new_keys};
pub use fate::{Fate, is_void, undecided};
pub use naming::{Clash, Deposits};
pub use reference::Reference;
pub use review::{Course, Hold, Item, Review, Told};
pub use winding_up::{Settlement, Sums, WindingUp};
