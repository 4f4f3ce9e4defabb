//! What is wrong with a venue, by its certified ledger alone. `quillmark status` and the console both show it.

use std::time::Duration;

use qm_api::Listing;
use qm_ledger::Ledger;
use qm_primitives::{FULL_CREW, NodeId, NodeSet};
use qm_protocol::{Refusal, Takeover};
use serde::Serialize;

/// A seat that has been late for so many seals in a row is not working.
const LATE_SLOTS: usize = 3;

/// Something that an operator should see to.
#[derive(Clone, Debug, Serialize)]
pub struct Alarm {
    /// `docs/operating.md` explains each by its name.
    pub name: &'static str,
    /// What was seen.
    pub detail: String,
}

/// Every alarm that holds. `stalled_for` is the last block's age, if the caller has found that no more come.
pub fn alarms(ledger: &Ledger, stalled_for: Option<Duration>) -> Vec<Alarm> {
    let mut alarms = Vec::new();
    let mut raise = |name, holds: bool, detail| alarms.extend(holds.then_some(Alarm { name, detail }));
    if let Some(halt) = ledger.halt() {
        raise("VenueHalted", true, Refusal::Halted(halt).to_string());
        return alarms;
    }
    if let Some(age) = stalled_for {
        raise("LedgerStalled", true, format!("the last block is {} s old", age.as_secs()));
    }
    let states = Vec::from_iter(NodeId::all().map(|seat| seat_state(ledger, seat)));
    for (seat, &state) in states.iter().enumerate() {
        raise("NodeEjected", state == "ejected", format!("node{seat} has no bond left, and must be replaced"));
        raise("NodeSilent", state == "silent", format!("node{seat} is not answering"));
        raise("NodeUnready", state == "unready", format!("node{seat} answers, but can take no work"));
    }
    for (seat, address) in changing_seats(ledger) {
        raise("SeatChanging", true, format!("{seat} and its keys are going to a new operator, at {address}"));
    }
    for (seat, takeover) in ledger.seats_taken_over() {
        raise(
            "SeatTakenOver",
            true,
            format!("{seat}'s operator has yet to acknowledge {}", describe_takeover(takeover)),
        );
    }
    let Some(last) = ledger.slots().rev().find(|record| record.verdict.is_some()) else { return alarms };
    if let Some((slot, why)) = ledger.refusing() {
        raise("SlotsRefused", true, format!("slot {slot} served no order, as {why}"));
    }
    let (floor, connected) = (ledger.floor_of(ledger.next_seal()), connected(ledger));
    let detail = format!("relays could narrow the {connected} traders who are connected down to {floor}");
    raise("FloorLow", 4 * (floor as usize) < connected, detail);
    if let Some(coming) = ledger.coming_floor() {
        let detail = format!("from slot {}, {} traders will be enough", coming.from, coming.traders);
        raise("FloorFalling", coming.traders < floor, detail);
    }
    // A rotation takes a ceremony and a turn of the stock, and the old keys serve the last proofs after that.
    let terms = &ledger.venue().genesis.terms;
    let usual = 2 * u64::from(terms.rotation_slots) + 4 * u64::from(terms.stock_slots) + 100;
    if let Some((record, first)) = ledger.epochs_in_use().find_map(|it| Some((it, it.first_slot()?))) {
        let detail = format!("the keys of epoch {} have been in use since slot {first}", record.epoch.0);
        raise("KeysOld", ledger.next_seal().0 > first.0 + usual, detail);
    }
    let answering = states.iter().filter(|&&state| state == "answering").count();
    raise("SmallCrew", answering < FULL_CREW, format!("{answering} nodes answer, so no stock is being made"));
    let (left, made) = (ledger.usable_stock().slots(), ledger.stock_joined_by(NodeSet::EMPTY).slots());
    let detail =
        format!("there is preprocessing for {made} more slots, but for only {left} if just three nodes are left");
    raise("StockLow", 2 * left < terms.assured_slots() as usize, detail);
    let backlog = ledger.backlog();
    raise("ProofsBehind", 2 * backlog > terms.backlog_slots as usize, format!("{backlog} results have no proof"));
    let (waiting, most) = (ledger.unaudited(), ledger.venue().audits().unaudited_slots as usize);
    let detail = format!("{waiting} results await an auditor, and slots are refused at {most}");
    raise("AuditorBehind", waiting >= ledger.venue().unaudited_alarm(), detail);
    let listing = Listing::now(&ledger.venue().genesis, ledger.catalog());
    let is_stale = |asset| last.references.get(asset).is_none() || is_too_old(ledger, ledger.reference_slot(asset));
    let stale = listing.assets().filter(|&asset| is_stale(asset) && ledger.wants_price(asset, last.slot));
    let stale = Vec::from_iter(stale.map(|asset| listing.symbol(asset))).join(", ");
    raise("ReferenceStale", !stale.is_empty(), format!("there is no fresh price for {stale}"));
    alarms
}

