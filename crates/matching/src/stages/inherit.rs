//! A predecessor's last state, as an opening state of this market.
//!
//! It adds each trader's last trade and transfers to its account, and lays the accounts out as
//! [`Matching::opening_state`] would. Its pending fills are left as they are, for this run to clear. All that it opens is under this run's fresh masks, so it is as private as a change
//! of epoch. The slot's proof covers it like any other stage, and opens the old state's commitments as its parent's.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Builder, Circuit, Known, Map, Quadratic, Secret};
use qm_market::plain::Accounts;
use qm_market::{Ladder, Limits, Price, ReportLine};
use qm_primitives::Word;
use serde::{Deserialize, Serialize};

use super::accounts::{self, Carry};
use crate::state::Layout;
use crate::{Garbled, Matching, Seating, Shape, ShapeError};

/// What the words of a predecessor's last state mean.
#[derive(Clone, Debug)]
pub struct Inheritance {
    /// The predecessor's.
    pub shape: Shape,
    /// How many assets it listed. They keep their numbers.
    pub assets: u8,
    /// The state's.
    pub seating: Seating,
    /// Whether the table's words have the product of the seats' and the changes' masks in them. In format 1 they do not.
    pub has_mask_products: bool,
    /// What its pending fills are laid out by. States of formats 1 to 3 have none.
    pub depth: Option<Depth>,
}

/// The sizes of a book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Depth {
    /// How many rungs its ladder has.
    pub rungs: u16,
    /// The most orders that one quote takes.
    pub most_fills: u8,
    /// The most makers on a panel, if there are panels.
    pub panel: Option<u16>,
}

impl Depth {
    /// A venue's.
    pub fn of(limits: &Limits, ladder: &Ladder) -> Self {
        Self { rungs: ladder.rungs.len() as u16, most_fills: ladder.most_fills, panel: limits.panel }
    }
}

impl Inheritance {
    /// A state of this format.
    pub fn of(matching: &Matching, seating: Seating) -> Self {
        let depth = Some(Depth::of(&matching.limits, &matching.ladder));
        Self { shape: matching.shape, assets: matching.limits.assets, seating, has_mask_products: true, depth }
    }

    /// A circuit that only copies such a state. Its masks, and their products, are laid out as the true one's were.
    pub fn outline(&self) -> Result<Circuit, ShapeError> {
        let (market, layout, builder) = (self.market()?, self.layout(), Builder::default());
        let carry = Carry { words: builder.carry(self.state_len()), has_trades: false, pending: None };
        let copy = |words: Range<usize>| drop(Quadratic::from(carry.words.slice(0, words)).state());
        let [lots, cash] = layout.halves;
        copy(0..lots.table);
        accounts::traders(&market, &carry);
        let starts = [layout.moves, lots.changes, cash.changes, layout.makers, self.state_len()];
        starts.windows(2).for_each(|part| copy(part[0]..part[1]));
        drop(carry);
        Ok(builder.finish(0))
    }

    /// The number of words in the state.
    pub fn state_len(&self) -> usize {
        self.pending().map_or(self.layout().held_back, |market| market.state_len())
    }

    /// Whether it is a state at all, and `successor` has room for each of its places, makers and assets.
    pub fn fits(&self, successor: &Matching) -> bool {
        let (old, new) = (&self.shape, &successor.shape);
        self.seating.fits(old)
            && self.depth.is_some() == self.pending().is_some()
            && old.traders as usize <= old.places()
            && old.traders <= new.traders
            && old.makers <= new.makers
            && self.assets <= successor.limits.assets
    }

    /// Everybody's balances, from the state's unmasked values.
    pub fn balances(&self, state: &[Word]) -> Result<Accounts, Garbled> {
        self.filled_out(state).and_then(|(market, state)| market.balances(&state, &self.seating))
    }

    /// By maker, the fills in those balances that no result has told it of.
    pub fn pending_fills(&self, state: &[Word]) -> Result<Vec<Vec<(ReportLine, Price)>>, Garbled> {
        self.filled_out(state).and_then(|(market, state)| market.pending_fills(&state))
    }

    /// An older state is one in which nothing is held back or pending.
    fn filled_out(&self, state: &[Word]) -> Result<(Matching, Vec<Word>), Garbled> {
        let market = self.market().ok().filter(|_| state.len() == self.state_len()).ok_or(Garbled)?;
        let whole = [state, &Word::zero_vec(market.state_len() - state.len())].concat();
        Ok((market, whole))
    }

