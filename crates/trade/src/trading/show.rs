//! A daemon's answers, in words and tables.

use qm_api::{
    Cancel, Fill, Holdings, Offer, OrderState, Proof, Quotes, Quoting, Scope, Shortfall, Sides, Standing, Ticket,
};
use qm_maker::Activity;
use qm_market::Side;

/// Columns are set to the right, but for those whose heads start with `<`.
pub fn table<const N: usize>(heads: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows = Vec::from_iter([heads.map(|head| head.trim_start_matches('<').to_owned())].into_iter().chain(rows));
    let widths: [usize; N] = std::array::from_fn(|at| rows.iter().map(|row| row[at].len()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).zip(heads).map(|((cell, width), head)| match head.starts_with('<') {
            true => format!("{cell:<width$}  "),
            false => format!("{cell:>width$}  "),
        });
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

fn or_dash(text: &Option<String>) -> String {
    text.clone().unwrap_or("-".into())
}

fn traded(side: Side) -> &'static str {
    if side == Side::Buy { "bought" } else { "sold" }
}

pub fn holdings(holdings: &Holdings) -> String {
    let lots = holdings.lots.iter().map(|(symbol, lots)| (symbol.clone(), lots.map(|lots| lots.to_string())));
    let all = [("cash".to_owned(), holdings.cash.clone())].into_iter().chain(lots);
    table(["<holding", "balance"], all.map(|(name, amount)| [name, amount.unwrap_or("not known yet".into())]))
}

/// A row for an asset's smallest band, and for each other that has a price. Only the first names the asset.
fn by_band<const N: usize>(
    symbol: &str,
    reference: &Option<String>,
    bands: impl Iterator<Item = (bool, [String; N])>,
) -> Vec<[String; N]> {
    let mut rows = Vec::from_iter(
        bands.enumerate().filter(|(at, (has_price, _))| *at == 0 || *has_price).map(|(_, (_, row))| row),
    );
    (rows[0][0], rows[0][1]) = (symbol.to_owned(), or_dash(reference));
    rows
}

pub fn indication(quotes: &Quotes) -> String {
    let bps = |spread: Option<f64>, source| {
        or_dash(&spread.map(|bps| format!("{}{bps:.2}", if source == Some(qm_api::Source::Fills) { "*" } else { "" })))
    };
    let rows = quotes.assets.iter().flat_map(|asset| {
        let bands = asset.bands.iter().map(|band| {
            let (bid, ask, none) = (or_dash(&band.bid), or_dash(&band.ask), String::new);
            let row = [
                none(),
                none(),
                band.up_to.to_string(),
                bid,
                bps(band.bid_spread_bps, band.bid_source),
                ask,
                bps(band.ask_spread_bps, band.ask_source),
            ];
            (band.bid.is_some() || band.ask.is_some(), row)
        });
        by_band(&asset.symbol, &asset.reference, bands)
    });
    let table = table(["<symbol", "reference", "up to", "bid", "bps", "ask", "bps"], rows);
    format!(
        "Slot {}'s references. No price is firm: each is at a spread that a maker publishes, or (*) that your own recent fills paid.\n{table}",
        quotes.slot
    )
}

pub fn offers<'a>(offers: impl Iterator<Item = &'a Offer> + Clone) -> String {
    let bps = |bps: Option<f64>| bps.map_or("-".into(), |bps| format!("{bps:.2}"));
    let rows = offers.clone().flat_map(|offer| {
        let bands = offer.bands.iter().map(|band| {
            let (bid, ask, none) = (or_dash(&band.bid), or_dash(&band.ask), String::new);
            let row = [
                none(),
                none(),
                band.up_to.to_string(),
                bid,
                bps(band.bid_bps),
                band.bid_fills.to_string(),
                ask,
                bps(band.ask_bps),
                band.ask_fills.to_string(),
                format!("{} / {}", or_dash(&band.wanted_bid), or_dash(&band.wanted_ask)),
            ];
            (band.wanted_bid.is_some() || band.wanted_ask.is_some(), row)
        });
        by_band(&offer.symbol, &offer.reference, bands)
    });
    let widened = offers.flat_map(|offer| offer.widened.iter().map(|why| format!("WIDER: {}: {why}.\n", offer.symbol)));
    table(["<symbol", "reference", "up to", "bid", "bps", "fills", "ask", "bps", "fills", "<wanted"], rows)
        + &String::from_iter(widened)
}

