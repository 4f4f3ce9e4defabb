use std::time::Duration;

use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_mpc::{Demand, JobId, Kind, Mode, Purpose};
use qm_primitives::NodeSet;
use qm_protocol::{Absence, Bulletin, Call, Command, Failure, Ground, Says};

use crate::evidence::header;
use crate::*;

fn fined(stage: &Stage) -> Vec<(usize, Ground)> {
    stage.ledger.slashings().iter().map(|it| (it.node.index(), it.ground)).collect()
}

fn absences(stage: &Stage, seat: usize) -> usize {
    stage.ledger.bond_of(FIRST, node(seat)).unwrap().absences()
}

fn called(stage: &Stage, call: Call) -> NodeSet {
    let owes = |&node: &_| stage.ledger.bond_of(FIRST, node).unwrap().calls().iter().any(|open| open.call == call);
    NodeSet::ALL.iter().filter(owes).collect()
}

/// For the first header of nodes 5 and 6 in a full crew's run.
fn demand(stage: &Stage, job: JobId) -> Demand {
    Demand { accused: nodes([5, 6]), headers: (0..5).map(|seat| header(stage, job, seat, Kind::Shares, 7)).collect() }
}

fn demanding(stage: &Stage, seat: usize, demand: &Demand) -> Transaction {
    stage.says(FIRST, node(seat), Says::Demand(demand.clone()))
}

fn finished_run(stage: &mut Stage) -> Demand {
    let job = next_job(stage, is_run).job.id;
    let demand = demand(stage, job);
    assert!(is_obsolete(stage, &demanding(stage, 0, &demand)), "the run is still going on");
    stage.until(|ledger| ledger.job(job).is_none());
    demand
}

/// Node 0 makes that demand, when the next run has succeeded.
fn demanded(stage: &mut Stage) -> Call {
    let demand = finished_run(stage);
    let thin = Demand { headers: demand.headers[..2].to_vec(), ..demand.clone() };
    assert!(is_invalid(stage, &demanding(stage, 0, &thin)), "two nodes cannot demand the impossible");
    let notice = demanding(stage, 0, &demand);
    accept(stage, notice);
    assert!(is_obsolete(stage, &demanding(stage, 1, &demand)));
    Call::Header(demand.owed().unwrap())
}

/// A session would drop it unread, so a made-up one would pay the debt and cost nothing.
#[test]
fn a_header_that_no_program_could_sign_answers_no_demand() {
    let mut stage = Stage::opened();
    let call @ Call::Header(owed) = demanded(&mut stage) else { unreachable!() };
    let sound = header(&stage, owed.job, 5, Kind::Shares, 8).body;
    for (kind, hashes, is_taken) in [(Kind::Ready, 1, false), (Kind::Shares, 4097, false), (Kind::Shares, 4096, true)] {
        let made_up = qm_mpc::Header { kind, hashes: vec![sound.hashes[0]; hashes], ..sound.clone() };
        let made_up = stage.operator(FIRST, node(5)).identity.sign(&stage.venue.id, made_up);
        assert_eq!(
            stage.ledger.check(&stage.says(FIRST, node(5), Says::Answer(call, Some(made_up)))).is_ok(),
            is_taken
        );
    }
}

#[test]
fn a_demand_that_goes_unanswered_is_one_silence_until_it_is_answered() {
    let mut stage = Stage::opened();
    let call @ Call::Header(owed) = demanded(&mut stage) else { unreachable!() };
    let answer = |stage: &Stage, by, of| {
        stage.says(FIRST, node(by), Says::Answer(call, Some(header(stage, owed.job, of, Kind::Shares, 7))))
    };
    assert!(is_invalid(&stage, &answer(&stage, 6, 5)) && is_obsolete(&stage, &answer(&stage, 4, 4)));
    let [prompt, late] = [5, 6].map(|seat| answer(&stage, seat, seat));
    accept(&mut stage, prompt);
    stage.slots(51);
    assert_eq!(fined(&stage), []);
    stage.slots(1);
    assert_eq!(fined(&stage), [(6, Ground::Unanswered(call))]);
    let second = demanded(&mut stage);
    assert_eq!(called(&stage, second), nodes([5]), "a silent node is not called again");

    stage.block(vec![late, stage.says(FIRST, node(5), Says::Answer(second, None))]);
    let third = demanded(&mut stage);
    stage.slots(70);
    assert_eq!(fined(&stage)[1..], [5, 6].map(|seat| (seat, Ground::Unanswered(third))));
}

