//! The words that one run leaves for the next.
//!
//! An **account** is a word of lots for each asset, and two signed limbs of cash, worth `low + 2^27 * high`. The limbs
//! need not be exact, but `-3 * 2^27 <= low < 3 * 2^27` after any number of slots. An order with a lane takes the carry out of its trader's.
//!
//! | part | shape | holds |
//! | --- | --- | --- |
//! | seats | `[place, seat]` | one where the trader in that place took that seat of its block |
//! | table | `[row, account]` | the traders' accounts before the slot's transfers and trades |
//! | moves | `[transfer, limb]` | what a trader's transfer adds to its balance. Lots are a high limb. For a maker's, one in the low limb if it was [turned down](crate::stages::transfers) |
//! | changes | `[block, seat, account]` | what the trade in that seat adds to its trader's account |
//! | makers | `[maker, account + 1]` | with three limbs of cash, worth `low + 2^13 * middle + 2^27 * high`. What each can spend |
//! | held back | `[maker, account + 1]` | the worst case of its live quotes |
//! | pending | | the slot's fills, which no maker's account has yet: see `crate::pending` |
//!
//! So a trader's balance is its row of the table, plus its transfers' moves, plus the change in its seat if it has one.
//! A maker's is its two rows, plus its pending fills. States of formats 1 to 3 end with the makers.
//!
//! The table's masked words also have the product of the seats' and the changes' masks in them. `Circuit::state_values`
//! takes it out.
//!
//! The table and the changes are each two **halves**, one after the other: all the lots, and then all the cash.

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_market::plain::Accounts;
use qm_market::{Account, Asset, Balances, Holding, Price, ReportLine, Side, Transfer};
use qm_primitives::{MODULUS, Word};

use crate::{Garbled, Matching, Seating, Shape};

/// The weights of the limbs of cash, as powers of two.
pub(crate) const MIDDLE_BITS: usize = 13;
pub(crate) const HIGH_BITS: usize = 27;

/// The widths of the state's rows, and where its parts start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    /// The words in an account. Its last two are `low` and `high`.
    pub account: usize,
    pub low: usize,
    pub high: usize,
    /// The lots, and the cash.
    pub halves: [Half; 2],
    pub moves: usize,
    pub makers: usize,
    pub held_back: usize,
    pub pending: usize,
}

/// Some columns of the table and of the changes: how many, and where they start in the state.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Half {
    pub width: usize,
    pub table: usize,
    pub changes: usize,
}

impl Layout {
    pub fn new(shape: &Shape, assets: usize) -> Self {
        let (account, seats) = (assets + 2, shape.seats as usize);
        let table = shape.places() * seats;
        let moves = table + shape.places() * account;
        let changes = moves + 2 * shape.transfers as usize;
        let makers = changes + shape.all_blocks() * seats * account;
        let [held_back, pending] = [1, 2].map(|rows| makers + rows * usize::from(shape.makers) * (account + 1));
        let half = |first: usize, width: usize| Half {
            width,
            table: table + shape.places() * first,
            changes: changes + shape.all_blocks() * seats * first,
        };
        let halves = [half(0, assets), half(assets, 2)];
        Self { account, low: account - 2, high: account - 1, halves, moves, makers, held_back, pending }
    }

    /// The half that has a column, and that column's word in a row of it.
    pub fn locate(self, row: usize, column: usize) -> (usize, usize) {
        let half = usize::from(column >= self.low);
        (half, row * self.halves[half].width + column - half * self.low)
    }

    /// Where the state has a word of the table.
    pub fn in_table(self, row: usize, column: usize) -> usize {
        let (half, word) = self.locate(row, column);
        self.halves[half].table + word
    }

    /// Where it has a word of the changes. Seats are numbered through all blocks.
    pub fn in_changes(self, seat: usize, column: usize) -> usize {
        let (half, word) = self.locate(seat, column);
        self.halves[half].changes + word
    }

    /// The limbs that a holding has, each with its column in an account.
    pub fn columns(self, holding: Holding) -> impl Iterator<Item = (usize, usize)> {
        let (low, high) = match holding {
            Holding::Cash => (Some(self.low), self.high),
            Holding::Lots(asset) => (None, asset.index()),
        };
        low.map(|low| (0, low)).into_iter().chain([(1, high)])
    }

    /// Each word of a maker's account that these transfers test: the maker, the column, and its place in `[transfer, 3]`.
    pub fn makers_limbs(self, transfers: &[Transfer]) -> Vec<(usize, usize, usize)> {
        let mut limbs = Vec::new();
        for (at, transfer) in transfers.iter().enumerate() {
            let Account::Maker(maker) = transfer.account else { continue };
            match transfer.holding {
                Holding::Cash => limbs.extend((0..3).map(|limb| (maker.0.into(), self.low + limb, 3 * at + limb))),
                Holding::Lots(asset) => limbs.push((maker.0.into(), asset.index(), 3 * at + 2)),
            }
        }
        limbs
    }

