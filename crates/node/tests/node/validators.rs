//! Real validators for the bench's node to call. They have fetched the stage's blocks, and make none.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_primitives::Time;
use qm_protocol::{Action, Core, Disk, Event, LedgerMessage, MemoryDisk, Message, Peer, ValidatorId};
use qm_validator::{Config, Note, Validator};

use crate::bench::{Bench, seat};

struct Running {
    core: Validator,
    archive: Option<Box<dyn Core<Note = Note>>>,
}

impl Running {
    fn start(stage: &Stage, id: u8, disk: MemoryDisk) -> Self {
        let (key, config) = (
            stage.keyring.validator(id.into()).identity,
            Config { keep_slots: 0, no_archive: true, ..Config::default() },
        );
        let core = Validator::new(stage.venue.clone(), key, Arc::new(disk), config).unwrap();
        let mut running = Self { core, archive: None };
        running.give(stage.now, Event::Start);
        running
    }

    /// Gives what it then sends to the node.
    fn give(&mut self, now: Time, event: Event<Note>) -> Vec<Message> {
        let (mut events, mut sent) = (VecDeque::from([event]), Vec::new());
        while let Some(event) = events.pop_front() {
            let (mut actions, mut reports) = (Vec::new(), Vec::new());
            self.core.handle(now, event, &mut actions);
            for action in actions {
                match action {
                    Action::Send(to, message) if to.contains(&Peer::Node(seat())) => sent.push(message),
                    Action::Spawn(_, _, worker) => self.archive = self.archive.take().or(Some(worker)),
                    Action::Tell(_, note) => {
                        self.archive.as_mut().unwrap().handle(now, Event::Note(note), &mut reports)
                    }
                    Action::Halt(reason) => panic!("{reason}"),
                    _ => {}
                }
            }
            let note = |action| if let Action::Report(note) = action { Some(Event::Note(note)) } else { None };
            events.extend(reports.into_iter().filter_map(note));
        }
        sent
    }

    fn fetch(&mut self, now: Time, from: u8, message: LedgerMessage) {
        self.give(now, Event::Message(Peer::Validator(ValidatorId(from)), Message::Ledger(message)));
    }
}

/// The disk of a validator that has executed every block, and keeps as few as it can.
pub fn pruned_disk(stage: &Stage) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let mut validator = Running::start(stage, 1, disk.clone());
    stage.blocks.iter().for_each(|block| validator.fetch(stage.now, 0, LedgerMessage::Block(block.clone())));
    validator.give(stage.now + Duration::from_secs(1), Event::Tick);
    assert!(disk.list("snapshot").unwrap().len() <= 3);
    disk
}

/// The disk of one that started with none, from the latest checkpoint but one.
pub fn new_disk(stage: &Stage) -> MemoryDisk {
    let (disk, snapshot) = (MemoryDisk::default(), &stage.snapshots[stage.snapshots.len() - 2]);
    let mut validator = Running::start(stage, 1, disk.clone());
    [0, 2]
        .into_iter()
        .for_each(|from| validator.fetch(stage.now, from, LedgerMessage::Snapshot(snapshot.clone().into())));
    let later = &stage.blocks[snapshot.certificate.header.height as usize..];
    later.iter().for_each(|block| validator.fetch(stage.now, 0, LedgerMessage::Block(block.clone())));
    validator.give(stage.now + Duration::from_secs(1), Event::Tick);
    disk
}

/// Starts this validator on a copy of the disk, and links the node to it for long enough to hear its answers.
pub fn call(bench: &mut Bench, id: u8, disk: &MemoryDisk) {
    let (mut validator, peer) = (Running::start(&bench.stage, id, disk.copy()), Peer::Validator(ValidatorId(id)));
    assert!(validator.core.ledger().height() >= bench.stage.snapshots.last().unwrap().certificate.header.height);
    let (node, key) = (Peer::Node(seat()), bench.stage.keyring.node(seat().index()).identity.public());
    let (mut read, mut events) = (bench.sent.len(), vec![Event::Connected { peer: node, key }]);
    bench.give(Event::Connected { peer, key: bench.stage.venue.genesis.validators[usize::from(id)].key });
    for millis in 0..200 {
        let sent = bench.sent[read..].iter().filter(|(to, _)| to.contains(&peer));
        events.extend(sent.map(|(_, message)| Event::Message(node, message.clone())).chain([Event::Tick]));
        read = bench.sent.len();
        for event in events.drain(..) {
            for message in validator.give(bench.stage.now + Duration::from_millis(millis), event) {
                bench.give(Event::Message(peer, message));
            }
        }
    }
    bench.give(Event::Disconnected(peer));
}
