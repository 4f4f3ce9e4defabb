//! What anybody can bring. On the stage every proof is false: the simulator's tests bring true ones.

use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_market::Slot;
use qm_protocol::*;

use super::bench::Bench;
use crate::Config;
use crate::pool::QUEUE_BYTES;

const AUDITOR: Peer = Peer::Guest(1);
const SECOND: Duration = Duration::from_secs(1);

/// Slot 0's proofs, which are longer than all else that a block may hold.
fn proved() -> (Stage, Bench, Vec<FalseProof>) {
    let mut stage = Stage::opened();
    stage.hold = |job| !matches!(job.task, Task::Run(_) | Task::Prove(_));
    stage.proof_bytes = QUEUE_BYTES + 1;
    let false_proofs = stage.false_proofs(Slot(0));
    let bench = Bench::new(&stage, Config::default());
    (stage, bench, false_proofs)
}

fn accuse(false_proof: &FalseProof) -> Message {
    Message::Ledger(LedgerMessage::Accuse(Box::new(false_proof.clone())))
}

fn answers(bench: &Bench) -> usize {
    bench.received.get(&AUDITOR).map_or(0, Vec::len)
}

#[test]
fn one_validator_is_enough_to_bring_a_false_proof_to_and_none_checks_it_twice() {
    let (_, mut bench, false_proofs) = proved();
    bench.kill(3);
    (0..3).for_each(|_| bench.send(AUDITOR, [2], accuse(&false_proofs[0])));
    assert_eq!(answers(&bench), 0, "the auditor must go on until the ledger has acted");
    bench.run(SECOND);
    let ledger = bench.core(0).ledger();
    assert_eq!((ledger.halt(), ledger.slashings().len()), (Some(Halt { void_from: Slot(0) }), 3));

    bench.send(AUDITOR, 0..3, accuse(&false_proofs[0]));
    assert_eq!(answers(&bench), 3);
    assert!(bench.seats.iter().all(|seat| seat.checks <= 1));
}

#[test]
fn validators_that_were_brought_different_copies_still_agree() {
    let (stage, mut bench, false_proofs) = proved();
    let mut copies = vec![false_proofs[0].clone(); 4];
    for (validator, copy) in (0..).zip(&mut copies) {
        let header = &copy.certificate.header;
        let sign =
            |id: u8| (ValidatorId(id), stage.keyring.validator(id.into()).identity.signature(&stage.venue.id, header));
        copy.certificate.signatures = (0..4).filter(|&id| id != validator).map(sign).collect();
    }
    copies.iter().enumerate().for_each(|(index, copy)| bench.send(AUDITOR, [index], accuse(copy)));
    bench.run(2 * SECOND);
    let ledger = bench.core(0).ledger();
    assert!(ledger.halt().is_some() && ledger.next_accusation().is_none());
    assert!(bench.seats.iter().all(|seat| seat.checks == 1));
}

#[test]
fn bytes_that_the_ledger_never_named_are_not_checked_and_cannot_lengthen_a_block() {
    let (stage, mut bench, false_proofs) = proved();
    let mut forged = false_proofs[0].clone();
    Arc::make_mut(&mut forged.proof)[100] = 1;
    bench.send(AUDITOR, 0..4, accuse(&forged));
    assert_eq!(answers(&bench), 4);

    let finding =
        |validator, false_proof| stage.finding(validator, &Arc::new(Accusation::FalseProof(false_proof)), false);
    assert!(!bench.forge(Duration::ZERO, vec![finding(0, forged)], |_| {}));
    assert!(!bench.forge(Duration::ZERO, [0, 1].map(|by| finding(by, false_proofs[0].clone())).into(), |_| {}));
    assert!(bench.seats.iter().all(|seat| seat.checks == 0) && bench.core(0).ledger().halt().is_none());
}
