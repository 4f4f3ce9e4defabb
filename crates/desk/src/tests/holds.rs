//! A folder that may lack a brake.

use std::fs;

use qm_account::{Grant, Role, Users};
use qm_client::LastWord;
use qm_migrate::testing::Succeeding;

use super::succession::refused;
use super::*;

/// Its settings are in `home`, beside its records.
pub(super) fn at_home() -> Rig<Blotter> {
    Rig::new(Account::Trader(ME), |line| {
        let home = line.folder.join("home");
        fs::create_dir_all(&home).unwrap();
        crate::write_unlimited(&home).unwrap();
        line.check_folder(&home).unwrap();
        let mut blotter = Blotter::load(ME, line).unwrap();
        blotter.obey(line, home).unwrap();
        blotter
    })
}

#[easy_ext::ext(HoldsSteps)]
pub(super) impl Rig<Blotter> {
    fn halts(&mut self) {
        self.keeper.halt(&mut self.line, self.now, "risk").unwrap();
        self.keeper.keep_halt(&self.line).unwrap();
        self.commit();
    }

    fn users(&self) -> Users {
        let users = Users::read(self.folder.path().join("home/tokens.json")).unwrap();
        users.put_under(&self.line.hold);
        users
    }

    fn add_dana(&self) -> String {
        self.users().issue(Grant { name: "dana".into(), role: Role::Trade, uid: None }).unwrap().token
    }

    /// A daemon on another machine, which starts on a snapshot of this one's folder.
    fn standby(&self, snapshot: &qm_account::testing::Snapshot, sent: u64) -> Self {
        let mut standby = at_home();
        standby.ledger = self.ledger;
        standby.roll_back(snapshot, sent)
    }

    fn is_held(&self) -> bool {
        self.line.status().held.is_some()
    }
}

/// Format 3 had sent for slot 5 beside its file, and its cover named 77.
fn of_format_3() -> Rig<Blotter> {
    let mut rig = at_home();
    let old = serde_json::json!({"first_sent": 5, "numbers": [77], "confirmed_before": 9});
    rig.line.hold.edit_old_editions(|editions| *editions = serde_json::from_value(old).unwrap());
    rig.commit();
    rig.ledger.word.brakes = LastWord::FORGOTTEN;
    rig
}

#[test]
fn a_backup_of_the_whole_folder_or_a_new_folder_takes_no_order_and_no_named_token_until_the_owners_word() {
    for how in ["over it", "in its place", "a new one", "damaged"] {
        let mut rig = at_home();
        let (token, snapshot, home) = (rig.add_dana(), rig.snapshot(), rig.line.home.clone());
        rig.users().revoke("dana").unwrap();
        rig.halts();
        snapshot.put_back_settings(&home);
        snapshot.put_back_records(rig.folder.path());
        match how {
            "over it" => fs::write(home.join("halted"), "").unwrap(),
            "a new one" => fs::remove_file(home.join("brakes")).unwrap(),
            "damaged" => fs::write(home.join("brakes"), "").unwrap(),
            _ => {}
        }

        let mut rig = rig.crash(9).crash(9);
        let dana = rig.users().identify(&token, &[]).unwrap();
        assert_eq!(rig.submit(request("a", 0)), Err(Code::DeskHalted), "{how}");
        assert_eq!(rig.users().check(&dana).unwrap_err().code, Code::NotReady, "{how}");
        assert!(rig.users().check(&qm_account::User::owner()).is_ok() && !rig.line.status().ready);
        // It crashes before the ledger has its own word.
        rig.ledger.is_down = true;
        rig.line.confirm_brakes().unwrap();
        rig.commit();
        rig.ledger.is_down = false;
        let mut rig = rig.crash(9);
        assert!(rig.users().check(&dana).is_ok());
        let has_its_halt = how == "over it";
        assert_eq!(rig.submit(request("a", 0)), if has_its_halt { Err(Code::DeskHalted) } else { Ok(true) });
    }
}

