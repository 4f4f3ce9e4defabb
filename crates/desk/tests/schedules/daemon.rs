//! One trader's daemon as the office runs it, but with its disk's delays and its clocks on virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use qm_account::Keeper;
use qm_account::line::Line;
use qm_account::office::{Step, Turn};
use qm_account::testing::Snapshot;
use qm_api::{Code, Event, OrderRequest, OrderState, Parent, ParentRequest, Ticket};
use qm_client::{Command, Config, Report};
use qm_desk::{Blotter, Origin};
use qm_market::{Account, Order, Slot, TraderId};
use qm_primitives::Time;
use qm_protocol::{Endpoint, MemoryDisk};
use qm_sim::world::MachineId;
use qm_web::http::lent::Door;
use tempfile::TempDir;

use super::fix::Connection;
use super::questions::{self, Answer};
use super::rig::Rig;

pub enum Input {
    Report(Report),
    Submit(OrderRequest),
    /// A request whose order has reached the market.
    Repeat(OrderRequest),
    Stop(String),
    Replace(String, OrderRequest),
    Parent(ParentRequest),
    CancelAll,
    Halt,
    Unhalt,
    /// A turn for the FIX session of this name.
    Turn(String),
    Call(fn(&mut Blotter, &mut Line)),
}

/// All that a daemon keeps.
pub struct Backup(Snapshot, MemoryDisk);

