//! The order in which a book's orders are served: the most generous limit first, and then by the lottery.
//!
//! Lanes are in the lottery's order. A table of counts by book and reach settles everything but ties inside a chunk of
//! lanes. Those go by pairs.
//!
//! A count is short, so a book is cut into a few **parts**, and each word has a field for each part. A word times a
//! power of two is the same 31 bits, rotated. So the sum that picks a lane's word also brings its field to the bottom.

use qm_circuit::Secret;
use qm_circuit::gadgets::Split;

use super::bits_of;
use super::reach::Reach;
use crate::{Matching, Shape};

/// A chunk's pairs are a triangle, which is covered by this many rectangles.
const TILES: usize = 6;
/// A smaller tile saves too few words to be worth a gate.
const LEAST_TILE: usize = 16;

impl Shape {
    /// The bits in a field. No count may start with two ones.
    fn count_bits(&self) -> usize {
        bits_of(self.lanes() / 3) + 2
    }

    /// The stretches in a part of a book.
    pub(crate) fn part(&self) -> usize {
        self.stretches().div_ceil(31 / self.count_bits())
    }
}

/// `[lane]`: how many funded lanes of the same book reach further, or as far and come earlier. Zero if not funded.
/// Not early.
pub fn in_book<'b>(matching: &Matching, book: &Secret<'b>, reach: &Reach<'b>) -> Secret<'b> {
    book.builder().stage("rank");
    let shape = &matching.shape;
    let (lanes, chunks, bits, part) = (shape.lanes(), shape.chunks as usize, shape.count_bits(), shape.part());
    let (chunk, parts, words) = (lanes.div_ceil(chunks), shape.stretches().div_ceil(part), part * shape.stretch());
    let in_chunks =
        |rows: &Secret<'b>| rows.pad(0, 0, chunks * chunk - lanes).reshape(&[chunks, chunk, rows.shape()[1]]);

    let by_part = reach.stretch.pad(1, 0, parts * part - shape.stretches()).reshape(&[lanes, parts, part]);
    let row = |weight: &dyn Fn(usize) -> i64| by_part.weigh(1, weight).outer(&reach.within).wire();
    let own = in_chunks(&row(&|part| 1 << (bits * part)));
    let picker = row(&|part| 1 << ((31 - bits * part) % 31));
    // One more word, after all the others, counts a lane in every part that it reaches past.
    let passed = by_part.sum(2).weigh(1, |own| (0..own).map(|part| 1 << (bits * part)).sum()).repeat(1, 1);

    let (book, counted) = (in_chunks(book), Secret::concat(2, &[own.clone(), in_chunks(&passed)]));
    let by_book = book.transpose().shared();
    let counts = by_book.matmul(&counted).wire();
    let ahead = (counts.sum(0).sums_after(1).repeat(0, chunks) + counts.sums_before(0)).slice(2, 0..words);
    let by_reach = (book.matmul(&ahead) + earlier_in_same_book(&book, &by_book).matmul(&own)).wire();
    Split::new(picker.dot(&by_reach.reshape(&[chunks * chunk, words]).slice(0, 0..lanes))).low_bits(bits).shared()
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