#[test]
fn a_snapshot_is_held_just_if_it_lacks_a_brake_and_leaves_the_ledgers_word_as_it_was() {
    let brakes: [fn(&mut Rig<Blotter>); 4] = [
        |_| {},
        Rig::halts,
        |rig| rig.users().revoke("dana").unwrap(),
        |rig| {
            fs::write(rig.line.home.join("limits.toml"), "order_lots = 1")
                .and_then(|()| rig.line.hold.follow_files())
                .unwrap()
        },
    ];
    for (nth, brake) in brakes.into_iter().enumerate() {
        let rig = at_home();
        rig.add_dana();
        let snapshot = rig.snapshot();
        let mut rig = if nth == 0 { rig } else { rig.crash(9) };
        brake(&mut rig);
        rig.commit();
        let (latest, word) = (rig.snapshot(), rig.ledger.word);
        let mut rig = rig.roll_back(&snapshot, 9).crash(9);
        assert_eq!(rig.submit(request("a", 0)), if nth == 0 { Ok(true) } else { Err(Code::DeskHalted) });
        assert!(nth == 0 || (rig.ledger.word == word && !rig.roll_back(&latest, 12).is_held()));
    }
}

#[test]
fn a_return_from_a_standby_is_held_just_if_that_has_had_a_brake_however_often_the_first_has_started() {
    for has_brake in [false, true] {
        let mut first = at_home();
        let copy = first.snapshot();
        for _ in 0..6 {
            first = first.crash(9);
        }
        let mut standby = first.standby(&copy, 10);
        assert!(!standby.is_held());
        if has_brake {
            standby.halts();
        }
        first.ledger = standby.ledger;
        assert_eq!(first.crash(12).is_held(), has_brake);
    }
}

/// The link is down for the first half of them.
#[test]
fn no_number_of_halts_has_a_daemon_take_its_own_word_for_anothers() {
    let mut rig = at_home();
    let (records, word) = (rig.backup(), rig.ledger.word);
    rig.halts();
    let once = rig.ledger.word;
    (0..40).for_each(|_| rig.halts());
    assert!(once != word && rig.ledger.word == once, "a halt that changes nothing makes a version");
    rig.ledger.is_down = true;
    for _ in 0..200 {
        rig.keeper.unhalt(&mut rig.line).unwrap();
        rig.halts();
    }
    rig.ledger.is_down = false;
    assert!(!rig.restore(&records, 11).is_held());
}

#[test]
fn a_daemon_that_a_standby_has_replaced_calls_back_its_orders_and_leaves_and_the_standby_goes_on() {
    for has_standby in [true, false] {
        let mut first = at_home();
        first.line.has_standby = has_standby;
        let copy = first.snapshot();
        first.idles(9..10);
        first.submit(request("a", 30)).unwrap();
        first.hear_last_word(10, false);
        assert!(!first.is_held(), "its own word holds it");

        let mut standby = first.standby(&copy, 14);
        standby.idles(9..15);
        standby.submit(other("resting", 600)).unwrap();
        first.ledger = standby.ledger;
        first.hear_last_word(15, false);
        assert!(first.commands.iter().any(|command| matches!(command, Command::Cancel { .. })));
        assert!(first.has_left && first.is_held() && first.ledger.word == standby.ledger.word);
        assert_eq!(first.line.status().alarm.is_none(), has_standby);

        standby.hear(Report::HeldBack(Slot(16), Declined::Displaced(Slot(16))));
        [false, true].into_iter().for_each(|is_final| standby.hear_last_word(17, is_final));
        assert!(!standby.has_left && !standby.is_held() && !standby.ticket("resting").stopped);

        let mut first = first.crash(20);
        assert!(first.has_left, "a restart brings it back");
        standby.halts();
        first.line.confirm_brakes().unwrap();
        first.ledger = standby.ledger;
        first.hear_last_word(21, true);
        standby.ledger = first.ledger;
        standby.hear_last_word(22, false);
        assert!(!first.has_left && !first.is_held() && standby.has_left);
    }
}

