//! The proofs that an archive has yet to copy stay on some node's disk.

use qm_market::Slot;
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Costs, Role};

use crate::*;

/// The venue is below its floor for over three times as long as proofs are kept. Meanwhile every node restarts, and so
/// it does once trading has begun again.
#[test]
fn a_tapes_proof_is_kept_for_the_full_time_after_its_use_however_long_it_was_in_stock() {
    let mut plan = Plan { history_slots: Some(14), ..Plan::calm(50, 62) };
    plan = plan.with(2000..54_000, (0..3).map(Role::Traders).chain([Role::Feed]), KILL);
    plan = plan.with(40_100..40_300, Role::nodes(0..7), KILL).with(61_100..61_300, Role::nodes(0..7), KILL);
    let record = simulate(&plan);
    let (first, (attempt, _)) = record.runs.range(Slot(10)..).next().expect("trading resumes");
    assert!(first.0 >= 54 && record.ledger.next_seal().0 <= first.0 + 14, "{}", record.strip());
    assert!(record.ledger.stock_item(attempt.tape).is_none());
    let proof = &record.making_proofs[&attempt.tape];
    assert!(record.proofs.contains_key(proof), "the proof of slot {first}'s tape is gone");
}

/// To an archive, a node that withholds a proof is one that has lost it.
#[test]
fn a_slots_proof_outlasts_all_three_of_its_provers_from_the_moment_that_it_is_recorded() {
    let calm = simulate(&Plan::calm(51, 6));
    let proof = calm.slots[&Slot(2)].proof.as_ref().expect("it is proved");
    let opened = calm.ledger.schedule().expect("the venue has opened").close(Slot(0));
    let at = proof.at.since(opened).as_millis() as u64 + 1;
    let provers = proof.provers.iter().map(Role::Node);
    let record = simulate(&Plan::calm(51, 6).with(at..at + 500, provers, Harm::Kill(Leftovers::Nothing)));
    assert_eq!(record.slots[&Slot(2)].proof.as_ref(), Some(proof));
    for (slot, proof) in record.slots.iter().filter_map(|(slot, record)| Some((slot, record.proof.as_ref()?))) {
        assert!(record.proofs.contains_key(&proof.digest), "the proof of slot {slot} is gone");
    }
}

/// Three nodes trade alone. They lose their disks, and some validators restart, `after_ms` after the date of the block that
/// records a proof of theirs.
fn a_lone_triples_proof_is_kept(travel_ms: u64, after_ms: u64, restarted: usize) -> bool {
    let plan = || Plan { proof_travel_ms: Some(travel_ms), ..durability::three_alone(6) };
    let whole = simulate(&plan());
    situations::assert_a_triple_traded(&whole);
    let proof = whole.slots[&Slot(4)].proof.as_ref().expect("three trade");
    let opened = whole.ledger.schedule().expect("the venue has opened").close(Slot(0));
    let at = proof.at.since(opened).as_millis() as u64 + after_ms;
    let plan = plan().with(at..6000, Role::nodes(4..7), Harm::Kill(Leftovers::Nothing));
    let record = simulate(&plan.with(at..at + 300, (0..restarted).map(Role::Validator), KILL));
    assert_eq!(record.slots[&Slot(4)].proof.as_ref(), Some(proof));
    record.proofs.contains_key(&proof.digest)
}

#[test]
fn a_lone_triples_proof_outlasts_its_disks_from_the_moment_that_it_is_recorded() {
    assert!(a_lone_triples_proof_is_kept(50, 1, 0));
    assert!(a_lone_triples_proof_is_kept(800, 1, 0));
}

#[test]
fn a_lone_triples_proof_outlasts_its_disks_though_every_validator_restarts_as_it_is_recorded() {
    assert!(a_lone_triples_proof_is_kept(50, 4, 4), "the triple's proof is gone");
}

/// The others fetch each from that one.
#[test]
fn a_triple_that_reaches_only_one_validator_leaves_its_proofs_there_and_loses_no_slot() {
    let (stock_slots, costs, proof_travel_ms) = (24, Some(Costs::MAIN_JOB), Some(90));
    let plan = Plan { stock_slots, costs, proof_travel_ms, ..Plan::calm(2, 10) };
    let plan = plan.with(1500..10_000, Role::nodes(0..4).chain([Role::Validator(0)]), KILL);
    let cut = |plan: Plan, member| plan.with(2500..10_000, (1..3).map(Role::Validator), Harm::CutFrom(member));
    let record = keeps_its_promises(&Role::nodes(4..7).fold(plan, cut));
    situations::assert_a_triple_traded(&record);
    assert_eq!(record.refused(), [], "{}", record.timeline());
}

/// Nodes 4 to 6 are alone for 30 slots. In slots 6 to 17 every validator's link takes this long for a proof.
fn behind_narrow_links(proof_ms: u64) -> Plan {
    Plan { stock_slots: 40, proof_travel_ms: Some(20), ..Plan::calm(3, 30) }
        .with(1500..30_000, Role::nodes(0..4), KILL)
        .with(5500..17_500, (0..4).map(Role::Validator), Harm::Narrow(proof_ms))
}

/// A proof of 735 kB at 3.7 Mbit/s takes four fifths of a slot of two seconds.
#[test]
fn three_nodes_lose_no_slot_to_links_that_can_just_carry_each_proof_once() {
    let record = keeps_its_promises(&behind_narrow_links(800));
    situations::assert_a_triple_traded(&record);
    assert_eq!(record.refused(), [], "{}", record.timeline());
}

#[test]
fn three_nodes_trade_on_once_links_that_were_too_slow_for_their_proofs_have_healed() {
    for proof_ms in [1600, 3000, 6000] {
        let record = keeps_its_promises(&behind_narrow_links(proof_ms));
        let served = Vec::from_iter(record.results_ms().map(|(slot, _)| slot.0));
        assert!([6, 26, 27, 28, 29].iter().all(|slot| served.contains(slot)), "{proof_ms} ms: {}", record.timeline());
    }
}

/// Two of the three report each proof, and serve it to nobody.
#[test]
fn provers_that_report_a_proof_and_withhold_it_hold_no_answer_up_even_if_the_third_dies_with_it() {
    let plan = Plan { stock_slots: 24, proof_travel_ms: Some(600), ..Plan::calm(2, 14) }
        .with(1500..14_000, Role::nodes(0..4), KILL)
        .with(0..14_000, Role::nodes(4..6), Harm::Misbehave(Misbehaviour::Hoard));
    let record = keeps_its_promises(&plan);
    assert_eq!(record.refused(), [], "{}", record.timeline());

    // The third loses its disk while its copies are on their way.
    let record = keeps_its_promises(&plan.with(8400..14_000, Role::nodes([6]), Harm::Kill(Leftovers::Nothing)));
    let was_reported = |line: &str| line.contains("Prove(Slot(8))") && line.contains("done {4, 5, 6}");
    assert_arose(&record, record.timeline().lines().any(was_reported), "a reported proof is given up");
    assert!(record.refused().contains(&Slot(8)), "{}", record.timeline());
}
