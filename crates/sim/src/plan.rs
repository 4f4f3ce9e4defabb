//! What goes wrong in a run, and when.

use std::ops::Range;

use qm_market::Slot;
use qm_primitives::{NodeId, NodeSet};
use qm_proof::Params;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::adversary::{Forgery, Misbehaviour, Tactic, Tampering};
use crate::cast::{RELAYS, TRADER_CLIENTS, VALIDATORS};
use crate::world::Weather;
use crate::{Costs, Demand, Pricing, Role};

/// The length of a slot, in every plan that is drawn.
pub(crate) const SLOT_MS: u64 = 1000;

/// The making, and the reserve of a tape that five nodes have made.
const FEWEST_SAFE_OPENINGS: u8 = 7;

/// The least stock with which no slot may be refused, whatever two nodes do that keep to one way of failing.
const LEAST_STOCK: u32 = 12;
/// The same, against two that watch which crews are named, and choose whom to fail and when.
const LEAST_STOCK_AGAINST_ADAPTIVE: u32 = 24;

/// All that decides a run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Draws the keys, the market and the network's delays.
    pub seed: u64,
    /// How many slots have orders. The run goes on until the venue has recovered.
    pub slots: u64,
    /// The length of a slot.
    pub slot_ms: u64,
    /// The tapes and sheets that the nodes keep.
    pub stock_slots: u32,
    /// How many more they make once the venue has opened.
    pub later_slots: u32,
    /// The nodes whose disks have no room to spare for those.
    pub filling_up: NodeSet,
    /// The tolerance, if it is not the usual one. Silence is fined after five times that, and two beats.
    pub tolerance_slots: Option<u32>,
    /// When the venue serves only some slots. A run starts at 08:00 UTC on a Friday, and slot 0 closes a few seconds later.
    pub pacing: qm_protocol::Pacing,
    /// The network.
    pub weather: Weather,
    // Off in a calm plan. `--costs` in examples/simulate.rs has its gain, why it is off and when to turn it on. See
    // journal/liveness-checks.md.
    /// How long work takes once the venue has opened, if it takes any time.
    pub costs: Option<Costs>,
    /// What traders ask for.
    pub demand: Demand,
    /// How the makers quote.
    pub pricing: Pricing,
    /// Nodes that do not start until the venue has opened.
    pub latecomers: NodeSet,
    /// The slot in which the custodian starts a new epoch, and the seats that it gives to new operators.
    pub new_epoch: Option<(u64, NodeSet)>,
    /// The decrees and measures, if there are any.
    pub emergencies: Option<crate::Emergencies>,
    /// Each with its slot, in order, and not with emergencies. If there are any, the clients choose their own relays.
    pub relay_decrees: Vec<(u64, crate::RelayDecree)>,
    /// How long an epoch serves, if not for a day.
    pub rotation_slots: Option<u32>,
    // Lets a short run reach pruning, and show that disks stay flat. Off by default, so that servers keep what real
    // ones do. Set it in tests of what is kept. See journal/finer-rules.md.
    /// How many slots' proofs and blocks are kept, if not as many as usual. Every disk is then weighed in every slot.
    pub history_slots: Option<u64>,
    // Lets a test compare traces with and without orders, which once showed that a node's choice of peer depended on
    // them. Off by default, as only such comparisons read the trace. Turn it on for those. See journal/simulator.md.
    /// Whether to keep what an observer of every link sees.
    pub tapped: bool,
    // A stricter check of bonds. Off by default, as a plan that strikes three nodes or stalls the ledger may leave too
    // few witnesses. Turn it on if the plan brings them back. See journal/bugs/K28-loose-checks.md, check 6.
    /// Whether every offender must be caught, even one that offends while many nodes are down.
    pub catch_all: bool,
    // Without it, a node that lies in a slice never gets to lie. Off by default, as it is slower. Neither the gain nor
    // the cost was measured. Turn it on to test how tapes are opened. See journal/attack-review.md, "The feigned zero".
    /// Whether tapes are long enough to be opened in slices, as they are in a real venue. That is slower.
    pub sliced_tapes: bool,
    // Tests the real venue's choice of who is busy. Off by default, which saves eight rounds in each run. Turn it on to
    // test slots that are over their peak. See journal/bugs/C2-busy-names-a-trader.md.
    /// Whether secret coins choose the orders of a slot that has too many, as in a real venue. That is slower.
    pub coins: bool,
    /// Whether secret keys break ties, as in a real venue. Without them a slot has one right answer, which is demanded.
    pub keys: bool,
    // Tests the wait that keeps two lives of a client from one pad. Off by default, as the first slots after each start
    // then have no orders. Turn it on to test clients that crash. See journal/simulator.md.
    /// Whether clients hold their orders and quotes back until they are cleared, as real ones do.
    pub client_secrets: bool,
    // Keeps the timing of a plan that was found with such leads. Off by default, as daemons find their own. Turn it on if a
    // plan's situation does not arise without it. See journal/the-lead.md.
    /// Whether clients send half a slot ahead, whatever the faults.
    pub fixed_leads: bool,
    // Keeps a fault that is aimed at a run after its seal on target. Off by default, as real runs start early. Turn it on to
    // test the path that a missing packet or a late node forces. See journal/starting-before-the-seal.md.
    /// Whether every run waits for its seal.
    pub by_seals: bool,
    // Lets nodes sign up to 50 ms sooner, as in a venue of over 128 accounts. Off by default, as this venue is smaller. Turn it on
    // to test that path. See journal/the-roll.md.
    /// Whether relays send rolls.
    pub rolls: bool,
    /// How many times a commitment may be opened. With few, proofs are soon guarded.
    pub openings: u8,
    // Its gain is that the real program can check a run's evidence. Off by default for its cost. Neither was measured.
    // Turn it on in a test that runs `quillmark verify`. See journal/switches.md.
    /// Whether proofs are of full strength, so that the program will read the genesis file. That is much slower.
    pub secure_proofs: bool,
    // Shows that the checks notice a node that signs twice for one place. Off by default, as it is a bug. Turn it on
    // only in that test, in tests/venue/planted.rs. See journal/switches.md.
    /// A planted bug: a process that starts again draws the same random numbers as before, and a node has lost its mark
    /// of the ledger.
    pub stale_entropy: bool,
    // Tests the copies of a lone triple's proofs. Off by default, as no archive runs here, so nothing would be pruned.
    // Turn it on to test what outlasts a triple's disks. See journal/bugs/R1a-a-triples-proofs-on-three-disks.md.
    /// If servers keep proofs for archives: for how many milliseconds each fills a validator's link.
    pub proof_travel_ms: Option<u64>,
    /// The bound on each node's memory, in bytes.
    pub node_memory: u64,
    /// The nodes whose disks an operator changes in turn, each as soon as all say that they are healthy.
    pub new_disks: NodeSet,
    /// The seats whose standbys run from the start, each with a link key of its own.
    pub standbys: NodeSet,
    /// In any order. Those of one role must not overlap.
    pub faults: Vec<Fault>,
}

