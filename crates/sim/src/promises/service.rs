//! Each slot yields one result. Clients see results in slot order, within a bounded number of slots, or get an
//! explicit refusal. Faults cost only time.

use qm_client::{Report, Trouble};
use qm_market::Slot;
use qm_primitives::SMALL_CREW;
use qm_protocol::Epoch;

use super::liveness::Strikes;
use super::promise;
use crate::cast::TRADER_CLIENTS;
use crate::{Broken, Harm, Record, Role};

/// A node has heard of a final block, and released its nonces, this soon after the block's own time.
const HEARD_WITHIN_MS: u64 = 100;

pub fn clients() -> impl Iterator<Item = Role> {
    (0..TRADER_CLIENTS).map(Role::Traders).chain([Role::Makers, Role::Feed])
}

pub fn one_result_in_order(record: &Record, broken: &mut Vec<Broken>) {
    const ONE: &str = "each slot has one result, seen once and in order";
    for (at, (slot, _)) in (record.first_slot().0..).zip(&record.verdicts) {
        promise!(broken, ONE, *slot == Slot(at), "the ledger's verdict number {at} is for slot {slot}");
    }
    for client in clients() {
        let is_due = |slot| !record.is_between_keys(client, slot);
        let mut due = record.verdicts.iter().filter(|(slot, _)| is_due(*slot));
        for (at, (_, settled)) in record.settled(client).filter(|(_, it)| is_due(it.slot)).enumerate() {
            let agrees = due.next() == Some(&(settled.slot, settled.verdict.clone()));
            promise!(broken, ONE, agrees, "{client:?} delivered {settled:?} in place {at}");
        }
    }
}

/// Whether a result at or before `slot` became final when under three nodes were left to hear of it, and they were not
/// back a slot before `bound_ms`. Two nodes must not be able to unmask its outcomes, and a verdict is never taken back.
fn awaits_release(record: &Record, slot: Slot, bound_ms: u64) -> bool {
    let strikes = Strikes::of(record);
    record.results_ms().any(|(result, final_ms)| {
        let mut since = (final_ms + HEARD_WITHIN_MS..bound_ms - record.plan.slot_ms).peekable();
        result <= slot && since.peek().is_some() && since.all(|ms| strikes.sound_nodes(ms) < SMALL_CREW)
    })
}

/// The bound holds while the ledger and one relay are up, for a client that is itself well, unless a final result
/// [awaits its release](awaits_release). Otherwise the client must say by then that it does not know.
pub fn answers_come_in_time(record: &Record, broken: &mut Vec<Broken>) {
    let Some(schedule) = record.ledger.schedule() else { return };
    let terms = &record.ledger.venue().genesis.terms;
    let struck = |is: fn(&Role) -> bool| record.plan.faults.iter().filter(|fault| is(&fault.role)).count();
    let served =
        struck(|role| matches!(role, Role::Validator(_))) < 2 && struck(|role| matches!(role, Role::Relay(_))) < 2;
    for client in clients().filter(|&client| record.plan.faults_of(client).next().is_none()) {
        for slot in
            (record.first_slot().0..record.plan.slots).map(Slot).filter(|&it| !record.is_between_keys(client, it))
        {
            let bound = schedule.close(slot) + terms.span(terms.deadline_slots + 2);
            let told = record.reports.get(&client).into_iter().flatten().any(|(at, report)| match report {
                Report::Settled(settled) => settled.slot == slot && *at <= bound,
                Report::Unknown(unknown) => {
                    *unknown == slot && *at <= bound && (!served || awaits_release(record, slot, record.ms(bound)))
                }
                _ => false,
            });
            promise!(broken, "an answer comes within a bound", told, "{client:?} had none for slot {slot}");
        }
    }
}

pub fn nothing_is_amiss(record: &Record, broken: &mut Vec<Broken>) {
    for (role, why) in &record.halts {
        let has_cause = record.plan.faults_of(*role).any(|fault| fault.harm == Harm::FullDisk)
            || why.contains("given a new key")
                && record.plan.emergencies.as_ref().is_some_and(|it| it.rekeyed == *role);
        promise!(broken, "no process stops", has_cause, "{role:?} halted: {why}");
    }
    for (client, reports) in record.reports.iter().filter(|(client, _)| !record.plan.is_corrupt(**client)) {
        for (_, report) in reports {
            let is_alarm = match report {
                Report::Mismatch(..) | Report::Missing(_) => true,
                Report::Trouble(Trouble::Relay { relay, .. }) => !record.plan.is_corrupt(Role::Relay(relay.0.into())),
                Report::Trouble(trouble) => trouble.alarm().is_some(),
                _ => false,
            };
            promise!(broken, "no client raises a false alarm", !is_alarm, "{client:?} reported {report:?}");
        }
    }
}

pub fn the_venue_recovers(record: &Record, broken: &mut Vec<Broken>) {
    const RECOVERS: &str = "the venue recovers";
    let (plan, ledger) = (&record.plan, &record.ledger);
    let last = Slot(ledger.next_verdict().0.saturating_sub(1));
    let Some((attempt, _)) = record.runs.get(&last).filter(|_| last.0 * record.plan.slot_ms > plan.healed_ms()) else {
        return promise!(broken, RECOVERS, false, "the last verdict is {:?}", record.verdicts.last());
    };
    // The ledger starts epochs of its own too, so the custodian's is known by its operators.
    let (serving, latest) = (ledger.epoch_of(last), ledger.latest_epoch());
    let has_handed_over = serving.nodes == latest.nodes && (plan.new_epoch.is_none() || serving.epoch > Epoch(0));
    let is_whole = has_handed_over && attempt.crew.members.covers(serving.members()) && !attempt.below_floor;
    promise!(broken, RECOVERS, is_whole, "slot {last} was run by {:?} of {:?}", attempt.crew, attempt.epoch);

    for slot in record.runs.keys().filter(|slot| slot.0 < plan.slots) {
        promise!(broken, "every result is proved", record.proved.contains(slot), "slot {slot} is not");
    }
    for client in clients() {
        let seen = record.settled(client).next_back().map_or(record.first_slot(), |(_, it)| it.slot.next()).0;
        promise!(broken, "every order gets its answer", seen >= plan.slots, "{client:?} has seen only {seen} slots");
        let checked = |slot: Slot| {
            let mut reports = record.reports.get(&client).into_iter().flatten();
            reports.any(|(_, report)| matches!(report, Report::Proved(proved) if *proved == slot))
        };
        let unchecked = record
            .runs
            .keys()
            .find(|&&slot| slot.0 < plan.slots && !checked(slot) && !record.is_between_keys(client, slot));
        let is_excused = plan.faults_of(client).next().is_some();
        promise!(
            broken,
            "every fingerprint is checked",
            is_excused || unchecked.is_none(),
            "{client:?}: {unchecked:?}"
        );
    }
}
