//! What a restore, and the reset after it, leave of a maker's brakes.

use super::*;

#[easy_ext::ext(RestoresSteps)]
impl Rig<Quoter> {
    fn is_reset(&mut self) {
        self.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
    }
}

#[test]
fn the_reset_after_a_restore_leaves_a_used_cap_used() {
    let mut rig = rig(with("cap = { lots = 300, window_slots = 100 }"));
    let backup = rig.backup();
    rig.report(9, &[], &[]);
    assert!(rig.play(10, 10_000));
    rig.report(10, &[(book(Side::Buy, 0), 290)], &[]);

    let mut rig = rig.restore(&backup, 11);
    rig.report(9, &[], &[]);
    rig.report(10, &[(book(Side::Buy, 0), 290)], &[]);
    rig.is_reset();
    assert!(!rig.play(12, 10_000) && rig.withheld().contains("cap.lots"), "{}", rig.withheld());
    rig.is_reset();
    assert!(!rig.play(13, 10_000));
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Cap("ACME".into())));
    assert!(rig.play(14, 10_000));
}

#[test]
fn the_reset_after_a_pull_leaves_a_cap_as_full_as_it_was() {
    for (lots, has_room) in [(100, true), (290, false)] {
        let mut rig = rig(with("cap = { lots = 300, window_slots = 100 }"));
        rig.report(9, &[], &[]);
        assert!(rig.play(10, 10_000));
        rig.report(10, &[(book(Side::Buy, 0), lots)], &[]);
        rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
        rig.is_reset();
        assert_eq!(rig.play(11, 10_000), has_room);
        let offered: u32 = rig.packet(11).iter().map(|quote| 100 * u32::from(quote.fills)).sum();
        assert!(lots + offered <= 300, "{offered} more lots are on offer");
    }
}

#[test]
fn a_pull_by_name_outlasts_a_restore_and_its_reset() {
    let (mut rig, scope) = (rig(rules("", "")), Scope { symbol: Some("ACME".into()), side: None });
    let backup = rig.backup();
    rig.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, true));
    let mut rig = rig.restore(&backup, 9);
    rig.is_reset();
    assert!(!rig.play(10, 10_000));
    rig.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, false));
    assert!(rig.crash(9).play(10, 10_000));
}

#[test]
fn a_reset_before_the_earlier_slots_are_read_leaves_a_used_cap_used() {
    let mut rig = rig(with("cap = { lots = 300, window_slots = 100 }"));
    rig.report(9, &[], &[]);
    assert!(rig.play(10, 10_000));
    rig.report(10, &[(book(Side::Buy, 0), 290)], &[]);
    let backup = rig.backup();
    let mut rig = rig.restore(&backup, 14);
    rig.is_reset();
    (11..15).for_each(|slot| rig.report_absent(slot));
    assert!(!rig.play(15, 10_000) && rig.withheld().contains("cap.lots"), "{}", rig.withheld());
}

#[test]
fn restored_records_hold_a_maker_just_if_a_standby_has_had_a_brake_since() {
    for has_brake in [false, true] {
        let mut rig = rig(rules("", ""));
        let (backup, copy, mut standby) = (rig.backup(), rig.snapshot(), super::rig(rules("", "")));
        standby.ledger = rig.ledger;
        let mut standby = standby.roll_back(&copy, 10);
        if has_brake {
            standby.pulls();
        }
        rig.ledger = standby.ledger;
        assert_eq!(rig.restore(&backup, 14).line.status().held.is_some(), has_brake);
    }
}

#[test]
fn a_maker_that_a_standby_has_replaced_empties_its_next_packet_and_leaves() {
    let (mut first, mut standby) = (rig(rules("", "")), rig(rules("", "")));
    standby.ledger = first.ledger;
    let mut standby = standby.roll_back(&first.snapshot(), 9);
    first.announce(10, 10_000, 2);
    first.ledger = standby.ledger;
    first.hear_last_word(9, false);
    assert!(first.has_left && first.packet(10).iter().all(|quote| quote.fills == 0));
    standby.hear_last_word(9, true);
    assert!(standby.play(10, 10_000));
}

#[test]
fn a_maker_with_a_cap_quotes_again_by_itself_once_an_archive_has_shown_that_it_missed_no_fill() {
    for is_restarted in [true, false] {
        let mut rig = rig(with("cap = { window_slots = 10, lots = 100000 }"));
        if is_restarted {
            rig = rig.crash(20);
        }
        rig.hear(Report::Missing(Slot(9)..Slot(20)));
        rig.sent(20);
        rig.report(20, &[], &[]);
        assert!(!rig.play(21, 10_000) && rig.withheld().contains("archives"), "{}", rig.withheld());
        (9..20).for_each(|slot| rig.report_absent(slot));
        assert!(rig.play(22, 10_000), "{}", rig.withheld());
    }
}

/// Its folder is not that of its records.
fn apart() -> Rig<Quoter> {
    Rig::new(Account::Maker(ME), |line| {
        let home = line.folder.join("home");
        fs::create_dir_all(&home).and_then(|()| line.check_folder(&home)).unwrap();
        Quoter::load(ME, BTreeMap::new(), line).unwrap()
    })
}

fn files(rig: &Rig<Quoter>) -> Vec<std::path::PathBuf> {
    let all = fs::read_dir(rig.folder.path()).unwrap().map(|entry| entry.unwrap().path());
    all.filter(|path| path.is_file()).collect()
}

#[test]
fn no_file_that_a_copy_of_the_records_has_listed_is_gone_after_a_streamed_rule_or_a_pull() {
    let mut rig = apart();
    let listed = files(&rig);
    rig.call(|quoter, line, now| quoter.stream(line, now, &rules("", "")));
    rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
    assert!(listed.iter().all(|file| file.exists()), "{listed:?}");
}

