//! What things are counted in, and how large the counts may be.

/// The most assets that a venue can list.
pub const MAX_ASSETS: usize = 128;
/// The number of size bands.
pub const BANDS: usize = 4;
/// Two sides of [`BANDS`] books each.
pub const BOOKS_PER_ASSET: usize = 2 * BANDS;
/// The largest size of an order, whatever the bands are.
pub const MAX_SIZE: u32 = 65_535;
/// The most orders that any ladder lets one quote take in one slot.
pub const MAX_FILLS: u8 = 31;
/// Prices are below this.
pub const PRICE_BOUND: u32 = 1 << 26;
/// The venue's total of each asset stays below this, so no hidden balance can overflow.
pub const LOTS_BOUND: u64 = 1 << 28;
/// The venue's total of cash stays below this.
pub const CASH_BOUND: u64 = 1 << 56;

/// A number that cannot be mixed up with a number of another kind. It is shown and encoded as the bare number.
macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $int);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}
pub(crate) use number;

number! {
    /// One period of trading, counted from 0.
    Slot(u64)
}
number! {
    /// Something that is traded for cash, counted from 0.
    Asset(u8)
}
number! {
    /// A quantity of an asset.
    Lots(u32)
}
number! {
    /// Cash units for one lot.
    Price(u32)
}

impl Slot {
    /// The slot after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Asset {
    /// Its place in a list of assets.
    pub fn index(self) -> usize {
        self.0.into()
    }
}
