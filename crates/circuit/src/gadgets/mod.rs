//! What sums and products cannot do alone: reading the bits of a secret, comparing, and telling squares.
//!
//! These are the only places where a circuit opens a value. In a small crew a liar can add an error to any gate, so
//! each opened value is hidden by randomness that comes straight from the tape, through no gate of the run. And all
//! seven nodes together could choose that randomness, so each gadget is right for every choice of bits and units.

mod bits;
mod split;
mod squares;

pub use split::{Split, not_negative};
pub use squares::non_squares_in_runs;
