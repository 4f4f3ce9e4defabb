//! Spreads that makers choose to publish. They bind nobody, and no matching reads them.
//!
//! They go through the ledger, so every client is shown the same. A relay that could show one trader a price of its own would
//! learn who that is from the next order. And every client is sent them, so none shows by asking what it means to trade.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Asset, BOOKS_PER_ASSET, MakerId, Slot};
use qm_primitives::Statement;

use crate::Genesis;

/// A place on the ladder, if one is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Indicated(pub u8);

impl Indicated {
    /// It is the greatest, so the least of several is the best that any gives.
    pub const NONE: Self = Self(u8::MAX);

    /// The rung.
    pub fn rung(self) -> Option<u8> {
        (self != Self::NONE).then_some(self.0)
    }
}

/// What one maker says, in place of all that it has said before.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Indication {
    /// Its signer.
    pub maker: MakerId,
    /// When it says so.
    pub slot: Slot,
    /// One for each book, in the order of [`Book::index`](qm_market::Book::index).
    pub rungs: Vec<Indicated>,
}

impl Statement for Indication {
    const DOMAIN: &'static str = "quillmark indication";
}

/// The best that makers indicate for some assets. The pages take turns.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndicationPage {
    /// The next slot to be sealed when it was made.
    pub slot: Slot,
    /// The first of its assets.
    pub first: Asset,
    /// By asset and book.
    pub rungs: [[Indicated; BOOKS_PER_ASSET]; Self::ASSETS],
}

impl IndicationPage {
    /// How many assets it has room for.
    pub const ASSETS: usize = 8;
}

impl Genesis {
    /// A maker repeats its indication after so many slots, which is ten seconds or more.
    pub fn indication_period(&self) -> u64 {
        10_000_u32.div_ceil(self.terms.slot_ms.max(1)).max(8).into()
    }

    /// The ledger counts one for so many slots, and a client shows a page for as long.
    pub fn indication_life(&self) -> u64 {
        3 * self.indication_period()
    }
}
