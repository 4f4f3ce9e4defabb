//! Whose a session is, and gaps in its numbers.

use qm_account::{Grant, Role, User, Users};
use qm_api::Code;

use super::conversations::{Desk, desk};
use super::*;
use crate::tables::MAX_SESSIONS;

fn issue(users: &Users, name: &str) -> User {
    users.identify(&users.issue(Grant { name: name.into(), role: Role::Trade, uid: None }).unwrap().token, &[]).unwrap()
}

fn log_on(desk: &mut Desk, users: &Users, user: &User, name: &str) -> Result<(), Code> {
    let logon = from_client("A|34=1|98=0|108=30|141=Y", desk.now).set(49, name);
    let logon = Logon::read(&logon, "QUILLMARK", desk.now).unwrap();
    let visitor = Visitor { user: user.clone(), users: users.clone(), ..Visitor::default() };
    let opened = Conversation::open(&desk.line, logon, visitor, Decoder::default(), desk.now);
    opened.map_err(|problem| problem.code)?.turn(&mut desk.keeper, &mut desk.line, desk.now).unwrap();
    desk.commit();
    Ok(())
}

#[test]
fn a_session_is_its_tokens_until_that_is_revoked() {
    let (mut desk, users) = (desk(), Users::default());
    let [ann, bob] = ["ann", "bob"].map(|name| issue(&users, name));
    log_on(&mut desk, &users, &ann, "ANNS").unwrap();
    log_on(&mut desk, &users, &User::owner(), "OWNERS").unwrap();
    let mut desk = desk.crash(10);
    for (user, name) in [(&bob, "ANNS"), (&User::owner(), "ANNS"), (&bob, "OWNERS")] {
        assert_eq!(log_on(&mut desk, &users, user, name), Err(Code::Forbidden));
    }
    log_on(&mut desk, &users, &issue(&users, "OWNERS"), "OWNERS").unwrap();
    users.revoke("ann").unwrap();
    log_on(&mut desk, &users, &issue(&users, "ann"), "ANNS").unwrap();
    users.revoke("ann").unwrap();
    log_on(&mut desk, &users, &bob, "ANNS").unwrap();
    assert_eq!(log_on(&mut desk, &users, &issue(&users, "ann"), "ANNS"), Err(Code::Forbidden));
}

#[test]
fn no_other_token_can_be_first_to_use_the_sender_comp_id_that_a_token_is_named_after() {
    let (mut desk, users) = (desk(), Users::default());
    let [engine, bob] = ["OMS", "bob"].map(|name| issue(&users, name));
    assert_eq!([&bob, &engine].map(|user| log_on(&mut desk, &users, user, "OMS")), [Err(Code::Forbidden), Ok(())]);
}

/// A known bug: it looks just like a desk that has changed its token, and must not begin a new session in silence.
#[test]
#[should_panic(expected = "Forbidden")]
fn an_engine_gets_its_sender_comp_id_though_its_token_has_another_name_and_came_second() {
    let (mut desk, users) = (desk(), Users::default());
    for user in ["bob", "ann"].map(|name| issue(&users, name)) {
        log_on(&mut desk, &users, &user, "OMS").unwrap();
    }
}

#[test]
fn one_tokens_sessions_use_up_none_of_anothers() {
    let (mut desk, users) = (desk(), Users::default());
    let [ann, bob] = ["ann", "bob"].map(|name| issue(&users, name));
    (0..MAX_SESSIONS).for_each(|nth| log_on(&mut desk, &users, &ann, &nth.to_string()).unwrap());
    assert_eq!([&ann, &bob].map(|user| log_on(&mut desk, &users, user, "MORE")), [Err(Code::TooMany), Ok(())]);
    assert_eq!(log_on(&mut desk, &users, &ann, "0"), Ok(()));
}

#[test]
fn a_gap_is_asked_for_whichever_message_shows_it() {
    for text in
        ["0|", "1|112=x", "2|7=1|16=0", "2|7=99|16=0", "3|45=1", "4|123=Y|36=9", "5|", "A|", "D|", "D|43=Y", "Z|"]
    {
        let mut rig = Rig::logged_on();
        let answers = rig.answers(&text.replacen('|', "|34=4|", 1));
        assert!(answers.last().unwrap().ends_with("|7=2|16=0") && !rig.session.is_over(), "{text}: {answers:?}");
    }
}

#[test]
fn a_second_gap_is_asked_for_as_soon_as_the_first_is_filled() {
    let mut rig = Rig::logged_on();
    assert_eq!(rig.answers("0|34=3"), ["2|34=3|7=2|16=0"]);
    assert!(rig.answers("F|34=5").is_empty());
    assert_eq!(rig.answers("4|34=2|43=Y|123=Y|36=4"), ["2|34=4|7=4|16=0"]);
}

#[test]
fn a_logout_that_shows_a_gap_is_answered_once_that_is_filled_or_after_a_short_wait() {
    for is_filled in [true, false] {
        let mut rig = Rig::logged_on();
        assert_eq!(rig.answers("5|34=3"), ["2|34=3|7=2|16=0"]);
        assert!(rig.after(1).is_empty());
        assert!(!is_filled || rig.passes(&format!("F|34=2|43=Y|122={}", timestamp(START))));
        assert_eq!(rig.after(u64::from(!is_filled)), ["5|34=4"]);
    }
}
