//! Every client gets the best prices, and believes only those that the ledger named.

use std::time::Duration;

use qm_client::{Config, RelayFault, Report, Trouble};
use qm_market::{Price, Top};
use qm_protocol::Half::{self, First, Second};
use qm_protocol::{Message, Position, RelayId, Ticker, ToClient, ToRelay};
use qm_sim::world::MachineId;

use crate::rig::{ASK, Bare, Rig, buy};

fn tickers(rig: &Rig, of: MachineId) -> Vec<&Ticker> {
    rig.picked(of, |it| if let Report::Ticker(ticker) = it { Some(ticker) } else { None })
}

fn halves(rig: &Rig, of: MachineId) -> Vec<(u64, Half)> {
    let mut halves = Vec::from_iter(tickers(rig, of).iter().map(|it| (it.slot.0, it.half)));
    halves.sort();
    halves
}

#[test]
fn two_relays_give_both_halves_in_each_slot_and_one_gives_them_in_turn() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    rig.run_to(2, -100);
    rig.world.kill(rig.relays[1]);
    rig.run_to(4, -100);
    assert_eq!(halves(&rig, alice), [(0, First), (0, Second), (1, First), (1, Second), (2, Second), (3, First)]);
    let (top, book) = (tickers(&rig, alice)[5].tops[0], rig.venue.genesis.limits.book_of(&buy(3)).unwrap());
    assert_eq!((top.reference(), top.best(book)), (Some(Price(1000)), Some(ASK)));
}

#[test]
fn prices_that_a_relay_made_up_are_not_believed() {
    let mut rig = Rig::new();
    rig.corrupt_relay(0, |mut message| {
        if let Message::ToClient(ToClient::Ticker(ticker)) = &mut message {
            ticker.tops = vec![Top::new(Some(Price(1)))];
        }
        vec![message]
    });
    let alice = rig.alice(Config::default(), None);
    rig.run_to(2, -100);
    assert_eq!(halves(&rig, alice), [(0, First), (1, Second)]);
    assert!(rig.troubles(alice).contains(&&Trouble::Relay { relay: RelayId(0), fault: RelayFault::Board }));
}

#[test]
fn a_thousand_guests_all_get_the_ticker_and_only_the_maker_the_rules() {
    let mut rig = Rig::new();
    rig.world.kill(rig.relays[1]);
    let (alice, maker) = (rig.alice(Config::default(), None), rig.lone_maker());
    let guests = Vec::from_iter((0..1000).map(|_| rig.machine()));
    guests.iter().for_each(|&it| rig.world.start(it, Bare(rig.venue.genesis.relays[0].clone())));
    for slot in 1..4 {
        rig.run_to(slot, -700);
        let ask = || Some(Message::ToRelay(ToRelay::Position(Position { boards: true, ..Position::default() })));
        guests.iter().for_each(|&it| rig.world.tell(it, ask(), Duration::ZERO));
    }
    rig.run_to(3, -100);
    assert_eq!(rig.picked(maker, |it| if let Report::Board(slot, _) = it { Some(slot.0) } else { None }), [0, 1, 2]);
    assert_eq!(halves(&rig, alice), [(0, Second), (1, First), (2, Second)]);
    for guest in guests {
        let count = |is: fn(&ToClient) -> bool| {
            rig.heard[&guest].iter().filter(|it| matches!(it, Some(Message::ToClient(it)) if is(it))).count()
        };
        assert_eq!(
            [count(|it| matches!(it, ToClient::Ticker(_))), count(|it| matches!(it, ToClient::Quotes(..)))],
            [3, 0]
        );
    }
}
