//! What holds for each try of an order that rests: its limits, and its expiry.

use super::controls::limited;
use super::*;

#[easy_ext::ext(TriesSteps)]
impl Rig<Blotter> {
    /// The slot has this reference, and any try that the client still has for it finds no quote.
    fn passes(&mut self, slot: u64, reference: u32) {
        let last = self.commands.iter().rev().find_map(|command| match *command {
            Command::Order { order, slot: Some(Slot(of)), .. } if of == slot => Some(Some(order)),
            Command::Cancel(_, Slot(of)) if of == slot => Some(None),
            _ => None,
        });
        let order = last.flatten();
        let outcome = Outcome::unfilled(if order.is_some() { Status::NoQuote } else { Status::Cover });
        self.sent(slot);
        self.settle(slot, |it| {
            let Verdict::Result { references, .. } = &mut it.verdict else { panic!("it is a result") };
            references.prices = [Some(Price(reference)); 2].into_iter().collect();
            it.traders.push(TraderOutcome { trader: ME, order, label: None, outcome, receipts: 7, statement: None });
        });
    }
}

fn sale(id: &str, size: u32) -> OrderRequest {
    OrderRequest { side: Side::Sell, size: size.into(), limit: "99".into(), ..request(id, 600) }
}

#[test]
fn a_resting_order_skips_each_try_that_would_break_a_limit_and_says_why() {
    for file in ["order_value = 1003.30", "day_value = 1003.30", "collar_bps = 200"] {
        let mut rig = limited(file);
        rig.submit(sale("a", 10)).unwrap();
        (10..13).for_each(|slot| rig.passes(slot, 11_000));
        assert_eq!(rig.slots_ordered(), [10], "{file}");
        assert!(rig.ticket("a").why.unwrap().contains(file));
        rig.passes(13, 10_000);
        (14..70).for_each(|slot| rig.passes(slot, 11_000));
        assert_eq!((rig.slots_ordered(), rig.ticket("a").state), (vec![10, 14], OrderState::Unfilled));
        assert!(rig.ticket("a").why.unwrap().contains(file));
    }
}

#[test]
fn a_collar_holds_back_no_order_that_the_market_has_moved_away_from() {
    let mut rig = limited("collar_bps = 200");
    rig.submit(sale("a", 10)).unwrap();
    rig.passes(10, 9000);
    assert_eq!(rig.slots_ordered(), [10, 11]);
}

#[test]
fn of_two_orders_that_no_longer_fit_a_limit_together_one_goes_on() {
    let mut rig = limited("day_value = 2106.93");
    [sale("a", 10), sale("b", 11)].into_iter().for_each(|it| _ = rig.submit(it).unwrap());
    rig.passes(10, 11_000);
    assert_eq!(rig.slots_ordered(), [10, 11]);
    rig.passes(11, 11_000);
    assert_eq!(rig.slots_ordered().len(), 3);
}

#[test]
fn a_try_that_waits_for_its_slot_is_called_back_if_it_comes_to_break_a_limit() {
    for is_in_time in [true, false] {
        let mut rig = limited("order_lots = 250");
        rig.submit(request("a", 9)).unwrap();
        rig.hear(Report::Queued(ME, Slot(10)));
        for limits in ["order_lots = 249", "order_lots = 250"] {
            rig.set_limits(limits).unwrap();
            rig.commit();
        }
        assert!(matches!(rig.commands[1..], [Command::Cancel(ME, Slot(10))]));
        if is_in_time {
            rig.hear(Report::Cancelled(ME, Slot(10)));
            assert_eq!(rig.slots_ordered(), [10, 11]);
        } else {
            rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(10))));
            rig.ends(10, the_order(), FILLED);
            assert_eq!((rig.slots_ordered(), rig.ticket("a").state), (vec![10], OrderState::Filled));
        }
    }
}

#[test]
fn a_replacement_keeps_the_expiry_and_may_only_try_for_less() {
    for (retry_slots, last) in [(6, 15), (600, 15), (1, 14)] {
        let mut rig = limited("order_lots = 999");
        rig.take(request("a", 0), Origin { expires: rig.line.close(Slot(15)), ..Origin::default() }).unwrap();
        (10..12).for_each(|slot| rig.passes(slot, 10_000));
        assert_eq!([(); 2].map(|()| rig.replace("a", other("b", retry_slots))), [Ok(true), Ok(false)]);
        (12..30).for_each(|slot| rig.passes(slot, 10_000));
        assert_eq!(rig.slots_ordered(), Vec::from_iter(10..=last));
        assert_eq!((rig.ticket("b").expires_ms, rig.ticket("b").timed_out), (rig.ticket("a").expires_ms, last == 15));
    }
}

#[test]
fn a_missing_limits_file_lifts_no_limit_and_keeps_a_desk_from_starting() {
    let mut rig = limited("order_lots = 1");
    assert!(!crate::write_unlimited(rig.folder.path()).unwrap());
    std::fs::remove_file(rig.folder.path().join("limits.toml")).unwrap();
    assert!(rig.keeper.read_limits(&rig.line).unwrap_err().message.contains("unlimited = true"));
    assert_eq!(rig.submit(request("a", 0)), Err(Code::OverLimit));
    let mut next_life = Blotter::load(ME, &mut rig.line).unwrap();
    assert!(next_life.obey(&mut rig.line, rig.folder.path().into()).is_err());

    assert!(crate::write_unlimited(rig.folder.path()).unwrap());
    rig.keeper.read_limits(&rig.line).unwrap();
    assert!(rig.submit(request("a", 0)).is_ok());
}

#[test]
fn a_limits_file_that_is_a_link_to_nothing_lifts_no_limit() {
    let mut rig = limited("order_lots = 1");
    let file = rig.folder.path().join("limits.toml");
    std::fs::remove_file(&file).unwrap();
    std::os::unix::fs::symlink("unmounted/limits.toml", &file).unwrap();
    assert!(!crate::write_unlimited(rig.folder.path()).unwrap());
    assert!(rig.keeper.read_limits(&rig.line).unwrap_err().message.contains("unmounted/limits.toml"));
    assert_eq!(rig.submit(request("a", 0)), Err(Code::OverLimit));
}

#[test]
fn a_limit_whose_point_may_mark_thousands_is_refused_without_quotes_too() {
    let mut rig = limited("order_lots = 1");
    for file in ["day_value = 500.000", "day_value = 9\nunread = [{ first_slot = 1, last_slot = 2, value=25.000}]"] {
        assert!(rig.set_limits(file).is_err(), "{file}");
    }
    assert!(rig.set_limits("day_value = 500.50 # It was 1.000").is_ok());
}
