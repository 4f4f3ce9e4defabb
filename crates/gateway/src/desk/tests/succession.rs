//! A trader's records at a successor. The predecessor's last result is slot 12's, and its last verdict slot 14's.

use super::*;
use crate::testing::estate;
use crate::{SuccessionError, check_records};

/// Order "a" has filled in slot 10, whose proof has not come.
fn with_a_fill() -> Rig<Blotter> {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.ends(10, the_order(), FILLED);
    rig
}

#[test]
fn an_old_fill_keeps_its_id_its_time_and_its_name_in_fix_at_a_successor() {
    let mut old = with_a_fill();
    old.idles(11..13);
    let (time, alias) = (old.line.close(Slot(10)), old.line.alias(Slot(10)));
    let mut new = old.succeed(estate(12, 15), false);
    assert_eq!(new.ending("a"), (OrderState::Filled, None, 10, Some(Proof::Unchecked)));
    assert_eq!((new.line.close(Slot(10)), new.line.alias(Slot(10))), (time, alias.clone()));
    assert_ne!(new.line.alias(Slot(15)), alias);
    assert_eq!([new.submit(request("a", 0)), new.submit(request("b", 0))], [Ok(false), Ok(true)]);
}

#[test]
fn an_order_in_a_slot_that_the_predecessor_never_decided_ends_unfilled() {
    let mut old = rig();
    old.idles(9..13);
    old.sent(12);
    old.submit(request("a", 0)).unwrap();
    assert_eq!(old.succeed(estate(12, 15), false).ticket("a").state, OrderState::Unfilled);
}

#[test]
fn an_order_that_may_be_in_a_predecessors_unread_result_stays_unknown_and_holds_up_no_other() {
    for are_latest in [false, true] {
        let mut old = rig();
        old.submit(request("a", 0)).unwrap();
        let mut new = old.succeed(estate(12, 15), are_latest);
        new.idles(15..18);
        assert_eq!((new.ticket("a").state, new.line.status().missing_slots), (OrderState::Unknown, 0));
        assert_eq!(new.submit(other("b", 0)), if are_latest { Ok(true) } else { Err(Code::NotReady) });
        assert_eq!(new.submit(request("after:17:c", 0)), Ok(true));
    }
}

#[test]
fn a_fill_that_the_predecessors_halt_undid_is_void_at_the_successor_and_a_new_one_is_not() {
    let mut halted = estate(9, 15);
    halted.end.void_from = Some(Slot(10));
    let mut new = with_a_fill().succeed(halted, false);
    assert_eq!(new.submit(request("b", 0)), Ok(true));
    new.ends(16, the_order(), FILLED);
    assert_eq!([new.ticket("a").state, new.ticket("b").state], [OrderState::Void, OrderState::Filled]);
    assert_eq!(new.line.status().halted, None);
}

#[test]
fn records_that_have_a_later_verdict_or_an_earlier_halt_refuse_an_estate() {
    let mut rig = with_a_fill();
    rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(10) }));
    drop(rig.line);
    let check = |estate| check_records(rig.folder.path(), &estate, Account::Trader(ME));
    assert!(matches!(check(estate(9, 10)), Err(SuccessionError::Verdict(Slot(10)))));
    assert!(matches!(check(estate(12, 15)), Err(SuccessionError::Halt(Slot(10)))));
}

/// A known issue: only the predecessor's own program can read that slot.
#[test]
#[should_panic(expected = "it is unknown for good")]
fn an_order_in_a_result_that_its_daemon_missed_gets_its_ending_at_the_successor() {
    let mut old = rig();
    old.submit(request("a", 0)).unwrap();
    let new = old.succeed(estate(12, 15), true);
    assert!(!new.ticket("a").state.is_working() || new.line.lacked().contains(Slot(10)), "it is unknown for good");
}