#[test]
fn an_unanswered_demand_is_charged_to_its_own_epoch_though_a_new_one_has_begun() {
    let mut stage = Stage::opened();
    let rotate = stage.instruct(Command::NewEpoch(Vec::new()), &[]);
    accept(&mut stage, rotate);
    stage.until(|ledger| ledger.epoch_of(Slot(ledger.next_seal().0 + 4)).epoch != FIRST);
    demanded(&mut stage);
    stage.slots(40);
    stage.until(|ledger| !ledger.slashings().is_empty());
    let slashing = &stage.ledger.slashings()[0];
    assert_ne!(stage.ledger.epoch_of(slashing.slot).epoch, FIRST);
    assert!(matches!((slashing.epoch, slashing.ground), (FIRST, Ground::Unanswered(_))), "{slashing:?}");
}

#[test]
fn a_node_that_no_longer_has_a_demanded_message_can_say_so_for_one_absence() {
    let mut stage = Stage::opened();
    let call = demanded(&mut stage);
    let forgot = stage.says(FIRST, node(5), Says::Answer(call, None));
    stage.block(vec![forgot, stage.away(node(6), 0)]);
    stage.slots(55);
    assert_eq!(
        (fined(&stage), [4, 5, 6].map(|seat| absences(&stage, seat))),
        (vec![], [0, 1, 2]),
        "a restart costs one too"
    );
}

#[test]
fn a_node_that_excuses_ten_calls_at_once_has_ten_absences() {
    let mut stage = Stage::opened();
    let excuses = [(); 10].map(|()| Says::Answer(demanded(&mut stage), None));
    let excuses = excuses.into_iter().map(|excuse| stage.says(FIRST, node(5), excuse));
    stage.block(excuses.chain([stage.away(node(6), 0)]).collect());
    assert_eq!((fined(&stage), [5, 6].map(|seat| absences(&stage, seat))), (vec![], [10, 11]));
}

#[test]
fn no_header_is_demanded_of_a_node_that_has_restarted_or_missed_a_seal_nor_after_three_slots() {
    let away = |stage: &mut Stage| _ = stage.block(vec![stage.away(node(6), 0)]);
    let miss = |stage: &mut Stage| {
        stage.up = nodes(0..6);
        stage.slots(1);
    };
    for (excuse, is_during_the_run) in [away, miss].into_iter().flat_map(|excuse| [(excuse, true), (excuse, false)]) {
        let mut stage = Stage::opened();
        stage.hold = |job| is_run(&job.task);
        let job = next_job(&mut stage, is_run).job.id;
        if is_during_the_run {
            excuse(&mut stage);
        }
        stage.hold = |_| false;
        stage.until(|ledger| ledger.job(job).is_none());
        if !is_during_the_run {
            excuse(&mut stage);
        }
        let demand = demand(&stage, job);
        stage.block(vec![demanding(&stage, 0, &demand)]);
        assert_eq!(called(&stage, Call::Header(demand.owed().unwrap())), nodes([5]));
    }

    let mut stage = Stage::opened();
    let demand = finished_run(&mut stage);
    stage.slots(2);
    assert_eq!(stage.ledger.check(&demanding(&stage, 0, &demand)), Ok(()));
    stage.slots(1);
    assert!(is_obsolete(&stage, &demanding(&stage, 0, &demand)));
}

#[test]
fn no_header_is_demanded_of_a_node_that_hears_too_few_peers_to_finish_a_run() {
    let mut stage = Stage::opened();
    stage.cut_off = nodes([6]);
    let call = demanded(&mut stage);
    assert_eq!(called(&stage, call), nodes([5]));
}

#[test]
fn only_a_member_may_demand_and_only_a_header_that_was_asked_for_is_an_answer() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..6);
    let demand = Demand { accused: nodes([5]), ..finished_run(&mut stage) };
    assert!(is_invalid(&stage, &demanding(&stage, 6, &demand)));
    let (notice, owed) = (demanding(&stage, 0, &demand), demand.owed().unwrap());
    accept(&mut stage, notice);
    let of_another_job = header(&stage, JobId(0), 5, Kind::Shares, 7);
    assert!(is_invalid(&stage, &stage.says(FIRST, node(5), Says::Answer(Call::Header(owed), Some(of_another_job)))));
}

#[test]
fn an_operator_that_ignores_a_call_until_it_is_replaced_loses_the_rest() {
    let mut stage = Stage::opened();
    let call = demanded(&mut stage);
    stage.slots(52);
    let newcomer = stage.keyring.node(7);
    let replace = stage.instruct(Command::NewEpoch(vec![(node(6), newcomer.operator("127.0.0.1:9"))]), &[newcomer]);
    accept(&mut stage, replace);
    let taken = stage.ledger.slashings().iter().map(|it| (it.node.index(), it.amount, it.ground));
    let expected = [(5, 100_000), (6, 100_000), (6, 900_000)];
    assert_eq!(Vec::from_iter(taken), expected.map(|(seat, amount)| (seat, amount, Ground::Unanswered(call))));
    assert_eq!(called(&stage, call), nodes([5]));
}

