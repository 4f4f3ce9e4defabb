//! Numbers as programs and people write them, such as `250`, `0250.`, `.5`, `101.250` or `7.9e-7`.
//!
//! FIX engines pad with zeros, and much of Europe writes 1,500 as `1.500`. A program's point always marks decimals. In what a
//! person may have typed, three digits after it are refused wherever thousands could be meant.

use qm_market::PRICE_BOUND;
use serde::de::{Deserialize, Deserializer, Error};

use crate::{Code, Problem};

/// A number that is not negative, exactly as it was written.
#[derive(Clone, Copy)]
pub struct Numeral<'a> {
    whole: &'a str,
    fraction: &'a str,
    exponent: Option<i16>,
}

impl<'a> Numeral<'a> {
    /// Nothing if it has a sign, a comma or no digit. Nor if it has a positive exponent, as a spreadsheet writes `1.23457E+11` for
    /// a number whose last digits it has dropped.
    pub fn read(text: &'a str) -> Option<Self> {
        Self::read_approximate(text).filter(|it| it.exponent.is_none_or(i16::is_negative))
    }

    /// The same with any exponent, for what is rounded anyway.
    pub(crate) fn read_approximate(text: &'a str) -> Option<Self> {
        let (digits, exponent) = match text.split_once(['e', 'E']) {
            Some((digits, exponent)) => (digits, Some(exponent.parse().ok()?)),
            None => (text, None),
        };
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let is_plain = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        (is_plain && whole.len() + fraction.len() > 0).then_some(Self { whole, fraction, exponent })
    }

    /// Each digit but the zeros, with the power of ten that it stands for.
    fn digits(self) -> impl Iterator<Item = (u8, i64)> {
        let first = self.whole.len() as i64 - 1 + i64::from(self.exponent.unwrap_or(0));
        let digits = self.whole.bytes().chain(self.fraction.bytes()).map(|digit| digit - b'0');
        digits.zip((i64::MIN..=first).rev()).filter(|&(digit, _)| digit > 0)
    }

    /// Whether it is a whole number of units of this decimal place, which may be left of the point.
    pub(crate) fn fits(self, places: i64) -> bool {
        self.digits().all(|(_, power)| power + places >= 0)
    }

    /// In such units, to the nearest. Nothing if it is too large.
    pub(crate) fn rounded(self, places: i64) -> Option<u128> {
        self.digits().try_fold(0u128, |sum, (digit, power)| match power + places {
            ..-1 => Some(sum),
            -1 => sum.checked_add((digit >= 5).into()),
            power => sum.checked_add(10u128.checked_pow(power.try_into().ok()?)?.checked_mul(digit.into())?),
        })
    }

    /// In units of so many decimal places. Nothing if that would round it, or it is too large.
    pub fn units<T: TryFrom<u128>>(self, places: usize) -> Option<T> {
        self.fits(places as i64).then(|| self.rounded(places as i64)?.try_into().ok())?
    }

    /// What it would be if its point marked thousands, where that can be so.
    pub fn as_thousands(self) -> Option<u32> {
        let is_grouped =
            (1..=3).contains(&self.whole.len()) && !self.whole.starts_with('0') && self.fraction.len() == 3;
        (is_grouped && self.exponent.is_none()).then(|| self.units(3))?
    }

    /// Whether it has three decimals or more, of which the last is a zero. Programs write so, and people do not.
    pub fn is_padded(self) -> bool {
        self.fraction.len() >= 3 && self.fraction.ends_with('0')
    }
}

/// A whole number in any spelling, such as `250.000`.
pub fn read_whole<T: TryFrom<u128>>(text: &str) -> Option<T> {
    Numeral::read(text)?.units(0)
}

/// Refuses a number whose point may mark thousands, if it `is_doubtful` with that reading. It may have so many `decimals`.
fn check_point(text: &str, decimals: i8, is_doubtful: impl Fn(Numeral<'_>, u32) -> bool) -> Result<(), Problem> {
    let Some(numeral) = Numeral::read(text).filter(|&it| it.as_thousands().is_some_and(|many| is_doubtful(it, many)))
    else {
        return Ok(());
    };
    let decimals = decimals.max(0);
    Err(Code::BadPrice.because(if !numeral.fits(decimals.into()) {
        format!(
            "{text:?} has too many decimals: write at most {decimals} decimals, and nothing that may mark thousands"
        )
    } else if decimals == 0 {
        format!("write a whole number in digits alone, as the point in {text:?} may mark thousands")
    } else {
        let plain = match numeral.is_padded() {
            true => text.trim_end_matches('0').trim_end_matches('.').into(),
            false => format!("{text}0"),
        };
        format!("the point in {text:?} may mark thousands: leave it out if it does, and otherwise write {plain}")
    }))
}

/// Refuses an amount such as `1.500`, unless amounts have just three decimals, and so are all written that way.
pub fn check_typed_amount(text: &str, decimals: u8) -> Result<(), Problem> {
    check_point(text, decimals as i8, |_, _| decimals != 3)
}

/// The same for a size, which may have any decimals.
pub fn check_typed_size(text: &str) -> Result<(), Problem> {
    let is_whole = Numeral::read(text).is_some_and(|it| it.fits(0));
    check_point(text, if is_whole { 0 } else { i8::MAX }, |_, _| true)
}

/// The same, but it takes one such as `1.125`, which has no zero to spare.
pub(crate) fn check_padded(text: &str) -> Result<(), Problem> {
    if Numeral::read(text).is_some_and(Numeral::is_padded) { check_typed_size(text) } else { Ok(()) }
}

/// The same for a price of an asset whose prices have these [`places`](crate::Units::places), unless thousands would be no price
/// at all, or further from the asset's `reference`.
pub fn check_typed_price(text: &str, places: i8, reference: Option<&str>) -> Result<(), Problem> {
    check_point(text, places, |_, thousands| {
        let is_a_price = f64::from(thousands) * 10f64.powi(places.into()) < f64::from(PRICE_BOUND);
        // The two readings are a factor of a thousand apart. This is halfway, by ratio.
        let halfway = f64::from(thousands) / 1000f64.sqrt();
        is_a_price && reference.and_then(|price| price.parse().ok()).is_none_or(|price: f64| price > halfway)
    })
}

/// A whole number in JSON or TOML, which may be written `250.0`, or be in quotes.
struct Whole<T>(T);

impl<'de, T: TryFrom<u128>> Deserialize<'de> for Whole<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let text = match serde_json::Value::deserialize(input)? {
            serde_json::Value::String(text) => text,
            other => other.to_string(),
        };
        let advice = || format!("{text:.64} is not a whole number in range, such as 250");
        read_whole(&text).map(Self).ok_or_else(|| D::Error::custom(advice()))
    }
}

