//! Gathers receipts into seals, and judges other leaders' seals.
//!
//! Slots are sealed in order. A slot's time starts at its close, or when the slot before it was sealed if that is
//! later, since nodes do not sign until then. Its **cutoff** is a grace after the third receipt, which is at least one
//! honest node's. That follows the nodes' clocks and load, and not this validator's. Without three receipts the cutoff
//! is a fixed time after the start.
//!
//! A leader seals at the cutoff, or from the close on as soon as it holds the receipts of all the nodes that it expects: those in the
//! last seal, and those that were in time for the last cutoff. So a node that fails costs one slot one grace at most,
//! and one that is back is in again after one slot. It costs none if five receipts say that they have just **lost** it.
//!
//! A voter refuses a seal that lacks a receipt which it has held for a while. If a seal lacks a node of the last seal,
//! the voter first waits for that node's receipt until nearly the cutoff. So a hostile leader can leave out only a node
//! that is late, or that was absent from the last slot too, and the next honest leader lets that one in.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{ClockStep, FULL_CREW, NODES, NodeId, NodeSet, SMALL_CREW, Time};
use qm_protocol::{FullReceipt, Schedule, Seal, TableLayout};

/// The longest wait for the other receipts, once there are three.
const GRACE: Duration = Duration::from_millis(250);
/// The wait for three receipts, while three nodes are known to be up.
const PATIENCE: Duration = Duration::from_millis(750);
/// A node counts as up for this long after its last receipt, and two slots more.
const UP_FOR: Duration = Duration::from_secs(1);
/// No slot is sealed longer than this before its close. Nodes whose clocks were all fast would use up slots for good.
const EARLIEST: Duration = Duration::from_secs(10);
/// Receipts are kept for this many slots after the next, as nodes may see a seal before this validator does.
const SLOTS_AHEAD: u64 = 2;

/// What a voter makes of a proposal.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Judgement {
    Sound,
    Unsound(&'static str),
    /// Its seal lacks these receipts.
    Censors(Vec<FullReceipt>),
    /// Too early to say, until this time or until more is known.
    Wait(Option<Time>),
}

pub(crate) struct Sealing {
    /// The next slot to be sealed.
    slot: Slot,
    /// When that became so.
    since: Time,
    /// The nodes that every validator expects.
    required: NodeSet,
    /// Those that this one expects as well.
    returning: NodeSet,
    /// Those that nobody heard in the last slot. If one still gives receipts, it is waited for as any other.
    isolated: NodeSet,
    last_cutoff: Time,
    /// Checked, with the time of their arrival.
    held: BTreeMap<(Slot, NodeId), (FullReceipt, Time)>,
    last_heard: [Time; NODES],
}

/// Short enough that a node which is always nearly too late cannot make the seals fall behind the slots.
fn grace(schedule: &Schedule) -> Duration {
    GRACE.min(schedule.slot_length() / 2)
}

impl Sealing {
    /// Knowing nothing of the last seal, it expects everybody.
    pub fn new(now: Time, slot: Slot) -> Self {
        Self {
            slot,
            since: now,
            required: NodeSet::ALL,
            returning: NodeSet::EMPTY,
            isolated: NodeSet::EMPTY,
            last_cutoff: Time(0),
            held: BTreeMap::new(),
            last_heard: [now; NODES],
        }
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.last_heard.iter_mut().chain([&mut self.since, &mut self.last_cutoff]));
        step.shift(self.held.values_mut().map(|(_, arrived)| arrived));
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    pub fn is_far_ahead(&self, slot: Slot) -> bool {
        slot.0 > self.slot.0 + SLOTS_AHEAD
    }

    /// Whether a receipt for this place would be kept.
    pub fn wants(&self, slot: Slot, node: NodeId) -> bool {
        slot >= self.slot && !self.is_far_ahead(slot) && !self.held.contains_key(&(slot, node))
    }

    /// Keeps a checked receipt that it [`wants`](Self::wants).
    pub fn hold(&mut self, now: Time, full: FullReceipt) {
        let (slot, node) = (full.receipt.body.slot, full.receipt.body.node);
        self.last_heard[node.index()] = now;
        self.held.insert((slot, node), (full, now));
    }

    /// One of the held receipts with this root, whose table need not be hashed again.
    pub fn twin(&self, of: &FullReceipt) -> Option<&FullReceipt> {
        self.held.values().map(|(full, _)| full).find(|full| full.receipt.body.root == of.receipt.body.root)
    }

    /// Takes note of a node's first receipt for a slot that is sealed without it.
    pub fn heard_late(&mut self, now: Time, slot: Slot, node: NodeId) {
        self.last_heard[node.index()] = now;
        if slot.0 + 1 == self.slot.0 && now <= self.last_cutoff {
            self.returning.insert(node);
        }
    }

