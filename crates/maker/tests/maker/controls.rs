//! A maker's own prices, pulls by name, lapses, a cap's halt, trimming, and what it is told of each.

mod restores;

use qm_migrate::testing::Succeeding;

use super::*;

const BOLT: Asset = Asset(1);
const CAP: &str = "cap = { window_slots = 3, lots = 1000 }";

/// The usual rule for both assets, with this added to ACME's.
fn both(acme: &str) -> RuleSet {
    RuleSet::from_toml(&format!("{FILE}{acme}\n{}", FILE.replace("ACME", "BOLT"))).unwrap()
}

fn offer(fields: &str) -> Offer {
    let json = format!(r#"{{"rule": [{{"symbol": "ACME", "fills": [1, 1, 0, 0], {fields}}}]}}"#);
    let rules: RuleSet = qm_web::http::parse(json.as_bytes()).unwrap();
    rules.check(&Listing::example(), &references(10_000)).unwrap().prices.remove(0)
}

#[easy_ext::ext(ControlsSteps)]
impl Rig<Quoter> {
    /// Plays a slot, and reports that nothing traded. Says whether it had ACME's bids and asks, and BOLT's.
    fn sides(&mut self, slot: u64) -> [bool; 4] {
        self.play(slot, 10_000);
        self.report(slot, &[], &[]);
        let sides = [(ACME, Side::Sell), (ACME, Side::Buy), (BOLT, Side::Sell), (BOLT, Side::Buy)];
        sides.map(|(asset, side)| qm_maker::fills(asset, side, &self.packet(slot)) > 0)
    }

    fn set_pulled(&mut self, symbol: Option<&str>, side: Option<Sides>, is_pulled: bool) {
        let scope = Scope { symbol: symbol.map(str::to_owned), side };
        self.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, is_pulled));
    }

    fn reach_the_cap_in_slot_10(&mut self) {
        self.report(9, &[], &[]);
        self.play(10, 10_000);
        self.report(10, &[(book(Side::Buy, 0), 500), (book(Side::Sell, 0), 401)], &[]);
    }

    /// Crashes, and reads the slot that its client sends for as it starts.
    fn restart(self, sent: u64) -> Self {
        let mut rig = self.crash(sent);
        rig.report(sent, &[], &[]);
        rig
    }
}

