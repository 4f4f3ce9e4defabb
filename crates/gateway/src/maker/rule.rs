//! A rule as a maker writes it, in TOML or JSON, and the quotes that it comes to.
//!
//! A rule gives the worst price that the maker accepts in each book. Its quote is on the tightest rung that is at least
//! that good for the maker. If even the widest is not, there is no quote.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use qm_market::{Asset, BANDS, Book, Holding, Price, Quote, ReferencePrices, Side};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::protection::{Room, is_far};
use crate::{Code, Listing, Problem};

const MILLION: i64 = 1_000_000;
const MILLIONTHS_IN_A_BASIS_POINT: f64 = 100.0;
const LIFE_SLOTS: RangeInclusive<u32> = 1..=3600;
pub(super) const WINDOW_SLOTS: RangeInclusive<u32> = 1..=3600;
/// References are announced two slots ahead, so none is younger than that.
const REFERENCE_AGES: RangeInclusive<u32> = 2..=3600;

/// Rules for some assets.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleSet {
    /// For how many packets they stand, if they are streamed, but one with no fills stands until it is replaced. A daemon's own file stands for as long as it runs.
    #[serde(default = "usual_life")]
    #[schema(default = 20, minimum = 1, maximum = 3600)]
    pub life_slots: u32,
    /// At most one for an asset.
    #[serde(default)]
    pub rule: Vec<RuleSpec>,
}

fn usual_life() -> u32 {
    20
}

fn usual_jump() -> f64 {
    500.0
}

fn usual_age() -> u32 {
    5
}

impl Default for RuleSet {
    fn default() -> Self {
        Self { life_slots: usual_life(), rule: Vec::new() }
    }
}

/// How one asset is quoted. Distances are in basis points, with up to two decimals. Prices are decimals in strings.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleSpec {
    /// The asset.
    pub symbol: String,
    /// How far the bid is below the reference, or `fair`, and the ask above it, for the smallest sizes.
    pub spread_bps: f64,
    // These two ask more for larger sizes, and lean both prices one way. Set them if its prices should depend on size
    // or side. See docs/making.md.
    /// How much further for each larger band of sizes.
    #[serde(default)]
    pub widen_bps: f64,
    /// Raises both prices.
    #[serde(default)]
    pub skew_bps: f64,
    /// For each of the four bands, how many orders each side takes in a slot. Zero quotes nothing.
    #[schema(value_type = Vec<u32>, min_items = 4, max_items = 4)]
    pub fills: [u32; BANDS],
    /// Which sides are quoted.
    #[serde(default)]
    pub sides: Sides,
    // `fair`, `floor` and `ceiling` are all that stops a wrong first reference, or a drift of under 5% a minute, which
    // the guard on jumps lets through. They are off by default, as they are prices that only the maker can give. Set a
    // floor and a ceiling, or `fair`, in every rule that trades real money. See journal/a-makers-protection.md.
    /// The maker's own price to quote around. The reference then only says where the ladder stands.
    pub fair: Option<String>,
    /// The maker never sells below this.
    pub floor: Option<String>,
    /// The maker never buys above this.
    pub ceiling: Option<String>,
    /// If the reference moves by more than this within 60 slots, the asset is not quoted until it is reset. Nor is it
    /// while `fair` is further than this from the reference. Zero turns both guards off.
    #[serde(default = "usual_jump")]
    #[schema(default = 500)]
    pub max_jump_bps: f64,
    /// Without `fair`, the asset is not quoted on a reference that is older than this. A fresh one is two slots old.
    #[serde(default = "usual_age")]
    #[schema(default = 5, minimum = 2, maximum = 3600)]
    pub max_reference_age_slots: u32,
    // Leans prices so as to bring the holding back to a target. Off by default, as only the maker can give the target.
    // Set it to keep a holding in a range: the asset is then not quoted while its balance is unknown. See
    // docs/making.md.
    /// A further skew, by what the maker holds.
    pub inventory: Option<Inventory>,
    // Bounds what trades when a price or the maker's program goes wrong, even while reports are late. Off by default,
    // as are its two bounds: only the maker can give them, a tight cap thins the quotes, and one that is reached halts
    // the maker. Set it wherever a loss must be bounded, with room for two slots' worst case. See
    // journal/a-makers-protection.md.
    /// The most that may trade over a window.
    pub cap: Option<Cap>,
}

