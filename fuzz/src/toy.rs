//! A slot of the toy circuit, played by all seven nodes in one thread.

use std::sync::Arc;

use qm_mpc::RunWords;
use qm_mpc::testing::Dealer;
use qm_primitives::{NodeId, NodeSet, Word};
use qm_proof::Params;
use qm_proof::testing::{Play, State, World};

const SENDERS: usize = 3;
/// Several rows to a block and several rounds to a sumcheck.
const PARAMS: Params = Params { log_row: 7, log_blowup: 2, log_tile: 3, queries: 5, openings: 4 };

pub fn nodes(seats: impl IntoIterator<Item = usize>) -> NodeSet {
    seats.into_iter().filter_map(NodeId::new).collect()
}

/// A second slot, whose stock nodes 0 to 4 made, and its honest run.
pub fn second_slot() -> (World, Play, RunWords) {
    let world = World::new(Dealer::new(1, SENDERS + 1), Arc::new(qm_circuit::toy::circuit(SENDERS)), PARAMS);
    let words = |numbers: &[u32]| Vec::from_iter(numbers.iter().map(|&number| Word::new(number)));
    let slot = |slot, parent| {
        let play = world.play(nodes(0..5), slot, parent, &words(&[4, 30, 4, 5, 9, 11]), vec![words(&[1, 2, 3]).into()]);
        let play = play.expect("the makers are honest");
        (world.run(nodes(0..3), &play).expect("the crew is honest"), play)
    };
    let (run, first) = slot(0, State { words: qm_circuit::toy::opening(&words(&[100, 200, 300])).into(), tape: None });
    let (run, second) = slot(1, first.state_after(&run));
    (world, second, run)
}