/// Relays see a daemon leave, and can keep one from its turn while they drop a packet of the other's.
#[test]
fn a_daemon_that_awaits_its_turn_beside_another_leaves_for_a_brake_and_never_for_an_order() {
    for (has_order, has_brake) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut first = at_home();
        let copy = first.snapshot();
        first.ledger.is_down = true;
        let mut second = first.standby(&copy, 9);
        (first.ledger.is_down, second.line.has_standby) = (false, true);
        second.hear_last_word(9, false);

        if has_order {
            first.submit(request("a", 0)).unwrap();
            first.keeper.cancel(&mut first.line, "a", "owner").unwrap();
            first.hear(Report::Cancelled(ME, Slot(10)));
        }
        if has_brake {
            first.halts();
        }
        assert_eq!(first.ledger.word != second.ledger.word, has_order || has_brake);
        second.ledger.word = first.ledger.word;
        second.hear_last_word(11, false);
        assert_eq!(second.has_left, has_brake);
        if !has_brake {
            second.hear_last_word(12, true);
            assert_eq!(second.line.mark.said.lost_ids_before.is_some(), has_order, "it would take the id again");
        }
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "it hangs up just if it lacks a brake")]
fn relays_cannot_tell_whether_one_of_two_daemons_lacks_a_brake() {
    let has_left = [false, true].map(|has_brake| {
        let mut first = at_home();
        let copy = first.snapshot();
        if has_brake {
            first.halts();
        }
        let mut second = first.standby(&copy, 9);
        second.hear(Report::HeldBack(Slot(12), Declined::Displaced(Slot(12))));
        second.has_left
    });
    assert!(has_left[0] == has_left[1], "it hangs up just if it lacks a brake");
}

#[test]
fn the_brakes_cannot_be_confirmed_before_the_daemon_knows_whether_it_lacks_one() {
    let mut rig = at_home();
    let snapshot = rig.snapshot();
    rig.halts();
    rig.ledger.is_down = true;
    let mut rig = rig.roll_back(&snapshot, 9);
    assert_eq!(rig.line.confirm_brakes().err().map(|problem| problem.code), Some(Code::NotReady));
    rig.hear_last_word(8, true);
    assert!(rig.is_held());
    assert_eq!(rig.submit(request("a", 0)), Err(Code::DeskHalted));
    rig.line.confirm_brakes().unwrap();
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
}

#[test]
fn a_held_daemon_that_meets_another_leaves() {
    let mut rig = at_home();
    let snapshot = rig.snapshot();
    rig.halts();
    let mut rig = rig.roll_back(&snapshot, 11);
    assert!(!rig.has_left);
    rig.hear(Report::HeldBack(Slot(12), Declined::Displaced(Slot(12))));
    assert!(rig.has_left);
}

#[test]
fn a_halt_that_is_confirmed_in_a_hold_outlasts_the_folder_that_the_ledger_knew() {
    let mut rig = at_home();
    let (_, old) = (rig.add_dana(), rig.snapshot());
    rig.users().revoke("dana").unwrap();
    rig.commit();
    let latest = rig.snapshot();
    let word = rig.ledger.word;
    let mut rig = rig.roll_back(&old, 11);
    assert!(rig.line.insist().unwrap().contains("confirm-brakes"));
    rig.commit();
    assert_eq!(rig.ledger.word, word, "a reload that changes nothing holds the right folder");
    rig.halts();
    assert!(!rig.line.status().brakes_kept);
    rig.line.insist();
    rig.commit();
    assert!(rig.line.status().brakes_kept && rig.is_held());
    assert!(rig.roll_back(&latest, 12).is_held());
}

