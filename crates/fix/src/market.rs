//! The answers that are about the market, and about no order.

use qm_account::line::Line;
use qm_api::{Code, Problem, Quotes, Size, Source};
use qm_market::Side;
use qm_primitives::Time;

use super::profile::Profile;
use super::reports::echo;
use super::tag::{self, kind};
use super::wire::Message;

/// An indication for a size, or for the smallest sizes if none is given. A side of which nothing is
/// known is left out, as a router would take any price there for one that can be had.
pub fn quote(
    message: &Message,
    quotes: &Quotes,
    (symbol, side, size): (&str, Option<Side>, Option<Size>),
) -> Result<Message, Problem> {
    let asset = quotes.assets.iter().find(|asset| asset.symbol == symbol);
    let bands = asset.map_or(&[][..], |asset| &asset.bands);
    let band = bands.iter().find(|band| band.up_to >= size.unwrap_or_default()).ok_or_else(|| {
        Code::BadSize
            .because(format!("OrderQty (38) may be at most {}", bands.last().map_or(Size::ZERO, |band| band.up_to)))
    })?;
    let stale =
        || Code::NotFound.because("the venue has no fresh reference price for it, so nothing trades: ask again later");
    let reference = asset.and_then(|asset| asset.reference.as_ref()).ok_or_else(stale)?;
    let mut text = format!("indicative, from slot {}'s reference, and not firm", quotes.slot);
    let sides = [
        ("bid", &band.bid, band.bid_spread_bps.zip(band.bid_source), Side::Buy),
        ("offer", &band.ask, band.ask_spread_bps.zip(band.ask_source), Side::Sell),
    ];
    let [bid, offer] = sides.map(|(name, price, spread, other_side)| {
        if side == Some(other_side) {
            return None;
        }
        text += &match spread {
            Some((spread, Source::Makers)) => format!("; the {name} is {spread} bps out, as a maker has published"),
            Some((spread, Source::Fills)) => format!("; the {name} is {spread} bps out, as your recent fills were"),
            None => format!("; there is no {name}, as no maker publishes one, and you have no recent fill there"),
        };
        price.as_ref()
    });
    if bid.or(offer).is_none() {
        let why = "makers' quotes are sealed, none publishes a spread, and you have no recent fill of that side and size to judge by";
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
        .with(tag::SYMBOL, message.get(tag::SYMBOL).unwrap_or("[N/A]"))
        .with(tag::TEXT, &problem.message)
}

/// Fails unless the venue lists this symbol, and has not delisted it.
pub fn check_trades(line: &Line, symbol: &str, now: Time) -> Result<(), Problem> {
    line.check_not_delisted(line.listing.asset(symbol)?, line.first_open(now))
}

/// The answer to a SecurityListRequest, for one symbol or for all that are not delisted.
pub fn security_list(message: &Message, line: &Line, profile: &Profile, now: Time) -> Message {
    const VALID: u8 = 0;
    const UNSUPPORTED: u8 = 1;
    const NONE_FOUND: u8 = 2;
    let list = echo(Message::new(kind::SECURITY_LIST), message, &[tag::SECURITY_REQ_ID])
        .with(tag::SECURITY_RESPONSE_ID, now.0);
    let names_one = message.get(tag::SYMBOL).or(message.get(tag::SECURITY_ID)).is_some();
    let listing = &line.listing;
    let mut symbols = match message.get(tag::SECURITY_LIST_REQUEST_TYPE).map(tag::unpadded) {
        Some("0") if names_one => Vec::from_iter(profile.symbol(message).ok()),
        Some("0" | "4") => listing.symbols.clone(),
        _ => return list.with(tag::SECURITY_REQUEST_RESULT, UNSUPPORTED),
    };
    symbols.retain(|symbol| check_trades(line, symbol, now).is_ok());
    if symbols.is_empty() {
        return list.with(tag::SECURITY_REQUEST_RESULT, NONE_FOUND);
    }
    let list = list.with(tag::SECURITY_REQUEST_RESULT, VALID).with(tag::TOT_NO_RELATED_SYM, symbols.len());
    symbols.iter().fold(list.with(tag::LAST_FRAGMENT, "Y").with(tag::NO_RELATED_SYM, symbols.len()), |list, symbol| {
        let (source, id) = profile.ids(symbol).next().unzip();
        list.with(tag::SYMBOL, symbol)
            .with_any(tag::SECURITY_ID, id)
            .with_any(tag::SECURITY_ID_SOURCE, source)
            .with_any(tag::CURRENCY, profile.currency.as_ref())
            .with_any(tag::ROUND_LOT, listing.asset(symbol).ok().map(|asset| listing.units(asset).lot))
    })
}
