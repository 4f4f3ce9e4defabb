//! The custodian's commands overlap and are cut short, and the venue dies with a withdrawal unpaid.

use std::fs;
use std::process::Command;

use crate::site::Site;

const BALANCES: &str = "last-resort balances custodian node0.share node3.share node6.share";
const DEPOSIT: &str = "deposit bob.json 1000.00 cash --reference";
const LEDGER: &str = "--ledger validator1/data --ledger validator2/data --ledger validator3/data";
const SUM: &str = "owed 0.00 + vouchers 60100.00 + paid 0.00";
const UNPAID: &str = "custodian custodian withdraw alice.json 60000.00 cash --consent alice.consent";

#[test]
fn all_that_was_credited_is_in_a_balance_or_owed_or_paid() {
    let mut site = Site::founded();
    copy(&site, "custodian", "branch");
    site.open();
    let deposits = equal_deposits_are_never_one(&mut site);

    site.stop("validator0");
    copy(&site, "validator0/data", "old");
    site.start_unit("validator", "validator0");
    site.write("alice.consent", &site.ok("consent alice withdraw 60000.00 cash"));
    site.ok(&format!("{UNPAID} --no-wait"));
    site.write("bob.consent", &site.ok("consent bob withdraw 60000.00 cash"));
    let uncovered = "custodian custodian withdraw bob.json 60000.00 cash --consent bob.consent --no-wait";
    site.ok(uncovered);
    a_deposit_from_a_copy_of_the_key_holds_payments_until_it_is_accepted(&site, deposits);
    every_command_for_one_withdrawal_prints_one_voucher(&mut site);
    site.refuses(uncovered, "NOT COVERED");
    a_validator_with_no_room_for_history_says_so(&mut site);

    stop_once_the_archive_has_all_that_was_seen(&mut site);
    a_ledger_that_is_too_old_is_refused(&site);
    let archive_alone = "--ledger archive --no-other-copy";
    assert!(wind_up(&site, archive_alone, &format!("{BALANCES} --no-other-share")).contains(SUM));
    site.refuses(&format!("{BALANCES} {archive_alone}"), "the shares of 5 operators");
    let said = wind_up(&site, LEDGER, BALANCES);
    let fates = [
        ["60000.00 cash from trader 0: VOUCHER", "and was not printed here"],
        ["100.00 cash from trader 1: VOUCHER", "and was printed here. Its payee is \"DE89-3704\""],
        ["60000.00 cash from trader 1", "NOT COVERED"],
    ];
    for fate in fates {
        assert!(said.lines().any(|line| fate.iter().all(|words| line.contains(words))), "{said}");
    }
    assert!(said.contains(&format!("deposits {deposits}000.00 = ")) && said.contains(SUM));

    let mut unheard = Command::new(site.path("quillmark"));
    unheard.args(BALANCES.split(' ').chain(LEDGER.split(' '))).current_dir(site.path(""));
    let status = unheard.stderr(fs::File::create("/dev/full").unwrap()).output().unwrap().status;
    assert!(!status.success(), "the list of what is owed is lost");

    assert!(site.ok(&format!("custodian custodian transfers {LEDGER}")).contains("has not been printed here"));
    site.refuses(&format!("custodian custodian {DEPOSIT} late {LEDGER}"), "nothing was sent");
    site.refuses(&format!("{UNPAID} {LEDGER}"), "LEDGER STALLED");
    assert!(site.read("out").is_empty() && wind_up(&site, LEDGER, BALANCES).contains(SUM));

    // With the books lost, the same is owed, once a person has answered for the deposits.
    fs::remove_file(site.path("custodian/books.jsonl")).unwrap();
    site.refuses(&format!("{BALANCES} {LEDGER}"), "UNKNOWN DEPOSIT: pay nothing");
    assert!(!site.read("errors").contains("OWED"));
    site.ok(&format!("custodian custodian accept 0-{} --by dana --reason banked {LEDGER}", deposits - 1));
    assert!(wind_up(&site, LEDGER, BALANCES).contains(SUM));
}

