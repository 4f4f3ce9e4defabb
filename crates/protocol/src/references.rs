//! A slot's reference prices, which the ledger fixes before makers choose their quotes.
//!
//! A sealed quote is a rung of a ladder that stands on the reference. If the reference could still move once the packet
//! had gone, a wrong one would move the maker's prices with it. So it cannot: the ledger announces a slot's references
//! [`ANNOUNCED_AHEAD`] seals before its own, and a client puts quotes in a packet only once it has that certificate.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Asset, ReferencePrices, Slot};

/// A slot's references are fixed when the slot this many before it is sealed, or is half a slot late. Makers send half
/// a slot before the close, so they go without only if the ledger stalls for over a slot.
pub const ANNOUNCED_AHEAD: u64 = 2;
/// A reference that is more slots old than this is shown to nobody as the market's price, though the venue may trade on it.
pub const CURRENT_SLOTS: u32 = 10;

/// The references that a slot will be matched on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announced {
    /// The slot.
    pub slot: Slot,
    /// Where each asset's ladder will stand.
    pub prices: ReferencePrices,
    /// By asset, how many slots before this one is the slot that the price source signed that price for.
    pub ages: Vec<u32>,
}

impl Announced {
    /// Whether an asset's reference is older than [`CURRENT_SLOTS`].
    pub fn is_old(&self, asset: Asset) -> bool {
        self.ages.get(asset.index()).is_some_and(|&age| age > CURRENT_SLOTS)
    }

    /// Whether any is. A verdict gives no ages, so traders are then sent the announcement too.
    pub fn has_old(&self) -> bool {
        self.ages.iter().any(|&age| age > CURRENT_SLOTS)
    }
}