/// Records of format 1 have only the reason.
pub fn why_unfilled(ticket: &Ticket) -> Option<String> {
    let has_failed = ticket.reason.is_some() || ticket.state == OrderState::Unfilled;
    ticket.why.clone().filter(|_| has_failed).or(ticket.reason.map(|reason| reason.to_string()))
}

/// When a queued order's slot closes, if the venue trades in only some.
pub fn held_until(ticket: &Ticket) -> Option<String> {
    let due = ticket.due_ms.filter(|_| ticket.state == OrderState::Queued)?;
    let time = chrono::DateTime::from_timestamp_millis(due.try_into().ok()?)?.format("%T");
    Some(format!("until {time} UTC, as the venue is trading in only some slots"))
}

/// An order's state, and what it means.
pub fn outcome(ticket: &Ticket) -> (&'static str, String) {
    let Ticket { size, symbol, side, .. } = ticket;
    match ticket.state {
        OrderState::Queued | OrderState::Placed => {
            let too_late =
                ticket.stopped.then(|| "the stop came too late for its last try, which may still fill".into());
            let state = if ticket.state == OrderState::Queued { "queued" } else { "placed" };
            (
                state,
                too_late
                    .or(ticket.why.clone().filter(|_| ticket.reason.is_none()))
                    .or(held_until(ticket))
                    .unwrap_or_default(),
            )
        }
        OrderState::Unknown => {
            let known = ticket.why.as_ref().map(|why| format!(" (so far: {why})")).unwrap_or_default();
            ("unknown", format!("no word yet. It may have filled, so do not replace it{known}"))
        }
        OrderState::Lost => ("lost", "its outcome cannot be read: three or more nodes are corrupt".into()),
        OrderState::Void => ("void", "any fill that it had was undone when the venue was halted".into()),
        OrderState::Unfilled => ("unfilled", why_unfilled(ticket).unwrap_or_default()),
        OrderState::Filled => {
            let price = or_dash(&ticket.price);
            ("filled", format!("{} {size} {symbol} at {price}", traded(*side)))
        }
    }
}

pub fn orders(tickets: &[Ticket]) -> String {
    let row = |ticket: &Ticket| {
        let (Ticket { number, id, slot, side, size, symbol, limit, .. }, (state, words)) = (ticket, outcome(ticket));
        let proof = ticket.proof.map_or("", |proof| match proof {
            Proof::Pending => "pending",
            Proof::Proved => "proved",
            Proof::Mismatch => "MISMATCH",
            Proof::Unchecked => "unchecked",
        });
        let order = format!("{side} {size} {symbol}");
        let too_late = if ticket.cancel == Some(Cancel::TooLate) { ": the cancel came too late" } else { "" };
        let words = words + too_late;
        [
            number.to_string(),
            id.clone(),
            slot.to_string(),
            order,
            limit.clone(),
            state.into(),
            proof.into(),
            or_dash(&ticket.user),
            words,
        ]
    };
    table(["no.", "<id", "slot", "<order", "limit", "<state", "<proof", "<user", "<"], tickets.iter().rev().map(row))
}

pub fn fill(fill: &Fill) -> String {
    let void = if fill.void { "VOID, as the venue was halted: " } else { "" };
    format!("{void}{} {} {} at {}", traded(fill.side), fill.lots, fill.symbol, fill.price)
}

