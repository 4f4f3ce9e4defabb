use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::{Stage, node, nodes};
use qm_ledger::{Followed, Follower, Ledger};
use qm_primitives::Time;
use qm_protocol::{Abridged, Body, Transaction};
use qm_protocol::{Action, Block, FinalBlock, LedgerMessage, Message, Peer, ValidatorId};

fn validator(id: u8) -> Peer {
    Peer::Validator(ValidatorId(id))
}

fn follower(stage: &Stage, out: &mut Vec<Action<()>>) -> Follower {
    let mut follower = Follower::of_validators(Arc::clone(&stage.venue), 0);
    (0..4).for_each(|id| follower.connected(stage.now, validator(id), out));
    follower
}

fn give(follower: &mut Follower, now: Time, block: &FinalBlock, out: &mut Vec<Action<()>>) -> Vec<Followed> {
    follower.receive(now, validator(0), LedgerMessage::Block(block.clone()));
    std::iter::repeat_with(|| follower.advance(now, out)).take_while(|it| !it.is_empty()).flatten().collect()
}

fn sent(out: &mut Vec<Action<()>>) -> Vec<(Vec<Peer>, LedgerMessage)> {
    out.drain(..)
        .filter_map(|it| if let Action::Send(to, Message::Ledger(it)) = it { Some((to, it)) } else { None })
        .collect()
}

#[test]
fn a_ledger_restored_from_any_checkpoint_goes_on_exactly_as_the_original() {
    let mut stage = Stage::opened();
    stage.slots(25);
    (stage.up, stage.spoilers) = (nodes(0..4), nodes([0]));
    stage.slots(10);
    stage.up = nodes(0..7);
    stage.slots(30);
    assert_eq!(stage.snapshots.len(), 2);
    for snapshot in &stage.snapshots {
        let mut ledger = Ledger::restore(Arc::clone(&stage.venue), snapshot).unwrap();
        for block in &stage.blocks[ledger.height() as usize..] {
            assert_eq!(ledger.apply(&block.block).header, block.certificate.header);
        }
    }
}

#[test]
fn an_abridged_block_is_applied_only_with_its_own_bodies_and_is_otherwise_asked_for_whole() {
    let (mut stage, mut out) = (Stage::opened(), Vec::new());
    stage.slots(2);
    let (mut follower, mut abridged) = (follower(&stage, &mut out), 0);
    for block in &stage.blocks {
        let Some(short) = Abridged::of(block) else {
            give(&mut follower, stage.now, block, &mut out);
            continue;
        };
        let body = block.block.transactions.iter().find_map(|transaction| match transaction {
            Transaction::Seal(seal) => Some(Body::Table(seal.packets.clone())),
            Transaction::Result(result) => Some(Body::Outcomes(result.outcomes.clone())),
            _ => None,
        });
        let wrong =
            [Body::Table(qm_protocol::PacketTable::new(Default::default()).into()), Body::Outcomes(Vec::new().into())];
        out.clear();
        for held in wrong.map(Some).into_iter().chain([None]) {
            follower.receive_abridged(stage.now, validator(1), short.clone(), |_| held.clone(), &mut out);
            assert_eq!(sent(&mut out), [(vec![validator(1)], LedgerMessage::Follow(block.certificate.header.height))]);
        }
        follower.receive_abridged(stage.now, validator(1), short, |_| body.clone(), &mut out);
        assert!(!follower.advance(stage.now, &mut out).is_empty() && out.is_empty());
        abridged += 1;
    }
    assert!(abridged >= 3 && follower.ledger().head() == stage.ledger.head());
}

/// Each copy would be given the whole body, and all would be hashed: gigabytes, for a short message.
#[test]
fn an_abridged_block_that_repeats_its_seal_or_its_result_is_not_filled_in() {
    let mut stage = Stage::opened();
    stage.slots(2);
    let mut bodies = 0;
    for block in &stage.blocks {
        for (at, transaction) in block.block.transactions.iter().enumerate() {
            let body = match transaction {
                Transaction::Seal(seal) => Body::Table(seal.packets.clone()),
                Transaction::Result(result) => Body::Outcomes(result.outcomes.clone()),
                _ => continue,
            };
            let mut stuffed = Abridged::of(block).unwrap();
            let transactions = &mut Arc::make_mut(&mut stuffed.0.block).transactions;
            transactions.push(transactions[at].clone());
            assert!(stuffed.restore(|_| Some(body.clone())).is_none());
            bodies += 1;
        }
    }
    assert!(bodies >= 3);
}

