//! A rule as a maker writes it, in TOML or JSON, and what it comes to.

use qm_market::{Asset, BANDS, Board, Holding, MAX_FILLS, MakerId, Price, Rule, Side, Slot, Terms, Top};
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

    /// The rules as the ledger takes them, still without an expiry, or what to change.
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
            let terms =
                spec.terms(listing).map_err(|advice| Code::BadRule.because(format!("{}: {advice}", spec.symbol)))?;
            rules.push(Rule { asset, terms, expiry: Slot(u64::MAX) });
        }
        Ok(rules)
    }

    /// Checks the rules' bounds, and prices them as the venue would.
    pub fn check(&self, listing: &Listing, reference: impl Fn(Asset) -> Option<Price>) -> Result<RuleCheck, Problem> {
        let (rules, me) = (self.rules(listing)?, MakerId(0));
        let board = Board::new(&listing.limits, Slot(0), reference, rules.iter().map(|rule| (me, rule)));
        let prices = |rule: &Rule| {
            let mut top = Top::new(board.reference(rule.asset));
            top.offer(rule);
            AssetQuotes::best(listing, rule.asset, &top)
        };
        let mut needs = board.needs(me);
        for rule in rules.iter().filter(|rule| board.reference(rule.asset).is_none()) {
            let asks = rule.terms[Side::Buy.index()].iter().zip(listing.limits.bands);
            needs.set(Holding::Lots(rule.asset), asks.map(|(ask, top)| u64::from(ask.fills) * u64::from(top.0)).sum());
        }
        let needs = Holding::all(listing.limits.assets).map(|holding| (holding, needs.get(holding)));
        Ok(RuleCheck {
            prices: rules.iter().map(prices).collect(),
            needs: needs.filter(|&(_, amount)| amount > 0).collect(),
        })
    }
}

impl RuleSpec {
    fn terms(&self, listing: &Listing) -> Result<[[Terms; BANDS]; 2], String> {
        let spread = millionths("spread_bps", self.spread_bps)?;
        let (widen, skew) = (millionths("widen_bps", self.widen_bps)?, millionths("skew_bps", self.skew_bps)?);
        if spread < 0 || widen < 0 {
            return Err(
                "spread_bps and widen_bps must not be negative, or the bid could pass the ask: use skew_bps".into()
            );
        }
        let mut terms = [[Terms::default(); BANDS]; 2];
        for (side, name, lean, left_out) in
            [(Side::Buy, "ask", skew, Sides::Bid), (Side::Sell, "bid", -skew, Sides::Ask)]
        {
            for (band, &fills) in
                self.fills.iter().enumerate().filter(|&(_, &fills)| fills > 0 && self.sides != left_out)
            {
                let fills = u8::try_from(fills).ok().filter(|&fills| fills <= MAX_FILLS);
                let fills = fills.ok_or_else(|| format!("each number in fills must be at most {MAX_FILLS}"))?;
                let spread = spread + widen * band as i32 + lean;
                if spread.unsigned_abs() > listing.limits.max_spread {
                    let [far, most] = [spread.unsigned_abs(), listing.limits.max_spread]
                        .map(|it| f64::from(it) / MILLIONTHS_IN_A_BASIS_POINT);
                    return Err(format!(
                        "the {name} for up to {} lots is {far} bps from the reference, and the venue allows {most}: \
                         lower spread_bps, widen_bps or skew_bps",
                        listing.limits.bands[band]
                    ));
                }
                terms[side.index()][band] = Terms { spread, fills };
            }
        }
        Ok(terms)
    }
}

fn millionths(name: &str, basis_points: f64) -> Result<i32, String> {
    let exact = basis_points * MILLIONTHS_IN_A_BASIS_POINT;
    let fits = exact.abs() < 1e6 && (exact - exact.round()).abs() < 1e-6;
    fits.then_some(exact.round() as i32).ok_or_else(|| format!("{name} must be below 10000, with at most two decimals"))
}
