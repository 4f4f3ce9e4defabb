//! Relays that restart serve from the latest checkpoint, and read the slots before it afterwards.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use qm_client::{Config, Report};
use qm_market::{Slot, Status};
use qm_protocol::{FinalBlock, LedgerMessage, Message, ToClient, ValidatorId};
use qm_sim::world::MachineId;

use crate::rig::{Bare, Rig, buy};

type Rewinds = fn(ValidatorId, Vec<FinalBlock>) -> Option<Vec<FinalBlock>>;

/// A trader that has been cut off since its order in slot 1, until after two checkpoints.
fn away(rewinds: Rewinds) -> (Rig, MachineId) {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    rig.order(alice, 1, buy(1));
    rig.run_to(1, -100);
    rig.world.set_side(alice, 1);
    rig.run_to(70, 200);
    assert_eq!(rig.backstage().snapshots.len(), 2);
    rig.backstage().rewinds = rewinds;
    rig.world.set_side(alice, 0);
    (rig, alice)
}

/// Restarts both relays, and gives what they send from now on.
fn restart(rig: &mut Rig) -> Arc<Mutex<Vec<Message>>> {
    let sent = Arc::new(Mutex::new(Vec::new()));
    for relay in 0..2 {
        let sent = sent.clone();
        rig.corrupt_relay(relay, move |message| {
            sent.lock().unwrap().push(message.clone());
            vec![message]
        });
    }
    sent
}

fn missing(rig: &Rig, client: MachineId) -> Vec<(u64, u64)> {
    rig.picked(client, |it| if let Report::Missing(slots) = it { Some((slots.start.0, slots.end.0)) } else { None })
}

#[track_caller]
fn assert_caught_up(rig: &mut Rig, alice: MachineId, slot: u64) {
    rig.run_to(slot, -100);
    rig.assert_settled(alice, 0..slot);
    let [(1, answer)] = rig.answers(alice)[..] else { panic!("not just one answer") };
    assert_eq!((answer.outcome.status, answer.receipts >= 3), (Status::Filled, true));
    assert_eq!((rig.proved(alice).len() as u64, rig.troubles(alice).len()), (slot, 0));
}

#[test]
fn they_serve_before_they_have_any_history_and_tell_nobody_that_it_is_gone() {
    let (mut rig, alice) = away(|_, _| None);
    let sent = restart(&mut rig);
    let bob = rig.machine();
    rig.start(bob, rig.traders(1..2), Config::default(), None);
    rig.run_to(130, -100);
    rig.assert_settled(rig.crowd, 0..130);
    assert!(rig.settled(bob).len() >= 58 && rig.settled(alice).len() == 1 && missing(&rig, alice).is_empty());
    let is_wrong = |message: &Message| match *message {
        Message::ToClient(ToClient::KeptFrom(slot)) => slot > Slot(0),
        Message::Ledger(LedgerMessage::Follow(height)) => height == 1,
        _ => false,
    };
    assert!(!sent.lock().unwrap().iter().any(is_wrong));

    rig.backstage().rewinds = |_, blocks| Some(blocks);
    assert_caught_up(&mut rig, alice, 180);
}

#[test]
fn one_validator_that_has_the_blocks_is_enough_whatever_the_others_answer() {
    let rewinds: [Rewinds; 2] = [
        |validator, mut blocks| {
            match validator.0 {
                0 => blocks.iter_mut().for_each(|it| Arc::make_mut(&mut it.block).transactions.clear()),
                1 => blocks.iter_mut().for_each(|it| it.certificate.signatures.clear()),
                2 => blocks.clear(),
                _ => {}
            }
            Some(blocks)
        },
        |validator, mut blocks| {
            match validator.0 {
                0 => return None,
                1 => blocks.reverse(),
                2 => {}
                _ => blocks.truncate(1),
            }
            Some(blocks)
        },
    ];
    for rewinds in rewinds {
        let (mut rig, alice) = away(rewinds);
        restart(&mut rig);
        assert_caught_up(&mut rig, alice, 95);
    }
}

