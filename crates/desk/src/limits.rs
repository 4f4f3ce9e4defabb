//! The limits that every order is held to, from the file `limits.toml`.
//!
//! An order whose outcome is not known counts as filled, and never offsets one on the other side. A limit that cannot be
//! checked refuses the order.
//!
//! References, balances and the file change while an order rests, so each try is checked too, and is skipped if it fails.
//!
//! A sale's packet bounds its price only from below, so it is valued at the ladder's highest bid. A try is often handed to the
//! client before its slot's references are known. So it goes with a **ceiling**, a price at which it keeps to the limits, and
//! counts at that price. The client, which has the references by the freeze, sends cover if the ladder reaches higher.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;

use qm_account::line::{DAY_US, Line};
use qm_account::mark::Traded;
use qm_api::{Code, Listing, Problem, Size, Ticket};
use qm_market::{Asset, Book, Holding, Order, Price, Side, Slot};
use qm_primitives::Time;
use qm_store::StoreError;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};
use utoipa::ToSchema;

use super::open::Open;
use crate::Blotter;

const FILE: &str = "limits.toml";
const UNLIMITED: &str = "\
# The limits on this trader's orders. Its daemon does not start without this file.
# To set some, put lines such as `order_lots = 5000` in place of the next, and run `quillmark limits --reload`.
unlimited = true
";
const SET_OR_WAIVE: &str = "set one, such as `order_lots = 5000`, or write `unlimited = true`";
/// The venue's time can be set back.
const KEPT_DAYS: usize = 3;
/// No day starts so few microseconds after the first, so a smaller key is a number of days.
const LATEST_DAY_NUMBER: u64 = 1_000_000;
/// Until its slot's references come, a try may keep this share more of `day_value` than its value. A smaller rise then does
/// not have to wait for the office.
const SLACK_PART: i128 = 100;

/// A limit that is in force.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Limit {
    /// As in the file, such as `order_lots` or `asset.ACME.max_position`.
    pub name: String,
    /// A size, cash or basis points.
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

    fn is_size(self) -> bool {
        matches!(self, Self::OrderLots | Self::MaxPosition | Self::MinPosition)
    }

    /// A size is in its [parts](Size::parts), as one bound may be for assets with different lots.
    fn show(self, amount: i128, listing: &Listing) -> String {
        match self {
            _ if self.is_cash() => listing.cash(amount as u64),
            _ if self.is_size() => Size::show_parts(amount),
            _ => amount.to_string(),
        }
    }

    fn read(self, value: &Value, asset: Option<Asset>, listing: &Listing) -> Result<i128, String> {
        let text = match value {
            Value::String(text) => text.trim().to_owned(),
            Value::Integer(number) => number.to_string(),
            Value::Float(number) => number.to_string(),
            _ => String::new(),
        };
        if self.is_cash() {
            return listing.amount_back(Holding::Cash, &text).map(i128::from).map_err(|problem| problem.message);
        }
        let own = listing.assets().filter(|&it| self.is_size() && asset.is_none_or(|asset| asset == it));
        let finest = own.map(|it| listing.units(it)).filter(|it| it.lot.power() < 0).min_by_key(|it| it.lot);
        let size = text.parse::<Size>().ok();
        let read = match finest {
            Some(units) => size.filter(|&size| units.lots::<u128>(size).is_some()).map(Size::parts),
            None => size.and_then(|size| size.whole().map(|whole| if self.is_size() { size.parts() } else { whole })),
        };
        read.ok_or_else(|| match finest {
            Some(units) => format!("write a multiple of {} that is not negative", units.lot),
            None => "write a whole number that is not negative, such as 5000".into(),
        })
    }
}

#[derive(Default)]
pub struct RiskLimits {
    /// By kind and asset. One with no asset holds for each that has none of its own.
    bounds: BTreeMap<(Option<Asset>, Kind), i128>,
    /// The owner's word for the value of the fills in some slots. It counts while the records lack any of them.
    stated: Vec<(Range<Slot>, i128)>,
}

/// Such a word, as the file has it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Unread {
    first_slot: u64,
    last_slot: u64,
    value: Value,
}

/// Gives a trader's folder a file of limits that sets none, unless it has one. It says whether it did.
pub fn write_unlimited(home: &Path) -> io::Result<bool> {
    let file = home.join(FILE);
    match std::fs::symlink_metadata(&file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            qm_net::write_atomically(&file, &[UNLIMITED.as_bytes()]).map(|()| true)
        }
        found => found.map(|_| false),
    }
}