#[test]
fn a_voucher_is_printed_though_the_books_cannot_be_written() {
    let mut site = Site::founded();
    site.open();
    site.write("alice.consent", &site.ok("consent alice withdraw 60000.00 cash"));
    site.ok(&format!("{UNPAID} --no-wait"));

    let (_, unread) = std::io::pipe().unwrap();
    let mut command = Command::new(site.path("quillmark"));
    assert!(!command.args(UNPAID.split(' ')).current_dir(site.path("")).stdout(unread).status().unwrap().success());
    assert!(site.ok("custodian custodian transfers").contains("has not been printed here"));

    // Zeros are passed over. They make the books longer than this command may write any file.
    fs::File::options().write(true).open(site.path("custodian/books.jsonl")).unwrap().set_len(64 << 20).unwrap();
    let line = format!("trap '' XFSZ; ulimit -f 32768; exec ./quillmark {UNPAID}");
    let done = Command::new("sh").args(["-c", &line]).current_dir(site.path("")).output().unwrap();
    let [voucher, said] = [done.stdout, done.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(done.status.success() && said.contains("cannot write"), "{said}");
    assert_eq!(site.ok(UNPAID), voucher);
}

/// Gives how many were credited.
fn equal_deposits_are_never_one(site: &mut Site) -> usize {
    let credited = |site: &Site| site.ok("custodian custodian transfers").matches("credited in slot").count();
    deposit_at_once(site, &[("custodian", "a"), ("custodian", "b"), ("custodian", "c"), ("branch", "d")]);
    assert_eq!(credited(site), 4);
    deposit_at_once(site, &[("custodian", "e"), ("custodian", "e"), ("branch", "e"), ("branch", "a")]);
    assert_eq!(credited(site), 5, "a reference is credited once, from whichever folder");
    assert!(!site.ok(&format!("custodian custodian {DEPOSIT} a")).contains("Credited"));

    let (_, closed) = std::io::pipe().unwrap();
    let mut unheard = Command::new(site.path("quillmark"));
    unheard.args(format!("custodian custodian {DEPOSIT} f").split(' ')).current_dir(site.path("")).stdout(closed);
    assert!(unheard.status().unwrap().success(), "it is credited, though nobody reads that");
    6
}

/// Each gives a reference from a folder, and all must succeed.
fn deposit_at_once(site: &mut Site, deposits: &[(&str, &str)]) {
    let clerk = |nth| format!("clerk{nth}-{}", deposits[0].1);
    for (nth, (folder, reference)) in deposits.iter().enumerate() {
        site.start(&clerk(nth), &format!("custodian {folder} {DEPOSIT} {reference}"));
    }
    for nth in 0..deposits.len() {
        let (succeeded, said) = site.finish(&clerk(nth));
        assert!(succeeded && said.contains("redited in slot"), "{said}");
    }
}

/// Some of the first instructions are deposits that the branch gave.
fn a_deposit_from_a_copy_of_the_key_holds_payments_until_it_is_accepted(site: &Site, deposits: usize) {
    site.refuses(UNPAID, "UNKNOWN DEPOSIT: pay nothing");
    assert!(site.read("out").is_empty());
    let listed = site.ok("custodian custodian transfers");
    assert!(listed.contains("UNKNOWN DEPOSIT") && listed.contains("from trader 0: HELD"), "{listed}");
    site.until("the auditor's alarm", || site.gauge("auditor", "unknown_deposit") == 1);
    site.refuses("audit show custodian/audit", "UNKNOWN DEPOSIT");

    let accept = |last| format!("custodian custodian accept 0-{last} --by dana --reason banked");
    site.refuses(&accept(1000), "no instruction 1000 yet");
    assert!(site.ok(&accept(deposits - 1)).contains("No unknown deposit is left"));
    site.until("the auditor's alarm to end", || site.gauge("auditor", "unknown_deposit") == 0);
}

fn stop_once_the_archive_has_all_that_was_seen(site: &mut Site) {
    let is_keeper = |name: &String| name == "archive" || name.starts_with("validator");
    site.names().iter().filter(|name| !is_keeper(name)).for_each(|name| site.stop(name));
    let height = site.status()["height"].as_u64().unwrap();
    site.until("the archive to store that block", || site.gauge("archive", "height") >= height);
    site.names().iter().for_each(|name| site.stop(name));
}

fn every_command_for_one_withdrawal_prints_one_voucher(site: &mut Site) {
    site.write("consent", &site.ok("consent bob withdraw 100.00 cash --to DE89-3704"));
    site.write("rival", &site.ok("consent bob withdraw 100.00 cash --to GB29-6016"));
    site.write("brief", &site.ok("consent alice withdraw 1.00 cash --valid-for 1s"));
    site.ok("custodian custodian floor 2");
    copy(site, "custodian/books.jsonl", "backup.jsonl");
    let (clerks, pay) = (["payer0", "payer1"], "custodian custodian withdraw bob.json 100.00 cash --consent consent");
    site.refuses(&format!("{pay} --archive arhcive"), "there is no folder arhcive");
    clerks.iter().for_each(|clerk| site.start(clerk, pay));
    let said = clerks.map(|clerk| site.finish(clerk).1);
    let voucher = site.ok(pay);
    assert!(said.iter().all(|it| it.contains(&voucher) && !it.contains("Pay instruction")), "{said:?}");
    site.refuses(&pay.replace("--consent consent", "--consent rival"), "number for other terms");
    site.refuses("custodian custodian withdraw alice.json 1.00 cash --consent brief", "has expired");

    // So does a command that has a backup of the books, from before the withdrawal.
    copy(site, "custodian/books.jsonl", "latest.jsonl");
    copy(site, "backup.jsonl", "custodian/books.jsonl");
    assert_eq!(site.ok(pay), voucher);
    copy(site, "latest.jsonl", "custodian/books.jsonl");

    site.write("voucher.json", &voucher);
    assert_eq!([site.ok("voucher voucher.json"), site.ok("voucher voucher.json --offline")], [voucher.as_str(); 2]);
    site.write("voucher.json", &voucher.replace("DE89", "GB29"));
    site.refuses("voucher voucher.json", "do not pay");
}

fn a_validator_with_no_room_for_history_says_so(site: &mut Site) {
    site.write("validator0/config.toml", &format!("keep_gb = 0\n{}", site.read("validator0/config.toml")));
    site.start_unit("validator", "validator0");
    site.until("the alarm", || site.read("validator0.log").contains("history that no archive has is filling"));
}

/// The custodian's books know better. So does a node, if the custodian has none.
fn a_ledger_that_is_too_old_is_refused(site: &Site) {
    site.refuses("last-resort request custodian --ledger old --no-other-copy", "is too old");
    fs::remove_file(site.path("branch/books.jsonl")).unwrap();
    fs::create_dir(site.path("part")).unwrap();
    copy(site, "validator2/data/ledger", "part/ledger");
    copy(site, "validator2/data/owner", "part/owner");
    copy(site, "part", "hollow");
    fs::create_dir(site.path("hollow/consensus")).unwrap();
    let [part, hollow] = ["part", "hollow"].map(|copy| format!("--ledger validator1/data --ledger {copy}"));
    let same_validator = "--ledger validator0/data --ledger validator1/data";
    for others in ["", "--ledger ./old --ledger old/", same_validator, &part, &hollow] {
        site.refuses(&format!("last-resort request branch --ledger old {others}"), "the data of 3 validators");
    }
    site.write("request", &site.ok("last-resort request branch --ledger old --no-other-copy"));
    site.refuses("last-resort share node0 request --out node0.share --ledger old --no-other-copy", "is too old");
}

/// Gives what the last resort says beside its table.
fn wind_up(site: &Site, ledger: &str, balances: &str) -> String {
    site.write("request", &site.ok(&format!("last-resort request custodian {ledger}")));
    for node in ["node0", "node3", "node6"] {
        site.ok(&format!("last-resort share {node} request --out {node}.share {ledger}"));
    }
    let table = site.ok(&format!("{balances} {ledger}"));
    assert!(table.contains("trader0,cash,40000.00\n"), "{table}");
    site.read("errors")
}

fn copy(site: &Site, from: &str, to: &str) {
    assert!(Command::new("cp").arg("-a").args([site.path(from), site.path(to)]).status().unwrap().success());
}
