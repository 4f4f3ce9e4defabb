//! Blocks and lists.

use super::controls::limited;
use super::*;

pub fn leg(side: Side, size: u32, symbol: &str) -> LegRequest {
    LegRequest {
        side,
        size: size.into(),
        symbol: symbol.into(),
        limit: None,
        limit_bps: Some(20),
        slice: None,
        min_slice: None,
    }
}

/// It buys 250 ACME, in slices of 100.
fn block() -> ParentRequest {
    ParentRequest {
        id: "block".into(),
        legs: vec![LegRequest { slice: Some(100.into()), ..leg(Side::Buy, 250, "ACME") }],
        slots: Some(20),
        over_seconds: None,
    }
}

#[test]
fn a_preview_gives_a_worst_price_and_the_most_cash_only_where_a_fixed_limit_bounds_them() {
    let rig = limited("order_lots = 1000");
    let preview = |limit: Option<&str>| {
        let legs = vec![LegRequest { limit: limit.map(str::to_owned), ..leg(Side::Buy, 10, "ACME") }];
        let mut preview = rig.keeper.preview(&rig.line, rig.now, &ParentRequest { legs, ..block() }).unwrap();
        let leg = preview.legs.remove(0);
        assert_eq!([leg.limit_now, preview.cash_now], ["100.20", "1002.00"]);
        [leg.worst_price, preview.cash_needed]
    };
    assert_eq!(preview(None), [None, None]);
    assert_eq!(preview(Some("105")), ["105.00", "1050.00"].map(|it| Some(it.into())));
}

#[easy_ext::ext(ParentsSteps)]
pub(super) impl Rig<Blotter> {
    fn work(&mut self, request: ParentRequest) -> Result<bool, Problem> {
        let taken = self.keeper.take_parent(
            &mut self.line,
            self.now,
            request,
            ParentOrigin { user: "ann".into(), ..ParentOrigin::default() },
        );
        self.commit();
        taken.map(|(_, is_new)| is_new)
    }

    fn progress(&self) -> (ParentState, Vec<u32>) {
        let parent = Blotter::find_parent(&self.line, "block").unwrap();
        (parent.state, parent.legs.iter().map(|leg| leg.filled.whole().unwrap()).collect())
    }

    /// Plays a venue that fills orders of up to `most` lots, and gives what each slot held.
    fn serve(&mut self, slots: std::ops::Range<u64>, most: u32) -> Vec<TraderOutcome> {
        let serve = |slot| {
            let held = self.commands.iter().find_map(|command| match *command {
                Command::Order { order, label, slot: Some(Slot(of)), .. } if of == slot => Some((order, label)),
                _ => None,
            });
            let (order, label) = held.unzip();
            let unfilled = Outcome::unfilled(if held.is_some() { Status::NoQuote } else { Status::Cover });
            let outcome = order.filter(|it| it.size.0 <= most).map_or(unfilled, |it| Outcome::filled(it.limit));
            let own = TraderOutcome { trader: ME, order, label, outcome, receipts: 7, statement: None };
            self.sent(slot);
            self.settle(slot, |it| it.traders.push(own));
            own
        };
        slots.map(serve).collect()
    }
}

fn terms(held: &[TraderOutcome]) -> Vec<String> {
    held.iter().filter_map(|it| it.order).map(|it| format!("{} {} at {}", it.side, it.size.0, it.limit.0)).collect()
}

#[test]
fn a_block_goes_down_to_a_band_that_is_quoted_and_fills_exactly_its_size() {
    let mut rig = limited("collar_bps = 50");
    let request = ParentRequest { legs: vec![leg(Side::Buy, 2500, "ACME")], ..block() };
    assert_eq!([request.clone(), request].map(|it| rig.work(it)), [Ok(true), Ok(false)]);
    assert_eq!(
        terms(&rig.serve(10..30, 1000)),
        [2500, 1000, 1500, 1000, 500].map(|size| format!("buy {size} at 10020"))
    );
    assert_eq!(rig.progress(), (ParentState::Filled, vec![2500]));
    assert_eq!(
        [rig.work(block()).map_err(|it| it.code), rig.submit(super::request("block", 0))],
        [Err(Code::IdInUse); 2]
    );
    rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(13) }));
    assert_eq!(rig.progress(), (ParentState::Stopped, vec![1000]));
}

