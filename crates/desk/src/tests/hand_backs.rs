//! Blocks, and the daemons that ran meanwhile and may have lacked them.

use qm_client::{Author, Said};

use super::holds::{HoldsSteps, at_home};
use super::parents::leg;
use super::*;

/// Its block's first slice is not due for a long time.
fn with_a_block(mut rig: Rig<Blotter>) -> Rig<Blotter> {
    let legs = vec![leg(Side::Buy, 250, "ACME")];
    rig.idles(9..10);
    rig.work(ParentRequest { id: "block".into(), legs, slots: None, over_seconds: Some(500_000) }).unwrap();
    rig
}

fn life(began: u64) -> Report {
    Report::Life(Life { trader: ME, began: Slot(began), cleared_from: Slot(began + 2), is_own: false })
}

#[test]
fn a_block_stops_once_the_ledger_shows_a_later_life_of_another_folder() {
    for (began, state) in [(5, ParentState::Working), (12, ParentState::Stopped)] {
        let mut rig = with_a_block(at_home()).crash(20);
        rig.hear(life(began));
        rig.idles(10..21);
        assert_eq!(rig.progress().0, state);
    }
}

#[test]
fn a_block_outlasts_its_own_folders_lives_but_not_one_that_began_without_it() {
    for (has_it, state) in [(true, ParentState::Working), (false, ParentState::Stopped)] {
        let rig = at_home();
        let (without, rig) = (rig.backup(), with_a_block(rig));
        let with = rig.backup();
        let mut rig = rig.restore(if has_it { &with } else { &without }, 12);
        rig.hear(Report::Cleared(Slot(14)));
        let mut rig = rig.restore(&with, 20);
        rig.hear(life(12));
        rig.idles(10..21);
        assert_eq!(rig.progress().0, state);
    }
}

#[test]
fn a_block_stops_if_other_records_have_rejected_its_id() {
    let mut rig = with_a_block(at_home()).crash(12);
    rig.carries(10, label::of("block").with_mark(retired::Retirement::Rejected as u16));
    rig.idles(11..13);
    assert_eq!(rig.progress().0, ParentState::Stopped);
}

/// The first daemon is never restarted, so it shows no new life.
#[test]
fn a_hand_back_stops_the_blocks_of_both_daemons() {
    let mut first = with_a_block(at_home());
    let mut standby = first.standby(&first.snapshot(), 10);
    first.ledger = standby.ledger;
    first.hear_last_word(15, false);
    first.line.confirm_brakes().unwrap();
    first.hear_last_word(21, true);
    first.idles(10..22);
    assert_eq!(first.progress().0, ParentState::Stopped);

    let own_stop = first.retired[0];
    first.carries(22, own_stop);
    let said = Said { account: first.account, by: Author::ThisJournal, word: None, retired: Some(first.retired[1]) };
    standby.idles(10..23);
    assert_eq!(standby.progress().0, ParentState::Working);
    standby.settle(23, |it| it.packets.push(said));
    assert!(Blotter::find_parent(&standby.line, "block").unwrap().why.unwrap().contains("another daemon has run"));
}

#[test]
fn a_cancel_of_all_is_not_confirmed_while_a_block_could_go_on_elsewhere() {
    let mut rig = with_a_block(at_home());
    rig.ledger.is_down = true;
    assert!(rig.keeper.cancel_all(&mut rig.line, &Selection::default(), "ann").unwrap().is_empty());
    rig.commit();
    let check = |rig: &Rig<Blotter>| {
        rig.keeper.check_parents_stopped(&rig.line, &["block".into()]).map_err(|problem| problem.code)
    };
    assert_eq!(check(&rig), Err(Code::NotSaved));
    rig.ledger.is_down = false;
    rig.commit();
    assert_eq!(check(&rig), Ok(()));
    rig.line.is_shown = false;
    assert_eq!(check(&rig), Err(Code::NotSaved), "the daemon that it took over from would go on");
}

#[test]
fn nor_is_it_by_a_daemon_that_has_yet_to_read_a_pause_in_which_a_standby_may_have_taken_a_block() {
    let mut rig = at_home();
    rig.idles(9..10);
    rig.line.clock = rig.now + rig.line.span(20);
    assert!(rig.keeper.check_parents_stopped(&rig.line, &[]).is_err());
    rig.idles(10..30);
    assert!(rig.keeper.check_parents_stopped(&rig.line, &[]).is_ok());
}

