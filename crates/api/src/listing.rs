//! Symbols and decimal prices. No floating point comes near an amount.

use qm_market::{Asset, Holding, Ladder, Limits, LotSize, Lots, Price};
use qm_protocol::{Catalog, Genesis, Listed};

use crate::{Code, Numeral, Problem, Size, Units, check_typed_amount, check_typed_size};

/// What every error says of a symbol that is not known.
pub const NOT_LISTED: &str = "is not listed";

/// How a venue's assets and amounts are written.
#[derive(Clone, Debug)]
pub struct Listing {
    /// By asset.
    pub symbols: Vec<String>,
    /// How many digits of a cash amount come after the point.
    pub decimals: u8,
    /// By asset. Any that is left off the end has a lot of one.
    pub lots: Vec<LotSize>,
    /// The bounds on orders.
    pub limits: Limits,
    /// The spreads at which makers may quote.
    pub ladder: Ladder,
}

impl Listing {
    /// A venue's own, when it was founded.
    pub fn of(genesis: &Genesis) -> Self {
        Self {
            symbols: genesis.symbols.clone(),
            decimals: genesis.cash_decimals,
            lots: genesis.lots.clone(),
            limits: genesis.limits.clone(),
            ladder: genesis.ladder.clone(),
        }
    }

    /// The same with the assets that it has listed since.
    pub fn now(genesis: &Genesis, catalog: &Catalog) -> Self {
        Self::of(genesis).with(catalog.listed.iter().map(|(listed, _)| listed))
    }

    /// The same with those of these assets that follow its own.
    #[must_use]
    pub fn with<'a>(mut self, listed: impl IntoIterator<Item = &'a Listed>) -> Self {
        for Listed { asset, symbol, lot } in listed {
            if asset.index() == self.symbols.len() && asset.0 < self.limits.assets {
                self.lots.resize(asset.index(), LotSize::default());
                self.lots.push(*lot);
                self.symbols.push(symbol.clone());
            }
        }
        self
    }

    /// Every asset that has a name.
    pub fn assets(&self) -> impl Iterator<Item = Asset> + use<> {
        (0..self.symbols.len() as u8).map(Asset)
    }

    /// The asset with this symbol.
    pub fn asset(&self, symbol: &str) -> Result<Asset, Problem> {
        self.assets().find(|&asset| self.symbol(asset) == symbol).ok_or_else(|| {
            Code::UnknownSymbol.because(format!("{symbol:?} {NOT_LISTED}: use one of {}", self.symbols.join(", ")))
        })
    }

    /// An asset's symbol.
    pub fn symbol(&self, asset: Asset) -> &str {
        self.symbols.get(asset.index()).map_or("?", String::as_str)
    }

    /// How an asset's sizes and prices are written.
    pub fn units(&self, asset: Asset) -> Units {
        Units { lot: self.lots.get(asset.index()).copied().unwrap_or_default(), cash_decimals: self.decimals }
    }

    /// By symbol, the lots that are not one.
    pub fn lot_sizes(&self) -> std::collections::BTreeMap<String, LotSize> {
        let lots = self.assets().map(|asset| (self.symbol(asset).to_owned(), self.units(asset).lot));
        lots.filter(|(_, lot)| lot.power() != 0).collect()
    }

    /// In lots.
    pub fn largest_order(&self, asset: Asset) -> u32 {
        self.limits.bands(asset)[qm_market::BANDS - 1].0
    }

    /// Reads back a size and a price of the asset with this symbol.
    pub fn read_back(&self, symbol: &str, size: Size, price: &str) -> Option<(Asset, Lots, Price)> {
        let asset = self.asset(symbol).ok()?;
        Some((asset, Lots(self.units(asset).lots(size)?), self.units(asset).price(price).ok()?))
    }

    /// A holding's name: a symbol, or `cash`.
    pub fn holding(&self, holding: Holding) -> &str {
        match holding {
            Holding::Cash => "cash",
            Holding::Lots(asset) => self.symbol(asset),
        }
    }

    /// Writes an amount of a holding.
    pub fn amount(&self, holding: Holding, amount: u64) -> String {
        match holding {
            Holding::Cash => self.cash(amount),
            Holding::Lots(asset) => self.units(asset).size(amount).to_string(),
        }
    }

    /// The holding with this name.
    pub fn read_holding(&self, name: &str) -> Result<Holding, Problem> {
        if name == "cash" { Ok(Holding::Cash) } else { self.asset(name).map(Holding::Lots) }
    }

    /// [Reads](Self::amount_back) an amount that a person may have typed.
    pub fn read_amount(&self, holding: Holding, text: &str) -> Result<u64, Problem> {
        match holding {
            Holding::Cash => check_typed_amount(text, self.decimals)?,
            Holding::Lots(_) => check_typed_size(text)?,
        }
        self.amount_back(holding, text)
    }

    /// The same for one that a bank's systems have sent. They write a size such as `1.125` as the venue shows it.
    pub fn read_sent_amount(&self, holding: Holding, text: &str) -> Result<u64, Problem> {
        match holding {
            Holding::Cash => self.read_amount(holding, text),
            Holding::Lots(_) => crate::numeral::check_padded(text).and_then(|()| self.amount_back(holding, text)),
        }
    }

    /// Reads an amount of a holding whose point marks decimals, and gives it in lots or in cash units. It is never rounded.
    pub fn amount_back(&self, holding: Holding, text: &str) -> Result<u64, Problem> {
        let (units, form) = match holding {
            Holding::Cash => {
                let units = Numeral::read(text).and_then(|numeral| numeral.units(self.decimals.into()));
                (units, format!("with at most {} decimals", self.decimals))
            }
            Holding::Lots(asset) => {
                let units = self.units(asset);
                (text.parse().ok().and_then(|size| units.lots(size)), format!("in steps of {}", units.lot))
            }
        };
        units.filter(|&units| units < holding.bound()).ok_or_else(|| {
            let (name, most) = (self.holding(holding), self.amount(holding, holding.bound() - 1));
            Code::BadSize
                .because(format!("{text:?} is not an amount of {name}: write a plain number up to {most}, {form}"))
        })
    }

    /// What the ladder comes to, in a line for each set of assets that share their steps.
    pub fn ladder_in_words(&self) -> Vec<String> {
        let (Ladder { rungs, steps, .. }, mut lines) = (&self.ladder, Vec::new());
        for (_, own) in steps.iter().enumerate().filter(|&(at, own)| !steps[..at].contains(own)) {
            let symbols =
                Vec::from_iter(self.assets().filter(|it| steps[it.index()] == *own).map(|it| self.symbol(it)));
            let by_band =
                |count: i32| own.map(|step| (f64::from(count) * f64::from(step) / 100.0).to_string()).join("/");
            let gap = rungs.windows(2).filter(|pair| pair[0] >= 0).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
            let (end, gap) = (by_band(rungs.last().copied().unwrap_or(0)), by_band(gap));
            lines.push(format!(
                "{}: by band, it ends {end} bps out, and its rungs are up to {gap} apart",
                symbols.join(" ")
            ));
        }
        let [unit, dear, cheap] = [1u32, 10_000, 100].map(|units| self.cash(units));
        lines.push(format!(
            "A lot's price is also rounded to {unit}, against the trader. That adds up to 1 bps at {dear}, 100 at {cheap}, and \
             10000 at {unit}: give each asset its typical_price, and it gets a lot that suits"
        ));
        lines
    }

    /// Writes an amount of cash units.
    pub fn cash(&self, units: impl Into<u64>) -> String {
        crate::units::decimal(units.into(), self.decimals as i8)
    }
}

