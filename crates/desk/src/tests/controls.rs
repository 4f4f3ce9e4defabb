//! Limits, the desk's halt, cancels and replacements.

use qm_account::mark::Traded;
use qm_primitives::Time;

use super::*;

const NO_QUOTE: Outcome = Outcome { status: Status::NoQuote, fill: None };

/// It holds 1,000 lots of each asset, whose references are 100.00. Its next order goes in slot 10.
pub fn limited(limits: &str) -> Rig<Blotter> {
    let mut rig = Rig::new(Account::Trader(ME), |line| {
        let mut blotter = Blotter::load(ME, line).unwrap();
        crate::write_unlimited(&line.folder).unwrap();
        blotter.obey(line, line.folder.clone()).unwrap();
        blotter
    });
    rig.set_limits(limits).unwrap();
    rig.idles(9..10);
    let balances = qm_market::Balances { cash: 1 << 30, lots: std::array::from_fn(|_| qm_market::Lots(1000)) };
    rig.line.tally = qm_client::Tally::new(&rig.line.listing.limits, Some(&balances));
    rig
}

fn terms(id: &str, side: Side, size: u32, limit: &str) -> OrderRequest {
    OrderRequest { side, size: size.into(), limit: limit.into(), ..request(id, 0) }
}

#[easy_ext::ext(ControlsSteps)]
pub(super) impl Rig<Blotter> {
    fn set_limits(&mut self, text: &str) -> Result<(), String> {
        std::fs::write(self.folder.path().join("limits.toml"), text).unwrap();
        self.keeper.read_limits(&self.line).map_err(|problem| problem.message)
    }

    fn take(&mut self, request: OrderRequest, origin: Origin) -> Result<bool, Problem> {
        let taken = self.keeper.take(&mut self.line, self.now, request, origin);
        self.commit();
        taken.map(|(_, is_new)| is_new)
    }

    fn replace(&mut self, id: &str, request: OrderRequest) -> Result<bool, Code> {
        self.take(request, Origin { replaces: Some(id.into()), ..Origin::default() }).map_err(|problem| problem.code)
    }

    /// The order "a" has gone in slot 10.
    fn with_a_try_out(mut self) -> Self {
        self.submit(request("a", 9)).unwrap();
        self.hear(Report::Queued(ME, Slot(10)));
        self.sent(10);
        self
    }
}

#[test]
fn each_limit_takes_an_order_at_its_bound_and_refuses_one_past_it_by_name() {
    use Side::*;
    for (file, named, side, within, past) in [
        ("order_lots = 250", "order_lots = 250", Buy, (250, "100"), (251, "100")),
        ("order_lots = 1\n[asset.ACME]\norder_lots = 9", "asset.ACME.order_lots = 9", Sell, (9, "100"), (10, "100")),
        ("order_lots = 5\n[asset.BOLT]\norder_lots = 9", "limit order_lots = 5", Buy, (5, "100"), (6, "100")),
        ("order_value = 1010.5", "order_value = 1010.50", Buy, (10, "101.05"), (10, "101.06")),
        ("order_value = '1003.30'", "order_value = 1003.30", Sell, (10, "0.01"), (11, "0.01")),
        ("order_value = '1003.29'", "order_value = 1003.29", Sell, (9, "0.01"), (10, "0.01")),
        ("collar_bps = 200", "collar_bps = 200", Buy, (1, "102"), (1, "102.01")),
        ("\u{feff}collar_bps = 200\r\n", "collar_bps = 200", Sell, (1, "98"), (1, "97.99")),
        ("max_position = 1_200", "max_position = 1200", Buy, (200, "100"), (201, "100")),
        ("min_position = 900", "min_position = 900", Sell, (100, "100"), (101, "100")),
        ("day_value = 5000", "day_value = 5000.00", Buy, (50, "100"), (51, "100")),
    ] {
        let mut rig = limited(file);
        let refusal = rig.take(terms("a", side, past.0, past.1), Origin::default()).unwrap_err();
        assert!(refusal.code == Code::OverLimit && refusal.message.contains(named), "{refusal}");
        assert_eq!(
            (rig.submit(terms("a", side, within.0, within.1)), rig.slots_ordered()),
            (Ok(true), vec![10]),
            "{file}"
        );
    }
}

