//! The custodian's commands overlap and are cut short, and the venue dies with a withdrawal unpaid.

use std::fs;
use std::process::Command;

use crate::site::Site;

const BALANCES: &str = "last-resort balances custodian node0.share node3.share node6.share";
const DEPOSIT: &str = "deposit bob.json 1000.00 cash";
const LEDGER: &str = "--ledger validator1/data --ledger validator2/data --ledger validator3/data";
const SUM: &str = "owed 60000.00 + paid 100.00";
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
    of_two_commands_for_one_withdrawal_only_one_is_the_first_to_say_pay(&mut site);
    site.refuses(uncovered, "NOT COVERED");
    a_validator_with_no_room_for_history_says_so(&mut site);

    stop_once_the_archive_has_all_that_was_seen(&mut site);
    a_ledger_that_is_too_old_is_refused(&site);
    let archive_alone = "--ledger archive --no-other-copy";
    assert!(wind_up(&site, archive_alone, &format!("{BALANCES} --no-other-share")).contains(SUM));
    site.refuses(&format!("{BALANCES} {archive_alone}"), "the shares of 5 operators");
    let said = wind_up(&site, LEDGER, BALANCES);
    for fate in ["60000.00 cash from trader 0: OWED", "100.00 cash from trader 1: PAID", "trader 1: NOT COVERED"] {
        assert!(said.contains(fate), "{said}");
    }
    assert!(said.contains(&format!("deposits {deposits}000.00 = ")) && said.contains(SUM));

    let mut unheard = Command::new(site.path("quillmark"));
    unheard.args(BALANCES.split(' ').chain(LEDGER.split(' '))).current_dir(site.path(""));
    let status = unheard.stderr(fs::File::create("/dev/full").unwrap()).output().unwrap().status;
    assert!(!status.success(), "the list of what is owed is lost");

    assert!(site.ok(&format!("custodian custodian transfers {LEDGER}")).contains("No command here has said to pay it"));
    site.refuses(&format!("custodian custodian {DEPOSIT} {LEDGER}"), "nothing was sent");
    site.refuses(&format!("{UNPAID} {LEDGER}"), "LEDGER STALLED");
    assert!(!site.read("out").contains("Pay instruction") && wind_up(&site, LEDGER, BALANCES).contains(SUM));

    // With the books lost, the same is owed, once a person has answered for the deposits.
    fs::remove_file(site.path("custodian/books.jsonl")).unwrap();
    site.refuses(&format!("{BALANCES} {LEDGER}"), "UNKNOWN DEPOSIT: pay nothing");
    assert!(!site.read("errors").contains("OWED"));
    site.ok(&format!("custodian custodian accept 0-{} --by dana --reason banked {LEDGER}", deposits - 1));
    assert!(site.ok(&format!("custodian custodian transfers {LEDGER}")).contains("THESE BOOKS MAY BE BEHIND"));
    assert!(wind_up(&site, LEDGER, BALANCES).contains(SUM));
}

#[test]
fn a_payment_that_the_ledger_has_taken_is_made_though_the_books_cannot_be_written() {
    let mut site = Site::founded();
    site.open();
    site.write("alice.consent", &site.ok("consent alice withdraw 60000.00 cash"));
    site.ok(&format!("{UNPAID} --no-wait"));

    let (_, unread) = std::io::pipe().unwrap();
    let mut command = Command::new(site.path("quillmark"));
    assert!(!command.args(UNPAID.split(' ')).current_dir(site.path("")).stdout(unread).status().unwrap().success());
    assert!(site.ok("custodian custodian transfers").contains("No command here has said to pay it"));

    // Zeros are passed over. They make the books longer than this command may write any file.
    fs::File::options().write(true).open(site.path("custodian/books.jsonl")).unwrap().set_len(64 << 20).unwrap();
    let line = format!("trap '' XFSZ; ulimit -f 32768; exec ./quillmark {UNPAID}");
    let done = Command::new("sh").args(["-c", &line]).current_dir(site.path("")).output().unwrap();
    let said = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
    assert!(said.contains("cannot write") && !said.contains("told this before"), "{said}");
    assert!(done.status.success() && said.contains("Pay instruction 0 once"), "{said}");
    assert!(site.ok(UNPAID).contains("told this before"));
}

