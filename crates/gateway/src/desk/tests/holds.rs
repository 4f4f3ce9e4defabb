//! A folder that may lack a brake.

use std::fs;
use std::path::Path;

use super::succession::refused;
use super::*;
use crate::{Grant, Role, Users};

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

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

impl Rig<Blotter> {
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

    fn cover_edition(&self) -> u16 {
        let named = |command: &Command| if let Command::CoverEdition(it) = command { Some(*it) } else { None };
        self.commands.iter().rev().find_map(named).unwrap()
    }

    fn shows(&mut self, slot: u64, edition: u16) {
        let outcome = Outcome::unfilled(Status::Cover);
        self.settle(slot, |it| {
            it.traders.push(TraderOutcome {
                trader: ME,
                order: None,
                label: None,
                outcome,
                receipts: 7,
                statement: None,
            });
            it.cover_editions.push(edition);
        });
    }
}

#[test]
fn a_backup_of_the_whole_folder_or_a_new_folder_takes_no_order_and_no_named_token_until_the_owners_word() {
    for how in ["over it", "in its place", "a new one", "damaged"] {
        let mut rig = at_home();
        let [home, backup, old] = ["home", "backup", "old"].map(|name| rig.folder.path().join(name));
        let token = rig.users().issue(Grant { name: "dana".into(), role: Role::Trade, uid: None }).unwrap().token;
        let records = rig.backup();
        copy(&home, &backup);
        // It keeps its inode from being used again within one tick of the file system's clock.
        let _open = fs::File::open(home.join("brakes")).unwrap();
        rig.users().revoke("dana").unwrap();
        rig.halts();
        if how != "over it" {
            fs::rename(&home, old).unwrap();
        }
        copy(&backup, &home);
        match how {
            "a new one" => fs::remove_file(home.join("brakes")).unwrap(),
            "damaged" => fs::write(home.join("brakes"), "").unwrap(),
            _ => {}
        }

        let mut rig = rig.restore(&records, 9).crash(9);
        let dana = rig.users().identify(&token, &[]).unwrap();
        assert_eq!(rig.submit(request("a", 0)), Err(Code::DeskHalted), "{how}");
        assert_eq!(rig.users().check(&dana).unwrap_err().code, Code::NotReady, "{how}");
        assert!(rig.users().check(&crate::User::owner()).is_ok() && !rig.line.status().ready);
        rig.line.confirm_brakes().unwrap();
        let mut rig = rig.crash(9);
        assert!(rig.users().check(&dana).is_ok());
        let has_its_halt = how == "over it";
        assert_eq!(rig.submit(request("a", 0)), if has_its_halt { Err(Code::DeskHalted) } else { Ok(true) });
    }
}

#[test]
fn a_snapshot_from_before_a_halt_is_found_out_by_one_packet_of_cover() {
    let mut rig = at_home();
    let [brakes, halted, kept] = ["home/brakes", "home/halted", "kept"].map(|name| rig.folder.path().join(name));
    let (records, before) = (rig.backup(), rig.cover_edition());
    fs::hard_link(&brakes, &kept).unwrap();
    rig.halts();
    let after = rig.cover_edition();
    fs::rename(kept, brakes).and_then(|()| fs::remove_file(halted)).unwrap();

    // Its first starts are cut short.
    let mut rig = rig.restore(&records, 11).crash(11).crash(11);
    rig.shows(9, before);
    assert_eq!(rig.line.status().held, None);
    rig.shows(10, after);
    let mut rig = rig.crash(11);
    assert_eq!(rig.submit(request("a", 0)), Err(Code::DeskHalted));
    rig.line.confirm_brakes().unwrap();
    rig.shows(10, after);
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
}

#[test]
fn a_return_from_a_standby_is_held_however_many_editions_the_first_folder_has_had_since_the_copy() {
    let (mut first, standby) = (at_home(), at_home());
    copy(&first.folder.path().join("home"), &standby.folder.path().join("home"));
    for _ in 0..6 {
        first = first.crash(9);
    }
    let mut standby = standby.crash(10);
    standby.line.confirm_brakes().unwrap();
    standby.commit();
    let confirmed = standby.cover_edition();
    standby.halts();

    let mut first = first.crash(12);
    first.shows(10, confirmed);
    first.shows(11, standby.cover_edition());
    assert_eq!(first.submit(request("a", 0)), Err(Code::DeskHalted));
}

