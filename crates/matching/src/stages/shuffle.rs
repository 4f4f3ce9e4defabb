//! An order of makers for each book.
//!
//! If one order served all books, a maker that tied in two could tell whether one rival was in both. Keys for each book
//! would cost more than all the rest of a run. So each book passes the makers' one [order](super::ties) through a network
//! of secret swaps of its own, whose bits are the tape's. That is a permutation whoever chose them.
//!
//! A **pass** takes a round. It cuts the turns into hands of eight, puts each hand through three layers of swaps, and
//! reads the hands off by columns. The tape holds each hand's permutation matrix.

use qm_circuit::{Builder, Quadratic, Secret};

use crate::Matching;

/// The most layers in a pass.
const LAYERS: usize = 3;
/// So many passes at least, and enough for this many layers more than it takes to reach every turn.
const PASSES: usize = 3;
const SPARE_LAYERS: usize = 2;

impl Matching {
    /// The makers' turns. The spare ones have nobody.
    pub fn turns(&self) -> usize {
        self.panel().next_power_of_two().max(2)
    }

    /// The passes that give each book its order, and the layers in each.
    pub fn passes(&self) -> (usize, usize) {
        let bits = self.turns().ilog2() as usize;
        (
            if self.shape.key_bits == 0 { 0 } else { (bits + SPARE_LAYERS).div_ceil(LAYERS).max(PASSES) },
            bits.min(LAYERS),
        )
    }

    /// The turns in a hand, and the number of hands.
    pub(crate) fn hands(&self) -> (usize, usize) {
        let hand = 1 << self.passes().1;
        (hand, self.turns() / hand)
    }
}

/// By pass, `[book, hand, to, from]`, without the last `to`. A hand keeps its sum, so that one gets what is left.
pub struct Shuffle<'b>(Vec<Secret<'b>>);

impl<'b> Shuffle<'b> {
    /// Each pass's bits are `[layer, swap, book, hand]`.
    pub fn draw(matching: &Matching, builder: &'b Builder) -> Self {
        let ((passes, layers), books) = (matching.passes(), matching.limits.book_count());
        let (hand, hands) = matching.hands();
        let pass =
            |_| matrices(&builder.bits(&[layers, hand / 2, books * hands])).reshape(&[books, hands, hand - 1, hand]);
        Self((0..passes).map(pass).collect())
    }

    /// For early `[book, turn, word]`.
    pub fn apply(&self, rows: &Secret<'b>) -> Secret<'b> {
        self.0.iter().fold(rows.clone(), pass)
    }

    /// The same, and then the last of each turn's words apart, as `[book, hand, word]`. There the turn `to * hands + hand`
    /// counts `weight(to, word)` times. That takes the place of its last pass, so it is never a wire by itself.
    pub fn apply_and_pack(
        &self,
        matching: &Matching,
        rows: &Secret<'b>,
        words: usize,
        weight: impl Fn(usize, usize) -> i64,
    ) -> (Secret<'b>, Quadratic<'b>) {
        let (books, kept, (hand, hands)) = (rows.shape()[0], rows.shape()[2] - 1, matching.hands());
        let by_word = |each: &dyn Fn(usize) -> Secret<'b>| Secret::stack(2, &Vec::from_iter((0..words).map(each)));
        let Some((last, earlier)) = self.0.split_last() else {
            let by_hand = rows.at(2, kept).reshape(&[books, hand, hands]);
            return (rows.slice(2, 0..kept), by_word(&|word| by_hand.weigh(1, |to| weight(to, word))).into());
        };
        let rows = earlier.iter().fold(rows.clone(), pass).shared();
        let by_hand = rows.at(2, kept).shared().reshape(&[books, hands, hand]);
        let moved = by_word(&|word| last.weigh(2, |to| weight(to, word) - weight(hand - 1, word)));
        let unmoved = by_word(&|word| by_hand.sum(2) * weight(hand - 1, word));
        let packed = moved.matmul(&by_hand.repeat(3, 1)).reshape(unmoved.shape()) + unmoved;
        (pass(rows.slice(2, 0..kept), last), packed)
    }
}

fn pass<'b>(rows: Secret<'b>, matrices: &Secret<'b>) -> Secret<'b> {
    let by_hand = rows.reshape(&[rows.shape()[0], matrices.shape()[1], matrices.shape()[3], rows.shape()[2]]);
    let moved = matrices.matmul(&by_hand).wire();
    let last = (by_hand.sum(2) - moved.sum(2)).repeat(2, 1);
    Secret::concat(2, &[moved, last]).permute(&[0, 2, 1, 3]).reshape(rows.shape())
}

/// From bits `[layer, swap, hand]` to `[hand, to, from]`, but for the last `to`. Layer k may swap the places that differ just in bit k.
fn matrices<'b>(swaps: &Secret<'b>) -> Secret<'b> {
    let &[layers, half, hands] = swaps.shape() else { panic!("expected [layer, swap, hand]") };
    let (hand, in_halves) = (2 * half, |layer: usize| [half >> layer, 1 << layer]);
    let swaps = |layer| swaps.at(0, layer).reshape(&[&in_halves(layer)[..], &[hands]].concat());
    // `[place, d - 1, hand]`: whether it holds what was in `place ^ d`. Having no constant, it can be a factor on the tape.
    let mut moved = swaps(0).repeat(1, 2).reshape(&[hand, 1, hands]);
    for layer in 1..layers {
        let [pairs, places] = in_halves(layer);
        let before = moved.reshape(&[pairs, 2, places, places - 1, hands]);
        let again = before.permute(&[1, 3, 0, 2, 4]).monomials(&swaps(layer)).permute(&[2, 0, 3, 1, 4]);
        let leaving = Secret::concat(3, &[(swaps(layer).repeat(1, 2) - again.sum(3)).repeat(3, 1), again.clone()]);
        let coming = Secret::stack(1, &[leaving.at(1, 1), leaving.at(1, 0)]);
        moved = Secret::concat(3, &[before - again, coming]).shared().reshape(&[hand, 2 * places - 1, hands]);
    }
    let entry = |to: usize, from: usize| match to ^ from {
        0 => -moved.at(0, to).sum(0) + 1,
        d => moved.at(0, to).at(0, d - 1),
    };
    Secret::stack(1, &Vec::from_iter((0..(hand - 1) * hand).map(|at| entry(at / hand, at % hand)))).shared()
}
