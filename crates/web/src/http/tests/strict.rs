//! What a path does not take.

use super::*;

/// No body keeps these from acting. `brakes/tests.rs` shows that for all but the last.
const BRAKES: [&str; 6] = [
    "POST /v1/halt",
    "POST /v1/pull",
    "POST /v1/orders/id/cancel",
    "POST /v1/orders/id/stop",
    "POST /v1/parents/id/cancel",
    "POST /v1/tokens/name/revoke",
];

#[test]
fn every_path_refuses_a_parameter_that_it_does_not_list() {
    for daemon in [Daemon::start(), Daemon::start_maker()] {
        for (path, methods) in daemon.description()["paths"].as_object().unwrap() {
            for method in methods.as_object().unwrap().keys() {
                let line = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
                let body = if line == "POST /v1/orders" { ORDER } else { "" };
                daemon.expect(&daemon.request(&format!("{line}?dry_run=true"), body), 400, "malformed");
                if !BRAKES.contains(&&*line) {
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

#[test]
fn a_revocation_acts_whatever_its_body_is() {
    let daemon = Daemon::start();
    daemon.expect(&daemon.request("POST /v1/tokens", r#"{"name": "ann", "role": "trade"}"#), 200, "token");
    daemon.expect(&daemon.request("POST /v1/tokens/ann/revoke", r#"{"reason": "left"}"#), 200, "[]");
    daemon.expect(&daemon.request("GET /v1/tokens", ""), 200, "\r\n[]");
}
