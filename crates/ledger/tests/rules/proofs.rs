use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_primitives::{Digest, NodeSet};
use qm_protocol::{Failure, Product, Refusal, Says, Task};

use crate::*;

#[test]
fn slots_are_refused_while_proofs_are_too_far_behind() {
    let mut stage = Stage::new(|blueprint| blueprint.terms.backlog_slots = 3).open();
    stage.hold = |job| is_proof(&job.task);
    stage.slots(6);
    stage.hold = |_| false;
    stage.slots(3);
    assert_eq!(stage.refusals(), [4, 5, 6].map(|slot| (slot, Refusal::Backlog)));
    assert_eq!(stage.ledger.backlog(), 0);
}

#[test]
fn a_proof_must_be_of_the_claim_and_link_to_its_neighbours_whichever_comes_first() {
    for (first, second) in [(0, 1), (1, 0)] {
        let mut stage = Stage::opened();
        stage.hold = |job| is_proof(&job.task);
        stage.slots(2);
        let proofs = Vec::from_iter(stage.ledger.jobs().filter(|work| is_proof(&work.job.task)).cloned());
        let all_say = |stage: &Stage, work: &qm_ledger::OpenJob, says: Says| {
            Vec::from_iter(work.job.crew.members.iter().map(|node| stage.says(FIRST, node, says.clone())))
        };
        for work in &proofs {
            stage.block(all_say(&stage, work, Says::AskPermit(work.job.id, Digest::default())));
        }
        stage.block(all_say(&stage, &proofs[first], Says::Done(proofs[first].job.id, stage.product(&proofs[first]))));

        let Product::Proof { claim, commitments, proof } = stage.product(&proofs[second]) else { unreachable!() };
        let prover = proofs[second].job.crew.members.iter().next().unwrap();
        let done = |claim, commitments| {
            stage.says(FIRST, prover, Says::Done(proofs[second].job.id, Product::Proof { claim, commitments, proof }))
        };
        let mut broken = commitments;
        *(if second == 0 { &mut broken.state } else { broken.parent_state.as_mut().unwrap() }) = Digest::default();
        assert!(is_invalid(&stage, &done(claim, broken)));
        broken = commitments;
        broken.parent_state = broken.parent_state.xor(Some(Digest::default()));
        assert!(is_invalid(&stage, &done(claim, broken)), "only the first result starts from the opening balances");
        assert!(is_invalid(&stage, &done(Digest::default(), commitments)));
        assert_eq!(stage.ledger.check(&done(claim, commitments)), Ok(()));
    }
}

#[test]
fn an_opening_is_counted_only_when_the_whole_crew_asks_on_one_transcript() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_proof(&job.task);
    let proof = next_job(&mut stage, is_proof);
    let ask = |seat: usize| stage.says(FIRST, node(seat), Says::AskPermit(proof.job.id, Digest([seat as u8 / 2; 32])));
    assert!(is_invalid(&stage, &ask(5)));
    stage.block((0..3).map(ask).collect());
    assert!(stage.ledger.job(proof.job.id).is_none());
    assert_eq!(stage.ledger.stock_item(proof.attempt.unwrap().tape).unwrap().openings, 1);
}

#[test]
fn no_two_nodes_can_use_up_a_commitments_padding_or_keep_a_result_unproved() {
    no_two_nodes_can_keep_a_result_unproved(Stage::opened);
}

#[test]
fn no_two_nodes_can_use_up_a_commitments_padding_after_two_joins() {
    no_two_nodes_can_keep_a_result_unproved(|| {
        let mut stage = Stage::new(|_| {});
        (stage.up, stage.senders) = (nodes(0..5), 0);
        let mut stage = stage.open();
        for up in [6, 7] {
            stage.up = nodes(0..up);
            stage.slots(3);
        }
        assert!(stage.ledger.tapes(FIRST).all(|tape| tape.makings.len() == 3));
        stage.senders = 6;
        stage
    });
}

fn no_two_nodes_can_keep_a_result_unproved(start: impl Fn() -> Stage) {
    for spoilers in NodeSet::ALL.subsets(2) {
        let mut stage = start();
        let (end, budget) = (Slot(stage.ledger.next_seal().0 + 7), stage.venue.genesis.proof.openings);
        // Proofs that overlap are the worst case, as one bad triple then opens a tape twice.
        stage.hold = |job| is_proof(&job.task);
        stage.slots(3);
        stage.spoilers = spoilers;
        stage.hold = |job| Task::commits_to_stock(job.id);
        while stage.ledger.next_seal() < end {
            stage.step();
            assert!(stage.ledger.stock().all(|item| item.openings <= budget));
        }
        stage.slots(0);
        assert_eq!(stage.ledger.backlog(), 0, "{spoilers:?}");
    }
}

