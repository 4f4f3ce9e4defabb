//! The limits that every new order is held to, from the file `limits.toml`.
//!
//! An order whose outcome is not known counts as filled, and never offsets one on the other side. A limit that cannot be
//! checked refuses the order.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use qm_market::{Asset, Holding, Order, Price, Side, Slot};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};
use utoipa::ToSchema;

use super::open::Open;
use crate::line::Line;
use crate::{Blotter, Code, Listing, Problem};

const FILE: &str = "limits.toml";
const DAY_US: u64 = 86_400_000_000;
/// The venue's time can be set back.
const KEPT_DAYS: usize = 3;

/// A limit that is in force.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Limit {
    /// As in the file, such as `order_lots` or `asset.ACME.max_position`.
    pub name: String,
    /// Lots, cash or basis points.
    pub bound: String,
    /// For `day_value`, and a position in one asset: where it stands if every working order fills. Null if that is not known.
    pub used: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    OrderLots,
    CollarBps,
    OrderValue,
    MaxPosition,
    MinPosition,
    DayValue,
}

impl Kind {
    const ALL: [Self; 6] =
        [Self::OrderLots, Self::CollarBps, Self::OrderValue, Self::MaxPosition, Self::MinPosition, Self::DayValue];

    fn name(self) -> &'static str {
        match self {
            Self::OrderLots => "order_lots",
            Self::CollarBps => "collar_bps",
            Self::OrderValue => "order_value",
            Self::MaxPosition => "max_position",
            Self::MinPosition => "min_position",
            Self::DayValue => "day_value",
        }
    }

    fn name_for(self, asset: Option<Asset>, listing: &Listing) -> String {
        asset.map_or(self.name().into(), |asset| format!("asset.{}.{}", listing.symbol(asset), self.name()))
    }

    fn is_cash(self) -> bool {
        matches!(self, Self::OrderValue | Self::DayValue)
    }

    fn show(self, amount: i128, listing: &Listing) -> String {
        if self.is_cash() { listing.cash(amount as u64) } else { amount.to_string() }
    }

    fn read(self, value: &Value, listing: &Listing) -> Result<u64, String> {
        let text = match value {
            Value::String(text) => text.trim().to_owned(),
            Value::Integer(number) => number.to_string(),
            Value::Float(number) if self.is_cash() => number.to_string(),
            _ => String::new(),
        };
        match self.is_cash() {
            true => listing.read_amount(Holding::Cash, &text).map_err(|problem| problem.message),
            false => text.parse().map_err(|_| "write a whole number that is not negative, such as 5000".into()),
        }
    }
}

/// By kind and asset. One with no asset holds for each that has none of its own.
#[derive(Default)]
pub struct RiskLimits(BTreeMap<(Option<Asset>, Kind), u64>);

/// The value of the fills of the last few days, in UTC, by the days since 1970.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Traded(BTreeMap<u64, u64>);

pub fn count_fill(line: &mut Line, slot: Slot, value: u64) {
    let Some(close) = line.close(slot) else { return };
    let Traded(days) = &mut line.mark.traded;
    let sum = days.entry(close.0 / DAY_US).or_default();
    *sum = sum.saturating_add(value);
    if days.len() > KEPT_DAYS {
        days.pop_first();
    }
}

impl RiskLimits {
    fn from_toml(text: &str, listing: &Listing) -> Result<Self, String> {
        let mut table: Table = toml::from_str(text).map_err(|error| error.to_string().trim_end().to_owned())?;
        let (mut limits, advice) = (Self::default(), "put an asset's limits under a line such as [asset.ACME]");
        if let Some(assets) = table.remove("asset") {
            for (symbol, own) in assets.as_table().ok_or(advice)? {
                let asset = listing.asset(symbol).map_err(|problem| problem.message)?;
                limits.add(own.as_table().ok_or(advice)?, Some(asset), listing)?;
            }
        }
        limits.add(&table, None, listing)?;
        if limits.0.is_empty() { Err("it sets no limit: set one, or remove the file".into()) } else { Ok(limits) }
    }

    fn add(&mut self, table: &Table, asset: Option<Asset>, listing: &Listing) -> Result<(), String> {
        for (key, value) in table {
            let kind = Kind::ALL.into_iter().find(|kind| kind.name() == key).ok_or_else(|| {
                format!("{key:?} is no limit: use {}, or [asset.SYMBOL]", Kind::ALL.map(Kind::name).join(", "))
            })?;
            if kind == Kind::DayValue && asset.is_some() {
                return Err("day_value is for all assets together: put it above the first [asset] line".into());
            }
            let bound = kind.read(value, listing).map_err(|why| format!("{}: {why}", kind.name_for(asset, listing)))?;
            self.0.insert((asset, kind), bound);
        }
        Ok(())
    }

