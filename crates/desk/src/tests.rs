use qm_account::label;
use qm_account::line::Line;
use qm_account::testing::Rig;
use qm_api::{Code, Event, LegRequest, Listing, OrderState, ParentState, Proof, Reason};
use qm_client::{Command, Declined, Label, Life, Placed, Report, TraderOutcome};
use qm_market::{Account, Order, Outcome, Price, Side, Slot, Status, TraderId};
use qm_protocol::{Refusal, RelayId, Verdict};
use qm_store::StoreError;

use self::controls::ControlsSteps;
use self::parents::ParentsSteps;
use super::intake::MAX_WORKING;
use super::*;

mod blocks;
mod controls;
mod hand_backs;
mod holds;
mod hours;
mod ids;
mod pace;
mod parents;
mod restores;
mod standing;
mod succession;
mod trades;
mod tries;
mod units;
mod waits;

const ME: TraderId = TraderId(0);
const FILLED: Outcome = Outcome { status: Status::Filled, fill: Some(qm_market::Fill { price: Price(10_010) }) };

fn rig() -> Rig<Blotter> {
    Rig::new(Account::Trader(ME), |line| Blotter::load(ME, line).unwrap())
}

fn request(id: &str, retry_slots: u32) -> OrderRequest {
    OrderRequest {
        id: id.into(),
        side: Side::Buy,
        size: 250.into(),
        symbol: "ACME".into(),
        limit: "101.2".into(),
        retry_slots,
    }
}

/// One with other terms.
fn other(id: &str, retry_slots: u32) -> OrderRequest {
    OrderRequest { size: 251.into(), ..request(id, retry_slots) }
}

fn the_order() -> Option<Order> {
    request("any", 0).order(&Listing::example()).ok()
}

#[easy_ext::ext(Steps)]
impl Rig<Blotter> {
    fn submit(&mut self, request: OrderRequest) -> Result<bool, Code> {
        let taken = self.keeper.submit(&mut self.line, self.now, request);
        self.commit();
        taken.map(|(_, is_new)| is_new).map_err(|problem| problem.code)
    }

    fn ends(&mut self, slot: u64, order: Option<Order>, outcome: Outcome) {
        self.settle(slot, |it| {
            it.traders.push(TraderOutcome { trader: ME, order, label: None, outcome, receipts: 7, statement: None })
        });
    }

    /// The same, for a packet of an earlier life's that held the order with this id.
    fn finds(&mut self, slot: u64, id: &str, outcome: Outcome) {
        let (order, label) = (the_order(), Some(label::of(id)));
        self.settle(slot, |it| {
            it.traders.push(TraderOutcome { trader: ME, order, label, outcome, receipts: 7, statement: None })
        });
    }

    fn ticket(&self, id: &str) -> Ticket {
        Blotter::find(&self.line, id).unwrap()
    }

    /// Ends each of these slots as one that held cover.
    fn idles(&mut self, slots: std::ops::Range<u64>) {
        slots.for_each(|slot| self.ends(slot, None, Outcome::unfilled(Status::Cover)));
    }

    fn ending(&self, id: &str) -> (OrderState, Option<Reason>, u64, Option<Proof>) {
        let Ticket { state, reason, try_slot, proof, .. } = self.ticket(id);
        (state, reason, try_slot, proof)
    }

    /// The slots of the endings that this life has told, in the order in which it told them.
    fn slots_ended(&self) -> Vec<u64> {
        let tickets = self.events.iter().filter_map(|it| if let Event::Order(it) = it { Some(it) } else { None });
        tickets
            .filter(|it| !it.state.is_working() && it.cancel != Some(Cancel::Pending))
            .map(|ticket| ticket.slot)
            .collect()
    }

    fn slots_ordered(&self) -> Vec<u64> {
        let slot =
            |command: &Command| if let Command::Order { slot, .. } = command { slot.map(|it| it.0) } else { None };
        self.commands.iter().filter_map(slot).collect()
    }
}

#[test]
fn an_order_is_queued_then_placed_then_filled_then_proved() {
    let mut rig = rig();
    assert_eq!(rig.submit(request("a", 5)), Ok(true));
    rig.hear(Report::Queued(ME, Slot(10)));
    rig.hear(Report::Placed(Slot(10), vec![Placed { trader: ME, receipts: 3 }]));
    rig.ends(10, the_order(), FILLED);
    rig.hear(Report::Proved(Slot(10)));
    let told = rig
        .events
        .iter()
        .filter_map(|it| if let Event::Order(it) = it { Some((it.state, it.proof, it.done)) } else { None });
    let expected = [
        (OrderState::Queued, None, false),
        (OrderState::Placed, None, false),
        (OrderState::Filled, Some(Proof::Pending), false),
        (OrderState::Filled, Some(Proof::Proved), true),
    ];
    assert_eq!(Vec::from_iter(told), expected);
    assert_eq!((rig.ticket("a").price.as_deref(), rig.slots_ordered()), (Some("100.10"), vec![10]));
}

#[test]
fn an_id_names_one_order_for_good_even_across_a_crash() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    assert_eq!(rig.submit(OrderRequest { limit: "101.20".into(), ..request("a", 0) }), Ok(false));
    assert_eq!(rig.slots_ordered(), [10]);
    let mut rig = rig.crash(12);
    assert_eq!(rig.submit(request("a", 0)), Ok(false));
    assert_eq!(rig.submit(OrderRequest { size: 251.into(), ..request("a", 0) }), Err(Code::IdInUse));
    assert!(rig.commands.is_empty());
}

#[test]
fn an_order_is_not_sent_again_while_its_outcome_is_unknown() {
    let mut rig = rig();
    rig.submit(request("a", 100)).unwrap();
    (10..20).for_each(|slot| rig.sent(slot));
    rig.hear(Report::Unknown(Slot(10)));
    assert_eq!((rig.ticket("a").state, rig.slots_ordered()), (OrderState::Unknown, vec![10]));
    let mut rig = rig.crash(30);
    rig.ends(10, the_order(), FILLED);
    assert_eq!((rig.ticket("a").state, rig.slots_ordered()), (OrderState::Filled, vec![]));
}

#[test]
fn an_order_that_a_crash_kept_back_ends_once_its_slots_show_cover() {
    let mut rig = rig();
    rig.submit(request("a", 5)).unwrap();
    rig.submit(other("b", 0)).unwrap();
    let mut rig = rig.crash(12);
    (10..13).for_each(|slot| rig.ends(slot, None, Outcome::unfilled(Status::Cover)));
    assert_eq!((rig.ticket("a").state, rig.slots_ordered()), (OrderState::Unknown, vec![]));
    assert_eq!((rig.ticket("b").state, rig.ticket("b").reason), (OrderState::Unfilled, None));
    (13..17).for_each(|slot| rig.ends(slot, None, Outcome::unfilled(Status::Cover)));
    assert_eq!((rig.ticket("a").state, rig.slots_ordered()), (OrderState::Unfilled, vec![]));
    assert_eq!(rig.ticket("a").reason, None);
    assert!(rig.ticket("a").why.unwrap().starts_with("no try of it had reached the market"));
}

/// The records are from before the second try, which filled. The order's span is over, or is not.
#[test]
fn an_order_whose_later_try_an_old_copy_of_the_records_lacks_is_not_sent_again_and_ends_filled() {
    for retry_slots in [3, 100] {
        let mut rig = rig();
        rig.submit(request("a", retry_slots)).unwrap();
        let mut rig = rig.crash(20);
        rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
        rig.ends(11, None, Outcome::unfilled(Status::Cover));
        rig.ends(12, the_order(), FILLED);
        let ticket = rig.ticket("a");
        assert_eq!((ticket.state, ticket.slot, rig.slots_ordered()), (OrderState::Filled, 12, vec![]));
    }
}

#[test]
fn receipts_for_cover_do_not_place_an_order_that_waits_for_that_slots_verdict() {
    let mut rig = rig();
    rig.submit(request("a", 5)).unwrap();
    let mut rig = rig.crash(10);
    rig.hear(Report::Placed(Slot(10), vec![Placed { trader: ME, receipts: 3 }]));
    assert_eq!((rig.ticket("a").state, rig.ticket("a").receipts), (OrderState::Unknown, 0));
}

