//! The application messages that the acceptor sends.
//!
//! An event's report is made from what the ticket has kept of that event, and from no clock. So its ExecID has one time and
//! one state in every session, however late that hears of it.

use qm_account::line::Line;
use qm_api::{Cancel, Code, OrderState, Problem, Proof, Reason, Size, Ticket};
use qm_desk::unlisted::{FOUND, Rejection};
use qm_market::{Side, Slot};
use qm_primitives::Time;
use qm_store::StoreError;
use serde::{Deserialize, Serialize};

use super::notes::Notes;
use super::tables::{FORMAT_1_ORDERS, NOTES};
use super::tag::{self, kind};
use super::wire::{Message, timestamp};

// OrdStatus (39) and ExecType (150) share most of their values.
pub const NEW: char = '0';
pub const PARTLY_FILLED: char = '1';
pub const FILLED: char = '2';
pub const CANCELED: char = '4';
const REPLACED: char = '5';
pub const PENDING_CANCEL: char = '6';
pub const REJECTED: char = '8';
const SUSPENDED: char = '9';
const PENDING_NEW: char = 'A';
pub const EXPIRED: char = 'C';
const PENDING_REPLACE: char = 'E';
pub const TRADE: char = 'F';
const TRADE_CANCEL: char = 'H';
pub const ORDER_STATUS: char = 'I';

const VOID: &str = "void: its fill was undone when the venue was halted";

/// How much a client has been told of an order. It only moves on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Told {
    Nothing,
    Taken,
    /// It has taken the place of an order that was never placed.
    Replaced,
    Placed,
    Late,
    Outcome,
    Void,
}

impl Told {
    pub fn all_of(ticket: &Ticket) -> Self {
        match ticket.state {
            OrderState::Queued if !ticket.was_placed() => Self::Taken,
            OrderState::Queued | OrderState::Placed => Self::Placed,
            OrderState::Unknown => Self::Late,
            OrderState::Filled | OrderState::Unfilled | OrderState::Lost => Self::Outcome,
            OrderState::Void => Self::Void,
        }
    }
}

/// The values of OrdRejReason (103).
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "the standard says it")]
pub enum Refusal {
    UnknownSymbol = 1,
    Closed = 2,
    ExceedsLimit = 3,
    TooLate = 4,
    UnknownOrder = 5,
    Duplicate = 6,
    Stale = 8,
    Unsupported = 11,
    Quantity = 13,
    Other = 99,
}

impl From<Code> for Refusal {
    fn from(code: Code) -> Self {
        match code {
            Code::UnknownSymbol => Self::UnknownSymbol,
            Code::NotReady | Code::DeskHalted => Self::Closed,
            Code::TooMany | Code::OverLimit => Self::ExceedsLimit,
            Code::TooLate => Self::TooLate,
            Code::NotFound => Self::UnknownOrder,
            Code::BadSize => Self::Quantity,
            _ => Self::Other,
        }
    }
}

/// An order, with what names and dates its fill.
pub struct Subject<'a> {
    pub ticket: &'a Ticket,
    /// The account's alias. `None` for an order of format 1, which named a fill after its order.
    pub account: Option<String>,
    /// When its slot closed. For one that did not fill, that is the last slot which its ending rests on.
    pub traded: Time,
    pub notes: Notes,
    /// Another life may have had the order, and reported anything of it, whatever the records say.
    pub is_old: bool,
    /// It is a slice that has filled, and has not filled its block.
    pub leaves_more: bool,
}

impl<'a> Subject<'a> {
    /// As the session with this name is to see it.
    pub fn of(line: &Line, ticket: &'a Ticket, session: &str, is_old: bool) -> Result<Self, StoreError> {
        let is_format_1 = Some(ticket.number) <= FORMAT_1_ORDERS.get(&line.store, "", 0)?;
        let account = (!is_format_1 || ticket.id.starts_with(FOUND)).then(|| line.alias(Slot(ticket.try_slot)));
        let mut notes = NOTES.get(&line.store, &ticket.id, 0)?.unwrap_or_default();
        if ticket.session.as_deref() != Some(session) {
            notes.route.clear();
        }
        Ok(Self {
            ticket,
            account,
            notes,
            is_old,
            leaves_more: super::blocks::leaves_more(line, ticket)?,
            traded: line.close(Slot(ticket.slot)).unwrap_or(Time(1000 * ticket.taken_ms)),
        })
    }

    fn taken_at(&self) -> Time {
        Time(1000 * self.ticket.taken_ms)
    }

