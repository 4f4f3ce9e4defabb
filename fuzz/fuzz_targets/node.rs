//! What other nodes, relays and validators send a node.
#![no_main]

use qm_sim::Role;

qm_fuzz::choices_target!(|| qm_fuzz::processes::target(Vec::from_iter(Role::nodes([0, 4])).leak(), |_, _, _| ()), 4096);
