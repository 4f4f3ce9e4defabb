//! A day's fills, a trader's or a maker's, as a back office wants them. All of it comes from the daemon's own folder.

mod day;
pub(crate) mod spans;

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use chrono::{NaiveDate, NaiveTime};
use qm_api::{Code, Problem, Proof, Size};
use qm_market::{Account, Price, Side, Slot};
use qm_primitives::Time;
use qm_protocol::Venue;
use qm_store::{Shelf, StoreError};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use utoipa::ToSchema;

use self::day::{Day, Entry, Export};
use crate::line::{DAY_US, Line};
use crate::mark::Mark;
use crate::office::GoOn;
use crate::slot_log::SLOTS;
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

/// It is given each fill, and says whether it wants more.
pub type Sink<'a> = &'a mut dyn FnMut(Trade) -> bool;

/// An export is passed on in pieces of about this size, of which a few wait for their reader.
const PIECE_BYTES: usize = 64 << 10;
const WAITING_PIECES: usize = 16;
/// The longest that an export waits for the verdicts of the slots that have just closed.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Gives the work, which may take a second or more. Unless it `is_partial`, it fails if the records may lack a fill of that
/// day whose slot had closed by `now`.
fn prepare_to_give(
    line: &Line,
    date: &str,
    is_partial: bool,
    now: Time,
) -> Result<impl FnOnce(GoOn, Sink) -> Result<(), StoreError> + Send + use<>, Problem> {
    let parsed = NaiveDate::parse_from_str(date, "%F").ok().filter(|_| date.len() == "2027-01-04".len());
    let export = Export {
        date: parsed.ok_or_else(|| Code::Malformed.because(format!("{date:?} is no date: write one as 2027-01-04")))?,
        listing: line.listing.clone(),
        mark: Mark { unproved: &line.mark.unproved - &line.just_proved, ..line.mark.clone() },
        slot_ms: line.span(1).as_millis() as u32,
        first_slot: line.first_slot,
        voids: line.voids().collect(),
        adopted: ADOPTED.range(&line.store, "", 0..=u64::MAX, usize::MAX)?.into_iter().collect(),
    };
    if !is_partial {
        check_whole(line, export.date, now).map_err(|why| Code::NotReady.because(why))?;
    }
    let slots = slots_of(line, export.date, Time(u64::MAX)).unwrap_or(Slot(0)..Slot(u64::MAX));
    let runs = spans::numbers_for(line, slots)?.into_iter().map(|numbers| line.store.snapshot_of::<Entry>(numbers));
    let entries = runs.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
    let slots = SLOTS.snapshot(&line.store)?;
    Ok(move |go_on: GoOn, sink: Sink| {
        let mut day = Day::new(export, slots);
        entries.take_while(|_| go_on()).try_for_each(|entry| day.take(entry?))?;
        day.give(|trade| go_on() && sink(trade))
    })
}

/// The same, all at once.
#[cfg(feature = "testing")]
pub fn prepare(
    line: &Line,
    date: &str,
    is_partial: bool,
    now: Time,
) -> Result<impl FnOnce(GoOn) -> Result<Vec<Trade>, StoreError> + Send + use<>, Problem> {
    let (give, mut all) = (prepare_to_give(line, date, is_partial, now)?, Vec::new());
    Ok(move |go_on: GoOn| {
        give(go_on, &mut |trade| {
            all.push(trade);
            true
        })?;
        Ok(all)
    })
}

/// The slots that may close on this day, and before `end`.
fn slots_of(line: &Line, date: NaiveDate, end: Time) -> Option<Range<Slot>> {
    let midnight = date.and_time(NaiveTime::MIN).and_utc().timestamp_micros();
    let [from, until] = [midnight, midnight + DAY_US as i64].map(|us| Time((us.max(0) as u64).min(end.0)));
    Some(line.first_closing_from(from)?..line.end_of_those_before(until)?)
}

fn check_whole(line: &Line, date: NaiveDate, now: Time) -> Result<(), String> {
    let slots = slots_of(line, date, Time(now.0 + 1)).ok_or("this daemon has heard of no slot yet")?;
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

impl<K: Keeper> Office<K> {
    /// The fills of a day of UTC, such as `2027-01-04`, in the order of their slots. Unless it `is_partial`, it has all whose
    /// slots closed before the call, or fails.
    ///
    /// They come as the pieces of a JSON array, which has each on a line of its own.
    pub async fn trades(
        &self,
        date: String,
        is_partial: bool,
    ) -> Result<mpsc::Receiver<Result<Vec<u8>, Problem>>, Problem> {
        let (now, deadline) = (Time::now(), tokio::time::Instant::now() + LONGEST_WAIT);
        let export = loop {
            let (mut events, date) = (self.subscribe(), date.clone());
            let attempt = self.call(move |_, line| {
                let first_unknown = line.mark.stops.untold.latest().or(line.mark.next);
                let is_hearing = line.status().relays > 0 && first_unknown < line.end_of_those_before(Time(now.0 + 1));
                Ok((prepare_to_give(line, &date, is_partial, now), is_hearing))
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
        let (office, (sender, pieces)) = (self.clone(), mpsc::channel(WAITING_PIECES));
        let reader = sender.clone();
        let write = move |go_on: GoOn| {
            let (mut piece, mut comma) = (b"[".to_vec(), "");
            export(go_on, &mut |trade| {
                piece.extend(std::mem::replace(&mut comma, ",\n").bytes());
                _ = serde_json::to_writer(&mut piece, &trade);
                piece.len() < PIECE_BYTES || reader.blocking_send(Ok(std::mem::take(&mut piece))).is_ok()
            })?;
            piece.push(b']');
            Ok::<_, Problem>(piece)
        };
        tokio::spawn(async move {
            tokio::select! {
                () = sender.closed() => {}
                last = office.aside(write) => drop(sender.send(last.flatten()).await),
            }
        });
        Ok(pieces)
    }
}

/// Gives what the records in this folder have, whose daemon is stopped, and says why that may not be all.
pub fn give_trades(
    venue: &Venue,
    account: Account,
    folder: &Path,
    date: &str,
    sink: Sink,
) -> Result<Option<Problem>, Problem> {
    if !folder.join("records").exists() {
        return Err(Code::Malformed.because(format!("{} has no records: name a daemon's folder", folder.display())));
    }
    let copy = qm_store::scratch_copy(folder)?;
    let (line, now) = (Line::open(venue, account, &copy.path().join("records"))?, Time::now());
    prepare_to_give(&line, date, true, now)?(&|| true, sink)?;
    Ok(prepare_to_give(&line, date, false, now).err())
}

/// The same, all at once.
#[cfg(feature = "testing")]
pub fn read_trades(
    venue: &Venue,
    account: Account,
    folder: &Path,
    date: &str,
) -> Result<(Vec<Trade>, Option<Problem>), Problem> {
    let mut all = Vec::new();
    let lack = give_trades(venue, account, folder, date, &mut |trade| {
        all.push(trade);
        true
    })?;
    Ok((all, lack))
}