#[test]
fn blocks_are_applied_once_each_in_order_however_they_come() {
    let (stage, mut out) = (Stage::opened(), Vec::new());
    let mut follower = follower(&stage, &mut out);
    let followed = [2, 0, 0, 3, 1].map(|at| give(&mut follower, stage.now, &stage.blocks[at], &mut out).len());
    assert_eq!(followed, [0, 1, 0, 0, 3]);
}

#[test]
fn only_what_a_quorum_certified_is_taken() {
    let (mut stage, mut out) = (Stage::opened(), Vec::new());
    stage.slots(31);
    let mut follower = follower(&stage, &mut out);
    let changes: [fn(&mut FinalBlock); 4] = [
        |it| it.certificate.signatures.truncate(2),
        |it| it.certificate.signatures[2] = it.certificate.signatures[1],
        |it| it.certificate.header.time = Time(0),
        |it| it.block = Arc::new(Block { time: it.block.time, transactions: Vec::new() }),
    ];
    for change in changes {
        let mut block = stage.blocks[0].clone();
        change(&mut block);
        assert!(give(&mut follower, stage.now, &block, &mut out).is_empty());
    }
    let mut snapshot = stage.snapshots[0].clone();
    snapshot.state.main[0] ^= 1;
    assert!(follower.receive(stage.now, validator(0), LedgerMessage::Snapshot(Arc::new(snapshot))).is_none());
    assert_eq!(follower.ledger().height(), 0);

    follower.receive(stage.now, validator(0), LedgerMessage::Snapshot(Arc::new(stage.snapshots[0].clone())));
    let next = &stage.blocks[stage.snapshots[0].certificate.header.height as usize];
    assert_eq!(give(&mut follower, stage.now, next, &mut out).len(), 1);
}

/// A relay that jumps forgets every slot that it kept for its clients, and an auditor leaves a gap in its record.
#[test]
fn one_source_cannot_make_a_follower_that_is_up_to_date_jump() {
    let (mut stage, mut out) = (Stage::opened(), Vec::new());
    stage.slots(31);
    let (mut follower, snapshot) = (follower(&stage, &mut out), Arc::new(stage.snapshots[0].clone()));
    let (height, now) = (snapshot.certificate.header.height as usize, snapshot.certificate.header.time);
    stage.blocks[..height - 1].iter().for_each(|block| drop(give(&mut follower, now, block, &mut out)));
    let mut jumps = |now| follower.receive(now, validator(3), LedgerMessage::Snapshot(snapshot.clone())).is_some();
    assert!(!jumps(now));
    assert!(jumps(now + Duration::from_secs(1)), "the block may be gone");
}

#[test]
fn sources_that_are_silent_or_only_repeat_old_blocks_are_replaced() {
    let (stage, mut out) = (Stage::opened(), Vec::new());
    let mut follower = follower(&stage, &mut out);
    let asked = |out: &mut _| sent(out).into_iter().flat_map(|(to, _)| to).collect::<Vec<_>>();
    assert_eq!(asked(&mut out), [validator(0), validator(1)]);
    for tenths in 0..=5 {
        let now = stage.now + Duration::from_millis(100) * tenths;
        give(&mut follower, now, &stage.blocks[0], &mut out);
        follower.tick(now, &mut out);
        assert!(follower.wake_at() > Some(now));
    }
    assert_eq!(asked(&mut out), [validator(2), validator(3)]);
}

/// It has missed a block, and its requests for that are lost. A source that only runs ahead cannot keep it asking so often.
#[test]
fn a_follower_that_its_sources_have_left_behind_soon_asks_a_second_time() {
    let (mut stage, mut out) = (Stage::opened(), Vec::new());
    stage.slots(4);
    let mut follower = follower(&stage, &mut out);
    give(&mut follower, stage.now, &stage.blocks[0], &mut out);
    out.clear();
    let asks = |&tenths: &u32| {
        let now = stage.now + Duration::from_millis(100) * tenths;
        give(&mut follower, now, &stage.blocks[70], &mut out);
        follower.tick(now, &mut out);
        sent(&mut out).iter().any(|(_, it)| *it == LedgerMessage::Follow(2))
    };
    assert_eq!(Vec::from_iter((1..=60).filter(asks)), [5, 10, 20, 40, 60]);
}

