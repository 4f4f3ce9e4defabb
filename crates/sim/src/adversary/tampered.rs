//! A node whose program gets the new balances wrong. Unlike a `liar` it believes itself, so a triple that it is in
//! stays in step, signs a spoilt state, and goes on from it.

use qm_circuit::{Role, Source};
use qm_protocol::Venue;

/// The venue as such a node sees it.
pub(crate) fn tampered(venue: &Venue) -> Venue {
    let mut circuit = venue.matching.circuit();
    // Only the traders' table: each node adds relayed wires to the makers' for itself, so it would fall out of step.
    for tensor in &mut circuit.tensors {
        if let Source::Gate(gate) = &mut tensor.source
            && gate.role == Role::State
            && tensor.stage == "accounts"
        {
            gate.linear = None;
        }
    }
    Venue::new(venue.genesis.clone()).expect("the genesis file has been checked").with_circuit(circuit)
}
