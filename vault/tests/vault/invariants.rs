//! Random histories on the contract, with members that sign anything, against a model that says what must happen.

use std::collections::BTreeMap;

use alloy::primitives::{Address, B256, U256};
use proptest::prelude::*;
use qm_vault::contract::{Arrival, Payment, Vault};
use qm_vault::{FinalList, Statement, refund_id};

use crate::bench::*;

#[derive(Clone, Debug)]
enum Step {
    Deposit(usize, u8, u64),
    Bond(usize, u64),
    Pay(Payment),
    Refund(u64),
    Slash(u64, u64),
    Release(u64, u64),
    Succeed,
    Close,
    Settle,
    Claim(usize),
    Pause,
    Resume,
    Wait(u64),
    /// Brings an earlier call again, with the signatures that it had.
    Replay(usize),
}

/// Few ids, and mostly the same terms for each, so that repeats, parts and clashes are all common.
fn usual(number: u8) -> Payment {
    Payment { holding: number % 2, to: USERS[usize::from(number % 3)], ..payment(number, 230 * u64::from(number)) }
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        12 => (0..3_usize, 0..2_u8, 0..2_000_u64).prop_map(|(user, holding, amount)| Step::Deposit(user, holding, amount)),
        8 => (0..3_usize, 0..500_u64).prop_map(|(user, amount)| Step::Bond(user, amount)),
        20 => (0..8_u8).prop_map(|number| Step::Pay(usual(number))),
        4 => (0..8_u8, 1..900_u64).prop_map(|(number, amount)| Step::Pay(payment(number, amount))),
        8 => (0..8_u64).prop_map(Step::Refund),
        10 => (0..8_u64, 0..300_u64).prop_map(|(arrival, left)| Step::Slash(arrival, left)),
        5 => (0..8_u64, 0..300_u64).prop_map(|(arrival, left)| Step::Release(arrival, left)),
        2 => Just(Step::Succeed),
        1 => Just(Step::Close),
        6 => Just(Step::Settle),
        8 => (0..8_usize).prop_map(Step::Claim),
        1 => Just(Step::Pause),
        6 => Just(Step::Resume),
        8 => prop_oneof![0..DAY, Just(DAY)].prop_map(Step::Wait),
        10 => (0..999_usize).prop_map(Step::Replay),
    ]
}

fn members() -> impl Strategy<Value = Option<Vec<u8>>> {
    prop::option::weighted(0.2, prop::collection::vec(0..6_u8, 0..6))
}

#[derive(Default)]
struct Model {
    venue: B256,
    is_closed: bool,
    is_settled: bool,
    is_paused: bool,
    pauses: u64,
    arrivals: Vec<Arrival>,
    held: [u64; 2],
    bonds: BTreeMap<u64, u64>,
    sent: BTreeMap<B256, (Payment, u64)>,
    /// When, of which holding, whether as a refund, and how much.
    outflow: Vec<(u64, u8, bool, u64)>,
    gains: BTreeMap<(u8, Address), i64>,
}

impl Model {
    fn gain(&mut self, holding: u8, who: Address, amount: i64) {
        *self.gains.entry((holding, who)).or_default() += amount;
    }

    fn arrive(&mut self, payer: Address, holding: u8, is_bond: bool, amount: u64) -> bool {
        if self.is_paused || self.is_closed || amount == 0 {
            return false;
        }
        if is_bond {
            self.bonds.insert(self.arrivals.len() as u64, amount);
        } else {
            self.held[usize::from(holding)] += amount;
        }
        self.arrivals.push(Arrival { payer, holding, isBond: is_bond, amount, ..Arrival::default() });
        self.gain(holding, payer, -(amount as i64));
        true
    }

    fn send(&mut self, now: u64, payment: &Payment, is_refund: bool) -> bool {
        let (terms, sent) = self.sent.get(&payment.id).cloned().unwrap_or((payment.clone(), 0));
        let today = self.outflow.iter().filter(|it| it.0 + DAY > now && (it.1, it.2) == (payment.holding, is_refund));
        let rest = terms.amount - sent;
        let part = rest.min(CAP - today.map(|it| it.3).sum::<u64>());
        let held = &mut self.held[usize::from(payment.holding)];
        if self.is_paused || terms != *payment || rest > *held || part == 0 {
            return false;
        }
        *held -= part;
        self.sent.insert(payment.id, (terms, sent + part));
        self.outflow.push((now, payment.holding, is_refund, part));
        self.gain(payment.holding, payment.to, part as i64);
        true
    }

    fn lower_bond(&mut self, arrival: u64, left: u64, is_release: bool) -> bool {
        let there = self.bonds.get(&arrival).copied().unwrap_or(0);
        if self.is_paused || there == 0 || !is_release && left >= there {
            return false;
        }
        let left = left.min(there);
        self.gain(0, FUND, (there - left) as i64);
        if is_release {
            self.gain(0, self.arrivals[arrival as usize].payer, left as i64);
        }
        self.bonds.insert(arrival, if is_release { 0 } else { left });
        true
    }

