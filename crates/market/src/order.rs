//! What a trader asks for, and the book in which it is served.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Asset, BANDS, BOOKS_PER_ASSET, Holding, Lots, PRICE_BOUND, Price};

/// Always the trader's side of a trade.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    /// The trader pays cash for lots.
    Buy,
    /// The trader gives lots for cash.
    Sell,
}

impl Side {
    /// Both, in the order of [`Side::index`].
    pub const BOTH: [Self; 2] = [Self::Buy, Self::Sell];

    /// 0 for buying and 1 for selling.
    pub fn index(self) -> usize {
        self as usize
    }

    /// The price, negated for a seller, so that lower is better for the trader on either side.
    pub fn cost(self, price: Price) -> i64 {
        (1 - 2 * self as i64) * i64::from(price.0)
    }
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["buy", "sell"][self.index()])
    }
}

/// One asset, side and size band. Orders compete only within a book.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Book {
    /// What is traded.
    pub asset: Asset,
    /// The trader's side.
    pub side: Side,
    /// Below [`BANDS`].
    pub band: u8,
}

impl Book {
    /// `8 * asset + 4 * sells + band`.
    pub fn index(self) -> usize {
        BOOKS_PER_ASSET * self.asset.index() + BANDS * self.side.index() + usize::from(self.band)
    }

    /// The inverse of [`Book::index`].
    pub fn from_index(index: usize) -> Self {
        let asset = Asset((index / BOOKS_PER_ASSET) as u8);
        Self { asset, side: Side::BOTH[index / BANDS % 2], band: (index % BANDS) as u8 }
    }

    /// What the maker hands over when it fills an order in this book.
    pub fn maker_pays(self) -> Holding {
        match self.side {
            Side::Buy => Holding::Lots(self.asset),
            Side::Sell => Holding::Cash,
        }
    }
}

/// A request to trade. It fills whole in its slot, or not at all.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Order {
    /// What to trade.
    pub asset: Asset,
    /// Which way.
    pub side: Side,
    /// How much.
    pub size: Lots,
    /// The worst price that the trader accepts.
    pub limit: Price,
}

impl Order {
    /// What the trader must hold for the order to be funded.
    pub fn needs(&self) -> (Holding, u64) {
        match self.side {
            Side::Buy => (Holding::Cash, u64::from(self.size.0) * u64::from(self.limit.0)),
            Side::Sell => (Holding::Lots(self.asset), self.size.0.into()),
        }
    }
}

/// An order as it is sent for one slot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Request {
    /// What the trader asks for.
    pub order: Order,
    /// How many rungs of its book it accepts, from the best. A client sends [those within the limit](crate::Rungs::within).
    pub reach: u16,
}

opaque_debug!(Order, Request);

/// Why an order would come back `invalid`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    /// The venue does not list the asset.
    #[error("the asset must be a number below {assets}")]
    Asset {
        /// How many it lists.
        assets: u8,
    },
    /// The size is in no band.
    #[error("the size must be from 1 to {most} lots")]
    Size {
        /// The top of the last band.
        most: Lots,
    },
    /// The limit is too high to be a price.
    #[error("the limit must be below {PRICE_BOUND}")]
    Limit,
}
