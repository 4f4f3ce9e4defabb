//! A block or a list as its trader writes it, and as the desk shows it.

use qm_market::{Asset, Holding, Lots, Order, PRICE_BOUND, Price, Side};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::MAX_RETRY_SLOTS;
use crate::{Cancel, Code, Listing, OrderRequest, Problem, Size};

/// What every parent order is shown with.
pub const WARNING: &str =
    "asking in many slots helps those who would name a trader: use few slices, and a limit with room";
const BPS: u64 = 10_000;
const USUAL_SLOTS: u32 = 60;

/// A parent order, which the daemon works in slices. A block has one leg, and a list several. Each slice is an order.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ParentRequest {
    /// As an order's, with which it shares one space of names.
    pub id: String,
    /// One for each asset. Nothing is bought until every sale has filled.
    pub legs: Vec<LegRequest>,
    /// For how many slots that trade it works, as fast as it can: 60 by default. What is left then is not sent.
    #[serde(default, deserialize_with = "crate::numeral::optional_whole")]
    pub slots: Option<u32>,
    /// In place of `slots`: it is spread over this time, and its slices go at random moments.
    #[serde(default, deserialize_with = "crate::numeral::optional_whole")]
    pub over_seconds: Option<u32>,
}

/// What to trade of one asset. It needs a `limit`, a `limit_bps` or both, of which the tighter holds.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LegRequest {
    /// `buy` or `sell`.
    #[schema(value_type = String, pattern = "^(buy|sell)$")]
    pub side: Side,
    /// In the asset's coins or shares, and a multiple of its lot.
    pub size: Size,
    /// The asset.
    pub symbol: String,
    /// The worst price, as a decimal in a string.
    pub limit: Option<String>,
    /// The worst price, in basis points from the latest reference as each slice is made.
    #[serde(default, deserialize_with = "crate::numeral::optional_whole")]
    pub limit_bps: Option<u32>,
    /// The largest slice. By default, the venue's largest order. After one that finds no quote they shrink, and then grow back.
    pub slice: Option<Size>,
    /// The smallest slice. Only the last may be smaller.
    pub min_slice: Option<Size>,
}

impl ParentRequest {
    /// For how many slots it works, unless it has a time.
    pub fn slots(&self) -> u32 {
        self.slots.unwrap_or(USUAL_SLOTS)
    }

    /// Whether another differs at most in how its limits are written.
    pub fn means_the_same(&self, other: &Self, listing: &Listing) -> bool {
        let plainly = |mut request: Self| {
            for LegRequest { symbol, limit, .. } in &mut request.legs {
                let units = listing.asset(symbol).ok().map(|asset| listing.units(asset));
                let plain = units.and_then(|units| Some(units.show(units.price(limit.as_deref()?).ok()?)));
                *limit = plain.or(limit.take());
            }
            Self { slots: Some(request.slots()), ..request }
        };
        plainly(self.clone()) == plainly(other.clone())
    }

    /// Each leg as one order at its worst price, by these references.
    pub fn orders(&self, listing: &Listing, reference: impl Fn(Asset) -> Option<Price>) -> Result<Vec<Order>, Problem> {
        OrderRequest::check_id(&self.id)?;
        if self.legs.is_empty() || !(1..MAX_RETRY_SLOTS).contains(&self.slots()) {
            return Err(Code::Malformed.because(format!("it needs a leg, and from 1 to {} slots", MAX_RETRY_SLOTS - 1)));
        }
        if self.slots.is_some() && self.over_seconds.is_some() {
            return Err(Code::Malformed.because("give slots or over_seconds, and not both"));
        }
        let order = |(at, leg): (usize, &LegRequest)| match self.legs[..at].iter().any(|it| it.symbol == leg.symbol) {
            true => Err(Code::Malformed.because(format!("{} has two legs: make one of them", leg.symbol))),
            false => leg.order(listing, &reference).map_err(|problem| leg.blame(problem)),
        };
        self.legs.iter().enumerate().map(order).collect()
    }
}

impl LegRequest {
    /// The same problem, naming this leg.
    pub fn blame(&self, problem: Problem) -> Problem {
        problem.code.because(format!("{} {} {}: {problem}", self.side, self.size, self.symbol))
    }

    /// The sizes of its slices in lots, if it is of this asset and has passed its checks.
    pub fn slices(&self, listing: &Listing, asset: Asset) -> std::ops::RangeInclusive<u32> {
        let lots = |size: Option<Size>| listing.units(asset).lots(size?);
        let largest = [Some(self.size), self.slice].into_iter().filter_map(lots);
        lots(self.min_slice).unwrap_or(1)..=largest.fold(listing.largest_order(asset), u32::min)
    }

