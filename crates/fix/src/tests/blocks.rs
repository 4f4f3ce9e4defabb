//! Orders that the desk works in slices.

use qm_client::{Command, TraderOutcome};
use qm_market::{Outcome, Price, Slot, Status};

use super::conversations::{Caller, Desk, ME, brief, desk, halt, of_type, order};
use super::*;
use crate::engine::Habit;

const BLOCK: &str = "D|11=b|55=ACME|54=1|38=250|40=2|44=101.25|111=100";
const TAGS: [u32; 8] = [11, 150, 39, 32, 31, 14, 151, 6];

/// Fills the slice in each slot, at a price that rises, and gives what they held.
pub fn serve(desk: &mut Desk, slots: std::ops::Range<u64>) -> Vec<TraderOutcome> {
    let serve = |slot| {
        let held = desk.commands.iter().find_map(|command| match *command {
            Command::Order { order, label, slot: Some(Slot(of)), .. } if of == slot => Some((order, label)),
            _ => None,
        });
        let (order, label) = held.unzip();
        let outcome =
            order.map_or(Outcome::unfilled(Status::Cover), |_| Outcome::filled(Price(9900 + 10 * slot as u32)));
        let own = TraderOutcome { trader: ME, order, label, outcome, receipts: 7, statement: None };
        desk.sent(slot);
        desk.settle(slot, |it| it.traders.push(own));
        own
    };
    slots.map(serve).collect()
}

fn working() -> (Desk, Caller) {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Resets);
    assert_eq!(brief(&caller.ask(&mut desk, &[BLOCK]), &TAGS), ["8|11=b|150=0|39=0|14=0|151=250|6=0"]);
    (desk, caller)
}

#[test]
fn a_block_is_one_order_that_fills_in_part() {
    let (mut desk, mut caller) = working();
    serve(&mut desk, 10..14);
    let reports = [
        "8|11=b|150=F|39=1|32=100|31=100.00|14=100|151=150|6=100.00",
        "8|11=b|150=F|39=1|32=100|31=100.10|14=200|151=50|6=100.05",
        "8|11=b|150=F|39=2|32=50|31=100.20|14=250|151=0|6=100.08",
    ];
    assert_eq!(brief(&caller.hear(&mut desk), &TAGS), reports);
    let other = BLOCK.replace("111=100", "111=99");
    let answers = caller.ask(&mut desk, &[BLOCK, "H|11=b|55=ACME|54=1", &other, "F|11=c|41=b"]);
    let status = "8|150=I|39=2|14=250";
    assert_eq!(
        brief(&answers, &[150, 39, 14, 103, 102]),
        [status, status, "8|150=8|39=2|14=250|103=6", "9|39=2|102=0"]
    );
}

#[test]
fn a_block_can_be_cancelled_and_not_replaced() {
    let (mut desk, mut caller) = working();
    let answers = caller.ask(&mut desk, &["G|11=r|41=b|55=ACME|54=1|38=1|40=2|44=101", "F|11=c|41=b"]);
    assert_eq!(brief(&answers, &[11, 41, 150, 39]), ["9|11=r|41=b|39=0", "8|11=c|41=b|150=6|39=6"]);
    serve(&mut desk, 10..14);
    let reports = ["8|11=b|150=F|39=1|14=100|151=150", "8|11=c|150=4|39=4|14=100|151=0"];
    assert_eq!(brief(&caller.hear(&mut desk), &[11, 150, 39, 14, 151]), reports);
}

#[test]
fn a_spread_block_expires_with_what_it_has() {
    let mut desk = desk();
    let (mut caller, end) = (Caller::logged_on(&mut desk, "FUND", Habit::Asks), desk.now + Duration::from_secs(3));
    caller.ask(&mut desk, &[&format!("{}|110=50|847=3|59=6|126={}", BLOCK.replace("250", "900"), timestamp(end))]);
    serve(&mut desk, 10..16);
    assert_eq!(brief(&caller.hear(&mut desk)[2..], &[150, 39, 14, 151]), ["8|150=C|39=C|14=200|151=0"]);
}

#[test]
fn a_block_that_cannot_fill_in_part_is_rejected() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    for (nth, more) in ["59=4", "18=G", "110=101", "847=1"].into_iter().enumerate() {
        let order = format!("{}|{more}", BLOCK.replace("11=b", &format!("11=b{nth}")));
        assert_eq!(brief(&caller.ask(&mut desk, &[&order]), &[150, 39]), ["8|150=8|39=8"], "{more}");
    }
    assert!(desk.commands.is_empty());
}

