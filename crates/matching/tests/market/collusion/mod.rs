//! All seven nodes collude to cheat on the market, with proofs at full strength, and the verifier refuses each time.
//!
//! The colluders think of a slot that they **wish** had been sealed. They copy its values into as few gates of the true
//! slot as will do, work out every later gate honestly, and push the proof through. So one rule is broken, or one
//! stage's. Each test reads the forged run as its victims would, to show that the cheat is the one that it names.

mod clearing;
mod known_mistakes;
mod market_rules;
mod panels;
mod quotes;

use std::collections::BTreeMap;
use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_circuit::TensorId;
use qm_market::plain::Accounts;
use qm_market::*;
use qm_matching::{Garbled, Matching, PACKET_WORDS, Sealed, Seating, Shape};
use qm_mpc::testing::Dealer;
use qm_mpc::{Purpose, RunWords, Shares, unmask_state};
use qm_primitives::{Digest, NodeId, NodeSet, Word};
use qm_proof::testing::{Conduct, Play, Proving, State, World};
use qm_proof::{Params, Rejected, Stock};

use crate::scene::every_account;

const CASH: u64 = 10_000;
const LOTS: u32 = 1_000;
const LARGEST: u32 = 200;
/// The best maker asks 101 for a lot, and the other 102.
const BEST: usize = 0;
const SECOND: usize = 1;
/// At the usual reference of 100, each rung after this one is one cash unit further out.
const RUNG_AT_100: u8 = 4;

fn market() -> Matching {
    let limits = Limits::with_bands(1, [10, 50, 100, LARGEST].map(Lots));
    let ladder = Ladder { rungs: vec![-39, -29, -19, -9, 0, 9, 19, 29], steps: vec![[1_000; BANDS]], most_fills: 2 };
    Matching::new(Shape::for_peak(4, 2, 1, 4).unwrap(), limits, ladder).unwrap()
}

/// A packet with the same quote in every book.
fn quotes(rung: u8, fills: u8) -> Vec<Word> {
    market().encode_quotes(&[Quote { rung, fills }; BOOKS_PER_ASSET])
}

fn order(side: Side, size: u32, limit: u32) -> [Word; PACKET_WORDS] {
    order_at(Price(100), side, size, limit)
}

fn order_at(reference: Price, side: Side, size: u32, limit: u32) -> [Word; PACKET_WORDS] {
    let prices = market().price_list(&ReferencePrices::from_iter([Some(reference)]));
    market().packet(Some(Order { asset: Asset(0), side, size: Lots(size), limit: Price(limit) }), &prices, 1 << 60)
}

/// All that decides a first slot.
#[derive(Clone)]
struct Facts {
    accounts: Accounts,
    reference: Price,
    /// By maker, its packet.
    quotes: [Vec<Word>; 2],
    quoting: [bool; 2],
    check_seed: Digest,
    packets: [[Word; PACKET_WORDS]; 4],
    present: [bool; 4],
    transfers: Vec<Transfer>,
    lottery: Digest,
}

impl Facts {
    /// Trader 0 buys 5 lots at up to 105. The others send cover.
    fn usual() -> Self {
        let mut held = Balances::default();
        held.set(Holding::Cash, CASH);
        held.set(Holding::Lots(Asset(0)), LOTS.into());
        let (mut rich, cover) = (held.clone(), market().packet(None, &Default::default(), 1 << 61));
        rich.cash *= 100;
        Self {
            accounts: Accounts { traders: vec![held; 4], makers: vec![rich; 2] },
            reference: Price(100),
            quotes: [1, 2].map(|wider| quotes(RUNG_AT_100 + wider, 1)),
            quoting: [true; 2],
            check_seed: Digest([2; 32]),
            packets: [order(Side::Buy, 5, 105), cover, cover, cover],
            present: [true; 4],
            transfers: Vec::new(),
            lottery: Digest([1; 32]),
        }
    }

