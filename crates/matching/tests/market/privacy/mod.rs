//! What two nodes hold fits any order, and what three hold gives it away.
//!
//! A pair of nodes lacks one key of the 21. Its words are pseudorandom, so to the pair all their values are equally
//! likely. For each pair, and for other orders than the true one, [`alibi`] finds values for those words under which
//! the real tape making and the real run of the market give the very same bytes: every packet, every message on every
//! link, and the tapes and states that nodes store. The pair's own keys are never touched.
//!
//! Proofs are left out here. The proof crate's privacy test does the same for them, on a smaller circuit.

mod alibi;
mod statements;
mod venue;

use qm_market::{Asset, Lots, Order, Price, Side, Status};
use qm_mpc::{Pair, interpolate};
use qm_primitives::{NodeId, Word};
use rayon::prelude::*;

use self::venue::{SUBJECT, Venue};

const BUY: Order = Order { asset: Asset(0), side: Side::Buy, size: Lots(10), limit: Price(1100) };

/// The trader's two slots, as they were.
const TRUTH: [Option<Order>; 2] = [Some(BUY), None];

/// As they might have been, and how the first slot would then have ended.
const STORIES: [([Option<Order>; 2], Status); 4] = [
    ([None, None], Status::Cover),
    (
        [Some(Order { asset: Asset(1), side: Side::Sell, size: Lots(700), limit: Price(900) }), Some(BUY)],
        Status::Filled,
    ),
    ([Some(Order { limit: Price(3), ..BUY }), None], Status::NoQuote),
    ([Some(Order { size: Lots(60_000), ..BUY }), None], Status::Unfunded),
];

#[test]
fn all_that_any_two_nodes_hold_fits_other_orders_as_well() {
    Vec::from_iter(Pair::all()).into_par_iter().for_each(|pair| {
        let venue = Venue::lacking(pair);
        let truth = venue.play(TRUTH);
        assert_eq!(venue.status(&truth[0]), Status::Filled);
        let pads = |node| venue.pads(node, 0).to_vec();
        let true_pads = Vec::from_iter(NodeId::all().map(pads));

        for (orders, status) in STORIES {
            alibi::arrange(&venue, &truth, orders);
            let story = venue.play(orders);
            assert_eq!(venue.status(&story[0]), status);
            assert!(story.iter().zip(&truth).all(|(story, truth)| story.view == truth.view), "{pair:?}, {status}");
            // Any third node would have known the difference.
            for (node, true_pads) in NodeId::all().zip(&true_pads) {
                assert_eq!(pads(node) == *true_pads, pair.members().contains(node));
            }
            venue.forget_shifts();
        }
    });
}

#[test]
fn any_three_nodes_can_read_the_order() {
    let venue = Venue::lacking(Pair::all().next().unwrap());
    let (slots, mut triples) = (venue.play(TRUTH), 0);
    for pair in Pair::all() {
        for third in NodeId::all().filter(|third| pair.members().iter().all(|member| member < *third)) {
            for (slot, (played, order)) in (0..).zip(slots.iter().zip(TRUTH)) {
                let shares = Vec::from_iter(pair.members().iter().chain([third]).map(|it| (it, venue.pads(it, slot))));
                let pads = interpolate(&Vec::from_iter(shares.iter().map(|(it, own)| (*it, &**own))), Word::default());
                let words = std::array::from_fn(|i| played.view.packets[3 * SUBJECT + i] - pads[3 * SUBJECT + i]);
                assert_eq!(venue.matching.decode(words), order);
            }
            triples += 1;
        }
    }
    assert_eq!(triples, 35);
}
