//! Rules and pulls as a maker writes them, in TOML or JSON.

use qm_market::{BANDS, Side};
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use utoipa::{IntoParams, ToSchema};

use crate::{Code, Problem, Size};

/// Rules for some assets.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleSet {
    /// For how many packets they stand, if they are streamed, but one with no fills stands until it is replaced. A daemon's own file stands for as long as it runs.
    #[serde(default = "usual_life", deserialize_with = "crate::numeral::whole")]
    #[schema(default = 20, minimum = 1, maximum = 3600)]
    pub life_slots: u32,
    // `stop` keeps a maker from falling back to the reference when the program that knows better has died. It is off by
    // default, as a file's rule is there to quote when nothing else does. Set it if the file is only there for its bounds.
    // See journal/a-makers-controls.md.
    /// What follows when they lapse. A `stop` in the daemon's own file holds for all that is streamed for its assets.
    #[serde(default)]
    pub on_lapse: OnLapse,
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

/// How many slots old a reference may be, unless a rule says otherwise.
pub fn usual_age() -> u32 {
    5
}

impl Default for RuleSet {
    fn default() -> Self {
        Self { life_slots: usual_life(), on_lapse: OnLapse::File, rule: Vec::new() }
    }
}

/// How one asset is quoted: at `spread_bps`, or at `bid` and `ask`. Distances are in basis points. They and prices may have
/// any number of decimals, and are rounded in the maker's favour.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleSpec {
    /// The asset.
    pub symbol: String,
    /// How far the bid is below the reference, or `fair`, and the ask above it, for the smallest sizes.
    #[serde(default, deserialize_with = "optional_number")]
    pub spread_bps: Option<f64>,
    /// What the maker pays, before `widen_bps`, `skew_bps` and `inventory` move that. Only `ceiling` bounds it. With an
    /// `ask` alone, it does not buy.
    pub bid: Option<SidePrices>,
    /// What the maker takes, likewise. Only `floor` bounds it. With a `bid` alone, it does not sell.
    pub ask: Option<SidePrices>,
    // These two ask more for larger sizes, and lean both prices one way. Set them if its prices should depend on size
    // or side. See docs/making.md.
    /// How much further for each larger band of sizes.
    #[serde(default, deserialize_with = "number")]
    pub widen_bps: f64,
    /// Raises both prices.
    #[serde(default, deserialize_with = "number")]
    pub skew_bps: f64,
    /// For each of the four bands, how many orders each side takes in a slot. Zero quotes nothing.
    #[schema(value_type = Vec<u32>, min_items = 4, max_items = 4)]
    #[serde(deserialize_with = "crate::numeral::four_wholes")]
    pub fills: [u32; BANDS],
    /// Which sides are quoted.
    #[serde(default)]
    pub sides: Sides,
    /// If the cash does not cover all bids, assets with a higher priority get theirs first.
    #[serde(default)]
    pub priority: i32,
    // `fair`, `floor` and `ceiling` are all that stops a wrong first reference, or a drift of under 5% a minute, which
    // the guard on jumps lets through. They are off by default, as they are prices that only the maker can give. Set a
    // floor and a ceiling, or `fair`, in every rule that trades real money. See journal/a-makers-protection.md.
    /// The maker's own price to quote around. The reference then only says where the ladder stands.
    pub fair: Option<Number>,
    /// The maker never sells below this.
    pub floor: Option<Number>,
    /// The maker never buys above this.
    pub ceiling: Option<Number>,
    /// If the reference moves by more than this within 60 slots, the asset is not quoted until it is reset. Nor is it
    /// while `fair`, `bid` or `ask` is further than this from the reference. Zero turns both guards off.
    #[serde(default = "usual_jump", deserialize_with = "number")]
    #[schema(default = 500)]
    pub max_jump_bps: f64,
    /// Without `fair`, the asset is not quoted on a reference that is older than this. A fresh one is two slots old.
    #[serde(default = "usual_age", deserialize_with = "crate::numeral::whole")]
    #[schema(default = 5, minimum = 2, maximum = 3600)]
    pub max_reference_age_slots: u32,
    // Leans prices so as to bring the holding back to a target. Off by default, as only the maker can give the target.
    // Set it to keep a holding in a range: the asset is then not quoted while its balance is unknown. See
    // docs/making.md.
    /// A further skew, by what the maker holds.
    pub inventory: Option<Inventory>,
    // Bounds what trades when a price or the maker's program goes wrong, even while reports are late. Off by default,
    // as are its two bounds: only the maker can give them, a tight cap thins the quotes, and one that is reached halts
    // its asset. Set it wherever a loss must be bounded, with room for two slots' worst case. See
    // journal/a-makers-protection.md.
    /// The most that may trade over a window.
    pub cap: Option<Cap>,
    // Shows traders a price before they commit. Off by default, as anybody can read it, and who gave it. Set it to draw
    // orders, and never by a program that follows fills. See journal/a-price-before-committing.md.
    /// A spread from the reference to **publish,** for each side and band that has fills: one number, or one for each band.
    /// It binds nothing, and no pull, cap or balance changes it. A streamed rule without one leaves the file's.
    pub indicative_bps: Option<SidePrices>,
}

/// Lowers both prices when the maker holds more than its target, and raises them when it holds less.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    /// The holding at which there is no skew.
    pub target_lots: Size,
    /// How far from the target the skew reaches its full size. Up to there it is in proportion.
    pub range_lots: Size,
    /// Its full size.
    #[serde(deserialize_with = "number")]
    pub skew_bps: f64,
}

