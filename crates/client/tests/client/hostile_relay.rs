//! One hostile relay costs nothing. Two can only withhold: the client then says that it does not know.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use qm_client::{Config, RelayFault, Report, Trouble};
use qm_market::{Slot, Status};
use qm_primitives::Pages;
use qm_protocol::{Bulletin, Message, Openings, Refusal, RelayId, Subject, ToClient, Verdict};
use qm_sim::world::MachineId;

use crate::rig::{Rig, buy};

/// Plays three orders with one relay hostile, and then with both. `fault` is what the client must blame it for.
fn withstands<F>(fault: Option<RelayFault>, attack: impl Fn(&Rig) -> F) -> Rig
where
    F: FnMut(Message) -> Vec<Message> + Send + 'static,
{
    let play = |hostile: usize| {
        let mut rig = Rig::new();
        (0..hostile).for_each(|relay| rig.corrupt_relay(relay, attack(&rig)));
        let alice = rig.alice(Config::default(), None);
        (1..4).for_each(|slot| rig.order(alice, slot, buy(1)));
        rig.run_to(3, 150);
        (rig, alice)
    };
    let (rig, alice) = play(1);
    assert_eq!(rig.statuses(alice), [1, 2, 3].map(|slot| (slot, Status::Filled)));
    assert!(rig.answers(alice).iter().all(|(_, answer)| answer.receipts >= 3));
    rig.assert_settled(alice, 0..4);
    assert!(rig.troubles(alice).iter().all(|it| matches!(it, Trouble::Relay { relay: RelayId(0), .. })));

    let (rig, alice) = play(2);
    rig.assert_settled(alice, 0..rig.settled(alice).len() as u64);
    let blamed = |fault| rig.troubles(alice).contains(&&Trouble::Relay { relay: RelayId(1), fault });
    assert!(fault.is_none_or(blamed), "{:?}", rig.troubles(alice));
    rig
}

fn altering(mut alter: impl FnMut(&mut ToClient)) -> impl FnMut(Message) -> Vec<Message> {
    move |mut message| {
        if let Message::ToClient(message) = &mut message {
            alter(message);
        }
        vec![message]
    }
}

fn on_openings(subject: Subject, mut alter: impl FnMut(&mut Openings)) -> impl FnMut(Message) -> Vec<Message> {
    altering(move |message| match message {
        ToClient::Openings(openings) if openings.subject == subject => alter(openings),
        _ => {}
    })
}

fn nobody_settles(rig: &Rig, from: u64) {
    assert!(rig.reports.keys().all(|&client| rig.settled(client).iter().all(|it| it.slot < Slot(from))));
}

#[test]
fn an_altered_outcome_is_not_believed() {
    let rig = withstands(Some(RelayFault::Path), |_| on_openings(Subject::Outcomes, |it| it.bytes[0] ^= 1));
    nobody_settles(&rig, 0);
}

#[test]
fn a_wrong_or_short_path_is_not_believed() {
    let attacks: [fn(&mut Openings); 3] = [
        |it| *it.bytes.last_mut().unwrap() ^= 1,
        |it| it.bytes.truncate(5),
        |it| it.accounts.extend(it.accounts.clone()),
    ];
    for attack in attacks {
        nobody_settles(&withstands(Some(RelayFault::Path), |_| on_openings(Subject::Packets, attack)), 0);
    }
}

#[test]
fn outcomes_under_the_relays_own_roots_count_for_nothing_and_crowd_nothing_out() {
    let unused = Cell::new(0);
    let rig = withstands(Some(RelayFault::Roots), |rig| {
        // Each relay has roots of its own, as only the first to name one is charged for it.
        let first = unused.replace(unused.get() + 20);
        let (venue, paging) = (rig.venue.clone(), Subject::Outcomes.paging(&rig.venue));
        move |message| match message {
            Message::ToClient(ToClient::Openings(Openings { slot, subject: Subject::Outcomes, accounts, .. })) => {
                let pages =
                    (first..first + 20).map(|byte| Pages::new(vec![byte; paging.total_bytes], paging.page_bytes));
                let forged =
                    pages.map(|pages| Openings::cut(&venue, slot, Subject::Outcomes, &pages, accounts.clone()));
                forged.map(|openings| Message::ToClient(ToClient::Openings(openings))).collect()
            }
            other => vec![other],
        }
    });
    nobody_settles(&rig, 0);
}

