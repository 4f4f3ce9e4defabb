//! A triple's proof waits for the validators' disks.

use qm_ledger::Proposal;
use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{Digest, NodeSet};
use qm_protocol::{Bulletin, KeptProof, Refusal, ValidatorId};

use crate::trials::well_stocked;
use crate::*;

/// Three nodes are alone, and have reported a candidate's proof. Only two validators keep it.
fn waiting() -> (Stage, Slot, JobId) {
    let mut stage = well_stocked();
    stage.slots(4);
    stage.keepers = 2;
    stage.until(|ledger| ledger.scarce_proofs().any(|proof| proof.keepers.len() == 2));
    let (slot, job) = stage.ledger.scarce_proofs().map(|proof| (proof.slot, proof.job)).next().unwrap();
    assert_eq!(slot, stage.ledger.next_verdict());
    (stage, slot, job)
}

fn is_proved(stage: &Stage, slot: Slot) -> bool {
    stage.bulletins().any(|it| matches!(it, Bulletin::Proved { slot: proved, .. } if *proved == slot))
}

fn is_refused(stage: &Stage, slot: Slot) -> bool {
    stage.refusals().iter().any(|&(refused, _)| refused == slot.0)
}

#[test]
fn a_candidates_verdict_takes_the_own_word_of_a_quorum_of_validators_for_its_very_proof() {
    let (mut stage, slot, job) = waiting();
    let proof = stage.ledger.scarce_proofs().next().unwrap().digest;
    let word = |stage: &Stage, signer: usize, validator, proof| {
        let word = KeptProof { validator: ValidatorId(validator), job, proof };
        Transaction::KeptProof(stage.keyring.validator(signer).identity.sign(&stage.venue.id, word))
    };
    assert!(is_obsolete(&stage, &word(&stage, 1, 1, proof)), "one counts twice");
    assert!(is_invalid(&stage, &word(&stage, 1, 2, proof)), "one speaks for another");
    assert!(is_invalid(&stage, &word(&stage, 4, 4, proof)), "a stranger counts");
    assert!(is_invalid(&stage, &word(&stage, 2, 2, Digest::default())), "another proof counts");
    assert!(stage.propose(Proposal::Accept(job)).is_err(), "a scheduler can do without them");
    assert_eq!(stage.ledger.next_verdict(), slot);

    let third = word(&stage, 3, 3, proof);
    accept(&mut stage, third);
    assert!(stage.ledger.slot(slot).unwrap().is_settled() && is_proved(&stage, slot));
}

#[test]
fn a_proof_that_is_on_its_way_outlasts_its_deadline_and_the_triple_trades_on() {
    let (mut stage, slot, _) = waiting();
    stage.slots(15);
    assert_eq!(stage.ledger.next_verdict(), slot);
    let healed = stage.ledger.next_seal();
    stage.keepers = 4;
    stage.slots(3);
    assert!(is_proved(&stage, slot) && !is_refused(&stage, slot));
    assert!(stage.refusals().iter().all(|&(refused, why)| refused < healed.0 && why == Refusal::Deadline));
    assert_eq!(stage.ledger.hidden_state().slot, Some(Slot(healed.0 + 2)));
}

/// The one that has gone may be the only honest prover, and the other two may withhold the proof.
#[test]
fn a_proof_is_given_up_at_its_deadline_if_a_prover_has_gone_or_restarted_or_five_nodes_can_go_on() {
    let changes: [fn(&mut Stage); 3] = [
        |stage| stage.up = nodes(0..2),
        |stage| accept(stage, stage.away(node(2), 1)),
        |stage| stage.up = NodeSet::ALL,
    ];
    for change in changes {
        let (mut stage, slot, _) = waiting();
        change(&mut stage);
        stage.slots(5);
        assert!(stage.ledger.next_verdict() > slot, "it waits on");
        assert!(is_refused(&stage, slot) || stage.up == NodeSet::ALL);
    }
}

#[test]
fn a_proof_that_the_validators_never_keep_holds_no_answer_up_for_good() {
    let (mut stage, slot, _) = waiting();
    stage.slots(21);
    assert!(is_refused(&stage, slot) && !is_proved(&stage, slot));
}

#[test]
fn a_final_results_proof_waits_for_the_validators_only_if_under_five_nodes_are_left() {
    for (up, waits) in [(0..5, false), (0..4, true)] {
        let mut stage = Stage::opened();
        stage.keepers = 0;
        stage.hold = |job| is_proof(&job.task);
        let proof = next_job(&mut stage, is_proof).job;
        let others = (NodeSet::ALL - proof.crew.members).iter();
        stage.up = proof.crew.members.iter().chain(others).take(up.len()).collect();
        stage.until(|ledger| ledger.next_seal().0 > proof.slot.0 + 1);
        stage.hold = |job| is_run(&job.task);
        (0..5).for_each(|_| drop(stage.step()));
        assert_eq!(is_proved(&stage, proof.slot), !waits);
        stage.keepers = 3;
        stage.step();
        assert!(is_proved(&stage, proof.slot));
    }
}
