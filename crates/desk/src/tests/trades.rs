//! The export of a day's fills.

use qm_account::read_trades;
use qm_maker::Quoter;
use qm_market::MakerId;
use qm_protocol::SetBack;

use super::*;

const SPECIMENS_OWNER: &str = "trader 9 of 8f1bdfa6528da3e94ca36006ce7202f48a40560f44e32269ded3c870391f1184";

#[test]
fn a_stopped_daemons_folder_gives_each_fill_with_its_time_costs_and_mark_outs() {
    let mut rig = rig();
    let mut serve = |slot: u64, reference, filled: Option<OrderRequest>| {
        let order = filled.as_ref().map(|it| it.order(&Listing::example()).unwrap());
        filled.into_iter().for_each(|it| _ = rig.submit(it).unwrap());
        rig.sent(slot);
        rig.settle(slot, |it| {
            let Verdict::Result { references, .. } = &mut it.verdict else { unreachable!() };
            references.prices = [Some(Price(reference)); 2].into_iter().collect();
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
    let refusal =
        |(date, is_partial)| qm_account::trades::prepare(&rig.line, date, is_partial, now).err().map(|it| it.code);
    let asked = [("1970-01-01", false), ("1970-01-01", true), ("1970-01-02", false)];
    assert_eq!(asked.map(refusal), [Some(Code::NotReady), None, None]);
}

#[test]
fn a_running_daemon_that_has_not_heard_of_the_latest_slots_exports_only_as_partial() {
    let mut rig = rig();
    rig.idles(9..20);
    let refusal = |(slot, is_partial)| {
        let now = rig.line.close(Slot(slot)).unwrap();
        qm_account::trades::prepare(&rig.line, "1970-01-01", is_partial, now).err().map(|problem| problem.code)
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
        rig.line.entries.push(qm_store::Entry::new(number, None, &Ticket { number, ..filled.clone() }));
    }
    rig.commit();
    let start = std::time::Instant::now();
    let json = serde_json::to_vec(
        &qm_account::trades::prepare(&rig.line, "1970-01-01", false, rig.now).unwrap()(&|| true).unwrap(),
    )
    .unwrap();
    assert_eq!(serde_json::from_slice::<Vec<qm_account::Trade>>(&json).unwrap().len(), count);
    println!("{count} fills, {} bytes of JSON, in {:?}", json.len(), start.elapsed());
}

#[test]
fn an_export_reads_only_the_entries_of_its_day_once_older_records_have_been_indexed() {
    const DAYS: [&str; 3] = ["1970-01-01", "1970-01-02", "1970-01-03"];
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.ends(10, the_order(), FILLED);
    let filled = rig.ticket("a");
    let fill = |line: &mut Line, day: u64| {
        let number = line.number();
        qm_store::Entry::new(number, None, &Ticket { number, slot: 10 + 86_400 * day, ..filled.clone() })
    };
    // By day: the fills that it exports, and the entries that it reads for them.
    let export = |rig: &Rig<Blotter>| {
        DAYS.map(|day| {
            let steps = std::cell::Cell::new(0);
            let go_on = || steps.replace(steps.get() + 1) < usize::MAX;
            let fills = qm_account::trades::prepare(&rig.line, day, true, rig.now).unwrap()(&go_on).unwrap().len();
            (fills, steps.get() - fills)
        })
    };
    // As format 4 wrote them, with no index.
    rig.line.changes.push(qm_store::Shelf::<()>::new("slots of fills").clear("", 0..u64::MAX));
    rig.commit();
    let entries = Vec::from_iter((1..15_000).map(|nth| fill(&mut rig.line, nth / 5000)));
    rig.line.store.commit(&rig.line.mark, &entries, &[]).unwrap();
    assert!(export(&rig).iter().all(|&(fills, read)| fills == 5000 && read == 15_000));

    for _ in 0..20 {
        let found_late = fill(&mut rig.line, 0);
        rig.line.entries.push(found_late);
        rig.commit();
    }
    let days = export(&rig);
    assert_eq!(days.map(|(fills, _)| fills), [5020, 5000, 5000]);
    assert!(days.iter().all(|&(_, read)| read < 7200), "{days:?}");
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
        let export =
            qm_account::trades::prepare(&rig.line, "1970-01-02", false, rig.line.close(Slot(midnight)).unwrap());
        export.map(|export| export(&|| true).unwrap().len()).map_err(|problem| problem.code)
    };
    assert_eq!(export(&rig), Err(Code::NotReady));
    let void = vec![Slot(midnight - 2)..Slot(midnight)];
    rig.hear(Report::Recovered(qm_client::Recovered { slots: Vec::new(), void }.into()));
    assert_eq!(export(&rig), Ok(1));
}

fn export(rig: &Rig<impl qm_account::Keeper>, date: &str, is_partial: bool) -> Result<Vec<qm_account::Trade>, Code> {
    let export = qm_account::trades::prepare(&rig.line, date, is_partial, rig.now);
    export.map(|export| export(&|| true).unwrap()).map_err(|problem| problem.code)
}

/// A power cut may take every file that is not synced, and a copy may have read them long before the log.
#[test]
fn the_log_alone_gives_a_makers_proofs_and_mark_outs_in_whatever_order_the_slots_came() {
    let mut rig = Rig::new(Account::Maker(MakerId(0)), |line| Quoter::load(MakerId(0), [].into(), line).unwrap());
    let fill = |settled: &mut qm_client::Settled| {
        let book = qm_market::Book { asset: qm_market::Asset(0), side: Side::Buy, band: 0 };
        let lines = vec![(qm_market::ReportLine { book, fills: 1, lots: qm_market::Lots(5) }, Price(10_010))];
        let (slot, references) = (Some(settled.slot), settled.verdict.references().unwrap().clone());
        settled.makers.push(qm_client::MakerOutcome {
            maker: MakerId(0),
            quotes: None,
            cleared: qm_client::Cleared { slot, references, lines },
            short: Vec::new(),
            statement: qm_primitives::Word::new(0),
        });
    };
    rig.hear(Report::Missing(Slot(9)..Slot(10)));
    rig.settle(10, fill);
    rig.hear(Report::Proved(Slot(10)));
    (11..200).for_each(|slot| rig.settle(slot, |_| {}));
    rig.recover(9, fill);
    for file in std::fs::read_dir(rig.folder.path()).unwrap().map(Result::unwrap) {
        if file.file_name() != "records" && file.path().is_file() {
            std::fs::remove_file(file.path()).unwrap();
        }
    }
    let rig = rig.crash(200);
    let figures =
        |it: &qm_account::Trade| (it.slot, it.proof, [it.markout_1_bps, it.markout_10_bps, it.markout_60_bps]);
    let expected = [9, 10].map(|slot| (slot, Some(Proof::Proved), [Some(10.0); 3]));
    assert_eq!(Vec::from_iter(export(&rig, "1970-01-01", true).unwrap().iter().map(figures)), expected);
    assert_eq!(qm_account::slot_log::SLOTS.count(&rig.line.store).unwrap(), 7, "slots 9, 10, 11, 19, 20, 69 and 70");
}

#[test]
fn the_records_of_format_2_export_what_they_did_even_if_a_full_disk_has_cut_a_time_short() {
    for torn in [0, 4] {
        let folder = qm_store::testing::specimen();
        let [records, slots, fills] = ["records", "slots", "fills.json"].map(|name| folder.path().join(name));
        let mut bytes = std::fs::read(&slots).unwrap();
        bytes[6 * 137 + 5..][..torn].fill(0);
        std::fs::write(slots, bytes).unwrap();
        let (venue, account) = (rig().venue, Account::Trader(ME));
        let (store, mark) = qm_account::mark::Store::open(&records, SPECIMENS_OWNER.into()).unwrap();
        store
            .commit(&qm_account::mark::Mark { owner: qm_account::mark::owner(account, venue.id), ..mark }, &[], &[])
            .unwrap();
        drop(store);
        for _ in 0..2 {
            let (trades, _) = read_trades(&venue, account, folder.path(), "2027-01-09").unwrap();
            assert_eq!(serde_json::to_string(&trades).unwrap(), std::fs::read_to_string(&fills).unwrap().trim());
        }
    }
}

/// The ledger's time goes back by an hour after slot 10, and so slot 0 to before 1970. Slots go on from 3,620.
#[test]
fn a_set_back_moves_no_earlier_fill_out_of_its_day_and_no_later_one() {
    let set_back = SetBack(3_600_000_000);
    let fill = |id: &'static str, set_back| {
        move |settled: &mut qm_client::Settled| {
            let (order, label, outcome) = (the_order(), Some(Label::of(id)), FILLED);
            settled.traders.push(TraderOutcome { trader: ME, order, label, outcome, receipts: 7, statement: None });
            settled.set_back = Some(set_back);
        }
    };
    let mut rig = super::controls::limited("day_value = 60000").crash(3621);
    let schedule = qm_protocol::Schedule { set_back, ..rig.line.timetable.unwrap().schedule };
    rig.now = schedule.close(Slot(3620));
    rig.hear(Report::Rescheduled(schedule));
    rig.hear(Report::Missing(Slot(10)..Slot(3620)));
    rig.settle(3620, fill("b", set_back));
    let void = vec![Slot(11)..Slot(3620)];
    rig.hear(Report::Recovered(qm_client::Recovered { slots: Vec::new(), void }.into()));
    assert_eq!(export(&rig, "1970-01-01", false).err(), Some(Code::NotReady));
    assert_eq!(rig.keeper.limits(&rig.line)[0].used, None);

    rig.recover(10, fill("a", SetBack(0)));
    let times = export(&rig, "1970-01-01", false).unwrap().into_iter().map(|trade| trade.time);
    assert_eq!(Vec::from_iter(times), ["1970-01-01T00:16:50.000Z", "1970-01-01T00:17:00.000Z"]);
    assert_eq!(rig.keeper.limits(&rig.line)[0].used.as_deref(), Some("50050.00"));
}

#[test]
fn slots_are_missing_until_an_archive_has_shown_them_to_be_an_earlier_keys() {
    let mut rig = rig();
    rig.line.first_slot = Slot(100);
    rig.hear(Report::Missing(Slot(9)..Slot(100)));
    assert_eq!(rig.line.status().missing_slots, 91);
    rig.hear(Report::EarlierKey(Slot(60)));
    let rig = rig.crash(101);
    assert_eq!((rig.line.status().missing_slots, rig.line.client_config().gaps.count()), (40, 40));
}

/// So it can read a backup that cannot be written.
#[test]
fn an_export_from_a_stopped_daemons_folder_changes_no_byte_of_it() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.ends(10, the_order(), FILLED);
    let export = || qm_account::read_trades(&rig.venue, Account::Trader(ME), rig.folder.path(), "1970-01-01");
    assert!(export().is_err_and(|problem| problem.message.contains("another daemon")));
    drop(rig.line);
    let contents = || {
        let files = std::fs::read_dir(rig.folder.path()).unwrap().map(|entry| entry.unwrap().path());
        std::collections::BTreeSet::from_iter(files.map(|file| (std::fs::read(&file).unwrap(), file)))
    };
    let before = contents();
    assert_eq!(export().unwrap().0.len(), 1);
    assert!(contents() == before, "it has written to the folder");
}
