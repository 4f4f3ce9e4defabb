//! A rule as a maker writes it, in TOML or JSON, and what it comes to.

use qm_market::{Asset, BANDS, BOOKS_PER_ASSET, Book, Holding, Price, Quote, ReferencePrices, Side};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AssetQuotes, Code, Listing, Problem};

const MILLIONTHS_IN_A_BASIS_POINT: f64 = 100.0;
const LIFE_SLOTS: std::ops::RangeInclusive<u32> = 4..=3600;

/// Rules for some assets.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleSet {
    /// How long they stand unless they are renewed.
    #[serde(default = "usual_life")]
    #[schema(default = 20, minimum = 4, maximum = 3600)]
    pub life_slots: u32,
    /// At most one for an asset.
    #[serde(default)]
    pub rule: Vec<RuleSpec>,
}

fn usual_life() -> u32 {
    20
}

impl Default for RuleSet {
    fn default() -> Self {
        Self { life_slots: usual_life(), rule: Vec::new() }
    }
}

/// How one asset is quoted. Distances are from its reference price, in basis points with up to two decimals.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleSpec {
    /// The asset.
    pub symbol: String,
    /// How far the bid is below the reference, and the ask above it, for the smallest sizes.
    pub spread_bps: f64,
    /// How much further for each larger band of sizes.
    #[serde(default)]
    pub widen_bps: f64,
    /// Raises both prices. A maker who holds too much makes it negative.
    #[serde(default)]
    pub skew_bps: f64,
    /// The caps: for each of the four bands, how many orders each side takes in a slot. Zero quotes nothing.
    #[schema(value_type = Vec<u32>, min_items = 4, max_items = 4)]
    pub fills: [u32; BANDS],
    /// Which sides are quoted.
    #[serde(default)]
    pub sides: Sides,
}

/// The sides that a rule quotes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Sides {
    /// The maker buys and sells.
    #[default]
    Both,
    /// The maker only buys.
    Bid,
    /// The maker only sells.
    Ask,
}

/// One asset's quotes, in the order of its books.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rule {
    pub(crate) asset: Asset,
    pub(crate) quotes: [Quote; BOOKS_PER_ASSET],
}

/// A quote for every book, from rules for some of the assets.
pub(crate) fn quotes_of<'a>(listing: &Listing, rules: impl IntoIterator<Item = &'a Rule>) -> Vec<Quote> {
    let mut quotes = vec![[Quote::default(); BOOKS_PER_ASSET]; listing.limits.assets.into()];
    rules.into_iter().for_each(|rule| quotes[rule.asset.index()] = rule.quotes);
    quotes.into_flattened()
}

/// What some rules come to at given reference prices.
pub struct RuleCheck {
    /// For each rule.
    pub prices: Vec<AssetQuotes>,
    /// What the maker must hold for all the quotes to be live. Assets with no reference add nothing to the cash.
    pub needs: Vec<(Holding, u64)>,
}

impl RuleSet {
    /// Reads a rule file.
    pub fn from_toml(text: &str) -> Result<Self, Problem> {
        toml::from_str(text).map_err(|error| Code::Malformed.because(error.to_string().trim_end()))
    }

    /// The rules as quotes on the ladder, or what to change.
    pub fn rules(&self, listing: &Listing) -> Result<Vec<Rule>, Problem> {
        if !LIFE_SLOTS.contains(&self.life_slots) {
            let (least, most) = LIFE_SLOTS.into_inner();
            return Err(Code::BadRule.because(format!("life_slots must be from {least} to {most}")));
        }
        let mut rules = Vec::<Rule>::new();
        for spec in &self.rule {
            let asset = listing.asset(&spec.symbol)?;
            if rules.iter().any(|other| other.asset == asset) {
                return Err(Code::BadRule.because(format!("{} has two rules: remove one", spec.symbol)));
            }
            let quotes = spec
                .quotes(listing, asset)
                .map_err(|advice| Code::BadRule.because(format!("{}: {advice}", spec.symbol)))?;
            rules.push(Rule { asset, quotes });
        }
        Ok(rules)
    }

    /// Checks the rules' bounds, and prices them as the venue would.
    pub fn check(&self, listing: &Listing, reference: impl Fn(Asset) -> Option<Price>) -> Result<RuleCheck, Problem> {
        let (rules, references) = (self.rules(listing)?, ReferencePrices::from_iter(listing.assets().map(reference)));
        let quotes = quotes_of(listing, &rules);
        let price = |book: Book| {
            let Quote { rung, fills } = quotes[book.index()];
            listing.ladder.prices(book, &references).filter(|_| fills > 0).map(|rungs| rungs.prices[usize::from(rung)])
        };
        let prices = |rule: &Rule| AssetQuotes::new(listing, rule.asset, &references, price);
        let needs = listing.ladder.needs(&listing.limits, &references, &quotes);
        let needs = Holding::all(listing.limits.assets).map(|holding| (holding, needs.get(holding)));
        Ok(RuleCheck {
            prices: rules.iter().map(prices).collect(),
            needs: needs.filter(|&(_, amount)| amount > 0).collect(),
        })
    }
}

impl RuleSpec {
    fn quotes(&self, listing: &Listing, asset: Asset) -> Result<[Quote; BOOKS_PER_ASSET], String> {
        let spread = millionths("spread_bps", self.spread_bps)?;
        let (widen, skew) = (millionths("widen_bps", self.widen_bps)?, millionths("skew_bps", self.skew_bps)?);
        if spread < 0 || widen < 0 {
            return Err(
                "spread_bps and widen_bps must not be negative, or the bid could pass the ask: use skew_bps".into()
            );
        }
        let (mut quotes, ladder) = ([Quote::default(); BOOKS_PER_ASSET], &listing.ladder);
        for (side, name, lean, left_out) in
            [(Side::Buy, "ask", skew, Sides::Bid), (Side::Sell, "bid", -skew, Sides::Ask)]
        {
            for (band, &fills) in
                self.fills.iter().enumerate().filter(|&(_, &fills)| fills > 0 && self.sides != left_out)
            {
                let fills = u8::try_from(fills).ok().filter(|&fills| fills <= ladder.most_fills);
                let fills =
                    fills.ok_or_else(|| format!("each number in fills must be at most {}", ladder.most_fills))?;
                let spread = spread + widen * band as i32 + lean;
                let book = Book { asset, side, band: band as u8 };
                let quote = ladder.quote_at_spread(book, spread, fills);
                if quote.fills == 0 {
                    let [far, most] = [spread, ladder.spread(book, (ladder.rungs.len() - 1) as u8)]
                        .map(|it| f64::from(it) / MILLIONTHS_IN_A_BASIS_POINT);
                    return Err(format!(
                        "the {name} for up to {} lots is {far} bps from the reference, and the venue allows {most}: \
                         lower spread_bps, widen_bps or skew_bps",
                        listing.limits.bands[band]
                    ));
                }
                quotes[book.index() % BOOKS_PER_ASSET] = quote;
            }
        }
        Ok(quotes)
    }
}

fn millionths(name: &str, basis_points: f64) -> Result<i32, String> {
    let exact = basis_points * MILLIONTHS_IN_A_BASIS_POINT;
    let fits = exact.abs() < 1e6 && (exact - exact.round()).abs() < 1e-6;
    fits.then_some(exact.round() as i32).ok_or_else(|| format!("{name} must be below 10000, with at most two decimals"))
}