    fn but(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn opening(&self) -> State {
        let balances = every_account(&market()).zip(self.accounts.traders.iter().chain(&self.accounts.makers));
        State { words: market().opening_state(balances).into(), tape: None }
    }

    fn public(&self, slot: Slot, parent: &Seating) -> Vec<qm_primitives::Words> {
        let references = &ReferencePrices::from_iter([Some(self.reference)]);
        let Self { present, quoting, transfers, .. } = self;
        let (check_seed, lottery) = (self.check_seed, self.lottery);
        let sealed = Sealed {
            slot,
            references,
            panels: Panels::NONE,
            present,
            quoting,
            check_seed,
            transfers,
            set_aside: &[],
            lottery,
            parent,
        };
        market().public_inputs(&sealed).unwrap()
    }

    fn input(&self) -> Vec<Word> {
        [self.packets.concat(), self.quotes.concat()].concat()
    }
}

/// What a run tells the parties, and the balances that it leaves.
struct Seen {
    outcomes: Vec<Outcome>,
    /// By maker: the fills that the state has pending for it, and what it is told was short.
    reports: Vec<Report>,
    verdicts: Vec<bool>,
    /// Garbled if one is below zero.
    accounts: Result<Accounts, Garbled>,
}

impl Seen {
    /// The makers that were told of a fill.
    fn filled_by(&self) -> Vec<usize> {
        (0..self.reports.len()).filter(|&maker| !self.reports[maker].lines.is_empty()).collect()
    }

    fn cash(&self, trader: usize) -> u64 {
        self.accounts.as_ref().unwrap().traders[trader].cash
    }

