//! Fills that the next result tells of, with refused slots, gaps, restarts and successions between the two.

use qm_migrate::testing::Succeeding;
use serde_json::json;

use super::*;
use qm_account::testing::{estate, missed};

const ONE_FILL: &str = "cap = { window_slots = 50, lots = 100 }";

fn outcome(rig: &Rig<Quoter>, slot: u64, made_in: u64, sold: u32) -> MakerOutcome {
    let line = (ReportLine { book: book(Side::Buy, 0), fills: 1, lots: Lots(sold) }, Price(10_001));
    let lines = Vec::from_iter((sold > 0).then_some(line));
    let cleared = Cleared { slot: Some(Slot(made_in)), references: references(10_000), lines };
    MakerOutcome { maker: ME, quotes: Some(rig.packet(slot)), cleared, short: vec![], statement: Word::new(AMPLE) }
}

#[easy_ext::ext(Telling)]
impl Rig<Quoter> {
    fn tell(&mut self, slot: u64, made_in: u64, sold: u32) {
        let outcome = outcome(self, slot, made_in, sold);
        self.settle(slot, |settled| settled.makers.push(outcome));
    }

    /// Plays a slot, and says whether it has no quote because earlier ones take up the cap.
    fn awaits_a_report(&mut self, slot: u64) -> bool {
        self.announce(slot, 10_000, 2);
        let why = self.withheld();
        self.sent(slot);
        why.contains("whose reports have not come") && !qm_maker::is_quoted(ACME, &self.packet(slot))
    }

    /// The slots and lots of the fills that stand, if the export up to this slot is whole.
    fn day_until(&self, slot: u64) -> Option<Vec<(u64, u32)>> {
        let export = qm_account::trades::prepare(&self.line, "1970-01-01", false, self.line.close(Slot(slot)).unwrap());
        let trades = export.ok()?(&|| true).unwrap();
        Some(trades.iter().filter(|it| !it.void).map(|it| (it.slot, it.lots.whole().unwrap())).collect())
    }
}

fn has_quoted_in_slot_10(cap: &str) -> Rig<Quoter> {
    let mut rig = rig(with(cap));
    rig.tell(9, 8, 0);
    assert!(rig.play(10, 10_000));
    rig.tell(10, 9, 0);
    rig
}

#[test]
fn a_day_is_not_whole_and_a_cap_is_not_free_until_the_next_result_has_told_of_its_last_slot() {
    let mut rig = has_quoted_in_slot_10("cap = { window_slots = 5, lots = 100 }");
    assert!(!rig.play(11, 10_000));
    rig.settle(11, |_| {});
    let mut rig = rig.crash(12);
    rig.play(12, 10_000);
    rig.settle(12, |_| {});
    assert!(rig.awaits_a_report(13) && rig.day_until(10).is_none());

    rig.tell(13, 10, 7);
    assert_eq!(rig.day_until(10), Some(vec![(10, 7)]));
}

#[test]
fn a_day_is_not_whole_while_the_result_that_tells_of_it_is_in_a_later_gap() {
    let mut rig = has_quoted_in_slot_10("");
    rig.settle(11, |_| {});
    rig.hear(Report::Missing(Slot(12)..Slot(14)));
    rig.tell(14, 13, 0);
    assert_eq!(rig.day_until(10), None);
    for (slot, outcome) in [(13, outcome(&rig, 10, 12, 0)), (12, outcome(&rig, 10, 10, 7))] {
        rig.recover(slot, |settled| settled.makers.push(outcome));
    }
    assert_eq!(rig.day_until(13), Some(vec![(10, 7)]));
}

#[test]
fn quotes_that_an_archive_shows_in_the_last_result_take_up_the_cap() {
    let mut rig = has_quoted_in_slot_10(ONE_FILL);
    let quoted = outcome(&rig, 10, 10, 0);
    (11..13).for_each(|slot| rig.sent(slot));
    rig.hear(Report::Missing(Slot(11)..Slot(12)));
    rig.settle(12, |_| {});
    rig.recover(11, |settled| settled.makers.push(quoted));
    assert!(rig.awaits_a_report(13));
    rig.tell(13, 11, 0);
    assert!(rig.play(14, 10_000), "{}", rig.withheld());
}

