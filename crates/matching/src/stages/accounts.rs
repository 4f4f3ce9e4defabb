//! Bringing the accounts up to date from the previous state.
//!
//! The traders' table is by far the largest thing in a run, and it has to be opened under this run's masks before
//! anything can be selected from it. So that one opening also does the previous slot's settlement: it adds each
//! seat's change to the trader who had the seat. That product needs the old blocks to be whole, and so the table is
//! laid out as the old blocks, shuffled. The new blocks are its columns.
//!
//! The seats and the changes are not opened again for that product. Each tape multiplies the masks under which its own
//! run leaves them, and that run adds the result to the words of its table. The rest of the product is linear in shares.
//!
//! The table reads nothing but the previous state and the deal, so its shares can travel while the orders are
//! being read. Its lots are a gate of their own, as they are needed some rounds later than its cash.

use qm_circuit::gadgets::Split;
use qm_circuit::{Quadratic, Secret};

use super::cash::Amount;
use crate::lottery::Deal;
use crate::sealed::{Input, Inputs};
use crate::state::Half;
use crate::{Matching, Sealed};

/// By half of the table.
const OLD_MOVES: [Input; 2] = [Input::OldLotsMoves, Input::OldCashMoves];

/// The state that a run starts from, in this market's layout.
pub struct Carry<'b> {
    pub words: Secret<'b>,
    /// An inherited state has none, as its last trades are already in its table.
    pub has_trades: bool,
    /// Its pending fills, in the layout of the market that left them. A state of formats 1 to 3 has none.
    pub pending: Option<(Matching, Secret<'b>)>,
}

impl<'b> Carry<'b> {
    /// Adds a product of this state's seats and changes to the words of its table that it belongs to.
    pub fn with_trades(&self, table: Secret<'b>, product: impl FnOnce() -> Quadratic<'b>) -> Quadratic<'b> {
        if self.has_trades { product().carried() + table } else { table.into() }
    }
}

/// Writes the state's table, and gives its halves as `[place, column]`: the accounts as the previous slot left them.
pub fn traders<'b>(matching: &Matching, old: &Carry<'b>) -> [Secret<'b>; 2] {
    let carry = &old.words;
    carry.builder().stage("accounts");
    let (shape, layout) = (&matching.shape, matching.layout());
    let (blocks, block, seats) = (shape.all_blocks(), shape.block as usize, shape.seats as usize);
    let took = carry.map(&[blocks, block, seats], Input::OldPlaces.rows(0, seats));
    [0, 1].map(|half| {
        let Half { width, table, changes } = layout.halves[half];
        // Swapping the first and third axes turns places into rows, and rows into places.
        let rows = [block, shape.blocks as usize, shape.groups as usize, width];
        let (places, turn) = ([rows[2], rows[1], rows[0], width], [2, 1, 0, 3]);
        let for_next = carry.builder().mask_products([blocks, block, seats, width], [0, changes]).reshape(&places);
        let changes = carry.map(&[blocks, seats, width], Input::OldBlocks.rows(changes, seats * width));
        let before = carry.map(&rows, Input::OldRows.rows(table, width)) + carry.map(&rows, OLD_MOVES[half].entries());
        let table = old.with_trades(before + for_next.permute(&turn), || took.matmul(&changes).reshape(&rows)).state();
        (table.permute(&turn) - for_next).shared().reshape(&[shape.places(), width])
    })
}

/// What the makers can spend, and what is held back from them, each as `[maker, account + 1]`. Not early.
pub fn makers<'b>(matching: &Matching, carry: &Secret<'b>) -> [Secret<'b>; 2] {
    let layout = matching.layout();
    [layout.makers..layout.held_back, layout.held_back..layout.pending]
        .map(|words| carry.slice(0, words).reshape(&[matching.makers(), layout.account + 1]))
}

/// Such accounts as `[maker, account]`, with their three limbs of cash carried into two.
pub fn carried<'b>(matching: &Matching, words: &Secret<'b>) -> Secret<'b> {
    words.builder().stage("accounts");
    let layout = matching.layout();
    let [units, middle, high] = [0, 1, 2].map(|limb| words.at(1, layout.low + limb));
    let cash = Amount { units: Split::new(units), middle: Split::new(middle) }.cash();
    Secret::concat(1, &[words.slice(1, 0..layout.low), Secret::stack(1, &[cash.low, cash.high + high])]).shared()
}

pub fn publish(matching: &Matching, sealed: &Sealed, deal: &Deal, places: &[usize], inputs: &mut Inputs) {
    let layout = matching.layout();
    for (trader, column, moved) in layout.traders_moves(sealed.parent.moved()) {
        let (half, word) = layout.locate(matching.shape.row_of(places[trader]), column);
        inputs.entry(OLD_MOVES[half], word, layout.moves + moved, 1);
    }
    let old_places = || deal.old_places.iter().map(|&place| place as usize);
    inputs.numbers(Input::OldPlaces, old_places());
    inputs.numbers(Input::OldRows, old_places().map(|place| matching.shape.row_of(place)));
    inputs.numbers(Input::OldBlocks, deal.old_blocks.iter().map(|&block| block as usize));
}
