//! Each of the market's promises, broken on purpose.

use qm_circuit::Source;
use qm_mpc::{BLINDER_WORDS, Pair, Stream, TapeWords};
use qm_primitives::Words;

use super::*;

#[test]
fn the_second_best_maker_cannot_be_given_the_fill() {
    let is_broke = |wish: &mut Facts| wish.accounts.makers[0] = Balances::default();
    let (truth, forged) = attempt(Facts::usual(), is_broke, Gates::Last("live quotes"));
    assert_eq!((truth.outcomes[0], forged.outcomes[0]), (filled(101), filled(102)));
    assert!(forged.reports[0].short.is_empty() && forged.cash(0) == CASH - 5 * 102);
}

#[test]
fn a_price_cannot_be_off_the_quoted_rung() {
    let is_dearer = |wish: &mut Facts| wish.reference = Price(101);
    let (truth, forged) = attempt(Facts::usual(), is_dearer, Gates::First("price"));
    assert_eq!((truth.outcomes[0], forged.outcomes[0]), (filled(101), filled(102)));
    assert_eq!(forged.cash(0), CASH - 5 * 102);
}

#[test]
fn a_quote_cannot_be_filled_past_its_cap() {
    let two_buyers = Facts::usual().but(|facts| facts.packets[1] = facts.packets[0]);
    let (truth, forged) =
        attempt(two_buyers, |wish| wish.quotes[BEST] = quotes(RUNG_AT_100 + 1, 2), Gates::Last("live quotes"));
    assert_eq!((truth.reports[0].lines[0].fills, forged.reports[0].lines[0].fills), (1, 2));
    assert_eq!(forged.outcomes[..2], [filled(101); 2]);
}

#[test]
fn an_order_cannot_be_filled_past_its_limit() {
    let too_low = Facts::usual().but(|facts| facts.packets[0] = order(Side::Buy, 5, 100));
    let mut attempts = attempts_on_one_gate(&too_low, &Facts::usual(), "price", filled(101));
    attempts.push(attempt(too_low, |wish| *wish = Facts::usual(), Gates::All("decode")));
    for (truth, forged) in attempts {
        assert_eq!((truth.outcomes[0].status, forged.outcomes[0]), (Status::NoQuote, filled(101)));
    }
}

/// Its cash is tested at its limit, so a dearer rung could overdraw it.
#[test]
fn a_buyer_cannot_be_filled_on_a_rung_that_it_claims_above_its_limit() {
    let boasts = Facts::usual().but(|facts| {
        (facts.packets[0][2], facts.accounts.traders[0].cash) = (Word::new(100), 5 * 100);
    });
    for (truth, forged) in attempts_on_one_gate(&boasts, &Facts::usual(), "funds", filled(101)) {
        assert_eq!((truth.outcomes[0].status, forged.outcomes[0]), (Status::Unfunded, filled(101)));
        assert!(truth.accounts.is_ok() && truth.filled_by().is_empty() && forged.accounts.is_err());
    }
}

#[test]
fn a_buyer_cannot_overdraw() {
    let one_short = Facts::usual().but(|facts| facts.accounts.traders[0].cash = 5 * 101 - 1);
    let mut attempts = attempts_on_one_gate(&one_short, &Facts::usual(), "funds", filled(101));
    attempts.push(attempt(one_short, |wish| *wish = Facts::usual(), Gates::All("funds")));
    for (truth, forged) in attempts {
        assert_eq!((truth.outcomes[0].status, forged.outcomes[0]), (Status::Unfunded, filled(101)));
        assert!(truth.accounts.is_ok() && forged.accounts.is_err());
    }
}

fn withdrawing_too_much() -> Facts {
    let (account, direction) = (Account::Trader(TraderId(2)), Direction::Withdrawal);
    let transfers = vec![Transfer { account, holding: Holding::Cash, amount: CASH + 1, direction }];
    Facts { transfers, ..Facts::usual() }
}

#[test]
fn a_withdrawal_cannot_overdraw() {
    let is_richer = |wish: &mut Facts| wish.accounts.traders[2].cash += 1;
    let (truth, forged) = attempt(withdrawing_too_much(), is_richer, Gates::All("transfers"));
    assert_eq!((truth.verdicts[0], forged.verdicts[0]), (false, true));
    assert!(truth.cash(2) == CASH && forged.accounts.is_err());
}

