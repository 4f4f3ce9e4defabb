//! Each mistake gets an error that says what to change, and loses nothing.

use std::fs::{self, Permissions};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use crate::site::Site;

#[test]
fn a_secret_key_stays_in_its_own_file_and_is_never_overwritten() {
    let site = Site::founded();
    let key = site.read("node0/key");
    assert_eq!(fs::metadata(site.path("node0/key")).unwrap().permissions().mode() & 0o777, 0o600);
    for public in ["node0.json", "node0/public.json", "node0/config.toml", "genesis.json"] {
        assert!(!site.read(public).contains(key.trim()));
    }
    site.refuses("keygen node node0 --address 127.0.0.1:1", "never overwritten");
    assert_eq!(site.read("node0/key"), key);
    site.refuses("keygen node other", "--address");
    site.refuses("keygen relay other --address nowhere", "a host and a port");
}

#[test]
fn a_name_that_validators_cannot_call_never_gets_into_a_genesis_file() {
    let site = Site::founded();
    let card = site.read("validator3.json");
    for host in ["stack_validator3.localhost", "validator3.localhost."] {
        site.refuses(&format!("keygen validator other --address {host}:7400"), "validators cannot call");
        site.write("validator3.json", &card.replace("127.0.0.1", host));
        site.refuses("genesis venue.toml --out wrong.json", "validators cannot call");
    }
    assert!(!site.path("other").exists() && !site.path("wrong.json").exists());
}

#[test]
fn each_party_makes_the_same_genesis_file_and_notices_another() {
    let site = Site::founded();
    site.ok("genesis venue.toml --out mine.json");
    assert_eq!(site.read("mine.json"), site.read("genesis.json"));
    site.write("genesis.json", &site.read("mine.json").replace("\"bond\": 1000000", "\"bond\": 10"));
    site.refuses("genesis venue.toml", "is another venue");
}

#[test]
fn a_description_gets_a_deep_reserve_only_if_it_asks_and_is_told_what_disk_that_takes() {
    let site = Site::founded();
    let usual = site.read("venue.toml").replace("stock_slots = 5", "").replace("slot_ms = 2000", "slot_ms = 1000");
    site.write("plain.toml", &usual);
    site.ok("genesis plain.toml --out plain.json");
    assert!(site.read("plain.json").contains("\"stock_slots\": 120"));
    site.write("usual.toml", &usual.replace("# deep_reserve = true", "deep_reserve = true"));
    let told = site.ok("genesis usual.toml --out usual.json");
    assert!(told.contains("14400 slots, which take about") && told.contains("last for 24h"), "{told}");
    assert!(site.read("usual.json").contains("\"opening_stock_slots\": 120"));
    assert!(!site.read("genesis.json").contains("outage_seconds"));
}

#[test]
fn a_bad_description_says_what_to_change() {
    let site = Site::founded();
    for (right, wrong, advice) in [
        (", \"node6.json\"", "", "list exactly 7"),
        ("node6.json", "node5.json", "listed twice"),
        ("node6.json", "relay0.json", "keygen node"),
        ("node6.json", "node6/key", "not a public.json"),
        ("\"500.00\"", "\"500.001\"", "at most 2 decimals"),
        ("ACME = \"40\"", "AMCE = \"40\"", "use one of ACME, BOLT"),
        ("floor_traders", "flor_traders", "unknown field `flor_traders`"),
    ] {
        site.write("wrong.toml", &site.read("venue.toml").replace(right, wrong));
        site.refuses("genesis wrong.toml --out wrong.json", advice);
    }
    assert!(!site.path("wrong.json").exists());
}