/// Whoever has the node's key chose the address, so it is quoted.
pub fn describe_takeover((Takeover { number, endpoint, .. }, slot): &(Takeover, qm_market::Slot)) -> String {
    format!("takeover {number}, in slot {slot}, by the machine at {:?}", endpoint.address)
}

/// Whether makers' usual rules would not quote on a price that was seen in this slot, in the last slot to be announced.
pub fn is_too_old(ledger: &Ledger, seen_in: Option<qm_market::Slot>) -> bool {
    let oldest = qm_api::usual_age().min(ledger.venue().genesis.terms.reference_life_slots.saturating_sub(1));
    seen_in.is_none_or(|slot| slot.0 + u64::from(oldest) < ledger.next_seal().next().0)
}

/// The traders that had a packet in the last slot.
pub fn connected(ledger: &Ledger) -> usize {
    ledger.slots().next_back().map_or(0, |record| record.packets.count())
}

/// `answering`, `unready`, `silent`, `joining` or `ejected`, of a seat in the latest epoch.
pub fn seat_state(ledger: &Ledger, seat: NodeId) -> &'static str {
    let (latest, serving) = (ledger.latest_epoch(), ledger.epoch_of(ledger.next_verdict()));
    let is_new = serving.nodes[seat.index()] != latest.nodes[seat.index()];
    // A node that cannot work signs late. One that can is in a seal, or just after it, and need not be in each.
    let is_in_time = ledger.slots().next().is_none()
        || ledger.present(serving.epoch).contains(seat)
        || ledger.slots().rev().take(LATE_SLOTS).any(|record| record.receipts.contains(seat));
    match ledger.bond_of(latest.epoch, seat) {
        _ if latest.out.contains(seat) => "ejected",
        Some(bond) if is_new && bond.away.is_some() => "joining",
        _ if !ledger.heard().contains(seat) => "silent",
        _ if is_in_time => "answering",
        _ => "unready",
    }
}

/// The seats whose new operators do not hold the balances yet, and their addresses.
fn changing_seats(ledger: &Ledger) -> impl Iterator<Item = (NodeId, &str)> {
    let holders = ledger.epoch(ledger.hidden_state().tape.map(|(epoch, _)| epoch).unwrap_or_default());
    let operators = NodeId::all().zip(&ledger.latest_epoch().nodes);
    let new = operators.filter(move |&(seat, operator)| holders.is_some_and(|it| it.nodes[seat.index()] != *operator));
    new.map(|(seat, operator)| (seat, operator.endpoint.address.as_str()))
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::{Stage, node, nodes};
    use qm_protocol::Transaction;

    use super::*;

    /// That is how a node says that it lacks its keys, or that its disk hangs.
    #[test]
    fn a_seat_whose_receipts_only_come_late_does_not_count_towards_a_crew() {
        let mut stage = Stage::opened();
        let away = Vec::from_iter(NodeId::all().map(|seat| stage.away(seat, 1)));
        stage.block(away);
        stage.slots(5);
        let raised = |stage: &Stage, name| alarms(&stage.ledger, None).iter().any(|it| it.name == name);
        assert!(!raised(&stage, "SmallCrew") && !raised(&stage, "NodeUnready"));
        stage.up = nodes(0..4);
        stage.slots(5);
        stage.now = stage.now + Duration::from_millis(400);
        let (slot, seat) = (stage.ledger.slots().next_back().unwrap().slot, node(4));
        let late = Transaction::LateReceipt(stage.receipt(slot, seat).receipt);
        assert_eq!(stage.block(vec![late]).rejected, []);
        assert_eq!(seat_state(&stage.ledger, seat), "unready");
        assert!(raised(&stage, "SmallCrew") && raised(&stage, "NodeUnready"));
    }
}
