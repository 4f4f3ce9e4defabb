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
    let check = |rig: &Rig<Blotter>| rig.keeper.check_parents_stopped(&rig.line).map_err(|problem| problem.code);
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
    assert!(rig.keeper.check_parents_stopped(&rig.line).is_err());
    rig.idles(10..30);
    assert!(rig.keeper.check_parents_stopped(&rig.line).is_ok());
}
