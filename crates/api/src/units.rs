//! Between the market's lots and cash units, and an asset's own coins or shares. No floating point comes near either.

use qm_market::{BANDS, LotSize, PRICE_BOUND, Price};

use crate::{Code, Numeral, Problem, Size};

const MILLION: u128 = 1_000_000;
/// A lot that is chosen costs enough for the ladder's finest step to be this many cash units, in tenths.
const GOOD_STEP_TENTHS: u128 = 25;
/// A lot of one is kept if its price can rise this many times over.
const GOOD_ROOM: u128 = 16;
/// No lot is taken whose price cannot.
const LEAST_ROOM: u128 = 2;
/// A typical price may have this many decimals.
const TYPICAL_PLACES: i32 = 18;

/// How one asset's sizes and prices are written. A price is for one coin.
#[derive(Clone, Copy, Debug)]
pub struct Units {
    /// The step between sizes.
    pub lot: LotSize,
    /// The venue's.
    pub cash_decimals: u8,
}

impl Units {
    /// The lot for an asset that costs about this much, and has these steps in millionths. One that is `given` is only checked.
    pub fn choose(
        typical_price: &str,
        given: Option<LotSize>,
        cash_decimals: u8,
        steps: [u32; BANDS],
    ) -> Result<Self, String> {
        crate::numeral::check_padded(typical_price).map_err(|problem| problem.message)?;
        let typical = Numeral::read(typical_price).and_then(|it| it.units::<u128>(TYPICAL_PLACES as usize));
        let typical =
            typical.filter(|&price| price > 0).ok_or("write its typical price as a plain decimal, above 0")?;
        let price = |lot| {
            let power = i32::from(Self { lot, cash_decimals }.places()) - TYPICAL_PLACES;
            let scale = 10u128.pow(power.unsigned_abs());
            if power < 0 { typical / scale } else { typical.saturating_mul(scale) }
        };
        let step = u128::from(steps.into_iter().min().unwrap_or(0));
        let has_steps_of = |lot, tenths| price(lot).saturating_mul(10 * step) >= tenths * MILLION;
        let has_room = |lot, times| price(lot).saturating_mul(times) < PRICE_BOUND.into();
        let one = Some(LotSize::default()).filter(|&one| has_steps_of(one, 10) && has_room(one, GOOD_ROOM));
        let best = one.or(LotSize::all().find(|&lot| has_steps_of(lot, GOOD_STEP_TENTHS) && has_room(lot, LEAST_ROOM)));
        let advice = best.map_or("change cash_decimals, or its steps".into(), |best| format!("take a lot of {best}"));
        match given.or(best) {
            None => Err(format!("no lot suits a price of {typical_price}: {advice}")),
            Some(lot) if !has_steps_of(lot, 10) => Err(format!(
                "with a lot of {lot}, prices go in steps of {}, which would round its ladder's step of {} bps away: {advice}",
                Self { lot, cash_decimals }.show(Price(1)),
                step as f64 / 100.0,
            )),
            Some(lot) if !has_room(lot, LEAST_ROOM) => Err(format!(
                "with a lot of {lot}, no price can be above {}: {advice}",
                Self { lot, cash_decimals }.show(Price(PRICE_BOUND - 1))
            )),
            Some(lot) => Ok(Self { lot, cash_decimals }),
        }
    }

    /// A price's decimals. If that is negative, it ends in so many zeros.
    pub fn places(self) -> i8 {
        self.cash_decimals as i8 + self.lot.power()
    }

    /// What so many lots come to.
    pub fn size(self, lots: impl Into<u64>) -> Size {
        Size(u128::from(lots.into()) * 10u128.pow((Size::PLACES as i8 + self.lot.power()) as u32))
    }

    /// How many lots a size is. Nothing if that would round it, or they are too many.
    pub fn lots<T: TryFrom<u128>>(self, size: Size) -> Option<T> {
        let lot = self.size(1u32).0;
        size.0.is_multiple_of(lot).then(|| (size.0 / lot).try_into().ok())?
    }

    /// The same if they are within these bounds, or else what the size must be.
    pub fn lots_within(self, size: Size, least: u32, most: u32) -> Result<u32, String> {
        self.lots(size).filter(|lots| (least..=most).contains(lots)).ok_or_else(|| {
            let (least, most) = (self.size(least), self.size(most));
            match self.lot.power() {
                0 => format!("must be from {least} to {most}, and whole"),
                _ => format!("must be from {least} to {most}, and a multiple of {}", self.lot),
            }
        })
    }

    /// Writes a price.
    pub fn show(self, price: Price) -> String {
        decimal(price.0.into(), self.places())
    }

    /// Writes the mean price of lots that came to this value, to the nearest step.
    pub fn average(self, value: u64, lots: u32) -> Option<String> {
        (value + u64::from(lots) / 2).checked_div(lots.into()).map(|price| decimal(price, self.places()))
    }

    /// Reads a price. It is never rounded.
    pub fn price(self, text: &str) -> Result<Price, Problem> {
        let (numeral, places) = (Numeral::read(text), self.places());
        if numeral.is_some_and(|it| !it.fits(places.into())) {
            return Err(Code::BadPrice.because(match self.lot.power() {
                0 => format!("{text:?} has too many decimals: this venue's prices have at most {places}"),
                _ => format!("{text:?} is too fine: this asset's prices go in steps of {}", decimal(1, places)),
            }));
        }
        self.nearest_price(text, numeral)
    }

