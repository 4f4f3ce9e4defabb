//! The order in which a book's orders are served: the most generous limit first, and then by the lottery.
//!
//! A limit's **reach** is how many of its book's quotes it accepts, live or not. Lanes are in the lottery's order.

use qm_circuit::Secret;
use qm_circuit::gadgets::not_negative;
use qm_circuit::maps::Matrix;
use qm_market::PRICE_BOUND;

use super::orders::Orders;
use super::search::search;
use crate::Matching;
use crate::sealed::Input;

/// A chunk's pairs are a triangle, which is covered by this many rectangles.
const TILES: usize = 4;
/// A smaller tile saves too few words to be worth a gate.
const LEAST_TILE: usize = 16;

pub struct Reach<'b> {
    /// `[lane, position]`: the one-hot of the reach. All zero unless the order is funded.
    pub quotes: Secret<'b>,
    /// `[lane, position]`: the keys of the lane's book.
    pub keys: Secret<'b>,
}

pub fn reach<'b>(matching: &Matching, orders: &Orders<'b>, funded: &Secret<'b>) -> Reach<'b> {
    funded.builder().stage("limit search");
    let (books, width) = (matching.limits.book_count(), matching.shape.width());
    let table = Matrix { matrix: Input::Keys as usize, inner: books, cols: width };
    let keys = orders.book.map(&[funded.size(), width], table).shared();
    let wires = keys.wire();
    let compare = |difference| not_negative(difference, PRICE_BOUND.ilog2() as usize);
    let digits = search(orders.bound.value(), (&keys, &wires), &matching.shape.steps(), compare);
    let quotes = digits.iter().fold(funded.repeat(1, 1), |leading, digit| leading.outer(digit).wire());
    Reach { quotes, keys: wires }
}

/// `[lane]`: how many funded lanes of the same book reach further, or as far and come earlier. Zero if not funded.
///
/// A table of counts by book and reach settles everything but ties inside a chunk of lanes. Those go by pairs.
pub fn in_book<'b>(matching: &Matching, book: &Secret<'b>, reach: &Secret<'b>) -> Secret<'b> {
    book.builder().stage("rank");
    let (lanes, chunks) = (matching.shape.lanes(), matching.shape.chunks as usize);
    let chunk = lanes.div_ceil(chunks);
    let in_chunks =
        |rows: &Secret<'b>| rows.pad(0, 0, chunks * chunk - lanes).reshape(&[chunks, chunk, rows.shape()[1]]);
    let (book, reach) = (in_chunks(book), in_chunks(reach));

    let by_book = book.transpose().shared();
    let counts = by_book.matmul(&reach).wire();
    let ahead = counts.sum(0).sums_after(1).repeat(0, chunks) + counts.sums_before(0);
    let by_reach = (book.matmul(&ahead) + earlier_in_same_book(&book, &by_book).matmul(&reach)).wire();
    reach.dot(&by_reach).wire().reshape(&[chunks * chunk]).slice(0, 0..lanes)
}

/// `[chunk, lane, other]`: whether the other lane comes earlier and has the same book.
fn earlier_in_same_book<'b>(book: &Secret<'b>, by_book: &Secret<'b>) -> Secret<'b> {
    let (chunks, chunk) = (book.shape()[0], book.shape()[1]);
    let tile = chunk.div_ceil(TILES).max(LEAST_TILE);
    let mut rows = vec![book.builder().constant(&[chunks, chunk], 0)];
    for first in (1..chunk).step_by(tile) {
        let end = chunk.min(first + tile);
        let same = book.slice(1, first..end).matmul(&by_book.slice(2, 0..end - 1)).wire();
        rows.extend((first..end).map(|lane| same.at(1, lane - first).slice(1, 0..lane).pad(1, 0, chunk - lane)));
    }
    Secret::stack(1, &rows)
}