#[test]
fn a_list_buys_only_once_its_sales_have_filled_and_sends_nothing_after_its_end() {
    let purchase = LegRequest { limit: Some("100.05".into()), ..leg(Side::Buy, 5, "ACME") };
    let list = ParentRequest { legs: vec![purchase, leg(Side::Sell, 9, "BOLT")], slots: Some(2), ..block() };
    for (most, second, progress) in [
        (9, "buy 5 at 10005", (ParentState::Filled, vec![5, 9])),
        (5, "sell 9 at 9980", (ParentState::Stopped, vec![0, 0])),
    ] {
        let mut rig = limited("collar_bps = 50");
        rig.work(list.clone()).unwrap();
        assert_eq!(terms(&rig.serve(10..20, most)), ["sell 9 at 9980", second]);
        assert_eq!(rig.progress(), progress);
    }
}

#[test]
fn a_list_with_one_bad_leg_names_it_and_sends_nothing() {
    let mut rig = limited("order_lots = 2000\nday_value = 150000");
    for (bad, cause) in [
        (leg(Side::Buy, 1, "NOPE"), "buy 1 NOPE: \"NOPE\" is not listed"),
        (leg(Side::Sell, 1, "ACME"), "ACME has two legs"),
        (leg(Side::Sell, 1001, "BOLT"), "needs 1001 BOLT, and the account has 1000"),
        (LegRequest { slice: Some(10.into()), ..leg(Side::Buy, 2001, "BOLT") }, "order_lots = 2000"),
        (leg(Side::Buy, 1400, "BOLT"), "day_value"),
        (LegRequest { limit_bps: None, ..leg(Side::Buy, 1, "BOLT") }, "needs a limit"),
    ] {
        let refusal = rig.work(ParentRequest { legs: [block().legs, vec![bad]].concat(), ..block() }).unwrap_err();
        assert!(refusal.message.contains(cause) && rig.commands.is_empty(), "{refusal}");
    }
}

#[test]
fn what_is_left_of_a_block_counts_against_the_limits_until_a_cancel_of_all_ends_it() {
    let mut rig = limited("max_position = 1400");
    rig.work(block()).unwrap();
    assert_eq!(rig.submit(request("a", 0)), Err(Code::OverLimit));
    rig.keeper.cancel_all(&mut rig.line, &Selection::default(), "bob").unwrap();
    assert_eq!(terms(&rig.serve(10..15, 100)).len(), 1);
    assert_eq!((rig.progress(), rig.submit(request("a", 0))), ((ParentState::Stopped, vec![100]), Ok(true)));
}

#[test]
fn a_backup_sends_only_the_rest_of_a_block_and_counts_or_names_the_slices_that_it_lacks() {
    for has_the_block in [true, false] {
        let mut rig = limited("collar_bps = 50");
        let older = rig.backup();
        rig.work(block()).unwrap();
        let backup = if has_the_block { rig.backup() } else { older };
        let held = rig.serve(10..12, 100);
        let mut rig = rig.restore(&backup, 12);
        for (slot, own) in (10..).zip(held) {
            assert!(!has_the_block || rig.progress().0 == ParentState::Unknown);
            rig.settle(slot, |it| it.traders.push(own));
        }
        let again = rig.work(block()).map_err(|problem| problem.code);
        assert_eq!(terms(&rig.serve(12..20, 100)), Vec::from_iter(has_the_block.then_some("buy 50 at 10020")));
        if has_the_block {
            assert_eq!((again, rig.progress()), (Ok(false), (ParentState::Filled, vec![250])));
            let trades =
                qm_account::trades::prepare(&rig.line, "1970-01-01", true, rig.now).unwrap()(&|| true).unwrap();
            let whose = Vec::from_iter(trades.iter().map(|it| (it.parent.as_deref(), it.user.as_deref())));
            assert_eq!(whose, [(Some("block"), Some("ann")); 3]);
        } else {
            assert_eq!(
                (again, Blotter::find_parent(&rig.line, "block").err().unwrap().code),
                (Err(Code::IdInUse), Code::IdInUse)
            );
        }
    }
}