#[test]
fn a_backup_of_the_records_alone_needs_no_word() {
    let mut rig = at_home();
    let records = rig.backup();
    rig.halts();
    rig.keeper.unhalt(&mut rig.line).unwrap();
    rig.commit();
    assert_eq!(rig.restore(&records, 9).submit(request("a", 0)), Ok(true));
}

#[test]
fn a_folder_of_format_2_holds_only_if_its_key_has_run_beyond_its_records() {
    for (last_packet, is_held) in [(11, false), (39, true)] {
        let (of_format_2, mut rig) = (rig().backup(), at_home());
        fs::remove_file(rig.line.home.join("brakes")).unwrap();
        rig.ledger = qm_account::testing::Register { is_down: true, ..rig.ledger };
        let rig = rig.restore(&of_format_2, 9).succeed(qm_account::testing::estate(40, 45), false);
        let missed = qm_account::testing::missed(last_packet, "cover_edition", 0.into());
        assert_eq!(rig.take_in(&[missed]).is_held(), is_held);
    }
}

#[test]
fn a_new_folder_for_an_old_key_is_held() {
    let (blank, rig) = (rig().backup(), at_home());
    fs::remove_file(rig.line.home.join("brakes")).unwrap();
    assert!(rig.restore(&blank, 12).is_held());
}

#[test]
fn a_backup_of_format_2_that_is_copied_over_the_folder_brings_no_token_back() {
    let (of_format_2, rig) = (rig().backup(), at_home());
    let tokens = rig.folder.path().join("home/tokens.json");
    let token = rig.users().issue(Grant { name: "dana".into(), role: Role::Trade, uid: None }).unwrap().token;
    let as_they_were = fs::read(&tokens).unwrap();
    rig.users().revoke("dana").unwrap();
    fs::write(tokens, as_they_were).unwrap();
    let rig = rig.restore(&of_format_2, 9);
    assert!(rig.users().check(&rig.users().identify(&token, &[]).unwrap()).is_err());
}

#[test]
fn records_of_format_2_are_held_just_if_other_limits_have_come_back_with_them() {
    for is_whole_folder in [true, false] {
        let (of_format_2, rig) = (rig().backup(), at_home());
        let limits = rig.folder.path().join("home/limits.toml");
        fs::write(&limits, "order_lots = 10").unwrap();
        let rig = rig.crash(9);
        if is_whole_folder {
            fs::write(&limits, "order_lots = 900").unwrap();
        }
        assert_eq!(rig.restore(&of_format_2, 9).line.status().held.is_some(), is_whole_folder);
    }
}

#[test]
fn a_desk_that_lacks_slots_takes_no_id_before_the_ledgers_word_and_then_doubts_only_those_before_its_last_order() {
    for (told_before, is_taken) in [(9, true), (10, false)] {
        let mut rig = at_home();
        (rig.ledger.word.told_before, rig.ledger.is_down) = (Slot(told_before), true);
        let mut rig = rig.crash(20);
        rig.hear(Report::Missing(Slot(9)..Slot(18)));
        rig.idles(18..21);
        assert_eq!(rig.submit(request("after:20:a", 0)), Err(Code::NotReady));
        rig.hear_last_word(20, true);
        assert_eq!(rig.submit(request("after:20:a", 0)), Ok(true));
        assert_eq!(rig.submit(request("undated", 0)), if is_taken { Ok(true) } else { Err(Code::NotReady) });
    }
}

#[test]
fn a_standby_that_ran_at_a_predecessor_holds_the_desk_at_the_successor() {
    for has_standby in [false, true] {
        let (rig, named) = (of_format_3(), if has_standby { 78 } else { 77 });
        let missed = qm_account::testing::missed(10, "cover_edition", named.into());
        let rig =
            rig.succeed(qm_account::testing::estate(12, 15), false).take_in(&[refused(9..10), missed, refused(11..13)]);
        assert_eq!(rig.line.status().held.is_some(), has_standby);
    }
}

