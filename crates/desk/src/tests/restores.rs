//! What a desk says of the things that its records may lack.

use super::*;

#[test]
fn a_backups_balances_are_not_given_until_the_slots_before_the_start_have_been_read() {
    let mut rig = rig();
    let balances = qm_market::Balances { cash: 500, ..Default::default() };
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
    let unreadable = qm_store::Entry::new(rig.line.number(), None, &"no ticket");
    rig.line.entries.push(unreadable);
    rig.commit();
    assert!(crate::limits::count_history(&mut rig.line).is_ok());
}

#[test]
fn a_paused_desk_sends_no_resting_order_again_before_it_has_heard_whether_a_standby_ran() {
    for has_standby in [true, false] {
        let mut rig = rig();
        rig.submit(request("a", 600)).unwrap();
        rig.sent(18);
        rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(10))));
        rig.idles(9..13);
        if has_standby {
            rig.hear(life(11, 15));
        }
        rig.idles(13..19);
        let expected = if has_standby { (OrderState::Unfilled, vec![10]) } else { (OrderState::Queued, vec![10, 19]) };
        assert_eq!((rig.ticket("a").state, rig.slots_ordered()), expected);
    }
}

#[test]
fn a_try_that_is_out_when_a_standby_is_shown_is_called_back_and_has_its_ending() {
    let mut rig = rig();
    rig.idles(9..10);
    (10..16).for_each(|slot| rig.sent(slot));
    rig.submit(request("a", 600)).unwrap();
    rig.hear(life(10, 14));
    assert!(matches!(rig.commands[1..], [Command::Cancel(ME, Slot(16))]));
    rig.idles(10..16);
    rig.ends(16, the_order(), FILLED);
    assert_eq!(rig.ticket("a").state, OrderState::Filled);
}

/// It was paused from slot 10 to slot 29, and no relay still has those before 26.
fn back_from_a_pause(mut rig: Rig<Blotter>) -> Rig<Blotter> {
    rig.idles(9..10);
    rig.now = rig.now + rig.line.span(21);
    rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(10))));
    rig.hear(Report::Missing(Slot(10)..Slot(26)));
    rig.sent(30);
    rig.idles(26..31);
    rig
}

fn recovers(rig: &mut Rig<Blotter>, slot: u64, filled: Option<&str>) {
    let (order, label) = (filled.and(the_order()), filled.map(Label::of));
    let outcome = if filled.is_some() { FILLED } else { Outcome::unfilled(Status::Cover) };
    let own = TraderOutcome { trader: ME, order, label, outcome, receipts: 7, statement: None };
    rig.recover(slot, |settled| settled.traders.push(own));
}

#[test]
fn a_paused_desk_sends_no_resting_order_again_while_only_an_archive_can_show_a_standby() {
    let mut rig = rig();
    rig.submit(request("a", 600)).unwrap();
    let mut rig = back_from_a_pause(rig);
    for slot in 10..26 {
        assert_eq!(rig.slots_ordered(), [10], "without slot {slot}");
        recovers(&mut rig, slot, None);
    }
    assert_eq!(rig.slots_ordered(), [10, 31]);
}

#[test]
fn a_paused_desk_neither_denies_nor_takes_an_id_that_a_standby_may_have_filled() {
    let mut rig = back_from_a_pause(rig());
    let answers =
        |rig: &mut Rig<Blotter>, id| (Blotter::find(&rig.line, id).err().map(|it| it.code), rig.submit(request(id, 0)));
    assert_eq!(answers(&mut rig, "a"), (Some(Code::NotReady), Err(Code::NotReady)));
    assert_eq!(answers(&mut rig, "after:30:a"), (Some(Code::NotFound), Ok(true)));
    assert_eq!(rig.slots_ordered(), [31]);
    (10..26).for_each(|slot| recovers(&mut rig, slot, (slot == 20).then_some("a")));
    assert_eq!(answers(&mut rig, "a"), (Some(Code::IdInUse), Err(Code::IdInUse)));
    assert_eq!(answers(&mut rig, "b"), (Some(Code::NotFound), Ok(true)));
}

/// Its sender had no answer, and gave it to the standby too.
#[test]
fn an_order_that_waited_in_a_paused_desks_socket_is_not_sent_before_the_pause_has_been_heard_of() {
    let mut rig = rig();
    rig.idles(9..10);
    rig.now = rig.now + rig.line.span(9);
    assert_eq!((rig.submit(request("a", 0)), rig.slots_ordered()), (Err(Code::NotReady), vec![]));
    rig.idles(10..17);
    assert_eq!((rig.submit(request("a", 0)), rig.slots_ordered()), (Ok(true), vec![19]));
}

