//! What a restore, and the reset after it, leave of a maker's brakes.

use super::*;

/// Its file `brakes` lies beside its records, and no backup of those touches it.
fn at_home(own: RuleSet) -> Rig<Quoter> {
    OWN.set(own);
    Rig::new(Account::Maker(ME), |line| {
        line.check_folder(&line.folder.clone()).unwrap();
        Quoter::load(ME, OWN.with_borrow(|own| own.checked(&line.listing)).unwrap(), line).unwrap()
    })
}

impl Rig<Quoter> {
    fn is_reset(&mut self) {
        self.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
    }
}

#[test]
fn the_reset_after_a_restore_leaves_a_used_cap_used() {
    let mut rig = at_home(with("cap = { lots = 300, window_slots = 100 }"));
    let backup = rig.backup();
    rig.report(9, &[], &[]);
    assert!(rig.play(10, 10_000));
    rig.report(10, &[(book(Side::Buy, 0), 290)], &[]);

    let mut rig = rig.restore(&backup, 11);
    rig.report(9, &[], &[]);
    rig.report(10, &[(book(Side::Buy, 0), 290)], &[]);
    assert!(rig.line.mark.stops.halted.is_some());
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
        let mut rig = at_home(with("cap = { lots = 300, window_slots = 100 }"));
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
    let (mut rig, scope) = (at_home(rules("", "")), Scope { symbol: Some("ACME".into()), side: None });
    let backup = rig.backup();
    rig.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, true));
    let mut rig = rig.restore(&backup, 9);
    rig.is_reset();
    assert!(!rig.play(10, 10_000));
    rig.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, false));
    assert!(rig.crash(9).play(10, 10_000));
}

#[test]
fn a_maker_whose_folder_is_a_copy_quotes_nothing_until_its_brakes_are_confirmed() {
    let rig = at_home(rules("", ""));
    let [brakes, copy] = ["brakes", "copy"].map(|name| rig.folder.path().join(name));
    fs::copy(&brakes, &copy).and_then(|_| fs::rename(copy, brakes)).unwrap();
    let mut rig = rig.crash(9);
    rig.is_reset();
    assert!(!rig.play(10, 10_000) && rig.withheld().contains("confirm-brakes"));
    rig.line.confirm_brakes().unwrap();
    assert!(rig.play(11, 10_000));
}

#[test]
fn a_reset_before_the_venue_is_reached_answers_for_the_slots_that_come_after_it() {
    let rig = at_home(rules("", ""));
    let Rig { line, folder, venue, .. } = rig;
    drop(line);
    let mut line = crate::line::Line::open(&venue, Account::Maker(ME), &folder.path().join("records")).unwrap();
    let mut keeper = Quoter::load(ME, BTreeMap::new(), &mut line).unwrap();
    keeper.reset(&mut line, Time(0), &Reset::Halts).unwrap();
    let mut settled = crate::testing::result(10, Time(0));
    let (prices, report, statement) = (Vec::new(), qm_market::Report { lines: vec![], short: vec![] }, Word::new(0));
    settled.makers.push(MakerOutcome { maker: ME, quotes: None, edition: Some(77), prices, report, statement });
    line.take_in(&mut keeper, Time(0), &Report::Settled(settled.into()));
    assert_eq!(line.mark.stops.halted, None);
}

