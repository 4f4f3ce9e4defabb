//! The answers to requests that cancel or replace.

use qm_api::{Code, OrderState, Problem, Ticket};
use qm_desk::Blotter;
use qm_desk::retired::{self, Retirement};
use qm_desk::unlisted::{self, REJECTIONS};
use qm_primitives::Time;

use super::reports::{self, CANCELED, REJECTED, Refusal, echo, order_id, standing};
use super::tag::{self, kind};
use super::turn::Turn;
use super::wire::Message;

/// The values of CxlRejResponseTo (434).
#[derive(Clone, Copy)]
pub enum Amendment {
    Cancel = 1,
    Replace = 2,
}

/// The values of CxlRejReason (102).
#[derive(Clone, Copy)]
pub enum Obstacle {
    TooLate = 0,
    UnknownOrder = 1,
    Pending = 3,
    Duplicate = 6,
    Other = 99,
}

impl Amendment {
    /// An OrderCancelReject for the request with this `id`. The order is unknown unless it is [`about`] one.
    pub fn reject(self, id: &str, order: &str, why: Obstacle, advice: &str) -> Message {
        Message::new(kind::ORDER_CANCEL_REJECT)
            .with(tag::ORDER_ID, "NONE")
            .with(tag::CL_ORD_ID, id)
            .with(tag::ORIG_CL_ORD_ID, order)
            .with(tag::ORD_STATUS, REJECTED)
            .with(tag::CXL_REJ_RESPONSE_TO, self as u8)
            .with(tag::CXL_REJ_REASON, why as u8)
            .with(tag::TEXT, advice)
    }

    /// The same, for an order that has ended.
    pub fn too_late(self, turn: &Turn, id: &str, ticket: &Ticket) -> Result<Message, Problem> {
        let has_filled = Blotter::in_force(turn.line, ticket)?.state == OrderState::Filled;
        let advice = if has_filled { "too late: it has filled" } else { "too late: it has ended" };
        about(turn, self.reject(id, &ticket.id, Obstacle::TooLate, advice), ticket)
    }
}

/// Has a reject say how an order stands, with all that it replaces or is replaced by.
pub fn about(turn: &Turn, reject: Message, ticket: &Ticket) -> Result<Message, Problem> {
    let in_force = Blotter::in_force(turn.line, ticket)?;
    Ok(reject.set(tag::ORDER_ID, order_id(&in_force)).set(tag::ORD_STATUS, standing(&in_force)))
}

/// Has a reject say how its order stands. One that the records lack is called unknown only if it cannot have traded.
fn with_standing(turn: &Turn, reject: Message, order: &str) -> Result<Message, Problem> {
    let rejection = REJECTIONS.get(&turn.line.store, order, 0)?;
    let found = Blotter::find(turn.line, order).map_err(|problem| match &rejection {
        Some(rejection) if problem.code == Code::NotFound => rejection.check_sealed(turn.line).err().unwrap_or(problem),
        _ => problem,
    });
    match found {
        Ok(ticket) => about(turn, reject, &ticket),
        Err(problem) if problem.code == Code::Stopped => Err(problem),
        Err(problem) if matches!(problem.code, Code::NotFound | Code::Malformed) => Ok(reject),
        Err(problem)
            if problem.code == Code::IdInUse && unlisted::suspects(turn.line, order, None)?.did_not_trade() =>
        {
            let was_canceled = rejection.is_some_and(|ending| ending.was_canceled)
                || retired::find(turn.line, order)? == Some(Retirement::Cancelled);
            let canceled =
                reject.clone().set(tag::ORD_STATUS, CANCELED).set(tag::CXL_REJ_REASON, Obstacle::TooLate as u8);
            Ok(if was_canceled { canceled } else { reject })
        }
        Err(problem) => Ok(reject
            .set(tag::ORD_STATUS, reports::standing_in_doubt(&problem))
            .set(tag::CXL_REJ_REASON, Obstacle::Other as u8)
            .set(tag::TEXT, problem.message)),
    }
}

/// The answer to a request to cancel an order that the desk could not find.
pub fn unfound(turn: &Turn, id: &str, order: &str, problem: &Problem) -> Result<Message, Problem> {
    with_standing(turn, Amendment::Cancel.reject(id, order, Obstacle::UnknownOrder, &problem.message), order)
}

/// A request to replace is refused as an order is. This makes an OrderCancelReject of that, and leaves any other answer.
pub fn in_kind(turn: &Turn, answer: Message) -> Result<Message, Problem> {
    let (Some(order), Ok(reason)) = (answer.get(tag::ORIG_CL_ORD_ID), answer.number(tag::ORD_REJ_REASON)) else {
        return Ok(answer);
    };
    let alike = [
        (Refusal::TooLate, Obstacle::TooLate),
        (Refusal::UnknownOrder, Obstacle::UnknownOrder),
        (Refusal::Duplicate, Obstacle::Duplicate),
    ];
    let why = alike.into_iter().find(|&(refusal, _)| refusal as u64 == reason).map_or(Obstacle::Other, |(_, why)| why);
    let [id, advice] = [tag::CL_ORD_ID, tag::TEXT].map(|tag| answer.get(tag).unwrap_or_default());
    let reject = echo(Amendment::Replace.reject(id, order, why, advice), &answer, tag::ROUTES.as_flattened());
    with_standing(turn, reject, order)
}

/// Makes a report the answer to the request to cancel that has this id.
pub fn answering(report: Message, id: &str, ticket: &Ticket) -> Message {
    report.set(tag::CL_ORD_ID, id).set(tag::ORIG_CL_ORD_ID, &ticket.id)
}

/// Has the last reports of an order answer the request to cancel it.
pub fn conclude(turn: &Turn, reports: &mut Vec<Message>, id: &str, ticket: &Ticket) -> Result<(), Problem> {
    match reports.iter_mut().find(|report| report.get(tag::EXEC_TYPE) == Some(&CANCELED.to_string())) {
        Some(ending) => *ending = answering(ending.clone(), id, ticket),
        None => reports.push(Amendment::Cancel.too_late(turn, id, ticket)?.with_all(turn.subject(ticket)?.notes.route)),
    }
    Ok(())
}

/// An OrderMassCancelReport, with how many orders were stopped.
pub fn mass_report(request: &Message, stopped: Result<usize, Problem>, now: Time) -> Message {
    let report = Message::new(kind::MASS_CANCEL_REPORT).with(tag::ORDER_ID, format!("mass-{}", now.0));
    let report = echo(report, request, &[tag::CL_ORD_ID, tag::MASS_CANCEL_REQUEST_TYPE, tag::SYMBOL, tag::SIDE]);
    match stopped {
        Ok(count) => report
            .with_any(tag::MASS_CANCEL_RESPONSE, request.get(tag::MASS_CANCEL_REQUEST_TYPE))
            .with(tag::TOTAL_AFFECTED_ORDERS, count)
            .with(tag::TEXT, "a try that has gone may still fill: see each order's own report"),
        Err(problem) => report
            .with(tag::MASS_CANCEL_RESPONSE, 0)
            .with(tag::MASS_CANCEL_REJECT_REASON, u8::from(problem.code == Code::UnknownSymbol))
            .with(tag::TEXT, problem.message),
    }
}