/// One thing that goes wrong.
#[derive(Clone, Debug)]
pub struct Fault {
    /// When it starts and ends, from the close of slot 0.
    pub ms: Range<u64>,
    /// Whom it strikes.
    pub role: Role,
    /// What it is.
    pub harm: Harm,
}

/// What can go wrong with a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// It is killed, and later started with what is left on its disk.
    Kill(Leftovers),
    /// It is frozen.
    Pause,
    /// It is cut off from everyone but those on the same side.
    Partition(usize),
    /// A node is cut off from the nodes on other sides, and from nobody else.
    SplitFromNodes(usize),
    /// Its link to this one process is down.
    CutFrom(Role),
    /// It takes this many milliseconds longer to read or write a state or a tape.
    SlowDisk(u64),
    /// Each such read or write hangs for just this many milliseconds, however many others are under way.
    HungDisk(u64),
    /// All its work takes this many times as long, in a plan with costs.
    SlowCores(u32),
    /// All that it sends arrives this many milliseconds late.
    Lag(u64),
    /// A validator's link takes this many milliseconds for each proof, and carries one at a time.
    Narrow(u64),
    /// Its clock is off by this many milliseconds.
    Skew(i64),
    /// Its disk is full. If it halts, it is started again at the end.
    FullDisk,
    /// A copy of a node runs under its link key, whether or not the first machine does.
    Overlap,
    /// It is corrupt.
    Misbehave(Misbehaviour),
    /// A node is started again with a program that spoils the balances, and at the end with its own.
    Tamper(Tampering),
}

/// What a restarted process finds on its disk. It always has its identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leftovers {
    /// All that it wrote.
    Everything,
    /// A backup from when the venue opened.
    Old,
    /// Files whose contents are wrong, though their checksums pass.
    Garbled,
    /// Nothing.
    Nothing,
}