/// No rule is broken here. The colluders commit to a wrong mask for the verdict, so that everybody misreads it.
#[test]
fn a_withdrawal_that_was_refused_cannot_be_shown_as_paid() {
    let (facts, party) = (withdrawing_too_much(), market().public_party());
    let check = |venue: &Venue, run: &RunWords, honest: &Dealer| {
        let (Proving { proved, .. }, verdict) = venue.prove(run);
        let nonces = honest.revealed(Purpose::Nonce(venue.play.tape.job));
        (verdict, venue.world.setting().verify_public_outcome(&proved.commitments, &nonces, &proved.proof))
    };
    let honest = Venue::seal(&facts);
    assert_eq!(check(&honest, &honest.true_run(), &honest.world.dealer), (Ok(()), Ok(())));

    let shifted = move |pair: Pair, stream, index, word| {
        let is_verdict = index == BLINDER_WORDS && matches!(stream, Stream::Outcome { party: of, .. } if of == party);
        word + Word::from_bool(is_verdict && pair.index() == 0)
    };
    let mut venue = Venue::seal_with(Dealer::with_tweak(0, market().parties(), Arc::new(shifted)), &facts);
    let run = venue.true_run();
    assert_eq!(check(&venue, &run, &honest.world.dealer), (Ok(()), Err(Rejected::PublicOutcome)));
    venue.world.dealer = honest.world.dealer;
    let seen = venue.read(&run);
    assert_eq!((seen.verdicts[0], seen.cash(2)), (true, CASH));
}

#[test]
fn cash_cannot_come_from_nowhere() {
    let (truth, forged) = attempt(Facts::usual(), |wish| wish.accounts.traders[3].cash += 1, Gates::Last("accounts"));
    assert_eq!((forged.cash(3), forged.total_cash()), (CASH + 1, truth.total_cash() + 1));
    assert_eq!(forged.outcomes, truth.outcomes);
}

#[test]
fn an_order_cannot_be_dropped() {
    let (truth, forged) = attempt(Facts::usual(), |wish| wish.present[0] = false, Gates::First("flags"));
    assert_eq!((truth.outcomes[0], forged.outcomes[0].status), (filled(101), Status::Cover));
    assert_eq!(forged.cash(0), CASH);
}

#[test]
fn a_slot_must_start_from_the_state_that_its_parent_left() {
    let first = Venue::seal(&Facts::usual());
    let (parent, state) =
        (first.prove(&first.true_run()).0.proved.commitments, first.play.state_after(&first.true_run()));
    // Another run on the first slot's tape, in which the trade never happened.
    let undone = first.forged_run(&Facts::usual().but(|wish| wish.present[0] = false), Gates::First("flags"));
    let quiet = Facts::usual().but(|facts| facts.packets[0] = facts.packets[1]);
    let mut second = Venue::seal_on(first.world.clone(), &quiet, Slot(1), state, first.seating.clone());
    assert!(second.prove(&second.true_run()).0.proved.commitments.follows(Some(&parent)));

    let unlinked = Play { parent: first.play.state_after(&undone), ..second.play.clone() };
    let run = second.world.forge(&unlinked, &mut |_, _| ());
    let (truth, forged) = second.refuses(&run);
    assert_eq!((truth.cash(0), forged.cash(0)), (CASH - 5 * 101, CASH));

    // A sound proof from the other state names that state, and cannot be made to name the true one.
    second.play = unlinked;
    let (mut proving, verdict) = second.prove(&run);
    assert!(verdict.is_ok() && !proving.proved.commitments.follows(Some(&parent)));
    proving.proved.commitments.parent_state = Some(parent.state);
    assert_eq!(second.world.verify_slot(&second.play, &run.outcomes(), &proving), Err(Rejected::Sum));
}

#[test]
fn a_proof_cannot_be_moved_to_another_slot_or_venue() {
    let venue = Venue::seal(&Facts::usual());
    let (run, Venue { world, play, .. }) = (venue.true_run(), &venue);
    let ((proving, verdict), outcomes) = (venue.prove(&run), run.outcomes());
    assert_eq!(verdict, Ok(()));

    // Even a slot that differs in nothing but its number.
    let mut renumbered = play.clone();
    renumbered.sheet.slot = 1;
    assert_eq!(world.verify_slot(&renumbered, &outcomes, &proving), Err(Rejected::Sum));
    let mut elsewhere = world.clone();
    elsewhere.venue = Digest([7; 32]);
    assert_eq!(elsewhere.verify_slot(play, &outcomes, &proving), Err(Rejected::Commitments));
}

/// The next run trusts this product, so a wrong one would move a balance a slot later.
#[test]
fn a_tape_cannot_leave_the_next_run_a_wrong_product_of_masks() {
    let Venue { world, play, .. } = Venue::seal(&Facts::usual());
    let (tensors, mut words) = (&world.circuit.tensors, play.tape.words.clone());
    words.0.pop();
    let before = tensors.iter().take_while(|tensor| !matches!(tensor.source, Source::MaskProducts(_)));
    let at: usize = before.filter(|it| matches!(it.source, Source::Bits | Source::Units)).map(|it| it.len).sum();
    let verdict = |words: &TapeWords| {
        let tape = world.forge_tape(play.tape.job, NodeSet::ALL, words).unwrap();
        world.verdict_on_tape(&Play { tape, ..play.clone() }).unwrap()
    };
    assert_eq!(verdict(&words), Ok(()));
    words.0[0] =
        Words::from_iter((0..).zip(words.0[0].to_vec()).map(|(it, word)| word + Word::from_bool(it == at))).into();
    assert_eq!(verdict(&words), Err(Rejected::Response));
}