#[test]
fn two_orders_that_an_earlier_life_tried_again_in_another_order_each_get_their_own_fill() {
    let (mut rig, other) = (rig(), OrderRequest { size: 251.into(), ..request("b", 9) });
    rig.submit(request("a", 9)).unwrap();
    rig.submit(other.clone()).unwrap();
    let (mut rig, other) = (rig.crash(15), other.order(&Listing::example()).ok());
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    rig.ends(11, other, Outcome::unfilled(Status::NoQuote));
    rig.ends(12, other, FILLED);
    rig.ends(13, the_order(), FILLED);
    assert_eq!(
        ["a", "b"].map(|id| rig.ticket(id)).map(|it| (it.state, it.slot)),
        [13, 12].map(|slot| (OrderState::Filled, slot))
    );
    assert!(rig.slots_ordered().is_empty());
}

#[test]
fn an_order_tries_until_its_last_slot_and_no_longer() {
    let mut rig = rig();
    rig.submit(request("a", 2)).unwrap();
    for (slot, status) in [(10, Status::Busy), (11, Status::Missed), (12, Status::NoQuote)] {
        rig.sent(slot);
        rig.ends(slot, the_order(), Outcome::unfilled(status));
    }
    let ticket = rig.ticket("a");
    assert_eq!((ticket.state, ticket.reason, ticket.tries), (OrderState::Unfilled, Some(Reason::NoQuote), 3));
    assert_eq!(rig.slots_ordered(), [10, 11, 12]);
}

#[test]
fn an_order_that_is_unfunded_or_stopped_does_not_try_again() {
    let mut rig = rig();
    rig.submit(request("a", 9)).unwrap();
    rig.submit(other("b", 9)).unwrap();
    rig.keeper.stop_retrying(&mut rig.line, "b").unwrap();
    rig.ends(10, the_order(), Outcome::unfilled(Status::Unfunded));
    rig.ends(11, other("b", 9).order(&Listing::example()).ok(), Outcome::unfilled(Status::NoQuote));
    assert_eq!(rig.slots_ordered(), [10, 11]);
    assert_eq!(["a", "b"].map(|id| rig.ticket(id).state), [OrderState::Unfilled; 2]);
}

#[test]
fn an_order_in_a_refused_slot_is_done_with_no_proof() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.settle(10, |it| {
        it.verdict = Verdict::Refused(Refusal::Deadline);
        let outcome = Outcome::unfilled(Status::Refused);
        it.traders.push(TraderOutcome {
            trader: ME,
            order: the_order(),
            label: None,
            outcome,
            receipts: 0,
            statement: None,
        });
    });
    let ticket = rig.ticket("a");
    assert_eq!((ticket.reason, ticket.proof, ticket.done), (Some(Reason::Refused), None, true));
}

#[test]
fn an_order_that_just_misses_its_slot_takes_the_next_but_not_one_long_after() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.sent(10);
    rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(10))));
    rig.sent(500);
    rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(11))));
    assert_eq!(rig.ticket("a").state, OrderState::Unknown, "a standby may have been given it");
    rig.idles(9..501);
    assert_eq!((rig.ticket("a").state, rig.slots_ordered()), (OrderState::Unfilled, vec![10, 11]));
}

#[test]
fn an_order_whose_slot_is_missing_is_never_sent_again_and_ends_when_an_archive_supplies_it() {
    let mut rig = rig();
    rig.submit(request("a", 3600)).unwrap();
    let mut rig = rig.crash(900);
    rig.hear(Report::Missing(Slot(9)..Slot(600)));
    rig.settle(600, |_| {});
    let mut rig = rig.crash(901);
    assert_eq!(
        (rig.ticket("a").state, rig.ticket("a").done, rig.slots_ordered()),
        (OrderState::Unknown, false, vec![])
    );
    assert_eq!(rig.line.status().missing_slots, 591);

    let order = request("a", 3600).order(&rig.line.listing).unwrap();
    let outcome = Outcome { status: Status::Filled, fill: Some(qm_market::Fill { price: order.limit }) };
    let own =
        qm_client::TraderOutcome { trader: ME, order: Some(order), label: None, outcome, receipts: 7, statement: None };
    for _twice in 0..2 {
        rig.recover(10, |settled| settled.traders.push(own));
    }
    let ticket = rig.ticket("a");
    assert_eq!((ticket.state, ticket.proof, ticket.done), (OrderState::Filled, Some(Proof::Proved), true));
    assert_eq!((rig.line.mark.entries, rig.line.status().missing_slots, rig.line.mark.next), (1, 590, Some(Slot(601))));
}

#[test]
fn a_fill_whose_fingerprint_no_relay_has_waits_for_an_archive_even_across_restarts() {
    for no_relay_has_it in [Report::Unchecked(Slot(10)), Report::Missing(Slot(10)..Slot(600))] {
        let mut rig = rig();
        rig.submit(request("a", 0)).unwrap();
        rig.ends(10, the_order(), FILLED);
        rig.hear(no_relay_has_it);
        let mut rig = rig.crash(900);
        assert_eq!(rig.ticket("a").proof, Some(Proof::Pending));
        assert!(rig.line.lacked().contains(Slot(10)) && rig.line.resume() > Some(Slot(10)));

        let own = TraderOutcome {
            trader: ME,
            order: the_order(),
            label: None,
            outcome: FILLED,
            receipts: 7,
            statement: None,
        };
        rig.recover(10, |settled| settled.traders.push(own));
        assert_eq!((rig.ticket("a").proof, rig.line.mark.entries), (Some(Proof::Proved), 1));
        assert!(!rig.line.lacked().contains(Slot(10)));
    }
}

#[test]
fn where_a_restarted_client_resumes_does_not_depend_on_its_orders() {
    let resume = |order: Option<Order>| {
        let mut rig = rig();
        rig.ends(9, None, Outcome::unfilled(Status::Cover));
        order.into_iter().for_each(|_| _ = rig.submit(request("a", 0)));
        rig.ends(10, order, order.map_or(Outcome::unfilled(Status::Cover), |_| FILLED));
        rig.ends(11, None, Outcome::unfilled(Status::Cover));
        rig.hear(Report::Proved(Slot(9)));
        rig.idles(12..13);
        rig.crash(20).line.resume()
    };
    assert_eq!([resume(None), resume(the_order())], [Some(Slot(10)); 2]);
}

#[test]
fn a_proof_costs_an_idle_desk_no_write_and_an_orders_write_for_it_does_not_move_where_the_client_resumes() {
    for order in [None, the_order()] {
        let mut rig = rig();
        order.into_iter().for_each(|_| _ = rig.submit(request("a", 0)));
        rig.ends(10, order, order.map_or(Outcome::unfilled(Status::Cover), |_| FILLED));
        let before = rig.backup();
        rig.hear(Report::Proved(Slot(10)));
        rig.sent(11);
        assert_eq!(rig.backup() == before, order.is_none());
        assert_eq!(rig.crash(20).line.resume(), Some(Slot(10)));
    }
}

/// An outage's slots get no write each, but an order that ends in one of them does.
#[test]
fn where_a_client_resumes_just_after_an_outage_does_not_depend_on_its_orders() {
    let resumes = |order: Option<Order>| {
        let (mut rig, mut resumes) = (rig(), Vec::new());
        rig.idles(9..10);
        rig.hear(Report::Proved(Slot(9)));
        order.into_iter().for_each(|_| _ = rig.submit(request("a", 0)));
        for sent in [20, 25] {
            for slot in 10..15 {
                let (order, outcome) = (order.filter(|_| slot == 10), Outcome::unfilled(Status::Refused));
                rig.settle(slot, |it| {
                    it.verdict = Verdict::Refused(Refusal::Outage);
                    it.traders.push(TraderOutcome {
                        trader: ME,
                        order,
                        label: None,
                        outcome,
                        receipts: 0,
                        statement: None,
                    })
                });
            }
            rig = rig.crash(sent);
            resumes.push(rig.line.resume());
        }
        rig.idles(15..16);
        resumes.push(rig.crash(30).line.resume());
        resumes
    };
    assert_eq!([resumes(None), resumes(the_order())], [[10, 10, 15].map(|slot| Some(Slot(slot))); 2]);
}

#[test]
fn a_fill_that_the_records_lack_is_added_once_though_its_slot_is_reported_twice() {
    let mut rig = rig();
    rig.ends(9, the_order(), FILLED);
    let mut rig = rig.crash(20);
    rig.ends(9, the_order(), FILLED);
    rig.hear(Report::Proved(Slot(9)));
    let history: Vec<Ticket> = rig.line.store.latest(u64::MAX, 10).unwrap();
    assert_eq!(
        Vec::from_iter(history.iter().map(|it| (it.state, it.proof))),
        [(OrderState::Filled, Some(Proof::Proved))]
    );
}

