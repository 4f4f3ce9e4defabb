//! Schedules whose faults last: longer than the stock, longer than the tolerance, or across a handover.
//!
//! Those of [`Plan::drawn`] are brief and many, and look for wrong answers. These look for a venue that stops trading.
//! Each has the least stock with which that must not happen.

use std::ops::Range;

use qm_primitives::{NodeId, NodeSet};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::adversary::{Forgery, Misbehaviour, Tactic};
use crate::cast::{RELAYS, TRADER_CLIENTS, VALIDATORS};
use crate::plan::{SLOT_MS, brief_accident};
use crate::world::Weather;
use crate::{Costs, Harm, Leftovers, Plan, Role};

/// Delays to either side of anything that a timer is likely to be set to, and all under the tolerance.
const DELAYS_MS: [u64; 12] = [20, 40, 100, 200, 300, 450, 700, 1000, 2000, 3000, 4000, 8000];

impl Plan {
    /// One lasting trouble, drawn from `seed`.
    pub fn siege(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ 0x73_6965_6765);
        let mut nodes = Vec::from_iter(NodeId::all());
        nodes.shuffle(rng);
        let weather = [Weather::FAIR, Weather::JITTERY][rng.random_range(0..2)];
        let calm = Self { weather, ..Self::calm(seed, 0) };
        let mut plan = match seed % 8 {
            0..3 => two_attack(calm, rng, &nodes),
            3..5 => split(calm, rng, &nodes),
            5 => staggered_return(calm, rng, &nodes),
            6 => outage(calm, rng, &nodes),
            _ => handover(calm, rng, &nodes),
        };
        plan.stock_slots += plan.least_stock() - Self::calm(seed, 0).stock_slots;
        plan.slots = plan.slots.max(plan.healed_ms() / SLOT_MS + 1);
        let spare = [Role::Validator(rng.random_range(0..VALIDATORS)), Role::Relay(rng.random_range(0..RELAYS))];
        for role in spare {
            if plan.faults_of(role).next().is_none() && rng.random_ratio(1, 5) {
                let start = rng.random_range(0..plan.slots * SLOT_MS / 2);
                plan = plan.with(start..start + rng.random_range(200..6000), [role], brief_accident(rng));
            }
        }
        // Keys are rotated in the thick of it.
        plan.rotation_slots = rng.random_ratio(1, 4).then(|| rng.random_range(20..40));
        plan
    }

    /// The same, when work costs what it does at full size. One in four is on machines that have no time to spare.
    pub fn siege_with_costs(seed: u64) -> Self {
        let costs = if seed / 8 % 4 == 3 { Costs::FULL_SIZE } else { Costs::MAIN_JOB };
        Self { costs: Some(costs), ..Self::siege(seed) }
    }

    /// A node lies while too few are up to convict it, and does what it can to get away. It must pay once they are back.
    pub fn cornered(seed: u64) -> Self {
        use Misbehaviour::{Accuse, Forge, Frame, Lie, LieOnSheet, LieOnTape, Procrastinate, Sneak, VoteWrongly};
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ 0x636f_726e);
        let mut nodes = Vec::from_iter(NodeId::all());
        nodes.shuffle(rng);
        let ([liar, victim, third], start) = ([0, 1, 2].map(|at| nodes[at]), onset(rng));
        let (decoy, lie, away) = match seed % 6 {
            0 => (Some(Accuse(victim)), Lie, 4),
            1 => (Some(Forge(Forgery::Transcript)), [Lie, Sneak][rng.random_range(0..2)], 4),
            2 => (None, Lie, 4),
            3 => (None, VoteWrongly, 4),
            4 => (None, LieOnSheet, 2),
            _ => (None, LieOnTape, 2),
        };
        let first = (start / SLOT_MS + 3) * SLOT_MS;
        let lies = first + decoy.map_or(0, |_| rng.random_range(4..12) * SLOT_MS);
        let back = lies + rng.random_range(8000..10_000);
        let corrupt = |plan: Self, ms, node, how| plan.with(ms, [Role::Node(node)], Harm::Misbehave(how));
        let calm =
            Self { stock_slots: 12 + slots_in(start..back), catch_all: true, ..Self::calm(seed, back / SLOT_MS + 12) };
        let mut plan =
            calm.with(start..back, nodes.iter().rev().take(away).copied().map(Role::Node), brief_accident(rng));
        if let Some(decoy) = decoy {
            plan = corrupt(plan, first..lies, liar, decoy);
        }
        plan = corrupt(plan, lies..lies + 3000, liar, lie);
        if lie == LieOnTape {
            let goes = lies + SLOT_MS + rng.random_range(0..SLOT_MS / 4);
            plan = plan.with(goes..back, [Role::Node(victim)], Harm::Kill(Leftovers::Everything));
        }
        let (later, end) = (back + 4000, plan.slots * SLOT_MS);
        match rng.random_range(0..3) {
            _ if seed % 6 == 2 => corrupt(plan, lies + 3000..lies + 6000, third, Lie),
            0 => corrupt(plan, 0..end, third, Frame(victim)),
            1 => corrupt(plan, later..end, third, Procrastinate(rng.random_range(0..4000))),
            _ => plan,
        }
    }
}

