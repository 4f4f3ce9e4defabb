//! A folder of format 1, whose FIX journal is a file of its own. The rows are written out as that format had them.

use redb::{Database, TableDefinition};
use serde_json::json;

use super::conversations::{Caller, Desk, brief, desk, halt, of_type, order, request, settle};
use super::*;
use crate::engine::Habit;
use crate::tables::{FORMAT_1_ORDERS, SESSIONS};

/// "a", "b" and "c" have filled in slots 10 to 12. FUND was told of "a" before a reset, of "b" under number 7, and only
/// that "c" was taken. Its journal is newer than the records, which lack "d" and its fill in slot 13.
fn old_folder() -> (Desk, Caller, Vec<u8>) {
    let mut desk = desk();
    for (size, id) in (1..).zip(["a", "b", "c"]) {
        desk.keeper.submit(&mut desk.line, desk.now, request(id, size)).unwrap();
        desk.commit();
        settle(&mut desk, 9 + u64::from(size), Some((id, size)));
    }
    desk.line.changes.push(FORMAT_1_ORDERS.clear("", 0..1));
    desk.commit();

    let file = desk.folder.path().join("fix");
    let journal = Database::create(&file).unwrap();
    let transaction = journal.begin_write().unwrap();
    {
        let mut marks = transaction.open_table(TableDefinition::<&str, &[u8]>::new("marks")).unwrap();
        let numbers = json!({"next_in": 5, "next_out": 9});
        let put_off = json!({"waits": [null, {"kind": "8", "fields": [[11, "waits"], [150, "8"]]}]});
        let mark = json!({"numbers": numbers, "watched": {"c": "Taken"}, "put_off": put_off, "was_slow": false});
        ["FUND", "OTHER"].into_iter().for_each(|name| _ = marks.insert(name, mark.to_string().as_bytes()).unwrap());
        let mut sent = transaction.open_table(TableDefinition::<(&str, u64), &[u8]>::new("sent")).unwrap();
        for (number, id, name, slot) in [(7, "b", "2-5-end", 11), (8, "d", "4-6-end", 13)] {
            let fields = json!([[11, id], [17, name], [150, "F"], [58, format!("slot {slot}: filled")]]);
            let row = json!({"number": number, "at_us": 0, "body": {"kind": "8", "fields": fields}});
            sent.insert(("FUND", number), row.to_string().as_bytes()).unwrap();
        }
        let mut fills = transaction.open_table(TableDefinition::<(&str, &str), ()>::new("fills")).unwrap();
        ["a", "b", "d"].into_iter().for_each(|id| _ = fills.insert(("FUND", id), ()).unwrap());
        transaction.open_table(TableDefinition::<&str, ()>::new("rejected")).unwrap().insert("no", ()).unwrap();
    }
    transaction.commit().unwrap();
    drop(journal);
    let mut caller = Caller::new("FUND", Habit::Asks);
    (caller.engine.next_in, caller.engine.next_out) = (7, 5);
    (desk, caller, std::fs::read(file).unwrap())
}

fn assert_goes_on_where_it_was(mut desk: Desk, mut caller: Caller) {
    assert!(!desk.folder.path().join("fix").exists());
    let name = |id: &str| {
        let ticket = qm_desk::Blotter::find(&desk.line, id).unwrap();
        format!("{}-{}-end", ticket.number, ticket.taken_ms)
    };
    let (a, c) = (name("a"), name("c"));
    let told = of_type(&caller.log_on(&mut desk), "F");
    let expected = ["8|34=7|11=b|17=2-5-end|43=Y", "8|34=8|11=d|17=4-6-end|43=Y", &format!("8|34=12|11=c|17={c}")];
    assert_eq!(brief(&told, &[34, 11, 17, 43]), expected);
    caller.engine.send(&order("no", 1), desk.now);
    assert_eq!(brief(&caller.hear(&mut desk), &[150]), ["8|150=8"]);
    halt(&mut desk, 10);
    let undone = [&a, "2-5-end", &c, "4-6-end"].map(|name| format!("8|19={name}"));
    assert_eq!(brief(&of_type(&caller.hear(&mut desk), "H"), &[19]), undone);
    assert_eq!(brief(&of_type(&caller.engine.told, "8"), &[11]), ["8|11=no", "8|11=waits"]);
    assert_eq!(SESSIONS.count(&desk.line.store).unwrap(), 2);
}

#[test]
fn a_journal_of_format_1_keeps_its_numbers_its_reports_its_rejections_and_its_exec_ids() {
    let (desk, caller, _) = old_folder();
    assert_goes_on_where_it_was(desk.crash(14), caller);
}

#[test]
fn a_crash_while_a_journal_of_format_1_is_moved_loses_nothing() {
    for unmoved in [&["FUND", "OTHER"][..], &["OTHER"], &[]] {
        let (desk, caller, journal) = old_folder();
        let mut desk = desk.crash(14);
        for name in unmoved {
            let (sent, fills) = (crate::tables::SENT, crate::tables::FILLS);
            desk.line.changes.extend([SESSIONS.clear(name, 0..1), sent.clear(name, 0..99), fills.clear(name, 0..99)]);
        }
        desk.commit();
        std::fs::write(desk.folder.path().join("fix"), journal).unwrap();
        assert_goes_on_where_it_was(desk.crash(14), caller);
    }
}

#[test]
fn a_journal_of_format_1_that_comes_back_takes_no_session_back() {
    let (desk, mut caller, journal) = old_folder();
    let mut desk = desk.crash(14);
    caller.log_on(&mut desk);
    std::fs::write(desk.folder.path().join("fix"), journal).unwrap();
    assert!(caller.log_on(&mut desk.crash(14)).is_empty());
}

#[test]
fn a_journal_of_format_1_that_cannot_be_read_is_named_and_kept() {
    let (mut desk, ..) = old_folder();
    let file = desk.folder.path().join("fix");
    std::fs::write(&file, [1; 4096]).unwrap();
    assert!(take_over_journal(&mut desk.line).unwrap_err().to_string().contains("data/fix") && file.exists());
}
