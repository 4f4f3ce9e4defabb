//! The best public prices of a slot, as every client is sent them, whether or not it means to trade.
//!
//! The ledger works them out from the sealed rules, and names their hashes beside the slot's verdict, in a header that
//! each client checks anyway. They come in two halves, and a client's two relays each send another. So in a slot it
//! gets every asset, and no more than half of them from one relay. The halves change places in each slot, so one relay
//! is enough.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Asset, Slot, Top};
use qm_primitives::Digest;

/// One half of the assets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Half {
    /// Those with the lower numbers.
    #[default]
    First,
    /// The rest.
    Second,
}

impl Half {
    /// Both, in order.
    pub const BOTH: [Self; 2] = [Self::First, Self::Second];

    /// The half whose turn comes so many turns after this one's.
    pub fn after(self, turns: u64) -> Self {
        Self::BOTH[(self as usize + (turns % 2) as usize) % 2]
    }

    /// The numbers of its assets, on a venue that lists so many.
    pub fn of(self, assets: u8) -> Range<u8> {
        match self {
            Self::First => 0..assets.div_ceil(2),
            Self::Second => assets.div_ceil(2)..assets,
        }
    }
}

/// Half of one slot's best prices.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticker {
    /// The slot in which they were in force.
    pub slot: Slot,
    /// Which assets they are.
    pub half: Half,
    /// In order of asset.
    pub tops: Vec<Top>,
}

impl Ticker {
    /// Each of its assets, on a venue that lists so many.
    pub fn assets(&self, assets: u8) -> impl Iterator<Item = (Asset, Top)> {
        self.half.of(assets).map(Asset).zip(self.tops.iter().copied())
    }

    /// The hash that the ledger names.
    pub fn digest(&self) -> Digest {
        Digest::of("quillmark ticker", self)
    }
}
