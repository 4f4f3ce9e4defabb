//! A busy custodian, for tests: `deposits FOLDER COUNT` sends so many small deposits, as fast as the ledger takes them.

#![allow(clippy::unwrap_used, reason = "it is for tests")]

use std::sync::Arc;

use qm_ledger::Follower;
use qm_market::Holding;
use qm_net::{Settings, Shell};
use qm_primitives::{SigningKey, Time};
use qm_protocol::Recipient;
use qm_protocol::*;

struct Clerk {
    follower: Follower,
    key: SigningKey,
    count: u64,
    /// The next number to sign, and the one to stop at.
    numbers: Option<(u64, u64)>,
}

impl Core for Clerk {
    type Note = ();

    fn handle(&mut self, now: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        let (venue, follower) = (Arc::clone(self.follower.ledger().venue()), &mut self.follower);
        match event {
            Event::Start => out.extend((0..).zip(&venue.genesis.validators).map(|(id, it)| Action::Know {
                peer: Peer::Validator(ValidatorId(id)),
                endpoint: it.clone(),
                dial: true,
            })),
            Event::Tick => _ = follower.tick(now, out),
            Event::Connected { peer, .. } => follower.connected(now, peer, out),
            Event::Disconnected(peer) => follower.disconnected(now, peer, out),
            Event::Message(peer, Message::Ledger(message)) => _ = follower.receive(now, peer, message),
            _ => {}
        }
        while !follower.advance(now, out).is_empty() {}
        if follower.is_caught_up(now) {
            let applied = follower.ledger().next_instruction();
            let accounts = Vec::from_iter(follower.ledger().accounts().map(|(account, _)| account));
            let holdings = Vec::from_iter(Holding::all(venue.genesis.limits.assets));
            let (next, end) = self.numbers.get_or_insert((applied, applied + self.count));
            while *next < (*end).min(applied + 8) {
                let nth = *next as usize;
                let (account, holding) =
                    (accounts[nth % accounts.len()], holdings[nth / accounts.len() % holdings.len()]);
                let command = Command::Deposit(Deposit { account, holding, amount: 1, name: *next });
                let instruction = self.key.sign(&venue.id, Instruction::new(*next, command));
                follower.submit(now, Transaction::Instruction { instruction, consents: Vec::new() }, out);
                *next += 1;
            }
            out.extend((applied >= *end).then_some(Action::Report(())));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.follower.wake_at()
    }
}

fn main() {
    let [_, folder, count] = Vec::from_iter(std::env::args()).try_into().unwrap();
    let read = |name| std::fs::read_to_string(format!("{folder}/{name}")).unwrap();
    let venue = Arc::new(Venue::new(Genesis::from_json(&read("genesis.json")).unwrap()).unwrap());
    let seed: [u8; 32] = hex::decode(read("key").trim()).unwrap().try_into().unwrap();
    let follower = Follower::of_validators(venue.clone(), 0).skipping_history();
    let clerk =
        Clerk { follower, key: Secrets::from_seed(&seed).identity, count: count.parse().unwrap(), numbers: None };
    let mut shell =
        Shell::start(clerk, Settings::new(SigningKey::from_seed(&rand::random()), &venue, Recipient::Reader)).unwrap();
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(shell.report()).unwrap();
}