#[test]
fn a_desk_that_is_full_or_cut_off_refuses_and_keeps_nothing() {
    let mut rig = rig();
    (0..MAX_WORKING).for_each(|nth| assert_eq!(rig.submit(request(&nth.to_string(), 0)), Ok(true)));
    assert_eq!(rig.submit(request("a", 0)), Err(Code::TooMany));
    rig.ends(10, the_order(), FILLED);
    rig.hear(Report::Link(RelayId(0), false));
    assert_eq!(rig.submit(request("a", 0)), Err(Code::NotReady));
    assert!(Blotter::find(&rig.line, "a").is_err());
}

#[test]
fn a_desk_takes_no_order_whose_outcome_would_wait_behind_its_catching_up() {
    let mut rig = rig();
    rig.hear(Report::Behind(true));
    assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Err(Code::NotReady), false));
    rig.hear(Report::Behind(false));
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
}

#[test]
fn a_desk_whose_journal_cannot_be_written_is_not_ready_until_it_can() {
    let mut rig = rig();
    rig.idles(9..10);
    for slot in 10..13 {
        rig.hear(Report::Trouble(qm_client::Trouble::Disk("no space left".into())));
        rig.sent(slot);
        assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Err(Code::NotReady), false));
    }
    rig.sent(13);
    assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Ok(true), true));
}

#[test]
fn records_serve_one_daemon_and_one_account() {
    let rig = rig();
    let file = rig.folder.path().join("records");
    assert!(matches!(Line::open(&rig.venue, Account::Trader(ME), &file), Err(StoreError::InUse)));
    drop(rig.line);
    assert!(matches!(Line::open(&rig.venue, Account::Trader(TraderId(1)), &file), Err(StoreError::Foreign)));
}

#[test]
fn references_are_shown_once_a_result_has_come_and_until_they_are_old() {
    let mut rig = rig();
    assert!(rig.line.quotes().is_err());
    rig.settle(7, |_| {});
    rig.sent(17);
    let quotes = rig.line.quotes().unwrap();
    assert_eq!((quotes.slot, Vec::from_iter(quotes.assets.iter().map(|it| &*it.symbol))), (7, vec!["ACME", "BOLT"]));
    rig.sent(18);
    assert!(rig.line.quotes().is_err_and(|problem| problem.message.contains("too old")));
}

#[test]
fn references_grow_old_while_the_daemon_sends_nothing() {
    let mut rig = rig();
    rig.settle(9, |_| {});
    let shown = [10, 11].map(|slots| {
        rig.line.uptime = rig.line.span(slots);
        rig.line.quotes().is_ok()
    });
    assert_eq!(shown, [true, false]);
}

#[test]
fn a_reference_that_was_signed_over_ten_slots_before_is_not_shown() {
    let mut rig = rig();
    let shown = [(7, [2, 2]), (8, [11, 10]), (9, [2, 2])].map(|(slot, ages)| {
        rig.settle(slot, |it| {
            let Verdict::Result { references, .. } = &mut it.verdict else { unreachable!() };
            references.ages = ages.into();
        });
        Vec::from_iter(rig.line.quotes().unwrap().assets.iter().map(|it| it.reference.is_some()))
    });
    assert_eq!(shown, [[true, true], [false, true], [true, true]]);
}

#[test]
fn an_alarm_marks_the_order_and_stays_across_a_restart_until_it_is_cleared() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.ends(10, the_order(), FILLED);
    rig.hear(Report::Trouble(qm_client::Trouble::BeyondLimit(Slot(10), Account::Trader(ME))));
    assert_eq!(rig.ticket("a").proof, Some(Proof::Mismatch));
    let mut rig = rig.crash(900);
    assert!(rig.line.status().alarm.unwrap().contains("slot 10"));
    assert_eq!(rig.line.clear_alarm().alarm, None);
}

#[test]
fn an_order_that_comes_after_the_freeze_takes_the_next_slot() {
    let mut rig = rig();
    rig.now = rig.line.timetable.unwrap().freeze_time(Slot(10));
    rig.submit(request("a", 0)).unwrap();
    assert_eq!(rig.slots_ordered(), [11]);
}

#[test]
fn an_indication_is_the_reference_and_the_spread_of_the_traders_own_recent_fills() {
    let mut rig = rig();
    let asks = |rig: &Rig<Blotter>| {
        let acme = rig.line.quotes().unwrap().assets.remove(0);
        assert!(acme.reference.as_deref() == Some("100.00") && acme.bands.iter().all(|band| band.bid.is_none()));
        Vec::from_iter(acme.bands.into_iter().filter_map(|band| Some((band.up_to, band.ask?, band.ask_spread_bps?))))
    };
    for (slot, price) in [(10, 10_010), (11, 10_020)] {
        rig.submit(request(&slot.to_string(), 0)).unwrap();
        rig.ends(slot, the_order(), Outcome::filled(Price(price)));
    }
    assert_eq!(asks(&rig), [(1000.into(), "100.15".into(), 15.0)]);
    let mut rig = rig.crash(3610);
    rig.ends(3610, None, Outcome::unfilled(Status::Cover));
    assert_eq!(asks(&rig), [(1000.into(), "100.20".into(), 20.0)]);
    rig.ends(3611, None, Outcome::unfilled(Status::Cover));
    assert_eq!(asks(&rig), []);
}

#[test]
fn the_last_settled_slot_does_not_go_back_while_a_restarted_client_fetches_its_proofs() {
    let mut rig = rig();
    (9..13).for_each(|slot| rig.settle(slot, |_| {}));
    let mut rig = rig.crash(15);
    rig.settle(9, |_| {});
    assert_eq!(rig.line.status().settled, Some(12));
}

/// The office was writing the order to a slow disk while its slot went by. So the client gets it only after it has
/// reported that slot, and these are its reports in their order.
#[test]
fn an_order_that_has_been_called_unfilled_never_fills() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.sent(10);
    rig.ends(10, None, Outcome::unfilled(Status::Cover));
    let told = rig.ticket("a").state;
    rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(10))));
    if rig.slots_ordered().contains(&11) {
        rig.ends(11, the_order(), FILLED);
    }
    assert_ne!((told, rig.ticket("a").state), (OrderState::Unfilled, OrderState::Filled));
}

#[test]
fn receipts_for_cover_do_not_place_an_order_that_the_client_did_not_send() {
    let (placed, me) = (Report::Placed(Slot(10), vec![Placed { trader: ME, receipts: 7 }]), Account::Trader(ME));
    let held_back =
        vec![Report::Queued(ME, Slot(10)), Report::Declined(me, Declined::Unreserved(Slot(10))), placed.clone()];
    let given_late = vec![placed, Report::Declined(me, Declined::TooLate(Slot(10)))];
    let states = [held_back, given_late].map(|reports| {
        let mut rig = rig();
        rig.submit(request("a", 0)).unwrap();
        rig.sent(10);
        reports.into_iter().for_each(|report| rig.hear(report));
        rig.ticket("a").state
    });
    assert!(!states.contains(&OrderState::Placed), "{states:?}");
}

/// A client whose clock is two slots slow sends nothing, and declines each order when its slot is frozen.
#[test]
fn an_order_with_no_retries_does_not_wait_for_ever_for_a_slow_clock() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.keeper.stop_retrying(&mut rig.line, "a").unwrap();
    for slot in 10..200 {
        rig.hear(Report::Silent(qm_client::Silence::ClockBehind));
        rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(slot))));
        rig.sent(slot);
    }
    let ticket = rig.ticket("a");
    assert!(!ticket.state.is_working(), "it was taken for slot 10, and is {:?} for slot {}", ticket.state, ticket.slot);
}

/// The clock was an hour fast for a moment. The client's own time does not go back, so it sends next in an hour.
#[test]
fn a_desk_takes_no_order_for_a_slot_that_is_an_hour_away() {
    let mut rig = rig();
    let now = rig.now;
    rig.sent(3610);
    rig.now = now;
    assert_eq!((rig.submit(request("a", 0)), rig.slots_ordered()), (Err(Code::NotReady), vec![]));
}

