//! What a message of rules costs: the pricing of its own assets, and a share in one event.

use std::time::Duration;

use qm_account::Keeper;

use super::*;

fn both(spread: u32) -> RuleSet {
    let file = FILE.replace("= 2", &format!("= {spread}"));
    RuleSet::from_toml(&(file.clone() + &file.replace("ACME", "BOLT"))).unwrap()
}

fn send(rig: &mut Rig<Quoter>, rules: &RuleSet) -> Vec<Asset> {
    rig.keeper.stream_after(&mut rig.line, rig.now, Duration::ZERO, rules, &User::owner()).unwrap()
}

fn rules_told(rig: &Rig<Quoter>) -> Vec<&Quoting> {
    rig.events.iter().filter_map(|it| if let Event::Rules(it) = it { Some(it) } else { None }).collect()
}

#[test]
fn a_burst_of_rules_holds_at_once_and_is_told_in_one_event_that_has_every_asset() {
    let mut rig = rig(both(2));
    rig.announce(10, 10_000, 2);
    let (told, mut packets) = (rules_told(&rig).len(), vec![rig.packet(10)]);
    for spread in [10, 20, 40] {
        let assets = send(&mut rig, &rules("= 2", &format!("= {spread}")));
        rig.commit();
        assert!(!packets.contains(&rig.packet(10)));
        packets.push(rig.packet(10));
        let answer = rig.keeper.view_of(&rig.line, Some(&assets));
        assert!(answer.partial && answer.rules == rig.keeper.view(&rig.line).rules[..1]);
    }
    assert_eq!(rules_told(&rig).len(), told);

    rig.keeper.tick(&mut rig.line, rig.now + Duration::from_millis(10)).unwrap();
    rig.commit();
    let whole = rig.keeper.view(&rig.line);
    assert!(rules_told(&rig)[told..] == [&whole] && !whole.partial && whole.rules.len() == 2);
}

/// The bids of both assets draw on one cash, so one's rule can trim the other's, or cease to.
#[test]
fn pricing_one_asset_gives_the_packet_and_the_reasons_that_pricing_all_does() {
    let (mut rig, mut rng, mut trimmed) = (rig(both(2)), StdRng::seed_from_u64(1), [0; 2]);
    rig.announce(10, 10_000, 2);
    let mut needs = qm_market::Balances::default();
    needs.set(Holding::Cash, 200_000_000);
    rig.keeper.learn_funds(&rig.line, &needs, &[Holding::Cash]);
    for _ in 0..200 {
        let fills = format!("[{}, {},", rng.random_range(0..=8), rng.random_range(0..=4));
        let file = FILE.replace("ACME", ["ACME", "BOLT"][rng.random_range(0..2)]).replace("[8, 4,", &fills);
        send(&mut rig, &RuleSet::from_toml(&file).unwrap());
        rig.commit();
        let (packet, view) = (rig.packet(10), rig.keeper.view(&rig.line));
        rig.announce(10, 10_000, 2);
        assert!(rig.packet(10) == packet && rig.keeper.view(&rig.line) == view);
        trimmed[view.trimmed.len()] += 1;
    }
    assert!(trimmed.iter().all(|&count| count > 10), "{trimmed:?}");
}
