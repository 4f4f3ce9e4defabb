//! The genesis file. One that is accepted must keep its hash when it is written again, and must start a ledger.
#![no_main]

use std::sync::{Arc, LazyLock};

use qm_fuzz::{bend, sow};
use qm_ledger::Ledger;
use qm_matching::Shape;
use qm_primitives::Time;
use qm_proof::Params;
use qm_protocol::{Block, Blueprint, Genesis, Keyring, Venue};

fn check(genesis: Genesis) {
    let Ok(venue) = Venue::new(genesis) else { return };
    assert_eq!(Genesis::from_json(&venue.genesis.to_json()).and_then(Venue::new).unwrap().id, venue.id);
    _ = (venue.check_secure(), venue.check_accounts());
    // A large venue is slow, and not wrong.
    if venue.genesis.shape.traders < 100 && venue.genesis.shape.makers < 20 {
        Ledger::new(Arc::new(venue)).apply(&Block { time: Time(1 << 50), transactions: Vec::new() });
    }
}

static REAL: LazyLock<Genesis> = LazyLock::new(|| {
    let mut blueprint = Blueprint::new(qm_fuzz::listing().limits, Shape::for_peak(4, 2, 4, 2).unwrap(), Params::toy());
    (blueprint.traders, blueprint.makers) = (vec![Default::default(); 2], vec![Default::default()]);
    blueprint.found(&Keyring::new(&[1; 32]))
});

libfuzzer_sys::fuzz_target!(
    init: sow("genesis", qm_fuzz::Choices::seeds(24).chain([REAL.to_json().into()])),
    |bytes: &[u8]| match str::from_utf8(bytes) {
        Ok(text) if text.starts_with('{') => Genesis::from_json(text).into_iter().for_each(check),
        _ => {
            let mut genesis = REAL.clone();
            let numbers = (genesis.limits.clone(), genesis.shape, genesis.terms, genesis.proof);
            (genesis.limits, genesis.shape, genesis.terms, genesis.proof) = bend(&numbers, &mut qm_fuzz::Choices::new(bytes));
            check(genesis);
        }
    }
);
