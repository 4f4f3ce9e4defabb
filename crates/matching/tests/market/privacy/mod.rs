//! What two nodes hold fits any order and any quotes, and what three hold gives it away.
//!
//! A pair of nodes lacks one key of the 21. Its words are pseudorandom, so to the pair all their values are equally
//! likely. For each pair, and for other secrets than the true ones, [`alibi`] finds values for those words under which
//! the real tape making and the real run of the market give the very same bytes: every packet, every message on every
//! link, and the tapes and states that nodes store. The pair's own keys are never touched.
//!
//! Proofs are left out here. The proof crate's privacy test does the same for them, on a smaller circuit.

mod alibi;
mod statements;
mod venue;

use qm_market::{Asset, Lots, Order, Outcome, Price, Quote, Side, Status};
use qm_matching::PACKET_WORDS;
use qm_mpc::{Pair, interpolate};
use qm_primitives::{NodeId, Word};
use rayon::prelude::*;

use self::venue::{SUBJECT, Secrets, Venue};

const BUY: Order = Order { asset: Asset(0), side: Side::Buy, size: Lots(10), limit: Price(1100) };

/// The makers ask 1,001 and 1,012 for a few lots. Only the first has quotes in truth.
const NEAR: Quote = Quote { rung: 2, fills: 2 };
const FAR: Quote = Quote { rung: 7, fills: 1 };
const NONE: Quote = Quote { rung: 0, fills: 0 };
const USUAL: [Quote; 2] = [NEAR, NONE];

const fn slot(order: Option<Order>, quotes: [Quote; 2]) -> Secrets {
    Secrets { order, quotes }
}

/// The two slots, as they were.
const TRUTH: [Secrets; 2] = [slot(Some(BUY), USUAL), slot(None, USUAL)];

/// As they might have been, and how the first slot would then have ended for the trader. Its neighbour always gets
/// the same price, or it would notice.
fn stories() -> [([Secrets; 2], Outcome); 6] {
    let sell = Order { asset: Asset(1), side: Side::Sell, size: Lots(700), limit: Price(900) };
    let alone = |order| [slot(order, USUAL), slot(None, USUAL)];
    let junk = Quote { rung: 200, fills: 99 };
    [
        (alone(None), Outcome::unfilled(Status::Cover)),
        ([slot(Some(sell), USUAL), slot(Some(BUY), USUAL)], Outcome::filled(Price(999))),
        (alone(Some(Order { limit: Price(3), ..BUY })), Outcome::unfilled(Status::NoQuote)),
        (alone(Some(Order { size: Lots(60_000), ..BUY })), Outcome::unfilled(Status::Unfunded)),
        // The other maker gets the fills, and the first reprices after the first slot.
        ([slot(Some(BUY), [FAR, NEAR]), slot(None, [Quote { rung: 2, fills: 4 }, FAR])], Outcome::filled(Price(1001))),
        ([slot(None, [junk, NEAR]), slot(None, [NEAR, junk])], Outcome::unfilled(Status::Cover)),
    ]
}

#[test]
fn all_that_any_two_nodes_hold_fits_other_orders_and_quotes_as_well() {
    Vec::from_iter(Pair::all()).into_par_iter().for_each(|pair| {
        let venue = Venue::lacking(pair);
        let truth = venue.play(TRUTH);
        assert_eq!(venue.outcome(&truth[0]), Outcome::filled(Price(1001)));
        let pads = |node| venue.pads(node, 0).to_vec();
        let true_pads = Vec::from_iter(NodeId::all().map(pads));

        for (number, (secrets, outcome)) in stories().into_iter().enumerate() {
            alibi::arrange(&venue, &truth, secrets);
            let story = venue.play(secrets);
            assert_eq!(venue.outcome(&story[0]), outcome);
            assert!(
                story.iter().zip(&truth).all(|(story, truth)| story.view == truth.view),
                "{pair:?}, story {number}"
            );
            // Any third node would have known the difference.
            for (node, true_pads) in NodeId::all().zip(&true_pads) {
                assert_eq!(pads(node) == *true_pads, pair.members().contains(node));
            }
            venue.forget_shifts();
        }
    });
}

#[test]
fn any_three_nodes_can_read_the_order_and_the_quotes() {
    let venue = Venue::lacking(Pair::all().next().unwrap());
    let (slots, mut triples) = (venue.play(TRUTH), 0);
    for pair in Pair::all() {
        for third in NodeId::all().filter(|third| pair.members().iter().all(|member| member < *third)) {
            for (slot, (played, secrets)) in (0..).zip(slots.iter().zip(TRUTH)) {
                let shares = Vec::from_iter(pair.members().iter().chain([third]).map(|it| (it, venue.pads(it, slot))));
                let pads = interpolate(&Vec::from_iter(shares.iter().map(|(it, own)| (*it, &**own))), Word::default());
                let first = PACKET_WORDS * SUBJECT;
                let words = std::array::from_fn(|i| played.view.packets[first + i] - pads[first + i]);
                assert_eq!(venue.matching.decode_packet(words).map(|sent| sent.order), secrets.order);
                let words = Vec::from_iter(played.view.packets.iter().zip(&pads).map(|(&word, &pad)| word - pad));
                let first_makers = &words[PACKET_WORDS * 4..][..venue.matching.quote_packet_words()];
                assert_eq!(venue.matching.decode_quotes(first_makers).unwrap()[0], secrets.quotes[0]);
            }
            triples += 1;
        }
    }
    assert_eq!(triples, 35);
}
