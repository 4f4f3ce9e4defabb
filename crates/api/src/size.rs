//! An amount of an asset, as people and programs give it and are shown it.

use std::fmt;
use std::str::FromStr;

use serde::de::{Deserialize, Deserializer, Error};
use serde::{Serialize, Serializer};
use utoipa::openapi::schema::{ObjectBuilder, Schema, SchemaType, Type};

use crate::Numeral;

/// JavaScript holds every integer below this exactly.
const SAFE_INTEGERS: u128 = 1 << 53;

/// Coins or shares, as an exact decimal. In JSON it is an integer where it can be, and otherwise a string.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub(crate) u128);

impl Size {
    /// It is counted in parts with this many decimals, which is as many as the smallest lot has.
    pub(crate) const PLACES: usize = 12;
    const ONE: u128 = 10u128.pow(Self::PLACES as u32);
    /// Any account's balance is less, and no sum of sizes overflows.
    const BOUND: u128 = 10u128.pow(34);

    /// None at all.
    pub const ZERO: Self = Self(0);

    /// Itself, if it is a whole number of this type.
    pub fn whole<T: TryFrom<u128>>(self) -> Option<T> {
        self.0.is_multiple_of(Self::ONE).then(|| (self.0 / Self::ONE).try_into().ok())?
    }

    /// What is left of it, if anything is.
    #[must_use]
    pub fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    /// In its smallest parts, for sums that may be negative.
    pub fn parts(self) -> i128 {
        self.0 as i128
    }

    /// Writes such a sum.
    pub fn show_parts(parts: i128) -> String {
        format!("{}{}", if parts < 0 { "-" } else { "" }, Self(parts.unsigned_abs()))
    }
}

impl From<u32> for Size {
    fn from(whole: u32) -> Self {
        Self(u128::from(whole) * Self::ONE)
    }
}

impl PartialEq<u32> for Size {
    fn eq(&self, whole: &u32) -> bool {
        *self == Self::from(*whole)
    }
}

impl std::ops::Add for Size {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl std::iter::Sum for Size {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::ZERO, |sum, size| sum + size)
    }
}

impl FromStr for Size {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = Numeral::read(text).and_then(|numeral| numeral.units(Self::PLACES));
        parts.filter(|&parts| parts < Self::BOUND).map(Self).ok_or("write digits alone, such as 250 or 0.25")
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.0 / Self::ONE, self.0 % Self::ONE) {
            (whole, 0) => whole.fmt(f),
            (whole, rest) => f.pad(format!("{whole}.{rest:0places$}", places = Self::PLACES).trim_end_matches('0')),
        }
    }
}

impl fmt::Debug for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for Size {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        match self.whole::<u64>().filter(|&whole| u128::from(whole) < SAFE_INTEGERS) {
            Some(whole) => output.serialize_u64(whole),
            None => output.collect_str(self),
        }
    }
}

/// A float stands for the shortest decimal that gives it.
impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let text = match serde_json::Value::deserialize(input)? {
            serde_json::Value::String(text) => text,
            serde_json::Value::Number(number) => match (number.as_u64(), number.as_f64()) {
                (Some(whole), _) => return Ok(Self(u128::from(whole) * Self::ONE)),
                // A larger one may have lost digits.
                (None, Some(float)) if float < SAFE_INTEGERS as f64 => float.to_string(),
                _ => format!("{number}, with no quotes,"),
            },
            other => other.to_string(),
        };
        text.parse().map_err(|advice| D::Error::custom(format!("{text:.64} is not a size: {advice}")))
    }
}

impl utoipa::PartialSchema for Size {
    fn schema() -> utoipa::openapi::RefOr<Schema> {
        let words = "Coins or shares: an integer, or an exact decimal in a string, such as \"0.25\".";
        let kinds = SchemaType::from_iter([Type::Integer, Type::String]);
        ObjectBuilder::new().schema_type(kinds).description(Some(words)).into()
    }
}

impl utoipa::ToSchema for Size {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_is_read_in_any_spelling_and_never_rounded() {
        let again = |json: &str| serde_json::from_str::<Size>(json).ok().map(|it| serde_json::to_string(&it).unwrap());
        for (spellings, json) in [
            (&["250", "250.0", "2.5e2", "\"0250.\"", "\"250.00000000000000000000\""][..], "250"),
            (&["0.25", "\".25\"", "\"0.2500\""], "\"0.25\""),
            (&["1e-7", "\"0.0000001\""], "\"0.0000001\""),
            (&["9007199254740993", "\"9007199254740993\""], "\"9007199254740993\""),
        ] {
            spellings.iter().for_each(|text| assert_eq!(again(text).as_deref(), Some(json), "{text}"));
        }
        for text in ["-1", "0.30000000000000004", "1e20", "\"1,000\"", "\"1e3\"", "\"\"", "null", "true"] {
            assert_eq!(again(text), None, "{text}");
        }
    }
}
