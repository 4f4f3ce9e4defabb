//! Which proofs a node deletes, and what it does when servers have no room for the rest.

use std::time::Duration;

use qm_ledger::UnauditedState;
use qm_ledger::testing::Stage;
use qm_market::Slot;
use qm_mpc::{JobId, hash_words};
use qm_node::Note;
use qm_primitives::{NODES, NodeSet, Time, Word, Words, encode};
use qm_protocol::*;

use crate::bench::{Bench, seat};
use crate::packets::{forward, tagged};

fn file_proof(disk: &MemoryDisk, slot: u64, proof: &[u8]) {
    disk.write(&format!("proof-{slot:012}-{}", proof_digest(proof)), proof).unwrap();
}

fn proofs(bench: &Bench) -> usize {
    bench.disk.list("proof-").unwrap().len()
}

fn tell(bench: &mut Bench, holdings: &[&Holdings], room: Room) {
    let holdings = holdings.iter().copied().cloned().collect();
    bench.give(Event::Note(Note::Archived(Archived { holdings, room, is_filling_up: false })));
}

fn validators(count: u8) -> Vec<Peer> {
    (0..count).map(|id| Peer::Validator(ValidatorId(id))).collect()
}

#[test]
fn old_proofs_are_deleted_only_once_every_archive_has_them_or_one_does_and_room_is_tight() {
    let (stage, disk) = (Stage::opened(), MemoryDisk::default());
    let kept = 3600 + 2 * stage.venue.genesis.terms.working_slots() as usize;
    (0..kept as u64 + 100).for_each(|slot| file_proof(&disk, slot, slot.to_string().as_bytes()));
    let mut bench = Bench::on(stage, disk);
    bench.stage.senders = 0;
    let through = |height| Holdings { proofs: [Watermark { height, time: Time(0) }; NODES], ..Holdings::default() };
    let (behind, whole) = (through(1), through(1 << 20));
    let holed = Holdings { holes: vec![Hole { heights: 1..2, slots: Slot(0)..Slot(30) }], ..whole.clone() };
    for (holdings, room, overdue) in [
        (&[][..], Room::Ample, 100),
        (&[&behind], Room::Tight, 100),
        (&[&behind, &whole], Room::Ample, 100),
        (&[&holed, &whole], Room::Ample, 30),
        (&[&behind, &whole], Room::Tight, 0),
    ] {
        tell(&mut bench, holdings, room);
        bench.run(2000);
        assert_eq!(proofs(&bench), kept + overdue, "with {room:?} room, and {holdings:?}");
    }
}

#[test]
fn no_packet_is_taken_while_more_nodes_or_validators_than_can_be_corrupt_have_no_room() {
    let others = |count| Vec::from_iter((NodeSet::ALL - seat().into()).iter().take(count).map(Peer::Node));
    for (own, short, is_refusing) in [
        (Room::Ample, [others(2), validators(1)].concat(), false),
        (Room::Short, others(1), false),
        (Room::Short, others(2), true),
        (Room::Ample, others(3), true),
        (Room::Ample, validators(2), true),
    ] {
        let mut bench = Bench::idle();
        bench.run(1000);
        tell(&mut bench, &[], own);
        short.iter().for_each(|&peer| bench.give(Event::Message(peer, Message::NoRoom)));
        let mut takes_a_packet = |slot| {
            bench.run_to(bench.close(slot) - Duration::from_millis(300));
            assert_eq!(bench.stage.ledger.has_said_no_room(seat(), Slot(slot)), is_refusing && slot == 3);
            let packet = tagged(&bench, slot, 0, [1, 2, 3]);
            forward(&mut bench, slot, vec![packet]);
            bench.run(1000);
            bench.receipt(Slot(slot)).unwrap().table.packets().count() == 1
        };
        assert_eq!([takes_a_packet(3), takes_a_packet(20)], [!is_refusing, true], "{own:?}, {short:?}");
        bench.assert_clean_record();
    }
}