pub fn count_fill(line: &mut Line, slot: Slot, value: u64) {
    let Some(close) = line.close(slot) else { return };
    let day = line.days().of(close).start;
    let Traded(days) = &mut line.mark.traded;
    let sum = days.entry(day.0).or_default();
    *sum = sum.saturating_add(value);
    while days.len() > KEPT_DAYS {
        days.pop_first();
    }
}

/// Makes the sums from the fills, if the records have none, or those of other days than this venue's.
pub fn count_history(line: &mut Line) -> Result<(), StoreError> {
    let start = |(day, sum)| (if day < LATEST_DAY_NUMBER { day * DAY_US } else { day }, sum);
    let sums = BTreeMap::from_iter(std::mem::take(&mut line.mark.traded.0).into_iter().map(start));
    if sums.keys().all(|&start| line.days().of(Time(start)).start == Time(start)) {
        line.mark.traded.0 = sums;
    }
    if line.mark.traded.0.is_empty() && line.mark.entries > 0 {
        for ticket in line.store.snapshot()? {
            let ticket: Ticket = ticket?;
            if let Some(Order { size, limit: price, .. }) = ticket.fill(&line.listing) {
                count_fill(line, Slot(ticket.slot), u64::from(price.0) * u64::from(size.0));
            }
        }
        // Records that have no fill would otherwise be read whole at every start.
        line.mark.traded.0.entry(0).or_default();
    }
    Ok(())
}

impl RiskLimits {
    fn from_toml(text: &str, listing: &Listing) -> Result<Self, String> {
        let mut table: Table = qm_api::read_toml(text)?;
        let (mut limits, advice) = (Self::default(), "put an asset's limits under a line such as [asset.ACME]");
        let is_unlimited = match table.remove("unlimited") {
            Some(value) => value.as_bool().ok_or("unlimited must be true or false, with no quotes")?,
            None => false,
        };
        if let Some(assets) = table.remove("asset") {
            for (symbol, own) in assets.as_table().ok_or(advice)? {
                let asset = listing.asset(symbol).map_err(|problem| problem.message)?;
                limits.add(own.as_table().ok_or(advice)?, Some(asset), listing)?;
            }
        }
        if let Some(all) = table.remove("unread") {
            let blame = |why: &str| format!("[[unread]] needs a first_slot, a last_slot and a value: {why}");
            for Unread { first_slot, last_slot, value } in all.try_into::<Vec<_>>().map_err(|it| blame(it.message()))? {
                let value = Kind::DayValue.read(&value, None, listing).map_err(|why| blame(&why))?;
                limits.stated.push((Slot(first_slot)..Slot(last_slot + 1), value));
            }
        }
        limits.add(&table, None, listing)?;
        for asset in listing.assets() {
            let [least, most] = [Kind::MinPosition, Kind::MaxPosition].map(|kind| limits.bound(asset, kind));
            if least.zip(most).is_some_and(|((_, least), (_, most))| least > most) {
                return Err(format!("{}'s min_position is above its max_position", listing.symbol(asset)));
            }
        }
        qm_api::check_points(text, |key, value| match key.ends_with("value") {
            true => qm_api::check_typed_amount(value, listing.decimals),
            false => qm_api::check_typed_size(value),
        })?;
        match (limits.bounds.is_empty(), is_unlimited) {
            (true, false) => Err(format!("it sets no limit: {SET_OR_WAIVE}")),
            (false, true) => Err("it sets limits, and says `unlimited = true` too: remove that line".into()),
            _ => Ok(limits),
        }
    }

    fn add(&mut self, table: &Table, asset: Option<Asset>, listing: &Listing) -> Result<(), String> {
        for (key, value) in table {
            let kind = Kind::ALL.into_iter().find(|kind| kind.name() == key).ok_or_else(|| {
                format!("{key:?} is no limit: use {}, or [asset.SYMBOL]", Kind::ALL.map(Kind::name).join(", "))
            })?;
            if kind == Kind::DayValue && asset.is_some() {
                return Err("day_value is for all assets together: put it above the first [asset] line".into());
            }
            let bound =
                kind.read(value, asset, listing).map_err(|why| format!("{}: {why}", kind.name_for(asset, listing)))?;
            self.bounds.insert((asset, kind), bound);
        }
        Ok(())
    }

