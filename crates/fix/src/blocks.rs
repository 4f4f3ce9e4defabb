//! An order that the desk works in slices. Its client sees one order, which fills in part.
//!
//! A fill has the ExecID that its slice has for a drop copy, and after any restore. So its OrdStatus follows from the fills alone,
//! and says nothing of a cancel that is pending.

use std::collections::BTreeMap;

use qm_account::line::Line;
use qm_account::trades::ADOPTED;
use qm_api::{Cancel, Code, OrderRequest, OrderState, ParentRequest, ParentState, Problem, Size, Ticket};
use qm_desk::{Block, Blotter, unlisted};
use qm_market::{Side, Slot};
use qm_primitives::Time;
use qm_store::StoreError;
use serde::{Deserialize, Serialize};

use super::amend::{Amendment, Obstacle};
use super::notes::Notes;
use super::reports::{
    self, CANCELED, EXPIRED, FILLED, NEW, ORDER_STATUS, PARTLY_FILLED, PENDING_CANCEL, REJECTED, Refusal, TRADE,
};
use super::tables::{Fill, NOTES};
use super::tag::{self, kind};
use super::turn::Turn;
use super::wire::{Message, timestamp};

/// How a block's OrderID begins.
const BLOCK: &str = "block-";

/// What an order says of its slices.
#[derive(Clone, Copy)]
pub struct Slicing {
    /// MaxFloor.
    pub largest: Option<Size>,
    /// MinQty.
    pub smallest: Option<Size>,
    /// By its TargetStrategy.
    pub is_spread: bool,
}

impl Slicing {
    /// The block that an order with these terms is.
    pub fn of(self, order: OrderRequest) -> ParentRequest {
        let OrderRequest { id, side, size, symbol, limit, .. } = order;
        let (slice, min_slice) = (self.largest, self.smallest);
        let leg = qm_api::LegRequest { side, size, symbol, limit: Some(limit), limit_bps: None, slice, min_slice };
        ParentRequest { id, legs: vec![leg], slots: None, over_seconds: None }
    }
}

/// By ClOrdID, the blocks that a session has yet to hear the end of.
pub type Watched = BTreeMap<String, Told>;

/// How much a session has been told of a block.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Told {
    /// It has had the fills before this slot.
    until: u64,
    /// What those came to.
    total: Total,
    /// The ClOrdID of its request to cancel it.
    cancel: Option<String>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Total {
    lots: u32,
    value: u64,
}

/// A block, as one session is to see it.
pub struct Subject {
    block: Block,
    id: String,
}

impl Subject {
    /// The block with this ClOrdID, if it names one.
    pub fn named(turn: &Turn, id: &str) -> Result<Option<Self>, StoreError> {
        Ok(Blotter::block(turn.line, id)?.map(|block| Self { block, id: id.into() }))
    }

    fn order_id(&self) -> String {
        format!("{BLOCK}{}-{:x}", self.block.taken.0 / 1000, qm_account::label::of(&self.id).bits())
    }

    fn total(&self) -> Total {
        Total { lots: self.block.filled.0, value: self.block.value }
    }

    fn left(&self, total: Total) -> Size {
        self.block.parent.legs[0].terms.size.saturating_sub(self.block.units.size(total.lots))
    }

    fn with_total(&self, report: Message, Total { lots, value }: Total) -> Message {
        let (size, average) = (self.block.units.size(lots), self.block.units.average(value, lots));
        report.set(tag::CUM_QTY, size).set(tag::AVG_PX, average.as_deref().unwrap_or("0"))
    }

    fn status(&self) -> char {
        match (self.block.parent.state, self.block.parent.cancel) {
            (ParentState::Filled, _) => FILLED,
            (ParentState::Stopped, _) if self.block.timed_out => EXPIRED,
            (ParentState::Stopped, _) => CANCELED,
            (_, Some(Cancel::Pending)) => PENDING_CANCEL,
            _ if self.block.filled.0 > 0 => PARTLY_FILLED,
            _ => NEW,
        }
    }

