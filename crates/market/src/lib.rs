//! The market without its secrecy: orders, rules, outcomes, and a plain matcher that the circuit is held to.
//!
//! `docs/market.md` states the rules in words, and [`plain`] states them in code.

mod account;
mod board;
mod order;
mod outcome;
pub mod plain;
mod rule;
mod units;

pub use account::{Account, Balances, Direction, Holding, MakerId, TraderId, Transfer};
pub use board::{Board, Quote};
pub use order::{Book, Order, OrderError, Side};
pub use outcome::{Fill, Outcome, Report, ReportLine, Status};
pub use rule::{Limits, LimitsError, Rule, RuleError, Terms};
pub use units::{Asset, Lots, Price, Slot};
pub use units::{BANDS, BOOKS_PER_ASSET, CASH_BOUND, LOTS_BOUND, MAX_ASSETS, MAX_FILLS, MAX_SIZE, PRICE_BOUND};
