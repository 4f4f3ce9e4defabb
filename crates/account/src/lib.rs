//! What traders, makers and onlookers use, over the verified client.
//!
//! | to | use |
//! | --- | --- |
//! | trade for one account | [`Desk`], which every door shares |
//! | quote for one account | [`Maker`], and a [`RuleSet`] |
//! | offer either over HTTP and WebSocket | [`http`] |
//! | offer a desk over FIX 4.4 | [`fix`] |
//! | show the public ledger | [`Console`] |
//!
//! A daemon's client runs on a thread of its own, and sends the same at the same moments whatever the daemon is asked.
//! Everything that depends on an order happens on another thread, the [`Office`]'s.

mod brakes;
mod caller;
mod console;
mod desk;
pub mod fix;
pub mod health;
pub mod http;
mod indication;
mod line;
mod listing;
mod maker;
mod numeral;
mod office;
mod problem;
mod slot_log;
mod sockets;
pub mod standing;
mod store;
mod succession;
#[cfg(test)]
mod testing;
mod trades;
mod typed;
mod users;
mod views;

pub use console::Console;
pub use desk::{
    Blotter, Cancel, Cancellation, Desk, Limit, OrderRequest, OrderState, Proof, Reason, Selection, Ticket,
    write_unlimited,
};
pub use desk::{Leg, LegPreview, LegRequest, Parent, ParentRequest, ParentState, Preview};
pub use indication::{AssetQuotes, BandQuote, Quotes};
pub use listing::Listing;
pub use maker::{Activity, BandOffer, Cap, Inventory, Number, Offer, OnLapse, Reset, Scope, SidePrices, Spell};
pub use maker::{Fill, Maker, Quoter, Quoting, RuleCheck, RuleSet, RuleSpec, Shortfall, Sides, Standing};
pub use numeral::{Numeral, check_typed_amount, check_typed_price, read_whole};
pub use office::{Keeper, Office, Setup, SetupError};
pub use problem::{Code, Problem};
pub use store::StoreError;
pub use succession::{Earlier, Missed, MissedResult, SuccessionError, carry_records, check_records, take_in_missed};
pub use trades::{Trade, read_trades};
pub use typed::{read_if_present, read_toml, unless_absent};
pub use users::{Grant, Issued, Role, User, Users};
pub use views::*;
