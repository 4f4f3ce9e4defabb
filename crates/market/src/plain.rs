//! The market's rules, applied in the clear to one order at a time.
//!
//! No venue runs this. It is the statement of what the circuit must compute, short enough to check by reading. It
//! starts where the lottery ends: it is given the orders that found a lane, in the lottery's order.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::{Account, Balances, Board, Book, Direction, Holding, Lots, MakerId, Order, Outcome, Price, Quote};
use crate::{Report, ReportLine, Side, Status, TraderId, Transfer};

/// Everybody's balances.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Accounts {
    /// By trader.
    pub traders: Vec<Balances>,
    /// By maker.
    pub makers: Vec<Balances>,
}

/// What one slot's matching tells each party.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Matched {
    /// For each order, in the order given.
    pub outcomes: Vec<Outcome>,
    /// By maker.
    pub reports: Vec<Report>,
}

impl Accounts {
    /// One account's balances. Panics if there is no such account.
    pub fn of(&mut self, account: Account) -> &mut Balances {
        match account {
            Account::Trader(trader) => &mut self.traders[trader.0 as usize],
            Account::Maker(maker) => &mut self.makers[usize::from(maker.0)],
        }
    }

    /// Applies a transfer, and says whether it took effect. A slot's transfers come before its matching.
    pub fn transfer(&mut self, transfer: &Transfer) -> bool {
        let balances = self.of(transfer.account);
        let after = match transfer.direction {
            Direction::Deposit => balances.get(transfer.holding).checked_add(transfer.amount),
            Direction::Withdrawal => balances.get(transfer.holding).checked_sub(transfer.amount),
        };
        after.map(|after| balances.set(transfer.holding, after)).is_some()
    }

    /// Matches and settles one slot. `draw` lists every maker, in the order that breaks ties between equal prices.
    pub fn trade(&mut self, board: &Board, draw: &[MakerId], orders: &[(TraderId, Order)]) -> Matched {
        let mut reports: Vec<_> = (0..self.makers.len()).map(|maker| self.empty_report(board, maker)).collect();
        let mut outcomes = vec![Outcome::unfilled(Status::NoQuote); orders.len()];
        let mut queues = BTreeMap::<Book, Vec<usize>>::new();
        for (at, (trader, order)) in orders.iter().enumerate() {
            let (holding, needed) = order.needs();
            match board.limits().book_of(order) {
                Err(_) => outcomes[at].status = Status::Invalid,
                Ok(_) if self.of(Account::Trader(*trader)).get(holding) < needed => {
                    outcomes[at].status = Status::Unfunded
                }
                Ok(book) => queues.entry(book).or_default().push(at),
            }
        }

        for (book, mut queue) in queues {
            let mut quotes: Vec<Quote> = draw.iter().filter_map(|&maker| board.quote(book, maker)).collect();
            quotes.sort_by_key(|quote| book.side.cost(quote.price));
            let accepts = |at: usize, quote: &Quote| book.side.cost(quote.price) <= book.side.cost(orders[at].1.limit);
            queue.sort_by_key(|&at| Reverse(quotes.iter().filter(|quote| accepts(at, quote)).count()));
            quotes.retain(|quote| reports[usize::from(quote.maker.0)].was_live(book));

            for at in queue {
                let Some(quote) = quotes.iter_mut().find(|quote| quote.fills > 0 && accepts(at, quote)) else {
                    continue;
                };
                let (trader, order) = &orders[at];
                quote.fills -= 1;
                self.settle(*trader, quote.maker, order, quote.price);
                add_fill(&mut reports[usize::from(quote.maker.0)], book, order.size);
                outcomes[at] = Outcome::filled(quote.maker, quote.price);
            }
        }
        Matched { outcomes, reports }
    }

    fn empty_report(&self, board: &Board, maker: usize) -> Report {
        let needs = board.needs(MakerId(maker as u16));
        let is_short = |&holding: &Holding| self.makers[maker].get(holding) < needs.get(holding);
        Report { lines: Vec::new(), short: Holding::all(board.limits().assets).filter(is_short).collect() }
    }

    fn settle(&mut self, trader: TraderId, maker: MakerId, order: &Order, price: Price) {
        let (buyer, seller) = match order.side {
            Side::Buy => (Account::Trader(trader), Account::Maker(maker)),
            Side::Sell => (Account::Maker(maker), Account::Trader(trader)),
        };
        let (asset, cash) = (order.asset.index(), u64::from(order.size.0) * u64::from(price.0));
        self.of(buyer).cash -= cash;
        self.of(seller).cash += cash;
        self.of(seller).lots[asset].0 -= order.size.0;
        self.of(buyer).lots[asset].0 += order.size.0;
    }
}

fn add_fill(report: &mut Report, book: Book, size: Lots) {
    match report.lines.last_mut() {
        Some(line) if line.book == book => {
            line.fills += 1;
            line.lots.0 += size.0;
        }
        _ => report.lines.push(ReportLine { book, fills: 1, lots: size }),
    }
}
