//! What a daemon that has lost its folder says of an id, if it starts while slots are refused.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use qm_api::{Code, Listing, OrderRequest};
use qm_client::{Command, Config, Label};
use qm_desk::Blotter;
use qm_market::{Side, Slot, TraderId};
use qm_protocol::{Message, ToRelay};

use super::daemon::{Daemon, Input};
use super::rig::{Rig, Tampering, sending_early};

const ME: TraderId = TraderId(0);

pub fn request(rig: &Rig, id: &str) -> OrderRequest {
    let listing = Listing::of(&rig.venue.genesis);
    let (symbol, limit) = (listing.symbols[0].clone(), listing.cash(1100u64));
    OrderRequest { id: id.into(), side: Side::Buy, size: 5.into(), symbol, limit, retry_slots: 0 }
}

/// Runs until so many ms after a slot's close. Any request is sent again after each thing that the daemon hears.
pub fn run_to(rig: &mut Rig, daemon: &mut Daemon, slot: u64, ms: u64, repeated: Option<&OrderRequest>) {
    let end = rig.schedule().close(Slot(slot)) + Duration::from_millis(ms);
    while rig.world.now() < end {
        rig.run_for(10);
        let inputs = &mut daemon.office.as_mut().unwrap().inputs;
        for report in rig.reports.remove(&daemon.machine).into_iter().flatten() {
            inputs.extend([Input::Report(report)].into_iter().chain(repeated.cloned().map(Input::Repeat)));
        }
        daemon.work(rig);
    }
}

fn slot_of(message: &Message) -> Option<Slot> {
    if let Message::ToRelay(ToRelay::Packets(packets)) = message { Some(packets[0].slot) } else { None }
}

pub fn denial(daemon: &Daemon, id: &str) -> Option<Code> {
    Blotter::find(&daemon.office.as_ref().unwrap().line, id).err().map(|problem| problem.code)
}

/// A block is dated four seconds ahead, and so is the clock of a life that has the order `a` for slot 14. The relays keep
/// that date from the next life until it has sent for slot 12. That is refused as it is sealed, or at its deadline.
fn start_behind_the_ledger(is_refused_at_once: bool) -> Daemon {
    let mut rig = Rig::new();
    let (hidden, request) = (rig.hide_certificates(), request(&rig, "a"));
    let mut daemon = Daemon::new(&mut rig, ME, Duration::ZERO);
    let order = request.order(&Listing::of(&rig.venue.genesis)).unwrap();
    // The first life has no secrets, as the fence would keep its order from so far ahead.
    let kept = Arc::new(Mutex::new(None));
    let (first, keeper) = (rig.client(daemon.machine, rig.traders(0..1), sending_early(), None), kept.clone());
    rig.has_secrets = true;
    let keep = move |message: Message| {
        if slot_of(&message) == Some(Slot(14)) {
            *keeper.lock().unwrap() = Some(message.clone());
        }
        vec![message]
    };
    rig.world.start(daemon.machine, Tampering(first, keep));
    rig.tell(daemon.machine, Command::Order { trader: ME, order, label: Label::of("a"), slot: Some(Slot(14)) });
    rig.run_to(8, 300);
    hidden.lock().unwrap().0 = rig.world.now();
    rig.backstage().warp = Duration::from_millis(4300);
    rig.world.set_skew(daemon.machine, 3_900_000);
    rig.run_for(100);
    rig.backstage().warp = Duration::ZERO;
    rig.run_to(9, 700);
    hidden.lock().unwrap().1 = true;
    rig.world.set_skew(daemon.machine, 0);
    daemon.start(&mut rig, Vec::new());
    // This stands for the relays, which keep that order's packet until its slot, and then put it first.
    let (courier, packet) = (rig.machine(), kept.lock().unwrap().take().unwrap());
    let bring = move |message: Message| match slot_of(&message) {
        Some(slot) => Vec::from_iter((slot == Slot(14)).then(|| packet.clone())),
        None => vec![message],
    };
    rig.world.set_skew(courier, 400_000);
    rig.world.start(courier, Tampering(rig.client(courier, rig.traders(0..1), Config::default(), None), bring));
    // The crowd has seen the date, and is silent. With this trader slot 12 is not below the floor.
    let other = rig.machine();
    if !is_refused_at_once {
        rig.start(other, rig.traders(1..2), Config::default(), None);
    }
    run_to(&mut rig, &mut daemon, 11, 600, Some(&request));
    hidden.lock().unwrap().1 = false;
    rig.world.kill(other);
    rig.backstage().nodes.conduct.stall = !is_refused_at_once;
    run_to(&mut rig, &mut daemon, 17, 50, Some(&request));
    rig.backstage().nodes.conduct.stall = false;
    run_to(&mut rig, &mut daemon, 26, 400, Some(&request));
    let backstage = rig.backstage();
    let [twelfth, fourteenth] = [12, 14].map(|slot| backstage.verdict(Slot(slot)).unwrap().refusal());
    assert!(twelfth.is_some() && fourteenth.is_none() && backstage.nodes.served.contains_key(&(ME, Slot(14))));
    daemon
}

#[test]
fn an_earlier_lifes_order_that_is_still_to_be_served_is_neither_denied_nor_taken_again() {
    for is_refused_at_once in [true, false] {
        let daemon = start_behind_the_ledger(is_refused_at_once);
        assert_eq!((daemon.words.denied.len(), daemon.words.retaken.len()), (0, 0), "denied, and taken again");
        assert_eq!(["a", "b"].map(|id| denial(&daemon, id)), [Some(Code::IdInUse), Some(Code::NotFound)]);
    }
}

fn alarm(daemon: Daemon) -> Option<String> {
    daemon.office.unwrap().line.status().alarm
}

#[test]
fn an_earlier_lifes_order_raises_no_alarm_if_a_seal_has_shown_how_far_the_ledger_was() {
    assert_eq!(alarm(start_behind_the_ledger(true)), None);
}

/// A known issue. Only receipts have cleared the life, and a thief's order in a slot that they clear must raise it.
#[test]
#[should_panic(expected = "it takes an earlier life's order for a thief's")]
fn an_earlier_lifes_order_raises_no_alarm_if_the_first_slot_was_refused_only_at_the_deadline() {
    assert_eq!(alarm(start_behind_the_ledger(false)), None, "it takes an earlier life's order for a thief's");
}

#[test]
fn a_daemon_that_starts_below_the_floor_is_soon_ready_and_its_orders_are_refused() {
    let mut rig = Rig::new();
    let mut daemon = Daemon::new(&mut rig, ME, Duration::ZERO);
    rig.run_to(2, 0);
    rig.world.kill(rig.crowd);
    rig.run_to(3, 0);
    rig.has_secrets = true;
    daemon.start(&mut rig, Vec::new());
    run_to(&mut rig, &mut daemon, 7, 400, None);
    assert!(daemon.office.as_ref().unwrap().line.status().ready);
    assert_eq!(denial(&daemon, "a"), Some(Code::NotFound));
    daemon.office.as_mut().unwrap().inputs.push_back(Input::Submit(request(&rig, "a")));
    run_to(&mut rig, &mut daemon, 10, 400, None);
    assert!(daemon.history().is_empty() && daemon.words.refused == ["a"]);
    let line = &daemon.office.as_ref().unwrap().line;
    assert!(line.next_for_an_order(line.clock).unwrap_err().message.contains("too few traders"));
}
