//! Bad input gets a clear error or status, and changes nobody else's outcome.

use std::time::Duration;

use qm_client::{Client, Command, Config, Declined, Label, Report, SetupError};
use qm_market::{Account, Asset, Lots, Order, OrderError, Price, Slot, Status, TraderId};
use qm_primitives::{Digest, MODULUS, Signature};
use qm_protocol::{
    Grievance, LedgerMessage, Mandate, Message, Packet, Position, References, ToClient, ToRelay, Transaction,
};
use qm_sim::world::MachineId;

use crate::rig::{Bare, Rig, buy};

const MALLORY: TraderId = TraderId(1);

fn guest(rig: &mut Rig) -> MachineId {
    let machine = rig.machine();
    rig.world.start(machine, Bare(rig.venue.genesis.relays[0].clone()));
    rig.run_for(120);
    machine
}

/// Sends a message, and gives the answers.
fn ask(rig: &mut Rig, guest: MachineId, message: Message) -> Vec<Option<Message>> {
    rig.world.tell(guest, Some(message), Duration::ZERO);
    rig.run_for(5);
    rig.heard.remove(&guest).unwrap_or_default()
}

fn carry(rig: &Rig, guest: MachineId, trader: TraderId) -> Message {
    let signature =
        rig.keyring.trader(MALLORY.0 as usize).identity.signature(&rig.venue.id, &Mandate(rig.link_key(guest)));
    Message::ToRelay(ToRelay::Carry(vec![(Account::Trader(trader), signature)]))
}

fn packets(trader: TraderId, slot: u64, word: u32, count: usize) -> Message {
    let packet = Packet { slot: Slot(slot), trader, words: [[word; 3], [0; 3], [word; 3]], tags: Default::default() };
    Message::ToRelay(ToRelay::Packets(vec![packet; count]))
}

fn grievance(grievance: Grievance) -> Vec<Option<Message>> {
    vec![Some(Message::ToClient(ToClient::Grievance(grievance)))]
}

#[test]
fn a_relay_says_what_is_wrong_with_a_packet() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    rig.world.kill(rig.relays[1]);
    rig.order(alice, 1, buy(1));
    rig.run_to(1, -900);
    let (mallory, nobody) = (guest(&mut rig), TraderId(u32::MAX));
    let cases = [
        (carry(&rig, mallory, nobody), grievance(Grievance::UnknownAccount(Account::Trader(nobody)))),
        (carry(&rig, mallory, MALLORY), vec![]),
        (packets(TraderId(0), 1, 0, 1), grievance(Grievance::NotCarried(Account::Trader(TraderId(0))))),
        (packets(MALLORY, 0, 0, 1), grievance(Grievance::Late(Slot(0)))),
        (packets(MALLORY, u64::MAX, 0, 1), grievance(Grievance::Early(Slot(u64::MAX)))),
        (packets(MALLORY, 1, MODULUS, 1), grievance(Grievance::Words)),
        (packets(MALLORY, 1, 0, 2000), grievance(Grievance::TooLong)),
        (packets(MALLORY, 1, 0, 1), vec![]),
        (packets(MALLORY, 1, 0, 1), grievance(Grievance::Repeated(Slot(1)))),
    ];
    for (message, answer) in cases {
        assert_eq!(ask(&mut rig, mallory, message), answer);
    }
    rig.run_to(1, 400);
    assert_eq!(rig.statuses(alice), [(1, Status::Filled)]);
}

#[test]
fn nobody_can_take_over_an_account_with_another_key_or_another_links_mandate() {
    let mut rig = Rig::new();
    rig.run_to(0, 0);
    let (mallory, eavesdropper) = (guest(&mut rig), guest(&mut rig));
    for (link, trader) in [(mallory, TraderId(2)), (eavesdropper, MALLORY)] {
        let message = carry(&rig, mallory, trader);
        assert_eq!(ask(&mut rig, link, message), grievance(Grievance::Mandate));
        rig.run_for(120);
        assert_eq!(rig.heard[&link], [None]);
    }
    assert!(rig.picked(rig.crowd, |it| matches!(it, Report::Link(_, false)).then_some(())).is_empty());
}