#[test]
fn quotes_in_a_predecessors_last_result_that_the_maker_missed_are_untold_at_the_successor() {
    let mut old = has_quoted_in_slot_10("");
    old.play(11, 10_000);
    let last = missed(11, "maker", json!({"has_quotes": true, "fills": [], "made_in": [10, [10_000, 10_000]]}));
    let mut new = old.succeed(estate(11, 12), true).take_in(&[last]);
    assert!(new.line.mark.stops.untold.has_quoted(ACME) && new.day_until(11).is_none());
    new.tell(12, 11, 7);
    assert_eq!(new.day_until(11), Some(vec![(11, 7)]));
}

#[test]
fn a_fill_that_a_void_result_told_of_counts_once_when_the_successor_tells_it_again() {
    let mut old = has_quoted_in_slot_10(ONE_FILL.replace("100", "250").as_str());
    old.play(11, 10_000);
    old.tell(11, 10, 90);
    old.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(11) }));
    assert_eq!(old.day_until(11), None, "its only word of a fill that stands is void");

    let mut ended = estate(10, 12);
    ended.end.void_from = Some(Slot(11));
    let mut new = old.succeed(ended, true);
    new.settle(12, |_| {});
    assert!(new.awaits_a_report(13) && new.day_until(11).is_none());
    new.tell(13, 10, 90);
    assert_eq!(new.day_until(11), Some(vec![(10, 90)]));
    assert!(new.play(14, 10_000), "{}", new.withheld());
}

#[test]
fn the_list_of_fills_is_not_whole_once_the_result_that_tells_of_a_slot_is_overdue() {
    let is_whole = |rig: &Rig<Quoter>| rig.line.check_history(false).is_ok();
    for is_ledger_down in [false, true] {
        let mut rig = has_quoted_in_slot_10("");
        rig.hear(Report::Cleared(Slot(10)));
        assert!(is_whole(&rig));
        if is_ledger_down {
            (11..17).for_each(|slot| rig.sent(slot));
            rig.line.clock = rig.line.close(Slot(16)).unwrap();
        } else {
            rig.settle(11, |settled| settled.verdict = Verdict::Refused(Refusal::TooFewNodes));
        }
        let problem = rig.line.check_history(false).err().unwrap();
        assert!(problem.code == Code::NotReady && problem.message.contains("after slot 10"), "{}", problem.message);
        assert!(rig.line.check_history(true).is_ok());
        rig.tell(if is_ledger_down { 11 } else { 12 }, 10, 7);
        assert!(is_whole(&rig));
    }
}

#[test]
fn a_maker_is_told_of_a_slot_that_did_not_read_its_quotes() {
    let mut rig = has_quoted_in_slot_10("");
    assert!(rig.play(11, 10_000) && rig.keeper.view(&rig.line).rules[0].in_force);
    let unread = MakerOutcome { quotes: None, ..outcome(&rig, 11, 10, 0) };
    rig.settle(11, |settled| {
        let Verdict::Result { unread_makers, .. } = &mut settled.verdict else { unreachable!() };
        *unread_makers = [ME].into();
        settled.makers.push(unread);
    });
    let spell = rig.keeper.activity()[0].spells[0].clone();
    assert!(spell.last == 11 && spell.why.contains("did not read"), "{}", spell.why);
    assert!(!rig.keeper.view(&rig.line).rules[0].in_force);
}

#[test]
fn a_fill_is_proved_only_once_its_own_slot_and_the_one_that_told_of_it_both_are() {
    use qm_api::Proof;
    let proof = |rig: &Rig<Quoter>| {
        let export = qm_account::trades::prepare(&rig.line, "1970-01-01", true, Time(0)).unwrap();
        export(&|| true).unwrap()[0].proof.unwrap()
    };
    let mut rig = has_quoted_in_slot_10("");
    rig.play(11, 10_000);
    rig.tell(11, 10, 7);
    rig.hear(Report::Proved(Slot(11)));
    assert_eq!(proof(&rig), Proof::Pending);
    rig.hear(Report::Proved(Slot(10)));
    assert_eq!(proof(&rig), Proof::Proved);

    let mut new = has_quoted_in_slot_10("").succeed(estate(10, 11), true);
    new.tell(11, 10, 7);
    new.hear(Report::Proved(Slot(11)));
    assert_eq!(proof(&new), Proof::Unchecked);
}
