//! The guard, and the bounds that the file sets, while rules come and go.

use super::*;

#[test]
fn a_fifth_number_of_fills_is_refused() {
    let read = |fills| RuleSet::from_toml(&format!("[[rule]]\nsymbol = 'ACME'\nspread_bps = 2\nfills = {fills}"));
    assert!(read("[8, 4, 0, 0]").is_ok());
    let why = read("[8, 4, 0, 0, 3]").err().unwrap().message;
    assert!(why.contains("length 5") && why.contains("fills"), "{why}");
}

#[easy_ext::ext(BoundsSteps)]
pub(super) impl Rig<Quoter> {
    fn stream_rules(&mut self, rules: &RuleSet) {
        self.call(|quoter, line, now| quoter.stream(line, now, rules));
    }

    /// A result that held no packet of this maker's.
    fn read_reference(&mut self, slot: u64, price: u32) {
        self.settle(slot, |settled| {
            let Verdict::Result { references: stated, .. } = &mut settled.verdict else { unreachable!() };
            stated.prices = references(price);
        });
    }

    fn live_through(&mut self, slots: std::ops::Range<u64>, price: u32) {
        for slot in slots {
            self.play(slot, price);
            self.read_reference(slot, price);
        }
    }
}

#[test]
fn the_first_rule_is_told_of_a_jump_of_any_age_and_not_of_a_drift() {
    for (second, third, lasts, then, is_quoted) in
        [(9_600, 10_490, 1, 2, false), (9_600, 10_490, 1, 200, false), (10_300, 10_600, 80, 2, true)]
    {
        let mut rig = rig(RuleSet::default());
        rig.live_through(10..12, 10_000);
        rig.live_through(12..12 + lasts, second);
        let next = 12 + lasts + then;
        rig.live_through(12 + lasts..next, third);
        rig.stream_rules(&rules("", ""));
        assert_eq!(rig.play(next, third), is_quoted, "{second} for {lasts}, {third} for {then}: {}", rig.withheld());
        rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Jump("ACME".into())));
        assert!(rig.play(next + 1, third), "{}", rig.withheld());
    }
}

#[test]
fn a_tighter_rule_that_is_streamed_just_after_a_gap_judges_the_move_across_it() {
    for own in [rules("", ""), rules("[8, 4", "[0, 0")] {
        let mut rig = rig(own);
        rig.live_through(10..12, 10_000);
        rig.sent(99);
        rig.live_through(100..103, 10_490);
        rig.stream_rules(&with("max_jump_bps = 100"));
        assert!(!rig.play(103, 10_490) && rig.withheld().contains("from 100.00 to 104.90"), "{}", rig.withheld());
    }
}

#[test]
fn the_guard_sees_the_references_of_the_slots_that_a_restart_missed() {
    for (missed, is_quoted) in [(9_600, false), (10_200, true)] {
        let mut rig = rig(rules("", ""));
        rig.live_through(10..12, 10_000);
        let mut rig = rig.crash(20);
        rig.announce(21, 10_490, 2);
        (12..21).for_each(|slot| rig.read_reference(slot, if slot < 15 { missed } else { 10_490 }));
        assert_eq!(rig.play(21, 10_490), is_quoted, "{}", rig.withheld());
    }
}

#[test]
fn a_streamed_price_does_not_lift_the_files_bound_on_a_references_age() {
    for (own, is_quoted) in [(rules("", ""), false), (with("fair = '100'"), true)] {
        let mut rig = rig(own);
        rig.stream_rules(&with("fair = '100'"));
        rig.announce(10, 10_000, 15);
        assert_eq!(rig.packet(10)[0].fills > 0, is_quoted);
    }
}

#[test]
fn a_streamed_rule_with_fills_and_no_prices_lapses() {
    let mut rig = rig(rules("", ""));
    let rule = serde_json::json!({"symbol": "ACME", "bid": [null, null, null, null], "fills": [8, 0, 0, 0]});
    rig.stream_rules(&serde_json::from_value(serde_json::json!({"life_slots": 2, "rule": [rule]})).unwrap());
    assert_eq!([10, 11, 12].map(|slot| rig.play(slot, 10_000)), [false, false, true]);
}

#[test]
fn a_caps_last_room_goes_to_a_side_that_the_maker_can_fill() {
    let mut rig = rig(with("cap = { window_slots = 10, lots = 150 }"));
    let mut held = qm_market::Balances::default();
    held.set(Holding::Lots(ACME), 2);
    rig.keeper.learn_funds(&rig.line, &held, &[Holding::Lots(ACME)]);
    rig.announce(10, 10_000, 2);
    assert_eq!(Side::BOTH.map(|side| rig.packet(10)[book(side, 0).index()].fills), [0, 1], "{}", rig.withheld());
}

#[test]
fn a_cap_that_fills_have_used_is_not_said_to_wait_for_reports() {
    let mut rig = rig(with("cap = { window_slots = 600, lots = 1500 }"));
    rig.stream_rules(&rules("[8, 4", "[0, 1"));
    assert!(rig.play(10, 10_000));
    rig.report(10, &[(book(Side::Buy, 1), 1000)], &[]);
    rig.announce(11, 10_000, 2);
    assert!(rig.withheld().contains("no room left"), "{}", rig.withheld());
}

#[test]
fn a_file_with_its_own_prices_still_bounds_the_age_of_a_streamed_spreads_reference() {
    let mut rig = rig(with("fair = '100'"));
    rig.stream_rules(&with("max_reference_age_slots = 3600"));
    rig.announce(10, 10_000, 15);
    assert_eq!(rig.packet(10)[0].fills, 0);
}

#[test]
fn a_streamed_cap_halts_its_asset_though_its_rule_is_replaced_before_the_report() {
    let mut rig = rig(RuleSet::default());
    rig.report(9, &[], &[]);
    rig.stream_rules(&with("cap = { lots = 300, window_slots = 4 }"));
    assert!(rig.play(10, 10_000));
    rig.stream_rules(&rules("[8, 4", "[0, 0"));
    rig.report(10, &[(book(Side::Buy, 0), 290)], &[]);
    assert!(rig.line.mark.stops.capped.contains_key(&ACME.0));
}
