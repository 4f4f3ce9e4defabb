//! Holds every word that a caller was given against what the ledger settled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qm_api::{Listing, OrderState, Proof, Reason, Ticket};
use qm_desk::MAX_WAIT_SLOTS;
use qm_market::{Holding, Outcome, Slot, Status};
use qm_protocol::Schedule;

use super::daemon::Daemon;
use super::rig::Rig;

/// The tries of one order that the nodes served.
type Tries = Vec<(Slot, Outcome)>;

macro_rules! require {
    ($holds:expr, $($broken:tt)*) => {
        let holds: bool = $holds;
        if !holds {
            return Err(format!($($broken)*));
        }
    };
}

/// The daemon must have been left in peace for long enough to hear of everything. It gives the first broken promise.
pub fn check(rig: &Rig, schedule: Schedule, daemon: &Daemon) -> Result<(), String> {
    let (words, line, history) = (&daemon.words, &daemon.office.as_ref().unwrap().line, daemon.history());
    let (backstage, stride) = (rig.backstage(), u64::from(rig.venue.pace(schedule, None).stride(Slot(0))));
    let mut served = BTreeMap::<&str, Tries>::new();
    for (&(_, slot), &(order, outcome)) in backstage.nodes.served.iter().filter(|((it, _), _)| *it == daemon.trader) {
        if backstage.verdict(slot).is_some_and(|verdict| verdict.refusal().is_none()) {
            let given = words.given.iter().find(|(at, held, _)| (*at, *held) == (slot, order));
            let (.., id) = given.ok_or(format!("slot {slot} holds an order that was not given for it"))?;
            served.entry(id).or_default().push((slot, outcome));
        }
    }
    let tries_of = |id: &str| served.get(id).map_or(&[][..], Vec::as_slice);

    require!(words.retaken.is_empty(), "{:?} reached the market, and were taken again", words.retaken);
    require!(words.denied.is_empty(), "{:?} reached the market, and were not found", words.denied);
    for (id, tries) in &served {
        require!(tries.iter().rev().skip(1).all(|(_, it)| it.fill.is_none()), "{id} went again after it had filled");
        require!(!words.refused.iter().any(|it| it == id), "{id} was refused, and sent");
    }
    if let Some((ticket, later)) = words.out_of_order.first() {
        return Err(format!("{} was told after a result of slot {later}", show(ticket)));
    }
    for stopped in &words.stops {
        let last = if stopped.state.is_working() { stopped.last_slot } else { stopped.try_slot };
        require!(tries_of(&stopped.id).iter().all(|(slot, _)| slot.0 <= last), "{} went after its stop", stopped.id);
    }
    let mut by_id = BTreeMap::<&str, Vec<_>>::new();
    for (nth, (at, ticket)) in words.tickets.iter().enumerate().filter(|(_, (_, it))| !it.id.starts_with("found:")) {
        by_id.entry(&ticket.id).or_default().push((*at, ticket));
        let (id, tries) = (&ticket.id, tries_of(&ticket.id));
        let life = words.starts.partition_point(|&start| start <= nth) - 1;
        let is_unexplained = words.unexplained[life].contains(id);
        require!(
            is_true(&line.listing, ticket, tries, is_unexplained),
            "{} is false. It was in {:?}",
            show(ticket),
            slots(tries)
        );
        if ticket.state == OrderState::Placed {
            let is_refused = backstage.verdict(Slot(ticket.slot)).is_some_and(|it| it.refusal().is_some());
            require!(is_refused || slots(tries).contains(&ticket.slot), "{id} was placed, and not in the slot");
        }
    }
    for (id, told) in by_id {
        let (taken, first) = told[0];
        let unheard = words.unheard.get(id).copied().unwrap_or_default();
        let turns = served.iter().filter(|(other, _)| **other != id);
        let turns = turns.flat_map(|(_, tries)| slots(tries)).filter(|&slot| slot >= unheard.0);
        let wait = words.next.get(id).map_or(0, |next| first.try_slot - next.0);
        require!(wait < stride * MAX_WAIT_SLOTS, "{id} was taken for a slot {wait} after the next");
        let last_slot = last_slot(first, turns.collect(), stride);
        require!(slots(tries_of(id)).iter().all(|&slot| slot <= last_slot), "{id} went after slot {last_slot}");
        // The slot that was next when it was taken is not shown, so allow for its whole wait in the queue.
        let left = last_slot.saturating_sub(schedule.open_slot(taken).0).min(stride * super::LONGEST_SPAN);
        let limit = taken + line.span(left + 2 * line.reach_slots + 2) + Duration::from_millis(100);
        require!(tries_of(id).iter().all(|&(slot, _)| schedule.close(slot) <= limit), "{id} went after its time");
        let was_held_up = daemon.held_up.iter().any(|&at| taken < at && at <= limit);
        let (_, standing) = told.iter().rfind(|&&(at, _)| at <= limit).unwrap();
        let is_answered = !matches!(standing.state, OrderState::Queued | OrderState::Placed);
        require!(was_held_up || is_answered, "{} had no answer in time", show(standing));
    }

    let status = line.status();
    require!(status.ready && status.missing_slots == 0 && status.alarm.is_none(), "it ends unwell: {status:?}");
    for ticket in history.values() {
        require!(ticket.done && ticket.proof != Some(Proof::Mismatch), "{} is left over", show(ticket));
    }
    let listed = history.values().filter(|ticket| ticket.state == OrderState::Filled);
    let mut listed = Vec::from_iter(listed.map(|ticket| ticket.slot));
    let mut fills = Vec::from_iter(served.values().flatten().filter(|(_, it)| it.fill.is_some()).map(|it| it.0.0));
    [&mut listed, &mut fills].into_iter().for_each(|slots| slots.sort_unstable());
    require!(listed == fills, "its history has fills in {listed:?}, and the ledger in {fills:?}");
    let cash = backstage.nodes.balances().traders[daemon.trader.0 as usize].cash;
    require!(line.tally.get(Holding::Cash) == Some(cash), "its cash is not the ledger's");
    Ok(())
}