    fn report(
        &self,
        turn: &Turn,
        id: String,
        kinds: [char; 2],
        total: Total,
        time: Time,
    ) -> Result<Message, StoreError> {
        let ([what, status], terms) = (kinds, &self.block.parent.legs[0].terms);
        let is_working = matches!(status, NEW | PARTLY_FILLED | PENDING_CANCEL);
        let mut notes = NOTES.get(&turn.line.store, &self.id, 0)?.unwrap_or_default();
        if self.block.session.as_deref() != Some(turn.session.name()) {
            notes.route.clear();
        }
        let report = Message::new(kind::EXECUTION_REPORT)
            .with(tag::ORDER_ID, self.order_id())
            .with(tag::CL_ORD_ID, &self.id)
            .with(tag::EXEC_ID, id)
            .with(tag::EXEC_TYPE, what)
            .with(tag::ORD_STATUS, status)
            .with(tag::SYMBOL, &terms.symbol)
            .with(tag::SIDE, if terms.side == Side::Buy { 1 } else { 2 })
            .with(tag::ORDER_QTY, terms.size)
            .with(tag::ORD_TYPE, 2)
            .with_any(tag::PRICE, terms.limit.as_ref())
            .with(tag::LEAVES_QTY, if is_working { self.left(total) } else { Size::ZERO })
            .with(tag::TRANSACT_TIME, timestamp(time));
        let report = notes.add_to(self.with_total(report, total));
        let is_old = turn.line.may_share_slot(self.block.first_slot);
        Ok(if is_old && reports::is_event(&report) { reports::perhaps_again(report) } else { report })
    }

    fn event(&self, turn: &Turn, name: &str, status: char, time: Time) -> Result<Message, StoreError> {
        let report = self.report(turn, format!("{}-{name}", self.order_id()), [status; 2], self.total(), time)?;
        Ok(report.with_any(tag::TEXT, self.block.parent.why.as_ref()))
    }

    /// The first report of the block that this `order` has just become. From then on the session hears what becomes of it.
    pub fn take(turn: &mut Turn, watched: &mut Watched, id: &str, order: &Message) -> Result<Message, StoreError> {
        let block = turn.blotter.working_block(turn.line, id)?.ok_or(StoreError::Damaged)?;
        let (subject, notes) = (Self { block, id: id.into() }, Notes::of(order));
        watched.insert(id.into(), Told::default());
        turn.changes.push(NOTES.put(id, 0, &notes));
        let report = subject.event(turn, "taken", NEW, subject.block.taken)?.without(tag::POSS_RESEND);
        Ok(notes.add_to(report.set(tag::TEXT, &subject.block.parent.warning)))
    }

    /// The time that it was sent to work until.
    pub fn expires(&self) -> Option<Time> {
        self.block.expires
    }

    /// How it stands.
    pub fn show(&self, turn: &Turn, asked: &Message) -> Result<Message, StoreError> {
        let report = self.report(turn, "0".into(), [ORDER_STATUS, self.status()], self.total(), turn.now)?;
        Ok(reports::echo(report, asked, &[tag::ORD_STATUS_REQ_ID]).with_any(tag::TEXT, self.block.parent.why.as_ref()))
    }

