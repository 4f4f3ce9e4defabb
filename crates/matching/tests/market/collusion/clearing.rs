//! A slot's makers are found a run later, and colluders can change no more there than they could have before.

use super::*;

/// A second slot in which nobody asks, and the same slot after a first that had gone as they wish.
fn second_slots(wish: &Facts) -> (Venue, Play) {
    let first = Venue::seal(&Facts::usual());
    let quiet = Facts::usual().but(|facts| facts.packets[0] = facts.packets[1]);
    let state = first.play.state_after(&first.true_run());
    let second = Venue::seal_on(first.world.clone(), &quiet, Slot(1), state, first.seating.clone());
    let parent = first.play.state_after(&first.world.forge(&first.wished(wish), &mut |_, _| ()));
    let wished = Play { parent, ..second.play.clone() };
    (second, wished)
}

/// By maker: the lots and price of each line of its report.
fn told(venue: &Venue, run: &RunWords) -> [Vec<(u32, u32)>; 2] {
    [BEST, SECOND].map(|maker| {
        let cleared = market().read_report(&venue.words_of(run, 4 + maker)).unwrap().0.cleared;
        cleared.lines.iter().map(|(line, price)| (line.lots.0, price.0)).collect()
    })
}

fn makers_cash(seen: &Seen) -> [u64; 2] {
    [BEST, SECOND].map(|maker| seen.accounts.as_ref().unwrap().makers[maker].cash - 100 * CASH)
}

#[test]
fn a_pending_fill_cannot_be_given_to_another_maker() {
    let (venue, wished) = second_slots(&Facts::usual().but(|wish| wish.quotes.swap(BEST, SECOND)));
    let run = venue.run_with(&venue.values(&wished, "maker search"));
    let (truth, forged) = venue.refuses(&run);
    assert_eq!((makers_cash(&truth), makers_cash(&forged)), ([505, 0], [0, 505]));
    assert_eq!(told(&venue, &venue.true_run()), [vec![(5, 101)], vec![]]);
    assert_eq!(told(&venue, &run), [vec![], vec![(5, 101)]]);
}

#[test]
fn a_pending_fill_cannot_be_dropped() {
    let (venue, wished) = second_slots(&Facts::usual().but(|wish| wish.present[0] = false));
    let run = venue.run_with(&venue.values(&wished, "clearing").pop_first().into_iter().collect());
    let (truth, forged) = venue.refuses(&run);
    assert_eq!((forged.cash(0), forged.total_cash()), (CASH - 505, truth.total_cash() - 505));
    assert_eq!(told(&venue, &run), [vec![], vec![]]);
}

#[test]
fn a_maker_cannot_be_paid_and_not_told() {
    let (venue, wished) = second_slots(&Facts::usual().but(|wish| wish.present[0] = false));
    let run = venue.run_with(&venue.values(&wished, "reports"));
    assert_eq!(makers_cash(&venue.refuses(&run).1), [505, 0]);
    assert_eq!(told(&venue, &run), [vec![], vec![]]);
}
