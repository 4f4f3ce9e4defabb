//! A seat passes between its operator's machines.

use std::time::Duration;

use qm_ledger::testing::{Stage, node, nodes};
use qm_primitives::{NodeId, NodeSet, VerifyingKey};
use qm_protocol::{Says, Secrets, Takeover, Transaction, claim_nonce};

use crate::{FIRST, accept, is_early, is_invalid, is_obsolete};

fn seat() -> NodeId {
    node(6)
}

fn operator(stage: &Stage) -> VerifyingKey {
    stage.keyring.node(6).identity.public()
}

/// The first, and its standby.
fn machines(stage: &Stage) -> [Secrets; 2] {
    [6, 20].map(|index| stage.keyring.node(index))
}

fn enrolled() -> Stage {
    let mut stage = Stage::opened();
    let enrolment = stage.enrolment(seat());
    accept(&mut stage, enrolment);
    stage.slots(2);
    stage
}

/// Stops the seat's receipts, and gives the whole seconds until it is vacant.
fn vacate(stage: &mut Stage) -> u64 {
    let began = stage.now;
    stage.up = nodes(0..6);
    while !stage.ledger.is_vacant(&operator(stage)) {
        stage.step();
    }
    stage.now.since(began).as_secs()
}

/// The same, while the seat's machine is heard and never gets ready.
fn vacate_by_signing_late(stage: &mut Stage) -> u64 {
    let began = stage.now;
    stage.up = nodes(0..6);
    while !stage.ledger.is_vacant(&operator(stage)) {
        stage.step();
        let excuse = stage.away(seat(), stage.now.0);
        if stage.ledger.check(&excuse).is_ok() {
            stage.block(vec![excuse]);
        }
    }
    stage.now.since(began).as_secs()
}

fn taken_over() -> Stage {
    let mut stage = enrolled();
    vacate(&mut stage);
    let takeover = stage.takeover(seat(), 1, &machines(&stage)[1]);
    accept(&mut stage, takeover);
    stage
}

#[test]
fn a_seat_is_taken_over_only_after_half_a_minute_unserved_and_before_any_fine() {
    let mut stage = enrolled();
    let [_, standby] = machines(&stage);
    stage.slots(35);
    assert!(is_obsolete(&stage, &stage.takeover(seat(), 1, &standby)), "a machine that works is unseated");
    assert!((29..=30).contains(&vacate(&mut stage)));
    assert!(is_early(&stage, &stage.takeover(seat(), 2, &standby)));
    let takeover = stage.takeover(seat(), 1, &standby);
    accept(&mut stage, takeover);
    assert_eq!(*stage.ledger.endpoint_of(seat()), standby.endpoint("standby:1"));
    assert_eq!(
        (stage.ledger.link_key(&operator(&stage)), stage.ledger.slashings()),
        (standby.identity.public(), &[][..])
    );
}

#[test]
fn a_takeover_that_was_held_back_is_void_once_the_seat_is_served_again() {
    let mut stage = enrolled();
    vacate(&mut stage);
    let takeover = stage.takeover(seat(), 1, &machines(&stage)[1]);
    stage.up = NodeSet::ALL;
    stage.slots(2);
    assert!(is_obsolete(&stage, &takeover));
}

#[test]
fn an_outage_of_the_ledger_vacates_no_seat() {
    let mut stage = enrolled();
    (stage.now, stage.up) = (stage.now + Duration::from_secs(600), nodes(0..6));
    stage.block(Vec::new());
    assert!(vacate(&mut stage) >= 25);
}

#[test]
fn each_takeover_that_serves_no_slot_doubles_the_wait_for_the_next() {
    let mut stage = taken_over();
    let [first, _] = machines(&stage);
    assert!((59..=60).contains(&vacate_by_signing_late(&mut stage)));
    let back = stage.takeover(seat(), 2, &first);
    accept(&mut stage, back);
    stage.up = NodeSet::ALL;
    stage.slots(2);
    assert!((29..=30).contains(&vacate(&mut stage)));
}

