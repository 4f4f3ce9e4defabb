//! What an application message asks of the desk.
//!
//! A message that lacks a field which its type always needs gets a session-level Reject. One that is well formed, but asks for what the venue
//! does not do, gets the refusal of its own kind.

use qm_api::{Code, Listing, OrderRequest, Problem, Selection, Size};
use qm_market::Side;
use qm_primitives::Time;

use super::blocks::{self, Slicing};
use super::market;
use super::profile::Profile;
use super::reports::{self, Refusal};
use super::tag::{self, kind};
use super::wire::{Flaw, Message, Why, read_time};

/// A refusal names up to this many.
const NAMED_FIELDS: usize = 8;

/// An application message, read.
pub enum Request {
    /// A NewOrderSingle, or a request to replace one, that the venue could take.
    Order {
        /// Its terms.
        request: OrderRequest,
        /// When the client's engine first sent it, or tried to.
        first_sent: Time,
        /// Until when it tries.
        expires: Expiry,
        /// If it is a block.
        slicing: Option<Slicing>,
    },
    /// One that it could not.
    BadOrder {
        /// Its ClOrdID.
        id: String,
        /// For programs.
        why: Refusal,
        /// What to change.
        advice: String,
    },
    /// An OrderCancelRequest.
    Cancel {
        /// Its ClOrdID.
        id: String,
        /// The order's.
        order: String,
    },
    /// An OrderMassCancelRequest.
    CancelAll {
        /// The orders that it is for, or why those cannot be told.
        which: Result<Selection, Problem>,
        /// If it is marked as a resend, when it was first sent.
        resent_from: Option<Time>,
    },
    /// A SecurityListRequest.
    Securities,
    /// An OrderStatusRequest, with its ClOrdID.
    Status(String),
    /// A QuoteRequest for a listed asset.
    Quote {
        /// The asset.
        symbol: String,
        /// What the client would do, if it says.
        side: Option<Side>,
        /// If it says.
        size: Option<Size>,
    },
    /// It can be refused without asking the desk. This is the answer.
    Refused(Message),
}

/// How long an order tries.
#[derive(Clone, Copy)]
pub enum Expiry {
    /// In one slot.
    Once,
    /// Until the close of the trading day on which it was first sent. The client's clock has no say in which that is.
    Day,
    /// In the slots that close by this time.
    At(Time),
    /// Until the close of a trading day, whose date is that of this time in UTC.
    Date(Time),
}

impl Expiry {
    /// Its last moment, for an order whose day has this time.
    pub fn time(self, line: &qm_account::line::Line, sent: Time) -> Option<Time> {
        let days = line.days();
        match self {
            Self::Once => None,
            Self::Day => Some(days.last_moment(sent)),
            Self::At(time) => Some(time),
            Self::Date(date) => Some(days.last_moment_of_date(date)),
        }
    }
}

impl Request {
    /// Reads a message that a [`Session`](super::Session) has passed.
    pub fn read(message: &Message, listing: &Listing, profile: &Profile) -> Result<Self, Flaw> {
        match &*message.kind {
            kind::NEW_ORDER_SINGLE => order(message, listing, profile),
            kind::ORDER_REPLACE_REQUEST => {
                message.required(tag::ORIG_CL_ORD_ID).and_then(|_| order(message, listing, profile))
            }
            kind::ORDER_CANCEL_REQUEST => Ok(Self::Cancel {
                id: message.required(tag::CL_ORD_ID)?.into(),
                order: message.required(tag::ORIG_CL_ORD_ID)?.into(),
            }),
            kind::MASS_CANCEL_REQUEST => mass_cancel(message, profile),
            kind::QUOTE_REQUEST => quote(message, listing, profile),
            kind::SECURITY_LIST_REQUEST => {
                message.required(tag::SECURITY_REQ_ID)?;
                message.required(tag::SECURITY_LIST_REQUEST_TYPE).map(|_| Self::Securities)
            }
            kind::ORDER_STATUS_REQUEST => {
                _ = side(message.required(tag::SIDE)?)?;
                Ok(Self::Status(message.required(tag::CL_ORD_ID)?.into()))
            }
            _ => Ok(Self::Refused(reports::unsupported(message))),
        }
    }
}

