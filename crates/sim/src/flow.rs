//! What the venue's users do: prices, rules, orders, and the custodian's instructions.

use qm_client::{Command, Feed};
use qm_market::{Account, Asset, Direction, Holding, Lots, MakerId, Order, Price, Rule, Side, Slot, Terms};
use qm_market::{TraderId, Transfer};
use qm_protocol::{Command as Custody, Instruction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::{ASSETS, Cast, MAKERS, TRADERS};
use crate::{Plan, Role};

const REFERENCE: u32 = 1000;

/// What traders ask for. Nothing else in a run depends on it.
#[derive(Clone, Copy, Debug)]
pub enum Demand {
    /// No orders.
    Idle,
    /// One order, in the second slot.
    One(Order),
    /// In each slot, from no trader to all of them, with orders of every fate.
    Mixed,
    /// Every trader in every slot, which is more than there are lanes.
    Flood,
}

pub(crate) struct Flow {
    market: ChaCha8Rng,
    orders: ChaCha8Rng,
    instructions: u64,
}

impl Flow {
    pub fn new(seed: u64) -> Self {
        Self { market: ChaCha8Rng::seed_from_u64(!seed), orders: ChaCha8Rng::seed_from_u64(seed << 1), instructions: 0 }
    }

    /// The orders for one slot.
    pub fn orders(&mut self, demand: Demand, slot: Slot) -> Vec<(TraderId, Order)> {
        let share = match demand {
            Demand::Idle => 0.0,
            Demand::One(order) => return Vec::from_iter((slot == Slot(1)).then_some((TraderId(0), order))),
            Demand::Mixed => self.orders.random(),
            Demand::Flood => 1.0,
        };
        let asking: Vec<_> = (0..TRADERS).filter(|_| self.orders.random_bool(share)).collect();
        asking.into_iter().map(|trader| (TraderId(trader), order(&mut self.orders))).collect()
    }

    /// All else that is said for one slot, and through which client.
    pub fn commands(&mut self, cast: &Cast, plan: &Plan, slot: Slot) -> Vec<(Role, Command)> {
        let rng = &mut self.market;
        let prices = (0..ASSETS).map(|asset| (Asset(asset), Price(REFERENCE + rng.random_range(0..10)))).collect();
        let references = Feed::new(&cast.venue, cast.keyring.price_source().identity).references(slot, prices);
        let mut commands = vec![(Role::Feed, references)];
        for maker in (0..MAKERS).map(MakerId) {
            let rules = (0..ASSETS).map(|asset| rule(rng, Asset(asset), slot)).collect();
            commands.push((Role::Makers, Command::Rules { maker, rules, from: Some(slot) }));
        }

        let newcomer = Account::Trader(TraderId(TRADERS - 1));
        let order = match plan.new_epoch {
            Some((at, seats)) if at + 2 == slot.0 => {
                let operator = |seat| cast.secrets(Role::Newcomer(seat)).operator(format!("new{seat}:1"));
                Custody::NewEpoch(seats.iter().map(|seat| (seat, operator(seat))).collect())
            }
            _ if self.instructions == 0 => Custody::Admit(newcomer, cast.secrets_of(newcomer).account_keys()),
            _ => Custody::Transfer(transfer(rng)),
        };
        commands.push((Role::Feed, self.instruct(cast, order)));
        commands
    }

    fn instruct(&mut self, cast: &Cast, command: Custody) -> Command {
        let consenting = match &command {
            Custody::Transfer(out) if out.direction == Direction::Withdrawal => vec![cast.secrets_of(out.account)],
            Custody::NewEpoch(seats) => seats.iter().map(|&(seat, _)| cast.secrets(Role::Newcomer(seat))).collect(),
            _ => Vec::new(),
        };
        let instruction = Instruction { sequence: self.instructions, command };
        self.instructions += 1;
        let consents = consenting.iter().map(|party| party.identity.signature(&cast.venue.id, &instruction)).collect();
        Feed::new(&cast.venue, cast.keyring.custodian().identity).instruction(instruction, consents)
    }
}

fn order(rng: &mut ChaCha8Rng) -> Order {
    let (side, size) = (Side::BOTH[rng.random_range(0..2)], [0, 1, 40, 90, 100, 101, 700][rng.random_range(0..7)]);
    let limit = i64::from(REFERENCE) + side.cost(Price(rng.random_range(0..40)));
    Order { asset: Asset(rng.random_range(0..ASSETS)), side, size: Lots(size), limit: Price(limit as u32) }
}

fn rule(rng: &mut ChaCha8Rng, asset: Asset, slot: Slot) -> Rule {
    let mut terms = [[Terms::default(); _]; 2];
    for quote in terms.iter_mut().flat_map(|side| &mut side[..2]) {
        *quote = Terms { spread: rng.random_range(-1..20) * 1000, fills: rng.random_range(0..6) / 2 };
    }
    Rule { asset, terms, expiry: Slot(slot.0 + 3) }
}

fn transfer(rng: &mut ChaCha8Rng) -> Transfer {
    let account = match rng.random() {
        true => Account::Trader(TraderId(rng.random_range(0..TRADERS))),
        false => Account::Maker(MakerId(rng.random_range(0..MAKERS))),
    };
    let (holding, unit) = if rng.random() { (Holding::Cash, 1000) } else { (Holding::Lots(Asset(0)), 1) };
    let direction = if rng.random() { Direction::Deposit } else { Direction::Withdrawal };
    Transfer { account, holding, amount: unit * rng.random_range(1..8000), direction }
}