#[test]
fn a_limits_file_that_is_wrong_names_the_cause_and_lifts_no_limit() {
    let mut rig = limited("order_lots = 1");
    for (file, cause) in [
        ("", "sets no limit"),
        ("# unlimited = true\n# order_lots = 5", "sets no limit"),
        ("unlimited = false", "sets no limit"),
        ("unlimited = 'true'", "true or false"),
        ("unlimited = true\norder_lots = 500", "remove that line"),
        ("order_lot = 500", "\"order_lot\" is no limit"),
        ("order_lots = 5,000", "line 1"),
        ("order_lots = 5.000", "order_lots: write a whole number"),
        ("min_position = 9\n[asset.BOLT]\nmax_position = 8", "above its max_position"),
        ("order_lots = -1", "not negative"),
        ("order_value = '1,000'", "order_value: \"1,000\" is not an amount"),
        ("[asset.acme]\norder_lots = 500", "use one of ACME, BOLT"),
        ("[asset.ACME]\nday_value = 500", "above the first [asset] line"),
    ] {
        let advice = rig.set_limits(file).unwrap_err();
        assert!(advice.contains(cause), "{advice}");
        assert_eq!(rig.submit(request("a", 0)), Err(Code::OverLimit));
    }
}

#[test]
fn working_and_unknown_orders_count_as_filled_and_offset_none_on_the_other_side() {
    for file in ["max_position = 1500", "day_value = 50500"] {
        let mut rig = limited(file);
        rig.submit(request("a", 0)).unwrap();
        rig.submit(terms("sale", Side::Sell, 100, "100")).unwrap();
        assert_eq!(rig.submit(other("b", 0)), Err(Code::OverLimit));
        let mut rig = rig.crash(10);
        rig.idles(9..10);
        assert_eq!((rig.ticket("a").state, rig.submit(other("b", 0))), (OrderState::Unknown, Err(Code::OverLimit)));
        rig.finds(10, "a", NO_QUOTE);
        assert_eq!(rig.submit(other("b", 0)), Ok(true));
    }
}

#[test]
fn the_days_value_has_the_fills_that_a_backup_lacks_and_begins_again_at_midnight() {
    let mut rig = limited("day_value = 50000");
    let backup = rig.backup();
    rig.submit(request("a", 0)).unwrap();
    rig.ends(10, the_order(), FILLED);
    assert_eq!(rig.submit(other("b", 0)), Err(Code::OverLimit));
    let mut rig = rig.restore(&backup, 11);
    rig.finds(10, "a", FILLED);
    let mut rig = rig.crash(11);
    rig.finds(10, "a", FILLED);
    assert_eq!(rig.keeper.limits(&rig.line)[0].used.as_deref(), Some("25025.00"));
    let midnight = (0..).find(|&slot| rig.line.close(Slot(slot)) >= Some(Time(86_400_000_000))).unwrap();
    let outage = Slot(11)..Slot(midnight - 2);
    rig.hear(Report::Missing(outage.clone()));
    rig.hear(Report::Recovered(qm_client::Recovered { slots: vec![], void: vec![outage] }.into()));
    for (slot, answer) in [(midnight - 2, Err(Code::OverLimit)), (midnight - 1, Ok(true))] {
        rig.sent(slot);
        rig.idles(slot..slot + 1);
        assert_eq!(rig.submit(other("b", 0)), answer);
    }
}

#[test]
fn a_limit_that_cannot_be_checked_refuses_the_order() {
    for (file, why) in
        [("collar_bps = 500", "not fresh"), ("max_position = 9000", "balance"), ("day_value = 900000", "today's slots")]
    {
        let mut rig = limited(file).crash(600);
        rig.hear(Report::Missing(Slot(10)..Slot(599)));
        rig.settle(599, |it| it.verdict = Verdict::Refused(Refusal::Deadline));
        let refusal = rig.take(request("after:599:a", 0), Origin::default()).unwrap_err();
        assert!(
            refusal.code == Code::NotReady && refusal.message.contains(file) && refusal.message.contains(why),
            "{refusal}"
        );
    }
}