/// Gives how many were credited.
fn equal_deposits_are_never_one(site: &mut Site) -> usize {
    assert_eq!(deposit_at_once(site, &["custodian"; 3]), 3, "commands in one folder take turns");
    let next = 3 + deposit_at_once(site, &["custodian", "branch"]);
    assert_eq!(site.ok("custodian custodian transfers").matches("credited in slot").count(), next);
    assert!(!site.ok(&format!("custodian custodian {DEPOSIT} --number 0")).contains("Credited"));

    // A command is cut short just before it sends.
    let books = site.read("custodian/books.jsonl");
    let signed = books.lines().find(|line| line.contains("signed")).unwrap();
    let mut signed = serde_json::from_str::<serde_json::Value>(signed).unwrap()["signed"].take();
    signed["sequence"] = next.into();
    site.write("custodian/books.jsonl", &(books + &qm_custody::checked::line(&serde_json::json!({"signed": signed}))));
    site.refuses(&format!("custodian custodian {DEPOSIT}"), &format!("--number {next}"));
    assert!(site.ok(&format!("custodian branch {DEPOSIT}")).contains("Credited"));
    site.refuses(&format!("custodian custodian {DEPOSIT} --number {next}"), "NOT CREDITED");

    let (_, closed) = std::io::pipe().unwrap();
    let mut unheard = Command::new(site.path("quillmark"));
    unheard.args(format!("custodian custodian {DEPOSIT}").split(' ')).current_dir(site.path("")).stdout(closed);
    assert!(unheard.status().unwrap().success(), "it is credited, though nobody reads that");
    next + 2
}

/// Gives how many of the commands succeeded.
fn deposit_at_once(site: &mut Site, folders: &[&str]) -> usize {
    let clerks = Vec::from_iter((0..folders.len()).map(|nth| format!("clerk{nth}-of-{}", folders.len())));
    for (clerk, folder) in clerks.iter().zip(folders) {
        site.start(clerk, &format!("custodian {folder} {DEPOSIT}"));
    }
    let has_credited = |clerk: &&String| {
        let (succeeded, said) = site.finish(clerk);
        assert_eq!(succeeded, said.contains("Credited"), "{said}");
        succeeded
    };
    clerks.iter().filter(has_credited).count()
}

/// Some of the first instructions are deposits that the branch gave.
fn a_deposit_from_a_copy_of_the_key_holds_payments_until_it_is_accepted(site: &Site, deposits: usize) {
    site.refuses(UNPAID, "UNKNOWN DEPOSIT: pay nothing");
    assert!(!site.read("out").contains("Pay instruction"));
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

fn of_two_commands_for_one_withdrawal_only_one_is_the_first_to_say_pay(site: &mut Site) {
    site.write("consent", &site.ok("consent bob withdraw 100.00 cash"));
    let (clerks, pay) = (["payer0", "payer1"], "withdraw bob.json 100.00 cash --consent consent");
    clerks.iter().for_each(|clerk| site.start(clerk, &format!("custodian custodian {pay}")));
    let said = clerks.map(|clerk| site.finish(clerk).1);
    assert!(said.iter().all(|it| it.contains("Pay instruction") && !it.contains("BEHIND")), "{said:?}");
    assert_eq!(said.concat().matches("told this before").count(), 1, "{said:?}");

    // Nor is a command that has a backup of the books, which lacks nothing but the payment.
    copy(site, "custodian/books.jsonl", "latest.jsonl");
    let books = site.read("custodian/books.jsonl");
    site.write("custodian/books.jsonl", &Vec::from_iter(books.lines().filter(|it| !it.contains("pay"))).join("\n"));
    for command in ["transfers", pay] {
        assert!(site.ok(&format!("custodian custodian {command}")).contains("The ledger has its payment"));
    }
    copy(site, "latest.jsonl", "custodian/books.jsonl");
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
