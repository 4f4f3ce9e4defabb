//! The trustee replaces keys and relays.

use qm_ledger::testing::Stage;
use qm_market::{Account, Asset, Price, Slot, TraderId};
use qm_protocol::estate::Estate;
use qm_protocol::*;

use crate::{accept, is_early, is_invalid};

fn price(stage: &Stage, source: &Secrets, from: u64, price: u16) -> Transaction {
    let references = References::fresh(Slot(from), vec![(Asset(0), Price(price.into()))]);
    Transaction::References(source.identity.sign(&stage.venue.id, references))
}

#[test]
fn only_the_trustee_decrees_in_order_and_never_for_a_key_that_has_been_in_use() {
    let mut stage = Stage::opened();
    let (keyring, venue) = (stage.keyring.clone(), stage.venue.id);
    let decree = |by: &Secrets, number, heir: &Secrets| {
        let appointment = Appointment::Trustee(heir.identity.public());
        Transaction::Decree(by.identity.sign(&venue, Decree { number, appointment }))
    };
    let (first, [second, third]) = (keyring.trustee(), [20, 21].map(|index| keyring.trader(index)));
    assert!(
        is_invalid(&stage, &decree(&keyring.custodian(), 0, &second)) && is_early(&stage, &decree(&first, 1, &second))
    );
    for taken in [keyring.custodian(), keyring.price_source(), keyring.relay(0), keyring.node(0), keyring.trader(0)] {
        assert!(is_invalid(&stage, &decree(&first, 0, &taken)));
    }
    accept(&mut stage, decree(&first, 0, &second));
    assert!(is_invalid(&stage, &decree(&first, 1, &third)) && is_invalid(&stage, &decree(&second, 1, &first)));
    accept(&mut stage, decree(&second, 1, &third));
}

#[test]
fn a_new_price_source_ends_the_prices_that_the_old_key_had_posted_ahead() {
    let mut stage = Stage::opened();
    let (thief, heir) = (stage.keyring.price_source(), stage.keyring.trader(20));
    assert_eq!(stage.block((0..60).map(|slot| price(&stage, &thief, slot, 97)).collect()).rejected, []);
    let reference_after = |stage: &mut Stage, slots| {
        stage.slots(slots);
        stage.ledger.slots().next_back().unwrap().references.get(Asset(0))
    };
    assert_eq!(reference_after(&mut stage, 5), Some(Price(97)));
    let decree = stage.decree(Appointment::PriceSource(heir.identity.public()));
    accept(&mut stage, decree);
    assert!(is_invalid(&stage, &price(&stage, &thief, 61, 97)));
    assert_eq!(reference_after(&mut stage, 4), None);
    let fresh = price(&stage, &heir, 9, 100);
    accept(&mut stage, fresh);
    assert_eq!(reference_after(&mut stage, 4), Some(Price(100)));
}

#[test]
fn a_new_custodian_ends_the_old_keys_instructions_and_notices() {
    let mut stage = Stage::opened();
    let [heir, thief] = [20, 21].map(|index| stage.keyring.trader(index));
    let notice = stage.measure(Measure::Rekey(Account::Trader(TraderId(0)), thief.account_keys()));
    let decree = stage.decree(Appointment::of_custodian(&heir));
    [notice, decree].into_iter().for_each(|it| accept(&mut stage, it));
    assert!(stage.ledger.measures().notices.is_empty());
    assert!(is_invalid(&stage, &stage.instruct(Command::SetFloor(3), &[])));
    let instruction = heir.identity.sign(&stage.venue.id, Instruction::new(1, Command::SetFloor(3)));
    accept(&mut stage, Transaction::Instruction { instruction, consents: Vec::new() });
}

