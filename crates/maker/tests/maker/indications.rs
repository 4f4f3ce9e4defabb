//! What a maker publishes.

use super::*;

/// Each that the client has been given: the rungs of ACME's asks, by band.
fn published(rig: &Rig<Quoter>) -> Vec<[Option<u8>; 4]> {
    let asks = |rungs: &[qm_protocol::Indicated]| [0, 1, 2, 3].map(|band| rungs[book(Side::Buy, band).index()].rung());
    rig.commands
        .iter()
        .filter_map(|it| if let Command::Indicate(_, all) = it { Some(asks(all)) } else { None })
        .collect()
}

#[test]
fn a_maker_publishes_only_what_a_rule_says_and_no_fill_cap_or_pull_changes_that() {
    let mut silent = rig(rules("", ""));
    assert!(silent.play(10, 10_000) && published(&silent).is_empty());

    let mut rig = rig(with("indicative_bps = 3\ncap = { window_slots = 9, lots = 1000 }"));
    let at = |spread| {
        [0, 1].map(|band| Some(Listing::example().ladder.quote_at_spread(book(Side::Buy, band), spread, 1).rung))
    };
    let shown = |spread| [at(spread)[0], at(spread)[1], None, None];
    assert!(rig.play(10, 10_000));
    rig.report(10, &[(book(Side::Buy, 0), 950)], &[]);
    assert!(!rig.play(11, 10_000));
    rig.call(|quoter, line, now| quoter.stream(line, now, &rules("= 2", "= 9")));
    rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
    assert_eq!(published(&rig), [shown(300)]);
    rig.call(|quoter, line, now| quoter.stream(line, now, &with("indicative_bps = [5, 5, 5, 5]")));
    (12..40).for_each(|slot| _ = rig.play(slot, 10_000));
    assert_eq!(published(&rig), [shown(300), shown(500), shown(300)]);
    assert!(with("indicative_bps = 200").checked(&Listing::example()).err().unwrap().message.contains("wider than"));
}

#[test]
fn a_rule_that_has_stopped_its_asset_by_lapsing_is_published_no_longer() {
    for (own, after) in [(with("indicative_bps = 20"), 0), (rules("", ""), 1)] {
        let mut rig = rig(own);
        rig.play(10, 10_000);
        let streamed = RuleSet { life_slots: 2, on_lapse: OnLapse::Stop, ..with("indicative_bps = 1") };
        rig.call(|quoter, line, now| quoter.stream(line, now, &streamed));
        assert_eq!([11, 12, 13].map(|slot| rig.play(slot, 10_000)), [true, true, false]);
        let all = published(&rig);
        assert_eq!(all.last(), Some(&[all[0], [None; 4]][after]));
    }
}