/// Any moment of one of the first slots.
fn onset(rng: &mut ChaCha8Rng) -> u64 {
    // A healthy slot's work is over in its first quarter, so half of all faults start there.
    let within = if rng.random() { SLOT_MS / 4 } else { SLOT_MS };
    rng.random_range(1..4) * SLOT_MS + rng.random_range(0..within)
}

/// Something that a node can keep up for ever, as it leaves no evidence that would eject it.
fn obstruction(rng: &mut ChaCha8Rng) -> Harm {
    use Misbehaviour::{Dawdle, Drag, Quit, Shirk, Snub, Squander};
    use Tactic::{Always, Ambush, InMakings, InProofs, InRuns, InSheets, InTurns, LastLook};
    let ms = DELAYS_MS[rng.random_range(0..DELAYS_MS.len())];
    let drags = [Always, InMakings, InSheets, InRuns, InProofs, InTurns, Ambush, LastLook].map(|how| Drag(how, ms));
    match rng.random_range(0..8) {
        0..2 => Harm::Lag(ms),
        2..6 => Harm::Misbehave(drags[rng.random_range(0..drags.len())]),
        6 => Harm::Misbehave([Dawdle, Quit, Shirk, Snub, Squander][rng.random_range(0..5)]),
        _ => brief_accident(rng),
    }
}

/// Two nodes do their worst, for more than twice as long as the stock would last.
fn two_attack(mut plan: Plan, rng: &mut ChaCha8Rng, nodes: &[NodeId]) -> Plan {
    let first = obstruction(rng);
    let acts_as_a_pair = matches!(first, Harm::Misbehave(Misbehaviour::Drag(Tactic::InTurns | Tactic::Ambush, _)));
    let second = if acts_as_a_pair || rng.random_ratio(1, 4) { first } else { obstruction(rng) };
    for (&node, harm) in nodes.iter().zip([first, second]) {
        let start = onset(rng) + if rng.random_ratio(1, 4) { rng.random_range(0..10_000) } else { 0 };
        plan = plan.with(start..start, [Role::Node(node)], harm);
    }
    let end = plan.healed_ms() + u64::from(plan.least_stock()) * SLOT_MS * 5 / 2;
    plan.faults.iter_mut().for_each(|fault| fault.ms.end = end);
    plan
}