fn order(message: &Message, listing: &Listing, profile: &Profile) -> Result<Request, Flaw> {
    let (id, side) = (message.required(tag::CL_ORD_ID)?, side(message.required(tag::SIDE)?)?);
    let (kind, first_sent) = (message.required(tag::ORD_TYPE)?, first_sent(message)?);
    let (size, limit) = (message.optional(tag::ORDER_QTY)?, message.optional(tag::PRICE)?);
    let read = || {
        let side = side?;
        if kind != "2" {
            return Err(Code::Malformed.because("only limit orders are taken: send OrdType (40=2)"));
        }
        let (expires, symbol) = (expiry(message), profile.symbol(message));
        let faults =
            [check_honoured(message).err(), profile.check(message).err(), expires.clone().err(), symbol.clone().err()];
        together(faults.into_iter().flatten())?;
        let (expires, symbol) = (expires?, symbol?);
        let size = quantity(size.unwrap_or_default(), &symbol, listing)?;
        let slicing = slicing(message)?;
        match slicing {
            Some(_) => blocks::check(message, matches!(expires, Expiry::Once))?,
            None => check_least(message, size)?,
        }
        let limit = limit.ok_or_else(|| Code::BadPrice.because("a limit order needs a Price (44)"))?.into();
        let request = OrderRequest { id: id.into(), side, size, symbol, limit, retry_slots: 0 };
        match slicing {
            Some(slicing) => drop(slicing.of(request.clone()).orders(listing, |_| None)?),
            None => drop(request.order(listing)?),
        }
        Ok(Request::Order { request, first_sent, expires, slicing })
    };
    Ok(read().unwrap_or_else(|Problem { code, message: advice }| {
        let why = if code == Code::Malformed { Refusal::Unsupported } else { code.into() };
        Request::BadOrder { id: id.into(), why, advice }
    }))
}

/// Zero stands for no MaxFloor, and for no MinQty.
fn slicing(message: &Message) -> Result<Option<Slicing>, Problem> {
    let size = |tag| {
        let bad = |advice| Code::BadSize.because(format!("{}: {advice}", tag::name(tag)));
        let size = message.get(tag).map(str::parse).transpose().map_err(bad)?;
        Ok::<_, Problem>(size.filter(|&size| size > Size::ZERO))
    };
    let (largest, is_spread) = (size(tag::MAX_FLOOR)?, message.get(tag::TARGET_STRATEGY).is_some());
    if largest.is_none() && !is_spread {
        return Ok(None);
    }
    Ok(Some(Slicing { largest, smallest: size(tag::MIN_QTY)?, is_spread }))
}

/// A MinQty below the size asks for a fill in part, unless the order also says that it takes none. Zero stands for no MinQty.
fn check_least(message: &Message, size: Size) -> Result<(), Problem> {
    let is_all_or_none = message.get(tag::TIME_IN_FORCE) == Some("4")
        || message.get(tag::EXEC_INST).is_some_and(|all| all.split(' ').any(|it| it == "G"));
    match message.get(tag::MIN_QTY).map_or(Some(Size::ZERO), |least| least.parse().ok()).filter(|&least| least <= size) {
        None => Err(Code::BadSize.because("MinQty (110) must be from 0 to OrderQty (38)")),
        Some(least) if least > Size::ZERO && least < size && !is_all_or_none => Err(Code::Malformed.because(
            "MinQty (110) asks for a fill in part, and orders here fill whole or not at all: leave it out, or make it OrderQty (38)",
        )),
        Some(_) => Ok(()),
    }
}

