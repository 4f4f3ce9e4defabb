//! A day's fills, a trader's or a maker's, as a back office wants them. All of it comes from the daemon's own folder.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use chrono::{DateTime, NaiveDate, NaiveTime, Utc};
use qm_api::{Code, Listing, Problem, Proof, Size};
use qm_market::{Account, Price, Side, Slot};
use qm_primitives::Time;
use qm_protocol::Venue;
use qm_store::{Shelf, StoreError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::line::{DAY_US, Line};
use crate::mark::Mark;
use crate::office::GoOn;
use crate::slot_log::{KeptSlot, MARKOUT_SLOTS, SLOTS};
use crate::{Keeper, Office};

/// One fill. A figure is null if the daemon has not heard the references that it needs.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Trade {
    /// When its slot closed, in UTC.
    pub time: String,
    /// The slot.
    pub slot: u64,
    /// The order's number, or a maker's fill's.
    pub number: u64,
    /// The order's id. A maker's fill has none, nor the next two.
    pub id: Option<String>,
    /// The id of its block or list.
    pub parent: Option<String>,
    /// Who sent it.
    pub user: Option<String>,
    /// The asset.
    pub symbol: String,
    /// The account's own side.
    #[schema(value_type = String, pattern = "^(buy|sell)$")]
    pub side: Side,
    /// Its size.
    pub lots: Size,
    /// For each coin or share.
    pub price: String,
    /// For all of them.
    pub value: String,
    /// The latest reference when the order, or its parent, was taken.
    pub arrival: Option<String>,
    /// Its slot's reference.
    pub reference: Option<String>,
    /// How much worse its price was than `arrival`, in basis points.
    pub arrival_cost_bps: Option<f64>,
    /// How much worse than `reference`. A maker's is mostly negative.
    pub cost_bps: Option<f64>,
    /// How much better its price was than the reference one slot later.
    pub markout_1_bps: Option<f64>,
    /// Ten slots later.
    pub markout_10_bps: Option<f64>,
    /// Sixty slots later.
    pub markout_60_bps: Option<f64>,
    /// What is known of its slot's proof.
    pub proof: Option<Proof>,
    /// A halt of the venue has undone it.
    pub void: bool,
}

/// With no name, and by its number, each found order that a parent has counted as its slice.
pub const ADOPTED: Shelf<Adoption> = Shelf::new("parents' found slices");

/// What such an order's own entry lacks.
#[derive(Serialize, Deserialize)]
pub struct Adoption {
    pub parent: String,
    pub user: String,
    pub arrival: Option<Price>,
}

/// What a [`Ticket`](qm_api::Ticket) and a maker's [`Fill`](qm_api::Fill) have of a trade.
#[derive(Deserialize)]
struct Entry {
    number: u64,
    slot: u64,
    told_in: Option<u64>,
    symbol: String,
    side: Side,
    #[serde(alias = "size")]
    lots: Size,
    price: Option<String>,
    id: Option<String>,
    parent: Option<String>,
    user: Option<String>,
    arrival: Option<String>,
    reference: Option<String>,
    proof: Option<Proof>,
}

/// What an export needs of the line, so that it holds up no order.
struct Export {
    date: NaiveDate,
    listing: Listing,
    mark: Mark,
    slot_ms: u32,
    voids: Vec<Range<Slot>>,
    adopted: BTreeMap<u64, Adoption>,
}

/// The longest that an export waits for the verdicts of the slots that have just closed.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Gives the work, which may take a second or more. Unless it `is_partial`, it fails if the records may lack a fill of that
/// day whose slot had closed by `now`.
pub fn prepare(
    line: &Line,
    date: &str,
    is_partial: bool,
    now: Time,
) -> Result<impl FnOnce(GoOn) -> Result<Vec<Trade>, StoreError> + Send + use<>, Problem> {
    let parsed = NaiveDate::parse_from_str(date, "%F").ok().filter(|_| date.len() == "2027-01-04".len());
    let export = Export {
        date: parsed.ok_or_else(|| Code::Malformed.because(format!("{date:?} is no date: write one as 2027-01-04")))?,
        listing: line.listing.clone(),
        mark: Mark { unproved: &line.mark.unproved - &line.just_proved, ..line.mark.clone() },
        slot_ms: line.span(1).as_millis() as u32,
        voids: line.voids().collect(),
        adopted: ADOPTED.range(&line.store, "", 0..=u64::MAX, usize::MAX)?.into_iter().collect(),
    };
    if !is_partial {
        check_whole(line, export.date, now).map_err(|why| Code::NotReady.because(why))?;
    }
    let (entries, slots) = (line.store.snapshot::<Entry>()?, SLOTS.snapshot(&line.store)?);
    Ok(move |go_on: GoOn| {
        let kept = |slot| slots(slot).map(Option::unwrap_or_default);
        let mut trades = Vec::new();
        for entry in
            entries.take_while(|_| go_on()).filter(|entry| !entry.as_ref().is_ok_and(|entry| entry.price.is_none()))
        {
            let entry = entry?;
            let mut own = kept(entry.slot)?;
            if let Some(told_in) = entry.told_in {
                own.proof = kept(told_in)?.proof;
            }
            if let Some(time) = export.time_in_day(Slot(entry.slot), &own) {
                let [first, second, third] = MARKOUT_SLOTS.map(|later| kept(entry.slot + later));
                trades.extend(export.trade(entry, time, &own, [first?, second?, third?]));
            }
        }
        trades.sort_by_key(|trade| trade.slot);
        Ok(trades)
    })
}

