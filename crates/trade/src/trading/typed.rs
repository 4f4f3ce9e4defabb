//! The numbers of a command or a list, which a person may have typed or a program written.

use std::str::FromStr;

use anyhow::{Context, Result, bail};
use qm_api::{LegRequest, Numeral, Quotes, Size, Status, Units, check_typed_price};
use qm_market::Side;

use super::remote::Remote;

const WHOLE: &str = "give a whole number in digits alone, such as 250";

/// A size, or a count of slots, in any spelling. One such as `25.000` may be meant as thousands.
#[derive(Clone, Debug, PartialEq)]
pub struct Count {
    value: Size,
    text: String,
}

impl FromStr for Count {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self { value: text.parse()?, text: text.into() })
    }
}

impl Count {
    /// Fails if thousands may be meant: they would be no more than `most`, and the `limit` beside it is not padded likewise.
    /// Only such a one has `most` asked for.
    pub fn meant(&self, most: impl FnOnce() -> Result<Size>, limit: Option<&str>) -> Result<Size> {
        let (Self { value, text }, padded) = (self, |text| Numeral::read(text).filter(|it| it.is_padded()));
        match Numeral::read(text).and_then(Numeral::as_thousands).filter(|_| limit.and_then(padded).is_none()) {
            Some(thousands) if Size::from(thousands) <= most()? => {
                let plain = padded(text).map_or(format!("{text}0"), |_| value.to_string());
                bail!("the point in {text:?} may mark thousands: write {plain} or {thousands}, in digits alone")
            }
            _ => Ok(*value),
        }
    }

    /// The same, for slots.
    pub fn slots(&self, limit: Option<&str>) -> Result<u32> {
        self.meant(unbounded, limit)?.whole().with_context(|| format!("{:?} is no count of slots: {WHOLE}", self.text))
    }
}

fn unbounded() -> Result<Size> {
    Ok(u32::MAX.into())
}

/// No venue takes a larger order in this asset.
pub fn largest_order(remote: &Remote, symbol: &str) -> Result<Size> {
    Ok(units(&remote.get("/v1/status")?, symbol).size(u16::MAX))
}

fn units(status: &Status, symbol: &str) -> Units {
    Units { lot: status.lot_sizes.get(symbol).copied().unwrap_or_default(), cash_decimals: status.decimals }
}

/// Nobody writes thousands of basis points.
pub fn parse_bps(text: &str) -> Result<u32, &'static str> {
    qm_api::read_whole(text).ok_or(WHOLE)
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
    pub fn meant(self, largest_order: impl Fn(&str) -> Result<Size>) -> Result<LegRequest> {
        let Self { side, size, symbol, limit, limit_bps, slice, min_slice } = self;
        let size = size.meant(unbounded, limit.as_deref())?;
        let meant = |slice: Option<Count>| {
            slice.map(|slice| slice.meant(|| largest_order(&symbol), limit.as_deref())).transpose()
        };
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
    let status = remote.get("/v1/status")?;
    let assets = remote.get::<Quotes>("/v1/quotes").map(|quotes| quotes.assets).unwrap_or_default();
    for (symbol, limit) in doubtful {
        let reference = assets.iter().find(|asset| asset.symbol == symbol).and_then(|asset| asset.reference.as_deref());
        check_typed_price(limit, units(&status, symbol).places(), reference)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGEST_ORDER: u32 = u16::MAX as u32;

    #[test]
    fn a_size_with_three_zeros_is_taken_unless_thousands_may_be_meant() {
        let meant =
            |text: &str, most: u32, limit| text.parse::<Count>().unwrap().meant(|| Ok(most.into()), Some(limit)).ok();
        for text in ["250", "0250", "250.", "250.00", "250.000", "250.000000"] {
            assert_eq!(meant(text, LARGEST_ORDER, "101.25"), Some(250.into()), "{text}");
        }
        assert_eq!([meant("25.000", LARGEST_ORDER, "101.25"), meant("250.000", u32::MAX, "101")], [None; 2]);
        assert_eq!(meant("25.000", u32::MAX, "101.250"), Some(25.into()));
        assert_eq!(meant("1.500", LARGEST_ORDER, "9"), None);
    }

    #[test]
    fn a_size_with_three_decimals_is_refused_where_thousands_could_be_sent() {
        let leg = |size: &str| {
            let (size, symbol, limit) = (size.parse().unwrap(), "BTC".into(), Some("72000".into()));
            let slice = "1.125".parse().ok();
            let leg = TypedLeg { side: Side::Buy, size, symbol, limit, limit_bps: None, slice, min_slice: None };
            // With a lot of 0.001, which is the largest that has such sizes, no order is of a thousand coins.
            leg.meant(|_| Ok("65.535".parse().unwrap())).map_err(|error| error.to_string())
        };
        assert!(leg("2.125").is_err_and(|advice| advice.contains("write 2.1250 or 2125")));
        let taken = leg("2.1250").unwrap();
        assert_eq!([taken.size.to_string(), taken.slice.unwrap().to_string()], ["2.125", "1.125"]);
    }
}