#[test]
fn a_makers_own_numbers_are_rounded_in_its_favour_however_they_are_written() {
    for (fields, bid, ask) in [
        (r#""bid": 99.99, "ask": "100.01""#, Some("99.99"), Some("100.01")),
        (r#""bid": 99.9899, "ask": 100.0101"#, Some("99.98"), Some("100.02")),
        (r#""bid": 99.98999999999998, "ask": 100.01000000000002"#, Some("99.99"), Some("100.01")),
        (r#""bid": 100, "ask": 1.0001e2"#, Some("100.00"), Some("100.01")),
        (r#""ask": 100.01"#, None, Some("100.01")),
        (r#""bid": 100, "ask": 100, "floor": 100.011, "ceiling": "99.989""#, Some("99.98"), Some("100.02")),
        (r#""fair": 100.004, "spread_bps": 0.5"#, Some("99.99"), Some("100.01")),
        (r#""spread_bps": "1.0001""#, Some("99.98"), Some("100.02")),
        (r#""spread_bps": 1, "skew_bps": 0.3333333"#, Some("99.99"), Some("100.02")),
    ] {
        assert_eq!(prices(&offer(fields)), [bid, ask], "{fields}");
    }
}

#[test]
fn a_files_floor_that_is_no_number_is_still_refused_once_it_has_been_sent_as_json() {
    let sent: RuleSet = qm_web::http::parse(&serde_json::to_vec(&with("floor = inf")).unwrap()).unwrap();
    assert!(sent.checked(&Listing::example()).is_err_and(|problem| problem.message.contains("floor: inf")));
}

#[test]
fn each_band_may_have_its_own_price_and_shows_what_the_ladder_made_of_it() {
    let bands = offer(r#""bid": [99.99, null, 1, 1], "ask": [100.01, 100.30, 1, 1]"#).bands;
    let shown = [&bands[0].bid, &bands[1].bid, &bands[1].wanted_ask, &bands[1].ask];
    assert_eq!(shown.map(Option::as_deref), [Some("99.99"), None, Some("100.30"), Some("100.38")]);
}

#[test]
fn a_bid_or_an_ask_that_is_far_from_the_reference_is_not_quoted_on() {
    for (prices, why) in [("bid = 10.04\nask = 10.05", "its ask of 10.05"), ("bid = 1004", "its bid of 1004.00")] {
        let mut rig = rig(rules("spread_bps = 2", prices));
        rig.announce(10, 10_000, 2);
        assert!(rig.withheld().contains(why) && rig.commands.is_empty());
    }
}

#[test]
fn a_check_names_each_quote_that_the_ladder_or_the_cap_leaves_out() {
    let rule = "fills = [8, 0, 0, 1]\nsides = 'ask'\nfloor = 102\ncap = { window_slots = 10, net_lots = 50000 }";
    let check = rules("fills = [8, 4, 0, 0]", rule).check(&Listing::example(), &references(10_000)).unwrap();
    assert_eq!(
        Vec::from_iter(check.left_out.iter().map(|(_, why)| why)),
        [
            "the ask for up to 100 ACME is wider than the ladder",
            "the ask for up to 65535 ACME could pass cap.net_lots in one fill"
        ]
    );
}

#[test]
fn a_pull_by_name_outlasts_rules_resets_and_a_restart() {
    let mut rig = rig(both(""));
    rig.report(9, &[], &[]);
    rig.set_pulled(Some("ACME"), Some(Sides::Bid), true);
    assert_eq!(rig.sides(10), [false, true, true, true]);
    rig.set_pulled(None, Some(Sides::Ask), true);
    let mut rig = rig.restart(11);
    rig.call(|quoter, line, now| quoter.stream(line, now, &both("")));
    for reset in [Reset::Halts, Reset::Cap("ACME".into()), Reset::Jump("ACME".into())] {
        rig.call(|quoter, line, now| quoter.reset(line, now, &reset));
    }
    assert_eq!(rig.sides(12), [false, false, true, false]);
    rig.set_pulled(Some("ACME"), None, false);
    assert_eq!(rig.sides(13), [true, true, true, false]);
}

#[test]
fn a_snapshot_that_lacks_a_pull_by_name_or_a_caps_halt_is_found_out_by_one_seal() {
    let stops: [fn(&mut Rig<Quoter>); 2] =
        [|rig| rig.set_pulled(Some("ACME"), None, true), Rig::reach_the_cap_in_slot_10];
    for stop in stops {
        let mut rig = rig(both(CAP));
        let snapshot = rig.snapshot();
        stop(&mut rig);
        let mut rig = rig.roll_back(&snapshot, 14);
        (9..15).for_each(|slot| rig.report_absent(slot));
        assert_eq!(rig.sides(15), [false; 4]);
    }
}

#[test]
fn a_stream_that_lapses_stops_its_asset_if_it_or_the_file_says_so() {
    for (in_file, streamed) in [(OnLapse::File, OnLapse::Stop), (OnLapse::Stop, OnLapse::File)] {
        let mut rig = rig(RuleSet { on_lapse: in_file, ..both("") });
        let short_lived = RuleSet { life_slots: 1, on_lapse: streamed, ..rules("", "") };
        rig.report(9, &[], &[]);
        rig.call(|quoter, line, now| quoter.stream(line, now, &short_lived));
        assert_eq!([10, 11].map(|slot| rig.sides(slot)), [[true; 4], [false, false, true, true]]);
        assert!(rig.keeper.view(&rig.line).rules[0].stopped);
        let mut rig = rig.restart(12);
        assert_eq!(rig.sides(13), [false, false, true, true]);
        rig.call(|quoter, line, now| quoter.stream(line, now, &short_lived));
        assert_eq!(rig.sides(14), [true; 4]);
    }
}

#[test]
fn a_cap_that_is_reached_halts_only_its_asset_until_the_reset_though_its_window_passes() {
    let mut rig = rig(both(CAP));
    rig.reach_the_cap_in_slot_10();
    let mut rig = rig.restart(11);
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Cap("BOLT".into())));
    let view = rig.keeper.view(&rig.line);
    assert_eq!(view.halted.as_deref(), Some("ACME reached its cap.lots in slot 10"));
    assert_eq!(view.halted_only, ["ACME"]);
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
    assert!((12..20).all(|slot| rig.sides(slot) == [false, false, true, true]));
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Cap("ACME".into())));
    assert_eq!(rig.sides(20), [true; 4]);
}

#[test]
fn the_cap_of_a_files_rule_with_no_fills_halts_a_stream_too() {
    let mut rig = rig(rules("[8, 4, 0, 0]", &format!("[0, 0, 0, 0]\n{CAP}")));
    rig.call(|quoter, line, now| quoter.stream(line, now, &rules("", "")));
    rig.reach_the_cap_in_slot_10();
    assert!((11..20).all(|slot| rig.sides(slot) == [false; 4]));
}

#[test]
fn a_caps_pause_ends_once_it_and_the_window_are_over_and_no_stream_can_shorten_the_files() {
    let pausing = |slots: u32| CAP.replace('}', &format!(", pause_slots = {slots} }}"));
    for (in_file, quoted_again) in [(pausing(1), Some(14)), (pausing(5), Some(16)), (CAP.into(), None)] {
        let mut rig = rig(both(&in_file));
        rig.call(|quoter, line, now| quoter.stream(line, now, &with(&pausing(1))));
        rig.reach_the_cap_in_slot_10();
        assert_eq!((11..20).find(|&slot| rig.sides(slot)[0]), quoted_again);
    }
}

#[test]
fn scarce_cash_goes_to_higher_priorities_and_then_to_smaller_needs_and_smaller_bands() {
    // A fill of each band needs about 1, 10, 101 and 664 million.
    for (priority, cash, unreported, acme, bolt) in [
        (0, 500_000_000, 0, [8, 8, 3, 0], [8, 4, 0, 0]),
        (0, 500_000_000, 1, [8, 8, 1, 0], [8, 4, 0, 0]),
        (0, 60_000_000, 0, [8, 2, 0, 0], [8, 2, 0, 0]),
        (1, 60_000_000, 0, [8, 5, 0, 0], [1, 0, 0, 0]),
        (0, 1_500_000, 1, [1, 0, 0, 0], [0; 4]),
    ] {
        let mut own = both(&format!("priority = {priority}"));
        own.rule[0].fills = [8; 4];
        let mut rig = rig(own);
        // The last result takes one more share.
        let more = |held: u64| held * (unreported + 2) / (unreported + 1);
        let mut held = qm_market::Balances { cash: more(cash), ..Default::default() };
        held.lots[..2].copy_from_slice(&[Lots(more(2_799) as u32), Lots(2 * 4_800)]);
        rig.line.tally = qm_client::Tally::new(&rig.line.listing.limits, Some(&held));
        rig.settle(9, |_| {});
        let mut rig = rig.crash(9);
        (10..=10 + unreported).for_each(|slot| _ = rig.play(slot, 10_000));
        let packet = rig.packet(10 + unreported);
        let fills = |asset, side| [0, 1, 2, 3].map(|band| packet[Book { asset, side, band }.index()].fills);
        assert_eq!([fills(ACME, Side::Sell), fills(BOLT, Side::Sell)], [acme, bolt]);
        assert_eq!([fills(ACME, Side::Buy), fills(BOLT, Side::Buy)], [[8, 1 - unreported as u8, 0, 0], [8, 4, 0, 0]]);
        rig.announce(11 + unreported, 10_000, 2);
        assert_eq!(Vec::from_iter(rig.keeper.view(&rig.line).trimmed.iter().map(|it| &it.holding)), ["cash", "ACME"]);
    }
}

#[test]
fn quotes_that_fall_short_of_a_balance_that_is_not_known_are_halved() {
    let mut rig = rig(rules("", ""));
    rig.play(10, 10_000);
    rig.report(10, &[], &[Holding::Cash]);
    rig.play(11, 10_000);
    assert_eq!([0, 1].map(|band| rig.packet(11)[book(Side::Sell, band).index()].fills), [8, 1]);
}

#[test]
fn a_maker_is_told_in_which_slots_it_was_not_live_and_why() {
    let mut rig = rig(rules("", ""));
    rig.sides(10);
    rig.set_pulled(Some("ACME"), Some(Sides::Bid), true);
    (11..13).for_each(|slot| _ = rig.sides(slot));
    rig.set_pulled(None, None, false);
    (13..16).for_each(|slot| _ = rig.play(slot, 10_000));
    rig.settle(13, |settled| settled.verdict = Verdict::Refused(Refusal::Deadline));
    rig.report_absent(14);
    rig.report(15, &[(book(Side::Sell, 0), 70)], &[Holding::Lots(ACME)]);

    let [acme] = &rig.keeper.activity()[..] else { panic!("BOLT has no rule") };
    assert_eq!(
        [acme.slots, acme.bid_slots, acme.ask_slots, acme.bought.whole().unwrap(), acme.sold.whole().unwrap()],
        [6, 2, 3, 70, 0]
    );
    let expected = [
        (15, 15, Sides::Ask, "held too little"),
        (14, 14, Sides::Both, "not in the slot"),
        (13, 13, Sides::Both, "served no order"),
        (11, 12, Sides::Bid, "the bids are pulled"),
    ];
    assert_eq!(acme.spells.len(), expected.len());
    for (spell, (first, last, side, why)) in acme.spells.iter().zip(expected) {
        assert!(
            (spell.first, spell.last, spell.side) == (first, last, side) && spell.why.contains(why),
            "{}",
            spell.why
        );
    }
}

#[test]
fn a_maker_that_has_lost_its_relays_is_not_in_force_and_says_why() {
    let mut rig = rig(rules("", ""));
    rig.sides(10);
    assert!(rig.keeper.view(&rig.line).rules[0].in_force);
    rig.hear(Report::Link(qm_protocol::RelayId(0), false));
    assert!(!rig.keeper.view(&rig.line).rules[0].in_force && rig.withheld().contains("none of its relays"));
    assert!(rig.line.status().trouble.is_some_and(|why| why.contains("none of its relays")));
}

#[test]
fn the_stops_and_fills_of_format_1_are_read_as_they_were() {
    let stops = r#"{"halted":"ACME reached its cap.lots in slot 8","jumps":{},"windows":{"0":[[8,10000]]},"streamed_until":{"1":30},
        "has_had_cap":true,"forgiven":0,"accounted_for":[{"start":2,"end":9}],"editions":[{"start":7,"end":9}],"anchor":null}"#;
    let mut rig = rig(both(CAP));
    rig.line.mark.stops = serde_json::from_str(stops).unwrap();
    assert_eq!(rig.sides(10), [false; 4]);
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
    assert_eq!(rig.sides(11), [true, true, false, false]);

    let fill =
        r#"{"number":1,"slot":8,"symbol":"ACME","side":"sell","orders":1,"lots":5,"price":"100.02","void":false}"#;
    assert!(serde_json::from_str(fill).is_ok_and(|fill: Fill| fill.lots == 5 && fill.time_ms.is_none()));
}

#[test]
fn a_skew_moves_a_makers_own_prices_as_far_as_its_ceiling() {
    let own = r#""bid": 99.98, "ask": 100.01, "skew_bps": 1.5"#;
    assert_eq!(prices(&offer(own)), [Some("99.99"), Some("100.03")]);
    assert_eq!(prices(&offer(&format!(r#"{own}, "ceiling": 99.98"#))), [Some("99.98"), Some("100.03")]);
}

#[test]
fn a_stopped_asset_that_the_file_has_no_rule_for_is_shown_as_stopped_after_a_restart() {
    let mut rig = rig(RuleSet::default());
    rig.call(|quoter, line, now| quoter.stream(line, now, &rules("[8, 4", "[0, 0")));
    let mut rig = rig.crash(10);
    rig.sides(11);
    let shown = rig.keeper.view(&rig.line).rules;
    assert_eq!(Vec::from_iter(shown.iter().map(|it| (&*it.rule.symbol, it.stopped))), [("ACME", true)]);
    assert!(rig.withheld().contains("stopped it") && rig.keeper.activity()[0].spells[0].why.contains("stopped it"));
}

#[test]
fn a_cap_halts_its_asset_though_the_streamed_rule_has_gone_before_the_report() {
    let bounds = || rules("fills = [8, 4, 0, 0]", &format!("{CAP}\nfills = [0, 0, 0, 0]"));
    for (own, streamed, crashes) in
        [(bounds(), "", false), (bounds(), "", true), (with(""), CAP, false), (with(""), CAP, true)]
    {
        let mut rig = rig(own);
        rig.report(9, &[], &[]);
        rig.call(|quoter, line, now| quoter.stream(line, now, &RuleSet { life_slots: 1, ..with(streamed) }));
        assert!(rig.play(10, 10_000));
        if crashes {
            let sent = std::mem::take(&mut rig.commands);
            rig = rig.crash(30);
            rig.commands = sent;
        }
        rig.report(10, &[(book(Side::Buy, 0), 500), (book(Side::Sell, 0), 401)], &[]);
        assert_eq!(rig.keeper.view(&rig.line).halted_only, ["ACME"], "{streamed:?}, {crashes}");
    }
}

#[test]
fn a_halt_of_the_venue_tells_the_subscribers_once_of_each_fill_that_it_undoes() {
    let mut rig = rig(with(""));
    rig.report(9, &[], &[]);
    for slot in [10, 11] {
        rig.play(slot, 10_000);
        rig.report(slot, &[(book(Side::Buy, 0), 40)], &[]);
    }
    for _twice in 0..2 {
        rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(11) }));
    }
    let told =
        rig.events.iter().filter_map(|it| if let Event::Fill(it) = it { Some((it.slot, it.void)) } else { None });
    assert_eq!(Vec::from_iter(told), [(10, false), (11, false), (11, true)]);
}

#[test]
fn a_pull_of_one_side_covers_the_assets_that_are_not_listed_yet_and_so_does_its_end() {
    let mut rig = rig(with(""));
    let next = rig.line.listing.assets().count() as u8;
    for is_pulled in [true, false] {
        rig.set_pulled(None, Some(Sides::Bid), is_pulled);
        assert_eq!(Side::BOTH.map(|side| rig.line.stored().stops.pulled.contains(&(next, side))), [false, is_pulled]);
    }
}

#[test]
fn a_makers_fill_whose_proof_never_came_is_exported_as_unchecked_at_the_successor() {
    let mut rig = rig(with(""));
    rig.reach_the_cap_in_slot_10();
    let rig = rig.succeed(qm_account::testing::estate(10, 11), true);
    let trades = qm_account::trades::prepare(&rig.line, "1970-01-01", true, rig.now).unwrap()(&|| true).unwrap();
    assert_eq!(trades[0].proof, Some(qm_api::Proof::Unchecked), "it has no proof state");
}
