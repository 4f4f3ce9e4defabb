//! The market's rules, by worked example.

#![cfg(test)]

use qm_market::plain::{Accounts, Matched, Offers};
use qm_market::*;

const REFERENCE: Price = Price(1_000_000);
const BUY: Book = Book { asset: Asset(0), side: Side::Buy, band: 0 };

fn references(reference: Option<Price>) -> ReferencePrices {
    (0..32).map(|_| reference).collect()
}

/// At the usual reference, a step is one cash unit.
fn ladder() -> Ladder {
    Ladder { rungs: vec![-10, 0, 10, 20, 30], steps: vec![[1; BANDS]; 32], most_fills: 8 }
}

/// Quotes the first band of asset 0, on both sides.
fn quotes(spread: i32, fills: u8) -> Option<Vec<Quote>> {
    let quote =
        |book: Book| ladder().quote_at_spread(book, spread, if book.index() < 8 && book.band == 0 { fills } else { 0 });
    Some(Limits::default().books().map(quote).collect())
}

fn trade(
    accounts: &mut Accounts,
    quotes: &[Option<Vec<Quote>>],
    draw: &[u16],
    orders: &[(TraderId, Order)],
) -> Matched {
    let (limits, references) = (&Limits::default(), &references(Some(REFERENCE)));
    let draws = &vec![Vec::from_iter(draw.iter().copied().map(MakerId)); limits.book_count()];
    let orders = Vec::from_iter(orders.iter().map(|&(id, order)| (id, ladder().request(limits, references, order))));
    accounts.trade(
        &Offers { limits, ladder: &ladder(), references, panels: Panels::NONE, quotes, draws, set_aside: &[] },
        &orders,
    )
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

fn filled(price: u32) -> Outcome {
    Outcome::filled(Price(price))
}

#[test]
fn prices_round_against_the_trader_and_a_book_with_an_impossible_one_is_closed() {
    let prices = |side, reference: Option<u32>| {
        let rungs = ladder().prices(Book { side, ..BUY }, &references(reference.map(Price)))?;
        Some(Vec::from_iter(rungs.prices.iter().map(|price| price.0)))
    };
    assert_eq!(prices(Side::Buy, Some(999)), Some(vec![999, 999, 1_000, 1_000, 1_000]));
    assert_eq!(prices(Side::Sell, Some(999)), Some(vec![999, 999, 998, 998, 998]));
    assert_eq!(prices(Side::Sell, Some(1)), None);
    assert_eq!(prices(Side::Buy, Some(PRICE_BOUND - 1)), None);
    assert_eq!(prices(Side::Buy, None), None);
}

#[test]
fn each_asset_has_its_own_steps() {
    let mut ladder = Ladder::usual(2);
    ladder.steps[1] = [500; BANDS];
    let widest = |asset| ladder.prices(Book { asset, ..BUY }, &references(Some(REFERENCE))).unwrap().prices[31];
    assert_eq!([Asset(0), Asset(1)].map(widest), [Price(1_011_750), Price(1_234_906)]);
}

#[test]
fn a_price_between_rungs_goes_the_makers_way_and_one_that_is_wider_than_the_ladder_is_no_quote() {
    let rung_for =
        |side, price| ladder().prices(Book { side, ..BUY }, &references(Some(REFERENCE)))?.rung_for(Price(price));
    let asks = [1, 1_000_000, 1_000_001, 1_000_030, 1_000_031].map(|price| rung_for(Side::Buy, price));
    let bids = [2_000_000, 1_000_000, 999_999, 999_970, 999_969].map(|price| rung_for(Side::Sell, price));
    assert_eq!([asks, bids], [[Some(0), Some(1), Some(2), Some(4), None]; 2]);
    let at_spread = [-99, 1, 30, 31].map(|spread| ladder().quote_at_spread(BUY, spread, 2));
    assert_eq!(at_spread.map(|quote| (quote.rung, quote.fills)), [(0, 2), (2, 2), (4, 2), (0, 0)]);
}

#[test]
fn quotes_and_ladders_beyond_their_bounds_are_refused_with_the_reason() {
    let limits = Limits::default();
    let check = |quote| ladder().check(&limits, &vec![quote; limits.book_count()]);
    assert_eq!(check(Quote { rung: 4, fills: 8 }), Ok(()));
    assert_eq!(check(Quote { rung: 5, fills: 0 }), Err(QuoteError::Rung { book: BUY, rungs: 5 }));
    assert_eq!(check(Quote { rung: 0, fills: 9 }), Err(QuoteError::Fills { book: BUY, most: 8 }));
    assert_eq!(ladder().check(&limits, &[]), Err(QuoteError::Count { books: 256 }));

    assert_eq!(Ladder::usual(32).validate(&limits), Ok(()));
    for (wrong, error) in [
        (Ladder { rungs: vec![3], ..ladder() }, LadderError::Rungs),
        (Ladder { rungs: vec![3, 3], ..ladder() }, LadderError::Rungs),
        (Ladder { rungs: vec![-1, 1_024], ..ladder() }, LadderError::Span),
        (Ladder { rungs: vec![i32::MIN, i32::MAX], ..ladder() }, LadderError::Span),
        (Ladder::usual(31), LadderError::Assets),
        (Ladder { steps: vec![[1, 1, 1, 0]; 32], ..ladder() }, LadderError::Step),
        (Ladder { most_fills: 32, ..ladder() }, LadderError::Fills),
    ] {
        assert_eq!(wrong.validate(&limits), Err(error));
    }
}

#[test]
fn the_most_generous_limit_gets_the_best_price() {
    let orders = buys(&[1_000_010, 1_000_020, 1_000_030]);
    let matched = trade(&mut rich(3, 3), &[quotes(30, 1), quotes(20, 1), quotes(10, 1)], &[0, 1, 2], &orders);
    assert_eq!(matched.outcomes, [Outcome::unfilled(Status::NoQuote), filled(1_000_020), filled(1_000_010)]);
}

#[test]
fn limits_that_accept_the_same_rungs_and_makers_on_one_rung_go_by_lottery() {
    let orders = buys(&[1_000_010, 1_000_019]);
    let matched = trade(&mut rich(2, 1), &[quotes(10, 1)], &[0], &orders);
    assert_eq!(matched.outcomes, [filled(1_000_010), Outcome::unfilled(Status::NoQuote)]);
    let matched = trade(&mut rich(2, 2), &[quotes(10, 1), quotes(10, 1)], &[1, 0], &orders[..1]);
    assert_eq!([0, 1].map(|maker| matched.reports[maker].lines.len()), [0, 1]);
}

#[test]
fn a_quote_is_live_only_if_its_maker_covers_the_worst_case_at_the_highest_bid() {
    let needs = ladder().needs(&Limits::default(), &references(Some(REFERENCE)), &quotes(10, 3).unwrap());
    assert_eq!(needs, holding(300 * 1_000_010, 300));
    let mut accounts = Accounts { makers: vec![holding(300 * 1_000_010, 299), holding(0, 300)], ..rich(1, 0) };
    let matched = trade(&mut accounts, &[quotes(10, 3), quotes(20, 3)], &[0, 1], &buys(&[2_000_000]));
    assert_eq!(matched.outcomes, [filled(1_000_020)]);
    assert_eq!(matched.reports[0], Report { lines: Vec::new(), short: vec![Holding::Lots(Asset(0))] });
    let line = ReportLine { book: BUY, fills: 1, lots: Lots(10) };
    assert_eq!(matched.reports[1], Report { lines: vec![line], short: vec![Holding::Cash] });
    assert_eq!(accounts.makers[1], holding(10_000_200, 290));
}

#[test]
fn a_packet_that_is_out_of_bounds_has_no_quotes_and_is_short_of_everything() {
    let matched = trade(&mut rich(1, 2), &[None, quotes(20, 1)], &[0, 1], &buys(&[2_000_000]));
    assert_eq!((matched.outcomes[0], matched.reports[0].short.len()), (filled(1_000_020), 33));
}

#[test]
fn a_buyer_needs_cash_for_its_limit_but_pays_the_price() {
    let mut accounts = Accounts { traders: vec![holding(20_000_000, 0), holding(19_999_999, 0)], ..rich(0, 1) };
    let matched = trade(&mut accounts, &[quotes(0, 2)], &[0], &buys(&[2_000_000; 2]));
    assert_eq!(matched.outcomes, [filled(1_000_000), Outcome::unfilled(Status::Unfunded)]);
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
    let shown = format!("{order:?} {:?} {:?}", Outcome::filled(Price(1240)), Report::default());
    assert_eq!(shown, "Order(..) Outcome(..) Report(..)");
}

#[test]
fn debugging_shows_no_order_quote_outcome_or_balance() {
    let shown = format!("{:?}", (buys(&[7])[0].1, filled(7), quotes(0, 7), rich(1, 1)));
    assert!(!shown.contains(|it: char| it.is_ascii_digit()), "{shown}");
}

/// Genesis files and records of earlier formats are named by the hashes of these bytes.
#[test]
fn balances_and_limits_that_earlier_formats_could_hold_keep_their_bytes_and_all_others_come_back_whole() {
    let (mut held, mut limits) = (Balances { cash: 7, ..Balances::default() }, Limits::default());
    held.lots[31] = Lots(9);
    let old_lots = [[0u32; 31].as_slice(), &[9]].concat();
    assert_eq!(
        borsh::to_vec(&held).unwrap(),
        borsh::to_vec(&(7u64, <[u32; 32]>::try_from(&*old_lots).unwrap())).unwrap()
    );
    assert_eq!(serde_json::to_value(&held).unwrap(), serde_json::json!({ "cash": 7, "lots": old_lots }));
    assert_eq!(borsh::to_vec(&limits).unwrap(), borsh::to_vec(&(32u8, [100u32, 1_000, 10_000, 65_535])).unwrap());
    assert_eq!(serde_json::to_string(&limits).unwrap(), r#"{"assets":32,"bands":[100,1000,10000,65535]}"#);
    for step in 0..4 {
        let both = (held.clone(), limits.clone());
        assert!(borsh::from_slice::<(Balances, Limits)>(&borsh::to_vec(&both).unwrap()).unwrap() == both);
        assert!(serde_json::from_str::<(Balances, Limits)>(&serde_json::to_string(&both).unwrap()).unwrap() == both);
        match step {
            0 => (held.cash, limits.panel) = (u64::MAX, Some(3)),
            1 => (held.cash, held.lots[32], limits.panel) = (1, Lots(1), None),
            _ => held.lots[127] = Lots(2),
        }
        limits.own_bands.extend((step > 0).then_some((Asset(step), [1, 2, 3, 4].map(Lots))));
    }
}

#[test]
fn an_order_is_in_a_band_of_its_own_asset() {
    let limits = Limits { own_bands: [(Asset(1), [1, 2, 3, 40].map(Lots))].into(), ..Limits::default() };
    let band = |asset, size| {
        limits
            .book_of(&Order { asset: Asset(asset), side: Side::Buy, size: Lots(size), limit: Price(1) })
            .map(|it| it.band)
    };
    assert_eq!([band(0, 41), band(1, 2), band(1, 40)], [Ok(0), Ok(1), Ok(3)]);
    assert_eq!(band(1, 41), Err(OrderError::Size { most: Lots(40) }));
}

#[test]
fn the_even_ladder_adds_under_two_basis_points_to_any_spread_out_to_thirty_in_every_band() {
    let (ladder, limits) = (Ladder::even(32), Limits::default());
    assert_eq!((ladder.validate(&limits), ladder.rungs.len()), (Ok(()), 32));
    for (book, spread) in
        limits.books().take(BOOKS_PER_ASSET).flat_map(|book| (-1_000..=3_000).map(move |it| (book, it)))
    {
        let added = ladder.spread(book, ladder.quote_at_spread(book, spread, 1).rung) - spread;
        assert!((0..if (-200..1_000).contains(&spread) { 100 } else { 200 }).contains(&added), "{spread}");
    }
}
