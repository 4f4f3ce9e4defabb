//! The proofs that an archive has yet to copy stay on some node's disk.

use qm_market::Slot;
use qm_sim::Role;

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