#[test]
fn the_first_slot_cannot_be_replayed_as_a_later_one() {
    let rig = withstands(Some(RelayFault::Nonces), |_| {
        let mut first = None;
        altering(move |message| {
            if let ToClient::Nonces(_, nonces) = message {
                *nonces = first.get_or_insert(nonces.clone()).clone();
            }
        })
    });
    nobody_settles(&rig, 1);

    // A relay that stood by in the first slot has that slot's openings from the other.
    let first = Arc::new(Mutex::new(BTreeMap::new()));
    let rig = withstands(None, |_| {
        let first = first.clone();
        on_openings(Subject::Outcomes, move |it| {
            let mut first = first.lock().unwrap();
            *it = Openings { slot: it.slot, ..first.entry(it.accounts.clone()).or_insert(it.clone()).clone() };
        })
    });
    nobody_settles(&rig, 1);

    withstands(Some(RelayFault::Receipt), |_| {
        let mut first = None;
        altering(move |message| {
            if let ToClient::Receipts(_, receipts) = message {
                *receipts = first.get_or_insert(receipts.clone()).clone();
            }
        })
    });
}

#[test]
fn repeating_everything_reports_nothing_twice() {
    withstands(None, |_| {
        let mut said = Vec::new();
        move |message| match message {
            Message::ToClient(ToClient::Certificate(_) | ToClient::Receipts(..) | ToClient::Nonces(..)) => {
                said.push(message);
                said.clone()
            }
            other => vec![other],
        }
    });
}

#[test]
fn a_forged_refusal_is_not_believed() {
    let rig = withstands(Some(RelayFault::Certificate), |_| {
        altering(|message| {
            let ToClient::Certificate(certificate) = message else { return };
            for bulletin in &mut std::sync::Arc::make_mut(certificate).header.bulletins {
                if let Bulletin::Verdict(_, verdict) = bulletin {
                    *verdict = Verdict::Refused(Refusal::Deadline);
                }
            }
        })
    });
    nobody_settles(&rig, 0);
}

#[test]
fn packets_that_one_relay_withholds_or_alters_cost_nothing() {
    let attacks: [fn(&mut qm_protocol::PacketBatch); 2] =
        [|batch| batch.packets.clear(), |batch| batch.packets.iter_mut().for_each(|packet| packet.1[0][1] ^= 1)];
    for attack in attacks {
        let rig = withstands(None, |_| {
            move |mut message| {
                if let Message::Packets(batch) = &mut message {
                    attack(batch);
                }
                vec![message]
            }
        });
        assert_eq!(rig.settled(rig.crowd)[1].verdict, Verdict::Refused(Refusal::BelowFloor));
    }
}

#[test]
fn one_relays_word_that_slots_are_gone_skips_none() {
    let mut rig = Rig::new();
    rig.corrupt_relay(0, |message| match message {
        Message::ToClient(ToClient::Nonces(slot, _)) => vec![Message::ToClient(ToClient::KeptFrom(slot.next()))],
        other => vec![other],
    });
    let alice = rig.alice(Config::default(), None);
    rig.run_to(0, -100);
    rig.world.pause(rig.relays[1]);
    rig.run_to(3, 0);
    rig.world.resume(rig.relays[1]);
    rig.run_to(5, -100);
    rig.assert_settled(alice, 0..5);
}

