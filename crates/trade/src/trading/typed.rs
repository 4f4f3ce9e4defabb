//! The numbers of a command or a list, which a person may have typed or a program written.

use std::str::FromStr;

use anyhow::{Result, bail};
use qm_api::{LegRequest, Numeral, Quotes, Status, check_typed_price, read_whole};
use qm_market::Side;

use super::remote::Remote;

/// No venue takes a larger order.
pub const LARGEST_ORDER: u32 = u16::MAX as u32;

/// A whole number in any spelling. One such as `25.000` may be meant as thousands.
#[derive(Clone, Debug, PartialEq)]
pub struct Count {
    value: u32,
    as_thousands: Option<u32>,
}

impl FromStr for Count {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let value = read_whole(text).ok_or("give a whole number in digits alone, such as 250")?;
        Ok(Self { value, as_thousands: Numeral::read(text).and_then(Numeral::as_thousands) })
    }
}

impl Count {
    /// Fails if thousands may be meant: they would be no more than `most`, and the `limit` beside it is not padded likewise.
    pub fn meant(&self, most: u32, limit: Option<&str>) -> Result<u32> {
        let is_padded = limit.and_then(Numeral::read).is_some_and(Numeral::is_padded);
        match self.as_thousands.filter(|&thousands| thousands <= most && !is_padded) {
            Some(thousands) => {
                bail!(
                    "the point in \"{0}.000\" may mark thousands: write {0} or {thousands}, in digits alone",
                    self.value
                )
            }
            None => Ok(self.value),
        }
    }
}

/// Nobody writes thousands of basis points.
pub fn parse_bps(text: &str) -> Result<u32, &'static str> {
    text.parse().map(|count: Count| count.value)
}

/// A time such as `90s`, `30m` or `2h`, in seconds.
pub fn parse_seconds(text: &str) -> Result<u32, &'static str> {
    let in_unit = |(unit, seconds): (char, u32)| text.strip_suffix(unit)?.parse::<u32>().ok()?.checked_mul(seconds);
    [('s', 1), ('m', 60), ('h', 3600)].into_iter().find_map(in_unit).ok_or("give a time such as 90s, 30m or 2h")
}

/// A leg of a block or a list, as it was written.
#[derive(Clone, Debug, PartialEq)]
pub struct TypedLeg {
    pub side: Side,
    pub size: Count,
    pub symbol: String,
    pub limit: Option<String>,
    pub limit_bps: Option<u32>,
    pub slice: Option<Count>,
    pub min_slice: Option<Count>,
}

impl TypedLeg {
    /// Its limit has yet to be [checked](check_limits).
    pub fn meant(self) -> Result<LegRequest> {
        let Self { side, size, symbol, limit, limit_bps, slice, min_slice } = self;
        let size = size.meant(u32::MAX, limit.as_deref())?;
        let meant = |slice: Option<Count>| slice.map(|slice| slice.meant(LARGEST_ORDER, limit.as_deref())).transpose();
        let (slice, min_slice) = (meant(slice)?, meant(min_slice)?);
        Ok(LegRequest { side, size, symbol, limit, limit_bps, slice, min_slice })
    }
}

/// Fails if a limit, which comes after its symbol, may be meant as thousands. Only such a one has the daemon asked.
pub fn check_limits<'a>(remote: &Remote, limits: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<()> {
    let doubtful = Vec::from_iter(limits.into_iter().filter(|(_, limit)| check_typed_price(limit, 0, None).is_err()));
    if doubtful.is_empty() {
        return Ok(());
    }
    let decimals = remote.get::<Status>("/v1/status")?.decimals;
    let assets = remote.get::<Quotes>("/v1/quotes").map(|quotes| quotes.assets).unwrap_or_default();
    for (symbol, limit) in doubtful {
        let reference = assets.iter().find(|asset| asset.symbol == symbol).and_then(|asset| asset.reference.as_deref());
        check_typed_price(limit, decimals, reference)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_with_three_zeros_is_taken_unless_thousands_may_be_meant() {
        let meant = |text: &str, most, limit| text.parse::<Count>().unwrap().meant(most, Some(limit)).ok();
        for text in ["250", "0250", "250.", "250.00", "250.000", "250.000000"] {
            assert_eq!(meant(text, LARGEST_ORDER, "101.25"), Some(250), "{text}");
        }
        assert_eq!([meant("25.000", LARGEST_ORDER, "101.25"), meant("250.000", u32::MAX, "101")], [None; 2]);
        assert_eq!(meant("25.000", u32::MAX, "101.250"), Some(25));
    }
}
