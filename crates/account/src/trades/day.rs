//! A day's fills, held in under 100 bytes each until they are in the order of their slots. Only then is each written out.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use chrono::{DateTime, NaiveDate, SecondsFormat, Utc};
use qm_api::{Listing, Proof, Size};
use qm_market::{Asset, Lots, Price, Side, Slot};
use qm_primitives::Time;
use qm_store::StoreError;
use serde::Deserialize;

use super::{Adoption, Trade};
use crate::mark::Mark;
use crate::slot_log::{KeptSlot, MARKOUT_SLOTS};

/// Enough for all the slots that one fill's mark-outs span.
const CACHED_SLOTS: usize = 128;
/// It parts a row's names, as no id or user's name has it.
const BETWEEN_NAMES: &str = "\n";

/// What a [`Ticket`](qm_api::Ticket) and a maker's [`Fill`](qm_api::Fill) have of a trade.
#[derive(Deserialize)]
pub(super) struct Entry {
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

struct Row {
    slot: Slot,
    number: u64,
    told_in: Slot,
    /// Where its id, its parent's and its user's name are.
    names: Range<usize>,
    lots: Lots,
    price: Price,
    /// Zero stands for none.
    arrival: Price,
    reference: Price,
    asset: Asset,
    side: Side,
    proof: Option<Proof>,
}

/// What an export needs of the line, so that it holds up no order.
pub(super) struct Export {
    pub date: NaiveDate,
    pub listing: Listing,
    pub mark: Mark,
    pub slot_ms: u32,
    /// This venue's.
    pub first_slot: Slot,
    pub voids: Vec<Range<Slot>>,
    pub adopted: BTreeMap<u64, Adoption>,
}

/// See the module.
pub(super) struct Day<R> {
    export: Export,
    rows: Vec<Row>,
    names: String,
    read_slot: R,
    slots: BTreeMap<u64, Rc<KeptSlot>>,
}

/// What the fills of one slot have in common.
struct Moment {
    time: String,
    own: Rc<KeptSlot>,
    markouts: [Rc<KeptSlot>; 3],
}

impl<R: Fn(u64) -> Result<Option<KeptSlot>, StoreError>> Day<R> {
    pub fn new(export: Export, read_slot: R) -> Self {
        Self { export, rows: Vec::new(), names: String::new(), read_slot, slots: BTreeMap::new() }
    }

    fn kept(&mut self, slot: u64) -> Result<Rc<KeptSlot>, StoreError> {
        if !self.slots.contains_key(&slot) {
            if self.slots.len() >= CACHED_SLOTS {
                self.slots.pop_first();
            }
            self.slots.insert(slot, (self.read_slot)(slot)?.unwrap_or_default().into());
        }
        Ok(self.slots[&slot].clone())
    }

    /// When a slot closed, if that was on this day.
    fn time_in_day(&mut self, slot: Slot) -> Result<Option<DateTime<Utc>>, StoreError> {
        // This is asked of the whole history, and only a predecessor's slots have their times with them.
        let kept = if slot < self.export.first_slot { self.kept(slot.0)?.close_us } else { None };
        let close = kept.map(Time).or_else(|| self.export.mark.close(slot, self.export.slot_ms));
        let time = close.and_then(|close| DateTime::from_timestamp_micros(close.0 as i64));
        Ok(time.filter(|time| time.date_naive() == self.export.date))
    }

    /// Keeps an entry if it is a fill of this day.
    pub fn take(&mut self, entry: Entry) -> Result<(), StoreError> {
        let Entry { number, side, proof, .. } = entry;
        let (slot, told_in) = (Slot(entry.slot), Slot(entry.told_in.unwrap_or(entry.slot)));
        let Some(price) = &entry.price else { return Ok(()) };
        if self.time_in_day(slot)?.is_none() {
            return Ok(());
        }
        let Export { listing, adopted, .. } = &self.export;
        let (asset, lots, price) = listing.read_back(&entry.symbol, entry.lots, price).ok_or(StoreError::Damaged)?;
        let read = |text: &Option<String>| listing.units(asset).price(text.as_deref()?).ok();
        let (parent, user, arrival) = match adopted.get(&number) {
            Some(Adoption { parent, user, arrival }) => (Some(&**parent), Some(&**user), *arrival),
            None => (entry.parent.as_deref(), entry.user.as_deref(), read(&entry.arrival)),
        };
        let [arrival, reference] = [arrival, read(&entry.reference)].map(Option::unwrap_or_default);
        let start = self.names.len();
        self.names
            .extend([entry.id.as_deref(), parent, user].into_iter().flat_map(|it| [it.unwrap_or(""), BETWEEN_NAMES]));
        let names = start..self.names.len();
        self.rows.push(Row { slot, number, told_in, names, lots, price, arrival, reference, asset, side, proof });
        Ok(())
    }

