//! Numbers as programs and people write them: digits with at most one point, such as `250`, `0250.`, `.5` or `101.250`.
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
}

impl<'a> Numeral<'a> {
    /// Nothing if it has a sign, an exponent, a comma or no digit.
    pub fn read(text: &'a str) -> Option<Self> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let is_plain = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        (is_plain && whole.len() + fraction.len() > 0).then_some(Self { whole, fraction })
    }

    /// How many decimals it has, but for the zeros at its end.
    pub fn decimals(self) -> usize {
        self.fraction.trim_end_matches('0').len()
    }

    /// In units of so many decimal places. Nothing if that would round it, or it is too large.
    pub fn units<T: TryFrom<u128>>(self, places: usize) -> Option<T> {
        let fraction = self.fraction.trim_end_matches('0');
        let zeros = std::iter::repeat_n(b'0', places.checked_sub(fraction.len())?);
        let mut digits = self.whole.bytes().chain(fraction.bytes()).chain(zeros);
        digits.try_fold(0u128, |sum, digit| sum.checked_mul(10)?.checked_add((digit - b'0').into()))?.try_into().ok()
    }

    /// What it would be if its point marked thousands, where that can be so.
    pub fn as_thousands(self) -> Option<u32> {
        let is_grouped =
            (1..=3).contains(&self.whole.len()) && !self.whole.starts_with('0') && self.fraction.len() == 3;
        is_grouped.then(|| format!("{}{}", self.whole, self.fraction).parse().ok())?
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

/// Refuses an amount such as `1.500` where amounts have fewer than three decimals.
pub fn check_typed_amount(text: &str, decimals: u8) -> Result<(), Problem> {
    let Some(numeral) = Numeral::read(text).filter(|it| decimals < 3 && it.as_thousands().is_some()) else {
        return Ok(());
    };
    Err(Code::BadPrice.because(if numeral.decimals() > usize::from(decimals) {
        format!(
            "{text:?} has too many decimals: write at most {decimals} decimals, and nothing that may mark thousands"
        )
    } else if decimals == 0 {
        format!("write a whole number in digits alone, as the point in {text:?} may mark thousands")
    } else {
        let plain = text.trim_end_matches('0').trim_end_matches('.');
        format!("the point in {text:?} may mark thousands: leave it out if it does, and otherwise write {plain}")
    }))
}

/// The same for a size, which may have any decimals. One such as `1.125` could be written in no other way, and is taken.
pub fn check_typed_size(text: &str) -> Result<(), Problem> {
    match Numeral::read(text).filter(|numeral| numeral.is_padded()) {
        Some(numeral) => check_typed_amount(text, if numeral.decimals() == 0 { 0 } else { 2 }),
        None => Ok(()),
    }
}

/// The same for a price, unless thousands would be no price at all, or further from the asset's `reference`.
pub fn check_typed_price(text: &str, decimals: i8, reference: Option<&str>) -> Result<(), Problem> {
    let Some(thousands) = Numeral::read(text).and_then(Numeral::as_thousands).map(f64::from) else { return Ok(()) };
    let is_a_price = thousands * 10f64.powi(decimals.into()) < f64::from(PRICE_BOUND);
    // The two readings are a factor of a thousand apart. This is halfway, by ratio.
    let halfway = thousands / 1000f64.sqrt();
    let is_nearer = reference.and_then(|price| price.parse().ok()).is_none_or(|price: f64| price > halfway);
    if is_a_price && is_nearer { check_typed_amount(text, decimals.max(0) as u8) } else { Ok(()) }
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
        assert!(!["1000", "1.00", "1.0000", "0.500", "1000.000"].into_iter().any(|text| refused(text, 2)));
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
