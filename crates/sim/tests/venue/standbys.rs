//! Two processes with one node's key take no bond.

use qm_primitives::NodeId;
use qm_sim::{Harm, Plan, Role, simulate};

use crate::assert_arose;

/// Node 3 suffers `harm` until slot 12. Its standby runs from slot 4 to slot 22.
#[track_caller]
fn keeps_its_bond_and_its_seat(harm: Harm) {
    let seat = NodeId::new(3).expect("a seat");
    for seed in 0..3 {
        let plan = Plan { stock_slots: 12, ..Plan::calm(seed, 32) }
            .with(2500..12_100 + 300 * seed, [Role::Node(seat)], harm)
            .with(4200..22_500, [Role::Standby(seat)], Harm::Overlap);
        let record = simulate(&plan);
        assert_eq!(record.slashings, [], "an honest operator is fined");
        let sealed = Vec::from_iter(record.slots.values().filter(|it| it.receipts.contains(seat)).map(|it| it.slot.0));
        assert_arose(&record, sealed.contains(&11), "the standby signs receipts");
        assert!(sealed.contains(&31), "the first machine does not take the seat back: {sealed:?}");
        assert_eq!(record.refused(), []);
    }
}

#[test]
fn a_standby_for_a_machine_that_was_only_paused_costs_no_bond() {
    keeps_its_bond_and_its_seat(Harm::Pause);
}

#[test]
fn a_standby_for_a_machine_that_was_only_cut_off_costs_no_bond() {
    keeps_its_bond_and_its_seat(Harm::Partition(1));
}