/// Bounds what trades in one asset in any `window_slots` consecutive slots. Once a bound leaves no room for another
/// fill, the asset is halted until it is reset.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Cap {
    /// The window's length.
    #[schema(minimum = 1, maximum = 3600)]
    #[serde(deserialize_with = "crate::numeral::whole")]
    pub window_slots: u32,
    /// The most that is bought and sold, together.
    pub lots: Option<Size>,
    /// The most by which the position may move, either way.
    pub net_lots: Option<Size>,
    // Lets an asset go on with nobody watching. Off by default, as a cap is usually reached because something is wrong. Set
    // it if the cap is only there to pace trading. See journal/a-makers-controls.md.
    /// The halt ends by itself after so many slots, once the window has room again.
    #[schema(minimum = 1, maximum = 3600)]
    #[serde(default, deserialize_with = "crate::numeral::optional_whole")]
    pub pause_slots: Option<u32>,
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

impl Sides {
    /// The one that a trader on this side meets.
    pub fn facing(trader: Side) -> Self {
        if trader == Side::Buy { Self::Ask } else { Self::Bid }
    }

    /// Whether a trader on this side meets one of them.
    pub fn face(self, trader: Side) -> bool {
        self == Self::Both || self == Self::facing(trader)
    }

    /// As it is written.
    pub fn name(self) -> &'static str {
        match self {
            Self::Both => "both",
            Self::Bid => "bid",
            Self::Ask => "ask",
        }
    }
}

/// Some of a maker's quotes.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Scope {
    /// Only this asset's.
    pub symbol: Option<String>,
    /// Only the bids, or only the asks.
    pub side: Option<Sides>,
}

/// What follows when a streamed rule lapses.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OnLapse {
    /// The file's rule comes back, if there is one.
    #[default]
    File,
    /// The asset is stopped until another rule is streamed for it.
    Stop,
}

/// A number, with any number of decimals. It may be in quotes.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "write a number, such as 101.25")]
pub enum Number {
    /// As `101.25`.
    Plain(#[serde(serialize_with = "never_null")] f64),
    /// As `"101.25"`.
    Quoted(String),
}

impl Number {
    /// Or what to change.
    pub fn value(&self) -> Result<f64, String> {
        match self {
            Self::Plain(value) => Ok(*value),
            Self::Quoted(text) => text.trim().parse().map_err(|_| {
                format!("{text:?} is not a number: write a plain decimal, such as 101.25, with no comma or unit")
            }),
        }
    }
}

/// JSON would have null for what is not finite, and a floor of null is no floor.
fn never_null<S: serde::Serializer>(value: &f64, output: S) -> Result<S::Ok, S::Error> {
    if value.is_finite() { output.serialize_f64(*value) } else { output.collect_str(value) }
}

fn number<'de, D: Deserializer<'de>>(input: D) -> Result<f64, D::Error> {
    Number::deserialize(input)?.value().map_err(Error::custom)
}

fn optional_number<'de, D: Deserializer<'de>>(input: D) -> Result<Option<f64>, D::Error> {
    Option::<Number>::deserialize(input)?.map(|number| number.value().map_err(Error::custom)).transpose()
}

/// One side's own prices, or spreads to publish.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "write a price, or a list of four, one for each band")]
pub enum SidePrices {
    /// The same for every band.
    All(Number),
    /// One for each of the four bands. A band with null is not quoted.
    #[schema(value_type = Vec<Option<Number>>)]
    ByBand(Box<[Option<Number>; BANDS]>),
}

impl SidePrices {
    /// The price that holds in this band, if any does.
    pub fn of_band(&self, band: u8) -> Option<&Number> {
        match self {
            Self::All(price) => Some(price),
            Self::ByBand(prices) => prices[usize::from(band)].as_ref(),
        }
    }
}

impl RuleSet {
    /// Whether it has rules, and none of them has fills.
    pub fn only_stops(&self) -> bool {
        !self.rule.is_empty() && !self.rule.iter().any(RuleSpec::has_fills)
    }

    /// The prices in a rule file as they were typed, each after its symbol, for [`check_typed_price`](crate::check_typed_price).
    pub fn typed_prices(text: &str) -> Vec<(String, String)> {
        let prices = crate::written(text)
            .into_iter()
            .filter(|it| ["floor", "ceiling", "fair", "bid", "ask"].contains(&&*it.key));
        prices.filter_map(|it| Some((it.symbol?, it.text))).collect()
    }

    /// Reads a rule file, whose [prices](Self::typed_prices) have yet to be checked.
    pub fn from_toml(text: &str) -> Result<Self, Problem> {
        let counts = |key: &str, value: &str| match key {
            _ if key.ends_with("slots") => crate::check_typed_amount(value, 0),
            _ if key.ends_with("lots") => crate::check_typed_size(value),
            _ => Ok(()),
        };
        crate::check_points(text, counts).and_then(|()| crate::read_toml(text)).map_err(|why| match text.contains('=') {
            true => Code::Malformed.because(why),
            false => Code::Malformed.because(format!(
                "rules are written in TOML, and not in CSV or JSON: write a line [[rule]] for each asset, and its fields \
                 under that, such as symbol = \"ACME\"\n{why}"
            )),
        })
    }
}

impl RuleSpec {
    /// One with no fills.
    pub fn stop(symbol: String) -> Self {
        let (spread_bps, bid, ask, widen_bps, skew_bps, fills, sides, priority) = Default::default();
        let (fair, floor, ceiling, inventory, cap, indicative_bps) = Default::default();
        Self {
            symbol,
            spread_bps,
            bid,
            ask,
            widen_bps,
            skew_bps,
            fills,
            sides,
            priority,
            fair,
            floor,
            ceiling,
            max_jump_bps: usual_jump(),
            max_reference_age_slots: usual_age(),
            inventory,
            cap,
            indicative_bps,
        }
    }

    /// One that has none is a stop.
    pub fn has_fills(&self) -> bool {
        self.fills != [0; BANDS]
    }
}