/// The records are from before the second try, which filled. A gap is asked for from both ends, and the slots after it
/// come from the relays, so that fill may well be heard of before the first try is.
#[test]
fn an_order_whose_later_try_is_heard_of_before_its_first_is_not_sent_again() {
    let mut rig = rig();
    rig.submit(request("a", 3600)).unwrap();
    let mut rig = rig.crash(320);
    rig.hear(Report::Missing(Slot(9)..Slot(20)));
    rig.ends(20, the_order(), FILLED);
    rig.hear(Report::Proved(Slot(20)));
    (21..=320).for_each(|slot| rig.ends(slot, None, Outcome::unfilled(Status::Cover)));
    for slot in 9..20 {
        let (order, status) = if slot < 10 { (None, Status::Cover) } else { (the_order(), Status::NoQuote) };
        let own = TraderOutcome {
            trader: ME,
            order,
            label: None,
            outcome: Outcome::unfilled(status),
            receipts: 7,
            statement: None,
        };
        rig.recover(slot, |settled| settled.traders.push(own));
    }
    assert_eq!(rig.slots_ordered(), [0; 0], "it filled in slot 20");
}

#[test]
fn a_try_that_was_put_off_after_a_backup_is_still_the_orders_own() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    let backup = rig.backup();
    rig.sent(10);
    rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(10))));
    assert_eq!(rig.slots_ordered(), [10, 11]);
    let mut rig = rig.restore(&backup, 20);
    rig.idles(9..11);
    rig.ends(11, the_order(), FILLED);
    assert_eq!((rig.ending("a"), rig.line.mark.entries), ((OrderState::Filled, None, 11, Some(Proof::Pending)), 1));
}

#[test]
fn an_order_that_an_earlier_life_tried_ends_as_its_last_true_try_did() {
    let mut rig = rig();
    rig.submit(request("a", 8)).unwrap();
    let mut rig = rig.crash(30);
    for slot in [10, 13, 16] {
        rig.ends(slot, the_order(), Outcome::unfilled(Status::NoQuote));
        rig.hear(Report::Proved(Slot(slot)));
        rig.idles(slot + 1..slot + 3);
    }
    rig.idles(19..21);
    assert_eq!(rig.ending("a"), (OrderState::Unfilled, Some(Reason::NoQuote), 16, Some(Proof::Proved)));
    assert_eq!((rig.ticket("a").tries, rig.ticket("a").done), (3, true));
}

#[test]
fn an_order_that_was_stopped_is_not_sent_again_from_a_backup_that_lacks_the_stop() {
    let mut rig = rig();
    rig.submit(request("a", 3600)).unwrap();
    let backup = rig.backup();
    rig.keeper.stop_retrying(&mut rig.line, "a").unwrap();
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    let told = rig.ending("a");
    let mut rig = rig.restore(&backup, 14);
    rig.hear(Report::Placed(Slot(14), vec![Placed { trader: ME, receipts: 3 }]));
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    rig.idles(11..26);
    assert_eq!((told.0, rig.ending("a"), rig.slots_ordered()), (OrderState::Unfilled, told, vec![]));
}

/// Nodes whose clocks are slow, and that have lost the ledger, can sign for a slot that was decided long ago.
#[test]
fn receipts_alone_do_not_show_where_an_earlier_lifes_tries_end() {
    let mut rig = rig();
    rig.submit(request("a", 3600)).unwrap();
    let mut rig = rig.crash(14);
    rig.line.bound = None;
    rig.hear(Report::Placed(Slot(14), vec![Placed { trader: ME, receipts: 3 }]));
    rig.idles(10..30);
    rig.finds(30, "a", FILLED);
    assert_eq!(rig.ticket("a").state, OrderState::Filled);
}

/// A copy of the records from before the second order would take its fill for the first's.
#[test]
fn an_order_is_not_sent_in_a_slot_that_a_twin_claims() {
    let mut rig = rig();
    rig.submit(request("a", 3)).unwrap();
    rig.keeper.stop_retrying(&mut rig.line, "a").unwrap();
    rig.sent(10);
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    let twin = waits::twin_of("a");
    for slot in 11..14 {
        assert_eq!(rig.submit(request(&twin, 3600)), Err(Code::TooMany));
        rig.idles(slot..slot + 1);
    }
    assert_eq!((rig.submit(request(&twin, 3600)), rig.slots_ordered()), (Ok(true), vec![10, 14]));
}

#[test]
fn orders_with_the_same_terms_go_one_straight_after_another_as_they_fill() {
    let mut rig = rig();
    ["a", "b", "c"].into_iter().for_each(|id| _ = rig.submit(request(id, 30)).unwrap());
    for slot in 10..13 {
        rig.sent(slot);
        rig.ends(slot, the_order(), FILLED);
    }
    assert_eq!((["a", "b", "c"].map(|id| rig.ticket(id).slot), rig.slots_ordered()), ([10, 11, 12], vec![10, 11, 12]));
}

#[test]
fn a_desk_whose_clock_is_fast_takes_no_order_and_says_why() {
    let mut rig = rig();
    rig.idles(9..10);
    rig.sent(3610);
    assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Err(Code::NotReady), false));
    assert!(rig.line.status().trouble.unwrap().contains("clock"));
}

#[test]
fn an_order_that_is_stopped_before_its_slot_is_frozen_is_called_back() {
    let mut rig = rig();
    rig.submit(request("a", 9)).unwrap();
    rig.submit(other("b", 9)).unwrap();
    [10, 11].into_iter().for_each(|slot| rig.hear(Report::Queued(ME, Slot(slot))));
    ["a", "b"].into_iter().for_each(|id| _ = rig.keeper.stop_retrying(&mut rig.line, id).unwrap());
    rig.hear(Report::Declined(Account::Trader(ME), Declined::TooLate(Slot(10))));
    assert!(matches!(rig.commands[2..], [Command::Cancel(ME, Slot(10)), Command::Cancel(ME, Slot(11))]));
    rig.hear(Report::Cancelled(ME, Slot(11)));
    assert_eq!(["a", "b"].map(|id| rig.ticket(id).state), [OrderState::Queued, OrderState::Unfilled]);
}

#[test]
fn an_order_is_unknown_by_its_deadline_though_the_wall_clock_stands_still() {
    let mut rig = rig();
    rig.submit(request("a", 3)).unwrap();
    let state_after = |rig: &mut Rig<Blotter>, slots| {
        rig.line.uptime = rig.line.span(slots);
        rig.commit();
        rig.ticket("a").state
    };
    assert_eq!([16, 17].map(|slots| state_after(&mut rig, slots)), [OrderState::Queued, OrderState::Unknown]);
    assert!(matches!(rig.commands[1..], [Command::Cancel(ME, Slot(10))]));
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    assert_eq!((rig.ticket("a").state, rig.slots_ordered()), (OrderState::Unfilled, vec![10]));
}

#[test]
fn a_placed_order_that_the_certified_slot_lacks_has_expired() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.hear(Report::Queued(ME, Slot(10)));
    rig.hear(Report::Placed(Slot(10), vec![Placed { trader: ME, receipts: 3 }]));
    rig.ends(10, the_order(), Outcome::unfilled(Status::Missed));
    assert_eq!(rig.ending("a"), (OrderState::Unfilled, Some(Reason::Expired), 10, None));
}

#[test]
fn a_new_account_is_told_that_it_cannot_take_part_until_a_result_has_it() {
    let mut rig = Rig::new(Account::Trader(TraderId(60)), |line| Blotter::load(TraderId(60), line).unwrap());
    rig.settle(8, |_| {});
    let refusal = rig.keeper.submit(&mut rig.line, rig.now, request("a", 0)).err().unwrap();
    assert!(refusal.message.contains("cannot take part yet") && !rig.line.status().ready);
    rig.settle(9, |settled| {
        let Verdict::Result { roster, .. } = &mut settled.verdict else { unreachable!() };
        roster.traders = 61;
    });
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
}

#[test]
fn a_halt_makes_its_fills_void_and_ends_every_order_even_across_a_restart() {
    let mut rig = rig();
    for (slot, id) in (10..).zip(["stands", "proved", "unproved"]) {
        rig.submit(request(id, 0)).unwrap();
        rig.ends(slot, the_order(), FILLED);
    }
    [10, 11].into_iter().for_each(|slot| rig.hear(Report::Proved(Slot(slot))));
    rig.submit(request("unreleased", 9)).unwrap();
    let balances = qm_market::Balances { cash: 5, ..Default::default() };
    rig.line.tally = qm_client::Tally::new(&rig.line.listing.limits, Some(&balances));
    rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(11) }));
    let rig = rig.crash(20);
    let tickets = ["stands", "proved", "unproved", "unreleased"].map(|id| rig.ticket(id));
    let states = [OrderState::Filled, OrderState::Void, OrderState::Void, OrderState::Unfilled];
    assert_eq!(tickets.map(|it| (it.state, it.done)), states.map(|state| (state, true)));
    assert!(rig.line.holdings().cash.is_none() && rig.line.status().halted.is_some());
}

