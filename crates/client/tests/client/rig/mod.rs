//! Real clients and relays, on virtual time, in front of a real ledger.

mod backstage;
mod nodes;
mod wrappers;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use backstage::{Backstage, Mouth};
use qm_client::{Client, Command, Config, Feed, Label, Note, Report, Settled, TraderOutcome, Trouble};
use qm_market::{
    Account, Asset, Balances, Book, Ladder, Limits, Lots, MakerId, Order, Price, Quote, Side, Slot, TraderId,
};
use qm_matching::Shape;
use qm_primitives::{NodeId, SigningKey, Time};
use qm_protocol::{
    Blueprint, Disk, Instruction, Keyring, MemoryDisk, Message, Peer, Schedule, Secrets, ToClient, ValidatorId, Venue,
};
use qm_relay::Relay;
use qm_sim::world::{Happening, MachineId, Weather, World};
pub use wrappers::{Bare, Spawning, Tampering};

pub const TRADERS: u32 = 12;
/// The reference is 1,000, and the maker's spread is one percent.
pub const ASK: Price = Price(1010);
/// The rung of that spread.
pub const USUAL: u8 = 4;
pub const MAKER: Account = Account::Maker(MakerId(0));

pub fn buy(size: u32) -> Order {
    Order { asset: Asset(0), side: Side::Buy, size: Lots(size), limit: Price(1100) }
}

/// A client that keeps its first lead, half a slot.
pub fn sending_early() -> Config {
    Config { send_lead: Some(Duration::from_millis(500)), ..Config::default() }
}

/// On this rung in all the first asset's books.
pub fn quotes(assets: u8, rung: u8) -> Vec<Quote> {
    (0..8 * usize::from(assets)).map(|book| Quote { rung, fills: if book < 8 { 4 } else { 0 } }).collect()
}

/// What the maker says of each slot that is announced.
#[derive(Clone, Copy)]
pub enum Program {
    Silent,
    /// The usual rung, wherever the reference is.
    Follows,
    /// Sells small lots for no less than this.
    Asks(Price),
}

pub fn funds() -> Balances {
    Balances { cash: 1 << 36, lots: std::array::from_fn(|asset| Lots(if asset == 0 { 4000 } else { 0 })) }
}

pub struct Rig {
    pub world: World,
    pub venue: Arc<Venue>,
    pub keyring: Keyring,
    pub relays: [MachineId; 2],
    /// The client of the maker, the price source and the custodian, and of the traders from 2 up.
    pub crowd: MachineId,
    pub program: Program,
    /// Whether the clients that start from now on wait to be cleared, as a daemon's does.
    pub has_secrets: bool,
    pub reports: BTreeMap<MachineId, Vec<Report>>,
    /// What each bare guest has been sent, and `None` where it was cut off.
    pub heard: BTreeMap<MachineId, Vec<Option<Message>>>,
    /// What relay 0 has said of itself, once in each slot.
    pub gauges: Vec<qm_relay::Status>,
    backstage: Arc<Mutex<Backstage>>,
    links: Vec<SigningKey>,
    /// The machines whose latest clients have a maker.
    quoting: Mutex<BTreeMap<MachineId, bool>>,
}

impl Rig {
    pub fn new() -> Self {
        Self::with(Shape::for_peak(TRADERS + 1, 1, 1, TRADERS).unwrap(), TRADERS, Weather::FAIR)
    }

    /// A venue with one maker and `traders` traders, which is about to open. Traders 0 and 1 are left to the test.
    pub fn with(shape: Shape, traders: u32, weather: Weather) -> Self {
        Self::listing(1, shape, traders, weather)
    }

    /// The same with more assets, of which only the first is quoted.
    pub fn listing(assets: u8, shape: Shape, traders: u32, weather: Weather) -> Self {
        Self::paced(qm_protocol::Pacing::default(), assets, shape, traders, weather)
    }

    /// The same, at this pace. It opens on a Monday.
    pub fn paced(pacing: qm_protocol::Pacing, assets: u8, shape: Shape, traders: u32, weather: Weather) -> Self {
        Self::founded(|blueprint| blueprint.pacing = pacing, assets, shape, traders, weather)
    }

    /// The usual one, in slots of this length.
    pub fn with_slots_of(ms: u32) -> Self {
        let shape = Shape::for_peak(TRADERS + 1, 1, 1, TRADERS).unwrap();
        Self::founded(|blueprint| blueprint.terms = qm_protocol::Terms::new(ms), 1, shape, TRADERS, Weather::FAIR)
    }