    /// Has the session hear of it from how it stands now, unless it does already.
    pub fn watch<'a>(&self, turn: &Turn, watched: &'a mut Watched) -> Result<&'a mut Told, StoreError> {
        let until = Blotter::block_fills(turn.line, &self.id, Slot(0))?.last().map_or(0, |fill| fill.slot.0 + 1);
        Ok(watched.entry(self.id.clone()).or_insert(Told { until, total: self.total(), cancel: None }))
    }

    pub fn is_working(&self) -> bool {
        self.block.parent.state.is_working()
    }

    /// Refuses other terms under its ClOrdID.
    pub fn duplicate(&self, turn: &Turn, message: &Message) -> Result<Message, StoreError> {
        let id = reports::refusal_id(message, turn.now);
        Ok(self
            .report(turn, id, [REJECTED, self.status()], self.total(), turn.now)?
            .with(tag::ORD_REJ_REASON, Refusal::Duplicate as u8)
            .with(tag::TEXT, "that ClOrdID (11) names a block with other terms: give this one a new id"))
    }

    /// Refuses the request with this `id` to cancel or replace it.
    pub fn reject(&self, what: Amendment, id: &str, why: Obstacle, advice: &str) -> Message {
        what.reject(id, &self.id, why, advice).set(tag::ORDER_ID, self.order_id()).set(tag::ORD_STATUS, self.status())
    }

    fn too_late(&self, id: &str) -> Message {
        let advice = if self.status() == FILLED { "too late: it has filled" } else { "too late: it has ended" };
        self.reject(Amendment::Cancel, id, Obstacle::TooLate, advice)
    }

    /// Carries out the request with this `id`, and gives its first answer.
    pub fn cancel(&self, turn: &mut Turn, watched: &mut Watched, id: &str, user: &str) -> Result<Message, StoreError> {
        if !self.is_working() {
            return Ok(self.too_late(id));
        }
        let told = self.watch(turn, watched)?;
        if told.cancel.as_ref().is_some_and(|other| other != id) {
            return Ok(self.reject(Amendment::Cancel, id, Obstacle::Pending, "a cancel of it is pending already"));
        }
        turn.blotter.cancel_parent(turn.line, &self.id, user)?;
        let pending = self.event(turn, &format!("cancel-{id}"), PENDING_CANCEL, turn.now)?;
        let pending = pending.set(tag::CL_ORD_ID, id).with(tag::ORIG_CL_ORD_ID, &self.id);
        Ok(if told.cancel.replace(id.into()).is_some() { reports::restate(pending) } else { pending })
    }

    /// Sends the reports that are due, and says whether more may follow.
    fn tell(&self, turn: &mut Turn, told: &mut Told) -> Result<bool, StoreError> {
        for fill in Blotter::block_fills(turn.line, &self.id, Slot(told.until))? {
            told.until = fill.slot.0 + 1;
            if turn.line.is_void(fill.slot) {
                continue;
            }
            let value = u64::from(fill.lots.0) * u64::from(fill.price.0);
            told.total = Total { lots: told.total.lots + fill.lots.0, value: told.total.value + value };
            let status = if self.left(told.total) == Size::ZERO { FILLED } else { PARTLY_FILLED };
            let id = reports::fill_id(&turn.line.alias(fill.slot), fill.slot.0);
            let report = self
                .report(turn, id, [TRADE, status], told.total, turn.line.close(fill.slot).unwrap_or(self.block.taken))?
                .with(tag::LAST_QTY, self.block.units.size(fill.lots.0))
                .with(tag::LAST_PX, self.block.units.show(fill.price))
                .with(tag::TEXT, format!("slot {}: a slice filled", fill.slot));
            // The session may have named the slice itself.
            let is_known = turn.fill(fill.slot.0)?.is_some();
            turn.send(if is_known { reports::perhaps_again(report.clone()) } else { report.clone() });
            turn.note(fill.slot.0, Fill::Stands(report));
        }
        if self.is_working() {
            return Ok(true);
        }
        let (status, mut cancel) = (self.status(), told.cancel.take());
        if status != FILLED {
            let end = self.event(turn, "end", status, self.block.ended.unwrap_or(self.block.taken))?;
            turn.send(match cancel.take_if(|_| status == CANCELED) {
                Some(id) => end.set(tag::CL_ORD_ID, id).with(tag::ORIG_CL_ORD_ID, &self.id),
                None => end,
            });
        }
        cancel.into_iter().for_each(|id| turn.send(self.too_late(&id)));
        Ok(false)
    }
}

/// Refuses a request about this `id`, which names no block, if it names a list. No report can say how several legs stand.
pub fn about_a_list(turn: &Turn, message: &Message, id: &str) -> Result<Option<Message>, StoreError> {
    let is_a_list = turn.line.store.named::<Ticket>(id)?.is_none() && Blotter::has_id(turn.line, id)?;
    let advice = "that id names a list, which may be working: use `quillmark parent` or /v1/parents, or a mass cancel";
    Ok(is_a_list.then(|| reports::business_reject(message, 0, advice)))
}