#[test]
fn a_relay_can_move_or_be_replaced_and_no_successor_can_bring_its_old_key_back() {
    let mut stage = Stage::opened();
    let relay = |stage: &Stage, place, key, address| {
        stage.decree(Appointment::Relay(RelayId(place), stage.keyring.relay(key).endpoint(address)))
    };
    for (place, key, address) in [(2, 2, "new:1"), (0, 1, "new:1"), (0, 2, "portless")] {
        assert!(is_invalid(&stage, &relay(&stage, place, key, address)));
    }
    for (place, key, address) in [(0, 0, "moved:1"), (1, 2, "new:1")] {
        let decree = relay(&stage, place, key, address);
        accept(&mut stage, decree);
    }
    let estate = Estate::from_json(&stage.ledger.estate().unwrap().to_json()).unwrap();
    let (relays, genesis) = (estate.venue.relays.clone(), stage.venue.genesis.clone().succeeding(estate));
    assert_eq!(Vec::from_iter(relays.iter().map(|relay| &relay.address)), ["moved:1", "new:1"]);
    assert!(Venue::new(genesis.clone()).unwrap_err().to_string().contains("a decree has replaced"));
    Venue::new(Genesis { relays, ..genesis }).unwrap();
}

fn add(stage: &Stage, key: usize) -> Transaction {
    stage.decree(Appointment::AddedRelay(stage.keyring.relay(key).endpoint("new:1")))
}

fn retire(stage: &Stage, place: u16) -> Transaction {
    stage.decree(Appointment::RetiredRelay(RelayId(place)))
}

fn serving(stage: &Stage) -> Vec<u16> {
    stage.ledger.posts().relays.serving(&stage.venue.genesis).map(|(id, _)| id.0).collect()
}

#[test]
fn a_relay_is_added_and_another_retired_which_serves_until_its_traders_have_moved() {
    let mut stage = Stage::opened();
    assert!(is_invalid(&stage, &retire(&stage, 0)), "two are the fewest");
    assert!(is_invalid(&stage, &add(&stage, 1)), "that key has a place");
    assert!(is_invalid(&stage, &stage.decree(Appointment::AddedRelay(stage.keyring.relay(2).endpoint("portless")))));
    let addition = add(&stage, 2);
    accept(&mut stage, addition);
    assert!([2, 3].iter().all(|&place| is_invalid(&stage, &retire(&stage, place))), "joining, and no relay");
    let retirement = retire(&stage, 0);
    accept(&mut stage, retirement);
    let heir = stage.decree(Appointment::Relay(RelayId(0), stage.keyring.relay(3).endpoint("new:2")));
    assert!([retire(&stage, 0), retire(&stage, 1), heir].iter().all(|decree| is_invalid(&stage, decree)));
    let staying = [1, 2].map(|index| stage.keyring.relay(index).identity.public());
    assert!(stage.ledger.estate().unwrap().venue.relays.iter().map(|relay| relay.key).eq(staying));

    let ends = stage.ledger.posts().relays.moves[&RelayId(0)].ends().unwrap();
    stage.until(|ledger| ledger.next_seal().next() == ends);
    assert_eq!(serving(&stage), [0, 1, 2]);
    stage.slots(9);
    assert_eq!(serving(&stage), [1, 2]);
    let relays = stage.ledger.posts().relays.clone();
    assert_eq!(relays.moves, [(RelayId(0), Move::Vacant)].into());
    assert!(stage.bulletins().any(|it| matches!(it, Bulletin::Standing(it) if it.relays == relays)));

    assert!(is_invalid(&stage, &add(&stage, 0)), "a retired key never comes back");
    let addition = add(&stage, 3);
    accept(&mut stage, addition);
    assert_eq!(serving(&stage), [0, 1, 2]);
}

#[test]
fn an_outage_does_not_use_up_the_time_that_traders_have_to_move() {
    let mut stage = Stage::opened();
    for decree in [(|stage| add(stage, 2)) as fn(&Stage) -> _, |stage| retire(stage, 0)] {
        let decree = decree(&stage);
        accept(&mut stage, decree);
    }
    stage.now = stage.now + stage.venue.genesis.terms.span(1_000);
    stage.until(|ledger| ledger.next_seal() > Slot(1_000));
    assert_eq!(serving(&stage), [0, 1, 2]);
    stage.slots(MOVE_SLOTS);
    assert_eq!(serving(&stage), [1, 2]);
}

#[test]
fn decrees_add_only_so_many_relays() {
    let mut stage = Stage::opened();
    for key in 2..130 {
        let addition = add(&stage, key);
        accept(&mut stage, addition);
    }
    assert!(is_invalid(&stage, &add(&stage, 130)));
}