#[test]
fn a_flood_is_cut_off_after_a_bounded_answer_and_costs_others_nothing() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    rig.world.kill(rig.relays[1]);
    rig.order(alice, 4, buy(1));
    rig.run_to(3, 0);
    let position = Position { next: Some(Slot(0)), unproved: vec![Slot(0); 64], ..Position::default() };
    let floods = [
        Message::ToRelay(ToRelay::Position(Position { unproved: (0..64).map(Slot).collect(), ..position.clone() })),
        Message::ToRelay(ToRelay::Position(position)),
        Message::Ledger(LedgerMessage::Follow(u64::MAX)),
        Message::Fetch(Digest::default()),
        Message::Fetched(Digest::default(), None),
    ];
    for message in floods {
        let flooder = guest(&mut rig);
        (0..5000).for_each(|_| rig.world.tell(flooder, Some(message.clone()), Duration::ZERO));
        rig.run_for(120);
        let heard = &rig.heard[&flooder];
        assert!(heard.len() < 100 && heard.contains(&None), "{} answers to {message:?}", heard.len());
    }
    rig.run_to(4, 400);
    assert_eq!(rig.statuses(alice), [(4, Status::Filled)]);
}

#[test]
fn a_reference_that_is_out_of_bounds_or_badly_signed_is_rejected_with_its_reason() {
    let mut rig = Rig::new();
    rig.run_to(0, 0);
    let references = |price| References::fresh(Slot(5), vec![(Asset(0), Price(price))]);
    let zero = rig.keyring.price_source().identity.sign(&rig.venue.id, references(0));
    let forged = qm_primitives::Signed { body: references(1), signature: Signature([1; 64]) };
    for (signed, reason) in [(zero, "at least 1"), (forged, "not signed")] {
        let transaction = Transaction::References(signed);
        let id = transaction.id();
        rig.tell(rig.crowd, Command::Submit(transaction.into()));
        rig.run_for(10);
        let why = rig
            .picked(rig.crowd, |it| if let Report::Rejected(of, why) = it { (*of == id).then_some(why) } else { None });
        assert!(why[0].contains(reason), "{why:?}");
    }
}

#[test]
fn a_command_that_cannot_be_carried_out_is_declined() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    rig.tell(alice, Command::Order { trader: TraderId(0), order: buy(1), label: Label::default(), slot: None });
    rig.run_to(1, -400);
    rig.tell(alice, Command::Order { trader: MALLORY, order: buy(1), label: Label::default(), slot: None });
    for (slot, size) in [(1, 1), (2, 0), (2, 1), (2, 2)] {
        rig.order(alice, slot, buy(size));
    }
    rig.run_to(2, 400);
    let too_small = Declined::Order(OrderError::Size { most: Lots(100) });
    assert_eq!(
        rig.picked(alice, |it| if let Report::Declined(_, why) = it { Some(*why) } else { None }),
        [Declined::NotReady, Declined::NotOurs, Declined::TooLate(Slot(1)), too_small, Declined::Taken(Slot(2))]
    );
    assert_eq!(Vec::from_iter(rig.answers(alice).iter().map(|(_, it)| it.order)), [Some(buy(1))]);
}

#[test]
fn an_order_that_is_out_of_bounds_and_sent_anyway_is_invalid() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config { send_invalid_orders: true, ..Config::default() }, None);
    rig.order(alice, 0, Order { asset: Asset(255), ..buy(u32::MAX) });
    rig.run_to(0, 400);
    assert_eq!(rig.statuses(alice), [(0, Status::Invalid)]);
}

