use std::sync::Arc;

use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_mpc::{Crew, Demand, Header, JobId, Kind, Mode, VoidTape, WrongShare, WrongTape, hash_chunks};
use qm_primitives::{Digest, NodeSet, Signed, Word};
use qm_protocol::{
    Accusation, Command, Evidence, Failure, Finding, Ground, Offence, Receipt, Says, Transaction, ValidatorId,
};

use crate::*;

fn receipts(stage: &Stage, seat: usize, change: impl FnOnce(&mut Receipt)) -> [Signed<Receipt>; 2] {
    let first = stage.receipt(Slot(0), node(seat)).receipt;
    let mut other = first.body.clone();
    change(&mut other);
    [first, stage.operator(FIRST, node(seat)).identity.sign(&stage.venue.id, other)]
}

fn accuse(both: [Signed<Receipt>; 2]) -> Transaction {
    Transaction::Evidence(FIRST, Evidence::TwoReceipts(Box::new(both)))
}

pub fn equivocation(stage: &Stage, seat: usize) -> Transaction {
    accuse(receipts(stage, seat, |it| it.root = Digest::default()))
}

/// Every honest node's share is 7: the constant polynomial.
fn header(stage: &Stage, job: JobId, seat: usize, kind: Kind, share: u32) -> Signed<Header> {
    let hashes = hash_chunks(&[Word::new(share)]);
    let header = Header { job, round: 0, author: node(seat), transcript: Digest::default(), kind, hashes };
    stage.operator(FIRST, node(seat)).identity.sign(&stage.venue.id, header)
}

fn wrong_share(stage: &Stage, job: JobId, witnesses: [(usize, u32); 5], accused: (usize, u32)) -> Transaction {
    let wrong = WrongShare {
        accused: header(stage, job, accused.0, Kind::Shares, accused.1),
        witnesses: witnesses.map(|(seat, share)| header(stage, job, seat, Kind::Shares, share)),
        chunk: 0,
        shares: [0, 1, 2].map(|at| vec![Word::new(witnesses[at].1)].into()),
    };
    Transaction::Evidence(FIRST, Evidence::Engine(Box::new(qm_mpc::Evidence::WrongShare(Box::new(wrong)))))
}

const HONEST: [(usize, u32); 5] = [(0, 7), (1, 7), (2, 7), (3, 7), (4, 7)];

#[test]
fn a_liar_loses_exactly_its_whole_bond_once_and_is_never_charged_for_silence_afterwards() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..6);
    stage.slots(13);
    let evidence = equivocation(&stage, 6);
    accept(&mut stage, evidence);
    assert!(is_obsolete(&stage, &wrong_share(&stage, JobId(0), HONEST, (6, 8))));
    stage.slots(25);
    let taken = Vec::from_iter(stage.ledger.slashings().iter().map(|it| (it.offence, it.amount)));
    assert_eq!(taken, [(Offence::Silence, 100_000), (Offence::Equivocation, 900_000)]);
}

#[test]
fn an_ejected_node_is_in_no_crew_from_that_block_on() {
    let mut stage = Stage::opened();
    next_job(&mut stage, is_proof);
    let evidence = equivocation(&stage, 0);
    accept(&mut stage, evidence);
    while stage.ledger.next_seal() < Slot(4) {
        assert!(stage.ledger.jobs().all(|work| !work.job.crew.members.contains(node(0))));
        stage.step();
    }
    stage.slots(0);
    assert_eq!((stage.refusals(), stage.ledger.backlog()), (vec![], 0));
    assert!(is_obsolete(&stage, &stage.says(FIRST, node(0), Says::Away([0; 16]))));
}

#[test]
fn a_wrong_share_is_named_for_the_job_that_it_was_sent_in() {
    let mut stage = Stage::opened();
    let jobs = [is_run, is_tape].map(|kind| next_job(&mut stage, kind).job.id);
    stage.block(vec![wrong_share(&stage, jobs[0], HONEST, (5, 8)), wrong_share(&stage, jobs[1], HONEST, (6, 8))]);
    let taken = Vec::from_iter(stage.ledger.slashings().iter().map(|it| (it.node, it.offence)));
    assert_eq!(taken, [(node(5), Offence::WrongShare), (node(6), Offence::WrongTape)]);
}

