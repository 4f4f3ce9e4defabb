//! What traders and makers are told after a slot.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Book, Holding, Lots, Price};

/// What became of an order. All but `Filled` are a no-quote with its reason, and then nothing has happened.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// The packet held no order.
    Cover,
    /// It traded and was settled.
    Filled,
    /// No live quote within the limit was left.
    NoQuote,
    /// The balance did not cover it.
    Unfunded,
    /// The words did not decode to an order.
    Invalid,
    /// It found no lane, and can be sent again.
    Busy,
    /// The packet was not in the sealed slot.
    Missed,
    /// The ledger refused the whole slot.
    Refused,
}

impl Status {
    /// Every status, in the order of their discriminants.
    pub const ALL: [Self; 8] = [
        Self::Cover,
        Self::Filled,
        Self::NoQuote,
        Self::Unfunded,
        Self::Invalid,
        Self::Busy,
        Self::Missed,
        Self::Refused,
    ];

    /// The name that records and interfaces use.
    pub fn name(self) -> &'static str {
        ["cover", "filled", "no_quote", "unfunded", "invalid", "busy", "missed", "refused"][self as usize]
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

opaque_debug!(Fill, Outcome, ReportLine, Report);

/// How an order traded. A trader is not told the maker.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Fill {
    /// For each lot.
    pub price: Price,
}

/// A trader's answer for one slot.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Outcome {
    /// What became of its order.
    pub status: Status,
    /// Present just if the status is [`Status::Filled`].
    pub fill: Option<Fill>,
}

impl Outcome {
    /// An order that traded.
    pub fn filled(price: Price) -> Self {
        Self { status: Status::Filled, fill: Some(Fill { price }) }
    }

    /// Any other outcome.
    pub fn unfilled(status: Status) -> Self {
        Self { status, fill: None }
    }
}

/// What one of a maker's quotes traded in one slot, at the quote's price.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ReportLine {
    /// The quote's book.
    pub book: Book,
    /// How many orders it took.
    pub fills: u8,
    /// Their total size.
    pub lots: Lots,
}

/// A maker's answer for one slot. It never says who traded.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Report {
    /// The quotes that traded, in the order of their books.
    pub lines: Vec<ReportLine>,
    /// The holdings that did not cover the maker's worst case, in their order.
    pub short: Vec<Holding>,
}

impl Report {
    /// Whether the maker's quote in a book, if it had one, was live.
    pub fn was_live(&self, book: Book) -> bool {
        !self.short.contains(&book.maker_pays())
    }
}