/// Its try has missed slot 10, and the ledger lacks its ending.
fn with_a_withheld_order() -> Rig<Blotter> {
    let mut rig = at_home();
    rig.idles(9..10);
    rig.submit(request("a", 0)).unwrap();
    rig.ledger.is_down = true;
    rig.sent(10);
    rig.ends(10, the_order(), Outcome::unfilled(Status::Missed));
    assert_eq!(withheld(&rig.line).unwrap(), [1]);
    rig
}

#[test]
fn an_order_whose_ending_is_withheld_takes_a_standbys_fill_of_its_id() {
    for (is_restarted, is_cancelled) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = with_a_withheld_order();
        if is_cancelled {
            rig.keeper.cancel(&mut rig.line, "a", "owner").unwrap();
            rig.commit();
        }
        if is_restarted {
            rig = rig.crash(17);
        } else {
            rig.send_on_a_dead_link(11..17);
        }
        rig.idles(11..15);
        rig.finds(15, "a", Outcome::unfilled(Status::NoQuote));
        assert_eq!(rig.ticket("a").state, OrderState::Unknown);
        rig.finds(16, "a", FILLED);
        rig.ledger.is_down = false;
        let rig = rig.crash(17);
        let Ticket { state, try_slot, cancel, .. } = rig.ticket("a");
        assert_eq!((state, try_slot, cancel), (OrderState::Filled, 16, is_cancelled.then_some(Cancel::TooLate)));
        assert_eq!((rig.line.mark.entries, rig.keeper.working().len()), (1, 0));
    }
}

#[test]
fn a_seal_releases_no_ending_before_the_slots_in_which_a_standby_may_have_filled_it_are_read() {
    for (id, state) in [("a", OrderState::Filled), ("b", OrderState::Unfilled)] {
        let mut rig = with_a_withheld_order();
        rig.send_on_a_dead_link(11..17);
        rig.ledger.is_down = false;
        rig.idles(11..16);
        assert!(rig.ticket("a").state.is_working());
        rig.finds(16, id, FILLED);
        assert_eq!(rig.ticket("a").state, state);
    }
}

#[test]
fn a_cancel_of_a_slice_whose_ending_is_withheld_stops_its_block_and_waits_until_the_ledger_has_that() {
    let (mut rig, mut block) = (at_home(), super::blocks::block(250, Some(100)));
    (block.legs[0].limit, block.legs[0].limit_bps) = (Some("101".into()), None);
    rig.idles(9..10);
    rig.work(block).unwrap();
    let slice = rig.keeper.id_out_in(Slot(10));
    rig.ledger.is_down = true;
    rig.sent(10);
    rig.idles(10..11);
    assert_eq!(withheld(&rig.line).unwrap(), [1]);
    let (slices_word, name) = (rig.line.mark.said.owed.end, qm_account::brakes::Name::order(&slice));
    assert!(qm_account::Keeper::tries(&rig.keeper)[&Slot(12)].names.contains(&name), "its brake stops the next slice");

    rig.keeper.cancel(&mut rig.line, &slice, "ann").unwrap();
    rig.commit();
    assert!(matches!(rig.commands.last(), Some(Command::Cancel(ME, Slot(12)))));
    rig.hear(Report::Cancelled(ME, Slot(12)));
    rig.sent(11);
    let said = Said { account: rig.account, by: Author::ThisLife, word: None, retired: Some(rig.retired[0]) };
    rig.settle(11, |it| {
        let outcome = Outcome::unfilled(Status::Cover);
        it.traders.push(TraderOutcome { trader: ME, order: None, label: None, outcome, receipts: 7, statement: None });
        it.packets.push(said);
    });
    assert!(rig.line.has_confirmed_ids(slices_word));
    assert_eq!(rig.ticket(&slice).cancel, Some(Cancel::Pending), "a standby would go on with the block");
    rig.ledger.is_down = false;
    rig.commit();
    assert_eq!(rig.ticket(&slice).cancel, Some(Cancel::Cancelled));
    assert_eq!((rig.progress(), rig.slots_ordered()), ((ParentState::Stopped, vec![0]), vec![10, 12]));
}