#[test]
fn after_a_restore_a_block_goes_on_and_each_fill_is_booked_once() {
    for has_the_block in [true, false] {
        let mut desk = desk();
        let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Resets);
        let older = desk.backup();
        caller.ask(&mut desk, &[BLOCK]);
        let backup = if has_the_block { desk.backup() } else { older };
        let mut held = serve(&mut desk, 10..11);
        caller.hear(&mut desk);
        held.extend(serve(&mut desk, 11..12));
        let mut desk = desk.restore(&backup, 12);
        caller.log_on(&mut desk);
        for (slot, own) in (10..).zip(held) {
            desk.settle(slot, |it| it.traders.push(own));
            caller.hear(&mut desk);
        }
        serve(&mut desk, 12..20);
        caller.hear(&mut desk);
        let (mut seen, mut fills) = (std::collections::BTreeSet::new(), of_type(&caller.engine.told, "F"));
        fills.retain(|fill| seen.insert(fill.get(17).map(str::to_owned)) || !fill.flag(97));
        if has_the_block {
            assert_eq!(
                brief(&fills, &[11, 32, 14]),
                ["8|11=b|32=100|14=100", "8|11=b|32=100|14=200", "8|11=b|32=50|14=250"]
            );
        } else {
            assert_eq!(brief(&fills, &[32]), ["8|32=100"; 2]);
        }
    }
}

#[test]
fn a_halt_undoes_a_blocks_later_fills_and_leaves_it_the_rest() {
    let (mut desk, mut caller) = working();
    serve(&mut desk, 10..12);
    let fills = caller.hear(&mut desk);
    halt(&mut desk, 11);
    let told = caller.hear(&mut desk);
    let undone = of_type(&told, "H");
    assert_eq!(brief(&undone, &[11, 32, 14, 151, 6]), ["8|11=b|32=100|14=100|151=0|6=100.00"]);
    assert_eq!((undone[0].get(19), brief(&of_type(&told, "4"), &[14])), (fills[1].get(17), vec!["8|14=100".into()]));
}

#[test]
fn a_mass_cancel_counts_a_block_as_one_order_though_it_has_no_slice_out() {
    let mut desk = desk();
    let (mut caller, end) = (Caller::logged_on(&mut desk, "FUND", Habit::Asks), desk.now + Duration::from_secs(80_000));
    caller.ask(&mut desk, &[&format!("{BLOCK}|847=3|59=6|126={}", timestamp(end))]);
    assert!(desk.keeper.working().is_empty());
    assert_eq!(brief(&caller.ask(&mut desk, &["q|11=m|530=7"]), &[533, 150]), ["B", "r|533=1", "8|150=4"]);
}

#[test]
fn a_clordid_that_was_once_a_cancels_names_the_block_or_the_rejection_that_has_it_now() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Resets);
    caller.ask(&mut desk, &[&order("a", 1)]);
    serve(&mut desk, 10..11);
    caller.ask(&mut desk, &["F|11=b|41=a", "F|11=r|41=a"]);
    caller.ask(&mut desk, &[BLOCK, &order("r", 1).replace("ACME", "NOPE")]);
    let answers = caller.ask(&mut desk, &["H|11=b|55=ACME|54=1", "H|11=r|55=ACME|54=1", "F|11=c|41=b"]);
    assert_eq!(brief(&answers[..3], &[11, 39]), ["8|11=b|39=0", "8|11=r|39=8", "8|11=c|39=6"]);
}

#[test]
fn a_working_list_is_never_called_rejected() {
    let mut desk = desk();
    let leg = |symbol| serde_json::json!({"side": "buy", "size": 9, "symbol": symbol, "limit": "101"});
    let list = serde_json::from_value(serde_json::json!({"id": "l", "legs": [leg("ACME"), leg("BOLT")]})).unwrap();
    desk.keeper.take_parent(&mut desk.line, desk.now, list, Default::default()).unwrap();
    desk.commit();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Resets);
    let answers = caller.ask(&mut desk, &["H|11=l|55=ACME|54=1", "F|11=c|41=l"]);
    assert_eq!(brief(&answers, &[372, 39]), ["j|372=H", "j|372=F"]);
}

#[test]
fn a_mass_cancel_that_was_queued_during_a_crash_stops_the_blocks_from_before_it() {
    for (is_after_the_block, report, filled) in [(true, "r|531=7|533=1", 100), (false, "r|531=0", 250)] {
        let (mut desk, mut caller) = working();
        let sent =
            if is_after_the_block { desk.now + Duration::from_secs(2) } else { desk.now - Duration::from_secs(5) };
        serve(&mut desk, 10..11);
        caller.hear(&mut desk);
        let mut desk = desk.crash(20);
        caller.log_on(&mut desk);
        let mut answers = caller.ask(&mut desk, &[&format!("q|11=m|530=7|43=Y|122={}", timestamp(sent))]);
        serve(&mut desk, 11..60);
        answers.extend(caller.hear(&mut desk));
        answers.retain(|answer| answer.kind == "r");
        assert_eq!(brief(&answers, &[531, 533]), [report]);
        assert_eq!(qm_desk::Blotter::block(&desk.line, "b").unwrap().unwrap().filled.0, filled);
    }
}

