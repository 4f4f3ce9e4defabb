//! A job's messages reach its worker in order, whichever way they go.

use std::sync::mpsc::{Receiver, Sender, channel};

use qm_mpc::{JobId, Want};
use qm_primitives::NodeId;
use qm_protocol::Shortcut;

use super::*;

const JOB: JobId = JobId(7);
const WORKER: WorkerId = WorkerId(1);

/// Holds a job's messages until the first note, and passes them to its worker from then on, as a node does.
struct Main {
    puppet: Puppet,
    held: Option<Vec<Note>>,
}

/// Says the round of each message that it gets.
struct Worker(Sender<u32>);

fn note(from: NodeId, message: qm_mpc::Message) -> Note {
    Note::Saw(Box::new(Event::Message(Peer::Node(from), Message::Work(Slot(0), message))))
}

impl Core for Main {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        match (event, &mut self.held) {
            (Event::Message(Peer::Node(from), Message::Work(_, it)), Some(held)) => held.push(note(from, it)),
            (Event::Message(Peer::Node(from), Message::Work(_, it)), None) => {
                out.push(Action::Tell(WORKER, note(from, it)));
            }
            (event, _) => self.puppet.handle(now, event, out),
        }
        if out.iter().any(|action| matches!(action, Action::Spawn(..))) {
            out.extend(self.held.take().into_iter().flatten().map(|note| Action::Tell(WORKER, note)));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

impl Core for Worker {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, _: &mut Vec<Action<Note>>) {
        if let Event::Note(Note::Saw(event)) = event
            && let Event::Message(_, Message::Work(_, qm_mpc::Message::Ask(_, round, _))) = *event
        {
            self.0.send(round).unwrap();
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn shortcut(&self) -> Option<Shortcut<Note>> {
        Some(Shortcut { job: JOB, note })
    }
}

struct Nodes {
    sender: Shell<Note>,
    receiver: Shell<Note>,
    to: Peer,
}

impl Nodes {
    async fn new() -> Self {
        let [a, b] = [1, 2].map(|it| Party { peer: Peer::Node(NodeId::new(it.into()).unwrap()), ..Party::new(it) });
        let puppet = Puppet(vec![Action::Know { peer: a.peer, endpoint: a.endpoint.clone(), dial: false }]);
        let mut receiver = Shell::start(Main { puppet, held: Some(Vec::new()) }, b.settings.clone()).unwrap();
        let mut sender = a.start(&[(&b, true)]);
        connected(&mut sender).await;
        connected(&mut receiver).await;
        Self { sender, receiver, to: b.peer }
    }

    async fn send(&self, rounds: std::ops::Range<u32>) {
        for round in rounds {
            let message = Message::Work(Slot(0), qm_mpc::Message::Ask(JOB, round, Want::Again));
            act(&self.sender, Action::Send(vec![self.to], message)).await;
        }
    }

    async fn spawn(&self) -> Receiver<u32> {
        let (said, rounds) = channel();
        act(&self.receiver, Action::Spawn(WORKER, Urgency::Now, Box::new(Worker(said)))).await;
        rounds
    }
}

fn take(rounds: &Receiver<u32>, count: usize) -> Vec<u32> {
    (0..count).map(|_| rounds.recv_timeout(Duration::from_secs(60)).unwrap()).collect()
}

#[tokio::test]
async fn a_worker_that_starts_in_the_midst_of_its_messages_gets_each_once_and_in_order() {
    for before in [0, 300, 3000] {
        let nodes = Nodes::new().await;
        nodes.send(0..before).await;
        let rounds = nodes.spawn().await;
        nodes.send(before..6000).await;
        assert!(take(&rounds, 6000).into_iter().eq(0..6000));
    }
}

#[tokio::test]
async fn a_worker_gets_its_messages_while_the_main_core_is_held_up_which_then_hears_of_their_sender() {
    let mut nodes = Nodes::new().await;
    let (rounds, (release, wait)) = (nodes.spawn().await, channel());
    // The report comes after the step that started the worker.
    act(&nodes.receiver, Action::Report(Note::Saw(Box::new(Event::Tick)))).await;
    assert!(matches!(next(&mut nodes.receiver).await, Event::Tick));
    nodes.receiver.notes().send(Note::Wait(wait)).await.unwrap();
    nodes.send(0..20).await;
    assert!(take(&rounds, 20).into_iter().eq(0..20));
    drop(release);
    assert_eq!(message(&mut nodes.receiver).await, Message::Heartbeat);

    act(&nodes.receiver, Action::Stop(WORKER)).await;
    assert_eq!(rounds.recv_timeout(Duration::from_secs(60)), Err(std::sync::mpsc::RecvTimeoutError::Disconnected));
}
