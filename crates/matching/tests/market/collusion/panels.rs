//! The panels and the bands are public inputs, so the proof binds the colluders to them.

use super::*;
use crate::scene::{Scene, opening_state};
use crate::{steered, with_panels};

/// Maker 2 asks the least, and is not on the panel. The colluders run the slot as if it were, or as if the order were in another band.
#[test]
fn a_maker_cannot_be_put_on_a_panel_nor_an_order_in_another_band() {
    let matching = with_panels(Shape::for_peak(1, 3, 1, 1).unwrap(), 1, 2);
    let order = Order { asset: Asset(0), side: Side::Buy, size: Lots(5), limit: Price(20_000) };
    let mut scene = steered::scene(&matching, Slot(0), (10_000, 1_000), |_| Some(order));
    scene.quote_packets[2] = matching.encode_quotes(&[Quote { rung: 0, fills: 1 }; BOOKS_PER_ASSET]);
    let (circuit, seating) = (Arc::new(matching.circuit()), Seating::opening(matching.shape()));
    let world = World::new(Dealer::new(0, matching.parties()), circuit.clone(), Params::secure(&circuit));
    let opening = State { words: opening_state(&matching, &steered::rich(&matching)).into(), tape: None };
    let public = |matching: &Matching, scene: &Scene| matching.public_inputs(&scene.sealed(&seating)).unwrap();
    let play = world.play(NodeSet::ALL, 0, opening, &scene.input(), public(&matching, &scene)).unwrap();

    let tried = |public| {
        let run = world.forge(&Play { public, ..play.clone() }, &mut |_, _| ());
        let proving = world.prove_slot(triple().into_iter().collect(), &play, &run, Conduct::Persistent).unwrap();
        let state = unmask_state(&circuit, triple().map(|node| world.dealer.node(node)), play.tape.job, &run.state());
        let filled = matching.pending_fills(&state).unwrap().iter().position(|lines| !lines.is_empty());
        (world.verify_slot(&play, &run.outcomes(), &proving).is_ok(), filled)
    };
    assert!(matches!(tried(public(&matching, &scene)), (true, Some(0 | 1))));
    let limits = Limits { own_bands: [(Asset(0), [1, 2, 3, 4].map(Lots))].into(), ..matching.limits().clone() };
    let other_bands = Matching::new(*matching.shape(), limits, matching.ladder().clone()).unwrap();
    assert_eq!(tried(public(&other_bands, &scene)), (false, None));
    scene.panels = Panels([(Asset(0), [MakerId(0), MakerId(2)].into())].into());
    assert_eq!(tried(public(&matching, &scene)), (false, Some(2)));
}