    /// Fails if the order, whose first slot is `slot`, breaks a limit beside those that are `working`.
    pub fn check(&self, line: &Line, slot: Slot, order: Order, working: &[Order]) -> Result<(), Problem> {
        let exposure = Exposure { line, slot, orders: [working, &[order]].concat() };
        for kind in Kind::ALL {
            let own = |asset| Some((asset, i128::from(*self.0.get(&(asset, kind))?)));
            let Some((asset, bound)) = own(Some(order.asset)).or_else(|| own(None)) else { continue };
            let (amount, what) = match (kind, order.side) {
                (Kind::OrderLots, _) => (Ok(order.size.0.into()), "its size is"),
                (Kind::CollarBps, _) => {
                    (exposure.bps_out(order), "its price's distance from the reference, in basis points, is")
                }
                (Kind::OrderValue, _) => (exposure.value(order), "its value is"),
                (Kind::DayValue, _) => (
                    exposure.value(order).and(exposure.day_value()),
                    "with today's fills and the working orders it makes",
                ),
                (Kind::MaxPosition, Side::Buy) | (Kind::MinPosition, Side::Sell) => {
                    (exposure.position(order.asset, order.side), "with the working orders it could leave a position of")
                }
                (Kind::MaxPosition | Kind::MinPosition, _) => continue,
            };
            let limit = format!("{} = {}", kind.name_for(asset, &line.listing), kind.show(bound, &line.listing));
            let amount = amount.map_err(|why| {
                Code::NotReady.because(format!(
                    "the limit {limit} cannot be checked, as {why}. Nothing was sent: try again later"
                ))
            })?;
            if if kind == Kind::MinPosition { amount < bound } else { amount > bound } {
                let amount = kind.show(amount, &line.listing);
                return Err(
                    Code::OverLimit.because(format!("it breaks the limit {limit}: {what} {amount}. Nothing was sent"))
                );
            }
        }
        Ok(())
    }
}

/// How the account would stand in a slot if all these orders filled. An error says why that is not known.
struct Exposure<'a> {
    line: &'a Line,
    slot: Slot,
    orders: Vec<Order>,
}

impl Exposure<'_> {
    fn reference(&self, asset: Asset) -> Result<Price, &'static str> {
        self.line.reference(asset).ok_or("a reference price is not fresh")
    }

    /// Rounded up.
    fn bps_out(&self, order: Order) -> Result<i128, &'static str> {
        let Price(reference) = self.reference(order.asset)?;
        Ok((10_000 * u64::from(order.limit.0.abs_diff(reference))).div_ceil(reference.into()).into())
    }

    /// A sale's limit only bounds its price from below.
    fn value(&self, order: Order) -> Result<i128, &'static str> {
        let price =
            if order.side == Side::Buy { order.limit.0 } else { order.limit.0.max(self.reference(order.asset)?.0) };
        Ok(i128::from(price) * i128::from(order.size.0))
    }

    fn position(&self, asset: Asset, side: Side) -> Result<i128, &'static str> {
        let held = self.line.tally.get(Holding::Lots(asset)).ok_or("the venue has yet to state that balance")?;
        let orders = self.orders.iter().filter(|order| (order.asset, order.side) == (asset, side));
        let lots: i128 = orders.map(|order| i128::from(order.size.0)).sum();
        Ok(i128::from(held) + if side == Side::Buy { lots } else { -lots })
    }

    fn day_value(&self) -> Result<i128, &'static str> {
        let (line, close) = (self.line, self.line.close(self.slot).ok_or("the venue has not been reached")?.0);
        let first = Slot(self.slot.0.saturating_sub(close % DAY_US / line.span(1).as_micros() as u64));
        if line.mark.doubts.meets(&(first..self.slot)) {
            return Err(
                "the daemon lacks some of today's slots, until an archive supplies them or you run `quillmark resume`",
            );
        }
        // One asset's reference that has gone stale since must not bar the orders in all others.
        let as_taken = |order: Order| i128::from(order.limit.0) * i128::from(order.size.0);
        let working: i128 = self.orders.iter().map(|&order| self.value(order).unwrap_or(as_taken(order))).sum();
        Ok(working + i128::from(line.mark.traded.0.get(&(close / DAY_US)).copied().unwrap_or(0)))
    }
}

impl Blotter {
    /// If the file is wrong, the limits stay as they were.
    pub(crate) fn read_limits(&mut self, line: &Line) -> Result<(), Problem> {
        let limits = match std::fs::read_to_string(self.home.join(FILE)) {
            Ok(text) => RiskLimits::from_toml(&text, &line.listing),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(RiskLimits::default()),
            Err(error) => Err(error.to_string()),
        };
        self.limits = limits.map_err(|why| Code::Malformed.because(format!("{FILE} cannot be used: {why}")))?;
        Ok(())
    }

    /// All that may yet fill, but for the order at `replaced`, and the unsent part of this `parent`. A sale's limit is
    /// raised to the reference that it was taken at.
    pub(super) fn committed(&self, line: &Line, replaced: Option<usize>, parent: Option<&str>) -> Vec<Order> {
        let working =
            self.open.iter().enumerate().filter(|&(at, open)| open.ticket.state.is_working() && Some(at) != replaced);
        let arrival = |open: &Open| line.listing.price(open.ticket.arrival.as_deref()?).ok();
        let valued = |(order, arrival): (Order, Option<Price>)| match (order.side, arrival) {
            (Side::Sell, Some(arrival)) => Order { limit: Price(order.limit.0.max(arrival.0)), ..order },
            _ => order,
        };
        working.map(|(_, open)| (open.claim.order, arrival(open))).chain(self.unsent(parent)).map(valued).collect()
    }

    pub(crate) fn limits(&self, line: &Line) -> Vec<Limit> {
        let exposure =
            Exposure { line, slot: line.mark.next.unwrap_or_default(), orders: self.committed(line, None, None) };
        let view = |(&(asset, kind), &bound): (&(Option<Asset>, Kind), &u64)| {
            let used = match (kind, asset) {
                (Kind::DayValue, _) => exposure.day_value().ok(),
                (Kind::MaxPosition, Some(asset)) => exposure.position(asset, Side::Buy).ok(),
                (Kind::MinPosition, Some(asset)) => exposure.position(asset, Side::Sell).ok(),
                _ => None,
            };
            let show = |amount| kind.show(amount, &line.listing);
            Limit { name: kind.name_for(asset, &line.listing), bound: show(bound.into()), used: used.map(show) }
        };
        self.limits.0.iter().map(view).collect()
    }
}