#[test]
fn an_order_that_has_not_been_served_for_long_leaves_its_slots_to_the_next_in_every_copy_of_the_records() {
    let mut rig = rig();
    rig.submit(request("a", 3600)).unwrap();
    let backup = rig.backup();
    rig.keeper.stop_retrying(&mut rig.line, "a").unwrap();
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    let twin = waits::twin_of("a");
    rig.idles(11..57);
    assert_eq!(rig.submit(request(&twin, 0)), Err(Code::TooMany));
    rig.idles(57..58);
    rig.submit(request(&twin, 0)).unwrap();
    assert_eq!(rig.ticket(&twin).slot, 58);
    let mut rig = rig.restore(&backup, 60);
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    rig.idles(11..58);
    rig.ends(58, the_order(), FILLED);
    assert_eq!((rig.ticket("a").reason, rig.line.mark.entries), (Some(Reason::NoQuote), 2));
}

#[test]
fn a_proof_is_still_awaited_after_a_crash_that_comes_while_earlier_ones_are_fetched() {
    let mut rig = rig();
    rig.idles(9..10);
    rig.submit(request("a", 0)).unwrap();
    rig.ends(10, the_order(), FILLED);
    let mut rig = rig.crash(15);
    rig.idles(9..10);
    rig.hear(Report::Proved(Slot(9)));
    rig.sent(16);
    assert_eq!(rig.crash(20).line.resume(), Some(Slot(10)));
}

#[test]
fn an_order_whose_last_try_was_not_served_ends_in_slot_order() {
    let mut rig = rig();
    rig.submit(request("a", 1)).unwrap();
    rig.submit(other("b", 0)).unwrap();
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    rig.ends(11, other("b", 0).order(&Listing::example()).ok(), FILLED);
    rig.ends(12, the_order(), Outcome::unfilled(Status::Refused));
    assert_eq!((rig.slots_ended(), rig.ticket("a").try_slot), (vec![11, 12], 10));
}

#[test]
fn an_order_that_a_restart_left_in_doubt_waits_and_ends_in_slot_order() {
    let mut rig = rig();
    rig.submit(request("a", 3)).unwrap();
    let mut rig = rig.crash(12);
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    rig.submit(other("b", 0)).unwrap();
    let slot = rig.ticket("b").slot;
    rig.idles(11..slot);
    rig.ends(slot, other("b", 0).order(&Listing::example()).ok(), FILLED);
    assert_eq!((rig.ticket("a").state, rig.ticket("a").slot), (OrderState::Unknown, slot + 1));
    rig.idles(slot + 1..15);
    assert_eq!((rig.slots_ended(), rig.ticket("a").try_slot), (vec![slot, 14], 10));
}

#[test]
fn an_order_that_is_called_back_does_not_end_ahead_of_earlier_slots() {
    let mut rig = rig();
    rig.idles(9..10);
    rig.submit(request("a", 0)).unwrap();
    rig.submit(other("b", 0)).unwrap();
    rig.keeper.stop_retrying(&mut rig.line, "b").unwrap();
    rig.hear(Report::Cancelled(ME, Slot(11)));
    rig.ends(10, the_order(), FILLED);
    assert_eq!(rig.slots_ended(), [9, 10]);
}

#[test]
fn a_backup_gives_an_order_that_was_not_served_the_same_reason_or_none() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    let queued = rig.backup();
    rig.hear(Report::Queued(ME, Slot(10)));
    rig.hear(Report::Placed(Slot(10), vec![Placed { trader: ME, receipts: 3 }]));
    let placed = rig.backup();
    rig.ends(10, the_order(), Outcome::unfilled(Status::Missed));
    assert_eq!(rig.ticket("a").reason, Some(Reason::Expired));
    for (backup, reason) in [(queued, None), (placed, Some(Reason::Expired))] {
        rig = rig.restore(&backup, 20);
        rig.idles(10..20);
        assert_eq!((rig.ticket("a").state, rig.ticket("a").reason), (OrderState::Unfilled, reason));
    }
}

/// A known issue. The backup and the ledger are the same if the daemon had crashed before it sent the order.
#[test]
#[should_panic(expected = "its reason is lost")]
fn a_backup_gives_an_order_that_was_not_served_the_reason_that_it_was_told() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    let queued = rig.backup();
    rig.ends(10, the_order(), Outcome::unfilled(Status::Missed));
    let told = rig.ticket("a").reason;
    let mut rig = rig.restore(&queued, 20);
    rig.idles(10..12);
    assert_eq!(rig.ticket("a").reason, told, "its reason is lost");
}

#[test]
#[should_panic(expected = "it was told after a later result")]
fn a_fill_that_only_an_archive_has_is_told_before_later_results() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    let mut rig = rig.crash(600);
    rig.hear(Report::Missing(Slot(9)..Slot(599)));
    rig.idles(599..600);
    rig.line.waive_doubts();
    rig.submit(other("b", 0)).unwrap();
    rig.ends(600, other("b", 0).order(&Listing::example()).ok(), FILLED);
    let own =
        TraderOutcome { trader: ME, order: the_order(), label: None, outcome: FILLED, receipts: 7, statement: None };
    rig.recover(10, |settled| settled.traders.push(own));
    assert!(rig.slots_ended().is_sorted(), "it was told after a later result");
}

#[test]
fn an_id_that_a_backup_lacks_does_not_trade_again() {
    let mut rig = rig();
    let backup = rig.backup();
    rig.submit(request("a", 0)).unwrap();
    let mut rig = rig.restore(&backup, 11);
    rig.finds(10, "a", FILLED);
    assert_eq!(rig.submit(request("a", 0)), Err(Code::IdInUse), "the id was taken for a new order");
    let mut rig = rig.crash(13);
    rig.idles(11..12);
    assert_eq!([request("a", 0), request("b", 0)].map(|it| rig.submit(it)), [Err(Code::IdInUse), Ok(true)]);
}

/// What a look at this id, and a stop, are told.
fn denial(rig: &mut Rig<Blotter>, id: &str) -> Option<Code> {
    let code = Blotter::find(&rig.line, id).err()?.code;
    assert_eq!(rig.keeper.stop_retrying(&mut rig.line, id).err()?.code, code);
    Some(code)
}

#[test]
fn an_id_that_a_backup_lacks_is_never_said_to_name_no_order_if_it_may_have_filled() {
    let mut rig = rig();
    let backup = rig.backup();
    rig.submit(request("a", 0)).unwrap();
    let mut rig = rig.restore(&backup, 11);
    rig.hear(Report::Cleared(Slot(12)));
    assert_eq!(
        ["a", "b", "after:11:c"].map(|id| denial(&mut rig, id).unwrap()),
        [Code::NotReady, Code::NotReady, Code::NotFound]
    );
    rig.idles(9..10);
    rig.finds(10, "a", FILLED);
    assert_eq!(["a", "b"].map(|id| denial(&mut rig, id).unwrap()), [Code::IdInUse, Code::NotReady]);
    rig.idles(11..12);
    let mut rig = rig.crash(12);
    assert_eq!(["a", "b"].map(|id| denial(&mut rig, id).unwrap()), [Code::IdInUse, Code::NotFound]);
    assert!(Blotter::find(&rig.line, "a").err().unwrap().message.contains("found:10:"));
}

#[test]
fn an_id_is_not_denied_while_its_slot_is_missing_though_a_person_has_had_the_daemon_go_on() {
    let mut rig = rig().crash(12);
    rig.hear(Report::Missing(Slot(9)..Slot(11)));
    rig.idles(11..12);
    rig.line.waive_doubts();
    assert_eq!(["a", "after:10:a"].map(|id| denial(&mut rig, id).unwrap()), [Code::NotReady, Code::NotFound]);
    (9..11).for_each(|slot| rig.recover(slot, |_| {}));
    assert_eq!(denial(&mut rig, "a"), Some(Code::NotFound));
}

