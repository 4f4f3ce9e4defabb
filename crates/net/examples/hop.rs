//! Times a small message from worker to worker and back, through two shells on loopback: with the link idle, and with
//! tapes going the same way on the same connection or on a second one.
//!
//! `cargo run --release -p qm-net --example hop`

use std::sync::Arc;
use std::time::Duration;

use qm_market::Slot;
use qm_net::{Settings, Shell};
use qm_primitives::{Digest, SigningKey, Time};
use qm_protocol::{Action, Core, Endpoint, Event, Message, Peer, RelayId, Urgency, WorkerId};

const OTHER: Peer = Peer::Relay(RelayId(0));
const WORKER: WorkerId = WorkerId(0);
const TRIPS: usize = 2000;
const PAUSE: Duration = Duration::from_micros(500);
/// 80 MB/s, in the bursts in which tapes are made.
const BURST_BYTES: usize = 8 << 20;
const BURST_EVERY: Duration = Duration::from_millis(100);

enum Note {
    Go,
    Ping,
    Done(Vec<Duration>),
}

struct Main {
    know: Option<Action<Note>>,
    leads: bool,
    loaded: bool,
}

/// The leader sends and times, and the other end echoes.
#[derive(Default)]
struct Pinger {
    leads: bool,
    sent: Time,
    next: Option<Time>,
    trips: Vec<Duration>,
}

struct Loader(Time);

impl Core for Main {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        match event {
            Event::Start => {
                out.push(Action::Spawn(
                    WORKER,
                    Urgency::Now,
                    Box::new(Pinger { leads: self.leads, ..Pinger::default() }),
                ));
                out.extend(self.know.take());
            }
            Event::Connected { .. } if self.leads => {
                out.push(Action::Tell(WORKER, Note::Go));
                out.extend(self.loaded.then(|| Action::Spawn(WorkerId(1), Urgency::Background, Box::new(Loader(now)))));
            }
            Event::Message(_, Message::Fetch(_)) => out.push(Action::Tell(WORKER, Note::Ping)),
            Event::Note(done) => out.push(Action::Report(done)),
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

impl Core for Pinger {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        match event {
            Event::Note(Note::Go) => self.next = Some(now + BURST_EVERY),
            Event::Note(_) if self.leads => {
                self.trips.push(now.since(self.sent));
                self.next = (self.trips.len() < TRIPS).then(|| now + PAUSE);
                out.extend(self.next.is_none().then(|| Action::Report(Note::Done(self.trips.clone()))));
            }
            Event::Note(_) | Event::Tick => {
                (self.sent, self.next) = (now, None);
                out.push(Action::Send(vec![OTHER], Message::Fetch(Digest::default())));
            }
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.next
    }
}

impl Core for Loader {
    type Note = Note;

    fn handle(&mut self, now: Time, _: Event<Note>, out: &mut Vec<Action<Note>>) {
        self.0 = now + BURST_EVERY;
        out.push(Action::Send(vec![OTHER], Message::Proof(Slot(0), Arc::new(vec![0; BURST_BYTES]))));
    }

    fn wake_at(&self) -> Option<Time> {
        Some(self.0)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    for (name, loaded, two_lanes) in [("idle", false, true), ("one lane", true, false), ("two lanes", true, true)] {
        let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        let [leader, echo] =
            [1, 2].map(|seed| Settings::taking_everything(SigningKey::from_seed(&[seed; 32]), Digest::default()));
        let core = |other: &Settings, leads| {
            let endpoint = Endpoint { key: other.identity.public(), address: address.clone() };
            Main { know: Some(Action::Know { peer: OTHER, endpoint, dial: leads }), leads, loaded }
        };
        let _echo = Shell::start(core(&leader, false), echo.clone().listen(&address))?;
        let leader = if two_lanes { leader.listen("127.0.0.1:0") } else { leader };
        if let Note::Done(mut trips) = Shell::start(core(&echo, true), leader)?.report().await? {
            trips.sort();
            let [median, p99, most] = [TRIPS / 2, TRIPS * 99 / 100, TRIPS - 1].map(|rank| trips[rank]);
            println!("{name:>9}: round trip median {median:?}, slowest 1% {p99:?}, slowest {most:?}");
        }
    }
    Ok(())
}
