//! What an application message asks of the desk.
//!
//! A message that lacks a field gets a session-level Reject. One that is well formed, but asks for what the venue
//! does not do, gets the refusal of its own kind.

use qm_market::Side;
use qm_primitives::Time;

use super::reports::{self, Refusal};
use super::tag::{self, kind};
use super::wire::{Flaw, Message, Why, digits};
use crate::{Code, Listing, OrderRequest, Problem};

/// A refusal names up to this many.
const NAMED_FIELDS: usize = 8;

/// An application message, read.
pub enum Request {
    /// A NewOrderSingle that the venue could take.
    Order {
        /// Its terms.
        request: OrderRequest,
        /// When the client's engine first sent it, or tried to.
        first_sent: Time,
    },
    /// A NewOrderSingle that it could not.
    BadOrder {
        /// Its ClOrdID.
        id: String,
        /// For programs.
        why: Refusal,
        /// What to change.
        advice: String,
    },
    /// An OrderStatusRequest, with its ClOrdID.
    Status(String),
    /// A QuoteRequest for a listed asset.
    Quote {
        /// The asset.
        symbol: String,
        /// What the client would do, if it says.
        side: Option<Side>,
        /// In lots, if it says.
        size: Option<u32>,
    },
    /// It can be refused without asking the desk. This is the answer.
    Refused(Message),
}

impl Request {
    /// Reads a message that a [`Session`](super::Session) has passed.
    pub fn read(message: &Message, listing: &Listing) -> Result<Self, Flaw> {
        match &*message.kind {
            kind::NEW_ORDER_SINGLE => order(message, listing),
            kind::QUOTE_REQUEST => quote(message, listing),
            kind::ORDER_STATUS_REQUEST => {
                message.required(tag::SYMBOL)?;
                _ = side(message.required(tag::SIDE)?)?;
                Ok(Self::Status(message.required(tag::CL_ORD_ID)?.into()))
            }
            _ => Ok(Self::Refused(reports::unsupported(message))),
        }
    }
}

fn order(message: &Message, listing: &Listing) -> Result<Request, Flaw> {
    let (id, symbol) = (message.required(tag::CL_ORD_ID)?.to_owned(), message.required(tag::SYMBOL)?.into());
    let (side, size) = (side(message.required(tag::SIDE)?)?, message.required(tag::ORDER_QTY)?);
    let side = match side {
        Ok(side) => side,
        Err(problem) => return Ok(Request::BadOrder { id, why: Refusal::Unsupported, advice: problem.message }),
    };
    if (message.required(tag::ORD_TYPE)?, message.optional(tag::TIME_IN_FORCE)?) != ("2", Some("4")) {
        let advice = "only fill-or-kill limit orders are taken: send OrdType (40=2) and TimeInForce (59=4)";
        return Ok(Request::BadOrder { id, why: Refusal::Unsupported, advice: advice.into() });
    }
    if let Err(problem) = check_honoured(message) {
        return Ok(Request::BadOrder { id, why: Refusal::Unsupported, advice: problem.message });
    }
    let (limit, first_sent) = (message.required(tag::PRICE)?.into(), first_sent(message)?);
    let request = lots(size).map(|size| OrderRequest { id: id.clone(), side, size, symbol, limit, retry_slots: 0 });
    Ok(match request.and_then(|request| request.order(listing).map(|_| request)) {
        Ok(request) => Request::Order { request, first_sent },
        Err(problem) => Request::BadOrder { id, why: problem.code.into(), advice: problem.message },
    })
}

fn quote(message: &Message, listing: &Listing) -> Result<Request, Flaw> {
    message.required(tag::QUOTE_REQ_ID)?;
    if message.number(tag::NO_RELATED_SYM)? != 1 {
        return Err(Why::OutOfRange.at(tag::NO_RELATED_SYM, "must be 1: send one request for each symbol"));
    }
    let (symbol, side) = (message.required(tag::SYMBOL)?, message.optional(tag::SIDE)?.map(side).transpose()?);
    let size = message.optional(tag::ORDER_QTY)?;
    let terms = check_honoured(message)
        .and(listing.asset(symbol))
        .and_then(|_| Ok((side.transpose()?, size.map(lots).transpose()?)));
    Ok(match terms {
        Ok((side, size)) => Request::Quote { symbol: symbol.into(), side, size },
        Err(problem) => Request::Refused(reports::no_quote(message, &problem)),
    })
}

fn check_honoured(message: &Message) -> Result<(), Problem> {
    let unhonoured = message.fields.iter().filter(|(tag, value)| !tag::is_honoured(*tag, value));
    let names = Vec::from_iter(unhonoured.map(|&(tag, _)| tag::name(tag)).take(NAMED_FIELDS)).join(", ");
    if names.is_empty() {
        return Ok(());
    }
    Err(Code::Malformed.because(format!("the venue cannot honour {names}: send it without, if it then means the same")))
}

/// An engine's resend says when it was first sent. An application's is a new message, whose age only its body shows.
fn first_sent(message: &Message) -> Result<Time, Flaw> {
    let mut first = message.time(tag::SENDING_TIME)?;
    let has_original = message.optional(tag::ORIG_SENDING_TIME)?.is_some();
    if has_original || message.flag(tag::POSS_DUP_FLAG) {
        first = first.min(message.time(tag::ORIG_SENDING_TIME)?);
    }
    if message.optional(tag::POSS_RESEND)?.is_some_and(|flag| flag != "N") {
        first = first.min(message.time(tag::TRANSACT_TIME)?);
    }
    Ok(first)
}

/// A side that FIX knows and the venue does not take, such as a short sale, is no flaw of the message.
fn side(text: &str) -> Result<Result<Side, Problem>, Flaw> {
    const ADVICE: &str = "must be 1 to buy, or 2 to sell";
    match text.as_bytes() {
        b"1" => Ok(Ok(Side::Buy)),
        b"2" => Ok(Ok(Side::Sell)),
        [b'3'..=b'9' | b'A'..=b'G'] => Ok(Err(Code::Malformed.because(format!("{} {ADVICE}", tag::name(tag::SIDE))))),
        _ => Err(Why::OutOfRange.at(tag::SIDE, ADVICE)),
    }
}

/// A quantity is a decimal, so `250.00` will do.
fn lots(text: &str) -> Result<u32, Problem> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let lots = digits(whole.as_bytes()).filter(|&lots| lots > 0 && fraction.bytes().all(|byte| byte == b'0'));
    lots.ok_or_else(|| Code::BadSize.because("OrderQty (38) must be a whole number of lots, such as 250"))
}