    /// A market whose states are laid out as this one is, as far as this one goes. Its prices are not the predecessor's.
    fn market(&self) -> Result<Matching, ShapeError> {
        let (limits, usual) = (Limits { assets: self.assets, ..Limits::default() }, Ladder::usual(self.assets));
        let Some(Depth { rungs, most_fills, panel }) = self.depth else {
            return Matching::new(Shape { stretch: 4, ..self.shape }, limits, usual);
        };
        Matching::new(
            self.shape,
            Limits { panel, ..limits },
            Ladder { rungs: (0..rungs.into()).collect(), most_fills, ..usual },
        )
    }

    /// That market, if the state has pending fills.
    fn pending(&self) -> Option<Matching> {
        self.depth.and_then(|_| self.market().ok())
    }

    fn layout(&self) -> Layout {
        Layout::new(&self.shape, self.assets.into())
    }
}

/// `out[to] += x[from]`, for each pair.
#[derive(Debug)]
struct Copies(Vec<(u32, u32)>);

impl FromIterator<(usize, usize)> for Copies {
    fn from_iter<I: IntoIterator<Item = (usize, usize)>>(pairs: I) -> Self {
        let narrow = |word: usize| u32::try_from(word).expect("a state has fewer words than that");
        Self(pairs.into_iter().map(|(to, from)| (narrow(to), narrow(from))).collect())
    }
}

impl Map for Copies {
    fn is_fixed(&self) -> bool {
        true
    }

    fn add_image(&self, _: &dyn Known, x: &[Word], out: &mut [Word]) {
        self.0.iter().for_each(|&(to, from)| out[to as usize] += x[from as usize]);
    }

    fn add_transposed(&self, _: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.0.iter().for_each(|&(to, from)| out[from as usize] += weights[to as usize]);
    }
}

pub fn state<'b>(new: &Matching, old: &Inheritance, builder: &'b Builder) -> Carry<'b> {
    assert!(old.fits(new), "the successor must have room");
    builder.stage("inherit");
    let (from, to, carry) = (old.layout(), new.layout(), builder.carry(old.state_len()));
    let (old_places, new_places) = (old.seating.places(), Seating::opening(&new.shape).places());
    // New assets come after the old ones, and the cash after all of them.
    let new_column = |column: usize| if column < from.low { column } else { column - from.low + to.low };
    let home = |trader: usize, column| to.in_table(new.shape.row_of(new_places[trader]), new_column(column));

    let moves = from.traders_moves(old.seating.moved());
    let moves = moves.map(|(trader, column, moved)| (home(trader, column), from.moves + moved));
    let parts = [(to.makers, from.makers)].into_iter().chain(old.depth.map(|_| (to.held_back, from.held_back)));
    let rows = parts.flat_map(|starts| (0..usize::from(old.shape.makers)).map(move |maker| (starts, maker)));
    let makers = rows.flat_map(|((new_start, old_start), maker)| {
        let (new_start, old_start) = (new_start + maker * (to.account + 1), old_start + maker * (from.account + 1));
        (0..=from.account).map(move |column| (new_start + new_column(column), old_start + column))
    });
    let mut state = carry.map(&[to.pending], Copies::from_iter(moves.chain(makers)));

    for (half, accounts) in traded(old, &carry).iter().enumerate() {
        let (first, width) = (half * from.low, from.halves[half].width);
        let words = (0..old.shape.traders as usize).flat_map(|trader| (0..width).map(move |column| (trader, column)));
        let copies = words.map(|(trader, column)| (home(trader, first + column), old_places[trader] * width + column));
        state = state + accounts.map(&[to.pending], Copies::from_iter(copies));
    }
    let pending = old.pending().map(|market| (market, carry.slice(0, from.pending..old.state_len())));
    Carry { words: state.shared(), has_trades: false, pending }
}

/// The old table's halves as `[place, column]`, with the last slot's trades in them.
fn traded<'b>(old: &Inheritance, carry: &Secret<'b>) -> [Secret<'b>; 2] {
    let (shape, layout) = (&old.shape, old.layout());
    let (blocks, block, seats) = (shape.all_blocks(), shape.block as usize, shape.seats as usize);
    // Without the product of their masks at hand, the factors are opened again, under masks whose product the tape has.
    let factor = |start: usize, sides: [usize; 3]| {
        let words = carry.slice(0, start..start + sides.iter().product::<usize>()).reshape(&sides);
        if old.has_mask_products { words } else { words.wire() }
    };
    let took = factor(0, [blocks, block, seats]);
    layout.halves.map(|half| {
        let words = (0..shape.places()).flat_map(|place| (0..half.width).map(move |column| (place, column)));
        let by_place = words.map(|(place, column)| {
            (place * half.width + column, half.table + shape.row_of(place) * half.width + column)
        });
        let table = carry.map(&[blocks, block, half.width], Copies::from_iter(by_place));
        let trades = took.matmul(&factor(half.changes, [blocks, seats, half.width]));
        (if old.has_mask_products { trades.carried() } else { trades } + table).wire()
    })
}