    /// Records of formats 1 to 3 lack this moment and the next.
    fn placed_at(&self) -> Time {
        self.ticket.placed_ms.map_or(self.taken_at(), |ms| Time(1000 * ms))
    }

    fn cancel_at(&self) -> Time {
        self.ticket.cancel_ms.map_or(self.taken_at(), |ms| Time(1000 * ms))
    }

    /// Unless it filled.
    fn ended_at(&self) -> Time {
        self.traded.max(self.cancel_at())
    }

    /// An account has one order in each slot. So records that have lost an order give its fill the same name.
    fn fill_id(&self, slot: u64) -> String {
        self.account.as_ref().map_or_else(|| exec_id(self.ticket, "end"), |account| fill_id(account, slot))
    }
}

pub fn fill_id(account: &str, slot: u64) -> String {
    format!("{account}-{slot}-end")
}

fn exec_id(ticket: &Ticket, event: &str) -> String {
    format!("{}-{event}", order_id(ticket))
}

/// An order's first report.
pub fn taken(subject: &Subject) -> Message {
    report(subject, exec_id(subject.ticket, "taken"), PENDING_NEW, PENDING_NEW, subject.taken_at())
}

/// A replacement's first report. It has the terms of the `old` order, which may still fill.
pub fn pending_replace(old: &Subject, new: &Ticket) -> Message {
    let report = report(old, exec_id(new, "taken"), PENDING_REPLACE, PENDING_REPLACE, Time(1000 * new.taken_ms));
    report.set(tag::CL_ORD_ID, &new.id).with(tag::ORIG_CL_ORD_ID, &old.ticket.id)
}

/// Says that an order has taken the place of an `old` one, and whether that was placed. That is the old one's ending.
pub fn replaced(subject: &Subject, old: &Subject) -> Message {
    let (ticket, status) = (subject.ticket, if old.ticket.was_placed() { NEW } else { PENDING_NEW });
    report(subject, exec_id(ticket, "replaced"), REPLACED, status, old.ended_at().max(subject.taken_at()))
        .with_any(tag::ORIG_CL_ORD_ID, ticket.replaces.as_ref())
        .set(tag::TEXT, format!("slot {}: replaced", ticket.slot))
}

/// The first answer to a request to cancel an order. It has the terms that are `in_force`, which may still fill.
pub fn pending_cancel(in_force: &Subject, subject: &Subject) -> Message {
    report(in_force, exec_id(subject.ticket, "cancel"), PENDING_CANCEL, PENDING_CANCEL, subject.cancel_at())
}

/// The reports that take a client from what it has been told to how the order stands, but for a [`trade_cancel`].
pub fn due(told: Told, subject: &Subject, now: Time) -> Vec<Message> {
    let (ticket, stage) = (subject.ticket, Told::all_of(subject.ticket));
    let event = |name: &str, status| report(subject, exec_id(ticket, name), status, status, subject.ended_at());
    let mut reports = Vec::from_iter((told < Told::Taken).then(|| taken(subject)));
    if told < Told::Placed && ticket.was_placed() && stage != Told::Void {
        let placed = report(subject, exec_id(ticket, "placed"), NEW, NEW, subject.placed_at());
        reports.push(if ticket.cancel_came_first { placed.set(tag::ORD_STATUS, pending(ticket)) } else { placed });
    }
    if told < Told::Outcome && ticket.state == OrderState::Filled {
        reports.extend(of_a_fill(subject, now));
    } else if told < Told::Outcome && stage == Told::Void {
        reports.push(event("canceled", CANCELED));
    } else if told < Told::Outcome && stage == Told::Outcome {
        let why = if ticket.reason == Some(Reason::Unfunded) { Refusal::ExceedsLimit } else { Refusal::Other };
        let end = event("end", standing(ticket));
        reports.push(end.with_any(tag::ORD_REJ_REASON, (standing(ticket) == REJECTED).then_some(why as u8)));
    }
    // The client drops an ending that it has had before, and would be left with the word that the order is open.
    let was_reopened = subject.is_old && told == Told::Late && stage > told && !is_replaced(ticket);
    if (told < stage && stage == Told::Late) || was_reopened || ticket.proof == Some(Proof::Mismatch) {
        reports.push(status(subject, now));
    }
    reports
}

/// The reports of an order that has filled. A slice's Trade has its block's status, so its own follows if that is another.
pub fn of_a_fill(subject: &Subject, now: Time) -> Vec<Message> {
    [fill(subject, subject.ticket.slot)].into_iter().chain(subject.leaves_more.then(|| status(subject, now))).collect()
}