/// Lowers both prices when the maker holds more than its target, and raises them when it holds less.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    /// The holding at which there is no skew.
    pub target_lots: u32,
    /// How far from the target the skew reaches its full size. Up to there it is in proportion.
    pub range_lots: u32,
    /// Its full size.
    pub skew_bps: f64,
}

/// Bounds what trades in one asset in any `window_slots` consecutive slots. Once a bound leaves no room for another
/// fill, the maker quotes nothing, in any asset, until it is reset.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Cap {
    /// The window's length.
    #[schema(minimum = 1, maximum = 3600)]
    pub window_slots: u32,
    /// The most lots bought plus lots sold.
    pub lots: Option<u32>,
    /// The most by which the position may move, either way.
    pub net_lots: Option<u32>,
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

/// What a maker quotes for one asset in one slot.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Offer {
    /// The asset.
    pub symbol: String,
    /// Where the ladder stands. Null if the venue has no reference, and then nothing is quoted.
    pub reference: Option<String>,
    /// From the smallest sizes to the largest.
    pub bands: Vec<BandOffer>,
}

/// A maker's prices for a range of sizes.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BandOffer {
    /// The largest size that the prices are for.
    pub up_to: u32,
    /// What the maker buys at.
    pub bid: Option<String>,
    /// How many orders the bid takes.
    pub bid_fills: u8,
    /// What the maker sells at.
    pub ask: Option<String>,
    /// How many orders the ask takes.
    pub ask_fills: u8,
}

/// What some rules come to at given reference prices, with each inventory on its target and nothing traded.
pub struct RuleCheck {
    /// For each rule.
    pub prices: Vec<Offer>,
    /// What the maker must hold for all the quotes to be live. Assets with no reference add nothing to the cash.
    pub needs: Vec<(Holding, u64)>,
}

/// A rule that is in bounds, in the venue's units. Distances are in millionths.
#[derive(Clone)]
pub(crate) struct Rule {
    pub spec: RuleSpec,
    pub asset: Asset,
    pub max_jump: Option<i64>,
    pub max_age: u32,
    pub fair: Option<Price>,
    /// The books in which it quotes: each with its distance against the trader, and its fills.
    books: Vec<(Book, i64, u8)>,
    floor: Option<Price>,
    ceiling: Option<Price>,
    inventory_skew: i64,
}

impl RuleSet {
    /// Whether it has rules, and none of them has fills.
    pub(crate) fn only_stops(&self) -> bool {
        !self.rule.is_empty() && self.rule.iter().flat_map(|rule| &rule.fills).all(|&fills| fills == 0)
    }

    /// Reads a rule file.
    pub fn from_toml(text: &str) -> Result<Self, Problem> {
        toml::from_str(text).map_err(|error| Code::Malformed.because(error.to_string().trim_end()))
    }

    pub(crate) fn checked(&self, listing: &Listing) -> Result<BTreeMap<Asset, Rule>, Problem> {
        within("life_slots", self.life_slots, LIFE_SLOTS).map_err(|advice| Code::BadRule.because(advice))?;
        let mut rules = BTreeMap::new();
        for spec in &self.rule {
            let asset = listing.asset(&spec.symbol)?;
            let rule = Rule::new(spec, asset, listing);
            let rule = rule.map_err(|advice| Code::BadRule.because(format!("{}: {advice}", spec.symbol)))?;
            if rules.insert(asset, rule).is_some() {
                return Err(Code::BadRule.because(format!("{} has two rules: remove one", spec.symbol)));
            }
        }
        Ok(rules)
    }

    /// Checks the rules' bounds, and prices them as a daemon would.
    pub fn check(&self, listing: &Listing, references: &ReferencePrices) -> Result<RuleCheck, Problem> {
        let (rules, limits) = (self.checked(listing)?, &listing.limits);
        let mut quotes = vec![Quote::default(); limits.book_count()];
        for rule in rules.values() {
            let wrong = |advice| Code::BadRule.because(format!("{}: {advice}", rule.spec.symbol));
            rule.check_fair(listing, references).map_err(wrong)?;
            rule.quote(listing, references, None, &mut quotes);
            let mut room = rule.spec.cap.map(Room::whole).unwrap_or_default();
            room.trim(limits, rule.asset, &mut quotes);
        }
        let prices = rules.keys().map(|&asset| Offer::new(listing, asset, references, &quotes)).collect();
        // Asks need their lots whatever the price turns out to be.
        for rule in rules.values().filter(|rule| references.get(rule.asset).is_none()) {
            rule.books.iter().for_each(|&(book, _, fills)| quotes[book.index()].fills = fills);
        }
        let needs = listing.ladder.needs(limits, references, &quotes);
        let needs = Holding::all(limits.assets).map(|holding| (holding, needs.get(holding)));
        Ok(RuleCheck { prices, needs: needs.filter(|&(_, amount)| amount > 0).collect() })
    }
}