fn check_whole(line: &Line, date: NaiveDate, now: Time) -> Result<(), String> {
    let midnight = date.and_time(NaiveTime::MIN).and_utc().timestamp_micros();
    let [from, until] = [midnight, midnight + DAY_US as i64].map(|us| Time((us.max(0) as u64).min(now.0 + 1)));
    let unreached = "this daemon has heard of no slot yet";
    let slots = line.first_closing_from(from).ok_or(unreached)?..line.end_of_those_before(until).ok_or(unreached)?;
    let loose = line.mark.orders.loose_fills().map(|(slot, _)| slot..slot.next()).find(|it| slots.contains(&it.start));
    let untold = line.mark.stops.untold.first_in(slots.clone(), &Vec::from_iter(line.voids()));
    let Some(Range { start, end }) = line.unread(slots).ranges().first().cloned().or(loose) else {
        let lacks = |slot| format!("the records lack the result after slot {slot}, which tells of the fills there");
        return untold.map(lacks).map_or(Ok(()), Err);
    };
    let (end, advice) = match start < line.readable_from {
        true => (
            end.min(line.readable_from),
            "Export an earlier key's from its folder, or read a predecessor's with `succeed --ledger`",
        ),
        false => (end, "A running daemon gets them from its relays or an archive"),
    };
    Err(format!("the records lack any fill in slots {start} to {}. {advice}", end.0 - 1))
}

impl Export {
    /// When a slot closed, if that was on this day.
    fn time_in_day(&self, slot: Slot, kept: &KeptSlot) -> Option<DateTime<Utc>> {
        let Time(close) = kept.close_us.map(Time).or_else(|| self.mark.close(slot, self.slot_ms))?;
        DateTime::from_timestamp_micros(close as i64).filter(|time| time.date_naive() == self.date)
    }

    /// A fill, by what is kept of its own slot, and of those of its mark-outs.
    fn trade(&self, mut entry: Entry, time: DateTime<Utc>, own: &KeptSlot, later: [KeptSlot; 3]) -> Option<Trade> {
        let (slot, listing) = (Slot(entry.slot), &self.listing);
        let (asset, size, price) = listing.read_back(&entry.symbol, entry.lots, entry.price.as_deref()?)?;
        let units = listing.units(asset);
        if let Some(Adoption { parent, user, arrival }) = self.adopted.get(&entry.number) {
            (entry.parent, entry.user) = (Some(parent.clone()), Some(user.clone()));
            entry.arrival = arrival.map(|price| units.show(price));
        }
        let Entry { number, symbol, side, lots, id, parent, user, .. } = entry;
        let read = |text: &Option<String>| units.price(text.as_deref()?).ok();
        let reference = read(&entry.reference).or_else(|| own.reference(asset));
        let gain = |against: Option<Price>, sign: i64| {
            against
                .map(|it| (1e6 * (sign * (side.cost(it) - side.cost(price))) as f64 / f64::from(it.0)).round() / 100.0)
        };
        let [markout_1_bps, markout_10_bps, markout_60_bps] = later.map(|kept| gain(kept.reference(asset), 1));
        let told_in = entry.told_in.map_or(slot, Slot);
        let is_pending = self.mark.unproved.contains(&told_in) || self.mark.unchecked.contains(told_in);
        Some(Trade {
            time: time.format("%FT%T%.3fZ").to_string(),
            slot: slot.0,
            number,
            id,
            parent,
            user,
            symbol,
            side,
            lots,
            price: units.show(price),
            value: listing.cash(u64::from(price.0) * u64::from(size.0)),
            reference: reference.map(|it| units.show(it)),
            arrival_cost_bps: gain(read(&entry.arrival), -1),
            arrival: entry.arrival,
            cost_bps: gain(reference, -1),
            markout_1_bps,
            markout_10_bps,
            markout_60_bps,
            proof: entry.proof.or(own.proof).or(is_pending.then_some(Proof::Pending)),
            void: self.voids.iter().any(|slots| slots.contains(&told_in)),
        })
    }
}

impl<K: Keeper> Office<K> {
    /// The fills of a day of UTC, such as `2027-01-04`, in the order of their slots. Unless it `is_partial`, it has all whose
    /// slots closed before the call, or fails.
    pub async fn trades(&self, date: String, is_partial: bool) -> Result<Vec<Trade>, Problem> {
        let (now, deadline) = (Time::now(), tokio::time::Instant::now() + LONGEST_WAIT);
        let export = loop {
            let (mut events, date) = (self.subscribe(), date.clone());
            let attempt = self.call(move |_, line| {
                let first_unknown = line.mark.stops.untold.latest().or(line.mark.next);
                let is_hearing = line.status().relays > 0 && first_unknown < line.end_of_those_before(Time(now.0 + 1));
                Ok((prepare(line, &date, is_partial, now), is_hearing))
            });
            match attempt.await? {
                (Err(problem), true) if problem.code == Code::NotReady && tokio::time::Instant::now() < deadline => {
                    _ = tokio::time::timeout_at(deadline, events.recv()).await;
                }
                (Err(Problem { code: code @ Code::NotReady, message }), _) => {
                    return Err(code.because(format!("{message}. --partial (partial=true) gives what there is")));
                }
                (export, _) => break export?,
            }
        };
        Ok(self.aside(export).await??)
    }
}

/// What the records in this folder have, whose daemon is stopped, and why that may not be all.
pub fn read_trades(
    venue: &Venue,
    account: Account,
    folder: &Path,
    date: &str,
) -> Result<(Vec<Trade>, Option<Problem>), Problem> {
    if !folder.join("records").exists() {
        return Err(Code::Malformed.because(format!("{} has no records: name a daemon's folder", folder.display())));
    }
    let copy = qm_store::scratch_copy(folder)?;
    let (line, now) = (Line::open(venue, account, &copy.path().join("records"))?, Time::now());
    Ok((prepare(&line, date, true, now)?(&|| true)?, prepare(&line, date, false, now).err()))
}