#[test]
fn those_who_said_nothing_of_a_failed_job_are_called_to_account_and_any_answer_is_free() {
    let mut stage = Stage::opened();
    stage.slots(1);
    stage.mute = nodes([0, 6]);
    stage.hold = |job| is_tape(&job.task) && job.slot == Slot(1);
    let job = next_job(&mut stage, is_tape).job.id;
    let stalled = stage.says(FIRST, node(0), Says::Failed(job, Failure::Unable));
    accept(&mut stage, stalled);
    stage.until(|ledger| ledger.job(job).is_none());
    stage.hold = |_| false;
    assert_eq!(called(&stage, Call::Account(job)), nodes(1..7));

    // All had signed that they were ready, so each has its next header.
    let ready =
        Demand { accused: nodes([5]), headers: (0..7).map(|seat| header(&stage, job, seat, Kind::Ready, 7)).collect() };
    assert_eq!(stage.ledger.check(&demanding(&stage, 0, &ready)), Ok(()));
    stage.slots(51);
    assert_eq!(fined(&stage), []);
    stage.slots(15);
    assert_eq!((fined(&stage), absences(&stage, 5)), (vec![(6, Ground::Unanswered(Call::Account(job)))], 0));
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
    while demands < 130 && stage.ledger.next_seal() < Slot(1000) {
        let Some(job) = stage.ledger.jobs().filter(is_hopeless).map(|work| work.job.id).next() else {
            stage.step();
            continue;
        };
        let demand = demanding(&stage, 0, &demand(&stage, job));
        let quit = [0, 1].map(|seat| stage.says(FIRST, node(seat), Says::Failed(job, Failure::Unable)));
        stage.block([&[demand.clone()][..], &quit].concat());
        stage.block(vec![demand]);
        let calls = stage.ledger.bond_of(FIRST, node(5)).unwrap().calls().iter();
        stage.block(calls.map(|open| stage.says(FIRST, node(5), Says::Answer(open.call, None))).collect());
        demands += 1;
    }
    assert!(demands > 100, "{demands}");
    assert!(stage.ledger.slashings().iter().all(|it| it.node == node(6)) && absences(&stage, 5) == 0);
}

#[test]
fn nonces_that_are_kept_back_are_called_for_and_having_lost_the_keys_is_an_answer() {
    let mut stage = Stage::opened();
    stage.mute = nodes(2..7);
    stage.slots(1);
    (stage.senders, stage.mute) = (0, NodeSet::ALL);
    let call = Call::Nonces(Slot(0));
    stage.slots(2);
    assert_eq!(called(&stage, call), NodeSet::EMPTY);
    stage.slots(1);
    assert_eq!(called(&stage, call), nodes(2..7), "the first two have released theirs");

    let lost = stage.says(FIRST, node(5), Says::Answer(call, None));
    accept(&mut stage, lost);
    stage.slots(52);
    assert_eq!(fined(&stage), [2, 3, 4, 6].map(|seat| (seat, Ground::Unanswered(call))));
    assert_eq!(absences(&stage, 5), 1);

    let tape = stage.ledger.slot(Slot(0)).unwrap().attempt.as_ref().unwrap().tape;
    let nonces = stage.reveals(FIRST, Purpose::Nonce(tape)).remove(2);
    let release = stage.says(FIRST, node(2), Says::Release(Slot(0), nonces));
    accept(&mut stage, release);
    assert_eq!(called(&stage, call), NodeSet::EMPTY, "any holder's release pays for all");
}

#[test]
fn the_nonces_of_a_candidate_or_a_refused_slot_are_never_called_for() {
    let mut stage = Stage::opened();
    (stage.up, stage.mute) = (nodes(0..3), NodeSet::ALL);
    stage.hold = |job| is_proof(&job.task);
    stage.slots(9);
    assert!(!stage.refusals().is_empty());
    assert!(!stage.bulletins().any(|it| matches!(it, Bulletin::Demanded(.., Call::Nonces(_)))));
}

#[test]
fn a_call_is_announced_and_nothing_is_when_nobody_is_called() {
    let mut stage = Stage::opened();
    let first = demanded(&mut stage);
    stage.slots(52);
    // Both are silent by now, and so are not called again.
    let second = demanded(&mut stage);
    let announced = |call| {
        let mut calls = stage.bulletins().filter_map(|it| match *it {
            Bulletin::Demanded(_, nodes, of) if of == call => Some(nodes),
            _ => None,
        });
        calls.next()
    };
    assert_eq!([first, second].map(announced), [Some(nodes([5, 6])), None]);
}

