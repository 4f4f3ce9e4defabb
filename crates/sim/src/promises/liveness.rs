//! The venue keeps trading. A venue that refuses every slot breaks no other promise.
//!
//! The rules are those of `scripts/check.py`. A refusal is judged by the worst moment from thirty seconds before the
//! slot's close until its deadline:
//!
//! | struck at that moment | what may be refused |
//! | --- | --- |
//! | at most two nodes, one validator and one relay | nothing |
//! | three or four nodes | two slots for each takeover |
//! | anything worse, or every client of traders | anything, but trading resumes within thirty seconds |
//!
//! There are two more excuses, both for plans that could not be run as the documents advise: a stock under
//! [`Plan::least_stock`] may run out while nodes are struck, and machines that are too slow for the venue may drop
//! the share of slots that they have no time for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{FULL_CREW, NODES, NodeSet, SMALL_CREW};
use qm_protocol::{Refusal, Service, Verdict};

use super::{promise, service};
use crate::cast::TRADER_CLIENTS;
use crate::{Broken, Harm, Record, Role};

const RECOVERY_MS: u64 = 30_000;
const LOST_AT_A_TAKEOVER: usize = 2;
/// A node that starts late has this long to read the ledger, and to be given its keys.
const HANDOVER_MS: u64 = 100;

/// What the venue is up against at some moment, the mildest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Hardship {
    /// Five nodes are sound.
    Tolerated,
    /// Three or four are. They can run slots, and cannot make stock.
    ThreeLeft,
    Outage,
}

/// When each process is not to be relied on, in milliseconds from the close of slot 0.
pub(super) struct Strikes(Vec<(Role, Range<u64>)>);

impl Strikes {
    pub fn of(record: &Record) -> Self {
        let plan = &record.plan;
        let mut strikes = Vec::new();
        for fault in &plan.faults {
            // An adversary starts with a slot, and an offender stays struck, as it is ejected.
            let (start, end) = match fault.harm {
                Harm::Misbehave(how) if !how.offences().is_empty() => {
                    (fault.ms.start / plan.slot_ms * plan.slot_ms, u64::MAX)
                }
                Harm::Misbehave(_) => (fault.ms.start / plan.slot_ms * plan.slot_ms, fault.ms.end),
                Harm::Tamper(_) => (fault.ms.start, u64::MAX),
                _ => (fault.ms.start, fault.ms.end),
            };
            strikes.push((fault.role, start..end));
        }
        let keyless = 0..Self(strikes.clone()).keys_are_to_be_had(plan.latecomers, plan.slot_ms);
        strikes.extend(plan.latecomers.iter().map(|seat| (Role::Node(seat), keyless.clone())));
        // An operator that is being replaced owes nothing more, and its seat is empty until the new epoch has traded.
        if let Some((slot, seats)) = plan.new_epoch {
            let newcomers = &record.ledger.latest_epoch().nodes;
            let is_theirs = |slot: &&Slot| record.ledger.epoch_of(**slot).nodes == *newcomers;
            let end = record.runs.keys().find(is_theirs).map_or(u64::MAX, |slot| slot.0 * plan.slot_ms);
            strikes.extend(seats.iter().map(|seat| (Role::Node(seat), slot * plan.slot_ms..end)));
        }
        Self(strikes)
    }

    /// When the nodes that start late can first be given their keys. Any two of the others lack a key, or two could read
    /// every order. So it takes three, who stay for long enough to be asked.
    fn keys_are_to_be_had(&self, latecomers: NodeSet, slot_ms: u64) -> u64 {
        let returns = self.0.iter().map(|(_, when)| when.end).filter(|&end| end > slot_ms);
        let three_stay = |&from: &u64| {
            let stays = |&seat: &_| !self.touch(&(from..from.saturating_add(HANDOVER_MS)), |it| it == Role::Node(seat));
            (NodeSet::ALL - latecomers).iter().filter(stays).count() >= SMALL_CREW
        };
        returns.chain([slot_ms]).filter(three_stay).min().unwrap_or(u64::MAX)
    }

    fn count(&self, ms: u64, is_kind: fn(&Role) -> bool) -> usize {
        let struck = self.0.iter().filter(|(role, when)| is_kind(role) && when.contains(&ms));
        BTreeSet::from_iter(struck.map(|(role, _)| role)).len()
    }