#[test]
fn nothing_that_two_corrupt_nodes_can_put_together_frames_an_honest_one() {
    let mut stage = Stage::opened();
    let run = next_job(&mut stage, is_run);
    let forged = |mut both: [Signed<Receipt>; 2]| {
        both[1] = stage.operator(FIRST, node(1)).identity.sign(&stage.venue.id, both[1].body.clone());
        accuse(both)
    };
    let mut altered = receipts(&stage, 6, |_| {});
    altered[1].body.root = Digest::default();
    let mut elsewhere = receipts(&stage, 6, |it| it.root = Digest::default());
    elsewhere[1] = stage.operator(FIRST, node(6)).identity.sign(&Digest::default(), elsewhere[1].body.clone());
    let claims = [run.job.id, JobId(run.job.id.0 + 2)].map(|attempt| {
        let claim = qm_protocol::Claim { attempt, ..stage.result(&run, NodeSet::ALL).claim };
        (claim.clone(), stage.operator(FIRST, node(6)).identity.signature(&stage.venue.id, &claim))
    });
    let frames = [
        accuse(receipts(&stage, 6, |_| {})),
        accuse(receipts(&stage, 6, |it| it.slot = Slot(1))),
        forged(receipts(&stage, 6, |it| it.root = Digest::default())),
        accuse(altered),
        accuse(elsewhere),
        Transaction::Evidence(FIRST, Evidence::TwoClaims(node(6), Box::new(claims))),
        wrong_share(&stage, run.job.id, HONEST, (6, 7)),
        wrong_share(&stage, run.job.id, [(0, 9), (1, 9), (2, 7), (3, 7), (4, 7)], (6, 7)),
        wrong_share(&stage, run.job.id, [(0, 9), (1, 9), (0, 9), (1, 9), (0, 9)], (6, 7)),
    ];
    assert!(frames.iter().all(|frame| is_invalid(&stage, frame)));
    stage.block(frames.into());
    assert_eq!(stage.ledger.slashings(), []);
}

#[test]
fn a_replaced_operator_answers_for_its_past_until_its_bond_is_released_and_its_successor_never_does() {
    let mut stage = Stage::new(|it| it.terms.tolerance_slots = 1).open();
    let (newcomer, evidence) = (stage.keyring.node(7), equivocation(&stage, 6));
    stage.block(vec![stage.instruct(Command::NewEpoch(vec![(node(6), newcomer.operator("new:1"))]), &[newcomer])]);
    stage.slots(30);
    let Transaction::Evidence(_, inner) = evidence.clone() else { unreachable!() };
    assert!(is_invalid(&stage, &Transaction::Evidence(Epoch(1), inner)));

    let mut ledger = stage.ledger.clone();
    ledger.apply(&qm_protocol::Block { time: stage.now, transactions: vec![evidence.clone()] });
    assert_eq!((ledger.slashings().len(), ledger.latest_epoch().out), (1, NodeSet::EMPTY));
    stage.senders = 0;
    stage.slots(60);
    assert!(is_obsolete(&stage, &evidence));
}

/// Node `by` accuses node 6 of a wrong tape message. The ledger cannot tell whether that is true.
fn accusation(stage: &Stage, by: usize) -> (Transaction, Arc<Accusation>) {
    let keys = stage.ledger.latest_epoch().keys.clone().unwrap();
    let tape = VoidTape { crew: Crew::whole(NodeSet::ALL), keys, seeds: Vec::new() };
    let wrong = WrongTape { accused: header(stage, JobId(1), 6, Kind::Products, 8), tape, announced: Vec::new() };
    let evidence = Evidence::Engine(Box::new(qm_mpc::Evidence::WrongTape(Box::new(wrong))));
    assert!(is_invalid(stage, &Transaction::Evidence(FIRST, evidence.clone())));
    let notice = stage.says(FIRST, node(by), Says::Accuse(evidence.clone()));
    (notice, Arc::new(Accusation { epoch: FIRST, by: node(by), evidence }))
}