/// No result has a packet from after the halt.
#[test]
fn a_halt_is_confirmed_only_once_it_outlasts_a_snapshot_of_the_file_system() {
    for is_down in [false, true] {
        let mut rig = at_home();
        let snapshot = rig.snapshot();
        assert!(rig.line.status().brakes_kept);
        rig.ledger.is_down = is_down;
        rig.halts();
        assert_eq!(rig.line.status().brakes_kept, !is_down);
        rig.ledger.is_down = false;
        assert_eq!(rig.roll_back(&snapshot, 9).submit(request("a", 0)).is_ok(), is_down);
    }
}

/// The order never left the machine.
#[test]
fn an_order_that_was_taken_and_cancelled_after_the_backup_stays_cancelled() {
    for is_carried in [false, true] {
        let mut rig = at_home();
        let snapshot = rig.snapshot();
        rig.submit(request("a", 0)).unwrap();
        rig.ledger.is_down = true;
        rig.keeper.cancel(&mut rig.line, "a", "owner").unwrap();
        rig.hear(Report::Cancelled(ME, Slot(10)));
        let standing = |rig: &Rig<Blotter>| (rig.ticket("a").state, rig.ticket("a").cancel, rig.ticket("a").done);
        assert_eq!(standing(&rig), (OrderState::Queued, Some(Cancel::Pending), false));
        let mut rig = rig.crash(9);
        assert_eq!(standing(&rig), (OrderState::Unknown, Some(Cancel::Pending), false));
        rig.ledger.is_down = false;
        rig.hear_last_word(9, true);
        assert_eq!(standing(&rig), (OrderState::Unfilled, Some(Cancel::Cancelled), true));
        let label = rig.retired[0];
        if is_carried {
            rig.carries(10, label);
        }

        let mut rig = rig.roll_back(&snapshot, 11);
        if is_carried {
            rig.carries(10, label)
        } else {
            rig.idles(10..11)
        }
        let answers = [request("a", 0), other("a", 0), request("b", 0)].map(|it| rig.submit(it));
        let expected =
            if is_carried { [Err(Code::IdInUse), Err(Code::IdInUse), Ok(true)] } else { [Err(Code::NotReady); 3] };
        assert_eq!(answers, expected);
        assert_eq!(rig.submit(request("after:10:c", 0)), Ok(true));
        let mut rig = rig.crash(12).roll_back(&snapshot, 12);
        if is_carried {
            rig.carries(10, label)
        } else {
            rig.idles(10..11)
        }
        assert!(rig.submit(request("a", 0)).is_err(), "a second restore forgets it");
    }
}

#[test]
fn a_backup_of_the_records_alone_knows_the_ids_that_cover_has_yet_to_carry_and_doubts_no_other() {
    let mut rig = at_home();
    let records = rig.backup();
    rig.submit(request("a", 0)).unwrap();
    rig.keeper.cancel(&mut rig.line, "a", "owner").unwrap();
    rig.hear(Report::Cancelled(ME, Slot(10)));
    let owed = rig.retired.clone();
    let mut rig = rig.restore(&records, 9).restore(&records, 9).crash(9);
    assert_eq!([request("a", 0), request("b", 0)].map(|it| rig.submit(it)), [Err(Code::IdInUse), Ok(true)]);
    assert_eq!((owed.len(), rig.line.mark.said.owed.clone().count(), &rig.retired), (1, 1, &owed));
}

#[test]
fn a_token_that_a_snapshot_brought_back_cannot_read_before_the_slots_have_come() {
    for is_revoked in [true, false] {
        let mut rig = at_home();
        let (token, snapshot) = (rig.add_dana(), rig.snapshot());
        if is_revoked {
            rig.users().revoke("dana").unwrap();
            rig.commit();
        }
        rig.ledger.is_down = true;
        let mut rig = rig.roll_back(&snapshot, 20);
        let dana = rig.users().identify(&token, &[]).unwrap();
        assert!(rig.users().check(&dana).is_err() && rig.users().check_for(&dana, true).is_ok());
        rig.hear_last_word(20, false);
        assert_eq!(rig.users().check(&dana).is_err(), is_revoked);
    }
}