impl Rule {
    /// The error says which number to change.
    fn new(spec: &RuleSpec, asset: Asset, listing: &Listing) -> Result<Self, String> {
        let price = |name: &str, text: &Option<String>| {
            let read = text.as_deref().map(|text| listing.price(text)).transpose();
            read.map_err(|problem| format!("{name}: {problem}"))
        };
        within("max_reference_age_slots", spec.max_reference_age_slots, REFERENCE_AGES)?;
        let mut rule = Self {
            spec: spec.clone(),
            asset,
            max_jump: Some(distance("max_jump_bps", spec.max_jump_bps)?).filter(|&jump| jump > 0),
            max_age: spec.max_reference_age_slots,
            fair: price("fair", &spec.fair)?,
            books: books(spec, asset, listing)?,
            floor: price("floor", &spec.floor)?,
            ceiling: price("ceiling", &spec.ceiling)?,
            inventory_skew: 0,
        };
        if let Some(inventory) = spec.inventory {
            within("inventory.range_lots", inventory.range_lots, 1..=u32::MAX)?;
            rule.inventory_skew = distance("inventory.skew_bps", inventory.skew_bps)?;
        }
        if let Some(cap) = spec.cap {
            within("cap.window_slots", cap.window_slots, WINDOW_SLOTS)?;
            if cap.lots.or(cap.net_lots).is_none() {
                return Err("a cap needs cap.lots, cap.net_lots or both".into());
            }
            let least = rule.smallest_fill(listing);
            for (name, lots) in [("cap.lots", cap.lots), ("cap.net_lots", cap.net_lots)] {
                if lots.is_some_and(|lots| u64::from(lots) < least) {
                    return Err(format!(
                        "{name} must be at least {least}, which one fill of the smallest quoted band can take"
                    ));
                }
            }
        }
        Ok(rule)
    }

    /// The same rule, with each of `file`'s bounds that is tighter than its own.
    pub fn bounded_by(self, file: &Self) -> Self {
        Self {
            floor: self.floor.max(file.floor),
            ceiling: self.ceiling.into_iter().chain(file.ceiling).min(),
            max_jump: self.max_jump.into_iter().chain(file.max_jump).min(),
            max_age: self.max_age.min(file.max_age),
            ..self
        }
    }

    /// Fails if its fair price is as far from the reference as a jump. One of them is then wrong, and the quotes would go at
    /// the ladder's very end.
    pub fn check_fair(&self, listing: &Listing, references: &ReferencePrices) -> Result<(), String> {
        match (self.fair, references.get(self.asset), self.max_jump) {
            (Some(fair), Some(reference), Some(most)) if is_far(reference, fair, most) => {
                let [fair, reference] = [fair, reference].map(|price| listing.cash(price.0));
                Err(format!("its fair price of {fair} is further than max_jump_bps from the reference of {reference}"))
            }
            _ => Ok(()),
        }
    }

    /// The top of the smallest band that it quotes: the least room in which it can quote at all.
    pub fn smallest_fill(&self, listing: &Listing) -> u64 {
        self.books.iter().map(|&(book, ..)| listing.limits.sizes(book).1.0.into()).min().unwrap_or(0)
    }

    /// Whether it would quote anything.
    pub fn has_fills(&self) -> bool {
        !self.books.is_empty()
    }

    /// Writes its books' quotes, for a maker that holds this many lots, or is on its target.
    pub fn quote(&self, listing: &Listing, references: &ReferencePrices, held: Option<u64>, quotes: &mut [Quote]) {
        let Some(centre) = self.fair.or(references.get(self.asset)).map(|price| i64::from(price.0)) else { return };
        let raise = self.spec.inventory.zip(held).map_or(0, |(inventory, held)| {
            let range = i64::from(inventory.range_lots);
            self.inventory_skew * (i64::from(inventory.target_lots) - held as i64).clamp(-range, range) / range
        });
        for &(book, distance, fills) in &self.books {
            // Each is rounded in the maker's favour.
            let worst = match book.side {
                Side::Buy => {
                    let ask = -(-centre * (MILLION + distance + raise)).div_euclid(MILLION);
                    ask.max(self.floor.map_or(0, |floor| floor.0.into()))
                }
                Side::Sell => {
                    let bid = (centre * (MILLION - distance + raise)).div_euclid(MILLION);
                    bid.min(self.ceiling.map_or(i64::MAX, |ceiling| ceiling.0.into()))
                }
            };
            let rungs = listing.ladder.prices(book, references);
            let rung = rungs.zip(u32::try_from(worst).ok()).and_then(|(rungs, worst)| rungs.rung_for(Price(worst)));
            quotes[book.index()] = rung.map(|rung| Quote { rung, fills }).unwrap_or_default();
        }
    }
}

