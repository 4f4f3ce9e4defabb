//! Machines and the network between them, on virtual time. It drives any [`Core`], and knows nothing of the venue.
//!
//! Everything that happens is an entry in one queue, ordered by time and then by when it was entered, and every delay
//! and loss is drawn from one seed. So a run repeats exactly.

mod chance;
mod load;
mod network;
mod process;

use std::any::Any;
use std::collections::BTreeMap;
use std::time::Duration;

use borsh::BorshSerialize;
use qm_market::Slot;
use qm_primitives::{ClockStep, Time, VerifyingKey};
use qm_protocol::{Admission, Core, Kind, Message, Peer, Step, WorkerId};
use rand::RngExt;

use chance::Chance;
pub(crate) use load::{Load, drag};
use network::{LinkId, Network};
pub use network::{Transmission, Weather};
pub(crate) use process::Input;
use process::{Effect, Hosted, Process};

/// A machine's place in the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MachineId(pub usize);

/// A note of some core's own type.
pub type AnyNote = Box<dyn Any + Send>;

/// What the world hands back to whoever runs it.
pub enum Happening {
    /// A main core reported a note.
    Report(MachineId, AnyNote),
    /// A core sent a message, whether or not it arrives.
    Sent(MachineId, Box<Message>),
    /// A core halted its process.
    Halt(MachineId, String),
}

/// A message that a core was given, though a real shell would have dropped it unread.
pub(crate) struct Unlisted {
    pub from: MachineId,
    pub to: MachineId,
    /// What the receiver calls the sender.
    pub peer: Peer,
    pub kind: Kind,
}

struct Machine {
    key: VerifyingKey,
    process: Option<Box<dyn Process>>,
    /// Counts starts, so that nothing meant for an earlier process reaches a later one.
    life: u32,
    skew_us: i64,
    /// The skew that its main core has been told of. A worker's time runs evenly, as in a real process.
    followed_us: i64,
    /// While it is paused, what it has not yet seen.
    backlog: Option<Vec<Entry>>,
    /// When each of its cores was last given something, so that each sees its input in order.
    busy_until: BTreeMap<Option<WorkerId>, Time>,
    alarms: BTreeMap<Option<WorkerId>, Time>,
}

impl Machine {
    fn skew_of(&self, core: Option<WorkerId>) -> i64 {
        if core.is_none() { self.followed_us } else { 0 }
    }

    fn is_answering(&self) -> bool {
        self.process.is_some() && self.backlog.is_none()
    }
}

enum Entry {
    Input {
        to: MachineId,
        life: u32,
        core: Option<WorkerId>,
        input: Input,
    },
    Alarm {
        to: MachineId,
        life: u32,
        core: Option<WorkerId>,
        set_for: Time,
    },
    Arrival {
        from: MachineId,
        to: MachineId,
        link: LinkId,
        message: Message,
    },
    /// A worker has paid for a step.
    Step {
        to: MachineId,
        life: u32,
        effects: Vec<Effect>,
    },
    /// Every process tries the links that it wants and lacks, and finds which are dead.
    Dial,
}

/// The simulated world.
pub struct World {
    now: Time,
    chance: Chance,
    queue: BTreeMap<(Time, u64), Entry>,
    entered: u64,
    machines: Vec<Machine>,
    network: Network,
    happenings: Vec<Happening>,
    pub(crate) load: Load,
    /// Whether what nodes tell each other of their receipts is lost.
    pub(crate) by_seals: bool,
    /// Sees all that main cores are given.
    pub(crate) listener: Option<Listener>,
    /// What each machine's shell would take. Its core is given the rest too, as it must be safe without that help.
    pub(crate) admissions: BTreeMap<MachineId, Admission>,
    pub(crate) unlisted: Vec<Unlisted>,
    pub(crate) steps: BTreeMap<(Slot, Step), Vec<Time>>,
}

type Listener = Box<dyn FnMut(MachineId, Time, &Input)>;