#[test]
fn a_mass_cancel_has_its_report_only_once_no_snapshot_would_go_on_with_a_block() {
    for crashes in [false, true] {
        let mut desk = super::restores::at_home();
        let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
        let end = timestamp(desk.now + Duration::from_secs(80_000));
        caller.ask(&mut desk, &[&format!("{BLOCK}|847=3|59=6|126={end}")]);
        let snapshot = desk.snapshot();
        desk.ledger.is_down = true;
        let request = format!("q|11=m|530=7|50=desk|60={}", timestamp(desk.now));
        let told = caller.ask(&mut desk, &[&request, &format!("{request}|97=Y")]);
        assert_eq!(brief(&told, &[]), ["B", "B"]);
        desk.ledger.is_down = false;
        if crashes {
            desk = desk.crash(10);
            caller.log_on(&mut desk);
        }
        serve(&mut desk, 10..12);
        caller.hear(&mut desk);
        let reports = Vec::from_iter(caller.engine.told.iter().filter(|it| it.kind == "r").cloned());
        assert_eq!(brief(&reports, &[11, 533, 57]), ["r|11=m|533=1|57=desk"; 2]);
        assert!(reports[1].flag(97) && reports[0].flag(97) == crashes);

        let mut desk = desk.roll_back(&snapshot, 12);
        serve(&mut desk, 10..14);
        assert_eq!(
            qm_desk::Blotter::block(&desk.line, "b").unwrap().unwrap().parent.state,
            qm_api::ParentState::Stopped
        );
    }
}

/// The OrdStatus of each Trade, once all who had its ExecID are seen to agree on that and on its time.
fn statuses(callers: &[&Caller]) -> Vec<String> {
    let mut all = std::collections::BTreeMap::new();
    for fill in callers.iter().flat_map(|caller| of_type(&caller.engine.told, "F")) {
        let first = all.entry(fill.get(17).unwrap().to_owned()).or_insert(fill.clone());
        assert_eq!(show(first, &[17, 39, 60]), show(&fill, &[17, 39, 60]), "one ExecID has two statuses");
    }
    all.values().map(|fill| fill.get(39).unwrap().into()).collect()
}

fn drop_copy(desk: &mut Desk, name: &str) -> Caller {
    super::management::call(desk, name, || super::management::visitor(qm_account::Role::Read))
}

#[test]
fn a_slices_fill_has_its_blocks_status_in_a_drop_copy_too_and_the_slice_then_ends() {
    for (is_cancelled, expected) in [(false, &["1", "1", "2"][..]), (true, &["1"])] {
        let (mut desk, mut caller) = working();
        let [mut present, mut away] = ["HERE", "AWAY"].map(|name| drop_copy(&mut desk, name));
        if is_cancelled {
            caller.ask(&mut desk, &["F|11=c|41=b"]);
        }
        for slot in 10..14 {
            serve(&mut desk, slot..slot + 1);
            _ = [&mut caller, &mut present].map(|it| it.hear(&mut desk));
        }
        _ = [0, 1].map(|_| away.hear(&mut desk));
        assert_eq!(statuses(&[&caller, &present, &away]), expected);
        for told in [present.engine.told, away.engine.told] {
            let fills = of_type(&told, "F");
            let last_word = |fill: &Message| told.iter().rfind(|it| it.get(11) == fill.get(11)).unwrap().clone();
            assert_eq!(
                brief(&Vec::from_iter(fills.iter().map(last_word)), &[39, 151]),
                vec!["8|39=2|151=0"; expected.len()]
            );
        }
    }
}

fn find_slices(has_the_block: bool) {
    let mut desk = desk();
    let (mut caller, older) = (Caller::logged_on(&mut desk, "FUND", Habit::Resets), desk.backup());
    caller.ask(&mut desk, &[BLOCK]);
    let backup = if has_the_block { desk.backup() } else { older };
    let held = serve(&mut desk, 10..13);
    caller.hear(&mut desk);
    let mut desk = desk.restore(&backup, 16);
    let mut copy = drop_copy(&mut desk, "COPY");
    caller.log_on(&mut desk);
    for (slot, own) in (10..).zip(held) {
        desk.settle(slot, |it| it.traders.push(own));
        _ = [&mut caller, &mut copy].map(|it| it.hear(&mut desk));
    }
    serve(&mut desk, 13..20);
    _ = [&mut caller, &mut copy].map(|it| it.hear(&mut desk));
    assert_eq!(
        (statuses(&[&caller, &copy]), of_type(&copy.engine.told, "F").len()),
        (["1", "1", "2"].map(Into::into).into(), 3)
    );
}

#[test]
fn a_slice_that_a_backup_lacked_is_found_with_the_status_that_its_fill_had() {
    find_slices(true);
}

/// A known bug: no packet says that its order is a slice.
#[test]
#[should_panic(expected = "one ExecID has two statuses")]
fn a_slice_is_found_with_the_status_that_its_fill_had_though_the_backup_lacks_its_block() {
    find_slices(false);
}
