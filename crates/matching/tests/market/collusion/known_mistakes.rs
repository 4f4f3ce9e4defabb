//! The six mistakes that QOMM, another private request-for-quote system, records finding in itself.

use super::*;

#[test]
fn a_buy_cannot_be_proved_as_a_sell() {
    let sells = |wish: &mut Facts| wish.packets[0] = order(Side::Sell, 5, 95);
    let (truth, forged) = attempt(Facts::usual(), sells, Gates::First("gather"));
    assert_eq!((truth.cash(0), forged.cash(0)), (CASH - 5 * 101, CASH + 5 * 99));
    assert_eq!(forged.reports[0].lines[0].book.side, Side::Sell);
}

#[test]
fn two_lots_at_three_cannot_cost_eight() {
    let two_at_three = Facts::usual().but(|facts| {
        (facts.reference, facts.quotes[BEST], facts.packets[0]) =
            (Price(3), quotes(RUNG_AT_100, 1), order_at(Price(3), Side::Buy, 2, 9));
    });
    let (truth, forged) = attempt(two_at_three, |wish| wish.reference = Price(4), Gates::All("settle"));
    assert_eq!((truth.outcomes[0], forged.outcomes[0]), (filled(3), filled(3)));
    assert_eq!((truth.cash(0), forged.cash(0), forged.total_cash()), (CASH - 6, CASH - 8, truth.total_cash()));
}

#[test]
fn sizes_up_to_200_do_not_take_in_256() {
    let largest = order(Side::Sell, LARGEST, 1);
    let one_lot = largest[1] - order(Side::Sell, LARGEST - 1, 1)[1];
    let too_large = Facts::usual().but(|facts| {
        facts.packets[0] = largest;
        facts.packets[0][1] += one_lot * Word::from_u32(256 - LARGEST);
    });
    let venue = Venue::seal(&too_large);
    let run = venue.forged_run(&too_large.but(|wish| wish.packets[0] = largest), Gates::First("validity"));
    assert_eq!(venue.prove(&run).1, Err(Rejected::Response));
    assert_eq!(venue.prove(&venue.true_run()).1, Ok(()));
    assert_eq!(venue.read(&venue.true_run()).outcomes[0].status, Status::Invalid);
    assert_eq!(venue.balances(&run).unwrap().traders[0].lots[0], Lots(LOTS - 256));
}

/// An absent trader's packet is in no rule, so nothing but the challenges can bind it.
#[test]
fn no_input_can_be_chosen_after_the_challenges() {
    let venue = Venue::seal(&Facts::usual().but(|facts| facts.present[3] = false));
    let (run, mut later) = (venue.true_run(), venue.play.clone());
    let (proving, verdict) = venue.prove(&run);
    later.packets[3 * PACKET_WORDS + 1] += Word::ONE;
    assert!(verdict.is_ok() && venue.world.forge(&later, &mut |_, _| ()).outcomes() == run.outcomes());
    assert_eq!(venue.world.verify_slot(&later, &run.outcomes(), &proving), Err(Rejected::Sum));
}

/// The lottery is a function of the keys and the slot, so the last to speak has only one thing to say.
#[test]
fn the_nodes_cannot_choose_the_lottery() {
    let tied = Facts::usual().but(|facts| facts.quotes[SECOND] = facts.quotes[BEST].clone());
    let venue = Venue::seal(&tied);
    let drawn = |seed| tied.clone().but(|wish| wish.lottery = Digest([seed; 32]));
    let runs = (2..40).map(|seed| venue.world.forge(&venue.wished(&drawn(seed)), &mut |_, _| ()));
    let winner = |run: &RunWords| venue.read(run).filled_by();
    let true_winner = winner(&venue.true_run());
    let (truth, forged) = venue.refuses(&{ runs }.find(|run| winner(run) != true_winner).unwrap());
    assert_ne!(truth.filled_by(), forged.filled_by());
}

/// Whether a packet was in time is the seal's to say.
#[test]
fn the_nodes_cannot_count_a_late_packet_as_in_time() {
    let late = Facts::usual().but(|facts| facts.present[0] = false);
    let venue = Venue::seal(&late);
    let (truth, forged) = venue.refuses(&venue.world.forge(&venue.wished(&Facts::usual()), &mut |_, _| ()));
    assert_eq!((truth.outcomes[0].status, forged.outcomes[0]), (Status::Cover, filled(101)));
}
