//! One ExecID has one time and one state, whoever hears of it, and however late.

use std::collections::BTreeMap;

use qm_account::Role;
use qm_client::{Placed, Report};
use qm_market::Slot;

use super::conversations::{Caller, Desk, ME, desk, halt, order, settle};
use super::management::{call, no_quote, replace, visitor};
use super::*;

/// Each event's ExecType, OrdStatus and TransactTime, by its ExecID.
fn events(caller: &Caller) -> BTreeMap<String, [String; 3]> {
    let events = caller.engine.told.iter().filter(|it| reports::is_event(it));
    events.map(|it| (it.get(17).unwrap().into(), [150, 39, 60].map(|tag| it.get(tag).unwrap().into()))).collect()
}

fn send(desk: &mut Desk) {
    desk.hear(Report::Queued(ME, Slot(10)));
    desk.sent(10);
}

fn place(desk: &mut Desk) {
    desk.hear(Report::Placed(Slot(10), vec![Placed { trader: ME, receipts: 3 }]));
}

type Step = fn(&mut Desk, &mut Caller);

const SEND: Step = |desk, _| send(desk);
const PLACE: Step = |desk, _| place(desk);
const CANCEL: Step = |desk, caller| _ = caller.ask(desk, &["F|11=x|41=a"]);
const REPLACE: Step = |desk, caller| _ = caller.ask(desk, &[&replace("b", "a", 2)]);
const MISS: Step = |desk, _| no_quote(desk, 10);
const FILL: Step = |desk, _| settle(desk, 10, Some(("a", 1)));
const HALT: Step = |desk, _| halt(desk, 10);

#[test]
fn a_session_that_was_away_gets_each_event_with_the_time_and_the_state_that_it_had() {
    let stories: [(&[Step], &str); 6] = [
        (&[SEND, PLACE, FILL], "A0F"),
        (&[SEND, PLACE, CANCEL, MISS], "A04"),
        (&[SEND, CANCEL, PLACE, MISS], "A04"),
        (&[SEND, PLACE, REPLACE, MISS], "A05"),
        (&[SEND, REPLACE, PLACE, MISS], "A05"),
        (&[SEND, PLACE, FILL, HALT], "AH"),
    ];
    for (nth, (steps, kinds)) in stories.into_iter().enumerate() {
        let mut desk = desk();
        let mut sender = call(&mut desk, "FUND", || visitor(Role::Trade));
        let [mut present, mut away] = ["HERE", "AWAY"].map(|name| call(&mut desk, name, || visitor(Role::Read)));
        sender.ask(&mut desk, &[&order("a", 1).replace("59=4", "59=0")]);
        for step in steps {
            desk.now = desk.now + Duration::from_millis(70);
            step(&mut desk, &mut sender);
            [&mut sender, &mut present].into_iter().for_each(|caller| _ = [0, 1].map(|_| caller.hear(&mut desk)));
        }
        desk.now = desk.now + Duration::from_secs(20);
        _ = [0, 1].map(|_| away.log_on(&mut desk));
        let (originals, late) = (events(&sender), events(&away));
        for (id, copy) in late.iter().chain(&events(&present)) {
            assert!(originals.get(id).is_none_or(|original| original == copy), "{nth}: {copy:?}, {:?}", originals[id]);
        }
        let shared =
            String::from_iter(late.iter().filter(|(id, _)| originals.contains_key(*id)).map(|(_, it)| &*it[0]));
        assert!(kinds.chars().all(|kind| shared.contains(kind)), "{nth}: {shared}");
        let time = |kind: char| originals.values().find(|it| it[0] == kind.to_string()).map(|it| it[2].clone());
        assert!(kinds.chars().map(time).is_sorted(), "{nth}: {originals:?}");
    }
}
