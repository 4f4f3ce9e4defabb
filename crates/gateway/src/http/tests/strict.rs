//! What a path does not take.

use super::*;

#[test]
fn every_path_refuses_a_parameter_that_it_does_not_list() {
    for daemon in [Daemon::start(), Daemon::start_maker()] {
        for (path, methods) in daemon.description()["paths"].as_object().unwrap() {
            for method in methods.as_object().unwrap().keys() {
                let line = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
                let body = if line == "POST /v1/orders" { ORDER } else { "" };
                daemon.expect(&daemon.request(&format!("{line}?dry_run=true"), body), 400, "malformed");
                if !["/halt", "/pull", "}/cancel", "/stop", "/revoke"].iter().any(|brake| path.ends_with(brake)) {
                    daemon.expect(&daemon.request(&line, r#"{"dry_run": true}"#), 400, "malformed");
                }
            }
        }
    }
}

#[test]
fn a_halt_acts_whatever_its_body_is() {
    let daemon = Daemon::start();
    daemon.expect(&daemon.request("POST /v1/halt", r#"{"reason": "risk"}"#), 200, "[]");
}