pub fn whole<'de, D: Deserializer<'de>>(input: D) -> Result<u32, D::Error> {
    Whole::deserialize(input).map(|Whole(number)| number)
}

pub(crate) fn optional_whole<'de, D: Deserializer<'de>>(input: D) -> Result<Option<u32>, D::Error> {
    Ok(Option::deserialize(input)?.map(|Whole(number)| number))
}

pub(crate) fn four_wholes<'de, D: Deserializer<'de>>(input: D) -> Result<[u32; 4], D::Error> {
    Ok(<[_; 4]>::deserialize(input)?.map(|Whole(number)| number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_point_that_may_mark_thousands_is_refused() {
        let refused = |text, decimals| check_typed_amount(text, decimals).is_err();
        assert!(refused("1.000", 2) && refused("101.250", 2) && !refused("1.000", 3));
        assert!(refused("25.000", 4) && refused("1.500", 4) && refused("25.125", 4) && !refused("25.1250", 4));
        assert!(!["1000", "1.00", "1.0000", "0.500", "1000.000"].into_iter().any(|text| refused(text, 2)));
    }

    #[test]
    fn a_size_whose_point_may_mark_thousands_is_refused_with_a_way_to_write_the_fraction() {
        assert!(check_typed_size("1.125").unwrap_err().message.ends_with("otherwise write 1.1250"));
        assert!(["1.1250", "0.125", "1125", "1.12", "1000.125"].into_iter().all(|text| check_typed_size(text).is_ok()));
    }

    #[test]
    fn no_advice_is_a_thousand_times_the_amount() {
        let advice = |text| check_typed_amount(text, 2).unwrap_err().message;
        assert!(advice("100.125").contains("too many decimals") && !advice("100.125").contains("100125"));
        assert!(advice("101.250").ends_with("write 101.25") && !advice("101.250").contains("101250"));
    }

    #[test]
    fn a_padded_price_is_taken_unless_thousands_are_as_likely() {
        let is_taken = |text, reference| check_typed_price(text, 2, reference).is_ok();
        assert!(is_taken("101.250", Some("100.00")) && is_taken("700.000", None) && is_taken("1.500", Some("1.48")));
        assert!(!is_taken("101.250", None) && !is_taken("1.500", Some("1480.00")) && !is_taken("1.000", Some("100")));
    }

    #[test]
    fn a_price_whose_point_may_mark_thousands_is_refused_whatever_its_decimals() {
        let is_taken = |text, places, reference| check_typed_price(text, places, reference).is_ok();
        assert!(!is_taken("1.500", 4, Some("1480")) && !is_taken("1.485", 4, None) && !is_taken("72.000", 0, None));
        assert!(!is_taken("720.000", -1, Some("719990")) && !is_taken("1.500", 3, Some("1480")));
        assert!(is_taken("1.500", 4, Some("1.48")) && is_taken("101.250", 4, None) && is_taken("1.091", 5, None));
    }

    #[test]
    fn a_negative_exponent_is_read_exactly() {
        let units = |text| Numeral::read(text)?.units::<u64>(10);
        assert_eq!(["7.9000E-7", "7.9e-07", "790e-9", ".79e-6"].map(units), [Some(7900); 4]);
        assert_eq!(["1e-11", "1.23457E+11", "1e3", "e-1", "1e", "1e-99999", "1e-1.5"].map(units), [None; 7]);
    }

    #[test]
    fn a_whole_number_is_read_in_any_spelling_and_never_rounded() {
        let in_json = |text: &str| serde_json::from_str(text).ok().map(|Whole::<u32>(number)| number);
        for text in ["250", "250.", "250.0", "250.000", "000000000000250", "0250.00000000000000000000"] {
            assert_eq!([read_whole(text), in_json(&format!("{text:?}"))], [Some(250); 2], "{text}");
        }
        assert_eq!(["250", "250.000", "2.5e2"].map(in_json), [Some(250); 3]);
        for text in ["", ".", "2.5", "-1", "+1", "1,000", "1.0.0", "4294967296", "null", "true"] {
            assert_eq!([read_whole(text), in_json(text), in_json(&format!("{text:?}"))], [None; 3], "{text}");
        }
    }
}
