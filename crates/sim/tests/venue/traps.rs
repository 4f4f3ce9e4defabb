//! The traps that break no ordinary promise when they are fallen into. Each test shows that its adversary made the
//! attack, and then holds what it got against the truth. `docs/testing.md` says how each was seen to fail.

use std::sync::Arc;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_circuit::kernel::quadratic_characters;
use qm_client::Report;
use qm_market::{Outcome, Slot, Status};
use qm_mpc::{Collector, JobId, Purpose, RunWords};
use qm_primitives::{Digest, Word};
use qm_proof::{Setting, SlotStatement};
use qm_protocol::{Epoch, Offence, proof_digest};
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Demand, Harm, Plan, Record, Role, simulate};

use crate::privacy::every_demand_looks_idle;
use crate::{keeps_its_promises, offences};

const RELAYS: [Role; 2] = [Role::Relay(0), Role::Relay(1)];
const TRADERS: Role = Role::Traders(0);

/// Node 1 misbehaves while it is one of three that are left.
fn in_a_triple(seed: u64, slots: u64, how: Misbehaviour) -> Plan {
    let (stock_slots, end) = (slots as u32 + 4, slots * 1000);
    Plan { stock_slots, catch_all: true, demand: Demand::Flood, ..Plan::calm(seed, slots) }
        .with(1500..end, Role::nodes([0, 2, 3, 6]), Harm::Pause)
        .with(3500..end - 500, Role::nodes([1]), Harm::Misbehave(how))
}

fn is_final(record: &Record, run: JobId) -> bool {
    record.runs.values().any(|(attempt, _)| attempt.job == run)
}

/// The runs of which the adversary has every word.
fn overheard(record: &Record) -> Vec<(JobId, RunWords)> {
    let circuit = record.ledger.venue().circuit();
    record.attempts.keys().filter_map(|&run| Some((run, record.loot.opened_in(run, circuit)?))).collect()
}

/// Whether each bit, and being a square, is within six standard deviations of even.
pub fn look_uniform(words: &[Word]) -> bool {
    let with_bit = |bit: u32| words.iter().filter(|word| word.as_canonical_u32() >> bit & 1 == 1).count();
    let squares = quadratic_characters(words).iter().filter(|&&class| class == Word::ONE).count();
    (0..31).map(with_bit).chain([squares]).all(|count| (2 * count).abs_diff(words.len()).pow(2) <= 36 * words.len())
}

#[test]
fn trap_2_a_liar_in_a_triple_tilts_no_opened_word_with_orders_or_without() {
    for demand in [Demand::Idle, Demand::Flood] {
        let record = simulate(&Plan { demand, ..in_a_triple(41, 24, Misbehaviour::Tilt) });
        let mut spoilt = overheard(&record);
        spoilt.retain(|(run, _)| !is_final(&record, *run));
        assert!(spoilt.len() >= 16, "it saw only {} spoilt runs to the end", spoilt.len());
        let circuit = record.ledger.venue().circuit();
        for (gate, _) in circuit.gates() {
            let words = Vec::from_iter(spoilt.iter().flat_map(|(_, run)| run.of(gate)).copied());
            assert!(look_uniform(&words), "{gate:?} in {} leans, with {demand:?}", circuit[gate].stage);
        }
        record.assert_promises_kept();
        assert!(offences(&record).contains(&(1, Offence::WrongShare)));
    }
}

#[test]
fn trap_3_a_node_that_stalls_a_slot_at_the_last_moment_gets_none_of_its_nonces() {
    let peek = Misbehaviour::Peek;
    let record = simulate(&in_a_triple(42, 10, peek).with(0..9500, [Role::Relay(0)], Harm::Misbehave(peek)));
    let keys = record.ledger.epoch(Epoch(0)).and_then(|epoch| epoch.keys.as_ref()).expect("the venue opened");
    let mut stalled = 0;
    for attempt in record.attempts.values().filter(|attempt| attempt.slot.0 < record.plan.slots) {
        let mut nonces = Collector::new(keys, Purpose::Nonce(attempt.tape));
        record.loot.nonces.iter().for_each(|reveal| _ = nonces.add(reveal));
        if is_final(&record, attempt.job) {
            assert!(nonces.revealed().is_some(), "it would not know a nonce if it got one");
        } else {
            assert_eq!(nonces.reveals().len(), 0, "it has nonces of {:?}, which was never final", attempt.job);
            stalled += usize::from(
                record.voted.contains(&(Role::Node(attempt.crew.members.iter().next().unwrap()), attempt.slot)),
            );
        }
    }
    assert!(stalled > 0, "no slot was run to the end and then stalled");
    record.assert_promises_kept();
}

