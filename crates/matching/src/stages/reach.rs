//! Searching each lane's book for its limit.
//!
//! A limit's **reach** is how many of its book's quotes it accepts, live or not. Each step compares the limit with a
//! few pivots, and so finds one digit of the reach. A **stretch** is the positions that differ only in the last digit.

use qm_circuit::gadgets::not_negative;
use qm_circuit::maps::Matrix;
use qm_circuit::{Quadratic, Secret};
use qm_market::PRICE_BOUND;

use super::orders::Orders;
use crate::Matching;
use crate::sealed::Input;

pub struct Reach<'b> {
    /// `[lane]`: whether its order is valid and covered.
    pub funded: Secret<'b>,
    /// `[lane, stretch]`: the one-hot of the reach's stretch. All zero unless the order is funded.
    pub stretch: Secret<'b>,
    /// `[lane, digit]`: the one-hot of its last digit. Any words, unless the order is valid.
    pub within: Secret<'b>,
    /// `[lane, position]`: the keys of the lane's book.
    pub keys: Secret<'b>,
}

pub fn search<'b>(matching: &Matching, orders: &Orders<'b>, covered: &Secret<'b>) -> Reach<'b> {
    covered.builder().stage("limit search");
    let (lanes, radices) = (covered.size(), matching.shape.steps());
    let table =
        Matrix { matrix: Input::Keys as usize, inner: matching.limits.book_count(), cols: matching.shape.width() };
    let keys = orders.book.map(&[lanes, table.cols], table).shared();
    let wires = keys.wire();

    let (mut digits, mut rows) = (Vec::<Secret>::new(), wires.clone());
    for (step, &radix) in radices.iter().enumerate() {
        let apart: usize = radices[step + 1..].iter().product();
        let pivots_of = |rows: &Secret<'b>, choices: usize| {
            rows.reshape(&[lanes, choices, radix, apart]).slice(2, 0..radix - 1).at(3, apart - 1)
        };
        // A step's pivots are selected in the very gate that opens their comparisons.
        let pivots = match digits.last() {
            None => Quadratic::from(pivots_of(&keys, 1).at(1, 0)),
            Some(digit) => digit.select(&pivots_of(&rows, radices[step - 1])),
        };
        if step > 0 && apart > 1 {
            rows = narrow(&digits[step - 1], &rows);
        }
        let differences = Quadratic::from(orders.bound.value().repeat(1, radix - 1)) - pivots;
        digits.push(count_of(&not_negative(differences, PRICE_BOUND.ilog2() as usize).wire()));
    }
    let within = digits.pop().expect("a search has a step");
    let stretch = digits.iter().fold(orders.valid.repeat(1, 1), |leading, digit| leading.outer(digit).wire());

    // The funds come last, so that the table of accounts is not needed for as long as possible.
    covered.builder().stage("funds");
    let stretch = covered.times_each(&stretch).wire();
    Reach { funded: stretch.sum(1).shared(), stretch, within, keys: wires }
}

/// For `[lane, pivot]`, ones and then zeros: the one-hot of the number of ones.
pub fn count_of<'b>(passed: &Secret<'b>) -> Secret<'b> {
    let reached = Secret::concat(1, &[passed.builder().constant(&[passed.shape()[0], 1], 1), passed.clone()]);
    (reached - passed.pad(1, 0, 1)).shared()
}

/// The piece of each lane's row that a one-hot chooses.
pub fn narrow<'b>(digit: &Secret<'b>, rows: &Secret<'b>) -> Secret<'b> {
    let &[lanes, radix] = digit.shape() else { panic!("expected [lane, digit]") };
    digit.select(&rows.reshape(&[lanes, radix, rows.size() / digit.size()])).wire()
}