/// The slot is in the claim of an older order with its terms and label, which waits for a slot that may show a later life.
#[test]
fn an_id_that_a_backup_lacks_is_not_taken_again_while_its_fill_may_be_an_older_orders() {
    let twin = label::slice_id("a", 12, 1);
    let mut rig = rig();
    rig.idles(8..9);
    rig.sent(12);
    rig.submit(request("a", 9)).unwrap();
    let mut rig = rig.crash(14);
    rig.hear(Report::Missing(Slot(9)..Slot(13)));
    rig.finds(13, &twin, FILLED);
    assert_eq!(rig.submit(request(&twin, 0)), Err(Code::NotReady), "the id was taken for a new order");
    assert_eq!(denial(&mut rig, &twin), Some(Code::NotReady));
}

#[test]
fn a_desk_takes_no_order_until_it_has_heard_of_every_slot_that_an_earlier_life_can_have_used() {
    let mut rig = rig();
    rig.hear(Report::Cleared(Slot(11)));
    rig.idles(9..10);
    rig.sent(10);
    assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Err(Code::NotReady), false));
    rig.idles(10..11);
    assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Ok(true), true));
}

#[test]
fn an_id_that_a_backup_lacks_does_not_trade_again_while_no_archive_supplies_its_slot() {
    let mut rig = rig();
    let backup = rig.backup();
    rig.submit(request("a", 0)).unwrap();
    let mut rig = rig.restore(&backup, 600);
    rig.hear(Report::Missing(Slot(9)..Slot(599)));
    rig.idles(599..600);
    assert_ne!(rig.submit(request("a", 0)), Ok(true), "the id was taken for a new order");
}

#[test]
fn a_desk_that_lacks_slots_from_before_its_start_says_why_it_waits_until_it_has_them_all() {
    let mut rig = rig().crash(13);
    rig.hear(Report::Missing(Slot(9)..Slot(12)));
    rig.idles(12..13);
    let mut rig = rig.crash(14);
    rig.idles(13..14);
    for slot in [11, 9] {
        assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Err(Code::NotReady), false));
        assert!(rig.line.status().trouble.unwrap().contains("quillmark resume"));
        rig.recover(slot, |_| {});
    }
    assert_eq!(rig.submit(request("a", 0)), Err(Code::NotReady));
    let void = Vec::from_iter(Some(Slot(10)..Slot(11)));
    rig.hear(Report::Recovered(qm_client::Recovered { slots: vec![], void }.into()));
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
}

#[test]
fn a_persons_word_answers_for_the_slots_before_that_life_and_for_no_later_ones() {
    let mut rig = rig().crash(20);
    rig.hear(Report::Missing(Slot(9)..Slot(15)));
    rig.line.waive_doubts();
    rig.hear(Report::Missing(Slot(15)..Slot(19)));
    rig.idles(19..20);
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
    let mut rig = rig.crash(21);
    rig.idles(20..21);
    assert_eq!(rig.submit(other("b", 0)), Ok(true));
    let mut rig = rig.crash(600);
    rig.hear(Report::Missing(Slot(21)..Slot(599)));
    rig.idles(599..600);
    assert_eq!(rig.submit(request("c", 0)), Err(Code::NotReady));
}

#[test]
fn a_desk_that_lacks_only_slots_of_its_own_life_takes_orders() {
    let mut rig = rig();
    (10..=600).for_each(|slot| rig.sent(slot));
    rig.hear(Report::Missing(Slot(9)..Slot(599)));
    rig.idles(599..600);
    assert_eq!(rig.submit(request("a", 0)), Ok(true));
}

#[test]
fn a_desk_that_no_archive_answers_takes_an_id_that_is_dated_after_its_gap_and_is_ready_in_the_end() {
    let dated = |settled| request(&OrderRequest::dated_id(settled, "a"), 0);
    let mut rig = holds::at_home().crash(600);
    rig.hear(Report::Missing(Slot(9)..Slot(599)));
    rig.idles(599..600);
    let answers = [597, 601, u64::MAX, 598].map(|settled| rig.submit(dated(settled)));
    assert_eq!(answers, [Err(Code::NotReady), Err(Code::Malformed), Err(Code::Malformed), Ok(true)]);
    assert_eq!((rig.slots_ordered(), rig.line.status().ready), (vec![601], false));
    rig.sent(620);
    rig.idles(600..620);
    assert!(rig.line.status().ready && rig.line.status().trouble.unwrap().contains("after:N:"));
    assert_eq!([request("b", 0), dated(619)].map(|it| rig.submit(it)), [Err(Code::NotReady), Ok(true)]);
}

/// The ledger's word shows that no order has gone since.
#[test]
fn a_desk_that_was_long_away_takes_any_id_by_itself_though_its_archive_is_down() {
    let mut rig = rig();
    rig.ledger.word.told_before = Slot(9);
    let mut rig = rig.crash(600);
    rig.hear(Report::Missing(Slot(9)..Slot(599)));
    rig.idles(599..600);
    assert_eq!(rig.submit(request("a", 0)), Ok(true), "it waits for an archive or a person");
}

/// What a result shows of another life.
fn life(began: u64, cleared_from: u64) -> Report {
    Report::Life(Life { trader: ME, began: Slot(began), cleared_from: Slot(cleared_from), is_own: false })
}

/// What a backup that has only `a` makes of it, after an order with its terms and this id has filled.
fn state_after_an_older_backup_took(id: &str) -> OrderState {
    let mut rig = rig();
    let older = rig.backup();
    rig.submit(request("a", 9)).unwrap();
    let newer = rig.backup();
    let mut rig = rig.restore(&older, 11);
    rig.idles(9..11);
    rig.submit(request(id, 0)).unwrap();
    assert_eq!(rig.slots_ordered(), [12]);
    let mut rig = rig.restore(&newer, 20);
    rig.idles(9..11);
    rig.hear(life(10, 12));
    rig.idles(11..12);
    rig.finds(12, id, FILLED);
    rig.ticket("a").state
}

#[test]
fn an_order_is_told_apart_from_one_with_its_terms_that_was_taken_on_an_older_backup() {
    let mut rig = rig();
    let older = rig.backup();
    rig.submit(request("a", 9)).unwrap();
    let newer = rig.backup();
    let mut rig = rig.restore(&older, 11);
    rig.finds(10, "a", Outcome::unfilled(Status::NoQuote));
    rig.submit(request("b", 0)).unwrap();
    assert_eq!(rig.slots_ordered(), [12]);
    let mut rig = rig.restore(&newer, 20);
    rig.finds(10, "a", Outcome::unfilled(Status::NoQuote));
    rig.idles(11..12);
    rig.finds(12, "b", FILLED);
    assert_ne!(rig.ticket("a").state, OrderState::Filled, "it has the other's fill");
    assert_eq!(rig.submit(request("b", 0)), Err(Code::IdInUse));
}

#[test]
fn an_order_is_told_apart_from_such_a_one_that_has_its_short_label_too() {
    assert_ne!(state_after_an_older_backup_took("b"), OrderState::Filled);
    let twin = (0..).map(|nth| format!("b{nth}")).find(|id| Label::of(id).short() == Label::of("a").short()).unwrap();
    assert_ne!(state_after_an_older_backup_took(&twin), OrderState::Filled, "it has the other's fill");
}

#[test]
fn an_order_keeps_its_fill_though_its_own_life_is_shown_or_a_later_one_whose_orders_come_after_it() {
    for shown in [life(7, 9), life(9, 12)] {
        let mut rig = rig();
        rig.submit(request("a", 9)).unwrap();
        let mut rig = rig.crash(20);
        rig.idles(9..11);
        rig.hear(shown);
        rig.finds(11, "a", FILLED);
        assert_eq!(rig.ticket("a").state, OrderState::Filled);
    }
}

/// Its clock was fast, so the later life had begun before the order's first slot. Only a whole label shows that it had the same id.
#[test]
fn an_order_takes_no_fill_while_a_slot_is_missing_that_may_show_a_later_life() {
    for (label, ending) in
        [(Label::of("a").short(), (OrderState::Unfilled, 2)), (Label::of("a"), (OrderState::Filled, 1))]
    {
        let mut rig = rig();
        rig.idles(8..9);
        rig.sent(12);
        rig.submit(request("a", 9)).unwrap();
        let mut rig = rig.crash(20);
        rig.hear(Report::Missing(Slot(9)..Slot(13)));
        let own = TraderOutcome {
            trader: ME,
            order: the_order(),
            label: Some(label),
            outcome: FILLED,
            receipts: 7,
            statement: None,
        };
        rig.settle(13, |it| it.traders.push(own));
        assert_eq!(rig.ticket("a").state, OrderState::Unknown);
        rig.hear(life(10, 13));
        rig.idles(14..20);
        (9..13).for_each(|slot| rig.recover(slot, |_| {}));
        assert_eq!((rig.ticket("a").state, rig.line.mark.entries), ending);
    }
}