impl Backup {
    pub fn has_the_folder_of(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

/// What the caller was told, and what the client was given, in all of a daemon's lives.
#[derive(Default)]
pub struct Words {
    pub tickets: Vec<(Time, Ticket)>,
    pub parents: Vec<Parent>,
    /// How many of `tickets` had been told at each start.
    pub starts: Vec<usize>,
    /// The ids whose reasons the records could not know at each start.
    pub unexplained: Vec<BTreeSet<String>>,
    /// The answers to stops.
    pub stops: Vec<Ticket>,
    /// The ids of which it said that nothing was done.
    pub refused: Vec<String>,
    /// Those that it took for new orders, though they had reached the market.
    pub retaken: Vec<String>,
    /// Those of which it said that there was no such order, though they had.
    pub denied: Vec<String>,
    /// By id, the first slot that it had not heard of when it took the order.
    pub unheard: BTreeMap<String, Slot>,
    /// Likewise, the first that it could still send for.
    pub next: BTreeMap<String, Slot>,
    pub given: Vec<(Slot, Order, String)>,
    /// The desk has said that it is halted, and not since that it is not.
    pub is_halted: bool,
    /// The ids that were given meanwhile.
    pub given_in_a_halt: Vec<String>,
    /// For a daemon that is questioned: its answers, each with how much of `given` was from earlier lives.
    pub answers: Option<BTreeSet<(usize, Answer)>>,
    /// Why orders were refused.
    pub refusals: Vec<Code>,
    /// The endings that came after one of a later slot, and not from an archive, each with that slot.
    pub out_of_order: Vec<(Ticket, u64)>,
}

pub struct Daemon {
    pub trader: TraderId,
    pub machine: MachineId,
    pub journal: MemoryDisk,
    pub skew_us: i64,
    /// How long a write of the records takes, or `None` if it fails.
    pub write_time: Option<Duration>,
    pub has_archives: bool,
    pub has_standby: bool,
    /// Its owner has it go on without the slots that it lacks, and so sends no old id until it has them.
    pub resumes: bool,
    pub words: Words,
    /// When the office was last down, stopped or waiting for the disk.
    pub held_up: Vec<Time>,
    pub office: Option<Office>,
    pub folder: TempDir,
    /// For a test that gives them to the client.
    pub brakes: std::sync::Arc<qm_account::brakes::Brakes>,
}

pub struct Office {
    pub line: Line,
    pub inputs: VecDeque<Input>,
    pub is_frozen: bool,
    /// By SenderCompID.
    pub connections: BTreeMap<String, Connection>,
    pub blotter: Blotter,
    /// Only once it has been questioned.
    door: Option<Door<Blotter>>,
    started: Time,
    /// Where this life begins in [`Words::given`].
    first_given: usize,
    /// When the write under way ends, and the turn that goes on then.
    writing: Option<(Time, Turn)>,
    stop: Vec<Ticket>,
    idle_until: Time,
    /// The slot of each ending in the records, by the order's number.
    ended: BTreeMap<u64, u64>,
    /// This turn's input is from an archive.
    is_recovering: bool,
}

impl Daemon {
    pub fn new(rig: &mut Rig, trader: TraderId, write_time: Duration) -> Self {
        // Where there is a disk in memory, the records' syncs take no real time.
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let (journal, words, held_up) = Default::default();
        let (machine, write_time) = (rig.machine(), Some(write_time));
        Self {
            trader,
            machine,
            journal,
            skew_us: 0,
            has_archives: false,
            has_standby: false,
            resumes: trader.0 % 5 < 2,
            write_time,
            words,
            held_up,
            office: None,
            brakes: Default::default(),
            folder,
        }
    }

    pub fn start(&mut self, rig: &mut Rig, archives: Vec<Endpoint>) {
        self.kill(rig);
        self.words.starts.push(self.words.tickets.len());
        let records = self.folder.path().join("records");
        qm_account::testing::seed_versions();
        let mut line = Line::open(&rig.venue, Account::Trader(self.trader), &records).unwrap();
        line.check_folder(self.folder.path()).unwrap();
        line.has_standby = self.has_standby;
        let mut blotter = Blotter::load(self.trader, &mut line).unwrap();
        qm_desk::write_unlimited(self.folder.path()).unwrap();
        blotter.obey(&mut line, self.folder.path().into()).unwrap();
        self.has_archives = !archives.is_empty();
        if self.resumes {
            line.waive_doubts();
            line.waive_lost_ids();
        }
        let config = Config { archives, ..line.client_config() };
        rig.start(self.machine, rig.traders(self.trader.0..self.trader.0 + 1), config, Some(&self.journal));
        let (started, inputs) = (rig.world.now(), VecDeque::new());
        let (is_frozen, writing, stop) = (false, None, Vec::new());
        let tickets = line.store.latest::<Ticket>(u64::MAX, usize::MAX).unwrap();
        let is_unexplained = |ticket: &&Ticket| match ticket.state {
            OrderState::Unfilled => ticket.reason.is_none(),
            OrderState::Placed => ticket.tries > 1,
            state => state.is_working(),
        };
        self.words.unexplained.push(tickets.iter().filter(is_unexplained).map(|it| it.id.clone()).collect());
        let ended = tickets.iter().filter(|it| !it.state.is_working()).map(|it| (it.number, it.slot)).collect();
        self.office = Some(Office {
            line,
            inputs,
            is_frozen,
            connections: BTreeMap::new(),
            blotter,
            door: None,
            started,
            first_given: self.words.given.len(),
            writing,
            stop,
            idle_until: started,
            ended,
            is_recovering: false,
        });
    }

    pub fn kill(&mut self, rig: &mut Rig) {
        rig.world.kill(self.machine);
        let reports = rig.reports.remove(&self.machine).into_iter().flatten().map(Input::Report);
        if let Some(Office { line, inputs, first_given, .. }) = self.office.take() {
            // What its client had yet to send dies with it, and a later life may give the same terms for the same slot.
            let sent = |input| if let Input::Report(Report::Sent(slot)) = input { Some(slot.0) } else { None };
            let last = inputs.into_iter().chain(reports).filter_map(sent).chain(line.status().sent).max();
            self.words.given.extract_if(first_given.., |(slot, ..)| Some(slot.0) > last).for_each(drop);
        }
        self.held_up.push(rig.world.now());
    }

    pub fn back_up(&self) -> Backup {
        Backup(Snapshot::of(self.folder.path(), self.folder.path()), self.journal.copy())
    }

    /// Puts the whole folder back.
    pub fn roll_back(&mut self, rig: &mut Rig, backup: &Backup) {
        self.restore(rig, backup);
        backup.0.put_back_settings(self.folder.path());
    }

    /// Puts `data/` back.
    pub fn restore(&mut self, rig: &mut Rig, Backup(snapshot, journal): &Backup) {
        self.kill(rig);
        snapshot.put_back_records(self.folder.path());
        self.journal = journal.copy();
        self.journal.set_full(false);
    }

    pub fn history(&self) -> BTreeMap<String, Ticket> {
        let tickets = self.office.as_ref().unwrap().line.store.latest::<Ticket>(u64::MAX, usize::MAX).unwrap();
        tickets.into_iter().map(|ticket| (ticket.id.clone(), ticket)).collect()
    }

    /// Whether it is ready, and has nothing more to find out.
    pub fn is_at_rest(&self) -> bool {
        let line = &self.office.as_ref().unwrap().line;
        let status = line.status();
        let is_whole = status.ready && status.missing_slots == 0 && line.tally.balances().is_some();
        is_whole && self.office.as_ref().unwrap().writing.is_none() && self.history().values().all(|ticket| ticket.done)
    }

    /// Lets the office do all that it can by now.
    pub fn work(&mut self, rig: &mut Rig) {
        let (now, reports) = (rig.world.now(), rig.reports.remove(&self.machine));
        let clock = Time(now.0.saturating_add_signed(self.skew_us));
        let Some(office) = &mut self.office else { return };
        office.inputs.extend(reports.into_iter().flatten().map(Input::Report));
        (office.line.uptime, office.line.clock) = (now.since(office.started), clock);
        loop {
            if office.is_frozen || office.writing.as_ref().is_some_and(|&(end, _)| now < end) {
                return self.held_up.push(now);
            }
            let mut turn = match office.writing.take() {
                Some((_, turn)) => turn,
                None if office.inputs.is_empty() && now < office.idle_until => return,
                None => {
                    office.idle_until = now + office.line.span(1);
                    office.take_input(clock, self.resumes, &mut self.words);
                    Turn::default()
                }
            };
            let end = match turn.step(&mut office.blotter, &mut office.line, clock).unwrap() {
                Some(Step::Command(commands)) => {
                    self.brakes.set_tries(office.blotter.tries());
                    for command in commands {
                        if let Command::Order { order, slot: Some(slot), .. } = command {
                            self.words.given.push((slot, order, office.blotter.id_out_in(slot)));
                            self.words
                                .given_in_a_halt
                                .extend(self.words.is_halted.then(|| office.blotter.id_out_in(slot)));
                        }
                        rig.tell(self.machine, command);
                    }
                    let delay = if office.line.has_rows_to_write() { self.write_time } else { Some(Duration::ZERO) };
                    // An office whose disk has failed calls its orders back and does no more, and its client goes on.
                    if delay.is_none() {
                        let commands = Turn::give_up(&mut office.blotter, &mut office.line);
                        commands.into_iter().for_each(|command| rig.tell(self.machine, command));
                    }
                    delay.map_or(Time(u64::MAX), |delay| now + delay)
                }
                Some(Step::Tell(events)) => {
                    events.into_iter().for_each(|event| office.tell(event, now, &mut self.words));
                    office.connections.values_mut().for_each(Connection::write);
                    self.words.stops.append(&mut office.stop);
                    now
                }
                None => {
                    if let Some(answers) = &mut self.words.answers {
                        let door = office.door.get_or_insert_with(|| Door::of_trader(&office.line));
                        let given =
                            questions::ask(door, &mut office.blotter, &mut office.line, clock, &self.words.unheard);
                        answers.extend(given.into_iter().map(|answer| (office.first_given, answer)));
                    }
                    continue;
                }
            };
            office.writing = Some((end, turn));
        }
    }
}

impl Office {
    fn tell(&mut self, event: Event, now: Time, words: &mut Words) {
        match (event, &mut words.answers) {
            (Event::Parent(parent), _) => words.parents.push(parent),
            (Event::Balances(held), Some(answers)) => {
                answers.extend(questions::of_holdings(&held, &self.line.listing).map(|it| (self.first_given, it)));
            }
            (Event::Order(ticket), _) => {
                self.note_ending(&ticket, words);
                words.tickets.push((now, ticket));
            }
            _ => {}
        }
    }

    fn note_ending(&mut self, ticket: &Ticket, words: &mut Words) {
        let is_new = !ticket.state.is_working() && self.ended.insert(ticket.number, ticket.slot).is_none();
        let later = self.ended.values().copied().max().filter(|&latest| latest > ticket.slot);
        words.out_of_order.extend(later.filter(|_| is_new && !self.is_recovering).map(|later| (ticket.clone(), later)));
    }

    fn take(&mut self, clock: Time, request: OrderRequest, replaces: Option<String>, words: &mut Words) {
        let id = request.id.clone();
        words.unheard.insert(id.clone(), self.line.mark.next.unwrap_or_default());
        words.next.insert(id.clone(), self.line.first_open(clock));
        if let Err(problem) =
            self.blotter.take(&mut self.line, clock, request, Origin { replaces, ..Origin::default() })
        {
            words.refused.push(id);
            words.refusals.push(problem.code);
        }
    }

    fn take_input(&mut self, clock: Time, resumes: bool, words: &mut Words) {
        self.is_recovering = matches!(self.inputs.front(), Some(Input::Report(Report::Recovered(_))));
        let (blotter, line) = (&mut self.blotter, &mut self.line);
        if let Some(Input::Repeat(OrderRequest { id, .. })) = self.inputs.front() {
            words.denied.extend(Blotter::find(line, id).is_err_and(|it| it.code == Code::NotFound).then(|| id.clone()));
        }
        // The slot of a try that the client has given back may go to another order with the same terms.
        if let Some(Input::Report(Report::Cancelled(_, slot))) = self.inputs.front() {
            words.given.extract_if(self.first_given.., |(given, ..)| given == slot).for_each(drop);
        }
        match self.inputs.pop_front() {
            Some(Input::Report(report)) => line.take_in(blotter, clock, &report),
            Some(Input::Submit(request)) => self.take(clock, request, None, words),
            Some(Input::Replace(id, request)) => self.take(clock, request, Some(id), words),
            Some(Input::CancelAll) => {
                blotter.cancel_all(line, &Default::default(), "owner").unwrap();
                self.stop = blotter.working();
            }
            Some(Input::Halt) => {
                blotter.halt(line, clock, "owner").and_then(|_| blotter.keep_halt(line)).unwrap();
                (self.stop, words.is_halted) = (blotter.working(), true);
            }
            Some(Input::Unhalt) => words.is_halted = blotter.unhalt(line).is_err(),
            Some(Input::Repeat(_) | Input::Parent(_)) if resumes && line.mark.gaps.count() > 0 => {}
            Some(Input::Parent(request)) => {
                let origin = qm_desk::ParentOrigin { user: "owner".into(), ..Default::default() };
                _ = blotter.take_parent(line, clock, request, origin);
            }
            Some(Input::Repeat(request)) => {
                let id = request.id.clone();
                words
                    .retaken
                    .extend(blotter.submit(line, clock, request).is_ok_and(|(_, is_new)| is_new).then_some(id));
            }
            Some(Input::Stop(id)) => self.stop.extend(blotter.stop_retrying(line, &id)),
            Some(Input::Turn(name)) => self.connections.get_mut(&name).unwrap().turn(blotter, line, clock),
            Some(Input::Call(call)) => call(blotter, line),
            None => {}
        }
    }
}
