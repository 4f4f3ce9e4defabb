//! Relays are added and retired while the venue trades.

use std::collections::BTreeSet;

use qm_client::Report;
use qm_market::Status;
use qm_protocol::{MOVE_SLOTS, RelayId};
use qm_sim::RelayDecree::{Add, Retire};
use qm_sim::{Harm, Leftovers, Plan, Record, Role};

use crate::{KILL, costs_no_slot};

const CLIENTS: [Role; 5] = [Role::Traders(0), Role::Traders(1), Role::Traders(2), Role::Makers, Role::Feed];

/// The relays that a client has links to at the end.
fn links(record: &Record, client: Role) -> BTreeSet<u16> {
    let mut links = BTreeSet::new();
    for (_, report) in &record.reports[&client] {
        if let Report::Link(RelayId(place), is_up) = *report {
            _ = if is_up { links.insert(place) } else { links.remove(&place) };
        }
    }
    links
}

#[test]
fn both_relays_give_way_to_added_ones_while_one_dies_and_a_node_loses_its_disk_and_no_order_is_missed() {
    let relay_decrees = vec![(1, Add), (2, Add), (3, Retire(0)), (4, Retire(1))];
    let plan = Plan { relay_decrees, stock_slots: 12, ..Plan::calm(62, MOVE_SLOTS + 12) }
        .with(12_300..40_000, [Role::Relay(0)], KILL)
        .with(50_300..52_000, Role::nodes([2]), Harm::Kill(Leftovers::Nothing))
        .with(102_300..105_000, [Role::Relay(2)], KILL);
    let record = costs_no_slot(&plan);
    let serving = record.ledger.posts().relays.serving(&record.ledger.venue().genesis);
    assert!(serving.map(|(id, _)| id.0).eq([2, 3]));
    for client in CLIENTS {
        assert_eq!(links(&record, client), BTreeSet::from([2, 3]), "{client:?}");
        for (_, report) in &record.reports[&client] {
            let Report::Settled(settled) = report else { continue };
            let is_missed = |it: &qm_client::TraderOutcome| it.order.is_some() && it.outcome.status == Status::Missed;
            // The last trader is admitted after the opening.
            assert!(settled.slot.0 < 16 || !settled.traders.iter().any(is_missed), "{:?}", settled.slot);
        }
    }
}
