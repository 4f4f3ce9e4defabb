//! No step of a clock outlasts itself by more than a few slots.

use qm_sim::{Harm, Plan, Record, Role};

use crate::{KILL, costs_no_slot, keeps_its_promises};

const HOUR_MS: i64 = 3_600_000;

#[test]
fn validators_whose_clocks_were_an_hour_off_in_turn_are_all_back_at_work() {
    for error in [HOUR_MS, -HOUR_MS] {
        let plan = Plan::calm(61, 12).with(1200..2200, [Role::Validator(0)], Harm::Skew(error));
        let plan = plan.with(3200..4200, [Role::Validator(1)], Harm::Skew(error));
        costs_no_slot(&plan.with(6000..11_000, [Role::Validator(2)], KILL));
    }
}

#[test]
fn nodes_and_relays_whose_clocks_were_an_hour_fast_together_are_all_back_at_work() {
    let wrong = Role::nodes([0, 1]).chain([Role::Relay(0)]);
    let plan = Plan { stock_slots: 12, ..Plan::calm(62, 30) }.with(1200..20_200, wrong, Harm::Skew(HOUR_MS));
    let plan = plan.with(24_200..30_000, Role::nodes([2, 3, 4, 5]).chain([Role::Relay(1)]), KILL);
    let record = keeps_its_promises(&plan);
    assert_eq!((record.refused(), record.slashings), (vec![], vec![]));
}