pub fn fills(fills: &[Fill]) -> String {
    let row = |it: &Fill| [it.number.to_string(), it.slot.to_string(), it.orders.to_string(), fill(it)];
    table(["no.", "slot", "orders", "<"], fills.iter().rev().map(row))
}

pub fn quoting(quoting: &Quoting) -> String {
    let row = |Standing { rule, lapses, stopped, withheld, waits, in_force, .. }: &Standing| {
        let [spread, widen, skew] = [rule.spread_bps, Some(rule.widen_bps), Some(rule.skew_bps)]
            .map(|bps| or_dash(&bps.map(|bps| bps.to_string())));
        let life = lapses.map_or("from the file".into(), |slot| format!("lapses in slot {slot}"));
        let is_live = *in_force && (withheld.is_none() || *waits);
        let state = format!("{}, {life}", if is_live { "in force" } else { "not in force" });
        let state = if *stopped { "stopped".into() } else { state };
        [rule.symbol.clone(), spread, widen, skew, format!("{:?}", rule.fills), rule.sides.name().into(), state]
    };
    let mut text =
        table(["<symbol", "spread", "widen", "skew", "<fills", "<sides", "<"], quoting.rules.iter().map(row));
    let all_halted = quoting.halted.as_ref().filter(|_| quoting.halted_only.is_empty());
    if let Some(slot) = quoting.slot.filter(|_| all_halted.is_none() && !quoting.rules.is_empty()) {
        text += &format!("\nFor slot {slot}:\n{}", offers(quoting.rules.iter().map(|standing| &standing.offer)));
    }
    let remarks = |Standing { rule, withheld, waits, reduced, .. }: &Standing| match withheld {
        Some(why) if *waits => Some(format!("REDUCED: {}'s next quotes wait, as {why}.\n", rule.symbol)),
        Some(why) => Some(format!("NOT QUOTED: {}, as {why}.\n", rule.symbol)),
        None => (!reduced.is_empty()).then(|| format!("REDUCED: {}, as {}.\n", rule.symbol, reduced.join(", and "))),
    };
    match all_halted {
        Some(why) => text += &format!("HALTED: {why}. Nothing is quoted until `quillmark rule reset`.\n"),
        None => text.extend(quoting.rules.iter().filter_map(remarks)),
    }
    if !quoting.pulled.is_empty() {
        let name = |Scope { symbol, side }: &Scope| format!("{}{}", or_dash(symbol), only(side.unwrap_or_default()));
        let names = Vec::from_iter(quoting.pulled.iter().map(name)).join(", ");
        text += &format!("PULLED until `quillmark rule unpull`: {names}.\n");
    }
    for (heading, shortfalls) in [("NOT LIVE", &quoting.not_live), ("TRIMMED", &quoting.trimmed)] {
        for Shortfall { holding, needs } in shortfalls {
            let quotes = if holding == "cash" { "the bids".into() } else { format!("the asks for {holding}") };
            text += &format!("{heading}: {quotes}. They need {needs} {holding}: deposit more, or lower `fills`.\n");
        }
    }
    text
}

fn only(side: Sides) -> String {
    if side == Sides::Both { String::new() } else { format!(" {}s", side.name()) }
}

pub fn activity(assets: &[Activity]) -> String {
    let row = |it: &Activity| {
        let [first, slots, bids, asks] = [it.first_slot, it.slots, it.bid_slots, it.ask_slots].map(|it| it.to_string());
        [it.symbol.clone(), first, slots, bids, asks, it.bought.to_string(), it.sold.to_string()]
    };
    let totals =
        table(["<symbol", "since slot", "slots", "bid live", "ask live", "bought", "sold"], assets.iter().map(row));
    let spells = assets.iter().flat_map(|asset| {
        let row = |it: &qm_maker::Spell| {
            [asset.symbol.clone() + &only(it.side), it.first.to_string(), it.last.to_string(), it.why.clone()]
        };
        asset.spells.iter().rev().map(row)
    });
    format!("{totals}\n{}", table(["<not live", "from", "to", "<because"], spells))
}