#[test]
fn a_snapshot_that_lacks_a_pull_is_held_though_it_is_reset_and_restarted_before_it_has_read_that() {
    let (mut rig, scope) = (rig(rules("", "")), Scope { symbol: Some("ACME".into()), side: None });
    for is_pulled in [true, false] {
        rig.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, is_pulled));
    }
    let snapshot = rig.snapshot();
    rig.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, true));
    rig.ledger.is_down = true;
    let mut rig = rig.roll_back(&snapshot, 14);
    rig.pulls();
    rig.is_reset();
    rig.ledger.is_down = false;
    assert!(rig.crash(15).line.status().held.is_some());
}

#[test]
fn a_maker_on_a_dead_link_calls_its_fills_whole_only_once_it_has_read_those_slots() {
    let mut rig = rig(with(""));
    rig.settle(9, |_| {});
    assert!(rig.line.check_history(false).is_ok());
    rig.send_on_a_dead_link(10..17);
    assert!(rig.line.check_history(false).is_err());
    (10..17).for_each(|slot| rig.settle(slot, |_| {}));
    assert!(rig.line.check_history(false).is_ok());
}

#[test]
fn a_maker_that_is_restored_from_its_latest_backup_quotes_by_itself() {
    let mut rig = rig(rules("", ""));
    rig.call(|quoter, line, now| quoter.stream(line, now, &RuleSet { life_slots: 1, ..rules("", "") }));
    let snapshot = rig.snapshot();
    let mut rig = rig.roll_back(&snapshot, 11);
    (9..12).for_each(|slot| rig.report(slot, &[], &[]));
    assert!(rig.play(12, 10_000), "{}", rig.withheld());
}

#[test]
fn a_pull_shows_though_the_maker_is_halted_for_a_restore_already() {
    let mut rig = rig(rules("", ""));
    let backup = rig.backup();
    rig.call(|quoter, line, now| quoter.stream(line, now, &rules("", "")));
    let mut rig = rig.restore(&backup, 9);
    for _ in 0..2 {
        rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
        let why = rig.keeper.view(&rig.line).halted.unwrap();
        assert!(why.starts_with("the quotes were pulled, and its records may not be its latest"), "{why}");
    }
}

/// Such a copy leaves the files as a plain restart finds them.
#[test]
fn the_reset_after_a_copy_that_leaves_no_trace_leaves_a_used_cap_used() {
    let mut rig = rig(with("cap = { lots = 300, window_slots = 100 }"));
    rig.report(9, &[], &[]);
    rig.play(10, 10_000);
    rig.report(10, &[(book(Side::Buy, 0), 290)], &[]);
    let backup = rig.backup();
    let mut rig = rig.restore(&backup, 11);
    rig.report_absent(11);
    rig.is_reset();
    assert!(!rig.play(12, 10_000), "it has a new window");
}

#[test]
fn a_maker_whose_folder_is_a_copy_quotes_nothing_until_its_brakes_are_confirmed() {
    for how in ["in its place", "over it, after a start", "over it, after a pull that the ledger lacks"] {
        let mut rig = rig(rules("", ""));
        let (file, backup) = (rig.line.home.join("brakes"), rig.snapshot());
        let bytes = fs::read(&file).unwrap();
        rig.ledger.is_down = true;
        match how {
            "in its place" => fs::rename(&file, file.with_added_extension("old")).unwrap(),
            "over it, after a start" => rig = rig.crash(9),
            _ => rig.call(|quoter, line, now| Ok(quoter.pull(line, now))),
        }
        fs::write(file, bytes).unwrap();
        backup.put_back_records(rig.folder.path());
        // Its first life ends before it has reached the venue.
        let mut rig = rig.crash(9);
        rig.ledger.is_down = false;
        let mut rig = rig.crash(9).crash(9);
        rig.is_reset();
        assert!(!rig.play(10, 10_000) && rig.withheld().contains("confirm-brakes"), "{how}");
        rig.line.confirm_brakes().unwrap();
        assert!(rig.play(11, 10_000) && rig.crash(11).line.status().held.is_none(), "{how}");
    }
}

/// One that starts on a copy of another's folder.
fn standby(is_declared: bool) -> Rig<Quoter> {
    let (first, mut standby) = (rig(rules("", "")), rig(rules("", "")));
    first.snapshot().copy_settings(&standby.line.home);
    (standby.ledger, standby.ledger.is_down) = (first.ledger, true);
    let mut standby = standby.restore(&first.backup(), 9);
    (standby.line.has_standby, standby.ledger.is_down) = (is_declared, false);
    standby.hear_last_word(8, true);
    standby
}

#[test]
fn neither_a_restart_nor_a_declared_failover_holds_a_maker() {
    assert!(rig(rules("", "")).crash(9).crash(9).play(10, 10_000));
    for is_declared in [true, false] {
        assert_eq!(standby(is_declared).play(10, 10_000), is_declared);
    }
}

/// A known issue. Nothing tells the first from a crash, or the second from a failover.
#[test]
#[should_panic(expected = "they quote: [true, true]")]
fn a_maker_that_lacks_no_confirmed_brake_is_held_after_a_snapshot_or_a_restore_beside_a_declared_standby() {
    let first = rig(rules("", ""));
    let snapshot = first.snapshot();
    let quote = [first.crash(9).roll_back(&snapshot, 9), standby(true)].map(|mut rig| rig.play(10, 10_000));
    assert!(quote == [false; 2], "they quote: {quote:?}");
}