#[test]
fn a_sale_whose_reference_has_gone_counts_as_it_was_taken_and_bars_no_other_order() {
    let mut rig = limited("day_value = 20000");
    rig.submit(OrderRequest { retry_slots: 9, ..terms("sale", Side::Sell, 100, "1") }).unwrap();
    rig.line.uptime = rig.line.span(11);
    assert_eq!([101, 100].map(|size| rig.submit(terms("b", Side::Buy, size, "100"))), [Err(Code::OverLimit), Ok(true)]);
}

#[test]
fn a_halt_of_the_desk_cancels_every_order_and_outlasts_a_restore_until_it_is_ended() {
    let mut rig = limited("order_lots = 999").with_a_try_out();
    rig.submit(other("b", 9)).unwrap();
    let backup = rig.backup();
    assert_eq!(rig.keeper.halt(&mut rig.line, rig.now, "risk").unwrap(), ["a", "b"]);
    rig.keeper.keep_halt(&rig.line).unwrap();
    rig.hear(Report::Cancelled(ME, Slot(11)));
    rig.ends(10, the_order(), NO_QUOTE);
    let cancels = ["a", "b"].map(|id| rig.ticket(id)).map(|it| (it.cancel, it.cancelled_by.unwrap() == "risk"));
    assert_eq!((cancels, rig.slots_ordered()), ([(Some(Cancel::Cancelled), true); 2], vec![10, 11]));
    let (mut rig, new) = (rig.restore(&backup, 12), terms("c", Side::Buy, 1, "100"));
    assert_eq!([new.clone(), request("a", 9)].map(|it| rig.submit(it)), [Err(Code::DeskHalted), Ok(false)]);
    assert!(rig.line.status().desk_halt.unwrap().contains("by risk"));
    rig.keeper.unhalt(&mut rig.line).unwrap();
    rig.idles(10..11);
    let mut rig = rig.crash(12);
    rig.idles(11..12);
    assert_eq!(rig.submit(new), Ok(true));
}

#[test]
fn a_cancel_of_a_try_that_has_gone_is_pending_and_then_says_what_it_achieved() {
    for (outcome, result) in [(NO_QUOTE, Cancel::Cancelled), (FILLED, Cancel::TooLate)] {
        let mut rig = rig().with_a_try_out();
        rig.keeper.cancel(&mut rig.line, "a", "ann").unwrap();
        rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(10))));
        assert_eq!(Blotter::cancellation(&rig.line, "a").unwrap().result, Cancel::Pending);
        let mut rig = rig.crash(11);
        rig.finds(10, "a", outcome);
        rig.idles(11..30);
        assert_eq!(
            (Blotter::cancellation(&rig.line, "a").unwrap().result, rig.ticket("a").cancel),
            (result, Some(result))
        );
    }
}

#[test]
fn a_cancel_of_all_orders_keeps_to_its_symbol_and_side() {
    let mut rig = rig();
    rig.idles(9..10);
    let bolt = OrderRequest { symbol: "BOLT".into(), ..request("bolt", 0) };
    [request("buy", 0), terms("sell", Side::Sell, 1, "1"), bolt].into_iter().for_each(|it| _ = rig.submit(it).unwrap());
    let mut cancel = |symbol: &str| {
        let which = Selection { symbol: Some(symbol.into()), side: Some(Side::Buy) };
        rig.keeper.cancel_all(&mut rig.line, &which, "ann").map_err(|problem| problem.code)
    };
    assert_eq!([cancel("acme"), cancel("ACME")], [Err(Code::UnknownSymbol), Ok(vec!["buy".into()])]);
    rig.commit();
    assert!(matches!(rig.commands[3..], [Command::Cancel(ME, Slot(10))]));
}

#[test]
fn a_replacement_is_sent_only_once_the_order_that_it_replaces_has_ended_unfilled() {
    for (outcome, slots, state) in
        [(NO_QUOTE, &[10, 12][..], OrderState::Queued), (FILLED, &[10], OrderState::Unfilled)]
    {
        let mut rig = limited("max_position = 1300").with_a_try_out();
        assert_eq!([(); 2].map(|()| rig.replace("a", other("b", 0))), [Ok(true), Ok(false)]);
        let third = terms("c", Side::Buy, 1, "100");
        assert_eq!(["a", "b"].map(|id| rig.replace(id, third.clone())), [Err(Code::TooLate), Err(Code::NotReady)]);
        rig.sent(11);
        assert_eq!(rig.slots_ordered(), [10]);
        rig.ends(10, the_order(), outcome);
        assert_eq!((&rig.slots_ordered()[..], rig.ticket("b").state), (slots, state));
    }
}