    /// As one order at its worst price, by these references.
    pub fn order(&self, listing: &Listing, reference: impl Fn(Asset) -> Option<Price>) -> Result<Order, Problem> {
        let (asset, side) = (listing.asset(&self.symbol)?, self.side);
        let units = listing.units(asset);
        let lots = |name, size, most| {
            units.lots_within(size, 1, most).map_err(|advice| Code::BadSize.because(format!("its {name} {advice}")))
        };
        let size = Lots(lots("size", self.size, Holding::Lots(asset).bound() as u32 - 1)?);
        self.slice.map(|slice| lots("slice", slice, u32::MAX)).transpose()?;
        self.min_slice.map(|slice| lots("smallest slice", slice, *self.slices(listing, asset).end())).transpose()?;
        let fixed = self.limit.as_deref().map(|limit| units.price(limit)).transpose()?;
        let floating = self.limit_bps.map(u64::from).map(|bps| {
            if bps >= BPS {
                return Err(Code::BadPrice.because(format!("limit_bps must be below {BPS}")));
            }
            let reference =
                reference(asset).ok_or_else(|| Code::NotReady.because("there is no fresh reference price"))?;
            let room = (u64::from(reference.0) * bps / BPS) as u32;
            Ok(Price(if side == Side::Buy { (reference.0 + room).min(PRICE_BOUND - 1) } else { reference.0 - room }))
        });
        let limit = fixed.into_iter().chain(floating.transpose()?).min_by_key(|&price| side.cost(price));
        Ok(Order {
            asset,
            side,
            size,
            limit: limit.ok_or_else(|| Code::BadPrice.because("it needs a limit, or a limit_bps"))?,
        })
    }
}

/// A parent order, and how far it has got.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Parent {
    /// As in the request.
    pub id: String,
    /// Where it has got to.
    pub state: ParentState,
    /// What it waits for, or why it stopped.
    pub why: Option<String>,
    /// In the request's order.
    pub legs: Vec<Leg>,
    /// The name of the token that it was sent with.
    pub user: String,
    /// No slice is sent after it.
    pub last_slot: u64,
    /// Nor in a slot that closes after this time, in milliseconds since 1970. Null in records of formats 1 to 3.
    pub ends_ms: Option<u64>,
    /// What a cancel or a halt achieved, if one came while it was working. `cancelled` is of what was left.
    pub cancel: Option<Cancel>,
    /// Rises with each change.
    pub revision: u32,
    /// What working it costs in privacy.
    pub warning: String,
}

/// Where a parent order has got to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ParentState {
    /// More of it may fill.
    Working,
    /// The daemon has been restarted or out of touch, and goes on once it has read those slots. More may have filled than it
    /// shows, so do not replace it.
    Unknown,
    /// Every leg has filled whole.
    Filled,
    /// No more of it will fill.
    Stopped,
}

impl ParentState {
    /// Whether its fills may yet grow.
    pub fn is_working(self) -> bool {
        matches!(self, Self::Working | Self::Unknown)
    }
}

/// How far one leg has got.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Leg {
    /// As in the request.
    pub terms: LegRequest,
    /// How much of it has filled.
    pub filled: Size,
    /// Of that, what the records had lost.
    pub found: Size,
    /// What it came to.
    pub value: String,
    /// For each coin or share, to the nearest step.
    pub average: Option<String>,
}

/// What a parent order would do. It has passed every check, and nothing was sent.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// In the request's order.
    pub legs: Vec<LegPreview>,
    /// The purchases less the sales, at their limits now, or zero.
    pub cash_now: String,
    /// The most that this can come to. A sale with no worst price counts for nothing. Null if a purchase has none.
    pub cash_needed: Option<String>,
    /// What working it costs in privacy.
    pub warning: String,
}

/// What one leg would do.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct LegPreview {
    /// As in the request.
    pub terms: LegRequest,
    /// The largest size of the band that its first slice is in.
    pub band: Size,
    /// The fewest slices that it takes.
    pub slices: u32,
    /// Null if it is not fresh.
    pub reference: Option<String>,
    /// The limit of a slice that is made now. With a `limit_bps` it moves with the reference.
    pub limit_now: String,
    /// All of it at that price.
    pub value_now: String,
    /// No slice fills beyond it. Null without a `limit`.
    pub worst_price: Option<String>,
    /// All of it at that price.
    pub value: Option<String>,
}
