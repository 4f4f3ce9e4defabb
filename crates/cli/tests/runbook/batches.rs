//! A custodian that uses a bank, and gives its instructions in batches and over HTTP.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::site::Site;

fn deposit(account: &Value, amount: &str, reference: &str) -> Value {
    json!({"deposit": {"account": account, "amount": amount, "holding": "cash", "reference": reference}})
}

fn batch(site: &Site, requests: &[Value]) -> (bool, Vec<Value>) {
    site.write("batch", &String::from_iter(requests.iter().map(|it| format!("{it}\n"))));
    let (succeeded, out, _) = site.run("custodian custodian batch batch", "");
    (succeeded, out.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
}

fn states(answers: &[Value]) -> Vec<&str> {
    answers.iter().map(|it| it["state"].as_str().unwrap()).collect()
}

/// Gives the status and the body, unless the service is away.
fn call(site: &Site, token: &str, line: &str, body: &str) -> Option<(u16, Value)> {
    let (mut stream, mut answer) = (TcpStream::connect(("127.0.0.1", site.port("custodian"))).ok()?, String::new());
    let head = format!("{line} HTTP/1.0\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n", body.len());
    stream.write_all((head + body).as_bytes()).and_then(|()| stream.read_to_string(&mut answer)).ok()?;
    Some((answer.get(9..12)?.parse().ok()?, serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()?))
}

#[test]
fn batches_and_the_service_take_each_request_once_through_kills() {
    let mut site = Site::founded();
    site.log_levels = "info,commonware=warn";
    site.open();
    site.keygen("trader", "carol");
    site.hand_genesis_to("carol");
    let card: Value = serde_json::from_str(&site.read("carol.json")).unwrap();
    let carol = &card["trader"]["identity"];

    site.write("torn", &format!("{}\n{{\"deposit\"", deposit(&json!("trader0"), "1.00", "never")));
    site.refuses("custodian custodian batch torn", "nothing was sent: line 2");
    let mut requests = Vec::from_iter((0..4).map(|nth| deposit(carol, "10.00", &format!("wire {nth}"))));
    requests.extend([json!({"admit": card}), json!({"admit": card}), deposit(carol, "10.00", "wire 0")]);
    site.write("batch", &String::from_iter(requests.iter().map(|it| format!("{it}\n"))));
    site.start("cut-short", "custodian custodian batch batch");
    site.until("the batch to be sent", || site.status()["next_instruction"] != 0);
    site.stop("cut-short");
    let (succeeded, first) = batch(&site, &requests);
    assert!(succeeded && first[4]["account"] == "trader2" && first[0] == first[6], "{first:?}");
    assert_eq!(states(&first), ["credited", "credited", "credited", "credited", "admitted", "admitted", "credited"]);

    let withdraw = |amount: &str, number: u32| {
        let consent = site.ok(&format!("consent carol withdraw {amount} cash --number {number}"));
        let consent: Value = serde_json::from_str(&consent).unwrap();
        json!({"withdraw": {"account": "trader2", "amount": amount, "holding": "cash", "consent": consent}})
    };
    let (too_much, some, rest) = (withdraw("40.01", 0), withdraw("15.00", 1), withdraw("26.00", 2));
    let bad =
        [deposit(carol, "10.01", "wire 0"), deposit(&json!("trader7"), "1.00", "x"), deposit(carol, "0.001", "y")];
    let (succeeded, answers) = batch(&site, &[&bad[..], &[too_much, some]].concat());
    assert_eq!((succeeded, states(&answers)), (false, vec!["refused", "refused", "refused", "not_covered", "debited"]));
    site.write("voucher.json", &answers[4]["voucher"].to_string());
    site.ok("voucher voucher.json --genesis genesis.json");

    let serve = format!("custodian custodian serve --listen 127.0.0.1:{}", site.port("custodian"));
    site.start("service", &serve);
    site.until("the service", || call(&site, "guess", "GET /transfers", "").is_some_and(|(status, _)| status == 401));
    let (token, body) = (site.read("custodian/token"), json!({"requests": [deposit(carol, "1.00", "wire 4"), rest]}));
    let (token, body) = (token.trim(), body.to_string());
    assert_eq!(call(&site, token, "POST /requests", &body[1..]).unwrap().0, 400);
    assert_eq!(call(&site, token, "GET /transfers?account=carol", "").unwrap().0, 400);
    assert_eq!(call(&site, token, "POST /requests", &body).unwrap().0, 200);
    site.ok("custodian custodian deposit trader0 2.00 cash --reference beside");
    site.start("service", &serve);
    let is_issued = |(_, it): (u16, Value)| it["answers"][1]["voucher"]["amount"] == "26.00";
    site.until("the voucher", || call(&site, token, "POST /requests", &body).is_some_and(is_issued));

    let listed = call(&site, token, "GET /transfers?account=trader2", "").unwrap().1;
    let own: Value = serde_json::from_str(&site.ok("transfers carol --json")).unwrap();
    let expected = ["credited", "credited", "credited", "credited", "not_covered", "debited", "credited", "debited"];
    assert_eq!([listed, own].each_ref().map(|it| states(it["transfers"].as_array().unwrap())), [expected; 2]);
    assert_eq!(site.status()["next_instruction"], 10);
    assert!(site.ok("transfers alice").contains("deposit 2.00 cash to trader 0: credited"));
    assert_eq!(site.gauge("auditor", "unknown_deposit"), 0);
    site.terminate("service");
}
