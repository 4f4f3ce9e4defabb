//! A crew at work, in which nodes 0 and 4 sign anything.

use std::collections::BTreeMap;

use qm_mpc::Fault;
use qm_mpc::testing::{Envelope, Network};
use qm_proof::testing::World;

use crate::toy::nodes;
use crate::{Choices, bend, parts, rehash};

/// Returns the honest members' results. Each choice bends one of the `sent` messages that the corrupt send.
pub fn settle<T>(world: &World, mut network: Network<T>, sent: usize, choices: &mut Choices) -> Vec<Result<T, Fault>> {
    let (corrupt, mut count, mut plot) = (nodes([0, 4]), 0, BTreeMap::new());
    while choices.are_left() {
        let bytes = Vec::from_iter((0..24).map(|_| choices.below(256) as u8));
        plot.insert(choices.below(sent), bytes);
    }
    network.settle_with(|envelope| {
        count += usize::from(corrupt.contains(envelope.from));
        let Some(bytes) = plot.remove(&count.wrapping_sub(1)) else { return vec![envelope] };
        let choices = &mut Choices::new(&bytes);
        let (keeps_real, rehashes) = (choices.one_in(3), choices.one_in(2));
        let mut message = bend(&envelope.message, choices);
        for part in parts(&mut message).iter_mut().filter(|part| corrupt.contains(part.header.body.author)) {
            rehashes.then(|| rehash(part));
            part.sign_again(&world.venue, &world.dealer.identities[part.header.body.author.index()]);
        }
        let bent = Envelope { message, ..envelope };
        [bent].into_iter().chain(keeps_real.then_some(envelope)).collect()
    });
    network.sessions.retain(|node, _| !corrupt.contains(*node));
    assert!(
        network.evidence().iter().all(|it| corrupt.contains(it.accused().body.author)),
        "an honest node is accused"
    );
    assert!(world.accused.lock().unwrap().drain(..).all(|it| corrupt.contains(it.accused())));
    network.results().into_values().collect()
}
