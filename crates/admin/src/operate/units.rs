//! The units in which a description lists its assets.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use qm_api::{Listing, Units};
use qm_market::{Ladder, LotSize, Price};
use qm_protocol::estate::Estate;
use serde::Deserialize;

/// With these a lot costs from 10 to 100 in cash, and the largest order about a million or more.
const USUAL_CASH_DECIMALS: u8 = 4;

/// What a description says of one asset, under `[asset.SYMBOL]`.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AssetTable {
    /// A string, as a float would round it.
    typical_price: Option<String>,
    lot: Option<LotSize>,
}

pub fn cash_decimals(given: Option<u8>, estate: Option<&Estate>) -> Result<u8> {
    let decimals = given.or(estate.map(|estate| estate.venue.cash_decimals)).unwrap_or(USUAL_CASH_DECIMALS);
    ensure!(decimals <= 8, "cash_decimals: at most 8");
    Ok(decimals)
}

/// Each asset's lot, as a genesis file has them. A predecessor's assets keep theirs.
pub fn lots(
    tables: &BTreeMap<String, AssetTable>,
    symbols: &[String],
    (cash_decimals, ladder): (u8, &Ladder),
    estate: Option<&Estate>,
) -> Result<Vec<LotSize>> {
    if let Some(symbol) = tables.keys().find(|symbol| !symbols.contains(symbol)) {
        bail!("[asset.{symbol}]: that is not one of the symbols");
    }
    let lot = |at: usize, symbol: &String| {
        let AssetTable { typical_price, lot } =
            tables.get(symbol).unwrap_or(&AssetTable { typical_price: None, lot: None });
        match (estate.and_then(|estate| estate.lot(at)), typical_price) {
            (Some(carried), _) if lot.is_some_and(|lot| lot != carried) => {
                bail!("keep its predecessor's lot of {carried}")
            }
            (Some(carried), _) => Ok(carried),
            (None, Some(price)) => {
                Ok(Units::choose(price, *lot, cash_decimals, ladder.steps[at]).map_err(anyhow::Error::msg)?.lot)
            }
            (None, None) if lot.is_some() => bail!("give its typical_price too, by which its lot is checked"),
            (None, None) => Ok(LotSize::default()),
        }
    };
    let lots = symbols.iter().enumerate().map(|(at, it)| lot(at, it).with_context(|| format!("[asset.{it}]")));
    let mut lots: Vec<_> = lots.collect::<Result<_>>()?;
    while lots.pop_if(|lot| *lot == LotSize::default()).is_some() {}
    Ok(lots)
}

/// A line for each set of assets that share their units.
pub fn in_words(listing: &Listing) -> Vec<String> {
    let mut sets = BTreeMap::<_, Vec<_>>::new();
    for asset in listing.assets() {
        let units = listing.units(asset);
        let [tick, highest] = [1, qm_market::PRICE_BOUND - 1].map(|price| units.show(Price(price)));
        let (lot, largest) = (units.lot, units.size(listing.largest_order(asset)));
        let words = format!("sizes in steps of {lot} up to {largest}, and prices in steps of {tick} up to {highest}");
        sets.entry(words).or_default().push(listing.symbol(asset));
    }
    sets.into_iter().map(|(words, symbols)| format!("{}: {words}", symbols.join(" "))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lots_by(text: &str, estate: Option<&Estate>) -> String {
        let symbols = ["ACME", "BOLT", "COIN"].map(String::from);
        match lots(&toml::from_str(text).unwrap(), &symbols, (4, &Ladder::usual(3)), estate) {
            Ok(lots) => Vec::from_iter(lots.iter().map(LotSize::to_string)).join(" "),
            Err(error) => format!("{error:#}"),
        }
    }

    #[test]
    fn a_new_assets_lot_follows_its_typical_price_and_a_carried_ones_stays() {
        assert_eq!([lots_by("", None), lots_by("BOLT.typical_price = '720000'", None)], ["", "1 0.0001"]);
        assert!(lots_by("BOLT.lot = '10'", None).contains("typical_price too"));
        assert!(
            lots_by("BOLT = { typical_price = '1.09', lot = '1' }", None).starts_with("[asset.BOLT]: with a lot of 1")
        );
        assert!(lots_by("BOLT.typical_price = '720.000'", None).contains("may mark thousands"));
        assert!(lots_by("NOPE.typical_price = '1'", None).contains("not one of the symbols"));

        let mut stage = qm_ledger::testing::Stage::opened();
        stage.slots(2);
        stage.until(|ledger| ledger.backlog() == 0);
        let mut estate = stage.ledger.estate().unwrap();
        estate.since_format_3.lots = vec!["0.01".parse().unwrap()];
        let text = "BOLT.typical_price = '720000'\nCOIN.typical_price = '1.09'";
        assert_eq!(lots_by(text, Some(&estate)), "0.01 1 10");
        assert!(lots_by("ACME.lot = '1'", Some(&estate)).ends_with("lot of 0.01"));
    }
}
