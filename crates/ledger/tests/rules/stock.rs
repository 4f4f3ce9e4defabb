use std::collections::BTreeMap;

use qm_ledger::testing::{Stage, node, nodes};
use qm_market::Slot;
use qm_mpc::Crew;
use qm_primitives::{Digest, NODES, NodeSet, encode};
use qm_proof::Roots;
use qm_protocol::{Failure, Job, Product, Says, Task, Transaction};

use crate::*;

/// Runs some slots, and gives every job that was opened.
fn jobs_of(stage: &mut Stage, slots: u64) -> Vec<Job> {
    let (end, mut jobs) =
        (stage.ledger.schedule().unwrap().close(Slot(stage.ledger.next_seal().0 + slots)), Vec::new());
    while stage.now < end {
        let now = stage.step().header.time;
        jobs.extend(stage.ledger.jobs().filter(|work| work.job.opened == now).map(|work| work.job.clone()));
    }
    jobs
}

#[test]
fn every_healthy_slot_has_the_same_four_jobs_and_in_seven_each_node_proves_three() {
    let mut stage = Stage::opened();
    let mut by_slot = BTreeMap::<_, Vec<_>>::new();
    for job in jobs_of(&mut stage, 40) {
        by_slot.entry(job.slot).or_default().push((std::mem::discriminant(&job.task), job.crew));
    }
    // The first booking takes a tape a slot ahead, which is made up once.
    let first = by_slot.get_mut(&Slot(0)).unwrap();
    assert_eq!(first.len(), 5);
    first.dedup();
    assert_eq!((by_slot.len(), by_slot[&Slot(0)].len()), (40, 4));
    for (slot, jobs) in &by_slot {
        let provers = nodes((0..3).map(|seat| (3 * slot.0 as usize + seat) % 7));
        let in_turn =
            |&(task, crew): &(_, Crew)| (task, if crew.members.len() == 3 { Crew::whole(provers) } else { crew });
        assert_eq!(*jobs, Vec::from_iter(by_slot[&Slot(0)].iter().map(in_turn)));
    }
    assert!(stage.ledger.stock().count() <= 2 * (8 + 6) && stage.ledger.slots().count() <= 5, "the rest is pruned");
}

#[test]
fn a_receipt_that_is_only_late_for_the_seal_ends_no_job() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_tape(&job.task);
    stage.slots(1);
    let (making, seal) = (next_job(&mut stage, is_tape).job.id, stage.seal(Slot(1), nodes(0..6)));
    stage.block(vec![seal]);
    let late = Transaction::LateReceipt(stage.receipt(Slot(1), node(6)).receipt);
    accept(&mut stage, late);
    stage.slots(1);
    assert!(stage.ledger.job(making).is_some());
    assert_eq!(stage.ledger.failed_jobs().count(), 0);
}

#[test]
fn a_node_that_missed_makings_joins_them_so_that_any_triple_can_go_on() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..5);
    stage.slots(9);
    stage.up = NodeSet::ALL;
    stage.slots(4);
    assert!(stage.ledger.tapes(FIRST).all(|tape| tape.makers() == NodeSet::ALL));
    stage.up = nodes([0, 5, 6]);
    stage.slots(6);
    assert_eq!((stage.refusals(), stage.ledger.backlog()), (vec![], 0));
}

/// Nodes 5 and 6 have just come back to a stock of 40 that was all made without them, and their joins are held.
fn just_back() -> Stage {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (40, 40));
    stage.up = nodes(0..5);
    stage = stage.open();
    stage.slots(1);
    stage.up = NodeSet::ALL;
    stage.hold = |job| matches!(job.task, Task::Join(_));
    stage.slots(2);
    stage
}

/// Runs take the newest tapes meanwhile, so the oldest items are all tapes, for which there would be no sheets.
#[test]
fn a_node_that_was_away_first_joins_what_will_be_used_first() {
    let mut stage = just_back();
    stage.slots(20);
    stage.hold = |_| false;
    stage.until(|ledger| ledger.stock().filter(|item| item.makings.len() > 1).count() >= 16);
    stage.up = nodes([0, 5, 6]);
    stage.slots(6);
    assert_eq!(stage.refusals(), []);
}

#[test]
fn more_is_joined_at_once_while_three_would_soon_run_out_but_not_after_a_join_has_failed() {
    let joins = |stage: &Stage| stage.ledger.jobs().filter(|work| matches!(work.job.task, Task::Join(_))).count();
    let mut stage = just_back();
    assert_eq!(joins(&stage), 8);
    stage.slots(20);
    assert!(joins(&stage) <= 2);
}

