//! A slot's reference prices, which the ledger fixes before makers choose their quotes.
//!
//! A sealed quote is a rung of a ladder that stands on the reference. If the reference could still move once the packet
//! had gone, a wrong one would move the maker's prices with it. So it cannot: the ledger announces a slot's references
//! [`ANNOUNCED_AHEAD`] seals before its own, and a client puts quotes in a packet only once it has that certificate.
//!
//! A trader knows them too. It puts an order in a packet only once it has the verdict or the seal of the slot that many before,
//! and the header of either repeats the announcement. No price is certified without its age, so no relay can part the two.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Asset, MAX_ASSETS, PRICE_BOUND, Price, ReferencePrices, Slot};

use crate::Turn;

/// A slot's references are fixed when the slot this many before it is sealed, or is half a slot late. Makers send half
/// a slot before the close, so they go without only if the ledger stalls for over a slot.
pub const ANNOUNCED_AHEAD: u64 = 2;
/// A reference that is more slots old than this is shown to nobody as the market's price, though the venue may trade on it.
pub const CURRENT_SLOTS: u32 = 10;

/// A price leaves room in its four bytes for any age below this one. This one says that the age follows, in four more.
const LONG_AGE: u32 = u32::MAX / PRICE_BOUND;

/// The references that a slot is matched on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announced {
    /// The slot.
    pub slot: Slot,
    /// Where each asset's ladder stands.
    pub prices: ReferencePrices,
    /// For each asset, how many slots before this one its price was seen.
    pub ages: Vec<u32>,
    /// Whether the slot trades at all.
    pub turn: Turn,
}

impl Announced {
    /// The references, less those that are older than [`CURRENT_SLOTS`].
    pub fn current(&self) -> ReferencePrices {
        self.by_asset().map(|(price, age)| price.filter(|_| age <= CURRENT_SLOTS)).collect()
    }

    fn by_asset(&self) -> impl Iterator<Item = (Option<Price>, u32)> {
        (0..=u8::MAX).zip(&self.ages).map(|(asset, &age)| (self.prices.get(Asset(asset)), age))
    }
}

/// Every client is sent two in each slot.
impl BorshSerialize for Announced {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.slot, self.turn, self.ages.len() as u16).serialize(writer)?;
        for (price, age) in self.by_asset() {
            (age.min(LONG_AGE) * PRICE_BOUND + price.unwrap_or_default().0).serialize(writer)?;
            if age >= LONG_AGE {
                (age - LONG_AGE).serialize(writer)?;
            }
        }
        Ok(())
    }
}

impl BorshDeserialize for Announced {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (slot, turn, assets) = <(Slot, Turn, u16)>::deserialize_reader(reader)?;
        if usize::from(assets) > MAX_ASSETS {
            return Err(io::Error::other("there are too many references"));
        }
        let read_one = |_| {
            let packed = u32::deserialize_reader(reader)?;
            let more = if packed / PRICE_BOUND == LONG_AGE { u32::deserialize_reader(reader)? } else { 0 };
            let age = more.checked_add(packed / PRICE_BOUND).ok_or_else(|| io::Error::other("an age is too great"))?;
            Ok((Some(Price(packed % PRICE_BOUND)), age))
        };
        let (prices, ages): (Vec<_>, _) = (0..assets).map(read_one).collect::<io::Result<_>>()?;
        Ok(Self { slot, prices: prices.into_iter().collect(), ages, turn })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recent_price_and_its_age_take_four_bytes_and_any_age_is_exact() {
        let prices = ReferencePrices::from_iter([Some(Price(PRICE_BOUND - 1)), None, Some(Price(1))]);
        for (ages, bytes) in [([62, 0, 2], 24), ([63, 64, u32::MAX], 36)] {
            let announced =
                Announced { slot: Slot(7), prices: prices.clone(), ages: ages.into(), turn: Turn::default() };
            let encoded = borsh::to_vec(&announced).unwrap();
            assert_eq!((encoded.len(), borsh::from_slice::<Announced>(&encoded).unwrap()), (bytes, announced));
        }
    }
}
