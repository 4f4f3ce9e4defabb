//! What traders, makers and onlookers use, over the verified client.
//!
//! | to | use |
//! | --- | --- |
//! | trade for one account | [`Desk`], which every door shares |
//!
//! A daemon's client runs on a thread of its own, and sends the same at the same moments whatever the daemon is asked.
//! Everything that depends on an order happens on another thread, the [`Office`]'s.

mod desk;
mod line;
mod listing;
mod office;
mod problem;
mod store;
mod views;

pub use desk::{Blotter, Desk, OrderRequest, OrderState, Proof, Reason, Ticket};
pub use listing::Listing;
pub use office::{Keeper, Office, Setup, SetupError};
pub use problem::{Code, Problem};
pub use store::StoreError;
pub use views::*;