impl Fault {
    /// The slots that take packets while it lasts. An adversary acts in these.
    pub(crate) fn slots(&self, slot_ms: u64) -> Range<Slot> {
        Slot(self.ms.start / slot_ms + 1)..Slot(self.ms.end / slot_ms + 1)
    }
}

impl Harm {
    /// Whether the process may be unheard while it lasts.
    pub(crate) fn silences(self) -> bool {
        match self {
            Self::Kill(_) | Self::Pause | Self::Partition(_) | Self::FullDisk => true,
            Self::SplitFromNodes(_) | Self::Lag(_) | Self::Narrow(_) | Self::Skew(_) | Self::Tamper(_) => false,
            Self::CutFrom(_) | Self::SlowDisk(_) | Self::HungDisk(_) | Self::SlowCores(_) | Self::Overlap => false,
            Self::Misbehave(how) => {
                matches!(how, Misbehaviour::Withhold | Misbehaviour::Garble | Misbehaviour::Shirk | Misbehaviour::Quit)
            }
        }
    }
}

impl Plan {
    /// A run in which nothing goes wrong.
    pub fn calm(seed: u64, slots: u64) -> Self {
        Self {
            seed,
            slots,
            slot_ms: SLOT_MS,
            stock_slots: 4,
            later_slots: 0,
            filling_up: NodeSet::EMPTY,
            tolerance_slots: None,
            pacing: Default::default(),
            weather: Weather::FAIR,
            costs: None,
            demand: Demand::Mixed,
            pricing: Pricing::Restless,
            latecomers: NodeSet::EMPTY,
            new_epoch: None,
            emergencies: None,
            relay_decrees: Vec::new(),
            rotation_slots: None,
            history_slots: None,
            tapped: false,
            catch_all: false,
            sliced_tapes: false,
            coins: false,
            keys: true,
            client_secrets: false,
            fixed_leads: false,
            by_seals: false,
            rolls: false,
            openings: Params::toy().openings,
            secure_proofs: false,
            stale_entropy: false,
            proof_travel_ms: None,
            node_memory: u64::MAX,
            new_disks: NodeSet::EMPTY,
            standbys: NodeSet::EMPTY,
            faults: Vec::new(),
        }
    }

    /// The plan with one more fault, for each of `roles`.
    #[must_use]
    pub fn with(mut self, ms: Range<u64>, roles: impl IntoIterator<Item = Role>, harm: Harm) -> Self {
        self.faults.extend(roles.into_iter().map(|role| Fault { ms: ms.clone(), role, harm }));
        self
    }

    /// The plan with no early start.
    #[must_use]
    pub fn by_seals(self) -> Self {
        Self { by_seals: true, ..self }
    }

    /// A mix of faults, drawn from `seed`. At most two nodes are corrupt or lose their disks, and at most one
    /// validator does. Any number may be down at once.
    pub fn drawn(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ 0x706c_616e);
        let mut plan = Self { stock_slots: rng.random_range(3..8), ..Self::calm(seed, 12) };
        if seed % 4 == 3 {
            plan.openings = FEWEST_SAFE_OPENINGS;
        }
        let mut nodes: Vec<_> = NodeId::all().collect();
        nodes.shuffle(rng);
        let (unlucky, others) = nodes.split_at(2);
        let victim = others[rng.random_range(0..others.len())];

        plan.weather = if rng.random_ratio(1, 4) { Weather::FOUL } else { Weather::FAIR };
        match rng.random_range(0..12) {
            0 => plan.latecomers = unlucky.iter().copied().collect(),
            1 => plan.new_epoch = Some((rng.random_range(0..6), NodeSet::EMPTY)),
            2 => plan.new_epoch = Some((rng.random_range(0..6), unlucky[0].into())),
            _ => {}
        }
        let absent = plan.latecomers | plan.new_epoch.map_or(NodeSet::EMPTY, |(_, replaced)| replaced);
        for &node in unlucky.iter().filter(|&&node| !absent.contains(node)) {
            let misbehaviour = Misbehaviour::of_nodes(victim).choose(rng).copied().filter(|_| rng.random_ratio(3, 5));
            let harm = misbehaviour.map_or_else(|| any_accident(rng), Harm::Misbehave);
            let is_long = harm.silences() && harm != Harm::Misbehave(Misbehaviour::Garble) && rng.random_ratio(1, 8);
            if is_long {
                // So that it is fined after twelve beats, and the run stays short.
                plan.tolerance_slots = Some(2);
            }
            plan = plan.with(span(rng, if is_long { 16_000..18_000 } else { 200..6000 }), [Role::Node(node)], harm);
        }