    fn founded(amend: impl FnOnce(&mut Blueprint), assets: u8, shape: Shape, traders: u32, weather: Weather) -> Self {
        qm_primitives::remember_checks_in_a_test();
        let limits = Limits::with_bands(assets, [10, 20, 50, 100].map(Lots));
        let (mut blueprint, keyring) = (Blueprint::new(limits, shape, qm_proof::Params::toy()), Keyring::new(&[7; 32]));
        amend(&mut blueprint);
        blueprint.auditors = 0;
        (blueprint.terms.opening_stock_slots, blueprint.terms.stock_slots) = (3, 3);
        let rungs = vec![-20, -10, 0, 5, 10, 20, 30, 40];
        blueprint.ladder = Ladder { rungs, steps: vec![[1_000; 4]; assets.into()], most_fills: 4 };
        blueprint.terms.reference_life_slots = 1000;
        (blueprint.traders, blueprint.makers) = (vec![funds(); traders as usize], vec![funds()]);
        let venue = Arc::new(Venue::new(blueprint.found(&keyring)).unwrap());

        let backstage = Arc::new(Mutex::new(Backstage::new(venue.clone(), &keyring)));
        let mut world = World::new(1, Time(1 << 50), weather);
        let nodes = NodeId::all().zip(&venue.genesis.nodes).map(|(id, node)| (Peer::Node(id), node.endpoint.key));
        let validators =
            (0..).zip(&venue.genesis.validators).map(|(id, it)| (Peer::Validator(ValidatorId(id)), it.key));
        for (peer, key) in nodes.chain(validators) {
            let machine = world.add_machine(key);
            world.start(machine, Mouth::new(peer, backstage.clone()));
        }
        let relays = [0, 1].map(|relay| world.add_machine(venue.genesis.relays[relay].key));
        let (has_secrets, reports, heard, gauges, links) = Default::default();
        let (crowd, program) = (MachineId(0), Program::Follows);
        let mut rig = Self {
            world,
            venue,
            keyring,
            relays,
            crowd,
            program,
            has_secrets,
            reports,
            heard,
            gauges,
            backstage,
            links,
            quoting: Mutex::default(),
        };
        (0..2).for_each(|relay| rig.start_relay(relay, qm_relay::Config::default()));

        rig.crowd = rig.machine();
        let mut accounts = rig.traders(2..traders.min(TRADERS));
        accounts.push((Account::Maker(MakerId(0)), rig.keyring.maker(0)));
        rig.start(rig.crowd, accounts, Config::default(), None);
        let source = Feed::new(&rig.venue, rig.keyring.price_source().identity);
        // The venue opens at once, and announces its first references as it does.
        let Command::Submit(references) = source.references(Slot(0), vec![(Asset(0), Price(1000))]) else {
            unreachable!()
        };
        rig.backstage().pool.push(*references);
        rig
    }