#[test]
fn a_reset_before_the_earlier_slots_are_read_leaves_a_used_cap_used() {
    let mut rig = at_home(with("cap = { lots = 300, window_slots = 100 }"));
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
fn restored_records_hold_a_maker_just_if_a_standby_has_run_since() {
    for has_standby in [false, true] {
        let mut rig = at_home(rules("", ""));
        let backup = rig.backup();
        rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
        let own = rig.edition();
        let mut rig = rig.restore(&backup, 14);
        rig.report_random(9, Some(own));
        rig.report_random(10, Some(if has_standby { own ^ (1 << 20) } else { own }));
        assert_eq!(rig.line.status().held.is_some(), has_standby);
    }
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

#[test]
fn the_reset_after_the_latest_backup_is_copied_over_its_folder_leaves_a_used_cap_used() {
    for is_copied in [true, false] {
        let mut rig = at_home(with("cap = { lots = 300, window_slots = 100 }"));
        rig.report(9, &[], &[]);
        assert!(rig.play(10, 10_000));
        rig.report(10, &[(book(Side::Buy, 0), 290)], &[]);
        if is_copied {
            fs::File::open(rig.anchor()).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        let mut rig = rig.crash(11);
        rig.report_absent(11);
        rig.is_reset();
        assert!(!rig.play(12, 10_000) && rig.withheld().contains("cap.lots"), "{}", rig.withheld());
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

fn files(rig: &Rig<Quoter>) -> Vec<PathBuf> {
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
fn the_very_latest_backup_halts_a_maker_if_it_takes_the_place_of_the_records() {
    let rig = apart().crash(9);
    assert_eq!(rig.line.mark.stops.halted, None);
    for file in files(&rig) {
        let copy = file.with_added_extension("copy");
        fs::copy(&file, &copy).and_then(|_| fs::rename(copy, file)).unwrap();
    }
    let mut rig = rig.crash(9);
    assert!(rig.line.mark.stops.halted.is_some());
    rig.is_reset();
    assert_eq!(rig.crash(9).line.mark.stops.halted, None);
}

#[test]
fn the_anchor_of_format_2_leaves_the_records_folder_and_halts_nothing() {
    let mut rig = apart();
    rig.call(|quoter, line, now| quoter.stream(line, now, &rules("", "")));
    let old = rig.folder.path().join(rig.anchor().file_name().unwrap());
    fs::rename(rig.anchor(), &old).unwrap();
    let rig = rig.crash(9).crash(9);
    assert_eq!((rig.line.mark.stops.halted.clone(), old.exists()), (None, false));
}

#[test]
fn a_snapshot_that_lacks_a_pull_is_held_though_it_is_reset_and_restarted_before_it_has_read_that() {
    let (mut rig, scope) = (at_home(rules("", "")), Scope { symbol: Some("ACME".into()), side: None });
    for is_pulled in [true, false] {
        rig.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, is_pulled));
    }
    let ([brakes, kept], snapshot) = (["brakes", "kept"].map(|name| rig.folder.path().join(name)), rig.snapshot());
    fs::hard_link(&brakes, &kept).unwrap();
    let before = rig.edition();
    rig.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, true));
    let after = rig.edition();
    fs::rename(kept, brakes).unwrap();

    let mut rig = rig.roll_back(&snapshot, 14);
    rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
    rig.is_reset();
    let mut rig = rig.crash(15);
    rig.report_random(9, Some(before));
    assert_eq!(rig.line.status().held, None);
    rig.report_random(10, Some(after));
    assert!(rig.line.status().held.is_some());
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
fn a_maker_that_is_restored_from_its_latest_backup_is_not_held_for_its_own_packets_after_the_reset() {
    let rig = apart();
    for file in files(&rig) {
        let copy = file.with_added_extension("copy");
        fs::copy(&file, &copy).and_then(|_| fs::rename(copy, file)).unwrap();
    }
    let mut rig = rig.crash(9);
    assert!(rig.line.mark.stops.halted.is_some());
    rig.is_reset();
    rig.sent(10);
    (9..11).for_each(|slot| rig.report(slot, &[], &[]));
    assert_eq!(rig.line.status().held, None);
}

#[test]
fn a_pull_shows_though_the_maker_is_halted_for_a_restore_already() {
    let mut rig = at_home(rules("", ""));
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
    let mut rig = at_home(with("cap = { lots = 300, window_slots = 100 }"));
    rig.report(9, &[], &[]);
    rig.play(10, 10_000);
    rig.report(10, &[(book(Side::Buy, 0), 290)], &[]);
    let backup = rig.backup();
    let mut rig = rig.restore(&backup, 11);
    rig.report_absent(11);
    rig.is_reset();
    assert!(!rig.play(12, 10_000), "it has a new window");
}
