//! Schedules of mixed faults, drawn at random. `QUILLMARK_SCHEDULES` says how many of each kind.

use std::collections::BTreeMap;

use qm_sim::{Broken, Plan, explore};

use crate::{NEEDLESS, assert_none_broken, schedules};

/// The schedules with costs that refuse slots which they should not, and how many findings each has.
const REFUSALS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/venue/refusals.txt");
const HEADING: &str = "\
# The seeds of `simulate --costs` that refuse slots needlessly, and how many findings each has. To write it again:
#     QUILLMARK_BLESS=1 QUILLMARK_SCHEDULES=500 scripts/test all keep_every_promise_when_slots_overlap
";
/// Only machines whose runs take this long are known to fall behind.
const SLOW_RUN_MS: u64 = 700;

#[test]
fn schedules_of_mixed_faults_keep_every_promise() {
    assert_none_broken(&explore(0..schedules(), Plan::drawn), "");
}

#[test]
fn schedules_of_mixed_faults_keep_every_promise_when_a_nodes_program_is_tampered_with() {
    assert_none_broken(&explore(0..schedules(), |seed| Plan::drawn(seed).tampered()), "--tampered ");
}

#[test]
fn schedules_of_mixed_faults_keep_every_promise_when_a_node_signs_false_results_roots_or_headers() {
    assert_none_broken(&explore(0..schedules(), |seed| Plan::drawn(seed).forging()), "--forging ");
}

#[test]
fn schedules_of_mixed_faults_keep_every_promise_when_relays_send_rolls() {
    let broken = explore(0..schedules().min(24), |seed| Plan { rolls: true, ..Plan::drawn(seed) });
    assert!(broken.is_empty(), "{broken:?}");
}

/// The faults come six slots later than they are drawn, when the clients have been cleared.
fn with_client_secrets(mut plan: Plan) -> Plan {
    plan.faults.iter_mut().for_each(|fault| fault.ms = fault.ms.start + 6000..fault.ms.end + 6000);
    Plan { client_secrets: true, slots: plan.slots + 6, ..plan }
}

#[test]
fn schedules_of_mixed_faults_keep_every_promise_when_clients_wait_to_be_cleared() {
    let broken = explore(0..u64::max(schedules() / 10, 8), |seed| with_client_secrets(Plan::drawn(seed)));
    assert!(broken.is_empty(), "{broken:?}");
}

#[test]
fn schedules_of_mixed_faults_keep_every_promise_through_decrees_halts_freezes_and_new_keys() {
    let draw = |seed| Plan::drawn(seed).with_emergencies();
    assert_none_broken(&explore(0..u64::max(schedules() / 32, 4), draw), "--emergencies ");
}

/// The findings of the known class, counted by seed, and all the others.
fn sort_out(broken: Vec<(u64, Broken)>) -> (BTreeMap<u64, usize>, Vec<(u64, Broken)>) {
    let is_slow = |seed| Plan::drawn_with_costs(seed).costs.is_some_and(|costs| costs.run_ms >= SLOW_RUN_MS);
    let (known, others): (Vec<_>, _) =
        broken.into_iter().partition(|(seed, it)| it.promise == NEEDLESS && is_slow(*seed));
    let counts = known.chunk_by(|a, b| a.0 == b.0).map(|findings| (findings[0].0, findings.len()));
    (counts.collect(), others)
}

fn listed() -> BTreeMap<u64, usize> {
    let entry = |line: &str| {
        let (seed, findings) = line.split_once(' ')?;
        Some((seed.parse().ok()?, findings.parse().ok()?))
    };
    let text = std::fs::read_to_string(REFUSALS).expect("the list can be read");
    text.lines().filter(|line| !line.starts_with('#')).map(|line| entry(line).expect("a seed and a count")).collect()
}

/// Some of them still refuse slots that they should not: see `docs/testing.md`.
#[test]
fn schedules_of_mixed_faults_keep_every_promise_when_slots_overlap() {
    let (found, others) = sort_out(explore(0..schedules(), Plan::drawn_with_costs));
    println!("seeds of the known class that refuse slots, and their findings: {found:?}");
    assert_none_broken(&others, "--costs ");
    let mut listed = listed();
    let not_run = listed.split_off(&schedules());
    // `QUILLMARK_BLESS` writes the list in place of checking it, which saves copying seeds by hand. It is off by
    // default, as the list must then be read by somebody. Set it after a change of timing. See journal/simulator.md.
    if std::env::var_os("QUILLMARK_BLESS").is_some() {
        let lines = found.iter().chain(&not_run).map(|(seed, findings)| format!("{seed} {findings}\n"));
        std::fs::write(REFUSALS, HEADING.to_owned() + &String::from_iter(lines)).expect("the list can be written");
    } else {
        assert_eq!(found, listed, "other schedules refuse slots than those in {REFUSALS}\n{HEADING}");
    }
}

#[test]
fn only_needless_refusals_on_the_slowest_machines_can_be_listed() {
    let finding = |seed, promise| (seed, Broken { promise, how: String::new() });
    let others = vec![finding(2, NEEDLESS), finding(4, "no process stops")];
    let all = [others.clone(), vec![finding(4, NEEDLESS), finding(4, NEEDLESS), finding(8, NEEDLESS)]].concat();
    assert_eq!(sort_out(all), (BTreeMap::from([(4, 2), (8, 1)]), others));
    assert_eq!(sort_out(Vec::from_iter(listed().into_keys().map(|seed| finding(seed, NEEDLESS)))).1, []);
}