const DIAL_PERIOD: Duration = Duration::from_millis(100);
/// The most that a worker takes to get to a note.
const WORKER_LAG_US: u64 = 200;

/// Whether a real shell would read this message, going by its first two bytes and its length.
fn is_read(admission: &Admission, from: Peer, message: &Message) -> bool {
    let mut start = [0; 2];
    // It fails for lack of room once it has written those.
    _ = message.serialize(&mut start.as_mut_slice());
    Kind::of(&start) == Some(message.kind()) && admission.admits(from, message)
}

impl World {
    /// An empty world.
    pub fn new(seed: u64, start: Time, weather: Weather) -> Self {
        let mut world = Self {
            now: start,
            chance: Chance::new(seed),
            queue: BTreeMap::new(),
            entered: 0,
            machines: Vec::new(),
            network: Network::new(weather),
            happenings: Vec::new(),
            load: Load::default(),
            by_seals: false,
            listener: None,
            admissions: BTreeMap::new(),
            unlisted: Vec::new(),
            steps: BTreeMap::new(),
        };
        world.enter(start, Entry::Dial);
        world
    }

    /// The true time.
    pub fn now(&self) -> Time {
        self.now
    }

    /// Adds a machine that holds the secret half of `key`. Nothing runs on it yet.
    pub fn add_machine(&mut self, key: VerifyingKey) -> MachineId {
        let (busy_until, alarms) = Default::default();
        self.machines.push(Machine {
            key,
            process: None,
            life: 0,
            skew_us: 0,
            followed_us: 0,
            backlog: None,
            busy_until,
            alarms,
        });
        MachineId(self.machines.len() - 1)
    }

    /// Starts `core` on a machine, in place of whatever ran there.
    pub fn start(&mut self, id: MachineId, core: impl Core) {
        self.kill(id);
        let machine = &mut self.machines[id.0];
        machine.process = Some(Box::new(Hosted::new(core)));
        machine.followed_us = machine.skew_us;
        self.give(id, None, Input::Start, Duration::ZERO);
    }

    /// Ends a machine's process at once. What it had sent is still on its way.
    pub fn kill(&mut self, id: MachineId) {
        let machine = &mut self.machines[id.0];
        machine.life += 1;
        (machine.process, machine.backlog) = (None, None);
        machine.alarms.clear();
        machine.busy_until.clear();
        self.network.forget(id);
        self.load.forget(id);
    }

    /// Whether a process runs on `id`, is not paused, and is not cut off from `from`.
    pub fn answers(&self, id: MachineId, from: MachineId) -> bool {
        self.machines[id.0].is_answering() && !self.network.apart(id, from)
    }

    /// Freezes a process.
    pub fn pause(&mut self, id: MachineId) {
        self.machines[id.0].backlog.get_or_insert_default();
    }

    /// Lets it see all that it missed.
    pub fn resume(&mut self, id: MachineId) {
        for entry in self.machines[id.0].backlog.take().unwrap_or_default() {
            self.happen(entry);
        }
    }

    /// Puts a machine on one side of a partition. All start on side 0.
    pub fn set_side(&mut self, id: MachineId, side: usize) {
        self.network.sides.insert(id, side);
    }

    /// Puts a machine in a clique. Members of different cliques cannot reach each other, but can reach everyone else.
    pub fn set_clique(&mut self, id: MachineId, clique: usize) {
        self.network.cliques.insert(id, clique);
    }

    /// Cuts the link between two machines, or mends it.
    pub fn set_cut(&mut self, a: MachineId, b: MachineId, is_cut: bool) {
        self.network.cuts.extend([((a, b), is_cut), ((b, a), is_cut)]);
    }

    /// Makes all that a machine sends from now on arrive this much later.
    pub fn set_lag(&mut self, id: MachineId, lag: Duration) {
        self.network.lags.insert(id, lag);
    }

