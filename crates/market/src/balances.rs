//! An account's balances, and how they are stored.
//!
//! Genesis files and daemons' records of formats 1 to 3 have 32 counts of lots. Balances that need no more are still
//! written so, as those files are named by their hashes.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Holding, Lots, MAX_ASSETS};

const SHORT_FORM: usize = 32;
/// In place of the cash, it says that the cash and all the counts follow.
const LONG_FORM: u64 = u64::MAX;

/// All that one account holds.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balances {
    /// In cash units.
    pub cash: u64,
    /// By asset. Zero for assets that the venue does not list.
    #[serde(serialize_with = "write_lots", deserialize_with = "read_lots")]
    pub lots: [Lots; MAX_ASSETS],
}

opaque_debug!(Balances);

impl Balances {
    /// The balance of one holding. Zero for an asset that cannot exist.
    pub fn get(&self, holding: Holding) -> u64 {
        match holding {
            Holding::Cash => self.cash,
            Holding::Lots(asset) => self.lots.get(asset.index()).map_or(0, |lots| lots.0.into()),
        }
    }

    /// Sets one balance. An asset that cannot exist is ignored, and a count of lots saturates.
    pub fn set(&mut self, holding: Holding, amount: u64) {
        match holding {
            Holding::Cash => self.cash = amount,
            Holding::Lots(asset) => {
                if let Some(lots) = self.lots.get_mut(asset.index()) {
                    *lots = Lots(amount.try_into().unwrap_or(u32::MAX));
                }
            }
        }
    }
}

impl Default for Balances {
    fn default() -> Self {
        Self { cash: 0, lots: [Lots(0); MAX_ASSETS] }
    }
}

fn stored(lots: &[Lots; MAX_ASSETS]) -> &[Lots] {
    if lots[SHORT_FORM..].iter().fold(0, |any, lots| any | lots.0) == 0 { &lots[..SHORT_FORM] } else { lots }
}

fn write_lots<S: Serializer>(lots: &[Lots; MAX_ASSETS], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(stored(lots))
}

fn read_lots<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[Lots; MAX_ASSETS], D::Error> {
    let given: Vec<Lots> = Deserialize::deserialize(deserializer)?;
    if ![SHORT_FORM, MAX_ASSETS].contains(&given.len()) {
        return Err(D::Error::invalid_length(given.len(), &"32 or 128 counts of lots"));
    }
    Ok(std::array::from_fn(|asset| given.get(asset).copied().unwrap_or_default()))
}

impl BorshSerialize for Balances {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match <&[Lots; SHORT_FORM]>::try_from(stored(&self.lots)) {
            Ok(lots) if self.cash != LONG_FORM => BorshSerialize::serialize(&(self.cash, lots), writer),
            _ => BorshSerialize::serialize(&(LONG_FORM, self.cash, &self.lots), writer),
        }
    }
}

impl BorshDeserialize for Balances {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (cash, mut lots) = (u64::deserialize_reader(reader)?, Self::default().lots);
        if cash == LONG_FORM {
            return BorshDeserialize::deserialize_reader(reader).map(|(cash, lots)| Self { cash, lots });
        }
        lots[..SHORT_FORM].copy_from_slice(&<[Lots; SHORT_FORM]>::deserialize_reader(reader)?);
        Ok(Self { cash, lots })
    }
}