#[test]
fn the_proofs_of_refused_slots_sheets_do_not_pile_up_while_there_is_no_room() {
    let (mut stage, disk) = (Stage::opened(), MemoryDisk::default());
    stage.senders = 0;
    let sheets = stage.ledger.stock().filter(|item| item.sheet_of.is_some_and(|slot| (2..5).contains(&slot.0)));
    sheets.for_each(|sheet| file_proof(&disk, 0, &encode(&sheet.id)));
    file_proof(&disk, 0, b"of a result");
    let mut bench = Bench::on(stage, disk);
    bench.run(500);
    assert_eq!(proofs(&bench), 4);
    validators(2).into_iter().for_each(|peer| bench.give(Event::Message(peer, Message::NoRoom)));
    bench.run_to(bench.close(7));
    assert_eq!(proofs(&bench), 1);
}

/// Two corrupt nodes could say the same, and so stop the venue.
#[test]
#[should_panic(expected = "their disks go on filling")]
fn no_packet_is_taken_while_two_nodes_have_no_room() {
    let mut bench = Bench::idle();
    bench.run(1000);
    tell(&mut bench, &[], Room::Short);
    let other = (NodeSet::ALL - seat().into()).iter().next().unwrap();
    bench.give(Event::Message(Peer::Node(other), Message::NoRoom));
    bench.run_to(bench.close(3) - Duration::from_millis(300));
    let packet = tagged(&bench, 3, 0, [1, 2, 3]);
    forward(&mut bench, 3, vec![packet]);
    bench.run(1000);
    assert_eq!(bench.receipt(Slot(3)).unwrap().table.packets().count(), 0, "their disks go on filling");
}

fn state_under(tape: JobId) -> Words {
    Vec::from_iter(tape.0.to_le_bytes().map(|byte| Word::new(byte.into()))).into()
}

/// The auditor has never run. The node has missed every result, so its disk is as good as new.
fn with_overdue_states() -> (Bench, Vec<UnauditedState>) {
    let mut stage = Stage::new(|it| it.terms.backlog_slots = 5);
    stage.state = |tape| hash_words(&state_under(tape));
    let mut stage = stage.open();
    stage.slots(12);
    stage.senders = 0;
    stage.slots(8);
    let overdue = stage.ledger.overdue_states();
    assert!(overdue.len() >= 10);
    let mut bench = Bench::on(stage, MemoryDisk::default());
    bench.give(Event::Connected { peer: ARCHIVE, key: bench.stage.keyring.trader(0).identity.public() });
    (bench, overdue)
}

const ARCHIVE: Peer = Peer::Archive(ArchiveId(0));

/// Runs for a while, in which only an archive supplies anything. Gives how many of these states the disk then has.
fn held_after_supply(bench: &mut Bench, states: &[UnauditedState]) -> usize {
    let (_, current) = bench.stage.ledger.hidden_state().tape.unwrap();
    let tapes = Vec::from_iter(states.iter().map(|state| state.tape).chain([current]));
    for _ in 0..600 {
        bench.step();
        for (to, message) in std::mem::take(&mut bench.sent) {
            if let (&[ARCHIVE], Message::Fetch(digest)) = (&to[..], &message) {
                let state = tapes.iter().map(|&tape| state_under(tape)).find(|state| hash_words(state) == *digest);
                bench.give(Event::Message(ARCHIVE, Message::Fetched(*digest, state.map(|it| encode(&it).into()))));
            }
        }
    }
    let files = bench.disk.list("state-").unwrap();
    states.iter().filter(|state| files.iter().any(|file| file.ends_with(&state.digest.to_string()))).count()
}

#[test]
fn a_node_has_every_overdue_state_that_two_archives_do_not_and_fetches_them_again_when_one_is_lost() {
    let (mut bench, states) = with_overdue_states();
    let before = |nth: usize| Holdings { states_before: states[nth].parent_of, ..Holdings::default() };
    let (lost, some, most) = (Holdings::default(), before(3), before(7));
    for (holdings, room, dropped) in [
        (&[][..], Room::Ample, 0),
        (&[&most], Room::Short, 0),
        (&[&most, &some], Room::Ample, 3),
        (&[&most, &lost, &most], Room::Ample, 7),
        (&[&most, &lost], Room::Ample, 0),
    ] {
        tell(&mut bench, holdings, room);
        assert_eq!(held_after_supply(&mut bench, &states), states.len() - dropped, "with {holdings:?}");
    }
}
