//! A predecessor's last state, as an opening state of this market.
//!
//! It adds each trader's last trade and transfers to its account, and lays the accounts out as
//! [`Matching::opening_state`] would. All that it opens is under this run's fresh masks, so it is as private as a change
//! of epoch. The slot's proof covers it like any other stage, and opens the old state's commitments as its parent's.

use qm_circuit::{Builder, Known, Map, Secret};
use qm_market::{Ladder, Limits};
use qm_primitives::Word;

use crate::state::Layout;
use crate::{Matching, Seating, Shape, ShapeError};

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
}

impl Inheritance {
    /// The number of words in the state.
    pub fn state_len(&self) -> usize {
        self.layout().len
    }

    /// Whether it is a state at all, and `successor` has room for each of its places, makers and assets.
    pub fn fits(&self, successor: &Matching) -> bool {
        let (old, new) = (&self.shape, &successor.shape);
        self.seating.fits(old)
            && old.traders as usize <= old.places()
            && old.traders <= new.traders
            && old.makers <= new.makers
            && self.assets <= successor.limits.assets
    }

    /// A market whose states are laid out as this one is. Its prices are not the predecessor's.
    pub fn market(&self) -> Result<Matching, ShapeError> {
        let limits = Limits { assets: self.assets, ..Limits::default() };
        Matching::new(Shape { stretch: 4, ..self.shape }, limits, Ladder::usual(self.assets))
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

pub fn state<'b>(new: &Matching, old: &Inheritance, builder: &'b Builder) -> Secret<'b> {
    assert!(old.fits(new), "the successor must have room");
    builder.stage("inherit");
    let (from, to, carry) = (old.layout(), new.layout(), builder.carry(old.state_len()));
    let (old_places, new_places) = (old.seating.places(), Seating::opening(&new.shape).places());
    // New assets come after the old ones, and the cash after all of them.
    let new_column = |column: usize| if column < from.low { column } else { column - from.low + to.low };
    let home = |trader: usize, column| to.in_table(new.shape.row_of(new_places[trader]), new_column(column));

    let moves = from.traders_moves(old.seating.moved());
    let moves = moves.map(|(trader, column, moved)| (home(trader, column), from.moves + moved));
    let makers = (0..usize::from(old.shape.makers)).flat_map(|maker| {
        let (new_start, old_start) = (to.makers + maker * (to.account + 1), from.makers + maker * (from.account + 1));
        (0..=from.account).map(move |column| (new_start + new_column(column), old_start + column))
    });
    let mut state = carry.map(&[to.len], Copies::from_iter(moves.chain(makers)));

    for (half, accounts) in traded(old, &carry).iter().enumerate() {
        let (first, width) = (half * from.low, from.halves[half].width);
        let words = (0..old.shape.traders as usize).flat_map(|trader| (0..width).map(move |column| (trader, column)));
        let copies = words.map(|(trader, column)| (home(trader, first + column), old_places[trader] * width + column));
        state = state + accounts.map(&[to.len], Copies::from_iter(copies));
    }
    state.shared()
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