    /// The one that holds for an asset, which it names if the bound is its own.
    fn bound(&self, asset: Asset, kind: Kind) -> Option<(Option<Asset>, i128)> {
        [Some(asset), None].into_iter().find_map(|of| Some((of, *self.bounds.get(&(of, kind))?)))
    }

    /// Fails if the order, whose first slot is `slot`, breaks a limit beside those that are `working`.
    pub fn check(&self, line: &Line, slot: Slot, order: Order, working: &[Order]) -> Result<(), Problem> {
        self.check_kinds(Kind::ALL, line, slot, order, working).map_err(|breach| {
            let advice = if breach.code == Code::NotReady { ": try again later" } else { "" };
            breach.code.because(format!("{breach}. Nothing was sent{advice}"))
        })
    }

    /// The same for one try. A collar bars none whose limit the market has moved away from, as that makes no price worse.
    fn check_try(&self, line: &Line, slot: Slot, order: Order, out: &[Order]) -> Result<(), Problem> {
        let reference = Exposure { line, slot, orders: Vec::new() }.reference(order.asset);
        let is_away = reference.is_ok_and(|it| order.side.cost(order.limit) <= order.side.cost(it));
        let kinds = Kind::ALL.into_iter().filter(|&kind| kind != Kind::CollarBps || !is_away);
        self.check_kinds(kinds, line, slot, order, out)
    }

    /// For a try that has passed those checks, if it needs one. Its slack is from the room that all other working orders leave.
    fn ceiling(&self, others: &Exposure, order: Order) -> Result<Option<(Book, Price)>, String> {
        let [alone, daily] = [Kind::OrderValue, Kind::DayValue].map(|kind| Some(self.bound(order.asset, kind)?.1));
        let book = others.line.listing.limits.book_of(&order).ok().filter(|_| order.side == Side::Sell);
        let Some(book) = book.filter(|_| alone.or(daily).is_some()) else { return Ok(None) };
        let mut most = alone.unwrap_or(i128::MAX);
        if let Some(daily) = daily {
            let is_exact = others.line.announced_by(others.slot).is_some_and(|it| it.slot == others.slot);
            let value = others.value(order)?;
            let room = daily - others.day_value(&self.stated)? - value;
            most = most.min(value + if is_exact { 0 } else { room.clamp(0, value / SLACK_PART) });
        }
        Ok(Some((book, Price(u32::try_from(most / i128::from(order.size.0)).unwrap_or(u32::MAX)))))
    }