    pub fn backstage(&self) -> MutexGuard<'_, Backstage> {
        self.backstage.lock().unwrap()
    }

    /// Has the validators drop all that comes before their latest checkpoint.
    pub fn prune(&self) {
        let mut backstage = self.backstage();
        backstage.pruned = backstage.ledger.height();
    }

    pub fn start_relay(&mut self, relay: usize, config: qm_relay::Config) {
        self.world.start(self.relays[relay], Relay::new(self.venue.clone(), config));
    }

    /// Replaces a relay with one that passes all that it sends through `tamper`.
    pub fn corrupt_relay(&mut self, relay: usize, tamper: impl FnMut(Message) -> Vec<Message> + Send + 'static) {
        self.world.start(self.relays[relay], Tampering(Relay::new(self.venue.clone(), Default::default()), tamper));
    }

    /// Has both relays replace the certificates from after a time with the last from before it, while a flag is set.
    pub fn hide_certificates(&mut self) -> Arc<Mutex<(Time, bool)>> {
        let hidden = Arc::new(Mutex::new((Time(u64::MAX), false)));
        for relay in 0..2 {
            let (hidden, mut last) = (hidden.clone(), None);
            self.corrupt_relay(relay, move |message| {
                let Message::ToClient(ToClient::Certificate(certificate)) = &message else { return vec![message] };
                let (time, (from, is_hiding)) = (certificate.header.time, *hidden.lock().unwrap());
                if time <= from && last.as_ref().is_none_or(|(latest, _)| *latest < time) {
                    last = Some((time, message.clone()));
                }
                vec![if is_hiding && time > from { last.clone().unwrap().1 } else { message }]
            });
        }
        hidden
    }

    /// A machine with a link key of its own.
    pub fn machine(&mut self) -> MachineId {
        self.links.push(SigningKey::from_seed(&qm_primitives::Digest::of("link", &self.links.len()).0));
        self.world.add_machine(self.links[self.links.len() - 1].public())
    }

    pub fn link_key(&self, machine: MachineId) -> qm_primitives::VerifyingKey {
        self.links[machine.0 - self.relays[1].0 - 1].public()
    }

    pub fn traders(&self, ids: Range<u32>) -> Vec<(Account, Secrets)> {
        ids.map(|id| (Account::Trader(TraderId(id)), self.keyring.trader(id as usize))).collect()
    }

    pub fn client(
        &self,
        machine: MachineId,
        accounts: Vec<(Account, Secrets)>,
        config: Config,
        disk: Option<&MemoryDisk>,
    ) -> Client {
        self.quoting.lock().unwrap().insert(machine, accounts.iter().any(|it| matches!(it.0, Account::Maker(_))));
        let config = Config { has_no_secrets: !self.has_secrets, ..config };
        let disk = disk.map(|disk| Arc::new(disk.clone()) as Arc<dyn Disk>);
        let entropy = qm_primitives::Digest::of("entropy", &(self.world.now(), machine.0)).0;
        Client::new(self.venue.clone(), self.link_key(machine), accounts, config, disk, entropy).unwrap()
    }

    pub fn start(
        &mut self,
        machine: MachineId,
        accounts: Vec<(Account, Secrets)>,
        config: Config,
        disk: Option<&MemoryDisk>,
    ) {
        let client = self.client(machine, accounts, config, disk);
        self.world.start(machine, client);
    }

    /// Starts trader 0 on a machine of its own.
    pub fn alice(&mut self, config: Config, disk: Option<&MemoryDisk>) -> MachineId {
        let machine = self.machine();
        self.start(machine, self.traders(0..1), config, disk);
        machine
    }

    pub fn tell(&mut self, machine: MachineId, command: Command) {
        self.world.tell(machine, Note::Command(command), Duration::ZERO);
    }

    /// Answers a client's last final report of its accounts' words.
    pub fn say(&mut self, machine: MachineId, brakes: u32) {
        self.run_for(1);
        let heard =
            self.picked(machine, |it| if let Report::LastWords(heard) = it { Some(heard.clone()) } else { None });
        let qm_client::LastWords { as_of, words, .. } = heard.into_iter().rfind(|heard| heard.is_final).unwrap();
        words.into_iter().for_each(|(account, _)| self.tell(machine, Command::Word { account, as_of, brakes }));
    }

    /// Publishes the custodian's first instruction.
    pub fn instruct(&mut self, command: qm_protocol::Command) {
        let custodian = Feed::new(&self.venue, self.keyring.custodian().identity);
        let sequence = self.backstage().ledger.next_instruction();
        self.tell(self.crowd, custodian.instruction(Instruction::new(sequence, command), Vec::new()));
    }

    /// Gives trader 0 an order.
    pub fn order(&mut self, machine: MachineId, slot: u64, order: Order) {
        self.tell(
            machine,
            Command::Order { trader: TraderId(0), order, label: Label::default(), slot: Some(Slot(slot)) },
        );
    }

    pub fn run_for(&mut self, ms: u64) {
        self.run_until(self.world.now() + Duration::from_millis(ms));
    }

    /// Runs until this many ms after a slot's close, or before it.
    pub fn run_to(&mut self, slot: u64, ms: i64) {
        let close = self.schedule().close(Slot(slot));
        self.run_until(Time(close.0.saturating_add_signed(1000 * ms)));
    }

    pub fn schedule(&mut self) -> Schedule {
        for _ in 0..1000 {
            if let Some(schedule) = self.backstage().ledger.schedule() {
                return schedule;
            }
            self.run_for(10);
        }
        panic!("the venue did not open");
    }

    fn run_until(&mut self, end: Time) {
        let venue = self.venue.clone();
        qm_mpc::Memo::during(venue.circuit(), || self.play_until(end));
    }

    fn play_until(&mut self, end: Time) {
        while let happenings = self.world.run_until(end)
            && !happenings.is_empty()
        {
            for happening in happenings {
                match happening {
                    Happening::Halt(machine, why) => panic!("{machine:?} halted: {why}"),
                    Happening::Sent(..) => {}
                    Happening::Report(machine, note) if machine == self.relays[0] => {
                        if let Ok(qm_relay::Note::Status(status)) = note.downcast().map(|note| *note) {
                            self.gauges.push(status);
                        }
                    }
                    Happening::Report(machine, note) => match note.downcast::<Note>().map(|note| *note) {
                        Ok(Note::Report(report)) => {
                            if let Report::References(announced) = &report
                                && self.quoting.lock().unwrap().get(&machine) == Some(&true)
                            {
                                self.quote(machine, announced);
                            }
                            self.reports.entry(machine).or_default().push(report);
                        }
                        Ok(note) => panic!("{note:?} left its process"),
                        Err(note) => self.heard.entry(machine).or_default().extend(note.downcast().ok().map(|it| *it)),
                    },
                }
            }
        }
    }

    fn quote(&mut self, machine: MachineId, announced: &qm_protocol::Announced) {
        let genesis = &self.venue.genesis;
        let mut quotes = quotes(genesis.limits.assets, USUAL);
        match self.program {
            Program::Silent => return,
            Program::Follows => {}
            Program::Asks(price) => {
                let rung =
                    genesis.ladder.prices(Book::from_index(0), &announced.prices).and_then(|it| it.rung_for(price));
                quotes.fill(Quote::default());
                quotes[0] = rung.map(|rung| Quote { rung, fills: 4 }).unwrap_or_default();
            }
        }
        self.tell(machine, Command::Quotes { maker: MakerId(0), slot: announced.slot, quotes });
    }

    /// Those of a client's reports that `pick` takes, from all its lives.
    pub fn picked<'a, T>(&'a self, machine: MachineId, pick: impl Fn(&'a Report) -> Option<T>) -> Vec<T> {
        self.reports.get(&machine).into_iter().flatten().filter_map(pick).collect()
    }

    pub fn settled(&self, machine: MachineId) -> Vec<&Settled> {
        self.picked(machine, |report| if let Report::Settled(settled) = report { Some(&**settled) } else { None })
    }

    pub fn troubles(&self, machine: MachineId) -> Vec<&Trouble> {
        self.picked(machine, |report| if let Report::Trouble(trouble) = report { Some(trouble) } else { None })
    }

    pub fn proved(&self, machine: MachineId) -> Vec<u64> {
        self.picked(machine, |report| if let Report::Proved(slot) = report { Some(slot.0) } else { None })
    }

    /// Takes the maker out of the crowd, onto a machine of its own.
    pub fn lone_maker(&mut self) -> MachineId {
        self.run_to(0, -1900);
        self.start(self.crowd, self.traders(2..TRADERS), Config::default(), None);
        let (machine, accounts) = (self.machine(), vec![(Account::Maker(MakerId(0)), self.keyring.maker(0))]);
        self.start(machine, accounts, Config::default(), None);
        machine
    }

    /// The outcome of every order that a client has reported on.
    pub fn answers(&self, machine: MachineId) -> Vec<(u64, TraderOutcome)> {
        let all =
            self.settled(machine).into_iter().flat_map(|it| it.traders.iter().map(|&outcome| (it.slot.0, outcome)));
        all.filter(|(_, it)| it.order.is_some() || it.outcome.fill.is_some()).collect()
    }

    pub fn statuses(&self, machine: MachineId) -> Vec<(u64, qm_market::Status)> {
        self.answers(machine).into_iter().map(|(slot, answer)| (slot, answer.outcome.status)).collect()
    }

    /// Checks that a client has reported just these slots, once each, in order, as the ledger has them.
    #[track_caller]
    pub fn assert_settled(&self, machine: MachineId, slots: Range<u64>) {
        let backstage = self.backstage();
        let on_ledger = slots.map(Slot).map(|slot| (slot, backstage.verdict(slot).unwrap().digest(slot)));
        let reported = self.settled(machine).into_iter().map(|settled| (settled.slot, settled.digest));
        assert_eq!(Vec::from_iter(reported), Vec::from_iter(on_ledger));
    }
}
