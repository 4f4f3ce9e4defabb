//! What the revocation of a token does to the work that was sent with it.

use qm_account::users::Delegated;
use qm_account::{Grant, Role};
use qm_api::OrderRequest;
use qm_desk::DeskCalls;
use qm_maker::MakerCalls;

use super::*;

fn issue(users: &Users, name: &str) -> User {
    let issued = users.issue(Grant { name: name.into(), role: Role::Trade, uid: None }).unwrap();
    users.identify(&issued.token, &[]).unwrap()
}

fn terms(id: &str) -> OrderRequest {
    serde_json::from_value(json!({"id": id, "side": "buy", "size": 9, "symbol": "ACME", "limit": "101"})).unwrap()
}

fn rules(json: &str) -> RuleSet {
    serde_json::from_str(json).unwrap()
}

fn anns_order() -> Daemon<Blotter> {
    let mut rig = Rig::new(Account::Trader(TraderId(0)), |line| Blotter::load(TraderId(0), line).unwrap());
    rig.settle(9, |_| {});
    let origin = qm_desk::Origin { user: Some("ann".into()), ..Default::default() };
    rig.keeper.take(&mut rig.line, rig.now, terms("a"), origin).unwrap();
    rig.commit();
    Daemon::of(rig)
}

#[test]
fn a_revocation_cancels_just_its_tokens_orders_and_parents_unless_told_not_to() {
    for start in [anns_order, || desk(true)] {
        let daemon = start();
        for path in ["bob/revoke", "ann/revoke?keep_working=true", "ann/revoke"] {
            assert!(!daemon.is_stopped(), "before {path}");
            issue(&daemon.users, &path[..3]);
            let answer = daemon.post(http::trader, &format!("tokens/{path}"), "", false);
            assert!(answer.starts_with("HTTP/1.1 200") && daemon.users.list().is_empty(), "{answer}");
        }
        assert!(daemon.is_stopped());
        let is_idle = |desk: &Office<Blotter>| {
            let (orders, parents) =
                daemon.runtime.block_on(async { (desk.working(true).await, desk.working_parents(true).await) });
            // By the clock the daemon has been away for years, so no order or parent ends unfilled before it has caught up.
            orders.unwrap().iter().all(|order| order.state == qm_api::OrderState::Unknown && order.cancel.is_some())
                && parents.unwrap().iter().all(|it| it.state == qm_api::ParentState::Unknown && it.cancel.is_some())
        };
        until("its work ends", || is_idle(&daemon.office));
    }
}

#[test]
fn a_revocation_acts_while_the_disk_hangs_and_lets_no_waiting_call_in_behind_it() {
    let daemon = anns_order();
    let (ann, disk) = (issue(&daemon.users, "ann"), daemon.hold_up(FOR_EVER));
    let answer = daemon.post(http::trader, "tokens/ann/revoke", "", false);
    assert!(daemon.is_stopped() && answer.contains("the token is revoked"), "{answer}");
    drop(disk);
    issue(&daemon.users, "ann");
    let block = serde_json::from_value(
        json!({"id": "b", "legs": [{"side": "buy", "size": 9, "symbol": "ACME", "limit": "101"}]}),
    );
    let refusals = daemon.runtime.block_on(async {
        [
            daemon.office.submit(terms("late"), &ann).await.err(),
            daemon.office.replace("a".into(), terms("later"), &ann).await.err(),
            daemon.office.submit_parent(block.unwrap(), &ann).await.err(),
        ]
    });
    assert_eq!(refusals.map(|refusal| refusal.map(|it| it.code)), [Some(Code::Unauthorized); 3]);
}

#[test]
fn a_revoked_tokens_rules_lapse_at_once_and_its_stops_stay() {
    let quoting = STOP.replace("[0,", "[3,");
    let stopping = quoting.replacen('{', r#"{"on_lapse": "stop", "#, 1);
    for (sent, revoked, fills) in [(&*quoting, "bob", 3), (&quoting, "ann", 8), (&stopping, "ann", 0), (STOP, "ann", 0)]
    {
        let (mut rig, ann) = (quoting_rig(), issue(&Users::default(), "ann"));
        rig.keeper.stream_after(&mut rig.line, rig.now, Duration::ZERO, &rules(sent), &ann).unwrap();
        rig.keeper.cancel_for(&mut rig.line, rig.now, revoked).unwrap();
        rig.commit();
        let given = rig.commands.iter().rev().find_map(|command| match command {
            Command::Quotes { quotes, .. } => Some(quotes[ASKS.index()].fills),
            _ => None,
        });
        assert_eq!(given, Some(fills), "{sent}, {revoked}");
    }
}

#[test]
fn a_maker_takes_no_rule_from_a_token_that_was_revoked_while_its_call_waited() {
    let daemon = maker();
    let ann = issue(&daemon.users, "ann");
    assert!(daemon.post(http::maker, "tokens/ann/revoke", "", false).starts_with("HTTP/1.1 200"));
    let late = daemon.runtime.block_on(daemon.office.stream(rules(STOP), &ann));
    assert_eq!(late.err().map(|problem| problem.code), Some(Code::Unauthorized));
}