    fn check_kinds(
        &self,
        kinds: impl IntoIterator<Item = Kind>,
        line: &Line,
        slot: Slot,
        order: Order,
        others: &[Order],
    ) -> Result<(), Problem> {
        let exposure = Exposure { line, slot, orders: [others, &[order]].concat() };
        for kind in kinds {
            let Some((asset, bound)) = self.bound(order.asset, kind) else { continue };
            let (amount, what) = match (kind, order.side) {
                (Kind::OrderLots, _) => (Ok(line.listing.units(order.asset).size(order.size.0).parts()), "its size is"),
                (Kind::CollarBps, _) => {
                    (exposure.bps_out(order), "its price's distance from the reference, in basis points, is")
                }
                (Kind::OrderValue, _) => (exposure.value(order), "its value is"),
                (Kind::DayValue, _) => (
                    exposure.value(order).and(exposure.day_value(&self.stated)),
                    "with today's fills and the working orders it makes",
                ),
                (Kind::MaxPosition, Side::Buy) | (Kind::MinPosition, Side::Sell) => {
                    (exposure.position(order.asset, order.side), "with the working orders it could leave a position of")
                }
                (Kind::MaxPosition | Kind::MinPosition, _) => continue,
            };
            let limit = format!("{} = {}", kind.name_for(asset, &line.listing), kind.show(bound, &line.listing));
            let amount = amount
                .map_err(|why| Code::NotReady.because(format!("the limit {limit} cannot be checked, as {why}")))?;
            if if kind == Kind::MinPosition { amount < bound } else { amount > bound } {
                let amount = kind.show(amount, &line.listing);
                return Err(Code::OverLimit.because(format!("it breaks the limit {limit}: {what} {amount}")));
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
    /// The slot's own, or else the latest that is known.
    fn reference(&self, asset: Asset) -> Result<Price, String> {
        let last = self.line.reference(asset);
        let latest = self.line.announced_by(self.slot).map_or(last, |announced| announced.current().get(asset));
        last.and(latest).ok_or_else(|| "a reference price is not fresh".into())
    }

    /// Rounded up.
    fn bps_out(&self, order: Order) -> Result<i128, String> {
        let Price(reference) = self.reference(order.asset)?;
        Ok((10_000 * u64::from(order.limit.0.abs_diff(reference))).div_ceil(reference.into()).into())
    }

    /// The most that it can come to.
    fn value(&self, order: Order) -> Result<i128, String> {
        let (Listing { limits, ladder, .. }, mut price) = (&self.line.listing, order.limit.0);
        if order.side == Side::Sell {
            let reference = self.reference(order.asset)?;
            let references = (0..=order.asset.0).map(|_| Some(reference)).collect();
            let highest = limits.book_of(&order).ok().and_then(|book| ladder.highest_bid(book, &references));
            price = price.max(highest.unwrap_or(reference).0);
        }
        Ok(i128::from(price) * i128::from(order.size.0))
    }

    /// In a size's [parts](Size::parts).
    fn position(&self, asset: Asset, side: Side) -> Result<i128, String> {
        let held = self.line.tally.get(Holding::Lots(asset)).ok_or("the venue has yet to state that balance")?;
        let orders = self.orders.iter().filter(|order| (order.asset, order.side) == (asset, side));
        let lots: i128 = orders.map(|order| i128::from(order.size.0)).sum();
        let lot = self.line.listing.units(asset).size(1u32).parts();
        Ok(lot.saturating_mul(i128::from(held) + if side == Side::Buy { lots } else { -lots }))
    }

    /// What the slots from `first` on came to that may hold fills of another life, and that the records lack. This life's own
    /// orders count as working until their slots are read.
    fn unread_value(&self, first: Slot, stated: &[(Range<Slot>, i128)]) -> Result<i128, String> {
        let end = self.line.alone_from().ok_or("the daemon has only just started")?;
        let mut unread = self.line.unread(first..end.min(self.slot));
        // No order goes before the slots of an absence that are still to come.
        let skipped = self.line.unread_absences(first..self.line.mark.next.unwrap_or_default());
        skipped.ranges().iter().for_each(|slots| unread.insert(slots.clone()));
        let value = stated.iter().filter(|(slots, _)| unread.meets(slots)).map(|&(_, value)| value).sum();
        stated.iter().for_each(|(slots, _)| _ = unread.remove(slots));
        let Some(&Range { start, end }) = unread.ranges().first() else { return Ok(value) };
        let last = end.0 - 1;
        Err(format!(
            "the daemon lacks today's slots {start} to {last}. If no archive can supply them, as with an earlier key's, add to \
             {FILE} an [[unread]] with first_slot = {start}, last_slot = {last} and the value of the account's fills in them"
        ))
    }

    fn day_value(&self, stated: &[(Range<Slot>, i128)]) -> Result<i128, String> {
        let (line, unreached) = (self.line, "the venue has not been reached");
        let day = line.days().of(line.close(self.slot).ok_or(unreached)?).start;
        let first = line.first_closing_from(day).ok_or(unreached)?;
        let loose = line.mark.orders.loose_fills().filter(|&(slot, _)| slot >= first).map(|(_, value)| value);
        let filled: i128 = loose.chain(line.mark.traded.0.get(&day.0).copied()).map(i128::from).sum();
        // One asset's reference that has gone stale since must not bar the orders in all others.
        let as_taken = |order: Order| i128::from(order.limit.0) * i128::from(order.size.0);
        let working: i128 = self.orders.iter().map(|&order| self.value(order).unwrap_or(as_taken(order))).sum();
        Ok(filled + working + self.unread_value(first, stated)?)
    }
}

/// A sale's limit is raised to the reference that it was taken at.
fn valued(order: Order, arrival: Option<Price>) -> Order {
    match (order.side, arrival) {
        (Side::Sell, Some(arrival)) => Order { limit: Price(order.limit.0.max(arrival.0)), ..order },
        _ => order,
    }
}

impl Open {
    fn valued(&self, line: &Line) -> Order {
        valued(
            self.claim.order,
            self.ticket
                .arrival
                .as_deref()
                .and_then(|price| line.listing.units(self.claim.order.asset).price(price).ok()),
        )
    }

    /// The same, with a sale's limit raised to the ceiling of its try.
    fn at_its_ceiling(&self, line: &Line) -> Order {
        valued(self.valued(line), self.sending.as_ref().and_then(|sending| Some(sending.ceiling?.1)))
    }
}

impl Blotter {
    /// If the file is wrong or missing, the limits stay as they were.
    pub fn read_limits(&mut self, line: &Line) -> Result<(), Problem> {
        let limits = match qm_api::read_if_present(&self.home.join(FILE)) {
            Ok(Some(text)) => RiskLimits::from_toml(&text, &line.listing),
            Ok(None) => Err(format!("{} has no such file, to hold its limits: {SET_OR_WAIVE}", self.home.display())),
            Err(error) => Err(error.to_string()),
        };
        self.limits = limits.map_err(|why| Code::Malformed.because(format!("{FILE} cannot be used: {why}")))?;
        Ok(())
    }

    /// All that may yet fill, but for the order at `replaced`, and the unsent part of this `parent`.
    pub(super) fn committed(&self, line: &Line, replaced: Option<usize>, parent: Option<&str>) -> Vec<Order> {
        let working =
            self.open.iter().enumerate().filter(|&(at, open)| open.ticket.state.is_working() && Some(at) != replaced);
        let unsent = self.unsent(parent).map(|(order, arrival)| valued(order, arrival));
        working.map(|(_, open)| open.valued(line)).chain(unsent).collect()
    }

    /// Gives a try of the order at `index` in this slot its ceiling, or says why the limits bar it, beside the others that may
    /// have filled before `end`. Those that have no try out do not count, as their own tries will be checked.
    pub(super) fn judge_try(&mut self, line: &Line, index: usize, slot: Slot, end: Slot) -> Result<(), String> {
        let mut ceiling = None;
        if !self.limits.bounds.is_empty() {
            let counts = |open: &&Open| match &open.sending {
                Some(sending) => sending.is_out && Slot(open.ticket.try_slot) < end,
                None => open.ticket.state.is_working(),
            };
            let order = self.open[index].claim.order;
            let mut orders = Vec::from_iter(self.open.iter().filter(counts).map(|open| open.at_its_ceiling(line)));
            self.limits.check_try(line, slot, order, &orders).map_err(|breach| breach.message)?;
            let is_waiting =
                |&(at, open): &(usize, &Open)| at != index && open.ticket.state.is_working() && !counts(&open);
            orders.extend(self.open.iter().enumerate().filter(is_waiting).map(|(_, open)| open.valued(line)));
            ceiling = self.limits.ceiling(&Exposure { line, slot, orders }, order)?;
        }
        self.open[index].sending.iter_mut().for_each(|sending| sending.ceiling = ceiling);
        Ok(())
    }

    /// The client is given a try many slots ahead. This judges each again, and calls back those that the limits have come to bar.
    pub(super) fn call_back_barred(&mut self, line: &mut Line, now: Time) {
        let mut by_slot = Vec::from_iter(0..self.open.len());
        by_slot.sort_by_key(|&index| self.open[index].ticket.try_slot);
        for index in by_slot {
            let Open { ticket, sending, .. } = &self.open[index];
            let slot = Slot(ticket.try_slot);
            if sending.as_ref().is_some_and(|sending| sending.is_out && !sending.is_called_back)
                && slot >= line.first_open(now)
                && let Err(why) = self.judge_try(line, index, slot, slot)
            {
                let open = &mut self.open[index];
                open.call_back(line, self.trader);
                open.sending.iter_mut().for_each(|sending| sending.barred = Some(why.clone()));
            }
        }
    }

    pub(crate) fn limits(&self, line: &Line) -> Vec<Limit> {
        let exposure =
            Exposure { line, slot: line.mark.next.unwrap_or_default(), orders: self.committed(line, None, None) };
        let view = |(&(asset, kind), &bound): (&(Option<Asset>, Kind), &i128)| {
            let used = match (kind, asset) {
                _ if !line.knows_its_balances() => None,
                (Kind::DayValue, _) => exposure.day_value(&self.limits.stated).ok(),
                (Kind::MaxPosition, Some(asset)) => exposure.position(asset, Side::Buy).ok(),
                (Kind::MinPosition, Some(asset)) => exposure.position(asset, Side::Sell).ok(),
                _ => None,
            };
            let show = |amount| kind.show(amount, &line.listing);
            Limit { name: kind.name_for(asset, &line.listing), bound: show(bound), used: used.map(show) }
        };
        self.limits.bounds.iter().map(view).collect()
    }
}
