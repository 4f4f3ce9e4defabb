//! Moving words between seats and lanes. Seat k of a block has the kth lane from the block's first.
//!
//! So either way is a convolution with the one-hots of the blocks' first lanes. Its matrix, of all seats by all lanes, is
//! seldom written out: it is the words that are moved which are shifted, as far as they are fewer.

use std::cell::RefCell;
use std::collections::BTreeMap;

use qm_circuit::{Quadratic, Secret};

/// About so many terms of a product cost as much as one word of a factor that has to be written out.
const TERMS_PER_WORD: usize = 64;

/// Where each block's lanes start. An empty seat may point at another's lane: it gives nothing and is not read.
pub struct Offsets<'b> {
    /// `[group, block, lane]`: the one-hot of its first lane.
    first: Secret<'b>,
    seats: usize,
    /// By the lanes in a tile, `[group, tile, block and offset]`: the part of `first` from which a seat can reach the tile.
    reaching: RefCell<BTreeMap<usize, Secret<'b>>>,
}

impl<'b> Offsets<'b> {
    pub fn new(first: &Secret<'b>, seats: usize) -> Self {
        Self { first: first.shared(), seats, reaching: RefCell::default() }
    }

    /// From `[lane, word]` to `[seat, word]`. A seat without a lane gets zeros.
    pub fn to_seats(&self, by_lane: &Secret<'b>) -> Quadratic<'b> {
        let ([groups, blocks, lanes], words) = (self.sizes(), by_lane.shape()[1]);
        if words > blocks {
            let shifts = Vec::from_iter((0..self.seats).map(|by| self.first.pad(2, by, 0).slice(2, 0..lanes)));
            let matrix = Secret::stack(2, &shifts).reshape(&[groups, blocks * self.seats, lanes]);
            return matrix.matmul(by_lane).reshape(&[groups * blocks * self.seats, words]);
        }
        let padded = by_lane.shared().reshape(&[groups, lanes, words]).pad(1, 0, self.seats);
        let onward = Secret::concat(2, &Vec::from_iter((0..self.seats).map(|by| padded.slice(1, by..by + lanes))));
        self.first.matmul(&onward).reshape(&[groups * blocks * self.seats, words])
    }

    /// From `[seat, word]` to `[lane, word]`. An empty lane gets zeros. A row of the product is a **tile** of lanes.
    pub fn to_lanes(&self, by_seat: &Secret<'b>) -> Quadratic<'b> {
        let ([groups, blocks, lanes], words) = (self.sizes(), by_seat.shape()[1]);
        let (tile, by_seat) = (self.tile(words), by_seat.reshape(&[groups * blocks, self.seats, words]));
        let reach = tile + self.seats - 1;
        let reversed =
            Secret::stack(1, &Vec::from_iter((0..self.seats).rev().map(|seat| by_seat.at(1, seat)))).shared();
        let shifted = Secret::concat(2, &Vec::from_iter((0..tile).map(|by| reversed.pad(1, by, tile - 1 - by))));
        let mut reaching = self.reaching.borrow_mut();
        let reaching = reaching.entry(tile).or_insert_with(|| {
            let first = self.first.pad(2, self.seats - 1, 0);
            let tiles = Vec::from_iter((0..lanes).step_by(tile).map(|start| first.slice(2, start..start + reach)));
            Secret::stack(1, &tiles).shared().reshape(&[groups, lanes / tile, blocks * reach])
        });
        reaching.matmul(&shifted).reshape(&[groups * lanes, words])
    }

    /// `[group, lane, k]` times `[group, k, word]`, as `[lane, word]`, in a form that can share a gate with [`Self::to_lanes`].
    pub fn in_tiles(&self, left: &Secret<'b>, right: &Secret<'b>) -> Quadratic<'b> {
        let ([groups, _, lanes], inner, words) = (self.sizes(), right.shape()[1], right.shape()[2]);
        let tile = self.tile(words);
        let diagonal = Vec::from_iter((0..tile).map(|at| right.pad(2, at * words, (tile - 1 - at) * words)));
        let product = left.reshape(&[groups, lanes / tile, tile * inner]).matmul(&Secret::concat(1, &diagonal));
        product.reshape(&[groups * lanes, words])
    }

    /// A longer tile makes the left factor smaller, and the right one larger.
    fn tile(&self, words: usize) -> usize {
        let [.., lanes] = self.sizes();
        let cost =
            |tile: &usize| (tile + self.seats - 1) * (lanes / tile + tile * words + lanes * words / TERMS_PER_WORD);
        (1..=lanes).filter(|&tile| lanes.is_multiple_of(tile)).min_by_key(cost).unwrap_or(1)
    }

    fn sizes(&self) -> [usize; 3] {
        self.first.shape().try_into().expect("expected [group, block, lane]")
    }
}

#[cfg(test)]
mod tests {
    use p3_field::PrimeCharacteristicRing;
    use qm_circuit::Builder;
    use qm_circuit::clear::{Loaded, evaluate};
    use qm_primitives::Word;
    use rand::SeedableRng;

    use super::*;

    /// Any words, as the lanes of a spoilt block hold, must move just as one-hots do.
    #[test]
    fn both_ways_are_products_with_the_whole_matrix_of_seats_by_lanes() {
        let sizes = [[1, 1, 1, 1, 1], [2, 3, 7, 4, 1], [3, 5, 4, 13, 2], [1, 4, 21, 500, 1], [2, 3, 36, 1500, 32]];
        for [groups, blocks, seats, lanes, words] in sizes {
            let builder = Builder::default();
            let first = builder.words(&[groups, blocks, lanes]);
            let shifts = Vec::from_iter((0..seats).map(|by| first.pad(2, by, 0).slice(2, 0..lanes)));
            let matrix = Secret::stack(2, &shifts).reshape(&[groups, blocks * seats, lanes]);
            let [by_seat, by_lane] = [blocks * seats, lanes].map(|rows| builder.words(&[groups * rows, words]));
            let (left, right) = (builder.words(&[groups, lanes, 3]), builder.words(&[groups, 3, words]));
            let offsets = Offsets::new(&first, seats);
            let gates = [
                offsets.to_seats(&by_lane),
                matrix.matmul(&by_lane),
                offsets.to_lanes(&by_seat) + offsets.in_tiles(&left, &right),
                matrix.transpose().matmul(&by_seat) + left.matmul(&right),
            ];
            let gates = gates.map(|gate| gate.wire().tensor());
            drop(offsets);
            let mut dice = Loaded { rng: rand_chacha::ChaCha8Rng::seed_from_u64(1), ones: 0.5 };
            let values = evaluate(&builder.finish(0), Vec::new(), &[], &[], &mut dice).values;
            let [back, whole_back, forth, whole_forth] = gates.map(|gate| &values[gate.0]);
            assert!(back == whole_back && forth == whole_forth && !forth.contains(&Word::ZERO), "{lanes} lanes");
        }
    }
}