/// The report of an order's fill in a slot.
pub fn fill(subject: &Subject, slot: u64) -> Message {
    let Subject { ticket, traded, .. } = *subject;
    let report = report(subject, subject.fill_id(slot), TRADE, FILLED, traded);
    let report = if subject.leaves_more { report.set(tag::ORD_STATUS, PARTLY_FILLED) } else { report };
    report.with(tag::LAST_QTY, ticket.size).with_any(tag::LAST_PX, ticket.price.as_ref())
}

/// Undoes the fill that a report told of. It keeps that fill's time, as a halt makes it void from the start.
pub fn trade_cancel(fill: &Message, slot: u64) -> Message {
    let fill_id = fill.get(tag::EXEC_ID).unwrap_or_default();
    fill.clone()
        .set(tag::EXEC_ID, format!("{}void", fill_id.trim_end_matches("end")))
        .set(tag::EXEC_REF_ID, fill_id)
        .set(tag::EXEC_TYPE, TRADE_CANCEL)
        .set(tag::ORD_STATUS, CANCELED)
        .set(tag::CUM_QTY, 0)
        .set(tag::AVG_PX, 0)
        .set(tag::TEXT, format!("slot {slot}: {VOID}"))
}

/// Ends an unfilled order that an earlier life may have reported as filled in any of these void slots, each with its close.
pub fn cancels_of_any_fill(subject: &Subject, slots: &[(u64, Time)]) -> Vec<Message> {
    let ticket = subject.ticket;
    let undo = |&(slot, close): &(u64, Time)| {
        let fill = fill(subject, slot).set(tag::TRANSACT_TIME, timestamp(close));
        trade_cancel(&fill, slot).set(tag::EXEC_ID, exec_id(ticket, &format!("void-{slot}")))
    };
    let mut reports = Vec::from_iter(slots.iter().map(undo));
    reports.dedup_by_key(|report| report.get(tag::EXEC_REF_ID).map(str::to_owned));
    reports.push(report(subject, exec_id(ticket, "canceled"), CANCELED, CANCELED, subject.ended_at()));
    let text = format!("slot {}: the venue was halted, and any fill of this order is undone", ticket.try_slot);
    reports.into_iter().map(|report| report.set(tag::TEXT, &text)).collect()
}

/// Whether a message says how an order, or a request to change it, has ended, or that its fill is undone. A client must not miss one.
pub fn is_ending(message: &Message) -> bool {
    let what = message.get(tag::EXEC_TYPE).and_then(|what| what.parse().ok());
    what.is_some_and(|what| [TRADE, TRADE_CANCEL, CANCELED, REPLACED, EXPIRED, REJECTED, SUSPENDED].contains(&what))
        || message.kind == kind::ORDER_CANCEL_REJECT
}

/// Whether a message has an ExecID of its own, by which a client can tell that it has had it.
pub fn is_event(message: &Message) -> bool {
    message.kind == kind::EXECUTION_REPORT && !is_about_status(message)
}

/// Has the client look whether it has had this ExecID.
pub fn perhaps_again(report: Message) -> Message {
    report.set(tag::POSS_RESEND, "Y")
}

/// How an order stands. It is not an event, so the standard gives it ExecID 0.
pub fn status(subject: &Subject, now: Time) -> Message {
    let Subject { ticket, traded, .. } = *subject;
    let time = if ticket.state == OrderState::Filled { traded } else { now };
    report(subject, "0".into(), ORDER_STATUS, standing(ticket), time)
}

/// Refuses other terms under an order's ClOrdID. The rest of it describes that order, which is unharmed.
pub fn duplicate(message: &Message, subject: &Subject, now: Time) -> Message {
    report(subject, refusal_id(message, now), REJECTED, standing(subject.ticket), now)
        .with(tag::ORD_REJ_REASON, Refusal::Duplicate as u8)
        .set(tag::TEXT, "that ClOrdID (11) names an order with other terms: give this one a new id")
}

/// The number alone would not do, as records that were put back or lost give it to another order.
pub fn order_id(ticket: &Ticket) -> String {
    format!("{}-{}", ticket.number, ticket.taken_ms)
}

/// The status of an order that a cancel has come for.
fn pending(ticket: &Ticket) -> char {
    if ticket.replaced_by.is_some() { PENDING_REPLACE } else { PENDING_CANCEL }
}