#[test]
fn a_client_with_the_wrong_keys_or_relays_does_not_start() {
    let rig = Rig::new();
    let start = |accounts, config| {
        Client::new(rig.venue.clone(), rig.link_key(rig.crowd), accounts, config, None, [0; 32]).err()
    };
    let stolen = vec![(Account::Trader(TraderId(0)), rig.keyring.trader(1))];
    assert!(matches!(start(stolen, Config::default()), Some(SetupError::Keys(_))));
    assert!(matches!(start(rig.traders(99..100), Config::default()), Some(SetupError::Account(_))));
    let relays = vec![qm_protocol::RelayId(2)];
    assert!(matches!(start(vec![], Config { relays, ..Config::default() }), Some(SetupError::Relays(2))));
}

#[test]
fn a_guest_can_follow_the_ledger_and_fetch_proofs_but_nothing_else() {
    let mut rig = Rig::new();
    rig.run_to(1, 0);
    // Slot 0's is the only proof so far. The next is made while the guest connects, and the ledger has yet to name it.
    let [(proof, body)] = Vec::from_iter(rig.backstage().nodes.proofs.clone()).try_into().unwrap();
    let auditor = guest(&mut rig);
    assert_eq!(ask(&mut rig, auditor, Message::Fetch(proof)), [Some(Message::Fetched(proof, Some(body)))]);
    let state = rig.backstage().ledger.hidden_state().digest;
    assert_eq!(ask(&mut rig, auditor, Message::Fetch(state)), [Some(Message::Fetched(state, None))]);

    rig.world.tell(auditor, Some(Message::Ledger(LedgerMessage::Follow(1))), Duration::ZERO);
    rig.run_for(1000);
    rig.backstage().frozen = true;
    rig.run_for(20);
    let blocks = rig.backstage().blocks.clone().into_iter().map(|it| Some(Message::Ledger(LedgerMessage::Block(it))));
    assert!(rig.heard[&auditor] == Vec::from_iter(blocks));
}

#[test]
fn a_guest_that_follows_the_ledger_is_told_how_far_each_validator_has_signed() {
    let mut rig = Rig::new();
    rig.run_to(1, 0);
    let (auditor, nonce) = (guest(&mut rig), Digest([9; 32]));
    let answers = |rig: &mut Rig| {
        rig.world.tell(auditor, Some(Message::Ledger(LedgerMessage::HowFar(nonce))), Duration::ZERO);
        rig.run_for(100);
        let heard = rig.heard.remove(&auditor).unwrap_or_default();
        let mut answers = Vec::from_iter(heard.into_iter().filter_map(|message| match message {
            Some(Message::Ledger(LedgerMessage::Reached(it))) => Some((it.body.validator.0, it.body.nonce)),
            _ => None,
        }));
        answers.sort();
        answers
    };
    assert_eq!(answers(&mut rig), []);
    rig.world.tell(auditor, Some(Message::Ledger(LedgerMessage::Follow(1))), Duration::ZERO);
    rig.run_for(100);
    assert_eq!(answers(&mut rig), [0, 1, 2, 3].map(|validator| (validator, nonce)));
}

#[test]
fn strangers_who_keep_asking_for_every_place_do_not_keep_a_follower_from_the_ledger() {
    let mut rig = Rig::new();
    let strangers = Vec::from_iter((0..40).map(|_| guest(&mut rig)));
    let auditor = guest(&mut rig);
    let follow =
        |rig: &mut Rig, link| rig.world.tell(link, Some(Message::Ledger(LedgerMessage::Follow(1))), Duration::ZERO);
    for round in 0..16 {
        strangers.iter().for_each(|&stranger| follow(&mut rig, stranger));
        rig.run_for(250);
        if round == 0 {
            follow(&mut rig, auditor);
        }
    }
    let heard = &rig.heard[&auditor];
    let blocks = rig.backstage().blocks.clone().into_iter().map(|it| Some(Message::Ledger(LedgerMessage::Block(it))));
    let blocks = Vec::from_iter(blocks);
    assert!(blocks.starts_with(heard) && heard.len() > blocks.len() / 2, "{} of {}", heard.len(), blocks.len());
}