        let (validators, relays) = ((0..VALIDATORS).map(Role::Validator), (0..RELAYS).map(Role::Relay));
        let others = others.iter().copied().map(Role::Node);
        match rng.random_range(0..10) {
            // With the two unlucky ones, that can leave three nodes, or one.
            0..3 => {
                let (when, harm) = (span(rng, 500..7000), brief_accident(rng));
                plan = plan.with(when, others.take(rng.random_range(2..=4)), harm);
            }
            3 => {
                let everyone = NodeId::all().map(Role::Node).chain(validators).chain(relays);
                let cut = Self { faults: Vec::new(), latecomers: NodeSet::EMPTY, new_epoch: None, ..plan };
                return cut.with(span(rng, 100..4000), everyone, Harm::Kill(Leftovers::Everything));
            }
            4 => return plan.with(span(rng, 500..12_000), validators.take(2), brief_accident(rng)),
            _ => {}
        }
        if rng.random() {
            let validator = Role::Validator(rng.random_range(0..VALIDATORS));
            let misbehaviour = Misbehaviour::of_validators(victim).choose(rng).copied().filter(|_| rng.random());
            let harm = misbehaviour.map_or_else(|| any_accident(rng), Harm::Misbehave);
            plan = plan.with(span(rng, 200..6000), [validator], harm);
        }
        if rng.random_ratio(1, 3) {
            let misbehaviour = Misbehaviour::OF_RELAYS.choose(rng).copied().filter(|_| rng.random());
            let harm = misbehaviour.map_or_else(|| brief_accident(rng), Harm::Misbehave);
            plan = plan.with(span(rng, 200..6000), [Role::Relay(rng.random_range(0..RELAYS))], harm);
        }
        if rng.random_ratio(1, 3) {
            let traders = Role::Traders(rng.random_range(0..TRADER_CLIENTS));
            plan = plan.with(span(rng, 100..4000), [traders], any_accident(rng));
        } else if rng.random_ratio(1, 3) {
            let (client, ways) = match rng.random_range(0..=TRADER_CLIENTS) {
                TRADER_CLIENTS => (Role::Makers, &Misbehaviour::OF_MAKERS[..]),
                traders => (Role::Traders(traders), &Misbehaviour::OF_TRADERS[..]),
            };
            let harm = Harm::Misbehave(ways[rng.random_range(0..ways.len())]);
            plan = plan.with(span(rng, 1000..6000), [client], harm);
        }
        plan
    }

    /// The same faults, in a venue whose runs and proofs are slow enough for each slot to begin before the last is
    /// over.
    pub fn drawn_with_costs(seed: u64) -> Self {
        let costs = Costs::with_runs_of(400 + seed % 5 * 100);
        Self { costs: Some(costs), stock_slots: 12, ..Self::drawn(seed) }
    }

    /// One honest node has gap after gap, each under the tolerance, for the whole run. Two
    /// others demand its headers and send its old notices again, and a validator leaves out what it says.
    pub fn flickering(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ 0x666c_6963);
        let (tolerance, slots) = [(2, 100), (4, 40), (10, 40)][(seed % 3) as usize];
        let mut plan = Self { tolerance_slots: Some(tolerance), stock_slots: 24, ..Self::calm(seed, slots) };
        let mut nodes: Vec<_> = NodeId::all().collect();
        nodes.shuffle(rng);
        let (victim, whole, longest_ms) = (nodes[0], 0..slots * SLOT_MS, u64::from(tolerance) * SLOT_MS);
        for (role, how) in [
            (Role::Node(nodes[1]), Misbehaviour::Hound(victim)),
            (Role::Node(nodes[2]), Misbehaviour::Frame(victim)),
            (Role::Validator(rng.random_range(0..VALIDATORS)), Misbehaviour::Censor(victim)),
        ] {
            plan = plan.with(whole.clone(), [role], Harm::Misbehave(how));
        }
        let usual = rng.random_bool(0.5).then_some(Harm::Kill(Leftovers::Everything));
        let (mut start, longest_up_ms) =
            (rng.random_range(1000..3000), [1000, longest_ms * 3 / 4][rng.random_range(0..2)]);
        while start < whole.end {
            let end = start + rng.random_range(longest_ms / 2..longest_ms - 50);
            plan = plan.with(start..end, [Role::Node(victim)], usual.unwrap_or_else(|| brief_accident(rng)));
            start = end + rng.random_range(500..longest_up_ms);
        }
        plan
    }

    /// The same plan, in which the first node that is struck runs a tampered program instead, for as long.
    #[must_use]
    pub fn tampered(mut self) -> Self {
        let how = if self.seed.is_multiple_of(3) { Tampering::Traders } else { Tampering::Everybody };
        let first = self.faults.iter_mut().find(|fault| matches!(fault.role, Role::Node(_)));
        first.into_iter().for_each(|fault| fault.harm = Harm::Tamper(how));
        self
    }

    /// The same plan, in which the first node that is struck instead signs something false, and no share in a full crew.
    #[must_use]
    pub fn forging(mut self) -> Self {
        use Misbehaviour::{Forge, Procrastinate, Sneak, VoteWrongly};
        let ways = [VoteWrongly, Forge(Forgery::ShortRoots), VoteWrongly, Procrastinate(self.seed % 7 * 1000), Sneak];
        let how = ways[(self.seed % 5) as usize];
        let first = self.faults.iter_mut().find(|fault| matches!(fault.role, Role::Node(_)));
        first.into_iter().for_each(|fault| fault.harm = Harm::Misbehave(how));
        self
    }

    /// The least stock with which these faults may cost no slot, as long as five nodes are sound.
    pub fn least_stock(&self) -> u32 {
        use Misbehaviour::{Drag, Snub};
        let adapts = |harm| matches!(harm, Harm::Misbehave(Snub | Drag(Tactic::InTurns | Tactic::Ambush, _)));
        if self.faults.iter().any(|fault| adapts(fault.harm)) { LEAST_STOCK_AGAINST_ADAPTIVE } else { LEAST_STOCK }
    }

    /// What goes wrong, in one line.
    pub fn summary(&self) -> String {
        let faults = self.faults.iter().map(|fault| format!("{:?} {:?} {:?}", fault.role, fault.harm, fault.ms));
        let epoch = self.new_epoch.map(|(slot, seats)| format!("new epoch in slot {slot} for {seats:?}"));
        Vec::from_iter([format!("stock {}", self.stock_slots)].into_iter().chain(epoch).chain(faults)).join("; ")
    }

    /// Whether clients send half a slot ahead, and do not find their own leads as daemons do by default. A plan that steps a
    /// clock or delays a link by up to 3/8 of a slot expects no packet to be missed, which takes that much.
    pub(crate) fn has_fixed_leads(&self) -> bool {
        self.fixed_leads || self.faults.iter().any(|fault| matches!(fault.harm, Harm::Skew(_) | Harm::Lag(_)))
    }

    /// When the last fault ends.
    pub(crate) fn healed_ms(&self) -> u64 {
        self.faults.iter().map(|fault| fault.ms.end).max().unwrap_or(0)
    }

    /// Whether a role misbehaves at any time.
    pub(crate) fn is_corrupt(&self, role: Role) -> bool {
        self.faults_of(role).any(|fault| matches!(fault.harm, Harm::Misbehave(_) | Harm::Tamper(_)))
    }

    /// The faults of one role.
    pub(crate) fn faults_of(&self, role: Role) -> impl Iterator<Item = &Fault> + Clone {
        self.faults.iter().filter(move |fault| fault.role == role)
    }
}

fn span(rng: &mut ChaCha8Rng, length_ms: Range<u64>) -> Range<u64> {
    // A healthy slot's work is over in its first quarter, so half of all faults start there.
    let within = if rng.random() { SLOT_MS / 4 } else { SLOT_MS };
    let start = rng.random_range(0..6) * SLOT_MS + rng.random_range(0..within);
    start..start + rng.random_range(length_ms)
}

pub(crate) fn brief_accident(rng: &mut ChaCha8Rng) -> Harm {
    [Harm::Kill(Leftovers::Everything), Harm::Pause, Harm::Partition(1)][rng.random_range(0..3)]
}

fn any_accident(rng: &mut ChaCha8Rng) -> Harm {
    match rng.random_range(0..8) {
        0 => Harm::Kill(Leftovers::Old),
        1 => Harm::Kill(Leftovers::Garbled),
        2 => Harm::Kill(Leftovers::Nothing),
        3 => Harm::Skew(rng.random_range(-3000..3000)),
        4 => Harm::FullDisk,
        _ => brief_accident(rng),
    }
}