    /// Reads a reference. A feed knows nothing of the venue, so it may have any decimals or exponent, and is rounded to the
    /// nearest step.
    pub fn reference(self, text: &str) -> Result<Price, Problem> {
        self.nearest_price(text, Numeral::read_approximate(text))
    }

    fn nearest_price(self, text: &str, numeral: Option<Numeral<'_>>) -> Result<Price, Problem> {
        let bad = |advice: String| Code::BadPrice.because(format!("{text:?} {advice}"));
        let Some(numeral) = numeral else {
            return Err(bad(format!("is not a price: write a plain decimal, such as {}", self.show(Price(10_125)))));
        };
        let units = numeral.rounded(self.places().into()).and_then(|units| u32::try_from(units).ok());
        units.filter(|units| (1..PRICE_BOUND).contains(units)).map(Price).ok_or_else(|| {
            let [least, most] = [1, PRICE_BOUND - 1].map(|units| self.show(Price(units)));
            bad(format!("is out of range: prices go from {least} to {most}"))
        })
    }
}

/// Writes so many units of a decimal place, with all its decimals.
pub(crate) fn decimal(units: u64, places: i8) -> String {
    let (units, scale) = (u128::from(units), 10u128.pow(places.unsigned_abs().into()));
    match places {
        ..=0 => (units * scale).to_string(),
        _ => format!("{}.{:0places$}", units / scale, units % scale, places = places as usize),
    }
}

#[cfg(test)]
mod tests {
    use qm_market::Ladder;

    use super::*;

    fn units(lot: &str, cash_decimals: u8) -> Units {
        Units { lot: lot.parse().unwrap(), cash_decimals }
    }

    #[test]
    fn every_size_and_price_is_read_back_as_it_was_written() {
        for (lot, cash_decimals) in LotSize::all().flat_map(|lot| (0..=8).map(move |decimals| (lot, decimals))) {
            let units = Units { lot, cash_decimals };
            for count in [1, 9, 10, 72_001, PRICE_BOUND - 1] {
                assert_eq!(units.price(&units.show(Price(count))), Ok(Price(count)), "{units:?}");
                assert_eq!(units.reference(&units.show(Price(count))), Ok(Price(count)), "{units:?}");
                assert_eq!(units.lots(units.size(count).to_string().parse().unwrap()), Some(count), "{units:?}");
            }
        }
    }

    #[test]
    fn what_lies_between_two_steps_is_refused_but_for_a_reference() {
        let (dear, cheap) = (units("0.001", 2), units("1000000", 4));
        assert_eq!([dear.price("720000"), cheap.price("0.00001234")], [Ok(Price(72_000)), Ok(Price(123_400))]);
        assert!(dear.price("720005").unwrap_err().message.ends_with("steps of 10"));
        assert!(cheap.price("0.00001234001").unwrap_err().message.ends_with("steps of 0.0000000001"));
        assert_eq!([dear.reference("720004.99"), dear.reference("720005")], [Ok(Price(72_000)), Ok(Price(72_001))]);
        let lots = |units: Units, size: &str| units.lots_within(size.parse().unwrap(), 1, 65_535);
        assert_eq!([lots(dear, "0.25"), lots(cheap, "1000000")], [Ok(250), Ok(1)]);
        assert_eq!(lots(dear, "0.2505").unwrap_err(), "must be from 0.001 to 65.535, and a multiple of 0.001");
        assert!(lots(cheap, "1500000").is_err() && lots(dear, "0").is_err() && lots(dear, "65.536").is_err());
    }

    #[test]
    fn a_reference_is_rounded_from_any_decimals_or_exponent() {
        for (lot, text, rounded) in [
            ("1", "1.09125", "1.0913"),
            ("10", "1.091234999", "1.09123"),
            ("0.0001", "72010.123456", "72010"),
            ("1000000", "7.91e-06", "0.0000079100"),
            ("1", "1.0125E+02", "101.2500"),
        ] {
            assert_eq!(units(lot, 4).reference(text).map(|it| units(lot, 4).show(it)).as_deref(), Ok(rounded));
        }
        assert!(["0.00004", "1e40", "9e32767"].iter().all(|text| units("1", 4).reference(text).is_err()));
    }

    #[test]
    fn a_lot_is_chosen_by_the_typical_price_and_one_that_rounds_a_step_away_is_refused() {
        let choose = |price, lot: Option<&str>, decimals| {
            let units = Units::choose(price, lot.map(|lot| lot.parse().unwrap()), decimals, Ladder::USUAL_STEPS);
            units.map_or_else(|advice| advice, |units| units.lot.to_string())
        };
        let chosen = ["720000", "0.00001234", "1.09", "150"].map(|price| choose(price, None, 4));
        assert_eq!(chosen, ["0.0001", "1000000", "10", "1"]);
        assert_eq!(choose("720000", Some("0.001"), 4), "0.001");
        assert!(choose("1.09", Some("1"), 2).ends_with("step of 0.25 bps away: take a lot of 1000"));
        assert!(choose("720000", Some("1"), 2).contains("no price can be above 671088.63"));
        assert!(choose("0.000000000000001", None, 2).starts_with("no lot suits"));
        assert!(["0", "-1", "1e3", ""].iter().all(|price| choose(price, None, 4).contains("plain decimal")));
    }
}
