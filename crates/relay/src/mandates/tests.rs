//! A relay whose worker is held, so that mandates pile up.

use std::collections::VecDeque;

use qm_ledger::testing::Stage;
use qm_market::TraderId;
use qm_primitives::VerifyingKey;
use qm_protocol::{Message, Peer, ToRelay};

use super::*;
use crate::Config;

struct Bench {
    relay: Relay,
    /// Each trader's, for the key that every link has.
    mandates: Vec<(Account, Signature)>,
    with_worker: VecDeque<Mandates>,
}

const LINK_KEY: VerifyingKey = VerifyingKey([1; 32]);

impl Bench {
    fn new() -> Self {
        let Stage { venue, keyring, .. } = Stage::new(|_| {});
        let sign = |id: u32| keyring.trader(id as usize).identity.signature(&venue.id, &Mandate(LINK_KEY));
        let mandates = (0..6).map(|id| (Account::Trader(TraderId(id)), sign(id))).collect();
        Self { relay: Relay::new(venue, Config::default()), mandates, with_worker: VecDeque::new() }
    }

    fn give(&mut self, event: Event<Note>) {
        let mut out = Vec::new();
        self.relay.handle(Time(0), event, &mut out);
        for action in out {
            if let Action::Tell(CHECKER, Note::Internal(mandates)) = action {
                self.with_worker.push_back(mandates);
            }
        }
    }

    fn call(&mut self, link: u64, traders: &[usize]) {
        self.give(Event::Connected { peer: Peer::Guest(link), key: LINK_KEY });
        let carry = ToRelay::Carry(traders.iter().map(|&trader| self.mandates[trader]).collect());
        self.give(Event::Message(Peer::Guest(link), Message::ToRelay(carry)));
    }

    fn check_one_batch(&mut self) {
        let (batch, mut out) = (self.with_worker.pop_front().expect("the worker is idle"), Vec::new());
        Checker(self.relay.venue.clone()).handle(Time(0), Event::Note(Note::Internal(batch)), &mut out);
        let Some(Action::Report(answer)) = out.pop() else { panic!("the worker has not answered") };
        self.give(Event::Note(answer));
    }

    fn carries(&self, link: u64, traders: &[usize]) -> bool {
        traders.iter().all(|&trader| self.relay.guests.carries(link, self.mandates[trader].0))
    }
}

#[test]
fn accounts_that_keep_calling_with_their_own_mandates_fill_no_queue_and_hold_nobody_up() {
    for (repeated, hangs_up) in [([0; 8], true), ([0, 1, 0, 1, 0, 1, 0, 1], true), ([0, 1, 0, 1, 0, 1, 0, 1], false)] {
        let mut bench = Bench::new();
        for link in 0..1000 {
            bench.call(link, &repeated);
            if hangs_up {
                bench.give(Event::Disconnected(Peer::Guest(link)));
            }
        }
        let waiting: usize = bench.with_worker.iter().map(|batch| batch.claims.len()).sum();
        assert!(waiting <= bench.mandates.len(), "{waiting} mandates are with the worker");

        bench.call(1000, &[2, 3, 4]);
        for batches in 0.. {
            if bench.carries(1000, &[2, 3, 4]) {
                break;
            }
            assert!(batches < 2, "an honest link waits behind the flood");
            bench.check_one_batch();
        }
    }
}

#[test]
fn links_that_show_others_accounts_share_one_bound_and_are_cut_off() {
    let mut bench = Bench::new();
    bench.mandates[5].1 = bench.mandates[0].1;
    (0..5).for_each(|own| bench.call(own as u64, &[own, 0, 1, 2, 3, 4, 5]));
    let waiting = |bench: &Bench| (0..5).filter_map(|link| bench.relay.guests.get(link)).map(|it| it.checking).sum();
    let (held, room): (usize, _) = (waiting(&bench), bench.relay.venue.trader_capacity() + 3);
    assert!((room..=2 * room).contains(&held), "{held} mandates wait");
    while !bench.with_worker.is_empty() {
        bench.check_one_batch();
    }
    assert_eq!((waiting(&bench), bench.relay.guests.counts().1), (0, 0));
    bench.call(9, &[0, 1, 2, 3, 4]);
    bench.check_one_batch();
    assert!(bench.carries(9, &[0, 1, 2, 3, 4]));
}