/// Three nodes are cut off from the other four, at once or one after another. All still reach the ledger. In one plan of
/// three, another three follow.
fn split(mut plan: Plan, rng: &mut ChaCha8Rng, nodes: &[NodeId]) -> Plan {
    let mut start = onset(rng);
    for side in [&nodes[..3], &nodes[2..5]].into_iter().take(if rng.random_ratio(1, 3) { 2 } else { 1 }) {
        let (stagger, end) = ([0, 0, 5, 50, 400][rng.random_range(0..5)], start + rng.random_range(4000..14_000));
        for (turn, &node) in (0..).zip(side) {
            plan = plan.with(start + turn * stagger..end, [Role::Node(node)], Harm::SplitFromNodes(1));
        }
        plan.stock_slots += slots_in(start..end);
        start = end + rng.random_range(500..8000);
    }
    plan
}

/// Four nodes are away, and come back one by one. In half the plans one of the other three lies meanwhile, and in half
/// of those it then gives up on every inquiry.
fn staggered_return(mut plan: Plan, rng: &mut ChaCha8Rng, nodes: &[NodeId]) -> Plan {
    let (start, harm) = (onset(rng), brief_accident(rng));
    let mut back = start + rng.random_range(6000..8000);
    for &node in &nodes[..4] {
        plan = plan.with(start..back, [Role::Node(node)], harm);
        back += [0, 300, 1000, 3000].choose(rng).unwrap_or(&0);
    }
    plan.stock_slots += slots_in(start..back);
    if rng.random() {
        let (liar, lies) = ([Role::Node(nodes[4])], (start / SLOT_MS + 2) * SLOT_MS);
        plan = Plan { catch_all: true, ..plan }.with(lies..lies + 3000, liar, Harm::Misbehave(Misbehaviour::Lie));
        if rng.random() {
            plan = plan.with(lies..back + 15_000, liar, Harm::Misbehave(Misbehaviour::Recuse));
        }
    }
    plan
}

/// Most nodes, or the ledger, or everything, is down for up to ten minutes, and comes back at once or bit by bit.
fn outage(mut plan: Plan, rng: &mut ChaCha8Rng, nodes: &[NodeId]) -> Plan {
    let validators = (0..VALIDATORS).map(Role::Validator);
    let servers = nodes.iter().copied().map(Role::Node).chain(validators.clone()).chain((0..RELAYS).map(Role::Relay));
    let (down, harm): (Vec<_>, _) = match rng.random_range(0..6) {
        0 => (validators.take(rng.random_range(2..=VALIDATORS)).collect(), brief_accident(rng)),
        1 => (servers.collect(), Harm::Kill(Leftovers::Everything)),
        2 => (servers.chain((0..TRADER_CLIENTS).map(Role::Traders)).collect(), Harm::Kill(Leftovers::Everything)),
        _ => (servers.take(rng.random_range(3..=nodes.len())).collect(), brief_accident(rng)),
    };
    let (start, longest) = (onset(rng), if rng.random_ratio(1, 8) { 600_000 } else { 140_000 });
    let (end, stagger) = (start + rng.random_range(15_000..longest), [1, 1000, 12_000][rng.random_range(0..3)]);
    for role in down {
        plan = plan.with(start..end + rng.random_range(0..stagger), [role], harm);
    }
    plan
}

/// Up to four operators are replaced, while up to two of those who stay are in the way.
fn handover(mut plan: Plan, rng: &mut ChaCha8Rng, nodes: &[NodeId]) -> Plan {
    let (staying, leaving) = nodes.split_at(nodes.len() - rng.random_range(0..=4));
    let slot = rng.random_range(0..4);
    (plan.new_epoch, plan.slots) = (Some((slot, NodeSet::from_iter(leaving.iter().copied()))), slot + 16);
    for &node in staying.iter().take(rng.random_range(0..=2)) {
        let harm = if rng.random() { Harm::Misbehave(Misbehaviour::Squander) } else { obstruction(rng) };
        let start = onset(rng);
        plan = plan.with(start..start + rng.random_range(3000..20_000), [Role::Node(node)], harm);
    }
    plan
}

/// The stock that three nodes use in this time, as they cannot make any.
fn slots_in(ms: Range<u64>) -> u32 {
    (ms.end - ms.start).div_ceil(SLOT_MS) as u32
}