    /// Makes all that is sent to a machine queue for one path, which carries this many bytes a second.
    pub fn set_width(&mut self, id: MachineId, bytes: u64) {
        self.network.widths.entry(id).or_insert((0, Time(0))).0 = bytes.max(1);
    }

    /// Makes a proof take this much longer than other messages to reach a validator.
    pub fn set_proof_travel(&mut self, time: Duration) {
        self.network.proof_travel = time;
    }

    /// Each proof fills a validator's link for this long, or else for the usual time.
    pub fn set_narrow(&mut self, id: MachineId, time: Option<Duration>) {
        self.network.narrow.remove(&id);
        self.network.narrow.extend(time.map(|time| (id, time)));
    }

    /// Sets a machine's clock ahead of the true time, or behind it.
    pub fn set_skew(&mut self, id: MachineId, skew_us: i64) {
        let machine = &mut self.machines[id.0];
        let (step, life) = (ClockStep(skew_us - std::mem::replace(&mut machine.skew_us, skew_us)), machine.life);
        self.enter(self.now, Entry::Input { to: id, life, core: None, input: Input::ClockSet(step) });
    }

    /// Changes how the network treats messages.
    pub fn set_weather(&mut self, weather: Weather) {
        self.network.weather = weather;
    }

    /// Keeps what an observer of every link sees from now on.
    pub fn tap(&mut self) {
        self.network.trace.get_or_insert_default();
    }

    /// What the tap has seen.
    pub fn trace(&self) -> &[Transmission] {
        self.network.trace.as_deref().unwrap_or_default()
    }

    /// Passes a note to a machine's main core, after `delay`. It must be of that core's type.
    pub fn tell(&mut self, id: MachineId, note: impl Any + Send, delay: Duration) {
        self.give(id, None, Input::Note(Box::new(note)), delay);
    }