    fn carry(&mut self, now: u64, statement: &Statement, members: &[u8]) -> bool {
        let signers = match members {
            _ if !statement.needs_custodian() => members,
            [signers @ .., CUSTODIAN] => signers,
            _ => return false,
        };
        if signers.iter().any(|&it| it > 3) || (0..4).filter(|it| signers.contains(it)).count() < 3 {
            return false;
        }
        let is_open = |venue| venue == self.venue && !self.is_closed;
        match *statement {
            Statement::Pay { venue, ref payment } if is_open(venue) => return self.send(now, payment, false),
            Statement::Refund { venue, arrival } if is_open(venue) => {
                let Some(it) = self.arrivals.get(arrival as usize).filter(|it| !it.isBond) else { return false };
                let refund = Payment { id: refund_id(arrival), holding: it.holding, amount: it.amount, to: it.payer };
                return self.send(now, &refund, true);
            }
            Statement::Slash { venue, arrival, left } if venue == self.venue => {
                return self.lower_bond(arrival, left, false);
            }
            Statement::Release { venue, arrival, left } if venue == self.venue => {
                return self.lower_bond(arrival, left, true);
            }
            Statement::Succeed { venue, successor } if is_open(venue) => self.venue = successor,
            Statement::Close { venue } if is_open(venue) => self.is_closed = true,
            Statement::Settle { venue, .. } if venue == self.venue && self.is_closed && !self.is_settled => {
                self.is_settled = true;
            }
            Statement::Resume { pause, .. } if self.is_paused && pause == self.pauses => self.is_paused = false,
            _ => return false,
        }
        true
    }

    fn check(&self, bench: &mut Bench) {
        for holding in 0..2 {
            let (held, bonds) = (self.held[usize::from(holding)], self.bonds.values().filter(|_| holding == 0));
            assert_eq!(bench.read(Vault::heldCall { holding }), U256::from(held));
            assert_eq!(bench.balance(holding, bench.vault.address), held + bonds.sum::<u64>());
            for (who, start) in USERS.map(|it| (it, RICH)).into_iter().chain([(FUND, 0)]) {
                let gain = self.gains.get(&(holding, who)).copied().unwrap_or(0);
                assert_eq!(bench.balance(holding, who) as i64, start as i64 + gain);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 200, ..ProptestConfig::with_cases(64) })]

    #[test]
    fn the_contract_does_just_what_the_model_does(steps in prop::collection::vec((step(), members()), 40..120)) {
        let (mut bench, mut model) = (Bench::new(), Model { venue: VENUE, ..Model::default() });
        let list = FinalList::new((0..8).map(usual).collect());
        let mut brought = Vec::<(Statement, Vec<u8>)>::new();
        for (count, (step, mut members)) in (3..).zip(steps) {
            let venue = model.venue;
            let statement = match step.clone() {
                Step::Pay(payment) => Some(Statement::Pay { venue, payment }),
                Step::Refund(arrival) => Some(Statement::Refund { venue, arrival }),
                Step::Slash(arrival, left) => Some(Statement::Slash { venue, arrival, left }),
                Step::Release(arrival, left) => Some(Statement::Release { venue, arrival, left }),
                Step::Succeed => Some(Statement::Succeed { venue, successor: B256::repeat_byte(count) }),
                Step::Close => Some(Statement::Close { venue }),
                Step::Settle => Some(Statement::Settle { venue, list: list.root() }),
                Step::Resume => Some(Statement::Resume { pause: model.pauses, rearm: true }),
                Step::Replay(which) => brought.get(which % brought.len().max(1)).cloned().map(|(statement, then)| {
                    members = Some(then);
                    statement
                }),
                _ => None,
            };
            let (done, expected) = match (statement, &step) {
                (Some(statement), _) => {
                    let members = members.unwrap_or(ALL[..3 + usize::from(statement.needs_custodian())].to_vec());
                    let both = (bench.signed_by(&statement, &members), model.carry(bench.now, &statement, &members));
                    brought.push((statement, members));
                    both
                }
                (_, &Step::Deposit(user, holding, amount)) => {
                    (bench.deposit(USERS[user], holding, amount), model.arrive(USERS[user], holding, false, amount))
                }
                (_, &Step::Bond(user, amount)) => {
                    (bench.bond(USERS[user], amount), model.arrive(USERS[user], 0, true, amount))
                }
                (_, &Step::Claim(which)) => {
                    let claim = list.claims().nth(which).unwrap();
                    (bench.claim(claim.clone()), model.is_settled && model.send(bench.now, &claim.payment, false))
                }
                (_, Step::Pause) => {
                    let was_running = !std::mem::replace(&mut model.is_paused, true);
                    model.pauses += u64::from(was_running);
                    (bench.send(key(1).address(), Vault::pauseCall), was_running)
                }
                (_, &Step::Wait(seconds)) => {
                    bench.now += seconds;
                    continue;
                }
                _ => continue,
            };
            assert_eq!(done.is_ok(), expected, "{step:?} gave {done:?}");
            model.check(&mut bench);
        }
    }
}