/// So many relays hide it from a trader who has an order for slot 12.
fn hide_a_new_committee(hostile: usize) -> (Rig, MachineId) {
    let mut rig = Rig::new();
    let is_new = |bulletin: &Bulletin| matches!(bulletin, Bulletin::Committee(it) if it.epoch.0 > 0);
    for relay in 0..hostile {
        rig.corrupt_relay(relay, move |message| match message {
            Message::ToClient(ToClient::Certificate(it)) if it.header.bulletins.iter().any(is_new) => vec![],
            other => vec![other],
        });
    }
    let alice = rig.alice(Config::default(), None);
    rig.order(alice, 12, buy(1));
    rig.run_to(0, 400);
    rig.instruct(qm_protocol::Command::NewEpoch(Vec::new()));
    rig.run_to(12, 400);
    (rig, alice)
}

/// A known issue. The validators have certified that the slot served no order.
#[test]
#[should_panic(expected = "it says that it does not know")]
fn a_slot_below_the_floor_is_reported_so_though_both_relays_hide_the_new_committee() {
    let (mut rig, alice) = hide_a_new_committee(2);
    let verdict = rig.backstage().ledger.slot(Slot(12)).unwrap().verdict.clone().unwrap();
    assert_eq!(verdict.refusal(), Some(Refusal::BelowFloor));
    rig.run_to(18, 400);
    assert!(rig.settled(alice).iter().any(|it| it.slot == Slot(12)), "it says that it does not know");
}

#[test]
fn a_stale_committee_costs_orders_only_if_both_relays_hide_the_new_one() {
    for (hostile, statuses) in [(1, &[(12, Status::Filled)][..]), (2, &[])] {
        let (mut rig, alice) = hide_a_new_committee(hostile);
        assert_eq!(rig.statuses(alice), statuses);
        // The balances are handed over with no packets, and a client that lacks the committee cannot read that result.
        if hostile == 2 {
            let verdict = rig.backstage().ledger.slot(Slot(12)).unwrap().verdict.clone().unwrap();
            assert_eq!(verdict.refusal(), Some(Refusal::BelowFloor));
            rig.run_to(18, 400);
            assert!(
                rig.picked(alice, |it| if let Report::Unknown(slot) = it { Some(slot.0) } else { None }).contains(&12)
            );
        }
    }
}

/// "Not placed" is not "will not fill".
#[test]
fn an_order_with_no_receipt_is_unknown_until_its_slot_is_heard_of_and_may_have_filled() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    rig.order(alice, 1, buy(1));
    rig.run_to(1, -300);
    rig.world.set_side(alice, 1);
    rig.run_to(7, 0);
    assert_eq!(rig.picked(alice, |it| if let Report::Unknown(slot) = it { Some(slot.0) } else { None }), [1]);
    assert!(rig.picked(alice, |it| matches!(it, Report::Placed(Slot(1), _)).then_some(())).is_empty());
    assert_eq!(rig.statuses(alice), []);

    rig.world.set_side(alice, 0);
    rig.run_to(8, -100);
    assert_eq!(rig.statuses(alice), [(1, Status::Filled)]);
    rig.assert_settled(alice, 0..8);
    assert_eq!(rig.backstage().nodes.balances().traders[0].lots[0].0, 4001);
}

/// A lone claim is believed after a minute. That must be a minute in which the other relay gave nothing that it could
/// have.
#[test]
fn one_relay_cannot_keep_such_a_word_standing_until_a_slot_is_slow_or_the_ledger_stalls() {
    let mut rig = Rig::new();
    rig.corrupt_relay(0, |message| match message {
        Message::ToClient(ToClient::Nonces(..)) => vec![Message::ToClient(ToClient::KeptFrom(Slot(u64::MAX)))],
        other => vec![other],
    });
    let alice = rig.alice(Config::default(), None);
    [65, 70].into_iter().for_each(|slot| rig.order(alice, slot, buy(1)));
    rig.run_to(65, -100);
    rig.backstage().nodes.conduct.stall = true;
    rig.run_to(66, 100);
    rig.backstage().nodes.conduct.stall = false;
    rig.run_to(70, 400);
    assert_eq!(rig.statuses(alice), [65, 70].map(|slot| (slot, Status::Filled)));

    rig.backstage().frozen = true;
    rig.run_to(140, 0);
    rig.backstage().frozen = false;
    rig.run_to(150, -100);
    rig.assert_settled(alice, 0..150);
}
