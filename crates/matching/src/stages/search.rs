//! Searching each lane's own ascending row of secret keys.

use qm_circuit::{Quadratic, Secret};

/// Finds how many of a lane's keys are at most its `x`. The row's last key counts as above it.
///
/// `keys` is `[lane, position]`, and `wires` is the same but early. `is_not_negative` is given `x - key` for some
/// pivots. Returns the one-hot of each digit of the count, the highest first.
pub fn search<'b>(
    x: &Secret<'b>,
    (keys, wires): (&Secret<'b>, &Secret<'b>),
    radices: &[usize],
    is_not_negative: impl Fn(Quadratic<'b>) -> Quadratic<'b>,
) -> Vec<Secret<'b>> {
    let lanes = x.size();
    let (mut digits, mut rows) = (Vec::<Secret>::new(), wires.clone());
    for (step, &radix) in radices.iter().enumerate() {
        let stretch: usize = radices[step + 1..].iter().product();
        let pivots_of = |rows: &Secret<'b>, choices: usize| {
            rows.reshape(&[lanes, choices, radix, stretch]).slice(2, 0..radix - 1).at(3, stretch - 1)
        };
        // A step's pivots are selected in the very gate that opens their comparisons.
        let pivots = match digits.last() {
            None => Quadratic::from(pivots_of(keys, 1).at(1, 0)),
            Some(digit) => digit.select(&pivots_of(&rows, radices[step - 1])),
        };
        if step > 0 && stretch > 1 {
            rows = narrow(&digits[step - 1..], &rows);
        }
        let passed = is_not_negative(Quadratic::from(x.repeat(1, radix - 1)) - pivots).wire();
        let reached = Secret::concat(1, &[x.builder().constant(&[lanes, 1], 1), passed.clone()]);
        digits.push((reached - passed.pad(1, 0, 1)).shared());
    }
    digits
}

/// The stretch of each lane's row that some leading digits choose.
pub fn narrow<'b>(digits: &[Secret<'b>], rows: &Secret<'b>) -> Secret<'b> {
    digits.iter().fold(rows.clone(), |rows, digit| {
        let &[lanes, radix] = digit.shape() else { panic!("expected [lane, digit]") };
        digit.select(&rows.reshape(&[lanes, radix, rows.size() / digit.size()])).wire()
    })
}
