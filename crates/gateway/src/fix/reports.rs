//! The application messages that the acceptor sends.

use qm_market::{Side, Slot};
use qm_primitives::Time;
use serde::{Deserialize, Serialize};

use super::tables::FORMAT_1_ORDERS;
use super::tag::{self, kind};
use super::wire::{Message, timestamp};
use crate::desk::unlisted::{FOUND, Rejection};
use crate::line::Line;
use crate::{Code, OrderState, Problem, Proof, Quotes, Reason, StoreError, Ticket};

// OrdStatus (39) and ExecType (150) share most of their values.
const NEW: char = '0';
const FILLED: char = '2';
const CANCELED: char = '4';
const REJECTED: char = '8';
const SUSPENDED: char = '9';
const PENDING_NEW: char = 'A';
const TRADE: char = 'F';
const TRADE_CANCEL: char = 'H';
const ORDER_STATUS: char = 'I';

const VOID: &str = "void: its fill was undone when the venue was halted";

/// How much a client has been told of an order. It only moves on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Told {
    Nothing,
    Taken,
    Placed,
    Late,
    Outcome,
    Void,
}

impl Told {
    pub fn all_of(ticket: &Ticket) -> Self {
        match ticket.state {
            OrderState::Queued => Self::Taken,
            OrderState::Placed => Self::Placed,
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
            Code::NotReady => Self::Closed,
            Code::TooMany => Self::ExceedsLimit,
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
    /// When its slot closed.
    pub traded: Time,
}

impl<'a> Subject<'a> {
    pub fn of(line: &Line, ticket: &'a Ticket) -> Result<Self, StoreError> {
        let is_format_1 = Some(ticket.number) <= FORMAT_1_ORDERS.get(&line.store, "", 0)?;
        let account = (!is_format_1 || ticket.id.starts_with(FOUND)).then(|| line.alias(Slot(ticket.try_slot)));
        Ok(Self { ticket, account, traded: line.close(Slot(ticket.slot)).unwrap_or(Time(1000 * ticket.taken_ms)) })
    }

    /// An account has one order in each slot. So records that have lost an order give its fill the same name.
    fn fill_id(&self, slot: u64) -> String {
        self.account.as_ref().map_or_else(|| exec_id(self.ticket, "end"), |account| format!("{account}-{slot}-end"))
    }
}

fn exec_id(ticket: &Ticket, event: &str) -> String {
    format!("{}-{event}", order_id(ticket))
}

/// An order's first report.
pub fn taken(ticket: &Ticket, now: Time) -> Message {
    report(ticket, exec_id(ticket, "taken"), PENDING_NEW, PENDING_NEW, now)
}

/// The reports that take a client from what it has been told to how the order stands, but for a [`trade_cancel`].
pub fn due(told: Told, subject: &Subject, now: Time) -> Vec<Message> {
    let (ticket, stage) = (subject.ticket, Told::all_of(subject.ticket));
    let event = |name: &str, status| report(ticket, exec_id(ticket, name), status, status, now);
    let mut reports = Vec::from_iter((told < Told::Taken).then(|| taken(ticket, now)));
    let was_placed = stage == Told::Placed || ticket.state == OrderState::Filled || ticket.receipts >= 3;
    if told < Told::Placed && was_placed && stage != Told::Void {
        reports.push(event("placed", NEW));
    }
    if told < Told::Outcome && ticket.state == OrderState::Filled {
        reports.push(fill(subject, ticket.slot));
    } else if told < Told::Outcome && stage == Told::Void {
        reports.push(event("canceled", CANCELED));
    } else if told < Told::Outcome && stage == Told::Outcome {
        let why = if ticket.reason == Some(Reason::Unfunded) { Refusal::ExceedsLimit } else { Refusal::Other };
        let end = event("end", standing(ticket));
        reports.push(end.with_any(tag::ORD_REJ_REASON, (standing(ticket) == REJECTED).then_some(why as u8)));
    }
    if (told < stage && stage == Told::Late) || ticket.proof == Some(Proof::Mismatch) {
        reports.push(status(subject, now));
    }
    reports
}

/// The report of an order's fill in a slot.
pub fn fill(subject: &Subject, slot: u64) -> Message {
    let Subject { ticket, traded, .. } = *subject;
    let report = report(ticket, subject.fill_id(slot), TRADE, FILLED, traded);
    report.with(tag::LAST_QTY, ticket.size).with_any(tag::LAST_PX, ticket.price.as_ref())
}

/// Undoes the fill that a report told of.
pub fn trade_cancel(fill: &Message, slot: u64, now: Time) -> Message {
    let fill_id = fill.get(tag::EXEC_ID).unwrap_or_default();
    fill.clone()
        .set(tag::EXEC_ID, format!("{}void", fill_id.trim_end_matches("end")))
        .set(tag::EXEC_REF_ID, fill_id)
        .set(tag::EXEC_TYPE, TRADE_CANCEL)
        .set(tag::ORD_STATUS, CANCELED)
        .set(tag::CUM_QTY, 0)
        .set(tag::AVG_PX, 0)
        .set(tag::TRANSACT_TIME, timestamp(now))
        .set(tag::TEXT, format!("slot {slot}: {VOID}"))
}

/// Ends an unfilled order that an earlier life may have reported as filled in any of these void slots.
pub fn cancels_of_any_fill(subject: &Subject, slots: &[u64], now: Time) -> Vec<Message> {
    let ticket = subject.ticket;
    let undo = |&slot: &u64| {
        trade_cancel(&fill(subject, slot), slot, now).set(tag::EXEC_ID, exec_id(ticket, &format!("void-{slot}")))
    };
    let mut reports = Vec::from_iter(slots.iter().map(undo));
    reports.dedup_by_key(|report| report.get(tag::EXEC_REF_ID).map(str::to_owned));
    reports.push(report(ticket, exec_id(ticket, "canceled"), CANCELED, CANCELED, now));
    let text = format!("slot {}: the venue was halted, and any fill of this order is undone", ticket.try_slot);
    reports.into_iter().map(|report| report.set(tag::TEXT, &text)).collect()
}

/// Whether a message says how an order has ended, or that its fill is undone. A client must not miss one.
pub fn is_ending(message: &Message) -> bool {
    let what = message.get(tag::EXEC_TYPE).and_then(|what| what.parse().ok());
    what.is_some_and(|what| [TRADE, TRADE_CANCEL, CANCELED, REJECTED, SUSPENDED].contains(&what))
}

/// Has the client look whether it has had this ExecID. The flag belongs to the header, so it goes first.
pub fn perhaps_again(mut report: Message) -> Message {
    if !report.flag(tag::POSS_RESEND) {
        report.fields.insert(0, (tag::POSS_RESEND, "Y".into()));
    }
    report
}

/// How an order stands. It is not an event, so the standard gives it ExecID 0.
pub fn status(subject: &Subject, now: Time) -> Message {
    let Subject { ticket, traded, .. } = *subject;
    let time = if ticket.state == OrderState::Filled { traded } else { now };
    report(ticket, "0".into(), ORDER_STATUS, standing(ticket), time)
}

/// Refuses other terms under an order's ClOrdID. The rest of it describes that order, which is unharmed.
pub fn duplicate(message: &Message, ticket: &Ticket, now: Time) -> Message {
    report(ticket, refusal_id(message, now), REJECTED, standing(ticket), now)
        .with(tag::ORD_REJ_REASON, Refusal::Duplicate as u8)
        .set(tag::TEXT, "that ClOrdID (11) names an order with other terms: give this one a new id")
}

/// The number alone would not do, as records that were put back or lost give it to another order.
fn order_id(ticket: &Ticket) -> String {
    format!("{}-{}", ticket.number, ticket.taken_ms)
}

fn standing(ticket: &Ticket) -> char {
    match (ticket.state, ticket.reason) {
        (OrderState::Queued, _) => PENDING_NEW,
        (OrderState::Unknown, _) if ticket.receipts < 3 => PENDING_NEW,
        (OrderState::Placed | OrderState::Unknown, _) => NEW,
        (OrderState::Filled, _) => FILLED,
        (OrderState::Unfilled, Some(Reason::Unfunded | Reason::Invalid)) => REJECTED,
        (OrderState::Unfilled | OrderState::Void, _) => CANCELED,
        (OrderState::Lost, _) => SUSPENDED,
    }
}

fn report(ticket: &Ticket, id: String, what: char, status: char, now: Time) -> Message {
    let is_working = matches!(status, PENDING_NEW | NEW | SUSPENDED);
    Message::new(kind::EXECUTION_REPORT)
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
        .with(tag::TIME_IN_FORCE, 4)
        .with(tag::LEAVES_QTY, if is_working { ticket.size } else { 0 })
        .with(tag::CUM_QTY, if status == FILLED { ticket.size } else { 0 })
        .with(tag::AVG_PX, ticket.price.as_deref().filter(|_| status == FILLED).unwrap_or("0"))
        .with(tag::TRANSACT_TIME, timestamp(now))
        .with(tag::TEXT, format!("slot {}: {}", ticket.slot, explain(ticket, status)))
}

fn explain(ticket: &Ticket, status: char) -> String {
    let proof = match ticket.proof {
        Some(Proof::Proved) => "; proved",
        Some(Proof::Mismatch) => "; THE PROOF IS ABOUT ANOTHER ORDER OR OUTCOME: stop trading, and audit the venue",
        Some(Proof::Unchecked) => "; the proof could not be checked",
        Some(Proof::Pending) | None => "",
    };
    match (status, ticket.reason) {
        _ if ticket.state == OrderState::Unknown => "the answer is late. It may have filled: do not replace it".into(),
        _ if ticket.state == OrderState::Void => VOID.into(),
        (PENDING_NEW, _) => "queued".into(),
        (NEW, _) => "placed".into(),
        (SUSPENDED, _) => "its outcome cannot be read: three or more nodes are corrupt. It may have filled".into(),
        (FILLED, _) | (_, None) => format!("filled{proof}"),
        (_, Some(reason)) => format!("{reason}{proof}"),
    }
}

fn refusal_id(message: &Message, now: Time) -> String {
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
    echo(report, message, &[tag::CL_ORD_ID, tag::SYMBOL, tag::SIDE])
        .with(tag::LEAVES_QTY, 0)
        .with(tag::CUM_QTY, 0)
        .with(tag::AVG_PX, 0)
        .with(tag::TRANSACT_TIME, timestamp(now))
        .with(tag::TEXT, advice)
}

/// A rejection as the ending of its ClOrdID, which every later message with that id gets too.
pub fn final_rejection(rejection: Message, Rejection { reason, advice, was_canceled }: &Rejection) -> Message {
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
    rejection.set(tag::EXEC_ID, 0).set(tag::EXEC_TYPE, ORDER_STATUS)
}

pub fn is_canceled(ticket: &Ticket) -> bool {
    standing(ticket) == CANCELED
}

/// Whether a message asks for an order's status or gives it, and so is neither an order nor its rejection.
pub fn is_about_status(message: &Message) -> bool {
    message.kind == kind::ORDER_STATUS_REQUEST || message.get(tag::EXEC_TYPE) == Some(&ORDER_STATUS.to_string())
}

/// What is said in place of a rejection, of an order that records which were put back may have lost. It is pending while the
/// desk has slots to read, and suspended if one of them held what may be this order.
pub fn doubt(rejection: &Message, size: Option<u32>, problem: &Problem) -> Message {
    let report = Message::new(kind::EXECUTION_REPORT)
        .with(tag::ORDER_ID, "NONE")
        .with(tag::EXEC_ID, "0")
        .with(tag::EXEC_TYPE, ORDER_STATUS)
        .with(tag::ORD_STATUS, if problem.code == Code::IdInUse { SUSPENDED } else { PENDING_NEW });
    echo(report, rejection, &[tag::CL_ORD_ID, tag::SYMBOL, tag::SIDE, tag::ORD_STATUS_REQ_ID, tag::TRANSACT_TIME])
        .with(tag::LEAVES_QTY, size.unwrap_or(0))
        .with(tag::CUM_QTY, 0)
        .with(tag::AVG_PX, 0)
        .with(tag::TEXT, &problem.message)
}

/// An indication for a size, or for the smallest sizes if none is given. A side on which the trader has no recent
/// fill is left out, as a router would take any price there for one that can be had.
pub fn quote(
    message: &Message,
    quotes: &Quotes,
    (symbol, side, size): (&str, Option<Side>, Option<u32>),
) -> Result<Message, Problem> {
    let asset = quotes.assets.iter().find(|asset| asset.symbol == symbol);
    let bands = asset.map_or(&[][..], |asset| &asset.bands);
    let band = bands.iter().find(|band| band.up_to >= size.unwrap_or(1)).ok_or_else(|| {
        Code::BadSize.because(format!("OrderQty (38) may be at most {}", bands.last().map_or(0, |band| band.up_to)))
    })?;
    let stale =
        || Code::NotFound.because("the venue has no fresh reference price for it, so nothing trades: ask again later");
    let reference = asset.and_then(|asset| asset.reference.as_ref()).ok_or_else(stale)?;
    let mut text = format!("indicative, from slot {}'s reference", quotes.slot);
    let sides =
        [("bid", &band.bid, band.bid_spread_bps, Side::Buy), ("offer", &band.ask, band.ask_spread_bps, Side::Sell)];
    let [bid, offer] = sides.map(|(name, price, spread, other_side)| {
        if side == Some(other_side) {
            return None;
        }
        text += &match spread {
            Some(spread) => format!("; the {name} is {spread} bps out, as your recent fills were"),
            None => format!("; there is no {name}, as you have no recent fill there"),
        };
        price.as_ref()
    });
    if bid.or(offer).is_none() {
        let why = "makers' quotes are sealed, and you have no recent fill of that side and size to judge by";
        return Err(Code::NotFound.because(format!("{why}. The reference is {reference}, and orders are taken")));
    }
    let (size, number) = (size.unwrap_or(band.up_to), message.get(tag::MSG_SEQ_NUM).unwrap_or_default());
    Ok(echo(Message::new(kind::QUOTE), message, &[tag::QUOTE_REQ_ID])
        .with(tag::QUOTE_ID, format!("{}-{number}", quotes.slot))
        .with(tag::QUOTE_TYPE, 0)
        .with(tag::SYMBOL, symbol)
        .with_any(tag::BID_PX, bid)
        .with_any(tag::OFFER_PX, offer)
        .with_any(tag::BID_SIZE, bid.map(|_| size))
        .with_any(tag::OFFER_SIZE, offer.map(|_| size))
        .with(tag::MID_PX, reference)
        .with(tag::TEXT, text))
}

pub fn no_quote(message: &Message, problem: &Problem) -> Message {
    let reason = match problem.code {
        Code::UnknownSymbol => 1,
        Code::NotReady => 2,
        Code::BadSize => 3,
        Code::NotFound => 8,
        _ => 99,
    };
    echo(Message::new(kind::QUOTE_REQUEST_REJECT), message, &[tag::QUOTE_REQ_ID])
        .with(tag::QUOTE_REQUEST_REJECT_REASON, reason)
        .with(tag::NO_RELATED_SYM, 1)
        .with_any(tag::SYMBOL, message.get(tag::SYMBOL))
        .with(tag::TEXT, &problem.message)
}

pub fn unsupported(message: &Message) -> Message {
    let advice = "send QuoteRequest (R), NewOrderSingle (D) or OrderStatusRequest (H). An order cannot be called back";
    Message::new(kind::BUSINESS_MESSAGE_REJECT)
        .with_any(tag::REF_SEQ_NUM, message.get(tag::MSG_SEQ_NUM))
        .with(tag::REF_MSG_TYPE, &message.kind)
        .with(tag::BUSINESS_REJECT_REASON, 3)
        .with(tag::TEXT, advice)
}

pub fn echo(answer: Message, message: &Message, tags: &[u32]) -> Message {
    tags.iter().fold(answer, |answer, &tag| answer.with_any(tag, message.get(tag)))
}
