//! What nodes, relays and other validators send a validator, apart from consensus.
#![no_main]

use qm_sim::Role;

qm_fuzz::choices_target!(|| qm_fuzz::processes::target(&[Role::Validator(0)], |_, _, _| ()), 4096);
