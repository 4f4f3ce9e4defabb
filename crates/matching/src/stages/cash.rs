//! Arithmetic on amounts of cash, which are too large for one word.

use qm_circuit::gadgets::Split;
use qm_circuit::{Quadratic, Secret};
use qm_market::CASH_BOUND;

use crate::state::{HIGH_BITS, MIDDLE_BITS};

/// Worth `low + 2^27 * high`. Neither limb is early.
pub struct Cash<'b> {
    pub low: Secret<'b>,
    pub high: Secret<'b>,
}

impl<'b> Cash<'b> {
    pub fn minus(&self, other: &Self) -> Self {
        Self { low: &self.low - &other.low, high: &self.high - &other.high }
    }
}

/// Worth `units + 2^13 * middle`, where both are below 2^29 in size.
pub struct Amount<'b> {
    pub units: Split<'b>,
    pub middle: Split<'b>,
}

impl<'b> Amount<'b> {
    /// A size below 2^16, times a price below 2^26 in size.
    pub fn cost(size: &Secret<'b>, price: &Split<'b>) -> Self {
        let [units, middle] =
            [price.rest(MIDDLE_BITS), price.rough(MIDDLE_BITS)].map(|part| Split::new(size.times(&part.wire())));
        Self { units, middle }
    }

    /// With a low limb of at most 2 * 2^27 in size.
    pub fn cash(&self) -> Cash<'b> {
        let upper = HIGH_BITS - MIDDLE_BITS;
        Cash {
            low: self.units.rest(HIGH_BITS) + self.middle.rest(upper) * (1 << MIDDLE_BITS),
            high: self.units.rough(HIGH_BITS) + self.middle.rough(upper),
        }
    }

    /// As limbs of weight 1, 2^13 and 2^27 along a new last axis. Each is small enough to be summed over all lanes.
    pub fn short_limbs(&self) -> Secret<'b> {
        let upper = HIGH_BITS - MIDDLE_BITS;
        let middle = self.units.rough(MIDDLE_BITS) + self.middle.rest(upper);
        Secret::stack(middle.shape().len(), &[self.units.rest(MIDDLE_BITS), middle, self.middle.rough(upper)])
    }
}

/// Whether `low + 2^27 * high >= 0`, for a small `low`, and a total from `-2^56` to below `2^56`. Not early.
pub fn is_covered<'b>(low: &Split<'b>, high: impl Into<Quadratic<'b>>) -> Secret<'b> {
    Split::new(high.into() + low.floor(HIGH_BITS)).floor(CASH_BOUND.ilog2() as usize - HIGH_BITS) + 1
}