    pub fn sound_nodes(&self, ms: u64) -> usize {
        NODES - self.count(ms, |role| matches!(role, Role::Node(_)))
    }

    fn at(&self, ms: u64) -> Hardship {
        let sound_nodes = self.sound_nodes(ms);
        if sound_nodes < SMALL_CREW
            || self.count(ms, |role| matches!(role, Role::Validator(_))) > 1
            || self.count(ms, |role| matches!(role, Role::Relay(_))) > 1
            || self.count(ms, |role| matches!(role, Role::Traders(_))) == TRADER_CLIENTS
        {
            Hardship::Outage
        } else if sound_nodes < FULL_CREW {
            Hardship::ThreeLeft
        } else {
            Hardship::Tolerated
        }
    }

    fn worst(&self, ms: &Range<u64>) -> Hardship {
        let onsets = self.0.iter().map(|(_, when)| when.start).filter(|onset| ms.contains(onset));
        onsets.map(|onset| self.at(onset)).fold(self.at(ms.start), Hardship::max)
    }

    pub fn touch(&self, ms: &Range<u64>, is_kind: impl Fn(Role) -> bool) -> bool {
        self.0.iter().any(|(role, when)| is_kind(*role) && when.start < ms.end && ms.start < when.end)
    }

    /// The slot of the last fault before `ms` that left fewer than five nodes.
    fn takeover_before(&self, ms: u64, slot_ms: u64) -> Option<u64> {
        let onsets = self.0.iter().filter(|(role, _)| role.is_node()).map(|(_, when)| when.start);
        onsets.filter(|&onset| onset < ms && self.at(onset) > Hardship::Tolerated).max().map(|onset| onset / slot_ms)
    }
}

/// The slots whose deadlines the plan's prices could not meet: a slow run's own, and those that machines which need
/// [more than a slot for each run](crate::Costs::least_run_ms) could at best have finished within a slot of it. Of those
/// there are no more than the best scheduler would refuse, which serves each slot that can end by its very deadline.
fn overpriced(record: &Record, strikes: &Strikes, deadline_ms: u64) -> BTreeSet<Slot> {
    let Some(costs) = record.plan.costs else { return BTreeSet::new() };
    let mut slots = BTreeSet::from_iter(costs.slow_run.filter(|&(_, ms)| ms >= deadline_ms).map(|(slot, _)| slot));
    let (rounds, mut behind_ms) = (record.ledger.venue().circuit().rounds, 0);
    let (mut late, mut best_behind_ms, mut unavoidable) = (Vec::new(), 0, 0);
    for (slot, verdict) in &record.verdicts {
        let run_ms = costs.least_run_ms(strikes.sound_nodes(slot.0 * record.plan.slot_ms), record.plan.weather, rounds);
        match *verdict {
            Verdict::Refused(Refusal::Deadline) if behind_ms + run_ms > deadline_ms - record.plan.slot_ms => {
                late.push(*slot)
            }
            Verdict::Refused(_) => {}
            Verdict::Result { .. } => behind_ms += run_ms,
        }
        behind_ms = behind_ms.saturating_sub(record.plan.slot_ms);
        let fits = best_behind_ms + run_ms <= deadline_ms;
        unavoidable += usize::from(!fits);
        best_behind_ms = (best_behind_ms + if fits { run_ms } else { 0 }).saturating_sub(record.plan.slot_ms);
    }
    slots.extend(late.into_iter().take(unavoidable));
    slots
}

/// Whether the slot went without a tape or sheet, in a plan whose stock was too small to promise one. Such a stock is
/// also soon all made without a node that is away, and three that are left may then be unable to use it.
fn is_understocked(record: &Record, strikes: &Strikes, slot: Slot, why: Refusal) -> bool {
    let without_makings =
        (0..=slot.0).filter(|slot| strikes.at(slot * record.plan.slot_ms) == Hardship::ThreeLeft).count();
    let is_small = record.plan.stock_slots < record.plan.least_stock() + without_makings as u32;
    let was_tried = record.attempts.values().any(|attempt| attempt.slot == slot);
    let close = slot.0 * record.plan.slot_ms;
    is_small
        && match why {
            Refusal::NoStock => record.unstocked.contains(&slot),
            Refusal::Deadline => record.unstocked.contains(&slot) && !was_tried,
            Refusal::Unprovable => {
                strikes.worst(&(close.saturating_sub(record.plan.slot_ms)..close + 5 * record.plan.slot_ms))
                    > Hardship::Tolerated
            }
            _ => false,
        }
}