#[test]
fn a_replace_that_is_refused_leaves_the_order_working() {
    let mut rig = limited("order_lots = 250").with_a_try_out();
    assert_eq!(rig.replace("a", other("b", 0)), Err(Code::OverLimit));
    assert_eq!(rig.replace("a", terms("b", Side::Sell, 1, "100")), Err(Code::Malformed));
    assert_eq!(
        [rig.replace("a", request("a", 9)), rig.replace("z", request("b", 0))],
        [Err(Code::IdInUse), Err(Code::NotFound)]
    );
    rig.ends(10, the_order(), NO_QUOTE);
    assert_eq!((rig.slots_ordered(), rig.line.mark.entries), (vec![10, 11], 1));
}

#[test]
fn an_order_is_sent_in_no_slot_that_closes_after_its_expiry_whatever_turns_others_take() {
    let mut rig = rig();
    let until = |rig: &Rig<Blotter>, slot| Origin { expires: rig.line.close(Slot(slot)), ..Origin::default() };
    assert!(rig.take(request("a", 0), until(&rig, 9)).unwrap_err().message.contains("expires before"));
    rig.take(request("a", 0), until(&rig, 15)).unwrap();
    submit_others(&mut rig, 3, 0);
    assert_eq!(serve_unfilled(&mut rig, 10..30), [10, 14, 15]);
    assert_eq!((rig.ticket("a").timed_out, rig.take(request("a", 0), until(&rig, 15))), (true, Ok(false)));
}

#[test]
fn records_from_before_limits_and_users_open_whole() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    let (mut mark, mut ticket) =
        (serde_json::to_value(&rig.line.mark).unwrap(), serde_json::to_value(rig.ticket("a")).unwrap());
    ["traded", "parents"].into_iter().for_each(|field| _ = mark.as_object_mut().unwrap().remove(field).unwrap());
    for field in "user session cancel cancelled_by replaces replaced_by expires_ms timed_out parent arrival".split(' ')
    {
        ticket.as_object_mut().unwrap().remove(field).unwrap();
    }
    assert!(serde_json::from_value::<qm_account::mark::Mark>(mark).unwrap() == rig.line.mark);
    assert!(serde_json::from_value::<Ticket>(ticket).unwrap() == rig.ticket("a"));
}

/// A daemon with a new key, an empty disk or a predecessor's unread results lacks slots in this way.
#[test]
fn the_days_value_is_not_known_while_slots_of_a_pause_are_unread() {
    let mut rig = limited("day_value = 50000");
    rig.sent(330);
    rig.hear(Report::Missing(Slot(10)..Slot(30)));
    rig.idles(30..331);
    let refusal = rig.take(request("after:330:a", 0), Origin::default()).unwrap_err();
    assert!(refusal.code == Code::NotReady && refusal.message.contains("slots 10 to 29"), "{refusal}");
    assert_eq!(rig.keeper.limits(&rig.line)[0].used, None);
    (10..30).for_each(|slot| rig.recover(slot, |_| {}));
    assert_eq!(rig.submit(request("after:330:a", 0)), Ok(true));
}

#[test]
fn slots_that_the_daemon_lacks_count_towards_the_days_value_only_as_its_owner_states() {
    let mut rig = limited("day_value = 50000").crash(600);
    rig.hear(Report::Missing(Slot(10)..Slot(599)));
    rig.idles(599..601);
    rig.line.waive_doubts();
    let refusal = rig.take(request("a", 0), Origin::default()).unwrap_err();
    assert!(refusal.code == Code::NotReady && refusal.message.contains("10 to 598"), "{refusal}");
    assert_eq!(rig.keeper.limits(&rig.line)[0].used, None);
    for (last, value, answer) in
        [(597, "0", Err(Code::NotReady)), (598, "24700.01", Err(Code::OverLimit)), (598, "24700", Ok(true))]
    {
        rig.set_limits(&format!("day_value = 50000\n[[unread]]\nfirst_slot = 10\nlast_slot = {last}\nvalue = {value}"))
            .unwrap();
        assert_eq!(rig.submit(request("a", 0)), answer);
    }
}