    /// For transfers of these balances, each word of the moves that is a trader's: the trader, the column, the word.
    pub fn traders_moves(
        self,
        balances: impl Iterator<Item = (Account, Holding)>,
    ) -> impl Iterator<Item = (usize, usize, usize)> {
        let traders = balances.enumerate().filter_map(|(at, (account, holding))| match account {
            Account::Trader(trader) => Some((at, trader.0 as usize, holding)),
            Account::Maker(_) => None,
        });
        traders.flat_map(move |(at, trader, holding)| {
            self.columns(holding).map(move |(limb, column)| (trader, column, 2 * at + limb))
        })
    }
}

/// The number that a word stands for, if that may be negative.
pub(crate) fn signed(word: Word) -> i64 {
    let half = MODULUS / 2;
    i64::from((word + Word::new(half)).as_canonical_u32()) - i64::from(half)
}

/// An amount of cash as its low and high limbs.
pub(crate) fn limbs(cash: u64) -> [i64; 2] {
    [cash % (1 << HIGH_BITS), cash >> HIGH_BITS].map(|limb| limb as i64)
}

impl Matching {
    pub(crate) fn layout(&self) -> Layout {
        Layout::new(&self.shape, self.assets())
    }

    /// The number of words in a state.
    pub fn state_len(&self) -> usize {
        self.layout().pending + self.pending_len()
    }

    /// The values of the state in which these accounts hold these balances, and all others nothing.
    ///
    /// It goes with [`Seating::opening`]. Accounts for which there is no room, and unlisted assets, are left out.
    pub fn opening_state<'a>(&self, accounts: impl IntoIterator<Item = (Account, &'a Balances)>) -> Vec<Word> {
        let (layout, places) = (self.layout(), Seating::opening(&self.shape).places());
        let mut state = Word::zero_vec(self.state_len());
        for (account, balances) in accounts {
            let lots = balances.lots[..self.assets()].iter().map(|lots| Word::new(lots.0));
            let words = lots.chain(limbs(balances.cash).map(Word::from_i64)).enumerate();
            match account {
                Account::Trader(trader) if trader.0 < self.shape.traders => {
                    let row = self.shape.row_of(places[trader.0 as usize]);
                    words.for_each(|(column, word)| state[layout.in_table(row, column)] = word);
                }
                Account::Maker(maker) if maker.0 < self.shape.makers => {
                    let start = layout.makers + usize::from(maker.0) * (layout.account + 1);
                    words.for_each(|(column, word)| state[start + column + usize::from(column == layout.high)] = word);
                }
                _ => {}
            }
        }
        state
    }

    /// Everybody's balances, from the unmasked values of a state and its seating. Pending fills are in them.
    pub fn balances(&self, state: &[Word], seating: &Seating) -> Result<Accounts, Garbled> {
        let (layout, seats) = (self.layout(), self.shape.seats as usize);
        if state.len() != self.state_len() || !self.is_own(seating) {
            return Err(Garbled);
        }
        let moves = Vec::from_iter(layout.traders_moves(seating.moved()));
        let trader = |(trader, &place): (usize, &usize)| {
            let (row, first_seat) = (self.shape.row_of(place), place / self.shape.block as usize * seats);
            let word = |column: usize| {
                let change = |seat| state[place * seats + seat] * state[layout.in_changes(first_seat + seat, column)];
                state[layout.in_table(row, column)] + (0..seats).map(change).sum::<Word>()
            };
            let mut account = Vec::from_iter((0..layout.account).map(word));
            for &(_, column, moved) in moves.iter().filter(|(whose, ..)| *whose == trader) {
                account[column] += state[layout.moves + moved];
            }
            self.read_account(&account, &[0, HIGH_BITS], &[])
        };
        let maker = |(maker, fills): (usize, &Vec<_>)| {
            let row = |start: usize| &state[start + maker * (layout.account + 1)..][..=layout.account];
            let words = Vec::from_iter(row(layout.makers).iter().zip(row(layout.held_back)).map(|(&a, &b)| a + b));
            self.read_account(&words, &[0, MIDDLE_BITS, HIGH_BITS], fills)
        };
        Ok(Accounts {
            traders: seating.places()[..self.traders()].iter().enumerate().map(trader).collect::<Result<_, _>>()?,
            makers: self.pending_fills(state)?.iter().enumerate().map(maker).collect::<Result<_, _>>()?,
        })
    }

    fn read_account(
        &self,
        words: &[Word],
        limb_bits: &[usize],
        fills: &[(ReportLine, Price)],
    ) -> Result<Balances, Garbled> {
        let (lots, limbs) = words.split_at(self.assets());
        let cash = limbs.iter().zip(limb_bits).map(|(&limb, bits)| signed(limb) << bits).sum();
        let (mut lots, mut cash): (_, i64) = (Vec::from_iter(lots.iter().map(|&word| signed(word))), cash);
        for (line, price) in fills {
            let sold = i64::from(line.lots.0) * if line.book.side == Side::Buy { 1 } else { -1 };
            lots[line.book.asset.index()] -= sold;
            cash += sold * i64::from(price.0);
        }
        let lots = lots.into_iter().zip(0..).map(|(lots, asset)| (Holding::Lots(Asset(asset)), lots));
        let mut balances = Balances::default();
        for (holding, amount) in lots.chain([(Holding::Cash, cash)]) {
            balances.set(holding, amount.try_into().ok().filter(|&amount| amount < holding.bound()).ok_or(Garbled)?);
        }
        Ok(balances)
    }
}