    /// Hands each fill on, for as long as that says yes.
    pub fn give(mut self, mut to: impl FnMut(Trade) -> bool) -> Result<(), StoreError> {
        let mut rows = std::mem::take(&mut self.rows);
        rows.sort_unstable_by_key(|row| (row.slot, row.number));
        // The cache drops its earliest slot first, so the last slots of the day would crowd out all others.
        self.slots.clear();
        for rows in rows.chunk_by(|one, next| one.slot == next.slot) {
            let moment = self.moment(rows[0].slot)?;
            for row in rows {
                if !to(self.trade(row, &moment)?) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn moment(&mut self, slot: Slot) -> Result<Moment, StoreError> {
        let time = self.time_in_day(slot)?.unwrap_or_default().to_rfc3339_opts(SecondsFormat::Millis, true);
        let [first, second, third] = MARKOUT_SLOTS.map(|later| self.kept(slot.0 + later));
        Ok(Moment { time, own: self.kept(slot.0)?, markouts: [first?, second?, third?] })
    }

    fn trade(&mut self, row: &Row, moment: &Moment) -> Result<Trade, StoreError> {
        let Row { slot, number, told_in, lots, price, asset, side, .. } = *row;
        let [arrival, reference] = [row.arrival, row.reference].map(|price| Some(price).filter(|it| it.0 > 0));
        let gain = |against: Option<Price>, sign: i64| {
            against
                .map(|it| (1e6 * (sign * (side.cost(it) - side.cost(price))) as f64 / f64::from(it.0)).round() / 100.0)
        };
        let (reference, proof) = (reference.or_else(|| moment.own.reference(asset)), self.kept(told_in.0)?.proof);
        let [markout_1_bps, markout_10_bps, markout_60_bps] =
            moment.markouts.each_ref().map(|later| gain(later.reference(asset), 1));
        let Export { listing, mark, voids, first_slot, .. } = &self.export;
        let (units, mut names) = (listing.units(asset), self.names[row.names.clone()].split(BETWEEN_NAMES));
        let mut name = || names.next().filter(|name| !name.is_empty()).map(str::to_owned);
        // No proof comes once a venue has ended.
        let awaited = |slot| if slot < *first_slot { Proof::Unchecked } else { Proof::Pending };
        let lacks_proof = |slot: &Slot| mark.unproved.contains(slot) || mark.unchecked.contains(*slot);
        let of_telling = row.proof.or(proof).or(lacks_proof(&told_in).then(|| awaited(told_in)));
        // A maker is told of a fill in a later result, whose proof says nothing of the slot that made it.
        let of_making = moment.own.proof.or((lacks_proof(&slot) || mark.gaps.contains(slot)).then(|| awaited(slot)));
        let proof = match (of_making, of_telling) {
            (Some(own), Some(Proof::Proved)) | (Some(own @ Proof::Mismatch), _) if slot != told_in => Some(own),
            _ => of_telling,
        };
        Ok(Trade {
            time: moment.time.clone(),
            slot: slot.0,
            number,
            id: name(),
            parent: name(),
            user: name(),
            symbol: listing.symbol(asset).into(),
            side,
            lots: units.size(lots.0),
            price: units.show(price),
            value: listing.cash(u64::from(price.0) * u64::from(lots.0)),
            arrival: arrival.map(|price| units.show(price)),
            reference: reference.map(|price| units.show(price)),
            arrival_cost_bps: gain(arrival, -1),
            cost_bps: gain(reference, -1),
            markout_1_bps,
            markout_10_bps,
            markout_60_bps,
            proof,
            void: voids.iter().any(|slots| slots.contains(&told_in)),
        })
    }
}