#[test]
fn the_days_value_has_the_fills_of_records_that_kept_no_such_sum() {
    let mut rig = limited("day_value = 50000");
    rig.submit(request("a", 0)).unwrap();
    rig.ends(10, the_order(), FILLED);
    rig.line.mark.traded = Traded::default();
    rig.commit();
    let rig = rig.crash(11).crash(11);
    assert_eq!(rig.keeper.limits(&rig.line)[0].used.as_deref(), Some("25025.00"));
}

#[test]
fn a_cancel_of_a_replaced_order_is_a_cancel_of_the_one_in_its_place() {
    for (outcome, result) in [(NO_QUOTE, Cancel::Cancelled), (FILLED, Cancel::TooLate)] {
        let mut rig = rig().with_a_try_out();
        rig.replace("a", other("b", 9)).unwrap();
        rig.ends(10, the_order(), NO_QUOTE);
        rig.sent(11);
        let cancel = |rig: &mut Rig<Blotter>| rig.keeper.cancel(&mut rig.line, "a", "ann").map(|it| (it.id, it.cancel));
        assert_eq!(cancel(&mut rig), Ok(("b".into(), Some(Cancel::Pending))));
        rig.ends(11, other("b", 9).order(&rig.line.listing).ok(), outcome);
        assert_eq!((cancel(&mut rig), rig.slots_ordered()), (Ok(("b".into(), Some(result))), vec![10, 11]));
    }
}

#[test]
fn a_cancel_of_an_order_that_is_being_replaced_stops_its_replacement_too() {
    let mut rig = rig().with_a_try_out();
    rig.replace("a", other("b", 9)).unwrap();
    rig.keeper.cancel(&mut rig.line, "a", "ann").unwrap();
    rig.ends(10, the_order(), NO_QUOTE);
    assert_eq!(
        (["a", "b"].map(|id| rig.ticket(id).cancel), rig.slots_ordered()),
        ([Some(Cancel::Cancelled); 2], vec![10])
    );
}

#[test]
fn a_frozen_account_is_not_ready_and_its_orders_say_why() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    let standing = |frozen| {
        let (halted, notices, rekeyed, relays) = Default::default();
        Report::Standing(
            qm_protocol::Standing {
                slot: Slot(9),
                halted,
                frozen,
                notices,
                rekeyed,
                relays,
                catalog: Default::default(),
            }
            .into(),
        )
    };
    rig.hear(standing(vec![Account::Trader(ME)]));
    rig.sent(10);
    rig.idles(10..11);
    assert!(rig.ticket("a").why.unwrap().contains("frozen") && !rig.line.status().ready);
    assert!(rig.take(other("b", 0), Origin::default()).unwrap_err().message.contains("frozen"));
    rig.hear(standing(Vec::new()));
    assert_eq!(rig.submit(other("b", 0)), Ok(true));
}

#[test]
fn a_placed_order_that_a_new_key_bars_says_so_and_does_not_blame_its_receipts() {
    let own = Account::Trader(ME);
    for (ends, rekeyed) in [(Some(12), None), (Some(11), None), (None, Some(own))] {
        let mut rig = rig();
        rig.submit(request("a", 0)).unwrap();
        rig.hear(Report::Queued(ME, Slot(10)));
        rig.sent(10);
        rig.hear(Report::Placed(Slot(10), vec![Placed { trader: ME, receipts: 7 }]));
        let (halted, frozen, relays) = Default::default();
        let (notices, rekeyed) = (Vec::from_iter(ends.map(|ends| (own, Slot(ends)))), Vec::from_iter(rekeyed));
        rig.hear(Report::Standing(
            qm_protocol::Standing {
                slot: Slot(8),
                halted,
                frozen,
                notices,
                rekeyed,
                relays,
                catalog: Default::default(),
            }
            .into(),
        ));
        rig.ends(10, the_order(), Outcome::unfilled(Status::Missed));
        let cause = if ends == Some(12) { "receipts" } else { "new key" };
        assert!(rig.ticket("a").why.unwrap().contains(cause));
        let refusal = rig.take(other("b", 0), Origin::default()).err();
        assert_eq!(refusal.map(|it| it.message.contains("new key")), ends.is_none().then_some(true));
    }
}
