//! The market's rules, by worked example.

#![cfg(test)]

use qm_market::plain::Accounts;
use qm_market::*;

const REFERENCE: Price = Price(1_000_000);
const BUY: Book = Book { asset: Asset(0), side: Side::Buy, band: 0 };

/// Quotes the first band of asset 0, on both sides.
fn rule(spread: i32, fills: u8) -> Rule {
    let mut rule = Rule { expiry: Slot(10), ..Rule::default() };
    rule.terms.iter_mut().for_each(|side| side[0] = Terms { spread, fills });
    rule
}

fn board(slot: u64, rules: &[Rule]) -> Board {
    Board::new(&Limits::default(), Slot(slot), |_| Some(REFERENCE), (0..).map(MakerId).zip(rules))
}

fn holding(cash: u64, lots: u64) -> Balances {
    let mut balances = Balances { cash, ..Balances::default() };
    balances.set(Holding::Lots(Asset(0)), lots);
    balances
}

fn rich(traders: usize, makers: usize) -> Accounts {
    Accounts { traders: vec![holding(1 << 40, 1_000); traders], makers: vec![holding(1 << 40, 10_000); makers] }
}

fn buys(limits: &[u32]) -> Vec<(TraderId, Order)> {
    let order = |&limit: &u32| Order { asset: Asset(0), side: Side::Buy, size: Lots(10), limit: Price(limit) };
    (0..).map(TraderId).zip(limits.iter().map(order)).collect()
}

fn filled(maker: u16, price: u32) -> Outcome {
    Outcome::filled(MakerId(maker), Price(price))
}

#[test]
fn prices_round_against_the_trader_and_impossible_ones_are_dropped() {
    let price = |spread, side, reference| Terms { spread, fills: 1 }.price(side, Price(reference));
    assert_eq!([price(1, Side::Buy, 999), price(1, Side::Sell, 999)], [Some(Price(1_000)), Some(Price(998))]);
    assert_eq!([price(-1, Side::Buy, 999), price(-1, Side::Sell, 999)], [Some(Price(999)); 2]);
    assert_eq!(
        [price(1, Side::Buy, PRICE_BOUND - 1), price(1, Side::Sell, 1), price(i32::MAX, Side::Buy, u32::MAX)],
        [None; 3]
    );
}

#[test]
fn a_rule_lapses_at_its_expiry_and_a_stale_asset_is_not_quoted() {
    let rules = [rule(30, 1), rule(20, 1)];
    assert_eq!(board(9, &rules).best(BUY).map(|quote| quote.maker), Some(MakerId(1)));
    assert_eq!(board(10, &rules).best(BUY), None);
    assert_eq!(Board::new(&Limits::default(), Slot(0), |_| None, [(MakerId(0), &rules[0])]).best(BUY), None);
}

#[test]
fn a_rule_beyond_the_venues_bounds_is_refused_with_the_reason() {
    let limits = Limits { assets: 2, ..Limits::default() };
    assert_eq!(limits.check(&rule(-50_000, 31)), Ok(()));
    assert_eq!(limits.check(&rule(-50_001, 1)), Err(RuleError::Spread { book: BUY, spread: -50_001, most: 50_000 }));
    assert_eq!(limits.check(&rule(0, 32)), Err(RuleError::Fills { book: BUY, fills: 32 }));
    assert!(matches!(limits.check(&Rule { asset: Asset(2), ..rule(0, 1) }), Err(RuleError::Asset { .. })));
}

#[test]
fn the_most_generous_limit_gets_the_best_price() {
    let orders = buys(&[1_000_010, 1_000_020, 1_000_030]);
    let matched =
        rich(3, 3).trade(&board(0, &[rule(30, 1), rule(20, 1), rule(10, 1)]), &[0, 1, 2].map(MakerId), &orders);
    assert_eq!(matched.outcomes, [Outcome::unfilled(Status::NoQuote), filled(1, 1_000_020), filled(2, 1_000_010)]);
}

#[test]
fn limits_that_accept_the_same_quotes_and_equal_prices_go_by_lottery() {
    let matched = rich(2, 2).trade(&board(0, &[rule(10, 1); 2]), &[1, 0].map(MakerId), &buys(&[1_000_010, 2_000_000]));
    assert_eq!(matched.outcomes, [filled(1, 1_000_010), filled(0, 1_000_010)]);
}