#[cfg(any(test, feature = "testing"))]
impl Listing {
    /// Two assets, for tests.
    pub fn example() -> Self {
        Self {
            symbols: vec!["ACME".into(), "BOLT".into()],
            decimals: 2,
            lots: Vec::new(),
            ladder: Ladder::usual(2),
            limits: Limits { assets: 2, ..Limits::default() },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prices_are_read_exactly() {
        let listing = Listing::example();
        for (text, units) in [
            ("101.25", 10_125),
            ("101.2", 10_120),
            ("101", 10_100),
            ("0.01", 1),
            ("1.2500", 125),
            (".5", 50),
            ("101.", 10_100),
            ("000000000101.250", 10_125),
        ] {
            assert_eq!(listing.units(Asset(0)).price(text), Ok(Price(units)));
            assert_eq!(listing.units(Asset(0)).price(&listing.cash(units)), Ok(Price(units)));
        }
    }

    #[test]
    fn the_ladder_is_told_for_each_set_of_steps_with_what_rounding_adds() {
        let mut listing = Listing::example();
        assert!(listing.ladder_in_words()[0].starts_with("ACME BOLT: by band, it ends 117.5/235/352.5/470 bps out"));
        listing.ladder.steps[1] = [100; 4];
        let lines = listing.ladder_in_words();
        assert!(lines[1].starts_with("BOLT: by band, it ends 470/470/470/470") && lines[2].contains("100 at 1.00"));
    }

    #[test]
    fn a_size_that_may_be_thousands_is_refused_of_a_person_and_taken_of_a_program() {
        let (listing, coin) =
            (Listing { lots: vec!["0.001".parse().unwrap()], ..Listing::example() }, Holding::Lots(Asset(0)));
        assert!(listing.read_amount(coin, "1.125").unwrap_err().message.contains("may mark thousands"));
        assert_eq!(
            [listing.read_amount(coin, "1.1250"), listing.read_sent_amount(coin, "1.125")],
            [Ok(1125), Ok(1125)]
        );
        assert!(listing.read_sent_amount(coin, "25.000").is_err());
    }

    #[test]
    fn amounts_are_read_exactly_or_not_at_all() {
        let (listing, lots) = (Listing::example(), Holding::Lots(Asset(0)));
        assert_eq!(listing.read_amount(Holding::Cash, "5000000.5"), Ok(500_000_050));
        assert_eq!(listing.read_amount(lots, "250"), Ok(250));
        assert_eq!(listing.read_amount(lots, "25.00"), Ok(25));
        for holding in [lots, Holding::Cash] {
            for listing in [2, 4].map(|decimals| Listing { decimals, ..listing.clone() }) {
                assert!(listing.read_amount(holding, "25.000").unwrap_err().message.contains("may mark thousands"));
            }
        }
        for (holding, text) in [(lots, "2.5"), (lots, "268435456"), (lots, "+1"), (Holding::Cash, "1.001")] {
            assert!(listing.read_amount(holding, text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_price_that_would_need_rounding_or_guessing_is_refused() {
        let message = |text| Listing::example().units(Asset(0)).price(text).unwrap_err().message;
        assert!(message("101.255").contains("at most 2"));
        for text in ["", "-1", "+1", "1e3", "1,5", ".", "1.2.3", "١"] {
            assert!(message(text).contains("such as 101.25"), "{text}");
        }
        for text in ["0", "671088.64", "99999999999999999999"] {
            assert!(message(text).contains("from 0.01 to 671088.63"), "{text}");
        }
    }
}