#[test]
fn a_desk_that_lacks_a_predecessors_slots_takes_no_order_as_they_may_show_a_halt() {
    let mut rig = of_format_3().succeed(qm_account::testing::estate(12, 15), false);
    rig.idles(15..18);
    assert!(rig.submit(request("after:17:a", 0)).is_err(), "it trades");
    assert!(rig.line.status().held.unwrap().contains("confirm-brakes"));
    rig.line.confirm_brakes().unwrap();
    assert_eq!(rig.submit(request("after:17:a", 0)), Ok(true));
}

#[test]
fn a_desk_that_had_read_all_its_predecessors_results_trades_by_itself() {
    let mut rig = of_format_3();
    rig.idles(9..13);
    assert_eq!(rig.succeed(qm_account::testing::estate(12, 15), false).submit(request("a", 0)), Ok(true));
}

#[test]
fn a_flipped_bit_anywhere_in_the_file_of_brakes_has_the_daemon_hold() {
    let mut rig = at_home();
    rig.halts();
    let home = rig.folder.path().join("home");
    let file = home.join("brakes");
    let whole = fs::read(&file).unwrap();
    let mut holds = |bytes: &[u8]| {
        fs::write(&file, bytes).unwrap();
        rig.line.check_folder(&home).unwrap();
        rig.line.hold.why().is_some()
    };
    for at in 0..whole.len() {
        let mut bytes = whole.clone();
        bytes[at] ^= 1;
        assert!(holds(&bytes), "it goes on with {}", bytes.escape_ascii());
    }
    assert!(!holds(&whole));
}

/// Its owner's word that the records lack no order says nothing of the brakes.
#[test]
fn a_desk_that_is_carried_over_as_the_latest_takes_no_order_as_unread_slots_may_show_a_halt() {
    let mut rig = of_format_3().succeed(qm_account::testing::estate(12, 15), true);
    assert!(rig.submit(request("a", 0)).is_err() && rig.is_held(), "it trades");
    rig.line.confirm_brakes().unwrap();
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
}

#[test]
fn each_waiver_lifts_only_its_own_bar() {
    let mut rig = of_format_3().succeed(qm_account::testing::estate(12, 15), false);
    rig.idles(15..18);
    rig.line.mark.said.lost_ids_before = Some(Slot(15));
    unlisted::waive(&mut rig.line, Waiver::default()).unwrap();
    assert!(rig.line.mark.said.lost_ids_before.is_none() && rig.line.first_in_doubt().is_some());
    unlisted::waive(&mut rig.line, Waiver { unread_slots: true, old_fills: false }).unwrap();
    assert_eq!(rig.submit(request("a", 0)), Err(Code::NotReady), "it may lack a halt");
    rig.line.confirm_brakes().unwrap();
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
}

#[test]
fn a_copy_of_the_folder_undoes_no_halt_and_takes_no_id_that_the_ledger_never_heard_of() {
    for has_standby in [false, true] {
        let mut rig = at_home();
        let backup = rig.snapshot();
        rig.submit(request("a", 0)).unwrap();
        rig.ledger.is_down = true;
        rig.halts();
        rig.hear(Report::Cancelled(ME, Slot(10)));
        assert_eq!(rig.ticket("a").cancel, Some(Cancel::Pending));

        backup.copy_settings(&rig.line.home);
        backup.put_back_records(rig.folder.path());
        let mut rig = rig.crash(9).crash(9);
        (rig.line.has_standby, rig.ledger.is_down) = (has_standby, false);
        rig.hear_last_word(8, true);
        if has_standby {
            assert_eq!(rig.crash(9).submit(request("b", 0)), Ok(true), "a failover needs its owner");
            continue;
        }
        let mut rig = rig.crash(9);
        assert_eq!(rig.submit(request("after:9:b", 0)), Err(Code::DeskHalted));
        rig.line.confirm_brakes().unwrap();
        rig.commit();
        let mut rig = rig.crash(9);
        assert_eq!(
            [request("a", 0), request("after:8:b", 0)].map(|it| rig.submit(it)),
            [Err(Code::NotReady), Ok(true)]
        );
        rig.line.waive_lost_ids();
        rig.commit();
        assert!(rig.crash(9).line.mark.said.lost_ids_before.is_none());
    }
}