#[test]
fn a_hold_that_begins_late_calls_back_the_working_orders() {
    let mut rig = at_home();
    rig.idles(9..10);
    rig.submit(request("a", 30)).unwrap();
    rig.recover(3, |settled| settled.cover_editions.push(0));
    assert!(rig.commands.iter().any(|command| matches!(command, Command::Cancel { .. })));
    rig.sent(10);
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    assert_eq!(rig.slots_ordered(), [10]);
}

#[test]
fn a_backup_of_the_records_alone_needs_no_word() {
    let mut rig = at_home();
    let records = rig.backup();
    rig.halts();
    rig.keeper.unhalt(&mut rig.line).unwrap();
    let edition = rig.cover_edition();
    let mut rig = rig.restore(&records, 11);
    rig.shows(9, 0);
    rig.shows(10, edition);
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
}

#[test]
fn a_folder_with_no_such_file_holds_only_if_its_key_has_run_beyond_its_records() {
    let mut new = at_home();
    new.line.mark.doubts.insert(Slot(0)..Slot(9));
    new.commit();
    let mut new = new.crash(12);
    new.shows(3, 0);
    assert!(new.line.status().held.is_some());

    let of_format_2 = rig().backup();
    let rig = at_home();
    fs::remove_file(rig.folder.path().join("home/brakes")).unwrap();
    let mut rig = rig.restore(&of_format_2, 99);
    (9..12).for_each(|slot| rig.shows(slot, 0));
    assert_eq!(rig.line.status().held, None);
    (12..40).for_each(|slot| rig.shows(slot, 0));
    assert!(rig.line.status().held.is_some());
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
fn a_desk_that_lacks_slots_which_may_show_a_halt_takes_no_dated_id_until_it_has_them_or_its_owners_word() {
    for (is_restarted, has_word) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut rig = if is_restarted { at_home().crash(20) } else { at_home() };
        rig.sent(21);
        rig.hear(Report::Missing(Slot(9)..Slot(18)));
        rig.idles(18..21);
        assert_eq!(rig.submit(request("after:20:a", 0)), Err(Code::NotReady));
        if has_word {
            rig.line.confirm_brakes().unwrap();
            assert_eq!(rig.submit(request("undated", 0)), Err(Code::NotReady));
        } else {
            (9..18).for_each(|slot| rig.recover(slot, |_| {}));
        }
        assert_eq!(rig.submit(request("after:20:a", 0)), Ok(true));
    }
}

#[test]
fn a_standby_that_ran_at_a_predecessor_holds_the_desk_at_the_successor() {
    for has_standby in [false, true] {
        let rig = at_home();
        let named = if has_standby { rig.cover_edition() % 100 + 1 } else { rig.cover_edition() };
        let missed = crate::testing::missed(10, "cover_edition", named.into());
        let rig =
            rig.succeed(crate::testing::estate(12, 15), false).take_in(&[refused(9..10), missed, refused(11..13)]);
        assert_eq!(rig.line.status().held.is_some(), has_standby);
    }
}

#[test]
fn a_halt_is_called_kept_only_once_a_result_has_held_cover_from_after_it() {
    let mut rig = at_home();
    rig.hear(Report::CoverEdition(rig.cover_edition()));
    assert!(rig.line.status().brakes_kept);
    let before = rig.cover_edition();
    rig.halts();
    // The numbers are drawn, and one in 32,767 is the last again.
    assert_eq!(rig.line.status().brakes_kept, rig.cover_edition() == before);
    rig.hear(Report::CoverEdition(rig.cover_edition()));
    assert!(rig.line.status().brakes_kept);
}

#[test]
fn a_desk_that_was_only_paused_while_its_standby_ran_is_held() {
    let mut rig = at_home();
    let own = rig.cover_edition();
    rig.shows(20, own);
    assert_eq!(rig.line.status().held, None);
    rig.shows(21, own % 100 + 1);
    assert!(rig.line.status().held.is_some());
}