/// The last that an order may be sent in: after its first come its retries, a spare one, four more if it may have to wait for a
/// verdict on the order that it replaces, and one for each of those that was the turn of another order.
fn last_slot(first: &Ticket, turns: BTreeSet<u64>, stride: u64) -> u64 {
    let own = first.try_slot + stride * (u64::from(first.retry_slots) + 1 + 4 * u64::from(first.replaces.is_some()));
    turns.into_iter().fold(own, |last, turn| last + stride * u64::from(turn <= last)).min(first.last_slot)
}

/// An order ends as its last try did that was served, and no try comes after that.
fn is_true(listing: &Listing, ticket: &Ticket, tries: &[(Slot, Outcome)], is_unexplained: bool) -> bool {
    let Some(&(slot, outcome)) = tries.last() else {
        let was_unserved = matches!(ticket.reason, Some(Reason::Missed | Reason::Refused))
            || (ticket.reason.is_none() && is_unexplained)
            || (ticket.reason == Some(Reason::Cancelled) && (ticket.stopped || ticket.replaces.is_some()));
        return ticket.state.is_working() || (ticket.state == OrderState::Unfilled && was_unserved);
    };
    let (state, reason) = match outcome.status {
        Status::Filled => (OrderState::Filled, None),
        Status::Busy => (OrderState::Unfilled, Some(Reason::Busy)),
        Status::Unfunded => (OrderState::Unfilled, Some(Reason::Unfunded)),
        _ => (OrderState::Unfilled, Some(Reason::NoQuote)),
    };
    let price = outcome.fill.map(|fill| listing.cash(fill.price.0));
    ticket.state.is_working()
        || (ticket.state, ticket.reason, ticket.try_slot, &ticket.price) == (state, reason, slot.0, &price)
            && (ticket.slot == slot.0 || ticket.slot > slot.0 && state != OrderState::Filled)
}

fn slots(tries: &[(Slot, Outcome)]) -> Vec<u64> {
    tries.iter().map(|(slot, _)| slot.0).collect()
}

fn show(Ticket { id, state, reason, slot, last_slot, proof, .. }: &Ticket) -> String {
    format!("{id} ({state:?}, {reason:?}, {proof:?}, slot {slot} of up to {last_slot})")
}