/// An order's OrdStatus.
pub fn standing(ticket: &Ticket) -> char {
    match (ticket.state, ticket.reason) {
        (state, _) if state.is_working() && ticket.cancel == Some(Cancel::Pending) => pending(ticket),
        (OrderState::Queued | OrderState::Unknown, _) if !ticket.was_placed() => PENDING_NEW,
        (OrderState::Queued | OrderState::Placed | OrderState::Unknown, _) => NEW,
        (OrderState::Filled, _) => FILLED,
        (OrderState::Unfilled, Some(Reason::Unfunded | Reason::Invalid)) => REJECTED,
        (OrderState::Unfilled, _) if ticket.timed_out => EXPIRED,
        (OrderState::Unfilled | OrderState::Void, _) => CANCELED,
        (OrderState::Lost, _) => SUSPENDED,
    }
}

fn report(Subject { ticket, notes, is_old, .. }: &Subject, id: String, what: char, status: char, now: Time) -> Message {
    let is_working = matches!(status, PENDING_NEW | NEW | SUSPENDED | PENDING_CANCEL | PENDING_REPLACE);
    let report = Message::new(kind::EXECUTION_REPORT)
        .with(tag::ORDER_ID, order_id(ticket))
        .with(tag::CL_ORD_ID, &ticket.id)
        .with(tag::EXEC_ID, id)
        .with(tag::EXEC_TYPE, what)
        .with(tag::ORD_STATUS, status)
        .with(tag::SYMBOL, &ticket.symbol)
        .with(tag::SIDE, if ticket.side == Side::Buy { 1 } else { 2 })
        .with(tag::ORDER_QTY, ticket.size)
        .with(tag::ORD_TYPE, 2)
        .with(tag::PRICE, &ticket.limit)
        .with_any(tag::TIME_IN_FORCE, (ticket.retry_slots == 0).then_some(4))
        .with(tag::LEAVES_QTY, if is_working { ticket.size } else { Size::ZERO })
        .with(tag::CUM_QTY, if status == FILLED { ticket.size } else { Size::ZERO })
        .with(tag::AVG_PX, ticket.price.as_deref().filter(|_| status == FILLED).unwrap_or("0"))
        .with(tag::TRANSACT_TIME, timestamp(now))
        .with(tag::TEXT, format!("slot {}: {}", ticket.slot, explain(ticket, what, status)));
    notes.add_to(if *is_old && is_event(&report) { perhaps_again(report) } else { report })
}

fn explain(ticket: &Ticket, what: char, status: char) -> String {
    let proof = match ticket.proof {
        Some(Proof::Proved) => "; proved",
        Some(Proof::Mismatch) => "; THE PROOF IS ABOUT ANOTHER ORDER OR OUTCOME: stop trading, and audit the venue",
        Some(Proof::Unchecked) => "; the proof could not be checked",
        Some(Proof::Pending) | None => "",
    };
    let queued = || ticket.due_ms.map_or("queued".into(), |ms| format!("queued until {}", timestamp(Time(1000 * ms))));
    match (status, ticket.reason) {
        _ if what == PENDING_NEW => queued(),
        _ if what == NEW => "placed".into(),
        _ if ticket.state == OrderState::Unknown => "the answer is late. It may have filled: do not replace it".into(),
        _ if ticket.state == OrderState::Void => VOID.into(),
        (PENDING_NEW, _) => queued(),
        (PENDING_CANCEL | PENDING_REPLACE, _) => "a try that has gone may still fill".into(),
        (NEW, _) if ticket.state == OrderState::Queued => "queued, after a try that was placed".into(),
        (NEW, _) => "placed".into(),
        (SUSPENDED, _) => "its outcome cannot be read: three or more nodes are corrupt. It may have filled".into(),
        (FILLED, _) => format!("filled{proof}"),
        (_, reason) => format!("{}{proof}", ticket.why.clone().or(reason.map(|it| it.to_string())).unwrap_or_default()),
    }
}

pub fn refusal_id(message: &Message, now: Time) -> String {
    format!("refused-{}-{}", now.0, message.get(tag::MSG_SEQ_NUM).unwrap_or_default())
}

