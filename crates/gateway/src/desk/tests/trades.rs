//! The export of a day's fills.

use super::*;
use crate::read_trades;

#[test]
fn a_stopped_daemons_folder_gives_each_fill_with_its_time_costs_and_mark_outs() {
    let mut rig = rig();
    let mut serve = |slot: u64, reference, filled: Option<OrderRequest>| {
        let order = filled.as_ref().map(|it| it.order(&Listing::example()).unwrap());
        filled.into_iter().for_each(|it| _ = rig.submit(it).unwrap());
        rig.sent(slot);
        rig.settle(slot, |it| {
            let Verdict::Result { references, .. } = &mut it.verdict else { unreachable!() };
            *references = [Some(Price(reference)); 2].into_iter().collect();
            let outcome = order.map_or(Outcome::unfilled(Status::Cover), |_| FILLED);
            it.traders.push(TraderOutcome { trader: ME, order, label: None, outcome, receipts: 7, statement: None });
        });
    };
    serve(9, 9990, None);
    serve(10, 10_000, Some(request("a", 0)));
    serve(11, 10_020, Some(OrderRequest { side: Side::Sell, limit: "99".into(), ..request("b", 0) }));
    (12..21).for_each(|slot| serve(slot, 9910, None));
    rig.hear(Report::Proved(Slot(10)));
    rig.submit(request("unfilled", 0)).unwrap();
    rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(11) }));
    drop(rig.line);

    let read = |date| read_trades(&rig.venue, Account::Trader(ME), rig.folder.path(), date);
    let (trades, lack) = read("1970-01-01").unwrap();
    assert_eq!(lack, None, "nothing trades after a halt");
    let [bought, sold] = &trades[..] else { panic!("there were two fills") };
    let expected = serde_json::json!({
        "time": "1970-01-01T00:16:50.000Z", "slot": 10, "number": 1, "id": "a", "parent": null, "user": null, "symbol": "ACME",
        "side": "buy", "lots": 250, "price": "100.10", "value": "25025.00", "arrival": "99.90", "reference": "100.00",
        "arrival_cost_bps": 20.02, "cost_bps": 10.0, "markout_1_bps": 9.98, "markout_10_bps": -100.91, "markout_60_bps": null,
        "proof": "proved", "void": false,
    });
    assert_eq!(serde_json::to_value(bought).unwrap(), expected);
    assert_eq!((sold.cost_bps, sold.markout_1_bps, sold.void), (Some(9.98), Some(100.91), true));
    assert!(read("1970-01-02").unwrap().0.is_empty() && read("1/2/1970").is_err());
}

#[test]
fn a_day_of_which_the_records_lack_slots_is_exported_only_as_partial() {
    let mut rig = rig();
    rig.hear(Report::Missing(Slot(9)..Slot(600)));
    let now = rig.line.close(Slot(599)).unwrap();
    let refusal = |(date, is_partial)| crate::trades::prepare(&rig.line, date, is_partial, now).err().map(|it| it.code);
    let asked = [("1970-01-01", false), ("1970-01-01", true), ("1970-01-02", false)];
    assert_eq!(asked.map(refusal), [Some(Code::NotReady), None, None]);
}

#[test]
fn a_running_daemon_that_has_not_heard_of_the_latest_slots_exports_only_as_partial() {
    let mut rig = rig();
    rig.idles(9..20);
    let refusal = |(slot, is_partial)| {
        let now = rig.line.close(Slot(slot)).unwrap();
        crate::trades::prepare(&rig.line, "1970-01-01", is_partial, now).err().map(|problem| problem.code)
    };
    assert_eq!([(19, false), (20, false), (60, true)].map(refusal), [None, Some(Code::NotReady), None]);
}

#[test]
fn a_stopped_daemons_export_is_whole_only_if_its_records_go_past_that_day() {
    let mut rig = rig().crash(85_398);
    rig.line.mark.next = Some(Slot(85_398));
    rig.idles(85_398..85_400);
    drop(rig.line);
    let lack = |date| read_trades(&rig.venue, Account::Trader(ME), rig.folder.path(), date).unwrap().1;
    assert_eq!(lack("1970-01-01"), None);
    assert!(lack("1970-01-02").unwrap().message.contains("slots 85400 to 171799"));
}

/// `QUILLMARK_FILLS=100000` makes a benchmark of it.
#[test]
fn an_export_has_every_fill_of_a_long_day() {
    let count = std::env::var("QUILLMARK_FILLS").map_or(2500, |count| count.parse().unwrap());
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.ends(10, the_order(), FILLED);
    rig.idles(11..80);
    let filled = rig.ticket("a");
    for _ in 1..count {
        let number = rig.line.number();
        rig.line.entries.push(crate::store::Entry::new(number, None, &Ticket { number, ..filled.clone() }));
    }
    rig.commit();
    let start = std::time::Instant::now();
    let json = serde_json::to_vec(&crate::trades::prepare(&rig.line, "1970-01-01", false, rig.now).unwrap()().unwrap())
        .unwrap();
    assert_eq!(serde_json::from_slice::<Vec<crate::Trade>>(&json).unwrap().len(), count);
    println!("{count} fills, {} bytes of JSON, in {:?}", json.len(), start.elapsed());
}

#[test]
fn a_day_with_a_fill_that_no_order_has_taken_in_yet_is_exported_only_as_partial() {
    let midnight = 85_400;
    let mut rig = rig().crash(midnight - 3);
    rig.idles(midnight - 3..midnight - 2);
    rig.submit(request("a", 9)).unwrap();
    let mut rig = rig.crash(midnight + 1);
    rig.hear(Report::Missing(Slot(midnight - 2)..Slot(midnight)));
    rig.finds(midnight, "a", FILLED);
    let export = |rig: &Rig<Blotter>| {
        let export = crate::trades::prepare(&rig.line, "1970-01-02", false, rig.line.close(Slot(midnight)).unwrap());
        export.map(|export| export().unwrap().len()).map_err(|problem| problem.code)
    };
    assert_eq!(export(&rig), Err(Code::NotReady));
    let void = vec![Slot(midnight - 2)..Slot(midnight)];
    rig.hear(Report::Recovered(qm_client::Recovered { slots: Vec::new(), void }.into()));
    assert_eq!(export(&rig), Ok(1));
}
