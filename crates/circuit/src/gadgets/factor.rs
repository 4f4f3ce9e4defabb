//! Multiplying pieces of splits in the round after they are opened.
//!
//! A piece is not early, but only for its borrows, and each of those is a bit of the mask times a public bit. So the masks'
//! bits are multiplied in relayed gates, and the public bits are applied to those.

use crate::maps::Piece;
use crate::{Quadratic, Secret};

/// A list that is early but for some borrows.
#[derive(Clone, Debug)]
pub struct Factor<'b> {
    early: Secret<'b>,
    borrows: Vec<Borrow<'b>>,
}

/// An early list, or zero where a bit of an opened word is set.
#[derive(Clone, Debug)]
pub(super) struct Borrow<'b> {
    pub bit: Secret<'b>,
    pub unless: Piece,
}

impl<'b> From<&Secret<'b>> for Factor<'b> {
    fn from(early: &Secret<'b>) -> Self {
        Self { early: early.shared(), borrows: Vec::new() }
    }
}

impl<'b> Factor<'b> {
    pub(super) fn plus(mut self, borrow: Borrow<'b>) -> Self {
        self.borrows.push(borrow);
        self
    }

    fn terms(&self) -> impl Iterator<Item = (&Secret<'b>, Option<Piece>)> {
        [(&self.early, None)].into_iter().chain(self.borrows.iter().map(|it| (&it.bit, Some(it.unless))))
    }

    /// Entry by entry. It can be added to a gate that is not relayed.
    pub fn times(&self, other: &Self) -> Quadratic<'b> {
        let unless = |product: Secret<'b>, bit: Piece| &product - product.map(product.shape(), bit).reading(bit.gate);
        let pairs = self.terms().flat_map(|left| other.terms().map(move |right| (left, right)));
        pairs.skip(1).fold(self.early.times(&other.early), |sum, ((left, first), (right, second))| {
            sum + first.into_iter().chain(second).fold(left.times(right).relay(), unless)
        })
    }
}
