//! What a daemon's callers send, and what they are shown: orders, rules, status and problems.

mod cancel;
mod indication;
mod listing;
mod numeral;
mod parent;
mod problem;
mod quoting;
mod response;
mod size;
mod spec;
mod ticket;
mod typed;
mod units;
mod views;

pub use cancel::*;
pub use indication::*;
pub use listing::{Listing, NOT_LISTED};
pub use numeral::{Numeral, check_typed_amount, check_typed_price, check_typed_size, read_whole};
pub use parent::*;
pub use problem::{Code, Problem};
pub use quoting::*;
pub use size::Size;
pub use spec::*;
pub use ticket::*;
pub use typed::*;
pub use units::Units;
pub use views::*;