#[test]
fn of_the_jobs_that_succeed_only_a_full_crews_run_can_have_its_headers_demanded() {
    for (up, has_any) in [(NodeSet::ALL, true), (nodes(0..3), false)] {
        let mut stage = Stage::opened();
        stage.up = up;
        stage.slots(8);
        assert!(stage.ledger.slots().any(|record| record.slot > Slot(4) && record.is_settled()));
        let jobs = Vec::from_iter(stage.ledger.demandable().values().map(|ended| &ended.job));
        assert_eq!(!jobs.is_empty(), has_any, "{jobs:?}");
        assert!(jobs.iter().all(|job| is_run(&job.task) && job.crew.mode == Mode::Vouched), "{jobs:?}");
    }
}

#[test]
fn headers_can_be_demanded_until_just_three_slots_after_the_jobs_end() {
    let mut stage = Stage::opened();
    let job = finished_run(&mut stage).owed().unwrap().job;
    let limit = stage.ledger.time() + Duration::from_secs(3);
    for (now, is_demandable) in [(limit - Duration::from_millis(1), true), (limit, false)] {
        stage.now = now;
        stage.block(Vec::new());
        assert_eq!(stage.ledger.demandable().contains_key(&job), is_demandable);
    }
}

#[test]
fn only_members_of_the_failed_job_that_were_in_the_last_seal_are_called_to_account() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..6);
    stage.slots(3);
    stage.hold = |job| is_tape(&job.task);
    let job = next_job(&mut stage, is_tape).job;
    assert_eq!(job.crew.members, nodes(0..6));
    stage.up = NodeSet::ALL - nodes([5]);
    stage.until(|ledger| ledger.job(job.id).is_none());
    assert_eq!(called(&stage, Call::Account(job.id)), nodes(0..5));
}

/// It was at work on the answer for four slots, and was then paused for 49.
#[test]
fn a_call_on_a_node_that_misses_a_seal_before_it_falls_due_ends_as_an_absence() {
    let mut stage = Stage::opened();
    let call = demanded(&mut stage);
    stage.slots(4);
    stage.up = nodes(0..6);
    stage.slots(47);
    assert_eq!((called(&stage, call), absences(&stage, 6)), (nodes([5, 6]), 0), "it can still pay");
    stage.slots(2);
    stage.up = NodeSet::ALL;
    stage.slots(55);
    assert_eq!(fined(&stage), [(5, Ground::Unanswered(call))]);
    assert_eq!((called(&stage, call), absences(&stage, 6)), (nodes([5]), 1));
}

/// Nodes 5 and 6 say of each run that they have no header, in 61 of 120 slots.
fn with_two_quitters() -> Stage {
    let mut stage = Stage::new(|blueprint| blueprint.terms.tolerance_slots = 2).open();
    for _ in 0..61 {
        let call = demanded(&mut stage);
        assert!(!must_rest(&stage, 5));
        stage.block([5, 6].map(|seat| stage.says(FIRST, node(seat), Says::Answer(call, None))).to_vec());
    }
    stage
}

fn must_rest(stage: &Stage, seat: usize) -> bool {
    stage.ledger.bond_of(FIRST, node(seat)).unwrap().must_rest()
}

#[test]
fn of_two_nodes_that_have_left_half_of_all_runs_undone_the_one_that_does_not_rest_is_fined() {
    let mut stage = with_two_quitters();
    stage.slots(1);
    assert!(must_rest(&stage, 5) && must_rest(&stage, 6) && fined(&stage).is_empty());
    stage.up = nodes(0..6);
    stage.slots(1);
    stage.up = NodeSet::ALL;
    stage.slots(5);
    assert!(matches!(fined(&stage)[..], [(5, Ground::Absences(_))]), "{:?}", fined(&stage));
}

#[test]
fn nobody_must_rest_while_the_seals_have_fewer_than_five_others() {
    let mut stage = with_two_quitters();
    stage.up = nodes(2..7);
    stage.slots(2);
    assert_eq!((fined(&stage), must_rest(&stage, 6)), (vec![], false));
    stage.up = nodes(1..7);
    stage.slots(1);
    assert!(must_rest(&stage, 6));
}

#[test]
fn a_demand_that_lapses_or_that_an_away_notice_excuses_is_a_run_left_undone_too() {
    let mut stage = Stage::opened();
    let call = demanded(&mut stage);
    let slot = stage.ledger.bond_of(FIRST, node(5)).unwrap().calls()[0].slot;
    stage.block(vec![stage.away(node(5), 0)]);
    stage.up = nodes(0..6);
    stage.slots(1);
    stage.up = NodeSet::ALL;
    stage.slots(51);
    assert_eq!(called(&stage, call), NodeSet::EMPTY);
    for seat in [5, 6] {
        assert!(stage.bulletins().any(|it| *it == Bulletin::Absent(slot, node(seat), Absence::NoHeader)));
    }
}