    fn total_cash(&self) -> u64 {
        let accounts = self.accounts.as_ref().unwrap();
        accounts.traders.iter().chain(&accounts.makers).map(|held| held.cash).sum()
    }
}

/// Which gates the colluders overwrite, of the stages whose names start so.
#[derive(Clone, Copy)]
enum Gates {
    First(&'static str),
    Last(&'static str),
    All(&'static str),
}

/// A sealed slot, with a tape and a sheet whose proofs hold.
struct Venue {
    world: World,
    play: Play,
    parent_seating: Seating,
    seating: Seating,
}

impl Venue {
    fn seal(facts: &Facts) -> Self {
        Self::seal_with(Dealer::new(0, market().parties()), facts)
    }

    fn seal_with(dealer: Dealer, facts: &Facts) -> Self {
        let circuit = Arc::new(market().circuit());
        let world = World::new(dealer, circuit.clone(), Params::secure(&circuit));
        assert!(world.params.is_secure());
        Self::seal_on(world, facts, Slot(0), facts.opening(), Seating::opening(market().shape()))
    }

    fn seal_on(world: World, facts: &Facts, slot: Slot, parent: State, parent_seating: Seating) -> Self {
        let public = facts.public(slot, &parent_seating);
        let play = world.play(NodeSet::ALL, slot.0, parent, &facts.input(), public).unwrap();
        let (Play { tape, sheet, .. }, setting) = (&play, world.setting());
        setting.verify_making(Stock::Tape, tape.job, &tape.proved.roots, &tape.proved.proof).unwrap();
        setting.verify_making(Stock::Sheet(slot.0), sheet.job, &sheet.proved.roots, &sheet.proved.proof).unwrap();
        let seating = parent_seating.next(market().shape(), &facts.lottery, &facts.transfers);
        Self { world, play, parent_seating, seating }
    }

    /// The same tape and sheet, on other facts.
    fn wished(&self, wish: &Facts) -> Play {
        let packets = self.world.dealer.packets(&self.world.circuit, 0, &wish.input());
        Play {
            parent: wish.opening(),
            packets,
            public: wish.public(Slot(0), &self.parent_seating),
            ..self.play.clone()
        }
    }

    fn true_run(&self) -> RunWords {
        self.world.forge(&self.play, &mut |_, _| ())
    }

    /// The values of the gates of the stages whose names start so.
    fn values(&self, play: &Play, stage: &str) -> BTreeMap<TensorId, Vec<Word>> {
        let mut all = BTreeMap::new();
        self.world.forge(play, &mut |gate, values| {
            all.extend(self.world.circuit[gate].stage.starts_with(stage).then(|| (gate, values.to_vec())));
        });
        all
    }

    fn forged_run(&self, wish: &Facts, gates: Gates) -> RunWords {
        let (Gates::First(stage) | Gates::Last(stage) | Gates::All(stage)) = gates;
        let mut wished = self.values(&self.wished(wish), stage);
        let wished = match gates {
            Gates::First(_) => wished.pop_first().into_iter().collect(),
            Gates::Last(_) => wished.pop_last().into_iter().collect(),
            Gates::All(_) => wished,
        };
        let truth = self.values(&self.play, stage);
        assert!(wished.iter().any(|(gate, values)| *values != truth[gate]), "the wish changes no such gate of {stage}");
        self.run_with(&wished)
    }

    fn run_with(&self, wished: &BTreeMap<TensorId, Vec<Word>>) -> RunWords {
        self.world.forge(&self.play, &mut |gate, values| {
            wished.get(&gate).into_iter().for_each(|wished| values.copy_from_slice(wished))
        })
    }

    fn words_of(&self, run: &RunWords, party: usize) -> Shares {
        let (dealer, masked) = (&self.world.dealer, &run.outcomes()[market().outcome_range(party)]);
        let nonces = dealer.revealed(Purpose::Nonce(self.play.tape.job));
        dealer.parties[party].outcome_masks(&nonces, masked.len()).unmask(masked)
    }

    fn report(&self, run: &RunWords, maker: usize) -> Result<Report, Garbled> {
        let lines = market().pending_fills(&self.state(run))?.swap_remove(maker).into_iter().map(|(line, _)| line);
        Ok(Report { lines: lines.collect(), short: market().read_report(&self.words_of(run, 4 + maker))?.0.short })
    }

    fn read(&self, run: &RunWords) -> Seen {
        let (market, words_of) = (market(), |party| self.words_of(run, party));
        Seen {
            outcomes: (0..4).map(|party| market.read_outcome(&words_of(party)).unwrap().0).collect(),
            reports: (0..2).map(|maker| self.report(run, maker).unwrap()).collect(),
            verdicts: market.read_verdicts(&words_of(market.public_party())).unwrap(),
            accounts: self.balances(run),
        }
    }

    fn balances(&self, run: &RunWords) -> Result<Accounts, Garbled> {
        market().balances(&self.state(run), &self.seating)
    }

    fn state(&self, run: &RunWords) -> Shares {
        let keys = triple().map(|node| self.world.dealer.node(node));
        unmask_state(&self.world.circuit, keys, self.play.tape.job, &run.state())
    }

    /// The proof that colluders hand in, and the verifier's answer.
    fn prove(&self, run: &RunWords) -> (Proving, Result<(), Rejected>) {
        let proving = self.world.prove_slot(triple().into_iter().collect(), &self.play, run, Conduct::Persistent);
        let proving = proving.unwrap();
        let verdict = self.world.verify_slot(&self.play, &run.outcomes(), &proving);
        (proving, verdict)
    }

    /// Checks that the colluders' way of proving works for the true run, and not for this one. Reads both.
    #[track_caller]
    fn refuses(&self, forged: &RunWords) -> (Seen, Seen) {
        let true_run = self.true_run();
        assert_eq!(self.prove(&true_run).1, Ok(()));
        assert_eq!(self.prove(forged).1, Err(Rejected::Response));
        (self.read(&true_run), self.read(forged))
    }
}

fn triple() -> [NodeId; 3] {
    [1, 4, 6].map(|index| NodeId::new(index).unwrap())
}

/// What the true run shows, which verifies, and what the forged one shows, which does not.
#[track_caller]
fn attempt(facts: Facts, wish: impl FnOnce(&mut Facts), gates: Gates) -> (Seen, Seen) {
    let venue = Venue::seal(&facts);
    venue.refuses(&venue.forged_run(&facts.but(wish), gates))
}

/// The same for each gate of a stage that is enough by itself to give trader 0 this outcome. Only that gate's own rule is
/// then broken, so no other can catch the cheat in its place.
#[track_caller]
fn attempts_on_one_gate(facts: &Facts, wish: &Facts, stage: &str, outcome: Outcome) -> Vec<(Seen, Seen)> {
    let venue = Venue::seal(facts);
    let runs = venue.values(&venue.wished(wish), stage).into_iter().map(|gate| venue.run_with(&[gate].into()));
    let cheats = runs.filter(|run| market().read_outcome(&venue.words_of(run, 0)).is_ok_and(|it| it.0 == outcome));
    let attempts = Vec::from_iter(cheats.map(|run| venue.refuses(&run)));
    assert!(!attempts.is_empty(), "no one gate of {stage} is enough");
    attempts
}

fn filled(price: u32) -> Outcome {
    Outcome::filled(Price(price))
}