pub fn no_slot_is_refused_needlessly(record: &Record, broken: &mut Vec<Broken>) {
    const TRADES: &str = "no slot is refused needlessly";
    let strikes = Strikes::of(record);
    let deadline_ms = u64::from(record.ledger.venue().genesis.terms.deadline_slots) * record.plan.slot_ms;
    let overpriced = overpriced(record, &strikes, deadline_ms);
    let mut lost_at_takeover = BTreeMap::<_, Vec<_>>::new();
    for (slot, verdict) in &record.verdicts {
        let why = match *verdict {
            Verdict::Refused(Refusal::Paused) if record.service(*slot) == Service::Paused => continue,
            Verdict::Result { .. } if record.service(*slot) == Service::Clearing => continue,
            Verdict::Refused(why) => why,
            Verdict::Result { below_floor: true, .. } => Refusal::BelowFloor,
            Verdict::Result { .. } => continue,
        };
        let close = slot.0 * record.plan.slot_ms;
        let around = close.saturating_sub(RECOVERY_MS)..close + deadline_ms;
        if overpriced.contains(slot)
            || strikes.touch(&around, Role::is_node) && is_understocked(record, &strikes, *slot, why)
        {
            continue;
        }
        match strikes.worst(&around) {
            Hardship::Tolerated => promise!(broken, TRADES, false, "slot {slot}, though five nodes were sound: {why}"),
            Hardship::ThreeLeft => lost_at_takeover
                .entry(strikes.takeover_before(around.end, record.plan.slot_ms))
                .or_default()
                .push(slot.0),
            Hardship::Outage => {}
        }
    }
    for lost in lost_at_takeover.values() {
        promise!(broken, TRADES, lost.len() <= LOST_AT_A_TAKEOVER, "slots {lost:?}, though three nodes could finish");
    }
}

/// A slot is announced not to trade only by the calendar, or while under five nodes have been sound of late.
pub fn the_pace_has_a_cause(record: &Record, broken: &mut Vec<Broken>) {
    let Some(schedule) = record.ledger.schedule() else { return };
    let (strikes, by_calendar) = (Strikes::of(record), record.ledger.venue().pace(schedule, None));
    for (&slot, turn) in record.turns.iter().filter(|(_, turn)| turn.service != Service::Trading) {
        let lately = (slot.0 * record.plan.slot_ms).saturating_sub(RECOVERY_MS)..slot.0 * record.plan.slot_ms;
        let is_rationed = turn.ration.is_some() && strikes.worst(&lately) > Hardship::Tolerated;
        promise!(broken, "the pace has a cause", is_rationed || !by_calendar.trades(slot), "slot {slot}: {turn:?}");
    }
}

/// Once five nodes, the ledger and a relay are back to stay, each sound client sees a new result within the limit.
pub fn trading_resumes(record: &Record, broken: &mut Vec<Broken>) {
    let Some(schedule) = record.ledger.schedule() else { return };
    let (strikes, time) = (Strikes::of(record), |ms| schedule.first_close + Duration::from_millis(ms));
    let returns = record.plan.faults.iter().map(|fault| fault.ms.end);
    for back in BTreeSet::from_iter(returns.filter(|&end| strikes.at(end.saturating_sub(1)) > Hardship::Tolerated)) {
        let after = back..back + RECOVERY_MS;
        if strikes.worst(&after) > Hardship::Tolerated {
            continue;
        }
        for client in service::clients().filter(|&client| !strikes.touch(&after, |role| role == client)) {
            let mut results = record
                .settled(client)
                .filter(|(_, settled)| matches!(settled.verdict, Verdict::Result { below_floor: false, .. }));
            let first = results.find(|(_, settled)| settled.slot.0 * record.plan.slot_ms >= back).map(|(at, _)| at);
            let took = first.map(|at| at.since(time(back)));
            let is_in_time = first.is_some_and(|at| at <= time(after.end));
            promise!(broken, "trading resumes", is_in_time, "{client:?} waited {took:?} after the return at {back} ms");
        }
    }
}
