//! What clients, nodes and validators send a relay.
#![no_main]

use qm_sim::Role;

qm_fuzz::choices_target!(|| qm_fuzz::processes::target(&[Role::Relay(0)], |_, _, _| ()), 4096);