/// Sends every report that is due on a session's blocks.
pub fn catch_up(turn: &mut Turn, watched: &mut Watched) -> Result<(), StoreError> {
    for (id, mut told) in std::mem::take(watched) {
        if let Some(subject) = Subject::named(turn, &id)?
            && subject.tell(turn, &mut told)?
        {
            watched.insert(id, told);
        }
    }
    Ok(())
}

/// Whether a fill that the records had lost is to be told as a slice of one of these.
pub fn will_tell(turn: &Turn, watched: &Watched, found: &Ticket) -> Result<bool, StoreError> {
    for id in watched.keys() {
        let Some(block) = Blotter::block(turn.line, id)? else { continue };
        if found_slices(turn.line, &block)?.iter().any(|it| it.number == found.number) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Those that the records had lost, whether or not the block has counted them.
fn found_slices(line: &Line, block: &Block) -> Result<Vec<Ticket>, StoreError> {
    let (terms, mut all) = (&block.parent.legs[0].terms, unlisted::suspects(line, &block.parent.id, None)?.tickets);
    all.retain(|it| (terms.side, &terms.symbol) == (it.side, &it.symbol) && Slot(it.slot) >= block.first_slot);
    Ok(all)
}

/// Whether an order is a slice that has filled, and after which its block had more to fill.
pub fn leaves_more(line: &Line, slice: &Ticket) -> Result<bool, StoreError> {
    if slice.state != OrderState::Filled {
        return Ok(false);
    }
    let adopter = |ticket: &Ticket| ADOPTED.get(&line.store, "", ticket.number).map(|row| row.map(|it| it.parent));
    let is_found = unlisted::is_found(slice);
    let parent = if is_found { adopter(slice)? } else { slice.parent.clone() };
    // A block counts the slices that were found only once it has read every slot.
    let working = line.stored().parents.iter().filter(|_| is_found && parent.is_none());
    for id in parent.iter().chain(working) {
        let Some(block) = Blotter::block(line, id)? else { continue };
        let found = if is_found { found_slices(line, &block)? } else { Vec::new() };
        if is_found && found.iter().all(|it| it.number != slice.number) {
            continue;
        }
        let later = Blotter::block_fills(line, id, Slot(slice.try_slot))?;
        let later: u32 = later.iter().filter(|fill| !line.is_void(fill.slot)).map(|fill| fill.lots.0).sum();
        let mut filled = block.units.size(block.filled.0 - later) + slice.size;
        for earlier in found.iter().filter(|it| it.state == OrderState::Filled && it.slot < slice.slot) {
            if adopter(earlier)?.is_none() {
                filled = filled + earlier.size;
            }
        }
        return Ok(filled < block.parent.legs[0].terms.size);
    }
    Ok(false)
}

/// A Trade Cancel of a block's fill leaves it those from before the halt.
pub fn with_what_stands(turn: &Turn, cancel: Message) -> Result<Message, StoreError> {
    let id = cancel.get(tag::CL_ORD_ID).filter(|_| cancel.get(tag::ORDER_ID).is_some_and(|it| it.starts_with(BLOCK)));
    let Some(subject) = id.map(|id| Subject::named(turn, id)).transpose()?.flatten() else { return Ok(cancel) };
    Ok(subject.with_total(cancel.set(tag::LEAVES_QTY, 0), subject.total()))
}

/// Fails for a request to replace, or for an order that has one try.
pub fn check(message: &Message, tries_once: bool) -> Result<(), Problem> {
    if message.kind == kind::ORDER_REPLACE_REQUEST {
        return Err(Code::Malformed.because("a block replaces no order: cancel that, and send the block as a new one"));
    }
    if tries_once || message.get(tag::EXEC_INST).is_some_and(|all| all.split(' ').any(|it| it == "G")) {
        let advice = "MaxFloor (111) and TargetStrategy (847) ask for a block, which fills in part: send it with TimeInForce \
            (59) 0 or 6, and without 18=G";
        return Err(Code::Malformed.because(advice));
    }
    Ok(())
}