#[test]
fn lost_words_are_opened_again_on_the_same_tape_against_the_claim() {
    let mut stage = Stage::opened();
    let proof = next_job(&mut stage, is_proof);
    let lost = stage.says(FIRST, node(0), Says::Failed(proof.job.id, Failure::WordsLost));
    accept(&mut stage, lost);
    let rerun = next_job(&mut stage, |task| matches!(task, Task::Rerun(_)));
    assert_eq!((rerun.attempt, rerun.result), (proof.attempt, proof.result));
    assert_eq!(next_job(&mut stage, is_proof).job.crew, rerun.job.crew);
}

#[test]
fn the_tape_of_the_balances_is_kept_through_any_number_of_refusals() {
    let mut stage = Stage::opened();
    stage.slots(1);
    stage.senders = 0;
    stage.slots(20);
    stage.senders = 6;
    stage.slots(1);
    assert!(stage.ledger.slot(Slot(21)).unwrap().proof.is_some());
}

#[test]
fn a_prover_that_never_asks_for_the_permit_holds_a_proof_up_for_one_tolerance_only() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_proof(&job.task) && job.crew.members.contains(node(0));
    let proof = next_job(&mut stage, is_proof).job.id;
    stage.block(vec![stage.says(FIRST, node(1), Says::AskPermit(proof, Digest::default()))]);
    stage.slots(14);
    assert_eq!((stage.refusals(), stage.ledger.backlog()), (vec![], 0));
}

/// With proofs behind, a tape's two proofs go to different triples, and the spoilers choose which asks first.
#[test]
fn no_two_nodes_can_keep_a_result_unproved_when_proofs_are_shared_out() {
    for ups in [&[7][..], &[6, 7], &[5, 6, 7]] {
        let mut stage = Stage::new(|_| {});
        (stage.up, stage.senders) = (nodes(0..ups[0]), 0);
        let mut stage = stage.open();
        for &up in &ups[1..] {
            stage.up = nodes(0..up);
            stage.slots(3);
        }
        stage.senders = 6;
        stage.hold = |job| is_proof(&job.task);
        stage.slots(6);
        let behind = Vec::from_iter(stage.ledger.jobs().filter(|it| is_proof(&it.job.task)).map(|it| it.job.slot));
        let start = (stage.ledger.clone(), stage.now);
        for (slots, spoilers) in behind.windows(2).flat_map(|two| NodeSet::ALL.subsets(2).map(move |it| (two, it))) {
            for turns in [0u32, !0, 0x5555, 0xaaaa, 0x3333, 0xcccc, 0x6666, 0x9999] {
                (stage.ledger, stage.now) = start.clone();
                spoil_in_turn(&mut stage, slots, spoilers, turns);
                let is_proved = |&slot: &Slot| stage.ledger.slot(slot).is_none_or(|it| it.proof.is_some());
                assert!(slots.iter().all(is_proved), "{ups:?} {slots:?} {spoilers:?} {turns:x}");
            }
        }
    }
}

/// Plays out the proofs of `slots`, spoilt ones first. The bits of `turns` choose between two such.
fn spoil_in_turn(stage: &mut Stage, slots: &[Slot], spoilers: NodeSet, turns: u32) {
    for turn in 0..16 {
        let inquiry = |stage: &Stage| stage.ledger.jobs().find(|it| matches!(it.job.task, Task::Inquire(_))).cloned();
        while let Some(work) = inquiry(stage) {
            let done = |node| stage.says(FIRST, node, Says::Done(work.job.id, stage.product(&work)));
            stage.block(work.job.crew.members.iter().map(done).collect());
        }
        let open = stage.ledger.jobs().filter(|it| is_proof(&it.job.task) && slots.contains(&it.job.slot));
        let (clean, spoilt): (Vec<_>, Vec<_>) =
            open.cloned().partition(|it| (it.job.crew.members & spoilers).is_empty());
        let Some(work) = spoilt.get((turns >> turn & 1) as usize).or(spoilt.first()).or(clean.first()) else { return };
        let (id, crew) = (work.job.id, work.job.crew.members);
        let report = if spoilt.is_empty() {
            Says::Done(id, stage.product(work))
        } else {
            Says::Failed(id, Failure::Spoilt(crew))
        };
        for (who, says) in [(crew, Says::AskPermit(id, Digest::default())), (crew - spoilers, report)] {
            stage.block(who.iter().map(|node| stage.says(FIRST, node, says.clone())).collect());
            if stage.ledger.job(id).is_some_and(|it| it.permit.is_none()) {
                return;
            }
        }
        (0..3).for_each(|_| drop(stage.block(Vec::new())));
    }
}