#[test]
fn no_order_is_sent_until_a_result_has_shown_the_life_and_a_refused_slot_is_told_all_the_same() {
    let mut rig = rig();
    rig.line.is_shown = false;
    rig.idles(8..9);
    assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Err(Code::NotReady), false));
    let refuse = |rig: &mut Rig<Blotter>, slot| {
        rig.settle(slot, |it| {
            let outcome = Outcome::unfilled(Status::Refused);
            it.verdict = Verdict::Refused(Refusal::Deadline);
            it.traders.push(TraderOutcome {
                trader: ME,
                order: None,
                label: None,
                outcome,
                receipts: 0,
                statement: None,
            });
        });
    };
    refuse(&mut rig, 9);
    let refusal = rig.keeper.submit(&mut rig.line, rig.now, request("a", 0)).err().unwrap();
    assert!(refusal.code == Code::NotReady && refusal.message.contains("no result by the deadline"), "{refusal}");
    // Nor would one be sent that had been taken.
    for request in [request("a", 0), other("b", 5)] {
        rig.line.is_shown = true;
        rig.keeper.submit(&mut rig.line, rig.now, request).unwrap();
        rig.line.is_shown = false;
        rig.commit();
    }
    refuse(&mut rig, 10);
    assert_eq!(
        (rig.ending("a"), rig.slots_ordered()),
        ((OrderState::Unfilled, Some(Reason::Refused), 10, None), vec![])
    );
    rig.hear(Report::Life(Life { trader: ME, began: Slot(5), cleared_from: Slot(7), is_own: true }));
    rig.idles(11..12);
    assert_eq!(rig.slots_ordered(), [12]);
}

#[test]
fn a_desk_whose_client_holds_orders_back_is_not_ready_and_says_why() {
    let mut rig = rig();
    rig.idles(9..10);
    for (slot, why, word) in [(11, Declined::Unreserved(Slot(11)), "disk"), (12, Declined::Early(Slot(12)), "clock")] {
        rig.hear(Report::HeldBack(Slot(slot), why));
        rig.sent(slot);
        assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Err(Code::NotReady), false));
        assert!(rig.line.status().trouble.unwrap().contains(word));
    }
    rig.sent(13);
    assert_eq!((rig.submit(request("a", 0)), rig.line.status().ready), (Ok(true), true));
}

#[test]
fn an_order_that_a_stall_holds_back_takes_its_spare_slot_and_then_has_that_slots_verdict() {
    let mut rig = rig();
    rig.idles(9..10);
    rig.submit(request("a", 0)).unwrap();
    for slot in [10, 11].map(Slot) {
        rig.hear(Report::Queued(ME, slot));
        rig.hear(Report::Declined(Account::Trader(ME), Declined::Stalled(slot)));
        rig.hear(Report::HeldBack(slot, Declined::Stalled(slot)));
        rig.sent(slot.0);
        rig.hear(Report::Placed(slot, vec![Placed { trader: ME, receipts: 3 }]));
        assert_eq!((rig.ticket("a").state, rig.line.status().ready), (OrderState::Queued, true));
    }
    rig.hear(Report::Refused(Slot(10)..Slot(12)));
    rig.idles(10..12);
    assert_eq!(rig.ending("a"), (OrderState::Unfilled, Some(Reason::Refused), 11, None));
    assert_eq!(rig.slots_ordered(), [10, 11]);
}

#[test]
fn a_desk_says_no_more_of_missing_slots_once_it_has_them_and_goes_on_saying_what_else_is_wrong() {
    let relay = qm_client::Trouble::Relay { relay: RelayId(0), fault: qm_client::RelayFault::Path };
    for later in [None, Some(relay)] {
        let mut rig = rig();
        rig.hear(Report::Missing(Slot(9)..Slot(11)));
        rig.idles(11..12);
        rig.recover(9, |_| {});
        assert!(rig.line.status().trouble.unwrap().contains("slots 9 to 10"));
        later.iter().for_each(|trouble| rig.hear(Report::Trouble(trouble.clone())));
        rig.recover(10, |_| {});
        assert_eq!(rig.line.status().trouble, later.map(|trouble| trouble.to_string()));
    }
}

#[test]
fn an_order_that_a_halt_has_ended_is_not_listed_again_when_its_slot_is_refused() {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    rig.hear(Report::Queued(ME, Slot(10)));
    rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(8) }));
    assert_eq!((rig.ticket("a").reason, rig.ticket("a").done), (Some(Reason::Refused), true));
    rig.sent(10);
    rig.ends(10, the_order(), Outcome::unfilled(Status::Refused));
    let history: Vec<Ticket> = rig.line.store.latest(u64::MAX, 10).unwrap();
    assert_eq!(Vec::from_iter(history.iter().map(|ticket| &*ticket.id)), ["a"]);
}

#[test]
fn the_id_of_a_fill_that_a_backup_lacks_is_told_that_a_halt_has_undone_it() {
    let mut rig = rig();
    rig.idles(9..10);
    let backup = rig.backup();
    let mut rig = rig.restore(&backup, 12);
    rig.finds(10, "a", FILLED);
    rig.idles(11..13);
    rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(10) }));
    let history: Vec<Ticket> = rig.line.store.latest(u64::MAX, 10).unwrap();
    assert_eq!(Vec::from_iter(history.iter().map(|ticket| ticket.state)), [OrderState::Void]);
    let doubt = Blotter::find(&rig.line, "a").err().filter(|problem| problem.message.contains("may have filled"));
    assert!(doubt.is_none(), "its id is still said to have perhaps filled");
}

#[test]
fn a_backup_that_hears_of_a_halt_before_its_orders_fill_calls_that_order_void() {
    let no_quote = Outcome::unfilled(Status::NoQuote);
    for (outcome, state) in [(FILLED, OrderState::Void), (no_quote, OrderState::Unfilled)] {
        let mut rig = restore_and_halt();
        rig.finds(10, "a", outcome);
        let history: Vec<Ticket> = rig.line.store.latest(u64::MAX, 10).unwrap();
        assert_eq!(Vec::from_iter(history.iter().map(|ticket| ticket.state)), [state]);
        assert_eq!(rig.slots_ended(), [10]);
    }
}

#[test]
fn an_earlier_lifes_order_whose_void_slots_never_come_ends_void_with_no_price() {
    let mut rig = restore_and_halt();
    rig.line.uptime = rig.line.span(60);
    rig.commit();
    let Ticket { state, price, done, .. } = rig.ticket("a");
    assert_eq!((state, price, done), (OrderState::Void, None, true));
}

fn restore_and_halt() -> Rig<Blotter> {
    let mut rig = rig();
    rig.submit(request("a", 0)).unwrap();
    let backup = rig.backup();
    let mut rig = rig.restore(&backup, 12);
    rig.hear(Report::Halted(qm_protocol::Halt { void_from: Slot(10) }));
    rig
}

/// Plays a venue that has no quote for anybody, and gives the slots in which the order with `request`'s terms was served.
fn serve_unfilled(rig: &mut Rig<Blotter>, slots: std::ops::Range<u64>) -> Vec<u64> {
    let mut served = Vec::new();
    for slot in slots {
        let held = rig.commands.iter().find_map(|command| match *command {
            Command::Order { order, slot: Some(Slot(of)), .. } if of == slot => Some(order),
            _ => None,
        });
        rig.sent(slot);
        rig.ends(slot, held, Outcome::unfilled(if held.is_some() { Status::NoQuote } else { Status::Cover }));
        served.extend((held == the_order()).then_some(slot));
    }
    served
}

fn submit_others(rig: &mut Rig<Blotter>, count: u32, retry_slots: u32) {
    for nth in 0..count {
        rig.submit(OrderRequest { size: qm_api::Size::from(1 + nth), ..request(&nth.to_string(), retry_slots) })
            .unwrap();
    }
}

#[test]
fn other_orders_do_not_use_up_an_orders_retries() {
    let mut rig = rig();
    rig.submit(request("a", 5)).unwrap();
    submit_others(&mut rig, 8, 0);
    assert_eq!(serve_unfilled(&mut rig, 10..40), [10, 19, 20, 21, 22, 23]);
    assert_eq!((rig.ticket("a").state, rig.ticket("a").tries), (OrderState::Unfilled, 6));
}