/// An order fills whole or not at all, so immediate-or-cancel is fill-or-kill.
fn expiry(message: &Message) -> Result<Expiry, Problem> {
    let refuse = |advice| Err(Code::Malformed.because(advice));
    let date = message.get(tag::EXPIRE_DATE).map(|date| read_time(&format!("{date}-00:00:00")));
    match (message.get(tag::TIME_IN_FORCE).unwrap_or("0"), message.get(tag::EXPIRE_TIME).map(read_time), date) {
        ("3" | "4", None, None) => Ok(Expiry::Once),
        ("0", None, None) => Ok(Expiry::Day),
        ("6", Some(Some(time)), None) => Ok(Expiry::At(time)),
        ("6", None, Some(Some(date))) => Ok(Expiry::Date(date)),
        ("6", ..) => {
            refuse("good till date (59=6) needs either ExpireTime (126), or ExpireDate (432) such as 20270104")
        }
        ("0" | "3" | "4", ..) => refuse("ExpireTime (126) and ExpireDate (432) need good till date (59=6)"),
        _ => {
            refuse("TimeInForce (59) must be day (0), immediate or cancel (3), fill or kill (4) or good till date (6)")
        }
    }
}

fn mass_cancel(message: &Message, profile: &Profile) -> Result<Request, Flaw> {
    message.required(tag::CL_ORD_ID)?;
    let side = message.optional(tag::SIDE)?.map(side).transpose()?.transpose();
    let symbol = match message.required(tag::MASS_CANCEL_REQUEST_TYPE)? {
        "1" => profile.symbol(message).map(Some),
        "7" => Ok(None),
        _ => Err(Code::Malformed.because("MassCancelRequestType (530) must be 1 for a security, or 7 for all orders")),
    };
    let which = symbol.and_then(|symbol| Ok(Selection { symbol, side: side? }));
    // One whose age cannot be told is carried out as a new one.
    Ok(Request::CancelAll { which, resent_from: first_sent(message).ok().filter(|_| is_resent(message)) })
}

pub fn is_resent(message: &Message) -> bool {
    message.flag(tag::POSS_RESEND) || message.flag(tag::POSS_DUP_FLAG)
}

fn quote(message: &Message, listing: &Listing, profile: &Profile) -> Result<Request, Flaw> {
    message.required(tag::QUOTE_REQ_ID)?;
    if message.number(tag::NO_RELATED_SYM)? != 1 {
        let problem = Code::Malformed.because("NoRelatedSym (146) must be 1: send one request for each symbol");
        return Ok(Request::Refused(market::no_quote(message, &problem)));
    }
    let (side, size) = (message.optional(tag::SIDE)?.map(side).transpose()?, message.optional(tag::ORDER_QTY)?);
    let read = || {
        let symbol = check_honoured(message).and(profile.check(message)).and(profile.symbol(message))?;
        listing.asset(&symbol)?;
        let size = size.map(|size| quantity(size, &symbol, listing)).transpose()?;
        Ok(Request::Quote { symbol, side: side.transpose()?, size })
    };
    Ok(read().unwrap_or_else(|problem| Request::Refused(market::no_quote(message, &problem))))
}

/// Fails with the first fault's code and the advice for several, as each try costs a ClOrdID.
pub fn together(faults: impl IntoIterator<Item = Problem>) -> Result<(), Problem> {
    faults
        .into_iter()
        .take(NAMED_FIELDS)
        .reduce(|all, next| all.code.because(format!("{all}; {next}")))
        .map_or(Ok(()), Err)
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

/// In the asset's coins or shares.
fn quantity(text: &str, symbol: &str, listing: &Listing) -> Result<Size, Problem> {
    let units = listing.units(listing.asset(symbol)?);
    text.parse().ok().filter(|&size| units.lots::<u32>(size) > Some(0)).ok_or_else(|| {
        let example = units.size(250u32);
        Code::BadSize
            .because(format!("OrderQty (38) must be a whole number of lots of {}, such as {example}", units.lot))
    })
}
