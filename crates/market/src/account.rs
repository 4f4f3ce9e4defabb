//! Who holds what, and how it enters and leaves the venue.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::units::number;
use crate::{Asset, CASH_BOUND, LOTS_BOUND};

number! {
    /// A trader, counted from 0 in the order of admission.
    TraderId(u32)
}
number! {
    /// A market maker, counted from 0 in the order of admission.
    MakerId(u16)
}

/// An owner of balances.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Account {
    /// One who sends orders.
    Trader(TraderId),
    /// One who quotes.
    Maker(MakerId),
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Trader(trader) => write!(f, "trader {trader}"),
            Self::Maker(maker) => write!(f, "maker {maker}"),
        }
    }
}

/// One of an account's balances.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Holding {
    /// The venue's one currency.
    Cash,
    /// Lots of an asset.
    Lots(Asset),
}

impl Holding {
    /// Cash, and then each of the first `assets` assets.
    pub fn all(assets: u8) -> impl Iterator<Item = Self> {
        std::iter::once(Self::Cash).chain((0..assets).map(|asset| Self::Lots(Asset(asset))))
    }

    /// The venue's total of this holding must stay below this.
    pub fn bound(self) -> u64 {
        match self {
            Self::Cash => CASH_BOUND,
            Self::Lots(_) => LOTS_BOUND,
        }
    }
}

impl fmt::Display for Holding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cash => f.write_str("cash"),
            Self::Lots(asset) => write!(f, "asset {asset}"),
        }
    }
}

/// Which way a transfer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Into the venue. It always takes effect.
    Deposit,
    /// Out of the venue. It takes effect only if the hidden balance covers it.
    Withdrawal,
}

/// A public movement of cash or lots into or out of an account.
///
/// A slot's transfers take effect at its start, before quotes are found live and orders funded. They are checked side
/// by side, so no two in one slot may [clash](Transfer::clashes_with).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Transfer {
    /// Whose balance moves.
    pub account: Account,
    /// Which of its balances.
    pub holding: Holding,
    /// Below [`Holding::bound`].
    pub amount: u64,
    /// In or out.
    pub direction: Direction,
}

impl Transfer {
    /// Whether the two move the same balance, and so must go in different slots.
    pub fn clashes_with(&self, other: &Self) -> bool {
        (self.account, self.holding) == (other.account, other.holding)
    }
}
