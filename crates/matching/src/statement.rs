//! Rebuilding an account's balances from the one word that each outcome carries.
//!
//! The word is of the balances after the slot's transfers and before the trades that the outcome tells of. Which word goes by the slot's number:
//! each asset's lots in turn, then the cash modulo p, then the high limb of the cash.
//!
//! The two cash words come in different slots, and the limbs may have been regrouped in between. That does no harm:
//! the first is exact whatever the limbs are, and the second need only place the cash to within half of p.

use p3_field::PrimeCharacteristicRing;
use qm_market::{Asset, Balances, Direction, Holding, Limits, Order, Price, ReportLine, Side, Slot, Transfer};
use qm_primitives::Word;

use crate::state::{HIGH_BITS, signed};

/// What a slot's statement word is of.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Turn {
    Lots(usize),
    CashResidue,
    CashRoughly,
}

impl Turn {
    pub fn of(slot: Slot, assets: usize) -> Self {
        match (slot.0 % (assets as u64 + 2)) as usize {
            asset if asset < assets => Self::Lots(asset),
            turn if turn == assets => Self::CashResidue,
            _ => Self::CashRoughly,
        }
    }
}

/// Lots that an account bought, or sold, at one price.
#[derive(Clone, Copy)]
pub struct Trade {
    asset: Asset,
    bought: i64,
    price: Price,
}

impl Trade {
    /// A trader's filled order.
    pub fn of_trader(order: &Order, price: Price) -> Self {
        let size = i64::from(order.size.0);
        Self { asset: order.asset, bought: if order.side == Side::Buy { size } else { -size }, price }
    }

    /// A line of a maker's report, with the price of that quote in that slot.
    pub fn of_maker(line: &ReportLine, price: Price) -> Self {
        let lots = i64::from(line.lots.0);
        Self { asset: line.book.asset, bought: if line.book.side == Side::Buy { -lots } else { lots }, price }
    }
}

/// What one account knows of its balances. Starting from nothing, it knows all after `assets + 2` results in a row.
#[derive(Clone)]
pub struct StatementReader {
    lots: Vec<Option<i64>>,
    cash_residue: Option<Word>,
    cash_roughly: Option<i64>,
}

impl std::fmt::Debug for StatementReader {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("StatementReader(..)")
    }
}

impl StatementReader {
    /// Knows nothing. Start again from this after any result whose trades or transfers are not known.
    pub fn new(limits: &Limits) -> Self {
        Self { lots: vec![None; limits.assets.into()], cash_residue: None, cash_roughly: None }
    }

    /// Knows these balances, such as the opening ones.
    pub fn knowing(limits: &Limits, balances: &Balances) -> Self {
        Self {
            lots: balances.lots.iter().take(limits.assets.into()).map(|lots| Some(lots.0.into())).collect(),
            cash_residue: Some(Word::from_u64(balances.cash)),
            cash_roughly: balances.cash.try_into().ok(),
        }
    }

    /// Takes in one result: the account's transfers that took effect, its statement word, and its trades.
    ///
    /// Give it every result in order. A refused slot changes nothing, and is left out.
    pub fn advance(&mut self, slot: Slot, transfers: &[Transfer], word: Word, trades: &[Trade]) {
        for &Transfer { holding, amount, direction, .. } in transfers {
            let amount = i64::try_from(amount).unwrap_or(i64::MAX);
            self.add(holding, if direction == Direction::Deposit { amount } else { -amount });
        }
        match Turn::of(slot, self.lots.len()) {
            Turn::Lots(asset) => self.lots[asset] = Some(signed(word)),
            Turn::CashResidue => self.cash_residue = Some(word),
            Turn::CashRoughly => self.cash_roughly = Some(signed(word) << HIGH_BITS),
        }
        self.trade(trades);
    }

    /// Takes in trades that no result tells of, such as those that a stopped venue's state has pending.
    pub fn trade(&mut self, trades: &[Trade]) {
        for trade in trades {
            self.add(Holding::Lots(trade.asset), trade.bought);
            self.add(Holding::Cash, trade.bought.saturating_mul(-i64::from(trade.price.0)));
        }
    }

    /// Forgets a balance that has moved by an unknown amount. Both of the cash's words go, as a word from before the
    /// move and one from after it would join to a sum that the account never had.
    pub fn forget(&mut self, holding: Holding) {
        match holding {
            Holding::Lots(asset) => self.lots.get_mut(asset.index()).into_iter().for_each(|lots| *lots = None),
            Holding::Cash => (self.cash_residue, self.cash_roughly) = (None, None),
        }
    }

    fn add(&mut self, holding: Holding, amount: i64) {
        let balance = match holding {
            Holding::Lots(asset) => self.lots.get_mut(asset.index()).and_then(Option::as_mut),
            Holding::Cash => {
                self.cash_residue = self.cash_residue.map(|residue| residue + Word::from_i64(amount));
                self.cash_roughly.as_mut()
            }
        };
        balance.into_iter().for_each(|balance| *balance = balance.saturating_add(amount));
    }

    /// One balance after the last result, once it is known.
    pub fn get(&self, holding: Holding) -> Option<u64> {
        let balance = match holding {
            Holding::Lots(asset) => (*self.lots.get(asset.index())?)?,
            Holding::Cash => {
                let roughly = self.cash_roughly?;
                roughly.saturating_add(signed(self.cash_residue? - Word::from_i64(roughly)))
            }
        };
        balance.try_into().ok()
    }

    /// All the balances after the last result, once all are known.
    pub fn balances(&self) -> Option<Balances> {
        let mut balances = Balances::default();
        for holding in Holding::all(self.lots.len() as u8) {
            balances.set(holding, self.get(holding)?);
        }
        Some(balances)
    }
}