/// Until a seal follows the ending, the ledger and the folder are as if the order had never been taken.
#[test]
fn an_order_that_no_slot_has_served_is_told_unfilled_only_once_no_snapshot_would_take_its_id() {
    for is_sealed in [false, true] {
        let mut rig = at_home();
        let snapshot = rig.snapshot();
        rig.submit(request("a", 0)).unwrap();
        rig.ledger.is_down = true;
        rig.sent(10);
        rig.ends(10, the_order(), Outcome::unfilled(Status::Refused));
        assert!(rig.ticket("a").state.is_working() && rig.keeper.working().len() == 1);
        rig.line.uptime += rig.line.span(5);
        rig.commit();
        assert_eq!(rig.ending("a"), (OrderState::Unknown, Some(Reason::Refused), 10, None));
        rig.ledger.is_down = false;
        if is_sealed {
            rig = rig.crash(11);
            assert_eq!(rig.ending("a"), (OrderState::Unfilled, Some(Reason::Refused), 10, None));
        }
        let mut rig = rig.roll_back(&snapshot, 11);
        rig.idles(10..11);
        assert_eq!(rig.submit(request("a", 0)), if is_sealed { Err(Code::NotReady) } else { Ok(true) });
    }
}

#[test]
fn a_cancel_reaches_the_last_of_some_replacements_whose_endings_wait_for_the_ledger() {
    let mut rig = at_home();
    rig.submit(request("a", 9)).unwrap();
    rig.ledger.is_down = true;
    for (old, new) in [("a", "b"), ("b", "c")] {
        let (origin, slot) = (Origin { replaces: Some(old.into()), ..Origin::default() }, rig.ticket(old).try_slot);
        rig.keeper.take(&mut rig.line, rig.now, request(new, 9), origin).unwrap();
        rig.hear(Report::Cancelled(ME, Slot(slot)));
    }
    assert_eq!(rig.keeper.cancel(&mut rig.line, "a", "owner").unwrap().id, "c");
}

#[test]
fn orders_that_have_been_cancelled_leave_the_mark_at_once() {
    let mut rig = at_home();
    rig.ledger.is_down = true;
    for nth in 0..50 {
        let id = nth.to_string();
        rig.submit(request(&id, 600)).unwrap();
        rig.keeper.cancel(&mut rig.line, &id, "owner").unwrap();
        rig.hear(Report::Cancelled(ME, Slot(10)));
    }
    assert_eq!((rig.line.mark.orders.claims.len(), rig.keeper.working().len()), (0, 50));
    rig.ledger.is_down = false;
    rig.commit();
    assert!(rig.keeper.working().is_empty() && withheld(&rig.line).unwrap().is_empty());
}

/// A known issue. Its caller was told `not_saved`.
#[test]
#[should_panic(expected = "it trades")]
fn a_halt_that_the_ledger_has_yet_to_confirm_outlasts_a_snapshot() {
    let mut rig = at_home();
    let snapshot = rig.snapshot();
    rig.ledger.is_down = true;
    rig.halts();
    rig.ledger.is_down = false;
    assert!(rig.roll_back(&snapshot, 9).submit(request("a", 0)).is_err(), "it trades");
}

