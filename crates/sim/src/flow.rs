//! What the venue's users do: prices, quotes, orders, and the custodian's instructions.

use qm_client::{Command, Feed, Report};
use qm_market::{Account, Asset, Direction, Holding, Lots, MakerId, Order, Price, Quote, Side, Slot};
use qm_market::{BOOKS_PER_ASSET, Book, TraderId, Transfer};
use qm_primitives::{NodeSet, SMALL_CREW};
use qm_protocol::{ANNOUNCED_AHEAD, Command as Custody, Instruction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::{ASSETS, Cast, MAKERS, RUNGS, TRADERS};
use crate::{Plan, Role};

const REFERENCE: u32 = 1000;
/// References are posted this many slots before the orders that they are for.
const POSTED_AHEAD: u64 = ANNOUNCED_AHEAD + 1;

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

/// How makers choose their quotes. Nothing else in a run depends on it.
#[derive(Clone, Copy, Debug)]
pub enum Pricing {
    /// No quotes.
    Absent,
    /// The same rungs in every slot.
    Steady,
    /// Other rungs in every slot.
    Restless,
    /// Other rungs after each fill, at once, in every packet that has not gone.
    OnFills,
}

pub(crate) struct Flow {
    seed: u64,
    /// The last slot whose references the makers have heard.
    announced: Slot,
    /// By maker, how many of its quotes have traded.
    fills: [u64; MAKERS as usize],
    market: ChaCha8Rng,
    orders: ChaCha8Rng,
    instructions: Vec<Command>,
}

impl Flow {
    pub fn new(seed: u64) -> Self {
        let (market, orders) = (ChaCha8Rng::seed_from_u64(!seed), ChaCha8Rng::seed_from_u64(seed << 1));
        Self { seed, announced: Slot(0), fills: [0; _], market, orders, instructions: Vec::new() }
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

    /// The references of the first slots, which are announced as the venue opens.
    pub fn first_references(&mut self, cast: &Cast) -> Vec<Command> {
        (0..POSTED_AHEAD).map(|slot| self.references(cast, Slot(cast.venue.first_slot().0 + slot))).collect()
    }

    fn references(&mut self, cast: &Cast, slot: Slot) -> Command {
        let prices = (0..ASSETS).map(|asset| (Asset(asset), Price(REFERENCE + self.market.random_range(0..10))));
        Feed::new(&cast.venue, cast.keyring.price_source().identity).references(slot, prices.collect())
    }

    /// What the makers' program says in answer to a report of their client's.
    pub fn quotes(&mut self, pricing: Pricing, report: &Report) -> Vec<(Slot, MakerId, Vec<Quote>)> {
        let (slots, makers): (_, Vec<_>) = match (report, pricing) {
            (_, Pricing::Absent) => return Vec::new(),
            (Report::References(announced), _) => {
                self.announced = announced.slot;
                (announced.slot.0..=announced.slot.0, (0..MAKERS).map(MakerId).collect())
            }
            (Report::Settled(settled), Pricing::OnFills) => {
                let filled = settled.makers.iter().filter(|told| !told.cleared.lines.is_empty());
                filled.clone().for_each(|told| self.fills[usize::from(told.maker.0)] += 1);
                (settled.slot.0 + 1..=self.announced.0, filled.map(|told| told.maker).collect())
            }
            _ => return Vec::new(),
        };
        let quotes = |slot: u64, maker: MakerId| {
            let version = match pricing {
                Pricing::Absent | Pricing::Steady => 0,
                Pricing::Restless => slot,
                Pricing::OnFills => self.fills[usize::from(maker.0)],
            };
            let seed = qm_primitives::Digest::of("quillmark simulator quotes", &(self.seed, maker, version));
            (Slot(slot), maker, quotes(&mut ChaCha8Rng::from_seed(seed.0)))
        };
        slots
            .flat_map(|slot| makers.iter().map(move |&maker| (slot, maker)))
            .map(|(slot, maker)| quotes(slot, maker))
            .collect()
    }

    /// All else that is said for one slot, and through which client.
    pub fn commands(&mut self, cast: &Cast, plan: &Plan, slot: Slot) -> Vec<(Role, Command)> {
        let mut commands = vec![(Role::Feed, self.references(cast, Slot(slot.0 + POSTED_AHEAD)))];
        let newcomer = Account::Trader(TraderId(TRADERS - 1));
        let order = match plan.new_epoch {
            Some((at, seats)) if at + 2 == slot.0 => {
                let operator = |seat| cast.secrets(Role::Newcomer(seat)).operator(format!("new{seat}:1"));
                Custody::NewEpoch(seats.iter().map(|seat| (seat, operator(seat))).collect())
            }
            _ if self.next_instruction(cast) == 0 => Custody::Admit(newcomer, cast.secrets_of(newcomer).account_keys()),
            _ => Custody::numbered(transfer(&mut self.market), self.next_instruction(cast)),
        };
        commands.push((Role::Feed, self.instruct(cast, plan, order)));
        for measure in plan.emergencies.iter().flat_map(|it| it.measures(cast, slot)) {
            commands.push((Role::Feed, self.instruct(cast, plan, Custody::Measure(measure))));
        }
        commands
    }

    fn next_instruction(&self, cast: &Cast) -> u64 {
        cast.venue.predecessor().map_or(0, |estate| estate.end.next_instruction) + self.instructions.len() as u64
    }

    fn instruct(&mut self, cast: &Cast, plan: &Plan, command: Custody) -> Command {
        let consenting = match &command {
            Custody::Withdraw(out) => vec![cast.secrets_of(out.account)],
            Custody::NewEpoch(seats) if !seats.is_empty() => {
                let seats = NodeSet::from_iter(seats.iter().map(|&(seat, _)| seat));
                // A corrupt one may have been ejected by then.
                let mut staying = Vec::from_iter((NodeSet::ALL - seats).iter());
                staying.sort_by_key(|&seat| plan.is_corrupt(Role::Node(seat)));
                let three = NodeSet::from_iter(staying.into_iter().take(SMALL_CREW));
                let roles = seats.iter().map(Role::Newcomer).chain(three.iter().map(Role::Node));
                roles.map(|role| cast.secrets(role)).collect()
            }
            _ => Vec::new(),
        };
        let instruction = Instruction::new(self.next_instruction(cast), command);
        let consents = consenting.iter().map(|party| instruction.consent(&cast.venue.id, &party.identity)).collect();
        let command = Feed::new(&cast.venue, cast.keyring.custodian().identity).instruction(instruction, consents);
        self.instructions.push(command.clone());
        command
    }

    /// What the custodian must send again for its new epoch or its measures, if the ledger has only `applied` instructions.
    /// One that was lost on its way to every relay holds up all the rest, and is its sender's to repeat.
    pub fn overdue(&self, plan: &Plan, applied: u64) -> Vec<Command> {
        let needed = if plan.emergencies.is_some() { u64::MAX } else { plan.new_epoch.map_or(0, |(at, _)| at + 3) };
        self.instructions.iter().take(needed as usize).skip(applied as usize).cloned().collect()
    }
}

fn order(rng: &mut ChaCha8Rng) -> Order {
    let (side, size) = (Side::BOTH[rng.random_range(0..2)], [0, 1, 40, 90, 100, 101, 700][rng.random_range(0..7)]);
    let limit = i64::from(REFERENCE) + side.cost(Price(rng.random_range(0..40)));
    Order { asset: Asset(rng.random_range(0..ASSETS)), side, size: Lots(size), limit: Price(limit as u32) }
}

fn quotes(rng: &mut ChaCha8Rng) -> Vec<Quote> {
    let quote = |book: Book| Quote {
        rung: rng.random_range(0..RUNGS.len() as u8),
        fills: if book.band < 2 { rng.random_range(0..6) / 2 } else { 0 },
    };
    (0..BOOKS_PER_ASSET * usize::from(ASSETS)).map(Book::from_index).map(quote).collect()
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
