//! How long a relay and a client take over each step of a slot. Links, and the encoding for them, are left out.
//!
//!     cargo run --release -p qm-client --example fan_out -- TRADERS CLIENTS
//!
//! With no clients, the relay is given a link for each trader, with nobody at the other end.
#![allow(clippy::unwrap_used, dead_code, unused_imports, reason = "it borrows the tests' rig")]

#[path = "../tests/client/rig/mod.rs"]
mod rig;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use qm_client::Config;
use qm_matching::Shape;
use qm_primitives::Time;
use qm_protocol::{Action, Core, Event, Mandate, Message, Peer, Position, ToClient, ToRelay};
use qm_relay::Relay;
use qm_sim::world::Weather;
use rig::{Rig, TRADERS};

const SLOTS: u32 = 4;

type Times = Arc<Mutex<BTreeMap<String, Duration>>>;

struct Timed<C>(&'static str, C, Times);

impl<C: Core> Core for Timed<C> {
    type Note = C::Note;

    fn handle(&mut self, now: Time, event: Event<C::Note>, out: &mut Vec<Action<C::Note>>) {
        let step = match &event {
            Event::Message(_, Message::ToClient(ToClient::Openings(it))) => format!("paths of {:?}", it.subject),
            Event::Message(_, Message::ToClient(ToClient::Nonces(..)) | Message::Release(..)) => "nonces".to_owned(),
            Event::Message(_, Message::ToClient(ToClient::Certificate(_))) => "certificates".to_owned(),
            Event::Message(_, Message::ToClient(ToClient::Receipts(..)) | Message::Receipt(_)) => "receipts".to_owned(),
            Event::Message(_, Message::ToRelay(ToRelay::Packets(_))) => "packets".to_owned(),
            Event::Message(_, Message::Vote(_)) => "votes".to_owned(),
            Event::Message(_, Message::Ledger(_)) => "blocks".to_owned(),
            Event::Tick => "fixed points".to_owned(),
            _ => "the rest".to_owned(),
        };
        let start = Instant::now();
        self.1.handle(now, event, out);
        *self.2.lock().unwrap().entry(format!("{}: {step}", self.0)).or_default() += start.elapsed();
    }

    fn wake_at(&self) -> Option<Time> {
        self.1.wake_at()
    }
}

fn main() {
    let number = |nth, otherwise| std::env::args().nth(nth).map_or(otherwise, |it| it.parse().unwrap());
    let (traders, clients, times): (u32, u32, _) = (number(1, 40_000), number(2, 4), Times::default());
    let mut rig = Rig::with(Shape::for_peak(traders, 1, 1, 8).unwrap(), traders, Weather::FAIR);
    let mut relay = Relay::new(rig.venue.clone(), Default::default());
    for (account, secrets) in rig.traders(TRADERS..if clients == 0 { traders } else { 0 }) {
        let key = secrets.identity.public();
        let peer = Peer::Guest(u64::MAX - rig.venue.matching.party(account) as u64);
        let carry = ToRelay::Carry(vec![(account, secrets.identity.signature(&rig.venue.id, &Mandate(key)))]);
        let said = [carry, ToRelay::Position(Position::default())].map(|it| Event::Message(peer, Message::ToRelay(it)));
        for event in [Event::Connected { peer, key }].into_iter().chain(said) {
            relay.handle(rig.world.now(), event, &mut Vec::new());
        }
    }
    rig.world.start(rig.relays[0], Timed("relay", relay, times.clone()));
    let mut machines = Vec::new();
    for nth in 0..clients {
        let (machine, bound) = (rig.machine(), |nth| (u64::from(traders) * u64::from(nth) / u64::from(clients)) as u32);
        let accounts = rig.traders(bound(nth).max(TRADERS)..bound(nth + 1));
        let client = rig.client(machine, accounts, Config::default(), None);
        match nth + 1 == clients {
            true => rig.world.start(machine, Timed("client", client, times.clone())),
            false => rig.world.start(machine, client),
        }
        machines.push(machine);
    }
    rig.run_to(0, -100);
    times.lock().unwrap().clear();
    rig.run_to(SLOTS.into(), -100);
    assert!(machines.iter().all(|&machine| rig.proved(machine).len() == SLOTS as usize));
    println!("ms in each slot, with {traders} traders and {clients} clients:");
    for (step, total) in times.lock().unwrap().iter() {
        println!("{:8.2}  {step}", 1000.0 * total.as_secs_f64() / f64::from(SLOTS));
    }
}