#[test]
fn a_block_that_can_get_no_slot_before_its_end_makes_no_slice_and_holds_up_no_order() {
    let mut rig = limited("order_lots = 999");
    submit_others(&mut rig, 5, 0);
    rig.work(ParentRequest { slots: Some(3), ..block() }).unwrap();
    rig.serve(10..15, 0);
    assert_eq!((rig.progress(), rig.line.mark.entries), ((ParentState::Stopped, vec![0]), 5));
    rig.submit(OrderRequest { size: 100.into(), limit: "100.20".into(), ..request("alike", 0) }).unwrap();
    assert_eq!(terms(&rig.serve(15..16, 100)), ["buy 100 at 10020"]);
}

#[test]
fn a_block_that_the_desks_halt_stops_says_so() {
    let mut rig = limited("collar_bps = 50");
    rig.work(block()).unwrap();
    rig.keeper.halt(&mut rig.line, rig.now, "risk").unwrap();
    rig.commit();
    assert!(Blotter::find_parent(&rig.line, "block").unwrap().why.unwrap().contains("halted by risk"));
}

#[test]
fn whatever_stops_a_list_calls_back_the_slices_that_it_has_out() {
    for is_unfunded in [false, true] {
        let mut rig = limited("order_lots = 999");
        let legs = vec![leg(Side::Buy, 5, "ACME"), leg(Side::Buy, 9, "BOLT")];
        rig.work(ParentRequest { legs, ..block() }).unwrap();
        if is_unfunded {
            let order = rig.keeper.open[0].claim.order;
            rig.ends(10, Some(order), Outcome::unfilled(Status::Unfunded));
        } else {
            let slice = rig.keeper.id_out_in(Slot(10));
            rig.keeper.cancel(&mut rig.line, &slice, "ann").unwrap();
            rig.commit();
        }
        assert!(matches!(rig.commands.last(), Some(Command::Cancel(ME, Slot(11)))));
        [10, 11].into_iter().for_each(|slot| rig.hear(Report::Cancelled(ME, Slot(slot))));
        assert_eq!((rig.progress(), rig.slots_ordered()), ((ParentState::Stopped, vec![0, 0]), vec![10, 11]));
    }
}

#[test]
fn a_list_is_the_same_however_its_limits_are_written() {
    let mut rig = limited("order_lots = 999");
    let answers = ["90.50", "90.5", "90.51"].map(|limit| {
        let legs = vec![LegRequest { limit: Some(limit.into()), ..leg(Side::Sell, 5, "ACME") }];
        rig.work(ParentRequest { legs, ..block() }).map_err(|problem| problem.code)
    });
    assert_eq!(answers, [Ok(true), Ok(false), Err(Code::IdInUse)]);
}

#[test]
fn a_halt_that_undoes_a_filled_block_tells_of_it() {
    let mut rig = limited("collar_bps = 50");
    rig.work(block()).unwrap();
    rig.serve(10..15, 100);
    let filled = Blotter::find_parent(&rig.line, "block").unwrap();
    rig.events.clear();
    rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(11) }));
    let told = rig
        .events
        .iter()
        .filter_map(|it| if let Event::Parent(it) = it { Some((it.state, it.revision)) } else { None });
    assert_eq!(
        (filled.state, Vec::from_iter(told)),
        (ParentState::Filled, vec![(ParentState::Stopped, filled.revision + 1)])
    );
}