#[test]
fn each_order_of_a_full_desk_has_all_its_tries() {
    let mut rig = rig();
    submit_others(&mut rig, MAX_WORKING as u32, 3);
    serve_unfilled(&mut rig, 10..150);
    let tries = Vec::from_iter((0..MAX_WORKING).map(|nth| rig.ticket(&nth.to_string()).tries));
    assert_eq!((tries, rig.keeper.working().len()), (vec![4; MAX_WORKING], 0));
}

#[test]
fn an_order_that_waited_for_one_with_its_terms_has_all_its_tries() {
    let mut rig = rig();
    ["a", "b"].into_iter().for_each(|id| _ = rig.submit(request(id, 2)).unwrap());
    submit_others(&mut rig, 2, 0);
    serve_unfilled(&mut rig, 10..30);
    assert_eq!(["a", "b"].map(|id| rig.ticket(id).tries), [3, 3]);
}

/// The backup has neither the other orders nor the later one with the same terms.
#[test]
fn a_backup_gives_an_order_the_slots_that_it_got_back_and_no_more() {
    for (slot, state) in [(14, OrderState::Filled), (15, OrderState::Unfilled)] {
        let mut rig = rig();
        rig.submit(request("a", 1)).unwrap();
        let backup = rig.backup();
        submit_others(&mut rig, 3, 0);
        rig.submit(request("b", 0)).unwrap();
        assert_eq!(serve_unfilled(&mut rig, 10..20), [10, 14, 15]);
        let mut rig = rig.restore(&backup, 20);
        rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
        let another = other("any", 0).order(&Listing::example()).ok();
        (11..14).for_each(|slot| rig.ends(slot, another, Outcome::unfilled(Status::NoQuote)));
        rig.idles(14..slot);
        rig.ends(slot, the_order(), FILLED);
        assert_eq!(rig.ticket("a").state, state);
    }
}

#[test]
fn an_open_order_in_records_of_format_1_keeps_the_slots_that_it_had() {
    let mut rig = rig();
    rig.submit(request("a", 2)).unwrap();
    let mut mark = serde_json::to_value(&rig.line.mark).unwrap();
    let claim = mark["orders"]["claims"][0].as_object_mut().unwrap();
    claim["end"] = claim.remove("window").unwrap()["end"].clone();
    let mut ticket = serde_json::to_value(rig.ticket("a")).unwrap();
    ticket.as_object_mut().unwrap().retain(|field, _| !["why", "stopped"].contains(&&**field));
    let entry = qm_store::Entry::new(1, Some("a"), &ticket);
    rig.line.store.commit(&serde_json::from_value(mark).unwrap(), &[entry], &[]).unwrap();
    let mut rig = rig.crash(20);
    rig.ends(10, the_order(), Outcome::unfilled(Status::NoQuote));
    rig.ends(11, other("b", 0).order(&Listing::example()).ok(), FILLED);
    rig.idles(12..13);
    assert_eq!(rig.ending("a"), (OrderState::Unfilled, Some(Reason::NoQuote), 10, Some(Proof::Pending)));
}

#[test]
fn an_order_that_is_called_back_is_recorded_as_cancelled() {
    let mut rig = rig();
    rig.submit(other("tried", 9)).unwrap();
    rig.submit(request("out", 0)).unwrap();
    rig.submit(other("waiting", 0)).unwrap();
    rig.ends(10, other("any", 0).order(&Listing::example()).ok(), Outcome::unfilled(Status::NoQuote));
    let ids = ["waiting", "out", "tried"];
    assert_eq!(Vec::from_iter(rig.keeper.working().into_iter().map(|it| it.id)), ids);
    ids.into_iter().for_each(|id| _ = rig.keeper.stop_retrying(&mut rig.line, id).unwrap());
    [11, 12, 13].into_iter().for_each(|slot| rig.hear(Report::Cancelled(ME, Slot(slot))));
    let tickets = ids.map(|id| rig.ticket(id));
    assert!(tickets.iter().all(|it| it.stopped && it.why.as_ref().unwrap().starts_with("it was cancelled")));
    assert_eq!(tickets.map(|it| it.reason.unwrap()), [Reason::Cancelled, Reason::Cancelled, Reason::NoQuote]);
}

#[test]
fn an_unfilled_order_names_a_stale_reference_or_the_cause_of_a_refusal() {
    let mut rig = rig();
    for (slot, id, status) in
        [(10, "no fresh reference", Status::NoQuote), (11, "the stock is used up", Status::Refused)]
    {
        rig.submit(request(&slot.to_string(), 0)).unwrap();
        rig.settle(slot, |it| {
            match &mut it.verdict {
                Verdict::Result { references, .. } if status == Status::NoQuote => {
                    references.prices = Default::default()
                }
                verdict => *verdict = Verdict::Refused(Refusal::NoStock),
            }
            let (order, outcome) = (the_order(), Outcome::unfilled(status));
            it.traders.push(TraderOutcome { trader: ME, order, label: None, outcome, receipts: 7, statement: None });
        });
        assert!(rig.ticket(&slot.to_string()).why.unwrap().contains(id));
    }
}

/// Slot 10 was another order's turn, ahead of the first try. An archive supplies it late, and the backup hears of it in time.
#[test]
fn a_turn_that_is_heard_of_late_gives_an_order_no_slot_that_its_backup_lacks() {
    let mut rig = rig();
    rig.idles(9..10);
    rig.submit(other("b", 0)).unwrap();
    rig.submit(request("a", 2)).unwrap();
    let (backup, order) = (rig.backup(), other("b", 0).order(&Listing::example()).ok());
    let no_quote = Outcome::unfilled(Status::NoQuote);
    rig.hear(Report::Missing(Slot(10)..Slot(11)));
    serve_unfilled(&mut rig, 11..12);
    let turn = TraderOutcome { trader: ME, order, label: None, outcome: no_quote, receipts: 7, statement: None };
    rig.recover(10, |it| it.traders.push(turn));
    let last = serve_unfilled(&mut rig, 12..20).pop().unwrap();

    let mut rig = rig.restore(&backup, 20);
    rig.ends(10, order, no_quote);
    (11..last).for_each(|slot| rig.ends(slot, the_order(), no_quote));
    rig.ends(last, the_order(), FILLED);
    assert_eq!((rig.ticket("a").state, last), (OrderState::Filled, 13));
}

#[test]
fn a_stall_before_an_orders_first_try_gives_it_no_more_slots() {
    let mut rig = rig();
    rig.submit(request("a", 8)).unwrap();
    for slot in 10..16 {
        rig.sent(slot);
        rig.hear(Report::Declined(Account::Trader(ME), Declined::Stalled(Slot(slot))));
    }
    rig.idles(9..16);
    assert_eq!(serve_unfilled(&mut rig, 16..40), [16, 17, 18, 19]);
}

/// A client that passes on the slots whose orders are called back.
struct CalledBack(std::sync::mpsc::Sender<u64>);

impl qm_protocol::Core for CalledBack {
    type Note = qm_client::Note;

    fn handle(&mut self, _: Time, event: qm_protocol::Event<Self::Note>, _: &mut Vec<qm_protocol::Action<Self::Note>>) {
        if let qm_protocol::Event::Note(qm_client::Note::Command(Command::Cancel(_, slot))) = event {
            _ = self.0.send(slot.0);
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

#[test]
fn a_desk_whose_records_fail_calls_back_every_try() {
    let mut rig = rig();
    rig.idles(9..10);
    submit_others(&mut rig, 3, 3600);
    assert_eq!(rig.slots_ordered(), [10, 11, 12]);
    let setup = qm_account::testing::first_trader(qm_ledger::testing::Stage::new(|_| {}), rig.folder.path());
    let settings = qm_net::Settings::taking_everything(qm_primitives::SigningKey::from_seed(&[0; 32]), rig.venue.id);
    let (sender, called_back) = std::sync::mpsc::channel();
    let shell = qm_net::Shell::start(CalledBack(sender), settings).unwrap();
    // A halt has the desk read every entry, and this one is damaged.
    let damaged = qm_store::Entry::new(rig.line.number(), None, &"no ticket");
    rig.line.entries.push(damaged);
    rig.commit();
    rig.line.mark.void_from = Some(Slot(99));
    let desk = Desk::serve(rig.keeper, rig.line, setup, shell, Default::default()).unwrap();
    let answer = tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(desk.working(true));
    assert!(answer.is_err_and(|problem| problem.code == Code::Stopped));
    assert_eq!([(); 3].map(|()| called_back.recv_timeout(std::time::Duration::from_secs(60)).unwrap()), [10, 11, 12]);
}