#[test]
fn a_revoked_tokens_block_ends_at_the_next_start_though_the_records_lack_its_cancel() {
    use super::parents::ParentsSteps;
    for (revoked, ends_work, is_reissued) in
        [("ann", true, false), ("ann", true, true), ("ann", false, false), ("bob", true, false)]
    {
        let mut rig = at_home();
        let grant = Grant { name: revoked.into(), role: Role::Trade, uid: None };
        rig.users().issue(grant.clone()).unwrap();
        let mut block = super::blocks::block(250, Some(100));
        (block.legs[0].limit, block.legs[0].limit_bps) = (Some("101".into()), None);
        rig.work(block).unwrap();
        rig.serve(10..11, 100);
        let users = rig.users();
        if ends_work { users.revoke(revoked) } else { users.revoke_only(revoked) }.unwrap();
        if is_reissued {
            users.issue(grant).unwrap();
        }
        let mut rig = rig.crash(11);
        rig.serve(11..60, 100);
        let expected =
            if revoked == "ann" && ends_work { (ParentState::Stopped, 100) } else { (ParentState::Filled, 250) };
        assert_eq!(rig.progress(), (expected.0, vec![expected.1]), "{revoked}, {ends_work}, {is_reissued}");
    }
}

#[test]
fn a_revocation_can_be_repeated_after_a_restart_and_spares_the_work_of_the_names_next_token() {
    let rig = at_home();
    let file = rig.line.home.join(qm_account::users::TOKENS_FILE);
    // As format 4 wrote it.
    let hash = "0".repeat(64);
    let old = format!("[\n  {{\n    \"name\": \"dana\",\n    \"role\": \"trade\",\n    \"hash\": \"{hash}\"\n  }}\n]");
    fs::write(&file, old).unwrap();
    rig.users().revoke("dana").unwrap();
    rig.users().revoke("dana").unwrap();
    assert!(rig.users().list().is_empty() && rig.users().revoke("dan").is_err());
    rig.add_dana();
    let [ending] = &qm_account::users::Ending::read(&file).unwrap()[..] else { panic!("a name has one") };
    assert!(ending.covers("dana", rig.now) && !ending.covers("dana", Time::now()));
}

/// Its records have read slot 9, and no file `brakes` lies beside them. The venue went on until slot 100.
fn carried_from_format_2(are_latest: bool) -> Rig<Blotter> {
    let mut rig = rig();
    rig.idles(9..10);
    (rig.make, rig.ledger.word.brakes) = (at_home().make, LastWord::FORGOTTEN);
    rig.succeed(qm_protocol::estate::Estate { format: 2, ..qm_account::testing::estate(98, 100) }, are_latest)
}

#[test]
fn a_desk_of_format_2_that_lacks_slots_takes_no_order_until_its_brakes_are_confirmed() {
    for are_latest in [false, true] {
        let mut rig = carried_from_format_2(are_latest);
        rig.idles(100..103);
        assert_eq!(rig.submit(request("after:102:a", 0)), Err(Code::NotReady), "it may lack a halt");
        rig.line.confirm_brakes().unwrap();
        assert_eq!(rig.submit(request("after:102:a", 0)), Ok(true));
    }
}

/// Its own last packets were in slots that it never heard of.
#[test]
fn a_desk_of_format_2_is_held_just_if_the_slots_that_it_lacked_have_a_later_packet() {
    for (status, is_held) in [(Status::Missed, false), (Status::Cover, true)] {
        let packet = |slot, status| {
            let own = serde_json::json!((None::<Order>, None::<Label>, Outcome::unfilled(status)));
            qm_account::testing::missed(slot, "trader", own)
        };
        let slots = [packet(10, Status::Cover), refused(11..90), packet(90, status), refused(91..99)];
        let mut rig = carried_from_format_2(false).take_in(&slots);
        rig.idles(100..103);
        assert_eq!((rig.line.status().held.is_some(), rig.submit(request("a", 0)).is_err()), (is_held, is_held));
    }
}