#[test]
fn what_no_validator_has_is_said_to_be_gone_and_the_rest_is_supplied() {
    let (mut rig, alice) = away(|_, blocks| Some(blocks));
    let first = rig.backstage().snapshots[0].certificate.header.clone();
    rig.backstage().pruned = first.height;
    restart(&mut rig);
    rig.run_to(95, -100);
    assert_eq!(missing(&rig, alice), [(1, first.seals)]);
    assert!(rig.settled(alice).iter().map(|it| it.slot.0).eq([0].into_iter().chain(first.seals..95)));
}

#[test]
fn they_read_no_further_back_than_they_keep() {
    let (mut rig, alice) = away(|_, blocks| {
        assert!(blocks.iter().all(|it| it.certificate.header.seals > 40));
        Some(blocks)
    });
    (0..2).for_each(|relay| rig.start_relay(relay, qm_relay::Config { retention_slots: 20 }));
    rig.run_to(95, -100);
    assert!(matches!(missing(&rig, alice)[0], (1, 50..60)), "{:?}", missing(&rig, alice));
    assert_eq!(rig.settled(alice).last().map(|it| it.slot), Some(Slot(94)));
}

/// Refusals, an outage, and a checkpoint that falls between some slots' seals and their verdicts.
#[test]
fn a_trader_is_told_of_troubled_slots_just_as_if_no_relay_had_restarted() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    rig.order(alice, 1, buy(1));
    rig.run_to(1, -100);
    rig.world.set_side(alice, 1);
    rig.run_to(5, 400);
    rig.backstage().frozen = true;
    rig.run_to(15, 400);
    rig.backstage().frozen = false;
    rig.run_to(25, 400);
    rig.backstage().nodes.conduct.stall = true;
    while rig.backstage().snapshots.is_empty() {
        rig.run_for(25);
    }
    let (next_verdict, next_seal) = {
        let ledger = &rig.backstage().ledger;
        (ledger.next_verdict(), ledger.next_seal())
    };
    assert!(next_verdict < next_seal);
    restart(&mut rig);
    rig.world.set_side(alice, 0);
    rig.backstage().nodes.conduct.stall = false;
    let end = next_seal.0 + 20;
    rig.run_to(end, -100);
    for client in [alice, rig.crowd] {
        let told = rig.picked(client, |report| match report {
            Report::Settled(settled) => Some(settled.slot.0..settled.slot.0 + 1),
            Report::Refused(slots) => Some(slots.start.0..slots.end.0),
            _ => None,
        });
        assert!(told.into_iter().flatten().eq(0..end) && missing(&rig, client).is_empty());
    }
    assert_eq!(rig.statuses(alice), [(1, Status::Filled)]);
}

#[test]
fn an_auditor_that_was_behind_is_sent_its_blocks_once_their_proofs_can_be_fetched_and_no_checkpoint() {
    let (mut rig, _) = away(|_, blocks| (blocks[0].certificate.header.seals > 20).then_some(blocks));
    restart(&mut rig);
    let (auditor, from) = (rig.machine(), rig.backstage().snapshots[0].certificate.header.height);
    rig.world.start(auditor, Bare(rig.venue.genesis.relays[0].clone()));
    rig.run_for(1000);
    rig.world.tell(auditor, Some(Message::Ledger(LedgerMessage::Follow(from))), Duration::ZERO);
    rig.run_for(3000);
    assert!(!rig.heard.contains_key(&auditor));
    rig.backstage().rewinds = |_, blocks| Some(blocks);
    rig.run_for(10_000);
    let blocks = rig.backstage().blocks[from as usize - 1..].to_vec();
    let blocks = Vec::from_iter(blocks.into_iter().map(|it| Some(Message::Ledger(LedgerMessage::Block(it)))));
    assert!(blocks.starts_with(&rig.heard[&auditor]) && rig.heard[&auditor].len() + 2 >= blocks.len());
}