    /// Drops the receipts that the ledger would no longer take.
    pub fn retain(&mut self, mut valid: impl FnMut(&FullReceipt) -> bool) {
        self.held.retain(|_, (full, _)| valid(full));
    }

    /// Moves on to the slot after `slot`, and gives back the receipts that missed its seal.
    pub fn sealed(&mut self, now: Time, schedule: &Schedule, slot: Slot, nodes: NodeSet) -> Vec<FullReceipt> {
        self.last_cutoff = self.cutoff(schedule);
        (self.returning, self.isolated) = (self.nodes(), self.unheard());
        self.required = if nodes.len() < SMALL_CREW { NodeSet::ALL } else { nodes };
        (self.slot, self.since) = (Slot(slot.0 + 1), now);
        let passed = self.held.extract_if(.., |&(at, _), _| at <= slot);
        passed.filter(|&((_, node), _)| !nodes.contains(node)).map(|(_, (full, _))| full).collect()
    }

    /// When a leader seals the next slot, unless another receipt comes first.
    pub fn due(&self, schedule: &Schedule, layout: TableLayout) -> Time {
        if (self.nodes() | self.lost()).covers(self.required | self.returning) {
            // Three receipts include an honest node's word that the close is at most `ahead`. If this clock is far from that, it is
            // not waited for.
            let close = schedule.close(self.slot);
            let earliest = if layout.has_rolls() { Schedule::earliest_receipt } else { Schedule::last_forward_time };
            let ahead = close.since(earliest(schedule, self.slot));
            let all_in = self.receipts().map(|&(_, arrived)| arrived).max().filter(|&at| close <= at + 2 * ahead);
            self.since.max(all_in.map_or(close - EARLIEST, |at| close.min(at + ahead)))
        } else {
            self.cutoff(schedule)
        }
    }

    /// The seal of all that is held for the next slot.
    pub fn seal(&self, layout: TableLayout) -> Seal {
        Seal::new(self.slot, layout, self.receipts().map(|(full, _)| full))
    }

    /// Judges a seal of the next slot with these nodes' receipts, which was proposed at `seen`.
    pub fn judge(&self, now: Time, schedule: &Schedule, seen: Time, nodes: NodeSet) -> Judgement {
        // An honest leader may have got a receipt this much later than its voters did.
        let margin = grace(schedule) / 2;
        let (cutoff, earliest) = (self.cutoff(schedule), schedule.close(self.slot) - EARLIEST);
        let censored = self.receipts().filter(|(full, arrived)| {
            let node = full.receipt.body.node;
            let by = if self.required.contains(node) { cutoff.max(seen) } else { seen };
            !nodes.contains(node) && *arrived + margin <= by
        });
        let censored: Vec<_> = censored.map(|(full, _)| full.clone()).collect();
        if !censored.is_empty() {
            Judgement::Censors(censored)
        } else if !(nodes | self.lost()).covers(self.required) && now < cutoff - margin {
            Judgement::Wait(Some(cutoff - margin))
        } else if now < earliest {
            Judgement::Wait(Some(earliest))
        } else {
            Judgement::Sound
        }
    }

    fn receipts(&self) -> impl Iterator<Item = &(FullReceipt, Time)> {
        NodeId::all().filter_map(|node| self.held.get(&(self.slot, node)))
    }

    fn nodes(&self) -> NodeSet {
        self.receipts().map(|(full, _)| full.receipt.body.node).collect()
    }

    /// The nodes that no other hears, once enough have said whom they do to run the slot.
    fn unheard(&self) -> NodeSet {
        let heard = self.receipts().map(|(full, _)| full.receipt.body.heard - full.receipt.body.node.into());
        if self.nodes().len() < FULL_CREW {
            NodeSet::EMPTY
        } else {
            heard.fold(NodeSet::ALL, |rest, heard| rest - heard)
        }
    }

    fn lost(&self) -> NodeSet {
        self.unheard() - self.isolated
    }

    fn cutoff(&self, schedule: &Schedule) -> Time {
        let start = schedule.close(self.slot).max(self.since);
        let mut arrivals: Vec<Time> = self.receipts().map(|&(_, arrived)| arrived).collect();
        arrivals.sort();
        if let Some(&third) = arrivals.get(SMALL_CREW - 1) {
            return third.max(start) + grace(schedule);
        }
        // While the nodes are down the seals must still keep up with the slots, so the wait is then under a slot.
        let recently = start - UP_FOR - 2 * schedule.slot_length();
        let up = self.slot.0 == 0 || self.last_heard.iter().filter(|&&heard| heard >= recently).count() >= SMALL_CREW;
        start + if up { PATIENCE } else { PATIENCE.min(schedule.slot_length() / 2) }
    }
}