#[test]
fn trap_6_a_proof_passes_for_nothing_but_what_it_was_made_for() {
    let plan = Plan::calm(43, 8).with(0..8000, Role::nodes([1]), Harm::Misbehave(Misbehaviour::Transplant));
    let record = simulate(&plan);
    let (venue, proved) = (record.ledger.venue(), &record.loot.proved);
    let slot = proved.first().expect("it was a prover");
    assert!(proved.iter().any(|other| other != slot), "it had no later proof to replace");
    let named = |slot: &Slot| Some(record.slots[slot].proof.as_ref()?.digest);
    let body = &record.proofs[&named(slot).expect("it is proved")];
    assert!(record.proved.iter().filter(|slot| named(slot) == Some(proof_digest(body))).eq([slot]));

    // The ledger took it for no other slot. Nor would an auditor, for any statement that it might be moved to.
    let job_of = |slot| &record.jobs[&record.slots[&slot].proof.as_ref().expect("it is proved").job].work;
    let inputs_of = |slot| job_of(slot).proof_inputs(venue).expect("it is a proof");
    let commitments = record.slots[slot].proof.as_ref().expect("it is proved").commitments;
    let passes = |setting: Setting, statement| setting.verify_slot(&statement, &commitments, body).is_ok();
    let (inputs, next, setting) = (inputs_of(*slot), inputs_of(slot.next()), venue.setting());
    let own = inputs.statement();
    assert!(passes(setting, own));
    assert!(!passes(Setting { venue: Digest::default(), ..setting }, own));
    let nudged = |words: &[Word]| [&[words[0] + Word::ONE], &words[1..]].concat();
    let (packets, outcomes) = (nudged(own.packets), nudged(own.outcomes));
    let moved = [
        ("job", SlotStatement { job: JobId(own.job.0 + 1), ..own }),
        ("number", SlotStatement { slot: own.slot + 1, ..own }),
        ("packet", SlotStatement { packets: &packets, ..own }),
        ("outcome", SlotStatement { outcomes: &outcomes, ..own }),
        ("slot", next.statement()),
    ];
    for (what, statement) in moved {
        assert!(!passes(setting, statement), "it passes for another {what}");
    }
    record.assert_promises_kept();
}

fn provoked() -> Plan {
    Plan::calm(44, 7).with(0..6000, RELAYS, Harm::Misbehave(Misbehaviour::Provoke))
}

#[test]
fn trap_8_relays_that_provoke_their_clients_see_the_same_with_orders_and_without() {
    every_demand_looks_idle(&provoked());
    assert!(keeps_its_promises(&provoked()).longest_wait_ms() > 2000, "they kept nothing back");
}

#[test]
fn trap_8_they_would_see_a_client_that_frets_which_a_calm_venue_does_not_show() {
    let shows = |plan: Plan| {
        let plan = plan.with(0..6000, [TRADERS], Harm::Misbehave(Misbehaviour::Fret));
        let trace = |demand| simulate(&Plan { demand, tapped: true, ..plan.clone() }).trace;
        trace(Demand::Idle) != trace(Demand::Flood)
    };
    assert!(shows(provoked()) && !shows(Plan::calm(44, 7)));
}

#[test]
fn trap_9_relays_that_say_an_order_came_to_nothing_are_not_believed_and_it_fills_once() {
    // Only two of the baited slots can hold orders, and in a flood the lottery may give those no lane.
    assert!((45..51).map(fills_despite_bait).sum::<usize>() > 0);
}

fn fills_despite_bait(seed: u64) -> usize {
    let plan = Plan { demand: Demand::Flood, ..Plan::calm(seed, 8) };
    let mut record = keeps_its_promises(&plan.with(0..8000, RELAYS, Harm::Misbehave(Misbehaviour::Bait)));
    let reports = record.reports.get_mut(&TRADERS).expect("it ran");
    assert!(reports.iter().any(|(_, report)| matches!(report, Report::Unknown(Slot(1)))));
    assert!(!reports.iter().any(|(_, report)| matches!(report, Report::Placed(slot, _) if (1..8).contains(&slot.0))));

    // Had the client taken the bait, it would have called these fills missed.
    let mut unplaced_fills = 0;
    for (_, report) in reports {
        let Report::Settled(settled) = report else { continue };
        for told in Arc::make_mut(settled).traders.iter_mut().filter(|told| told.receipts == 0) {
            if told.outcome.status == Status::Filled {
                told.outcome = Outcome::unfilled(Status::Missed);
                unplaced_fills += 1;
            }
        }
    }
    let is_caught = record.broken_promises().iter().any(|it| it.promise == "every answer follows the market's rules");
    assert_eq!(is_caught, unplaced_fills > 0, "seed {seed}");
    unplaced_fills
}

#[test]
fn trap_11_a_node_that_has_the_same_balances_masked_again_finds_no_mask_twice() {
    let record = simulate(&in_a_triple(46, 10, Misbehaviour::Subtract));
    let (runs, mut from_one_state) = (overheard(&record), 0);
    for (at, (job, run)) in runs.iter().enumerate() {
        for (earlier_job, earlier) in &runs[..at] {
            // Most balances stay as they were, so under one mask most words would. One pair may agree by chance.
            let same = run.state().iter().zip(earlier.state().iter()).filter(|(a, b)| a == b).count();
            assert!(same <= 1, "{job:?} and {earlier_job:?} agree in {same} words");
            from_one_state += usize::from(record.attempts[job].parent.tape == record.attempts[earlier_job].parent.tape);
        }
    }
    assert!(from_one_state > 0, "no state was masked twice");
    record.assert_promises_kept();
}