#[test]
fn a_small_stock_is_not_joined_in_haste() {
    let mut stage = Stage::opened();
    stage.up = nodes(0..5);
    stage.slots(9);
    stage.up = NodeSet::ALL;
    stage.hold = |job| matches!(job.task, Task::Join(_));
    stage.slots(2);
    assert_eq!(stage.ledger.jobs().filter(|work| matches!(work.job.task, Task::Join(_))).count(), 2);
}

#[test]
fn stock_that_three_have_not_joined_is_not_counted_and_their_refusal_says_why() {
    let mut stage = just_back();
    let joined_by = |nodes| stage.ledger.stock_joined_by(nodes).slots();
    assert_eq!((stage.ledger.usable_stock().slots(), joined_by(nodes([6]))), (0, 0));
    assert!(joined_by(nodes(0..5)) >= 39);
    stage.up = nodes([0, 5, 6]);
    stage.slots(6);
    assert_eq!(stage.refusals().last().map(|it| it.1), Some(qm_protocol::Refusal::Unprovable));
}

#[test]
fn a_tape_that_every_answering_node_has_committed_to_is_used_first() {
    let mut stage = Stage::new(|_| {});
    stage.up = nodes(0..5);
    stage = stage.open();
    stage.up = NodeSet::ALL;
    stage.hold = |job| matches!(job.task, Task::Join(_));
    stage.slots(1);
    let tape = next_job(&mut stage, is_run).attempt.unwrap().tape;
    assert_eq!(stage.ledger.stock_item(tape).unwrap().makers(), NodeSet::ALL);
}

#[test]
fn a_making_counts_only_after_its_permit_and_on_the_word_of_five() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_tape(&job.task);
    let work = next_job(&mut stage, is_tape);
    let (id, product) = (work.job.id, stage.product(&work));
    let done = |stage: &Stage, seat, product: &Product| stage.says(FIRST, node(seat), Says::Done(id, product.clone()));
    assert!(is_early(&stage, &done(&stage, 0, &product)));
    for seat in 0..7 {
        assert_eq!(stage.ledger.job(id).unwrap().permit, None);
        let ask = stage.says(FIRST, node(seat), Says::AskPermit(id, Digest::default()));
        accept(&mut stage, ask);
    }
    let roots = Roots::placeholder(Digest::default(), nodes(0..5));
    assert!(is_invalid(
        &stage,
        &done(&stage, 0, &Product::Stock { words: Digest::default(), roots, proof: Digest::default() })
    ));
    stage.block((0..4).map(|seat| done(&stage, seat, &product)).collect());
    let after_four = (stage.ledger.clone(), stage.now);
    stage.slots(2);
    assert!(stage.ledger.stock_item(id).is_none());
    (stage.ledger, stage.now) = after_four;
    stage.block(vec![done(&stage, 4, &product)]);
    stage.slots(2);
    assert!(stage.ledger.stock_item(id).is_some());
}

#[test]
fn only_a_tape_that_never_entered_the_stock_can_be_void_and_it_never_does() {
    let mut stage = Stage::opened();
    let spoilt = |stage: &Stage, id| stage.says(FIRST, node(0), Says::Failed(id, Failure::Spoilt(nodes([1]))));
    let used = next_job(&mut stage, is_run).attempt.unwrap().tape;
    let in_stock = stage.ledger.next_tapes()[0].id;
    assert!(is_obsolete(&stage, &spoilt(&stage, used)) && is_obsolete(&stage, &spoilt(&stage, in_stock)));

    // The first slot makes a second tape.
    stage.slots(1);
    stage.hold = |job| !is_run(&job.task);
    let jobs = [is_tape, |task: &Task| task.sheet_slot().is_some(), is_proof].map(|kind| next_job(&mut stage, kind));
    stage.block(jobs.iter().map(|work| spoilt(&stage, work.job.id)).collect());
    stage.until(|ledger| ledger.failed_jobs().count() == 3);
    let void = stage.ledger.failed_jobs().filter(|failed| failed.is_void()).map(|failed| failed.work.job.id);
    assert_eq!(Vec::from_iter(void), [jobs[0].job.id], "a sheet's or a proof's seeds would expose live pads");
    assert!(is_obsolete(&stage, &stage.says(FIRST, node(2), Says::Done(jobs[0].job.id, stage.product(&jobs[0])))));
}

#[test]
fn two_nodes_that_spoil_every_job_and_are_never_convicted_cannot_drain_the_stock() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (30, 30)).open();
    stage.spoilers = nodes([0, 4]);
    stage.slots(100);
    assert_eq!(stage.refusals(), []);
    assert!(stage.ledger.tapes(FIRST).count() >= 20 && stage.ledger.backlog() <= 2);
}