#[test]
fn a_quote_is_live_only_if_its_maker_covers_the_worst_case() {
    let board = board(0, &[rule(10, 3), rule(20, 3)]);
    assert_eq!(board.needs(MakerId(0)), holding(300 * 999_990, 300));
    let mut accounts = Accounts { makers: vec![holding(300 * 999_990, 299), holding(0, 300)], ..rich(1, 0) };
    let matched = accounts.trade(&board, &[0, 1].map(MakerId), &buys(&[2_000_000]));
    assert_eq!(matched.outcomes, [filled(1, 1_000_020)]);
    assert_eq!(matched.reports[0], Report { lines: Vec::new(), short: vec![Holding::Lots(Asset(0))] });
    let line = ReportLine { book: BUY, fills: 1, lots: Lots(10) };
    assert_eq!(matched.reports[1], Report { lines: vec![line], short: vec![Holding::Cash] });
    assert_eq!(accounts.makers[1], holding(10_000_200, 290));
}

#[test]
fn a_buyer_needs_cash_for_its_limit_but_pays_the_price() {
    let mut accounts = Accounts { traders: vec![holding(20_000_000, 0), holding(19_999_999, 0)], ..rich(0, 1) };
    let matched = accounts.trade(&board(0, &[rule(0, 2)]), &[MakerId(0)], &buys(&[2_000_000; 2]));
    assert_eq!(matched.outcomes, [filled(0, 1_000_000), Outcome::unfilled(Status::Unfunded)]);
    assert_eq!(accounts.traders, [holding(10_000_000, 10), holding(19_999_999, 0)]);
}

#[test]
fn a_withdrawal_takes_effect_only_if_it_is_covered() {
    let (mut accounts, account) = (rich(1, 0), Account::Trader(TraderId(0)));
    let take =
        |amount| Transfer { account, holding: Holding::Lots(Asset(0)), amount, direction: Direction::Withdrawal };
    assert_eq!([1_001, 1_000, 1].map(|amount| accounts.transfer(&take(amount))), [false, true, false]);
}

#[test]
fn debug_shows_nothing_of_an_order_or_of_what_came_of_it() {
    let order = Order { asset: Asset(3), side: Side::Sell, size: Lots(77), limit: Price(1234) };
    let shown = format!("{order:?} {:?} {:?}", Outcome::filled(MakerId(5), Price(1240)), Report::default());
    assert_eq!(shown, "Order(..) Outcome(..) Report(..)");
}

#[test]
fn an_assets_top_is_the_best_of_the_board_and_survives_its_encoding() {
    let wide = |spread, fills| Rule {
        terms: [[0, 7, 90, 500].map(|more| Terms { spread: spread + more, fills }); 2],
        ..rule(0, 0)
    };
    let rules = [wide(30, 1), rule(-49_000, 2), wide(-40, 0), wide(20, 31), wide(49_000, 1)];
    for reference in [None, Some(1), Some(999), Some(REFERENCE.0), Some(PRICE_BOUND - 1)].map(|it| it.map(Price)) {
        let board = Board::new(&Limits::default(), Slot(0), |_| reference, (0..).map(MakerId).zip(&rules));
        let mut top = Top::new(reference);
        rules.iter().for_each(|rule| top.offer(rule));
        let mut bytes = borsh::to_vec(&top).unwrap();
        let top: Top = borsh::from_slice(&bytes).unwrap();
        assert_eq!((bytes.len(), top.reference()), (30, reference));
        assert!(rules[0].books().all(|(book, _)| top.best(book) == board.best(book).map(|quote| quote.price)));
        bytes[29] |= 0x80;
        assert!(borsh::from_slice::<Top>(&bytes).is_err());
    }
}

#[test]
fn debugging_shows_no_order_outcome_or_balance() {
    let shown = format!("{:?}", (buys(&[7])[0].1, filled(7, 7), rich(1, 1)));
    assert!(!shown.contains(|it: char| it.is_ascii_digit()), "{shown}");
}