#[test]
fn a_server_that_cannot_start_says_what_to_change() {
    let site = Site::founded();
    for (role, name, above) in [("node", "node0", 0), ("relay", "relay0", 2), ("validator", "validator0", 1)] {
        let port = site.port(name) + above;
        let _taken = TcpListener::bind(("127.0.0.1", port)).unwrap();
        site.refuses(&format!("{role} {name}"), &format!("cannot listen on 127.0.0.1:{port}"));
    }
    site.write("node1/config.toml", "genesis = 'genesis.json'\nmoniter = 'x'");
    site.refuses("node node1", "unknown field `moniter`");
    fs::remove_file(site.path("node2/genesis.json")).unwrap();
    site.refuses("node node2", "cannot read node2/genesis.json");
    fs::set_permissions(site.path("node3/key"), Permissions::from_mode(0o644)).unwrap();
    site.refuses("node node3", "chmod 600");
    site.refuses("relay node4", "lists no relay");
    site.refuses("node relay1", "a relay's");
    site.refuses("custodian alice transfers", "custodian key");
    site.refuses("prices alice", "price source key");
}

/// Only a command that ends by itself notes that it has given a payment up.
#[test]
fn a_custodians_command_ends_by_itself_when_its_terminal_goes_unless_it_is_under_nohup() {
    use rustix::process::{Pid, Signal, kill_process};

    let site = Site::founded();
    for (hangups, last, words) in [
        ("--default-signal=HUP", Signal::HUP, "its terminal has gone"),
        ("--ignore-signal=HUP", Signal::TERM, "interrupted\n"),
    ] {
        let validator = TcpListener::bind(("127.0.0.1", site.port("validator0"))).unwrap();
        let mut command = std::process::Command::new("env");
        command.args([hangups, "./quillmark", "custodian", "custodian", "transfers"]).current_dir(site.path(""));
        let child = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
        let _call = validator.accept().unwrap();
        [Signal::HUP, last].into_iter().for_each(|signal| kill_process(Pid::from_child(&child), signal).unwrap());
        let ended = child.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&ended.stderr);
        assert!(ended.status.code() == Some(1) && said.contains(words), "{hangups}: {}: {said}", ended.status);
    }
}

#[test]
fn a_setting_of_another_form_is_refused() {
    let site = Site::founded();
    site.refuses("trader alice --host-name https://desk.example", "no scheme");
    site.refuses("trader alice --fix-name=", "a FIX field");
    for (setting, advice) in [
        ("threads = 0", "at least 1"),
        ("[via]\nrelay0 = '127.0.0.1:1'", "not HOST:PORT"),
        ("[via]\n'127.0.0.1:2' = 'socks5://127.0.0.1:1'", "not HOST:PORT"),
    ] {
        site.write("alice/config.toml", &format!("genesis = 'genesis.json'\n{setting}"));
        site.refuses("trader alice", advice);
    }
}

#[test]
fn another_roles_setting_and_a_detour_for_a_mistyped_host_are_refused() {
    let site = Site::founded();
    let mistyped = "[via]\n'127.0.0.l:7000' = '127.0.0.1:1'";
    for (role, name, setting, advice) in [
        ("trader", "alice", "guests = 5", "`guests` is only for"),
        ("node", "node0", "recover = true", "`recover` is only for"),
        ("validator", "validator0", "memory_gb = 9", "`memory_gb` is only for"),
        ("relay", "relay0", "send_lead_ms = 300", "`send_lead_ms` is only for"),
        ("archive", "archive", "keep_gb = 9", "`keep_gb` is only for"),
        ("archive", "archive", "keep_minutes = 600", "`keep_minutes` is only for"),
        ("trader", "alice", "keep_minutes = 12", "cannot listen on none"),
        ("prices", "prices", "", "`listen` is only for"),
        ("trader", "alice", mistyped, "\"127.0.0.l:7000\" is the address of no"),
        ("node", "node0", mistyped, "\"127.0.0.l:7000\" is the address of no"),
    ] {
        site.write(&format!("{name}/config.toml"), &format!("genesis = 'genesis.json'\nlisten = 'none'\n{setting}"));
        site.refuses(&format!("{role} {name}"), advice);
    }
    // With the entries that it asks for, it gets as far as its address.
    let (_, _, advice) = site.run("trader alice", "");
    let direct = advice.trim().rsplit_once(": ").unwrap().1.split(", ").map(|it| format!("\n'{it}' = '{it}'"));
    site.write("alice/config.toml", &(site.read("alice/config.toml") + &String::from_iter(direct)));
    site.refuses("trader alice", "none");
}