/// Servers would otherwise forget an honest node, as its key had gone to another seat.
#[test]
fn no_operator_can_name_a_link_key_that_it_does_not_hold() {
    let mut stage = enrolled();
    vacate(&mut stage);
    let (venue, own, victim) = (stage.venue.id, stage.keyring.node(6), stage.keyring.node(0));
    let naming = |operator: &Secrets| Takeover {
        operator: operator.identity.public(),
        number: 1,
        endpoint: victim.endpoint("elsewhere:1"),
    };
    let portless = Takeover { endpoint: own.endpoint("elsewhere"), ..naming(&own) };
    // The second is one that the victim has signed for its own seat.
    for (by, takeover) in [(&own, naming(&own)), (&victim, naming(&victim)), (&own, portless)] {
        assert!(is_invalid(&stage, &stage.says(FIRST, seat(), Says::TakeOver(by.identity.sign(&venue, takeover)))));
    }
}

#[test]
fn a_seat_whose_operator_has_not_enrolled_is_never_taken_over() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..6);
    stage.slots(35);
    assert!(is_early(&stage, &stage.takeover(seat(), 1, &machines(&stage)[1])));
}

#[test]
fn the_machine_that_has_lost_the_seat_can_neither_claim_it_nor_disturb_the_other() {
    let mut stage = taken_over();
    let claim = |stage: &Stage, takeovers| -> Transaction {
        stage.says(FIRST, seat(), Says::Away(claim_nonce(&[7; 32], takeovers), stage.now))
    };
    let own = claim(&stage, 1);
    accept(&mut stage, own);
    stage.up = NodeSet::ALL;
    stage.slots(3);
    let excuse = stage.away(seat(), stage.now.0);
    assert!(is_obsolete(&stage, &claim(&stage, 0)) && is_obsolete(&stage, &excuse));
    // The other may be the one that is starting.
    stage.up = nodes(0..6);
    stage.slots(3);
    accept(&mut stage, excuse);
}

#[test]
fn a_thief_of_the_nodes_key_cannot_end_a_takeovers_alarm() {
    let mut stage = taken_over();
    let (stolen, thiefs) = (stage.keyring.node(6), stage.keyring.node(21));
    assert!(is_obsolete(&stage, &stage.says(FIRST, seat(), Says::Enrol(thiefs.identity.public()))));
    for by in [&stolen, &thiefs, &machines(&stage)[1]] {
        assert!(is_invalid(&stage, &stage.acknowledgement(seat(), 1, by)));
    }
    assert!(
        is_invalid(&stage, &stage.acknowledgement(seat(), 2, &stage.acknowledger(seat()))),
        "one is owned to ahead"
    );
    assert_eq!(Vec::from_iter(stage.ledger.seats_taken_over().map(|it| it.0)), [seat()]);
    let own = stage.acknowledgement(seat(), 1, &stage.acknowledger(seat()));
    accept(&mut stage, own);
    assert_eq!(stage.ledger.seats_taken_over().count(), 0);
}

#[test]
fn a_machine_that_dies_as_it_takes_over_keeps_the_other_out_no_longer_than_any_dead_one() {
    let mut stage = enrolled();
    vacate_by_signing_late(&mut stage);
    let takeover = stage.takeover(seat(), 1, &machines(&stage)[1]);
    accept(&mut stage, takeover);
    assert!((29..=31).contains(&vacate(&mut stage)));
    assert_eq!(stage.ledger.slashings(), []);
}

/// A successor's standby knocks as it starts, and enrols.
#[test]
fn before_the_opening_only_a_machine_that_has_claimed_the_seat_serves_it() {
    for has_claimed in [false, true] {
        let mut stage = Stage::new(|_| {});
        let claim = stage.says(FIRST, seat(), Says::Away(claim_nonce(&[7; 32], 0), stage.now));
        let spoken = vec![if has_claimed { claim } else { stage.away(seat(), 1) }, stage.enrolment(seat())];
        stage.block(spoken);
        for _ in 0..35 {
            stage.now = stage.now + Duration::from_secs(1);
            stage.block(Vec::new());
        }
        assert_eq!(stage.ledger.is_vacant(&operator(&stage)), !has_claimed);
    }
}

#[test]
fn a_machine_that_has_had_a_seat_is_known_by_its_link_key() {
    let stage = taken_over();
    assert!(machines(&stage).iter().all(|it| stage.ledger.has_had_a_seat(&it.identity.public())));
    assert!(!stage.ledger.has_had_a_seat(&stage.keyring.node(21).identity.public()));
}