/// M15, a known issue. No result holds a packet from after the halt, so nothing tells this from a crash just before it.
#[test]
#[should_panic(expected = "it trades again")]
fn a_halt_that_no_result_shows_outlasts_a_snapshot_of_the_file_system() {
    let mut rig = at_home();
    let [brakes, halted, kept] = ["home/brakes", "home/halted", "kept"].map(|name| rig.folder.path().join(name));
    let records = rig.backup();
    fs::hard_link(&brakes, &kept).unwrap();
    rig.halts();
    fs::rename(kept, brakes).and_then(|()| fs::remove_file(halted)).unwrap();
    assert!(rig.restore(&records, 9).submit(request("a", 0)).is_err(), "it trades again");
}

/// KN2, a known issue. The order never left the machine, so only the records knew of it.
#[test]
#[should_panic(expected = "it is taken as new")]
fn an_order_that_was_taken_and_cancelled_after_the_backup_stays_cancelled() {
    let mut rig = at_home();
    let records = rig.backup();
    rig.submit(request("a", 0)).unwrap();
    rig.keeper.cancel(&mut rig.line, "a", "owner").unwrap();
    rig.commit();
    assert!(rig.restore(&records, 9).submit(request("a", 0)) != Ok(true), "it is taken as new");
}

/// KN2, a known issue. Otherwise no named token could read or brake after any start, until the venue had been reached.
#[test]
#[should_panic(expected = "it is let in")]
fn a_token_that_a_snapshot_brought_back_cannot_read_before_the_slots_have_come() {
    let rig = at_home();
    let [brakes, tokens, kept] = ["home/brakes", "home/tokens.json", "kept"].map(|name| rig.folder.path().join(name));
    let token = rig.users().issue(Grant { name: "dana".into(), role: Role::Read, uid: None }).unwrap().token;
    let (records, as_they_were) = (rig.backup(), fs::read(&tokens).unwrap());
    fs::hard_link(&brakes, &kept).unwrap();
    rig.users().revoke("dana").unwrap();
    fs::rename(kept, brakes).and_then(|()| fs::write(tokens, as_they_were)).unwrap();
    let rig = rig.restore(&records, 20);
    assert!(rig.users().check(&rig.users().identify(&token, &[]).unwrap()).is_err(), "it is let in");
}

#[test]
fn a_desk_that_lacks_a_predecessors_slots_takes_no_order_as_they_may_show_a_halt() {
    let mut rig = at_home().succeed(crate::testing::estate(12, 15), false);
    rig.idles(15..18);
    assert!(rig.submit(request("after:17:a", 0)).is_err(), "it trades");
    assert!(rig.line.status().held.unwrap().contains("confirm-brakes"));
    rig.line.confirm_brakes().unwrap();
    assert_eq!(rig.submit(request("after:17:a", 0)), Ok(true));
}

#[test]
fn a_desk_that_had_read_all_its_predecessors_results_trades_by_itself() {
    let mut rig = at_home();
    rig.idles(9..13);
    assert_eq!(rig.succeed(crate::testing::estate(12, 15), false).submit(request("a", 0)), Ok(true));
}

#[test]
fn a_flipped_bit_anywhere_in_the_file_of_brakes_has_the_daemon_hold() {
    let mut rig = at_home();
    rig.halts();
    let home = rig.folder.path().join("home");
    let (file, kept) = (home.join("brakes"), home.join("kept"));
    let whole = fs::read(&file).unwrap();
    // Each start replaces the file, and one with another inode would be taken for a copy.
    fs::hard_link(&file, &kept).unwrap();
    let mut holds = |bytes: &[u8]| {
        fs::write(&kept, bytes)
            .and_then(|()| fs::remove_file(&file))
            .and_then(|()| fs::hard_link(&kept, &file))
            .unwrap();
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

/// KN2, a known issue. Its owner's word that the records lack no order is taken for the brakes too.
#[test]
#[should_panic(expected = "it trades")]
fn a_desk_that_is_carried_over_as_the_latest_takes_no_order_as_unread_slots_may_show_a_halt() {
    let mut rig = at_home().succeed(crate::testing::estate(12, 15), true);
    assert!(rig.submit(request("a", 0)).is_err(), "it trades");
}