#[test]
fn a_transaction_is_sent_again_until_it_is_applied() {
    let (mut stage, mut out) = (Stage::new(|_| {}), Vec::new());
    let mut follower = follower(&stage, &mut out);
    let away = stage.away(node(0), 0);
    let id = follower.submit(stage.now, away.clone(), &mut out);
    out.clear();
    follower.receive(stage.now, validator(0), LedgerMessage::Rejected(id, "a lie".into()));
    follower.tick(follower.wake_at().unwrap(), &mut out);
    assert_eq!(sent(&mut out), [((0..4).map(validator).collect(), LedgerMessage::Submit(away.clone()))]);
    stage.block(vec![away]);
    let followed = give(&mut follower, stage.now, &stage.blocks[0], &mut out);
    assert!(matches!(followed[..], [Followed::Block(_), Followed::Ended(ended, None)] if ended == id));
    assert!(!follower.is_pending(&id));
}

#[test]
fn a_follower_that_keeps_history_jumps_only_when_nobody_supplies_the_blocks_and_then_least_far() {
    let (mut stage, mut out) = (Stage::opened(), Vec::<Action<()>>::new());
    stage.slots(65);
    let start = || {
        let mut follower = Follower::of_validators(Arc::clone(&stage.venue), 0).keeping_history(1);
        (0..4).for_each(|id| follower.connected(stage.now, validator(id), &mut Vec::<Action<()>>::new()));
        follower
    };
    let offer = |follower: &mut Follower, from, nth: usize, out: &mut Vec<Action<()>>| {
        follower.receive(stage.now, validator(from), LedgerMessage::Snapshot(Arc::new(stage.snapshots[nth].clone())));
        follower.tick(stage.now, out);
        follower.ledger().height()
    };
    let [early, late] = [0, 1].map(|nth| stage.snapshots[nth].certificate.header.height);

    let mut follower = start();
    assert_eq!(offer(&mut follower, 0, 1, &mut out), 0);
    assert!(sent(&mut out).contains(&(vec![validator(2)], LedgerMessage::Follow(1))));
    assert_eq!([(1, 0), (2, 1), (3, 1)].map(|(from, nth)| offer(&mut follower, from, nth, &mut out)), [0, 0, early]);

    let mut follower = start();
    offer(&mut follower, 1, 1, &mut out);
    let after = |seconds| stage.now + Duration::from_secs(seconds);
    give(&mut follower, after(2), &stage.blocks[0], &mut out);
    let heights = [4, 5].map(|seconds| (follower.tick(after(seconds), &mut out), follower.ledger().height()).1);
    assert_eq!(heights, [1, late]);
}

#[test]
fn sources_that_were_replaced_are_told_to_stop_once_blocks_come_again() {
    let (stage, mut out) = (Stage::opened(), Vec::new());
    let mut follower = follower(&stage, &mut out);
    let later = follower.wake_at().unwrap();
    follower.tick(later, &mut out);
    out.clear();
    stage.blocks[..2].iter().for_each(|block| drop(give(&mut follower, later, block, &mut out)));
    assert_eq!(sent(&mut out), [0, 1].map(|id| (vec![validator(id)], LedgerMessage::Follow(u64::MAX))));
}

#[test]
fn one_that_starts_late_is_not_held_to_the_old_checkpoint_of_the_first_to_answer() {
    let (mut stage, mut out) = (Stage::opened(), Vec::new());
    stage.slots(65);
    let mut follower = Follower::of_validators(Arc::clone(&stage.venue), 0).starting_late(1);
    for (id, snapshot) in (0..).zip(&stage.snapshots) {
        follower.connected(stage.now, validator(id), &mut out);
        assert!(sent(&mut out).contains(&(vec![validator(id)], LedgerMessage::Follow(0))));
        follower.receive(stage.now, validator(id), LedgerMessage::Snapshot(Arc::new(snapshot.clone())));
        let height = snapshot.certificate.header.height;
        give(&mut follower, stage.now, &stage.blocks[height as usize], &mut out);
        assert_eq!(follower.ledger().height(), height + 1);
    }
}