fn finding(stage: &Stage, (validator, signer): (u8, usize), accusation: &Arc<Accusation>, holds: bool) -> Transaction {
    let finding = Finding { validator: ValidatorId(validator), accusation: accusation.clone(), holds };
    Transaction::Finding(stage.keyring.validator(signer).identity.sign(&stage.venue.id, finding))
}

#[test]
fn an_accusation_is_settled_by_two_validators_and_one_corrupt_one_can_neither_frame_nor_shield() {
    for holds in [false, true] {
        let mut stage = Stage::opened();
        let ((first, case), (second, later)) = (accusation(&stage, 0), accusation(&stage, 1));
        assert!(is_obsolete(&stage, &finding(&stage, (0, 0), &case, true)), "nobody has brought it");
        accept(&mut stage, first);
        accept(&mut stage, second);
        for finding in [finding(&stage, (0, 0), &case, !holds), finding(&stage, (1, 1), &case, holds)] {
            accept(&mut stage, finding);
        }
        assert!(is_obsolete(&stage, &finding(&stage, (0, 0), &case, holds)));
        assert!(is_invalid(&stage, &finding(&stage, (2, 0), &case, !holds)));
        stage.slots(2);
        assert_eq!((stage.ledger.slashings(), stage.refusals()), (&[][..], vec![]));

        let deciding = finding(&stage, (2, 2), &case, holds);
        accept(&mut stage, deciding);
        let taken = Vec::from_iter(stage.ledger.slashings().iter().map(|it| (it.node, it.offence)));
        assert_eq!(taken, Vec::from_iter(holds.then_some((node(6), Offence::WrongTape))));
        assert_eq!(stage.ledger.bond_of(FIRST, node(0)).unwrap().accused_falsely, !holds);
        assert_eq!(stage.ledger.next_accusation().map(|open| &open.accusation), (!holds).then_some(&later));
    }
}

/// Node 0 demands the first message of nodes 5 and 6 in a run that then fails.
fn demanded() -> (Stage, Demand) {
    let mut stage = Stage::opened();
    stage.hold = |job| job.task == Task::Run(Slot(0));
    demanded_on(stage)
}

fn demanded_on(mut stage: Stage) -> (Stage, Demand) {
    let job = next_job(&mut stage, is_run).job.id;
    let demand = Demand {
        accused: nodes([5, 6]),
        headers: (0..5).map(|seat| header(&stage, job, seat, Kind::Shares, 7)).collect(),
    };
    let thin = Demand { headers: demand.headers[..2].to_vec(), ..demand.clone() };
    assert!(
        is_invalid(&stage, &stage.says(FIRST, node(0), Says::Demand(thin))),
        "two nodes cannot demand the impossible"
    );
    let notice = stage.says(FIRST, node(0), Says::Demand(demand.clone()));
    accept(&mut stage, notice);
    (stage, demand)
}

#[test]
fn a_demand_that_goes_unanswered_is_silence_once() {
    let (mut stage, demand) = demanded();
    let owed = demand.owed().unwrap();
    let answer =
        |by, of| stage.says(FIRST, node(by), Says::Answer(owed, Some(header(&stage, owed.job, of, Kind::Shares, 7))));
    assert!(is_invalid(&stage, &answer(6, 5)));
    let answer = answer(5, 5);
    accept(&mut stage, answer);
    assert!(is_obsolete(&stage, &stage.says(FIRST, node(1), Says::Demand(demand))));
    stage.slots(11);
    assert_eq!(stage.ledger.slashings(), []);
    stage.slots(15);
    assert_eq!(
        Vec::from_iter(stage.ledger.slashings().iter().map(|it| (it.node, it.ground))),
        [(node(6), Ground::Unanswered(owed))]
    );
}

#[test]
fn an_unanswered_demand_is_charged_to_its_own_epoch_though_a_new_one_has_begun() {
    let mut stage = Stage::opened();
    let rotate = stage.instruct(Command::NewEpoch(Vec::new()), &[]);
    accept(&mut stage, rotate);
    stage.until(|ledger| ledger.epoch_of(Slot(ledger.next_seal().0 + 4)).epoch != FIRST);
    stage.hold = |job| is_run(&job.task) && job.epoch == FIRST;
    let (mut stage, _) = demanded_on(stage);
    stage.until(|ledger| !ledger.slashings().is_empty());
    let slashing = &stage.ledger.slashings()[0];
    assert_ne!(stage.ledger.epoch_of(slashing.slot).epoch, FIRST);
    assert!(matches!((slashing.epoch, slashing.ground), (FIRST, Ground::Unanswered(_))), "{slashing:?}");
}

