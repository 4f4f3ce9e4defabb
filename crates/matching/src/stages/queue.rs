//! The lanes in their secret order, which is the **queue**. It breaks ties between them.
//!
//! The queue is the lanes sorted by their [keys](super::ties), a digit at a time, and the low one first. The digits are the
//! tape's one-hots, so where a lane goes is a sum of running counts, and no two lanes are compared. The high digits are
//! dealt out only after the first pass. They are as random there, and need not be moved.
//!
//! The queue is laid out in a few rows. A word gets to its lane's row in one round, and to its column in another.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::gadgets::Split;
use qm_circuit::{Builder, Quadratic, Secret};
use qm_primitives::Word;

use super::bits_of;
use super::lanes::long_digit;
use super::polynomial::one_hots;
use super::ties::digits;
use crate::Matching;

/// A row has at most 2 to this power columns.
const MOST_COLUMN_BITS: usize = 7;

/// Where each lane stands. Spare places, at the end, have nobody.
pub struct Queue<'b> {
    /// One-hot, `[lane, row]`.
    pub rows: Secret<'b>,
    /// One-hot, `[lane, column]`.
    pub columns: Secret<'b>,
}

impl<'b> Queue<'b> {
    pub fn draw(matching: &Matching, builder: &'b Builder) -> Self {
        builder.stage("lane order");
        let lanes = matching.shape.lanes();
        let keys = digits(builder, matching.shape.key_bits.into(), 2, lanes);
        let (high, low) = (keys.at(0, 0).shared(), keys.at(0, 1));
        let second = high.dot(&(high.sum(0).sums_before(0).repeat(0, lanes) + high.sums_before(0))).wire();
        // A row costs more than a column where many words are moved, as each has a copy for every row.
        let half = bits_of(lanes - 1).div_ceil(2);
        Self::at(Self::at(by_low_digit(&low), half).back(&second), half + 1 + usize::from(matching.is_hurried()))
    }

    /// For `[lane]`, a permutation, in rows of about `2^bits`.
    fn at(places: Quadratic<'b>, bits: usize) -> Self {
        let lanes = places.shape()[0];
        let bits = bits.min(bits_of(lanes - 1)).clamp(1, MOST_COLUMN_BITS);
        // Doubling gives it a guard.
        let doubled = Split::new(places * 2);
        let columns = if bits < MOST_COLUMN_BITS {
            doubled.digit(0, bits, 1 << bits).wire()
        } else {
            long_digit(&doubled, bits, 1 << bits)
        };
        let row = doubled.value() - columns.weigh(1, |column| 2 * column as i64);
        let rows = one_hots(row.scale(Word::ONE.div_2exp_u64(bits as u64 + 1)), lanes.div_ceil(1 << bits));
        Self { rows: rows.wire(), columns }
    }

    /// From early `[lane]` to `[place]`, the spare ones included.
    pub fn forth(&self, by_lane: &Secret<'b>) -> Quadratic<'b> {
        let places = self.rows.shape()[1] * self.columns.shape()[1];
        by_lane.times_each(&self.rows).wire().transpose().matmul(&self.columns).reshape(&[places])
    }

    /// From early `[place]` to `[lane]`.
    pub fn back(&self, by_place: &Secret<'b>) -> Quadratic<'b> {
        let (rows, columns) = (self.rows.shape()[1], self.columns.shape()[1]);
        let table = by_place.pad(0, 0, rows * columns - by_place.size()).reshape(&[rows, columns]);
        self.rows.dot(&self.columns.matmul(&table.transpose()).wire())
    }
}

/// From one-hots `[lane, value]` to each lane's place by those digits. A digit's last bit is not compared: those that have
/// it set come first, and the latest of them first of all.
fn by_low_digit<'b>(digits: &Secret<'b>) -> Quadratic<'b> {
    let &[lanes, values] = digits.shape() else { panic!("expected [lane, value]") };
    let by_last_bit = digits.pad(1, 0, values % 2).reshape(&[lanes, values.div_ceil(2), 2]);
    let [clear, set] = [0, 1].map(|bit| by_last_bit.at(2, bit).shared());
    let lower = (&clear + &set).sum(0).sums_before(0).shared();
    let first_clear = (&lower + set.sum(0)).shared();
    set.dot(&(lower.repeat(0, lanes) + set.sums_after(0)))
        + clear.dot(&(first_clear.repeat(0, lanes) + clear.sums_before(0)))
}