#[test]
fn a_desk_that_has_just_woken_denies_no_id_before_its_client_has_said_anything() {
    let mut rig = rig();
    rig.idles(9..10);
    for (slots, code) in [(1, Code::NotFound), (9, Code::NotReady)] {
        rig.line.clock = rig.now + rig.line.span(slots);
        let denials = [Blotter::find(&rig.line, "a").err(), Blotter::find_parent(&rig.line, "a").err()];
        assert_eq!(denials.map(|denial| denial.unwrap().code), [code; 2]);
    }
}

#[test]
fn a_desk_that_is_cut_off_calls_no_list_whole() {
    let mut rig = rig();
    rig.idles(9..10);
    for (slots, is_whole) in [(1, true), (9, false)] {
        rig.line.clock = rig.now + rig.line.span(slots);
        assert_eq!([rig.line.check_history(false).is_ok(), rig.line.check_working(false).is_ok()], [is_whole; 2]);
    }
}

/// Its link has carried nothing since slot 9, and still seems up.
fn on_a_dead_link() -> Rig<Blotter> {
    let mut rig = rig();
    rig.idles(9..10);
    rig.send_on_a_dead_link(10..17);
    rig
}

#[test]
fn a_desk_on_a_dead_link_denies_no_id() {
    assert_eq!(Blotter::find(&on_a_dead_link().line, "a").err().map(|it| it.code), Some(Code::NotReady));
}

#[test]
fn a_desk_on_a_dead_link_sends_no_order_before_it_has_heard_of_those_slots() {
    let mut rig = on_a_dead_link();
    assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Err(Code::NotReady), false));
    assert!(rig.slots_ordered().is_empty(), "it is sent");
    rig.idles(10..17);
    assert_eq!((rig.submit(request("a", 0)), rig.slots_ordered()), (Ok(true), vec![17]));
}

/// It returns when the relays have forgotten only the slots in which its link seemed up.
#[test]
fn a_desk_takes_no_old_id_while_only_an_archive_has_the_slots_of_its_dead_link() {
    let mut rig = on_a_dead_link();
    rig.sent(316);
    rig.hear(Report::Missing(Slot(10)..Slot(17)));
    rig.idles(17..317);
    assert_eq!(rig.submit(request("a", 0)), Err(Code::NotReady));
    (10..17).for_each(|slot| recovers(&mut rig, slot, (slot == 16).then_some("a")));
    assert_eq!([request("a", 0), request("b", 0)].map(|it| rig.submit(it)), [Err(Code::IdInUse), Ok(true)]);
}

/// The seals show that no other life has a packet in those slots, so its client holds nothing back.
#[test]
fn a_desk_whose_verdicts_are_late_sends_an_order_at_once() {
    let mut rig = rig();
    rig.idles(9..10);
    (10..17).for_each(|slot| rig.sent(slot));
    rig.line.clock = rig.now;
    assert_eq!(Blotter::find(&rig.line, "a").err().map(|it| it.code), Some(Code::NotFound));
    assert_eq!((rig.submit(request("a", 0)), rig.slots_ordered()), (Ok(true), vec![17]));
}

/// Its sender heard no more of it, and gave it to a standby whose records lacked it.
#[test]
fn an_order_that_a_standby_was_given_too_and_filled_does_not_end_unfilled() {
    for (is_restarted, id) in [(false, "a"), (true, "a"), (false, "b"), (true, "b")] {
        let mut rig = rig();
        rig.idles(9..10);
        rig.submit(request("a", 0)).unwrap();
        if is_restarted {
            rig = rig.crash(17);
        } else {
            rig.send_on_a_dead_link(10..17);
        }
        rig.idles(10..15);
        rig.finds(15, id, Outcome::unfilled(Status::NoQuote));
        assert_eq!(rig.ticket("a").state, OrderState::Unknown);
        rig.finds(16, id, FILLED);
        let (ticket, listed) = (rig.ticket("a"), rig.line.mark.entries);
        let expected = if id == "a" { (OrderState::Filled, 16, 1) } else { (OrderState::Unfilled, 10, 3) };
        assert_eq!((ticket.state, ticket.try_slot, listed), expected);
    }
}
