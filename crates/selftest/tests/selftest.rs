//! The answers are the same every time, and depend on the circuit and the recorded run.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::sync::Arc;

use qm_market::{Ladder, Limits};
use qm_matching::{Matching, Shape};
use qm_proof::Params;
use qm_protocol::{Blueprint, Calendar, Genesis, Keyring, Venue};
use qm_selftest::{Extent, check, record};

fn founded() -> Genesis {
    let (limits, shape) = (Limits { assets: 1, ..Limits::default() }, Shape::for_peak(300, 5, 1, 20).unwrap());
    record(Blueprint::new(limits, shape, Params::toy()).found(&Keyring::new(&[1; 32]))).unwrap().genesis
}

fn differences(venue: Venue, extent: Extent) -> Vec<String> {
    check(&Arc::new(venue), extent).err().map(|incompatible| incompatible.differences).unwrap_or_default()
}

#[test]
fn a_build_passes_its_own_test_and_founds_the_same_venue_every_time() {
    let genesis = founded();
    assert!(genesis == founded() && genesis.build.answers.len() == 12);
    assert!(genesis.build.ledger_run.len() < 1_300_000, "{} bytes", genesis.build.ledger_run.len());
    let venue = Venue::new(Genesis::from_json(&genesis.to_json()).unwrap()).unwrap();
    assert_eq!(differences(venue, Extent::WithNode), [""; 0]);
}

#[test]
fn a_circuit_that_differs_in_one_constant_is_caught_by_those_who_use_it() {
    let genesis = founded();
    let ladder = Ladder { most_fills: genesis.ladder.most_fills - 1, ..genesis.ladder.clone() };
    let circuit = || Matching::new(genesis.shape, genesis.limits.clone(), ladder.clone()).unwrap().circuit();
    let other = || Venue::new(genesis.clone()).unwrap().with_circuit(circuit());
    assert_eq!(differences(other(), Extent::WithCircuit), ["circuit at full size"]);
    assert_eq!(differences(other(), Extent::Protocol), [""; 0]);
}

#[test]
fn a_build_that_cannot_read_the_run_has_no_answers() {
    let mut genesis = founded();
    genesis.build.ledger_run.truncate(1000);
    assert_eq!(differences(Venue::new(genesis).unwrap(), Extent::WithNode).len(), 12);
}

#[test]
fn a_build_whose_nodes_make_something_else_is_caught_by_nodes_alone() {
    let mut genesis = founded();
    genesis.build.answers.get_mut("node").expect("the nodes get as far as a proof").push('0');
    let other = || Venue::new(genesis.clone()).unwrap();
    assert_eq!(differences(other(), Extent::WithNode), ["node"]);
    assert_eq!(differences(other(), Extent::WithCircuit), [""; 0]);
}

#[test]
fn a_build_that_reads_the_venues_calendar_otherwise_is_caught_by_every_process() {
    let in_zone = |mut genesis: Genesis, zone: &str| {
        let hours = vec!["Mon-Fri 09:30-16:00".into()];
        genesis.pacing.calendar =
            Some(Calendar { zone: zone.into(), hours, holidays: vec![], closed_every_ms: 30_000 });
        genesis
    };
    let genesis = record(in_zone(founded(), "EST5EDT,M3.2.0,M11.1.0")).unwrap().genesis;
    assert_eq!(differences(Venue::new(genesis.clone()).unwrap(), Extent::Protocol), [""; 0]);
    let a_week_late = Venue::new(in_zone(genesis, "EST5EDT,M3.3.0,M11.1.0")).unwrap();
    assert_eq!(differences(a_week_late, Extent::Protocol), ["pace"]);
}