#[test]
fn a_node_that_no_longer_has_a_demanded_message_can_say_so() {
    let (mut stage, demand) = demanded();
    let forgot = stage.says(FIRST, node(5), Says::Answer(demand.owed().unwrap(), None));
    stage.block(vec![forgot, stage.says(FIRST, node(6), Says::Away([0; 16]))]);
    stage.slots(15);
    assert_eq!(stage.ledger.slashings(), []);
}

#[test]
fn those_who_are_said_to_stall_a_job_are_called_to_account_and_any_answer_is_free() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_tape(&job.task) && job.slot == Slot(0);
    let job = next_job(&mut stage, is_tape).job.id;
    let stalled = stage.says(FIRST, node(0), Says::Failed(job, Failure::Stalled(nodes([5, 6]))));
    accept(&mut stage, stalled);
    stage.until(|ledger| ledger.job(job).is_none());
    stage.hold = |_| false;
    let owed = qm_mpc::Owed::account_of(job);
    let answer = stage.says(FIRST, node(5), Says::Answer(owed, None));
    accept(&mut stage, answer);
    stage.slots(11);
    assert_eq!(stage.ledger.slashings(), []);
    stage.slots(15);
    let taken = Vec::from_iter(stage.ledger.slashings().iter().map(|it| (it.node, it.ground)));
    assert_eq!(taken, [(node(6), Ground::Unanswered(owed))]);
    assert_eq!(stage.ledger.bond_of(FIRST, node(5)).unwrap().absences(), 0);
}

#[test]
fn stalled_makings_are_void_too_but_only_eight_at_a_time() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_tape(&job.task);
    let mut void = Vec::new();
    for _ in 0..10 {
        let job = next_job(&mut stage, is_tape).job;
        let reporter = job.crew.members.iter().next().unwrap();
        let stalled = stage.says(FIRST, reporter, Says::Failed(job.id, Failure::Stalled(NodeSet::EMPTY)));
        accept(&mut stage, stalled);
        stage.until(|ledger| ledger.job(job.id).is_none());
        void.push(stage.ledger.failed_job(job.id).unwrap().is_void());
    }
    assert_eq!(void, [&[true; 8][..], &[false; 2]].concat());
}

/// With one node down, two can end a run when they like. They keep their shares from a third, so that it is behind.
#[test]
fn two_nodes_that_end_each_run_cannot_run_up_the_absences_of_one_that_it_left_behind() {
    let mut stage = Stage::new(|blueprint| blueprint.terms.tolerance_slots = 2).open();
    stage.up = nodes(0..6);
    stage.hold = |job| is_run(&job.task) && job.crew.mode == Mode::Vouched;
    stage.slots(2);
    let is_hopeless = |work: &&OpenJob| is_run(&work.job.task) && work.job.crew.members == nodes(0..6);
    let mut demands = 0;
    while stage.ledger.next_seal() < Slot(130) {
        let Some(job) = stage.ledger.jobs().filter(is_hopeless).map(|work| work.job.id).next() else {
            stage.step();
            continue;
        };
        let headers = (0..5).map(|seat| header(&stage, job, seat, Kind::Shares, 7)).collect();
        let demand = Demand { accused: nodes([5]), headers };
        stage.block([0, 1].map(|seat| stage.says(FIRST, node(seat), Says::Failed(job, Failure::Unable))).into());
        let answer = stage.says(FIRST, node(5), Says::Answer(demand.owed().unwrap(), None));
        assert_eq!(stage.block(vec![stage.says(FIRST, node(0), Says::Demand(demand)), answer]).rejected, []);
        demands += 1;
    }
    assert!(demands > 100, "{demands}");
    assert!(stage.ledger.slashings().iter().all(|it| it.node == node(6)));
}
