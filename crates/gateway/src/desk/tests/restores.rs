//! What a desk says of the things that its records may lack.

use super::*;

#[test]
fn a_backups_balances_are_not_given_until_the_slots_before_the_start_have_been_read() {
    let mut rig = rig();
    let balances = qm_market::Balances { cash: 500, lots: Default::default() };
    rig.line.tally = qm_client::Tally::new(&rig.line.listing.limits, Some(&balances));
    rig.idles(9..10);
    let mut rig = rig.crash(20);
    std::fs::write(rig.folder.path().join("limits.toml"), "[asset.ACME]\nmax_position = 5").unwrap();
    rig.keeper.read_limits(&rig.line).unwrap();
    let shown = |rig: &Rig<Blotter>| (rig.line.holdings().cash, rig.keeper.limits(&rig.line).remove(0).used);
    for slot in 10..20 {
        assert_eq!(shown(&rig), (None, None), "before slot {slot}");
        rig.idles(slot..slot + 1);
    }
    assert_eq!(shown(&rig), (Some("5.00".into()), Some("0".into())));
    let told =
        rig.events.iter().filter_map(|it| if let Event::Balances(it) = it { Some(it.cash.is_some()) } else { None });
    assert_eq!(Vec::from_iter(told), [false, true]);
}

#[test]
fn a_resting_order_that_a_restart_ends_says_so() {
    for (retry_slots, is_cut_short) in [(600, true), (1, false)] {
        let mut rig = rig();
        rig.submit(request("a", retry_slots)).unwrap();
        let mut rig = rig.crash(70);
        (10..12).for_each(|slot| rig.finds(slot, "a", Outcome::unfilled(Status::NoQuote)));
        rig.idles(12..70);
        assert_eq!(rig.ticket("a").why.unwrap().contains("restart"), is_cut_short);
    }
}

#[test]
fn a_desk_with_no_fill_reads_its_old_orders_at_no_later_start() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    let mut rig = rig.crash(11);
    let unreadable = crate::store::Entry::new(rig.line.number(), None, &"no ticket");
    rig.line.entries.push(unreadable);
    rig.commit();
    assert!(crate::desk::limits::count_history(&mut rig.line).is_ok());
}
