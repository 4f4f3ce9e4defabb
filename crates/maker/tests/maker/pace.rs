//! A maker at a venue that trades in only some slots.

use qm_protocol::{Service, Turn};

use super::*;

#[test]
fn a_rule_quotes_only_in_slots_that_trade_and_a_pause_is_no_gap_in_its_activity() {
    let mut rig = rig(rules("", ""));
    let mut quoted = Vec::new();
    for slot in 10..32 {
        let service = *[Service::Trading, Service::Clearing].get(slot as usize % 10).unwrap_or(&Service::Paused);
        let turn = Turn { service, ration: None };
        let announced = Announced { slot: Slot(slot), prices: references(10_000), ages: vec![2; 2], turn };
        rig.hear(Report::References(announced.clone()));
        let rule = rig.keeper.view(&rig.line).rules.remove(0);
        assert!(slot == 10 || rule.in_force && rule.waits == (service != Service::Trading), "slot {slot}");
        rig.sent(slot);
        quoted.extend(rig.packet(slot).iter().any(|quote| quote.fills > 0).then_some(slot));
        match service {
            Service::Trading => rig.report(slot, &[], &[]),
            Service::Clearing => rig.settle(slot, |settled| {
                let Verdict::Result { below_floor, references, .. } = &mut settled.verdict else { return };
                (*below_floor, **references) = (true, announced);
                let cleared =
                    Cleared { slot: Some(Slot(slot - 1)), references: references.prices.clone(), lines: vec![] };
                settled.makers.push(MakerOutcome {
                    maker: ME,
                    quotes: None,
                    cleared,
                    short: vec![],
                    statement: Word::new(AMPLE),
                });
            }),
            Service::Paused => rig.settle(slot, |settled| settled.verdict = Verdict::Refused(Refusal::Paused)),
        }
    }
    let activity = rig.keeper.activity().remove(0);
    assert_eq!((quoted, activity.slots, activity.bid_slots, activity.spells.len()), (vec![10, 20, 30], 3, 3, 0));
}