    /// Runs until something happens, or until `end`. It returns nothing only at `end`.
    pub fn run_until(&mut self, end: Time) -> Vec<Happening> {
        while self.happenings.is_empty() {
            let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = self.now.max(end);
                break;
            };
            let ((at, _), entry) = next.remove_entry();
            self.now = at;
            self.happen(entry);
        }
        std::mem::take(&mut self.happenings)
    }

    fn enter(&mut self, at: Time, entry: Entry) {
        self.entered += 1;
        self.queue.insert((at.max(self.now), self.entered), entry);
    }

    fn give(&mut self, to: MachineId, core: Option<WorkerId>, input: Input, delay: Duration) {
        let machine = &mut self.machines[to.0];
        let busy_until = machine.busy_until.entry(core).or_default();
        *busy_until = (self.now + delay).max(*busy_until);
        let (at, life) = (*busy_until, machine.life);
        self.enter(at, Entry::Input { to, life, core, input });
    }

    fn happen(&mut self, entry: Entry) {
        if let Entry::Input { to, .. } | Entry::Alarm { to, .. } | Entry::Arrival { to, .. } | Entry::Step { to, .. } =
            entry
            && let Some(backlog) = &mut self.machines[to.0].backlog
        {
            return backlog.push(entry);
        }
        if let Entry::Input { to, core: Some(worker), .. } | Entry::Alarm { to, core: Some(worker), .. } = entry
            && let Some(until) = self.load.busy_until(to, worker).filter(|&until| until > self.now)
        {
            return self.enter(until, entry);
        }
        match entry {
            Entry::Input { to, life, core, input } if self.machines[to.0].life == life => self.feed(to, core, input),
            Entry::Alarm { to, life, core, set_for } if self.machines[to.0].life == life => {
                if self.machines[to.0].alarms.get(&core) == Some(&set_for) {
                    self.machines[to.0].alarms.remove(&core);
                    self.feed(to, core, Input::Tick);
                }
            }
            Entry::Step { to, life, effects } if self.machines[to.0].life == life => self.carry_out(to, effects),
            Entry::Input { .. } | Entry::Alarm { .. } | Entry::Step { .. } => {}
            Entry::Arrival { from, to, link, message } => {
                if let Some(peer) = self.network.sender(link, to) {
                    if self.admissions.get(&to).is_some_and(|admission| !is_read(admission, peer, &message)) {
                        self.unlisted.push(Unlisted { from, to, peer, kind: message.kind() });
                    }
                    self.feed(to, None, Input::Message(peer, message));
                }
            }
            Entry::Dial => {
                let keys: Vec<_> = self.machines.iter().map(|each| each.is_answering().then_some(each.key)).collect();
                for (to, input) in self.network.mend(self.now, &keys) {
                    let life = self.machines[to.0].life;
                    self.enter(self.now, Entry::Input { to, life, core: None, input });
                }
                self.enter(self.now + DIAL_PERIOD, Entry::Dial);
            }
        }
    }

    pub(crate) fn feed(&mut self, id: MachineId, core: Option<WorkerId>, input: Input) {
        let machine = &mut self.machines[id.0];
        if let Input::ClockSet(step) = input {
            machine.followed_us += step.0;
            machine.alarms.remove(&None);
        }
        let now = Time(self.now.0.saturating_add_signed(machine.skew_of(core)));
        let Some(process) = &mut machine.process else { return };
        if let (Some(listener), None) = (&mut self.listener, core) {
            listener(id, self.now, &input);
        }
        let _span = tracing::info_span!("on", machine = id.0, ms = self.now.0 / 1000 % 1_000_000).entered();
        let effects = process.feed(now, core, input);
        let (life, worker) = (machine.life, core.and_then(|worker| Some((worker, process.worker(worker)?))));
        match worker.and_then(|(worker, kind)| self.load.charge(self.now, (id, worker), kind, &effects)) {
            Some(paid) => self.enter(paid, Entry::Step { to: id, life, effects }),
            None => self.carry_out(id, effects),
        }
        self.set_alarm(id, core);
    }

    fn carry_out(&mut self, id: MachineId, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::Send(_, Message::Agreeing(..)) if self.by_seals => {}
                Effect::Send(peers, message) => {
                    self.send(id, &peers, &message);
                    self.happenings.push(Happening::Sent(id, Box::new(message)));
                }
                Effect::Know { peer, key, dial } => self.network.know(id, peer, key, dial),
                Effect::Forget(peer) => self.network.unlist(id, peer),
                Effect::Hangup(peer) => self.network.hang_up(id, peer),
                Effect::Give(core, input) => {
                    let lag = Duration::from_micros(self.chance.within(self.now, id).random_range(0..WORKER_LAG_US));
                    self.give(id, core, input, lag);
                }
                Effect::Report(note) => self.happenings.push(Happening::Report(id, note)),
                Effect::Trace(slot, step) => self.steps.entry((slot, step)).or_default().push(self.now),
                Effect::Halt(why) => {
                    self.happenings.push(Happening::Halt(id, why));
                    return self.kill(id);
                }
            }
        }
    }

    fn send(&mut self, from: MachineId, peers: &[Peer], message: &Message) {
        for &peer in peers {
            for (at, to, link) in self.network.carry(self.now, from, peer, message, &mut self.chance) {
                self.enter(at, Entry::Arrival { from, to, link, message: message.clone() });
            }
        }
    }

    fn set_alarm(&mut self, to: MachineId, core: Option<WorkerId>) {
        let machine = &mut self.machines[to.0];
        let Some(wake) = machine.process.as_ref().and_then(|process| process.wake_at(core)) else {
            machine.alarms.remove(&core);
            return;
        };
        if machine.alarms.insert(core, wake) != Some(wake) {
            // A core that asks for the past must not stop the clock.
            let at =
                Time(wake.0.saturating_add_signed(-machine.skew_of(core))).max(self.now + Duration::from_micros(50));
            let life = machine.life;
            self.enter(at, Entry::Alarm { to, life, core, set_for: wake });
        }
    }
}