/// The answer to a message about an order that the desk does not have.
pub fn rejection(message: &Message, why: Refusal, advice: &str, now: Time) -> Message {
    let is_status = message.kind == kind::ORDER_STATUS_REQUEST;
    let report = Message::new(kind::EXECUTION_REPORT)
        .with(tag::ORDER_ID, "NONE")
        .with(tag::EXEC_ID, if is_status { "0".into() } else { refusal_id(message, now) })
        .with(tag::EXEC_TYPE, if is_status { ORDER_STATUS } else { REJECTED })
        .with(tag::ORD_STATUS, REJECTED)
        .with(tag::ORD_REJ_REASON, why as u8);
    echo(Notes::of(message).add_to(report), message, &[tag::CL_ORD_ID, tag::ORIG_CL_ORD_ID, tag::SIDE])
        .with(tag::SYMBOL, message.get(tag::SYMBOL).unwrap_or("[N/A]"))
        .with(tag::LEAVES_QTY, 0)
        .with(tag::CUM_QTY, 0)
        .with(tag::AVG_PX, 0)
        .with(tag::TRANSACT_TIME, timestamp(now))
        .with(tag::TEXT, advice)
}

/// A rejection as the ending of its ClOrdID, which every later message with that id gets too.
pub fn final_rejection(rejection: Message, Rejection { reason, advice, was_canceled, .. }: &Rejection) -> Message {
    if *was_canceled {
        let what = if is_about_status(&rejection) { ORDER_STATUS } else { CANCELED };
        let report = rejection.set(tag::EXEC_TYPE, what).set(tag::ORD_STATUS, CANCELED);
        return report.without(tag::ORD_REJ_REASON).set(tag::TEXT, advice);
    }
    let text = format!("{advice}. This ClOrdID is rejected for good: a new try takes a new one");
    rejection.set(tag::ORD_REJ_REASON, reason).set(tag::TEXT, text)
}

/// The same as a status, which is no event, for an order that may have had its ending.
pub fn restate(rejection: Message) -> Message {
    rejection.set(tag::EXEC_ID, 0).set(tag::EXEC_TYPE, ORDER_STATUS).without(tag::POSS_RESEND)
}

/// Whether an order's ending is told as the first report of its replacement.
pub fn is_replaced(ticket: &Ticket) -> bool {
    ticket.state == OrderState::Unfilled && ticket.replaced_by.is_some()
}

pub fn is_canceled(ticket: &Ticket) -> bool {
    standing(ticket) == CANCELED
}

/// Whether a message asks for an order's status or gives it, and so is neither an order nor its rejection.
pub fn is_about_status(message: &Message) -> bool {
    message.kind == kind::ORDER_STATUS_REQUEST || message.get(tag::EXEC_TYPE) == Some(&ORDER_STATUS.to_string())
}

/// The OrdStatus of an id that the records lack, and that may have traded.
pub fn standing_in_doubt(problem: &Problem) -> char {
    if problem.code == Code::IdInUse { SUSPENDED } else { PENDING_NEW }
}

/// What is said in place of a rejection, of an order that records which were put back may have lost. It is pending while the
/// desk has slots to read, and suspended if one of them held what may be this order.
pub fn doubt(rejection: &Message, size: Option<Size>, problem: &Problem) -> Message {
    let report = Message::new(kind::EXECUTION_REPORT)
        .with(tag::ORDER_ID, "NONE")
        .with(tag::EXEC_ID, "0")
        .with(tag::EXEC_TYPE, ORDER_STATUS)
        .with(tag::ORD_STATUS, standing_in_doubt(problem));
    echo(report, rejection, &[tag::CL_ORD_ID, tag::SYMBOL, tag::SIDE, tag::ORD_STATUS_REQ_ID, tag::TRANSACT_TIME])
        .with(tag::LEAVES_QTY, size.unwrap_or_default())
        .with(tag::CUM_QTY, 0)
        .with(tag::AVG_PX, 0)
        .with(tag::TEXT, &problem.message)
}

pub fn unsupported(message: &Message) -> Message {
    let advice = format!("MsgType {} is not supported: send D, F, G, H, R, q or x", message.kind);
    business_reject(message, 3, &advice)
}

pub fn not_authorized(message: &Message) -> Message {
    business_reject(message, 6, "this session is a drop copy, as its token may only read")
}

pub fn business_reject(message: &Message, reason: u8, advice: &str) -> Message {
    Message::new(kind::BUSINESS_MESSAGE_REJECT)
        .with_any(tag::REF_SEQ_NUM, message.get(tag::MSG_SEQ_NUM))
        .with(tag::REF_MSG_TYPE, &message.kind)
        .with(tag::BUSINESS_REJECT_REASON, reason)
        .with(tag::TEXT, advice)
}

pub fn echo(answer: Message, message: &Message, tags: &[u32]) -> Message {
    tags.iter().fold(answer, |answer, &tag| answer.with_any(tag, message.get(tag)))
}