/// The books that a rule quotes in. One that would be wider than the ladder even at rest is a mistake.
fn books(spec: &RuleSpec, asset: Asset, listing: &Listing) -> Result<Vec<(Book, i64, u8)>, String> {
    let (spread, widen) = (distance("spread_bps", spec.spread_bps)?, distance("widen_bps", spec.widen_bps)?);
    let (skew, ladder) = (millionths("skew_bps", spec.skew_bps)?, &listing.ladder);
    let mut books = Vec::new();
    for (band, &fills) in (0..).zip(&spec.fills).filter(|&(_, &fills)| fills > 0) {
        within(&format!("fills[{band}]"), fills, 0..=ladder.most_fills.into())?;
        for (side, name, lean, left_out) in
            [(Side::Buy, "ask", skew, Sides::Bid), (Side::Sell, "bid", -skew, Sides::Ask)]
        {
            if spec.sides == left_out {
                continue;
            }
            let book = Book { asset, side, band };
            let (widened, widest) =
                (spread + widen * i64::from(band), ladder.spread(book, (ladder.rungs.len() - 1) as u8).into());
            if widened + lean > widest {
                let advice = match () {
                    () if spread > widest => "lower spread_bps",
                    () if widened > widest => "lower widen_bps",
                    () => "bring skew_bps nearer to zero",
                };
                let [far, most] = [widened + lean, widest].map(|it| it as f64 / MILLIONTHS_IN_A_BASIS_POINT);
                let lots = listing.limits.sizes(book).1;
                return Err(format!(
                    "the {name} for up to {lots} lots is {far} bps out, and the ladder ends at {most}: {advice}"
                ));
            }
            books.push((book, widened + lean, fills as u8));
        }
    }
    Ok(books)
}

impl Offer {
    /// One asset's part of a maker's quotes.
    pub(crate) fn new(listing: &Listing, asset: Asset, references: &ReferencePrices, quotes: &[Quote]) -> Self {
        let quoted = |side, band| {
            let book = Book { asset, side, band };
            let quote = quotes.get(book.index()).filter(|quote| quote.fills > 0)?;
            Some((
                listing.cash(listing.ladder.prices(book, references)?.prices[usize::from(quote.rung)].0),
                quote.fills,
            ))
        };
        let band = |(band, largest): (u8, qm_market::Lots)| {
            let [(bid, bid_fills), (ask, ask_fills)] = [Side::Sell, Side::Buy].map(|side| quoted(side, band).unzip());
            BandOffer {
                up_to: largest.0,
                bid,
                bid_fills: bid_fills.unwrap_or(0),
                ask,
                ask_fills: ask_fills.unwrap_or(0),
            }
        };
        Self {
            symbol: listing.symbol(asset).to_owned(),
            reference: references.get(asset).map(|price| listing.cash(price.0)),
            bands: (0..).zip(listing.limits.bands).map(band).collect(),
        }
    }
}

fn within(name: &str, value: u32, bounds: RangeInclusive<u32>) -> Result<(), String> {
    bounds
        .contains(&value)
        .then_some(())
        .ok_or_else(|| format!("{name} must be from {} to {}", bounds.start(), bounds.end()))
}

fn distance(name: &str, basis_points: f64) -> Result<i64, String> {
    let distance = millionths(name, basis_points)?;
    (distance >= 0).then_some(distance).ok_or_else(|| format!("{name} must not be negative"))
}

fn millionths(name: &str, basis_points: f64) -> Result<i64, String> {
    let exact = basis_points * MILLIONTHS_IN_A_BASIS_POINT;
    let fits = exact.abs() < 1e6 && (exact - exact.round()).abs() < 1e-6;
    fits.then_some(exact.round() as i64).ok_or_else(|| format!("{name} must be below 10000, with at most two decimals"))
}
