//! How much of an asset one lot is.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A power of ten of an asset's coins or shares, so that every size and price is an exact decimal. The default is one.
///
/// The market counts only lots. People and programs are shown coins, and prices for one coin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct LotSize(i8);

impl LotSize {
    const FURTHEST: i8 = 12;

    /// Every size, from the smallest.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> {
        (-Self::FURTHEST..=Self::FURTHEST).map(Self)
    }

    /// Ten to this power.
    pub fn of_power(power: i8) -> Result<Self, LotSizeError> {
        Self::all().find(|lot| lot.0 == power).ok_or(LotSizeError)
    }

    /// The power of ten that it is.
    pub fn power(self) -> i8 {
        self.0
    }
}

impl fmt::Display for LotSize {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let zeros = "0".repeat(self.0.unsigned_abs().into());
        f.pad(&if self.0 < 0 { format!("0.{}1", &zeros[1..]) } else { format!("1{zeros}") })
    }
}

impl FromStr for LotSize {
    type Err = LotSizeError;

    fn from_str(text: &str) -> Result<Self, LotSizeError> {
        Self::all().find(|lot| lot.to_string() == text).ok_or(LotSizeError)
    }
}

impl TryFrom<String> for LotSize {
    type Error = LotSizeError;

    fn try_from(text: String) -> Result<Self, LotSizeError> {
        text.parse()
    }
}

impl From<LotSize> for String {
    fn from(lot: LotSize) -> Self {
        lot.to_string()
    }
}

impl BorshDeserialize for LotSize {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::of_power(i8::deserialize_reader(reader)?).map_err(std::io::Error::other)
    }
}

/// It is no lot size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a lot is a power of ten from 0.000000000001 to 1000000000000, such as \"0.001\", \"1\" or \"1000\"")]
pub struct LotSizeError;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_power_of_ten_in_range_is_a_lot() {
        let power = |text: &str| text.parse().ok().map(LotSize::power);
        assert_eq!(["0.001", "0.1", "1", "1000000"].map(power), [-3, -1, 0, 6].map(Some));
        assert_eq!(["0", "5", "0.25", "1.000", "10000000000000", ""].map(power), [None; 6]);
        assert_eq!([12, 13, 128].map(|byte| borsh::from_slice::<LotSize>(&[byte]).is_ok()), [true, false, false]);
    }
}
