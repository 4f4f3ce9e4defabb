//! A node that lies, equivocates or goes silent loses its bond. No honest node is slashed for gaps under the tolerance.

use std::collections::BTreeSet;

use qm_market::Slot;
use qm_mpc::Mode;
use qm_primitives::{NodeId, NodeSet};
use qm_protocol::{Epoch, Offence, Slashing};

use super::promise;
use crate::adversary::Misbehaviour;
use crate::plan::SLOT_MS;
use crate::{Broken, Fault, Harm, Record, Role};

fn offender(record: &Record, slashing: &Slashing) -> Role {
    let is_new =
        slashing.epoch > Epoch(0) && record.plan.new_epoch.is_some_and(|(_, seats)| seats.contains(slashing.node));
    if is_new { Role::Newcomer(slashing.node) } else { Role::Node(slashing.node) }
}

fn longest_gap_slots(record: &Record, role: Role) -> u64 {
    let gaps = record.plan.faults_of(role).filter(|fault| fault.harm.silences());
    gaps.map(|fault| (fault.ms.end - fault.ms.start) / SLOT_MS).max().unwrap_or(0)
}

fn tolerance(record: &Record) -> u64 {
    record.ledger.venue().genesis.terms.tolerance_slots.into()
}

/// A node that gives its receipts is silent from the end of the first job that it has left to others: one that failed
/// for want of it, or a run that was finished without it.
fn is_plain_silence(record: &Record, fault: &Fault) -> bool {
    let long = tolerance(record) + 5;
    match (fault.harm, fault.role) {
        (Harm::Misbehave(Misbehaviour::Shirk), Role::Node(seat)) => {
            let (first, end) = (fault.ms.start / SLOT_MS, fault.ms.end / SLOT_MS);
            let is_in_time = |slot| record.finished_in.get(slot).is_some_and(|finished| finished.0 + long <= end);
            let mut runs = record.runs.iter().filter(|(slot, _)| first <= slot.0 && is_in_time(*slot));
            let stalled = |(ended, by): &(Slot, NodeSet)| by.contains(seat) && first < ended.0 && ended.0 + long <= end;
            runs.any(|(_, (attempt, _))| attempt.crew.mode == Mode::Vouched && attempt.crew.members.contains(seat))
                || record.stalls.values().any(stalled)
        }
        (harm, _) => harm.silences() && (fault.ms.end - fault.ms.start) / SLOT_MS >= long,
    }
}

/// Whether the message that an adversary falsifies left it at all.
fn sent(messages: &BTreeSet<(Role, Slot)>, fault: &Fault) -> bool {
    messages.iter().any(|(from, slot)| *from == fault.role && fault.slots().contains(slot))
}

pub fn only_offenders_are_slashed(record: &Record, broken: &mut Vec<Broken>) {
    for slashing in &record.slashings {
        let role = offender(record, slashing);
        let did_it = |harm| match harm {
            Harm::Misbehave(how) => how.offences().contains(&slashing.offence),
            harm => harm == Harm::Tamper && slashing.offence == Offence::WrongShare,
        };
        let is_guilty = record.plan.faults_of(role).any(|fault| did_it(fault.harm))
            || slashing.offence == Offence::Silence && longest_gap_slots(record, role) >= tolerance(record);
        promise!(broken, "no honest node is slashed", is_guilty, "{slashing:?}");
    }
}

pub fn offenders_are_slashed(record: &Record, broken: &mut Vec<Broken>) {
    for slashing in &record.slashings {
        let is_shown = record.dossiers.iter().any(|file| file.verify(record.ledger.venue()).ok() == Some(slashing));
        promise!(broken, "every slashing has evidence that anyone can check", is_shown, "{slashing:?}");
    }

    const CAUGHT: &str = "an offender loses its bond";
    let ledger_stalls = record.plan.faults.iter().filter(|fault| matches!(fault.role, Role::Validator(_))).count() > 1;
    // A brief lie may fall between two jobs, and one that is told while many are down may reach nobody.
    let had_the_chance = |fault: &Fault| match (fault.harm, fault.role) {
        (Harm::Misbehave(Misbehaviour::LieInProof), Role::Node(seat)) => {
            record.provers.range(fault.slots()).any(|(_, provers)| provers.contains(seat))
        }
        (Harm::Misbehave(Misbehaviour::VoteTwice), _) => sent(&record.voted, fault),
        (Harm::Misbehave(Misbehaviour::LieOnTape), _) => sent(&record.multiplied, fault),
        _ => true,
    };
    let is_plain_offence = |fault: &Fault| {
        (fault.harm == Harm::Tamper || matches!(fault.harm, Harm::Misbehave(how) if !how.offences().is_empty()))
            && fault.ms.end - fault.ms.start >= 3 * SLOT_MS
            && had_the_chance(fault)
    };
    let struck = NodeId::all().filter(|&seat| record.plan.faults_of(Role::Node(seat)).next().is_some()).count();
    let has_witnesses = record.plan.catch_all || struck <= 2 && !ledger_stalls;
    for role in NodeId::all().map(Role::Node) {
        let own = record.slashings.iter().filter(|slashing| offender(record, slashing) == role);
        let lost: u64 = own.map(|slashing| slashing.amount).sum();
        if record.plan.faults_of(role).any(is_plain_offence) && has_witnesses {
            promise!(broken, CAUGHT, lost == record.ledger.venue().genesis.terms.bond, "{role:?} lost {lost}");
        } else if record.plan.faults_of(role).any(|fault| is_plain_silence(record, fault)) && !ledger_stalls {
            promise!(broken, CAUGHT, lost > 0, "{role:?} was silent, and lost nothing");
        }
    }
}
