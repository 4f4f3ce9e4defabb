//! What a maker is shown of its rules, quotes and fills.

use qm_market::Side;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{RuleSpec, Scope, Size};

/// What one of a maker's quotes traded in one slot. It never says with whom.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Fill {
    /// Counted from 1.
    pub number: u64,
    /// The slot in which it traded.
    pub slot: u64,
    /// The slot whose result told of it, which is the next that had one. Null in records of formats 1 to 3.
    #[serde(default)]
    pub told_in: Option<u64>,
    /// The asset.
    pub symbol: String,
    /// The maker's own side: `buy` or `sell`.
    #[schema(value_type = String, pattern = "^(buy|sell)$")]
    pub side: Side,
    /// How many orders the quote took.
    pub orders: u8,
    /// Their total size.
    pub lots: Size,
    /// For each coin or share.
    pub price: String,
    /// The venue has since been halted at the balances from before that result. So it counts for nothing. If its own slot
    /// stands, a successor's first result tells of it again.
    pub void: bool,
    /// When its slot closed, in milliseconds since 1970. Null in records of format 1.
    pub time_ms: Option<u64>,
    /// The asset's reference in that slot. Null in records of format 1.
    pub reference: Option<String>,
}

impl Fill {
    /// The result that it stands or falls with.
    pub fn result(&self) -> qm_market::Slot {
        qm_market::Slot(self.told_in.unwrap_or(self.slot))
    }
}

/// A maker's rules, and how they fare. Nobody else is told any of it.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Quoting {
    /// The slot of the next packet. Earlier packets have gone, and may still fill. Null until the daemon is ready.
    pub slot: Option<u64>,
    /// Why the maker, or some of its assets, is halted. A reset ends that.
    pub halted: Option<String>,
    /// The assets that their caps have halted, if that is all that is halted. The others go on.
    #[serde(default)]
    pub halted_only: Vec<String>,
    /// Each asset with a side that is pulled by name. Only an unpull ends that.
    #[serde(default)]
    pub pulled: Vec<Scope>,
    /// One for each asset that has a rule.
    pub rules: Vec<Standing>,
    /// Whether `rules` leaves some out. Only a stream's answer to rules does, which has just their assets.
    #[serde(default)]
    pub partial: bool,
    /// Why quotes were not live in the last result.
    pub not_live: Vec<Shortfall>,
    /// The holdings that are too small for the rules, so that the next packet has fewer fills than they ask for.
    #[serde(default)]
    pub trimmed: Vec<Shortfall>,
}

/// The rule for one asset.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Standing {
    /// As it was written.
    pub rule: RuleSpec,
    /// For a streamed rule that has fills, the first slot without it.
    pub lapses: Option<u64>,
    /// Whether a streamed rule has stopped the asset, by having no fills or by lapsing. That lasts until another is streamed for it.
    pub stopped: bool,
    /// What the next packet holds, so far.
    pub offer: Offer,
    /// Why that is nothing.
    pub withheld: Option<String>,
    /// Whether that is only because the last packet's quotes take up its cap, or the venue does not trade in the slot.
    #[serde(default)]
    pub waits: bool,
    /// Each reason why a side or a band has less than the rule asks for.
    #[serde(default)]
    pub reduced: Vec<String>,
    /// Whether the last result held quotes of this rule's.
    pub in_force: bool,
}

/// A holding that does not cover its quotes' worst case.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    /// `cash`, which all bids need, or the symbol whose asks need it.
    pub holding: String,
    /// What would be enough.
    pub needs: String,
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
    /// In words, each quote that rounding has made markedly wider than the rule asks for.
    #[serde(default)]
    pub widened: Vec<String>,
}

/// A maker's prices for a range of sizes.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BandOffer {
    /// The largest size that the prices are for.
    pub up_to: Size,
    /// What the maker buys at.
    pub bid: Option<String>,
    /// How many orders the bid takes.
    pub bid_fills: u8,
    /// What the maker sells at.
    pub ask: Option<String>,
    /// How many orders the ask takes.
    pub ask_fills: u8,
    /// The bid that the rule asks for. `bid` is the nearest rung at or below it.
    pub wanted_bid: Option<String>,
    /// The ask that the rule asks for. `ask` is the nearest rung at or above it.
    pub wanted_ask: Option<String>,
    /// How far `bid` is below the reference, in basis points.
    pub bid_bps: Option<f64>,
    /// How far `ask` is above it.
    pub ask_bps: Option<f64>,
}
