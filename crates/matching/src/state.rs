//! The words that one run leaves for the next.
//!
//! An **account** is a word of lots for each asset, and two signed limbs of cash, worth `low + 2^27 * high`. The limbs
//! are never made exact, but `-3 * 2^27 <= low < 3 * 2^27` after any number of slots.
//!
//! | part | shape | holds |
//! | --- | --- | --- |
//! | seats | `[place, seat]` | one where the trader in that place took that seat of its block |
//! | table | `[row, account]` | the traders' accounts before the slot's transfers and trades |
//! | moves | `[transfer, limb]` | what that transfer adds to its balance. Lots are a high limb |
//! | changes | `[block, seat, account]` | what the trade in that seat adds to its trader's account |
//! | makers | `[maker, account + 1]` | with three limbs of cash, worth `low + 2^13 * middle + 2^27 * high` |
//!
//! So a trader's balance is its row of the table, plus its transfers' moves, plus the change in its seat if it has one.

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_market::plain::Accounts;
use qm_market::{Account, Asset, Balances, Holding};
use qm_primitives::{MODULUS, Word};

use crate::{Garbled, Matching, Seating};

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
    pub table: usize,
    pub moves: usize,
    pub changes: usize,
    pub makers: usize,
    pub len: usize,
}

impl Layout {
    /// The limbs that a holding has, each with its column in an account.
    pub fn columns(self, holding: Holding) -> impl Iterator<Item = (usize, usize)> {
        let (low, high) = match holding {
            Holding::Cash => (Some(self.low), self.high),
            Holding::Lots(asset) => (None, asset.index()),
        };
        low.map(|low| (0, low)).into_iter().chain([(1, high)])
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
        let (account, seats) = (self.assets() + 2, self.shape.seats as usize);
        let table = self.shape.places() * seats;
        let moves = table + self.shape.places() * account;
        let changes = moves + 2 * self.shape.transfers as usize;
        let makers = changes + self.shape.all_blocks() * seats * account;
        let len = makers + self.makers() * (account + 1);
        Layout { account, low: account - 2, high: account - 1, table, moves, changes, makers, len }
    }

    /// The number of words in a state.
    pub fn state_len(&self) -> usize {
        self.layout().len
    }

    /// The values of the state in which these accounts hold these balances, and all others nothing.
    ///
    /// It goes with [`Seating::opening`]. Accounts for which there is no room, and unlisted assets, are left out.
    pub fn opening_state<'a>(&self, accounts: impl IntoIterator<Item = (Account, &'a Balances)>) -> Vec<Word> {
        let (layout, places) = (self.layout(), Seating::opening(&self.shape).places());
        let mut state = Word::zero_vec(layout.len);
        for (account, balances) in accounts {
            let (start, high) = match account {
                Account::Trader(trader) if trader.0 < self.shape.traders => {
                    (layout.table + self.shape.row_of(places[trader.0 as usize]) * layout.account, layout.high)
                }
                Account::Maker(maker) if maker.0 < self.shape.makers => {
                    (layout.makers + usize::from(maker.0) * (layout.account + 1), layout.high + 1)
                }
                _ => continue,
            };
            let words = &mut state[start..];
            words.iter_mut().zip(&balances.lots[..self.assets()]).for_each(|(word, lots)| *word = Word::new(lots.0));
            [words[layout.low], words[high]] = limbs(balances.cash).map(Word::from_i64);
        }
        state
    }

    /// Everybody's balances, from the unmasked values of a state and its seating.
    pub fn balances(&self, state: &[Word], seating: &Seating) -> Result<Accounts, Garbled> {
        let (layout, seats) = (self.layout(), self.shape.seats as usize);
        if state.len() != layout.len || !self.is_own(seating) {
            return Err(Garbled);
        }
        let row = |start: usize, index: usize| &state[start + index * layout.account..][..layout.account];
        let moves = Vec::from_iter(layout.traders_moves(seating.moved()));
        let trader = |(trader, &place): (usize, &usize)| {
            let mut account = row(layout.table, self.shape.row_of(place)).to_vec();
            for &(_, column, moved) in moves.iter().filter(|(whose, ..)| *whose == trader) {
                account[column] += state[layout.moves + moved];
            }
            for (seat, &taken) in state[place * seats..][..seats].iter().enumerate() {
                let change = row(layout.changes, place / self.shape.block as usize * seats + seat);
                account.iter_mut().zip(change).for_each(|(word, &change)| *word += taken * change);
            }
            self.read_account(&account, &[0, HIGH_BITS])
        };
        let makers = state[layout.makers..].chunks_exact(layout.account + 1);
        Ok(Accounts {
            traders: seating.places()[..self.traders()].iter().enumerate().map(trader).collect::<Result<_, _>>()?,
            makers: makers
                .map(|words| self.read_account(words, &[0, MIDDLE_BITS, HIGH_BITS]))
                .collect::<Result<_, _>>()?,
        })
    }

    fn read_account(&self, words: &[Word], limb_bits: &[usize]) -> Result<Balances, Garbled> {
        let (lots, limbs) = words.split_at(self.assets());
        let cash = limbs.iter().zip(limb_bits).map(|(&limb, bits)| signed(limb) << bits).sum();
        let lots = lots.iter().zip(0..).map(|(&word, asset)| (Holding::Lots(Asset(asset)), signed(word)));
        let mut balances = Balances::default();
        for (holding, amount) in lots.chain([(Holding::Cash, cash)]) {
            balances.set(holding, amount.try_into().ok().filter(|&amount| amount < holding.bound()).ok_or(Garbled)?);
        }
        Ok(balances)
    }
}