/// Crews of five would leave out an honest node too.
#[test]
fn one_node_that_spoils_makings_keeps_no_other_from_the_stock() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (30, 30)).open();
    stage.spoilers = nodes([6]);
    stage.slots(100);
    let joined_by = |nodes| stage.ledger.stock_joined_by(nodes).slots();
    for seat in 0..6 {
        assert!(2 * joined_by(nodes([seat])) >= joined_by(NodeSet::EMPTY), "{seat} has joined under half of the stock");
    }
}

#[test]
fn a_node_that_keeps_accusing_others_is_the_one_left_out() {
    let mut stage = Stage::opened();
    let mut spoilt = 0;
    while stage.ledger.next_seal() < Slot(60) {
        let victim = nodes([stage.blocks.len() % 6]);
        let own = stage.ledger.jobs().filter(|work| is_tape(&work.job.task) && work.job.crew.members.contains(node(6)));
        let accuse = |work: &OpenJob| stage.says(FIRST, node(6), Says::Failed(work.job.id, Failure::Spoilt(victim)));
        let accusations: Vec<_> = own.filter(|work| !work.has_reported(node(6))).map(accuse).collect();
        spoilt += accusations.len();
        if accusations.is_empty() {
            stage.step()
        } else {
            stage.block(accusations)
        };
    }
    assert_eq!(stage.refusals(), []);
    assert!(spoilt <= 30, "it spoilt {spoilt} makings");
}

#[test]
fn a_maker_cannot_fill_blocks_and_the_state_with_roots() {
    let mut stage = Stage::opened();
    stage.hold = |job| is_tape(&job.task);
    let making = next_job(&mut stage, is_tape).job.id;
    let ask = |node| stage.says(FIRST, node, Says::AskPermit(making, Digest::default()));
    stage.block(NodeSet::ALL.iter().map(ask).collect());
    for (each, passes) in [(2, true), (10_000, false)] {
        let seats = [(); NODES].map(|()| vec![Digest::default(); each]);
        let roots = borsh::from_slice(&encode(&(Digest::default(), seats))).unwrap();
        let product = Product::Stock { words: Digest::default(), roots, proof: Digest::default() };
        assert_eq!(stage.ledger.check(&stage.says(FIRST, node(0), Says::Done(making, product))).is_ok(), passes);
    }
}

#[test]
fn while_runs_are_behind_half_the_stock_is_spent_and_nothing_is_joined() {
    let mut stage = Stage::new(|it| it.terms.deadline_slots = 20).open();
    stage.up = nodes(0..5);
    stage.slots(2);
    stage.hold = |job| job.task == Task::Run(Slot(2));
    stage.slots(2);
    stage.up = NodeSet::ALL;
    let opened = jobs_of(&mut stage, 3);
    assert!(opened.iter().all(|job| !Task::commits_to_stock(job.id)), "{opened:?}");
    stage.slots(4);
    assert!((0..4).all(|ahead| stage.ledger.sheet_of(Slot(stage.ledger.next_seal().0 + ahead)).is_some()));

    stage.hold = |_| false;
    stage.slots(8);
    assert_eq!((stage.refusals(), stage.ledger.tapes(FIRST).count()), (vec![], 8));
    assert!(stage.ledger.tapes(FIRST).all(|tape| tape.makers() == NodeSet::ALL));
}

/// Such a sheet has no opening to spare for another join, and would hide all those after it.
#[test]
fn the_stock_is_soon_whole_again_though_the_joins_of_a_sheet_have_failed_twice() {
    let mut stage = Stage::new(|it| (it.terms.opening_stock_slots, it.terms.stock_slots) = (120, 120)).open();
    stage.up = nodes(0..6);
    stage.slots(3);
    stage.up = NodeSet::ALL;
    stage.hold = |job| matches!(job.task, Task::Join(_));
    stage.slots(3);
    let lacks_one = |it: &&qm_ledger::StockItem| it.sheet_of.is_some() && it.makers() != NodeSet::ALL;
    let sheet = stage.ledger.stock().filter(lacks_one).last().expect("one was made by six").id;
    stage.hold = |_| false;
    for opened in [2, 3] {
        stage.until(|ledger| ledger.stock_item(sheet).unwrap().openings == opened);
        let join = stage.ledger.jobs().find(|work| work.job.task == Task::Join(sheet)).expect("it has its permit");
        stage.propose(qm_ledger::Proposal::End(join.job.id)).unwrap();
    }
    stage.slots(60);
    let usable = stage.ledger.usable_stock().slots();
    assert!(usable > 100, "a minute later there are {usable} slots of stock for any three");
}
