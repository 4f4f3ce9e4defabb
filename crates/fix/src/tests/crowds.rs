//! More connections than the acceptor has room for.

use std::io::{Read, Write};
use std::net::TcpStream;

use qm_account::{Grant, Role, Token, Users};
use qm_desk::{Desk, DeskCalls};
use qm_ledger::testing::Stage;
use qm_market::TraderId;
use qm_web::http::listen;

use super::*;
use crate::engine::{Engine, Habit};

#[test]
fn one_session_too_many_is_refused_and_is_not_left_waiting() {
    let (stage, folder) = (Stage::new(|it| it.relays = vec!["127.0.0.1:1".into(); 2]), tempfile::tempdir().unwrap());
    let desk = Desk::start(qm_account::testing::first_trader(stage, folder.path()), TraderId(0), |_| Ok(()))
        .unwrap()
        .with_a_stand_in_ledger();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (listener, users) = (runtime.block_on(listen("127.0.0.1:0")).unwrap(), Users::default());
    let issue = |name: &str| users.issue(Grant { name: name.into(), role: Role::Trade, uid: None }).unwrap().token;
    let (address, tokens) = (listener.local_addr().unwrap(), ["a", "b", "c", "d", "e"].map(issue));
    let settings = FixSettings { name: "QUILLMARK".into(), token: Token::random(), users, profile: Default::default() };
    runtime.spawn(Acceptor::new(desk, settings).serve(listener));
    let log_on = |nth: usize| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let terms = format!("108=600|554={}", tokens[nth % tokens.len()]);
        socket.write_all(&Engine::new(&nth.to_string(), Habit::Asks).log_on(&terms, Time::now()).encode()).unwrap();
        (socket.read(&mut [0]).expect("it got neither an answer nor a refusal") > 0).then_some(socket)
    };
    let _sessions = Vec::from_iter((0..256).map(|nth| log_on(nth).unwrap()));
    assert!(log_on(256).is_none());
}
